//! The wire protocol: everything that one node sends to another.
//!
//! These are only types and their encodings. The part of the replica that handles a message explains
//! its purpose.

mod abridged;
mod exchange;
mod foreword;
mod message;
mod pace;
mod part;
mod piece;
mod pulse;
mod tending;
mod version;
mod vitals;

pub use abridged::{Abridged, Subject};
pub use exchange::Exchange;
pub use foreword::{Foreword, Remainder};
pub use message::{Lane, Message, Packet, Place, Request, Response, Status};
pub use pace::{Pace, chain_bytes_per_s, forwarded_bytes_per_s, wide_connections};
pub use part::{Part, ShortName, short_name};
pub use piece::{Digest, Label, Piece, least_needed};
pub use pulse::{Pulse, Reach, Word};
pub use tending::Tending;
pub use version::{PROTOCOL_VERSIONS, Version};
pub use vitals::{Strain, Vitals};

/// No message is larger.
pub const MAX_MESSAGE_BYTES: usize = 4 << 20;
/// The longest endpoint.
pub const MAX_ENDPOINT_BYTES: usize = 255;
/// A producer that has lost its seat is admitted for this long, to hand on what it has accepted.
pub const LEAVER_GRACE_MS: u64 = 10_000;

/// Where a node can be dialled, such as `host:port`. Only the driver looks inside.
pub type Endpoint = String;
