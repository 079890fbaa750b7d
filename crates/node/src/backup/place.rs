//! Where a backup lies. That is a folder, on any file system. A continuous backup may also be in a bucket.
//!
//! Making a backup needs files that can be created, written in order and renamed. It sets no owner
//! or mode, and takes no lock or link. Reading one needs no right to write.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use marrowgate_archive::backup::{Flaw, Setup, Source};
use marrowgate_disk::{FsDisk, if_found, is_folder, replace_file};
use marrowgate_store::{BadManifest, BlockLog, Contents, FileHash, Manifest, StoreError};
use marrowgate_types::{Genesis, Hash};

use super::continuous::catalog::{self, MANIFESTS};
use super::continuous::fetch::Fetch;
use super::objects::{Objects, is_url};
use super::scratch::Scratch;
use super::{BackupError, Result, UNFINISHED_MARK, at, snapshot};
use crate::{DISK_FORMAT, HomeError, read_genesis, write_genesis};

/// The first disk format whose backups have a manifest.
const FIRST_WITH_MANIFEST: u32 = 4;
pub(crate) const GENESIS: &str = "genesis.json";
/// What file systems put at the top of an empty volume, beside hidden files.
const VOLUME_FOLDERS: [&str; 5] =
    ["lost+found", "System Volume Information", "$RECYCLE.BIN", "@eaDir", "#recycle"];

/// Whether a name was put there by the file system, or by a program that browses it.
pub(super) fn is_clutter(name: &str) -> bool {
    name.starts_with('.') || VOLUME_FOLDERS.contains(&name)
}

/// Checks that `folder` can become a backup of `data`: it is new or empty, and lies outside that.
pub(super) fn check_new(folder: &Path, data: &Path) -> Result<()> {
    if is_url(folder) {
        return Err(BackupError::Url(folder.into()));
    }
    let is_occupied = || {
        if folder.try_exists()? && !is_folder(folder)? {
            return Ok(true);
        }
        for entry in if_found(fs::read_dir(folder))?.into_iter().flatten() {
            if !is_clutter(&entry?.file_name().to_string_lossy()) {
                return Ok(true);
            }
        }
        io::Result::Ok(false)
    };
    if is_occupied().map_err(at(folder))? {
        return Err(BackupError::Occupied(folder.into()));
    }
    check_outside(folder, data)
}

/// Checks that `folder`, which need not exist, lies outside `data`.
pub(super) fn check_outside(folder: &Path, data: &Path) -> Result<()> {
    let absolute = std::path::absolute(folder).map_err(at(folder))?;
    let existing = absolute.ancestors().find_map(|path| if_found(path.canonicalize()).transpose());
    let existing = existing.transpose().map_err(at(folder))?;
    let real = if_found(data.canonicalize()).map_err(at(data))?;
    if real.map_or(folder.starts_with(data), |data| existing.unwrap_or_default().starts_with(data))
    {
        return Err(BackupError::Inside(folder.into()));
    }
    Ok(())
}

fn hash_file(folder: &Path, name: String) -> io::Result<FileHash> {
    let mut hasher = blake3::Hasher::new();
    hasher.update_reader(File::open(folder.join(&name))?)?;
    Ok(FileHash { name, bytes: hasher.count(), hash: Hash(hasher.finalize().into()) })
}

