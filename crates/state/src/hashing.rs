//! Giving dirty chunks their hashes. A chunk is hashed only after all that it links to, so a walk
//! stops at the first hashed chunk that it meets, and costs in proportion to what changed.

use std::{cmp::Reverse, sync::Arc};

use hashbrown::HashSet;
use marrowgate_types::{Hash, hash_each};

use crate::{
    fork,
    link::{Cell, Link, Visitor},
    node::Node,
};

/// The memory of the chunks that are gathered to be hashed side by side. They stay in the
/// processor's cache meanwhile.
const BATCH_BYTES: u64 = 384 << 10;

/// Hashes every chunk from `link` down that has no hash yet.
pub(crate) fn hash_all(link: &Link) {
    let walk = |chunks_left, backwards| {
        let mut hasher = Hasher { chunks_left, backwards, ..Hasher::default() };
        let walked = link.walk_dirty(&mut hasher);
        hasher.batch.hash();
        walked
    };
    if walk(fork::LARGE, false).is_err() {
        // They start from opposite ends and stop where they meet, so the halves need no planning.
        _ = fork::both(|| walk(usize::MAX, false), || walk(usize::MAX, true));
    }
}

/// Chunks that wait to be hashed side by side.
#[derive(Default)]
pub(crate) struct Batch {
    chunks: Vec<(usize, Arc<Cell>, Node)>,
    bytes: u64,
    encodings: Vec<u8>,
}

impl Batch {
    /// Adds a chunk, and hashes them all if they are enough. It is quickest if the chunk's children
    /// are hashed, or are here with a greater `depth`.
    pub(crate) fn add(&mut self, depth: usize, cell: Arc<Cell>, node: Node) {
        self.bytes += node.memory_bytes();
        self.chunks.push((depth, cell, node));
        if self.bytes >= BATCH_BYTES {
            self.hash();
        }
    }

    pub(crate) fn hash(&mut self) {
        self.chunks.sort_by_key(|&(depth, ..)| Reverse(depth));
        for level in self.chunks.chunk_by(|a, b| a.0 == b.0) {
            if let [(_, cell, node)] = level {
                node.encode(&mut self.encodings);
                cell.set_hash(Hash::of(&self.encodings));
                continue;
            }
            self.encodings.clear();
            let spans = Vec::from_iter(level.iter().map(|(.., node)| {
                let start = self.encodings.len();
                node.append_to(&mut self.encodings);
                start..self.encodings.len()
            }));
            let chunks = Vec::from_iter(spans.into_iter().map(|span| &self.encodings[span]));
            let hashes = hash_each(&chunks);
            level.iter().zip(hashes).for_each(|((_, cell, _), hash)| cell.set_hash(hash));
        }
        self.chunks.clear();
        self.bytes = 0;
    }
}

#[derive(Default)]
struct Hasher {
    chunks_left: usize,
    backwards: bool,
    batch: Batch,
    in_batch: HashSet<*const Cell>,
}

/// There are more chunks than the hasher was to hash.
struct MoreToDo;

impl Visitor for Hasher {
    type Error = MoreToDo;

    fn goes_backwards(&self) -> bool {
        self.backwards
    }

    fn may_want(cell: &Cell) -> bool {
        !cell.is_hashed()
    }

    /// A shared chunk that is met again ends the batch, since its new parent may lie deeper.
    fn wants(&mut self, cell: &Arc<Cell>) -> bool {
        if !cell.is_hashed() && self.in_batch.contains(&Arc::as_ptr(cell)) {
            self.batch.hash();
        }
        !cell.is_hashed()
    }

    fn visit(&mut self, depth: usize, cell: Arc<Cell>, node: Node) -> Result<(), MoreToDo> {
        self.chunks_left = self.chunks_left.checked_sub(1).ok_or(MoreToDo)?;
        if self.batch.chunks.is_empty() {
            self.in_batch.clear();
        }
        self.in_batch.insert(Arc::as_ptr(&cell));
        self.batch.add(depth, cell, node);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Store, Value};

    #[test]
    fn a_chunk_that_many_paths_reach_is_hashed_once() {
        let store = Store::in_memory();
        let mut tree = store.tree();
        for _ in 0..200 {
            let twice = Value::default().with_tree(&tree).with_tree(&tree);
            tree = store.tree();
            tree.insert(b"below", twice).unwrap();
        }
        let mut hasher = Hasher { chunks_left: 200, ..Hasher::default() };
        assert!(tree.link().walk_dirty(&mut hasher).is_ok());
    }
}
