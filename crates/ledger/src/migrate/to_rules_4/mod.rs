//! What rules 4 make of a treasury of an earlier release.
//!
//! Every chain reaches rules 4 through rules 3, so the new module converts only the storage of rules 3.
//!
//! The modules here are part of rules 4, and must never change: other bytes would give stored blocks other roots.

use marrowgate_types::{Address, Hash};

use super::take_over::take_over;
use super::{released, to_rules_3};
use crate::Result;
use crate::engine::procedures::Succession;
use crate::runtime::modules::Modules;
use crate::world::World;

pub(crate) const SUCCESSION: Succession = Succession { successor, convert_storage };

const MODULES: [&[u8]; 3] =
    [include_bytes!("register.wasm"), include_bytes!("fund.wasm"), include_bytes!("ballots.wasm")];

fn successor(code_hash: Hash) -> Option<&'static [u8]> {
    let part = released::THIRD.part(code_hash).or_else(|| to_rules_3::replaced(code_hash))?;
    Some(MODULES[part as usize]).filter(|code| Hash::of(code) != code_hash)
}

fn convert_storage(
    world: &mut World,
    modules: &Modules,
    contract: Address,
    writer: Hash,
) -> Result<()> {
    // A call that began under rules 1 or 2 may land now, with storage that rules 3 never saw.
    (to_rules_3::SUCCESSION.convert_storage)(world, modules, contract, writer)?;
    let code = world.contract(contract)?.code.clone();
    take_over(world, modules, &code, contract, "take_over_from_rules_3")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_modules_of_rules_4_are_the_released_ones() {
        assert_eq!(
            MODULES.map(|code| Hash::of(code).to_string()),
            [
                "a2ad6c820f7f46e3b238b08f29f858aa6becdf3a45c9c06d09c36500d38fdd6f",
                "971dbef6d8db8c52391ede7f6ab77b70bd157ec9a4e6f97b34e59be0eb928a58",
                "fd3a88fb6c9239af5adf42a39024ca160afcdbbabb15f854654cb966de9e5cc4"
            ]
        );
    }
}
