//! Where a call waits that a callee [holds up](crate::world::lines::order). Its run is undone, and is not paid for.
//!
//! It keeps its place, and its line sleeps, if no stranger can make that last: the callee's line is moving, or
//! the callee is [trusted](Blocker::is_trusted). Otherwise it *steps aside*, and later calls to its contract pass
//! it. It then waits in the callee's line if that is locked, and else in a line of its own.
//!
//! Callees that hold it up by turns could have it run unpaid for ever. So after [`MOST_PROMPT_TRIES`] it is no
//! longer a waiter, and only sleeps, for an eighth of the time that it has waited. Its tries then grow ever rarer.

use marrowgate_types::{Address, Height};

use super::queues::refile;
use crate::engine::block::Block;
use crate::runtime::nest::{Blocker, trusts};
use crate::world::World;
use crate::world::lines::order::Sleep;
use crate::world::lines::{Lane, Turn};
use crate::world::parked::Parked;
use crate::world::prepaid::{Flags, Progress, Stamp};
use crate::{Entry, Result, Status, Wait};

/// Under rules 4, a call that is blocked once more fails.
pub(crate) const MOST_PROMPT_TRIES: u8 = 8;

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
    let (callee, call, world) = (blocker.contract, &mut parked.call, &mut block.world);
    let (own, is_ordered) = (call.contract, world.rulebook.calls.orders_callees);
    let (line, lane, entry) = match spot {
        Spot::New(lane) => (own, lane, Entry::Parked),
        Spot::Head { line, ticket } => (line, Lane::of(ticket), Entry::Updated),
    };
    // One that has stepped aside may be of any age, and its line would sleep in proportion.
    let has_place = is_ordered && line == own && !call.has_stepped_aside();
    call.needs.times_blocked = call.needs.times_blocked.saturating_add(u8::from(callee != own));
    let is_prompt = call.needs.times_blocked <= MOST_PROMPT_TRIES;
    let sleep = plan(world, call.stamp(), callee, is_prompt && !lane.needs_a_place())?;
    let stays = has_place && may_stay(world, sleep, blocker.is_trusted)?;
    if is_ordered {
        call.set(Flags::KEPT_PLACE, stays);
        if !stays {
            world.facts.watch_order(own)?;
        }
        if callee != own {
            // However long ago the call was held, it has reached this callee only now.
            let reached = world.callee_time(callee)?;
            world.facts.watch_order(callee)?;
            world.facts.note_landing(callee, reached)?;
        }
    }
    // A line of its own would give it no turn among the long calls of its contract.
    let joins = !stays && (!is_ordered || is_prompt || callee == own);
    if let Some(computation) = sleep.upgrade.filter(|_| joins) {
        block.report(call, entry, Status::Waiting(Wait::Lock { computation }), Progress::default());
        block.park_in(callee, parked, Lane::Plain, Turn::UNFILED)?;
        return refile(&mut block.world, callee, 0).map(|()| true);
    }
    let sleeps_in = if stays { own } else { Address(call.id.0) };
    let has_left = match spot {
        Spot::Head { ticket, .. } if line == sleeps_in => {
            world.lines.calls(line, lane)?.replace(ticket, call)?;
            false
        }
        _ => {
            // The first says that it has joined its contract's line, and the second that it has one to
            // itself. A receipt that named the lock would say that it waits in the callee's.
            let entries = [(Entry::Parked, entry == Entry::Parked), (Entry::Updated, !stays)];
            for (entry, _) in entries.into_iter().filter(|it| it.1) {
                block.report(call, entry, Status::Waiting(Wait::Line), Progress::default());
            }
            let lane = if stays { lane } else { Lane::Plain };
            block.park_in(sleeps_in, parked, lane, Turn::UNFILED)?;
            true
        }
    };
    block.world.lines.set_turn(sleeps_in, Turn::Asleep(sleep)).map(|()| has_left)
}

/// Lets a line sleep on whose call is still held up, unless that call must now step aside.
pub(super) fn sleep_on(world: &mut World, line: Address, last: Sleep) -> Result<bool> {
    let sleep = plan(world, last.call, last.callee, last.is_waiter)?;
    if world.contracts.get(line.0)?.is_some() {
        let is_trusted = trusts(world, line, sleep.callee)?;
        if !may_stay(world, sleep, is_trusted)? {
            return Ok(false);
        }
    }
    world.lines.set_turn(line, Turn::Asleep(sleep)).map(|()| true)
}

/// A wait that is moving is looked at in every block, so that it cannot stall unseen.
fn plan(world: &mut World, call: Stamp, callee: Address, is_waiter: bool) -> Result<Sleep> {
    let is_moving = is_waiter && world.is_moving(callee, call)?;
    let rest = if is_moving { 0 } else { (world.height.0 - call.arrival.0.0) / 8 };
    let (upgrade, until) = (world.lock(callee)?, Height(world.height.0 + 1 + rest));
    Ok(Sleep { call, callee, upgrade, is_waiter, is_moving, until })
}

/// Whether a call may sleep in its own contract's line. A callee that sleeps for a later call, which is
/// its board's, may be waiting for this very line.
fn may_stay(world: &mut World, sleep: Sleep, is_trusted: bool) -> Result<bool> {
    Ok(sleep.is_moving
        || is_trusted && world.lines.sleep(sleep.callee)?.is_none_or(|it| it.call < sleep.call))
}

/// In the move to rules 5, begins to note what passes the calls that have already waited for a callee.
pub(crate) fn watch_earlier_calls(world: &mut World) -> Result<()> {
    for line in world.lines.rows.rows(&[]) {
        for waiting in line?.1.iter() {
            let (_, Parked { call, .. }) = waiting?;
            if call.has_stepped_aside() {
                world.facts.watch_order(call.contract)?;
            }
        }
    }
    Ok(())
}
