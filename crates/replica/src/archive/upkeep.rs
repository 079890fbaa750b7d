//! Coming to hold this node's share of every final segment, and keeping it sound.
//!
//! A segment that lacks something is first tried from the log. What the log cannot give is filled in
//! from peers, the newest first, and tried again less and less often. The two run beside each other,
//! so a long past to fetch never holds up the sealing of new blocks. Where there is no seal to fill
//! from, a producer patches the segment together after a survey, and the sealed ones before such a hole
//! do not wait for it.

use std::collections::{BTreeMap, BTreeSet};

use marrowgate_types::Height;

use super::build::{Draft, Fill, scrub, table_from_whole};
use super::files::Part;
use super::forgone::Forgone;
use super::gather::{Gatherer, MOST_STRIPES};
use super::rebuild::Rebuild;
use super::shelf::Need;
use super::store::BlockStore;
use super::survey::{Patch, Survey};
use super::{Archive, run};
use crate::io::Io;
use crate::{JobKind, LogError, Peer};

/// How long a fill waits for a seal, and for a stripe.
const SEAL_PATIENCE_MS: u64 = 3_000;
const STRIPE_PATIENCE_MS: u64 = 60_000;
/// The wait before a failed fill is tried again doubles from the first to the longest.
const RETRY_MS: u64 = 500;
const LONGEST_RETRY_MS: u64 = 600_000;
/// After so many tries without a seal, a producer asks who has which blocks.
const SEAL_FAILURES: u32 = 1;
/// Scrubbing reads one segment in so many slots at most, and at this rate. A year's pieces of 60
/// producers then take about two weeks.
const SCRUB_SLOTS: u64 = 2;
const SCRUB_BYTES_PER_S: u64 = 2 << 20;

#[derive(Default)]
struct Retry {
    due_ms: u64,
    failures: u32,
    /// What a survey has found for the next try.
    patch: Option<Patch>,
}

/// A way to a segment's files.
enum Way {
    Fill(Fill),
    Patch(Patch),
}

impl Way {
    /// Unless this step is the last, it gives itself back, with what it needs next.
    fn step(mut self, store: &BlockStore) -> Result<Option<(Self, Vec<Need>)>, LogError> {
        let needs = match &mut self {
            Self::Fill(fill) => fill.step(&store.shelf)?,
            Self::Patch(patch) => patch.step(store)?,
        };
        Ok(needs.map(|needs| (self, needs)))
    }

    fn abandon(self, store: &BlockStore) -> Result<(), LogError> {
        match self {
            Self::Fill(fill) => fill.abandon(&store.shelf),
            Self::Patch(patch) => patch.abandon(store),
        }
    }
}

struct Growing {
    segment: u64,
    /// Absent while a job has it.
    draft: Option<Draft>,
    added: Height,
}

struct Filling {
    segment: u64,
    /// Absent while a job has it.
    waiting: Option<(Way, Vec<Need>)>,
    progress_ms: u64,
    /// Without room it asks for no stripe, and so fails in time.
    has_room: bool,
}

impl Filling {
    /// Whether it has written nothing, and no job has it.
    fn awaits_seal(&self) -> bool {
        let seal = Need::seal(self.segment);
        matches!(&self.waiting, Some((Way::Fill(_), needs)) if needs == &[seal])
    }
}

#[derive(Default)]
pub(super) struct Upkeep {
    /// The segments below this are final, and have been looked at.
    frontier: u64,
    untried: BTreeSet<u64>,
    sealing: Option<u64>,
    /// Sealing waits until then for room.
    paused_until_ms: u64,
    growing: Option<Growing>,
    /// The first segment that has not begun to grow.
    ungrown: u64,
    unfilled: BTreeMap<u64, Retry>,
    filling: Option<Filling>,
    /// The segment whose files a [salvage](super::salvage) is writing.
    pub(super) lent: Option<u64>,
    pub(super) survey: Option<Survey>,
    pub(super) rebuild: Rebuild,
    pub(super) forgone: Forgone,
    /// Whether fills go upward from the first sealed segment, since a later one has no seal.
    is_passing_a_hole: bool,
    /// No fill is due before this.
    idle_until_ms: u64,
    next_to_scrub: u64,
    /// Absent while a job scrubs.
    scrub_due_ms: Option<u64>,
}

