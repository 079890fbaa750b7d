//! What a key maps to: bytes, and links to trees and blobs.

use std::{fmt, sync::Arc};

use marrowgate_types::Hash;

use crate::{
    MAX_BLOB_BYTES, MAX_LINKS, Result, StateError, Store, Tree, check_size,
    chunk::{Chunk, Kind},
    link::Link,
    node::Node,
    pin::Pin,
    trie::bucket::Entry,
};

/// Some bytes and a list of links. It holds what it links to, as that was when it was linked.
///
/// Everything that is linked together must come from one store; mixing stores panics.
#[derive(Clone, Default)]
pub struct Value {
    /// The bytes, which mean nothing to the store.
    pub bytes: Vec<u8>,
    pin: Option<Arc<Pin>>,
}

impl Value {
    /// A value with no links.
    pub fn new(bytes: impl Into<Vec<u8>>) -> Self {
        Self { bytes: bytes.into(), pin: None }
    }

    pub(crate) fn of(store: &Store, entry: Entry<'_>) -> Self {
        let pin = (!entry.links.is_empty()).then(|| Pin::new(store, entry.links.to_vec()));
        Self { bytes: entry.bytes.to_vec(), pin }
    }

    /// Adds a link to `tree`.
    #[must_use]
    pub fn with_tree(self, tree: &Tree) -> Self {
        self.with(&tree.0)
    }

    /// Adds a link to `blob`.
    #[must_use]
    pub fn with_blob(self, blob: &Blob) -> Self {
        self.with(&blob.0)
    }

    fn with(mut self, target: &Arc<Pin>) -> Self {
        self.pin = Some(match self.links_in(&target.store) {
            [] => target.clone(),
            links => Pin::new(&target.store, [links, &target.links].concat()),
        });
        self
    }

    /// A copy whose links at these indexes point at new blobs. Any gap before one is filled with
    /// links to the empty tree.
    pub fn with_blobs_at<'a>(
        &self,
        store: &Store,
        blobs: impl IntoIterator<Item = (usize, &'a [u8])>,
    ) -> Result<Self> {
        let mut links = self.links_in(store).to_vec();
        for (index, bytes) in blobs {
            check_size("a list of links", index + 1, MAX_LINKS)?;
            links.resize(links.len().max(index + 1), Link::EMPTY);
            links[index] = store.make_blob(bytes)?;
        }
        Ok(Self { bytes: self.bytes.clone(), pin: Some(Pin::new(store, links)) })
    }

    /// The bytes of the blob that link `index` points at, unless that is a gap or past the last.
    pub fn read_blob(&self, index: usize) -> Result<Option<Arc<[u8]>>> {
        let Some(pin) = &self.pin else { return Ok(None) };
        let link = pin.links.get(index).filter(|link| !link.is_empty());
        link.map(|link| pin.store.read_blob(link)).transpose()
    }

    /// How many of its links point at anything but the empty tree.
    pub fn filled_links(&self) -> usize {
        self.pin.iter().flat_map(|pin| &pin.links).filter(|link| !link.is_empty()).count()
    }

    /// How many links it has.
    pub fn link_count(&self) -> usize {
        self.pin.as_ref().map_or(0, |pin| pin.links.len())
    }

    /// The tree that link `index` points at. If it is a blob, reading the tree fails.
    pub fn tree(&self, index: usize) -> Result<Tree> {
        self.follow(index).map(Tree)
    }

    /// The blob that link `index` points at. If it is a tree, reading the blob fails.
    pub fn blob(&self, index: usize) -> Result<Blob> {
        self.follow(index).map(Blob)
    }

    fn follow(&self, index: usize) -> Result<Arc<Pin>> {
        match &self.pin {
            Some(pin) if (index, pin.links.len()) == (0, 1) => Ok(pin.clone()),
            Some(pin) if index < pin.links.len() => {
                Ok(Pin::new(&pin.store, vec![pin.links[index].clone()]))
            }
            _ => Err(StateError::WrongLink),
        }
    }

    pub(crate) fn links_in(&self, store: &Store) -> &[Link] {
        self.pin.as_ref().map_or(&[], |pin| pin.links_in(store))
    }
}

impl From<Vec<u8>> for Value {
    fn from(bytes: Vec<u8>) -> Self {
        Self::new(bytes)
    }
}

impl From<&[u8]> for Value {
    fn from(bytes: &[u8]) -> Self {
        Self::new(bytes)
    }
}

impl fmt::Debug for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Value")
            .field("bytes", &self.bytes)
            .field("links", &self.link_count())
            .finish()
    }
}

/// Bytes in a chunk of their own, such as a page of memory or a contract's code. They are hashed and
/// stored once however many values link to them, and loaded only when read.
#[derive(Clone)]
pub struct Blob(Arc<Pin>);

impl Store {
    /// A blob of at most [`MAX_BLOB_BYTES`].
    pub fn blob(&self, bytes: &[u8]) -> Result<Blob> {
        Ok(Blob(Pin::new(self, vec![self.make_blob(bytes)?])))
    }

    fn make_blob(&self, bytes: &[u8]) -> Result<Link> {
        check_size("a blob", bytes.len(), MAX_BLOB_BYTES)?;
        Ok(self.make(Node::new(Kind::Blob, bytes, std::iter::empty())))
    }

    /// It passes the cache by, which holds no blobs.
    fn read_blob(&self, link: &Link) -> Result<Arc<[u8]>> {
        match link.dirty() {
            Ok(Node::Leaf(Kind::Blob, bytes)) => Ok(bytes),
            Ok(_) | Err(Hash::ZERO) => Err(StateError::WrongLink),
            Err(hash) => {
                let found = self.0.packs.needed(hash)?;
                let chunk = Chunk::split(&found.bytes).ok_or(StateError::Malformed(hash))?;
                (chunk.kind == Kind::Blob).then(|| chunk.body.into()).ok_or(StateError::WrongLink)
            }
        }
    }
}

impl Blob {
    /// The hash of its chunk, which is three zero bytes followed by its own.
    pub fn hash(&self) -> Hash {
        self.0.links[0].hash()
    }

    /// Its bytes.
    pub fn read(&self) -> Result<Arc<[u8]>> {
        self.0.store.read_blob(&self.0.links[0])
    }
}

impl fmt::Debug for Blob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Blob").field(&self.hash()).finish()
    }
}
