//! Who is at the other end of a link.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Address, ProducerId};

/// Another node, known by the key that it proved when the link was made.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum Peer {
    /// A node whose key has a seat.
    Producer(ProducerId),
    /// Any other node.
    Follower(Address),
}

impl Peer {
    /// Its id, if it is a producer.
    pub fn producer(self) -> Option<ProducerId> {
        match self {
            Self::Producer(id) => Some(id),
            Self::Follower(_) => None,
        }
    }
}

impl fmt::Display for Peer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Producer(id) => write!(f, "producer {id}"),
            Self::Follower(key) => write!(f, "follower {key}"),
        }
    }
}