impl Upkeep {
    /// Scrubbing starts at `segment`, so that a node which often restarts reaches all in time.
    pub(super) fn new(segment: u64, store: &BlockStore) -> Self {
        let (forgone, rebuild) = (Forgone::load(store), Rebuild::load(store));
        Self { next_to_scrub: segment, scrub_due_ms: Some(0), forgone, rebuild, ..Self::default() }
    }

    /// The final segments of which this node lacks some of its share, but for those forgone.
    pub(super) fn lacking(&self) -> usize {
        let under_way = usize::from(self.sealing.is_some());
        (self.untried.len() + self.unfilled.len() + under_way).saturating_sub(self.forgone.count())
    }

    /// Whether the log has been tried for this segment and all before it.
    pub(super) fn has_tried(&self, segment: u64) -> bool {
        segment < self.frontier
            && self.untried.first().into_iter().chain(&self.sealing).all(|&it| it > segment)
    }

    pub(super) fn is_unfilled(&self, segment: u64) -> bool {
        self.unfilled.contains_key(&segment)
    }

    pub(super) fn unfilled_below(&self, below: u64) -> impl Iterator<Item = u64> {
        self.unfilled.range(..below).map(|(&segment, _)| segment)
    }

    /// Leaves a segment to a salvage, unless its files are being written.
    pub(super) fn lend(&mut self, segment: u64) -> bool {
        let is_free = self.sealing != Some(segment)
            && self.filling.as_ref().is_none_or(|it| it.segment != segment || it.awaits_seal());
        if is_free {
            self.filling.take_if(|it| it.segment == segment);
            self.lent = Some(segment);
        }
        is_free
    }

    /// Looks again at every lacking segment, now that more or fewer are forgone.
    pub(super) fn reconsider(&mut self, store: &BlockStore) {
        for &segment in self.untried.iter().chain(self.unfilled.keys()) {
            if self.forgone.review(store, segment) {
                self.rebuild.forget(segment);
            } else {
                self.rebuild.consider(store, segment);
            }
        }
    }

    pub(super) fn seal(&mut self, io: &mut Io<'_>, store: &BlockStore, finalized: Height) {
        let shelf = &store.shelf;
        let frontier = self.frontier.max(shelf.segment_of(finalized.next()));
        let new = std::mem::replace(&mut self.frontier, frontier)..frontier;
        let changed = shelf.take_changed().into_iter().filter(|&segment| segment < frontier);
        for segment in new.chain(changed).filter(|&segment| shelf.lacks_any(segment)) {
            self.untried.insert(segment);
            if !self.forgone.review(store, segment) {
                self.rebuild.consider(store, segment);
            }
        }
        self.grow(io, store, finalized);
        let busy = [
            self.filling.as_ref().map(|it| it.segment),
            self.growing.as_ref().map(|it| it.segment),
            self.lent,
        ];
        while self.sealing.is_none()
            && io.reached(self.paused_until_ms)
            && let Some(&segment) = self.untried.iter().find(|&&it| !busy.contains(&Some(it)))
        {
            self.untried.remove(&segment);
            let is_whole =
                shelf.holds(segment, Part::Whole) && shelf.sound_stage(segment).is_some();
            if is_whole || !shelf.lacks_any(segment) || !store.is_logged(segment) {
                self.fill_if_lacking(store, segment);
                continue;
            }
            self.unfilled.remove(&segment);
            self.sealing = Some(segment);
            let (store, later_ms) = (store.clone(), io.uptime_ms + io.params.block_time_ms);
            let work = move || {
                let has_room = !store.is_too_tight_for(segment);
                if has_room {
                    Draft::begin(&store.shelf, segment, false)?.grow(&store, finalized)?;
                }
                Ok(has_room)
            };
            run(io, JobKind::Archive, work, move |archive, had_room| {
                archive.upkeep.sealing = None;
                if had_room {
                    return archive.wrote(segment);
                }
                archive.upkeep.untried.insert(segment);
                archive.upkeep.paused_until_ms = later_ms;
            });
        }
    }

