//! Feeding the followers that hold a place here.
//!
//! A node passes a certified block on before running it, so each level adds one trip and one
//! certificate check.

use std::sync::Arc;

use marrowgate_types::{Block, Certificate, Phase, Round};

use crate::io::Io;
use crate::limits::{batch_interval_ms, fill_message};
use crate::peers::Peers;
use crate::tree::Tree;
use crate::{HeldBatch, Message, Peer};

/// Batches are relayed at once when this many bytes have gathered.
const RELAY_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(crate) struct Feed {
    /// Batches are relayed in bundles, or each of 60 authors' would cost every follower a message.
    bundle: Vec<HeldBatch>,
    bundle_bytes: usize,
    /// When the first of them came.
    bundled_ms: u64,
    /// The rounds of the last confirmed and final blocks that were announced.
    confirmed: Round,
    finalized: Round,
    pub(crate) last_confirmed: Option<Arc<Block>>,
}

impl Feed {
    pub(crate) fn relay(&mut self, batch: HeldBatch, uptime_ms: u64) {
        if self.bundle.is_empty() {
            self.bundled_ms = uptime_ms;
        }
        self.bundle_bytes += batch.size_bytes();
        self.bundle.push(batch);
    }

    /// Sends a new follower the latest certificates.
    pub(crate) fn welcome(&self, io: &mut Io<'_>, tree: &Tree, peer: Peer) {
        for certificate in tree.best_confirmed.iter().chain(&tree.best_final).cloned() {
            let block = self.block_of(tree, &certificate);
            io.send(vec![peer], &Message::Certified { certificate, block });
        }
        io.send(vec![peer], &Message::UpToDate);
    }

    fn block_of(&self, tree: &Tree, certificate: &Certificate) -> Option<Arc<Block>> {
        let candidate = tree.get(certificate.block.hash).map(|candidate| &candidate.block);
        // After a state sync the last block confirmed is not the last of the chain.
        let last = || self.last_confirmed.as_ref().filter(|it| it.hash() == certificate.block.hash);
        candidate.or_else(last).cloned()
    }

    /// Sends what is due.
    pub(crate) fn pass(&mut self, io: &mut Io<'_>, tree: &Tree, peers: &Peers) {
        let newer = |best: &Option<Arc<Certificate>>, round| {
            best.clone().filter(|best| best.block.round > round && tree.knows(best.block.hash))
        };
        let confirmed = newer(&tree.best_confirmed, self.confirmed);
        let finalized = newer(&tree.best_final, self.finalized);
        let flush = confirmed.is_some() || self.bundle_bytes >= RELAY_BYTES;
        let due_ms = self.bundled_ms + batch_interval_ms(io.params);
        if !self.bundle.is_empty() && (flush || io.reached(due_ms)) {
            self.bundle_bytes = 0;
            while !self.bundle.is_empty() {
                let count = fill_message(&self.bundle, |batch| batch.size_bytes()).len();
                io.send(
                    peers.downstream(),
                    &Message::Batches(self.bundle.drain(..count).collect()),
                );
            }
        }
        for certificate in confirmed.into_iter().chain(finalized) {
            let round = certificate.block.round;
            let (new, is_final) = (round > self.confirmed, certificate.phase == Phase::Finalize);
            if new || is_final && round > self.finalized {
                let block = self.block_of(tree, &certificate).filter(|_| new);
                self.confirmed = self.confirmed.max(round);
                self.finalized = if is_final { round } else { self.finalized };
                io.send(peers.downstream(), &Message::Certified { certificate, block });
            }
        }
    }
}
