//! Telling the followers below that what they forward has to wait for room in a block.
//!
//! A follower cannot see that for itself: a full block may be the last of a backlog. So a node whose
//! pool is nearly full says so, and so does every follower that has been told. They then
//! refuse their own clients, until they are told that there is room again.
//!
//! Both notices are receipts for a name that no flight has, which a node of 0.5.0 ignores.

use super::window::Name;
use super::{Around, Exchange, Mempool};
use crate::{Message, Peer, Place};

const FULL: Name = [0xff; 32];
const HAS_ROOM: Name = [0; 32];

impl Around<'_> {
    /// Whether a node between this follower and the producers is nearly full.
    pub(super) fn is_upstream_full(&self) -> bool {
        self.upstream.and_then(|peer| self.peers.links.get(&peer)).is_some_and(|link| link.is_full)
    }

    /// Takes a receipt for a notice, if it is one.
    pub(super) fn take_notice(&mut self, from: Peer, name: Name) {
        if name == FULL || name == HAS_ROOM {
            self.peers.links.entry(from).and_modify(|link| link.is_full = name == FULL);
        }
    }
}

impl Mempool {
    /// Tells each follower that it feeds what that does not know yet.
    pub(super) fn push_back(&mut self, around: &mut Around<'_>) {
        let is_full = self.intake.is_nearly_full || around.is_upstream_full();
        if !std::mem::replace(&mut self.was_full, is_full) && !is_full {
            return;
        }
        if !is_full && !around.io.is_producer() {
            self.door.open();
        }
        let mut untold = Vec::new();
        for (&peer, link) in &mut around.peers.links {
            if link.was_told_full != is_full && (link.gives == Place::Fed || !is_full) {
                link.was_told_full = is_full;
                untold.push(peer);
            }
        }
        if !untold.is_empty() {
            let notice = Exchange::Receipts(vec![if is_full { FULL } else { HAS_ROOM }]);
            around.io.send(untold, &Message::Mempool(notice));
        }
    }
}
