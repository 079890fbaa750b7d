//! Copying a node's data, whether or not the node is running.
//!
//! The node is not told. Its files only grow or are replaced whole, and a file that is open stays
//! readable after it is deleted. So the copy opens a folder's files at a moment when the lists that
//! name them stand still, and then takes its time. Old blocks have too many files to hold open. They
//! are deleted only once another file stands in for them, so they are copied until no new one appears.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind::NotFound, Read};
use std::path::{Path, PathBuf};

use marrowgate_disk::{COPY_MARK, PACED_SYNC_BYTES, create_folder, replace_file, sync_name};

use crate::{Home, raise_open_file_limit};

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
}

/// What a backup holds.
#[derive(Debug, Clone, Copy, Default)]
pub struct Backup {
    /// How many files were copied.
    pub files: u64,
    /// Their size.
    pub bytes: u64,
}

type Result<T> = std::result::Result<T, BackupError>;

fn at(path: &Path) -> impl Fn(io::Error) -> BackupError {
    move |source| BackupError::Io { path: path.into(), source }
}

/// Makes `folder` a copy of the home's `data`, which a node will know for a copy.
pub fn backup(home: &Home, folder: &Path) -> Result<Backup> {
    raise_open_file_limit();
    let data = home.data();
    if !data.join("chain").is_dir() || data.join(UNFINISHED_MARK).exists() {
        return Err(BackupError::NoData(home.path().into()));
    }
    if folder.exists() && !folder.read_dir().is_ok_and(|mut files| files.next().is_none()) {
        return Err(BackupError::Occupied(folder.into()));
    }
    let absolute = std::path::absolute(folder).map_err(at(folder))?;
    let existing = absolute.ancestors().find_map(|path| path.canonicalize().ok());
    if existing.unwrap_or_default().starts_with(data.canonicalize().map_err(at(&data))?) {
        return Err(BackupError::Inside(folder.into()));
    }
    let (unfinished, chain) = (folder.join(UNFINISHED_MARK), folder.join("chain"));
    create_folder(&chain).map_err(at(folder))?;
    for mark in [&unfinished, &chain.join(COPY_MARK)] {
        replace_file(mark, &[]).map_err(at(mark))?;
    }
    let mut copy = Backup::default();
    // The receipt index must not be ahead of the blocks. The index by account is made again.
    for part in ["", "history", "chain"] {
        copy.folder(&data.join(part), &folder.join(part))?;
    }
    fs::remove_file(&unfinished).and_then(|()| sync_name(&unfinished)).map_err(at(&unfinished))?;
    Ok(copy)
}

impl Backup {
    fn folder(&mut self, from: &Path, to: &Path) -> Result<()> {
        if !from.is_dir() {
            return Ok(());
        }
        create_folder(to).map_err(at(to))?;
        if let Some(votes) = open(&from.join(VOTES))? {
            self.file(votes, &to.join(VOTES))?;
        }
        let (held, mut others) = open_recent(from)?;
        let mut seen: BTreeSet<_> = others.iter().cloned().collect();
        for (name, file) in held {
            self.file(file, &to.join(name))?;
        }
        while !others.is_empty() {
            for name in others {
                open(&from.join(&name))?
                    .into_iter()
                    .try_for_each(|it| self.file(it, &to.join(&name)))?;
            }
            others = names(from)?;
            others.retain(|it| !is_listed(it) && !is_of(it, &LOG) && seen.insert(it.clone()));
        }
        sync_name(&to.join(VOTES)).map_err(at(to))
    }

    /// Copies as much as the file holds by now.
    fn file(&mut self, from: File, to: &Path) -> Result<()> {
        let mut copy = || {
            let (mut left, mut copy) = (from.metadata()?.len(), File::create(to)?);
            loop {
                let copied = io::copy(&mut (&from).take(left.min(PACED_SYNC_BYTES)), &mut copy)?;
                copy.sync_all()?;
                (left, self.bytes) = (left - copied, self.bytes + copied);
                if left == 0 || copied == 0 {
                    return Ok(());
                }
            }
        };
        copy().map_err(at(to))?;
        self.files += 1;
        Ok(())
    }
}

fn open(path: &Path) -> Result<Option<File>> {
    match File::open(path) {
        Err(error) if error.kind() == NotFound => Ok(None),
        opened => opened.map(Some).map_err(at(path)),
    }
}

/// The folder's complete files, but for the vote record.
fn names(folder: &Path) -> Result<Vec<String>> {
    let entries = fs::read_dir(folder).and_then(Iterator::collect::<io::Result<Vec<_>>>);
    let files = entries.map_err(at(folder))?.into_iter().filter(|entry| entry.path().is_file());
    let names = files.filter_map(|entry| entry.file_name().into_string().ok());
    let is_partial = |name: &str| [".unfinished", ".partial"].iter().any(|it| name.ends_with(it));
    Ok(names.filter(|name| name != VOTES && !is_partial(name)).collect())
}

fn is_of(name: &str, prefixes: &[&str]) -> bool {
    prefixes.iter().any(|prefix| name.starts_with(prefix))
}

fn is_listed(name: &str) -> bool {
    LISTS.contains(&name) || is_of(name, &LISTED)
}

/// Opens the folder's lists, all that they name and the end of the log, and names the other files.
fn open_recent(folder: &Path) -> Result<(BTreeMap<String, File>, Vec<String>)> {
    let lists = || LISTS.map(|name| fs::read(folder.join(name)).ok());
    for _ in 0..ATTEMPTS {
        let (before, mut others, mut files) = (lists(), names(folder)?, BTreeMap::new());
        others.sort_unstable();
        let log = others.iter().filter(|name| name.starts_with(LOG[0]));
        let last: BTreeSet<_> = log.rev().take(LAST_LOG_FILES).cloned().collect();
        for name in others.extract_if(.., |name| is_listed(name) || last.contains(name)) {
            files.extend(open(&folder.join(&name))?.map(|file| (name, file)));
        }
        if lists() == before {
            return Ok((files, others));
        }
    }
    Err(BackupError::Restless(folder.into()))
}
