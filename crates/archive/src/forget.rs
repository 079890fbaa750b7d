//! The segments that a node's operator has given up with `history forget`.
//!
//! Nothing is deleted. The node only stops waiting for them and counting them as lacking, and a
//! backup may have holes there. A running node reads the file again while it lacks anything. A segment
//! that comes back is taken off the list, so that nobody excuses a second loss of it.

use marrowgate_disk::{Disk, Format, load_record, save_record};
use marrowgate_store::{LogError, intact};
use marrowgate_types::{Ranges, encode};

const NAME: &str = "forgotten";
const FORMAT: Format = Format { magic: *b"MGFO", version: 1 };

/// The forgotten segments. If the file is damaged there are none, and the operator is asked again.
pub(crate) fn load(disk: &dyn Disk) -> Result<Ranges, LogError> {
    let saved = intact(load_record(disk, NAME, FORMAT).map_err(LogError::from))?.flatten();
    Ok(saved.and_then(|bytes| borsh::from_slice(&bytes).ok()).unwrap_or_default())
}

/// Adds `segments` to the forgotten ones.
pub(crate) fn add(disk: &dyn Disk, segments: &Ranges) -> Result<(), LogError> {
    change(disk, |before| before.with(segments))
}

/// Replaces the forgotten segments with what `edit` makes of them.
pub(crate) fn change(disk: &dyn Disk, edit: impl FnOnce(Ranges) -> Ranges) -> Result<(), LogError> {
    let before = load(disk)?;
    let after = edit(before.clone());
    if after == before {
        return Ok(());
    }
    Ok(save_record(disk, NAME, FORMAT, &encode(&after))?)
}
