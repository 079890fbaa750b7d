//! A branch: where keys that share `depth` nibbles part ways.
//!
//! ```text
//! body = depth:u16 slots:u32 count:u64 weight:u64 prefix[ceil(depth / 2)]
//! ```
//!
//! Bit `s` of `slots` is set if slot `s` has a child, and the chunk's links are those children in
//! order. `count` and `weight` total the entries below, so a removal knows when they fit a bucket
//! again. An odd prefix ends in a zero nibble.

use std::cmp::Ordering;

use super::{SLOTS, Totals, shared_nibbles, slot};
use crate::{
    chunk::Kind,
    link::Link,
    node::{Node, Parent},
};

/// A view of a branch's chunk.
pub(crate) struct Branch<'a> {
    pub(super) depth: usize,
    pub(super) slots: u32,
    pub(super) totals: Totals,
    pub(super) prefix: &'a [u8],
    links: &'a [Link],
}

impl<'a> Branch<'a> {
    /// The view of a chunk that has yet to be checked.
    pub(crate) fn parse(node: &'a Node) -> Option<Self> {
        Self::parse_parts(node.body(), node.links()).filter(|branch| {
            branch.prefix.len() == branch.depth.div_ceil(2)
                && branch.slots >> SLOTS == 0
                && branch.slots.count_ones() as usize == branch.links.len()
        })
    }

    #[inline]
    fn parse_parts(body: &'a [u8], links: &'a [Link]) -> Option<Self> {
        let (depth, rest) = body.split_first_chunk()?;
        let (slots, rest) = rest.split_first_chunk()?;
        let (count, rest) = rest.split_first_chunk()?;
        let (weight, prefix) = rest.split_first_chunk()?;
        let depth = usize::from(u16::from_le_bytes(*depth));
        let slots = u32::from_le_bytes(*slots);
        let totals =
            Totals { count: u64::from_le_bytes(*count), weight: u64::from_le_bytes(*weight) };
        Some(Self { depth, slots, totals, prefix, links })
    }

    /// The view of `node`, unless it is a bucket.
    #[inline]
    pub(super) fn of(node: &'a Node) -> Option<Self> {
        let parse = || Self::parse_parts(node.body(), node.links()).expect("it is well formed");
        (node.kind() == Kind::Branch).then(parse)
    }

    /// The same for a chunk that is being changed in place.
    pub(super) fn of_parent(parent: &'a Parent) -> Option<Self> {
        let parse = || Self::parse_parts(&parent.body, &parent.links).expect("it is well formed");
        (parent.kind == Kind::Branch).then(parse)
    }

    pub(super) fn child(&self, slot: usize) -> Option<&'a Link> {
        (self.slots >> slot & 1 == 1).then(|| &self.links[position(self.slots, slot)])
    }

    /// How many nibbles of the prefix `key` starts with.
    pub(super) fn shared_with(&self, key: &[u8]) -> usize {
        shared_nibbles(self.prefix, key).min(self.depth)
    }

    /// Whether all its keys are less or greater than `key`. It is `Equal` if `key` has the prefix.
    pub(super) fn side_of(&self, key: &[u8]) -> Ordering {
        match self.shared_with(key) {
            shared if shared == self.depth => Ordering::Equal,
            shared => slot(self.prefix, shared).cmp(&slot(key, shared)),
        }
    }
}

/// Which of its links a branch with `slots` has for `slot`.
pub(super) fn position(slots: u32, slot: usize) -> usize {
    (slots & ((1 << slot) - 1)).count_ones() as usize
}

/// Changes a branch's totals, using `body` as scratch space.
pub(super) fn set_totals(node: &mut Parent, totals: Totals, body: &mut Vec<u8>) {
    let Branch { prefix, depth, slots, .. } = Branch::of_parent(node).expect("it is a branch");
    write_body(prefix, depth, totals, slots, body);
    node.body.copy_from_slice(body);
}

/// Packs a branch over the first `depth` nibbles of `key`, using `body` as scratch space.
/// `children` are those of `slots`, in order.
pub(super) fn pack(
    key: &[u8],
    depth: usize,
    totals: Totals,
    slots: u32,
    children: impl ExactSizeIterator<Item = Link>,
    body: &mut Vec<u8>,
) -> Node {
    write_body(key, depth, totals, slots, body);
    Node::new(Kind::Branch, body, children)
}

fn write_body(key: &[u8], depth: usize, totals: Totals, slots: u32, body: &mut Vec<u8>) {
    body.clear();
    body.extend_from_slice(&(depth as u16).to_le_bytes());
    body.extend_from_slice(&slots.to_le_bytes());
    body.extend_from_slice(&totals.count.to_le_bytes());
    body.extend_from_slice(&totals.weight.to_le_bytes());
    body.extend_from_slice(&key[..depth / 2]);
    if depth % 2 == 1 {
        body.push(key[depth / 2] & 0xf0);
    }
}
