//! Chunks in memory, and the links between them.
//!
//! A dirty chunk lives in a [`Cell`], which dies with the last [`Link`] to it. A checkpoint empties
//! the cell in place, so the memory is freed however many trees still point at it; they find the
//! chunk by its hash from then on.
//!
//! Invariants:
//! - What a link stands for never changes while anything else can reach it.
//! - An empty cell has its hash, and all that it reaches can be read from the packs.
//! - Nothing here recurses, because trees nest to any depth.

use std::{
    hint::black_box,
    mem,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use marrowgate_types::Hash;
use parking_lot::RwLock;

use crate::{
    body::Body,
    chunk::{self, Chunk, Kind},
    fork, hashing,
    trie::{branch::Branch, bucket},
};

/// What a cell or a cache entry costs beyond its body and links, allocator overhead included.
const OVERHEAD_BYTES: usize = 176;

/// A well-formed chunk. Cheap to clone.
#[derive(Clone)]
pub(crate) struct Node {
    pub(crate) kind: Kind,
    pub(crate) body: Body,
    links: Option<Arc<[Link]>>,
}

impl Node {
    pub(crate) fn new(kind: Kind, body: &[u8], links: impl ExactSizeIterator<Item = Link>) -> Self {
        Self { kind, body: body.into(), links: (links.len() > 0).then(|| links.collect()) }
    }

    /// Stands in for the empty tree, which has no chunk.
    pub(crate) fn empty() -> Self {
        Self { kind: Kind::Bucket, body: Body::from(&[][..]), links: None }
    }

    /// Accepts only chunks that every reader of a node can use without further checks.
    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let chunk = Chunk::split(bytes)?;
        let node = Self::new(chunk.kind, chunk.body, chunk.links().map(Link::Stored));
        let well_formed = match node.kind {
            Kind::Blob => node.links.is_none(),
            Kind::Bucket => bucket::is_well_formed(&node),
            Kind::Branch => Branch::parse(&node).is_some(),
        };
        well_formed.then_some(node)
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        out.clear();
        self.append_to(out);
    }

    pub(crate) fn append_to(&self, out: &mut Vec<u8>) {
        chunk::encode(out, self.kind, self.links().iter().map(Link::hash), &self.body);
    }

    pub(crate) fn links(&self) -> &[Link] {
        self.links.as_deref().unwrap_or_default()
    }

    /// The same chunk, holding none of its children in memory.
    pub(crate) fn detached(&self) -> Self {
        let detach = |links: &Arc<[Link]>| links.iter().map(|l| Link::Stored(l.hash())).collect();
        Self { kind: self.kind, body: self.body.clone(), links: self.links.as_ref().map(detach) }
    }

    /// Has the processor fetch the body and the links. These loads do not depend on each other, so
    /// their cache misses overlap, unlike those of the work that follows.
    #[inline]
    pub(crate) fn warm_content(&self) {
        let lines = self.body.iter().step_by(64).take(64).fold(0, |all, line| all | line);
        black_box((lines, self.links().iter().take(64).filter(|link| link.is_made()).count()));
    }

    /// Has it fetch only their reference counts.
    #[inline]
    fn warm_counts(&self) {
        let body = if let Body::Shared(bytes) = &self.body { Arc::strong_count(bytes) } else { 0 };
        black_box((body, self.links.as_ref().map(Arc::strong_count)));
    }

    /// Has it fetch the body, the links and the children's cells.
    pub(crate) fn warm(&self) {
        self.warm_content();
        self.links().iter().for_each(Link::warm);
    }

    /// The links of a node that [`Link::unshared`] gave.
    pub(crate) fn links_mut(&mut self) -> &mut [Link] {
        self.links.as_mut().and_then(Arc::get_mut).expect("nothing else reaches them")
    }

    pub(crate) fn memory_bytes(&self) -> u64 {
        (OVERHEAD_BYTES + self.body.heap_bytes() + mem::size_of_val(self.links())) as u64
    }
}

/// Points at a chunk.
#[derive(Clone)]
pub(crate) enum Link {
    /// In the packs.
    Stored(Hash),
    /// Made in this process, and dirty unless a checkpoint has written it since.
    Made(Arc<Cell>),
}

impl Link {
    pub(crate) const EMPTY: Self = Self::Stored(Hash::ZERO);

    pub(crate) fn is_empty(&self) -> bool {
        matches!(self, Self::Stored(Hash::ZERO))
    }

    fn is_made(&self) -> bool {
        matches!(self, Self::Made(_))
    }

    /// Has the processor fetch the cell.
    #[inline]
    pub(crate) fn warm(&self) {
        if let Self::Made(cell) = self {
            black_box((Arc::strong_count(cell), cell.node.is_locked()));
        }
    }

    /// Has it fetch the start of a dirty chunk's content, once the cell is at hand.
    #[inline]
    pub(crate) fn warm_content(&self) {
        if let Self::Made(cell) = self
            && let Some(node) = &*cell.node.read()
        {
            node.warm_counts();
        }
    }

    /// A dirty chunk with links that only this link reaches, and the hash that a change must clear.
    pub(crate) fn unshared(&mut self) -> Option<(&mut Node, &mut OnceLock<Hash>)> {
        let Self::Made(cell) = self else { return None };
        let Cell { hash, node, .. } = Arc::get_mut(cell)?;
        let node = node.get_mut().as_mut()?;
        Arc::get_mut(node.links.as_mut()?)?;
        Some((node, hash))
    }

