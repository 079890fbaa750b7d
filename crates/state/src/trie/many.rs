//! Looking up many keys at once.
//!
//! A lookup is a chain of loads that miss the processor's cache, each of which waits for the last.
//! So a window of keys goes down together, a level at a time, and their misses overlap.

use std::{convert::Infallible, ops::Range};

use super::{
    branch::Branch,
    bucket::{self, Entry},
    by_slot,
    change::Change,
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
    let (root, mut descent) = (store.load_tree(root)?, Descent::default());
    for (keys, start) in keys.chunks(WINDOW_KEYS).zip((0..).step_by(WINDOW_KEYS)) {
        let load = |link: &Link| store.load_tree(link).map(Some);
        descent.run(&root, keys, K::as_ref, load, |node, range| {
            if node.kind() == Kind::Bucket {
                let start = start + range.start;
                search(node, &keys[range], |at, entry| visit(start + at, entry));
            }
        })?;
    }
    Ok(())
}

/// The chunks at one level and at the next, each with the keys that have come to it.
#[derive(Default)]
pub(super) struct Descent {
    level: Vec<(Node, Range<usize>)>,
    below: Vec<(Node, Range<usize>)>,
}

impl Descent {
    /// Has the processor fetch what `changes` will copy, as far as that is in memory: the chunks on
    /// their paths, and the cells of those chunks' children.
    pub(super) fn warm(&mut self, root: &Node, changes: &[Change<'_>]) {
        let load = |link: &Link| Ok::<_, Infallible>(link.cell().and_then(|cell| cell.node()));
        let warm = |node: &Node, _| node.links().iter().for_each(Link::warm);
        let Ok(()) = self.run(root, changes, |change| change.key(), load, warm);
    }

    /// Shows `visit` each chunk that `items` pass. A path ends where `load` gives nothing.
    fn run<T, E>(
        &mut self,
        root: &Node,
        items: &[T],
        key: impl Fn(&T) -> &[u8] + Copy,
        load: impl Fn(&Link) -> Result<Option<Node>, E>,
        mut visit: impl FnMut(&Node, Range<usize>),
    ) -> Result<(), E> {
        let Self { level, below } = self;
        level.push((root.clone(), 0..items.len()));
        while !level.is_empty() {
            let mut links = Vec::with_capacity(items.len());
            for (node, range) in &*level {
                visit(node, range.clone());
                let Some(branch) = Branch::of(node) else { continue };
                let mut from = range.start;
                let slot = |item: &T| slot(key(item), branch.depth);
                for (slot, group) in by_slot(&items[range.clone()], slot) {
                    let child = branch.child(slot).inspect(|link| link.warm());
                    links.extend(child.map(|link| (link, from..from + group.len())));
                    from += group.len();
                }
            }
            links.iter().for_each(|(link, _)| link.warm_content());
            for (link, range) in links {
                below.extend(load(link)?.map(|node| (node, range)));
            }
            level.clear();
            std::mem::swap(level, below);
        }
        Ok(())
    }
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
