//! A chunk in memory.

use std::sync::Arc;

use smallvec::SmallVec;

use crate::{
    chunk::{self, Chunk, Kind},
    link::{CELL_BYTES, Link},
    prefetch,
    trie::{branch::Branch, bucket},
};

/// What an allocation costs beyond its content.
const ALLOCATION_BYTES: usize = 32;
/// A link, and a share of the cells of children that are not in memory.
const LINK_BYTES: usize = 32;

/// A well-formed chunk. Cheap to clone.
#[derive(Clone)]
pub(crate) enum Node {
    /// It has no links.
    Leaf(Kind, Arc<[u8]>),
    Parent(Arc<Parent>),
}

/// A branch over keys of 32 bytes fits one allocation.
pub(crate) struct Parent {
    pub(crate) kind: Kind,
    pub(crate) body: SmallVec<[u8; 64]>,
    pub(crate) links: SmallVec<[Link; 16]>,
}

impl Node {
    pub(crate) fn new(kind: Kind, body: &[u8], links: impl ExactSizeIterator<Item = Link>) -> Self {
        if links.len() == 0 {
            return Self::Leaf(kind, body.into());
        }
        let mut parent = Parent { kind, body: SmallVec::from_slice(body), links: SmallVec::new() };
        parent.links.reserve_exact(links.len());
        parent.links.extend(links);
        Self::Parent(Arc::new(parent))
    }

    /// Stands in for the empty tree, which has no chunk.
    pub(crate) fn empty() -> Self {
        Self::Leaf(Kind::Bucket, Arc::default())
    }

    /// Accepts only chunks that every reader of a node can use without further checks.
    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let chunk = Chunk::split(bytes)?;
        let node = Self::new(chunk.kind, chunk.body, chunk.links().map(Link::stored));
        let well_formed = match node.kind() {
            Kind::Blob => node.links().is_empty(),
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
        chunk::encode(out, self.kind(), self.links().iter().map(Link::hash), self.body());
    }

    #[inline]
    pub(crate) fn kind(&self) -> Kind {
        match self {
            Self::Leaf(kind, _) => *kind,
            Self::Parent(parent) => parent.kind,
        }
    }

    #[inline]
    pub(crate) fn body(&self) -> &[u8] {
        match self {
            Self::Leaf(_, body) => body,
            Self::Parent(parent) => &parent.body,
        }
    }

    #[inline]
    pub(crate) fn links(&self) -> &[Link] {
        match self {
            Self::Leaf(..) => &[],
            Self::Parent(parent) => &parent.links,
        }
    }

    /// Its body and links, if it has links and no clone.
    pub(crate) fn unshared(&mut self) -> Option<&mut Parent> {
        match self {
            Self::Leaf(..) => None,
            Self::Parent(parent) => Arc::get_mut(parent),
        }
    }

    /// Has the processor fetch its reference counts and up to `most_bytes` of its content.
    #[inline]
    pub(crate) fn warm(&self, most_bytes: usize) {
        match self {
            Self::Leaf(_, body) => prefetch::shared(body, body.len().min(most_bytes)),
            Self::Parent(parent) => prefetch::shared(parent, size_of::<Parent>()),
        }
    }

    /// Its cell's memory is included.
    #[inline]
    pub(crate) fn memory_bytes(&self) -> u64 {
        let content = match self {
            // The allocator rounds a size up by a sixteenth on average.
            Self::Leaf(_, body) => body.len() + body.len() / 16,
            Self::Parent(parent) => {
                let body = if parent.body.spilled() { parent.body.len() } else { 0 };
                size_of::<Parent>() + body + LINK_BYTES * parent.links.len()
            }
        };
        (CELL_BYTES + ALLOCATION_BYTES + content) as u64
    }
}
