//! Who may read a file or a folder.

use std::fs::{File, Metadata, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

/// A replacement that a crash has left must be writable at the next try.
const OWNER_WRITE: u32 = 0o200;
const GROUP: u32 = 0o070;
const OTHERS: u32 = 0o007;
const OTHERS_WRITE: u32 = 0o002;

/// Closes a file or a folder that every login can read, as the usual umask leaves it. Returns whether it was
/// open. A group keeps its access if it is not the user's own, since someone has then chosen to share with it.
pub fn close_to_others(file: &File) -> io::Result<bool> {
    let found = file.metadata()?;
    let is_shared = found.gid() != rustix::process::getegid().as_raw();
    let barred = if is_shared { OTHERS } else { OTHERS | GROUP };
    let is_open = found.mode() & OTHERS != 0;
    if is_open {
        file.set_permissions(Permissions::from_mode(found.mode() & !barred))?;
    }
    Ok(is_open)
}

/// The same for a folder, but not for one like `/tmp`, in which everyone is meant to write.
pub fn close_folder(folder: &Path) -> io::Result<bool> {
    let folder = File::open(folder)?;
    if folder.metadata()?.mode() & OTHERS_WRITE != 0 { Ok(false) } else { close_to_others(&folder) }
}

/// Gives `new` the owner and the mode of the file that it replaces, so that whoever read that can read it.
/// Only root can give a file away, and some file systems have neither, so this may do nothing.
pub(crate) fn inherit(new: &File, old: &Metadata) {
    if fchown(new, Some(old.uid()), Some(old.gid())).is_ok() {
        _ = new.set_permissions(Permissions::from_mode(old.mode() | OWNER_WRITE));
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn only_a_folder_that_the_umask_left_open_is_closed_and_a_replaced_file_keeps_its_mode() {
        let folder = tempfile::tempdir().unwrap();
        let mode = |path: &Path| fs::metadata(path).unwrap().mode() & 0o7777;
        for (before, after) in [(0o755, 0o700), (0o750, 0o750), (0o1777, 0o1777)] {
            fs::set_permissions(folder.path(), Permissions::from_mode(before)).unwrap();
            assert_eq!(close_folder(folder.path()).unwrap(), before != after);
            assert_eq!(mode(folder.path()), after);
        }
        let file = folder.path().join("settings");
        fs::write(&file, "old").unwrap();
        fs::set_permissions(&file, Permissions::from_mode(0o604)).unwrap();
        crate::replace_file(&file, b"new").unwrap();
        assert_eq!(mode(&file), 0o604);
    }
}
