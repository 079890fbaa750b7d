//! Chunks on disk: append-only pack files, found through an index in memory.
//!
//! | File | Holds |
//! | --- | --- |
//! | `state-N.pack` | chunks, one to a record, as they are or [squeezed](crate::squeeze) |
//! | `state-N.index` | where each chunk is in pack `N`; written when the pack is full, and rebuilt if lost |
//! | `state-manifest` | the kept roots, and how long each pack was when they were saved |
//! | `state-suspect` | nothing: its presence makes the next start check the kept roots |
//!
//! Invariants:
//! - A chunk that is here may lack its children. Only the manifest says that a root is whole.
//! - A chunk is handed out only after it was hashed, so damage is a fault and never wrong data.
//!   A [`Skimmer`](crate::Skimmer) hashes its own.
//! - A chunk that cannot be read may be intact, so it stays in the index and in its pack.
//! - Every entry of the index can be read: it is added after its bytes, and removed before its pack.

pub(crate) mod families;
pub(crate) mod index;
pub(crate) mod recover;
pub(crate) mod stretches;
mod survivors;
pub(crate) mod writer;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use index::{Entry, Index, Tag};
use marrowgate_disk::{Disk, DiskError, Format, RecordReader};
use marrowgate_types::Hash;
use parking_lot::RwLock;

use crate::{Options, Result, StateError, resident::allow_disk, squeeze::expanded};

const VERSION: u32 = 1;
const PACK: Format = Format { magic: *b"MGSP", version: VERSION };
const LISTING: Format = Format { magic: *b"MGSI", version: VERSION };
const MANIFEST: Format = Format { magic: *b"MGSM", version: VERSION };
const MANIFEST_NAME: &str = "state-manifest";
const SUSPECT_NAME: &str = "state-suspect";

fn pack_name(pack: u32) -> String {
    format!("state-{pack:08}.pack")
}

fn listing_name(pack: u32) -> String {
    format!("state-{pack:08}.index")
}

/// The side of the packs that any thread may use at any time.
pub(crate) struct Packs {
    disk: Arc<dyn Disk>,
    options: Options,
    pub(crate) index: Index,
    readers: RwLock<BTreeMap<u32, RecordReader>>,
    /// The size of all packs.
    pub(crate) bytes: AtomicU64,
    /// The size of the new chunks since the start. Those that pruning only moves do not count.
    pub(crate) written_bytes: AtomicU64,
    /// The size at which pruning is next worth its cost.
    pub(crate) prune_at_bytes: AtomicU64,
    /// Whether new records may be squeezed.
    pub(crate) squeezes: AtomicBool,
    /// A chunk that some tree has been found to lack.
    pub(crate) lost: RwLock<Option<Hash>>,
}

/// A chunk that was read and hashed.
pub(crate) struct Found {
    pub(crate) entry: Entry,
    pub(crate) hash: Hash,
    pub(crate) bytes: Vec<u8>,
}

impl Packs {
    /// Whether it is worth memory to keep [families]. The system's file cache holds small packs.
    pub(crate) fn are_large(&self) -> bool {
        self.bytes.load(Relaxed) > self.options.cache_bytes || self.outgrow_memory()
    }

    /// Whether each page that enters the system's file cache pushes out another.
    pub(crate) fn outgrow_memory(&self) -> bool {
        self.bytes.load(Relaxed) > self.options.file_cache_bytes
    }

    /// The chunk `hash`. It is [`StateError::Damaged`] if it was here but no good copy is left.
    pub(crate) fn get(&self, hash: Hash) -> Result<Option<Found>> {
        allow_disk()?;
        self.get_outside(hash, None)
    }

    /// The chunk `hash`, which a tree reaches. Its loss is noted, whoever is reading.
    pub(crate) fn needed(&self, hash: Hash) -> Result<Found> {
        let found = self.get(hash).and_then(|found| found.ok_or_else(|| self.damaged(hash)));
        if matches!(found, Err(StateError::Damaged(_))) {
            *self.lost.write() = Some(hash);
        }
        found
    }

    /// The chunk `hash` for a peer, which can ask another. A loss is only noted.
    pub(crate) fn for_peer(&self, hash: Hash) -> Result<Option<Found>> {
        let found = self.get(hash);
        if found.is_err() {
            unless_damaged(found)?;
            *self.lost.write() = Some(hash);
            return Ok(None);
        }
        found
    }

