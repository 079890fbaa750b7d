//! Where the archive meets the rest of the node.

use super::Replica;
use crate::{BlockStore, Peer, Talk};

impl Replica {
    /// Every block of the chain: the log's, and those behind it.
    pub fn block_store(&self) -> BlockStore {
        self.archive.store.clone()
    }

    pub(super) fn tend_archive(&mut self) {
        let finalized = self.chain.finalized().block.height;
        self.archive.pass(&mut io!(self), &self.peers, finalized, self.readiness.ready);
        (self.counters.lacking_segments, self.counters.unshared_segments) =
            self.archive.backlog(self.readiness.ready);
    }

    pub(super) fn hear_of_archive(&mut self, from: Peer, talk: Talk) {
        if !self.archive.receive(from, talk) {
            self.shun(from, "it sent a wrong part of an old block");
        }
    }
}
