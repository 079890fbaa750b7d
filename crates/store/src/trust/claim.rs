//! What a disk with no vote record says of itself.
//!
//! The claim's file names its own identity, so a copy of the disk cannot make the same claim.

use borsh::BorshDeserialize;
use marrowgate_disk::{Disk, Format, Identity, load_record, save_record_with};
use marrowgate_types::{Address, encode};

use crate::{LogError, StoreError, intact};

const NAME: &str = "trust";
/// The file's name in disk format 3, when only a follower had it.
const EARLIER_NAME: &str = "caught-up";
const FORMAT: Format = Format { magic: *b"MGCU", version: 1 };

#[derive(Debug, Clone, Copy)]
pub(super) enum Claim {
    /// This key was made here, and the home has not joined a chain.
    UnusedKey(Address),
    /// A follower has caught up here, so the disk holds all that it has shown its clients.
    CaughtUp,
}

pub(super) fn save(disk: &dyn Disk, claim: Claim) -> Result<(), StoreError> {
    Ok(save_record_with(disk, NAME, FORMAT, |file| match claim {
        Claim::UnusedKey(key) => encode(&(file, key)),
        Claim::CaughtUp => encode(&file),
    })?)
}

/// The claim, if there is an intact one, and whether it is still in the file that it names.
pub(super) fn load(disk: &dyn Disk) -> Result<Option<(Claim, bool)>, StoreError> {
    let find = |name| disk.find(name).map_err(LogError::io(name));
    if find(EARLIER_NAME)?.is_some() {
        disk.rename(EARLIER_NAME, NAME).map_err(LogError::io(NAME))?;
    }
    let bytes = intact(load_record(disk, NAME, FORMAT).map_err(LogError::from))?.flatten();
    let Some((bytes, file)) = bytes.zip(find(NAME)?) else { return Ok(None) };
    let mut rest = bytes.as_slice();
    let Ok(named) = Identity::deserialize(&mut rest) else { return Ok(None) };
    let claim = match rest {
        [] => Some(Claim::CaughtUp),
        key => borsh::from_slice(key).ok().map(Claim::UnusedKey),
    };
    let is_original = named == file.identity().map_err(LogError::io(NAME))?;
    Ok(claim.map(|claim| (claim, is_original)))
}

pub(super) fn remove(disk: &dyn Disk) -> Result<(), StoreError> {
    Ok(disk.remove(NAME).map_err(LogError::io(NAME))?)
}
