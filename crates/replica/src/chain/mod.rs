//! The chain: the block tree, and all the work that takes a block from proposed to final on disk.
//!
//! | Module | Job |
//! | --- | --- |
//! | `tree` | the confirmed chain, and the blocks that may yet join it |
//! | `batches` | holds batches ahead of their block, and chooses a block's batches |
//! | `recovery` | starts from a disk |
//! | `gather` | gives candidates the batches that arrive |
//! | `execute` | logs and executes a candidate that has all its batches |
//! | `ahead` | runs what the parent alone decides, before the slot |
//! | `stream` | runs the batches that the next leader has named, before its proposal |
//! | `capacity` | how heavy a block the producers can run in time |
//! | `room` | how many extensions they have time for |
//! | `commit` | moves held candidates onto the trunk, and makes blocks final |
//! | `checkpoint`, `plan` | writes state to disk, and frees old state |
//!
//! Others add blocks, batches and certificates to the [`Tree`], and the chain does what they make due.

mod ahead;
pub(crate) mod batches;
mod capacity;
mod checkpoint;
mod commit;
mod execute;
mod gather;
mod plan;
pub(crate) mod recovery;
mod room;
mod stream;
pub(crate) mod tree;

use std::collections::BTreeSet;

use marrowgate_ledger::Ledger;
use marrowgate_store::CheckpointList;
use marrowgate_types::{BlockHash, BlockRef, Epochs, Height, Units};

pub(crate) use self::ahead::Naming;
use self::capacity::{Capacities, Took};
use self::checkpoint::Checkpoints;
pub(crate) use self::commit::{Commit, Committed};
use self::execute::Execution;
use crate::chain::batches::Batches;
use crate::chain::tree::{Tree, Trunk};
use crate::io::Io;
use crate::{Action, BlockLog, Counters, Halt, Job, JobKind, Settings, Tip};

pub(crate) struct Chain {
    pub(crate) tree: Tree,
    pub(crate) ledger: Ledger,
    pub(crate) log: BlockLog,
    execution: Execution,
    capacities: Capacities,
    /// A state sync skips at least so many blocks, and drops the logged ones beyond. So it logs no further ahead.
    sync_gap_blocks: u64,
    committing: bool,
    /// The candidates that lack batches, and the blocks that are missing, as of the last change.
    gathering: Vec<BlockHash>,
    missing: BTreeSet<(Height, BlockHash)>,
    checkpoints: Checkpoints,
}

/// The rest of the node, as far as the chain may see it.
pub(crate) struct Around<'a> {
    pub(crate) io: Io<'a>,
    pub(crate) batches: &'a mut Batches,
    pub(crate) counters: &'a mut Counters,
    /// Set when a commit has ended, for the other parts to hear of.
    pub(crate) committed: Option<Result<Committed, Halt>>,
    /// If a job has just ended, how long it was ready to run and had no core.
    pub(crate) starved_ms: u64,
}

impl<'a> Around<'a> {
    pub(crate) fn new(io: Io<'a>, batches: &'a mut Batches, counters: &'a mut Counters) -> Self {
        Self { io, batches, counters, committed: None, starved_ms: 0 }
    }

    fn run<T: Send + 'static>(
        &mut self,
        kind: JobKind,
        work: impl FnOnce() -> Result<T, Halt> + Send + 'static,
        then: impl FnOnce(&mut Chain, &mut Around<'_>, T) + Send + 'static,
    ) {
        self.io.act(Action::Run(job(kind, work, then)));
    }

    /// The same for work on a block, which a restart would have to do again.
    fn run_block<T: Send + 'static>(
        &mut self,
        kind: JobKind,
        weight: Units,
        work: impl FnOnce() -> Result<T, Halt> + Send + 'static,
        then: impl FnOnce(&mut Chain, &mut Around<'_>, T, Took) + Send + 'static,
    ) {
        let queued_ms = self.io.uptime_ms;
        let job = job(kind, work, move |chain, around, result| {
            let took = chain.execution.block_queue.took(queued_ms, around);
            chain.checkpoints.count_job(took.ms);
            then(chain, around, result, took);
        });
        self.io.act(Action::Run(job.weighing(weight)));
    }
}

