//! Fetching a state by its root, from peers that need not be trusted.
//!
//! A sync walks the graph from the root. A chunk that is on disk is read and hashed, and any other is
//! asked for. Either way its children come next, so an old disk fetches only what differs, a damaged
//! one only what it lost, and a sync that crashed only what it had not stored.
//!
//! Invariants:
//! - A subtree is *whole* only once this sync has seen every chunk of it match its hash. That is
//!   remembered in the index, so nothing is walked twice when the root moves.
//! - The walk is depth first, so it holds about [`MAX_IN_FLIGHT`] paths however large the state is.
//! - It holds no path below [`DEEP`]. A deep chunk passes for whole as soon as its children are
//!   needed, which is true by the time that nothing is. So a turn to another root before then
//!   forgets what was whole.

use std::{fmt, sync::atomic::Ordering::SeqCst};

use hashbrown::{HashMap, HashSet};
use marrowgate_types::Hash;

use crate::{
    Result, StateError, Store, Tree,
    chunk::Chunk,
    link::Link,
    packs::{
        index::{Entry, WHOLE},
        unless_damaged,
    },
    squeeze::expand,
};

/// The most chunks that a sync asks for at once. Buckets travel in about 350 bytes, so they are
/// a second's worth at 100 Mbit/s.
pub const MAX_IN_FLIGHT: usize = 32_768;

/// How much of the local disk one call checks.
const CHECK_BYTES: usize = 16 << 20;

/// A chunk further than this from the root is *deep*. The accounts of ten million lie 8 down, but
/// snapshots that hold snapshots go on for millions.
const DEEP: u32 = 64;

/// What became of some chunks that a peer sent.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Accepted {
    /// Those that were needed.
    pub stored: usize,
    /// Those that were not, or no longer. An honest peer's late reply ends up here.
    pub unwanted: usize,
    /// Those that do not match their hash. An honest peer sends none.
    pub wrong: usize,
}

/// A chunk that is needed and not yet known to be whole.
struct Need {
    stage: Stage,
    /// The chunks that wait for it, once for each link.
    parents: Vec<Hash>,
    /// On the first path by which it was reached.
    depth: u32,
}

enum Stage {
    /// It may be on disk.
    Unchecked,
    InFlight,
    /// It was asked for in vain.
    Retried,
    Stored {
        entry: Entry,
        children_left: usize,
    },
}

/// A sync in progress. It uses the local disk, but leaves the network and all timing to its caller.
pub struct StateSync {
    store: Store,
    root: Hash,
    needs: HashMap<Hash, Need>,
    /// Every unchecked or retried chunk, next last, and perhaps some that have moved on.
    queue: Vec<Hash>,
    in_flight: usize,
    fetched_bytes: u64,
    held_bytes: u64,
    /// Whether a deep chunk has passed for whole.
    has_presumed: bool,
    /// Whether the last that were handed out include a deep one.
    is_deep: bool,
}

impl Store {
    /// Starts to fetch the tree `root` and all that it links to. Nothing is pruned while it lives.
    pub fn sync(&self, root: Hash) -> StateSync {
        self.0.syncs_begun.fetch_add(1, SeqCst);
        self.0.packs.index.clear(WHOLE);
        let (needs, queue) = Default::default();
        let store = self.clone();
        let (in_flight, fetched_bytes, held_bytes) = (0, 0, 0);
        let (has_presumed, is_deep) = (false, false);
        let mut sync = StateSync {
            store,
            root,
            needs,
            queue,
            in_flight,
            fetched_bytes,
            held_bytes,
            has_presumed,
            is_deep,
        };
        sync.retarget(root);
        sync
    }

    /// Makes the tree `root`, which is on the disk of `other`, whole and kept here. Only the chunks that
    /// this store lacks are copied.
    pub fn copy_from(&self, other: &Self, root: Hash) -> Result<()> {
        self.fill(root, |hash| other.chunk(hash))
    }

    /// The same with each lacking chunk from whichever of `others` can read it. They need not keep `root`.
    pub fn repair_from(&self, others: &[Self], root: Hash) -> Result<()> {
        self.fill(root, |hash| Ok(others.iter().find_map(|it| it.chunk(hash).ok().flatten())))
    }

