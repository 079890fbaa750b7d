//! The format of a home's data, and the move from an earlier one.
//!
//! The new number is saved before any file of the new format, so no earlier release opens a home
//! that it would misread. No file is converted here: each part reads its earlier layouts as they
//! are. A power cut therefore leaves a home that either opens under the old number or has the new.
//!
//! Under format 1 a node kept every block unless told otherwise, and such a node must go on doing
//! so. Any one sign of that past is enough, since each can be lost.

use std::fs;
use std::io::ErrorKind::InvalidData;
use std::path::PathBuf;

use marrowgate_disk::{Disk, FsDisk, create_folder, if_found, is_of_format_1};

use super::room::LOG_PREFIX;
use super::{DISK_FORMAT, Home, HomeError, at, exists, save};
use crate::backup::UNFINISHED_MARK;

/// Lies in `data`, and so in its backups, and beside it, where it outlasts the disk of `data`.
const UPGRADED_MARK: &str = "FROM-FORMAT-1";
/// What the settings file of format 1 says of `keep_blocks`, and no later one does.
const OLD_REMARK: &str = "By default all are kept, since they cannot be";

impl Home {
    fn upgraded_marks(&self) -> [PathBuf; 2] {
        [self.data().join(UPGRADED_MARK), self.0.join(UPGRADED_MARK)]
    }

    /// Whether the home began in format 1.
    pub(crate) fn is_upgraded(&self) -> Result<bool, HomeError> {
        self.prepare_data()?;
        let ([inner, outer], settings) = (self.upgraded_marks(), self.settings_file());
        let text = if_found(fs::read_to_string(&settings)).map_err(at(&settings))?;
        let (has_inner, has_outer) = (exists(&inner)?, exists(&outer)?);
        // Only `data` need be writable.
        if has_inner
            && !has_outer
            && let Err(error) = save(&outer, "")
        {
            tracing::debug!(%error, "cannot mark the home as upgraded");
        }
        Ok(has_inner || has_outer || text.is_some_and(|text| text.contains(OLD_REMARK)))
    }

    /// Makes `data` if it is absent, refuses a later format, and closes an earlier one to the
    /// release that wrote it. The files of earlier formats are read as they are.
    pub(super) fn prepare_data(&self) -> Result<(), HomeError> {
        let (data, path) = (self.data(), self.data().join("FORMAT"));
        if exists(&data.join(UNFINISHED_MARK))? {
            return Err(HomeError::UnfinishedBackup(data));
        }
        // Each file of records names its own version too, so a lost number is just written again.
        let found = match if_found(fs::read_to_string(&path)) {
            Err(error) if error.kind() == InvalidData => None,
            text => text.map_err(at(&path))?.and_then(|text| text.trim().parse().ok()),
        };
        if let Some(found) = found.filter(|&found| found > DISK_FORMAT) {
            return Err(HomeError::Format { path: data, found });
        }
        let [mark, _] = self.upgraded_marks();
        // One flipped bit makes a 3 of a 1, but format 1 did not mark a start. It cannot make a 4.
        let is_later = found == Some(4) || found > Some(1) && self.has_started()?;
        let is_judged = is_later || exists(&mark)?;
        if found == Some(1) || !is_judged && self.has_log_of_format_1()? {
            self.require_room()?;
            // The receipt index is made again in any case. On a full disk, its room is what
            // lets the first segments be sealed, and so the first blocks be deleted.
            let index = self.history_data();
            if_found(fs::remove_dir_all(&index)).map_err(at(&index))?;
            save(&mark, "")?;
        }
        if found != Some(DISK_FORMAT) {
            create_folder(&self.chain_data()).map_err(at(&data))?;
            self.save_format(DISK_FORMAT)?;
        }
        Ok(())
    }

    /// The format that the data names, if that is one of an earlier release.
    pub(crate) fn earlier_format(&self) -> Option<u32> {
        let text = fs::read_to_string(self.data().join("FORMAT")).ok()?;
        text.trim().parse().ok().filter(|&found| found < DISK_FORMAT)
    }

    pub(crate) fn save_format(&self, format: u32) -> Result<(), HomeError> {
        save(&self.data().join("FORMAT"), &format!("{format}\n"))
    }

