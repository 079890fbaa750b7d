//! The ledger as its callers see it.

mod authority;
mod costs;
mod crowd;
mod cuts;
mod depth;
mod disks;
mod effort;
mod estimates;
mod extensions;
mod fairness;
mod golden;
mod host;
mod landing;
mod large;
mod losers;
mod members;
mod memory;
mod namesakes;
mod outlook;
mod payments;
mod promises;
mod puppet;
mod scheduling;
mod second_thoughts;
mod versions;
mod waiting;
