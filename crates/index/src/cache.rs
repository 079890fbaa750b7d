//! The blocks that were read last, decoded, since lookups cluster in a few recent ones.

use std::collections::VecDeque;
use std::sync::Arc;

use marrowgate_replica::Summary;
use marrowgate_types::{BlockHash, Height};
use parking_lot::Mutex;

use super::permit::LARGE_BYTES;

const MAX_BYTES: usize = 48 << 20;
const MAX_BLOCKS: usize = 256;
/// Senders are waiting for this many of the newest blocks. Reading older ones evicts none of them,
/// unless it is large.
pub const NEWEST_BLOCKS: u64 = 3;
const MISSED_BLOCKS: usize = 4;
const READS_ALONE: u32 = 32;

/// A height, with the block's hash unless it has long been final. A fork switch therefore needs no
/// eviction.
pub(super) type Name = (Height, Option<BlockHash>);

/// Each list has the least recently used last.
#[derive(Default)]
pub(super) struct BlockCache {
    blocks: Mutex<VecDeque<(Name, usize, Arc<Summary>)>>,
    /// The last few blocks that were sought and not found, and how often.
    missed: Mutex<VecDeque<(Name, u32)>>,
}

impl BlockCache {
    /// Whether to read one receipt of a block by itself. That takes milliseconds and decoding a
    /// large block a hundred times as long, so it suits scattered lookups, and not a run of them.
    pub(super) fn should_read_alone(&self, name: Name) -> bool {
        if self.get(name).is_some() {
            return false;
        }
        let mut missed = self.missed.lock();
        let earlier = missed.iter().position(|entry| entry.0 == name);
        let count = earlier.and_then(|at| missed.remove(at)).map_or(0, |entry| entry.1);
        if count < READS_ALONE {
            missed.push_front((name, count + 1));
            missed.truncate(MISSED_BLOCKS);
        }
        count < READS_ALONE
    }

    /// A block, after its size in bytes.
    pub(super) fn get(&self, name: Name) -> Option<(usize, Arc<Summary>)> {
        let mut blocks = self.blocks.lock();
        let position = blocks.iter().position(|entry| entry.0 == name)?;
        let entry = blocks.remove(position)?;
        blocks.push_front(entry);
        Some((blocks[0].1, blocks[0].2.clone()))
    }

    /// Frees a block that is above the limit by itself, before another is decoded to take its place.
    pub(super) fn make_room(&self) {
        let _freed_without_the_lock = self.blocks.lock().pop_front_if(|entry| entry.1 > MAX_BYTES);
    }

    /// The block that was added last stays, whatever its size.
    pub(super) fn insert(&self, name: Name, block: Arc<Summary>) {
        let bytes = block.outcome.heap_bytes() + size_of_val(&block.block.continuations[..]);
        let mut blocks = self.blocks.lock();
        blocks.retain(|entry| entry.0 != name);
        blocks.push_front((name, bytes, block));
        let mut total = 0;
        let fitting = blocks.iter().take(MAX_BLOCKS).take_while(|entry| {
            total += entry.1;
            total <= MAX_BYTES
        });
        let kept = fitting.count().max(1);
        let newest = blocks.iter().map(|entry| entry.0.0).max().unwrap_or(name.0);
        let (awaited, evicted): (Vec<_>, Vec<_>) =
            blocks.drain(kept..).partition(|&((height, _), bytes, _)| {
                height.0 + NEWEST_BLOCKS > newest.0 && bytes <= LARGE_BYTES
            });
        blocks.extend(awaited);
        // Freeing a large block takes long enough to do it without the lock.
        drop(blocks);
        drop(evicted);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_of_lookups_decodes_its_blocks_and_scattered_ones_decode_none() {
        let first_decoded = |blocks: u64| {
            let cache = BlockCache::default();
            (0..10_000).find(|lookup| !cache.should_read_alone((Height(lookup % blocks), None)))
        };
        assert_eq!([1, 2, 20].map(first_decoded), [Some(32), Some(64), None]);
    }
}
