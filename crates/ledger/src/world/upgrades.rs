//! What the state keeps of an upgradable contract: its board's approvals, and its earlier code.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_state::{Tree, Value};
use marrowgate_types::{Address, Hash, Height, Timestamp, TxId, encode};

use crate::Result;
use crate::world::contracts::Code;
use crate::world::table::decode;

/// A board member's approval of one upgrade. Each member has at most one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Approval {
    /// Who gave it.
    pub member: Address,
    /// The upgrade's digest.
    pub digest: Hash,
    /// The last moment at which the upgrade may begin on it.
    pub until: Timestamp,
}

/// The code that each upgrade replaced, by the upgrade's height and its order in that block. Old
/// receipts are read by the interface of the code that made them.
#[derive(Clone)]
pub(crate) struct Past(pub(crate) Tree);

/// An upgrade that has landed.
#[derive(BorshSerialize, BorshDeserialize)]
struct Landed {
    id: TxId,
    /// Whether it held the lock as its block began, so that no call ran before it there.
    was_long: bool,
    replaced: (Hash, u64),
}

/// The code that a call ran.
pub(crate) enum Ran {
    Present,
    Replaced(Code),
    /// It ended in the block of a short upgrade, and nothing here says on which side.
    Unknown,
}

impl Past {
    pub(crate) fn add(
        &mut self,
        (height, position): (Height, u32),
        (id, was_long): (TxId, bool),
        replaced: &Code,
    ) -> Result<()> {
        let landed = Landed { id, was_long, replaced: (replaced.hash, replaced.bytes) };
        let key = encode(&(height.0.to_be_bytes(), position.to_be_bytes()));
        self.0.insert(&key, Value::new(encode(&landed)).with_blob(&replaced.blob))?;
        Ok(())
    }

    /// What a call ran that ended at `height`, after just those of that block's upgrades that `came_first`.
    pub(crate) fn code_after(
        &self,
        height: Height,
        came_first: impl Fn(TxId) -> bool,
    ) -> Result<Ran> {
        let from = height.0.to_be_bytes();
        for entry in self.0.range(&[], &from) {
            let (key, value) = entry?;
            let Landed { id, replaced: (hash, bytes), .. } = decode(&value.bytes)?;
            if !key.starts_with(&from) || !came_first(id) {
                return Ok(Ran::Replaced(Code { hash, bytes, blob: value.blob(0)? }));
            }
        }
        Ok(Ran::Present)
    }

    /// What the call `id` ran, which ended at `height`. An upgrade runs its own new code.
    pub(crate) fn code_of(&self, id: TxId, height: Height) -> Result<Ran> {
        let (from, mut is_past_it) = (height.0.to_be_bytes(), false);
        let mut is_known = true;
        for entry in self.0.range(&[], &from) {
            let (key, value) = entry?;
            let Landed { id: upgrade, was_long, replaced: (hash, bytes) } = decode(&value.bytes)?;
            if is_past_it || is_known && !key.starts_with(&from) {
                return Ok(Ran::Replaced(Code { hash, bytes, blob: value.blob(0)? }));
            } else if !key.starts_with(&from) {
                break;
            }
            is_past_it = upgrade == id;
            is_known = is_past_it || is_known && was_long;
        }
        Ok(if is_known { Ran::Present } else { Ran::Unknown })
    }
}
