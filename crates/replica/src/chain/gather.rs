//! Giving candidates the batches that they lack, as those arrive.

use marrowgate_types::{BatchHash, BlockHash};

use super::tree::{Candidate, Stage};
use super::{Around, Chain};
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

    /// The batches that uncertified candidates lack.
    pub(crate) fn lacking_in_proposals(&self) -> impl Iterator<Item = BatchHash> {
        let candidates = self.gathering.iter().filter_map(|&hash| self.tree.get(hash));
        candidates.filter(|it| !it.certified).flat_map(Candidate::lacking)
    }

    /// Gives a certified candidate the unchecked batches that it lacks. A majority has checked them.
    pub(super) fn offer_unchecked(&mut self, around: &Around<'_>, hash: BlockHash) {
        let Some(candidate) = self.tree.get_mut(hash).filter(|it| it.certified) else { return };
        let held = candidate.lacking().filter_map(|it| around.batches.get_unchecked(it));
        for batch in Vec::from_iter(held) {
            candidate.offer(&batch, around.io.roomiest);
        }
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
