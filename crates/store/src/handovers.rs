//! The handovers that a producer has acted on.
//!
//! Its vote record may name an epoch that no block has begun yet. Without this file a power cut could
//! leave every producer with such a record, and none with the handover that explains it. Nor would one whose state
//! is damaged know who its colleagues are.
//!
//! A second file lists the rival timelines that the node has met, for its next restart card.

use std::sync::Arc;

use borsh::BorshDeserialize;
use marrowgate_disk::{Disk, Format, load_record, save_record};
use marrowgate_types::{Handover, TimelineTag, encode};

use crate::{LogError, StoreError, intact};

const NAME: &str = "handovers";
const FORMAT: Format = Format { magic: *b"MGHO", version: 1 };
/// Releases 0.4.0 and 0.5.0 left this file on a producer that went on from an old disk.
const GONE_BACK: &str = "gone-back";
const MET: &str = "other-timelines";

/// Makes `handovers` durable, in place of any earlier ones.
pub fn save_handovers(disk: &dyn Disk, handovers: &[Arc<Handover>]) -> Result<(), StoreError> {
    Ok(save_record(disk, NAME, FORMAT, &encode(handovers))?)
}

/// The saved handovers. There are none if the file is damaged or cannot be read.
pub fn load_handovers(disk: &dyn Disk) -> Result<Vec<Arc<Handover>>, StoreError> {
    Ok(load(disk, NAME, FORMAT)?.unwrap_or_default())
}

/// Whether an earlier release has discarded blocks here, without beginning a new timeline.
pub fn has_gone_back(disk: &dyn Disk) -> Result<bool, StoreError> {
    Ok(disk.list().map_err(LogError::io(GONE_BACK))?.iter().any(|name| name == GONE_BACK))
}

/// Saves the rival timelines that this node has `met`.
pub fn save_met(disk: &dyn Disk, met: &[TimelineTag]) -> Result<(), StoreError> {
    Ok(save_record(disk, MET, FORMAT, &encode(met))?)
}

/// Those timelines, unless the file is damaged or cannot be read.
pub fn load_met(disk: &dyn Disk) -> Result<Vec<TimelineTag>, StoreError> {
    Ok(load(disk, MET, FORMAT)?.unwrap_or_default())
}

fn load<T: BorshDeserialize>(
    disk: &dyn Disk,
    name: &str,
    format: Format,
) -> Result<Option<T>, StoreError> {
    let bytes = intact(load_record(disk, name, format).map_err(LogError::from))?.flatten();
    Ok(bytes.and_then(|bytes| borsh::from_slice(&bytes).ok()))
}
