//! The hashes of the final blocks that have left the log. They are kept for good, so that any one node
//! can tell a peer, however long it was away, whether the chain goes on from its last block.
//!
//! They are an aid and never a need: one that cannot be written or read is passed over.

use std::collections::BTreeMap;

use marrowgate_disk::{Format, RecordReader, RecordWriter, Scanned};
use marrowgate_types::{BlockHash, Height, encode};
use parking_lot::Mutex;

use crate::segments::Numbered;

const FORMAT: Format = Format { magic: *b"MGBH", version: 1 };
/// A lookup reads one file, which has about 80 KiB.
const HEIGHTS_PER_FILE: u64 = 2_048;

type Record = Vec<(Height, BlockHash)>;

#[derive(Debug)]
pub(super) struct Hashes(Mutex<Numbered>);

impl Hashes {
    pub(super) fn new(files: Numbered) -> Self {
        Self(Mutex::new(files))
    }

    /// Adds hashes durably, unless the disk is full: deleting their blocks must go on even then.
    pub(super) fn keep(&self, hashes: impl Iterator<Item = (Height, BlockHash)>) {
        let (files, mut records) = (self.0.lock(), BTreeMap::<u64, Record>::new());
        hashes.for_each(|it| records.entry(it.0.0 / HEIGHTS_PER_FILE).or_default().push(it));
        let written = records.into_iter().try_for_each(|(number, record)| {
            let mut file = RecordWriter::open(&*files.disk, &files.name(number), FORMAT, |_| {})?;
            file.append(&encode(&record));
            file.sync()
        });
        if let Err(error) = written {
            tracing::warn!(%error, "the hashes of some old blocks are not kept");
        }
    }

    pub(super) fn get(&self, height: Height) -> Option<BlockHash> {
        let (files, mut found) = (self.0.lock(), None);
        let name = files.name(height.0 / HEIGHTS_PER_FILE);
        let search = |scanned: Scanned<'_>| {
            let Scanned::Record(_, bytes) = scanned else { return };
            let record = borsh::from_slice::<Record>(bytes).unwrap_or_default();
            found = record.into_iter().find(|&(at, _)| at == height).or(found);
        };
        RecordReader::find(&*files.disk, &name, FORMAT).ok()??.scan_framed(search).ok()?;
        found.map(|(_, hash)| hash)
    }
}
