//! Where each chunk is, in 16 bytes of memory apiece.
//!
//! The index knows only 40 bits of a hash, its *tag*, so different chunks do share tags, and a chunk
//! may have two copies after a crash. An entry is therefore a candidate: only reading it tells which
//! chunk it is.

use std::hash::BuildHasher;

use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::{DefaultHashBuilder, HashTable};
use marrowgate_disk::Position;
use marrowgate_types::Hash;
use parking_lot::Mutex;

/// The chunk has children.
pub(crate) const PARENT: u8 = 1;
/// The current pruning has reached the chunk, and will reach its children.
pub(crate) const MARKED: u8 = 2;
/// The chunk was written or reused since the current pruning began.
pub(crate) const FRESH: u8 = 4;
/// The current sync has seen all that the chunk reaches.
pub(crate) const WHOLE: u8 = 8;

/// The first five bytes of a hash.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tag {
    shard: u8,
    rest: u32,
}

impl Tag {
    pub(crate) const BYTES: usize = 5;

    pub(crate) fn of(Hash([shard, a, b, c, d, ..]): Hash) -> Self {
        Self { shard, rest: u32::from_le_bytes([a, b, c, d]) }
    }
}

/// One copy of some chunk.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Entry {
    pub(crate) tag: Tag,
    pub(crate) pack: u32,
    pub(crate) offset: u32,
    pub(crate) len: u32,
    pub(crate) flags: u8,
}

impl Entry {
    pub(crate) fn position(self) -> Position {
        Position { offset: self.offset.into(), len: self.len }
    }
}

/// An entry, less what its shard implies.
struct Slot {
    tag: u32,
    pack: u32,
    offset: u32,
    len: [u8; 3],
    flags: u8,
}

impl Slot {
    fn entry(&self, shard: u8) -> Entry {
        let Self { tag, pack, offset, len: [a, b, c], flags } = *self;
        let len = u32::from_le_bytes([a, b, c, 0]);
        Entry { tag: Tag { shard, rest: tag }, pack, offset, len, flags }
    }

    fn is(&self, entry: Entry) -> bool {
        (self.pack, self.offset) == (entry.pack, entry.offset)
    }
}

/// A table for each first byte, so that growing or sweeping one holds up few readers for little time.
pub(crate) struct Index {
    shards: Vec<Mutex<HashTable<Slot>>>,
    /// Keeps chunks with chosen hashes from piling up in one place. No result depends on it.
    hasher: DefaultHashBuilder,
}

impl Index {
    pub(crate) fn new() -> Self {
        Self {
            shards: (0..=u8::MAX).map(|_| Mutex::default()).collect(),
            hasher: Default::default(),
        }
    }

    fn with_shard<T>(&self, tag: Tag, work: impl FnOnce(&mut HashTable<Slot>, u64) -> T) -> T {
        work(&mut self.shards[usize::from(tag.shard)].lock(), self.hasher.hash_one(tag.rest))
    }

    pub(crate) fn len(&self) -> u64 {
        self.shards.iter().map(|shard| shard.lock().len() as u64).sum()
    }

    pub(crate) fn insert(&self, entry: Entry) {
        let Entry { tag, pack, offset, flags, .. } = entry;
        let [a, b, c, _] = entry.len.to_le_bytes();
        let slot = Slot { tag: tag.rest, pack, offset, len: [a, b, c], flags };
        self.with_shard(tag, |table, hash| {
            table.insert_unique(hash, slot, |slot| self.hasher.hash_one(slot.tag));
        });
    }

    pub(crate) fn remove(&self, entry: Entry) {
        self.with_shard(entry.tag, |table, hash| {
            if let Ok(found) = table.find_entry(hash, |slot| slot.is(entry)) {
                found.remove();
            }
        });
    }

    /// The entries with `tag`, newest first.
    pub(crate) fn find(&self, tag: Tag) -> Vec<Entry> {
        let mut entries: Vec<_> = self.with_shard(tag, |table, hash| {
            let slots = table.iter_hash(hash).filter(|slot| slot.tag == tag.rest);
            slots.map(|slot| slot.entry(tag.shard)).collect()
        });
        entries.sort_unstable_by_key(|entry| std::cmp::Reverse((entry.pack, entry.offset)));
        entries
    }

    /// Marks the entries with the tags of `hashes`, and adds the parents among them that were not yet
    /// marked to `parents`. It goes shard by shard, so each is fetched from memory once.
    pub(crate) fn mark(&self, hashes: &mut [Hash], parents: &mut Vec<(Hash, Entry)>) {
        hashes.sort_unstable_by_key(|&hash| Tag::of(hash).shard);
        for alike in hashes.chunk_by(|&a, &b| Tag::of(a).shard == Tag::of(b).shard) {
            let mut table = self.shards[usize::from(Tag::of(alike[0]).shard)].lock();
            for &hash in alike {
                let Tag { shard, rest } = Tag::of(hash);
                let slots = table.iter_hash_mut(self.hasher.hash_one(rest));
                for slot in slots.filter(|slot| slot.tag == rest) {
                    if slot.flags & (PARENT | MARKED) == PARENT {
                        parents.push((hash, slot.entry(shard)));
                    }
                    slot.flags |= MARKED;
                }
            }
        }
    }

    pub(crate) fn set(&self, entry: Entry, flag: u8) {
        self.with_shard(entry.tag, |table, hash| {
            if let Some(slot) = table.find_mut(hash, |slot| slot.is(entry)) {
                slot.flags |= flag;
            }
        });
    }

    /// Takes `flags` off every entry.
    pub(crate) fn clear(&self, flags: u8) {
        for shard in &self.shards {
            shard.lock().iter_mut().for_each(|slot| slot.flags &= !flags);
        }
    }

    /// Shows `keep` every entry, in no fixed order, and removes those that it declines.
    pub(crate) fn retain(&self, mut keep: impl FnMut(Entry) -> bool) {
        for (shard, table) in (0..=u8::MAX).zip(&self.shards) {
            let mut table = table.lock();
            table.retain(|slot| keep(slot.entry(shard)));
            let room = 2 * table.len();
            table.shrink_to(room, |slot| self.hasher.hash_one(slot.tag));
        }
    }
}
