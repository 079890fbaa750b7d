//! Bringing every follower's blocks before the producers that seek the chain.
//!
//! Producers dial no followers, and in a halt the tree has fallen apart. So this does not rest on places.
//! Each status that comes on any link is answered:
//!
//! - A follower shows its last certificates to a node that seeks the chain, and keeps its link to such a producer.
//! - A node whose chain stands still names the seekers that it is linked to, and the follower dials them.
//!
//! A follower that is linked to such a producer seeks the chain on its behalf, and passes on what it is
//! shown. So the producers also wait for the blocks of a follower that cannot dial them.

use std::sync::Arc;

use marrowgate_types::{Certificate, Phase};
use rand::seq::SliceRandom;

use super::Around;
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

/// The latest final one of `certificates`, and the latest of the others.
fn latest(certificates: impl Iterator<Item = Arc<Certificate>>) -> Vec<Arc<Certificate>> {
    let (finals, others): (Vec<_>, _) = certificates.partition(|it| it.phase == Phase::Finalize);
    let last = |some: Vec<Arc<Certificate>>| some.into_iter().max_by_key(|it| it.block.round);
    [finals, others].into_iter().filter_map(last).collect()
}

/// Keeps a certificate that another follower shows. It is only passed on, since it may be of a branch
/// that the producers have given up.
pub(crate) fn note_offer(link: &mut Link, certificate: Arc<Certificate>) {
    link.offers = latest(link.offers.drain(..).chain([certificate]));
}

/// A follower's answer to the status of `to`, given its `own` last certificates.
pub(crate) fn offer_chain(around: &mut Around<'_>, to: Peer, own: [Option<Arc<Certificate>>; 2]) {
    let Some(link) = around.peers.links.get_mut(&to) else { return };
    let (is_producer, seeks_chain) = (to.producer().is_some(), link.status.seeks_chain);
    if is_producer {
        link.gives = if seeks_chain { Place::Spare } else { Place::None };
    }
    if !seeks_chain {
        return;
    }
    let others = around.peers.links.values().filter(|_| is_producer).flat_map(|it| &it.offers);
    for certificate in latest(own.into_iter().flatten().chain(others.cloned())) {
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

    pub(super) fn dial(&mut self, around: &mut Around<'_>) {
        if !self.endpoints.is_empty() && around.io.reached(self.dial_ms) {
            self.dial_ms = around.io.uptime_ms + DIAL_BEATS * heartbeat_ms(around.io.params);
            self.endpoints.drain(..).for_each(|it| around.io.act(Action::Dial(it)));
        }
    }
}
