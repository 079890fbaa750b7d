//! What rules 3 make of a treasury of an earlier release.
//!
//! The new module converts the storage itself. So the layout and Unicode's tables are written once,
//! and are frozen with it. The modules here are part of those rules: other bytes would give stored
//! blocks other roots.

use marrowgate_types::{Address, Hash};

use super::released::{self, Part};
use super::take_over::take_over;
use super::to_rules_2;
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
    released::FIRST.part(code_hash).or_else(|| released::SECOND.part(code_hash))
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
    (to_rules_2::SUCCESSION.convert_storage)(world, modules, contract, writer)?;
    let Some(part) = replaced(writer) else { return Ok(()) };
    // Later rules may have replaced this module too, but the contract still has it.
    let code = world.contract(contract)?.pinned(Hash::of(MODULES[part as usize]))?.clone();
    take_over(world, modules, &code, contract, "take_over")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_modules_of_rules_3_are_the_released_ones() {
        assert_eq!(MODULES.map(|code| Hash::of(code).to_string()), released::THIRD.0);
        assert_eq!(
            Hash::of(&MODULES.concat()).to_string(),
            "d750732214669da4e6c9b276e896cf5a124408ccca4273d74825d1654279f216",
        );
    }
}
