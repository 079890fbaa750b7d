//! The two clocks of a node.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Timestamp;

/// Both clocks, read together.
#[derive(Debug, Clone, Copy)]
pub struct Now {
    /// It decides slots, and may jump either way.
    pub wall: Timestamp,
    /// It decides timers and ages.
    pub steady: Moment,
}

/// Milliseconds on one node's steady clock, which nobody sets, and which runs on while the process or
/// its machine is paused. Its zero means nothing, so earlier moments are negative.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Default, BorshSerialize, BorshDeserialize,
)]
pub struct Moment(pub i64);

impl Moment {
    /// The moment `ms` later.
    pub fn after_ms(self, ms: u64) -> Self {
        Self(self.0.saturating_add_unsigned(ms))
    }

    /// The moment `ms` earlier.
    pub fn before_ms(self, ms: u64) -> Self {
        Self(self.0.saturating_sub_unsigned(ms))
    }

    /// How long after `earlier` this is, or 0.
    pub fn ms_since(self, earlier: Self) -> u64 {
        self.0.abs_diff(earlier.0.min(self.0))
    }
}
