//! Where the mempool meets the rest of the node.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use marrowgate_types::Height;

use super::Replica;
use crate::LoggedBlock;
use crate::pool::{Around, Mempool};

impl Replica {
    /// Lets the mempool work, and passes on the batches that it has come by.
    pub(super) fn with_mempool<T>(
        &mut self,
        work: impl FnOnce(&mut Mempool, &mut Around<'_>) -> T,
    ) -> T {
        let (upstream, relays) = (self.position().way_up(), self.is_relaying());
        let mut around = Around {
            steady: self.port.clocks.steady,
            io: self.port.io(),
            peers: &mut self.peers,
            chain: &self.chain.tree.trunk,
            batches: &mut self.batches,
            verifier: &self.verifier,
            signed: self.config.sign_votes,
            ready: self.readiness.is_ready(),
            relays,
            upstream,
            arrived: Vec::new(),
            coming: Vec::new(),
            has_changed_blocks: false,
            timed: Vec::new(),
        };
        let result = work(&mut self.mempool, &mut around);
        for (stage, ms) in around.timed.drain(..) {
            self.role
                .producer_mut()
                .into_iter()
                .for_each(|producer| producer.stages.add(stage, ms));
        }
        let Around { arrived, coming, has_changed_blocks, .. } = around;
        self.chain.tree.changed |= has_changed_blocks;
        coming.into_iter().for_each(|batch| self.chain.expect_batch(&self.port.io(), batch));
        for (batch, new) in arrived {
            self.chain.offer_to_candidates(&self.port.io(), &batch);
            if new {
                self.feed.relay(batch, self.port.uptime_ms);
            }
        }
        result
    }

    /// Has a producer that is behind leave new batches unchecked, and one that is not check those that it needs.
    pub(super) fn tend_checks(&mut self) {
        let vouches = self.chain.vouching_reach(&self.port.io()) > 0;
        let behind = self.chain.blocks_behind();
        self.verifier.set_behind(vouches && behind > 1);
        let named =
            BTreeSet::from_iter(self.chain.lacking_in_proposals().take_while(|_| behind <= 1));
        let needed =
            Vec::from_iter(named.into_iter().filter_map(|it| self.batches.get_unchecked(it)));
        if !needed.is_empty() {
            self.with_mempool(|mempool, around| mempool.check_unchecked(around, needed));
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

    /// Whether this node, or one on its way to the producers, is nearly full of cancels.
    pub(super) fn refuses_cancels(&self) -> bool {
        let above = self.position().way_up().and_then(|peer| self.peers.links.get(&peer));
        let producers = self.port.committees.latest().size();
        above.is_some_and(|link| link.status.refuses_cancels)
            || self.mempool.is_nearly_full_of_cancels(
                &self.batches,
                &self.port.epoch.params,
                producers,
            )
    }
}
