//! Looking up many keys at once.
//!
//! A lookup is a chain of loads that miss the processor's cache, each of which waits for the last.
//! So a window of keys goes down together, a level at a time, and their misses overlap.

use std::ops::Range;

use super::{
    branch::Branch,
    bucket::{self, Entry},
    by_slot,
    change::{self, Change},
    compare, slot,
};
use crate::{Result, Store, chunk::Kind, link::Link, node::Node};

/// Enough to keep the memory busy, and few enough that their buckets stay in the nearest caches.
pub(super) const WINDOW_KEYS: usize = 128;

/// Shows `visit` each key that is there, with its position in `keys`, in no fixed order.
pub(crate) fn find<K: AsRef<[u8]>>(
    store: &Store,
    root: &Link,
    keys: &[K],
    mut visit: impl FnMut(usize, Entry<'_>),
) -> Result<()> {
    let root = store.load_tree(root)?;
    for (keys, start) in keys.chunks(WINDOW_KEYS).zip((0..).step_by(WINDOW_KEYS)) {
        let part = |keys, depth| by_slot(keys, move |key: &K| slot(key.as_ref(), depth));
        descend(store, &root, keys, part, |node, range| {
            if node.kind() == Kind::Bucket {
                let start = start + range.start;
                search(node, &keys[range], |at, entry| visit(start + at, entry));
            }
        })?;
    }
    Ok(())
}

/// Fetches what `changes` will copy: the chunks on their paths, and the cells of those chunks' children.
pub(super) fn warm(store: &Store, root: &Node, changes: &[Change<'_>]) -> Result<()> {
    let warm = |node: &Node, _| node.links().iter().for_each(Link::warm);
    // A key that strays from a branch's prefix may be led astray, which only fetches less.
    descend(store, root, changes, change::by_slot, warm)
}

/// Shows `visit` each chunk that `items` pass, with the items that have come to it. `part` groups
/// them by their slots at a depth.
fn descend<'i, T, G: Iterator<Item = (usize, &'i [T])>>(
    store: &Store,
    root: &Node,
    items: &'i [T],
    part: impl Fn(&'i [T], usize) -> G,
    mut visit: impl FnMut(&Node, Range<usize>),
) -> Result<()> {
    let (mut nodes, mut ranges) =
        (vec![root.clone()], Vec::from_iter(std::iter::once(0..items.len())));
    while !nodes.is_empty() {
        let (mut links, mut below) =
            (Vec::with_capacity(items.len()), Vec::with_capacity(items.len()));
        for (node, range) in nodes.iter().zip(ranges) {
            visit(node, range.clone());
            let Some(branch) = Branch::of(node) else { continue };
            let mut from = range.start;
            for (slot, group) in part(&items[range], branch.depth) {
                if let Some(child) = branch.child(slot) {
                    links.push(child);
                    below.push(from..from + group.len());
                }
                from += group.len();
            }
        }
        (nodes, ranges) = (store.load_trees(&links)?, below);
    }
    Ok(())
}

/// Goes through the bucket once for each ascending run of `keys`.
fn search<K: AsRef<[u8]>>(node: &Node, keys: &[K], mut visit: impl FnMut(usize, Entry<'_>)) {
    let mut entries = bucket::entries(node).peekable();
    for (at, key) in keys.iter().map(K::as_ref).enumerate() {
        if at > 0 && compare(key, keys[at - 1].as_ref()).is_lt() {
            entries = bucket::entries(node).peekable();
        }
        while entries.next_if(|entry| compare(entry.key, key).is_lt()).is_some() {}
        if let Some(&entry) = entries.peek().filter(|entry| entry.key == key) {
            visit(at, entry);
        }
    }
}
