//! The key spaces of a contract's storage, and how deep a key may lie before it counts as far.

/// A key in a large set. One of ordinary length lies in the set itself, so comparing it fetches nothing.
pub(crate) type SmallKey = smallvec::SmallVec<[u8; 64]>;

/// The chunks that one lookup takes among ten million ordinary keys. Any more are *far*.
const NEAR_LOADS: u64 = 6;

pub(crate) fn far(loads: u64) -> u64 {
    loads.saturating_sub(NEAR_LOADS)
}

/// A contract's storage has two key spaces.
#[derive(Clone, Copy)]
pub(crate) enum Space {
    Data,
    Snapshots,
}

impl Space {
    pub(crate) fn key(self, key: &[u8]) -> Vec<u8> {
        [&[self as u8], key].concat()
    }
}
