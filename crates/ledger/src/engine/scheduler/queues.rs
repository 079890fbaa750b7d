//! Where a line stands in the queues, which follows from its lock and the first call of each lane.

use marrowgate_types::{Address, Amount};

use super::estimates;
use crate::Result;
use crate::world::World;
use crate::world::lines::{Claim, Lane, Rank, Share, Turn};
use crate::world::parked::Parked;

/// Gives a contract's line its turn anew, after it has had `spent` more effort by its share.
pub(crate) fn refile(world: &mut World, contract: Address, spent: u64) -> Result<()> {
    if world.lines.rows.get(contract.0)?.is_none() {
        return Ok(());
    }
    if let Some(computation) = world.lock(contract)? {
        return world.lines.set_turn(contract, Turn::Locked { computation });
    }
    let code = world.contract(contract)?.code.clone();
    let mut head = |lane| -> Result<_> {
        let head = world.lines.calls(contract, lane)?.head()?;
        Ok(head.map(|(_, Parked { call, .. })| {
            let rank = Rank { arrival: call.arrival(), tip: call.tip };
            (rank, call.max_units, call.pooled_bytes(&world.charter.params))
        }))
    };
    let (board, plain, long) = (head(Lane::Board)?, head(Lane::Plain)?, head(Lane::Long)?);
    let served = match world.lines.line(contract)?.turn {
        Turn::Open { ready: Some((_, share)), .. } => share.served + spent,
        _ => world.lines.header.count,
    };
    // A line is ranked by the call that runs next. If an older one behind it counted, a board
    // could keep its line the oldest for ever.
    let ready = board.or(plain).map(|(next, max_units, _)| {
        let due = served + estimates::of_first_run(world, code.bytes, max_units);
        // A tip that may never be paid buys nothing.
        let tip = if max_units.to_fuel() < code.least_fuel() { Amount::ZERO } else { next.tip };
        (Rank { tip, ..next }, Share { served, due })
    });
    // A long call would lock the contract against its board.
    let claim = match long.filter(|_| board.is_none()) {
        None => Claim::Nothing,
        Some((rank, _, 0)) => Claim::Place(rank),
        Some((rank, _, pooled_bytes)) => Claim::Memory(rank, pooled_bytes),
    };
    world.lines.set_turn(contract, Turn::Open { ready, claim })
}
