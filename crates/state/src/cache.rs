//! Which saved chunks stay in memory.
//!
//! The cache has no table: a chunk lies in its [cell](crate::link), and dies with it. The cache only
//! lists the cells that it has filled, and when they hold too much, empties those that have gone
//! unused. That is the clock algorithm.
//!
//! A large cache lends its room to trees' dirty chunks. Under scattered writes most of a state is dirty
//! before a checkpoint and saved after it, and would otherwise need room twice.
//!
//! Blobs are left to the system's own file cache. A page is seldom read twice before it is rewritten,
//! so here they would only push out the branches that every read passes through.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
};

use parking_lot::Mutex;

use crate::{
    chunk::Kind,
    link::Cell,
    memory::{Dirty, Held, Meter},
    node::Node,
    trie::read::totals,
};

/// The room that is never lent, so that reads always have some.
const UNLENT_BYTES: u64 = 256 << 20;
/// A branch with no more entries than this lies just above its buckets.
const NEAR_BUCKETS_ENTRIES: u64 = 512;
/// How many cells are listed before the dead ones among them are first looked for.
const LEAST_LISTED: usize = 1024;

/// Why a chunk is at hand, which tells how likely it is to be read again.
#[derive(Clone, Copy)]
pub(crate) enum Want {
    /// A key leads to it.
    ByKey,
    /// A listing passes it. A tree's lowest levels are then cached only while there is room, or
    /// one pass over a large tree would turn the whole cache over for nothing.
    Listed,
    /// A checkpoint has written it. The same holds for a bucket, unless it had borrowed its room.
    Written,
}

pub(crate) struct Cache {
    room_bytes: u64,
    meter: Arc<Meter>,
    /// Cells that have yet to join the clock. They wait here so that no reader waits for its hand.
    newcomers: Mutex<Vec<Weak<Cell>>>,
    clock: Mutex<Clock>,
}

#[derive(Default)]
struct Clock {
    /// The hand is at the front.
    cells: VecDeque<Weak<Cell>>,
    /// How many there were when the dead were last taken out.
    living: usize,
}

impl Clock {
    /// A dead cell keeps its own memory for as long as it is listed.
    fn forget_the_dead(&mut self) {
        self.cells.retain(|cell| cell.strong_count() > 0);
        self.living = self.cells.len();
        self.cells.shrink_to(2 * self.living);
    }
}

/// Notes that a key has led to `node`. Evicting a parent evicts all below it, so it has more lives.
#[inline]
pub(crate) fn touch(cell: &Cell, node: &Node) {
    cell.lives.store(if matches!(node, Node::Parent(_)) { 3 } else { 1 }, Relaxed);
}

impl Cache {
    pub(crate) fn new(room_bytes: u64) -> Self {
        let (newcomers, clock) = Default::default();
        Self { room_bytes, meter: Meter::of_saved(), newcomers, clock }
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.meter.bytes()
    }

    /// The room that `dirty` chunks have borrowed.
    pub(crate) fn lent_bytes(&self, dirty: &Dirty) -> u64 {
        self.room_bytes.saturating_sub(UNLENT_BYTES).min(dirty.tree_bytes())
    }

    fn room_bytes(&self, dirty: &Dirty) -> u64 {
        self.room_bytes - self.lent_bytes(dirty)
    }

    fn admits(&self, node: &Node, want: Want, dirty: &Dirty) -> bool {
        let is_needed = match want {
            Want::ByKey => true,
            Want::Listed => {
                node.kind() == Kind::Branch && totals(node).count > NEAR_BUCKETS_ENTRIES
            }
            // Its children would go with it.
            Want::Written => !node.links().is_empty() || self.lent_bytes(dirty) > 0,
        };
        node.kind() != Kind::Blob && (is_needed || self.has_room(dirty))
    }

    /// Whether it can take more chunks without evicting any.
    pub(crate) fn has_room(&self, dirty: &Dirty) -> bool {
        self.bytes() < self.room_bytes(dirty) / 16 * 15
    }

    /// Offers it a chunk that was read from the packs, and gives the copy that is to be used.
    pub(crate) fn offer(&self, cell: &Arc<Cell>, node: Node, want: Want, dirty: &Dirty) -> Node {
        if !self.admits(&node, want, dirty) {
            return node;
        }
        let filled = cell.fill(node, &self.meter).inspect(|node| {
            cell.lives.store(u8::from(matches!(node, Node::Parent(_))), Relaxed);
            self.newcomers.lock().push(Arc::downgrade(cell));
            self.trim(dirty);
        });
        filled.unwrap_or_else(|first| first)
    }

    /// Takes dirty chunks that have just become readable from the packs, and keeps those that it may.
    /// Says whether those are most of their bytes.
    pub(crate) fn saved(
        &self,
        chunks: impl Iterator<Item = (Arc<Cell>, Node)>,
        dirty: &Dirty,
    ) -> bool {
        let (mut kept, mut kept_bytes, mut other_bytes) = (Vec::new(), 0, 0);
        for (cell, node) in chunks {
            let is_kept = self.admits(&node, Want::Written, dirty);
            *if is_kept { &mut kept_bytes } else { &mut other_bytes } += node.memory_bytes();
            cell.save(is_kept.then(|| Held::new(node, &self.meter)));
            kept.extend(is_kept.then(|| Arc::downgrade(&cell)));
        }
        self.newcomers.lock().append(&mut kept);
        self.trim(dirty);
        kept_bytes > other_bytes
    }

    /// Frees the cells of chunks that have been replaced.
    pub(crate) fn forget_the_dead(&self) {
        self.clock.lock().forget_the_dead();
    }

    /// Evicts until the chunks fit, unless another thread is at it.
    pub(crate) fn trim(&self, dirty: &Dirty) {
        let Some(mut clock) = self.clock.try_lock() else { return };
        clock.cells.extend(self.newcomers.lock().drain(..));
        while self.bytes() > self.room_bytes(dirty)
            && let Some(listed) = clock.cells.pop_front()
        {
            let Some(cell) = listed.upgrade() else { continue };
            match cell.lives.load(Relaxed).checked_sub(1) {
                Some(lives) => {
                    cell.lives.store(lives, Relaxed);
                    clock.cells.push_back(listed);
                }
                None => cell.evict(),
            }
        }
        if clock.cells.len() > 2 * clock.living + LEAST_LISTED {
            clock.forget_the_dead();
        }
    }
}
