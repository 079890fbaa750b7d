//! Every block that any node has confirmed, and which of them are final on each timeline.
//!
//! Each is run once more on a ledger that never crashes, restarts or syncs. If that gives the same
//! root, its state is the one that clients are served, and the branch's checkers read it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use marrowgate_disk::MemDisk;
use marrowgate_ledger::{Entry, Kind, Ledger, State, Status, Wait};
use marrowgate_replica::LoggedBlock;
use marrowgate_state::{Options, Store};
use marrowgate_types::{Block, BlockHash, BlockRef, Change, Genesis, Height, Transaction, TxId};

use super::lines::Lines;
use super::money::Money;
use super::steps::Steps;
use super::timelines::Timeline;
use super::tokens::TokenBooks;
use super::{Checked, demand, violation};
use crate::issuer;
use crate::{Counts, Seen, Setup};

pub(super) struct Known {
    pub(super) reference: BlockRef,
    pub(super) state: State,
    /// The genesis has none.
    block: Option<Arc<LoggedBlock>>,
    /// In ascending order.
    pub(super) open_calls: Vec<TxId>,
    dividends: usize,
    pub(super) undone: bool,
    /// The timeline on which it was made.
    pub(super) timeline: usize,
}

/// The checkers of one branch, as of its last block.
struct Branch {
    steps: Steps,
    lines: Lines,
    money: Money,
    tokens: TokenBooks,
}

impl Branch {
    fn apply(&mut self, block: &LoggedBlock, state: &State) -> Checked {
        self.steps.apply(block, state)?;
        self.lines.apply(block, state)?;
        self.money.apply(block, state)?;
        self.tokens.apply(block, state)
    }
}

pub(super) struct Chain {
    setup: Setup,
    ledger: Ledger,
    known: BTreeMap<BlockHash, Known>,
    /// By their last block.
    branches: BTreeMap<BlockHash, Branch>,
    /// In the order in which they were assembled.
    pub(super) timelines: Vec<Timeline>,
    /// The timeline that the operators have last chosen.
    pub(super) standing: usize,
    /// The transactions of its final blocks, and the computations that landed in any final block.
    pub(super) held: BTreeSet<TxId>,
    pub(super) landed: BTreeSet<TxId>,
}

impl Chain {
    pub(super) fn new(setup: &Setup, genesis: &Genesis) -> Self {
        // It never checkpoints, so it needs no cache.
        let options = Options { cache_bytes: 1 << 16, ..Options::default() };
        let store = Store::new(Arc::new(MemDisk::new()), options).expect("the disk is new");
        let ledger = Ledger::new(genesis, store);
        let state = ledger.genesis_state().expect("memory does not fail");
        let reference = genesis.reference(state.root());
        let first = Known {
            reference,
            state,
            block: None,
            open_calls: Vec::new(),
            dividends: 0,
            undone: false,
            timeline: 0,
        };
        Self {
            setup: setup.clone(),
            ledger,
            known: [(reference.hash, first)].into(),
            branches: BTreeMap::new(),
            timelines: vec![Timeline::first(reference)],
            standing: 0,
            held: BTreeSet::new(),
            landed: BTreeSet::new(),
        }
    }

    pub(super) fn get(&self, hash: BlockHash) -> Option<&Known> {
        self.known.get(&hash)
    }

    pub(super) fn finalized(&self) -> BlockRef {
        self.timelines[self.standing].finalized()
    }

    /// Whether the block is known, and with this outcome.
    pub(super) fn has_outcome(&self, block: &LoggedBlock) -> bool {
        self.get(block.reference.hash)
            .is_some_and(|known| known.block.as_ref().is_some_and(|it| it.outcome == block.outcome))
    }

    pub(super) fn final_at(&self, height: Height) -> Option<BlockRef> {
        self.timelines[self.standing].final_at(height)
    }

    /// A known block and its ancestors, without the genesis.
    pub(super) fn lineage(
        &self,
        hash: BlockHash,
    ) -> impl Iterator<Item = (&Arc<LoggedBlock>, &Known)> {
        let entry = |hash| self.get(hash).and_then(|known| Some((known.block.as_ref()?, known)));
        std::iter::successors(entry(hash), move |(child, _)| entry(child.block.parent))
    }

