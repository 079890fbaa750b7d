//! How fast a node reads from a peer, and the one way in which any rate is kept.
//!
//! Anyone can be a follower, so what one may send is bounded by what its place calls for. A sender
//! keeps to half of its reader's pace, so that an honest one never waits for it.

use marrowgate_types::{BYTES_PER_UNIT, Params};

use crate::MAX_MESSAGE_BYTES;

/// How many connections the batch lane of a link has once it is busy, given how many such `links` share
/// the traffic: one for a follower, and one to each peer for a producer.
pub fn wide_connections(links: usize) -> usize {
    (240 / links.max(1)).clamp(2, 24)
}

/// The most that is read on each lane of a link.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Pace {
    /// The size of all messages.
    pub bytes_per_s: u64,
    /// Their number.
    pub messages_per_s: u64,
    /// A larger message ends the link.
    pub largest_bytes: usize,
}

impl Pace {
    /// For a follower with no place on either side: heartbeats, and asking for one. What is larger
    /// waits, since the feed can overtake the word that a place is granted.
    pub const STRANGER: Self =
        Self { bytes_per_s: 16 << 10, messages_per_s: 16, largest_bytes: MAX_MESSAGE_BYTES };

    /// For a stranger that knows of later changes, and may have got a seat by one. A full message of
    /// the largest committee's handovers arrives before such a link is closed as unused.
    pub const HANDOVERS: Self = Self { bytes_per_s: 512 << 10, ..Self::STRANGER };

    /// For a follower that holds a place here. Its largest message is a batch of transactions.
    pub fn downstream(params: &Params) -> Self {
        let bytes_per_s = 2 * forwarded_bytes_per_s(params);
        Self { bytes_per_s, messages_per_s: 1_000, largest_bytes: 512 << 10 }
    }

    /// For a follower that answers this node's requests.
    pub fn spare(params: &Params) -> Self {
        Self { largest_bytes: MAX_MESSAGE_BYTES, ..Self::downstream(params) }
    }

    /// What a message of `length` counts as.
    pub fn cost_bytes(self, length: usize) -> u64 {
        (length as u64).max(self.bytes_per_s / self.messages_per_s)
    }
}

/// The most bytes of transactions that blocks can hold.
pub fn chain_bytes_per_s(params: &Params) -> u64 {
    params.ordinary_units.0.saturating_mul(1_000 * BYTES_PER_UNIT as u64) / params.block_time_ms
}

/// What a follower sends up the tree at most, for itself and all below it.
pub fn forwarded_bytes_per_s(params: &Params) -> u64 {
    chain_bytes_per_s(params).saturating_mul(2).clamp(4 << 20, 1 << 30)
}
