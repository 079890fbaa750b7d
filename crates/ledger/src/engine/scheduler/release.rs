//! Which calls run in a block: new ones that need not wait, and those that leave their lines.
//!
//! Reserved contracts have their share first. The other lines are served in three orders, each
//! with the same effort: the oldest call, which bounds every wait by what came before it; the
//! least effort had, which keeps a short line from waiting for a long one; and the highest tip.

use marrowgate_types::{Address, Amount, Hash, Units};

use super::estimates;
use super::giving_way::{Precedence, give_way, wait_behind};
use super::places::{
    claimants, finds_place, has_open_place, is_kept_free, lane_for_place, next_claimant,
};
use super::queues::{refile, reopen};
use super::room::{Before, NewCall};
use crate::engine::block::Block;
use crate::engine::callees::Spot;
use crate::engine::calls::FirstRun;
use crate::runtime::nest::Blocker;
use crate::world::World;
use crate::world::lines::{Lane, Queue, Turn};
use crate::world::parked::Parked;
use crate::world::prepaid::{Flags, Pins, Prepaid, Progress};
use crate::{Entry, Result, Status, Wait};

/// The effort that a line may use before the next has its turn.
const TURN: u64 = 1_000_000;
/// Finding a line, and putting it back in the queues.
const TURN_CHANGE: u64 = 30_000;

/// What came of trying a call. Unless it began, its run has left no trace.
enum Tried {
    Began,
    /// It is long, and found no place.
    NoPlace,
    Blocked(Blocker),
    GivesWay(Precedence),
}

fn begin(block: &mut Block, call: &Prepaid, input: &[u8], granted: bool) -> Result<Tried> {
    block.effort.spend(estimates::of_call(input));
    let passed = block.world.accounts.layers.passed;
    let first_run = block.first_run(call, input)?;
    block.effort.spend_on_staged_credits(block.world.accounts.layers.passed - passed);
    let execution = match first_run {
        FirstRun::Ended => return Ok(Tried::Began),
        FirstRun::Blocked(blocker) => return Ok(Tried::Blocked(blocker)),
        FirstRun::GivesWay(to) => return Ok(Tried::GivesWay(to)),
        FirstRun::Long(execution) => *execution,
    };
    let has_place = finds_place(block, call, granted)?;
    if has_place {
        let board = block.world.board(call.contract)?;
        let began_on_board = board.is_some_and(|board| board.members.contains(&call.sender));
        let mut call = call.clone();
        call.set(Flags::BEGAN_ON_BOARD, began_on_board);
        block.make_live(&call, execution)?;
    }
    Ok(if has_place { Tried::Began } else { Tried::NoPlace })
}

/// The lane of a new call that must wait.
fn lane_for_turn(world: &mut World, call: &Prepaid) -> Result<Lane> {
    let board = world.board(call.contract)?.filter(|board| board.goes_first);
    let goes_first = board.is_some_and(|board| board.members.contains(&call.sender));
    Ok(if goes_first { Lane::Board } else { Lane::Plain })
}

/// Runs a new call if there is effort for it and nothing goes before it, and otherwise parks it.
pub(crate) fn hold(block: &mut Block, mut call: Prepaid, flags: Flags, input: &[u8]) -> Result<()> {
    let (contract, world) = (call.contract, &mut block.world);
    let row = world.contracts.get(contract.0)?;
    let row = row.map(|row| (row.code.hash, row.cancels(), block.code.bytes_to_load(&row.code)));
    let (code_hash, cancels, bytes_to_load) = row.unwrap_or((Hash::ZERO, 0, 0));
    let new = NewCall { code: row.map(|_| code_hash), bytes_to_load, max_units: call.max_units };
    let is_due = row.is_none() || !world.would_wait(contract)?;
    let (unit_price, position) =
        (world.charter.params.unit_price, block.outcome.receipts.len() as u32);
    let prices = world.charter.rules;
    call.pins = Some(Pins { unit_price, prices, code_hash, cancels, position, flags });
    let (lane, wait) = if is_due && new.has_room(block) {
        let before = Before::of(&block.effort);
        let tried = begin(block, &call, input, false)?;
        new.has_run(block, before);
        match tried {
            Tried::Began => return Ok(()),
            Tried::GivesWay(to) => {
                return give_way(block, Parked::new(call, input), to, Entry::Parked);
            }
            Tried::NoPlace => (lane_for_place(&block.world, &call), Wait::Place),
            Tried::Blocked(blocker) => {
                let spot = Spot::New(lane_for_turn(&mut block.world, &call)?);
                let wait_for = block.procedures.callees.wait_for;
                return wait_for(block, blocker, Parked::new(call, input), spot).map(drop);
            }
        }
    } else {
        let world = &mut block.world;
        let wait =
            world.lock(contract)?.map_or(Wait::Line, |computation| Wait::Lock { computation });
        (lane_for_turn(world, &call)?, wait)
    };
    // A call before it runs in its place, so new calls do not slow a moving line.
    block.owed_releases += u64::from(wait == Wait::Line);
    if wait == Wait::Line && block.world.rulebook.calls.repays_lines {
        let (calls, units) = block.joined_lines.entry(contract).or_default();
        (*calls, *units) = (*calls + 1, *units + u128::from(call.max_units.0));
    }
    block.report(&call, Entry::Parked, Status::Waiting(wait), Progress::default());
    let is_next = lane == Lane::Board && block.world.lines.head(contract, lane)?.is_none();
    block.park(Parked::new(call, input), lane, Turn::UNFILED)?;
    reopen(&mut block.world, contract, is_next)
}

