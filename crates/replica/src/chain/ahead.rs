//! Running ahead of the slot: the part of the next block that its parent's state alone decides.
//!
//! The ledger counts every instruction as the slowest possible, so honest calls leave the machine idle.
//! While calls wait, a step is unfinished or credits are unfolded, a node therefore runs *extensions*,
//! one job each, as many as the parent has [planned](super::room). A leader names those that it had
//! finished in good time. Without a plan, as before rules 6, each node runs all that it has time for.
//!
//! A node that lacks some runs them between the jobs
//! of other blocks, and soon gives up unless a majority has voted for the block. So a leader who
//! names too many loses its round, and the slot goes to the next.

use std::sync::{Arc, OnceLock};

use marrowgate_ledger::{Begun, Ledger, State};
use marrowgate_types::{
    BlockHash, BlockRef, Continuation, Handover, MAX_EXTENSIONS, Timestamp, Units,
};

use super::room::Room;
use super::{Around, Chain};
use crate::chain::tree::{Candidate, Stage};
use crate::{Halt, JobKind};

/// A leader names the extensions that had ended within this percentage of the *window*, which lasts from
/// the start of running ahead until the slot. So a node that is half as fast still votes in time. After a
/// heavy block the window is short, which leaves the processor to the next block's signatures.
const NAMED: u64 = 50;
/// It also names planned ones, if they have taken at most this percentage of what it expected.
const AS_EXPECTED: u64 = 130;
/// Every node starts a further extension within this.
const RUN: u64 = 90;
/// A leader who is this late names none, since the voters were probably still at work on the parent.
const LATE: u64 = 20;
/// A proposal's missing extensions get a quarter of a slot, and at least this.
const LEAST_PATIENCE_MS: u64 = 250;
/// The weight of transactions that takes as long as an extension may, for each millisecond of a slot.
const EXTENSION_UNITS_PER_MS: u64 = 2_000;

/// How many of the extensions that it has finished in good time a leader names.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Naming {
    All,
    /// A quarter, rounded down. A node that most senders wait for has no time for more.
    Few,
    /// The round before has failed, perhaps because the others were too slow for them.
    None,
}

/// A child of one parent as it is begun, and after each extension. Jobs fill it in order.
#[derive(Default)]
pub(super) struct Beginnings([OnceLock<Begun>; MAX_EXTENSIONS as usize + 1]);

impl Beginnings {
    /// Does the next job towards this many extensions, unless they are there.
    pub(super) fn advance(&self, parent: &State, extensions: u8) -> Result<(), Halt> {
        let done = self.0.iter().map_while(OnceLock::get);
        let (count, last) = (done.clone().count(), done.last());
        if count <= usize::from(extensions) {
            let next = last.map_or_else(|| parent.ledger().begin_block(parent), Begun::extended)?;
            self.0[count].get_or_init(|| next);
        }
        Ok(())
    }

    pub(super) fn get(&self, extensions: u8) -> Option<&Begun> {
        self.0[usize::from(extensions)].get()
    }

    /// Starts [`Self::advance`] as a job.
    fn start(
        self: Arc<Self>,
        around: &mut Around<'_>,
        parent: State,
        extensions: u8,
        then: impl FnOnce(&mut Chain, &mut Around<'_>, Arc<Self>) + Send + 'static,
    ) {
        let extends = self.0.iter().map_while(OnceLock::get).last().is_some_and(Begun::can_extend);
        let weight = u64::from(extends) * EXTENSION_UNITS_PER_MS * parent.params().block_time_ms;
        let (is_first, began_ms) = (self.get(0).is_none(), around.io.uptime_ms);
        let work = move || self.advance(&parent, extensions).map(|()| self);
        around.run_block(
            JobKind::Begin,
            Units(weight),
            work,
            move |chain, around, beginnings, _| {
                let (room, took_ms) = (&mut chain.execution.room, around.io.uptime_ms - began_ms);
                if is_first {
                    room.began(around.io.params, took_ms);
                } else if extends {
                    room.extended(around.io.params, took_ms);
                }
                then(chain, around, beginnings);
            },
        );
    }
}

/// A block that names extensions which this node had not run.
pub(super) struct Lagging {
    beginnings: Arc<Beginnings>,
    since_ms: u64,
}

/// The work on the next block.
pub(super) struct Ahead {
    parent: BlockHash,
    state: State,
    beginnings: Arc<Beginnings>,
    slot_start: Timestamp,
    started_ms: u64,
    /// It is at most a slot, however wrong the clock is.
    window_ms: u64,
    /// The extensions of the last job that has ended, unless the first still runs.
    ended: Option<u8>,
    is_running: bool,
    /// What the last job took.
    last_job_ms: u64,
    /// The extensions that a block of this node would name.
    named: u8,
    /// The extensions that the parent has planned.
    planned: Option<u8>,
    /// What this node's jobs had lately taken when it started.
    expected: Room,
}

impl Ahead {
    /// A child of `parent` with so many `extensions`, if that has been run, and the start of its slot.
    pub(super) fn begun(&self, parent: BlockHash, extensions: u8) -> Option<(&Begun, Timestamp)> {
        let has_ended = self.parent == parent && self.ended >= Some(extensions);
        Some((has_ended.then(|| self.beginnings.get(extensions))??, self.slot_start))
    }

