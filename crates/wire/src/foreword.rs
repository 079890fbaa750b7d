//! Sending most of a block's bytes before its slot, so that its proposal is a packet or two.
//!
//! Among 60 producers a block lists some 360 batches and 40 steps, which is 12 packets. A lane that
//! carries only votes has a congestion window of about four, so those take three round trips. A leader
//! knows nearly all of both lists beforehand. It sends them then, and its proposal leaves them out.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{BatchHash, Block, BlockHash, Continuation};

use crate::Abridged;

/// How a leader expects its next block to begin, or an addition to that. It binds nobody.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Foreword {
    /// The block's steps. Without them, this adds to the sender's last foreword.
    pub continuations: Option<Vec<Continuation>>,
    /// Its next batches.
    pub batches: Vec<BatchHash>,
}

/// An abridged proposal whose block lacks what its leader's foreword has.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Remainder {
    /// What is left.
    pub abridged: Abridged,
    /// The whole block's. So a foreword that is stale or incomplete cannot make another block of it.
    pub hash: BlockHash,
}

impl Foreword {
    /// The most steps, and the most batches, in all.
    pub const MAX_ITEMS: usize = 4_096;

    /// Takes the sender's `next`. One that would grow too long is forgotten.
    pub fn add(&mut self, next: Self) {
        match next.continuations {
            Some(_) => *self = next,
            None => self.batches.extend(next.batches),
        }
        if self.continuations.as_ref().map_or(0, Vec::len).max(self.batches.len()) > Self::MAX_ITEMS
        {
            *self = Self::default();
        }
    }

    /// The batches that follow this foreword's, if a block with these lists begins as it says.
    pub fn rest_of<'a>(
        &self,
        steps: &[Continuation],
        batches: &'a [BatchHash],
    ) -> Option<&'a [BatchHash]> {
        batches
            .strip_prefix(&self.batches[..])
            .filter(|_| self.continuations.as_deref() == Some(steps))
    }

    /// What is left of a proposal, if its block begins as this says.
    pub fn shorten(&self, whole: &Abridged) -> Option<Remainder> {
        let block = &*whole.block;
        let batches = self.rest_of(&block.continuations, &block.batches)?.to_vec();
        let left = Arc::new(Block { continuations: Vec::new(), batches, ..block.clone() });
        Some(Remainder { abridged: Abridged { block: left, ..whole.clone() }, hash: block.hash() })
    }

    /// The proposal that was shortened, if this is the foreword that it was shortened by.
    pub fn restore(&self, Remainder { abridged, hash }: &Remainder) -> Option<Abridged> {
        let block = Block {
            continuations: self.continuations.clone()?,
            batches: [&self.batches[..], &abridged.block.batches].concat(),
            ..Block::clone(&abridged.block)
        };
        (block.hash() == *hash).then(|| Abridged { block: Arc::new(block), ..abridged.clone() })
    }
}
