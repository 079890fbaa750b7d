//! The format of a home's data, and the move from an earlier one.
//!
//! Under format 1 a node kept every block unless told otherwise, and such a node must go on doing
//! so. Any one sign of that past is enough, since each can be lost.

use std::fs;
use std::io::{self, ErrorKind::InvalidData, ErrorKind::StorageFull};
use std::path::{Path, PathBuf};

use marrowgate_disk::{Disk, FsDisk, create_folder, if_found, is_of_format_1};
use marrowgate_types::Seats;

use super::{DISK_FORMAT, Home, HomeError, at, exists, save};
use crate::backup::UNFINISHED_MARK;

/// Lies in `data`, and so in its backups, and beside it, where it outlasts the disk of `data`.
const UPGRADED_MARK: &str = "FROM-FORMAT-1";
/// What the settings file of format 1 says of `keep_blocks`, and no later one does.
const OLD_REMARK: &str = "By default all are kept, since they cannot be";
const LOG_PREFIX: &str = "blocks-";
/// A file of the log of format 1. It goes only once all of its segments are sealed.
const OLD_FILE_BYTES: u64 = 64 << 20;
const MIB: u64 = 1 << 20;

/// What a node keeps of a log of format 1.
#[derive(Debug, Clone, Copy)]
struct Keeping {
    log_bytes: u64,
    /// How much of it stays in the window.
    window_bytes: u64,
    index_bytes: u64,
    keeps_wholes: bool,
    keeps_pieces: bool,
    is_archive: bool,
}

impl Keeping {
    /// The free room that the move needs. Wholes take about 70% of the log's size, and pieces at
    /// most 30%. Where the log shrinks, its files make room for each other one at a time.
    fn needed_bytes(self) -> u64 {
        let kept = self.log_bytes.min(self.window_bytes);
        let beside_log = self.log_bytes.min(kept + OLD_FILE_BYTES);
        let percent = 70 * u64::from(self.keeps_wholes) + 30 * u64::from(self.keeps_pieces);
        let indexed = if self.is_archive { self.log_bytes } else { kept };
        let new_index = u128::from(self.index_bytes) * u128::from(indexed);
        let new_index = new_index.checked_div(self.log_bytes.into()).unwrap_or(0) as u64;
        (beside_log / 100 * percent + new_index).saturating_sub(self.index_bytes)
    }
}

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
        // One flipped bit makes a 3 of a 1, but format 1 did not mark a start.
        let is_judged = exists(&mark)? || found > Some(1) && self.has_started()?;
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
            save(&path, &format!("{DISK_FORMAT}\n"))?;
        }
        Ok(())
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

    /// Refuses a move that would fill the disk, while the release that wrote the data still runs on it.
    fn require_room(&self) -> Result<(), HomeError> {
        let folder = self.chain_data();
        let log_bytes = bytes_in(&folder, LOG_PREFIX)?;
        if log_bytes == 0 || !exists(&self.genesis_file())? {
            return Ok(());
        }
        let (genesis, chain) = (self.genesis()?, self.settings()?.chain);
        let is_producer = Seats::new(&genesis).latest().id_of(self.key()?.address()).is_some();
        let is_archive = chain.archive.unwrap_or(chain.keep_blocks.is_none());
        let has_pieces = marrowgate_replica::has_pieces(Seats::new(&genesis).latest());
        let keeping = Keeping {
            log_bytes,
            window_bytes: if chain.keep_blocks.is_some() { 0 } else { chain.window_bytes },
            index_bytes: bytes_in(&self.history_data(), "")?,
            keeps_wholes: is_archive || is_producer && !has_pieces,
            keeps_pieces: is_producer && has_pieces,
            is_archive,
        };
        let free = FsDisk::new(&folder).map_err(at(&folder))?.free_bytes();
        let lacking = free.map_or(0, |free| keeping.needed_bytes().saturating_sub(free));
        if lacking == 0 {
            return Ok(());
        }
        let why = format!(
            "the upgrade needs {} MiB more of free room, or a lower `chain.keep_blocks`. Nothing \
             has been changed, so the release that wrote this data still runs on it",
            lacking.div_ceil(MIB)
        );
        Err(at(&self.data())(io::Error::new(StorageFull, why)))
    }
}

/// The size of the files in `folder` whose names begin with `prefix`.
fn bytes_in(folder: &Path, prefix: &str) -> Result<u64, HomeError> {
    let add = || {
        let mut bytes = 0;
        for entry in if_found(fs::read_dir(folder))?.into_iter().flatten() {
            let entry = entry?;
            if entry.file_name().as_encoded_bytes().starts_with(prefix.as_bytes()) {
                bytes += entry.metadata()?.len();
            }
        }
        Ok(bytes)
    };
    add().map_err(at(folder))
}

#[cfg(test)]
mod tests {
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

        fs::write(home.settings_file(), "[chain]\nkeep_blocks = 10").unwrap();
        assert!(home.is_upgraded().unwrap());
    }
}
