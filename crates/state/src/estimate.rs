//! The size of a state, from a sample of its paths. It takes bounded work, whatever the state's shape.
//!
//! Nearly all of a tree may lie under one prefix, and nearly all of a state in one contract's storage.
//! A sample would miss both. So the children that it takes stand for the others by their weight, which
//! every branch states, and it leaves nothing out of a small tree near the root.

use std::sync::atomic::Ordering::Relaxed;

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
/// A tree of up to this weight is read whole, if the root's tree links to it.
const SMALL_WEIGHT: u64 = 256 << 10;
/// A chunk that stands only for itself has this many parts.
const PARTS: u64 = 256;

/// A chunk that has been read.
struct Sample {
    hash: Hash,
    bytes: Vec<u8>,
    /// Of its entries, and 0 for a blob.
    weight: u64,
    /// How many chunks it stands for, in [`PARTS`].
    parts: u64,
    /// To share out below it.
    paths: usize,
    /// How many trees hold the one that it is in.
    nesting: u32,
}

impl Store {
    /// About how many bytes a sync of `root` would fetch. If its paths are too long to follow, it is
    /// the size of the packs.
    pub fn estimate_bytes(&self, root: Hash) -> Result<u64> {
        let mut ahead = vec![self.sample(root, PARTS, SAMPLED_PATHS, 0)?];
        let (mut total, mut read_bytes) = (0u64, 0);
        while let Some(Sample { hash, bytes, weight, parts, paths, nesting }) = ahead.pop() {
            total = total.saturating_add(parts.saturating_mul(bytes.len() as u64) / PARTS);
            let Some(chunk) = Chunk::split(&bytes) else { continue };
            let (children, is_branch) =
                (Vec::from_iter(chunk.children()), chunk.kind == Kind::Branch);
            let is_whole = nesting <= 1 && parts == PARTS && weight <= SMALL_WEIGHT;
            let (all, first) = (children.len(), ahead.len());
            let taken = if is_whole { all } else { all.min(paths) };
            for share in 0..taken {
                let group = &children[share * all / taken..(share + 1) * all / taken];
                let child = self.sample(
                    group[usize::from(hash.0[0]) % group.len()],
                    parts.saturating_mul(group.len() as u64),
                    (paths / taken).max(1),
                    nesting + u32::from(!is_branch),
                )?;
                read_bytes += child.bytes.len().max(PAGE_BYTES);
                if read_bytes > ESTIMATE_BYTES {
                    return Ok(self.0.packs.bytes.load(Relaxed));
                }
                ahead.push(child);
            }
            if is_branch {
                let sampled: u128 = ahead[first..].iter().map(|it| u128::from(it.weight)).sum();
                let scaled = u128::from(parts) * u128::from(weight) / sampled.max(1);
                let parts = scaled.try_into().unwrap_or(u64::MAX);
                ahead[first..].iter_mut().for_each(|child| child.parts = parts);
            }
        }
        Ok(total)
    }

    fn sample(&self, hash: Hash, parts: u64, paths: usize, nesting: u32) -> Result<Sample> {
        let bytes = self.0.packs.for_peer(hash)?.map(|found| found.bytes).unwrap_or_default();
        let node = Node::decode(&bytes).filter(|node| node.kind() != Kind::Blob);
        let weight = node.map_or(0, |node| totals(&node).weight);
        Ok(Sample { hash, bytes, weight, parts, paths, nesting })
    }
}
