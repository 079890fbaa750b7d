//! Where the chain meets the rest of the node.

use super::Replica;
use crate::chain::{Around, Chain, Committed, Sequel};
use crate::{Halt, Update};

impl Replica {
    pub(super) fn with_chain<T>(
        &mut self,
        work: impl FnOnce(&mut Chain, &mut Around<'_>) -> T,
    ) -> T {
        let mut around = Around::new(self.port.io(), &mut self.batches, &mut self.counters);
        let result = work(&mut self.chain, &mut around);
        match around.committed {
            Some(Ok(committed)) => self.announce(committed),
            Some(Err(halt)) => self.check(Err(halt)),
            None => {}
        }
        result
    }

    pub(super) fn end_chain_job(&mut self, then: Sequel, starved_ms: u64) {
        self.with_chain(|chain, around| {
            around.starved_ms = starved_ms;
            then(chain, around);
        });
    }

    /// Starts whatever work the tree is ready for.
    pub(super) fn work_on_tree(&mut self) -> Result<(), Halt> {
        let is_paused = self.syncer.is_fetching_state();
        let commit = self.with_chain(|chain, around| chain.work(around, is_paused))?;
        if !is_paused {
            self.health.capacity = self.chain.capacity(&self.port.io());
        }
        if let Some(commit) = commit.filter(|it| self.may_undo(it.abandoned.clone())) {
            self.with_chain(|chain, around| chain.commit(around, commit));
        }
        self.chain.rest();
        Ok(())
    }

    /// Tells the other parts, and the node's watchers, of a change to the chain.
    fn announce(&mut self, Committed { fork, confirmed, finalized }: Committed) {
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

    pub(super) fn review_capacity(&mut self) {
        let around = &mut Around::new(self.port.io(), &mut self.batches, &mut self.counters);
        self.chain.review_capacity(around, &self.peers);
    }

    /// Works on the block that will probably come next.
    pub(super) fn run_ahead(&mut self) {
        let confirmed = self.chain.confirmed().block;
        let parent = self.role.producer().map_or(confirmed, |producer| producer.next_parent());
        if self.readiness.is_ready() {
            self.with_chain(|chain, around| chain.run_ahead(around, parent));
            self.name_part();
            self.with_chain(Chain::run_parts);
        }
    }

    pub(super) fn checkpoint(&mut self) {
        if !self.syncer.is_fetching_state() {
            let me = self.port.me;
            let around = &mut Around::new(self.port.io(), &mut self.batches, &mut self.counters);
            let (settings, leased) = (&self.config.settings, self.syncer.lowest_lease());
            let (blocks, seat) = (self.archive.store(), me.producer());
            self.chain.checkpoint(around, settings, &self.disk, blocks, leased, seat);
        }
    }
}
