//! Making this node's share of each final segment from its log, and keeping that share sound.
//!
//! What the log cannot give is left to be [fetched](crate::fill). The two run beside each other, so a
//! long past to fetch never holds up the sealing of new blocks.

use std::collections::BTreeMap;

use marrowgate_types::{Height, Ranges};

use crate::Archive;
use crate::blocks::BlockStore;
use crate::build::{Draft, scrub};
use crate::context::{Context, TaskKind};
use crate::files::Part;
use crate::fill::Fills;

/// How long an unverified block is held back while a better copy is sought: if no holder has its
/// segment, which is less than a client waits, and if one has.
const UNOFFERED_MS: u64 = 5_000;
const OFFERED_MS: u64 = 60_000;
/// Scrubbing reads one segment in so many slots at most, and at this rate. A year's pieces of 60
/// producers then take about two weeks.
const SCRUB_SLOTS: u64 = 2;
const SCRUB_BYTES_PER_S: u64 = 2 << 20;

struct Growing {
    segment: u64,
    /// Absent while a job has it.
    draft: Option<Draft>,
    added: Height,
}

#[derive(Default)]
pub(crate) struct Upkeep {
    /// The segments below this are final, and have been looked at.
    frontier: u64,
    /// The segments that lack something, and have yet to be tried from the log.
    untried: Ranges,
    sealing: Option<u64>,
    /// Sealing waits until then for room.
    paused_until_ms: u64,
    growing: Option<Growing>,
    /// The first segment that has not begun to grow.
    ungrown: u64,
    /// Since when a better copy of each held-back segment has been sought.
    held_back: BTreeMap<u64, u64>,
    next_to_scrub: u64,
    /// Absent while a job scrubs.
    scrub_due_ms: Option<u64>,
}

impl Upkeep {
    /// Scrubbing starts at `segment`, so that a node which often restarts reaches all in time.
    pub(crate) fn new(segment: u64) -> Self {
        Self { next_to_scrub: segment, scrub_due_ms: Some(0), ..Self::default() }
    }

    /// Has every final segment looked at again, since this node's share of each has changed.
    pub(crate) fn look_again(&mut self) {
        self.frontier = 0;
    }

    /// The final segments that lack something, and that the log may yet give.
    pub(crate) fn lacking(&self) -> Ranges {
        let mut lacking = self.untried.clone();
        lacking.extend(self.sealing.map(|it| it..=it));
        lacking
    }

    pub(crate) fn seal(
        &mut self,
        context: &mut Context,
        store: &BlockStore,
        fills: &mut Fills,
        finalized: Height,
    ) {
        let segment_store = &store.segment_store;
        let frontier = self.frontier.max(segment_store.segment_of(finalized.next()));
        let new = std::mem::replace(&mut self.frontier, frontier)..frontier;
        let changed =
            segment_store.take_changed().into_iter().filter(|&segment| segment < frontier);
        for segment in new.chain(changed).filter(|&segment| segment_store.lacks_any(segment)) {
            self.untried.set(segment, true);
        }
        self.grow(context, store, finalized);
        let busy = [fills.under_way(), self.growing.as_ref().map(|it| it.segment)];
        while self.sealing.is_none()
            && context.reached(self.paused_until_ms)
            && let Some(segment) = self.next_untried(busy)
        {
            self.untried.set(segment, false);
            let is_whole = segment_store.holds(segment, Part::Whole)
                && segment_store.sound_stage(segment).is_some();
            if is_whole || !segment_store.lacks_any(segment) || !store.is_logged(segment) {
                fills.set(segment, segment_store.lacks_any(segment));
                continue;
            }
            fills.set(segment, false);
            self.sealing = Some(segment);
            let (store, later_ms) = (store.clone(), context.uptime_ms + context.block_time_ms);
            let work = move || {
                let has_room = !store.is_too_tight_for(segment);
                if has_room {
                    Draft::begin(&store.segment_store, segment, false)?.grow(&store, finalized)?;
                }
                Ok(has_room)
            };
            context.run(TaskKind::Upkeep, work, move |archive, had_room| {
                archive.upkeep.sealing = None;
                if had_room {
                    return archive.wrote(segment);
                }
                archive.upkeep.untried.set(segment, true);
                archive.upkeep.paused_until_ms = later_ms;
            });
        }
    }

