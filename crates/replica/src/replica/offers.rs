//! Where [offers](crate::overlay::offer) meet the rest of the node.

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

    /// Takes a certificate that is shown outside a feed.
    pub(super) fn hear_offer(&mut self, from: Peer, certificate: &Arc<Certificate>) {
        if !self.keeps_offers() {
            return;
        }
        let ours = self.chain.last_final();
        if self.offer.note(&mut self.port.io(), certificate, ours) {
            if self.seeks_chain() {
                let height = certificate.block.height;
                tracing::warn!(
                    "{from} holds final block {height}, or has heard of a node that does"
                );
            }
            self.peers
                .matching(|peer, _| peer != from)
                .into_iter()
                .for_each(|to| self.show_offer(to));
            if let Role::Follower(follower) = &mut self.role {
                follower.seekers.has_news = true;
            }
        }
        let keeps_source =
            self.with_producer(|it, around| it.keep_source(around, from, certificate.block));
        if keeps_source == Some(true) {
            self.go_on_from(certificate);
        }
    }

    /// Shows `to` the offer, or else this node's last final certificate, if it lacks that block.
    pub(super) fn show_offer(&mut self, to: Peer) {
        let own = self.chain.finalized().certificate.as_ref();
        if let Some(offer) = self.offer.kept().or(own)
            && let Some(link) = self.peers.links.get_mut(&to)
            && link.status.confirmed < offer.block.height
        {
            link.has_been_offered = true;
            self.port.io().send(vec![to], &Message::offer(to, offer.clone()));
        }
    }

    /// Drops an offer that has had its time, and keeps a producer from going on past any other.
    pub(super) fn tend_offer(&mut self) {
        if let Some(offer) = self.offer.kept().cloned() {
            let is_learnt = self
                .chain
                .tree
                .best_final
                .as_ref()
                .is_some_and(|it| it.block.round >= offer.block.round);
            if !self.keeps_offers() || !is_later(offer.block, self.chain.last_final()) {
                self.offer.discard(&mut self.port.io());
            } else if !is_learnt
                && self.port.committees.voters(&offer).is_ok()
                && self.with_producer(|it, around| it.follows_offers(&around.io)) == Some(true)
            {
                self.go_on_from(&offer);
            }
        }
        let offered = self.offer.kept().map(|it| it.block.height);
        self.with_producer(|it, around| it.await_followers(around, offered));
    }

    fn go_on_from(&mut self, certificate: &Arc<Certificate>) {
        self.certify(certificate);
        self.with_producer(|it, around| it.consensus.learn(around.io.now, certificate.clone()));
    }
}
