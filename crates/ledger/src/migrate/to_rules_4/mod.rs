//! What rules 4 make of a treasury of an earlier release.
//!
//! Every chain reaches rules 4 through rules 3, so the new module converts only the storage of rules 3.
//!
//! The modules here are part of rules 4, and must never change: other bytes would give stored blocks other roots.

use marrowgate_types::{Address, Hash};

use super::released::{self, Part};
use super::take_over::take_over;
use super::to_rules_3;
use crate::Result;
use crate::engine::procedures::Succession;
use crate::runtime::modules::Modules;
use crate::world::World;

pub(crate) const SUCCESSION: Succession =
    Succession { successor, convert_storage, predates_upgrades: |_| true };

const MODULES: [&[u8]; 3] =
    [include_bytes!("register.wasm"), include_bytes!("fund.wasm"), include_bytes!("ballots.wasm")];

/// The part whose module of an earlier release has this hash.
pub(super) fn replaced(code_hash: Hash) -> Option<Part> {
    released::THIRD.part(code_hash).or_else(|| to_rules_3::replaced(code_hash))
}

fn successor(code_hash: Hash) -> Option<&'static [u8]> {
    replaced(code_hash).map(|part| MODULES[part as usize])
}

fn convert_storage(
    world: &mut World,
    modules: &Modules,
    contract: Address,
    writer: Hash,
) -> Result<()> {
    // A call that began under rules 1 or 2 may land now, with storage that rules 3 never saw.
    (to_rules_3::SUCCESSION.convert_storage)(world, modules, contract, writer)?;
    let Some(part) = replaced(writer) else { return Ok(()) };
    // Later rules may have replaced this module too, but the contract still has it.
    let code = world.contract(contract)?.pinned(Hash::of(MODULES[part as usize]))?.clone();
    take_over(world, modules, &code, contract, "take_over_from_rules_3")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_modules_of_rules_4_are_the_released_ones() {
        assert_eq!(MODULES.map(|code| Hash::of(code).to_string()), released::FOURTH.0);
    }
}
