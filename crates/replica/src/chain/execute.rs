//! Taking candidates from wanted to held: gathering batches, then logging and executing at once.
//!
//! Only a window of blocks may wait in memory. A producer that is further behind still logs the later
//! ones, so that it can vouch for them, and reads each back when its turn comes. It logs their certificates too,
//! so that after a start it commits them as it would have before. Where a whole window has none, a
//! descendant's certificate proves those blocks, and they are committed on that.

use std::collections::BTreeMap;
use std::sync::Arc;

use marrowgate_ledger::{Ledger, State};
use marrowgate_store::intact;
use marrowgate_types::{Block, BlockHash, BlockRef, Certificate, Height, Rules, Timestamp, Units};

use super::ahead::{Ahead, Beginnings, Lagging};
use super::capacity::{Stopwatch, Took};
use super::room::Room;
use super::stream::{HeadStart, Stream};
use super::{Around, Chain};
use crate::chain::recovery::restore;
use crate::chain::tree::{Candidate, Executed, MAX_VOUCHED, Stage, Stored, agree};
use crate::io::Io;
use crate::{Halt, HeldBatch, JobKind};

/// How many blocks may hold batches in memory on their way to the chain. The window is wide while
/// blocks are light, so that catching up is not paced by round trips.
const WINDOW_BLOCKS: std::ops::RangeInclusive<u64> = 3..=16;
/// Beyond the least, they weigh about this much, which is 12 MB of transfers. Producers who come back
/// together would otherwise fill the others' lines with blocks that they cannot run for many seconds.
const WINDOW_UNITS: u64 = 3_000_000;
/// How many more may be on their way to the log.
const LOGGING_BLOCKS: u64 = 3;
/// A block this far below the last confirmed one gets no vote that matters, and is not synced by
/// itself. The sync before the next vote covers it.
const UNSYNCED_DEPTH: u64 = 3;

#[derive(Default)]
pub(super) struct Execution {
    pub(super) ahead: Option<Ahead>,
    pub(super) stream: Option<Stream>,
    /// The last time at which this leader was due to name a part.
    pub(super) last_cut: Option<Timestamp>,
    pub(super) lagging: BTreeMap<BlockHash, Lagging>,
    pub(super) room: Room,
    /// The last block whose execution began, and the extensions that it plans, if its rules have plans.
    pub(super) last_plan: Option<(BlockHash, u8)>,
    pub(super) block_queue: Stopwatch,
    log_queue: Stopwatch,
    restoring: bool,
    /// That of the latest blocks. One light block among heavy ones lowers it by only a quarter.
    pub(super) recent_weight: Units,
    linked_height: Height,
    /// The last block of a full window, if it is known to be confirmed.
    pub(super) window_end: Option<BlockHash>,
}

/// Why a block is invalid, as far as that shows without running it.
fn flaw(parent: &State, block: &Block, weight: Units) -> Result<Option<&'static str>, Halt> {
    Ok(if block.height != parent.height().next() {
        Some("its height does not follow its parent's")
    } else if block.time < parent.next_slot_start() {
        Some("its time is not in a later slot than its parent's")
    } else if let Some(reason) = parent.misfit(block)? {
        Some(reason)
    } else if weight > parent.params().ordinary_units {
        Some("its transactions weigh too much")
    } else if block.extensions > 0 && !parent.allows_extensions(block.rules, block.time) {
        Some("it ends a halt, and names extensions")
    } else {
        None
    })
}

