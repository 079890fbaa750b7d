//! When to write state to disk, and when to free old state.
//!
//! Every node checkpoints the first final block of each period, so a joiner finds the same state on
//! many peers. While blocks are slow to run, a node halves its period until a restart could replay one
//! in good time, so its checkpoints still include those of faster nodes. It also checkpoints whenever its
//! memory or the size of its log calls for it, and then takes the confirmed state as well if finality lags.
//! And it checkpoints when a burst of work has ended, since it then has time to spare.
//!
//! Producers would so all write at once, and no quorum would be left at full speed. They plan a costly
//! checkpoint at the same height, but *take turns* to write it.

use std::sync::Arc;

use marrowgate_disk::Disk;
use marrowgate_store::CheckpointList;
use marrowgate_types::{Height, ProducerId};

use super::{Around, Chain};
use crate::chain::plan::Plan;
use crate::chain::recovery::replay_bytes;
use crate::chain::tree::Candidate;
use crate::{BlockStore, HeldBatch, JobKind, LoggedBlock, Settings};

/// Finality lags once the confirmed block is more than this far ahead.
const USUAL_LEAD_BLOCKS: u64 = 2;

/// A large block rewrites much of the accounts' tree, and so does the next. The few versions that
/// are alive die by themselves, and writing one would free nothing for long. So each byte of a block
/// beyond `SMALL_BLOCK_BYTES` allows this many more in memory, up to `MOST_TIMES_AS_MUCH` in all.
const DIRTY_PER_BLOCK_BYTE: u64 = 16;
const SMALL_BLOCK_BYTES: u64 = 2 << 20;
const MOST_TIMES_AS_MUCH: u64 = 4;
/// Blocks wait for a checkpoint that has fallen behind by twice as much, but never for less than this.
const LEAST_BACKLOG_BYTES: u64 = 128 << 20;
/// The time that the blocks of one period may take to run, and so to replay.
const REPLAY_MS: u64 = 10_000;
/// A checkpoint of scattered changes writes much the same chunks however short its period. So a node
/// that is short of time would only lose more by halving it further.
const MOST_HALVINGS: u32 = 3;
/// A burst is at least this much work. It has ended once a block takes under one part in so many of it,
/// which none does in a period of like blocks.
const BURST_MS: u64 = 1_500;
const BURST_PARTS: u64 = 256;
/// With four turns, about a quarter of the producers write at a time.
const TURNS: u64 = 4;
/// The last turn comes this part of a period late, which a restart may have to replay as well.
const LATEST_TURN_PARTS: u64 = 4;
/// With less to write than this, a checkpoint is over too soon to be worth a turn.
const COSTLY_BYTES: u64 = 1 << 20;

/// The time that this node has spent running blocks since its last checkpoint. It is measured, since
/// the same block takes ten times as long over a large state as over a small one.
#[derive(Default)]
struct Work {
    blocks: u64,
    ms: u64,
    /// The part of `ms` that has come since the last block.
    recent_ms: u64,
    /// The part in blocks that each took a good share of a burst.
    burst_ms: u64,
    burst_has_ended: bool,
}

impl Work {
    fn end_block(&mut self) {
        let took_ms = std::mem::take(&mut self.recent_ms);
        self.blocks += 1;
        self.burst_ms += if 4 * took_ms >= BURST_MS { took_ms } else { 0 };
        self.burst_has_ended = self.burst_ms >= BURST_MS.max(BURST_PARTS * took_ms);
    }

    /// The period for blocks like these, given the `longest`.
    fn period(&self, longest: u64) -> u64 {
        // A few slow blocks say little about the next.
        let fits = |period: u64| {
            2 * self.ms < REPLAY_MS || period.saturating_mul(self.ms) <= REPLAY_MS * self.blocks
        };
        let mut periods = (0..MOST_HALVINGS).map(|halvings| longest >> halvings);
        periods.find(|&period| fits(period)).unwrap_or(longest >> MOST_HALVINGS).max(1)
    }
}

