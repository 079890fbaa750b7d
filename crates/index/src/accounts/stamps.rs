//! What the index keeps of every block, so that a listing needs none that has been given up.
//!
//! Only a block that was gone before the index could stamp it has no stamp. The last one always has.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_state::{Tree, Value};
use marrowgate_types::{BlockHash, Height, Timestamp, encode};

use super::entries::Statements;
use super::keys::{Rows, decoded};
use crate::IndexError;
use crate::index::Location;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Stamp {
    /// The start of the block's hash, unless only its time is known.
    pub(super) hash: Option<u64>,
    pub(super) time: Timestamp,
}

pub(super) fn short(hash: BlockHash) -> u64 {
    u64::from_be_bytes(hash.0.as_chunks().0[0])
}

fn key(height: Height) -> Vec<u8> {
    Rows::Stamps.key(Location { height, ordinal: 0 })
}

pub(super) fn row(
    height: Height,
    hash: Option<BlockHash>,
    time: Timestamp,
) -> (Vec<u8>, Option<Value>) {
    (key(height), Some(Value::new(encode(&Stamp { hash: hash.map(short), time }))))
}

/// The start of the hash of the block that was indexed at `height`, if that is known.
pub(super) fn hash_at(payments: &Tree, height: Height) -> Result<Option<u64>, IndexError> {
    let stamp = payments.get(&key(height))?.map(|row| decoded::<Stamp>(&row)).transpose()?;
    Ok(stamp.and_then(|it| it.hash))
}

impl Statements {
    /// The stamp of the first block from `height` on that has one.
    pub(super) fn stamp_from(&self, height: Height) -> Result<Stamp, IndexError> {
        let row = self.payments.range(&Rows::Stamps.prefix(), &key(height)).next();
        decoded(&row.ok_or(IndexError::Unreadable)??.1)
    }
}
