//! The state that a node is fetching. It is on disk, so that a restart goes on with the same one.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_disk::{Disk, Format, load_record, save_record};
use marrowgate_types::{Certificate, encode};

use crate::Halt;

const NAME: &str = "sync-target";
const FORMAT: Format = Format { magic: *b"MGST", version: 1 };

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Target {
    /// A final certificate, which names the state's root.
    pub(crate) certificate: Arc<Certificate>,
    /// A peer's estimate of the state's size. It is only shown.
    pub(crate) bytes: u64,
}

impl Target {
    /// The target of a sync that was cut short, if its certificate `is_of_use`. Otherwise this
    /// one, which is then saved. Losing the file costs only time.
    pub(crate) fn or_unfinished(
        self,
        disk: &dyn Disk,
        is_of_use: impl Fn(&Certificate) -> bool,
    ) -> Result<Self, Halt> {
        let saved = load_record(disk, NAME, FORMAT).ok().flatten();
        let saved = saved.and_then(|bytes| borsh::from_slice::<Self>(&bytes).ok());
        match saved.filter(|saved| is_of_use(&saved.certificate)) {
            Some(saved) => Ok(saved),
            None => self.save(disk).map(|()| self),
        }
    }

    pub(crate) fn save(&self, disk: &dyn Disk) -> Result<(), Halt> {
        Ok(save_record(disk, NAME, FORMAT, &encode(self))?)
    }
}
