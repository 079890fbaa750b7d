//! Writing trees' dirty chunks to the packs, and freeing their memory as it goes.
//!
//! Children are written before parents, and a cell is released only once its chunk is readable. So a
//! reader that finds a released cell can load all that lies below it.

use std::sync::Arc;

use hashbrown::HashSet;

use crate::{
    Result, StateError, Store, Tree,
    node::{Cell, Node, Visitor},
    packs::writer::Writer,
    store::Want,
};

/// How much is written before its memory is freed.
const BUFFER_BYTES: usize = 1 << 20;

impl Store {
    /// Makes `trees` durable, and adds their roots to the kept ones. Only chunks that are not on disk
    /// yet are written. Other threads may read and change any tree meanwhile.
    pub fn checkpoint(&self, trees: &[&Tree]) -> Result<()> {
        let roots: Vec<_> = trees.iter().map(|tree| tree.root()).collect();
        let links: Vec<_> = trees.iter().flat_map(|tree| tree.0.links_in(self)).collect();
        self.write(|writer| {
            let (waiting, addresses, chunk) = Default::default();
            let mut saver =
                Saver { store: self, writer, waiting, addresses, waiting_bytes: 0, chunk };
            links.iter().try_for_each(|link| link.walk_dirty(&mut saver))?;
            saver.release()?;
            self.keep(writer, &roots)
        })
    }
}

struct Saver<'a> {
    store: &'a Store,
    writer: &'a mut Writer,
    /// Given to the writer but not yet released.
    waiting: Vec<(Arc<Cell>, Node)>,
    addresses: HashSet<*const Cell>,
    waiting_bytes: usize,
    chunk: Vec<u8>,
}

impl Saver<'_> {
    fn release(&mut self) -> Result<()> {
        self.writer.flush()?;
        for (cell, node) in self.waiting.drain(..) {
            if self.store.admits(&node, Want::InPassing) {
                self.store.cache(cell.known_hash(), node.detached());
            }
            cell.release();
        }
        self.addresses.clear();
        self.waiting_bytes = 0;
        Ok(())
    }
}

impl Visitor for Saver<'_> {
    type Error = StateError;

    fn wants(&mut self, cell: &Arc<Cell>) -> bool {
        !self.addresses.contains(&Arc::as_ptr(cell))
    }

    fn visit(&mut self, _: usize, cell: Arc<Cell>, node: Node) -> Result<()> {
        node.encode(&mut self.chunk);
        self.writer.put(cell.known_hash(), &self.chunk)?;
        self.addresses.insert(Arc::as_ptr(&cell));
        self.waiting.push((cell, node));
        self.waiting_bytes += self.chunk.len();
        if self.waiting_bytes >= BUFFER_BYTES { self.release() } else { Ok(()) }
    }
}
