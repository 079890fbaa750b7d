//! How a producer gets blocks that only followers hold, as after most producers were restored.
//!
//! A producer whose committee makes no blocks *seeks the chain* if its disk is blank or a follower is ahead, and
//! says so in its status. A follower then keeps its link and shows its last certificates, and the producer
//! fetches from it as from any peer. Producers dial no followers, but in a halt every follower keeps dialling.
//!
//! It takes a follower's state only if that follower has seals of all the skipped blocks. Otherwise its log
//! asks for a restore from the follower.

use std::sync::Arc;

use marrowgate_types::{BlockRef, Certificate};

use super::Replica;
use crate::past::Past;
use crate::{Hindrance, Message, Peer, Place};

/// Whether `theirs` can be a descendant of `ours`. Along one chain, heights and rounds rise together.
pub(super) fn is_later(theirs: BlockRef, ours: BlockRef) -> bool {
    theirs.height > ours.height && theirs.round > ours.round
}

impl Replica {
    /// Whether this is a producer whose committee can make no blocks.
    pub(super) fn is_stalled(&self) -> bool {
        let (params, uptime_ms) = (&self.port.epoch.params, self.port.uptime_ms);
        self.role.producer().is_some_and(|it| it.is_surely_stalled(params, uptime_ms))
    }

    /// Whether this producer is alone, or hears so many blank ones that only a restart can help.
    fn has_no_sound_majority(&self) -> bool {
        let hindrance = self.role.producer().and_then(|it| it.consensus.hindrance());
        matches!(hindrance, Some(Hindrance::TooManyRestored { .. }))
            || self.port.committees.latest().size() == 1
    }

    fn has_follower_ahead(&self) -> bool {
        let own = self.chain.confirmed().block.height;
        let mut links = self.peers.links.iter();
        links.any(|(peer, link)| peer.producer().is_none() && link.status.confirmed > own)
    }

    pub(super) fn seeks_chain(&self) -> bool {
        self.is_stalled()
            && match self.past {
                Past::Single => self.has_old_disk() || self.has_follower_ahead(),
                Past::Unknown => self.has_old_disk() && self.has_no_sound_majority(),
                Past::GoneBack => false,
            }
    }

    /// A follower's answer to the status of a producer.
    pub(super) fn help_producer(&mut self, to: Peer) {
        let is_due = to.producer().is_some() && !self.role.is_producer();
        let Some(link) = self.peers.links.get_mut(&to).filter(|_| is_due) else { return };
        let is_needed = link.status.seeks_chain;
        link.gives = if is_needed { Place::Spare } else { Place::None };
        let own = [self.chain.finalized(), self.chain.confirmed()].map(|it| it.certificate.clone());
        for certificate in own.into_iter().flatten().filter(|_| is_needed) {
            self.port.io().send(vec![to], &Message::Certified { certificate, block: None });
        }
    }

    /// Takes a certificate that is shown outside a feed, and fetches its block if a follower can give it.
    pub(super) fn hear_of_block(&mut self, from: Peer, certificate: &Arc<Certificate>) {
        let is_wanted = self.seeks_chain()
            && from.producer().is_none()
            && is_later(certificate.block, self.chain.last_final());
        let link = self.peers.links.get_mut(&from);
        if let Some(link) =
            link.filter(|it| is_wanted && it.status.confirmed >= certificate.block.height)
        {
            (link.gets, self.uses_followers) = (Place::Spare, true);
            self.certify(certificate);
        }
    }

    /// Lets the followers go once blocks are made again, and has a restart's base fetched and run.
    pub(super) fn tend_stall(&mut self) {
        if self.uses_followers {
            let own = self.chain.finalized().block.height;
            let shown = self.chain.tree.best_final.as_ref().map(|it| it.block.height);
            let later_block = shown.filter(|&it| it > own && self.is_stalled());
            self.with_producer(|it, around| {
                it.later_block = later_block;
                it.tell_of_held_blocks(around);
            });
            self.uses_followers = self.seeks_chain() || later_block.is_some();
            if !self.uses_followers && self.role.is_producer() {
                self.peers.links.values_mut().for_each(|link| link.gets = Place::None);
            }
        }
        // It may have no certificate that anyone would show.
        let base = self.port.committees.restart().map(|it| it.base);
        if let Some(base) = base.filter(|it| it.round > self.chain.confirmed().block.round)
            && self.role.is_producer()
        {
            self.chain.tree.seek(base);
        }
    }
}