    /// Takes a block that a node has confirmed on timeline `on`, after its parent.
    pub(super) fn confirm(
        &mut self,
        block: &Arc<LoggedBlock>,
        on: usize,
        may_fork: bool,
    ) -> Checked {
        let BlockRef { hash, height, .. } = block.reference;
        if let Some(known) = self.get(hash) {
            let same = known.block.as_ref().is_some_and(|it| it.outcome == block.outcome);
            demand!(
                same && known.reference == block.reference,
                P1Agreement,
                "two nodes ran block {height} differently"
            );
            return self.check_belongs(hash, on);
        }
        let timeline = self.place(block.reference, on, may_fork)?;
        let parent = self.get(block.block.parent);
        let parent = parent
            .ok_or_else(|| violation!(P1Agreement, "block {height} has no confirmed parent"))?;
        self.check_belongs(block.block.parent, on)?;
        let begun =
            self.ledger.begin_as(&block.block, &parent.state).expect("memory does not fail");
        let finished = self.ledger.finish_as(&begun, &block.block, block.transactions());
        let (state, outcome) = finished.expect("memory does not fail");
        let same = state.root() == block.reference.state_root && outcome == *block.outcome;
        demand!(
            same,
            P1Agreement,
            "block {height} gives another result on a node that never failed"
        );

        let mut branch = self.take_branch(block.block.parent)?;
        branch.apply(block, &state)?;
        demand!(
            begun.continuations() == block.block.continuations,
            P5Steps,
            "block {height} lists other steps than it ran"
        );
        let (open_calls, dividends) = (branch.money.open_calls(), branch.money.dividends.len());
        let (reference, block) = (block.reference, Some(block.clone()));
        let known =
            Known { reference, state, block, open_calls, dividends, undone: false, timeline };
        self.known.insert(hash, known);
        self.branches.insert(hash, branch);
        self.inherit();
        self.check_claims(may_fork)
    }

    /// Forks are rare, so a new branch replays the checks from the genesis.
    fn take_branch(&mut self, tip: BlockHash) -> Checked<Branch> {
        if let Some(branch) = self.branches.remove(&tip) {
            return Ok(branch);
        }
        let money = Money::new(&self.setup, self.ledger.genesis());
        let mut branch = Branch {
            steps: Steps::default(),
            lines: Lines::default(),
            money,
            tokens: TokenBooks::default(),
        };
        for (block, known) in self.lineage(tip).collect::<Vec<_>>().into_iter().rev() {
            branch.apply(block, &known.state)?;
        }
        Ok(branch)
    }

    /// The transactions of the blocks from `tip` down to just above a height.
    pub(super) fn held_above(&self, tip: BlockHash, above: Height) -> Vec<Transaction> {
        let blocks = self.lineage(tip).take_while(|(it, _)| it.block.height > above);
        blocks.flat_map(|(block, _)| block.transactions()).cloned().collect()
    }

    /// Notes that a node has undone its blocks above a height, and returns the one that stands.
    pub(super) fn undo(&mut self, mut tip: BlockHash, above: Height) -> BlockHash {
        while let Some(Known { block: Some(block), undone, .. }) = self.known.get_mut(&tip)
            && block.block.height > above
        {
            (*undone, tip) = (true, block.block.parent);
        }
        tip
    }

    pub(super) fn undone(&self) -> impl Iterator<Item = (BlockHash, &Block)> {
        let undone = self.known.iter().filter(|(_, known)| known.undone);
        undone.filter_map(|(&hash, known)| Some((hash, &*known.block.as_ref()?.block)))
    }

    /// Whether another block is final in this one's place.
    pub(super) fn passed(&self, hash: BlockHash, block: &Block) -> bool {
        self.final_at(block.height).is_some_and(|other| other.hash != hash)
    }

    /// Takes a block that a node calls final on timeline `on`.
    pub(super) fn finalize(&mut self, block: BlockRef, on: usize, counts: &mut Counts) -> Checked {
        self.check_belongs(block.hash, on)?;
        let (last, height) = (self.timelines[on].finalized(), block.height);
        let new = self.lineage(block.hash).take_while(|(it, _)| it.block.height > last.height);
        let new: Vec<_> = new.map(|(block, _)| block.clone()).collect();
        let joins = new.last().is_none_or(|first| first.block.parent == last.hash);
        for block in new.iter().rev() {
            self.timelines[on].finals.push(block.reference);
            if on == self.standing {
                self.held.extend(block.transactions().map(|transaction| transaction.id()));
            }
            self.count(block, counts);
        }
        demand!(
            joins && self.timelines[on].final_at(height) == Some(block),
            P1Agreement,
            "final block {height} conflicts with another"
        );
        counts[Seen::Dividend] = self.known[&self.finalized().hash].dividends as u64;
        self.check_claims(true)
    }

