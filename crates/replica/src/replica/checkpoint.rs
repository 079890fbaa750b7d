//! When to write state to disk, and when to free old state.
//!
//! Every node checkpoints the first final block of each period, so a joiner finds the same state on
//! many peers. A node also checkpoints whenever its memory or the time to replay its log calls for
//! it, and then takes the confirmed state as well if finality lags.

use marrowgate_types::Height;

use super::Replica;
use crate::checkpoints::{Manifest, Plan};
use crate::tree::Candidate;
use crate::{HeldBatch, JobKind, LoggedBlock};

/// Finality lags once the confirmed block is more than this far ahead.
const USUAL_LEAD_BLOCKS: u64 = 2;

/// A logged byte counts as this many changed ones. By default a restart then replays 280,000
/// transfers at most, which takes a few seconds.
const REPLAY_FACTOR: u64 = 2;

pub(super) struct Checkpoints {
    pub(super) manifest: Manifest,
    /// The log's blocks up to here are final, even if their state has been lost.
    pub(super) log_final: Height,
    /// The first block of the log's unbroken range.
    pub(super) log_start: Height,
    pub(super) writing: bool,
    pruning: bool,
    /// The size of the batches that a restart would replay.
    logged_bytes: u64,
    /// Whether the state has changed since its size was last looked at.
    moved: bool,
}

impl Checkpoints {
    pub(super) fn new(
        manifest: Manifest,
        log_final: Height,
        log_start: Height,
        logged_bytes: u64,
    ) -> Self {
        Self {
            manifest,
            log_final,
            log_start,
            writing: false,
            pruning: false,
            logged_bytes,
            moved: false,
        }
    }

    pub(super) fn count(&mut self, block: &LoggedBlock) {
        self.logged_bytes += HeldBatch::total_bytes(&block.batches);
        self.moved = true;
    }
}

impl Replica {
    pub(super) fn checkpoint(&mut self) {
        if self.checkpoints.writing || self.sync.is_some() {
            return;
        }
        let Some(plan) = self.plan_checkpoint() else { return };
        (self.checkpoints.writing, self.checkpoints.logged_bytes) = (true, 0);
        let (disk, store) = (self.disk.clone(), self.ledger.store().clone());
        let blocks = self.block_store();
        let write = move || {
            Ok((plan.run(&*disk, &store, &blocks)?, store.prune_is_due(), blocks.log().heights()))
        };
        self.run(JobKind::Checkpoint, write, |replica, (manifest, prune_is_due, logged)| {
            replica.checkpoints.manifest = manifest;
            replica.checkpoints.log_start = *logged.start();
            replica.checkpoints.writing = false;
            replica.counters.checkpoints += 1;
            if prune_is_due {
                replica.prune();
            }
        });
    }

    fn plan_checkpoint(&mut self) -> Option<Plan> {
        let Checkpoints { manifest, logged_bytes, moved, .. } = &mut self.checkpoints;
        let settings = &self.config.settings;
        let period = settings.checkpoint_blocks.max(1);
        let (finalized, confirmed) = (self.tree.chain.finalized(), self.tree.chain.confirmed());
        let (final_height, height) = (finalized.block.height.0, confirmed.block.height.0);
        let heavy = std::mem::take(moved)
            && self.ledger.store().dirty_bytes().max(REPLAY_FACTOR * *logged_bytes)
                >= settings.checkpoint_bytes;
        let lagging = height > final_height + USUAL_LEAD_BLOCKS;
        let new_period = final_height / period > manifest.final_height().0 / period;
        let save_confirmed = lagging && (heavy || height >= manifest.height().0 + period);
        let save_final =
            final_height > manifest.final_height().0 && (new_period || heavy || save_confirmed);
        // One failed proposal must not make every restart read the log from there on.
        let forgettable = |it: &Candidate| {
            it.is_dormant() && it.certificate.is_none() && it.block.height.0 + period < height
        };
        let side = self.tree.candidates().filter(|(_, candidate)| !forgettable(candidate));
        let side = side.filter_map(|(_, candidate)| candidate.stored.location());
        let side = side.chain(self.tree.dead_bodies());
        (save_final || save_confirmed).then(|| Plan {
            manifest: manifest.clone(),
            finalized: save_final.then(|| finalized.clone()),
            confirmed: save_confirmed.then(|| confirmed.clone()),
            side_segment: side.min().map(|body| body.segment),
            leased: self.service.leases.lowest(),
        })
    }

    pub(super) fn prune(&mut self) {
        if !std::mem::replace(&mut self.checkpoints.pruning, true) {
            let store = self.ledger.store().clone();
            let prune = move || Ok(store.prune()?);
            self.run(JobKind::Prune, prune, |replica, _| replica.checkpoints.pruning = false);
        }
    }
}
