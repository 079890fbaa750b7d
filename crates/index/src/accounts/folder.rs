//! The index's folder: its three parts, and earlier indexes that have been set aside.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use marrowgate_disk::{Disk, DiskError, FsDisk, Overlay, if_found, replace_file};
use marrowgate_state::{Options, Store};

use crate::IndexError;

const STATE: &str = "state";
const HINTS: &str = "index";
const LINES: &str = "lines";
/// The state says what the others are to hold, so it comes first.
const PARTS: [&str; 3] = [STATE, HINTS, LINES];
const ASIDE: &str = "aside";
/// This empty file is there unless the archive has followed one chain without a break since release 0.4.0.
const NO_OLD_CURSORS: &str = "no-old-cursors";
const CACHE_BYTES: u64 = 64 << 20;

#[derive(Clone)]
pub(super) struct Folder(pub(super) PathBuf);

fn at<T>(path: &Path, result: std::io::Result<T>) -> Result<T, DiskError> {
    result.map_err(DiskError::io(&path.display().to_string()))
}

fn store_on(disk: Arc<dyn Disk>) -> Result<Store, IndexError> {
    Ok(Store::new(disk, Options { cache_bytes: CACHE_BYTES, ..Options::default() })?)
}

impl Folder {
    pub(super) fn disk(&self, part: &str) -> Result<Arc<FsDisk>, DiskError> {
        let path = self.0.join(part);
        at(&path, FsDisk::new(&path).map(Arc::new))
    }

    pub(super) fn store(&self) -> Result<Store, IndexError> {
        store_on(self.disk(STATE)?)
    }

    /// Its store, its hints and its lines, opened so that no file changes.
    pub(super) fn view(&self) -> Result<(Store, [Arc<dyn Disk>; 2]), IndexError> {
        let [state, hints, lines] = PARTS.map(|part| -> Arc<dyn Disk> {
            Arc::new(Overlay::new(Arc::new(FsDisk::read_only(self.0.join(part)))))
        });
        Ok((store_on(state)?, [hints, lines]))
    }

    pub(super) fn hints(&self) -> Result<Arc<FsDisk>, DiskError> {
        self.disk(HINTS)
    }

    pub(super) fn lines(&self) -> Result<Arc<FsDisk>, DiskError> {
        self.disk(LINES)
    }

    /// Call this before a part is opened.
    pub(super) fn note_if_new(&self) -> Result<(), DiskError> {
        if self.has(STATE)? { Ok(()) } else { self.refuse_old_cursors() }
    }

    /// Whether a cursor that names no block can be taken to be of this chain.
    pub(super) fn takes_old_cursors(&self) -> Result<bool, DiskError> {
        Ok(!self.has(NO_OLD_CURSORS)?)
    }

    fn has(&self, name: &str) -> Result<bool, DiskError> {
        at(&self.0, self.0.join(name).try_exists())
    }

    pub(super) fn refuse_old_cursors(&self) -> Result<(), DiskError> {
        at(&self.0, if_found(replace_file(&self.0.join(NO_OLD_CURSORS), &[])).map(drop))
    }

    fn remove(&self, name: &str) -> Result<(), DiskError> {
        let path = self.0.join(name);
        at(&path, if_found(fs::remove_dir_all(&path)).map(drop))
    }

    pub(super) fn delete(&self) -> Result<(), DiskError> {
        PARTS.iter().try_for_each(|part| self.remove(part))?;
        // A folder without this part would pass for that of a new archive.
        self.disk(STATE).map(drop)
    }

    /// Moves the index to a new folder, and names that.
    pub(super) fn set_aside(&self) -> Result<PathBuf, DiskError> {
        let all = self.0.join(ASIDE);
        at(&all, fs::create_dir_all(&all))?;
        let mut own = all.join("1");
        for number in 2u64.. {
            if !at(&own, own.try_exists())? {
                break;
            }
            own = all.join(number.to_string());
        }
        at(&own, fs::create_dir(&own))?;
        for part in PARTS {
            at(&own, if_found(fs::rename(self.0.join(part), own.join(part))))?;
        }
        Ok(own)
    }

    pub(super) fn delete_those_aside(&self) -> Result<(), DiskError> {
        self.remove(ASIDE)
    }
}
