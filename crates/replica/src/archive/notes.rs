//! Small files that only spare a start some waiting. One that cannot be read is found out again.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_disk::{Format, load_record, save_record};
use marrowgate_types::encode;

use super::store::BlockStore;
use crate::JobKind;
use crate::io::Io;

#[derive(Clone, Copy)]
pub(super) struct Note {
    pub(super) name: &'static str,
    pub(super) format: Format,
}

impl Note {
    pub(super) fn load<T: BorshDeserialize + Default>(self, store: &BlockStore) -> T {
        let saved =
            load_record(&*store.shelf.disk, self.name, self.format).unwrap_or_else(|error| {
                tracing::warn!(%error, "passing over a damaged or unreadable file");
                None
            });
        saved.and_then(|bytes| borsh::from_slice(&bytes).ok()).unwrap_or_default()
    }

    pub(super) fn save(self, io: &mut Io<'_>, store: &BlockStore, value: &impl BorshSerialize) {
        let (disk, bytes) = (store.shelf.disk.clone(), encode(value));
        let save = move || Ok(save_record(&*disk, self.name, self.format, &bytes)?);
        super::run(io, JobKind::Archive, save, |_, ()| {});
    }
}
