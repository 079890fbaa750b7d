//! Counting the memory that chunks hold.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use crate::{
    chunk::Kind,
    fork,
    link::{CELL_BYTES, Link},
    node::Node,
};

/// The memory of some chunks. It has a cache line to itself.
#[derive(Default)]
#[repr(align(64))]
pub(crate) struct Meter {
    bytes: AtomicU64,
    /// What each link adds.
    link_bytes: u64,
}

impl Meter {
    /// For saved chunks, any of whose children may be a cell with nothing in it.
    pub(crate) fn of_saved() -> Arc<Self> {
        Arc::new(Self { bytes: 0.into(), link_bytes: CELL_BYTES as u64 * 3 / 4 })
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    #[inline]
    fn weigh(&self, node: &Node) -> u64 {
        node.memory_bytes() + self.link_bytes * node.links().len() as u64
    }
}

/// A chunk that counts on a meter for as long as it is held.
pub(crate) struct Held {
    node: Node,
    meter: Arc<Meter>,
}

impl Held {
    #[inline]
    pub(crate) fn new(node: Node, meter: &Arc<Meter>) -> Self {
        meter.bytes.fetch_add(meter.weigh(&node), Relaxed);
        Self { node, meter: meter.clone() }
    }

    #[inline]
    pub(crate) fn node(&self) -> &Node {
        &self.node
    }

    /// The size of its body and the number of its links must stay.
    pub(crate) fn node_mut(&mut self) -> &mut Node {
        &mut self.node
    }
}

impl Drop for Held {
    #[inline]
    fn drop(&mut self) {
        self.meter.bytes.fetch_sub(self.meter.weigh(&self.node), Relaxed);
    }
}

/// Makes a store's dirty chunks, and counts the memory that they hold.
#[derive(Default)]
pub(crate) struct Dirty {
    /// The two threads of a large update count apart, or they would pass one cache line to and fro
    /// for every chunk.
    trees: [Arc<Meter>; 2],
    blobs: Arc<Meter>,
}

impl Dirty {
    pub(crate) fn bytes(&self) -> u64 {
        self.tree_bytes() + self.blobs.bytes()
    }

    pub(crate) fn tree_bytes(&self) -> u64 {
        self.trees.iter().map(|meter| meter.bytes()).sum()
    }

    pub(crate) fn make(&self, node: Node) -> Link {
        let of_trees = &self.trees[usize::from(fork::is_second())];
        let meter = if node.kind() == Kind::Blob { &self.blobs } else { of_trees };
        Link::made(node, meter)
    }
}