    /// The chunk that has the tag of `hash`, without hashing it, if there is just one and it is intact.
    /// `hash` must name a chunk that is here, since anyone can make another with any tag.
    pub(crate) fn only_candidate(&self, hash: Hash) -> Option<Vec<u8>> {
        allow_disk().ok()?;
        let [(entry, reader)] = &self.candidates(hash, None)[..] else { return None };
        reader.read_nearby(entry.position()).ok().map(expanded)
    }

    /// The newest chunk with the tag of `hash`, if it is intact. The caller must hash it.
    pub(crate) fn newest_candidate(&self, hash: Hash) -> Option<Vec<u8>> {
        allow_disk().ok()?;
        let (entry, reader) = self.candidates(hash, None).into_iter().next()?;
        reader.read_nearby(entry.position()).ok().map(expanded)
    }

    fn candidates(&self, hash: Hash, skipped_pack: Option<u32>) -> Vec<(Entry, RecordReader)> {
        // Held across the lookup, so that no pack is dropped before its reader is taken.
        let readers = self.readers.read();
        let entries = self.index.find(Tag::of(hash)).into_iter();
        let entries = entries.filter(|entry| Some(entry.pack) != skipped_pack);
        entries.map(|entry| (entry, readers[&entry.pack].clone())).collect()
    }

    fn get_outside(&self, hash: Hash, skipped_pack: Option<u32>) -> Result<Option<Found>> {
        let (mut met_damage, mut unreadable) = (false, None);
        for (entry, reader) in self.candidates(hash, skipped_pack) {
            match self.checked(entry, reader.read_nearby(entry.position())) {
                Ok(Some(found)) if found.hash == hash => return Ok(Some(found)),
                Ok(Some(_)) => {}
                Ok(None) => met_damage = true,
                Err(error) if is_unreadable(&error) => unreadable = Some(error),
                Err(error) => return Err(error),
            }
        }
        if let Some(error) = unreadable {
            // Should the fault last, the next start does without the chunk.
            _ = self.suspect();
            return Err(error);
        }
        if met_damage { Err(self.damaged(hash)) } else { Ok(None) }
    }

    /// The chunk at `entry`, or `None` if it is damaged. Only pruning may call this, since nothing
    /// else can be sure that the entry's pack is still there.
    pub(crate) fn read(&self, entry: Entry) -> Result<Option<Found>> {
        let reader = self.readers.read()[&entry.pack].clone();
        self.checked(entry, reader.read_nearby(entry.position()))
    }

    /// A damaged chunk leaves the index, so that whoever has its content next writes it again.
    fn checked(&self, entry: Entry, read: Result<Vec<u8>, DiskError>) -> Result<Option<Found>> {
        let found = match read.map(expanded) {
            Ok(bytes) => Some(Found { entry, hash: Hash::of(&bytes), bytes }),
            Err(DiskError::Damaged { .. }) => None,
            Err(error) => return Err(error.into()),
        };
        let found = found.filter(|found| Tag::of(found.hash) == entry.tag);
        if found.is_none() {
            self.index.remove(entry);
        }
        Ok(found)
    }

    /// The disk's free room, which has no end if it is not known.
    pub(crate) fn free_bytes(&self) -> u64 {
        self.disk.free_bytes().unwrap_or(u64::MAX)
    }

    /// The fault for a chunk that ought to be here and is not.
    pub(crate) fn damaged(&self, hash: Hash) -> StateError {
        // If the note cannot be written, the next start meets the damage and tries again.
        _ = self.suspect();
        StateError::Damaged(hash)
    }

    /// Notes that a kept root may no longer be whole.
    pub(crate) fn suspect(&self) -> Result<()> {
        Ok(self.disk.replace(SUSPECT_NAME, &[]).map_err(DiskError::io(SUSPECT_NAME))?)
    }

    /// Notes that the kept roots were checked.
    pub(crate) fn trust(&self) -> Result<()> {
        self.remove_file(SUSPECT_NAME)
    }

    fn remove_file(&self, name: &str) -> Result<()> {
        Ok(self.disk.remove(name).map_err(DiskError::io(name))?)
    }
}

pub(crate) fn is_unreadable(error: &StateError) -> bool {
    matches!(error, StateError::Disk(DiskError::Unreadable { .. }))
}

/// For a caller that can get the chunk elsewhere, a damaged or unreadable one is just absent.
pub(crate) fn unless_damaged(found: Result<Option<Found>>) -> Result<Option<Found>> {
    match found {
        Err(StateError::Damaged(_)) => Ok(None),
        Err(error) if is_unreadable(&error) => Ok(None),
        other => other,
    }
}
