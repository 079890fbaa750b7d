//! Changes to the real file system that are durable when they return.
//!
//! A name is durable only once its folder is synced, so every change of names ends with that.

use std::{
    collections::BTreeSet,
    fs,
    io::ErrorKind::{InvalidInput, ReadOnlyFilesystem, Unsupported},
    io::{self, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{SystemTime, UNIX_EPOCH},
};

use crate::Identity;

/// Ends the name of a replacement that is still being written.
pub(crate) const UNFINISHED: &str = ".unfinished";
/// Even a clean file's sync may flush the disk's cache. For more files than this, it is quicker to
/// sync their whole file system, with whatever others have written to it.
#[cfg(target_os = "linux")]
const MOST_SINGLE_SYNCS: usize = 1_000;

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

/// Sets a file's contents, so that a crash or a reader meets either the old ones or the new. It keeps its
/// owner and its mode.
pub fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    replace_file_with(path, |new| {
        if_found(fs::metadata(path))?.iter().for_each(|old| crate::access::inherit(new, old));
        Ok(bytes)
    })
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

/// Where this user's programs keep their state, if the user has such a place.
pub fn user_state_folder() -> Option<PathBuf> {
    let named = std::env::var_os("XDG_STATE_HOME").filter(|it| !it.is_empty()).map(PathBuf::from);
    named.or_else(|| Some(std::env::home_dir()?.join(".local/state")))
}

/// The identity of the file or folder at `path`.
pub fn identity_of(path: &Path) -> io::Result<Identity> {
    identity(&fs::File::open(path)?)
}

pub(crate) fn identity(file: &fs::File) -> io::Result<Identity> {
    let metadata = file.metadata()?;
    let born = birth(&metadata).and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok(Identity { inode: metadata.ino(), born_ns: born.unwrap_or_default().as_nanos() })
}

/// Makes durable all that is in `folder`, down to `depth` levels of folders, whoever wrote it.
pub fn sync_tree(folder: &Path, depth: u32) -> io::Result<()> {
    let Some(entries) = if_ours(fs::read_dir(folder))? else { return Ok(()) };
    let entries: Vec<fs::DirEntry> = entries.collect::<io::Result<_>>()?;
    #[cfg(target_os = "linux")]
    if entries.len() > MOST_SINGLE_SYNCS {
        return Ok(rustix::fs::syncfs(fs::File::open(folder)?)?);
    }
    for path in entries.iter().map(fs::DirEntry::path) {
        match if_ours(fs::metadata(&path))? {
            Some(found) if found.is_dir() && depth > 0 => sync_tree(&path, depth - 1)?,
            Some(found) if found.is_file() => sync_one(&path)?,
            _ => {}
        }
    }
    sync_one(folder)
}

/// Makes a file or folder durable, and every name on the way to it, through links too.
pub fn sync_path(path: &Path) -> io::Result<()> {
    let (given, real) = (std::path::absolute(path)?, if_ours(path.canonicalize())?);
    let all: BTreeSet<&Path> = real.iter().chain([&given]).flat_map(|it| it.ancestors()).collect();
    all.into_iter().rev().try_for_each(sync_one)
}

fn sync_one(path: &Path) -> io::Result<()> {
    let Some(file) = if_ours(fs::File::open(path))? else { return Ok(()) };
    match file.sync_all() {
        // A file system that has no sync, such as a read-only image, has nothing to lose.
        Err(error) if matches!(error.kind(), InvalidInput | ReadOnlyFilesystem) => Ok(()),
        synced => synced.inspect_err(|_| forget_cached_pages(&file)),
    }
}

/// `None` for what is absent or another user's, as `lost+found` is. A node relies on neither.
fn if_ours<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(None),
        other => if_found(other),
    }
}

/// Linux marks the pages of a failed sync clean and keeps them. The next process would read
/// them, sync without error, and rely on bytes that the disk never took.
pub(crate) fn forget_cached_pages(_file: &fs::File) {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(_file, 0, None, rustix::fs::Advice::DontNeed);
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
    match fs::File::open(folder)?.sync_all() {
        // A network share or a FUSE mount may have no sync for folders. Its server keeps the names.
        Err(error) if matches!(error.kind(), InvalidInput | Unsupported) => Ok(()),
        synced => synced,
    }
}
