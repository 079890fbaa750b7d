//! What rules 3 make of a treasury of an earlier release.
//!
//! The new module converts the storage itself. So the layout and Unicode's tables are written once,
//! and are frozen with it.

use marrowgate_types::{Address, Amount, Hash, Nonce, Units};

use crate::contracts::Modules;
use crate::execution::Execution;
use crate::request::Request;
use crate::world::World;
use crate::{Result, rules2};

const METHOD: &str = "take_over";
/// Its work follows the size of the storage, which earlier calls have paid for. Nobody pays for this.
const UNITS: Units = Units(1 << 40);

/// It runs whole. A failure must not stop the chain, and leaves records that the module reads as unknown.
pub(super) fn mend(
    world: &mut World,
    modules: &Modules,
    contract: Address,
    writer: Hash,
) -> Result<()> {
    (rules2::RULEBOOK.mend)(world, modules, contract, writer)?;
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
