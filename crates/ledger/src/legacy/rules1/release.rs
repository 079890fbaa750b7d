//! The lines of rules 1: one lane each, served in the order of their addresses.
//!
//! A call that finds no place stays at the head of its line, and holds up the rest.

use marrowgate_types::{Address, Amount, encode};

use crate::engine::block::Block;
use crate::engine::calls::FirstRun;
use crate::world::World;
use crate::world::lines::{Lane, Lines, Queue, Turn};
use crate::world::parked::Parked;
use crate::world::prepaid::{Flags, Prepaid, Progress};
use crate::{Entry, Result, Status, Wait};

/// The effort that a ready line may use, beside loading, before the next has its turn.
const TURN: u64 = 1_000_000;
/// The effort of taking a call out of its line.
const RELEASE: u64 = 16_000;
const RELEASE_PER_INPUT_BYTE: u64 = 8;

fn turn(world: &mut World, contract: Address) -> Result<Option<Turn>> {
    if let Some(computation) = world.lock(contract)? {
        return Ok(Some(Turn::Locked { computation }));
    }
    Ok(world.lines.rows.get(contract.0)?.map(|line| line.turn))
}

fn claim_place(lines: &mut Lines, tip: Amount) -> Turn {
    lines.header.count += 1;
    Turn::Place { tip, claim: lines.header.count }
}

pub(super) fn refile(world: &mut World, contract: Address, first_has_left: bool) -> Result<()> {
    match turn(world, contract)? {
        Some(Turn::Locked { .. }) if world.lock(contract)?.is_some() => Ok(()),
        Some(Turn::Place { .. }) if !first_has_left => Ok(()),
        _ => world.lines.set_turn(contract, Turn::Ready),
    }
}

/// Says whether the call began. Unless it has been `granted` a place, it takes one only if no call
/// waits for one.
fn begin(block: &mut Block, call: &Prepaid, input: &[u8], granted: bool) -> Result<bool> {
    let FirstRun::Long(execution) = block.first_run(call, input)? else { return Ok(true) };
    if block.free_places == 0 || !granted && block.world.lines.next_claimant()?.is_some() {
        return Ok(false);
    }
    block.make_live(call, *execution).map(|()| true)
}

pub(super) fn hold(block: &mut Block, call: Prepaid, _: Flags, input: &[u8]) -> Result<()> {
    let turn = match turn(&mut block.world, call.contract)? {
        Some(turn) => turn,
        None if !block.effort.is_on_offer()
            && block.world.contracts.get(call.contract.0)?.is_some() =>
        {
            Turn::Ready
        }
        None if begin(block, &call, input, false)? => return Ok(()),
        None => claim_place(&mut block.world.lines, call.tip),
    };
    block.owed_releases += u64::from(turn == Turn::Ready);
    block.report(&call, Entry::Parked, Status::Waiting(turn.wait()), Progress::default());
    block.park(Parked::new(call, input), Lane::Plain, turn)
}

pub(super) fn grant_places(block: &mut Block) -> Result<()> {
    for _ in 0..block.free_places {
        let Some(contract) = block.world.lines.next_claimant()? else { break };
        if block.free_places == 0 || !block.effort.is_on_offer() {
            break;
        }
        block.world.lines.header.age_is_next ^= true;
        run_head(block, contract, true)?;
    }
    Ok(())
}

fn next_ready(lines: &mut Lines) -> Result<Option<Address>> {
    if let Some(last) = lines.header.last_released
        && let Some(next) =
            lines.first(Queue::ByAddress, &encode(&(Queue::ByAddress as u8, last, 0u8)))?
    {
        return Ok(Some(next));
    }
    lines.first(Queue::ByAddress, &[])
}

/// A turn is longer by its own loading, or by the mean loading of the turns before it.
pub(super) fn release(block: &mut Block, mut most: u64) -> Result<()> {
    let (loading_before, mut turns) = (block.effort.loading(), 0);
    while most > 0
        && block.effort.is_on_offer()
        && let Some(contract) = next_ready(&mut block.world.lines)?
    {
        block.world.lines.header.last_released = Some(contract);
        let (spent, loading) = (block.effort.spent(), block.effort.loading());
        let mean_loading = (loading - loading_before) / u64::max(turns, 1);
        turns += 1;
        while most > 0
            && block.effort.is_on_offer()
            && block.effort.spent() - spent
                < TURN + mean_loading.max(block.effort.loading() - loading)
            && turn(&mut block.world, contract)? == Some(Turn::Ready)
        {
            run_head(block, contract, false)?;
            most -= 1;
            block.owed_releases = block.owed_releases.saturating_sub(1);
        }
    }
    Ok(())
}

fn run_head(block: &mut Block, contract: Address, granted: bool) -> Result<()> {
    let (ticket, parked) = block.head(contract, Lane::Plain)?;
    let (call, input) = (&parked.call, parked.input()?);
    block.effort.spend(RELEASE + RELEASE_PER_INPUT_BYTE * input.len() as u64);
    if !begin(block, call, &input, granted)? {
        let turn = claim_place(&mut block.world.lines, call.tip);
        block.report(call, Entry::Updated, Status::Waiting(Wait::Place), Progress::default());
        return block.world.lines.set_turn(contract, turn);
    }
    block.world.lines.remove(contract, ticket)?;
    if block.world.lock(contract)?.is_none() {
        block.world.open_calls.set(call.key(), None);
    }
    refile(&mut block.world, contract, true)
}
