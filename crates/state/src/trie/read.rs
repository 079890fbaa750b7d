//! Finding and listing entries.
//!
//! The caller says how a link is loaded, so the same walk reads a store, records a proof and checks one.

use std::{
    cmp::Ordering::{Equal, Greater, Less},
    ops::Range,
};

use super::{
    SLOTS, Totals,
    branch::Branch,
    bucket::{self, Entry, Place},
    shared_nibbles, slot,
};
use crate::{chunk::Kind, link::Link, node::Node};

pub(crate) fn totals(node: &Node) -> Totals {
    Branch::of(node).map_or_else(|| bucket::totals(bucket::entries(node)), |branch| branch.totals)
}

/// Counts the keys that are less than `key`.
pub(crate) fn rank<E>(
    root: &Link,
    key: &[u8],
    mut load: impl FnMut(&Link) -> Result<Node, E>,
) -> Result<u64, E> {
    let (mut node, mut before) = (load(root)?, 0);
    while let Some(branch) = Branch::of(&node) {
        let own = match branch.side_of(key) {
            Less => return Ok(before + branch.totals.count),
            Equal => slot(key, branch.depth),
            Greater => return Ok(before),
        };
        for child in (0..own).filter_map(|slot| branch.child(slot)) {
            before += totals(&load(child)?).count;
        }
        let Some(child) = branch.child(own) else { return Ok(before) };
        node = load(child)?;
    }
    Ok(before + bucket::entries(&node).take_while(|entry| entry.key < key).count() as u64)
}

/// The bucket in which `key` would lie. Unlike a [`Finder`] it keeps no path, and ends as soon as the key
/// strays from a branch's prefix.
pub(crate) fn bucket_for<E>(
    root: &Link,
    key: &[u8],
    mut load: impl FnMut(&Link) -> Result<Node, E>,
) -> Result<Option<Node>, E> {
    let mut node = load(root)?;
    while let Some(branch) = Branch::of(&node) {
        let child = branch.child(slot(key, branch.depth));
        let Some(child) = child.filter(|_| branch.side_of(key) == Equal) else { return Ok(None) };
        node = load(child)?;
    }
    Ok(Some(node))
}

/// Looks up keys in one tree, and keeps the path to the last.
pub(crate) struct Finder {
    /// Each chunk, with the number of leading nibbles that chose it.
    path: Vec<(usize, Node)>,
    /// Any key that shares so many nibbles with the last has the same path.
    settled_by: usize,
}

impl Finder {
    pub(crate) fn new(root: Node) -> Self {
        let mut path = Vec::with_capacity(8);
        path.push((0, root));
        Self { path, settled_by: usize::MAX }
    }

    pub(crate) fn find<E>(
        &mut self,
        key: &[u8],
        load: impl FnMut(&Link) -> Result<Node, E>,
    ) -> Result<Option<Entry<'_>>, E> {
        self.seek(&[], key, load)?;
        Ok(self.entry(key))
    }

    /// Moves the path from `last_key` to `key`, and loads only where the two differ. A branch's
    /// prefix is not compared: a key that strays from it is not in the bucket it reaches.
    pub(crate) fn seek<E>(
        &mut self,
        last_key: &[u8],
        key: &[u8],
        mut load: impl FnMut(&Link) -> Result<Node, E>,
    ) -> Result<(), E> {
        let shared = shared_nibbles(last_key, key);
        if shared >= self.settled_by {
            return Ok(());
        }
        self.settled_by = usize::MAX;
        while self.path.pop_if(|(chosen_by, _)| *chosen_by > shared).is_some() {}
        self.settled_by = loop {
            let (chosen_by, node) = self.path.last().expect("the root is never removed");
            let Some(branch) = Branch::of(node) else { break *chosen_by };
            let Some(child) = branch.child(slot(key, branch.depth)) else { break branch.depth + 1 };
            let step = (branch.depth + 1, load(child)?);
            self.path.push(step);
        };
        Ok(())
    }

    /// The entry of the key that the path leads to.
    pub(crate) fn entry(&self, key: &[u8]) -> Option<Entry<'_>> {
        let bucket = Some(self.last()).filter(|node| node.kind() == Kind::Bucket)?;
        bucket::find(bucket, key)
    }

    /// For each chunk on the path, from the root down, the number of leading nibbles that chose it.
    pub(crate) fn places(&self) -> impl DoubleEndedIterator<Item = usize> {
        self.path.iter().map(|&(chosen_by, _)| chosen_by)
    }

    /// The sizes of the chunks on the path, which leads to `key`, that no path to `others` has.
    pub(crate) fn sizes_apart_from<'a>(
        &self,
        key: &[u8],
        others: impl Iterator<Item = &'a [u8]>,
    ) -> impl Iterator<Item = u64> {
        let shared = others.map(|other| shared_nibbles(key, other)).max();
        let first = self.path.partition_point(|(chosen_by, _)| Some(*chosen_by) <= shared);
        self.path[first..]
            .iter()
            .map(|(_, node)| (node.body().len() + 32 * node.links().len()) as u64)
    }

    /// The branches on the path.
    pub(crate) fn depth(&self) -> usize {
        self.path.len() - usize::from(self.last().kind() == Kind::Bucket)
    }

    fn last(&self) -> &Node {
        &self.path.last().expect("the root is never removed").1
    }
}

