//! The only code that changes packs and the manifest.
//!
//! Invariants, which make a crash between any two writes harmless:
//! - A pack is synced before its listing is saved, and before a manifest counts on it.
//! - A manifest that does without a pack is saved before the pack is removed.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::HashMap;
use marrowgate_disk::{PACED_SYNC_BYTES, Position, RecordWriter, save_record};
use marrowgate_types::{Hash, encode};

use super::{
    Found, LISTING, MANIFEST, MANIFEST_NAME, PACK, Packs,
    families::Families,
    index::{Entry, FRESH, PARENT, Tag},
    listing_name, pack_name, unless_damaged,
};
use crate::{Result, chunk::Chunk, squeeze::squeeze};

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Manifest {
    pub(super) roots: Vec<Hash>,
    /// The size of each pack. A pack that is found shorter has lost something.
    pub(super) sizes: BTreeMap<u32, u64>,
    pub(super) prune_at_bytes: u64,
}

/// A pack that can still grow.
pub(super) struct OpenPack {
    pub(super) pack: u32,
    pub(super) file: RecordWriter,
    /// All of its chunks, dead ones too.
    pub(super) listing: Vec<Entry>,
}

pub(super) fn entry(pack: u32, at: Position, hash: Hash, chunk: &[u8]) -> Entry {
    let is_parent = Chunk::split(chunk).is_some_and(|chunk| chunk.children().next().is_some());
    let offset = u32::try_from(at.offset).expect("a pack is sealed before it reaches 4 GiB");
    Entry {
        tag: Tag::of(hash),
        pack,
        offset,
        len: at.len,
        flags: if is_parent { PARENT } else { 0 },
    }
}

pub(crate) struct Writer {
    packs: Arc<Packs>,
    pub(super) open: Option<OpenPack>,
    /// The size of each full pack.
    pub(crate) sealed: BTreeMap<u32, u64>,
    next_pack: u32,
    /// Packs that nothing needs. One is removed for each that is begun, so the system's cache can
    /// reuse its memory. A virtual machine that returns free memory to its host writes in less than
    /// half the time that way.
    spares: Vec<u32>,
    /// Chunks at the end of the open pack's listing that are not yet readable, nor in the index.
    buffered: HashMap<Hash, Entry>,
    /// The parents that were written since the last pruning began, where the packs outgrow memory.
    pub(crate) families: Families,
    /// Parts of packs that are to leave the system's file cache, which they can once they are synced.
    unwanted: Vec<(u32, Range<u64>)>,
}

impl Writer {
    pub(super) fn new(packs: Arc<Packs>, next_pack: u32) -> Self {
        let (sealed, spares, buffered, families, unwanted) = Default::default();
        Self { packs, open: None, sealed, next_pack, spares, buffered, families, unwanted }
    }

    /// Adds a chunk unless a good copy is here already. It is readable after [`Self::flush`].
    pub(crate) fn put(&mut self, hash: Hash, chunk: &[u8]) -> Result<Entry> {
        self.put_outside(hash, chunk, None)
    }

    fn put_outside(
        &mut self,
        hash: Hash,
        chunk: &[u8],
        skipped_pack: Option<u32>,
    ) -> Result<Entry> {
        if let Some(entry) = self.buffered.get(&hash) {
            return Ok(*entry);
        }
        if let Some(found) = unless_damaged(self.packs.get_outside(hash, skipped_pack))? {
            self.packs.index.set(found.entry, FRESH);
            return Ok(found.entry);
        }
        let pack_bytes = u64::from(self.packs.options.pack_bytes);
        let stored = if self.packs.squeezes.load(Relaxed) { squeeze(chunk) } else { chunk.into() };
        let open = self.open_pack()?;
        let entry = entry(open.pack, open.file.append(&stored), hash, chunk);
        open.listing.push(entry);
        let size = open.file.size();
        self.buffered.insert(hash, entry);
        if skipped_pack.is_none() {
            self.packs.written_bytes.fetch_add(entry.position().stored_bytes(), Relaxed);
        }
        if entry.flags & PARENT != 0 && self.packs.outgrow_memory() {
            let children = Vec::from_iter(Chunk::split(chunk).iter().flat_map(Chunk::children));
            self.families.note(entry, &children, self.packs.options.cache_bytes);
        }
        if size >= pack_bytes {
            self.seal()?;
        } else if size / PACED_SYNC_BYTES > u64::from(entry.offset) / PACED_SYNC_BYTES {
            self.sync()?;
        }
        Ok(entry)
    }

