//! Applying sorted changes to a tree, in one pass that copies each chunk on their paths once.
//!
//! The result has the one shape that its content allows. A subtree that ends up the same is reused,
//! so a write that changes nothing dirties nothing.
//!
//! Contracts choose keys, and so how deep a tree is. The descent keeps its path on the heap; only
//! building a new subtree recurses, in small frames, at most twice for each byte of a key.

use super::{
    SLOTS, Totals,
    branch::{self, Branch},
    bucket::{self, Entry},
    shared_nibbles, slot,
};
use crate::{
    Result, Store, fork,
    node::{Link, Node},
};

/// What to do at one key.
#[derive(Clone, Copy)]
pub(crate) enum Change<'a> {
    Set(Entry<'a>),
    Remove(&'a [u8]),
    /// Removes a branch that the tree has, and that no other change lies in.
    RemoveBranch {
        prefix: &'a [u8],
        depth: usize,
    },
}

impl<'a> Change<'a> {
    pub(crate) fn key(&self) -> &'a [u8] {
        match self {
            Self::Set(entry) => entry.key,
            Self::Remove(key) | Self::RemoveBranch { prefix: key, .. } => key,
        }
    }
}

/// A subtree that changed.
struct Changed {
    link: Link,
    before: Totals,
    after: Totals,
}

/// The root after `changes`, whose keys must strictly ascend, or `None` if they change nothing.
pub(crate) fn update(store: &Store, root: &Link, changes: &[Change<'_>]) -> Result<Option<Link>> {
    let changed = Updater::new(store, true).apply(root, changes)?;
    Ok(changed.map(|changed| changed.link))
}

struct Updater<'s> {
    store: &'s Store,
    scratch: Vec<u8>,
    /// The new children of each branch on the path, with their slots, in order.
    replaced: Vec<(usize, Link)>,
    /// The children of the branch that is being made.
    children: Vec<Link>,
    may_fork: bool,
}

/// A branch that is being rewritten.
struct Rewrite<'c> {
    old: (Link, Node),
    depth: usize,
    /// Where its part of [`Updater::replaced`] starts.
    first_replaced: usize,
    /// The totals of its children, once one of them has changed.
    after: Option<Totals>,
    before: Totals,
    /// The changes that no child has been given yet.
    rest: &'c [Change<'c>],
    /// The child that is being changed.
    slot: usize,
}

impl Rewrite<'_> {
    fn old_branch(&self) -> Branch<'_> {
        Branch::of(&self.old.1).expect("only a branch is rewritten")
    }

    /// The slots that were not empty. Above the old branch, one slot holds all of it.
    fn old_slots(&self, old: &Branch<'_>) -> u32 {
        if self.depth < old.depth { 1 << slot(old.prefix, self.depth) } else { old.slots }
    }

    fn old_child<'a>(&'a self, old: &Branch<'a>, at: usize) -> &'a Link {
        let child = if self.depth < old.depth {
            (self.old_slots(old) == 1 << at).then_some(&self.old.0)
        } else {
            old.child(at)
        };
        child.unwrap_or(&EMPTY)
    }
}

static EMPTY: Link = Link::EMPTY;

impl<'s> Updater<'s> {
    fn new(store: &'s Store, may_fork: bool) -> Self {
        let (scratch, replaced, children) = Default::default();
        Self { store, scratch, replaced, children, may_fork }
    }

    fn record(&mut self, rewrite: &mut Rewrite<'_>, slot: usize, changed: Option<Changed>) {
        if let Some(Changed { link, before, after }) = changed {
            self.replaced.push((slot, link));
            rewrite.after = Some(rewrite.after.unwrap_or(rewrite.before) + after - before);
        }
    }

