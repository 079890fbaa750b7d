//! Reading a state for a peer that fetches it. Each call does bounded work, whatever the state's shape.

use std::{cmp::Reverse, collections::BinaryHeap};

use hashbrown::HashSet;
use marrowgate_types::Hash;

use crate::{
    Result, StateError, Store,
    chunk::Chunk,
    packs::index::{Entry, Tag},
    squeeze::squeeze,
};

/// What a chunk adds to a reply beside its own bytes.
const FRAME_BYTES: usize = 36;
/// A chunk takes up at least one part in this many of its size in a reply's room, which bounds the reading.
const MOST_SQUEEZE: usize = 8;

impl Store {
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
            let Some(found) = self.0.packs.for_peer(hash)? else { continue };
            if descends {
                let chunk = Chunk::split(&found.bytes).ok_or(StateError::Malformed(hash))?;
                for child in chunk.children().filter(|&child| seen.insert(child)) {
                    let copies = self.0.packs.index.find(Tag::of(child));
                    let distance = copies.iter().map(|it| place(it).abs_diff(place(&found.entry)));
                    below.extend(distance.min().map(|distance| (Reverse(distance), child)));
                }
            }
            let (least, sent) =
                (found.bytes.len() / MOST_SQUEEZE, squeeze(&found.bytes).into_owned());
            bytes += sent.len().max(least) + if descends { FRAME_BYTES } else { 0 };
            chunks.push((hash, sent));
        }
        Ok(chunks)
    }
}