    fn fill(&self, root: Hash, chunk: impl Fn(Hash) -> Result<Option<Vec<u8>>>) -> Result<()> {
        const CHUNKS_AT_A_TIME: usize = 256;
        let mut sync = self.sync(root);
        while !sync.is_done() {
            let wanted = sync.wanted(CHUNKS_AT_A_TIME)?;
            let mut chunks = Vec::new();
            for &hash in &wanted {
                chunks.extend(chunk(hash)?.map(|chunk| (hash, chunk)));
            }
            if sync.accept(&chunks)?.stored < wanted.len() {
                return Err(StateError::Unfinished(root));
            }
        }
        sync.finish().map(drop)
    }

    /// Those of `roots` that a sync would need nothing for.
    pub fn whole_among(&self, roots: &[Hash]) -> Result<Vec<Hash>> {
        let mut sync = self.sync(Hash::ZERO);
        let mut whole = Vec::new();
        for &root in roots {
            sync.retarget(root);
            while !sync.is_done() && sync.wanted(1)?.is_empty() {}
            whole.extend(sync.is_done().then_some(root));
        }
        Ok(whole)
    }
}

impl StateSync {
    /// The root that it is fetching.
    pub fn root(&self) -> Hash {
        self.root
    }

    /// Whether the whole state is here.
    pub fn is_done(&self) -> bool {
        self.needs.is_empty()
    }

    /// How many chunks were handed out and neither accepted nor retried.
    pub fn in_flight(&self) -> usize {
        self.in_flight
    }

    /// The size of the chunks that it has taken from peers.
    pub fn fetched_bytes(&self) -> u64 {
        self.fetched_bytes
    }

    /// The size of the chunks that it has fetched or found here since it turned to this root.
    pub fn held_bytes(&self) -> u64 {
        self.held_bytes
    }

    /// Whether it has come so far down that a round trip for each level could take days. Peers
    /// should then send [what lies below](Store::chunks_and_below) the chunks that are asked for.
    pub fn is_deep(&self) -> bool {
        self.is_deep
    }

    /// Turns to another root. All that was fetched is kept, and all that is in flight is forgotten.
    pub fn retarget(&mut self, root: Hash) {
        (self.root, self.in_flight, self.held_bytes) = (root, 0, 0);
        if std::mem::take(&mut self.has_presumed) && !self.is_done() {
            self.store.0.packs.index.clear(WHOLE);
        }
        self.needs.clear();
        self.queue.clear();
        if root != Hash::ZERO {
            self.need(root, 0);
        }
    }

    /// Up to `max` chunks to ask any peer for, which are then in flight.
    ///
    /// One call checks only so much of the local disk. So when nothing is in flight and the sync is
    /// not done, call it again.
    pub fn wanted(&mut self, max: usize) -> Result<Vec<Hash>> {
        // A sweep that began before this sync did may still be removing chunks. Wait for its end.
        self.store.write(|_| Ok(()))?;
        let max = max.min(MAX_IN_FLIGHT - self.in_flight);
        let mut wanted = Vec::new();
        let mut checked_bytes = 0;
        while wanted.len() < max
            && checked_bytes < CHECK_BYTES
            && let Some(&hash) = self.queue.last()
        {
            let Some(Need { stage: stage @ (Stage::Unchecked | Stage::Retried), depth, .. }) =
                self.needs.get_mut(&hash)
            else {
                self.queue.pop();
                continue;
            };
            if let Some(found) = unless_damaged(self.store.0.packs.get(hash))? {
                checked_bytes += found.bytes.len();
                self.stored(hash, found.entry, &found.bytes)?;
            } else {
                *stage = Stage::InFlight;
                self.in_flight += 1;
                self.is_deep = *depth > DEEP || self.is_deep && !wanted.is_empty();
                wanted.push(hash);
            }
        }
        Ok(wanted)
    }

