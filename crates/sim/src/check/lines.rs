//! P3 on one branch: a locked contract runs nothing, and its calls wait their turn.

use std::collections::{BTreeMap, VecDeque};

use marrowgate_ledger::{Entry, State, Status, Wait};
use marrowgate_replica::LoggedBlock;
use marrowgate_types::{Address, TxId};

use super::{Checked, demand};

#[derive(Default)]
struct Contract {
    locked_by: Option<TxId>,
    /// The calls of a board that goes first, the other calls, and those that wait for a place.
    lanes: [VecDeque<TxId>; 3],
}

impl Contract {
    fn waiting(&self) -> usize {
        self.lanes.iter().map(VecDeque::len).sum()
    }

    /// Takes a call that is tried out of its lane, or gives the one that it has passed.
    fn try_call(&mut self, id: TxId) -> Option<TxId> {
        let [board, plain, long] = &mut self.lanes;
        let lane = match () {
            () if long.contains(&id) => long,
            () if board.is_empty() => plain,
            () => board,
        };
        lane.pop_front().filter(|&first| first != id)
    }
}

#[derive(Default)]
pub(super) struct Lines(BTreeMap<Address, Contract>);

impl Lines {
    pub(super) fn apply(&mut self, block: &LoggedBlock, state: &State) -> Checked {
        let height = block.block.height;
        for receipt in &block.outcome.receipts {
            let (id, Some(call)) = (receipt.id, receipt.call()) else { continue };
            let contract = self.0.entry(call.contract).or_default();
            let interrupted = receipt.failure().is_some_and(|it| it.cause.is_interruption());
            let is_long = receipt.status == Status::Waiting(Wait::Place);
            if is_long || receipt.entry == Entry::Included && call.started.is_some() {
                let is_free = contract.locked_by.is_none();
                demand!(is_free, P3Lock, "block {height} runs {id} on a locked contract");
                let passed = contract.try_call(id);
                demand!(
                    passed.is_none(),
                    WaitingCalls,
                    "block {height} runs {id} ahead of {passed:?}"
                );
                contract.locked_by = (receipt.status == Status::Running).then_some(id);
                contract.lanes[2].extend(is_long.then_some(id));
            } else if receipt.entry == Entry::Parked {
                let deployed = state.contract(call.contract).expect("memory does not fail");
                let board = deployed.and_then(|it| it.board).filter(|board| board.goes_first);
                let goes_first = board.is_some_and(|board| board.members.contains(&receipt.sender));
                contract.lanes[usize::from(!goes_first)].push_back(id);
            } else if contract.locked_by == Some(id) {
                contract.locked_by = None;
            } else if interrupted {
                contract.lanes.iter_mut().for_each(|lane| lane.retain(|&other| other != id));
            } else {
                let waits = contract.lanes.iter().any(|lane| lane.contains(&id));
                demand!(!waits, WaitingCalls, "block {height} ends {id} while it waits");
            }
        }
        for (&address, contract) in &self.0 {
            let locked_by = &contract.locked_by;
            let account = state.account(address).expect("memory does not fail");
            demand!(
                account.locked_by == *locked_by,
                P3Lock,
                "after block {height}, {address} is locked by {:?} and not by {locked_by:?}",
                account.locked_by
            );
            demand!(
                account.waiting == contract.waiting() as u64,
                WaitingCalls,
                "after block {height}, {} calls wait for {address} where {} were left",
                account.waiting,
                contract.waiting()
            );
        }
        self.0.retain(|_, contract| contract.locked_by.is_some() || contract.waiting() > 0);
        Ok(())
    }
}
