//! The handovers that a producer has acted on.
//!
//! Its vote record may name an epoch that no block has begun yet. Without this file a power cut could
//! leave every producer with such a record, and none with the handover that explains it. Nor would one whose state
//! is damaged know who its colleagues are.
//!
//! A second file names the last epoch in which the producer went on by its operator's word. A third holds
//! the certificates of final blocks that the node has been shown and lacks, and a fourth an emergency
//! restart that has taken the place of a change on this disk.

use std::sync::Arc;

use borsh::BorshDeserialize;
use marrowgate_disk::{Disk, Format, load_record, save_record};
use marrowgate_types::{Certificate, Handover, encode};

use crate::{LogError, StoreError, intact};

const NAME: &str = "handovers";
const FORMAT: Format = Format { magic: *b"MGHO", version: 1 };
const GOING_BACK: &str = "gone-back";
const GOING_BACK_FORMAT: Format = Format { magic: *b"MGGB", version: 1 };
const OFFERS: &str = "offers";
const OFFERS_FORMAT: Format = Format { magic: *b"MGOF", version: 1 };
const OVERRULING: &str = "overruling";

/// Makes `handovers` durable, in place of any earlier ones.
pub fn save_handovers(disk: &dyn Disk, handovers: &[Arc<Handover>]) -> Result<(), StoreError> {
    Ok(save_record(disk, NAME, FORMAT, &encode(handovers))?)
}

/// The saved handovers. There are none if the file is damaged or cannot be read.
pub fn load_handovers(disk: &dyn Disk) -> Result<Vec<Arc<Handover>>, StoreError> {
    Ok(load(disk, NAME, FORMAT)?.unwrap_or_default())
}

/// Saves that this producer has gone on in `epoch` by its operator's word.
pub fn save_going_back(disk: &dyn Disk, epoch: u64) -> Result<(), StoreError> {
    Ok(save_record(disk, GOING_BACK, GOING_BACK_FORMAT, &encode(&epoch))?)
}

/// The last such epoch, unless the file is damaged or cannot be read.
pub fn load_going_back(disk: &dyn Disk) -> Result<Option<u64>, StoreError> {
    load(disk, GOING_BACK, GOING_BACK_FORMAT)
}

/// Makes `offers` durable, in place of any earlier ones.
pub fn save_offers(disk: &dyn Disk, offers: &[Arc<Certificate>]) -> Result<(), StoreError> {
    Ok(save_record(disk, OFFERS, OFFERS_FORMAT, &encode(offers))?)
}

/// The saved offers. There are none if the file is damaged or cannot be read.
pub fn load_offers(disk: &dyn Disk) -> Result<Vec<Arc<Certificate>>, StoreError> {
    Ok(load(disk, OFFERS, OFFERS_FORMAT)?.unwrap_or_default())
}

/// Saves a verified `restart` that has taken the place of a change which this disk holds.
pub fn save_overruling(disk: &dyn Disk, restart: &Handover) -> Result<(), StoreError> {
    Ok(save_record(disk, OVERRULING, FORMAT, &encode(restart))?)
}

/// That restart, unless the file is damaged or cannot be read.
pub fn load_overruling(disk: &dyn Disk) -> Result<Option<Arc<Handover>>, StoreError> {
    load(disk, OVERRULING, FORMAT)
}

fn load<T: BorshDeserialize>(
    disk: &dyn Disk,
    name: &str,
    format: Format,
) -> Result<Option<T>, StoreError> {
    let bytes = intact(load_record(disk, name, format).map_err(LogError::from))?.flatten();
    Ok(bytes.and_then(|bytes| borsh::from_slice(&bytes).ok()))
}
