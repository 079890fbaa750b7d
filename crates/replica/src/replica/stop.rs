//! Stopping the node. A producer that finds two conflicting final blocks stops a little later, so that
//! the others can notice too.

use marrowgate_consensus::Message::Proofs;

use super::Replica;
use crate::{Halt, Message, Peer, Update};

/// How long a producer that has found a conflict still serves its side of it to the others.
const LINGER_MS: u64 = 3_000;

impl Replica {
    /// Stops the node if a part has failed.
    pub(super) fn check(&mut self, result: Result<(), Halt>) {
        match result {
            Ok(()) => {}
            Err(halt @ Halt::ConflictingFinal { .. }) if self.role.is_producer() => {
                self.linger(halt)
            }
            Err(halt) => self.port.halt(halt),
        }
    }

    /// Fails if anyone, even a client, has met damaged state, so that the next start mends it. A lone
    /// producer can do that only from every block. Without them it goes on for as long as it can.
    pub(super) fn check_state(&self) -> Result<(), Halt> {
        let Some(damage) = self.chain.ledger.store().take_damage() else { return Ok(()) };
        let is_alone = self.role.is_producer() && self.port.committees.latest().size() == 1;
        let held = self.archive.holdings().blocks;
        let has_all = held.contains(1) && held.ranges().len() == 1;
        if is_alone && !has_all { Ok(()) } else { Err(damage.into()) }
    }

    fn linger(&mut self, halt: Halt) {
        if self.conflict.is_none() {
            tracing::error!("{halt}");
            self.conflict = Some((halt, self.port.uptime_ms + LINGER_MS));
            self.readiness.withdraw();
            self.publish(Update::Ready(false));
            self.show_final(self.peers.producers());
            self.port.pass_due = true;
        }
    }

    /// Whether a conflict has been found, after which the node only answers its peers' requests.
    pub(super) fn is_lingering(&mut self) -> bool {
        let Some((_, until_ms)) = self.conflict else { return false };
        if self.port.io().reached(until_ms)
            && let Some((halt, _)) = self.conflict.take()
        {
            self.port.halt(halt);
        }
        true
    }

    /// Shows other producers this one's final block, for them to compare with theirs.
    pub(super) fn show_final(&mut self, to: Vec<Peer>) {
        let ours = self.chain.finalized().certificate.clone();
        if let Some(ours) = ours.filter(|_| self.role.is_producer()) {
            self.port
                .io()
                .send(to, &Message::Consensus(Proofs { entry: None, certificates: vec![ours] }));
        }
    }
}
