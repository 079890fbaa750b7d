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
        self.counters.forgone_segments = self.archive.forgone().count() as u64;
        self.counters.sealed_blocks_from = self.archive.first_sealed().map_or(0, |it| it.0);
        let producers =
            self.peers.links.iter().filter(|(peer, it)| peer.producer().is_some() && it.has_spoken);
        let first = producers.map(|(_, link)| link.status.first_held).min();
        self.counters.older_blocks_from =
            first.filter(|&it| it < self.archive.store.first_held()).map_or(0, |it| it.0);
    }

    pub(super) fn hear_of_archive(&mut self, from: Peer, talk: Talk) {
        if !self.archive.receive(from, talk) {
            self.shun(from, "it sent a wrong part of an old block");
        }
    }
}
