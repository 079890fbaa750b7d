//! Meeting nodes of other timelines. That raises an alert, and changes nothing.

use marrowgate_store::save_met;
use marrowgate_types::TimelineTag;

use super::Replica;
use crate::JobKind;

/// Anyone can claim a timeline, so only this many are noted.
const MAX_MET: usize = 8;

/// The other timelines that a node has met.
#[derive(Default)]
pub(super) struct Met {
    /// Since it started.
    pub(super) lately: Vec<TimelineTag>,
    /// Those that its own does not come from, since it joined that. Its next card names them.
    pub(super) rivals: Vec<TimelineTag>,
}

fn add(some: &mut Vec<TimelineTag>, tag: TimelineTag) -> bool {
    let is_new = some.len() < MAX_MET && !some.contains(&tag);
    some.extend(is_new.then_some(tag));
    is_new
}

impl Replica {
    pub(super) fn meet_timeline(&mut self, tag: TimelineTag) {
        if !add(&mut self.met.lately, tag) {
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
        if add(&mut self.met.rivals, tag) {
            let (disk, rivals) = (self.disk.clone(), self.met.rivals.clone());
            self.port
                .io()
                .run_detached(JobKind::SaveProofs, move || Ok(save_met(&*disk, &rivals)?));
        }
    }
}
