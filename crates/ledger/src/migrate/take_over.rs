//! Has a new module convert the storage that an earlier one wrote.

use marrowgate_types::{Address, Amount, MAX_MEMORY_MIB, Nonce, Units};

use crate::Result;
use crate::runtime::execution::Execution;
use crate::runtime::modules::Modules;
use crate::world::World;
use crate::world::contracts::Code;
use crate::world::request::Request;

/// Its work follows the size of the storage, which earlier calls have paid for. Nobody pays for this.
const UNITS: Units = Units(1 << 40);

/// Runs `method` of `code` whole, as a call of the contract to itself, and lands its writes.
///
/// A failure must not stop the chain, so it changes nothing, and neither does a module that lacks
/// the method. The module then reads the records that it could not convert as unknown.
pub(super) fn take_over(
    world: &mut World,
    modules: &Modules,
    code: &Code,
    contract: Address,
    method: &str,
) -> Result<()> {
    let request = Request {
        caller: contract,
        nonce: Nonce::ZERO,
        contract,
        method,
        input: &[],
        value: Amount::ZERO,
        tokens: None,
        max_memory_mib: MAX_MEMORY_MIB,
        held: world.height,
        held_at: world.time,
        cancels_when_held: None,
        prices: None,
        upgrade: None,
    };
    if let Ok(mut execution) =
        Execution::start(world, &request, |_, rulebook| modules.of(code, rulebook))?
        && let Some(Ok(())) = execution.run(UNITS.to_fuel(), UNITS)?
    {
        execution.host.stores.land(&mut world.contract_mut(contract)?.storage)?;
    }
    Ok(())
}
