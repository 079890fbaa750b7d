//! The size of a state, from a sample of its paths. It takes bounded work, whatever the state's shape.
//!
//! Nearly all of a tree may lie under one prefix, and nearly all of a state in one contract's storage.
//! A sample would miss both. So the children that it takes stand for the others by their weight, which
//! every branch states, and it leaves nothing out of a small tree near the root.
//!
//! A record date or a running call holds an older version of a tree, and a sync fetches once what the
//! two share. So a chunk counts only for the first path that meets it. Paths are chosen by position,
//! which takes them to the same places in both versions, and the finer sample goes first.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, BinaryHeap},
    sync::atomic::Ordering::Relaxed,
};

use marrowgate_types::Hash;

use crate::{
    Result, Store,
    chunk::{Chunk, Kind},
    node::Node,
    trie::read::totals,
};

/// The paths from the root that an estimate shares out.
const SAMPLED_PATHS: usize = 4096;
/// An estimate is given up once it has read this much. A chunk counts as at least a page.
const ESTIMATE_BYTES: usize = 128 << 20;
const PAGE_BYTES: usize = 4096;
/// Each link that is remembered counts as this much too.
const LINK_BYTES: usize = 128;
/// A tree of up to this weight is read whole, if the root's tree links to it.
const SMALL_WEIGHT: u64 = 256 << 10;
/// A larger one has at least these paths, since few would not show how much of it is shared.
const LARGE_TREE_PATHS: usize = 64;
/// A chunk that stands only for itself has this many parts.
const PARTS: u64 = 256;

/// A chunk that has been read. The greatest is counted first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Sample {
    /// How many chunks it stands for, in [`PARTS`].
    parts: Reverse<u64>,
    /// To share out below it.
    paths: usize,
    hash: Hash,
    bytes: Vec<u8>,
    /// How many it takes in its pack.
    stored: u32,
    /// Of its entries, and 0 for a blob.
    weight: u64,
    /// How many trees hold the one that it is in.
    nesting: u32,
    /// A digest of the way to it from the root of its own tree.
    position: Hash,
}

impl Store {
    /// About how many bytes a sync of `root` would fetch. It is never more than the size of the packs,
    /// and is that if the paths are too long to follow.
    pub fn estimate_bytes(&self, root: Hash) -> Result<u64> {
        let packs_bytes = self.0.packs.bytes.load(Relaxed);
        let mut ahead = BinaryHeap::from([Sample { paths: SAMPLED_PATHS, ..self.sample(root)? }]);
        let (mut total, mut read_bytes) = (0u64, 0);
        let (mut counted, mut linked) = (BTreeSet::new(), BTreeSet::new());
        while let Some(sample) = ahead.pop() {
            let Sample {
                parts: Reverse(parts),
                paths,
                hash,
                bytes,
                stored,
                weight,
                nesting,
                position,
            } = sample;
            if !counted.insert(hash) {
                continue;
            }
            total = total.saturating_add(parts.saturating_mul(stored.into()) / PARTS);
            let Some(chunk) = Chunk::split(&bytes) else { continue };
            // No path is spent on a tree or a blob that another entry stands for already.
            let is_branch = chunk.kind == Kind::Branch;
            let children =
                Vec::from_iter(chunk.children().filter(|&it| is_branch || linked.insert(it)));
            let is_whole = nesting <= 1 && parts == PARTS && weight <= SMALL_WEIGHT;
            let all = children.len();
            let taken = if is_whole { all } else { all.min(paths) };
            let mut below = Vec::new();
            for index in (0..taken).map(|it| (usize::from(position.0[0]) + it) % all) {
                let mut child = self.sample(children[index])?;
                read_bytes += child.bytes.len().max(PAGE_BYTES);
                if read_bytes + linked.len() * LINK_BYTES > ESTIMATE_BYTES {
                    return Ok(packs_bytes);
                }
                child.paths = (paths / taken).max(1);
                child.nesting = nesting + u32::from(!is_branch);
                if is_branch {
                    child.position = Hash::of(&[&position.0[..], &[index as u8]].concat());
                } else if is_whole && child.weight > SMALL_WEIGHT {
                    child.paths = child.paths.max(LARGE_TREE_PATHS);
                }
                below.push(child);
            }
            let (whole, sampled) = match is_branch {
                true => (weight.into(), below.iter().map(|it| u128::from(it.weight)).sum()),
                false => (all as u128, taken as u128),
            };
            let scaled = u128::from(parts) * whole / sampled.max(1);
            let parts = Reverse(scaled.try_into().unwrap_or(u64::MAX));
            ahead.extend(below.into_iter().map(|child| Sample { parts, ..child }));
        }
        Ok(total.min(packs_bytes))
    }

    /// A chunk, as the root of a tree that stands only for itself.
    fn sample(&self, hash: Hash) -> Result<Sample> {
        let found = self.0.packs.for_peer(hash)?;
        let (stored, bytes) = found.map(|it| (it.entry.len, it.bytes)).unwrap_or_default();
        let node = Node::decode(&bytes).filter(|node| node.kind() != Kind::Blob);
        let weight = node.map_or(0, |node| totals(&node).weight);
        let (parts, position) = (Reverse(PARTS), Hash::of(&[]));
        Ok(Sample { parts, paths: 1, hash, bytes, stored, weight, nesting: 0, position })
    }
}
