//! Runs each block through the real ledger, and checks what the node says about it.
//!
//! Parent hashes tie every block to the last one, and its certificate makes them all final. The
//! replay stops at a block that it cannot run or whose root differs, since all later ones would.
//!
//! One thread does nothing but run blocks, as a producer's does, so that it keeps up with them. The
//! others meanwhile check that block's signatures, and the promises in the block before it.

use std::ops::ControlFlow;

use marrowgate_client::api::{self, BlockOutcomes, BlockSummary, RawBlock};
use marrowgate_ledger::{Ledger, Outcome, State, follow, handovers_in_block};
use marrowgate_node::describe_changes;
use marrowgate_state::Store;
use marrowgate_types::{
    Amount, Batch, BlockRef, Certificate, ChainId, Claim, Committee, Committees, Genesis,
    Transaction, TxId, Units,
};
use rayon::prelude::*;

use super::report::Findings;
use super::{Accounts, Check, Error, Promises, Report};
use crate::steps::{StepViolation, Steps};

/// Counting the money reads every account, so it is done this seldom, and at the end.
const BLOCKS_BETWEEN_COUNTS: u64 = 1_000;
const SIGNATURES_AT_ONCE: usize = 2_048;

/// An audit in progress.
#[derive(Debug)]
pub struct Replay {
    max_dirty_bytes: u64,
    state: State,
    last: BlockRef,
    committees: Committees,
    steps: Steps,
    promises: Promises,
    /// The last block, until the promises are checked in it.
    unchecked: Option<Ran>,
    report: Report,
}

/// A block that has given the state that it claims.
#[derive(Debug)]
struct Ran {
    before: State,
    batches: Vec<Batch>,
    outcome: Outcome,
    after: State,
}

impl Ran {
    fn check(self, promises: &mut Promises) -> Result<Findings, Error> {
        let Self { before, batches, outcome, after } = self;
        let transactions: Vec<_> = batches.iter().flat_map(Batch::transactions).collect();
        let mut found = Findings::at(after.height());
        found.list = promises.check(&before, &transactions, &outcome, &after)?;
        if after.height().0.is_multiple_of(BLOCKS_BETWEEN_COUNTS) {
            found.list.extend(promises.count_money(&after)?);
        }
        Ok(found)
    }
}

impl Replay {
    /// An audit that has seen only the genesis, and keeps its state in the empty `store`, which it
    /// writes to whenever more than `max_dirty_bytes` are only in memory.
    #[allow(clippy::disallowed_fields, reason = "an audit begins at the genesis")]
    pub fn new(genesis: &Genesis, store: Store, max_dirty_bytes: u64) -> Result<Self, Error> {
        genesis.check()?;
        let state = Ledger::new(genesis, store).genesis_state()?;
        let supply: Amount = genesis.allocations.iter().map(|given| given.balance).sum();
        Ok(Self {
            last: genesis.reference(state.root()),
            committees: Committees::new(genesis),
            steps: Steps::new(&genesis.params),
            promises: Promises::new(supply),
            report: Report::new(genesis.hash(), state.root()),
            unchecked: None,
            max_dirty_bytes,
            state,
        })
    }

    /// Also checks these, from the first block on.
    pub fn check_accounts(&mut self, accounts: Option<Accounts>) {
        self.promises.accounts = accounts.inspect(|it| it.watch(self.state.ledger()));
    }

