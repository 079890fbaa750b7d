//! Applying sorted changes to a tree, in one pass that copies each chunk on their paths once.
//!
//! The result has the one shape that its content allows. A subtree that ends up the same is reused,
//! so a write that changes nothing dirties nothing.
//!
//! Contracts choose keys, and so how deep a tree is. The descent keeps its path on the heap; only
//! building a new subtree recurses, in small frames, at most twice for each byte of a key.

use super::{
    MOST_ENTRIES, SLOTS, Totals,
    branch::{self, Branch},
    bucket::{self, Entry},
    by_ascending_slot,
    change::{Change, Spliced, by_slot, splice},
    in_place::MOST_LEVELS,
    many::{self, WINDOW_KEYS},
    shared_nibbles, slot,
};
use crate::{Result, StateError, Store, chunk::Kind, fork, hashing::Batch, link::Link, node::Node};

/// Fewer changes than this have too few paths to gain by fetching them together.
const LEAST_WARMED: usize = 4;

/// A subtree that changed.
pub(super) struct Changed {
    pub(super) link: Link,
    pub(super) before: Totals,
    pub(super) after: Totals,
}

/// The root after `changes`, whose keys must strictly ascend, or `None` if they change nothing.
pub(crate) fn update(store: &Store, root: &Link, changes: &[Change<'_>]) -> Result<Option<Link>> {
    let changed = Updater::new(store, true, false).apply(root, changes)?;
    Ok(changed.map(|changed| changed.link))
}

/// The same, and it hashes the new chunks while they are in the processor's cache.
pub(crate) fn update_and_hash(
    store: &Store,
    root: &Link,
    changes: &[Change<'_>],
) -> Result<Option<Link>> {
    let mut updater = Updater::new(store, true, true);
    let changed = updater.apply(root, changes)?;
    updater.finish();
    Ok(changed.map(|changed| changed.link))
}

/// The same as [`update`], for a root that the caller gives up.
pub(crate) fn update_own(store: &Store, mut root: Link, changes: &[Change<'_>]) -> Result<Link> {
    Updater::new(store, true, false).apply_in_place(&mut root, changes, MOST_LEVELS)?;
    Ok(root)
}

pub(super) struct Updater<'s> {
    store: &'s Store,
    pub(super) scratch: Vec<u8>,
    /// The new children of each branch on the path, with their slots, in order.
    replaced: Vec<(usize, Link)>,
    /// The children of the branch that is being made.
    pub(super) children: Vec<Link>,
    /// The new chunks, if they are to be hashed at once.
    unhashed: Option<Batch>,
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
    fn new(store: &'s Store, may_fork: bool, hashes: bool) -> Self {
        let (scratch, replaced, children) = Default::default();
        let unhashed = hashes.then(Batch::default);
        Self { store, scratch, replaced, children, unhashed, may_fork }
    }

    fn finish(self) {
        self.unhashed.into_iter().for_each(|mut batch| batch.hash());
    }

    fn make(&mut self, node: Node) -> Link {
        let Some(batch) = &mut self.unhashed else { return self.store.make(node) };
        let link = self.store.make(node.clone());
        if let Some(cell) = link.cell() {
            let depth = Branch::of(&node).map_or(usize::MAX, |branch| branch.depth);
            batch.add(depth, cell.clone(), node);
        }
        link
    }

    fn record(&mut self, rewrite: &mut Rewrite<'_>, slot: usize, changed: Option<Changed>) {
        if let Some(Changed { link, before, after }) = changed {
            self.replaced.push((slot, link));
            rewrite.after = Some(rewrite.after.unwrap_or(rewrite.before) + after - before);
        }
    }

    pub(super) fn apply(&mut self, link: &Link, changes: &[Change<'_>]) -> Result<Option<Changed>> {
        let mut path = Vec::new();
        let root = self.store.load_tree(link)?;
        let (store, mut warmed) = (self.store, 0);
        // Before a small subtree is entered, its paths and those that follow are fetched together.
        let mut warm = |group: &[Change<'_>]| {
            let start = group.first().and_then(|first| changes.element_offset(first)).unwrap_or(0);
            let end = changes.len().min(start + WINDOW_KEYS);
            if changes.len() >= LEAST_WARMED && (warmed + 1..=end).contains(&(start + group.len()))
            {
                many::warm(store, &root, &changes[warmed.max(start)..end])?;
                warmed = end;
            }
            Ok::<_, StateError>(())
        };
        warm(changes)?;
        let mut changed = self.enter((link.clone(), root.clone()), changes, &mut path)?;
        while let Some(rewrite) = path.last_mut() {
            self.record(rewrite, rewrite.slot, changed);
            changed = if let Some((slot, group)) = by_slot(rewrite.rest, rewrite.depth).next() {
                (rewrite.slot, rewrite.rest) = (slot, &rewrite.rest[group.len()..]);
                warm(group)?;
                let child = rewrite.old_child(&rewrite.old_branch(), slot);
                let node = self.store.load_tree(child)?;
                if node.kind() == Kind::Bucket {
                    self.apply_to_bucket(&node, group)?
                } else {
                    self.enter((child.clone(), node), group, &mut path)?
                }
            } else {
                self.leave(path.pop().expect("it is the last"))?
            };
        }
        Ok(changed)
    }

    /// Changes a bucket at once, or adds a branch to `path`.
    fn enter<'c>(
        &mut self,
        (link, node): (Link, Node),
        changes: &'c [Change<'c>],
        path: &mut Vec<Rewrite<'c>>,
    ) -> Result<Option<Changed>> {
        node.links().iter().for_each(Link::warm);
        let Some(branch) = Branch::of(&node) else {
            return self.apply_to_bucket(&node, changes);
        };
        if matches!(changes, [Change::RemoveBranch { depth, .. }] if *depth == branch.depth) {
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
        let (store, hashes) = (self.store, self.unhashed.is_some());
        let apply = |half| -> Result<Vec<_>> {
            let mut updater = Updater::new(store, false, hashes);
            let changed = by_slot(half, rewrite.depth)
                .map(|(slot, group)| {
                    Ok((slot, updater.apply(rewrite.old_child(&old, slot), group)?))
                })
                .collect();
            updater.finish();
            changed
        };
        let (low, high) = fork::both(|| apply(low), || apply(high));
        low?.into_iter()
            .chain(high?)
            .for_each(|(slot, changed)| self.record(rewrite, slot, changed));
        Ok(())
    }

    fn apply_to_bucket(&mut self, old: &Node, changes: &[Change<'_>]) -> Result<Option<Changed>> {
        Ok(splice(old, changes, &mut self.scratch)?.map(|Spliced { node, before, after }| {
            let link = if after.count > 0 && after.fits_bucket() {
                self.make(node)
            } else {
                self.build(&Vec::from_iter(bucket::entries(&node))).0
            };
            Changed { link, before, after }
        }))
    }

    /// The subtree that holds just what [`Self::children`] hold, which it takes.
    pub(super) fn join(
        &mut self,
        key: &[u8],
        depth: usize,
        totals: Totals,
        slots: u32,
    ) -> Result<Link> {
        let mut children = self.children.drain(..);
        if children.len() <= 1 {
            return Ok(children.next().unwrap_or(Link::EMPTY));
        }
        if !totals.fits_bucket() {
            let node = branch::pack(key, depth, totals, slots, children, &mut self.scratch);
            return Ok(self.make(node));
        }
        // Every part of a set that fits a bucket fits one too, so none of these is a branch.
        let buckets =
            children.map(|child| self.store.load_tree(&child)).collect::<Result<Vec<_>>>()?;
        Ok(self.build(&buckets.iter().flat_map(bucket::entries).collect::<Vec<_>>()).0)
    }

    /// The subtree that holds just the sorted `entries`.
    fn build(&mut self, entries: &[Entry<'_>]) -> (Link, Totals) {
        // One more than a bucket holds is enough to tell.
        let mut totals = bucket::totals(entries.iter().take(MOST_ENTRIES + 1).copied());
        let node = match entries {
            [] => return (Link::EMPTY, totals),
            [first, .., last] if !totals.fits_bucket() => {
                let depth = shared_nibbles(first.key, last.key);
                let (mut slots, mut children) = (0, Vec::with_capacity(SLOTS));
                totals = Totals::default();
                for (slot, group) in by_ascending_slot(entries, |entry| slot(entry.key, depth)) {
                    let (child, below) = self.build(group);
                    (slots, totals) = (slots | 1 << slot, totals + below);
                    children.push(child);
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
        (self.make(node), totals)
    }
}

/// The depth at which `branch` and the keys being set part ways, and the changes that lie below it.
/// The rest can only be removals of keys that are not there.
fn narrow<'c, 'a>(branch: &Branch<'_>, changes: &'c [Change<'a>]) -> (usize, &'c [Change<'a>]) {
    let shared = |change: &Change<'_>| branch.shared_with(change.key());
    if [changes.first(), changes.last()].iter().flatten().all(|end| shared(end) == branch.depth) {
        return (branch.depth, changes);
    }
    let mut sets = changes.iter().filter(|change| change.sets());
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
    let starts: [usize; SLOTS + 1] = std::array::from_fn(start);
    // Such a slot is parted further down. Its changes may cost far more than the others, as those of
    // members' accounts do, which share a prefix.
    if starts.windows(2).any(|it| it[1] - it[0] >= fork::LARGE.max(half / 2)) {
        return None;
    }
    let nearest = starts.into_iter().min_by_key(|start| start.abs_diff(half));
    nearest.filter(|start| start.abs_diff(half) <= half / 2)
}
