//! Giving candidates the batches that they lack, as those arrive.

use marrowgate_types::BatchHash;

use super::Chain;
use super::tree::Stage;
use crate::HeldBatch;
use crate::io::Io;

impl Chain {
    /// Puts off asking for a batch whose pieces are coming in.
    pub(crate) fn expect_batch(&mut self, io: &Io<'_>, batch: BatchHash) {
        let changed = self.tree.changed;
        for &hash in &self.gathering {
            let named = self.tree.get_mut(hash).filter(|it| it.block.batches.contains(&batch));
            if let Some(Stage::Gathering(gathering)) = named.map(|candidate| &mut candidate.stage) {
                gathering.progress_ms = io.uptime_ms;
            }
        }
        self.tree.changed = changed;
    }

    pub(crate) fn offer_to_candidates(&mut self, io: &Io<'_>, batch: &HeldBatch) {
        for &hash in &self.gathering {
            let changed = self.tree.changed;
            let Some(candidate) = self.tree.get_mut(hash) else { continue };
            let taken = candidate.offer(batch, io.roomiest);
            if let Stage::Gathering(gathering) = &mut candidate.stage {
                gathering.progress_ms = if taken { io.uptime_ms } else { gathering.progress_ms };
                self.tree.changed = changed;
            }
        }
    }
}