/// Lists, in order, the entries whose keys have a prefix and are not before a start.
/// It loads no subtree whose place shows that it holds none of them.
pub(crate) struct Scan {
    prefix: Vec<u8>,
    start: Vec<u8>,
    /// The root, until it is loaded.
    root: Option<Link>,
    /// The branches above the bucket, each with the slots still to list.
    path: Vec<(Node, Range<usize>)>,
    bucket: Node,
    place: Place,
}

impl Scan {
    pub(crate) fn new(root: Link, prefix: &[u8], from: &[u8]) -> Self {
        let (prefix, start) = (prefix.to_vec(), from.max(prefix).to_vec());
        Self {
            prefix,
            start,
            root: Some(root),
            path: Vec::new(),
            bucket: Node::empty(),
            place: Place::default(),
        }
    }

    /// Passes the next entry to `take`. After an error there are no more.
    pub(crate) fn next<T, E>(
        &mut self,
        load: impl FnMut(&Link) -> Result<Node, E>,
        take: impl FnOnce(Entry<'_>) -> T,
    ) -> Result<Option<T>, E> {
        let taken = self.peek(load)?.map(take);
        self.pass();
        Ok(taken)
    }

    /// Moves past the entry that [`Self::peek`] gave.
    pub(crate) fn pass(&mut self) {
        self.place.advance(&self.bucket);
    }

    /// The next entry, without moving past it.
    pub(crate) fn peek<E>(
        &mut self,
        mut load: impl FnMut(&Link) -> Result<Node, E>,
    ) -> Result<Option<Entry<'_>>, E> {
        loop {
            let mut ahead = self.place;
            while let Some(Entry { key, .. }) = ahead.advance(&self.bucket) {
                if (self.start.is_empty() || key >= &self.start[..])
                    && (self.prefix.is_empty() || key.starts_with(&self.prefix))
                {
                    // All that follows is later still.
                    self.start.clear();
                    return Ok({ self.place }.advance(&self.bucket));
                }
                self.place = ahead;
            }
            let Some(link) = self.next_subtree() else { return Ok(None) };
            let node = load(&link).inspect_err(|_| self.path.clear())?;
            if let Some(slots) = Branch::of(&node).map(|branch| self.slots_to_list(&branch)) {
                self.path.push((node, slots));
            } else {
                (self.bucket, self.place) = (node, Place::default());
            }
        }
    }

    /// The branches above the entry that [`Self::peek`] gave.
    pub(crate) fn depth(&self) -> usize {
        self.path.len()
    }

    fn next_subtree(&mut self) -> Option<Link> {
        while let Some((node, slots)) = self.path.last_mut() {
            let branch = Branch::of(node).expect("the path holds only branches");
            if let Some(child) = slots.find_map(|slot| branch.child(slot)) {
                return Some(child.clone());
            }
            self.path.pop();
        }
        self.root.take()
    }

    fn slots_to_list(&self, branch: &Branch<'_>) -> Range<usize> {
        let prefix_nibbles = 2 * self.prefix.len();
        if branch.shared_with(&self.prefix) < prefix_nibbles.min(branch.depth) {
            return 0..0;
        }
        let first = match branch.side_of(&self.start) {
            Less => SLOTS,
            Equal => slot(&self.start, branch.depth),
            Greater => 0,
        };
        if branch.depth < prefix_nibbles {
            let only = slot(&self.prefix, branch.depth);
            first.max(only)..only + 1
        } else {
            first..SLOTS
        }
    }
}
