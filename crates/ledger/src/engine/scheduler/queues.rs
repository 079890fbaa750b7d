//! Where a line stands in the queues, which follows from its lock and the first call of each lane.

use marrowgate_types::{Address, Amount};

use super::estimates;
use crate::Result;
use crate::world::World;
use crate::world::lines::{Claim, Lane, PoolClaim, Rank, Share, Turn};
use crate::world::parked::Parked;

/// [`refile`], which also wakes the line if the call that it sleeps for may no longer be its next.
pub(crate) fn reopen(world: &mut World, contract: Address, has_new_head: bool) -> Result<()> {
    if has_new_head && world.lines.is_asleep(contract)? {
        world.lines.set_turn(contract, Turn::UNFILED)?;
    }
    refile(world, contract, 0)
}

/// Gives a contract's line its turn anew unless it is asleep, after it has had `spent` more effort by its share.
pub(crate) fn refile(world: &mut World, contract: Address, spent: u64) -> Result<()> {
    world.rouse_sleeper(contract)?;
    let Some(turn) = world.lines.turn(contract)? else { return Ok(()) };
    let closed = world.lock(contract)?.map(|computation| Turn::Locked { computation });
    let closed = closed.or(matches!(turn, Turn::Asleep(_)).then_some(turn));
    // The line of a single call has no contract.
    let code = world.contracts.get(contract.0)?.map(|row| (row.code.bytes, row.code.least_fuel()));
    let (code_bytes, least_fuel) = code.unwrap_or_default();
    let mut head = |lane| -> Result<_> {
        let head = world.lines.calls(contract, lane)?.head()?;
        Ok(head.map(|(_, Parked { call, .. })| {
            let rank = Rank { arrival: call.arrival(), tip: call.tip };
            (rank, call.max_units, call.pooled_bytes(&world.charter.params))
        }))
    };
    let large = head(Lane::Large)?;
    let pool_claim =
        |is_held_up| large.map(|(rank, _, bytes)| PoolClaim { rank, bytes, is_held_up });
    if let Some(closed) = closed {
        return world.lines.file(contract, closed, pool_claim(true));
    }
    let (board, plain, long) = (head(Lane::Board)?, head(Lane::Plain)?, head(Lane::Long)?);
    let served = match turn {
        Turn::Open { ready: Some((_, share)), .. } => share.served + spent,
        _ => world.lines.header.count,
    };
    // A line is ranked by the call that runs next. If an older one behind it counted, a board
    // could keep its line the oldest for ever.
    let ready = board.or(plain).map(|(next, max_units, _)| {
        let due = served + estimates::of_first_run(world, code_bytes, max_units);
        // A tip that may never be paid buys nothing.
        let tip = if max_units.to_fuel() < least_fuel { Amount::ZERO } else { next.tip };
        (Rank { tip, ..next }, Share { served, due })
    });
    // A long call would lock the contract against its board.
    let claim = match long.filter(|_| board.is_none()) {
        None => Claim::Nothing,
        Some((rank, _, 0)) => Claim::Place(rank),
        Some((rank, _, pooled_bytes)) => Claim::Memory(rank, pooled_bytes),
    };
    world.lines.file(contract, Turn::Open { ready, claim }, pool_claim(board.is_some()))
}
