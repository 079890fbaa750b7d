//! What the treasury's three contracts share: the register's layout, who a member is, the
//! officers' approvals, and the ids that are taken.

#![no_std]

mod added;
pub mod approvals;
mod id;
pub mod identity;
pub mod labels;
pub mod layout;
mod paging;
pub mod past;

pub use added::Added;
pub use id::Id;
pub use paging::page;

/// Guards the method `take_over`, which the ledger calls in the contract's own name when this code
/// has replaced that of an earlier release. No key signs for a contract.
pub fn ledger_only() {
    let context = marrowgate_sdk::context();
    marrowgate_sdk::require!(context.caller == context.contract, "only the ledger may do this");
}
