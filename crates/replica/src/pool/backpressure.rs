//! Telling the followers below that what they forward has to wait for room in a block.
//!
//! A follower cannot see that for itself: a full block may be the last of a backlog. So a node whose
//! pool is nearly full says so, and so does every follower that has been told. They then
//! refuse their own clients, until they are told that there is room again.

use super::{Around, Mempool};
use crate::{Message, Place, Version};

impl Around<'_> {
    /// Whether a node between this follower and the producers is nearly full.
    pub(super) fn is_upstream_full(&self) -> bool {
        self.upstream.and_then(|peer| self.peers.links.get(&peer)).is_some_and(|link| link.is_full)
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
            let is_due = link.was_told_full != is_full && (link.gives == Place::Fed || !is_full);
            if is_due && link.version >= Version::FIFTH {
                link.was_told_full = is_full;
                untold.push(peer);
            }
        }
        around.io.send(untold, &Message::Full(is_full));
    }
}
