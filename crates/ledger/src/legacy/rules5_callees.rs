//! Calls whose callee an upgrade has locked, which can happen only under rules 4 and 5.
//!
//! Later rules come here just for what those have left: a migration that was running at the move, and the calls
//! that were waiting.
//!
//! A blocked call's run is undone, and is not paid for. If each caller on its way [trusts] its callee, the call
//! keeps its place and its line *sleeps*. Any
//! other callee may be a stranger's, whose upgrade never ends. So the call *steps aside* into the callee's
//! line, where it goes before that contract's next upgrade, and later calls to its own contract pass it.
//!
//! Upgrades by turns could have it run unpaid for ever. So after [`MOST_PROMPT_TRIES`] it steps aside into a line
//! of its own, and the end of an upgrade no longer wakes it. A line sleeps for an eighth of the time that its call
//! has waited, so its tries grow ever rarer.

use marrowgate_types::{Address, Height, Timestamp};

use crate::engine::block::Block;
use crate::engine::callees::{LockedCallees, Spot};
use crate::engine::scheduler::queues::{refile, reopen};
use crate::runtime::nest::{Blocker, Staged};
use crate::world::World;
use crate::world::lines::order::{Held, Sleep};
use crate::world::lines::{Lane, Queue, Turn};
use crate::world::parked::Parked;
use crate::world::prepaid::{Flags, Prepaid, Progress};
use crate::{BadCall, Cause, Entry, Fault, Result, Status, Wait};

pub(crate) const CALLEES: LockedCallees =
    LockedCallees { gives_up, wait_for, wake, own_time, callees_time, note_times };

/// Under rules 4, a call that is blocked once more fails.
const MOST_PROMPT_TRIES: u8 = 8;
/// Looking at a line that is asleep, and putting it back in the queues.
const WAKING: u64 = 30_000;

/// Whether two contracts have one deployer and the same deciders, so that those whom the callee's upgrade
/// holds up can stop it. Anyone can hand an authority to anyone, or to nobody. So the deciders alone would
/// not do, and one of them must have sent any upgrade that is running.
fn trusts(world: &mut World, caller: Address, callee: Address) -> Result<bool> {
    let upgrader = world.schedule.rows.get(callee.0)?.map(|live| live.call.sender);
    let mut owners = |contract| -> Result<_> {
        let holder = world.authority(contract)?;
        let mut board = world.deciders(holder)?;
        board.members.sort();
        Ok((world.contract(contract)?.deployer, board.members, board.threshold))
    };
    let (own, others) = (owners(caller)?, owners(callee)?);
    Ok(own == others && own.1.iter().any(|&member| upgrader.is_none_or(|it| it == member)))
}

fn all_trust(world: &mut World, callers: &[Address], mut callee: Address) -> Result<bool> {
    for &caller in callers.iter().rev() {
        if !trusts(world, caller, callee)? {
            return Ok(false);
        }
        callee = caller;
    }
    Ok(true)
}

fn own_time(world: &mut World, call: &Prepaid) -> Result<Held> {
    let held = (call.held, call.held_at);
    if call.has_stepped_aside() { world.time_after_passing(call.contract, held) } else { Ok(held) }
}

/// Its caller has only now chosen what to ask, so waiting elsewhere earns no time before that of the callee's
/// line, unless the call has only ever been in trusted hands.
fn callees_time(
    world: &mut World,
    call: &Prepaid,
    callers: &[Address],
    callee: Address,
) -> Result<Held> {
    let held = (call.held, call.held_at);
    let time = world.line_time(callee)?.max(held);
    let is_trusted = held < time && !call.has_stepped_aside() && all_trust(world, callers, callee)?;
    Ok(if is_trusted { held } else { time })
}

fn note_times(world: &mut World, call: &Prepaid, told: Timestamp, staged: &Staged) -> Result<()> {
    if world.rulebook.calls.outwaits_upgrades {
        world.facts.note_landing(call.contract, (call.held, told))?;
        for (&callee, &told) in &staged.times {
            world.facts.note_landing(callee, told)?;
            world.advance_clock(callee)?;
        }
    }
    Ok(())
}

fn gives_up(world: &World, call: &Prepaid) -> Option<Cause> {
    let waits =
        world.rulebook.calls.outwaits_upgrades || call.needs.times_blocked < MOST_PROMPT_TRIES;
    (!waits).then_some(Cause::CannotCall(BadCall::KeptWaiting { times: MOST_PROMPT_TRIES + 1 }))
}

/// Has a call wait for the contract that it needs, and says whether it has left its `spot` for that.
fn wait_for(block: &mut Block, blocker: Blocker, mut parked: Parked, spot: Spot) -> Result<bool> {
    let (callee, call, world) = (blocker.contract, &mut parked.call, &mut block.world);
    let (own, outwaits) = (call.contract, world.rulebook.calls.outwaits_upgrades);
    let upgrade = world.lock(callee)?.ok_or(Fault::Corrupt("lock"))?;
    let (line, lane, entry) = match spot {
        Spot::New(lane) => (own, lane, Entry::Parked),
        Spot::Head { line, ticket } => (line, Lane::of(ticket), Entry::Updated),
    };
    let is_trusted = outwaits && all_trust(world, &blocker.callers, callee)?;
    // One that has stepped aside may be of any age, and its line would sleep in proportion.
    let stays = is_trusted && line == own && !call.has_stepped_aside();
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
fn wake(block: &mut Block) -> Result<()> {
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
