//! Writing trees' dirty chunks to the packs, and handing them to the cache as it goes.
//!
//! Children are written before parents, and a cell counts as saved only once its chunk is readable.
//! So a reader that finds a saved cell can load all that lies below it.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use parking_lot::{Condvar, Mutex};

use crate::{
    Result, StateError, Store, Tree,
    link::{Cell, Visitor},
    node::Node,
    packs::writer::Writer,
};

/// How much is written before its memory is freed.
const BUFFER_BYTES: usize = 1 << 20;

/// The checkpoints that are under way, for those who wait for the memory that they free.
#[derive(Default)]
pub(crate) struct Running {
    count: Mutex<usize>,
    progress: Condvar,
}

impl Running {
    fn change(&self, by: isize) {
        let mut count = self.count.lock();
        *count = count.strict_add_signed(by);
        self.progress.notify_all();
    }
}

impl Store {
    /// Waits while [`Self::excess_bytes`] is over `most_bytes` and a checkpoint is under way. Whoever
    /// changes state faster than the disk takes it is thereby slowed to the disk's pace.
    pub fn wait_for_room(&self, most_bytes: u64) {
        let Running { count, progress } = &self.0.running;
        progress
            .wait_while(&mut count.lock(), |count| *count > 0 && self.excess_bytes() > most_bytes);
    }

    /// Makes `trees` durable, and adds their roots to the kept ones. Only chunks that are not on disk
    /// yet are written. Other threads may read and change any tree meanwhile.
    pub fn checkpoint(&self, trees: &[&Tree]) -> Result<()> {
        let roots: Vec<_> = trees.iter().map(|tree| tree.root()).collect();
        let links: Vec<_> = trees.iter().flat_map(|tree| tree.0.links_in(self)).collect();
        self.0.running.change(1);
        let has_room = self.make_room();
        self.0.cache.forget_the_dead();
        let save = |writer: &mut Writer| {
            let ((waiting, chunk), released_to) = (Default::default(), writer.end());
            let mut saver =
                Saver { store: self, writer, waiting, waiting_bytes: 0, released_to, chunk };
            links.iter().try_for_each(|link| link.walk_dirty(&mut saver))?;
            saver.release()?;
            self.keep(writer, &roots)
        };
        let saved = has_room.and_then(|()| self.write(save));
        self.0.running.change(-1);
        saved
    }
}

struct Saver<'a> {
    store: &'a Store,
    writer: &'a mut Writer,
    /// Given to the writer but not yet released.
    waiting: Vec<(Arc<Cell>, Node)>,
    waiting_bytes: usize,
    /// Where in the packs those begin.
    released_to: (u32, u64),
    chunk: Vec<u8>,
}

impl Saver<'_> {
    fn release(&mut self) -> Result<()> {
        self.writer.flush()?;
        let start = std::mem::replace(&mut self.released_to, self.writer.end());
        let are_cached = self.store.0.cache.saved(self.waiting.drain(..), &self.store.0.dirty);
        if are_cached && self.store.0.packs.outgrow_memory() {
            // A second copy would push out what only the system's file cache holds.
            self.writer.forget_since(start);
        }
        self.waiting_bytes = 0;
        self.store.0.running.change(0);
        Ok(())
    }
}

impl Visitor for Saver<'_> {
    type Error = StateError;

    fn may_want(cell: &Cell) -> bool {
        !cell.is_taken.load(Relaxed)
    }

    fn visit(&mut self, _: usize, cell: Arc<Cell>, node: Node) -> Result<()> {
        node.encode(&mut self.chunk);
        self.writer.put(cell.known_hash(), &self.chunk)?;
        cell.is_taken.store(true, Relaxed);
        self.waiting.push((cell, node));
        self.waiting_bytes += self.chunk.len();
        if self.waiting_bytes >= BUFFER_BYTES { self.release() } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use std::{thread, time::Duration};

    use super::*;

    #[test]
    fn whoever_is_ahead_of_a_checkpoint_waits_until_it_has_made_room() {
        let store = Store::in_memory();
        let [mut saved, mut unsaved] = [store.tree(), store.tree()];
        saved.insert(b"", vec![0; 100_000]).unwrap();
        unsaved.insert(b"", vec![0; 1_000]).unwrap();
        store.wait_for_room(0);
        thread::scope(|scope| {
            let stall = |_: &mut Writer| {
                scope.spawn(|| store.checkpoint(&[&saved]).unwrap());
                while *store.0.running.count.lock() == 0 {
                    thread::yield_now();
                }
                store.wait_for_room(200_000);
                // The checkpoint meets the first limit, and ends without meeting the second.
                let store = &store;
                let waiters = [10_000, 0].map(|most_bytes| {
                    scope.spawn(move || {
                        store.wait_for_room(most_bytes);
                        store.dirty_bytes()
                    })
                });
                thread::sleep(Duration::from_millis(100));
                Ok(waiters)
            };
            for waiter in store.write(stall).unwrap() {
                assert!(waiter.join().unwrap() < 10_000);
            }
        });
    }
}
