//! Changes to the real file system that are durable when they return.
//!
//! A name is durable only once its folder is synced, so every change of names ends with that.

use std::{
    fs,
    io::{self, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{SystemTime, UNIX_EPOCH},
};

use crate::Identity;

/// Ends the name of a replacement that is still being written.
pub(crate) const UNFINISHED: &str = ".unfinished";

/// `None` for a file that is absent. Any other error says nothing about that, and stays one.
pub fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

/// Whether `path` leads to a folder.
pub fn is_folder(path: &Path) -> io::Result<bool> {
    Ok(if_found(fs::metadata(path))?.is_some_and(|found| found.is_dir()))
}

/// Whether `path` is absent or an empty folder.
pub fn is_vacant(path: &Path) -> io::Result<bool> {
    match fs::read_dir(path) {
        Ok(mut entries) => Ok(entries.next().transpose()?.is_none()),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(true),
        Err(error) if error.kind() == io::ErrorKind::NotADirectory => Ok(false),
        Err(error) => Err(error),
    }
}

/// Creates a folder and its parents, where they are missing.
pub fn create_folder(folder: &Path) -> io::Result<()> {
    let folder = std::path::absolute(folder)?;
    let mut missing = 0;
    for path in folder.ancestors() {
        if path.try_exists()? {
            break;
        }
        missing += 1;
    }
    fs::create_dir_all(&folder)?;
    folder.ancestors().take(missing + 1).try_for_each(sync_folder)
}

/// Sets a file's contents, so that a crash or a reader meets either the old ones or the new.
pub fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    replace_file_with(path, |_| Ok(bytes))
}

pub(crate) fn replace_file_with<B: AsRef<[u8]>>(
    path: &Path,
    contents: impl FnOnce(&fs::File) -> io::Result<B>,
) -> io::Result<()> {
    let unfinished = unfinished(path);
    let mut file = fs::File::create(&unfinished)?;
    let written = contents(&file).and_then(|bytes| file.write_all(bytes.as_ref()));
    // On a full disk, what did fit must not keep the last of the room.
    written.and_then(|()| file.sync_all()).inspect_err(|_| _ = fs::remove_file(&unfinished))?;
    fs::rename(unfinished, path)?;
    sync_name(path)
}

/// When a file was created, unless its file system does not say.
pub(crate) fn birth(metadata: &fs::Metadata) -> Option<SystemTime> {
    metadata.created().ok().filter(|&time| time > UNIX_EPOCH)
}

pub(crate) fn identity(file: &fs::File) -> io::Result<Identity> {
    let metadata = file.metadata()?;
    let born = birth(&metadata).and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok(Identity { inode: metadata.ino(), born_ns: born.unwrap_or_default().as_nanos() })
}

/// Makes it durable that `path` was created, renamed to or removed.
pub fn sync_name(path: &Path) -> io::Result<()> {
    sync_folder(&std::path::absolute(path)?.with_file_name("."))
}

pub(crate) fn unfinished(path: &Path) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(UNFINISHED);
    name.into()
}

fn sync_folder(folder: &Path) -> io::Result<()> {
    fs::File::open(folder)?.sync_all()
}
