//! Fetching this node's share of the final segments that its log cannot give.
//!
//! One segment is fetched at a time. The holders' ranges say which: first those that some holder has,
//! and among them the ones that have failed least, the newest first. So a segment that nobody can
//! give never holds up one that somebody can. The others are still asked for now and then, since an
//! archive far down the tree may have them. Where there is no seal to fetch by, a producer patches
//! the segment together after a [survey](crate::survey).

use std::cmp::Reverse;
use std::collections::BTreeMap;

use marrowgate_store::LogError;
use marrowgate_types::{Peer, Ranges};

use crate::Archive;
use crate::blocks::BlockStore;
use crate::build::{Fill, table_from_whole};
use crate::context::{Context, TaskKind};
use crate::fetch::MOST_STRIPES;
use crate::segments::Need;
use crate::survey::{Patch, Survey};

/// How long a fill waits for a seal, and for a stripe.
const SEAL_PATIENCE_MS: u64 = 3_000;
const STRIPE_PATIENCE_MS: u64 = 60_000;
/// A fill whose stripe has not come for this long makes way for another segment that a holder has.
const TURN_MS: u64 = 10_000;
/// The wait before a failed fill is tried again doubles from the first to the longest.
const RETRY_MS: u64 = 500;
const LONGEST_RETRY_MS: u64 = 600_000;
/// How long a node that has too little room fetches nothing new.
const NO_ROOM_MS: u64 = 30_000;

#[derive(Default)]
struct Retry {
    due_ms: u64,
    failures: u32,
    /// What a survey has found for the next try.
    patch: Option<Patch>,
}

impl Retry {
    fn fail(&mut self, now_ms: u64) {
        self.due_ms = now_ms + (RETRY_MS << self.failures.min(16)).min(LONGEST_RETRY_MS);
        self.failures += 1;
    }
}

/// A way to a segment's files.
enum Method {
    Fill(Fill),
    Patch(Patch),
}

impl Method {
    /// Unless this step is the last, it gives itself back, with what it needs next.
    fn step(mut self, store: &BlockStore) -> Result<Option<(Self, Vec<Need>)>, LogError> {
        let needs = match &mut self {
            Self::Fill(fill) => fill.step(&store.segment_store)?,
            Self::Patch(patch) => patch.step(store)?,
        };
        Ok(needs.map(|needs| (self, needs)))
    }

    fn abandon(self, store: &BlockStore) -> Result<(), LogError> {
        match self {
            Self::Fill(fill) => fill.abandon(&store.segment_store),
            Self::Patch(patch) => patch.abandon(store),
        }
    }
}

struct Filling {
    segment: u64,
    /// Absent while a task has it.
    waiting: Option<(Method, Vec<Need>)>,
    progress_ms: u64,
    /// Whether its segment has been found scarce since it began.
    is_hopeless: bool,
}

#[derive(Default)]
pub(crate) struct Fills {
    unfilled: BTreeMap<u64, Retry>,
    /// The same segments.
    pub(crate) segments: Ranges,
    filling: Option<Filling>,
    pub(crate) survey: Option<Survey>,
    /// No fill is due before this.
    idle_until_ms: u64,
    no_room_until_ms: u64,
}

impl Fills {
    /// The segment whose files a fill is writing.
    pub(crate) fn under_way(&self) -> Option<u64> {
        self.filling.as_ref().map(|it| it.segment)
    }

    /// Ends the fill of a segment that cannot be had for now. It is tried again later.
    pub(crate) fn give_up(&mut self, segment: u64) {
        if let Some(filling) = self.filling.as_mut().filter(|it| it.segment == segment) {
            filling.is_hopeless = true;
        }
    }

    /// Notes whether a segment is to be fetched.
    pub(crate) fn set(&mut self, segment: u64, is_wanted: bool) {
        self.segments.set(segment, is_wanted);
        if is_wanted {
            self.unfilled.entry(segment).or_default();
            self.idle_until_ms = 0;
        } else {
            self.unfilled.remove(&segment);
        }
    }

    /// Ends the wait of the `segments` that a holder has just begun or ceased to offer.
    pub(crate) fn hurry(&mut self, segments: &Ranges) {
        for range in segments.ranges() {
            for (_, retry) in self.unfilled.range_mut(range) {
                (retry.due_ms, self.idle_until_ms) = (0, 0);
            }
        }
    }

    pub(crate) fn patch(&mut self, segment: u64, patch: Patch) {
        if let Some(retry) = self.unfilled.get_mut(&segment) {
            (retry.patch, retry.due_ms, self.idle_until_ms) = (Some(patch), 0, 0);
        }
    }

