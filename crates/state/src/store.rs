//! The store: the packs, the cache in front of them, and the set of kept roots.
//!
//! Locks are taken in this order: `pruning`, `writer`, `kept`, then any other one. Reading and
//! changing trees takes none of the three, so it never waits for a checkpoint or a pruning.

use std::{
    fmt,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use marrowgate_disk::{Disk, MemDisk};
use marrowgate_types::{Hash, hash_each};
use parking_lot::Mutex;

use crate::{
    Result, StateError, Tree,
    cache::{self, Cache, Want},
    checkpoint::Running,
    chunk::Kind,
    link::{Cell, Link},
    memory::Dirty,
    node::Node,
    packs::{
        Packs,
        families::Families,
        recover::{Recovered, recover},
        stretches::Streak,
        writer::Writer,
    },
    pin::Pins,
};

/// A store's sizes. None affects any root.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Options {
    /// The memory for trees' chunks that are also on disk. Dirty ones may borrow all but 256 MiB.
    pub cache_bytes: u64,
    /// The most memory that the system can have for caching files. Once the packs are larger, the store
    /// keeps out of that cache what it is unlikely to read again, and prunes at a pace that spares the disk.
    pub file_cache_bytes: u64,
    /// The size at which a pack is full. Pruning frees whole packs.
    pub pack_bytes: u32,
}

impl Default for Options {
    fn default() -> Self {
        Self { cache_bytes: 256 << 20, file_cache_bytes: u64::MAX, pack_bytes: 64 << 20 }
    }
}

/// What a store holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Stats {
    /// See [`Store::dirty_bytes`].
    pub dirty_bytes: u64,
    /// The memory that the cache uses.
    pub cached_bytes: u64,
    /// The size of all packs.
    pub disk_bytes: u64,
    /// The chunks in the index.
    pub chunks: u64,
}

/// Where trees live. A clone is another handle on the same store.
#[derive(Clone)]
pub struct Store(
    pub(crate) Arc<Shared>,
    /// Counts in place of the store's own count, for a [metered](Tree::metered) tree.
    Option<Arc<Dirty>>,
);

pub(crate) struct Shared {
    pub(crate) options: Options,
    pub(crate) packs: Arc<Packs>,
    pub(crate) cache: Cache,
    pub(crate) dirty: Dirty,
    pub(crate) pins: Pins,
    pub(crate) running: Running,
    pub(crate) pruning: Mutex<Families>,
    /// The size of the packs when the last pruning began.
    pub(crate) pruning_began_at_bytes: AtomicU64,
    /// `None` once a write has failed.
    writer: Mutex<Option<Writer>>,
    /// Roots that are whole on disk, oldest first.
    pub(crate) kept: Mutex<Vec<Hash>>,
    pub(crate) syncs_begun: AtomicU64,
    pub(crate) syncs_ended: AtomicU64,
}

fn of_tree(node: Node) -> Result<Node> {
    if node.kind() == Kind::Blob { Err(StateError::WrongLink) } else { Ok(node) }
}

impl Store {
    /// Opens the store on `disk`, or creates it. It uses only files whose names start with `state-`.
    ///
    /// If damage has been met, this reads all that the kept roots reach, and keeps only those that
    /// are still whole. A [`sync`](Self::sync) then fetches just what was lost. Where a read has
    /// failed, that verdict is not saved, so the next start judges afresh.
    pub fn new(disk: Arc<dyn Disk>, options: Options) -> Result<Self> {
        let failed_reads = disk.failed_reads();
        let Recovered { packs, writer, roots, is_suspect } = recover(disk.clone(), options)?;
        let shared = Arc::new(Shared {
            options,
            packs,
            cache: Cache::new(options.cache_bytes),
            dirty: Dirty::default(),
            pins: Pins::default(),
            running: Running::default(),
            pruning: Mutex::default(),
            pruning_began_at_bytes: 0.into(),
            writer: Mutex::new(Some(writer)),
            kept: Mutex::new(roots),
            syncs_begun: 0.into(),
            syncs_ended: 0.into(),
        });
        let store = Self(shared, None);
        if is_suspect {
            store.retain(&store.whole_among(&store.roots())?);
            if disk.failed_reads() == failed_reads {
                store.write(|writer| writer.commit(store.roots()))?;
                store.0.packs.trust()?;
            }
        }
        Ok(store)
    }

