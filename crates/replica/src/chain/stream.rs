//! Running a block's transactions before it is proposed.
//!
//! Through the slot, the next leader names its block's first batches in a few shrinking *parts*. Every node
//! runs them on top of its [work ahead](super::ahead), so only the last few are left when the proposal comes.
//!
//! Parts are hints, and no vote rests on them. Their result is used only for a block that begins with the
//! same batches, and only if the ledger finds that it is that of the block in one piece. A node runs at most one
//! stream of a block's weight on each parent. So a wrong one costs an ordinary run of the block.

use std::sync::Arc;

use marrowgate_ledger::{Begun, Outcome, Parts, State};
use marrowgate_types::{
    BatchHash, Block, BlockHash, BlockRef, Continuation, Round, Rules, Timestamp, Units,
};
use marrowgate_wire::{Part, ShortName};
use parking_lot::Mutex;

use super::{Around, Chain};
use crate::io::Io;
use crate::limits::{MAX_BLOCK_BATCHES, batch_weight};
use crate::{Halt, HeldBatch, JobKind};

/// When a leader names a part, in percent of the slot. Each comes just after the authors have sealed, and
/// leaves time to run what it names.
const CUTS_PERCENT: [u64; 4] = [55, 70, 85, 95];
/// Each part writes the trees once more. So a later one must weigh one part in this many of those before it.
const LEAST_PART: u64 = 32;
/// A part may take two jobs, since some of its batches may be late.
const MAX_JOBS: usize = 2 * CUTS_PERCENT.len();

/// What the jobs have run, which they hand on in the order of their queue.
type Shared = Arc<Mutex<Option<Parts>>>;

/// The parts of the next block.
pub(super) struct Stream {
    round: Round,
    parent: BlockHash,
    extensions: u8,
    named: Vec<ShortName>,
    /// How many parts have named those.
    parts: usize,
    /// Those that jobs have been given, their weight, and the time that the block was assumed to have.
    started: Vec<BatchHash>,
    weight: Units,
    time: Timestamp,
    jobs: usize,
    is_running: bool,
    took_ms: u64,
    /// It is taken when a child of the parent is run.
    shared: Option<Shared>,
}

/// What was run ahead of a block.
pub(super) struct HeadStart {
    shared: Shared,
    /// The weight that it covers, if the block begins as was named.
    pub(super) weight: Option<Units>,
}

impl HeadStart {
    /// Runs the rest of a valid block, unless it has to be run in one piece.
    pub(super) fn finish(self, batches: &[HeldBatch]) -> Result<Option<(State, Outcome)>, Halt> {
        let Some(parts) = self.shared.lock().take().filter(|_| self.weight.is_some()) else {
            return Ok(None);
        };
        Ok(parts.finish(batches.iter().flat_map(|it| it.transactions()))?)
    }
}

/// What a leader has named of its block.
pub(crate) struct Named {
    /// The steps differ with the extensions.
    pub(crate) continuations: Vec<Continuation>,
    pub(crate) extensions: u8,
    pub(crate) time: Timestamp,
    pub(crate) batches: Vec<BatchHash>,
}

impl Stream {
    pub(super) fn extensions_after(&self, parent: BlockHash) -> Option<u8> {
        (self.parent == parent).then_some(self.extensions)
    }

    /// The batches for the next job, once at least half of those that wait are here.
    fn next_batches(&self, around: &Around<'_>) -> Option<(Vec<HeldBatch>, Units)> {
        let waiting = &self.named[self.started.len()..];
        let held = Vec::from_iter(waiting.iter().map_while(|&name| around.batches.find(name)));
        let weight = held.iter().map(|it| it.weight(around.io.params)).sum();
        let fits = self.weight + weight <= around.io.params.ordinary_units;
        (fits && !held.is_empty() && 2 * held.len() >= waiting.len()).then_some((held, weight))
    }
}

fn run(
    shared: &Shared,
    first: Option<(Begun, Timestamp)>,
    batches: &[HeldBatch],
) -> Result<(), Halt> {
    let mut parts = shared.lock();
    if let Some((begun, time)) = first {
        *parts = begun.in_parts(time)?;
    }
    let transactions = batches.iter().flat_map(|it| it.transactions());
    Ok(parts.as_mut().map_or(Ok(()), |parts| parts.add(transactions))?)
}

