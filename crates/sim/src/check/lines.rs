//! P3 and P8 on one branch: a locked contract runs nothing, its calls wait their turn, and nobody
//! who comes later can keep a call or a reserved computation waiting.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use marrowgate_ledger::{Board, Entry, Receipt, State, Status, Wait};
use marrowgate_replica::LoggedBlock;
use marrowgate_types::{Address, Height, Rules, TxId};

use super::{Checked, demand};

#[derive(Clone, Copy)]
struct Holder {
    id: TxId,
    sender: Address,
}

/// Each call is listed with its number among all that were parked.
#[derive(Default)]
struct Contract {
    locked_by: Option<Holder>,
    /// The calls of a board that goes first.
    board: VecDeque<(u64, TxId)>,
    plain: VecDeque<(u64, TxId)>,
    /// Those that wait for a place.
    long: VecDeque<(u64, TxId)>,
    /// Those that also wait for memory from the pool, from rules 5 on.
    large: VecDeque<(u64, TxId)>,
}

impl Contract {
    fn lanes(&mut self) -> [&mut VecDeque<(u64, TxId)>; 4] {
        [&mut self.board, &mut self.plain, &mut self.long, &mut self.large]
    }

    fn waiting(&self) -> usize {
        self.board.len() + self.plain.len() + self.long.len() + self.large.len()
    }

    /// The number of the call that runs next, if it needs nothing but its turn.
    fn next_ready(&self) -> Option<u64> {
        let next = self.board.front().or(self.plain.front());
        next.map(|&(number, _)| number).filter(|_| self.locked_by.is_none())
    }

    /// Takes a call that is tried out of its lane, or gives the one that it has passed.
    fn try_call(&mut self, id: TxId) -> Option<TxId> {
        let lane = match () {
            () if self.long.iter().any(|&(_, long)| long == id) => &mut self.long,
            () if self.large.iter().any(|&(_, large)| large == id) => &mut self.large,
            () if self.board.is_empty() => &mut self.plain,
            () => &mut self.board,
        };
        lane.pop_front().map(|(_, first)| first).filter(|&first| first != id)
    }
}

fn board(state: &State, contract: Address) -> Option<Board> {
    state.contract(contract).expect("memory does not fail")?.board
}

#[derive(Default)]
pub(super) struct Lines {
    contracts: BTreeMap<Address, Contract>,
    parked: u64,
    /// The calls that have asked for more than ordinary memory.
    large: BTreeSet<TxId>,
    /// The one reservation that a run makes, from the block after it was made.
    reserved: Vec<Address>,
}

impl Lines {
    pub(super) fn apply(&mut self, block: &LoggedBlock, state: &State) -> Checked {
        let height = block.block.height;
        self.check_spare_units(block, state)?;
        let is_large = |mib| u64::from(mib) << 20 > state.params().max_memory_bytes;
        let large = block
            .transactions()
            .filter(|it| it.body().action.max_memory_mib().is_some_and(is_large));
        self.large.extend(large.map(|it| it.id()));
        let ready = self.contracts.iter().filter_map(|(&at, it)| Some((it.next_ready()?, at)));
        let reserved = ready.clone().filter(|(_, at)| self.reserved.contains(at));
        let mut owed: BTreeSet<_> = reserved.chain(ready.min()).map(|(_, at)| at).collect();
        for receipt in &block.outcome.receipts {
            let Some(call) = receipt.call() else { continue };
            let is_long = receipt.status == Status::Waiting(Wait::Place);
            if is_long || receipt.entry == Entry::Included && call.started.is_some() {
                owed.remove(&call.contract);
                self.follow_try(height, call.contract, receipt, state)?;
            } else {
                self.follow_other(height, call.contract, receipt, state)?;
            }
        }
        demand!(owed.is_empty(), WaitingCalls, "block {height} passes over the line of {owed:?}");
        self.compare(state)?;
        self.contracts.retain(|_, contract| contract.locked_by.is_some() || contract.waiting() > 0);
        self.reserved = state.reservations().concat();
        Ok(())
    }

