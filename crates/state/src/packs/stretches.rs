//! Asking the system for parts of the packs before they are read. No result depends on it.

use std::{ops::Range, sync::atomic::Ordering::Relaxed};

use marrowgate_disk::RecordReader;
use marrowgate_types::Hash;

use super::{Packs, index::Tag};

/// The most that a cloud's disk counts as one operation.
pub(super) const STRETCH_BYTES: u32 = 256 << 10;

/// So many bytes of one pack. Stretches are ordered as they were written.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Stretch {
    pack: u32,
    number: u32,
}

/// Notices that a listing's cold chunks lie side by side, as they do where one checkpoint wrote them.
#[derive(Default)]
pub(crate) struct Streak {
    stretch: Option<Stretch>,
    chunks: u32,
}

impl Streak {
    /// So many in one stretch are no accident.
    const CHUNKS: u32 = 8;

    /// Notes a chunk that is about to be read. In a streak, the disk begins on what follows it.
    pub(crate) fn note(&mut self, packs: &Packs, hash: Hash) {
        let stretch = packs.stretch_of(hash);
        self.chunks = if stretch == self.stretch { self.chunks.saturating_add(1) } else { 1 };
        self.stretch = stretch;
        if let (Some(stretch), Self::CHUNKS) = (stretch, self.chunks) {
            packs.read_ahead(Stretch { number: stretch.number + 1, ..stretch });
        }
    }
}

impl Packs {
    /// Whether many reads may have to wait for the disk. A busy node leaves the system's file cache
    /// only about half of the most that it can have.
    pub(crate) fn may_be_cold(&self) -> bool {
        self.bytes.load(Relaxed) > self.options.file_cache_bytes / 2
    }

    /// Where the chunk `hash` probably begins.
    pub(crate) fn stretch_of(&self, hash: Hash) -> Option<Stretch> {
        let entry = *self.index.find(Tag::of(hash)).first()?;
        Some(Stretch { pack: entry.pack, number: entry.offset / STRETCH_BYTES })
    }

    fn with_bytes(&self, stretch: Stretch, advise: fn(&RecordReader, Range<u64>)) {
        let reader = self.readers.read().get(&stretch.pack).cloned();
        let start = u64::from(stretch.number) * u64::from(STRETCH_BYTES);
        reader.inspect(|reader| advise(reader, start..start + u64::from(STRETCH_BYTES)));
    }

    pub(crate) fn read_ahead(&self, stretch: Stretch) {
        self.with_bytes(stretch, RecordReader::read_ahead);
    }

    /// Takes it out of the system's file cache.
    pub(crate) fn forget(&self, stretch: Stretch) {
        self.with_bytes(stretch, RecordReader::forget);
    }

    /// Has the disk begin on the chunk `hash`, so that it works on many at once.
    pub(crate) fn ask_for(&self, hash: Hash) {
        if let Some((entry, reader)) = self.candidates(hash, None).first() {
            reader.ask_nearby(entry.position());
        }
    }
}