impl Chain {
    /// Takes a part of the block that this node expects next, and says whether it is of use.
    pub(crate) fn hear_part(&mut self, part: &Part) -> bool {
        let &Part { round, parent, extensions, first, ref batches } = part;
        let is_superseded = |it: &Stream| {
            it.parent != parent || it.round < round && it.jobs == 0 && it.shared.is_some()
        };
        if first == 0 && self.execution.stream.as_ref().is_none_or(is_superseded) {
            let (named, parts, started, weight, jobs, is_running, took_ms) = Default::default();
            self.execution.stream = Some(Stream {
                round,
                parent,
                extensions,
                named,
                parts,
                started,
                weight,
                time: Timestamp::ZERO,
                jobs,
                is_running,
                took_ms,
                shared: Some(Shared::default()),
            });
        }
        let Some(stream) = &mut self.execution.stream else { return false };
        let is_next = (stream.round, stream.parent, stream.named.len())
            == (round, parent, first.into())
            && stream.parts < CUTS_PERCENT.len()
            && stream.named.len() + batches.len() <= MAX_BLOCK_BATCHES;
        if is_next {
            stream.named.extend(batches);
            stream.parts += 1;
        }
        is_next
    }

    /// Starts a job for what has been named, if the work ahead has come far enough.
    pub(crate) fn run_parts(&mut self, around: &mut Around<'_>) -> Option<()> {
        let stream =
            self.execution.stream.as_mut().filter(|it| !it.is_running && it.jobs < MAX_JOBS)?;
        let ahead = self.execution.ahead.as_ref()?;
        let (begun, time) = ahead.begun(stream.parent, stream.extensions)?;
        let shared = stream.shared.clone()?;
        let (batches, weight) = stream.next_batches(around)?;
        let first = (stream.jobs == 0).then(|| (begun.clone(), time));
        stream.started.extend(batches.iter().map(|it| it.hash()));
        (stream.weight, stream.time) = (stream.weight + weight, time);
        (stream.jobs, stream.is_running) = (stream.jobs + 1, true);
        let (store, most_bytes) =
            (self.ledger.store().clone(), self.checkpoints.most_backlog_bytes);
        let work = move || {
            store.wait_for_room(most_bytes);
            run(&shared, first, &batches)
        };
        let parent = stream.parent;
        around.run_block(JobKind::Part, weight, work, move |chain, _, (), took| {
            if let Some(stream) = chain.execution.stream.as_mut().filter(|it| it.parent == parent) {
                (stream.is_running, stream.took_ms) = (false, stream.took_ms + took.ms);
            }
        });
        Some(())
    }

    /// Ends the stream on the parent of a `block` that is about to be run.
    pub(super) fn take_head_start(&mut self, block: &Block) -> Option<HeadStart> {
        let stream = self.execution.stream.as_mut().filter(|it| it.parent == block.parent)?;
        let shared = stream.shared.take().filter(|_| stream.jobs > 0)?;
        let is_as_named = (block.extensions, block.time) == (stream.extensions, stream.time)
            && block.handover.is_none()
            && block.batches.starts_with(&stream.started);
        Some(HeadStart { shared, weight: is_as_named.then_some(stream.weight) })
    }

    /// The time that the parts on `parent` took.
    pub(super) fn parts_ms(&self, parent: BlockHash) -> u64 {
        let stream = self.execution.stream.as_ref().filter(|it| it.parent == parent);
        stream.map_or(0, |it| it.took_ms)
    }

    /// What this leader has named of its block in `round`.
    pub(crate) fn named(
        &self,
        around: &Around<'_>,
        round: Round,
        parent: BlockRef,
    ) -> Option<Named> {
        let stream = self.execution.stream.as_ref();
        let stream = stream.filter(|it| (it.round, it.parent) == (round, parent.hash))?;
        let held = stream.named.iter().filter_map(|&name| around.batches.find(name));
        let (begun, time) = self.execution.ahead.as_ref()?.begun(parent.hash, stream.extensions)?;
        Some(Named {
            continuations: begun.continuations().to_vec(),
            extensions: stream.extensions,
            time,
            batches: held.map(|it| it.hash()).collect(),
        })
    }

    /// If it is time for the leader of `round` to name a part, the least weight that is worth one.
    pub(crate) fn part_due(
        &mut self,
        io: &mut Io<'_>,
        round: Round,
        parent: BlockRef,
    ) -> Option<Units> {
        let stream = self.execution.stream.as_ref().filter(|it| it.parent == parent.hash);
        if stream.is_some_and(|it| it.round != round && it.jobs > 0)
            || self.tree.epoch_after(&parent)?.rules < Rules::SIXTH
        {
            return None;
        }
        let slot_start = self.execution.ahead.as_ref()?.rests_until(parent.hash)?;
        let cuts = CUTS_PERCENT.map(|it| {
            Timestamp(slot_start.0.saturating_sub(io.params.block_time_ms * (100 - it) / 100))
        });
        let (passed, coming) = cuts.split_at(cuts.partition_point(|&cut| cut <= io.now));
        if let Some(next) = coming.first() {
            io.reached(io.uptime_ms + next.ms_since(io.now));
        }
        let cut = *passed.last().filter(|_| io.now < slot_start)?;
        let least = stream.map_or(batch_weight(io.params), |it| Units(it.weight.0 / LEAST_PART));
        (self.execution.last_cut.replace(cut) != Some(cut)).then_some(least)
    }
}
