//! The messages that keep a link of the follower tree in order.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::Block;

use crate::Endpoint;

/// What the two ends of a link in the tree say besides asking for places and granting them.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub enum Tending {
    /// Down a feed, so often that its end is soon noticed.
    Beat,
    /// Ahead of asking to be fed: the first bytes of the hashes of the sender's recent batches.
    Holds(Vec<u64>),
    /// A spare that has an upstream asks to be fed, if there is a vacancy.
    Move,
    /// Down a feed, after its batches: a block that is being voted on. Nothing proves that, so it is only
    /// run, to be ready when its certificate comes.
    Proposed(Arc<Block>),
    /// Down a feed: where the sender has newly reached nodes that have blocks, as when one has moved.
    /// On any link, while the chain stands still: where it has reached nodes that seek the chain.
    Leads(Vec<Endpoint>),
}
