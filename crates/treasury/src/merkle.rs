//! The Merkle tree over the chunks of an import or a list.

use marrowgate_treasury_types::{Digest, parent_of, proof_len};

/// What fills the leaves up to a power of two.
pub(crate) const PADDING: Digest = [0; 32];

#[derive(Debug, Clone)]
pub(crate) struct Tree {
    pub(crate) chunks: u32,
    /// From the padded leaves up to the root.
    levels: Vec<Vec<Digest>>,
}

impl Tree {
    pub(crate) fn new(mut leaves: Vec<Digest>) -> Self {
        let chunks =
            u32::try_from(leaves.len()).expect("that many members would not fit in memory");
        leaves.resize(1 << proof_len(chunks), PADDING);
        let above = |level: &Vec<Digest>| {
            let pairs = level.as_chunks().0.iter();
            (level.len() > 1).then(|| pairs.map(|[left, right]| parent_of(left, right)).collect())
        };
        Self { chunks, levels: std::iter::successors(Some(leaves), above).collect() }
    }

    pub(crate) fn leaf(&self, index: u32) -> Digest {
        self.levels[0][index as usize]
    }

    pub(crate) fn root(&self) -> Digest {
        self.levels[proof_len(self.chunks)][0]
    }

    pub(crate) fn proof(&self, index: u32) -> Vec<Digest> {
        let sibling = |level: usize| self.levels[level][(index as usize >> level) ^ 1];
        (0..proof_len(self.chunks)).map(sibling).collect()
    }
}