/// Ends a new backup in `folder`: adds the genesis, and then the manifest of all that is there.
pub(super) fn describe(
    folder: &Path,
    genesis: &Genesis,
    contents: Option<Contents>,
) -> Result<Manifest> {
    write_genesis(&folder.join(GENESIS), genesis)?;
    let mut files = Vec::new();
    for part in snapshot::PARTS.into_iter().chain(snapshot::INDEX_PARTS) {
        let path = folder.join(part);
        for entry in if_found(fs::read_dir(&path)).map_err(at(&path))?.into_iter().flatten() {
            let entry = entry.map_err(at(&path))?;
            let name = entry.file_name().to_string_lossy().into_owned();
            let is_own = !is_clutter(&name) && name != UNFINISHED_MARK;
            if is_own && !is_folder(&entry.path()).map_err(at(&path))? {
                let name = if part.is_empty() { name } else { format!("{part}/{name}") };
                files.push(hash_file(folder, name).map_err(at(&entry.path()))?);
            }
        }
    }
    files.sort_by(|one, other| one.name.cmp(&other.name));
    let version = BlockLog::version_on(&(Arc::new(FsDisk::read_only(folder.join("chain"))) as _))?;
    let (manifest, path) = (
        Manifest { version, genesis: genesis.hash(), contents, files },
        folder.join(Manifest::NAME),
    );
    replace_file(&path, &manifest.to_json()).map_err(at(&path))?;
    Ok(manifest)
}

/// A backup that is to be read. A copy of a stopped node's `data`, or of its whole home, is one too.
pub(super) struct Place {
    /// As the operator has named it.
    pub(super) path: PathBuf,
    /// The folder that stands for `data`.
    pub(super) data: PathBuf,
    /// Whether it was made with a manifest. Only a backup has the genesis among its data.
    needs_manifest: bool,
    /// A continuous backup, and the scratch folder that is its `data`.
    continuous: Option<(Objects, Scratch)>,
}

impl Place {
    /// Opens the backup at `path`. A continuous one will be unpacked in a new folder within `scratch`.
    pub(super) fn open(path: &Path, scratch: &Path) -> Result<Self> {
        let has = |name| Ok(is_folder(path)? && is_folder(&path.join(name))?);
        let has = |name| has(name).map_err(at(path));
        if !is_url(path) && (has("chain")? || !has("blocks")? && !has(MANIFESTS)?) {
            return Self::open_copy(path);
        }
        let objects = Objects::open(path)?;
        let unpacked = Scratch::new_in(scratch)
            .map_err(|error| BackupError::Scratch(scratch.into(), error.to_string()))?;
        let data = unpacked.path().into();
        Ok(Self {
            path: path.into(),
            data,
            needs_manifest: true,
            continuous: Some((objects, unpacked)),
        })
    }

    pub(super) fn is_continuous(&self) -> bool {
        self.continuous.is_some()
    }

    fn open_copy(path: &Path) -> Result<Self> {
        let has_chain = |data: &Path| {
            let has = || Ok(is_folder(data)? && is_folder(&data.join("chain"))?);
            has().map_err(at(path))
        };
        let is_home = is_folder(path).map_err(at(path))? && !has_chain(path)?;
        let data = if is_home { path.join("data") } else { path.into() };
        if !has_chain(&data)? {
            return Err(BackupError::NoBackup(path.into()));
        }
        if data.join(UNFINISHED_MARK).try_exists().map_err(at(path))? {
            return Err(HomeError::UnfinishedBackup(data).into());
        }
        let format =
            fs::read_to_string(data.join("FORMAT")).ok().and_then(|it| it.trim().parse().ok());
        match format.filter(|&found| found > DISK_FORMAT) {
            Some(found) => Err(HomeError::Format { path: data, found }.into()),
            None => {
                let needs_manifest = format >= Some(FIRST_WITH_MANIFEST)
                    && data.join(GENESIS).try_exists().map_err(at(path))?;
                Ok(Self { path: path.into(), data, needs_manifest, continuous: None })
            }
        }
    }