    fn next_untried(&self, busy: [Option<u64>; 2]) -> Option<u64> {
        self.untried.iter().find(|&it| !busy.contains(&Some(it)))
    }

    /// Codes the open segment's blocks as they become final, while the system still has them in
    /// memory. A segment for which that fails is tried again once it is complete.
    fn grow(&mut self, context: &mut Context, store: &BlockStore, finalized: Height) {
        let (segment, first) =
            (self.frontier, *store.segment_store.heights_of(self.frontier).start());
        let (segment, draft) = match &mut self.growing {
            Some(Growing { segment, draft, added }) if *added < finalized && draft.is_some() => {
                (*segment, draft.take())
            }
            None if self.ungrown <= segment
                && self.sealing.is_none()
                && self.untried.is_empty()
                && first <= finalized.0
                && store.segment_store.lacks_any(segment) =>
            {
                (segment, None)
            }
            _ => return,
        };
        (self.growing, self.ungrown) =
            (Some(Growing { segment, draft: None, added: finalized }), segment + 1);
        let store = store.clone();
        let work = move || {
            let draft =
                draft.map_or_else(|| Draft::begin(&store.segment_store, segment, false), Ok)?;
            draft.grow(&store, finalized)
        };
        context.run(TaskKind::Upkeep, work, move |archive, draft| {
            let has_ended = draft.is_none();
            archive.upkeep.growing =
                (!has_ended).then_some(Growing { segment, draft, added: finalized });
            if has_ended {
                archive.share_if_unshared(segment);
            }
        });
    }

    pub(crate) fn scrub(&mut self, context: &mut Context, store: &BlockStore) {
        let Some(segment) = store.segment_store.next_held(self.next_to_scrub) else { return };
        if self.scrub_due_ms.take_if(|due_ms| context.reached(*due_ms)).is_some() {
            self.next_to_scrub = segment + 1;
            let (segment_store, now_ms) = (store.segment_store.clone(), context.uptime_ms);
            let least_ms = SCRUB_SLOTS * context.block_time_ms;
            context.run(
                TaskKind::Upkeep,
                move || {
                    segment_store.bundle();
                    Ok(scrub(&segment_store, segment))
                },
                move |archive, bytes| {
                    let rest_ms = least_ms.max(1_000 * bytes / SCRUB_BYTES_PER_S);
                    archive.upkeep.scrub_due_ms = Some(now_ms + rest_ms);
                },
            );
        }
    }
}

impl Archive {
    /// Lets unverified blocks be served, with their mark, once the peers have had time to give a better
    /// copy. After an upgrade they seal their old logs at about the pace of this node.
    pub(crate) fn release_held_back(&mut self, context: &mut Context) {
        let (segment_store, sought) =
            (&self.store.segment_store, std::mem::take(&mut self.upkeep.held_back));
        let first_untried = self.upkeep.lacking().first();
        for segment in segment_store
            .held_back()
            .into_iter()
            .filter(|&it| first_untried.is_none_or(|first| it < first))
        {
            let since_ms = sought.get(&segment).copied().unwrap_or(context.uptime_ms);
            let is_offered = segment_store.cache.seal(segment).is_some()
                || self
                    .holders
                    .sealed()
                    .with(&segment_store.complete_in(&self.holders.blocks(1)))
                    .contains(segment);
            if context.reached(since_ms + if is_offered { OFFERED_MS } else { UNOFFERED_MS }) {
                segment_store.serve_unverified(segment);
            } else {
                self.upkeep.held_back.insert(segment, since_ms);
            }
        }
    }
}
