//! Which history a node's blocks belong to.
//!
//! A node that jumps to a later state with no proof that the chain goes on from its own last block
//! may have been on a lost branch. Whatever it has derived from its blocks, such as an index or a
//! cache, is labelled with the [`Branch`], and counts only while that stays the same.

use marrowgate_disk::{Disk, Format, load_record, save_record};
use marrowgate_types::{BlockHash, encode};

use crate::{LogError, StoreError, intact};

const NAME: &str = "branch";
const FORMAT: Format = Format { magic: *b"MGBR", version: 1 };

/// The block to which the node has last jumped with no proof, if it ever has.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Branch(pub Option<BlockHash>);

impl Branch {
    /// The branch that was last saved on `disk`.
    pub fn load(disk: &dyn Disk) -> Result<Self, StoreError> {
        let saved = intact(load_record(disk, NAME, FORMAT).map_err(LogError::from))?;
        // A file that cannot be read still shows that there was a jump.
        let Some(saved) = saved else { return Ok(Self(Some(BlockHash::ZERO))) };
        Ok(Self(saved.map(|bytes| borsh::from_slice(&bytes).unwrap_or(BlockHash::ZERO))))
    }

    /// Saves the branch that begins with a jump to `block`. Call it before the old blocks go, so
    /// that no crash leaves their indexes in use.
    pub fn begin(disk: &dyn Disk, block: BlockHash) -> Result<Self, StoreError> {
        save_record(disk, NAME, FORMAT, &encode(&block))?;
        Ok(Self(Some(block)))
    }
}