pub(super) struct Checkpoints {
    manifest: CheckpointList,
    log_final: Height,
    log_start: Height,
    /// A checkpoint that awaits its turn, and the final height at which that comes.
    waiting: Option<(Plan, Height)>,
    writing: bool,
    pruning: bool,
    /// What a restart would read from the log, counted as changed bytes.
    logged_bytes: u64,
    work: Work,
    /// The size of the last block's batches. One small block among large ones only halves it.
    block_bytes: u64,
    /// Whether the state has changed since its size was last looked at.
    moved: bool,
    /// With more unsaved state than this, no block is executed until a checkpoint has freed some.
    pub(super) most_backlog_bytes: u64,
}

impl Checkpoints {
    pub(super) fn new(
        manifest: CheckpointList,
        log_final: Height,
        log_start: Height,
        logged_bytes: u64,
        settings: &Settings,
    ) -> Self {
        let backlog_bytes = settings.checkpoint_bytes.saturating_mul(2 * MOST_TIMES_AS_MUCH);
        Self {
            manifest,
            log_final,
            log_start,
            waiting: None,
            writing: false,
            pruning: false,
            logged_bytes,
            work: Work::default(),
            block_bytes: 0,
            moved: false,
            most_backlog_bytes: backlog_bytes.max(LEAST_BACKLOG_BYTES),
        }
    }

    pub(super) fn is_writing(&self) -> bool {
        self.writing
    }

    pub(super) fn saved(&mut self, manifest: CheckpointList, log_start: Height) {
        (self.manifest, self.log_start, self.waiting) = (manifest, log_start, None);
    }

    /// With this much changed state, memory calls for a checkpoint.
    fn most_dirty_bytes(&self, settings: &Settings) -> u64 {
        let most_bytes = settings.checkpoint_bytes;
        let passing = DIRTY_PER_BLOCK_BYTE * self.block_bytes.saturating_sub(SMALL_BLOCK_BYTES);
        most_bytes + passing.min(most_bytes.saturating_mul(MOST_TIMES_AS_MUCH - 1))
    }

    /// Counts a job that ran a block or a part of one. Such jobs wait for each other.
    pub(super) fn count_job(&mut self, took_ms: u64) {
        self.work.ms += took_ms;
        self.work.recent_ms += took_ms;
    }

    pub(super) fn count(&mut self, block: &LoggedBlock) {
        self.logged_bytes += replay_bytes(&block.batches);
        self.work.end_block();
        self.block_bytes = HeldBatch::total_bytes(&block.batches).max(self.block_bytes / 2);
        self.moved = true;
    }
}

impl Chain {
    /// The states that are on disk.
    pub(crate) fn manifest(&self) -> &CheckpointList {
        &self.checkpoints.manifest
    }

    /// The log's blocks up to here are final, even if their state has been lost.
    pub(crate) fn log_final(&self) -> Height {
        self.checkpoints.log_final
    }

    /// The first block of the log's unbroken range.
    pub(crate) fn log_start(&self) -> Height {
        self.checkpoints.log_start
    }

    /// Writes state if that is due. Peers are still fetching the state at `leased`.
    pub(crate) fn checkpoint(
        &mut self,
        around: &mut Around<'_>,
        settings: &Settings,
        disk: &Arc<dyn Disk>,
        blocks: &BlockStore,
        leased: Option<Height>,
        seat: Option<ProducerId>,
    ) {
        if self.checkpoints.writing {
            return;
        }
        if self.checkpoints.waiting.is_none()
            && let Some(plan) = self.plan_checkpoint(settings, leased)
        {
            self.checkpoints.waiting = Some((plan, self.turn(seat)));
            self.checkpoints.logged_bytes = 0;
            self.checkpoints.work = Work::default();
        }
        let Some(plan) = self.take_turn(settings) else { return };
        let plan = Plan { leased, ..plan };
        self.checkpoints.writing = true;
        let (disk, store) = (disk.clone(), self.ledger.store().clone());
        let blocks = blocks.clone();
        let write = move || {
            Ok((plan.run(&*disk, &store, &blocks)?, store.prune_is_due(), blocks.log().heights()))
        };
        around.run(
            JobKind::Checkpoint,
            write,
            |chain, around, (manifest, prune_is_due, logged)| {
                chain.checkpoints.saved(manifest, *logged.start());
                chain.checkpoints.writing = false;
                around.counters.checkpoints += 1;
                if prune_is_due {
                    chain.prune(around);
                }
            },
        );
    }

