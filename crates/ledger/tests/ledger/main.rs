//! The ledger as its callers see it.

mod costs;
mod cuts;
mod disks;
mod effort;
mod golden;
mod host;
mod landing;
mod payments;
mod promises;
mod puppet;
mod scheduling;
mod waiting;
