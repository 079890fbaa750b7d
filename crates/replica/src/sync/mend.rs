//! Mending: fetching the chunks that damage has taken from this node's last final checkpoint.
//!
//! It is a state sync whose target is that checkpoint. Chunks prove themselves, so it asks every node in reach,
//! also followers and nodes that are mending. So the chain comes back as long as each chunk is left on some
//! disk, although no disk has a whole state. The node then runs the later blocks from its own log, and
//! so skips none.
//!
//! If nobody has those chunks any more, it turns to another state, but never to one that it could not go on from.

use marrowgate_store::Checkpoint;
use marrowgate_types::{BlockRef, Height};

use super::jump::Progress;
use super::{Around, Download, Syncer, Target};
use crate::Place;
use crate::chain::Chain;

impl Syncer {
    /// Begins before anything can be pruned.
    pub(super) fn begin_mending(&mut self, chain: &Chain, lost: Checkpoint) {
        let Some(certificate) = lost.certificate.clone() else { return };
        let (block, store) = (lost.block, chain.ledger.store());
        tracing::warn!(
            "the state of block {} is damaged, so this node fetches what it lacks from other nodes. \
             If none of them has it, `marrowgate restore` a backup",
            block.height
        );
        let target = Target { certificate, bytes: store.stats().disk_bytes };
        let mut download = Download::new(target.clone(), 0);
        download.start(target, store.sync(block.state_root));
        (self.progress, self.mended) = (Progress::Fetching(Box::new(download)), Some(lost));
    }

    pub(crate) fn is_mending(&self) -> bool {
        self.mended.is_some()
    }

    pub(super) fn mended_height(&self) -> Option<Height> {
        self.mended.as_ref().map(|it| it.block.height)
    }

    /// If mending has brought the state after a `block` of its own, the first file of the log that is
    /// needed to go on from there.
    pub(super) fn own_segment(&self, around: &Around<'_>, block: BlockRef) -> Option<u64> {
        let (own, log) = (self.mended.as_ref()?, &around.chain.log);
        if own.block == block {
            return Some(own.segment);
        }
        let entry = log.entry(block.height).ok()??;
        (entry.block == block && block.height <= log.finalized())
            .then(|| entry.body.segment.min(own.segment))
    }

    /// Has a producer ask the followers that dial it, for as long as it is mending.
    pub(super) fn tend_mending(&mut self, around: &mut Around<'_>) {
        if self.mended.is_none() {
            return;
        }
        self.mended.take_if(|_| !self.progress.is_under_way());
        let gets = if self.is_mending() { Place::Spare } else { Place::None };
        if around.io.is_producer() {
            let followers = around.peers.links.iter_mut().filter(|(it, _)| it.producer().is_none());
            followers.for_each(|(_, link)| link.gets = gets);
        }
    }

    /// Whether a state at `height` would leave this node short of the one that it is mending. Taking it would
    /// prune what is left of that.
    pub(super) fn is_step_back(&self, around: &Around<'_>, height: Height) -> bool {
        self.mended_height().is_some_and(|own| {
            height < own && !around.chain.log.held().covers(height.0 + 1..=own.0)
        })
    }
}
