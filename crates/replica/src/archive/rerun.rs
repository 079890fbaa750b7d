//! Running the final chain again from its genesis, on a state of its own.
//!
//! No hash covers an outcome, so this is the only proof of one that no seal stands behind. Only blocks
//! that are known to be the chain's are run. Nothing that goes wrong here stops the node.

use std::sync::Arc;

use marrowgate_ledger::{Ledger, State};
use marrowgate_state::{Options, Store};
use marrowgate_store::intact;
use marrowgate_types::{Block, BlockRef, Height};

use super::gather::Gatherer;
use super::scratch::Scratch;
use super::shelf::Need;
use super::store::BlockStore;
use super::{Archive, run};
use crate::io::Io;
use crate::tree::agree;
use crate::{Halt, HeldBatch, JobKind, LogError, LoggedBlock};

const CACHE_BYTES: u64 = 32 << 20;
/// The state is written out when this much of it has changed.
const DIRTY_BYTES: u64 = 32 << 20;
/// Sealing waits behind a job, so each runs few blocks.
const JOB_BLOCKS: usize = 4;
/// How long the peers have to give a seal, and a stripe.
const SEAL_PATIENCE_MS: u64 = 5_000;
const STRIPE_PATIENCE_MS: u64 = 60_000;

pub(super) struct Rerun {
    ledger: Ledger,
    state: State,
    pub(super) tip: BlockRef,
}

impl Rerun {
    fn begin(store: &BlockStore, scratch: Scratch) -> Result<Self, Halt> {
        scratch.clear().map_err(LogError::io(scratch.prefix))?;
        let options = Options { cache_bytes: CACHE_BYTES, ..Options::default() };
        let ledger = Ledger::new(&store.genesis, Store::new(Arc::new(scratch), options)?);
        let state = ledger.genesis_state()?;
        Ok(Self { tip: store.genesis.reference(state.root()), ledger, state })
    }

    /// Runs the child of the tip, and gives it with the root and the outcome that it truly has.
    pub(super) fn run(
        &mut self,
        store: &BlockStore,
        block: Arc<Block>,
        batches: Vec<HeldBatch>,
    ) -> Result<LoggedBlock, Halt> {
        let refuse = |why| LogError::io("the rerun of the chain")(std::io::Error::other(why));
        if block.parent != self.tip.hash {
            return Err(refuse("a block is not the child of the one before").into());
        }
        let states = self.ledger.store();
        if states.dirty_bytes() >= DIRTY_BYTES {
            if store.is_tight() {
                return Err(refuse("the disk has too little room for a second state").into());
            }
            states.checkpoint(&[self.state.tree()])?;
            states.retain(&[self.state.root()]);
            if states.prune_is_due() {
                states.prune()?;
            }
        }
        let transactions = batches.iter().flat_map(|batch| batch.transactions());
        let (state, outcome) = self.ledger.run_block(&self.state, &block, transactions)?;
        (self.tip, self.state) = (block.reference(state.root()), state);
        let (reference, outcome) = (self.tip, Arc::new(outcome));
        Ok(LoggedBlock { reference, block, batches, outcome, certificate: None })
    }

    /// Runs some of the blocks up to `goal`, and settles the doubtful ones among them.
    fn advance(mut self, store: &BlockStore, goal: Height) -> Result<Advance, Halt> {
        for height in (self.tip.height.0 + 1..=goal.0).take(JOB_BLOCKS).map(Height) {
            let (reference, block, batches) = match store.log.without_outcome(height)? {
                Some(logged) => logged,
                None => match store.archived(height) {
                    Ok(it) => (it.reference, it.block, it.batches),
                    Err(needs) => return Ok(Advance::Needs(self, needs)),
                },
            };
            let proved = self.run(store, block, batches)?;
            let is_doubtful = matches!(store.log.summary(height), Err(LogError::Doubtful(_)));
            if let Err(differs) = agree(proved.reference, reference) {
                // The stored root may be what was corrected wrongly, unless a certificate has it too.
                let certificate =
                    intact(store.log.header(height))?.flatten().and_then(|it| it.certificate);
                if is_doubtful && certificate.is_none_or(|it| it.block != reference) {
                    return Err(differs);
                }
                tracing::error!(%height, "a final block does not give its root when it is run again");
                return Ok(Advance::Diverged);
            }
            if is_doubtful {
                store.log.settle(&proved);
            }
            let segment = store.shelf.segment_of(height);
            if height == goal || height.0 == *store.shelf.heights_of(segment).end() {
                store.shelf.settle_doubt(segment);
            }
        }
        Ok(Advance::Done(self))
    }
}

