//! What rules 2 make of a treasury of the first release.
//!
//! The modules here are part of those rules: other bytes would give stored blocks other roots.

mod approvals;

use marrowgate_state::Value;
use marrowgate_types::{Address, Hash, encode};

use super::released::{self, Part};
use crate::Result;
use crate::engine::procedures::Succession;
use crate::runtime::modules::Modules;
use crate::world::World;
use crate::world::storage::Space;

/// Where a register holds the last moment at which the first release's module may have changed it.
const FIRST_RELEASE_UNTIL: &[u8] = b"z";

const MODULES: [&[u8]; 3] =
    [include_bytes!("register.wasm"), include_bytes!("fund.wasm"), include_bytes!("ballots.wasm")];

pub(crate) const SUCCESSION: Succession =
    Succession { successor, convert_storage, predates_upgrades: |_| true };

fn successor(code_hash: Hash) -> Option<&'static [u8]> {
    released::FIRST.part(code_hash).map(|part| MODULES[part as usize])
}

fn convert_storage(world: &mut World, _: &Modules, contract: Address, writer: Hash) -> Result<()> {
    match released::FIRST.part(writer) {
        Some(Part::Fund) => approvals::drop_doubtful(world, contract),
        Some(Part::Register) => {
            let (key, time) = (Space::Data.key(FIRST_RELEASE_UNTIL), encode(&world.time));
            Ok(world.contract_mut(contract)?.storage.insert(&key, Value::new(time))?)
        }
        Some(Part::Ballots) | None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_modules_of_rules_2_are_the_released_ones() {
        assert_eq!(MODULES.map(|code| Hash::of(code).to_string()), released::SECOND.0);
        assert_eq!(
            Hash::of(&MODULES.concat()).to_string(),
            "e21542780ab7eb9bfe2e6c89e10890c7bb706ad072d3fcc668a30b15c4193dc4",
        );
    }
}
