//! Another contract's storage as it was at one moment.

use super::{Key, KeyBytes, OWN_STORE};
use crate::{host, require};

/// Kept snapshots have a key space of their own, so any prefix would do.
const KEPT_PREFIX: u8 = b's';

/// Storage that no longer changes. Read it with [`Map::at`](super::Map::at) or
/// [`Value::at`](super::Value::at). Reading does not lock the other contract.
#[derive(Debug, Clone, Copy)]
pub struct Snapshot {
    pub(super) store: u32,
}

impl Snapshot {
    /// This contract's own storage, for code that reads both it and snapshots. Unlike them it shows
    /// the call's writes, and cannot be kept.
    pub const OWN: Self = Self { store: OWN_STORE };

    /// The contract at this index in the deployment's list of reads, as it was when the call began.
    pub const fn named(index: u8) -> Self {
        Self { store: index as u32 + 1 }
    }

    /// This contract's own storage as it was when the call began. A migration reads the old code's
    /// collections there, as a `ForeignMap` or a `ForeignValue`. It counts among the 16 that a call may open.
    pub fn at_start() -> Self {
        Self { store: host::snapshot_start() }
    }

    /// Has a board member's call begin anew once others have ended: for a named contract, a long call of its
    /// board, and for [`Self::OWN`], the calls that this one has passed. It works only in a first run, and needs rules 7.
    pub fn give_way(self) {
        host::give_way(self.store);
    }

    /// Keeps the snapshot for later calls, at a cost that does not depend on its size.
    pub fn keep(self, key: &impl Key) {
        host::snapshot_keep(self.store, KeyBytes::of(KEPT_PREFIX, key).as_slice());
    }

    /// The snapshot kept under this key. A call may open 16.
    pub fn kept(key: &impl Key) -> Option<Self> {
        host::snapshot_open(KeyBytes::of(KEPT_PREFIX, key).as_slice()).map(|store| Self { store })
    }

    /// Frees the snapshot kept under this key, if there is one. If this call has opened it, it can
    /// still read it.
    pub fn forget(key: &impl Key) {
        host::snapshot_remove(KeyBytes::of(KEPT_PREFIX, key).as_slice());
    }

    /// A foreign collection's prefix is unchecked, so here it could be another collection's.
    pub(super) fn foreign_store(self) -> u32 {
        require!(self.store != OWN_STORE, "a foreign collection is not in this contract's storage");
        self.store
    }
}
