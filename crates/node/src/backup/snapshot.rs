//! Copying a node's data, whether or not the node is running.
//!
//! The node is not told. Its files only grow or are replaced whole, and a file that is open stays
//! readable after it is deleted. So the copy opens a folder's files at a moment when the lists that
//! name them stand still, and then takes its time. Old blocks have too many files to hold open. They
//! are deleted only once another file stands in for them, so they are copied until no new one appears.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use marrowgate_archive::backup::has_given_up;
use marrowgate_disk::{
    COPY_MARK, FsDisk, PACED_SYNC_BYTES, create_folder, if_found, is_folder, replace_file,
    sync_name,
};
use marrowgate_index::{AccountIndex, IndexError, Inspection};
use marrowgate_store::Manifest;
use marrowgate_types::{Genesis, Ranges};

use super::{BackupError, Result, UNFINISHED_MARK, at};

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
/// The folders that are copied. The receipt index must not be ahead of the blocks.
pub(super) const PARTS: [&str; 3] = ["", "history", "chain"];
/// Those of the index by account, none of which may be ahead of a later one. They are copied only if blocks
/// have been given up, since it can otherwise be made again.
pub(super) const INDEX_PARTS: [&str; 4] =
    [INDEX, "accounts/state", "accounts/index", "accounts/lines"];
pub(super) const INDEX: &str = "accounts";

/// Copies `data` into `folder`, which is marked as unfinished and as a copy first.
pub(super) fn copy(data: &Path, folder: &Path) -> Result<()> {
    let chain = folder.join("chain");
    create_folder(&chain).map_err(at(folder))?;
    crate::home::close_to_other_users(folder);
    for mark in [folder.join(UNFINISHED_MARK), chain.join(COPY_MARK)] {
        replace_file(&mark, &[]).map_err(at(&mark))?;
    }
    let own = FsDisk::read_only(data.join("chain"));
    if has_given_up(&own).map_err(BackupError::Incomplete)? {
        copy_index(data, folder)?;
    }
    PARTS.iter().try_for_each(|part| copy_folder(&data.join(part), &folder.join(part)))
}

/// Whether a node's `data`, or a backup, has a saved index by account.
pub(super) fn has_index(data: &Path) -> Result<bool> {
    let list = data.join(INDEX_PARTS[1]).join(LISTS[1]);
    list.try_exists().map_err(at(&list))
}

/// Reads through the index by account that `data` has.
pub(super) fn inspect_index(
    data: &Path,
    genesis: &Genesis,
    given_up: &Ranges,
) -> std::result::Result<Inspection, IndexError> {
    Inspection::of(data.join(INDEX), genesis, given_up)
}

/// What is damaged in the index by account of `data`, if it has one that cannot be made again.
pub(super) fn index_damage(
    data: &Path,
    genesis: &Genesis,
    given_up: &Ranges,
) -> Result<Option<String>> {
    if given_up.is_empty() || !has_index(data)? {
        return Ok(None);
    }
    Ok(match inspect_index(data, genesis, given_up) {
        Ok(found) if found.damaged.is_empty() => None,
        Ok(found) => Some(format!("the entries of blocks {} cannot be read", found.damaged)),
        Err(error) => Some(error.to_string()),
    })
}

/// Puts the index by account of one `data` in the place of another's, which is set aside. It counts as
/// [saved](has_index) there only once it is whole.
pub(super) fn copy_index(from: &Path, to: &Path) -> Result<()> {
    if !has_index(from)? {
        return Ok(());
    }
    let scratch = to.join("accounts.unfinished");
    let remove = |path: &Path| if_found(fs::remove_dir_all(path)).map_err(at(path));
    let own = to.join(INDEX);
    remove(&scratch)?;
    INDEX_PARTS.iter().try_for_each(|part| copy_folder(&from.join(part), &scratch.join(part)))?;
    // An index that has lost its state, or was being moved, may still have the only lines of some blocks.
    let has = |part: &&str| is_folder(&to.join(part)).map_err(at(&own));
    if INDEX_PARTS[1..].iter().map(has).collect::<Result<Vec<_>>>()?.contains(&true) {
        let aside = AccountIndex::set_aside(own.clone()).map_err(io::Error::other);
        let aside = aside.map_err(at(&own))?;
        tracing::warn!(
            "a backup has a better index by account, so this home's is moved to {}",
            aside.display()
        );
    }
    create_folder(&own).map_err(at(&own))?;
    note_restore(to)?;
    for part in INDEX_PARTS[1..].iter().rev() {
        let path = to.join(part);
        let moved = if_found(fs::rename(scratch.join(part), &path));
        moved.and_then(|_| sync_name(&path)).map_err(at(&path))?;
    }
    remove(&scratch).map(drop)
}