    /// How many confirmed blocks have decided on another change than the one that became final.
    pub(super) fn rival_decisions(&self) -> u64 {
        let last = &self.known[&self.finalized().hash].state;
        let is_rival = |known: &&Known| {
            let next = known.state.epoch().number + 1;
            let [own, stands] =
                [&known.state, last].map(|it| it.decision(next).expect("memory does not fail"));
            own.zip(stands).is_some_and(|(own, stands)| own.change != stands.change)
        };
        self.known.values().filter(is_rival).count() as u64
    }

    /// Whether a block names later rules than the block before it. Block 1 follows no block.
    pub(super) fn migrates(&self, block: &Block) -> bool {
        let parent = self.get(block.parent).filter(|it| it.block.is_some());
        parent.is_some_and(|it| it.state.rules() < block.rules)
    }

    fn count(&mut self, block: &LoggedBlock, counts: &mut Counts) {
        counts[Seen::FinalBlock] += 1;
        if let Some(handover) = block.block.handover.as_ref().filter(|it| it.restart().is_some()) {
            let parent = &self.known[&block.block.parent].state;
            let dropped = parent.decision(handover.epoch()).expect("memory does not fail");
            counts[Seen::Restart] += 1;
            counts[Seen::RestartDropsDecision] += u64::from(dropped.is_some());
            counts[Seen::RestartUnderComputation] +=
                u64::from(!block.block.continuations.is_empty());
        } else if let Some(handover) = &block.block.handover {
            counts[match handover.decision.change {
                Change::AddProducer(_) => Seen::SeatAdded,
                Change::RemoveProducer(_) => Seen::SeatRemoved,
                _ => Seen::TermsChanged,
            }] += 1;
            counts[Seen::HandoverUnderComputation] +=
                u64::from(!block.block.continuations.is_empty());
        }
        if self.migrates(&block.block) {
            let parent = &self.known[&block.block.parent].state;
            let has_computation = !parent.computations().expect("memory does not fail").is_empty();
            let has_line = !parent.lines(None, 1).expect("memory does not fail").is_empty();
            counts[Seen::Migration] += 1;
            counts[Seen::MigrationUnderComputation] += u64::from(has_computation);
            counts[Seen::MigrationUnderLine] += u64::from(has_line);
        }
        counts[Seen::Step] += block.block.continuations.len() as u64;
        counts[Seen::Repeat] += block.outcome.repeats.len() as u64;
        let by_passkey = block.transactions().filter(|it| it.body().conditions.by_passkey);
        let by_passkey = Vec::from_iter(by_passkey.map(|it| it.id()));
        for receipt in &block.outcome.receipts {
            let long = receipt.call().is_some_and(|call| call.steps > 0);
            if long && receipt.status == Status::Succeeded {
                self.landed.insert(receipt.id);
                counts[Seen::Landing] += 1;
            }
            let cancelled = matches!(receipt.kind, Kind::Cancel { ended: Some(_), .. });
            counts[Seen::FailedComputation] += u64::from(long && receipt.failure().is_some());
            counts[Seen::Parked] += u64::from(receipt.entry == Entry::Parked);
            counts[Seen::WaitedForPlace] +=
                u64::from(receipt.status == Status::Waiting(Wait::Place));
            counts[Seen::PayingLoser] += u64::from(receipt.has_lost_its_nonce());
            counts[Seen::Sponsored] += u64::from(receipt.sponsored);
            counts[Seen::SponsoredWait] += u64::from(receipt.sponsored && !receipt.ended());
            counts[Seen::Denied] +=
                u64::from(!receipt.has_used_its_nonce() && !receipt.has_lost_its_nonce());
            counts[Seen::ByPasskey] +=
                u64::from(receipt.status == Status::Succeeded && by_passkey.contains(&receipt.id));
            counts[Seen::TakenBack] += receipt.taken_back().len() as u64;
            let is_payout = long && receipt.call().is_some_and(|it| it.method == issuer::METHOD);
            let is_large = receipt.call().is_some_and(|it| it.payees.is_none());
            let succeeded = receipt.status == Status::Succeeded;
            let cause = receipt.failure().map(|it| &it.cause);
            counts[Seen::TokenPayout] += u64::from(is_payout && is_large && succeeded);
            counts[Seen::TokenPayoutCancelled] +=
                u64::from(is_payout && cause.is_some_and(|it| it.is_interruption()));
            let is_in_payout = !block.block.continuations.is_empty();
            counts[Seen::TokenTransfer] +=
                u64::from(receipt.kind == Kind::TransferToken && succeeded && is_in_payout);
            counts[Seen::Cancelled] += u64::from(cancelled);
        }
    }
}
