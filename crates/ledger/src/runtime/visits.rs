//! The chunks of contracts' storage that a part of a block takes. No fee depends on them.
//!
//! A chunk counts the first time that a lookup passes it, as if no cache had it. So a key that was read
//! before counts little, and the branches that all keys share count once. Passing a chunk again counts a sixteenth, unless it lies
//! deeper than any ordinary key. This follows from the keys and the trees' content alone.

use hashbrown::{HashMap, HashSet};
use marrowgate_state::Reader;
use marrowgate_types::{Address, Hash};

use crate::rules::costs::FREE_BRANCHES;
use crate::world::storage::SmallKey;

/// Tells the trees apart that calls read.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum TreeName {
    /// One of those that a contract begins with. What writes have changed in it is in memory.
    Of(Address, usize),
    /// A snapshot, by its root.
    Snapshot(Hash),
}

/// Taking a chunk from a cache takes this many times less than reading it.
const CACHED_PER_COLD: u64 = 16;

#[derive(Clone, Default)]
pub(crate) struct Visits {
    /// Each chunk that has been counted, by the nibbles that lead to it. The effort bounds their number.
    places: HashMap<TreeName, HashSet<SmallKey>>,
    /// In chunks from a cache.
    count: u64,
    /// Scratch space for one place.
    place: Vec<u8>,
}

impl Visits {
    /// Counts the chunks on the path to the key at which `path` stands, of which it has just taken `loads`.
    pub(crate) fn count(&mut self, tree: TreeName, path: &Reader, loads: u64) {
        let (places, place, key) =
            (self.places.entry(tree).or_default(), &mut self.place, path.key());
        // Whatever lies above a chunk that has been counted was counted with it.
        let new = path.places().rev().take_while(|&nibbles| {
            place.clear();
            place.extend(&key[..key.len().min(nibbles / 2)]);
            place.extend(key.get(nibbles / 2).filter(|_| nibbles % 2 == 1).map(|byte| byte >> 4));
            place.extend((nibbles as u16).to_le_bytes());
            places.insert(SmallKey::from_slice(place))
        });
        let cold = (new.count() as u64).max(loads.saturating_sub(FREE_BRANCHES as u64));
        self.count += CACHED_PER_COLD * cold + loads.saturating_sub(cold);
    }

    /// Counts the chunks that an iterator has taken, whether or not they were taken before.
    pub(crate) fn count_listed(&mut self, chunks: u64) {
        self.count += CACHED_PER_COLD * chunks;
    }

    /// The whole cold chunks that the count since this was last asked amounts to.
    pub(crate) fn take_chunks(&mut self) -> u64 {
        let chunks = self.count / CACHED_PER_COLD;
        self.count %= CACHED_PER_COLD;
        chunks
    }
}
