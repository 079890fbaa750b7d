//! A hash table for the pool, which is far larger than the processor's caches.
//!
//! Rows lie in a slab, and those that come together mostly lie side by side and leave together. So
//! only the small index is touched at random, and the places of many keys can be fetched at once.

use std::ops::{Index, IndexMut};

use hashbrown::DefaultHashBuilder;
use marrowgate_types::Positions;
use slab::Slab;

type Key = [u8; 32];

/// How many keys' places are fetched together.
pub(super) const WARMED_KEYS: usize = 64;

#[derive(Debug)]
struct Row<V> {
    key: Key,
    tag: u32,
    value: V,
}

/// A row keeps its position until it is removed.
#[derive(Debug)]
pub(super) struct Table<V> {
    rows: Slab<Row<V>>,
    positions: Positions,
    hasher: DefaultHashBuilder,
}

impl<V> Default for Table<V> {
    fn default() -> Self {
        let (rows, positions, hasher) = Default::default();
        Self { rows, positions, hasher }
    }
}

impl<V> Table<V> {
    fn tag(&self, key: &Key) -> u32 {
        Positions::tag(&self.hasher, key)
    }

    pub(super) fn position(&self, key: &Key) -> Option<usize> {
        self.positions.find(self.tag(key), |at| self.rows[at].key == *key)
    }

    pub(super) fn get(&self, key: &Key) -> Option<&V> {
        self.position(key).map(|at| &self[at])
    }

    /// The position of the key's row, which is made if there is none.
    pub(super) fn find_or_add(&mut self, key: Key, make: impl FnOnce() -> V) -> usize {
        let (tag, vacant) = (self.tag(&key), self.rows.vacant_key());
        let at = self.positions.find_or_add(tag, vacant, |at| self.rows[at].key == key);
        if at == vacant {
            self.rows.insert(Row { key, tag, value: make() });
        }
        at
    }

    pub(super) fn remove(&mut self, at: usize) -> V {
        let Row { tag, value, .. } = self.rows.remove(at);
        self.positions.remove(tag, at);
        value
    }

    /// In an order that follows from the additions and removals alone.
    pub(super) fn values(&self) -> impl Iterator<Item = &V> {
        self.rows.iter().map(|(_, row)| &row.value)
    }

    /// Has the processor fetch the places and rows of the first [`WARMED_KEYS`] of `keys`. The cache
    /// misses overlap here, as they do not when each is followed by its work.
    pub(super) fn warm(&self, keys: impl Iterator<Item = Key>) {
        let mut all = [0; WARMED_KEYS];
        let count = all.iter_mut().zip(keys).map(|(it, key)| *it = self.tag(&key)).count();
        let found = &mut all[..count];
        found.iter_mut().for_each(|it| *it = self.positions.guess(*it) as u32);
        found.iter().filter_map(|&at| self.rows.get(at as usize)).for_each(warm);
    }
}

/// Has the processor fetch all of `value`.
pub(crate) fn warm<T>(value: &T) {
    const LINE_BYTES: usize = 64;
    let start = std::ptr::from_ref(value).cast::<u8>();
    for line in 0..=size_of::<T>().div_ceil(LINE_BYTES) {
        let offset = (line * LINE_BYTES).min(size_of::<T>() - 1);
        branches::prefetch_read_data::<_, 0>(start.wrapping_add(offset));
    }
}

impl<V> Index<usize> for Table<V> {
    type Output = V;

    fn index(&self, at: usize) -> &V {
        &self.rows[at].value
    }
}

impl<V> IndexMut<usize> for Table<V> {
    fn index_mut(&mut self, at: usize) -> &mut V {
        &mut self.rows[at].value
    }
}
