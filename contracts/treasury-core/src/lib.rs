//! What the treasury's three contracts share: the register's layout, who a member is and where
//! they are paid, the officers' approvals with their record dates, and the ids that are taken.

#![no_std]

mod added;
pub mod approvals;
mod cancels;
mod history;
mod id;
pub mod identity;
pub mod labels;
pub mod layout;
pub mod moments;
mod paging;
pub mod panels;
pub mod past;
pub mod payees;
pub mod record_dates;
pub mod successors;
mod waiting;

pub use added::Added;
pub use id::Id;
pub use paging::page;
