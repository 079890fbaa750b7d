//! Where the links meet the rest of the node.

use marrowgate_types::MAX_PRODUCERS;

use super::Replica;
use crate::{Endpoint, Message, Peer, Version};

impl Replica {
    pub(super) fn connected(&mut self, peer: Peer, version: Version, dialled: Option<Endpoint>) {
        if !self.is_known_as(peer) {
            self.peers.disconnect(&mut self.port.io(), peer, "a seat has changed hands");
        } else if self.peers.open(&self.port.io(), peer, version) {
            // This goes first, since the status makes a peer show its handovers. Any peer gets it, since
            // the link may last until a halt, in which those are believed.
            self.show_final(vec![peer]);
            self.send_status(vec![peer]);
        }
        if let Some(endpoint) = dialled {
            self.peers.links.entry(peer).and_modify(|link| link.is_dialled = true);
            self.dial_ended(&endpoint, Some(peer));
        }
    }

    /// Earlier addresses stay for a while, since a node on an old disk knows only old producers.
    pub(super) fn remember(&mut self, endpoints: Vec<Endpoint>) {
        let remembered = &mut self.config.remembered;
        remembered.retain(|it| !endpoints.contains(it));
        remembered.splice(..0, endpoints);
        remembered.truncate(2 * MAX_PRODUCERS);
    }

    /// Tells the parts of the links that have ended.
    pub(super) fn forget_closed(&mut self) {
        for peer in self.peers.take_closed() {
            self.syncer.forget(peer, self.port.uptime_ms);
            self.archive.hear(peer, None);
            if let (Some(producer), Some(peer)) = (self.role.producer_mut(), peer.producer()) {
                producer.consensus.lost(peer);
            }
        }
    }

    pub(super) fn beat(&mut self) {
        let (path, refuses_cancels) = (self.position().path(), self.refuses_cancels());
        // Guests get one heartbeat in which to ask for a place.
        let is_halt_over = !path.is_empty() && self.heartbeat.has_sent_path();
        if self.heartbeat.beat(&mut self.port.io(), &self.peers, path, refuses_cancels) {
            self.dismiss_guests(is_halt_over);
            let seeks_chain = self.seeks_chain();
            let is_needed = |peer| seeks_chain || self.role.is_asking(peer);
            self.peers.expire(&mut self.port.io(), &mut self.counters, is_needed);
            self.forget_closed();
            self.send_status(self.peers.matching(|_, _| true));
            self.mempool.join_heartbeat(&mut self.port.io());
            self.chain.tell_room(&mut self.port.io(), &mut self.peers);
            self.review_disks();
            if let Some(producer) = self.role.producer_mut() {
                producer.consensus.set_round_trip(self.health.vitals().link_delay_ms.into());
            }
        }
    }

    pub(super) fn pace_links(&mut self) {
        // While the producers that it knows make blocks, they also tell it of every change.
        let is_stalled = self.role.producer().is_some_and(|it| it.consensus.is_stalled());
        let stalled_in = is_stalled.then(|| self.port.committees.latest().epoch());
        self.peers.pace_links(&mut self.port.io(), stalled_in, |peer| self.role.is_asking(peer));
    }

    pub(super) fn send_status(&mut self, to: Vec<Peer>) {
        let status = Message::Status(self.status());
        self.port.io().send(to, &status);
    }
}