    /// A new store on a simulated disk of its own.
    pub fn in_memory() -> Self {
        Self::new(Arc::new(MemDisk::new()), Options::default()).expect("a new MemDisk cannot fail")
    }

    /// Compresses the buckets that it writes from now on, which about halves the packs. Releases up to
    /// 0.5.0 would take those for damage, so call it once such a release can no longer open this disk.
    pub fn squeeze_from_now(&self) {
        self.0.packs.squeezes.store(true, std::sync::atomic::Ordering::Relaxed);
    }

    /// An empty tree.
    pub fn tree(&self) -> Tree {
        Tree::new(self, Link::EMPTY)
    }

    /// The kept roots, oldest first.
    pub fn roots(&self) -> Vec<Hash> {
        self.0.kept.lock().clone()
    }

    /// The tree `root`, if that is a kept root.
    pub fn open(&self, root: Hash) -> Option<Tree> {
        // Pinned under the lock, so that pruning sees the root as kept or as pinned.
        let kept = self.0.kept.lock();
        kept.contains(&root).then(|| Tree::new(self, Link::stored(root)))
    }

    /// Stops keeping every root that is not in `keep`. The disk learns of it with the next checkpoint
    /// or pruning, so a restart before then finds them kept, and whole.
    pub fn retain(&self, keep: &[Hash]) {
        self.0.kept.lock().retain(|root| keep.contains(root));
    }

    /// The memory held by chunks that are not on disk. Only a checkpoint of the trees that reach
    /// them, or dropping those trees, frees it.
    pub fn dirty_bytes(&self) -> u64 {
        self.dirty().bytes()
    }

    /// The part of [`Self::dirty_bytes`] for which the cache has no room to lend. It says when a
    /// checkpoint is due.
    pub fn excess_bytes(&self) -> u64 {
        let Shared { cache, dirty, .. } = &*self.0;
        dirty.bytes().saturating_sub(cache.lent_bytes(dirty))
    }

    fn dirty(&self) -> &Dirty {
        self.1.as_deref().unwrap_or(&self.0.dirty)
    }

    pub(crate) fn metered(&self) -> Self {
        Self(self.0.clone(), Some(Arc::default()))
    }

    /// The damage that any reader of a tree has met since the last call. Only the next start mends it.
    pub fn take_damage(&self) -> Option<StateError> {
        self.0.packs.lost.write().take().map(StateError::Damaged)
    }

    /// What it holds now.
    pub fn stats(&self) -> Stats {
        Stats {
            dirty_bytes: self.dirty_bytes(),
            cached_bytes: self.0.cache.bytes(),
            disk_bytes: self.0.packs.bytes.load(Relaxed),
            chunks: self.0.packs.index.len(),
        }
    }

    /// The encoding of the chunk `hash`, for a peer that is syncing. Dirty chunks are not found.
    pub fn chunk(&self, hash: Hash) -> Result<Option<Vec<u8>>> {
        Ok(self.0.packs.get(hash)?.map(|found| found.bytes))
    }

    pub(crate) fn make(&self, node: Node) -> Link {
        self.dirty().make(node)
    }

    #[inline]
    fn load(&self, link: &Link, want: Want) -> Result<Node> {
        let Some(cell) = link.cell() else { return Ok(Node::empty()) };
        let Some(node) = cell.node() else { return self.read(cell, want) };
        if matches!((want, &node), (Want::ByKey, _) | (_, Node::Parent(_))) {
            cache::touch(cell, &node);
        }
        Ok(node)
    }

    fn read(&self, cell: &Arc<Cell>, want: Want) -> Result<Node> {
        self.offer(cell, &self.0.packs.needed(cell.known_hash())?.bytes, want)
    }

