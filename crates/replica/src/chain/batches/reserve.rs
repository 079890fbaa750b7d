//! Batches that this node keeps for a while in case a block names them, and that it never proposes itself.

use std::collections::{BTreeMap, VecDeque};

use marrowgate_types::{BatchHash, Height};

use crate::HeldBatch;

/// The oldest are dropped beyond this size, and after so many blocks.
const MAX_BYTES: usize = 32 << 20;
const LIFE_BLOCKS: u64 = 32;

#[derive(Debug, Default)]
pub(super) struct Reserve {
    batches: BTreeMap<BatchHash, HeldBatch>,
    /// Each with the confirmed height at its arrival.
    arrivals: VecDeque<(Height, BatchHash)>,
    bytes: usize,
}

impl Reserve {
    pub(super) fn get(&self, hash: BatchHash) -> Option<HeldBatch> {
        self.batches.get(&hash).cloned()
    }

    pub(super) fn add(&mut self, batch: &HeldBatch, height: Height) {
        if self.batches.insert(batch.hash(), batch.clone()).is_none() {
            self.bytes += batch.size_bytes();
            self.arrivals.push_back((height, batch.hash()));
            self.trim(height);
        }
    }

    pub(super) fn remove(&mut self, hash: BatchHash) {
        self.bytes -= self.batches.remove(&hash).map_or(0, |it| it.size_bytes());
    }

    pub(super) fn trim(&mut self, height: Height) {
        while let Some((_, hash)) = self
            .arrivals
            .pop_front_if(|(since, _)| self.bytes > MAX_BYTES || since.0 + LIFE_BLOCKS < height.0)
        {
            self.remove(hash);
        }
    }
}
