//! The guard against going on from old or empty disks while a follower holds later blocks.
//!
//! A producer on `--trust-disk` *seeks* the chain until it votes, and says so in its status. A follower
//! that hears this shows its last certificates and keeps the link. If they are of later blocks, the
//! producer passes them to consensus, which goes on from nothing earlier.
//!
//! The producer then catches up from that follower as from any peer, but never in a way that skips a
//! block which nobody could fetch later. Otherwise it waits, and the follower keeps its blocks since the
//! chain stands still, until the operator has brought them over with `backup` and `restore`.

use std::sync::Arc;

use marrowgate_types::{Certificate, Height};

use super::Replica;
use crate::limits::heartbeat_ms;
use crate::overlay::LONGEST_PAUSE_BEATS;
use crate::peers::Link;
use crate::{Message, Peer, Place, Status};

impl Replica {
    pub(super) fn seeks_chain(&self) -> bool {
        self.config.trust_disk && !self.config.ignore_followers && self.has_old_disk()
    }

    /// Keeps a producer that seeks the chain from going on until a follower that is running has had
    /// two turns to dial. One that no longer seeks it lets the followers go.
    pub(super) fn await_followers(&mut self) {
        if !self.config.trust_disk || !self.role.is_producer() {
            return;
        }
        let patience_ms = 2 * u64::from(LONGEST_PAUSE_BEATS) * heartbeat_ms(&self.epoch.params);
        let may_come = self.seeks_chain() && !self.reached(patience_ms);
        if !self.seeks_chain() {
            self.peers.links.values_mut().for_each(|link| link.gets = Place::None);
        }
        if let Some(producer) = self.role.producer_mut() {
            producer.consensus.set_awaiting_followers(may_come);
        }
    }

    /// A follower's answer to a producer's status.
    pub(super) fn offer_chain(&mut self, to: Peer) {
        let is_upward = to.producer().is_some() && !self.role.is_producer();
        let Some(link) = self.peers.links.get_mut(&to).filter(|_| is_upward) else { return };
        let tips = [self.chain.finalized(), self.chain.confirmed()];
        let shown = tips.into_iter().filter(|_| link.status.seeks_chain);
        let shown: Vec<_> = shown.filter_map(|tip| tip.certificate.clone()).collect();
        link.gives = if shown.is_empty() { Place::None } else { Place::Spare };
        for certificate in shown {
            self.send(vec![to], &Message::Certified { certificate, block: None });
        }
    }

    /// A producer's answer to a follower's certificate.
    pub(super) fn take_offer(&mut self, from: Peer, certificate: Arc<Certificate>) {
        let (theirs, ours) = (certificate.block, self.last_final());
        let is_later = theirs.height > ours.height && theirs.round > ours.round;
        // Once the others have gone on, a follower's later block may be of a branch that they gave up.
        let is_in_time = self.role.producer().is_some_and(|it| it.consensus.is_about_to_trust());
        if !self.seeks_chain() || !is_in_time || !is_later {
            return;
        }
        if let Some(link) = self.peers.links.get_mut(&from)
            && std::mem::replace(&mut link.gets, Place::Spare) == Place::None
        {
            tracing::warn!(
                "{from} holds block {} ({}), which this disk lacks, so the chain goes on from no \
                 earlier one. If this producer does not catch up, make a `backup --partial` of that \
                 follower and `restore` it here together with your latest full backup. To give those \
                 blocks up, start the producers with --ignore-followers",
                theirs.height,
                theirs.hash,
            );
        }
        self.certify(&certificate);
        if let Some(producer) = self.role.producer_mut() {
            producer.consensus.learn(self.now, certificate);
        }
    }

    /// Whether this producer can run a follower's blocks. It then skips none.
    pub(super) fn can_run_followers_blocks(&self) -> bool {
        let next = self.chain.confirmed().block.height.next();
        self.seeks_chain()
            && self
                .peers
                .sources(true)
                .any(|(peer, link)| peer.producer().is_none() && link.status.has_logged(next))
    }

    /// The height of the state that this node could fetch from `peer`. A producer takes a follower's
    /// only if it can then get every block that it has skipped.
    pub(super) fn state_offered_by(&self, peer: Peer, link: &Link) -> Height {
        let Status { checkpoint, holdings, .. } = &link.status;
        let skipped = self.chain.finalized().block.height.next()..=*checkpoint;
        let is_lossless = !self.role.is_producer()
            || peer.producer().is_some()
            || self.archive.store().are_sealed_in(holdings, skipped);
        if is_lossless { *checkpoint } else { Height::ZERO }
    }
}