    /// `bytes` must have been found to match the cell's hash.
    fn offer(&self, cell: &Arc<Cell>, bytes: &[u8], want: Want) -> Result<Node> {
        let node = Node::decode(bytes).ok_or_else(|| StateError::Malformed(cell.known_hash()))?;
        Ok(self.0.cache.offer(cell, node, want, &self.0.dirty))
    }

    /// The chunk of each of `links`, unless anything about it is unusual. Their misses of the processor's cache
    /// overlap, and those that must come from the packs are fetched and hashed side by side.
    pub(crate) fn load_intact(&self, links: &[&Link]) -> Vec<Option<Node>> {
        let in_memory = |link: &&Link| {
            let cell = link.cell()?;
            let node = cell.node()?;
            cache::touch(cell, &node);
            Some(node)
        };
        links.iter().for_each(|link| link.warm());
        links.iter().for_each(|link| link.warm_content());
        let mut nodes = Vec::from_iter(links.iter().map(in_memory));
        let absent = links.iter().zip(&mut nodes).filter(|(_, node)| node.is_none());
        let absent = Vec::from_iter(absent.filter_map(|(link, node)| Some((link.cell()?, node))));
        let packs = &self.0.packs;
        if absent.len() > 1 && packs.may_be_cold() {
            absent.iter().for_each(|(cell, _)| packs.ask_for(cell.known_hash()));
        }
        let read = Vec::from_iter(absent.into_iter().filter_map(|(cell, node)| {
            Some((cell, node, packs.newest_candidate(cell.known_hash())?))
        }));
        let hashes = hash_each(&Vec::from_iter(read.iter().map(|(.., bytes)| &bytes[..])));
        for ((cell, node, bytes), hash) in read.into_iter().zip(hashes) {
            if hash == cell.known_hash() {
                *node = self.offer(cell, &bytes, Want::ByKey).ok();
            }
        }
        nodes
    }

    /// What [`Self::load_tree`] gives for each of `links`, but sooner.
    pub(crate) fn load_trees(&self, links: &[&Link]) -> Result<Vec<Node>> {
        // Anything unusual, such as damage, is left to the plain way.
        let finish = |(link, node): (&&Link, Option<Node>)| {
            node.map_or_else(|| self.load_tree(link), of_tree)
        };
        links.iter().zip(self.load_intact(links)).map(finish).collect()
    }

    /// Has the cache give up the room that new dirty chunks have borrowed.
    pub(crate) fn trim_cache(&self) {
        self.0.cache.trim(&self.0.dirty);
    }

    #[inline]
    pub(crate) fn load_tree(&self, link: &Link) -> Result<Node> {
        of_tree(self.load(link, Want::ByKey)?)
    }

    pub(crate) fn load_listed(&self, link: &Link) -> Result<Node> {
        of_tree(self.load(link, Want::Listed)?)
    }

    /// The same for a listing that may be long.
    pub(crate) fn load_in_streak(&self, link: &Link, streak: &mut Streak) -> Result<Node> {
        if let Some(cell) = link.cell().filter(|cell| cell.is_saved() && cell.node().is_none()) {
            streak.note(&self.0.packs, cell.known_hash());
        }
        self.load_listed(link)
    }

    /// Runs `work` as the only writer. If it fails, the packs may be in any state, so none follows.
    pub(crate) fn write<T>(&self, work: impl FnOnce(&mut Writer) -> Result<T>) -> Result<T> {
        let mut slot = self.0.writer.lock();
        let mut writer = slot.take().ok_or(StateError::Stopped)?;
        let result = work(&mut writer)?;
        *slot = Some(writer);
        Ok(result)
    }

    /// Makes every chunk that `writer` has been given durable, and then keeps the whole roots `new`.
    pub(crate) fn keep(&self, writer: &mut Writer, new: &[Hash]) -> Result<()> {
        let add = |roots: &mut Vec<Hash>| {
            for root in new {
                roots.retain(|kept| kept != root);
                roots.push(*root);
            }
        };
        let mut roots = self.roots();
        add(&mut roots);
        writer.commit(roots)?;
        add(&mut self.0.kept.lock());
        Ok(())
    }
}

impl fmt::Debug for Store {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Store").field(&self.stats()).finish()
    }
}
