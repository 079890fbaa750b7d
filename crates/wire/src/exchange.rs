//! What one node's mempool tells another's.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::Transaction;

use super::piece::Piece;
use crate::Lane;

/// A message between mempools.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub enum Exchange {
    /// Asks a node to keep transactions on its disk, and to see them into a block if nobody else does.
    Keep {
        /// Returns in the answer.
        id: u64,
        /// How many blocks the asker expects to need for them.
        blocks: u16,
        /// Whether they are forwarded up the tree too, so that they cross a follower's link once.
        forwarded: bool,
        /// What to keep.
        transactions: Vec<Transaction>,
    },
    /// The answer to [`Exchange::Keep`].
    Kept {
        /// As asked.
        id: u64,
        /// Whether every one is now on the sender's disk, or can no longer take effect.
        all: bool,
    },
    /// From a busy author to one producer, and from that one to the rest.
    Piece(Arc<Piece>),
    /// Says what has arrived: batches by their hash, and forwarded transactions by the id of the first.
    Receipts(Vec<[u8; 32]>),
}

impl Exchange {
    pub(crate) fn lane(&self) -> Lane {
        match self {
            Self::Keep { .. } | Self::Piece(_) => Lane::Batches,
            Self::Kept { .. } | Self::Receipts(_) => Lane::Votes,
        }
    }

    pub(crate) fn name(&self) -> &'static str {
        match self {
            Self::Keep { .. } => "keep",
            Self::Kept { .. } => "kept",
            Self::Piece(_) => "piece",
            Self::Receipts(_) => "receipts",
        }
    }
}
