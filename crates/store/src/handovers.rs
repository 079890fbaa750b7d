//! The last handovers that a producer has acted on.
//!
//! Its vote record may name an epoch that no block has begun yet. Without this file a power cut could
//! leave every producer with such a record, and none with the handover that explains it.

use std::sync::Arc;

use marrowgate_disk::{Disk, Format, load_record, save_record};
use marrowgate_types::{Handover, encode};

use crate::{LogError, StoreError, intact};

const NAME: &str = "handovers";
const FORMAT: Format = Format { magic: *b"MGHO", version: 1 };

/// Makes `handovers` durable, in place of any earlier ones.
pub fn save_handovers(disk: &dyn Disk, handovers: &[Arc<Handover>]) -> Result<(), StoreError> {
    Ok(save_record(disk, NAME, FORMAT, &encode(handovers))?)
}

/// The saved handovers. There are none if the file is damaged or cannot be read.
pub fn load_handovers(disk: &dyn Disk) -> Result<Vec<Arc<Handover>>, StoreError> {
    let bytes = intact(load_record(disk, NAME, FORMAT).map_err(LogError::from))?.flatten();
    Ok(bytes.and_then(|bytes| borsh::from_slice(&bytes).ok()).unwrap_or_default())
}