    /// Checks the next block, and says whether the replay can go on.
    pub fn apply(
        &mut self,
        raw: RawBlock,
        served: &BlockOutcomes,
    ) -> Result<ControlFlow<()>, Error> {
        let mut found = Findings::at(self.last.height.next());
        self.report.complete =
            self.follows(&raw, &mut found) && self.run(raw, served, &mut found)?;
        if let Some(last) = self.unchecked.take_if(|_| !self.report.complete) {
            self.report.add(last.check(&mut self.promises)?);
        }
        self.report.add(found);
        self.spill()?;
        Ok(if self.report.complete { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
    }

    /// Gives the verdict. `certificate` must make the last block final, if there was any.
    pub fn finish(mut self, certificate: Option<&Certificate>) -> Result<Report, Error> {
        self.report.committees = self.committees.all().iter().map(|it| (**it).clone()).collect();
        if let Some(last) = self.unchecked.take() {
            self.report.add(last.check(&mut self.promises)?);
        }
        let mut found = Findings::at(self.last.height);
        if self.report.complete && self.last.height.0 > 0 {
            let certificate = certificate.filter(|certificate| certificate.block == self.last);
            match certificate.map(|certificate| {
                certificate.verify_final(self.state.epochs().voters(&certificate.block))
            }) {
                Some(Ok(())) => {}
                Some(Err(bad)) => found.add(Check::Certificate, bad),
                None => found.add(Check::Certificate, "no certificate makes this block final"),
            }
        }
        found.list.extend(self.promises.count_money(&self.state)?);
        if let Some(accounts) = self.promises.accounts.take() {
            self.report.books = Some(accounts.finish(&self.state, &mut found)?);
        }
        self.report.add(found);
        let (computations, computations_rerun) = self.promises.computations();
        let longest_step_gap = self.steps.longest_gap();
        let dividends = self.promises.dividends().to_vec();
        self.report.secret_ballots = self.promises.secret_ballots().to_vec();
        self.report.unchecked_treasuries = self.promises.unchecked_treasuries();
        Ok(Report { computations, computations_rerun, longest_step_gap, dividends, ..self.report })
    }

    /// Whether the block is the next one, and comes with the batches that it names.
    fn follows(&self, RawBlock { block, batches, .. }: &RawBlock, found: &mut Findings) -> bool {
        let params = self.state.params();
        let linked = (block.height, block.parent) == (self.last.height.next(), self.last.hash);
        let named = batches.iter().map(Batch::hash).eq(block.batches.iter().copied());
        let later = block.time >= self.state.next_slot_start();
        let weight: Units = batches.iter().map(|batch| batch.weight(params)).sum();
        found.require(later, Check::Block, "its time is not in a later slot than its parent's");
        found.require(linked, Check::Block, "it is not the child of the block before it")
            & found.require(named, Check::Block, "its batches are not those that it names")
            & found.require(
                weight <= params.ordinary_units,
                Check::Block,
                format_args!("it weighs {weight} units, and may {}", params.ordinary_units),
            )
    }

    /// Whether the block gives the state that it claims.
    fn run(
        &mut self,
        raw: RawBlock,
        served: &BlockOutcomes,
        found: &mut Findings,
    ) -> Result<bool, Error> {
        let (block, reference) = (&raw.block, raw.block.reference(raw.state_root));
        if let Some(reason) = self.state.misfit(block)? {
            found.add(Check::Block, reason);
            return Ok(false);
        }
        if let Some(handover) = block.handover.as_deref() {
            match follow(&self.committees, &handovers_in_block(&self.committees, handover)) {
                Ok(committees) => self.committees = committees,
                Err(bad) => {
                    found.add(Check::Certificate, bad);
                    return Ok(false);
                }
            }
        }
        let transactions: Vec<_> = raw.batches.iter().flat_map(Batch::transactions).collect();
        let (mut unsigned, mut earlier) = (Vec::new(), None);
        let chain = self.state.epoch().committee.chain();
        let ran = rayon::in_place_scope(|scope| -> Result<_, Error> {
            scope.spawn(|_| earlier = self.unchecked.take().map(|it| it.check(&mut self.promises)));
            scope.spawn(|_| unsigned = not_signed(&transactions, chain));
            let ledger = self.state.ledger();
            let begun = ledger.begin_as(block, &self.state)?;
            let made = ledger.finish_as(&begun, block, transactions.iter().copied())?;
            Ok((begun.continuations() == block.continuations, made))
        });
        let (due, (state, outcome)) = ran?;
        earlier.transpose()?.into_iter().for_each(|earlier| self.report.add(earlier));
        for id in unsigned {
            found.add(Check::Signature, format_args!("{id} is not signed for this chain"));
        }
        for certificate in &raw.certificates {
            check_certificate(state.epochs().voters(&reference), certificate, reference, found);
        }
        let replayed = BlockOutcomes {
            block: BlockSummary::new(reference, block.time),
            producer: block.producer,
            continuations: block.continuations.clone(),
            outcomes: describe_changes(&outcome.receipts, true),
            repeats: outcome.repeats.iter().map(|repeat| repeat.id).collect(),
        };
        for broken in self.steps.check(&replayed) {
            let starved = matches!(broken, StepViolation::Starved { .. });
            found.add(if starved { Check::P4 } else { Check::P5 }, broken.describe().2);
        }
        if !found.require(due, Check::Continuations, "its steps are not those that are due") {
            return Ok(false);
        }
        let (root, claimed) = (state.root(), raw.state_root);
        let differs = format_args!("the replay gives the root {root}, and the node {claimed}");
        if !found.require(root == claimed, Check::P1, differs) {
            return Ok(false);
        }
        check_served(served, &replayed, found);
        (self.report.height, self.report.state_root) = (block.height, root);
        self.report.transactions += transactions.len() as u64;
        self.report.continuations += block.continuations.len() as u64;
        let before = std::mem::replace(&mut self.state, state.clone());
        self.unchecked = Some(Ran { before, batches: raw.batches, outcome, after: state });
        self.last = reference;
        Ok(true)
    }

    fn spill(&self) -> Result<(), Error> {
        let store = self.state.ledger().store();
        if store.dirty_bytes() > self.max_dirty_bytes {
            let held = self.promises.held_states().chain([&self.state]);
            store.checkpoint(&held.map(State::tree).collect::<Vec<_>>())?;
            store.retain(&[self.state.root()]);
            if store.prune_is_due() {
                store.prune()?;
            }
        }
        Ok(())
    }
}

fn not_signed(transactions: &[&Transaction], chain: ChainId) -> Vec<TxId> {
    let unsigned = transactions.par_chunks(SIGNATURES_AT_ONCE).flat_map_iter(|chunk| {
        let all_hold =
            Claim::all_hold(&chunk.iter().flat_map(|it| it.claims()).collect::<Vec<_>>());
        chunk.iter().filter(move |transaction| {
            transaction.body().chain != chain || !(all_hold || transaction.is_signed())
        })
    });
    unsigned.map(|transaction| transaction.id()).collect()
}

fn check_served(served: &BlockOutcomes, replayed: &BlockOutcomes, found: &mut Findings) {
    let same = (served.block, served.producer, &served.continuations, &served.repeats)
        == (replayed.block, replayed.producer, &replayed.continuations, &replayed.repeats);
    found.require(same, Check::P1, "the node describes another block than it serves");
    // A node may be unable to prove an outcome that is right. The replay is that proof.
    let mut served = served.outcomes.iter().map(|&it| api::Outcome { unverified: false, ..it });
    if let Some(due) = replayed.outcomes.iter().find(|&&due| served.next() != Some(due)) {
        let api::Outcome { id, status, fee, .. } = due;
        let wrong =
            format_args!("{id} is {status} for a fee of {fee}, and the node says otherwise");
        return found.add(Check::P1, wrong);
    }
    for told in served {
        found.add(Check::P1, format_args!("the node invents an outcome of {}", told.id));
    }
}

fn check_certificate(
    voters: &Committee,
    certificate: &Certificate,
    block: BlockRef,
    found: &mut Findings,
) {
    found.require(certificate.block == block, Check::Certificate, "it is for another block");
    let verdict = certificate.verify(voters, certificate.phase, voters.quorum(certificate.phase));
    verdict.unwrap_or_else(|bad| found.add(Check::Certificate, bad));
}
