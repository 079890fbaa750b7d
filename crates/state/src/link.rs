//! The links between chunks in memory.
//!
//! A link points at a [`Cell`], which knows a chunk's hash and may hold the chunk. All versions of a
//! tree that have the chunk in common share the cell, and it dies with the last of them. So a chunk in
//! memory is reached without a search, and one that has been replaced needs no eviction.
//!
//! | A cell that is | Holds its chunk |
//! | --- | --- |
//! | dirty | until a checkpoint has written it |
//! | saved | for as long as the [cache](crate::cache) has room. Otherwise it is read from the packs |
//!
//! Invariants:
//! - What a link stands for never changes while anything else can reach it.
//! - A saved cell has its hash, and all that it reaches can be read from the packs.
//! - Nothing here recurses, because trees nest to any depth.

use std::sync::{
    Arc, OnceLock,
    atomic::{
        AtomicBool, AtomicU8,
        Ordering::{Acquire, Release},
    },
};

use marrowgate_types::Hash;
use parking_lot::RwLock;

use crate::{
    hashing,
    memory::{Held, Meter},
    node::{Node, Parent},
    prefetch,
};

/// A cell with its reference counts.
pub(crate) const CELL_BYTES: usize = size_of::<Cell>() + 2 * size_of::<usize>();
/// The dead chunks whose children are let go together, so that their cache misses overlap.
const FREED_AT_ONCE: usize = 16;

/// Points at a chunk, or at the empty tree.
#[derive(Clone)]
pub(crate) struct Link(Option<Arc<Cell>>);

impl Link {
    pub(crate) const EMPTY: Self = Self(None);

    /// To a chunk in the packs.
    pub(crate) fn stored(hash: Hash) -> Self {
        Self((hash != Hash::ZERO).then(|| Cell::new(hash.into(), None)))
    }

