//! The folder in which a continuous backup is unpacked.
//!
//! A command that is killed leaves its folder behind. So each holds a lock on its own, then marks it, and
//! removes those of others that have the mark and no lock. The mark names the folder, so that one which
//! an operator has copied or renamed is kept.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tempfile::{Builder, TempDir};

const PREFIX: &str = "unpacked-backup-";
const MARK: &str = ".marrowgate-scratch";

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
        let private = Permissions::from_mode(0o700);
        let folder = Builder::new().prefix(PREFIX).permissions(private).tempdir_in(parent)?;
        let lock = File::open(folder.path())?;
        // Where a folder cannot be locked, nobody can take it for abandoned either.
        if let Err(error) = lock.lock() {
            tracing::debug!(%error, "cannot lock {}", folder.path().display());
        }
        fs::write(folder.path().join(MARK), name_of(folder.path()))?;
        Ok(Self { folder, _lock: lock })
    }

    pub(super) fn path(&self) -> &Path {
        self.folder.path()
    }
}

fn name_of(folder: &Path) -> &[u8] {
    folder.file_name().unwrap_or_default().as_bytes()
}

fn remove_if_abandoned(folder: &Path) -> io::Result<()> {
    let lock = File::open(folder)?;
    let is_abandoned = fs::read(folder.join(MARK))? == name_of(folder) && lock.try_lock().is_ok();
    if is_abandoned { fs::remove_dir_all(folder) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_folder_of_a_command_that_has_died_is_removed() {
        let parent = tempfile::tempdir().unwrap();
        let live = Scratch::new_in(parent.path()).unwrap();
        let dead = Scratch::new_in(parent.path()).unwrap().folder.keep();
        let [copy, other] = ["copy", "may"].map(|it| parent.path().join(format!("{PREFIX}{it}")));
        let folders = [live.path(), &dead, &copy, &other];
        folders.iter().for_each(|it| fs::create_dir_all(it.join("chain")).unwrap());
        fs::copy(dead.join(MARK), copy.join(MARK)).unwrap();
        Scratch::new_in(parent.path()).unwrap();
        assert_eq!(folders.map(|it| it.try_exists().unwrap()), [true, false, true, true]);
    }
}