/// Runs the first call of a lane, and says whether it has left that lane. The caller refiles the line.
fn run_head(block: &mut Block, contract: Address, lane: Lane, granted: bool) -> Result<bool> {
    block.world.advance_clock(contract)?;
    let (ticket, parked) = block.head(contract, lane)?;
    let (call, own) = (&parked.call, parked.call.contract);
    let tried = match own != contract && block.world.lock(own)?.is_some() {
        true => Tried::Blocked(Blocker { contract: own, callers: Vec::new() }),
        false => begin(block, call, &parked.input()?, granted)?,
    };
    match tried {
        Tried::Began if block.world.lock(own)?.is_some() => {}
        Tried::Began => block.world.open_calls.set(call.key(), None),
        Tried::GivesWay(to) => give_way(block, parked, to, Entry::Updated)?,
        // It has given way in another contract's line, and its own has been locked since.
        Tried::Blocked(_)
            if lane == Lane::Board
                && let Some(computation) = block.world.lock(own)? =>
        {
            wait_behind(block, parked, (own, computation), Entry::Updated)?;
        }
        Tried::Blocked(blocker) => {
            let wait_for = block.procedures.callees.wait_for;
            if !wait_for(block, blocker, parked, Spot::Head { line: contract, ticket })? {
                return Ok(false);
            }
        }
        Tried::NoPlace if lane.needs_a_place() => return Ok(false),
        Tried::NoPlace => {
            block.report(call, Entry::Updated, Status::Waiting(Wait::Place), Progress::default());
            let lane = lane_for_place(&block.world, call);
            block.park(parked, lane, Turn::UNFILED)?;
            if own != contract {
                refile(&mut block.world, own, 0)?;
            }
        }
    }
    block.world.lines.remove(contract, ticket).map(|_| true)
}

/// Whether `next` would have won the turn in this order as `first` did. Otherwise a small call
/// could win turns for dear ones behind it.
fn shares_turn(order: Queue, first: Terms, next: Terms, least_step: Units) -> bool {
    match order {
        Queue::ByTip => next.tip >= first.tip,
        Queue::ByShare => next.max_units <= first.max_units.max(least_step),
        _ => true,
    }
}

/// What a call is ranked by, beside its age.
#[derive(Clone, Copy)]
struct Terms {
    tip: Amount,
    max_units: Units,
}

/// Runs a line's ready calls for about `length` of effort, and at most `most` of them. Loading
/// its module cannot be cut short, so the line may also run calls for as long as that took.
fn take_turn(
    block: &mut Block,
    contract: Address,
    order: Queue,
    length: u64,
    most: &mut u64,
) -> Result<()> {
    let (spent, loading) = (block.effort.spent(), block.effort.loading());
    let (least_step, mut first) = (block.world.charter.params.step_units, None);
    let rulebook = block.world.rulebook;
    let most_loading = match rulebook.calls.evens_turns {
        true => block
            .world
            .contracts
            .get(contract.0)?
            .map_or(0, |row| rulebook.rates.loading * block.code.bytes_to_load(&row.code)),
        false => u64::MAX,
    };
    while block.world.lock(contract)?.is_none()
        && !block.world.lines.is_asleep(contract)?
        && let Some(line) = block.world.lines.line_mut(contract)?
        && let Some(lane) = line.ready_lane(rulebook)?
        && let Some((_, Parked { call, .. })) = line.lane_mut(lane).head()?
        && let next = (Terms { tip: call.tip, max_units: call.max_units })
        && shares_turn(order, *first.get_or_insert(next), next, least_step)
    {
        run_head(block, contract, lane, false)?;
        *most -= 1;
        block.owed_releases = block.owed_releases.saturating_sub(1);
        let length = length + 2 * (block.effort.loading() - loading).min(most_loading);
        if *most == 0 || !block.effort.is_on_offer() || block.effort.spent() - spent >= length {
            break;
        }
    }
    Ok(())
}

