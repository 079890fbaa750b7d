//! A proposal without the signatures of its certificates, which its receiver has had as votes.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Block, BlockRef, Phase};

/// What the votes of one certificate say.
pub type Subject = (Phase, BlockRef);

/// A leader's block, and which certificates justify its parent.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Abridged {
    /// The block.
    pub block: Arc<Block>,
    /// The leader's highest anchor.
    pub anchor: Subject,
    /// `None` if the parent is the anchor.
    pub parent: Option<Subject>,
}
