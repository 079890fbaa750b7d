//! What rules 5 make of a treasury of an earlier release.
//!
//! The new modules read the storage of rules 4 as it is.
//!
//! The modules here are part of rules 5, and must never change: other bytes would give stored blocks other roots.

use marrowgate_types::{Address, Hash};

use super::released::{self, Part};
use super::to_rules_4;
use crate::Result;
use crate::engine::procedures::Succession;
use crate::runtime::modules::Modules;
use crate::world::World;

pub(crate) const SUCCESSION: Succession =
    Succession { successor, convert_storage, predates_upgrades };

const MODULES: [&[u8]; 3] =
    [include_bytes!("register.wasm"), include_bytes!("fund.wasm"), include_bytes!("ballots.wasm")];

/// The part whose module of an earlier release has this hash.
pub(super) fn replaced(code_hash: Hash) -> Option<Part> {
    released::FOURTH.part(code_hash).or_else(|| to_rules_4::replaced(code_hash))
}

fn successor(code_hash: Hash) -> Option<&'static [u8]> {
    Some(MODULES[replaced(code_hash)? as usize]).filter(|code| Hash::of(code) != code_hash)
}

fn predates_upgrades(code_hash: Hash) -> bool {
    to_rules_4::replaced(code_hash).is_some()
}

fn convert_storage(
    world: &mut World,
    modules: &Modules,
    contract: Address,
    writer: Hash,
) -> Result<()> {
    // Only a call that has been frozen since before rules 4 brings storage that they never saw.
    // Converting any other again would date the move to rules 4 anew, and so misjudge waiting votes.
    match to_rules_4::replaced(writer) {
        Some(_) => (to_rules_4::SUCCESSION.convert_storage)(world, modules, contract, writer),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_modules_of_rules_5_are_the_released_ones() {
        assert_eq!(MODULES.map(|code| Hash::of(code).to_string()), released::FIFTH.0);
    }
}