    /// Takes chunks from a peer, each with the hash that it was asked for by. A wrong one stays in
    /// flight until it is [retried](Self::retry). Any may be followed by chunks that lie below it.
    pub fn accept(&mut self, chunks: &[(Hash, Vec<u8>)]) -> Result<Accepted> {
        let (mut needed, mut seen, mut below) = (Vec::new(), HashSet::new(), HashSet::new());
        let (takes_below, mut wrong) = (self.is_deep || self.has_presumed, 0);
        for (hash, sent) in chunks {
            let Some(chunk) = expand(sent).filter(|chunk| Hash::of(chunk) == *hash) else {
                wrong += 1;
                continue;
            };
            if seen.insert(*hash) && (self.lacks(hash) || below.contains(hash)) {
                let parts = Chunk::split(&chunk).ok_or(StateError::Malformed(*hash))?;
                below.extend(takes_below.then(|| parts.children()).into_iter().flatten());
                needed.push((*hash, chunk));
            }
        }
        let mut written = Vec::new();
        self.store.write(|writer| {
            for (hash, chunk) in &needed {
                written.push((*hash, writer.put(*hash, chunk)?, chunk));
            }
            writer.flush()
        })?;
        let mut stored = 0;
        for (hash, entry, chunk) in written {
            if self.needs.get(&hash).is_some_and(|it| !matches!(it.stage, Stage::Stored { .. })) {
                stored += 1;
                self.fetched_bytes += chunk.len() as u64;
                self.stored(hash, entry, chunk)?;
            }
        }
        Ok(Accepted { stored, unwanted: chunks.len() - wrong - stored, wrong })
    }

    /// Has [`Self::wanted`] hand out again those of `hashes` that are still in flight.
    pub fn retry(&mut self, hashes: &[Hash]) {
        for hash in hashes {
            if let Some(Need { stage: stage @ Stage::InFlight, .. }) = self.needs.get_mut(hash) {
                *stage = Stage::Retried;
                self.in_flight -= 1;
                self.queue.push(*hash);
            }
        }
    }

    /// Makes the state durable and its root a kept one.
    pub fn finish(self) -> Result<Tree> {
        if !self.is_done() {
            return Err(StateError::Unfinished(self.root));
        }
        self.store.write(|writer| self.store.keep(writer, &[self.root]))?;
        Ok(Tree::new(&self.store, Link::stored(self.root)))
    }

    fn lacks(&self, hash: &Hash) -> bool {
        self.needs
            .get(hash)
            .is_some_and(|need| matches!(need.stage, Stage::InFlight | Stage::Retried))
    }

    fn need(&mut self, hash: Hash, depth: u32) -> &mut Need {
        self.needs.entry(hash).or_insert_with(|| {
            self.queue.push(hash);
            Need { stage: Stage::Unchecked, parents: Vec::new(), depth }
        })
    }

    /// The needed chunk `hash` is on disk, so its children are needed next.
    fn stored(&mut self, hash: Hash, entry: Entry, chunk: &[u8]) -> Result<()> {
        self.held_bytes += chunk.len() as u64;
        let chunk = Chunk::split(chunk).ok_or(StateError::Malformed(hash))?;
        let (depth, mut children_left) = (self.needs[&hash].depth, 0);
        if entry.flags & WHOLE == 0 {
            for child in chunk.children().rev() {
                let need = self.need(child, depth.saturating_add(1));
                if depth <= DEEP {
                    need.parents.push(hash);
                    children_left += 1;
                }
            }
            if depth > DEEP {
                self.store.0.packs.index.set(entry, WHOLE);
                self.has_presumed = true;
            }
        }
        let stored = Stage::Stored { entry, children_left };
        if let Stage::InFlight = std::mem::replace(&mut self.need(hash, depth).stage, stored) {
            self.in_flight -= 1;
        }
        if children_left == 0 {
            self.whole(hash);
        }
        Ok(())
    }

    /// `hash` is whole, and so is every chunk that waited for nothing else.
    fn whole(&mut self, hash: Hash) {
        let mut whole = vec![hash];
        while let Some(need) = whole.pop().and_then(|hash| self.needs.remove(&hash)) {
            for parent in need.parents {
                let Some(Need { stage: Stage::Stored { entry, children_left }, .. }) =
                    self.needs.get_mut(&parent)
                else {
                    unreachable!("a parent is stored, and needed until its children are whole");
                };
                *children_left -= 1;
                if *children_left == 0 {
                    self.store.0.packs.index.set(*entry, WHOLE);
                    whole.push(parent);
                }
            }
        }
    }
}

impl Drop for StateSync {
    fn drop(&mut self) {
        self.store.0.syncs_ended.fetch_add(1, SeqCst);
    }
}

impl fmt::Debug for StateSync {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { root, in_flight, fetched_bytes, .. } = self;
        write!(f, "StateSync({root:?}, {in_flight} in flight, {fetched_bytes} bytes fetched)")
    }
}
