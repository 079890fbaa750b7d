//! Opening the packs after a stop of any kind.
//!
//! Full packs are not read, only their listings, so the time grows with the number of chunks and not
//! with their size. A pack without a good listing is scanned, and keeps its intact chunks.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::BorshDeserialize;
use marrowgate_disk::{Disk, DiskError, Format, RecordReader, RecordWriter, Scanned, load_record};
use marrowgate_types::Hash;

use super::{
    LISTING, MANIFEST, MANIFEST_NAME, PACK, Packs, SUSPECT_NAME,
    index::{Entry, Index},
    listing_name, pack_name,
    writer::{Manifest, OpenPack, Writer, entry},
};
use crate::{Options, Result, squeeze::expanded};

pub(crate) struct Recovered {
    pub(crate) packs: Arc<Packs>,
    pub(crate) writer: Writer,
    pub(crate) roots: Vec<Hash>,
    /// Something was lost, so the roots must be checked before they are trusted.
    pub(crate) is_suspect: bool,
}

pub(crate) fn recover(disk: Arc<dyn Disk>, options: Options) -> Result<Recovered> {
    // Without a manifest no root is kept, as on a new disk, but a sync can reuse the chunks.
    let manifest: Manifest = load(&*disk, MANIFEST_NAME, MANIFEST)?.unwrap_or_default();
    let names = disk.list().map_err(DiskError::io("the state's folder"))?;
    let numbered = |suffix: &str| -> BTreeSet<u32> {
        let number =
            |name: &String| name.strip_prefix("state-")?.strip_suffix(suffix)?.parse().ok();
        names.iter().filter_map(number).collect()
    };
    let present = numbered(".pack");
    let packs = Arc::new(Packs {
        disk,
        options,
        index: Index::new(),
        readers: Default::default(),
        bytes: 0.into(),
        written_bytes: 0.into(),
        squeezes: false.into(),
        lost: Default::default(),
        prune_at_bytes: manifest.prune_at_bytes.into(),
    });
    for &orphan in numbered(".index").difference(&present) {
        packs.remove_file(&listing_name(orphan))?;
    }
    let last = present.iter().chain(manifest.sizes.keys()).max();
    let mut writer = Writer::new(packs.clone(), last.map_or(0, |last| last + 1));
    let mut has_holes = false;
    for &pack in &present {
        // Only the last pack may stay open.
        writer.seal()?;
        let first_lost = recover_pack(&packs, &mut writer, pack)?;
        has_holes |= first_lost.is_some_and(|at| Some(&at) < manifest.sizes.get(&pack));
    }
    writer.flush()?;

    let sizes: BTreeMap<_, _> = writer.sizes().collect();
    let has_shrunk = manifest.sizes.iter().any(|(pack, size)| sizes.get(pack) < Some(size));
    let is_suspect = has_shrunk || has_holes || names.iter().any(|name| name == SUSPECT_NAME);
    Ok(Recovered { packs, writer, roots: manifest.roots, is_suspect })
}

/// Returns where the pack's first damaged or unreadable bytes were, if it met any.
fn recover_pack(packs: &Packs, writer: &mut Writer, pack: u32) -> Result<Option<u64>> {
    let mut first_lost = None;
    let (disk, name) = (&*packs.disk, pack_name(pack));
    let reader = match RecordReader::open(disk, &name, PACK) {
        Err(DiskError::Unreadable { offset, .. }) => return Ok(Some(offset)),
        opened => opened?,
    };
    let listing = load::<Vec<Entry>>(disk, &listing_name(pack), LISTING)?;
    match listing.filter(|listing| listing.iter().all(|entry| entry.pack == pack)) {
        Some(listing) => {
            listing.into_iter().for_each(|entry| packs.index.insert(entry));
            writer.sealed.insert(pack, reader.size()?);
        }
        None => {
            let mut listing = Vec::new();
            let opened = RecordWriter::open(disk, &name, PACK, |scanned| match scanned {
                Scanned::Record(at, stored) => {
                    let chunk = expanded(stored.to_vec());
                    listing.push(entry(pack, at, Hash::of(&chunk), &chunk));
                }
                Scanned::Lost(bytes) => first_lost = first_lost.or(Some(bytes.start)),
            });
            listing.iter().for_each(|&entry| packs.index.insert(entry));
            match opened {
                // It ends as it is. With no listing, it is scanned again at the next start.
                Err(DiskError::Unreadable { offset, .. }) => {
                    disk.open(&name).and_then(|file| file.sync()).map_err(DiskError::io(&name))?;
                    writer.sealed.insert(pack, reader.size()?);
                    first_lost = first_lost.or(Some(offset));
                }
                opened => writer.open = Some(OpenPack { pack, file: opened?, listing }),
            }
        }
    }
    packs.readers.write().insert(pack, reader);
    Ok(first_lost)
}

/// The contents of a file of one record, unless it is absent, damaged or unreadable.
fn load<T: BorshDeserialize>(disk: &dyn Disk, name: &str, format: Format) -> Result<Option<T>> {
    match load_record(disk, name, format) {
        Ok(record) => Ok(record.and_then(|record| borsh::from_slice(&record).ok())),
        Err(DiskError::Damaged { .. } | DiskError::Unreadable { .. }) => Ok(None),
        Err(error) => Err(error.into()),
    }
}