    fn may_use_reservation(&self, contract: Address, sender: Address, state: &State) -> bool {
        self.reserved.contains(&contract)
            && board(state, contract).is_none_or(|board| board.members.contains(&sender))
    }

    /// The live computations, each with whether it may use the reservation.
    fn live(&self, state: &State) -> BTreeMap<TxId, bool> {
        let holders = self.contracts.iter().filter_map(|(&at, it)| Some((at, it.locked_by?)));
        holders.map(|(at, it)| (it.id, self.may_use_reservation(at, it.sender, state))).collect()
    }

    /// No other computation gets a spare step while a reserved one has yet to end.
    fn check_spare_units(&self, block: &LoggedBlock, state: &State) -> Checked {
        let (mut live, least) = (self.live(state), state.params().step_units);
        for step in &block.block.continuations {
            let id = step.computation;
            let passes = live.get(&id) == Some(&false) && live.values().any(|&reserved| reserved);
            demand!(!passes || step.units < least + least, P4Pace, "{id} outbids a reservation");
            live.retain(|&other, _| other != id || step.after.is_some());
        }
        Ok(())
    }

    /// Takes a call that has had a first run.
    fn follow_try(
        &mut self,
        height: Height,
        at: Address,
        receipt: &Receipt,
        state: &State,
    ) -> Checked {
        let (Receipt { id, sender, .. }, is_long) =
            (receipt, matches!(receipt.status, Status::Waiting(_)));
        if is_long && self.may_use_reservation(at, *sender, state) {
            let live = self.live(state);
            let params = state.params();
            let room = params.step_gap_blocks * (params.block_units.0 / params.step_units.0);
            let is_taken = live.len() as u64 == room || live.values().any(|&it| it);
            demand!(is_taken, WaitingCalls, "block {height} keeps {id} from its reserved place");
        }
        let contract = self.contracts.entry(at).or_default();
        demand!(
            contract.locked_by.is_none(),
            P3Lock,
            "block {height} runs {id} on a locked contract"
        );
        let passed = contract.try_call(*id);
        demand!(passed.is_none(), WaitingCalls, "block {height} runs {id} ahead of {passed:?}");
        contract.locked_by =
            (receipt.status == Status::Running).then_some(Holder { id: *id, sender: *sender });
        let is_large = state.rules() >= Rules::FIFTH && self.large.contains(id);
        let lane = if is_large { &mut contract.large } else { &mut contract.long };
        lane.extend(is_long.then_some((self.parked, *id)));
        Ok(())
    }

    fn follow_other(
        &mut self,
        height: Height,
        at: Address,
        receipt: &Receipt,
        state: &State,
    ) -> Checked {
        let (id, contract) = (receipt.id, self.contracts.entry(at).or_default());
        if receipt.entry == Entry::Parked {
            let goes_first = board(state, at)
                .is_some_and(|it| it.goes_first && it.members.contains(&receipt.sender));
            self.parked += 1;
            if goes_first { &mut contract.board } else { &mut contract.plain }
                .push_back((self.parked, id));
        } else if contract.locked_by.take_if(|holder| holder.id == id).is_none() {
            let before = contract.waiting();
            contract.lanes().into_iter().for_each(|lane| lane.retain(|&(_, other)| other != id));
            let may_leave = receipt.failure().is_some_and(|it| it.cause.is_interruption());
            demand!(
                may_leave || contract.waiting() == before,
                WaitingCalls,
                "block {height} ends {id} while it waits"
            );
        }
        Ok(())
    }

    fn compare(&self, state: &State) -> Checked {
        let height = state.height();
        for (&address, contract) in &self.contracts {
            let account = state.account(address).expect("memory does not fail");
            let (locked_by, left) =
                (contract.locked_by.map(|holder| holder.id), contract.waiting());
            demand!(
                account.locked_by == locked_by,
                P3Lock,
                "after block {height}, {address} is locked by {:?} and not by {locked_by:?}",
                account.locked_by
            );
            demand!(
                account.waiting == left as u64,
                WaitingCalls,
                "after block {height}, {} calls wait for {address} where {left} were left",
                account.waiting
            );
        }
        Ok(())
    }
}
