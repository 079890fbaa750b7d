//! Copying a node's data, whether or not the node is running.
//!
//! The node is not told. Its files only grow or are replaced whole, and a file that is open stays
//! readable after it is deleted. So the copy opens a folder's files at a moment when the lists that
//! name them stand still, and then takes its time. Old blocks have too many files to hold open. They
//! are deleted only once another file stands in for them, so they are copied until no new one appears.
//!
//! Most nodes keep only a piece of old blocks, or none. Pieces of different ages restore nothing, so the
//! copy is then completed with blocks that a running node fetches.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use marrowgate_disk::{
    COPY_MARK, Disk, FsDisk, PACED_SYNC_BYTES, create_folder, if_found, is_folder, is_vacant,
    replace_file, sync_name,
};
use marrowgate_replica::{Config, Fetch, Incomplete, complete_copy};
use marrowgate_types::Height;

use crate::{Home, HomeError, raise_open_file_limit};

/// Exists in a copy until it is complete.
pub(crate) const UNFINISHED_MARK: &str = "BACKUP-UNFINISHED";
/// The files that say which of the others are needed.
const LISTS: [&str; 3] = ["checkpoints", "state-manifest", "catalog"];
/// A copy's vote record must name no block that the copy lacks.
const VOTES: &str = "votes";
/// The files that those name, and the inbox.
const LISTED: [&str; 3] = ["state-", "run-", "inbox-"];
/// The log and its index. The last files of the log are held open, as a checkpoint needs them.
const LOG: [&str; 2] = ["blocks-", "index-"];
const LAST_LOG_FILES: usize = 256;
const ATTEMPTS: usize = 1_000;
/// The folders that are copied. The receipt index must not be ahead of the blocks, and the index by account
/// is made again.
const PARTS: [&str; 3] = ["", "history", "chain"];

/// Why no backup was made.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BackupError {
    #[error(
        "{0} has no data, or only an unfinished backup: give the home of a node that has joined a chain"
    )]
    NoData(PathBuf),
    #[error("{0} is not an empty folder: name a new one, so that no earlier backup is lost")]
    Occupied(PathBuf),
    #[error("{0} lies inside the data that is to be copied: name a folder outside it")]
    Inside(PathBuf),
    #[error("the files in {0} change faster than they can be opened: try again")]
    Restless(PathBuf),
    #[error("cannot use {path}, so the backup is incomplete")]
    Io { path: PathBuf, source: io::Error },
    #[error("cannot copy {from} to {to}, so the backup is incomplete")]
    Copy { from: PathBuf, to: PathBuf, source: io::Error },
    #[error(
        "{0}, so the backup is incomplete. Make another while the node and all producers run, name a running \
         producer with --api, or back up another node. With --partial it holds only what is on this disk"
    )]
    Incomplete(Incomplete),
    #[error(transparent)]
    Home(#[from] HomeError),
}

/// What a backup holds.
#[derive(Debug, Clone, Copy, Default)]
pub struct Backup {
    /// How many files were copied.
    pub files: u64,
    /// Their size.
    pub bytes: u64,
    /// It holds every block from this one on, unless it is partial.
    pub first_height: Option<Height>,
    /// The last of those.
    pub final_height: Option<Height>,
}

type Result<T> = std::result::Result<T, BackupError>;

fn at(path: &Path) -> impl Fn(io::Error) -> BackupError {
    move |source| BackupError::Io { path: path.into(), source }
}