    /// Codes the open segment's blocks as they become final, while the system still has them in
    /// memory. A segment for which that fails is tried again once it is complete.
    fn grow(&mut self, io: &mut Io<'_>, store: &BlockStore, finalized: Height) {
        let (segment, first) = (self.frontier, *store.shelf.heights_of(self.frontier).start());
        let (segment, draft) = match &mut self.growing {
            Some(Growing { segment, draft, added }) if *added < finalized && draft.is_some() => {
                (*segment, draft.take())
            }
            None if self.ungrown <= segment
                && self.sealing.is_none()
                && self.untried.is_empty()
                && first <= finalized.0
                && store.shelf.lacks_any(segment) =>
            {
                (segment, None)
            }
            _ => return,
        };
        (self.growing, self.ungrown) =
            (Some(Growing { segment, draft: None, added: finalized }), segment + 1);
        let store = store.clone();
        let work = move || {
            let draft = draft.map_or_else(|| Draft::begin(&store.shelf, segment, false), Ok)?;
            Ok(draft.grow(&store, finalized)?)
        };
        run(io, JobKind::Archive, work, move |archive, draft| {
            let has_ended = draft.is_none();
            archive.upkeep.growing =
                (!has_ended).then_some(Growing { segment, draft, added: finalized });
            if has_ended {
                archive.share_if_unshared(segment);
            }
        });
    }

    pub(super) fn fill_if_lacking(&mut self, store: &BlockStore, segment: u64) {
        self.rebuild.review(store, segment);
        self.forgone.review(store, segment);
        if store.shelf.lacks_any(segment) {
            self.unfilled.entry(segment).or_default();
            self.idle_until_ms = 0;
        } else {
            self.unfilled.remove(&segment);
        }
    }

    pub(super) fn patch(&mut self, segment: u64, patch: Patch) {
        if let Some(retry) = self.unfilled.get_mut(&segment) {
            (retry.patch, retry.due_ms, self.idle_until_ms) = (Some(patch), 0, 0);
            self.is_passing_a_hole = false;
        }
    }