/// Runs a block whose extensions have been run. Gives its next stage, and whether its head start served.
fn execute(
    parent: &State,
    beginnings: &Beginnings,
    head_start: Option<HeadStart>,
    block: &Block,
    batches: Vec<HeldBatch>,
) -> Result<(Stage, bool), Halt> {
    let weight = batches.iter().map(|batch| batch.weight(parent.params())).sum();
    if let Some(reason) = flaw(parent, block, weight)? {
        return Ok((Stage::Invalid(reason), false));
    }
    // What ran ahead of the slot ran under its epoch's rules, and knew of no loss.
    let has_loss = Ledger::loss_in(block.rules, block.handover.as_deref()).is_some();
    let (begun, head_start) = if block.rules == parent.epoch().rules && !has_loss {
        beginnings.advance(parent, 0)?;
        (beginnings.get(block.extensions).expect("the extensions have been run"), head_start)
    } else {
        (&parent.ledger().begin_as(block, parent)?, None)
    };
    if begun.continuations() != block.continuations {
        return Ok((Stage::Invalid("its continuations are not those that are due"), false));
    }
    let streamed = head_start.map_or(Ok(None), |it| it.finish(&batches))?;
    let (is_streamed, transactions) =
        (streamed.is_some(), batches.iter().flat_map(|it| it.transactions()));
    let (state, outcome) =
        streamed.map_or_else(|| parent.ledger().finish_as(begun, block, transactions), Ok)?;
    Ok((Stage::Executed(Executed { batches, state, outcome: Arc::new(outcome) }), is_streamed))
}

impl Chain {
    /// Starts the work that the candidates are ready for, and lists those that lack batches.
    pub(super) fn advance(&mut self, around: &mut Around<'_>) -> Result<Vec<BlockHash>, Halt> {
        let most_units = WINDOW_UNITS.min(3 * around.io.params.ordinary_units.0);
        let fitting = most_units / self.execution.recent_weight.0.max(1);
        let window = fitting.clamp(*WINDOW_BLOCKS.start(), *WINDOW_BLOCKS.end());
        let confirmed = self.tree.trunk.confirmed().block;
        self.execution.linked_height = confirmed.height;
        let latest = self.target_height();
        let last_final = self.tree.best_final.as_ref().map_or(0, |it| it.block.height.0);
        let finality_lags = last_final + 1 < latest.0;
        let reach = self.vouching_reach(&around.io);
        // For each candidate that is linked to the chain, how many blocks up to it are under way, and how
        // many are not logged.
        let (mut under_way, mut gathering) = (BTreeMap::new(), Vec::new());
        let mut due = self.tree.proven();
        due.retain(|&hash| self.tree.get(hash).is_some_and(|it| it.block.round > confirmed.round));
        self.execution.window_end = None;
        for hash in self.tree.upward() {
            let Some(candidate) = self.tree.get(hash).filter(|it| !it.is_dormant()) else {
                continue;
            };
            let Block { parent, height, .. } = *candidate.block;
            let on_chain = self.tree.trunk.find(parent).map(|_| (0, 0));
            let Some((before, unlogged)) = on_chain.or(under_way.get(&parent).copied()) else {
                continue;
            };
            check_certified(candidate)?;
            if candidate.certified {
                self.execution.linked_height = self.execution.linked_height.max(height);
            }
            let count = before + u64::from(candidate.executed().is_none() || due.contains(&hash));
            if before >= window
                && due.contains(&parent)
                && self.tree.get(parent).is_some_and(|it| it.held().is_some())
            {
                self.execution.window_end = Some(parent);
            }
            let is_logged = candidate.is_logged();
            under_way.insert(hash, (count, unlogged + u64::from(!is_logged)));
            // A log that is far behind catches up ahead of the execution only if finality waits for it.
            let is_abreast = latest.0 <= height.0 + LOGGING_BLOCKS;
            let may_vouch = before < reach && (is_abreast || finality_lags);
            if before < window || may_vouch && !is_logged && unlogged < LOGGING_BLOCKS {
                self.gather(around, hash);
                self.offer_unchecked(around, hash);
                let lacks_batches = |it: &Candidate| matches!(it.stage, Stage::Gathering(_));
                gathering.extend(self.tree.get(hash).is_some_and(lacks_batches).then_some(hash));
                self.store(around, hash);
            }
            if before < window {
                self.start_executing(around, hash);
            } else if is_logged
                && matches!(self.tree.get(hash), Some(it) if matches!(it.stage, Stage::Gathered(_)))
            {
                self.tree.get_mut(hash).expect("it was just found").stage = Stage::Wanted;
            }
        }
        Ok(gathering)
    }

