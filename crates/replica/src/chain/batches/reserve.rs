//! Batches that this node keeps for a while in case a block names them, and that it never proposes itself.

use std::collections::{BTreeMap, VecDeque};

use marrowgate_types::{BatchHash, Height};

use crate::HeldBatch;

/// The oldest are dropped beyond this size.
const MAX_BYTES: usize = 32 << 20;

#[derive(Debug, Default)]
pub(super) struct Reserve {
    /// For how many of this node's blocks each is kept.
    life_blocks: u64,
    batches: BTreeMap<BatchHash, HeldBatch>,
    /// Each with the confirmed height at its arrival.
    arrivals: VecDeque<(Height, BatchHash)>,
    bytes: usize,
}

impl Reserve {
    pub(super) fn new(life_blocks: u64) -> Self {
        Self { life_blocks, ..Self::default() }
    }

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
        while let Some((_, hash)) = self.arrivals.pop_front_if(|(since, _)| {
            self.bytes > MAX_BYTES || since.0 + self.life_blocks < height.0
        }) {
            self.remove(hash);
        }
    }
}
