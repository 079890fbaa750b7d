//! The wire protocol: everything that one node sends to another.
//!
//! These are only types and their encodings. The part that handles a message explains its purpose.

mod abridged;
mod exchange;
mod message;
pub(crate) mod pace;
pub(crate) mod piece;
mod pulse;
mod tending;
mod vitals;

pub use abridged::Abridged;
pub(crate) use abridged::Subject;
pub use exchange::Exchange;
pub use message::{Lane, Message, PROTOCOL_VERSIONS, Packet, Place, Request, Response, Status};
pub use pace::{Pace, wide_connections};
pub use pulse::Pulse;
pub(crate) use pulse::{Reach, Word};
pub use tending::Tending;
pub use vitals::{Strain, Vitals};