/// What to do with the result of one of this part's jobs, back on the replica's thread.
pub(crate) type Sequel = Box<dyn FnOnce(&mut Chain, &mut Around<'_>) + Send>;

/// A job whose result comes back to the chain.
fn job<T: Send + 'static>(
    kind: JobKind,
    work: impl FnOnce() -> Result<T, Halt> + Send + 'static,
    then: impl FnOnce(&mut Chain, &mut Around<'_>, T) + Send + 'static,
) -> Job {
    Job::new(kind, || {
        let result = work()?;
        Ok::<Sequel, _>(Box::new(|chain, around| then(chain, around, result)))
    })
}

impl Chain {
    /// The chain as recovery left it, after replaying so many bytes of a log that is final up to
    /// `log_final`.
    pub(crate) fn new(
        tree: Tree,
        ledger: Ledger,
        log: BlockLog,
        manifest: CheckpointList,
        log_final: Height,
        replayed_bytes: u64,
        settings: &Settings,
    ) -> Self {
        let log_start = *log.heights().start();
        let checkpoints =
            Checkpoints::new(manifest, log_final, log_start, replayed_bytes, settings);
        Self {
            capacities: Capacities::new(tree.trunk.confirmed().state.params()),
            tree,
            ledger,
            log,
            execution: Execution::default(),
            sync_gap_blocks: settings.sync_gap_blocks,
            committing: false,
            gathering: Vec::new(),
            missing: BTreeSet::new(),
            checkpoints,
        }
    }

    pub(crate) fn confirmed(&self) -> &Tip {
        self.tree.trunk.confirmed()
    }

    /// The epochs of the confirmed branch.
    pub(crate) fn epochs(&self) -> &Epochs {
        self.confirmed().state.epochs()
    }

    pub(crate) fn finalized(&self) -> &Tip {
        self.tree.trunk.finalized()
    }

    /// The last confirmed block that is known and that can still be reached.
    pub(crate) fn target(&self) -> Option<BlockRef> {
        let best = self.tree.best_confirmed.as_ref().map(|best| best.block);
        best.filter(|best| !self.tree.is_dead(best.hash))
    }

    pub(crate) fn target_height(&self) -> Height {
        self.target().map_or(Height::ZERO, |target| target.height)
    }

    /// The last block that this node knows to be final, even if it has lost that block's state.
    pub(crate) fn last_final(&self) -> BlockRef {
        let held = self.finalized().block;
        let logged = Some(self.log_final()).filter(|&it| it > held.height);
        logged.and_then(|it| self.log.reference(it).ok()?).map_or(held, |(block, _)| block)
    }

    pub(crate) fn gathering(&self) -> &[BlockHash] {
        &self.gathering
    }

    pub(crate) fn missing(&self) -> &BTreeSet<(Height, BlockHash)> {
        &self.missing
    }

    /// Starts whatever work the tree is ready for, and returns the commit that is due. While a state
    /// is being fetched the chain `is_paused`, and runs no block.
    pub(crate) fn work(
        &mut self,
        around: &mut Around<'_>,
        is_paused: bool,
    ) -> Result<Option<Commit>, Halt> {
        self.sweep(around)?;
        self.gathering.clear();
        if is_paused {
            return Ok(None);
        }
        self.gathering = self.advance(around)?;
        Ok(self.commit_due(around))
    }

    /// Notes that all work on the tree as it is now has been started.
    pub(crate) fn rest(&mut self) {
        (self.missing, self.tree.changed) = (self.tree.missing(), false);
    }

    /// Whether a commit or a checkpoint is being written.
    pub(crate) fn is_writing(&self) -> bool {
        self.committing || self.checkpoints.is_writing()
    }

    /// Starts again from a final state that has been fetched and saved, with `manifest` and a log
    /// that is unbroken from `log_start`. It `is_logged` if that log leads to it.
    pub(crate) fn jump(
        &mut self,
        around: &mut Around<'_>,
        tip: Tip,
        manifest: CheckpointList,
        log_start: Height,
        is_logged: bool,
    ) {
        self.checkpoints.saved(manifest, log_start);
        around.batches.skip_to(tip.block.height);
        self.tree.restart(Trunk::new(tip), is_logged);
    }

    /// Stops work on the candidates that are no longer needed.
    fn sweep(&mut self, around: &mut Around<'_>) -> Result<(), Halt> {
        let mut switched = false;
        self.tree.sweep(|passed| {
            switched |= passed.executed().is_some();
            passed.fetched.iter().for_each(|&author| around.batches.suspect(author));
        })?;
        around.counters.fork_switches += u64::from(switched);
        Ok(())
    }
}
