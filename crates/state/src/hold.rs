//! How long an old state may be kept for somebody else, such as a client or a peer.
//!
//! What an old state costs on disk is what has replaced its chunks since. That is no more than has been
//! written meanwhile, and no more than the packs hold. A state that changes little, or one on a roomy
//! disk, can therefore be held for long. No number of holds fills a disk, since together they cost no
//! more than the bound of the oldest.

use std::sync::atomic::Ordering::Relaxed;

use crate::Tree;

/// A tree that is kept as a favour. Its owner drops it once it is no longer [affordable](Self::is_affordable).
#[derive(Debug, Clone)]
pub struct Hold {
    tree: Tree,
    written_bytes: u64,
}

impl Hold {
    /// Begins to hold `tree`, which the node still needs for itself.
    pub fn new(tree: Tree) -> Self {
        Self { written_bytes: tree.store().0.packs.written_bytes.load(Relaxed), tree }
    }

    /// Whether the disk has room for twice what this may cost, once the next checkpoint is written.
    pub fn is_affordable(&self) -> bool {
        let (store, packs) = (self.tree.store(), &self.tree.store().0.packs);
        let since_bytes = packs.written_bytes.load(Relaxed) - self.written_bytes;
        let cost_bytes = since_bytes.min(packs.bytes.load(Relaxed)) + store.dirty_bytes();
        cost_bytes <= packs.free_bytes() / 2
    }
}
