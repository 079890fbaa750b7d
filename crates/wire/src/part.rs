//! What a leader says of its next block before the slot. It is only a hint.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{BatchHash, BlockHash, Round};

/// The next batches of a block that will have its slot's first millisecond as its time.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Part {
    /// The block's round.
    pub round: Round,
    /// Its parent.
    pub parent: BlockHash,
    /// Its extensions.
    pub extensions: u8,
    /// How many batches the earlier parts have named.
    pub first: u16,
    /// The batches, in order.
    pub batches: Vec<ShortName>,
}

/// The start of a batch's hash. Its author can make another batch with the same, so it proves nothing.
pub type ShortName = [u8; 8];

/// How a part names a batch.
pub fn short_name(batch: BatchHash) -> ShortName {
    *batch.0.first_chunk().expect("a hash is longer")
}
