//! Applies one block to a world: its transactions, the steps of its computations, and its lines.
//!
//! This is the engine of the current rules. Where an earlier version ran other code, a block calls
//! it through its [`Procedures`](procedures::Procedures).

pub(crate) mod authority;
pub(crate) mod bill;
pub(crate) mod block;
pub(crate) mod callees;
pub(crate) mod calls;
mod cancels;
mod changes;
mod cover;
mod guard;
pub(crate) mod keys;
pub(crate) mod ledger;
mod losses;
pub(crate) mod orders;
pub(crate) mod procedures;
pub(crate) mod scheduler;
mod staging;
mod steps;
pub(crate) mod transactions;
pub(crate) mod upgrades;
