//! A producer's last way to a segment that has no seal: from one peer, whose word counts for nothing.
//!
//! The peer may be a follower that kept a backup, or the one producer that deleted nothing under disk
//! format 1. First the segment is *traced*: its headers lead down by their hashes from a block that this
//! node knows. Then the chain is [run again](super::rerun) through it, which gives the roots and the
//! outcomes. So the table is this producer's own, and it can sign it. The oldest segment comes first.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use marrowgate_store::packing::{packed_len, unpack};
use marrowgate_types::{Block, BlockHash, Height};

use super::build::Draft;
use super::download::{Download, Progress};
use super::rerun::{Reach, Runner, excuse};
use super::shelf::Item;
use super::store::Lookup;
use super::talk::Supply;
use super::{Archive, run};
use crate::io::Io;
use crate::peers::{Link, Peers};
use crate::{JobKind, Peer, Place, Status};

/// The wait after a failure doubles from the first to the longest.
const RETRY_MS: u64 = 2_000;
const LONGEST_RETRY_MS: u64 = 600_000;
/// The most peers that are passed over at once.
const MOST_LET_DOWN: usize = 64;

#[derive(Default)]
enum Step {
    #[default]
    Idle,
    /// A job will say what is next.
    Busy,
    Tracing(u64, Download),
    /// The next block is to be asked for, once the rerun has reached its parent.
    Traced(Trace),
    Fetching(Trace, Download),
    Failed,
}

/// A segment's hashes, and who has its blocks.
struct Trace {
    segment: u64,
    source: Peer,
    hashes: Vec<BlockHash>,
}

pub(super) struct Salvage {
    /// The segments below this are salvaged, if they lack a table.
    below: u64,
    /// The hash of the last block of each segment that tracing has reached.
    ends: BTreeMap<u64, BlockHash>,
    step: Step,
    runner: Runner,
    /// The blocks of the oldest segment that have been run. It outlasts a change of source.
    draft: Option<Draft>,
    /// Peers that have lied or stopped giving, and are not asked until all others have been.
    let_down: BTreeSet<Peer>,
    /// The peers that say that their disks have the oldest segment.
    holders: BTreeSet<Peer>,
    failures: u32,
    due_ms: u64,
}

impl Salvage {
    pub(super) fn new() -> Self {
        let runner = Runner::new("salvage-", |archive| &mut archive.salvage.runner);
        let (below, ends, step, draft, let_down, holders, failures, due_ms) = Default::default();
        Self { below, ends, step, runner, draft, let_down, holders, failures, due_ms }
    }

    /// Takes on the segments below `below`.
    pub(super) fn extend(&mut self, below: u64) {
        if below > self.below {
            (self.below, self.failures, self.due_ms) = (below, 0, 0);
        }
    }

    /// Whether a peer has what it seeks, or it is at work and has not failed since it last got a segment.
    /// A failure does not outweigh a peer's word: that disk may have the last copy.
    pub(super) fn is_hopeful(&self) -> bool {
        !self.holders.is_empty() || self.failures == 0 && !matches!(self.step, Step::Idle)
    }

    pub(super) fn take(&mut self, from: Peer, item: Item, supply: &Supply) {
        if let Step::Tracing(_, download) | Step::Fetching(_, download) = &mut self.step {
            download.take(from, item, supply);
        }
    }

    fn pass_over(&mut self, peer: Peer) -> Step {
        tracing::warn!(%peer, "a peer has offered old blocks, and not given the right ones");
        self.let_down.insert(peer);
        if self.let_down.len() < MOST_LET_DOWN { Step::Idle } else { Step::Failed }
    }
}

impl Archive {
    /// Does what is due, and asks `peers` for what it needs.
    pub(super) fn salvage(&mut self, io: &mut Io<'_>, peers: &Peers) {
        self.salvage.extend(self.upkeep.forgone.below());
        self.note_holders(io, peers);
        loop {
            let step = std::mem::take(&mut self.salvage.step);
            let was = std::mem::discriminant(&step);
            self.salvage.step = match step {
                Step::Idle => self.choose(io, peers),
                Step::Busy => Step::Busy,
                Step::Tracing(segment, download) => self.trace(io, segment, download),
                Step::Traced(trace) => self.ask_for_block(io, trace),
                Step::Fetching(trace, download) => self.fetch_block(io, trace, download),
                Step::Failed => self.rest(io),
            };
            if std::mem::discriminant(&self.salvage.step) == was {
                return;
            }
        }
    }