/// Tells the index by account in `data` that the chain may go on differently.
pub(super) fn note_restore(data: &Path) -> Result<()> {
    let index = data.join(INDEX);
    AccountIndex::note_restore(index.clone()).map_err(|it| at(&index)(io::Error::other(it)))
}

fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    if !is_folder(from).map_err(at(from))? {
        return Ok(());
    }
    create_folder(to).map_err(at(to))?;
    each_file(from, |name, file| copy_file(file, from, to, name))?;
    sync_name(&to.join(VOTES)).map_err(at(to))
}

/// Has `take` read the files of a folder, in an order that gives a sound copy.
pub(super) fn each_file(from: &Path, mut take: impl FnMut(&str, File) -> Result<()>) -> Result<()> {
    open(&from.join(VOTES))?.map_or(Ok(()), |file| take(VOTES, file))?;
    let (held, mut others) = open_recent(from)?;
    let mut seen: BTreeSet<_> = others.iter().cloned().collect();
    for (name, file) in held {
        take(&name, file)?;
    }
    while !others.is_empty() {
        for name in &others {
            open(&from.join(name))?.map_or(Ok(()), |file| take(name, file))?;
        }
        others = names(from)?;
        others.retain(|it| !is_listed(it) && !is_of(it, &LOG) && seen.insert(it.clone()));
    }
    Ok(())
}

/// Copies as much as the file holds by now.
fn copy_file(file: File, from: &Path, to: &Path, name: &str) -> Result<()> {
    let (from, to) = (from.join(name), to.join(name));
    let copy = || {
        let (mut left, mut copy) = (file.metadata()?.len(), File::create(&to)?);
        loop {
            let copied = io::copy(&mut (&file).take(left.min(PACED_SYNC_BYTES)), &mut copy)?;
            copy.sync_all()?;
            left -= copied;
            if left == 0 || copied == 0 {
                return Ok(());
            }
        }
    };
    copy().map_err(|source| BackupError::Copy { from, to, source })
}

fn open(path: &Path) -> Result<Option<File>> {
    if_found(File::open(path)).map_err(at(path))
}

/// The folder's complete files, but for the vote record and the manifest of a backup that it once was.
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
    names.retain(|name| name != VOTES && name != Manifest::NAME && !is_partial(name));
    Ok(names)
}

fn is_of(name: &str, prefixes: &[&str]) -> bool {
    prefixes.iter().any(|prefix| name.starts_with(prefix))
}

fn is_listed(name: &str) -> bool {
    LISTS.contains(&name) || is_of(name, &LISTED)
}

/// Opens the folder's lists, all that they name and the end of the log, and names the other files.
pub(super) fn open_recent(folder: &Path) -> Result<(BTreeMap<String, File>, Vec<String>)> {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_left_of_an_index_is_set_aside_and_not_deleted() {
        let dir = tempfile::tempdir().unwrap();
        let write = |name: &str| {
            let path = dir.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, name).unwrap();
        };
        write("backup/accounts/state/state-manifest");
        write("backup/accounts/lines/from-1");
        write("home/accounts/lines/from-1");
        copy_index(&dir.path().join("backup"), &dir.path().join("home")).unwrap();
        let read = |name| fs::read_to_string(dir.path().join("home/accounts").join(name)).unwrap();
        assert_eq!(read("lines/from-1"), "backup/accounts/lines/from-1");
        assert_eq!(read("aside/1/lines/from-1"), "home/accounts/lines/from-1");
    }
}
