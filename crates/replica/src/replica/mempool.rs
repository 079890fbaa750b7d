//! Where the mempool meets the rest of the node.

use std::ops::Range;
use std::sync::Arc;

use marrowgate_disk::Disk;
use marrowgate_types::{BatchHash, BlockRef, Epoch, Height};

use super::Replica;
use crate::chain::tree::Stage;
use crate::pool::inbox::Inbox;
use crate::pool::{Around, Mempool};
use crate::{BlockLog, Config, Halt, HeldBatch, LoggedBlock, Peer};

/// The mempool of a node whose log is confirmed up to `confirmed`.
pub(super) fn open(
    config: &Config,
    epoch: &Arc<Epoch>,
    disk: &Arc<dyn Disk>,
    log: &BlockLog,
    confirmed: Height,
) -> Result<Mempool, Halt> {
    let logged = |block: &BlockRef| {
        block.height <= confirmed
            && matches!(log.entry(block.height), Ok(Some(it)) if it.block == *block)
    };
    let me = Peer::of(&epoch.committee, config.key.address());
    let inbox = Inbox::open(disk.clone(), epoch.clone(), me, config.settings.pool_bytes, logged)?;
    Ok(Mempool::new(inbox, config.entropy))
}

impl Replica {
    /// Lets the mempool work, and passes on the batches that it has come by.
    pub(crate) fn with_mempool<T>(
        &mut self,
        work: impl FnOnce(&mut Mempool, &mut Around<'_>) -> T,
    ) -> T {
        let (upstream, relays) = (self.position().way_up(), self.is_relaying());
        let mut around = Around {
            io: io!(self),
            peers: &self.peers,
            chain: &self.chain.tree.trunk,
            batches: &mut self.batches,
            verifier: &self.verifier,
            signed: self.config.sign_votes,
            ready: self.readiness.ready,
            relays,
            upstream,
            arrived: Vec::new(),
            coming: Vec::new(),
            may_undo: false,
            timed: Vec::new(),
        };
        let result = work(&mut self.mempool, &mut around);
        for (stage, ms) in around.timed.drain(..) {
            self.role
                .producer_mut()
                .into_iter()
                .for_each(|producer| producer.stages.add(stage, ms));
        }
        let Around { arrived, coming, may_undo, .. } = around;
        self.chain.tree.changed |= may_undo;
        coming.into_iter().for_each(|batch| self.expect_batch(batch));
        for (batch, new) in arrived {
            self.offer_to_candidates(&batch);
            if new {
                self.feed.relay(batch, self.uptime_ms);
            }
        }
        result
    }

    /// Puts off asking for a batch whose pieces are coming in.
    fn expect_batch(&mut self, batch: BatchHash) {
        let changed = self.chain.tree.changed;
        for &hash in &self.fetcher.gathering {
            let named =
                self.chain.tree.get_mut(hash).filter(|it| it.block.batches.contains(&batch));
            if let Some(Stage::Gathering(gathering)) = named.map(|candidate| &mut candidate.stage) {
                gathering.progress_ms = self.uptime_ms;
            }
        }
        self.chain.tree.changed = changed;
    }

    fn offer_to_candidates(&mut self, batch: &HeldBatch) {
        for hash in self.fetcher.gathering.clone() {
            let changed = self.chain.tree.changed;
            let Some(candidate) = self.chain.tree.get_mut(hash) else { continue };
            let taken = candidate.offer(batch, &self.epoch.params);
            if let Stage::Gathering(gathering) = &mut candidate.stage {
                gathering.progress_ms = if taken { self.uptime_ms } else { gathering.progress_ms };
                self.chain.tree.changed = changed;
            }
        }
    }

    /// Whether the confirmed blocks at `heights`, which are the last, may leave the log. Until they
    /// may, their transactions are being stored, and there will be a pass when that is done.
    pub(super) fn may_undo(&mut self, heights: Range<u64>) -> bool {
        let log = self.chain.log.clone();
        self.with_mempool(|mempool, around| mempool.may_undo(around, &log, heights))
    }

    /// Tells the mempool that the blocks above `fork` are undone, and that `blocks` are confirmed.
    pub(super) fn settle(&mut self, fork: Option<Height>, blocks: Vec<Arc<LoggedBlock>>) {
        self.with_mempool(|mempool, around| mempool.settle(around, fork, blocks));
    }

    /// Drops from the outbox what the blocks that this node has caught up on already hold.
    pub(super) fn sift_outbox(&mut self) {
        self.with_mempool(Mempool::sift_outbox);
    }

    /// Whether this node, or one on its way to the producers, is nearly full of cancels.
    pub(super) fn refuses_cancels(&self) -> bool {
        let above = self.position().way_up().and_then(|peer| self.peers.links.get(&peer));
        let producers = self.epoch.committee.size();
        above.is_some_and(|link| link.status.refuses_cancels)
            || self.mempool.is_nearly_full_of_cancels(&self.batches, &self.epoch.params, producers)
    }

    /// Seals what this producer holds, as it builds a block.
    pub(super) fn seal_for_block(&mut self) {
        self.with_mempool(Mempool::seal_for_block);
    }
}