/// Serves the ready lines until the offer is used, or `most` calls have run.
pub(crate) fn release(block: &mut Block, mut most: u64) -> Result<()> {
    const ORDERS: [Queue; 3] = [Queue::ByAge, Queue::ByShare, Queue::ByTip];
    // Each order with the effort that it has had. No line joins one meanwhile.
    let mut orders = Vec::from_iter(block.world.facts.leads()?.into_iter().zip(ORDERS));
    // The oldest line has a turn in every block, however far its order is ahead.
    let mut owed = block.world.lines.first(Queue::ByAge, &[])?.filter(|_| block.lines_had == 0);
    while most > 0
        && block.effort.is_on_offer()
        && let Some(&mut (ref mut had, order)) = orders.iter_mut().min_by_key(|(had, _)| *had)
    {
        let lines = &mut block.world.lines;
        let Some(contract) = lines.first(order, &[])? else {
            orders.retain(|(_, other)| *other != order);
            continue;
        };
        let by_share = order == Queue::ByShare;
        if let (true, Turn::Open { ready: Some((_, share)), .. }) =
            (by_share, lines.line(contract)?.turn)
        {
            lines.header.count = lines.header.count.max(share.served);
        }
        let before = block.effort.spent();
        take_turn(block, contract, order, TURN, &mut most)?;
        block.effort.spend(TURN_CHANGE);
        let spent = block.effort.spent() - before;
        *had += spent;
        owed = owed.filter(|&it| it != contract);
        refile(&mut block.world, contract, if by_share { spent } else { 0 })?;
    }
    if !block.world.rulebook.calls.evens_turns {
        return Ok(());
    }
    if let Some(oldest) = owed.filter(|_| most > 0) {
        take_turn(block, oldest, Queue::ByAge, TURN, &mut most)?;
        refile(&mut block.world, oldest, 0)?;
    }
    // One turn can take a whole helping, so the orders that had none go first in the next.
    let least = orders.iter().map(|&(had, _)| had).min().unwrap_or(0);
    let lead = |order| orders.iter().find(|it| it.1 == order).map_or(0, |(had, _)| had - least);
    block.world.facts.set_leads(ORDERS.map(lead))
}

/// Runs up to so many `calls` of one line, while effort is on offer.
pub(crate) fn release_from(block: &mut Block, contract: Address, mut calls: u64) -> Result<()> {
    if block.effort.is_on_offer() {
        take_turn(block, contract, Queue::ByAge, block.effort.left(), &mut calls)?;
        refile(&mut block.world, contract, 0)?;
    }
    Ok(())
}

/// Gives each reserved contract an equal part of `effort`, and one call at least.
pub(crate) fn serve_reserved(block: &mut Block, effort: u64) -> Result<()> {
    let mut busy = Vec::new();
    for &contract in block.world.charter.clone().reservations.iter().flatten() {
        busy.extend(block.world.lines.rows.get(contract.0)?.map(|_| contract));
    }
    let length = effort / busy.len().max(1) as u64;
    for contract in busy {
        block.effort.offer(length);
        // Whoever sent the first call that waits for a place, it is tried: a removed officer's then
        // fails, and does not keep the board from the place.
        while let Some(next) = claimants(&mut block.world, contract)?.first()
            && block.effort.is_on_offer()
            && is_kept_free(&mut block.world, contract)?
            && run_head(block, contract, next.lane, false)?
        {
            refile(&mut block.world, contract, 0)?;
        }
        take_turn(block, contract, Queue::ByAge, length, &mut { u64::MAX })?;
        refile(&mut block.world, contract, 0)?;
    }
    Ok(())
}

/// Offers each open place once, by turns to the highest tip and to the longest wait.
pub(crate) fn grant_places(block: &mut Block) -> Result<()> {
    for _ in 0..block.free_places {
        let Some(next) = next_claimant(block)? else { break };
        if block.free_places == 0
            || !block.effort.is_on_offer()
            || !has_open_place(&mut block.world)?
        {
            break;
        }
        block.world.lines.header.age_is_next ^= true;
        run_head(block, next.contract, next.lane, true)?;
        refile(&mut block.world, next.contract, 0)?;
    }
    Ok(())
}