    /// To a new chunk.
    pub(crate) fn made(node: Node, meter: &Arc<Meter>) -> Self {
        Self(Some(Cell::new(OnceLock::new(), Some(Held::new(node, meter)))))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    #[inline]
    pub(crate) fn cell(&self) -> Option<&Arc<Cell>> {
        self.0.as_ref()
    }

    /// Has the processor fetch the cell.
    #[inline]
    pub(crate) fn warm(&self) {
        self.0.iter().for_each(|cell| prefetch::shared(cell, size_of::<Cell>()));
    }

    /// Has it fetch the chunk, once the cell is at hand.
    #[inline]
    pub(crate) fn warm_content(&self) {
        if let Some(cell) = &self.0
            && let Some(held) = &*cell.held.read()
        {
            held.node().warm(prefetch::WHOLE);
        }
    }

    /// A dirty chunk with links that only this link reaches, and the hash that a change must clear.
    pub(crate) fn unshared(&mut self) -> Option<(&mut Parent, &mut OnceLock<Hash>)> {
        let cell = Arc::get_mut(self.0.as_mut()?).filter(|cell| !cell.is_saved())?;
        Some((cell.held.get_mut().as_mut()?.node_mut().unshared()?, &mut cell.hash))
    }

    /// The chunk if it is dirty, and otherwise the hash to find it by.
    pub(crate) fn dirty(&self) -> Result<Node, Hash> {
        let cell = self.0.as_ref().ok_or(Hash::ZERO)?;
        cell.dirty().ok_or_else(|| cell.known_hash())
    }

    /// Hashes whatever has not been hashed yet.
    #[inline]
    pub(crate) fn hash(&self) -> Hash {
        let Some(cell) = &self.0 else { return Hash::ZERO };
        if !cell.is_hashed() {
            hashing::hash_all(self);
        }
        cell.known_hash()
    }

    /// Shows `visitor` the dirty chunks from here down, children first.
    pub(crate) fn walk_dirty<V: Visitor>(&self, visitor: &mut V) -> Result<(), V::Error> {
        let enter = |link: &Self, visitor: &mut V| {
            let cell = link.cell().filter(|cell| visitor.wants(cell))?;
            let node = cell.dirty()?;
            node.links().iter().for_each(Self::warm);
            let is_next = |link: &&Self| link.cell().is_some_and(|cell| V::may_want(cell));
            node.links().iter().filter(is_next).for_each(Self::warm_content);
            Some((cell.clone(), node, 0))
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
    fn may_want(cell: &Cell) -> bool;

    /// The same, when the cell's turn has come.
    fn wants(&mut self, cell: &Arc<Cell>) -> bool {
        Self::may_want(cell)
    }

    /// `depth` counts the chunks above this one.
    fn visit(&mut self, depth: usize, cell: Arc<Cell>, node: Node) -> Result<(), Self::Error>;
}

/// One chunk's place in memory.
#[repr(C)]
pub(crate) struct Cell {
    hash: OnceLock<Hash>,
    is_saved: AtomicBool,
    /// A checkpoint has taken the chunk, though it may not be readable yet.
    pub(crate) is_taken: AtomicBool,
    /// How often the cache's hand may yet pass before the chunk is let go.
    pub(crate) lives: AtomicU8,
    held: RwLock<Option<Held>>,
}

impl Cell {
    fn new(hash: OnceLock<Hash>, held: Option<Held>) -> Arc<Self> {
        let [is_saved, is_taken] = [held.is_none(); 2].map(AtomicBool::new);
        Arc::new(Self { hash, is_saved, is_taken, lives: 0.into(), held: held.into() })
    }

    /// The chunk, if it is in memory.
    #[inline]
    pub(crate) fn node(&self) -> Option<Node> {
        self.held.read().as_ref().map(|held| held.node().clone())
    }

    fn dirty(&self) -> Option<Node> {
        if self.is_saved() { None } else { self.node() }
    }

    pub(crate) fn is_saved(&self) -> bool {
        self.is_saved.load(Acquire)
    }

    #[inline]
    pub(crate) fn is_hashed(&self) -> bool {
        self.hash.get().is_some()
    }

    /// Two threads may hash a chunk at once, with the same result.
    pub(crate) fn set_hash(&self, hash: Hash) {
        _ = self.hash.set(hash);
    }

    #[inline]
    pub(crate) fn known_hash(&self) -> Hash {
        *self.hash.get().expect("a chunk is hashed before its parent, and before it is written")
    }

    /// Notes that the chunk can now be read from the packs, and holds `cached` in its place.
    pub(crate) fn save(&self, cached: Option<Held>) {
        self.is_saved.store(true, Release);
        let _dropped_outside_the_lock = std::mem::replace(&mut *self.held.write(), cached);
    }

    /// Takes a saved chunk that was read. If another thread was first, it gives that one's.
    pub(crate) fn fill(&self, node: Node, meter: &Arc<Meter>) -> Result<Node, Node> {
        match &mut *self.held.write() {
            Some(held) => Err(held.node().clone()),
            empty => Ok(empty.insert(Held::new(node, meter)).node().clone()),
        }
    }

    /// Lets go of a saved chunk.
    pub(crate) fn evict(&self) {
        debug_assert!(self.is_saved());
        let _dropped_outside_the_lock = self.held.write().take();
    }
}

impl Drop for Cell {
    fn drop(&mut self) {
        let Some(held) = self.held.get_mut().take() else { return };
        if held.node().links().is_empty() {
            return;
        }
        let (mut dying, mut dead) = (vec![held], Vec::new());
        while !dying.is_empty() {
            let links = dying.iter().flat_map(|held| held.node().links());
            links.take(16 * FREED_AT_ONCE).for_each(Link::warm);
            for mut held in dying.drain(..) {
                let links = held.node_mut().unshared().map(|parent| &mut parent.links[..]);
                for link in links.unwrap_or_default() {
                    if let Some(mut cell) = link.0.take().and_then(Arc::into_inner)
                        && let Some(held) = cell.held.get_mut().take()
                    {
                        held.node().warm(0);
                        dead.push(held);
                    }
                }
            }
            dying.extend(dead.drain(dead.len().saturating_sub(FREED_AT_ONCE)..));
        }
    }
}
