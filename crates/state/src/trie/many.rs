//! Looking up many keys at once.
//!
//! A lookup is a chain of loads that miss the processor's cache, each of which waits for the last.
//! So a window of keys goes down together, a level at a time, and their misses overlap.

use std::ops::Range;

use super::{
    branch::Branch,
    bucket::{self, Entry},
    by_slot, compare, slot,
};
use crate::{Result, Store, link::Link, node::Node};

/// Enough to keep the memory busy, and few enough that their buckets stay in the nearest caches.
const WINDOW_KEYS: usize = 128;

/// Shows `visit` each key that is there, with its position in `keys`, in no fixed order.
pub(crate) fn find<K: AsRef<[u8]>>(
    store: &Store,
    root: &Link,
    keys: &[K],
    mut visit: impl FnMut(usize, Entry<'_>),
) -> Result<()> {
    let root = store.load_tree(root)?;
    // Chunks, each with the keys that have come to it.
    let (mut level, mut below) = (Vec::<(Node, Range<usize>)>::new(), Vec::new());
    for start in (0..keys.len()).step_by(WINDOW_KEYS) {
        level.push((root.clone(), start..keys.len().min(start + WINDOW_KEYS)));
        while !level.is_empty() {
            let mut links = Vec::with_capacity(WINDOW_KEYS.min(keys.len()));
            for (node, range) in &level {
                let Some(branch) = Branch::of(node) else {
                    search(node, &keys[range.clone()], |at, entry| visit(range.start + at, entry));
                    continue;
                };
                let mut from = range.start;
                let slot = |key: &K| slot(key.as_ref(), branch.depth);
                for (slot, group) in by_slot(&keys[range.clone()], slot) {
                    links.extend(branch.child(slot).map(|link| (link, from..from + group.len())));
                    from += group.len();
                }
            }
            links.iter().for_each(|(link, _)| link.warm());
            links.iter().for_each(|(link, _)| link.warm_content());
            for (link, range) in links {
                below.push((store.load_tree(link)?, range));
            }
            level.clear();
            std::mem::swap(&mut level, &mut below);
        }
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