    fn has_log_of_format_1(&self) -> Result<bool, HomeError> {
        let folder = self.chain_data();
        let look = || {
            let disk = FsDisk::new(&folder)?;
            for name in disk.list()?.iter().filter(|name| name.starts_with(LOG_PREFIX)) {
                if is_of_format_1(&*disk.open(name)?)? {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        look().map_err(at(&folder))
    }
}

#[cfg(test)]
mod tests {
    use std::io::ErrorKind::StorageFull;
    use std::path::Path;

    use super::*;

    const OLD_HOME: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../cli/tests/data/format-1/node0");
    const LOG: &str = "data/chain/blocks-000000000000";

    /// A home with only these files of one that format 1 wrote.
    fn home_with(names: &[&str]) -> (tempfile::TempDir, Home) {
        let folder = tempfile::tempdir().unwrap();
        let home = Home::new(folder.path());
        fs::create_dir_all(home.chain_data()).unwrap();
        for name in names {
            fs::copy(Path::new(OLD_HOME).join(name), home.0.join(name)).unwrap();
        }
        (folder, home)
    }

    #[test]
    fn each_sign_of_format_1_is_enough_and_outlasts_the_loss_of_the_data() {
        assert!(!home_with(&[]).1.is_upgraded().unwrap());
        for sign in ["data/FORMAT", "settings.toml", LOG] {
            let (_folder, home) = home_with(&[sign]);
            assert!(home.is_upgraded().unwrap(), "{sign}");
            fs::remove_dir_all(home.data()).unwrap();
            assert!(home.is_upgraded().unwrap(), "{sign}");
        }
        for flipped in ["0\n", "3\n", "!\n"] {
            let (_folder, home) = home_with(&[LOG]);
            fs::write(home.data().join("FORMAT"), flipped).unwrap();
            assert!(home.is_upgraded().unwrap(), "{flipped}");
        }
    }

    #[test]
    fn every_earlier_format_takes_the_new_number_and_keeps_its_files() {
        for earlier in 1..DISK_FORMAT {
            let (_folder, home) = home_with(&[LOG]);
            let (format, log) = (home.data().join("FORMAT"), fs::read(home.0.join(LOG)).unwrap());
            fs::write(&format, format!("{earlier}\n")).unwrap();
            home.prepare_data().unwrap();
            assert_eq!(fs::read_to_string(format).unwrap(), "4\n");
            assert_eq!(fs::read(home.0.join(LOG)).unwrap(), log);
        }
    }

    #[test]
    fn an_upgrade_frees_the_old_receipt_index_before_it_writes_anything() {
        let (_folder, home) = home_with(&["data/FORMAT"]);
        let [mark, _] = home.upgraded_marks();
        fs::create_dir_all(home.history_data()).unwrap();
        fs::write(home.history_data().join("run-0000000000"), "old").unwrap();
        // A folder in the way fails the first write, as a full disk would.
        fs::create_dir(&mark).unwrap();
        assert!(home.is_upgraded().is_err() && !exists(&home.history_data()).unwrap());
        fs::remove_dir(mark).unwrap();
        assert!(home.is_upgraded().unwrap());
    }

    #[test]
    fn an_upgrade_that_the_disk_has_no_room_for_changes_nothing() {
        let (_folder, home) = home_with(&["data/FORMAT", "genesis.json", "key.json"]);
        fs::write(home.settings_file(), format!("[chain]\nwindow_bytes = {}", i64::MAX)).unwrap();
        fs::create_dir_all(home.history_data()).unwrap();
        // Files that are one hole take no room, and claim more than the disk has.
        let free = FsDisk::new(home.data()).unwrap().free_bytes().unwrap();
        for number in 0..8 {
            let log = home.chain_data().join(format!("{LOG_PREFIX}{number}"));
            fs::File::create(log).unwrap().set_len(free / 2).unwrap();
        }
        let error = home.is_upgraded().unwrap_err();
        assert!(matches!(error, HomeError::Io { source, .. } if source.kind() == StorageFull));
        assert_eq!(fs::read_to_string(home.data().join("FORMAT")).unwrap(), "1\n");
        assert!(exists(&home.history_data()).unwrap());

        for number in 0..8 {
            fs::remove_file(home.chain_data().join(format!("{LOG_PREFIX}{number}"))).unwrap();
        }
        assert!(home.is_upgraded().unwrap());
    }
}
