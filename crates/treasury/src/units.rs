//! The units that the treasury's calls prepay. What a call does not use is refunded.
//!
//! They are worked out, not simulated: a simulation cannot know whether an approval will turn out
//! to be the last one, and simulating a payout takes as long as the payout. Tests hold each figure
//! against the longest ids.

use marrowgate_types::Units;

/// Enough to get past every check in a method, and too few to wait for a payout.
pub const TRIAL: Units = Units(5_000);

/// The default least step. A call that prepays no more never takes the lock.
pub(crate) const SHORT: Units = Units(250);
/// Any proposal that has no loop, with the most officers and the longest texts.
pub(crate) const PROPOSAL: Units = Units(2_000);
/// Opening a ballot also compares its choices.
pub(crate) const OPENING: Units = Units(4_000);
pub(crate) const VOTE: Units = Units(250);
pub(crate) const PIECE: Units = Units(600);
const PER_CHANGE: u64 = 100;
const PAYOUT_PER_HUNDRED: u64 = 770;
const TALLY_PER_HUNDRED: u64 = 400;

/// The most that a dividend or a grant to this many members takes.
pub fn payout(members: u64) -> Units {
    PROPOSAL + Units(members.div_ceil(100) * PAYOUT_PER_HUNDRED)
}

/// The most that a tally among this many members takes.
pub fn tally(members: u64) -> Units {
    PROPOSAL + Units(members.div_ceil(100) * TALLY_PER_HUNDRED)
}

/// The most that an amendment of this many changes takes.
pub fn amendment(changes: usize) -> Units {
    PROPOSAL + Units(changes as u64 * PER_CHANGE)
}
