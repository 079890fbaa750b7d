//! Reading the live chunks of a pack that is to be removed, at little cost to other readers.
//!
//! Blocks wait for their reads, and pruning need not. So where the packs come from the disk, it reads in few
//! operations, leaves nothing in the system's file cache, and takes only a part of the disk's time.

use std::time::Duration;

use super::{Found, Packs, index::Entry, is_unreadable, stretches::STRETCH_BYTES};
use crate::Result;

/// Half of what a producer's disk must be able to do.
const BYTES_PER_SECOND: u32 = 62 << 20;
const OPERATIONS_PER_SECOND: u32 = 1_500;

impl Packs {
    /// The intact chunks among `live`, which are in `pack` and in order, or `None` if some cannot be
    /// read. Only pruning may call this, since nothing else can be sure that the pack is still there.
    pub(crate) fn survivors(
        &self,
        pack: u32,
        live: &[Entry],
        is_urgent: bool,
    ) -> Result<Option<Vec<Found>>> {
        let (reader, is_cold) = (self.readers.read()[&pack].clone(), self.outgrow_memory());
        let mut survivors = Vec::with_capacity(live.len());
        for stretch in live.chunk_by(|a, b| a.offset / STRETCH_BYTES == b.offset / STRETCH_BYTES) {
            let (first, last) = (stretch[0].position(), stretch[stretch.len() - 1].position());
            let end = last.offset + last.stored_bytes();
            reader.read_ahead(first.offset..end);
            if is_cold && !is_urgent {
                let second = Duration::from_secs(1);
                let pause = second * (end - first.offset) as u32 / BYTES_PER_SECOND;
                std::thread::sleep(pause.max(second / OPERATIONS_PER_SECOND));
            }
            for &entry in stretch {
                match self.checked(entry, reader.read(entry.position())) {
                    Ok(Some(found)) => survivors.push(found),
                    Ok(None) => self.suspect()?,
                    Err(error) if is_unreadable(&error) => return Ok(None),
                    Err(error) => return Err(error),
                }
            }
        }
        if is_cold {
            reader.forget(0..reader.size()?);
        }
        Ok(Some(survivors))
    }
}
