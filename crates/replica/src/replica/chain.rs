//! Where the chain meets the rest of the node.

use std::sync::Arc;

use marrowgate_types::{Certificate, Units};

use super::Replica;
use crate::chain::{Around, Chain, Committed, shared_capacity};
use crate::{Halt, Update};

impl Replica {
    pub(crate) fn with_chain<T>(
        &mut self,
        work: impl FnOnce(&mut Chain, &mut Around<'_>) -> T,
    ) -> T {
        let mut around =
            Around { io: io!(self), batches: &mut self.batches, counters: &mut self.counters };
        work(&mut self.chain, &mut around)
    }

    /// Lends the chain's epoch to the other parts and threads, if it has changed.
    pub(super) fn follow_epoch(&mut self) {
        let epochs = self.chain.epochs();
        if *epochs.current() != self.epoch {
            self.epoch = epochs.current().clone();
            self.batches.set_epoch(self.epoch.clone());
            self.verifier.epochs.replace(epochs.clone());
        }
    }

    pub(super) fn certify(&mut self, certificate: &Arc<Certificate>) {
        self.compare_final(certificate);
        let result = self.chain.tree.certify(certificate);
        self.check(result);
    }

    /// Starts whatever work the tree is ready for.
    pub(super) fn work_on_tree(&mut self) -> Result<(), Halt> {
        self.with_chain(Chain::sweep)?;
        self.fetcher.gathering.clear();
        if !self.sync.is_under_way() {
            self.fetcher.gathering = self.with_chain(Chain::advance)?;
            self.with_chain(Chain::time_blocks);
            self.health.capacity = self.chain.capacity();
            if let Some(commit) = self.with_chain(Chain::commit_due)
                && self.may_undo(commit.abandoned.clone())
            {
                self.with_chain(|chain, around| chain.commit(around, commit));
            }
        }
        self.fetcher.missing = self.chain.tree.missing();
        self.chain.tree.changed = false;
        Ok(())
    }

    /// Tells the other parts, and the node's watchers, of a change to the chain.
    pub(crate) fn announce(&mut self, committed: Result<Committed, Halt>) {
        let Committed { fork, confirmed, finalized } = match committed {
            Ok(committed) => committed,
            Err(halt) => return self.check(Err(halt)),
        };
        fork.into_iter().for_each(|above| self.publish(Update::Abandoned { above }));
        for logged in &confirmed {
            self.feed.last_confirmed = Some(logged.block.clone());
            self.publish(Update::Confirmed(logged.clone()));
        }
        finalized.into_iter().for_each(|block| self.publish(Update::Final(block)));
        if !confirmed.is_empty() {
            self.review_capacity();
            self.settle(fork, confirmed);
        }
    }

    /// Works out, from their last word, how heavy a block the producers can run in time.
    pub(super) fn review_capacity(&mut self) {
        if self.role.is_producer() {
            let others = self.peers.links.iter().filter(|(peer, link)| {
                peer.producer().is_some() && link.has_spoken && !self.is_quiet(link)
            });
            let claims = others
                .map(|(_, link)| Units(link.status.vitals.capacity_units))
                .chain([self.chain.capacity()]);
            let capacity = shared_capacity(
                &self.epoch.params,
                claims.collect(),
                self.epoch.committee.final_quorum(),
            );
            self.batches.set_capacity(capacity);
            self.counters.capacity_units = capacity.0;
        }
    }

    /// Works on the block that will probably come next.
    pub(super) fn run_ahead(&mut self) {
        let confirmed = self.chain.confirmed().block;
        let parent = self.role.producer().map_or(confirmed, |producer| producer.next_parent());
        if self.readiness.ready {
            self.with_chain(|chain, around| chain.run_ahead(around, parent));
        }
    }

    pub(super) fn checkpoint(&mut self) {
        if !self.sync.is_under_way() {
            let around = &mut Around {
                io: io!(self),
                batches: &mut self.batches,
                counters: &mut self.counters,
            };
            let (settings, leased) = (&self.config.settings, self.service.leases.lowest());
            self.chain.checkpoint(around, settings, &self.disk, self.archive.store(), leased);
        }
    }
}
