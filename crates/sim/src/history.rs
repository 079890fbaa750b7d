//! The last check of a run: that no final block has been lost, whatever was deleted on the way.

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
}

impl Run {
    /// Every block up to `last` is on some node's disk, or an honest producer gets it from pieces.
    /// Disks are lost faster here than pieces are fetched again, so that is owed only while as many
    /// producers have never lost one as make a final quorum.
    pub(crate) fn check_history(&mut self, honest: &[usize], last: Height) -> Checked {
        let cluster = &mut self.cluster;
        let is_owed = cluster.audit.sound_producers() >= cluster.committee().final_quorum();
        for height in (1..=last.0).map(Height) {
            let mut is_held = false;
            for at in 0..self.size() {
                let Some(replica) = &self.cluster.nodes[at].replica else { continue };
                let store = replica.block_store();
                if let Ok(Lookup::Found(block)) = store.block(height)
                    && replica.view().finalized.block.height >= height
                {
                    self.cluster.audit.served_old(at, &block)?;
                    self.cluster.audit.counts[Seen::Archived] +=
                        u64::from(!store.log().holds(height));
                    is_held = true;
                }
            }
            if is_owed && !is_held {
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