    /// How many blocks this node may log and vouch for beyond those that it has run.
    pub(crate) fn vouching_reach(&self, io: &Io<'_>) -> u64 {
        let vouches = io.is_producer() && self.tree.allows_vouching();
        if vouches { self.sync_gap_blocks.min(MAX_VOUCHED as u64) } else { 0 }
    }

    /// How many confirmed blocks it has yet to run.
    pub(crate) fn blocks_behind(&self) -> u64 {
        self.target_height().0.saturating_sub(self.confirmed().block.height.0)
    }

    /// The greatest height of a certified candidate that is linked to the trunk.
    pub(crate) fn linked_height(&self) -> Height {
        self.execution.linked_height
    }

    fn gather(&mut self, around: &mut Around<'_>, hash: BlockHash) {
        let Some(candidate) = self.tree.get_mut(hash) else { return };
        match (&candidate.stage, candidate.stored) {
            (Stage::Wanted, Stored::At(body)) => {
                candidate.stage = Stage::Loading;
                let log = self.log.clone();
                let load = move || Ok(intact(log.load(body))?);
                around.run(JobKind::Load, load, move |chain, _, loaded| {
                    let Some(candidate) = chain.tree.get_mut(hash) else { return };
                    match (&candidate.stage, loaded) {
                        (Stage::Loading, Some((_, all))) => candidate.stage = Stage::Gathered(all),
                        (Stage::Loading, None) => {
                            (candidate.stage, candidate.stored) = (Stage::Wanted, Stored::No);
                        }
                        _ => {}
                    }
                });
            }
            (Stage::Wanted, Stored::No) => {
                candidate.gather(around.io.roomiest, around.io.uptime_ms, |hash| {
                    around.batches.get_named(hash)
                });
            }
            _ => {}
        }
    }

    fn store(&mut self, around: &mut Around<'_>, hash: BlockHash) {
        let Some(candidate) = self.tree.get(hash).filter(|it| it.stored == Stored::No) else {
            return;
        };
        let orphan =
            self.tree.get(candidate.block.parent).is_some_and(|it| it.stored == Stored::No);
        let Some(batches) = candidate.batches().filter(|_| !orphan) else { return };
        let (log, block, batches) = (self.log.clone(), candidate.block.clone(), batches.to_vec());
        let is_passed = self.tree.best_confirmed.as_ref().is_some_and(|best| {
            // A later round on a shorter branch is still to be voted on.
            block.round < best.block.round && block.height.0 + UNSYNCED_DEPTH <= best.block.height.0
        });
        let sync = around.io.me.producer().is_some() && !is_passed;
        let ahead = self.certificate_to_log(hash).filter(|_| around.io.is_producer());
        self.tree.get_mut(hash).expect("it was just found").stored = Stored::Writing;
        let weight = batches.iter().map(|it| it.weight(around.io.params)).sum();
        self.capacities.note_logged(block.height, weight, self.confirmed().block.height);
        let queued_ms = around.io.uptime_ms;
        let write = move || {
            ahead.iter().try_for_each(|it| log.certify_ahead(it))?;
            Ok(log.write_block(block, &batches, sync)?)
        };
        around.run(JobKind::WriteBlock, write, move |chain, around, body| {
            let took = chain.execution.log_queue.took(queued_ms, around);
            chain.capacities.logging.observe(around.io.params, weight, took);
            if let Some(candidate) = chain.tree.get_mut(hash) {
                candidate.stored = Stored::At(body);
            }
        });
    }

    /// The certificate that is logged with a block whose parent has yet to run: its own, or else the parent's.
    /// Only blocks of the chain's epoch are vouched for, and only their rounds show whether a restart discards them.
    fn certificate_to_log(&self, hash: BlockHash) -> Option<Arc<Certificate>> {
        let own = self.tree.get(hash)?;
        let parent = self.tree.get(own.block.parent).filter(|it| it.executed().is_none())?;
        let certificate = own.certificate.as_ref().or(parent.certificate.as_ref())?;
        let is_of_epoch = certificate.block.round.epoch() == self.epochs().current().number;
        (self.tree.allows_vouching() && is_of_epoch).then(|| certificate.clone())
    }

