//! Noticing that two final blocks conflict, and stopping in a way that lets the others notice too.
//!
//! The tree finds a conflict with a later final block. This finds one with an earlier block, which
//! nothing else would look at. Producers show each other their final block whenever they link.

use std::sync::Arc;

use marrowgate_consensus::Message::Proofs;
use marrowgate_types::{BlockRef, Certificate, Phase};

use super::Replica;
use crate::log::intact;
use crate::{Halt, JobKind, Message, Peer, Update};

/// How long a producer that has found a conflict still serves its side of it to the others.
const LINGER_MS: u64 = 3_000;
/// The most earlier blocks that are looked up at once.
const MAX_LOOKUPS: usize = 256;

#[derive(Default)]
pub(super) struct Conflict {
    lookups: usize,
    /// The conflict that was found, and the uptime at which to stop for it.
    found: Option<(Halt, u64)>,
}

fn conflicting(block: BlockRef) -> Halt {
    Halt::ConflictingFinal { height: block.height, hash: block.hash }
}

impl Replica {
    /// Shows other producers this one's final block.
    pub(super) fn show_final(&mut self, to: Vec<Peer>) {
        let ours = self.chain.finalized().certificate.clone();
        if let Some(ours) = ours.filter(|_| self.role.is_producer()) {
            self.send(to, &Message::Consensus(Proofs { entry: None, certificates: vec![ours] }));
        }
    }

    /// Compares a verified certificate with this node's final blocks.
    pub(super) fn compare_final(&mut self, certificate: &Arc<Certificate>) {
        let (theirs, ours) = (certificate.block, self.chain.finalized().block);
        if certificate.phase != Phase::Finalize || theirs.hash == ours.hash {
            return;
        }
        // Along one chain, heights and rounds rise together.
        let order = theirs.height.cmp(&ours.height);
        if order.is_eq() || order != theirs.round.cmp(&ours.round) {
            self.check(Err(conflicting(theirs)));
        } else if order.is_lt() && self.conflict.lookups < MAX_LOOKUPS {
            self.conflict.lookups += 1;
            let log = self.chain.log.clone();
            let look_up = move || Ok(intact(log.reference(theirs.height))?.flatten());
            self.run(JobKind::Serve, look_up, move |replica, logged| {
                replica.conflict.lookups -= 1;
                if logged.is_some_and(|(ours, _)| ours.hash != theirs.hash) {
                    replica.check(Err(conflicting(theirs)));
                }
            });
        }
    }

    /// Returns `halt`, unless it is a conflict for which a producer is to stop a little later.
    pub(super) fn put_off(&mut self, halt: Halt) -> Option<Halt> {
        if !self.role.is_producer() || !matches!(halt, Halt::ConflictingFinal { .. }) {
            return Some(halt);
        }
        if self.conflict.found.is_none() {
            tracing::error!("{halt}");
            self.conflict.found = Some((halt, self.uptime_ms + LINGER_MS));
            self.readiness.ready = false;
            self.publish(Update::Ready(false));
            self.show_final(self.peers.producers());
            self.pass_due = true;
        }
        None
    }

    /// Whether a conflict has been found, after which the node only answers its peers' requests.
    pub(super) fn is_lingering(&mut self) -> bool {
        let Some((_, until_ms)) = self.conflict.found else { return false };
        if self.reached(until_ms)
            && let Some((halt, _)) = self.conflict.found.take()
        {
            self.halt(halt);
        }
        true
    }
}
