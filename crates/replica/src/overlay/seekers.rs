//! Bringing every follower's blocks before the producers that seek the chain.
//!
//! Producers dial no followers, and in a halt the tree has fallen apart. So this does not rest on places.
//! Each status that comes on any link is answered:
//!
//! - A follower shows its last certificates to a node that seeks the chain, and keeps its link to such a producer.
//! - A node whose chain stands still names the seekers that it is linked to, and the follower dials them.
//!
//! A follower that is linked to such a producer says so, and is named in its stead to those further away.
//! All this only lets the producers fetch the blocks. What makes them wait is an [offer](super::offer).

use std::sync::Arc;

use marrowgate_types::Certificate;
use rand::seq::SliceRandom;

use super::Around;
use super::search::Leads;
use crate::limits::{MAX_REFERRALS, heartbeat_ms};
use crate::peers::{Link, Peers};
use crate::{Action, Endpoint, Message, Peer, Place, Tending};

/// The seekers that have been named are dialled at most once in this many heartbeats.
const DIAL_BEATS: u64 = 2;

fn is_seeking_producer(peer: Peer, link: &Link) -> bool {
    peer.producer().is_some() && link.status.seeks_chain
}

pub(crate) fn has_seeking_producer(peers: &Peers) -> bool {
    peers.links.iter().any(|(&peer, link)| is_seeking_producer(peer, link))
}

/// A follower's answer to the status of `to`, given its `own` last certificates.
pub(crate) fn offer_chain(around: &mut Around<'_>, to: Peer, own: [Option<Arc<Certificate>>; 2]) {
    let Some(link) = around.peers.links.get_mut(&to) else { return };
    if to.producer().is_none() {
        return;
    }
    let seeks_chain = link.status.seeks_chain;
    link.gives = if seeks_chain { Place::Spare } else { Place::None };
    for certificate in own.into_iter().flatten().filter(|_| seeks_chain) {
        around.io.send(vec![to], &Message::Certified { certificate, block: None });
    }
}

/// Tells a follower where the seeking producers are, or else the followers that are linked to them. One
/// that has found a producer hears of the others from that one.
pub(crate) fn name_seekers(around: &mut Around<'_>, to: Peer) {
    let peers = &around.peers;
    let has_found = peers.links.get(&to).is_some_and(|it| it.status.seeks_chain);
    if to.producer().is_some() || has_found && !around.io.is_producer() {
        return;
    }
    let mut seekers = peers.endpoints(is_seeking_producer);
    if !has_found && !has_seeking_producer(peers) {
        seekers = peers.endpoints(|_, link| link.status.seeks_chain);
    }
    seekers.truncate(MAX_REFERRALS);
    if !seekers.is_empty() {
        around.io.send(vec![to], &Message::Tending(Tending::Leads(seekers)));
    }
}

/// The seekers that a follower has been told of, and has yet to dial. Anyone may name some, so their
/// number and the pace of the dials are bounded.
#[derive(Default)]
pub(crate) struct Named {
    endpoints: Vec<Endpoint>,
    dial_ms: u64,
    /// Whether it has a new offer, which its seeds should not have to wait a turn for.
    pub(crate) has_news: bool,
}

impl Named {
    pub(crate) fn add(&mut self, around: &mut Around<'_>, endpoints: &[Endpoint]) {
        let linked = around.peers.endpoints(|_, _| true);
        self.endpoints.extend(endpoints.iter().filter(|it| !linked.contains(it)).cloned());
        self.endpoints.sort_unstable();
        self.endpoints.dedup();
        if self.endpoints.len() > MAX_REFERRALS {
            self.endpoints.shuffle(around.random);
            self.endpoints.truncate(MAX_REFERRALS);
        }
    }

    pub(super) fn dial(&mut self, around: &mut Around<'_>, leads: &Leads) {
        if (self.has_news || !self.endpoints.is_empty()) && around.io.reached(self.dial_ms) {
            if std::mem::take(&mut self.has_news) && !around.position().is_rooted() {
                self.endpoints.extend(leads.unlinked_seeds(around));
            }
            self.dial_ms = around.io.uptime_ms + DIAL_BEATS * heartbeat_ms(around.io.params);
            self.endpoints.drain(..).for_each(|it| around.io.act(Action::Dial(it)));
        }
    }
}
