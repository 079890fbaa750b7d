//! What a pruning knows of parents without reading them: the last one reached them, or they were written since.
//!
//! Parents lie scattered among their children, so reading them all reads nearly all of the packs. Most
//! outlive many prunings. A place in the packs is never used for a second chunk, so what was found
//! there stays true.

use hashbrown::HashMap;
use marrowgate_types::Hash;

use super::index::{Entry, Tag};

/// One table takes at most this part of the cache's size, and a pruning works with three.
const CACHE_PARTS: u64 = 8;
/// It may take this much however small the cache.
const LEAST_ROOM_BYTES: u64 = 4 << 20;
/// What a parent takes beside its children's tags, with the table's spare room.
const PARENT_BYTES: usize = 64;

type Tags = Box<[[u8; Tag::BYTES]]>;

#[derive(Default)]
pub(crate) struct Families {
    /// The tags of each parent's children, by the parent's pack and offset.
    children: HashMap<(u32, u32), Tags>,
    /// The memory for all that have been noted.
    bytes: u64,
}

impl Families {
    /// Remembers `parent` if a store with this much cache has room for it. Otherwise it is read again.
    pub(crate) fn note(&mut self, parent: Entry, children: &[Hash], cache_bytes: u64) {
        let tags = children.iter().map(|hash| std::array::from_fn(|at| hash.0[at])).collect();
        self.add((parent.pack, parent.offset), tags, cache_bytes);
    }

    pub(crate) fn extend(&mut self, others: Self, cache_bytes: u64) {
        others.children.into_iter().for_each(|(place, tags)| self.add(place, tags, cache_bytes));
    }

    fn add(&mut self, place: (u32, u32), tags: Tags, cache_bytes: u64) {
        let bytes = self.bytes + (PARENT_BYTES + size_of_val(&*tags)) as u64;
        if bytes <= LEAST_ROOM_BYTES.max(cache_bytes / CACHE_PARTS) {
            self.children.insert(place, tags);
            self.bytes = bytes;
        }
    }

    /// Takes out the children of `parent`, as hashes of which only the tags are right.
    pub(crate) fn take(&mut self, parent: Entry) -> Option<impl Iterator<Item = Hash> + use<>> {
        let padded = |tag: [u8; Tag::BYTES]| {
            let mut hash = Hash::ZERO;
            hash.0[..Tag::BYTES].copy_from_slice(&tag);
            hash
        };
        Some(self.children.remove(&(parent.pack, parent.offset))?.into_iter().map(padded))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_table_stays_within_its_part_of_the_cache() {
        let (cache_bytes, tag) = (64 << 20, Tag::of(Hash::ZERO));
        let parent = |pack, offset| Entry { tag, pack, offset, len: 1, flags: 0 };
        let [mut families, others] = [0, 1].map(|pack| {
            let mut families = Families::default();
            (0..500_000).for_each(|at| families.note(parent(pack, at), &[Hash::ZERO], cache_bytes));
            families
        });
        families.extend(others, cache_bytes);
        assert!(families.children.allocation_size() as u64 <= cache_bytes / CACHE_PARTS);
        assert_eq!(families.take(parent(0, 0)).map(Iterator::count), Some(1));
        assert!(families.take(parent(0, 499_999)).is_none());
    }
}
