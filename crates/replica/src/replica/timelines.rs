//! Meeting nodes of other timelines. That raises an alert, and changes nothing.

use std::collections::BTreeMap;

use marrowgate_store::save_met;
use marrowgate_types::TimelineTag;

use super::Replica;
use crate::JobKind;

/// Anyone can claim a timeline, so only this many are noted.
const MAX_MET: usize = 8;
/// A timeline counts as met lately for this long. A node that cannot link dials again much sooner.
const LATELY_MS: u64 = 300_000;

/// The other timelines that a node has met.
pub(super) struct Met {
    /// The uptime at which each was last met.
    last_ms: BTreeMap<TimelineTag, u64>,
    /// Those that its own does not come from, since it joined that. Its next card names them.
    rivals: Vec<TimelineTag>,
}

impl Met {
    pub(super) fn new(rivals: Vec<TimelineTag>) -> Self {
        Self { last_ms: BTreeMap::new(), rivals }
    }

    /// How many it has met lately.
    pub(super) fn count(&self, uptime_ms: u64) -> usize {
        self.last_ms.values().filter(|&&at_ms| uptime_ms < at_ms + LATELY_MS).count()
    }

    /// Notes a meeting, and says whether that is news.
    fn note(&mut self, tag: TimelineTag, uptime_ms: u64) -> bool {
        self.last_ms.retain(|_, at_ms| uptime_ms < *at_ms + LATELY_MS);
        let has_room = self.last_ms.len() < MAX_MET || self.last_ms.contains_key(&tag);
        has_room && self.last_ms.insert(tag, uptime_ms).is_none()
    }
}

impl Replica {
    pub(super) fn meet_timeline(&mut self, tag: TimelineTag) {
        if !self.met.note(tag, self.port.uptime_ms) {
            return;
        }
        let ours = self.config.lineage.timeline();
        if self.config.lineage.timelines().any(|it| it.tag() == tag) {
            return tracing::warn!(
                "a peer is on another timeline, which this node's has replaced. Its operator has yet to run \
                 `marrowgate chain restart join --hash {ours}`"
            );
        }
        tracing::error!(
            "a peer is on another timeline, whose hash begins with {tag}, and this node is on {ours}. If \
             operators whom you trust have restarted the chain, get its file and its hash from them, and run \
             `marrowgate chain restart join`"
        );
        if self.met.rivals.len() < MAX_MET && !self.met.rivals.contains(&tag) {
            self.met.rivals.push(tag);
            let (disk, rivals) = (self.disk.clone(), self.met.rivals.clone());
            self.port
                .io()
                .run_detached(JobKind::SaveProofs, move || Ok(save_met(&*disk, &rivals)?));
        }
    }
}