    fn start_executing(&mut self, around: &mut Around<'_>, hash: BlockHash) {
        let Some(Candidate { block, stage: Stage::Gathered(batches), .. }) = self.tree.get(hash)
        else {
            return;
        };
        let (block, batches) = (block.clone(), batches.clone());
        let Some(parent) = self.state_after(around, block.parent) else { return };
        let Some(beginnings) = self.beginnings_for(around, hash, &parent) else { return };
        let weight: Units = batches.iter().map(|it| it.weight(around.io.params)).sum();
        self.execution.recent_weight = weight.max(Units(self.execution.recent_weight.0 / 4 * 3));
        self.tree.get_mut(hash).expect("it was just found").stage =
            Stage::Executing(batches.clone());
        self.execution.last_plan = (block.rules >= Rules::SIXTH).then_some((hash, block.planned));
        let head_start = self.take_head_start(&block);
        let covered = head_start.as_ref().and_then(|it| it.weight).unwrap_or_default();
        let (had_parts, after) = (head_start.is_some(), block.parent);
        let most_bytes = self.checkpoints.most_backlog_bytes;
        let work = move || {
            parent.ledger().store().wait_for_room(most_bytes);
            execute(&parent, &beginnings, head_start, &block, batches)
        };
        let left = weight.saturating_sub(covered);
        around.run_block(
            JobKind::Execute,
            left,
            work,
            move |chain, around, (stage, is_streamed), took| {
                around.counters.streamed_blocks += u64::from(is_streamed);
                around.counters.rerun_blocks += u64::from(had_parts && !is_streamed);
                // Parts that were run in vain must not let a stranger lower the capacity.
                let took = if is_streamed { took.after_parts(chain.parts_ms(after)) } else { took };
                chain.executed(around, hash, stage, weight, took);
            },
        );
    }

    fn executed(
        &mut self,
        around: &Around<'_>,
        hash: BlockHash,
        stage: Stage,
        weight: Units,
        took: Took,
    ) {
        self.execution.room.executed(around.io.params, took.ms);
        let Some(candidate) = self.tree.get_mut(hash) else { return };
        if let Stage::Invalid(reason) = stage {
            let Block { round, producer, .. } = *candidate.block;
            tracing::warn!(%round, %producer, reason, "a block is invalid");
        } else {
            self.capacities.note_run(around.io.params, weight, took);
        }
        if matches!(candidate.stage, Stage::Executing(_)) {
            candidate.stage = stage;
        }
    }

    /// The state after a block, if it is in memory. An old one of the chain is recomputed first.
    pub(super) fn state_after(
        &mut self,
        around: &mut Around<'_>,
        hash: BlockHash,
    ) -> Option<State> {
        if let Some(candidate) = self.tree.get(hash) {
            return Some(candidate.executed()?.state.clone());
        }
        let height = self.tree.trunk.find(hash)?.block.height;
        if let Some(state) = self.tree.trunk.state_at(height) {
            return Some(state.clone());
        }
        let state = self.tree.trunk.state_up_to(height).clone();
        if !self.tree.is_damaged_between(state.height(), height)
            && !std::mem::replace(&mut self.execution.restoring, true)
        {
            let from = self.tree.trunk.at(state.height())?.block;
            let (ledger, log) = (self.ledger.clone(), self.log.clone());
            let work = move || restore(&ledger, &log, state, from, height);
            around.run(JobKind::Restore, work, move |chain, _, state| {
                chain.tree.restored(state, height);
                chain.execution.restoring = false;
            });
        }
        None
    }
}

/// Stops the node if it disagrees with a majority about a block.
fn check_certified(candidate: &Candidate) -> Result<(), Halt> {
    match (&candidate.stage, &candidate.certificate) {
        (&Stage::Invalid(reason), _) if candidate.certified => {
            Err(Halt::CertifiedInvalid { height: candidate.block.height, reason })
        }
        (Stage::Executed(Executed { state, .. }), Some(certificate)) => {
            agree(BlockRef { state_root: state.root(), ..certificate.block }, certificate.block)
        }
        _ => Ok(()),
    }
}
