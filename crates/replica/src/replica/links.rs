//! Links coming and going, and the heartbeat that shows whether they work.

use marrowgate_types::Address;

use super::Replica;
use crate::limits::{MAX_REFERRALS, heartbeat_ms};
use crate::peers::Link;
use crate::{Action, Endpoint, Message, Pace, Peer, Place, Status, Tending};

/// A link that is silent for this long is closed. Consensus notices a silent producer by itself, and
/// a follower leaves a silent upstream much sooner.
const SILENT_MS: u64 = 8_000;
/// A link that serves neither end is closed at this age.
const UNUSED_MS: u64 = 3_000;
/// A visitor's link is closed at this age, so that others get a turn.
const VISIT_MS: u64 = 30_000;
/// A peer that sent bad data is not asked again for this long.
const SHUNNED_MS: u64 = 30_000;
/// The most peers that are shunned at once.
const MAX_SHUNNED: usize = 1_024;

#[derive(Default)]
pub(super) struct Heartbeat {
    next_ms: u64,
    /// The path that was last sent.
    path: Vec<Peer>,
    /// [`Status::refuses_cancels`] as it was last sent.
    refuses_cancels: bool,
    /// Where the nodes that this one gets blocks from could be dialled then.
    leads: Vec<Endpoint>,
}

impl Replica {
    pub(super) fn connected(&mut self, peer: Peer, dialled: Option<Endpoint>) {
        if peer != self.me && !self.peers.links.contains_key(&peer) {
            let link =
                Link { since_ms: self.uptime_ms, heard_ms: self.uptime_ms, ..Link::default() };
            self.peers.links.insert(peer, link);
            self.send(vec![peer], &Message::Status(self.status()));
            if peer.producer().is_some() {
                self.show_final(vec![peer]);
            }
        }
        if let Some(endpoint) = dialled {
            self.dial_ended(&endpoint, Some(peer));
        }
    }

    pub(super) fn disconnected(&mut self, peer: Peer) {
        if self.peers.links.remove(&peer).is_some() {
            self.fetcher.forget(peer, self.uptime_ms);
            self.archive.hear(peer, None);
            if let (Some(producer), Some(peer)) = (self.role.producer_mut(), peer.producer()) {
                producer.consensus.lost(peer);
            }
        }
    }

    pub(super) fn disconnect(&mut self, peer: Peer, reason: &'static str) {
        self.act(Action::Disconnect { peer, reason });
        self.disconnected(peer);
    }

    /// Stops relying on a peer. A producer's link to another stays, since their votes still count.
    pub(super) fn shun(&mut self, peer: Peer, reason: &'static str) {
        tracing::warn!(%peer, reason, "dropping a peer");
        self.counters.dropped_peers += 1;
        if self.peers.shunned.len() < MAX_SHUNNED {
            self.peers.shunned.insert(peer, self.uptime_ms + SHUNNED_MS);
        }
        if !self.role.is_producer() {
            self.disconnect(peer, reason);
        }
    }

    pub(super) fn status(&self) -> Status {
        Status {
            confirmed: self.chain.confirmed().block.height,
            oldest: self.chain.log_start(),
            checkpoint: self.chain.manifest().final_height(),
            path: self.position().path(),
            outlet: self.position().outlet(),
            refuses_cancels: self.refuses_cancels(),
            leads_to_archive: self.archive.acts_as_archive()
                || !self.peers.toward_archives().is_empty(),
            is_rebuilding: self.archive.is_rebuilding(),
            holdings: self.archive.holdings().into(),
            seeks_chain: self.seeks_chain(),
            way_ms: self
                .peers
                .upstream()
                .map_or(0, |(_, it)| it.way_ms().try_into().unwrap_or(u16::MAX)),
            vacancies: self.vacancies(),
            endpoint: self.config.advertise.clone(),
            vitals: self.health.vitals(),
            unheard: self.unheard(),
        }
    }

    /// Tells the driver of every follower whose place, or whose use to this node, has changed.
    pub(super) fn pace_links(&mut self) {
        let mut changes = Vec::new();
        for (&peer, link) in self.peers.links.range_mut(Peer::Follower(Address([0; _]))..) {
            let pace = match (link.gets, link.gives) {
                (Place::Fed, _) => None,
                (Place::Spare | Place::Visit, _) => Some(Pace::spare(&self.epoch.params)),
                _ if self.role.is_asking(peer) => Some(Pace::spare(&self.epoch.params)),
                (_, Place::Spare | Place::Fed | Place::Visit) => {
                    Some(Pace::downstream(&self.epoch.params))
                }
                (_, Place::None) => Some(Pace::STRANGER),
            };
            if link.pace.replace(pace) != Some(pace) {
                changes.push(Action::Pace { peer, pace });
            }
        }
        changes.into_iter().for_each(|change| self.act(change));
    }

    /// Brings the heartbeat and the pulse forward if they are half due, so that they share the packets
    /// of a message that is going to every producer now.
    pub(super) fn beat_along(&mut self) {
        if self.heartbeat.next_ms <= self.uptime_ms + heartbeat_ms(&self.epoch.params) / 2 {
            self.heartbeat.next_ms = self.uptime_ms;
            self.pulses.hurry_peers();
        }
    }

    pub(super) fn beat(&mut self) {
        // Followers hear of a new path at once, so that a cut-off branch never takes on others.
        // They also hear at once when to refuse cancels.
        let (path, refuses_cancels) = (self.position().path(), self.refuses_cancels());
        let is_same =
            path == self.heartbeat.path && refuses_cancels == self.heartbeat.refuses_cancels;
        if !self.reached(self.heartbeat.next_ms) && is_same {
            return;
        }
        let leads =
            self.peers.endpoints(|peer, it| peer.producer().is_some() || it.gets != Place::None);
        let new = leads.iter().filter(|lead| !self.heartbeat.leads.contains(lead));
        let new: Vec<_> = new.take(MAX_REFERRALS).cloned().collect();
        if !new.is_empty() {
            self.send(self.peers.downstream(), &Message::Tending(Tending::Leads(new)));
        }
        let next_ms = self.uptime_ms + heartbeat_ms(&self.epoch.params);
        self.heartbeat = Heartbeat { next_ms, path, refuses_cancels, leads };
        let now_ms = self.uptime_ms;
        self.peers.links.values_mut().for_each(|link| link.joins = 0);
        self.peers.shunned.retain(|_, until_ms| *until_ms > now_ms);
        for peer in self.peers.matching(|_, link| link.heard_ms + SILENT_MS <= now_ms) {
            self.counters.dropped_peers += 1;
            self.disconnect(peer, "it has gone silent");
        }
        for peer in self
            .peers
            .matching(|_, link| link.gives == Place::Visit && link.since_ms + VISIT_MS <= now_ms)
        {
            self.disconnect(peer, "its visit is over");
        }
        for peer in self.peers.matching(|peer, link| {
            let mesh = self.role.is_producer() && peer.producer().is_some();
            let used =
                mesh || self.seeks_chain() || link.gives != Place::None || link.gets != Place::None;
            !used && link.since_ms + UNUSED_MS <= now_ms && !self.role.is_asking(peer)
        }) {
            self.disconnect(peer, "the link serves neither end");
        }
        self.send(self.peers.matching(|_, _| true), &Message::Status(self.status()));
    }
}
