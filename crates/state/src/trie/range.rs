//! Removing a range of keys without reading it.
//!
//! Only the paths to the range's two ends are followed. A branch between them goes whole.

use std::cmp::Ordering::{Greater, Less};

use super::{branch::Branch, bucket, change::Change, update::update};
use crate::{Result, Store, link::Link};

/// The root without the keys from `from` up to `to`, or `None` if there are none.
pub(crate) fn remove(
    store: &Store,
    root: &Link,
    from: &[u8],
    to: Option<&[u8]>,
) -> Result<Option<Link>> {
    // In key order: the branches inside the range, and the buckets that may reach into it.
    let mut parts = Vec::new();
    let mut ahead = vec![root.clone()];
    while let Some(link) = ahead.pop() {
        let node = store.load_tree(&link)?;
        let sides =
            |branch: Branch<'_>| (branch.side_of(from), to.map_or(Less, |to| branch.side_of(to)));
        match Branch::of(&node).map(sides) {
            Some((Less, _) | (_, Greater)) => {}
            Some((Greater, Less)) | None => parts.push(node),
            Some(_) => ahead.extend(node.links().iter().rev().cloned()),
        }
    }
    let mut changes = Vec::new();
    for node in &parts {
        if let Some(Branch { prefix, depth, .. }) = Branch::of(node) {
            changes.push(Change::RemoveBranch { prefix, depth });
        } else {
            let keys = bucket::entries(node).map(|entry| entry.key);
            let inside = keys.filter(|&key| from <= key && to.is_none_or(|to| key < to));
            changes.extend(inside.map(Change::Remove));
        }
    }
    update(store, root, &changes)
}