enum Advance {
    Done(Rerun),
    /// The next block is not here.
    Needs(Rerun, Vec<Need>),
    /// This program cannot run the chain any further.
    Diverged,
}

/// How far a [`Runner`] has come.
pub(super) enum Reach {
    OnItsWay,
    There,
    /// Nobody gives a block that lies on the way, or it does not give its root.
    Barred,
    /// It has met an error, which has been logged.
    Failed,
}

/// Takes a [`Rerun`] forward in jobs, and fetches the blocks that it needs.
pub(super) struct Runner {
    prefix: &'static str,
    /// Where the archive keeps this.
    place: fn(&mut Archive) -> &mut Self,
    rerun: Option<Rerun>,
    is_busy: bool,
    has_files: bool,
    /// What the last job has met, until that is reported.
    stop: Option<Reach>,
    /// What the next block needs, and since when.
    needs: Option<(Vec<Need>, u64)>,
}

impl Runner {
    pub(super) fn new(prefix: &'static str, place: fn(&mut Archive) -> &mut Self) -> Self {
        let (rerun, is_busy, has_files, stop, needs) = Default::default();
        Self { prefix, place, rerun, is_busy, has_files, stop, needs }
    }

    /// Works towards the state after the final block `goal`.
    pub(super) fn reach(
        &mut self,
        io: &mut Io<'_>,
        store: &BlockStore,
        gatherer: &mut Gatherer,
        goal: Height,
    ) -> Reach {
        if self.is_busy {
            return Reach::OnItsWay;
        }
        if let Some(stop) = self.stop.take() {
            return stop;
        }
        if self.rerun.as_ref().is_some_and(|it| it.tip.height == goal) {
            return Reach::There;
        }
        if let Some((needs, since_ms)) = self.needs.take() {
            let Some(first) = needs.first() else { return Reach::Barred };
            let patience_ms = first.stripe.map_or(SEAL_PATIENCE_MS, |_| STRIPE_PATIENCE_MS);
            if !store.shelf.cache.has(first.item) {
                if io.reached(since_ms + patience_ms) {
                    return Reach::Barred;
                }
                let absent = needs.iter().filter(|need| !store.shelf.cache.has(need.item));
                absent.for_each(|&need| gatherer.want(need, false, io.uptime_ms));
                self.needs = Some((needs, since_ms));
                return Reach::OnItsWay;
            }
        }
        (self.is_busy, self.has_files) = (true, true);
        let (rerun, scratch, place) = (self.rerun.take(), self.scratch(store), self.place);
        let store = store.clone();
        let work = move || {
            let rerun = rerun.filter(|it| it.tip.height < goal);
            let rerun = rerun.map_or_else(|| Rerun::begin(&store, scratch), Ok);
            Ok(excuse(rerun.and_then(|it| it.advance(&store, goal))))
        };
        run(io, JobKind::Archive, work, move |archive, done| {
            let (now_ms, runner) = (archive.now_ms, place(archive));
            runner.is_busy = false;
            match done {
                Some(Advance::Done(rerun)) => runner.rerun = Some(rerun),
                Some(Advance::Needs(rerun, needs)) => {
                    (runner.rerun, runner.needs) = (Some(rerun), Some((needs, now_ms)));
                }
                Some(Advance::Diverged) => runner.stop = Some(Reach::Barred),
                None => runner.stop = Some(Reach::Failed),
            }
        });
        Reach::OnItsWay
    }

    /// Lends a job the rerun, once it is [there](Reach::There).
    pub(super) fn lend(&mut self) -> Rerun {
        self.is_busy = true;
        self.rerun.take().expect("it has reached its goal")
    }

    /// `None` says that the job has failed.
    pub(super) fn give_back(&mut self, rerun: Option<Rerun>) {
        (self.is_busy, self.rerun) = (false, rerun);
    }

    /// Frees its memory and its files.
    pub(super) fn end(&mut self, io: &mut Io<'_>, store: &BlockStore) {
        if self.has_files && !self.is_busy {
            let (ended, scratch) = (self.rerun.take(), self.scratch(store));
            *self = Self::new(self.prefix, self.place);
            let work = move || {
                drop(ended);
                Ok(scratch.clear().map_err(LogError::io(scratch.prefix))?)
            };
            run(io, JobKind::Archive, work, |_, ()| {});
        }
    }

    fn scratch(&self, store: &BlockStore) -> Scratch {
        Scratch { disk: store.shelf.disk.clone(), prefix: self.prefix }
    }
}

/// Logs a rerun's error, which is no reason to stop the node.
pub(super) fn excuse<T>(result: Result<T, Halt>) -> Option<T> {
    let log = |error: &Halt| tracing::error!(%error, "running the old chain again has failed");
    result.inspect_err(log).ok()
}
