//! A backup's second copy of each segment's headers.
//!
//! A [salvage](super::salvage) reaches a segment only through the headers of every later one. With this
//! copy, damage to one whole does not cut off all before it. Whoever takes them checks their hashes.

use marrowgate_disk::{Format, load_record, save_record};
use marrowgate_store::intact;
use marrowgate_types::encode;

use super::files::Part;
use super::shelf::Shelf;
use super::store::BlockStore;
use crate::LogError;

const FORMAT: Format = Format { magic: *b"MGHD", version: 1 };

fn name(segment: u64) -> String {
    format!("headers-{segment:09}")
}

/// Writes the copy, if the segment's whole is here.
pub(super) fn save(store: &BlockStore, segment: u64) -> Result<(), LogError> {
    if store.shelf.holds(segment, Part::Whole)
        && let Some(headers) = store.headers(segment)?
    {
        save_record(&*store.shelf.disk, &name(segment), FORMAT, &encode(&headers))?;
    }
    Ok(())
}

/// A segment's encoded headers: from its blocks, or else from the copy.
pub(super) fn read(store: &BlockStore, segment: u64) -> Result<Option<Vec<u8>>, LogError> {
    if let Some(headers) = store.headers(segment)? {
        return Ok(Some(encode(&headers)));
    }
    let copy = load_record(&*store.shelf.disk, &name(segment), FORMAT);
    Ok(intact(copy.map_err(LogError::from))?.flatten())
}

pub(super) fn remove(shelf: &Shelf, segment: u64) -> Result<(), LogError> {
    let name = name(segment);
    let found = shelf.disk.find(&name);
    found
        .and_then(|it| it.map_or(Ok(()), |_| shelf.disk.remove(&name)))
        .map_err(LogError::io(&name))
}
