//! The mark that a follower's disk has caught up with the chain, which no copy of the disk keeps.
//!
//! It is a file that names itself. A follower without it may hold less than it has already shown its
//! clients. A producer needs none, since its vote record tells the same.

use marrowgate_disk::{COPY_MARK, Disk, Format, Identity, load_record, save_record_with};
use marrowgate_store::intact;
use marrowgate_types::encode;

use crate::{Halt, LogError, Settings};

const NAME: &str = "caught-up";
const FORMAT: Format = Format { magic: *b"MGCU", version: 1 };

pub(super) fn is_on(disk: &dyn Disk, settings: &Settings) -> Result<bool, Halt> {
    let saved = intact(load_record(disk, NAME, FORMAT).map_err(LogError::from))?.flatten();
    let named = saved.and_then(|bytes| borsh::from_slice::<Identity>(&bytes).ok());
    let (Some(named), Some(file)) = (named, disk.find(NAME).map_err(LogError::io(NAME))?) else {
        return Ok(false);
    };
    let moved = named != file.identity().map_err(LogError::io(NAME))? && settings.recognise_copies;
    Ok(!moved && !is_backup(disk)?)
}

pub(super) fn put_on(disk: &dyn Disk) -> Result<(), Halt> {
    save_record_with(disk, NAME, FORMAT, |identity| encode(&identity))?;
    if is_backup(disk)? {
        disk.remove(COPY_MARK).map_err(LogError::io(COPY_MARK))?;
    }
    Ok(())
}

fn is_backup(disk: &dyn Disk) -> Result<bool, Halt> {
    Ok(disk.find(COPY_MARK).map_err(LogError::io(COPY_MARK))?.is_some())
}