    /// The chunk if it is dirty, and otherwise the hash to find it by.
    pub(crate) fn dirty(&self) -> Result<Node, Hash> {
        match self {
            Self::Stored(hash) => Err(*hash),
            Self::Made(cell) => cell.node().ok_or_else(|| cell.known_hash()),
        }
    }

    /// Hashes whatever has not been hashed yet.
    pub(crate) fn hash(&self) -> Hash {
        match self {
            Self::Stored(hash) => *hash,
            Self::Made(cell) => {
                if !cell.is_hashed() {
                    hashing::hash_all(self);
                }
                cell.known_hash()
            }
        }
    }

    /// Shows `visitor` the dirty chunks from here down, children first.
    pub(crate) fn walk_dirty<V: Visitor>(&self, visitor: &mut V) -> Result<(), V::Error> {
        let enter = |link: &Self, visitor: &mut V| match link {
            Self::Made(cell) if visitor.wants(cell) => {
                Some((cell.clone(), cell.node().inspect(Node::warm)?, 0))
            }
            _ => None,
        };
        let mut path = Vec::from_iter(enter(self, visitor));
        while let Some((_, node, next)) = path.last_mut() {
            let links = node.links();
            if *next < links.len() {
                let index = if visitor.goes_backwards() { links.len() - 1 - *next } else { *next };
                *next += 1;
                let child = enter(&links[index], visitor);
                path.extend(child);
            } else {
                let (cell, node, _) = path.pop().expect("it is the last");
                visitor.visit(path.len(), cell, node)?;
            }
        }
        Ok(())
    }
}

/// Does something to each dirty chunk.
pub(crate) trait Visitor {
    type Error;

    /// Whether to take a chunk's children last first.
    fn goes_backwards(&self) -> bool {
        false
    }

    /// Must be false for a cell that was visited, or shared chunks are walked again and again.
    fn wants(&mut self, cell: &Arc<Cell>) -> bool;

    /// `depth` counts the chunks above this one.
    fn visit(&mut self, depth: usize, cell: Arc<Cell>, node: Node) -> Result<(), Self::Error>;
}

/// Makes a store's dirty chunks, and counts the memory that they hold. The two threads of a large
/// update count apart, or they would pass one cache line to and fro for every chunk.
#[derive(Default)]
pub(crate) struct Dirty([Counter; 2]);

impl Dirty {
    pub(crate) fn bytes(&self) -> u64 {
        self.0.iter().map(|counter| counter.0.0.load(Relaxed)).sum()
    }

    pub(crate) fn make(&self, node: Node) -> Link {
        let dirty = self.0[usize::from(fork::is_second())].clone();
        dirty.0.0.fetch_add(node.memory_bytes(), Relaxed);
        Link::Made(Arc::new(Cell { hash: OnceLock::new(), dirty, node: RwLock::new(Some(node)) }))
    }
}

#[derive(Clone, Default)]
struct Counter(Arc<OwnLine>);

#[derive(Default)]
#[repr(align(64))]
struct OwnLine(AtomicU64);

impl Counter {
    fn take(&self, slot: &mut Option<Node>) -> Option<Node> {
        slot.take().inspect(|node| _ = self.0.0.fetch_sub(node.memory_bytes(), Relaxed))
    }
}

/// Holds a chunk until a checkpoint writes it. With its reference counts it fills two cache lines,
/// and the lock starts the second.
#[repr(C)]
pub(crate) struct Cell {
    hash: OnceLock<Hash>,
    dirty: Counter,
    node: RwLock<Option<Node>>,
}

impl Cell {
    fn node(&self) -> Option<Node> {
        self.node.read().clone()
    }

    pub(crate) fn is_hashed(&self) -> bool {
        self.hash.get().is_some()
    }

    /// Two threads may hash a chunk at once, with the same result.
    pub(crate) fn set_hash(&self, hash: Hash) {
        _ = self.hash.set(hash);
    }

    pub(crate) fn known_hash(&self) -> Hash {
        *self.hash.get().expect("a chunk is hashed before its parent, and before it is written")
    }

    /// Lets go of the chunk, which must by now be readable from the packs.
    pub(crate) fn release(&self) {
        let _dropped_outside_the_lock = self.dirty.take(&mut self.node.write());
    }
}

impl Drop for Cell {
    fn drop(&mut self) {
        let mut orphans = Vec::new();
        let mut next = self.dirty.take(self.node.get_mut());
        while let Some(mut node) = next {
            let links = node.links.as_mut().and_then(Arc::get_mut).unwrap_or_default();
            // Changing a reference count waits for its cache line, so each would miss by itself.
            links.iter().for_each(Link::warm);
            let first = orphans.len();
            for link in links {
                if let Link::Made(cell) = mem::replace(link, Link::EMPTY)
                    && let Some(mut cell) = Arc::into_inner(cell)
                {
                    orphans.extend(cell.dirty.take(cell.node.get_mut()));
                }
            }
            orphans[first..].iter().for_each(Node::warm_counts);
            next = orphans.pop();
        }
    }
}
