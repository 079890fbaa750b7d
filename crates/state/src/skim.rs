//! Reading many blobs, and hashing them afterwards.
//!
//! A page alone fills a quarter of the processor's vector lanes, so hashing it costs more than
//! reading it. Together, pages fill them all.

use std::{fmt, ops::Deref, sync::Arc};

use marrowgate_types::Hash;

use crate::{
    Result, Store, Value,
    chunk::{Chunk, HEADER_BYTES, Kind},
};

/// Reads blobs that have passed only their records' checksums. Nothing that depends on their bytes
/// may be kept or shown until [`Self::check`] has succeeded.
pub struct Skimmer {
    store: Store,
    unchecked: Vec<(Hash, Arc<Vec<u8>>)>,
}

/// A blob's bytes. It is cheap to clone.
#[derive(Debug, Clone)]
pub struct Skimmed(Bytes);

#[derive(Debug, Clone)]
enum Bytes {
    Chunk(Arc<Vec<u8>>),
    Checked(Arc<[u8]>),
}

impl Deref for Skimmed {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.0 {
            Bytes::Chunk(chunk) => &chunk[HEADER_BYTES..],
            Bytes::Checked(bytes) => bytes,
        }
    }
}

impl Store {
    /// A skimmer that has read nothing.
    pub fn skimmer(&self) -> Skimmer {
        Skimmer { store: self.clone(), unchecked: Vec::new() }
    }
}

impl Skimmer {
    /// What [`Value::read_blob`] gives, unless the next check fails.
    pub fn read(&mut self, value: &Value, index: usize) -> Result<Option<Skimmed>> {
        // A gap names no chunk, so whatever shares its tag is a stranger's.
        let link = value.links_in(&self.store).get(index).filter(|link| !link.is_empty());
        if let Some(Err(hash)) = link.map(|link| link.dirty())
            && let Some(bytes) = self.store.0.packs.only_candidate(hash)
            && Chunk::split(&bytes).is_some_and(|it| it.kind == Kind::Blob && it.links().len() == 0)
        {
            let chunk = Arc::new(bytes);
            self.unchecked.push((hash, chunk.clone()));
            return Ok(Some(Skimmed(Bytes::Chunk(chunk))));
        }
        Ok(value.read_blob(index)?.map(|bytes| Skimmed(Bytes::Checked(bytes))))
    }

    /// Hashes all that has been read since the last check.
    pub fn check(&mut self) -> Result<()> {
        let chunks = Vec::from_iter(self.unchecked.iter().map(|(_, chunk)| &chunk[..]));
        let mut found = marrowgate_types::hash_each(&chunks).into_iter().zip(&self.unchecked);
        if let Some((_, &(wanted, _))) = found.find(|(found, (wanted, _))| found != wanted) {
            return Err(self.store.0.packs.damaged(wanted));
        }
        self.unchecked.clear();
        Ok(())
    }
}

impl fmt::Debug for Skimmer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Skimmer({} unchecked)", self.unchecked.len())
    }
}
