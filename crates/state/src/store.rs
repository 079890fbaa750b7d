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
use marrowgate_types::Hash;
use parking_lot::Mutex;
use quick_cache::{OptionsBuilder, Weighter, sync::Cache};

use crate::{
    Result, StateError, Tree,
    checkpoint::Running,
    chunk::Kind,
    node::{Dirty, Link, Node},
    packs::{
        Packs,
        recover::{Recovered, recover},
        writer::Writer,
    },
    pin::Pins,
};

/// A store's sizes. Neither affects any root.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Options {
    /// The memory for trees' chunks that are also on disk.
    pub cache_bytes: u64,
    /// The size at which a pack is full. Pruning frees whole packs.
    pub pack_bytes: u32,
}

impl Default for Options {
    fn default() -> Self {
        Self { cache_bytes: 256 << 20, pack_bytes: 64 << 20 }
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
    cache: Cache<Hash, Node, ByMemory>,
    dirty: Dirty,
    pub(crate) pins: Pins,
    pub(crate) running: Running,
    pub(crate) pruning: Mutex<()>,
    /// `None` once a write has failed.
    writer: Mutex<Option<Writer>>,
    /// Roots that are whole on disk, oldest first.
    pub(crate) kept: Mutex<Vec<Hash>>,
    pub(crate) syncs_begun: AtomicU64,
    pub(crate) syncs_ended: AtomicU64,
}

/// Why a chunk is at hand, which tells how likely it is to be read again.
#[derive(Clone, Copy)]
pub(crate) enum Want {
    /// A key leads to it.
    ByKey,
    /// A listing or a checkpoint passes it. Such a bucket is cached only while there is room, or
    /// one pass over a large tree would turn the whole cache over for nothing.
    InPassing,
}

fn of_tree(node: Node) -> Result<Node> {
    if node.kind == Kind::Blob { Err(StateError::WrongLink) } else { Ok(node) }
}

#[derive(Clone)]
struct ByMemory;

impl Weighter<Hash, Node> for ByMemory {
    fn weight(&self, _: &Hash, node: &Node) -> u64 {
        node.memory_bytes()
    }
}

fn new_cache(bytes: u64) -> Cache<Hash, Node, ByMemory> {
    let options = OptionsBuilder::new()
        .weight_capacity(bytes)
        .estimated_items_capacity((bytes / 2048) as usize)
        .shards(8)
        // A block reads a chunk and soon rewrites it, so newcomers need room to last that long.
        .hot_allocation(0.5)
        .build()
        .expect("both capacities are set");
    Cache::with_options(options, ByMemory, Default::default(), Default::default())
}

impl Store {
    /// Opens the store on `disk`, or creates it. It uses only files whose names start with `state-`.
    ///
    /// If damage has been met, this reads all that the kept roots reach, and keeps only those that
    /// are still whole. A [`sync`](Self::sync) then fetches just what was lost. Where a read has
    /// failed, that verdict is not saved, so the next start judges afresh.
    pub fn new(disk: Arc<dyn Disk>, options: Options) -> Result<Self> {
        let failed_reads = disk.failed_reads();
        let Recovered { packs, writer, roots, is_suspect } =
            recover(disk.clone(), options.pack_bytes)?;
        let shared = Arc::new(Shared {
            options,
            packs,
            cache: new_cache(options.cache_bytes),
            dirty: Dirty::default(),
            pins: Pins::default(),
            running: Running::default(),
            pruning: Mutex::default(),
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
        kept.contains(&root).then(|| Tree::new(self, Link::Stored(root)))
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

    fn dirty(&self) -> &Dirty {
        self.1.as_deref().unwrap_or(&self.0.dirty)
    }

    pub(crate) fn metered(&self) -> Self {
        Self(self.0.clone(), Some(Arc::default()))
    }

    /// What it holds now.
    pub fn stats(&self) -> Stats {
        Stats {
            dirty_bytes: self.dirty_bytes(),
            cached_bytes: self.0.cache.weight(),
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

    pub(crate) fn load(&self, link: &Link, want: Want) -> Result<Node> {
        let hash = match link.dirty() {
            Ok(node) => return Ok(node),
            Err(Hash::ZERO) => return Ok(Node::empty()),
            Err(hash) => hash,
        };
        if let Some(node) = self.0.cache.get(&hash) {
            return Ok(node);
        }
        let found = self.0.packs.get(hash)?.ok_or_else(|| self.0.packs.damaged(hash))?;
        let node = Node::decode(&found.bytes).ok_or(StateError::Malformed(hash))?;
        if self.admits(&node, want) {
            self.cache(hash, node.clone());
        }
        Ok(node)
    }

    /// Blobs are left to the system's own file cache. A page is seldom read twice before it is
    /// rewritten, so here they would only push out the branches that every read passes through.
    pub(crate) fn admits(&self, node: &Node, want: Want) -> bool {
        match (node.kind, want) {
            (Kind::Blob, _) => false,
            (Kind::Branch, _) | (Kind::Bucket, Want::ByKey) => true,
            // The cache's shards do not fill quite evenly.
            (Kind::Bucket, Want::InPassing) => {
                self.0.cache.weight() < self.0.options.cache_bytes / 16 * 15
            }
        }
    }

    /// The node must hold none of its children in memory.
    pub(crate) fn cache(&self, hash: Hash, node: Node) {
        self.0.cache.insert(hash, node);
    }

    pub(crate) fn load_tree(&self, link: &Link) -> Result<Node> {
        of_tree(self.load(link, Want::ByKey)?)
    }

    pub(crate) fn load_listed(&self, link: &Link) -> Result<Node> {
        of_tree(self.load(link, Want::InPassing)?)
    }

    /// A chunk that has a newer version is unlikely to be read again, however hot it has been.
    pub(crate) fn superseded(&self, link: &Link) {
        if let Err(hash) = link.dirty() {
            self.0.cache.remove(&hash);
        }
    }

    /// The same for a subtree, as far as it can be followed without reading the packs.
    pub(crate) fn superseded_whole(&self, link: &Link) {
        let mut ahead = vec![link.clone()];
        while let Some(link) = ahead.pop() {
            let take = |hash| self.0.cache.remove(&hash).map(|(_, node)| node);
            let node = link.dirty().map_or_else(take, Some);
            if let Some(branch) = node.filter(|node| node.kind == Kind::Branch) {
                ahead.extend_from_slice(branch.links());
            }
        }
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
