//! Proofs of what a tree holds and does not hold.
//!
//! A proof is just the chunks that some reads went through. The verifier repeats the reads, finding
//! each chunk by its hash, so a proof can be incomplete but never misleading. Any number of reads, in
//! any number of nested trees, share one proof.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::Hash;

use crate::{
    Result, Store, Tree, Value,
    chunk::Kind,
    link::Link,
    node::Node,
    trie::{
        bucket::Entry,
        read::{Finder, Scan},
    },
};

/// The chunks that some reads need, in any order.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proof {
    /// Each chunk's encoding.
    pub chunks: Vec<Vec<u8>>,
}

impl Tree {
    /// Like [`Self::get`], but adds to `proof` what it takes to check the answer against the root.
    pub fn prove(&self, key: &[u8], proof: &mut Proof) -> Result<Option<Value>> {
        self.get_with(key, |link| proof.record(self.store(), link))
    }

    /// All entries whose keys start with `prefix`. Adds to `proof` what shows that there are no others.
    pub fn prove_prefix(&self, prefix: &[u8], proof: &mut Proof) -> Result<Vec<(Vec<u8>, Value)>> {
        let mut entries = self.range(prefix, &[]);
        std::iter::from_fn(|| entries.next_with(|store, link| proof.record(store, link))).collect()
    }
}

impl Proof {
    fn record(&mut self, store: &Store, link: &Link) -> Result<Node> {
        let node = store.load_tree(link)?;
        let mut chunk = Vec::new();
        node.encode(&mut chunk);
        if !link.is_empty() && !self.chunks.contains(&chunk) {
            self.chunks.push(chunk);
        }
        Ok(node)
    }

    /// Hashes the chunks, ready for any number of reads.
    pub fn verifier(&self) -> Verifier<'_> {
        Verifier(self.chunks.iter().map(|chunk| (Hash::of(chunk), &chunk[..])).collect())
    }
}

/// A proof does not settle the question that was asked.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    /// The proof is for another root or key, or was altered.
    #[error("the proof lacks chunk {0}; ask another node for a proof of this key at this root")]
    Missing(Hash),
    /// The root, or a link that was taken for a root, does not name a tree.
    #[error("chunk {0} is not part of a tree; check the root")]
    NotATree(Hash),
}

/// A value, as a proof shows it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Proven {
    /// Its bytes.
    pub bytes: Vec<u8>,
    /// The root of each tree, or the hash of each blob, that it links to.
    pub links: Vec<Hash>,
}

impl Proven {
    fn of(entry: Entry<'_>) -> Self {
        Self { bytes: entry.bytes.to_vec(), links: entry.links.iter().map(Link::hash).collect() }
    }
}

/// Answers reads from a proof. An answer is as trustworthy as the root that it was asked of.
#[derive(Debug)]
pub struct Verifier<'a>(BTreeMap<Hash, &'a [u8]>);

impl Verifier<'_> {
    /// The value at `key` in the tree `root`. `None` is proof that there is none.
    pub fn get(&self, root: Hash, key: &[u8]) -> Result<Option<Proven>, ProofError> {
        let mut finder = Finder::new(self.load(&Link::stored(root))?);
        Ok(finder.find(key, |link| self.load(link))?.map(Proven::of))
    }

    /// All entries of the tree `root` whose keys start with `prefix`.
    pub fn prefix(&self, root: Hash, prefix: &[u8]) -> Result<Vec<(Vec<u8>, Proven)>, ProofError> {
        let mut scan = Scan::new(Link::stored(root), prefix, &[]);
        // No chunk occurs twice in one tree. A forged root could repeat a few without end.
        let mut seen = std::collections::BTreeSet::new();
        let mut load = |link: &Link| match seen.insert(link.hash()) {
            true => self.load(link),
            false => Err(ProofError::NotATree(link.hash())),
        };
        let take = |entry: Entry<'_>| (entry.key.to_vec(), Proven::of(entry));
        std::iter::from_fn(|| scan.next(&mut load, take).transpose()).collect()
    }

    fn load(&self, link: &Link) -> Result<Node, ProofError> {
        if link.is_empty() {
            return Ok(Node::empty());
        }
        let hash = link.hash();
        let chunk = self.0.get(&hash).ok_or(ProofError::Missing(hash))?;
        Node::decode(chunk)
            .filter(|node| node.kind() != Kind::Blob)
            .ok_or(ProofError::NotATree(hash))
    }
}
