//! The version of what holds blocks: a file of the log, or a backup.
//!
//! A release cannot decode a block of later rules, and would take it for damage. But every release
//! refuses a file or a manifest whose version it does not know. So that version follows the rules.

use marrowgate_state::Store;
use marrowgate_types::Rules;

/// It is 1 up to rules 4, and from then on the number of the rules that a reader needs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Version(pub(crate) u32);

impl Version {
    pub(crate) const FIRST: Self = Self(1);
    /// That of a later timeline than the first, whatever its rules.
    pub const TIMELINES: Self = Self(6);

    /// The version that a block or a state of these `rules` calls for.
    pub fn of(rules: Rules) -> Self {
        if rules <= Rules::FOURTH { Self::FIRST } else { Self(rules.number().into()) }
    }

    /// The first whose releases can read a compressed state.
    pub const SQUEEZED: Self = Self(6);

    /// Lets `store` compress its state, if a release that cannot read that would refuse a home of this version.
    pub fn let_squeeze(self, store: &Store) {
        if self >= Self::SQUEEZED {
            store.squeeze_from_now();
        }
    }

    /// Those that this release reads, with repeats.
    pub(crate) fn known() -> impl Iterator<Item = Self> {
        Rules::ALL.iter().copied().map(Self::of).chain([Self::TIMELINES])
    }

    pub(crate) fn latest() -> Self {
        Self::known().fold(Self::FIRST, Self::max)
    }
}

impl Default for Version {
    fn default() -> Self {
        Self::FIRST
    }
}
