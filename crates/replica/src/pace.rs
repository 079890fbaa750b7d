//! How fast a node reads from a peer, and the one way in which any rate is kept.
//!
//! Anyone can be a follower, so what one may send is bounded by what its place calls for. A sender
//! keeps to half of its reader's pace, so that an honest one never waits for it.

use marrowgate_types::{BYTES_PER_UNIT, Params};

use crate::MAX_MESSAGE_BYTES;

/// What may be spent at once, as the time that it takes to earn.
const BURST_MS: u64 = 1_000;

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

    /// For a follower that holds a place here. Its largest message is a batch of transactions.
    pub(crate) fn downstream(params: &Params) -> Self {
        let bytes_per_s = 2 * forwarded_bytes_per_s(params);
        Self { bytes_per_s, messages_per_s: 1_000, largest_bytes: 512 << 10 }
    }

    /// For a follower that answers this node's requests.
    pub(crate) fn spare(params: &Params) -> Self {
        Self { largest_bytes: MAX_MESSAGE_BYTES, ..Self::downstream(params) }
    }

    /// What a message of `length` counts as.
    pub fn cost_bytes(self, length: usize) -> u64 {
        (length as u64).max(self.bytes_per_s / self.messages_per_s)
    }
}

/// The most bytes of transactions that blocks can hold.
pub(crate) fn chain_bytes_per_s(params: &Params) -> u64 {
    params.ordinary_units.0.saturating_mul(1_000 * BYTES_PER_UNIT as u64) / params.block_time_ms
}

/// What a follower sends up the tree at most, for itself and all below it.
pub(crate) fn forwarded_bytes_per_s(params: &Params) -> u64 {
    chain_bytes_per_s(params).saturating_mul(2).clamp(4 << 20, 1 << 30)
}

/// Keeps spending to a rate, with a second's worth in hand.
#[derive(Debug, Clone, Copy, Default)]
pub struct Allowance {
    /// When all that has been spent will have been earned.
    earned_us: u64,
}

impl Allowance {
    /// Spends `amount` of something that is earned at `per_s`.
    pub fn spend(&mut self, now_ms: u64, amount: u64, per_s: u64) {
        self.earned_us = self.earned_us.max(now_ms * 1_000) + (amount * 1_000_000).div_ceil(per_s);
    }

    /// From when nothing is owed.
    pub fn due_ms(&self) -> u64 {
        (self.earned_us / 1_000).saturating_sub(BURST_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_rest_earns_one_seconds_worth_and_no_more() {
        let (mut allowance, mut spent) = (Allowance::default(), 0);
        for now_ms in 60_000..=70_000 {
            while allowance.due_ms() <= now_ms {
                allowance.spend(now_ms, 7, 70_000);
                spent += 7;
            }
        }
        assert_eq!(spent / 1_000, 11 * 70);
    }
}