    /// The best of `segments` that is due.
    fn best(&self, store: &BlockStore, segments: &Ranges, now_ms: u64) -> Option<u64> {
        let has_room = self.no_room_until_ms <= now_ms;
        let surveyed = self.survey.as_ref().map(|it| it.segment);
        let newest_first = segments.ranges().rev().flat_map(|it| self.unfilled.range(it).rev());
        let due = newest_first.filter(|&(&segment, retry)| {
            retry.due_ms <= now_ms
                && Some(segment) != surveyed
                && (has_room || store.has_part_of(segment))
        });
        let mut best = None;
        for (&segment, retry) in due {
            let failures = if retry.patch.is_some() { 0 } else { retry.failures };
            best = best.max(Some((Reverse(failures), segment)));
            if failures == 0 {
                break;
            }
        }
        best.map(|(_, segment)| segment)
    }
}

impl Archive {
    /// Begins or goes on with a fill. `sources` are the peers that a producer may survey.
    pub(crate) fn fill(&mut self, context: &mut Context, sources: &[Peer]) {
        if self.fills.filling.is_none() && context.reached(self.fills.idle_until_ms) {
            self.begin_fill(context, sources);
        }
        let Some(Filling { segment, waiting, progress_ms, is_hopeless }) = &mut self.fills.filling
        else {
            return;
        };
        let Some((method, needs)) = waiting.take() else { return };
        let (segment, store) = (*segment, self.store.clone());
        let Some(&next) = needs.first().filter(|next| !store.segment_store.cache.has(next.item))
        else {
            *progress_ms = context.uptime_ms;
            return step(context, store, segment, method);
        };
        let since_ms = *progress_ms;
        let has_failed = match next.stripe {
            None => context.reached(since_ms + SEAL_PATIENCE_MS),
            Some(_) => {
                *is_hopeless
                    || context.reached(since_ms + STRIPE_PATIENCE_MS)
                    || context.reached(since_ms + TURN_MS)
                        && self.has_untried_offer(segment, context.uptime_ms)
            }
        };
        if !has_failed {
            self.ask_for(segment, &needs, context.uptime_ms);
            self.fills.filling.as_mut().expect("it was there above").waiting =
                Some((method, needs));
            return;
        }
        tracing::debug!(segment, awaited = ?next.item, "a fill has failed");
        self.fills.unfilled.entry(segment).or_default().fail(context.uptime_ms);
        let is_unanchored = matches!(method, Method::Patch(_)) && next.item.segment != segment;
        if is_unanchored && !self.obtainable().contains(next.item.segment) {
            tracing::warn!(
                "blocks up to {} lie before a hole, so nothing proves another producer's copy of them. \
                 `marrowgate restore` that producer's backup into {} producers in all, and they will \
                 seal them",
                store.segment_store.heights_of(segment).end(),
                store.segment_store.seal_quorum(),
            );
        }
        // A survey's patch goes first. If a patch that failed led to another, nothing else would be tried.
        if next.stripe.is_none() && matches!(method, Method::Fill(_)) {
            self.begin_survey(context, segment, sources);
        }
        let work = move || {
            method.abandon(&store).and_then(|()| table_from_whole(&store.segment_store, segment))
        };
        context.run(TaskKind::Upkeep, work, move |archive, ()| archive.stepped(segment, None));
    }