    /// Its manifest, unless it is a plain copy or an earlier release made it.
    pub(super) fn manifest(&self) -> Result<Option<Manifest>> {
        if let Some((objects, _)) = &self.continuous {
            let path = self.path.clone();
            // A gap after its state leaves it all the blocks before that gap.
            let has_begun = |it: &Contents| {
                it.checkpoint_height.0 > 0 || it.final_height.0 > 0 && !it.holes.contains(1)
            };
            return match catalog::latest(objects)?.map(|it| (it.manifest, it.is_damaged)) {
                Some((found, _)) if found.contents.as_ref().is_some_and(has_begun) => {
                    Ok(Some(found))
                }
                Some((_, true)) => Err(BackupError::Manifest(path, BadManifest::Damaged)),
                Some(_) => Err(BackupError::NotBegun(path)),
                None if objects.top()?.contains(&"blocks".into()) => {
                    Err(BackupError::Manifest(path, BadManifest::Missing))
                }
                None if objects.top()?.contains(&"chain".into()) => Err(BackupError::Unusable(
                    path,
                    "it is not a continuous backup, so copy it to a folder and name that".into(),
                )),
                None => Err(BackupError::NoBackup(path)),
            };
        }
        let path = self.data.join(Manifest::NAME);
        let bytes = if_found(fs::read(&path)).map_err(at(&path))?;
        let manifest = match bytes {
            None if self.needs_manifest => Err(BadManifest::Missing),
            bytes => bytes.map(|bytes| Manifest::from_json(&bytes)).transpose(),
        };
        manifest.map_err(|why| BackupError::Manifest(self.path.clone(), why))
    }

    /// The genesis that lies in it.
    pub(super) fn genesis(&self, manifest: Option<&Manifest>) -> Result<Genesis> {
        let damaged =
            || BackupError::Damaged { path: self.path.clone(), files: vec![GENESIS.into()] };
        let described = manifest.and_then(|it| it.files.iter().find(|file| file.name == GENESIS));
        if let Some(((objects, _), file)) = self.continuous.as_ref().zip(described) {
            let (json, path) =
                (objects.get_sound(file)?.ok_or_else(damaged)?, self.data.join(GENESIS));
            fs::write(&path, json).map_err(at(&path))?;
            return Ok(read_genesis(&path)?);
        }
        if described.is_some_and(|file| !self.is_sound(file)) {
            return Err(damaged());
        }
        let path = self.path.join(GENESIS);
        if !path.try_exists().map_err(at(&path))? {
            return Err(BackupError::NoGenesis(self.path.clone()));
        }
        Ok(read_genesis(&path)?)
    }

    fn is_sound(&self, file: &FileHash) -> bool {
        hash_file(&self.data, file.name.clone()).is_ok_and(|it| it == *file)
    }

    /// Reads every file, and returns those that are missing, cannot be read, or are not as `manifest`
    /// says. A continuous backup may have grown meanwhile, and `manifest` then follows it.
    pub(super) fn load(
        &self,
        setup: &Setup,
        manifest: Option<&mut Manifest>,
    ) -> Result<Vec<String>> {
        if manifest.as_ref().is_some_and(|it| it.genesis != setup.genesis.hash()) {
            return Err(BackupError::OtherChain(self.path.clone()));
        }
        if let Some((objects, _)) = &self.continuous {
            return Fetch { objects, scratch: &self.data }.run(setup, manifest);
        }
        let files = manifest.iter().flat_map(|it| &it.files);
        Ok(files.filter(|file| !self.is_sound(file)).map(|file| file.name.clone()).collect())
    }

    /// Opens its blocks and states once it is [loaded](Self::load). They must reach as far as
    /// `manifest` says.
    pub(super) fn source(&self, setup: &Setup, manifest: Option<&Manifest>) -> Result<Source> {
        let disk = Arc::new(FsDisk::read_only(self.data.join("chain")));
        let mut source = match Source::open(self.path.display().to_string(), disk, setup) {
            Err(Flaw::Store(StoreError::OtherChain { .. })) => {
                Err(BackupError::OtherChain(self.path.clone()))
            }
            opened => opened.map_err(|flaw| BackupError::Unsound(self.path.clone(), flaw)),
        }?;
        if let Some(contents) = manifest.and_then(|it| it.contents.as_ref()) {
            source.expect(contents.final_height, contents.certificate.as_ref());
            source.excuse_only(&contents.holes);
        }
        Ok(source)
    }
}