    /// The start of the slot, if all that is to be run ahead on `parent` has ended.
    pub(super) fn rests_until(&self, parent: BlockHash) -> Option<Timestamp> {
        (self.parent == parent && !self.is_running).then_some(self.slot_start)
    }

    /// Whether the others will probably have the `extensions` that this node has just finished.
    fn is_in_good_time(&self, extensions: u8, uptime_ms: u64) -> bool {
        let expected_ms = self.expected.ahead_ms(self.state.params(), extensions);
        let is_as_planned = self.planned.is_some()
            && 100 * (uptime_ms - self.started_ms) <= AS_EXPECTED * expected_ms;
        self.is_within(if is_as_planned { RUN } else { NAMED }, uptime_ms)
    }

    fn is_within(&self, percent: u64, uptime_ms: u64) -> bool {
        100 * (uptime_ms - self.started_ms) < percent * self.window_ms
    }
}

impl Chain {
    /// Whether the continuations of the next block have yet to end.
    pub(crate) fn is_running_ahead(&self) -> bool {
        self.execution.ahead.as_ref().is_some_and(|ahead| ahead.ended.is_none())
    }

    /// Works on a child of `parent`, which will probably come next.
    pub(crate) fn run_ahead(&mut self, around: &mut Around<'_>, parent: BlockRef) {
        let awake_child =
            |(_, it): (_, &Candidate)| it.block.parent == parent.hash && !it.is_dormant();
        let named = self.execution.stream.as_ref().and_then(|it| it.extensions_after(parent.hash));
        if !self.tree.candidates().any(awake_child)
            && self.begun_after(around, parent, Naming::None, 0).is_some()
            && let Some(ahead) = self.execution.ahead.as_ref().filter(|it| !it.is_running)
            && let Some(ended) = ahead.ended.filter(|&ended| ended < ahead.planned.unwrap_or(MAX_EXTENSIONS))
            && named.is_none_or(|named| ended < named)
            && ahead.beginnings.get(ended).is_some_and(Begun::should_extend)
            && ahead.is_within(RUN, around.io.uptime_ms)
            // One that ran into the slot would hold up the block's own transactions.
            && (ended == 0 || ahead.last_job_ms < ahead.slot_start.ms_since(around.io.now))
        {
            self.run_beginning(around, ended + 1);
        }
    }

    /// The continuations and at `most` so many extensions for a child of `parent`, once the former have been run.
    pub(crate) fn begun_after(
        &mut self,
        around: &mut Around<'_>,
        parent: BlockRef,
        naming: Naming,
        most: u8,
    ) -> Option<(Vec<Continuation>, u8)> {
        if let Some(ahead) = self.execution.ahead.as_ref().filter(|it| it.parent == parent.hash) {
            let late_ms = around.io.now.ms_since(ahead.slot_start);
            let is_late = 100 * late_ms > LATE * ahead.state.params().block_time_ms;
            let extensions = match naming {
                Naming::All if !is_late => ahead.named,
                Naming::Few if !is_late => ahead.named / 4,
                _ => 0,
            };
            let extensions = extensions.min(most);
            let begun = ahead.ended.and_then(|_| ahead.beginnings.get(extensions))?;
            return Some((begun.continuations().to_vec(), extensions));
        }
        let state = self.state_after(around, parent.hash)?;
        let slot_start = state.next_slot_start();
        self.execution.ahead = Some(Ahead {
            parent: parent.hash,
            slot_start,
            window_ms: slot_start.ms_since(around.io.now).min(state.params().block_time_ms),
            state,
            beginnings: Arc::default(),
            started_ms: around.io.uptime_ms,
            ended: None,
            is_running: false,
            last_job_ms: 0,
            named: 0,
            planned: self.execution.last_plan.filter(|it| it.0 == parent.hash).map(|it| it.1),
            expected: self.execution.room,
        });
        self.run_beginning(around, 0);
        None
    }