    fn open_pack(&mut self) -> Result<&mut OpenPack> {
        let open = match self.open.take() {
            Some(open) => open,
            None => {
                self.remove_spares(self.spares.len().saturating_sub(1))?;
                let pack = self.next_pack;
                self.next_pack += 1;
                let file = RecordWriter::open(&*self.packs.disk, &pack_name(pack), PACK, |_| {})?;
                self.packs.readers.write().insert(pack, file.reader());
                OpenPack { pack, file, listing: Vec::new() }
            }
        };
        Ok(self.open.insert(open))
    }

    pub(crate) fn flush(&mut self) -> Result<()> {
        if let Some(open) = &mut self.open {
            open.file.flush()?;
            for entry in &open.listing[open.listing.len() - self.buffered.len()..] {
                self.packs.index.insert(Entry { flags: entry.flags | FRESH, ..*entry });
            }
            self.buffered.clear();
        }
        self.packs.bytes.store(self.sizes().map(|(_, size)| size).sum(), Relaxed);
        Ok(())
    }

    fn sync(&mut self) -> Result<()> {
        self.flush()?;
        self.open.as_mut().map_or(Ok(()), |open| open.file.sync())?;
        for (pack, bytes) in self.unwanted.drain(..) {
            let reader = self.packs.readers.read().get(&pack).cloned();
            reader.inspect(|reader| reader.forget(bytes));
        }
        Ok(())
    }

    /// The pack and the offset at which the next chunk goes.
    pub(crate) fn end(&self) -> (u32, u64) {
        self.open.as_ref().map_or((self.next_pack, 0), |open| (open.pack, open.file.size()))
    }

    /// Keeps out of the system's file cache all that was written since [`Self::end`] was as given.
    pub(crate) fn forget_since(&mut self, (first, offset): (u32, u64)) {
        for (pack, size) in Vec::from_iter(self.sizes().filter(|&(pack, _)| pack >= first)) {
            let start = if pack == first { offset } else { 0 };
            // The system keeps any group of pages that a range covers only in part.
            match self.unwanted.last_mut() {
                Some((last, bytes)) if (*last, bytes.end) == (pack, start) => bytes.end = size,
                _ => self.unwanted.push((pack, start..size)),
            }
        }
    }

    pub(super) fn seal(&mut self) -> Result<()> {
        self.sync()?;
        if let Some(OpenPack { pack, file, listing }) = self.open.take() {
            save_record(&*self.packs.disk, &listing_name(pack), LISTING, &encode(&listing))?;
            self.sealed.insert(pack, file.size());
        }
        Ok(())
    }

    pub(super) fn sizes(&self) -> impl Iterator<Item = (u32, u64)> {
        let open = self.open.as_ref().map(|open| (open.pack, open.file.size()));
        self.sealed.iter().map(|(&pack, &size)| (pack, size)).chain(open)
    }

    /// Makes every chunk durable, and then `roots` the kept ones.
    pub(crate) fn commit(&mut self, roots: Vec<Hash>) -> Result<()> {
        self.sync()?;
        let prune_at_bytes = self.packs.prune_at_bytes.load(Relaxed);
        let manifest = Manifest { roots, sizes: self.sizes().collect(), prune_at_bytes };
        Ok(save_record(&*self.packs.disk, MANIFEST_NAME, MANIFEST, &encode(&manifest))?)
    }

    /// Makes the full `pack` a spare. `live` is all that the index had of it, and the `survivors` are
    /// the intact ones among those.
    pub(crate) fn compact(
        &mut self,
        pack: u32,
        live: &[Entry],
        survivors: Vec<Found>,
        roots: Vec<Hash>,
    ) -> Result<()> {
        for found in survivors {
            self.put_outside(found.hash, &found.bytes, Some(pack))?;
        }
        self.sealed.remove(&pack);
        self.commit(roots)?;
        live.iter().for_each(|&entry| self.packs.index.remove(entry));
        self.packs.readers.write().remove(&pack);
        self.spares.push(pack);
        Ok(())
    }

    /// Removes all but `kept` of the spare packs.
    pub(crate) fn remove_spares(&mut self, kept: usize) -> Result<()> {
        for pack in self.spares.drain(kept.min(self.spares.len())..) {
            self.packs.remove_file(&listing_name(pack))?;
            self.packs.remove_file(&pack_name(pack))?;
        }
        Ok(())
    }
}
