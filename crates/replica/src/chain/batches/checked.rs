//! The batches whose signatures need no check, because this node or a majority has made it.

use std::collections::BTreeSet;
use std::sync::Arc;

use marrowgate_types::BatchHash;
use parking_lot::Mutex;

use crate::limits::MAX_BLOCK_BATCHES;

/// It remembers at least this many, and at most twice as many.
const REMEMBERED: usize = 2 * MAX_BLOCK_BATCHES;

/// The latest of them. Clones share it, so that any thread can drop a repeat before checking it.
#[derive(Debug, Clone, Default)]
pub(crate) struct Checked(Arc<Mutex<Latest>>);

#[derive(Debug, Default)]
struct Latest {
    newer: BTreeSet<BatchHash>,
    older: BTreeSet<BatchHash>,
}

impl Checked {
    pub(crate) fn add(&self, new: &[BatchHash]) {
        let Latest { newer, older } = &mut *self.0.lock();
        for &hash in new {
            if newer.insert(hash) && newer.len() == REMEMBERED {
                *older = std::mem::take(newer);
            }
        }
    }

    pub(crate) fn contains(&self, hash: BatchHash) -> bool {
        let Latest { newer, older } = &*self.0.lock();
        newer.contains(&hash) || older.contains(&hash)
    }
}