    fn begin_fill(&mut self, context: &mut Context, sources: &[Peer]) {
        let (now_ms, segment_store, fills) =
            (context.uptime_ms, &self.store.segment_store, &self.fills);
        let restorable = self.holders.restorable(segment_store).with(&segment_store.own_shares());
        let offered = fills.best(&self.store, &restorable, now_ms);
        let unsealed = self.obtainable().without(&self.holders.sealed()).without(&restorable);
        // A patch is checked against the block that follows it, so each run is patched from its end.
        let runs = unsealed.clone().within(&fills.segments);
        let ends = runs.ranges().map(|run| *run.end()..=*run.end()).collect();
        let best_unsealed =
            || [ends, unsealed].iter().find_map(|it| fills.best(&self.store, it, now_ms));
        let scattered = offered.is_none().then(best_unsealed).flatten();
        // Only asking shows whether the claimed pieces are enough.
        let doubtful =
            || fills.best(&self.store, &self.holders.sealed().without(&self.scarce), now_ms);
        let any = || fills.best(&self.store, &fills.segments, now_ms);
        let chosen = offered.or(scattered).or_else(doubtful).or_else(any);
        let Some(segment) = chosen else {
            let dues = fills.unfilled.values().map(|retry| retry.due_ms).filter(|&it| it > now_ms);
            let room_ms = Some(fills.no_room_until_ms).filter(|&it| it > now_ms);
            self.fills.idle_until_ms = dues.chain(room_ms).min().unwrap_or(u64::MAX);
            context.reached(self.fills.idle_until_ms);
            return;
        };
        let retry = self.fills.unfilled.get_mut(&segment).expect("it was just chosen");
        let patch = retry.patch.take();
        // A seal of one of the newest segments may be on its way. For an older one that is no use waiting.
        let is_old = segment + 2 < self.frontier && retry.failures == 0 && patch.is_none();
        if is_old && scattered.is_some() && self.signer.is_some() {
            if self.fills.survey.is_none() {
                retry.fail(now_ms + SEAL_PATIENCE_MS);
                self.begin_survey(context, segment, sources);
            }
            return;
        }
        let method = patch.map_or(Method::Fill(Fill::new(segment)), Method::Patch);
        self.fills.filling = Some(Filling {
            segment,
            waiting: Some((method, Vec::new())),
            progress_ms: now_ms,
            is_hopeless: false,
        });
    }

    /// Asks which blocks of a segment each producer has, if they have all of them between them.
    fn begin_survey(&mut self, context: &mut Context, segment: u64, sources: &[Peer]) {
        if self.signer.is_some()
            && self.fills.survey.is_none()
            && self.obtainable().contains(segment)
        {
            self.fills.survey = Some(Survey::begin(context, segment, sources));
        }
    }

    /// Ends a survey that has its answers.
    pub(crate) fn conclude_survey(&mut self, context: &mut Context) {
        if let Some(signer) = &self.signer
            && let Some(survey) = self.fills.survey.take_if(|survey| survey.has_ended(context))
        {
            survey.conclude(context, signer, &self.holders);
            self.fills.idle_until_ms = 0;
            context.wake_ms = context.uptime_ms;
        }
    }

    /// Whether the holders can give a segment other than `stalled` that has not been tried yet.
    fn has_untried_offer(&self, stalled: u64, now_ms: u64) -> bool {
        let mut others = self.holders.restorable(&self.store.segment_store);
        others.set(stalled, false);
        let best = self.fills.best(&self.store, &others, now_ms);
        best.is_some_and(|it| self.fills.unfilled[&it].failures == 0)
    }

    /// Asks for a fill's `needs`. The next segment's seal and first stripes come meanwhile, so that
    /// the link never idles.
    fn ask_for(&mut self, segment: u64, needs: &[Need], now_ms: u64) {
        let cache = &self.store.segment_store.cache;
        let next = self.fills.unfilled.range(..segment).next_back();
        let next = next.filter(|(_, retry)| retry.failures == 0 && needs[0].stripe.is_some());
        let ahead = next.map_or_else(Vec::new, |(&next, _)| match cache.seal(next) {
            Some(seal) => {
                let room = MOST_STRIPES.saturating_sub(needs.len()) as u32;
                (0..room).map_while(|it| Need::stripe(&seal, it)).collect()
            }
            None => vec![Need::seal(next)],
        });
        for &need in needs.iter().chain(&ahead).filter(|need| !cache.has(need.item)) {
            self.fetcher.want(need, false, now_ms);
        }
    }

    fn stepped(&mut self, segment: u64, unfinished: Option<(Method, Vec<Need>)>) {
        match (&mut self.fills.filling, unfinished) {
            (Some(filling), Some(waiting)) => filling.waiting = Some(waiting),
            (filling, _) => {
                *filling = None;
                self.wrote(segment);
            }
        }
    }
}

/// Has a task write what is at hand of a segment, if there is room for it.
fn step(context: &mut Context, store: BlockStore, segment: u64, method: Method) {
    let work = move || match store.is_tight() && !store.has_part_of(segment) {
        true => method.abandon(&store).map(|()| None),
        false => method.step(&store).map(Some),
    };
    context.run(TaskKind::Upkeep, work, move |archive, stepped| {
        if stepped.is_none() {
            tracing::warn!(
                segment,
                "the disk has too little room for this node's share of old blocks: make room, and \
                 replace no other disk until then"
            );
            archive.fills.no_room_until_ms = archive.now_ms + NO_ROOM_MS;
        }
        archive.stepped(segment, stepped.flatten());
    });
}
