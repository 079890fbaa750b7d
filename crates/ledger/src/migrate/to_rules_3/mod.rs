//! What rules 3 make of a treasury of an earlier release.
//!
//! The new module converts the storage itself. So the layout and Unicode's tables are written once,
//! and are frozen with it. The modules here are part of those rules: other bytes would give stored
//! blocks other roots.

use marrowgate_types::{Address, Amount, Hash, Nonce, Units};

use super::{released, to_rules_2};
use crate::Result;
use crate::engine::procedures::Succession;
use crate::runtime::execution::Execution;
use crate::runtime::modules::Modules;
use crate::world::World;
use crate::world::request::Request;

const METHOD: &str = "take_over";
/// Its work follows the size of the storage, which earlier calls have paid for. Nobody pays for this.
const UNITS: Units = Units(1 << 40);

pub(crate) const SUCCESSION: Succession = Succession { successor, convert_storage };

const MODULES: [&[u8]; 3] =
    [include_bytes!("register.wasm"), include_bytes!("fund.wasm"), include_bytes!("ballots.wasm")];

fn successor(code_hash: Hash) -> Option<&'static [u8]> {
    let part = released::FIRST.part(code_hash).or_else(|| released::SECOND.part(code_hash))?;
    Some(MODULES[part as usize])
}

/// It runs whole. A failure must not stop the chain, and leaves records that the module reads as unknown.
fn convert_storage(
    world: &mut World,
    modules: &Modules,
    contract: Address,
    writer: Hash,
) -> Result<()> {
    (to_rules_2::SUCCESSION.convert_storage)(world, modules, contract, writer)?;
    let request = Request {
        caller: contract,
        nonce: Nonce::ZERO,
        contract,
        method: METHOD,
        input: &[],
        value: Amount::ZERO,
        held: world.height,
        held_at: world.time,
        cancels_when_held: None,
        prices: None,
    };
    if let Ok(mut execution) = Execution::start(world, &request, |code| modules.of(code))?
        && let Some(Ok(())) = execution.run(UNITS.to_fuel(), UNITS)?
    {
        execution.host.stores.land(&mut world.contract_mut(contract)?.storage)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_modules_of_rules_3_are_the_pinned_ones() {
        assert_eq!(
            Hash::of(&MODULES.concat()).to_string(),
            "d750732214669da4e6c9b276e896cf5a124408ccca4273d74825d1654279f216",
            "These modules are part of rules 3. If a release has had those rules, put the old files \
             back, and bring in new ones with the move to a new version. Otherwise pin this hash."
        );
    }
}