    pub(super) fn fill(
        &mut self,
        io: &mut Io<'_>,
        store: &BlockStore,
        gatherer: &mut Gatherer,
        sources: &[Peer],
        first_sealed: Option<u64>,
    ) {
        let now_ms = io.uptime_ms;
        if self.filling.is_none() && io.reached(self.idle_until_ms) {
            let is_due =
                |(it, retry): &(&u64, &Retry)| retry.due_ms <= now_ms && Some(**it) != self.lent;
            let beyond = first_sealed.filter(|_| self.is_passing_a_hole);
            let beyond = beyond.and_then(|first| self.unfilled.range(first..).find(is_due));
            let beyond = beyond.filter(|(_, retry)| retry.failures == 0);
            self.is_passing_a_hole = beyond.is_some();
            let due = beyond.or_else(|| self.unfilled.iter().rfind(is_due)).map(|(&it, _)| it);
            let due = due.and_then(|it| Some((it, self.unfilled.get_mut(&it)?)));
            self.filling = due.map(|(segment, retry)| {
                let way = retry.patch.take().map_or(Way::Fill(Fill::new(segment)), Way::Patch);
                let waiting = Some((way, Vec::new()));
                Filling { segment, waiting, progress_ms: now_ms, has_room: true }
            });
            if self.filling.is_none() {
                let dues = self.unfilled.values().map(|retry| retry.due_ms);
                self.idle_until_ms = dues.min().unwrap_or(u64::MAX);
                io.reached(self.idle_until_ms);
            }
        }
        let Some(Filling { segment, waiting, progress_ms, has_room }) = &mut self.filling else {
            return;
        };
        let Some((way, needs)) = waiting.take() else { return };
        let (segment, shelf, store) = (*segment, store.shelf.clone(), store.clone());
        let Some(next) = needs.first().filter(|next| !shelf.cache.has(next.item)) else {
            *progress_ms = now_ms;
            return run(
                io,
                JobKind::Archive,
                move || Ok((way.step(&store)?, store.has_room_to_fetch(segment))),
                move |archive, (it, has_room)| {
                    archive.upkeep.filling.iter_mut().for_each(|it| it.has_room = has_room);
                    archive.stepped(segment, it);
                },
            );
        };
        let patience_ms = next.stripe.map_or(SEAL_PATIENCE_MS, |_| STRIPE_PATIENCE_MS);
        let lacks_room = !*has_room && next.stripe.is_some();
        if !io.reached(*progress_ms + patience_ms) {
            if lacks_room {
                *waiting = Some((way, needs));
                return;
            }
            let absent = needs.iter().filter(|need| !shelf.cache.has(need.item));
            absent.for_each(|&need| gatherer.want(need, false, now_ms));
            // The next segment's seal and first stripes come meanwhile, so that the link never idles.
            let next = self.unfilled.range(..segment).next_back();
            if let Some((&next, _)) = next.filter(|(_, retry)| retry.failures == 0) {
                let room = MOST_STRIPES.saturating_sub(needs.len()) as u32;
                let ahead = match shelf.cache.seal(next) {
                    Some(seal) => (0..room).map_while(|it| Need::stripe(&seal, it)).collect(),
                    None => vec![Need::seal(next)],
                };
                let absent = ahead.into_iter().filter(|need| !shelf.cache.has(need.item));
                absent
                    .filter(|_| needs[0].stripe.is_some())
                    .for_each(|need| gatherer.want(need, false, now_ms));
            }
            *waiting = Some((way, needs));
            return;
        }
        if lacks_room {
            tracing::warn!(
                segment,
                "the disk has too little room for this node's share of old blocks: make room, and \
                 replace no other disk until then"
            );
        } else {
            self.rebuild.failed(segment, patience_ms);
        }
        let retry = self.unfilled.entry(segment).or_default();
        retry.due_ms = now_ms + (RETRY_MS << retry.failures.min(16)).min(LONGEST_RETRY_MS);
        retry.failures += 1;
        let lacks_seal = next.item == Need::seal(segment).item && retry.failures > SEAL_FAILURES;
        self.is_passing_a_hole = lacks_seal && first_sealed.is_some_and(|first| first < segment);
        if lacks_seal && shelf.me.is_some() && self.survey.is_none() {
            self.survey = Some(Survey::begin(io, segment, sources));
        }
        let work =
            move || Ok(way.abandon(&store).and_then(|()| table_from_whole(&shelf, segment))?);
        run(io, JobKind::Archive, work, move |archive, ()| archive.stepped(segment, None));
    }

    pub(super) fn scrub(&mut self, io: &mut Io<'_>, store: &BlockStore) {
        let Some(segment) = store.shelf.next_held(self.next_to_scrub) else { return };
        if self.scrub_due_ms.take_if(|due_ms| io.reached(*due_ms)).is_some() {
            self.next_to_scrub = segment + 1;
            let (shelf, now_ms) = (store.shelf.clone(), io.uptime_ms);
            let least_ms = SCRUB_SLOTS * io.params.block_time_ms;
            run(
                io,
                JobKind::Archive,
                move || Ok(scrub(&shelf, segment)),
                move |archive, bytes| {
                    let rest_ms = least_ms.max(1_000 * bytes / SCRUB_BYTES_PER_S);
                    archive.upkeep.scrub_due_ms = Some(now_ms + rest_ms);
                },
            );
        }
    }
}

impl Archive {
    fn stepped(&mut self, segment: u64, unfinished: Option<(Way, Vec<Need>)>) {
        match (&mut self.upkeep.filling, unfinished) {
            (Some(filling), Some(waiting)) => filling.waiting = Some(waiting),
            (filling, _) => {
                *filling = None;
                self.wrote(segment);
            }
        }
    }
}
