//! The chunks of contracts' storage that a part of a block takes. No fee depends on them.
//!
//! A chunk counts the first time that a lookup passes it, as if no cache had it. So a key that was read
//! before counts nothing, and the branches that all keys share count once. Only what lies deeper than
//! any ordinary key counts every time. This follows from the keys and the trees' content alone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Included, Unbounded};

use marrowgate_state::Reader;
use marrowgate_types::{Address, Hash};

use crate::rules::costs::FREE_BRANCHES;

/// Tells the trees apart that calls read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum TreeName {
    /// One of those that a contract begins with. What writes have changed in it is in memory.
    Of(Address, usize),
    /// A snapshot, by its root.
    Snapshot(Hash),
}

#[derive(Clone, Default)]
pub(crate) struct Visits {
    /// The keys whose paths have been counted. Each took a new chunk, so the effort bounds their number.
    keys: BTreeMap<TreeName, BTreeSet<Vec<u8>>>,
    chunks: u64,
}

impl Visits {
    /// Counts the chunks on the path to the key at which `path` stands, of which it has just taken `loads`.
    pub(crate) fn count(&mut self, tree: TreeName, path: &Reader, loads: u64) {
        let (keys, key) = (self.keys.entry(tree).or_default(), path.key());
        let before = keys.range::<[u8], _>((Unbounded, Included(key))).next_back();
        let after = keys.range::<[u8], _>((Included(key), Unbounded)).next();
        let new = path.sizes_apart_from(before.into_iter().chain(after).map(|it| &it[..])).count();
        self.chunks += loads.saturating_sub(FREE_BRANCHES as u64).max(new as u64);
        if new > 0 {
            keys.insert(key.to_vec());
        }
    }

    /// Counts the chunks that an iterator has taken, whether or not they were taken before.
    pub(crate) fn count_listed(&mut self, chunks: u64) {
        self.chunks += chunks;
    }

    /// What has been counted since this was last asked.
    pub(crate) fn take_chunks(&mut self) -> u64 {
        std::mem::take(&mut self.chunks)
    }
}
