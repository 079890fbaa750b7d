//! The upper end of a link in the follower tree: giving places, and feeding those who hold one.
//!
//! A node feeds a bounded number of followers and refers the rest to those, so its cost does not
//! grow with the tree. It passes a certified block on before running it, so each level adds one trip
//! and one certificate check.

use std::sync::Arc;

use marrowgate_types::{Block, Certificate, Phase, Round};
use rand::seq::SliceRandom;

use super::Replica;
use crate::limits::{MAX_DEPTH, MAX_REFERRALS, batch_interval_ms, fill_message};
use crate::{HeldBatch, Message, Peer, Place};

/// A follower that feeds any feeds this many, and so do the producers between them. With one, the
/// tree would be a line whose only free place is under its last node, which might be a liar.
const LEAST_FAN_OUT: usize = 2;
/// The most other producers that a referral names.
const REFERRED_PRODUCERS: usize = 2;
/// A follower that asks for a place more often than this in a heartbeat loses its link, since each
/// answer may carry two blocks.
const MAX_JOINS: u32 = 8;
/// Batches are relayed at once when this many bytes have gathered.
const RELAY_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Feed {
    /// Batches are relayed in bundles, or each of 60 authors' would cost every follower a message.
    bundle: Vec<HeldBatch>,
    bundle_bytes: usize,
    bundle_due_ms: u64,
    /// The rounds of the last confirmed and final blocks that were announced.
    confirmed: Round,
    finalized: Round,
    pub(super) last_confirmed: Option<Arc<Block>>,
}

impl Replica {
    /// The nodes from a producer to this one, or nothing if it is not fit to feed others.
    pub(super) fn path(&self) -> Vec<Peer> {
        match self.peers.upstream() {
            _ if !self.readiness.ready => Vec::new(),
            _ if self.producer.is_some() && self.hears_a_majority() => vec![self.me],
            Some((_, link)) if self.is_rooted() => [&link.status.path[..], &[self.me]].concat(),
            _ => Vec::new(),
        }
    }

    /// A producer in a minority gets no blocks, so its followers must look elsewhere.
    fn hears_a_majority(&self) -> bool {
        let links = self.peers.links.iter().filter(|(_, link)| link.has_spoken);
        let heard = links.filter(|(peer, link)| peer.producer().is_some() && !self.is_quiet(link));
        heard.count() + 1 >= self.verifier.committee.majority()
    }

    pub(super) fn fan_out(&self) -> usize {
        let sharing = if self.producer.is_some() { self.verifier.committee.size() } else { 1 };
        match usize::from(self.config.settings.max_followers) {
            0 => 0,
            fan_out => fan_out.max(LEAST_FAN_OUT).div_ceil(sharing),
        }
    }

    /// Answers a follower that asks for a place.
    pub(super) fn join(&mut self, peer: Peer, asked: Place) {
        let Some(link) = self.peers.links.get_mut(&peer) else { return };
        link.joins += u32::from(asked != Place::None);
        if link.joins > MAX_JOINS {
            return self.disconnect(peer, "it keeps asking for a place");
        }
        let held = link.gives;
        let place = if asked == Place::None || self.has_room(peer, held, asked) {
            asked
        } else {
            Place::None
        };
        self.peers.links.entry(peer).and_modify(|link| link.gives = place);
        if asked == Place::None {
            return;
        }
        self.tell_place(peer, asked, place);
        if place == Place::Fed && held != Place::Fed {
            let certificates = [self.tree.best_confirmed.clone(), self.tree.best_final.clone()];
            for certificate in certificates.into_iter().flatten() {
                let block = self.block_of(&certificate);
                self.send(vec![peer], &Message::Certified { certificate, block });
            }
            self.send(vec![peer], &Message::UpToDate);
        }
    }

