//! Checks that waiting calls run in their turn, from the receipts alone.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use marrowgate_ledger::{Entry, Receipt, Result, State, Status, Wait};
use marrowgate_types::{Address, Rules, Transaction, TxId};

use super::Check;
use super::report::Findings;
use super::upgrades::Upgrade;

/// The calls of one lane run in the order in which they joined it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Lane {
    Plain,
    /// They wait for a place, and are passed.
    Long,
    /// The same for memory from the pool, from rules 5 on.
    Large,
    /// Their senders may have been on a board that goes first. States exist only between blocks,
    /// so that is not certain, and their order is not checked.
    Board,
}

/// Whose calls may go first in one block.
pub(super) struct Boards<'a> {
    /// Before the block, and after it.
    states: [&'a State; 2],
    /// For each contract, the positions of the first and the last receipt of a call that succeeded
    /// and ran in it.
    landings: BTreeMap<Address, Range<usize>>,
    upgraded: BTreeSet<Address>,
    /// For some contracts, the board's members in both states, and the positions at which it may have had others.
    known: BTreeMap<Address, (Vec<Address>, Range<usize>)>,
}

impl<'a> Boards<'a> {
    pub(super) fn new(states: [&'a State; 2], receipts: &[Receipt], upgrades: &[Upgrade]) -> Self {
        let mut landings = BTreeMap::new();
        for (at, receipt) in receipts.iter().enumerate() {
            if let (Some(call), Status::Succeeded) = (receipt.call(), &receipt.status) {
                for contract in call.contracts() {
                    landings.entry(contract).or_insert(at..at).end = at;
                }
            }
        }
        let upgraded = upgrades.iter().map(|it| it.contract).collect();
        Self { states, landings, upgraded, known: BTreeMap::new() }
    }

    fn may_go_first(&mut self, contract: Address, sender: Address, at: usize) -> Result<bool> {
        if !self.known.contains_key(&contract) {
            let mut members = Vec::new();
            for state in self.states {
                let board = state.contract(contract)?.and_then(|contract| contract.board);
                let first = board.into_iter().filter(|it| it.goes_first);
                members.extend(first.flat_map(|it| it.members));
            }
            self.known.insert(contract, (members, self.unseen(contract)?));
        }
        let (members, unseen) = &self.known[&contract];
        Ok(members.contains(&sender) || unseen.contains(&at))
    }

    /// The positions at which a contract's board may be one that neither state shows.
    fn unseen(&self, contract: Address) -> Result<Range<usize>> {
        // Each module says for itself where the board is kept.
        if self.upgraded.contains(&contract) {
            return Ok(0..usize::MAX);
        }
        let keeper = self.states[1].keeper_of_first(contract)?;
        let between = keeper.and_then(|it| self.landings.get(&it)).cloned().unwrap_or_default();
        let is_new = self.states[0].storage_root(contract)?.is_none();
        Ok(if is_new { 0..between.end } else { between })
    }
}

/// The lines that the receipts so far imply.
#[derive(Debug, Default)]
pub(super) struct Lines {
    /// No lane is empty.
    lanes: BTreeMap<(Address, Lane), VecDeque<TxId>>,
    /// A call waits in its own contract's line, in that of a locked contract which it calls or reads, or in one
    /// that is named by its id.
    waiting: BTreeMap<TxId, (Address, Lane)>,
    /// What the open calls have asked for that ask for memory.
    memory_bytes: BTreeMap<TxId, u64>,
}

impl Lines {
    /// Takes a block's transactions, before their receipts.
    pub(super) fn expect(&mut self, transactions: &[&Transaction]) {
        self.memory_bytes.retain(|id, _| self.waiting.contains_key(id));
        let asked = |it: &&Transaction| {
            Some((it.id(), u64::from(it.body().action.max_memory_mib()?) << 20))
        };
        self.memory_bytes.extend(transactions.iter().filter_map(asked));
    }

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
        // No contract is at the address of a call's own line, so a call to it fails at once.
        let calls_nothing = self.holds(TxId(call.contract.0));
        if lane != Lane::Board
            && !calls_nothing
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
        let is_alone =
            receipt.entry == Entry::Updated && receipt.status == Status::Waiting(Wait::Line);
        let other_line =
            locked.map(|(&contract, _)| contract).or(is_alone.then_some(Address(id.0)));
        let other_line = other_line.filter(|&it| it != line);
        if is_long || other_line.is_some() || !matches!(receipt.status, Status::Waiting(_)) {
            self.leave(id);
        }
        if is_long {
            let after = boards.states[1];
            let is_large = after.rules() >= Rules::FIFTH
                && self.memory_bytes.get(&id) > Some(&after.params().max_memory_bytes);
            self.join(call.contract, if is_large { Lane::Large } else { Lane::Long }, id);
        } else if let Some(contract) = other_line {
            // A board's call that gives way waits among that contract's board's, and returns to those of its own.
            let is_first = boards.states[1].rules() >= Rules::SEVENTH
                && (lane == Lane::Board && contract == call.contract
                    || boards.may_go_first(contract, receipt.sender, at)?);
            self.join(contract, if is_first { Lane::Board } else { Lane::Plain }, id);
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