    /// A new holder ends a long wait.
    fn note_holders(&mut self, io: &Io<'_>, peers: &Peers) {
        let holders = self.oldest_to_salvage().map(|oldest| {
            let (first, last) = self.store.shelf.heights_of(oldest).into_inner();
            let holds = |it: &Status| it.first_held.0 <= first && last <= it.confirmed.0;
            peers.matching(|peer, link| may_give(peer, link) && holds(&link.status))
        });
        let (holders, salvage) =
            (BTreeSet::from_iter(holders.unwrap_or_default()), &mut self.salvage);
        if !holders.is_subset(&salvage.holders) {
            (salvage.failures, salvage.due_ms) = (0, salvage.due_ms.min(io.uptime_ms + RETRY_MS));
        }
        salvage.holders = holders;
    }

    fn lacks_table(&self, segment: u64) -> bool {
        self.upkeep.is_unfilled(segment) && self.store.shelf.stage(segment).is_none()
    }

    fn oldest_to_salvage(&self) -> Option<u64> {
        let unfilled = || self.upkeep.unfilled_below(self.salvage.below);
        self.upkeep.lent.or_else(|| unfilled().find(|&it| self.lacks_table(it)))
    }

    /// Begins to trace the oldest segment, or the next on the way down to it.
    fn choose(&mut self, io: &mut Io<'_>, peers: &Peers) -> Step {
        if !io.reached(self.salvage.due_ms) {
            return Step::Idle;
        }
        let Some(oldest) = self.oldest_to_salvage() else {
            self.salvage.ends.clear();
            self.salvage.runner.end(io, &self.store);
            return Step::Idle;
        };
        let is_within_reach =
            |it: &u64| self.salvage.ends.contains_key(it) || !self.lacks_table(it + 1);
        let segment = (oldest..).find(is_within_reach).expect("only final segments are unfilled");
        if self.salvage.ends.contains_key(&segment) {
            let mut peers = peers.matching(may_give);
            peers.retain(|peer| !self.salvage.let_down.contains(peer));
            let is_whole = |bytes: &[u8]| borsh::from_slice::<Vec<Block>>(bytes).is_ok();
            let item = Item::headers(&self.store.shelf, segment);
            return Step::Tracing(segment, Download::new(item, peers, is_whole));
        }
        let store = self.store.clone();
        let work = move || Ok(store.hash(Height(*store.shelf.heights_of(segment).end()))?);
        run(io, JobKind::Archive, work, move |archive, end| {
            archive.salvage.step = match end {
                Lookup::Found(end) => {
                    archive.salvage.ends.insert(segment, end);
                    Step::Idle
                }
                Lookup::Elsewhere(needs) => {
                    archive.recall(needs, archive.now_ms);
                    Step::Failed
                }
            };
        });
        Step::Busy
    }

    fn trace(&mut self, io: &mut Io<'_>, segment: u64, mut download: Download) -> Step {
        let (source, bytes) = match download.pass(io) {
            Progress::Waiting => return Step::Tracing(segment, download),
            Progress::Failed(None) => return Step::Failed,
            Progress::Failed(Some(source)) => return self.salvage.pass_over(source),
            Progress::Whole(source, bytes) => (source, bytes),
        };
        let (end, count) = (self.salvage.ends[&segment], self.store.shelf.segment_blocks);
        let work = move || Ok(hashes_down_from(end, count, &bytes));
        run(io, JobKind::Archive, work, move |archive, traced| {
            let is_oldest = archive.oldest_to_salvage() == Some(segment);
            let salvage = &mut archive.salvage;
            salvage.step = match traced {
                None => salvage.pass_over(source),
                Some((_, hashes)) if is_oldest => Step::Traced(Trace { segment, source, hashes }),
                Some((parent, _)) => {
                    salvage.ends.extend(segment.checked_sub(1).map(|earlier| (earlier, parent)));
                    Step::Idle
                }
            };
        });
        Step::Busy
    }

    fn ask_for_block(&mut self, io: &mut Io<'_>, trace: Trace) -> Step {
        let (segment, shelf) = (trace.segment, &self.store.shelf);
        if self.upkeep.lent.is_none() && !self.lacks_table(segment) {
            return Step::Idle;
        }
        let index = self.salvage.draft.as_ref().map_or(0, Draft::blocks) as u64;
        let parent = Height(shelf.heights_of(segment).start() + index - 1);
        match self.salvage.runner.reach(io, &self.store, &mut self.gatherer, parent) {
            Reach::There if self.upkeep.lend(segment) => {
                let item = Item { segment, block: Some(index as u32), stripe: Some(0) };
                let download =
                    Download::new(item, vec![trace.source], |it| packed_len(it).is_some());
                Step::Fetching(trace, download)
            }
            Reach::There | Reach::OnItsWay => Step::Traced(trace),
            Reach::Barred | Reach::Failed => Step::Failed,
        }
    }

