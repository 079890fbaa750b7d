//! What rules 2 make of a treasury of the first release.
//!
//! The modules here are part of those rules: other bytes would give stored blocks other roots.

use marrowgate_state::Value;
use marrowgate_types::{Address, Hash, encode};

use super::approvals;
use crate::stores::Space;
use crate::upgrade::{Part, Released};
use crate::world::World;
use crate::{Result, rules1};

/// Where a register holds the last moment at which the first release's module may have changed it.
const FIRST_RELEASE_UNTIL: &[u8] = b"z";

const MODULES: [&[u8]; 3] =
    [include_bytes!("register.wasm"), include_bytes!("fund.wasm"), include_bytes!("ballots.wasm")];

/// The hashes of [`MODULES`].
pub(crate) const TREASURY: Released = Released([
    "f3051594aa2c595b6beaadaef8e5c24bcbbb010f266dd9db976c160616534f3f",
    "326a809fa1c49a94bb41c587928dd4841fe1233b1b3c97a9368a5b059b1be4e8",
    "0ee54be1252673d7ab9de5c24c11c785a92b92ea13cc786087e04c97e8ca578a",
]);

pub(super) fn successor(code_hash: Hash) -> Option<&'static [u8]> {
    rules1::TREASURY.part(code_hash).map(|part| MODULES[part as usize])
}

pub(super) fn mend(world: &mut World, contract: Address, writer: Hash) -> Result<()> {
    match rules1::TREASURY.part(writer) {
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
        assert_eq!(MODULES.map(|code| Hash::of(code).to_string()), TREASURY.0);
        assert_eq!(
            Hash::of(&MODULES.concat()).to_string(),
            "e21542780ab7eb9bfe2e6c89e10890c7bb706ad072d3fcc668a30b15c4193dc4",
        );
    }
}
