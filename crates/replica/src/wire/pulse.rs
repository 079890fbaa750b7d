//! The message by which nodes date their knowledge of the chain, and compare their clocks.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Round, Timestamp};

use crate::Moment;

/// The rounds of a confirmed and a final block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Reach {
    pub(crate) confirmed: Round,
    pub(crate) finalized: Round,
}

impl Reach {
    pub(crate) fn covers(self, other: Self) -> bool {
        self.confirmed >= other.confirmed && self.finalized >= other.finalized
    }
}

/// As far as the sender knows, the chain had come no further than `reach`, `age_ms` ago.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Word {
    pub(crate) reach: Reach,
    pub(crate) age_ms: u64,
    /// No block of a later round was final, that long ago.
    pub(crate) finality: Option<(Round, u64)>,
}

/// What two linked nodes exchange to date their knowledge.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pulse {
    /// The sender's clocks.
    pub(crate) wall: Timestamp,
    pub(crate) stamp: Moment,
    /// The receiver's last stamp, plus no more than the time that has passed since it arrived.
    pub(crate) echo: Option<Moment>,
    pub(crate) word: Option<Word>,
    /// Whether the sender holds the chain's time to be in doubt.
    pub(crate) doubts_time: bool,
}

impl Pulse {
    /// The sender's wall clock, and the round trip, if the pulse arrives `now`.
    pub(crate) fn clock(&self, now: Moment) -> Option<(Timestamp, u64)> {
        Some((self.wall, now.0.abs_diff(self.echo?.0)))
    }
}
