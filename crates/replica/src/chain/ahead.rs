//! Running ahead of the slot: the part of the next block that its parent's state alone decides.
//!
//! The ledger counts every call as the slowest possible, so honest calls leave the machine idle.
//! While calls wait or a step is unfinished, and there is time, a node therefore runs *extensions*, one job each. A leader
//! names those that it had finished in good time. The others have run a little further, so they
//! mostly have them too. A block that names more is worked on one extension at a time, between
//! the jobs of other blocks, so a leader who names too many loses only its own round.

use std::sync::{Arc, OnceLock};

use marrowgate_ledger::{Begun, State};
use marrowgate_types::{BlockHash, BlockRef, Continuation, MAX_EXTENSIONS, Timestamp};

use super::{Around, Chain};
use crate::tree::Candidate;
use crate::{Halt, JobKind};

/// How long extensions go on, in percent of a slot.
struct Allowance {
    /// From the start of running ahead. It holds however wrong the clock is.
    most: u64,
    /// What must be left before the slot.
    margin: u64,
}

/// A leader names what had ended within this, so a node that is half as fast still votes in time.
const NAMED: Allowance = Allowance { most: 55, margin: 15 };
/// Every node starts a further extension within this.
const RUN: Allowance = Allowance { most: 70, margin: 5 };

/// A child of one parent as it is begun, and after each extension. Jobs fill it in order.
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
}

/// The work on the next block.
pub(super) struct Ahead {
    parent: BlockHash,
    state: State,
    beginnings: Arc<Beginnings>,
    slot_start: Timestamp,
    started_ms: u64,
    /// The extensions of the last job that has ended, unless the first still runs.
    ended: Option<u8>,
    is_running: bool,
    /// The extensions that a block of this node would name.
    named: u8,
}

impl Ahead {
    /// What has been run for the children of `parent`.
    pub(super) fn beginnings(&self, parent: BlockHash) -> Option<Arc<Beginnings>> {
        (self.parent == parent).then(|| self.beginnings.clone())
    }

    fn is_within(&self, allowance: &Allowance, now: Timestamp, uptime_ms: u64) -> bool {
        let slot_ms = self.state.params().block_time_ms;
        100 * (uptime_ms - self.started_ms) <= allowance.most * slot_ms
            && self.slot_start.ms_since(now).saturating_mul(100) > allowance.margin * slot_ms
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
        if !self.tree.candidates().any(awake_child)
            && self.begun_after(around, parent, false).is_some()
            && let Some(ahead) = self.execution.ahead.as_ref().filter(|it| !it.is_running)
            && let Some(ended) = ahead.ended.filter(|&ended| ended < MAX_EXTENSIONS)
            && ahead.beginnings.get(ended).is_some_and(Begun::is_worth_extending)
            && ahead.is_within(&RUN, around.io.now, around.io.uptime_ms)
        {
            self.run_beginning(around, ended + 1);
        }
    }

    /// The continuations and extensions for a child of `parent`, once the former have been run.
    /// A block that follows a failed one is not `extended`: the others may have been too slow for that.
    pub(crate) fn begun_after(
        &mut self,
        around: &mut Around<'_>,
        parent: BlockRef,
        extended: bool,
    ) -> Option<(Vec<Continuation>, u8)> {
        if let Some(ahead) = self.execution.ahead.as_ref().filter(|it| it.parent == parent.hash) {
            let extensions = if extended { ahead.named } else { 0 };
            let begun = ahead.ended.and_then(|_| ahead.beginnings.get(extensions))?;
            return Some((begun.continuations().to_vec(), extensions));
        }
        let state = self.state_after(around, parent.hash)?;
        self.execution.ahead = Some(Ahead {
            parent: parent.hash,
            slot_start: state.params().next_slot_start(state.time()),
            state,
            beginnings: Arc::new(Beginnings(Default::default())),
            started_ms: around.io.uptime_ms,
            ended: None,
            is_running: false,
            named: 0,
        });
        self.run_beginning(around, 0);
        None
    }

    fn run_beginning(&mut self, around: &mut Around<'_>, extensions: u8) {
        let Some(ahead) = &mut self.execution.ahead else { return };
        ahead.is_running = true;
        let (state, beginnings) = (ahead.state.clone(), ahead.beginnings.clone());
        let work = move || beginnings.advance(&state, extensions).map(|()| beginnings);
        around.run(JobKind::Begin, work, move |chain, around, beginnings| {
            let is_same = |ahead: &&mut Ahead| Arc::ptr_eq(&ahead.beginnings, &beginnings);
            let Some(ahead) = chain.execution.ahead.as_mut().filter(is_same) else { return };
            (ahead.ended, ahead.is_running) = (Some(extensions), false);
            if ahead.is_within(&NAMED, around.io.now, around.io.uptime_ms) {
                ahead.named = extensions;
            }
        });
    }
}