    /// Spares bring the places up to twice the fan-out, and a spare is always fed when it asks.
    fn has_room(&mut self, peer: Peer, held: Place, asked: Place) -> bool {
        let path = self.path();
        if path.is_empty() || path.len() >= MAX_DEPTH || path.contains(&peer) {
            return false;
        }
        let placed = self.peers.matching(|_, link| link.gives != Place::None).len();
        let full = asked == Place::Fed && self.peers.downstream().len() >= self.fan_out();
        let spares_full =
            asked == Place::Spare && placed - self.peers.downstream().len() >= self.fan_out();
        if held != Place::None || !full && !spares_full && placed < 2 * self.fan_out() {
            return true;
        }
        // Followers that cannot be dialled must not fill the tree's upper levels and stop its growth.
        let can_feed = |peer| self.peers.links[&peer].status.endpoint.is_some();
        let leaf = self.peers.downstream().into_iter().find(|&other| !can_feed(other));
        let Some(leaf) = leaf.filter(|_| asked == Place::Fed && can_feed(peer)) else {
            return false;
        };
        self.peers.links.entry(leaf).and_modify(|link| link.gives = Place::None);
        self.tell_place(leaf, Place::Fed, Place::None);
        true
    }

    fn tell_place(&mut self, peer: Peer, asked: Place, place: Place) {
        let mut producers = self.peers.endpoints(|other, _| other.producer().is_some());
        producers.shuffle(&mut self.random);
        // A spare is as good at any depth, so the search for one should not linger at the top.
        let for_spare = usize::from(self.producer.is_some());
        producers.truncate(if asked == Place::Fed { REFERRED_PRODUCERS } else { for_spare });
        let mut referrals =
            self.peers.endpoints(|other, link| other != peer && link.gives == Place::Fed);
        referrals.append(&mut producers);
        referrals.shuffle(&mut self.random);
        if place == Place::Fed {
            // Its search is over, so these cannot lead it upward. They are for when this node is gone.
            referrals.splice(..0, self.peers.endpoints(|_, link| link.gets != Place::None));
        }
        referrals.truncate(MAX_REFERRALS);
        // The status goes first, so that the follower never judges a new upstream by an old one.
        self.send(vec![peer], &Message::Status(self.status()));
        self.send(vec![peer], &Message::Placed { place, referrals });
    }

    pub(super) fn relay(&mut self, batch: HeldBatch) {
        if self.feed.bundle.is_empty() {
            self.feed.bundle_due_ms = self.uptime_ms + batch_interval_ms(&self.params);
        }
        self.feed.bundle_bytes += batch.size_bytes();
        self.feed.bundle.push(batch);
    }

    fn block_of(&self, certificate: &Certificate) -> Option<Arc<Block>> {
        let candidate = self.tree.get(certificate.block.hash).map(|candidate| &candidate.block);
        // After a state sync the last block confirmed is not the last of the chain.
        let last =
            || self.feed.last_confirmed.as_ref().filter(|it| it.hash() == certificate.block.hash);
        candidate.or_else(last).cloned()
    }

    pub(super) fn feed_downstream(&mut self) {
        let newer = |best: &Option<Arc<Certificate>>, round| {
            best.clone().filter(|best| best.block.round > round && self.tree.knows(best.block.hash))
        };
        let confirmed = newer(&self.tree.best_confirmed, self.feed.confirmed);
        let finalized = newer(&self.tree.best_final, self.feed.finalized);
        let flush = confirmed.is_some() || self.feed.bundle_bytes >= RELAY_BYTES;
        if !self.feed.bundle.is_empty() && (flush || self.reached(self.feed.bundle_due_ms)) {
            let mut bundle = std::mem::take(&mut self.feed.bundle);
            self.feed.bundle_bytes = 0;
            while !bundle.is_empty() {
                let count = fill_message(&bundle, |batch| batch.size_bytes()).len();
                self.send(
                    self.peers.downstream(),
                    &Message::Batches(bundle.drain(..count).collect()),
                );
            }
        }
        for certificate in confirmed.into_iter().chain(finalized) {
            let round = certificate.block.round;
            let (new, is_final) =
                (round > self.feed.confirmed, certificate.phase == Phase::Finalize);
            if new || is_final && round > self.feed.finalized {
                let block = self.block_of(&certificate).filter(|_| new);
                self.feed.confirmed = self.feed.confirmed.max(round);
                self.feed.finalized = if is_final { round } else { self.feed.finalized };
                self.send(self.peers.downstream(), &Message::Certified { certificate, block });
            }
        }
    }
}