    /// The final height at which this node is to write a checkpoint that it has just planned.
    fn turn(&self, seat: Option<ProducerId>) -> Height {
        let Checkpoints { logged_bytes, work, .. } = &self.checkpoints;
        let is_costly = self.ledger.store().excess_bytes().max(*logged_bytes) >= COSTLY_BYTES;
        let waits = is_costly && !work.burst_has_ended;
        let turn = seat.filter(|_| waits).map_or(0, |id| id.index() as u64 % TURNS);
        let delay = turn * work.blocks / (LATEST_TURN_PARTS * (TURNS - 1));
        Height(self.tree.trunk.finalized().block.height.0 + delay)
    }

    /// The waiting checkpoint, once its turn has come. None waits while finality lags, memory is
    /// short, or there is time to spare.
    fn take_turn(&mut self, settings: &Settings) -> Option<Plan> {
        let &(_, turn) = self.checkpoints.waiting.as_ref()?;
        let is_due = self.tree.trunk.finalized().block.height >= turn
            || self.is_finality_lagging()
            || self.ledger.store().excess_bytes() >= self.checkpoints.most_dirty_bytes(settings)
            || self.checkpoints.work.burst_has_ended;
        self.checkpoints.waiting.take_if(|_| is_due).map(|(plan, _)| plan)
    }

    fn is_finality_lagging(&self) -> bool {
        let trunk = &self.tree.trunk;
        trunk.confirmed().block.height.0 > trunk.finalized().block.height.0 + USUAL_LEAD_BLOCKS
    }

    fn plan_checkpoint(&mut self, settings: &Settings, leased: Option<Height>) -> Option<Plan> {
        let most_dirty = self.checkpoints.most_dirty_bytes(settings);
        let lagging = self.is_finality_lagging();
        let Checkpoints { manifest, logged_bytes, work, moved, .. } = &mut self.checkpoints;
        let longest = settings.checkpoint_blocks.max(1);
        let period = work.period(longest);
        let (finalized, confirmed) = (self.tree.trunk.finalized(), self.tree.trunk.confirmed());
        let (final_height, height) = (finalized.block.height.0, confirmed.block.height.0);
        let most_bytes = settings.checkpoint_bytes;
        let heavy = std::mem::take(moved)
            && (self.ledger.store().excess_bytes() >= most_dirty || *logged_bytes >= most_bytes);
        let new_period = final_height / period > manifest.final_height().0 / period;
        let save_confirmed = lagging && (heavy || height >= manifest.height().0 + period);
        let save_final = final_height > manifest.final_height().0
            && (new_period || heavy || work.burst_has_ended || save_confirmed);
        // One failed proposal must not make every restart read the log from there on.
        let forgettable = |it: &Candidate| {
            it.is_dormant() && it.certificate.is_none() && it.block.height.0 + longest < height
        };
        let side = self.tree.candidates().filter(|(_, candidate)| !forgettable(candidate));
        let side = side.filter_map(|(_, candidate)| candidate.stored.location());
        let side = side.chain(self.tree.dead_bodies());
        (save_final || save_confirmed).then(|| Plan {
            manifest: manifest.clone(),
            finalized: save_final.then(|| finalized.clone()),
            confirmed: save_confirmed.then(|| confirmed.clone()),
            side_segment: side.min().map(|body| body.segment),
            leased,
        })
    }

    pub(crate) fn prune(&mut self, around: &mut Around<'_>) {
        if !std::mem::replace(&mut self.checkpoints.pruning, true) {
            let store = self.ledger.store().clone();
            let prune = move || Ok(store.prune()?);
            around.run(JobKind::Prune, prune, |chain, _, _| chain.checkpoints.pruning = false);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_ends_with_the_first_idle_block_after_slow_ones() {
        let has_ended = |times_ms: &[u64]| {
            let mut work = Work::default();
            for &ms in times_ms {
                work.recent_ms = ms;
                work.end_block();
            }
            work.burst_has_ended
        };
        assert!(has_ended(&[900, 900, 2]));
        assert!(!has_ended(&[900, 900, 70]), "the node is still busy");
        assert!(!has_ended(&[900, 2]), "a restart would be quick anyway");
        assert!(!has_ended(&[[70; 60], [0; 60]].concat()), "that was no burst");
    }
}
