//! Calls of a board that let others go first, because their contract has asked for that. From rules 7 on.
//!
//! Such a call's first run is undone. It then waits with no lock and no place, so that later calls to its contract pass it.
//!
//! | It gives way to | And waits |
//! | --- | --- |
//! | the calls that it has passed in its own line | behind them |
//! | a board's long call in a contract that it reads | in that contract's line, behind the board's other calls |
//!
//! Only a member of that contract's board gets into its line, so no stranger can lengthen the wait.

use marrowgate_types::{Address, TxId};

use super::queues::reopen;
use crate::engine::block::Block;
use crate::world::lines::{Lane, Turn};
use crate::world::parked::Parked;
use crate::world::prepaid::{Flags, Prepaid, Progress};
use crate::world::{Location, World};
use crate::{Entry, Result, Status, Wait};

/// A run that is undone is not paid for, so a call that would give way once more than this fails.
pub(crate) const MOST_TIMES: u8 = 8;

/// What a call gives way to.
#[derive(Clone, Copy)]
pub(crate) enum Precedence {
    EarlierCalls,
    Lock { contract: Address, computation: TxId },
}

/// What goes before a call that has asked to give way in this store, if anything does.
pub(crate) fn precedence(
    world: &mut World,
    call: &Prepaid,
    store: u32,
) -> Result<Option<Precedence>> {
    let Some(named) = store.checked_sub(1) else {
        return Ok(has_passed_others(world, call)?.then_some(Precedence::EarlierCalls));
    };
    let Some(&contract) = world.contract(call.contract)?.reads.get(named as usize) else {
        return Ok(None);
    };
    let live = world.schedule.rows.get(contract.0)?.map(|live| &live.call);
    let Some(computation) = live.filter(|it| it.has(Flags::BEGAN_ON_BOARD)).map(|it| it.id) else {
        return Ok(None);
    };
    let board = world.board(contract)?;
    let is_on_board = board.is_some_and(|it| it.goes_first && it.members.contains(&call.sender));
    Ok(is_on_board.then_some(Precedence::Lock { contract, computation }))
}

fn has_passed_others(world: &mut World, call: &Prepaid) -> Result<bool> {
    let Some(&Location::Waiting { contract, ticket }) = world.open_calls.get(call.key())? else {
        return Ok(false);
    };
    if (contract, Lane::of(ticket)) != (call.contract, Lane::Board) {
        return Ok(false);
    }
    let first = world.lines.calls(contract, Lane::Plain)?.head()?;
    Ok(first.is_some_and(|(_, it)| it.call.arrival() < call.arrival()))
}

/// Parks a call whose run was undone. The caller takes it out of the lane that it was in, and refiles that line.
pub(super) fn give_way(
    block: &mut Block,
    mut parked: Parked,
    to: Precedence,
    entry: Entry,
) -> Result<()> {
    parked.call.needs.times_blocked += 1;
    match to {
        Precedence::EarlierCalls => block.park(parked, Lane::Plain, Turn::UNFILED),
        Precedence::Lock { contract, computation } => {
            wait_behind(block, parked, (contract, computation), entry)
        }
    }
}

/// Parks a call among the board's calls that wait for this computation of a contract.
pub(super) fn wait_behind(
    block: &mut Block,
    parked: Parked,
    (contract, computation): (Address, TxId),
    entry: Entry,
) -> Result<()> {
    let status = Status::Waiting(Wait::Lock { computation });
    block.report(&parked.call, entry, status, Progress::default());
    let is_next = block.world.lines.head(contract, Lane::Board)?.is_none();
    block.park_in(contract, parked, Lane::Board, Turn::UNFILED)?;
    reopen(&mut block.world, contract, is_next)
}
