//! Stopping the node. A producer that finds two conflicting final blocks stops a little later, so that
//! the others can notice too.

use marrowgate_consensus::Message::Proofs;
use marrowgate_types::Height;

use super::Replica;
use crate::chain::recovery::SELF_MENDING_PRODUCERS;
use crate::limits::heartbeat_ms;
use crate::{Halt, Message, Peer, Update};

/// How long a producer that has found a conflict still serves its side of it to the others.
const LINGER_MS: u64 = 3_000;

/// Damaged state that a running node has met.
pub(super) struct Damage {
    halt: Halt,
    /// Since when the chain could have done without this node.
    spared_ms: Option<u64>,
}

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

    /// Fails if anyone, even a client, has met damaged state, so that the next start mends it. While
    /// the chain needs it, the node goes on for as long as it can, and only calls itself unhealthy.
    pub(super) fn check_state(&mut self) -> Result<(), Halt> {
        let met = self.chain.ledger.store().take_damage().filter(|_| !self.syncer.is_mending());
        let met = met.map(|error| Damage { halt: error.into(), spared_ms: None });
        let is_new = self.damage.is_none();
        let Some(Damage { halt, spared_ms }) = self.damage.take().or(met) else { return Ok(()) };
        let spared_ms = self.can_mend_state().then(|| spared_ms.unwrap_or(self.port.uptime_ms));
        // Producers go in turn, so that each sees whether the others have gone.
        let turn =
            self.port.me.producer().and_then(|it| self.port.committees.latest().position(it));
        let wait_ms = turn.unwrap_or(0) as u64 * heartbeat_ms(&self.port.epoch.params);
        if spared_ms.is_some_and(|since_ms| self.port.io().reached(since_ms + wait_ms)) {
            return Err(halt);
        }
        if is_new {
            tracing::error!("{halt}");
        }
        self.damage = Some(Damage { halt, spared_ms });
        Ok(())
    }

    /// A producer needs every block, or else a majority that has caught up, and keeps the state while it is away.
    fn can_mend_state(&self) -> bool {
        let committee = self.port.committees.latest();
        let held = self.archive.holdings(&[]).blocks;
        let has_all = held.contains(1) && held.ranges().len() == 1;
        let keepers = self.peers.matching(|peer, link| {
            peer.producer().is_some()
                && link.is_heard(&self.port.epoch.params, self.port.uptime_ms)
                && link.status.checkpoint > Height::ZERO
                && !link.status.path.is_empty()
        });
        !self.role.is_producer()
            || has_all && committee.size() <= SELF_MENDING_PRODUCERS
            || keepers.len() >= committee.majority()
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

    /// Shows peers this producer's final block, for them to compare with theirs.
    pub(super) fn show_final(&mut self, to: Vec<Peer>) {
        let ours = self.chain.finalized().certificate.clone();
        if let Some(ours) = ours.filter(|_| self.role.is_producer()) {
            self.port
                .io()
                .send(to, &Message::Consensus(Proofs { entry: None, certificates: vec![ours] }));
        }
    }
}
