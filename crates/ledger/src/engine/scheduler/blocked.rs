//! Where a call waits that has found a callee in an upgrade. Its run is undone, and is not paid for.
//!
//! If the callee is [trusted](Blocker::is_trusted), the call keeps its place and its line *sleeps*. Any
//! other callee may be a stranger's, whose upgrade never ends. So the call steps aside into the callee's
//! line, where it goes before that contract's next upgrade.
//!
//! Upgrades by turns could have it run unpaid for ever. So after [`MOST_PROMPT_TRIES`] it sleeps in a line of
//! its own. A line sleeps for an eighth of the time that its call has waited, so its tries grow ever rarer.

use marrowgate_types::{Address, Height, TxId};

use super::queues::{refile, reopen};
use crate::engine::block::Block;
use crate::runtime::nest::{Blocker, trusts};
use crate::world::World;
use crate::world::lines::{Lane, Queue, Turn};
use crate::world::parked::Parked;
use crate::world::prepaid::Progress;
use crate::{Entry, Fault, Result, Status, Wait};

/// Under rules 4, a call that is blocked once more fails.
pub(crate) const MOST_PROMPT_TRIES: u8 = 8;
/// Looking at a line that is asleep, and putting it back in the queues.
const WAKING: u64 = 30_000;

/// Where a call was when it was tried.
#[derive(Clone, Copy)]
pub(super) enum Spot {
    /// It is new, and would join this lane.
    New(Lane),
    Head {
        line: Address,
        ticket: u64,
    },
}

/// Has a call wait for the contract that it needs, and says whether it has left its `spot` for that.
pub(super) fn wait_for(
    block: &mut Block,
    blocker: Blocker,
    mut parked: Parked,
    spot: Spot,
) -> Result<bool> {
    let (locked, call) = (blocker.contract, &mut parked.call);
    let computation = block.world.lock(locked)?.ok_or(Fault::Corrupt("lock"))?;
    let (own, alone) = (call.contract, Address(call.id.0));
    call.needs.times_blocked = call.needs.times_blocked.saturating_add(u8::from(locked != own));
    let (line, entry) = match spot {
        Spot::New(_) => (own, Entry::Parked),
        Spot::Head { line, .. } => (line, Entry::Updated),
    };
    let mut sleeps_in = None;
    if block.world.rulebook.calls.outwaits_upgrades {
        block.world.facts.watch_order(own)?;
        // A line of its own would give it no turn among the long calls of its contract.
        let is_alone = locked != own && call.needs.times_blocked > MOST_PROMPT_TRIES;
        sleeps_in =
            (blocker.is_trusted && line == own).then_some(own).or(is_alone.then_some(alone));
    }
    let Some(sleeps_in) = sleeps_in else {
        block.report(call, entry, Status::Waiting(Wait::Lock { computation }), Progress::default());
        block.park_in(locked, parked, Lane::Plain, Turn::UNFILED)?;
        return refile(&mut block.world, locked, 0).map(|()| true);
    };
    let since = call.held;
    let has_left = match spot {
        Spot::Head { line, ticket } if line == sleeps_in => {
            block.world.lines.calls(line, Lane::of(ticket))?.replace(ticket, call)?;
            false
        }
        _ => {
            // A receipt that named the lock would say that it waits in the locked contract's line.
            block.report(call, entry, Status::Waiting(Wait::Line), Progress::default());
            let lane = if let Spot::New(lane) = spot { lane } else { Lane::Plain };
            block.park_in(sleeps_in, parked, lane, Turn::UNFILED)?;
            true
        }
    };
    sleep(&mut block.world, sleeps_in, (locked, computation), since).map(|()| has_left)
}

/// In the move to rules 5, begins to note what passes the calls that have already waited for a callee.
pub(crate) fn watch_earlier_calls(world: &mut World) -> Result<()> {
    for line in world.lines.rows.rows(&[]) {
        for waiting in line?.1.iter() {
            let (_, Parked { call, .. }) = waiting?;
            if call.needs.times_blocked > 0 {
                world.facts.watch_order(call.contract)?;
            }
        }
    }
    Ok(())
}

fn sleep(
    world: &mut World,
    line: Address,
    (locked, computation): (Address, TxId),
    since: Height,
) -> Result<()> {
    let until = Height(world.height.0 + 1 + (world.height.0 - since.0) / 8);
    world.lines.set_turn(line, Turn::Asleep { locked, computation, since, until })
}

/// Looks at the lines whose sleep is over, as far as effort is on offer, and wakes those whose lock has lifted
/// or is no longer trusted.
pub(super) fn wake(block: &mut Block) -> Result<()> {
    let Block { world, effort, .. } = block;
    while effort.is_on_offer()
        && let Some(line) = world.lines.first(Queue::ByWaking, &[])?
        && let Some(Turn::Asleep { locked, computation, since, until }) = world.lines.turn(line)?
        && until <= world.height
    {
        effort.spend(WAKING);
        let is_alone = world.contracts.get(line.0)?.is_none();
        match world.lock(locked)? == Some(computation) && (is_alone || trusts(world, line, locked)?)
        {
            true => sleep(world, line, (locked, computation), since)?,
            false => reopen(world, line, true)?,
        }
    }
    Ok(())
}
