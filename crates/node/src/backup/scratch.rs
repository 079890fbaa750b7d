//! The folder in which a continuous backup is unpacked.
//!
//! A command that is killed leaves its folder behind. So each holds a lock on its own, from before it writes
//! there, and removes those of others that have files and no lock.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use tempfile::TempDir;

const PREFIX: &str = "unpacked-backup-";

/// It is removed when it is dropped.
pub(super) struct Scratch {
    folder: TempDir,
    _lock: File,
}

impl Scratch {
    pub(super) fn new_in(parent: &Path) -> io::Result<Self> {
        for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
            let is_folder = entry.file_type().is_ok_and(|it| it.is_dir());
            if is_folder
                && entry.file_name().to_string_lossy().starts_with(PREFIX)
                && let Err(error) = remove_if_abandoned(&entry.path())
            {
                tracing::debug!(%error, "cannot remove {}", entry.path().display());
            }
        }
        let folder = TempDir::with_prefix_in(PREFIX, parent)?;
        let lock = File::open(folder.path())?;
        // Where a folder cannot be locked, nobody can take it for abandoned either.
        if let Err(error) = lock.lock() {
            tracing::debug!(%error, "cannot lock {}", folder.path().display());
        }
        Ok(Self { folder, _lock: lock })
    }

    pub(super) fn path(&self) -> &Path {
        self.folder.path()
    }
}

fn remove_if_abandoned(folder: &Path) -> io::Result<()> {
    let lock = File::open(folder)?;
    let is_abandoned = lock.try_lock().is_ok() && fs::read_dir(folder)?.next().is_some();
    if is_abandoned { fs::remove_dir_all(folder) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_folder_of_a_command_that_has_died_is_removed() {
        let parent = tempfile::tempdir().unwrap();
        let live = Scratch::new_in(parent.path()).unwrap();
        let [dead, other] = ["unpacked-backup-dead", "other"].map(|it| parent.path().join(it));
        let folders = [live.path(), &dead, &other];
        folders.iter().for_each(|it| fs::create_dir_all(it.join("chain")).unwrap());
        Scratch::new_in(parent.path()).unwrap();
        assert_eq!(folders.map(|it| it.try_exists().unwrap()), [true, false, true]);
    }
}
