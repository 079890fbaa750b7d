//! Blocks of disk format 1 whose receipts were corrected on the word of a CRC alone.
//!
//! Wider damage can imitate one flipped bit, and no hash covers a receipt. So such a block counts as
//! damaged: it is never packed or signed for, and its segment is fetched. If the peers cannot give
//! that, the chain is [run again](super::rerun) up to there, which *settles* the doubt. Only if that
//! cannot be done does the node *concede*, and serve the correction until the peers have a copy.

use std::collections::{BTreeMap, BTreeSet};

use marrowgate_store::intact;
use marrowgate_types::Height;

use super::files::Part;
use super::rerun::{Reach, Runner};
use super::shelf::Need;
use super::{Archive, run};
use crate::io::Io;
use crate::{JobKind, LogError};

/// How long the peers have to show a seal, which is less than a client waits, and then its stripes.
const SEAL_PATIENCE_MS: u64 = 5_000;
const STRIPE_PATIENCE_MS: u64 = 60_000;
/// The wait after a rerun has failed.
const RETRY_MS: u64 = 60_000;

pub(super) struct Doubts {
    /// Since when each doubted segment has been asked for.
    asked: BTreeMap<u64, u64>,
    /// Those that no peer has given.
    unanswered: BTreeSet<u64>,
    runner: Runner,
    /// The next rerun waits until then.
    due_ms: u64,
}

impl Doubts {
    pub(super) fn new() -> Self {
        let runner = Runner::new("doubts-", |archive| &mut archive.doubts.runner);
        Self { asked: BTreeMap::new(), unanswered: BTreeSet::new(), runner, due_ms: 0 }
    }
}

impl Archive {
    /// Time counts only while the node `can_ask` its peers, and they have had time to make a seal.
    pub(super) fn settle_doubts(&mut self, io: &mut Io<'_>, finalized: Height, can_ask: bool) {
        let (shelf, asked) = (&self.store.shelf, std::mem::take(&mut self.doubts.asked));
        let doubted = shelf.doubted();
        self.doubts.unanswered.retain(|segment| doubted.binary_search(segment).is_ok());
        if doubted.is_empty() {
            return self.doubts.runner.end(io, &self.store);
        }
        // After an upgrade the peers seal the old log at about the pace of this node.
        let is_timely = |it: u64| can_ask && it < self.frontier && self.upkeep.has_tried(it);
        for segment in doubted {
            let since_ms = asked.get(&segment).copied().unwrap_or(io.uptime_ms);
            let has_seal = shelf.cache.seal(segment).is_some() || shelf.stage(segment).is_some();
            let patience_ms = if has_seal { STRIPE_PATIENCE_MS } else { SEAL_PATIENCE_MS };
            if shelf.holds(segment, Part::Whole) {
                shelf.end_doubt(segment);
            } else if shelf.is_alone() || is_timely(segment) && io.reached(since_ms + patience_ms) {
                self.doubts.unanswered.insert(segment);
            } else if is_timely(segment) && !self.doubts.unanswered.contains(&segment) {
                self.doubts.asked.insert(segment, since_ms);
                if !has_seal {
                    self.gatherer.want(Need::seal(segment), true, io.uptime_ms);
                }
            }
        }
        if can_ask || shelf.is_alone() {
            self.rerun_for_doubts(io, finalized);
        }
    }

    fn rerun_for_doubts(&mut self, io: &mut Io<'_>, finalized: Height) {
        let (shelf, Doubts { unanswered, runner, due_ms, .. }) =
            (&self.store.shelf, &mut self.doubts);
        let Some(&segment) = unanswered.first().filter(|_| io.reached(*due_ms)) else { return };
        let goal = finalized.min(Height(*shelf.heights_of(segment).end()));
        match runner.reach(io, &self.store, &mut self.gatherer, goal) {
            Reach::OnItsWay => {}
            // The block is not final yet, or was found to be doubtful after the rerun had passed it.
            Reach::There => runner.end(io, &self.store),
            Reach::Failed => *due_ms = io.uptime_ms + RETRY_MS,
            Reach::Barred => {
                std::mem::take(unanswered).into_iter().for_each(|it| self.concede(io, it));
            }
        }
    }

    fn concede(&mut self, io: &mut Io<'_>, segment: u64) {
        tracing::warn!(
            segment,
            "no peer has a copy and the chain cannot be run again, so a corrected block is served as it is"
        );
        self.store.shelf.concede(segment);
        // No copy will ever come to a lone producer, whose log could then never be cut.
        if self.store.shelf.is_alone() {
            let store = self.store.clone();
            let work = move || {
                for height in store.shelf.heights_of(segment).map(Height) {
                    if matches!(store.log.summary(height), Err(LogError::Doubtful(_))) {
                        let block = intact(store.log.corrected_block(height))?.flatten();
                        block.iter().for_each(|block| store.log.settle(block));
                    }
                }
                store.shelf.settle_doubt(segment);
                Ok(())
            };
            run(io, JobKind::Archive, work, |_, ()| {});
        }
    }
}
