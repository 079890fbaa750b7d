//! What the index keeps of every block, so that a listing needs none that has been given up.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{BlockRef, Height, Timestamp};

use super::entries::Statements;
use super::keys::Rows;
use crate::index::Location;
use crate::{BlockReader, IndexError};

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Stamp {
    /// The start of the block's hash.
    pub(super) hash: u64,
    pub(super) time: Timestamp,
}

impl Stamp {
    pub(super) fn new(block: BlockRef, time: Timestamp) -> Self {
        Self { hash: u64::from_be_bytes(block.hash.0.as_chunks().0[0]), time }
    }

    pub(super) fn key(height: Height) -> Vec<u8> {
        Rows::Stamps.key(Location { height, ordinal: 0 })
    }
}

impl Statements {
    /// The rows that were [converted](super::migrate) include no stamps, so their blocks are read.
    pub(super) fn stamp(&self, reader: &BlockReader, height: Height) -> Result<Stamp, IndexError> {
        if let Some(row) = self.payments.get(&Stamp::key(height))? {
            return borsh::from_slice(&row.bytes).map_err(|_| IndexError::Unreadable);
        }
        let (block, time) = reader.reference(height)?.ok_or(IndexError::Fetching(height))?;
        Ok(Stamp::new(block, time))
    }
}