    fn apply(&mut self, link: &Link, changes: &[Change<'_>]) -> Result<Option<Changed>> {
        let mut path = Vec::with_capacity(8);
        let mut changed = self.enter(link.clone(), changes, &mut path)?;
        while let Some(rewrite) = path.last_mut() {
            self.record(rewrite, rewrite.slot, changed);
            changed = if let Some((slot, group)) = by_slot(rewrite.rest, rewrite.depth).next() {
                (rewrite.slot, rewrite.rest) = (slot, &rewrite.rest[group.len()..]);
                let child = rewrite.old_child(&rewrite.old_branch(), slot).clone();
                self.enter(child, group, &mut path)?
            } else {
                self.leave(path.pop().expect("it is the last"))?
            };
        }
        Ok(changed)
    }

    /// Changes a bucket at once, or adds a branch to `path`.
    fn enter<'c>(
        &mut self,
        link: Link,
        changes: &'c [Change<'c>],
        path: &mut Vec<Rewrite<'c>>,
    ) -> Result<Option<Changed>> {
        let node = self.store.load_tree(&link)?;
        node.warm();
        let Some(branch) = Branch::of(&node) else {
            return Ok(self
                .apply_to_bucket(&node, changes)
                .inspect(|_| self.store.superseded(&link)));
        };
        if matches!(changes, [Change::RemoveBranch { depth, .. }] if *depth == branch.depth) {
            self.store.superseded_whole(&link);
            let (before, after) = (branch.totals, Totals::default());
            return Ok(Some(Changed { link: Link::EMPTY, before, after }));
        }
        let (depth, rest) = narrow(&branch, changes);
        let (first_replaced, before) = (self.replaced.len(), branch.totals);
        let mut rewrite = Rewrite {
            old: (link, node),
            depth,
            first_replaced,
            after: None,
            before,
            rest,
            slot: 0,
        };
        if self.may_fork
            && let Some(middle) = middle(rest, depth)
        {
            self.apply_in_halves(&mut rewrite, middle)?;
        }
        path.push(rewrite);
        Ok(None)
    }

    fn leave(&mut self, rewrite: Rewrite<'_>) -> Result<Option<Changed>> {
        let (Some(after), old) = (rewrite.after, rewrite.old_branch()) else { return Ok(None) };
        self.store.superseded(&rewrite.old.0);
        let replaced = self.replaced.drain(rewrite.first_replaced..);
        let mut left =
            replaced.as_slice().iter().fold(rewrite.old_slots(&old), |all, (at, _)| all | 1 << at);
        let (mut replaced, mut slots) = (replaced.peekable(), 0);
        while left != 0 {
            let at = left.trailing_zeros() as usize;
            left &= left - 1;
            let child = match replaced.next_if(|(slot, _)| *slot == at) {
                Some((_, new)) => new,
                None => rewrite.old_child(&old, at).clone(),
            };
            if !child.is_empty() {
                slots |= 1 << at;
                self.children.push(child);
            }
        }
        drop(replaced);
        let link = self.join(old.prefix, rewrite.depth, after, slots)?;
        Ok(Some(Changed { link, before: rewrite.before, after }))
    }

    /// Makes all of a branch's changes, on two threads.
    fn apply_in_halves(&mut self, rewrite: &mut Rewrite<'_>, middle: usize) -> Result<()> {
        let (low, high) = std::mem::take(&mut rewrite.rest).split_at(middle);
        let old = rewrite.old_branch();
        let apply = |half| -> Result<Vec<_>> {
            let mut updater = Updater::new(self.store, false);
            let groups = by_slot(half, rewrite.depth);
            groups
                .map(|(slot, group)| {
                    Ok((slot, updater.apply(rewrite.old_child(&old, slot), group)?))
                })
                .collect()
        };
        let (low, high) = fork::both(|| apply(low), || apply(high));
        low?.into_iter()
            .chain(high?)
            .for_each(|(slot, changed)| self.record(rewrite, slot, changed));
        Ok(())
    }

    fn apply_to_bucket(&mut self, node: &Node, changes: &[Change<'_>]) -> Option<Changed> {
        let mut merged = Vec::with_capacity(changes.len() + 32);
        let mut old = bucket::entries(node).peekable();
        let mut differs = false;
        for change in changes {
            merged.extend(std::iter::from_fn(|| old.next_if(|entry| entry.key < change.key())));
            let replaced = old.next_if(|entry| entry.key == change.key());
            differs |= match change {
                Change::Remove(_) | Change::RemoveBranch { .. } => replaced.is_some(),
                Change::Set(new) => {
                    merged.push(*new);
                    // Links are not compared, since that would hash them early.
                    !replaced.is_some_and(|old| {
                        old.bytes == new.bytes && old.links.is_empty() && new.links.is_empty()
                    })
                }
            };
        }
        merged.extend(old);
        differs.then(|| {
            let (link, after) = self.build(&merged);
            Changed { link, before: bucket::totals(bucket::entries(node)), after }
        })
    }

    /// The subtree that holds just what [`Self::children`] hold, which it takes.
    fn join(&mut self, key: &[u8], depth: usize, totals: Totals, slots: u32) -> Result<Link> {
        let mut children = self.children.drain(..);
        if children.len() <= 1 {
            return Ok(children.next().unwrap_or(Link::EMPTY));
        }
        if !totals.fits_bucket() {
            let node = branch::pack(key, depth, totals, slots, children, &mut self.scratch);
            return Ok(self.store.make(node));
        }
        // Every part of a set that fits a bucket fits one too, so none of these is a branch.
        let buckets =
            children.map(|child| self.store.load_tree(&child)).collect::<Result<Vec<_>>>()?;
        Ok(self.build(&buckets.iter().flat_map(bucket::entries).collect::<Vec<_>>()).0)
    }

    /// The subtree that holds just the sorted `entries`.
    fn build(&mut self, entries: &[Entry<'_>]) -> (Link, Totals) {
        let totals = bucket::totals(entries.iter().copied());
        let node = match entries {
            [] => return (Link::EMPTY, totals),
            [first, .., last] if !totals.fits_bucket() => {
                let depth = shared_nibbles(first.key, last.key);
                let (mut slots, mut children) = (0, Vec::with_capacity(SLOTS));
                for group in entries.chunk_by(|a, b| slot(a.key, depth) == slot(b.key, depth)) {
                    slots |= 1 << slot(group[0].key, depth);
                    children.push(self.build(group).0);
                }
                branch::pack(
                    first.key,
                    depth,
                    totals,
                    slots,
                    children.into_iter(),
                    &mut self.scratch,
                )
            }
            _ => bucket::pack(entries, &mut self.scratch),
        };
        (self.store.make(node), totals)
    }
}

/// Sorted `changes`, grouped by their slot in a branch at `depth`.
fn by_slot<'c>(
    changes: &'c [Change<'c>],
    depth: usize,
) -> impl Iterator<Item = (usize, &'c [Change<'c>])> {
    let slot = move |change: &Change<'_>| slot(change.key(), depth);
    changes.chunk_by(move |a, b| slot(a) == slot(b)).map(move |group| (slot(&group[0]), group))
}

