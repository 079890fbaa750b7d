//! Where a call waits that has found a callee in an upgrade. Its run is undone, and is not paid for.
//!
//! If the callee is [trusted](Blocker::is_trusted), the call keeps its place and its line *sleeps*. Any
//! other callee may be a stranger's, whose upgrade never ends. So the call *steps aside* into the callee's
//! line, where it goes before that contract's next upgrade, and later calls to its own contract pass it.
//!
//! Upgrades by turns could have it run unpaid for ever. So after [`MOST_PROMPT_TRIES`] it steps aside into a line
//! of its own, and the end of an upgrade no longer wakes it. A line sleeps for an eighth of the time that its call
//! has waited, so its tries grow ever rarer.

use marrowgate_types::{Address, Height};

use super::queues::{refile, reopen};
use crate::engine::block::Block;
use crate::runtime::nest::{Blocker, trusts};
use crate::world::World;
use crate::world::lines::order::{EARLIEST, Sleep};
use crate::world::lines::{Lane, Queue, Turn};
use crate::world::parked::Parked;
use crate::world::prepaid::{Flags, Progress};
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
    let (callee, call, world) = (blocker.contract, &mut parked.call, &mut block.world);
    let (own, outwaits) = (call.contract, world.rulebook.calls.outwaits_upgrades);
    let upgrade = world.lock(callee)?.ok_or(Fault::Corrupt("lock"))?;
    let (line, lane, entry) = match spot {
        Spot::New(lane) => (own, lane, Entry::Parked),
        Spot::Head { line, ticket } => (line, Lane::of(ticket), Entry::Updated),
    };
    // One that has stepped aside may be of any age, and its line would sleep in proportion.
    let stays = outwaits && blocker.is_trusted && line == own && !call.has_stepped_aside();
    call.needs.times_blocked = call.needs.times_blocked.saturating_add(u8::from(callee != own));
    let is_prompt = call.needs.times_blocked <= MOST_PROMPT_TRIES;
    if outwaits {
        call.set(Flags::KEPT_PLACE, stays);
        if !stays {
            world.facts.watch_order(own)?;
        }
    }
    // A line of its own would give it no turn among the long calls of its contract.
    if !stays && (!outwaits || is_prompt || callee == own) {
        if outwaits {
            world.set_clock(callee)?;
        }
        let status = Status::Waiting(Wait::Lock { computation: upgrade });
        block.report(call, entry, status, Progress::default());
        block.park_in(callee, parked, Lane::Plain, Turn::UNFILED)?;
        return refile(&mut block.world, callee, 0).map(|()| true);
    }
    let (since, until) = (call.held, next_look(world, call.held));
    let sleep = Sleep { callee, upgrade, is_light: is_prompt, since, until };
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

fn next_look(world: &World, since: Height) -> Height {
    Height(world.height.0 + 1 + (world.height.0 - since.0) / 8)
}

/// Looks at the lines whose sleep is over, as far as effort is on offer, and wakes those whose callee is free
/// or is no longer trusted.
pub(super) fn wake(block: &mut Block) -> Result<()> {
    let Block { world, effort, .. } = block;
    while effort.is_on_offer()
        && let Some(line) = world.lines.first(Queue::ByWaking, &[])?
        && let Some(sleep) = world.lines.sleep(line)?
        && sleep.until <= world.height
    {
        effort.spend(WAKING);
        let is_alone = world.contracts.get(line.0)?.is_none();
        if let Some(upgrade) = world.lock(sleep.callee)?
            && (is_alone || trusts(world, line, sleep.callee)?)
        {
            let until = next_look(world, sleep.since);
            world.lines.set_turn(line, Turn::Asleep(Sleep { upgrade, until, ..sleep }))?;
        } else {
            reopen(world, line, true)?;
            world.rouse_sleeper(sleep.callee)?;
        }
    }
    Ok(())
}

/// In the move to rules 5, begins to note what passes the calls that have already waited for a callee.
/// A line that holds one gets a clock: the time of the call that locks it, or of an earlier one that waits.
/// That of a moving line is set by the next call that it runs.
pub(crate) fn watch_earlier_calls(world: &mut World) -> Result<()> {
    for line in world.lines.rows.rows(&[]) {
        let (contract, line) = line?;
        let lock = world.schedule.rows.get(contract)?;
        let mut clock = lock.map_or(EARLIEST, |it| (it.call.held, it.call.held_at));
        let mut needs_clock = false;
        for waiting in line.iter() {
            let (_, Parked { call, .. }) = waiting?;
            if call.has_stepped_aside() {
                world.facts.watch_order(call.contract)?;
                needs_clock = true;
            } else {
                clock = clock.min((call.held, call.held_at));
            }
        }
        if needs_clock {
            world.facts.set_clock(Address(contract), clock)?;
        }
    }
    Ok(())
}
