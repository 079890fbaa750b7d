//! The parts with which a node that is far behind catches up, and with which its peers help it.
//!
//! A node fetches one final state, which its peers keep for as long as it asks, and then the blocks
//! after that. So the work is the state's size plus the chain's transactions, whatever contracts do
//! to their memory meanwhile. Both come from many peers at once, since one lossy connection carries
//! only a small part of what a link can.

mod download;
mod leases;
mod pipes;
mod target;

pub(crate) use download::{Download, Imported};
pub(crate) use leases::{Lease, Leases};
pub(crate) use pipes::Pipes;
pub(crate) use target::Target;
