//! What rules 6 make of a treasury of an earlier release.
//!
//! The new modules read the storage of rules 5 as it is.
//!
//! The modules here are part of rules 6, and must never change: other bytes would give stored blocks other roots.

use marrowgate_types::Hash;

use super::released::{self, Part};
use super::to_rules_5;
use crate::engine::procedures::Succession;

pub(crate) const SUCCESSION: Succession = Succession { successor, ..to_rules_5::SUCCESSION };

const MODULES: [&[u8]; 3] =
    [include_bytes!("register.wasm"), include_bytes!("fund.wasm"), include_bytes!("ballots.wasm")];

/// The part whose module of an earlier release has this hash.
pub(super) fn replaced(code_hash: Hash) -> Option<Part> {
    released::FIFTH.part(code_hash).or_else(|| to_rules_5::replaced(code_hash))
}

fn successor(code_hash: Hash) -> Option<&'static [u8]> {
    Some(MODULES[replaced(code_hash)? as usize]).filter(|code| Hash::of(code) != code_hash)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_modules_of_rules_6_are_the_released_ones() {
        assert_eq!(MODULES.map(|code| Hash::of(code).to_string()), released::SIXTH.0);
    }
}
