//! The shape of a tree: a radix-16 trie with packed buckets and path compression.
//!
//! One rule fixes the shape, so that a root depends on content and never on history. A set of entries
//! that [fits](Totals::fits_bucket) is one *bucket*. Any other set is a *branch* at the first nibble
//! where its keys differ, and the same rule shapes each of its *slots*.
//!
//! Chunks hold whole keys and whole prefixes, so a subtree means the same wherever it hangs, and is
//! not rewritten when a branch appears or disappears above it.

pub(crate) mod branch;
pub(crate) mod bucket;
pub(crate) mod change;
mod in_place;
pub(crate) mod many;
pub(crate) mod range;
pub(crate) mod read;
pub(crate) mod update;

use std::{
    cmp::Ordering,
    ops::{Add, Sub},
};

/// One slot for the key that ends at the branch, then one for each nibble, which is also key order.
const SLOTS: usize = 17;

/// The most that a bucket of several entries weighs. It bounds what one write copies and rehashes.
pub(crate) const BUCKET_WEIGHT: u64 = 4096;

/// The least that an entry weighs.
const LEAST_WEIGHT: u64 = 128;
const MOST_ENTRIES: usize = (BUCKET_WEIGHT / LEAST_WEIGHT) as usize;

/// The size of a set of entries.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Totals {
    pub(crate) count: u64,
    pub(crate) weight: u64,
}

impl Totals {
    fn fits_bucket(self) -> bool {
        self.count <= 1 || self.weight <= BUCKET_WEIGHT
    }
}

impl Add for Totals {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { count: self.count + other.count, weight: self.weight + other.weight }
    }
}

impl Sub for Totals {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self { count: self.count - other.count, weight: self.weight - other.weight }
    }
}

/// The slot that `key` takes in a branch `depth` nibbles down.
fn slot(key: &[u8], depth: usize) -> usize {
    let shift = if depth.is_multiple_of(2) { 4 } else { 0 };
    key.get(depth / 2).map_or(0, |byte| 1 + usize::from(byte >> shift & 0xf))
}

/// The runs of `items` that have one slot, each with that slot.
fn by_slot<T>(
    items: &[T],
    slot: impl Fn(&T) -> usize + Copy,
) -> impl Iterator<Item = (usize, &[T])> {
    items.chunk_by(move |a, b| slot(a) == slot(b)).map(move |group| (slot(&group[0]), group))
}

/// The same for `items` whose slots ascend. It looks at few items of a long run.
fn by_ascending_slot<T>(
    mut items: &[T],
    slot: impl Fn(&T) -> usize + Copy,
) -> impl Iterator<Item = (usize, &[T])> {
    std::iter::from_fn(move || {
        let first = slot(items.first()?);
        let mut known = 1;
        while items.get(2 * known - 1).is_some_and(|item| slot(item) == first) {
            known *= 2;
        }
        let unknown = &items[known..items.len().min(2 * known - 1)];
        let len = known + unknown.partition_point(|item| slot(item) == first);
        Some((first, items.split_off(..len)?))
    })
}

/// The order of two keys. Whole words mostly decide it, without a call.
#[inline]
pub fn compare(mut a: &[u8], mut b: &[u8]) -> Ordering {
    while let (Some((&x, rest_a)), Some((&y, rest_b))) =
        (a.split_first_chunk(), b.split_first_chunk())
    {
        if x != y {
            return u64::from_be_bytes(x).cmp(&u64::from_be_bytes(y));
        }
        (a, b) = (rest_a, rest_b);
    }
    a.iter().cmp(b)
}

/// How many leading nibbles `a` and `b` share.
fn shared_nibbles(a: &[u8], b: &[u8]) -> usize {
    // Long keys are compared at every branch of their path, so whole words go first.
    let words = a.as_chunks::<16>().0.iter().zip(b.as_chunks::<16>().0);
    let same = 16 * words.take_while(|(a, b)| a == b).count();
    match (same..a.len().min(b.len())).find(|&at| a[at] != b[at]) {
        Some(at) => 2 * at + usize::from(a[at] ^ b[at] < 0x10),
        None => 2 * a.len().min(b.len()),
    }
}
