//! Reading a continuous backup. It is fetched into a scratch folder, and unpacked there into a
//! node's usual files. Its node may go on writing to it meanwhile.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use marrowgate_archive::backup::{Item, Setup, Unpacker};
use marrowgate_disk::{Disk, FsDisk};
use marrowgate_store::{FileHash, Manifest};
use marrowgate_types::Ranges;
use parking_lot::Mutex;

use super::catalog::{self, Catalog, IndexPart, heights};
use crate::backup::objects::Objects;
use crate::backup::{BackupError, Result, at};

/// How many objects are asked for at once.
const READERS: usize = 8;
/// How often a reader turns to a later manifest, because objects have been deleted under it.
const ATTEMPTS: usize = 5;

/// A backup on its way to a scratch folder.
pub(in crate::backup) struct Fetch<'a> {
    pub(in crate::backup) objects: &'a Objects,
    pub(in crate::backup) scratch: &'a Path,
}

impl Fetch<'_> {
    /// Makes the folder `chain` of the scratch folder, and returns the objects that are missing or
    /// changed. `manifest` becomes the one that was read, with all the files that it leads to.
    pub(in crate::backup) fn run(
        &self,
        setup: &Setup,
        mut manifest: Option<&mut Manifest>,
    ) -> Result<Vec<String>> {
        // Read after the listing, a running node's manifest names all but the very last of these.
        let parcels = self.objects.all_in("blocks")?;
        let damaged = manifest.as_deref_mut().map(|it| self.download(it)).transpose()?;
        let mut damaged = damaged.unwrap_or_default();
        let named = manifest.iter().flat_map(|it| &it.files).map(|it| it.name.clone());
        let names: BTreeSet<_> = named.filter(|name| !damaged.contains(name)).collect();
        let parcels = self.parcels(&names, parcels.into_keys(), &mut damaged)?;
        let chain = self.scratch.join("chain");
        let disk: Arc<dyn Disk> = Arc::new(FsDisk::new(&chain).map_err(at(&chain))?);
        for name in &names {
            if let Some((file, offset)) = catalog::part(name) {
                self.write_part(name, &chain.join(file), offset)?;
            } else if let Some(IndexPart { path, offset, .. }) = catalog::index_part(name) {
                self.write_part(name, &self.scratch.join(path), offset)?;
            }
        }
        let held: Ranges = parcels.iter().filter_map(|name| heights(name)).collect();
        let contents = manifest.and_then(|it| it.contents.as_ref());
        let state = contents.map(|it| it.checkpoint_height);
        let unpacked = |flaw| BackupError::Scratch(self.scratch.into(), format!("{flaw}"));
        let mut unpacker =
            Unpacker::new(&disk, setup, held, state.unwrap_or_default()).map_err(unpacked)?;
        for name in &parcels {
            unpacker.add(&self.take(name)?).map_err(unpacked)?;
        }
        contents.map_or(Ok(()), |it| unpacker.forget(&it.holes)).map_err(unpacked)?;
        unpacker.finish().map_err(unpacked)?;
        Ok(damaged.into_iter().collect())
    }

    /// The parcels to unpack, in order. Beside the `sound` ones that the manifest leads to, it fetches any
    /// that is `listed` and has further blocks. Its list may be lost, or a copy may lack the last manifests.
    fn parcels(
        &self,
        sound: &BTreeSet<String>,
        listed: impl Iterator<Item = String>,
        damaged: &mut BTreeSet<String>,
    ) -> Result<Vec<String>> {
        let mut held: Ranges = sound.iter().filter_map(|name| heights(name)).collect();
        let by_first_block = |name: &String| Some((*heights(name)?.start(), name.clone()));
        let mut parcels: Vec<_> = sound.iter().filter_map(by_first_block).collect();
        let mut unread = Vec::new();
        for name in listed.filter(|name| !damaged.contains(name)) {
            let further = Ranges::from_iter(heights(&name)).without(&held);
            let Some(first) = further.first() else { continue };
            let Some(bytes) = self.objects.get_readable(&name)? else {
                unread.push(name);
                continue;
            };
            // No hash vouches for it. One that was cut short is taken, and so is any other with its blocks.
            let blocks = Item::all_in(&bytes).filter(|it| matches!(it, Item::Block { .. })).count();
            match heights(&name).is_some_and(|it| it.count() == blocks) {
                true => held = held.with(&further),
                false => unread.push(name.clone()),
            }
            fs::write(self.path(&name), bytes).map_err(self.failed())?;
            parcels.push((first, name));
        }
        // A running node may have joined a parcel with others since the listing, and deleted it.
        if !unread.is_empty() {
            let left = self.objects.all_in("blocks")?;
            unread.retain(|name| {
                left.contains_key(name) && heights(name).is_some_and(|it| !held.covers(it))
            });
            damaged.extend(unread);
        }
        parcels.sort();
        Ok(parcels.into_iter().map(|(_, name)| name).collect())
    }

    fn write_part(&self, name: &str, file: &Path, offset: u64) -> Result<()> {
        let bytes = self.take(name)?;
        let write = || {
            fs::create_dir_all(file.parent().expect("it lies in the scratch folder"))?;
            let file = File::options().write(true).create(true).truncate(false).open(file)?;
            file.write_all_at(&bytes, offset)
        };
        write().map_err(self.failed())
    }

    fn path(&self, name: &str) -> std::path::PathBuf {
        self.scratch.join(name.replace('/', "-"))
    }

    fn failed(&self) -> impl Fn(std::io::Error) -> BackupError {
        |error| BackupError::Scratch(self.scratch.into(), error.to_string())
    }

    fn take(&self, name: &str) -> Result<Vec<u8>> {
        let path = self.path(name);
        fs::read(&path).and_then(|it| fs::remove_file(&path).map(|()| it)).map_err(self.failed())
    }

    fn download(&self, manifest: &mut Manifest) -> Result<BTreeSet<String>> {
        let mut attempts = 1..ATTEMPTS;
        let mut latest = catalog::latest(self.objects)?;
        loop {
            if let Some(latest) = &latest {
                manifest.clone_from(&latest.manifest);
            }
            // The manifest's own parcels are the first to be replaced.
            self.download_all(&manifest.files)?;
            let Catalog { files, .. } = Catalog::read(self.objects, manifest.files.clone())?;
            let mut damaged = self.download_all(&files)?;
            let may_retry = !damaged.is_empty() && attempts.next().is_some();
            let later = if may_retry { catalog::latest(self.objects)? } else { None };
            if later.as_ref().is_none_or(|later| later.manifest == *manifest) {
                manifest.files = files;
                damaged.extend(latest.filter(|it| it.is_damaged).map(|it| it.name));
                return Ok(damaged);
            }
            latest = later;
        }
    }

    /// Fetches those of `files` that are not here yet, and returns the ones that are not sound.
    fn download_all(&self, files: &[FileHash]) -> Result<BTreeSet<String>> {
        let (queue, damaged) = (Mutex::new(files.iter()), Mutex::new(BTreeSet::new()));
        // The state's parts sort last, and are the next to be replaced.
        let next = || queue.lock().next_back();
        let read = || {
            while let Some(file) = next() {
                let path = self.path(&file.name);
                if !path.try_exists().map_err(self.failed())? {
                    match self.objects.get_sound(file)? {
                        Some(bytes) => fs::write(path, bytes).map_err(self.failed())?,
                        None => _ = damaged.lock().insert(file.name.clone()),
                    }
                }
            }
            Ok(())
        };
        let read = || -> Result<()> { read().inspect_err(|_| *queue.lock() = [].iter()) };
        std::thread::scope(|scope| {
            let readers = [(); READERS].map(|()| scope.spawn(read));
            readers.into_iter().try_for_each(|it| it.join().expect("a reader does not panic"))
        })?;
        Ok(damaged.into_inner())
    }
}
