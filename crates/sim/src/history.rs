//! The last check of a run: that no final block has been lost, whatever was deleted on the way.
//!
//! Only the loss of a disk can excuse a block, and only if too little of it is left at that moment.

use std::collections::BTreeSet;
use std::sync::Arc;

use marrowgate_archive::Bundled;
use marrowgate_disk::Disk;
use marrowgate_replica::{Event, Lookup};
use marrowgate_types::Height;

use crate::check::demand;
use crate::{Checked, Cluster, Run, Seen};

impl Cluster {
    /// Whether node `at` gives the final block at `height` by now. If not, it is set to fetch it.
    pub fn recall(&mut self, at: usize, height: Height) -> Checked<bool> {
        let Some(replica) = &self.nodes[at].replica else { return Ok(false) };
        match replica.block_store().block(height) {
            Ok(Lookup::Found(block)) => self.audit.served_old(at, &block).map(|()| true),
            Ok(Lookup::Elsewhere(needs)) => {
                self.hand(at, Event::Recall(needs));
                Ok(false)
            }
            Err(_) => Ok(false),
        }
    }

    /// Notes the segments that the disks no longer hold enough of, now that one has been lost or damaged.
    /// While a final quorum have never lost one, there are none.
    pub(crate) fn count_forfeits(&mut self) {
        let (producers, quorum) = (self.setup.producers, self.committee().final_quorum());
        // A run with changes loses one disk at most, which excuses nothing.
        if self.audit.sound_producers() >= quorum || self.setup.seats_change {
            return;
        }
        let keeps_history = |&at: &usize| {
            let is_archive = self.nodes[at].config.settings.archive == Some(true);
            (at < producers || is_archive) && !self.audit.is_damaged(at)
        };
        let keepers = (0..producers + self.setup.followers).filter(keeps_history);
        let files = |at: usize| Bundled::new(Arc::new(self.nodes[at].disk.snapshot()))?.list();
        let disks: Vec<_> = keepers.filter_map(|at| files(at).ok()).collect();
        let needed = producers.div_ceil(3).min(producers - quorum + 1);
        let survives = |segment: u64| {
            let name = |kind: &str| format!("{kind}-{segment:09}");
            let is_sealed =
                |it: &&Vec<String>| it.contains(&name("seal")) || it.contains(&name("shared"));
            let (files, piece) = (disks.iter().filter(is_sealed).flatten(), name("piece"));
            let pieces = files.clone().filter(|it| it.starts_with(&piece) && !it.contains('.'));
            pieces.collect::<BTreeSet<_>>().len() >= needed || { files }
                .any(|it| *it == name("whole"))
        };
        let begun = self.audit.finalized().height.0.div_ceil(self.setup.segment_blocks);
        let lost: Vec<_> = (0..begun).filter(|&segment| !survives(segment)).collect();
        self.forfeits.extend(lost);
    }
}

impl Run {
    /// Every block up to `last` is on a producer's disk, or an honest one gets it from pieces or an archive.
    pub(crate) fn check_history(&mut self, honest: &[usize], last: Height) -> Checked {
        for height in (1..=last.0).map(Height) {
            let segment = (height.0 - 1) / self.cluster.setup.segment_blocks;
            let mut is_held = false;
            for at in 0..self.size() {
                let Some(replica) = &self.cluster.nodes[at].replica else { continue };
                let (store, is_producer) =
                    (replica.block_store(), replica.view().producer.is_some());
                if let Ok(Lookup::Found(block)) = store.block(height)
                    && replica.view().finalized.block.height >= height
                {
                    self.cluster.audit.served_old(at, &block)?;
                    self.cluster.audit.counts[Seen::Archived] +=
                        u64::from(!store.log().holds(height));
                    is_held |= is_producer;
                }
            }
            if !is_held && !self.cluster.forfeits.contains(&segment) {
                let mut recalled = Ok(false);
                let _ = self.await_that("", |run| {
                    recalled = run.cluster.recall(honest[0], height);
                    recalled != Ok(false)
                });
                demand!(recalled?, P1Agreement, "final block {height} is lost");
                self.cluster.audit.counts[Seen::Recalled] += 1;
            }
        }
        Ok(())
    }
}