/// Makes `folder` a copy of the home's `data`, which a node will know for a copy. A full one is given
/// the final block that it must reach, and a way to fetch older ones. Otherwise it is partial: it has
/// only the blocks and pieces that the home has.
pub fn backup(home: &Home, folder: &Path, full: Option<(Height, Fetch<'_>)>) -> Result<Backup> {
    raise_open_file_limit();
    let data = home.data();
    if !is_folder(&data.join("chain")).map_err(at(&data))?
        || data.join(UNFINISHED_MARK).try_exists().map_err(at(&data))?
    {
        return Err(BackupError::NoData(home.path().into()));
    }
    if !is_vacant(folder).map_err(at(folder))? {
        return Err(BackupError::Occupied(folder.into()));
    }
    let absolute = std::path::absolute(folder).map_err(at(folder))?;
    let existing = absolute.ancestors().find_map(|path| if_found(path.canonicalize()).transpose());
    let existing = existing.transpose().map_err(at(folder))?;
    if existing.unwrap_or_default().starts_with(data.canonicalize().map_err(at(&data))?) {
        return Err(BackupError::Inside(folder.into()));
    }
    let unfinished = folder.join(UNFINISHED_MARK);
    let copy = match full {
        Some((due, fetch)) => copy_in_full(home, folder, due, fetch)?,
        None => copy_files(&data, folder)?,
    };
    fs::remove_file(&unfinished).and_then(|()| sync_name(&unfinished)).map_err(at(&unfinished))?;
    Ok(copy)
}

fn copy_files(data: &Path, folder: &Path) -> Result<Backup> {
    let chain = folder.join("chain");
    create_folder(&chain).map_err(at(folder))?;
    for mark in [folder.join(UNFINISHED_MARK), chain.join(COPY_MARK)] {
        replace_file(&mark, &[]).map_err(at(&mark))?;
    }
    let mut copy = Backup::default();
    PARTS.iter().try_for_each(|part| copy.folder(&data.join(part), &folder.join(part)))?;
    Ok(copy)
}

fn copy_in_full(home: &Home, folder: &Path, due: Height, fetch: Fetch<'_>) -> Result<Backup> {
    let (mut copy, chain) = (copy_files(&home.data(), folder)?, folder.join("chain"));
    // The copy is read as by a follower, so whoever makes it needs no access to the key.
    let config = Config::new(Arc::new(home.genesis()?), marrowgate_keyfile::generate(), [0; 32]);
    let disk: Arc<dyn Disk> = Arc::new(FsDisk::new(&chain).map_err(at(&chain))?);
    let is_upgraded = home.is_marked_upgraded()?;
    let mut held =
        complete_copy(&disk, &config.genesis, &config.archive_options(), is_upgraded, due, fetch);
    if let Err(Incomplete::TooEarly { height, ends }) = held {
        tracing::info!(
            "block {height} is skipped or damaged, so the backup waits for block {ends}"
        );
        let unfetched = |cause| BackupError::Incomplete(Incomplete::Unfetched { height, cause });
        fetch(ends).map_err(unfetched)?;
        for part in PARTS[1..].iter().map(|part| folder.join(part)) {
            if_found(fs::remove_dir_all(&part)).map_err(at(&part))?;
        }
        copy = copy_files(&home.data(), folder)?;
        held = complete_copy(
            &disk,
            &config.genesis,
            &config.archive_options(),
            is_upgraded,
            due,
            fetch,
        );
    }
    let (first, last) = held.map_err(BackupError::Incomplete)?.into_inner();
    Ok(Backup { first_height: Some(first), final_height: Some(last), ..copy })
}

impl Backup {
    fn folder(&mut self, from: &Path, to: &Path) -> Result<()> {
        if !is_folder(from).map_err(at(from))? {
            return Ok(());
        }
        create_folder(to).map_err(at(to))?;
        if let Some(votes) = open(&from.join(VOTES))? {
            self.file(votes, from, to, VOTES)?;
        }
        let (held, mut others) = open_recent(from)?;
        let mut seen: BTreeSet<_> = others.iter().cloned().collect();
        for (name, file) in held {
            self.file(file, from, to, &name)?;
        }
        while !others.is_empty() {
            for name in others {
                open(&from.join(&name))?
                    .into_iter()
                    .try_for_each(|it| self.file(it, from, to, &name))?;
            }
            others = names(from)?;
            others.retain(|it| !is_listed(it) && !is_of(it, &LOG) && seen.insert(it.clone()));
        }
        sync_name(&to.join(VOTES)).map_err(at(to))
    }

    /// Copies as much as the file holds by now.
    fn file(&mut self, file: File, from: &Path, to: &Path, name: &str) -> Result<()> {
        let (from, to) = (from.join(name), to.join(name));
        let mut copy = || {
            let (mut left, mut copy) = (file.metadata()?.len(), File::create(&to)?);
            loop {
                let copied = io::copy(&mut (&file).take(left.min(PACED_SYNC_BYTES)), &mut copy)?;
                copy.sync_all()?;
                (left, self.bytes) = (left - copied, self.bytes + copied);
                if left == 0 || copied == 0 {
                    return Ok(());
                }
            }
        };
        copy().map_err(|source| BackupError::Copy { from, to, source })?;
        self.files += 1;
        Ok(())
    }
}

fn open(path: &Path) -> Result<Option<File>> {
    if_found(File::open(path)).map_err(at(path))
}

/// The folder's complete files, but for the vote record.
fn names(folder: &Path) -> Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(folder).map_err(at(folder))? {
        let entry = entry.map_err(at(folder))?;
        let path = entry.path();
        let is_file = match fs::metadata(&path) {
            Ok(found) => found.is_file(),
            // The node has deleted it since. A link that leads nowhere is still there.
            Err(_) if matches!(if_found(path.symlink_metadata()), Ok(None)) => false,
            Err(error) => return Err(at(&path)(error)),
        };
        // A node's own files have names in ASCII.
        names.extend(entry.file_name().into_string().ok().filter(|_| is_file));
    }
    let is_partial = |name: &str| [".unfinished", ".partial"].iter().any(|it| name.ends_with(it));
    names.retain(|name| name != VOTES && !is_partial(name));
    Ok(names)
}

fn is_of(name: &str, prefixes: &[&str]) -> bool {
    prefixes.iter().any(|prefix| name.starts_with(prefix))
}

fn is_listed(name: &str) -> bool {
    LISTS.contains(&name) || is_of(name, &LISTED)
}

/// Opens the folder's lists, all that they name and the end of the log, and names the other files.
fn open_recent(folder: &Path) -> Result<(BTreeMap<String, File>, Vec<String>)> {
    let read = |path: PathBuf| if_found(fs::read(&path)).map_err(at(&path));
    let lists = || LISTS.iter().map(|name| read(folder.join(name))).collect::<Result<Vec<_>>>();
    for _ in 0..ATTEMPTS {
        let (before, mut others, mut files) = (lists()?, names(folder)?, BTreeMap::new());
        others.sort_unstable();
        let log = others.iter().filter(|name| name.starts_with(LOG[0]));
        let last: BTreeSet<_> = log.rev().take(LAST_LOG_FILES).cloned().collect();
        for name in others.extract_if(.., |name| is_listed(name) || last.contains(name)) {
            files.extend(open(&folder.join(&name))?.map(|file| (name, file)));
        }
        if lists()? == before {
            return Ok((files, others));
        }
    }
    Err(BackupError::Restless(folder.into()))
}
