//! The message by which nodes date their knowledge of the chain, and compare their clocks.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Moment, Round, Timestamp};

/// The rounds of a confirmed and a final block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reach {
    /// The confirmed block's.
    pub confirmed: Round,
    /// The final block's.
    pub finalized: Round,
}

impl Reach {
    /// Whether it has come as far as `other` in both.
    pub fn covers(self, other: Self) -> bool {
        self.confirmed >= other.confirmed && self.finalized >= other.finalized
    }
}

/// As far as the sender knows, the chain had come no further than `reach`, `age_ms` ago.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Word {
    /// How far the chain had come.
    pub reach: Reach,
    /// How long ago that was.
    pub age_ms: u64,
    /// No block of a later round was final, that long ago.
    pub finality: Option<(Round, u64)>,
}

/// What two linked nodes exchange to date their knowledge.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pulse {
    /// The sender's wall clock.
    pub wall: Timestamp,
    /// The sender's steady clock.
    pub stamp: Moment,
    /// The receiver's last stamp, plus no more than the time that has passed since it arrived.
    pub echo: Option<Moment>,
    /// What the sender vouches for, if it can.
    pub word: Option<Word>,
    /// Whether the sender holds the chain's time to be in doubt.
    pub doubts_time: bool,
}

impl Pulse {
    /// The sender's wall clock, and the round trip, if the pulse arrives `now`.
    pub fn clock(&self, now: Moment) -> Option<(Timestamp, u64)> {
        Some((self.wall, now.0.abs_diff(self.echo?.0)))
    }
}
