//! What only a producer has, or only a follower.

use crate::Peer;
use crate::overlay::Follower;
use crate::producer::Producer;

pub(super) enum Role {
    /// It votes, and takes blocks from the other producers.
    Producer(Box<Producer>),
    /// It takes blocks from an upstream, which it finds for itself.
    Follower(Box<Follower>),
}

impl Role {
    pub(super) fn is_producer(&self) -> bool {
        matches!(self, Self::Producer(_))
    }

    pub(super) fn producer(&self) -> Option<&Producer> {
        if let Self::Producer(producer) = self { Some(producer) } else { None }
    }

    pub(super) fn producer_mut(&mut self) -> Option<&mut Producer> {
        if let Self::Producer(producer) = self { Some(producer) } else { None }
    }

    /// Whether this is a follower that is asking `peer` for a place.
    pub(super) fn is_asking(&self, peer: Peer) -> bool {
        matches!(self, Self::Follower(follower) if follower.is_asking(peer))
    }

    /// Whether this is a follower that is asking `peer` to feed it.
    pub(super) fn awaits_feed_from(&self, peer: Peer) -> bool {
        matches!(self, Self::Follower(follower) if follower.awaits_feed_from(peer))
    }
}
