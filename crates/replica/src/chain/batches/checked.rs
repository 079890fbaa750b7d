//! The batches whose signatures need no check, because this node or a majority has made it.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use marrowgate_types::BatchHash;
use parking_lot::Mutex;

use crate::limits::MAX_BLOCK_BATCHES;

/// The oldest are forgotten beyond this many.
const REMEMBERED: usize = 2 * MAX_BLOCK_BATCHES;

/// The latest of them. Clones share it, so that any thread can drop a repeat before checking it.
#[derive(Debug, Clone, Default)]
pub(crate) struct Checked(Arc<Mutex<Latest>>);

#[derive(Debug, Default)]
struct Latest {
    hashes: BTreeSet<BatchHash>,
    order: VecDeque<BatchHash>,
}

impl Checked {
    pub(crate) fn add(&self, new: &[BatchHash]) {
        let Latest { hashes, order } = &mut *self.0.lock();
        order.extend(new.iter().filter(|&&hash| hashes.insert(hash)));
        for hash in order.drain(..order.len().saturating_sub(REMEMBERED)) {
            hashes.remove(&hash);
        }
    }

    pub(crate) fn contains(&self, hash: BatchHash) -> bool {
        self.0.lock().hashes.contains(&hash)
    }
}
