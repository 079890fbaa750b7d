//! Reading a state for a peer that fetches it. Each call does bounded work, whatever the state's shape.

use std::{cmp::Reverse, collections::BinaryHeap, sync::atomic::Ordering::Relaxed};

use hashbrown::HashSet;
use marrowgate_types::Hash;

use crate::{
    Result, StateError, Store,
    chunk::Chunk,
    packs::index::{Entry, Tag},
    squeeze::squeeze,
};

/// The most paths from the root that an estimate follows.
const SAMPLED_PATHS: usize = 4096;
/// An estimate is given up once it has read this much. A chunk counts as at least a page.
const ESTIMATE_BYTES: usize = 128 << 20;
const PAGE_BYTES: usize = 4096;
/// What a chunk adds to a reply beside its own bytes.
const FRAME_BYTES: usize = 36;
/// A chunk takes up at least one part in this many of its size in a reply's room, which bounds the reading.
const MOST_SQUEEZE: usize = 8;

impl Store {
    /// About how many bytes a sync of `root` would fetch, from a sample of its paths. If those are
    /// too long to follow, it is the size of the packs.
    pub fn estimate_bytes(&self, root: Hash) -> Result<u64> {
        // Each chunk that is read stands for `alike` others, and has `paths` to share out below it.
        let (mut ahead, mut total) = (vec![(root, 1u64, SAMPLED_PATHS)], 0u64);
        let mut read_bytes = 0;
        while let Some((hash, alike, paths)) = ahead.pop() {
            let bytes = self.chunk(hash)?.unwrap_or_default();
            read_bytes += bytes.len().max(PAGE_BYTES);
            if read_bytes > ESTIMATE_BYTES {
                return Ok(self.0.packs.bytes.load(Relaxed));
            }
            total = total.saturating_add(alike.saturating_mul(bytes.len() as u64));
            let children = Vec::from_iter(Chunk::split(&bytes).iter().flat_map(Chunk::children));
            let (all, taken) = (children.len(), children.len().min(paths));
            for share in 0..taken {
                let group = &children[share * all / taken..(share + 1) * all / taken];
                let child = group[usize::from(hash.0[0]) % group.len()];
                ahead.push((child, alike.saturating_mul(group.len() as u64), paths / taken));
            }
        }
        Ok(total)
    }

    /// Those of `hashes` that are on disk, until they reach `room_bytes`. They are in the form that
    /// travels, which only [`StateSync::accept`](crate::StateSync::accept) reads.
    pub fn chunks(&self, hashes: &[Hash], room_bytes: usize) -> Result<Vec<(Hash, Vec<u8>)>> {
        self.gather(hashes, room_bytes, false)
    }

    /// The same, and then chunks below them, each after a parent.
    ///
    /// Those come first that lie nearest to their parent in the packs. They were written with it,
    /// so a peer that lacks the one is likely to lack the other, unlike what all levels share.
    pub fn chunks_and_below(
        &self,
        hashes: &[Hash],
        room_bytes: usize,
    ) -> Result<Vec<(Hash, Vec<u8>)>> {
        self.gather(hashes, room_bytes, true)
    }

    fn gather(
        &self,
        hashes: &[Hash],
        room_bytes: usize,
        descends: bool,
    ) -> Result<Vec<(Hash, Vec<u8>)>> {
        let pack_bytes = u64::from(self.0.options.pack_bytes);
        let place = |entry: &Entry| u64::from(entry.pack) * pack_bytes + u64::from(entry.offset);
        let (mut asked, mut below) = (hashes.iter().copied(), BinaryHeap::new());
        let mut seen: HashSet<_> = asked.clone().collect();
        let (mut chunks, mut bytes) = (Vec::new(), 0);
        while bytes < room_bytes
            && let Some(hash) = asked.next().or_else(|| below.pop().map(|(_, hash)| hash))
        {
            let Some(found) = self.0.packs.get(hash)? else { continue };
            if descends {
                let chunk = Chunk::split(&found.bytes).ok_or(StateError::Malformed(hash))?;
                for child in chunk.children().filter(|&child| seen.insert(child)) {
                    let copies = self.0.packs.index.find(Tag::of(child));
                    let distance = copies.iter().map(|it| place(it).abs_diff(place(&found.entry)));
                    below.extend(distance.min().map(|distance| (Reverse(distance), child)));
                }
            }
            let (least, sent) = (found.bytes.len() / MOST_SQUEEZE, squeeze(found.bytes));
            bytes += sent.len().max(least) + if descends { FRAME_BYTES } else { 0 };
            chunks.push((hash, sent));
        }
        Ok(chunks)
    }
}