/// The depth at which `branch` and the keys being set part ways, and the changes that lie below it.
/// The rest can only be removals of keys that are not there.
fn narrow<'c, 'a>(branch: &Branch<'_>, changes: &'c [Change<'a>]) -> (usize, &'c [Change<'a>]) {
    let shared = |change: &Change<'_>| branch.shared_with(change.key());
    if [changes.first(), changes.last()].iter().flatten().all(|end| shared(end) == branch.depth) {
        return (branch.depth, changes);
    }
    let mut sets = changes.iter().filter(|change| matches!(change, Change::Set(_)));
    let ends = sets.next().into_iter().chain(sets.next_back());
    let depth = ends.map(shared).min().unwrap_or(branch.depth);
    let below = |change: &Change<'_>| shared(change) >= depth;
    let start = changes.iter().position(below).unwrap_or(0);
    let end = changes.iter().rposition(below).map_or(0, |last| last + 1);
    (depth, &changes[start..end])
}

/// A boundary between slots that parts a large number of `changes` about evenly, if there is one.
fn middle(changes: &[Change<'_>], depth: usize) -> Option<usize> {
    if changes.len() < fork::LARGE {
        return None;
    }
    let half = changes.len() / 2;
    let start = |at| changes.partition_point(|change| slot(change.key(), depth) < at);
    let nearest = (0..SLOTS).map(start).min_by_key(|start| start.abs_diff(half));
    nearest.filter(|start| start.abs_diff(half) <= half / 2)
}