    /// The continuations for a child of `parent` that carries `handover`, if that records a loss. It is run on the
    /// spot, since this happens once for a restart. A fault stops the node when it executes its own block.
    pub(crate) fn steps_after_loss(
        &self,
        parent: BlockRef,
        handover: Option<&Handover>,
    ) -> Option<Vec<Continuation>> {
        let state = &self.execution.ahead.as_ref().filter(|it| it.parent == parent.hash)?.state;
        Ledger::loss_in(state.epoch().rules, handover)?;
        let begun = state.ledger().begin_with(state.epoch().rules, state, handover).ok()?;
        Some(begun.continuations().to_vec())
    }

    /// What has been run for a candidate's parent, once that has the extensions which it names.
    /// Until then this works towards them, and the candidate counts as being executed.
    pub(super) fn beginnings_for(
        &mut self,
        around: &mut Around<'_>,
        hash: BlockHash,
        parent: &State,
    ) -> Option<Arc<Beginnings>> {
        let (tree, lagging) = (&mut self.tree, &mut self.execution.lagging);
        lagging.retain(|&hash, _| tree.get(hash).is_some_and(|it| it.batches().is_some()));
        let candidate = tree.get_mut(hash)?;
        let Lagging { beginnings, since_ms } = lagging.remove(&hash).unwrap_or_else(|| {
            let ahead = self.execution.ahead.as_ref();
            let ahead = ahead.filter(|ahead| ahead.parent == candidate.block.parent);
            let beginnings = ahead.map(|ahead| ahead.beginnings.clone()).unwrap_or_default();
            Lagging { beginnings, since_ms: around.io.uptime_ms }
        });
        let extensions = candidate.block.extensions;
        if extensions == 0 || beginnings.get(extensions).is_some() {
            return Some(beginnings);
        }
        let patience_ms = LEAST_PATIENCE_MS.max(parent.params().block_time_ms / 4);
        if !candidate.certified && around.io.uptime_ms - since_ms >= patience_ms {
            let (round, producer) = (candidate.block.round, candidate.block.producer);
            tracing::info!(%round, %producer, extensions, "a proposal names more than there is time for");
            // A certificate would wake it.
            candidate.stage = Stage::Dormant;
            return None;
        }
        candidate.stage = Stage::Executing(candidate.batches()?.to_vec());
        lagging.insert(hash, Lagging { beginnings: beginnings.clone(), since_ms });
        beginnings.start(around, parent.clone(), extensions, move |chain, _, _| {
            if let Some(candidate) = chain.tree.get_mut(hash)
                && let Stage::Executing(batches) = &mut candidate.stage
            {
                candidate.stage = Stage::Gathered(std::mem::take(batches));
            }
        });
        None
    }

    fn run_beginning(&mut self, around: &mut Around<'_>, extensions: u8) {
        let Some(ahead) = &mut self.execution.ahead else { return };
        ahead.is_running = true;
        let (state, began_ms) = (ahead.state.clone(), around.io.uptime_ms);
        ahead.beginnings.clone().start(
            around,
            state,
            extensions,
            move |chain, around, beginnings| {
                let is_same = |ahead: &&mut Ahead| Arc::ptr_eq(&ahead.beginnings, &beginnings);
                let Some(ahead) = chain.execution.ahead.as_mut().filter(is_same) else { return };
                (ahead.ended, ahead.is_running) = (Some(extensions), false);
                ahead.last_job_ms = around.io.uptime_ms - began_ms;
                if ahead.is_in_good_time(extensions, around.io.uptime_ms) {
                    ahead.named = extensions;
                }
            },
        );
    }
}