    fn fetch_block(&mut self, io: &mut Io<'_>, trace: Trace, mut download: Download) -> Step {
        let bytes = match download.pass(io) {
            Progress::Waiting => return Step::Fetching(trace, download),
            Progress::Failed(_) => return self.salvage.pass_over(trace.source),
            Progress::Whole(_, bytes) => bytes,
        };
        let (store, segment) = (self.store.clone(), trace.segment);
        let (mut rerun, draft) = (self.salvage.runner.lend(), self.salvage.draft.take());
        let hash = trace.hashes[draft.as_ref().map_or(0, Draft::blocks)];
        let work = move || {
            let shelf = &store.shelf;
            if !store.has_room_to_salvage() {
                tracing::warn!(
                    "the disk has too little room for old blocks that only one peer has: make room, \
                     and keep that peer's disk until then"
                );
                return Ok((None, draft, false));
            }
            let Some(given) =
                unpack(shelf.chain, &bytes).ok().filter(|it| it.reference.hash == hash)
            else {
                return Ok((Some(rerun), draft, false));
            };
            let Some(proved) = excuse(rerun.run(&store, given.block, given.batches)) else {
                return Ok((None, draft, false));
            };
            let mut draft = draft.map_or_else(|| Draft::begin(shelf, segment, true), Ok)?;
            draft.extend(shelf, &store.pack(&proved))?;
            draft.end_block(&proved.block);
            if (draft.blocks() as u64) < shelf.segment_blocks {
                return Ok((Some(rerun), Some(draft), true));
            }
            draft.finish(shelf)?;
            Ok((Some(rerun), None, true))
        };
        run(io, JobKind::Archive, work, move |archive, (rerun, draft, is_added)| {
            let is_finished = is_added && draft.is_none();
            let salvage = &mut archive.salvage;
            salvage.step = match () {
                () if rerun.is_none() => Step::Failed,
                () if !is_added => salvage.pass_over(trace.source),
                () if is_finished => Step::Idle,
                () => Step::Traced(trace),
            };
            salvage.draft = draft;
            salvage.runner.give_back(rerun);
            if is_finished {
                tracing::info!(segment, "got a segment from one peer, and proved it by running it");
                (salvage.failures, archive.upkeep.lent) = (0, None);
                archive.wrote(segment);
            }
        });
        Step::Busy
    }

    /// Gives the segment back to the other ways, and waits before it tries again.
    fn rest(&mut self, io: &mut Io<'_>) -> Step {
        let Salvage { draft, let_down, holders, failures, due_ms, .. } = &mut self.salvage;
        if let Some(peer) = holders.first() {
            tracing::warn!(%peer, "a peer has old blocks that could not be salvaged yet: keep its disk");
        }
        *due_ms = io.uptime_ms + (RETRY_MS << (*failures).min(16)).min(LONGEST_RETRY_MS);
        *failures += 1;
        let_down.clear();
        let (draft, shelf) = (draft.take(), self.store.shelf.clone());
        if self.upkeep.lent.take().is_some() {
            let work = move || Ok(draft.map_or(Ok(()), |it| it.discard(&shelf))?);
            run(io, JobKind::Archive, work, |_, ()| {});
        }
        Step::Idle
    }
}

fn may_give(peer: Peer, link: &Link) -> bool {
    peer.producer().is_some() || link.gives != Place::None
}

/// The parent and the hashes of the headers in `bytes`, if they are the `count` that end in `end`.
fn hashes_down_from(
    end: BlockHash,
    count: u64,
    bytes: &[u8],
) -> Option<(BlockHash, Vec<BlockHash>)> {
    let headers: Vec<Arc<Block>> = borsh::from_slice(bytes).ok()?;
    let hashes: Vec<_> = headers.iter().map(|block| block.hash()).collect();
    let named = headers.iter().skip(1).map(|block| block.parent).chain([end]);
    let is_chain = hashes.len() as u64 == count && named.eq(hashes.iter().copied());
    is_chain.then(|| (headers[0].parent, hashes))
}
