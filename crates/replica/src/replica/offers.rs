//! Where [offers](crate::overlay::offer) meet the rest of the node.

use std::slice;
use std::sync::Arc;

use marrowgate_types::Certificate;

use super::{Replica, Role};
use crate::overlay::offer::is_later;
use crate::{Message, Peer};

impl Replica {
    /// One that has been told to give later blocks up must not make others wait for them.
    fn keeps_offers(&self) -> bool {
        self.stands_still() && !self.config.ignore_followers
    }

    /// Takes a certificate that is shown outside a feed, and fetches its block if `from` can give it.
    pub(super) fn hear_offer(&mut self, from: Peer, certificate: &Arc<Certificate>) {
        self.note_offers(from, slice::from_ref(certificate));
        if self.keeps_offers()
            && self.with_producer(|it, around| it.keep_source(around, from, certificate.block))
                == Some(true)
        {
            self.certify(certificate);
        }
    }

    /// Keeps and passes on what is news among some verified certificates.
    pub(super) fn note_offers(&mut self, from: Peer, shown: &[Arc<Certificate>]) {
        if !self.keeps_offers() {
            return;
        }
        let ours = self.chain.last_final();
        if !self.offer.note(&mut self.port.io(), shown, ours) {
            return;
        }
        if let Some(height) = shown.last().map(|it| it.block.height).filter(|_| self.seeks_chain())
        {
            tracing::warn!("{from} holds final block {height}, or has heard of a node that does");
        }
        self.peers.matching(|peer, _| peer != from).into_iter().for_each(|to| self.show_offer(to));
        if let Role::Follower(follower) = &mut self.role {
            follower.seekers.has_news = true;
        }
    }

    /// Shows `to` the latest offer that it can check, or else this node's last final certificate, if it
    /// lacks that block.
    pub(super) fn show_offer(&mut self, to: Peer) {
        let own = self.chain.finalized().certificate.as_ref();
        if let Some(link) = self.peers.links.get_mut(&to)
            && let Some(offer) = self.offer.up_to(link.status.epoch).or(own)
            && link.status.confirmed < offer.block.height
        {
            link.has_been_offered = true;
            self.port.io().send(vec![to], &Message::offer(to, offer.clone()));
        }
    }

    /// Drops the offers that have had their time, and keeps a producer from going on past any other.
    pub(super) fn tend_offer(&mut self) {
        if self.offer.latest().is_some() {
            let (keeps, ours) = (self.keeps_offers(), self.chain.last_final());
            self.offer.retain(&mut self.port.io(), |offered| keeps && is_later(offered, ours));
        }
        let offered = self.offer.latest().map(|it| it.height);
        self.with_producer(|it, around| it.await_followers(around, offered));
    }
}
