//! When a change of the register takes effect: in the block in which its call lands.
//!
//! A long call knows only when it began. So the register dates each change by its revision, and notes the call that
//! made that revision. The ledger knows when the call landed. Whatever compares a change with a time asks here.

use marrowgate_sdk::{Landing, landed_at};

use crate::layout::{MADE_BY, REVISION_MS, Register, TOTALS};

/// The date of a change: a revision with [`IS_REVISION`] set, or else the time at which an earlier release began the
/// call. Later changes have greater ones.
pub type Moment = u64;

const IS_REVISION: u64 = 1 << 63;

/// The date of the changes that make this revision.
pub fn of_revision(revision: u64) -> Moment {
    IS_REVISION | revision
}

impl Register {
    /// The time at which the changes of a `moment` took effect.
    pub fn time_of(self, moment: Moment) -> u64 {
        let revision = moment.checked_sub(IS_REVISION);
        revision.and_then(|it| self.revised_ms(it)).unwrap_or(moment)
    }

    /// When it reached a revision, unless that was before rules 6.
    #[inline(never)]
    pub fn revised_ms(self, revision: u64) -> Option<u64> {
        self.landing_of(revision).map(|it| it.time_ms).or(REVISION_MS.at(self.0).get(&revision))
    }

    /// The block in which it reached a revision, if a long call made that.
    pub fn landing_of(self, revision: u64) -> Option<Landing> {
        let (sender, nonce) = MADE_BY.at(self.0).get(&revision)?;
        landed_at(&sender, nonce)
    }

    /// The block in which the first approved change after `revision` began, if one has landed.
    pub fn next_change_began(self, revision: u64) -> Option<u64> {
        TOTALS.at(self.0).iter_from(&revision).next().map(|(_, (.., height))| height)
    }
}
