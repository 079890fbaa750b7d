//! Checks that waiting calls run in their turn, from the receipts alone.

use std::collections::{BTreeMap, VecDeque, btree_map};
use std::ops::Range;

use marrowgate_ledger::{Entry, Receipt, Result, State, Status, Wait};
use marrowgate_types::{Address, Rules, TxId};

use super::Check;
use super::report::Findings;

/// The calls of one lane run in the order in which they joined it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Lane {
    Plain,
    /// They wait for a place, and are passed.
    Long,
    /// Their senders may have been on a board that goes first. States exist only between blocks,
    /// so that is not certain, and their order is not checked.
    Board,
}

/// Whose calls may go first in one block.
pub(super) struct Boards<'a> {
    /// Before the block, and after it.
    states: [&'a State; 2],
    /// For each contract, the positions of the first and the last receipt of a call that succeeded.
    landings: BTreeMap<Address, Range<usize>>,
    /// For some contracts, the board's members in both states, and the contract that keeps the board.
    known: BTreeMap<Address, (Vec<Address>, Option<Address>)>,
}

impl<'a> Boards<'a> {
    pub(super) fn new(states: [&'a State; 2], receipts: &[Receipt]) -> Self {
        let mut landings = BTreeMap::new();
        for (at, receipt) in receipts.iter().enumerate() {
            if let (Some(call), Status::Succeeded) = (receipt.call(), &receipt.status) {
                landings.entry(call.contract).or_insert(at..at).end = at;
            }
        }
        Self { states, landings, known: BTreeMap::new() }
    }

    /// Between two calls that could have changed it, the board is one that neither state shows.
    fn may_go_first(&mut self, contract: Address, sender: Address, at: usize) -> Result<bool> {
        let (members, keeper) = match self.known.entry(contract) {
            btree_map::Entry::Occupied(known) => known.into_mut(),
            btree_map::Entry::Vacant(new) => {
                let mut members = Vec::new();
                for state in self.states {
                    let board = state.contract(contract)?.and_then(|contract| contract.board);
                    let first = board.into_iter().filter(|it| it.goes_first);
                    members.extend(first.flat_map(|it| it.members));
                }
                new.insert((members, self.states[1].keeper_of_first(contract)?))
            }
        };
        let unseen = keeper.and_then(|keeper| self.landings.get(&keeper));
        Ok(members.contains(&sender) || unseen.is_some_and(|it| it.contains(&at)))
    }
}

/// The lines that the receipts so far imply.
#[derive(Debug, Default)]
pub(super) struct Lines {
    /// No lane is empty.
    lanes: BTreeMap<(Address, Lane), VecDeque<TxId>>,
    /// A call waits in its own contract's line, or in that of a locked contract which it calls.
    waiting: BTreeMap<TxId, (Address, Lane)>,
}

impl Lines {
    pub(super) fn holds(&self, id: TxId) -> bool {
        self.waiting.contains_key(&id)
    }

    pub(super) fn contracts(&self) -> impl Iterator<Item = Address> {
        self.lanes.keys().map(|&(contract, _)| contract)
    }

    pub(super) fn length(&self, contract: Address) -> usize {
        let lanes = self.lanes.range((contract, Lane::Plain)..=(contract, Lane::Board));
        lanes.map(|(_, lane)| lane.len()).sum()
    }

    /// Takes a call's receipt, its position in its block, and the holder of each lock by then.
    pub(super) fn follow(
        &mut self,
        (at, receipt): (usize, &Receipt),
        locks: &BTreeMap<Address, TxId>,
        boards: &mut Boards<'_>,
        found: &mut Findings,
    ) -> Result<()> {
        let (id, Some(call)) = (receipt.id, receipt.call()) else { return Ok(()) };
        let has_lanes = boards.states[1].rules() > Rules::FIRST;
        let is_long = has_lanes && receipt.status == Status::Waiting(Wait::Place);
        let own = self.waiting.get(&id).copied();
        let (line, lane) = own.unwrap_or((call.contract, Lane::Plain));
        if lane != Lane::Board
            && (is_long || receipt.entry == Entry::Included && call.started.is_some())
        {
            let lane = self.lanes.get(&(line, lane));
            let in_turn = lane.is_none_or(|lane| lane[0] == id);
            found.require(in_turn, Check::P3, format_args!("{id} runs before an earlier call"));
        }
        let holder = match receipt.status {
            Status::Waiting(Wait::Lock { computation }) => Some(computation),
            _ => None,
        };
        let locked = holder.and_then(|holder| locks.iter().find(|&(_, &it)| it == holder));
        let other_line = locked.map(|(&contract, _)| contract).filter(|&it| it != line);
        if is_long || other_line.is_some() || !matches!(receipt.status, Status::Waiting(_)) {
            self.leave(id);
        }
        if is_long {
            self.join(call.contract, Lane::Long, id);
        } else if let Some(contract) = other_line {
            self.join(contract, Lane::Plain, id);
        } else if receipt.entry == Entry::Parked {
            let is_first = has_lanes && boards.may_go_first(call.contract, receipt.sender, at)?;
            let lane = if is_first { Lane::Board } else { Lane::Plain };
            self.join(call.contract, lane, id);
        }
        Ok(())
    }

    fn join(&mut self, contract: Address, lane: Lane, id: TxId) {
        self.lanes.entry((contract, lane)).or_default().push_back(id);
        self.waiting.insert(id, (contract, lane));
    }

    fn leave(&mut self, id: TxId) {
        let Some((contract, lane)) = self.waiting.remove(&id) else { return };
        let calls = self.lanes.entry((contract, lane)).or_default();
        calls.iter().position(|&waiting| waiting == id).and_then(|place| calls.remove(place));
        if calls.is_empty() {
            self.lanes.remove(&(contract, lane));
        }
    }
}
