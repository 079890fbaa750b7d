//! Asking the system for parts of the packs before they are read. No result depends on it.

use std::ops::Range;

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

impl Packs {
    /// Where the chunk `hash` probably begins.
    pub(crate) fn stretch_of(&self, hash: Hash) -> Option<Stretch> {
        let entry = *self.index.find(Tag::of(hash)).first()?;
        Some(Stretch { pack: entry.pack, number: entry.offset / STRETCH_BYTES })
    }

    fn with_bytes(&self, stretch: Stretch, advise: fn(&RecordReader, Range<u64>)) {
        let reader = self.readers.read().get(&stretch.pack).cloned();
        let start = u64::from(stretch.number * STRETCH_BYTES);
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
