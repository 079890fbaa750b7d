//! What an update does at one key, and making such changes to one bucket.

use std::cmp::Ordering::{Equal, Less};

use super::{
    Totals,
    bucket::{self, Entry, Place},
    by_ascending_slot, compare, slot,
};
use crate::{MAX_VALUE_BYTES, Result, StateError, check_size, chunk::Kind, link::Link, node::Node};

/// Given a key's number and its bytes so far, adds its new bytes to the buffer. It gives `None`
/// if it cannot read the old ones.
pub type Rewriter<'a> = dyn Fn(usize, Option<&[u8]>, &mut Vec<u8>) -> Option<()> + Sync + 'a;

/// What to do at one key.
#[derive(Clone, Copy)]
pub(crate) enum Change<'a> {
    Set(Entry<'a>),
    /// Sets the key to a value with no links, which is made from the old one.
    Rewrite {
        key: &'a [u8],
        number: usize,
        with: &'a Rewriter<'a>,
    },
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
            Self::Set(Entry { key, .. })
            | Self::Rewrite { key, .. }
            | Self::Remove(key)
            | Self::RemoveBranch { prefix: key, .. } => key,
        }
    }

    pub(super) fn sets(&self) -> bool {
        matches!(self, Self::Set(_) | Self::Rewrite { .. })
    }
}

/// Sorted `changes` that share `depth` nibbles, grouped by their slot in a branch at that depth.
pub(super) fn by_slot<'c>(
    changes: &'c [Change<'c>],
    depth: usize,
) -> impl Iterator<Item = (usize, &'c [Change<'c>])> {
    by_ascending_slot(changes, move |change| slot(change.key(), depth))
}

/// A bucket after its changes, and the totals of its entries before and after. If the two are the
/// same, both may leave out the entries after the last change.
pub(super) struct Spliced {
    /// It may be empty, or hold more than a bucket may.
    pub(super) node: Node,
    pub(super) before: Totals,
    pub(super) after: Totals,
}

/// Makes sorted `changes` to `old`, unless they change nothing. The entries between them are copied
/// as bytes, and `body` is scratch space.
pub(super) fn splice(
    old: &Node,
    changes: &[Change<'_>],
    body: &mut Vec<u8>,
) -> Result<Option<Spliced>> {
    body.clear();
    let mut links = Vec::<Link>::new();
    let (mut before, mut added, mut removed) = <(Totals, Totals, Totals)>::default();
    // The entries from `copied` up to `passed` stay, and `next` lies between `passed` and `ahead`.
    let (mut copied, mut passed, mut ahead) = <(Place, Place, Place)>::default();
    let (mut next, mut differs) = (ahead.advance(old), false);
    for change in changes {
        let (key, mut replaced) = (change.key(), None);
        let mut kept_until = passed;
        while let Some(entry) = next {
            match compare(entry.key, key) {
                Less => kept_until = ahead,
                Equal => (replaced, removed) = (next, removed + entry.totals()),
                _ => break,
            }
            (before, passed) = (before + entry.totals(), ahead);
            next = ahead.advance(old);
        }
        copied.copy_until(kept_until, old, body, &mut links);
        copied = passed;
        let new = match *change {
            Change::Remove(_) | Change::RemoveBranch { .. } => {
                differs |= replaced.is_some();
                continue;
            }
            Change::Set(entry) => {
                bucket::append(entry, body, &mut links);
                entry
            }
            Change::Rewrite { number, with, .. } => {
                let write = |out: &mut _| with(number, replaced.map(|old| old.bytes), out);
                let bytes = bucket::append_with(key, body, write).ok_or(StateError::Unreadable)?;
                check_size("a value", bytes.len(), MAX_VALUE_BYTES)?;
                Entry { key, bytes, links: &[] }
            }
        };
        added = added + new.totals();
        // Links are not compared, since that would hash them early.
        differs = differs
            || !replaced.is_some_and(|old| {
                old.bytes == new.bytes && old.links.is_empty() && new.links.is_empty()
            });
    }
    if !differs {
        return Ok(None);
    }
    // Where the totals stay, as they do when a balance changes, the bucket keeps its shape.
    while added != removed
        && let Some(entry) = next
    {
        before = before + entry.totals();
        next = ahead.advance(old);
    }
    copied.copy_until(Place::end_of(old), old, body, &mut links);
    let node = Node::new(Kind::Bucket, body, links.into_iter());
    Ok(Some(Spliced { node, before, after: before + added - removed }))
}
