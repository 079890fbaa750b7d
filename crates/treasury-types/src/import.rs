//! Imports: changes too many for one transaction, approved once and loaded in chunks.
//!
//! The officers approve the root of a Merkle tree whose leaves are the chunks, padded with zeros
//! to a power of two. Each chunk brings its own proof, so chunks need no order. All proofs of one
//! tree have the same length, so an inner node cannot pass for a leaf.

use marrowgate_sdk::prelude::*;

use crate::Change;

/// The longest piece of the rows that an import's proposer publishes for the other officers.
pub const MAX_PIECE_BYTES: usize = 4_000;

/// A node of the tree.
pub type Digest = [u8; 32];

/// An import that the officers have approved.
#[data]
pub struct Import {
    /// The revision that its changes were worked out from. No other import has the same.
    pub revision: u64,
    /// The root of its tree.
    pub root: Digest,
    /// How many chunks it has.
    pub chunks: u32,
    /// How many of them are loaded.
    pub loaded: u32,
}

/// As many changes as one short call can make.
#[data]
pub struct Chunk {
    /// Its position among the leaves.
    pub index: u32,
    /// The changes, made in order.
    pub changes: Vec<Change>,
    /// The siblings on the way from its leaf to the root.
    pub proof: Vec<Digest>,
}

/// A chunk of the latest import that is loaded. With these, a client can resume an import from
/// the sheet alone.
#[data]
pub struct LoadedChunk {
    /// Its position among the leaves.
    pub index: u32,
    /// Its leaf.
    pub leaf: Digest,
}

/// The leaf of a chunk with these changes.
pub fn leaf_of(changes: &[Change]) -> Digest {
    hash_of(&changes)
}

/// The node above two siblings.
pub fn parent_of(left: &Digest, right: &Digest) -> Digest {
    hash([*left, *right].as_flattened())
}

/// The length of every proof in an import of this many chunks.
pub fn proof_len(chunks: u32) -> usize {
    u64::from(chunks).next_power_of_two().ilog2() as usize
}

/// Whether `proof` shows that `leaf` has this `index` in the tree of that many `chunks` under `root`.
pub fn proves(root: &Digest, chunks: u32, index: u32, leaf: Digest, proof: &[Digest]) -> bool {
    let climb = |node, (level, sibling): (usize, &Digest)| {
        let is_left = (index >> level) & 1 == 0;
        if is_left { parent_of(&node, sibling) } else { parent_of(sibling, &node) }
    };
    index < chunks
        && proof.len() == proof_len(chunks)
        && proof.iter().enumerate().fold(leaf, climb) == *root
}

impl Chunk {
    /// Its leaf, if it is a chunk of `import`.
    pub fn leaf_in(&self, import: &Import) -> Option<Digest> {
        let leaf = leaf_of(&self.changes);
        proves(&import.root, import.chunks, self.index, leaf, &self.proof).then_some(leaf)
    }
}
