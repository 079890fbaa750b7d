//! The bytes of contracts' storage and of receipts that a part of a block makes. No fee depends on them.
//!
//! A write copies every chunk on the path to its key. A later write to the same chunk replaces that
//! copy, unless something holds on to the version between them. So a chunk counts once, and again
//! after each snapshot that is kept and each call that is frozen. All this follows from the keys and
//! the trees' content, and not from what a node has in memory.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use marrowgate_state::{Reader, compare_keys};
use marrowgate_types::Address;

use crate::world::storage::SmallKey;

/// What a chunk counts beside its content, and an entry too, since it may split a bucket.
pub(super) const OVERHEAD_BYTES: u64 = 256;

/// In the block that is begun, in the one that is finished, and encoded for the log.
pub(super) const RECORD_COPIES: u64 = 3;

/// A key, in the order of its bytes. Every write searches among them, so they compare without a call.
#[derive(Clone, PartialEq, Eq)]
struct Written(SmallKey);

impl Ord for Written {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        compare_keys(&self.0, &other.0)
    }
}

impl PartialOrd for Written {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

#[derive(Clone, Default)]
pub(crate) struct Footprint {
    /// The keys whose paths have been counted. The count bounds their number.
    written: BTreeMap<Address, BTreeSet<Written>>,
    bytes: u64,
    /// What the slice that is running may make, if anything bounds that.
    pub(crate) most_bytes: Option<u64>,
}

impl Footprint {
    pub(crate) fn is_full(&self) -> bool {
        self.most_bytes.is_some_and(|most| self.bytes > most)
    }

    /// Counts a write to the key at which `path` stands, in the storage of `contract`.
    pub(crate) fn count(&mut self, contract: Address, path: &Reader, value_bytes: usize) {
        let (written, key) =
            (self.written.entry(contract).or_default(), Written(SmallKey::from_slice(path.key())));
        let before = written.range(..=&key).next_back();
        let after = written.range((Excluded(&key), Unbounded)).next();
        let copies = path.sizes_apart_from(before.into_iter().chain(after).map(|it| &it.0[..]));
        let sizes = copies.chain([(key.0.len() + value_bytes) as u64]);
        self.bytes += sizes.map(|size| OVERHEAD_BYTES + size).sum::<u64>();
        written.insert(key);
    }

    /// Counts an event, an output or a message, of which a node holds several copies for a while.
    pub(crate) fn count_record(&mut self, bytes: usize) {
        self.bytes += OVERHEAD_BYTES + RECORD_COPIES * bytes as u64;
    }

    /// Notes that something may hold on to any contract's storage as it is now.
    pub(crate) fn hold_versions(&mut self) {
        self.written.clear();
    }

    /// What has been counted since this was last asked.
    pub(crate) fn take_bytes(&mut self) -> u64 {
        std::mem::take(&mut self.bytes)
    }
}
