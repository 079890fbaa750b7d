//! What a key may do to its account's keys under rules 4.
//!
//! An objection ends every change that waits, and freezes nothing.

use marrowgate_types::{Address, KeyChange, Timestamp};

use crate::BadKeyChange;
use crate::world::keyrings::Keyring;

pub(crate) fn change(
    ring: &mut Keyring,
    signer: Address,
    change: &KeyChange,
    now: Timestamp,
) -> Result<(), BadKeyChange> {
    match *change {
        KeyChange::Claim { key, .. } | KeyChange::Add { key } => ring.add(key)?,
        KeyChange::Drop { key } if !ring.can_drop(key)? => {}
        KeyChange::Drop { key } if key == signer => ring.remove(key),
        KeyChange::Drop { key } => {
            if !ring.waiting.iter().any(|it| it.dropped_by.is_some() && it.key == key) {
                ring.begin(Some(signer), key, now);
            }
        }
        KeyChange::Object => {
            ring.has_objected |= ring.waiting.drain(..).any(|it| it.dropped_by.is_none());
        }
        KeyChange::WithdrawObjection => ring.has_objected = false,
        // A block of these rules ignores them.
        KeyChange::Keep { .. } | KeyChange::EndDispute => {}
    }
    Ok(())
}
