//! The keys and accounts that a run names, for the block's effort. No fee depends on them.
//!
//! Keys have marks only up to rules 3. Later rules count the chunks that they [visit](super::visits).

use marrowgate_types::{Address, Hash};

/// Stands for one key of one store. Finding two with the same mark takes 2^32 hashes, and would
/// spare the finder one lookup's effort.
pub(crate) type Mark = u64;

#[derive(Default)]
pub(crate) struct Lookups {
    /// All of them.
    pub(crate) count: u64,
    /// Those of accounts.
    pub(crate) accounts: u64,
    /// Those that name a single key, which the block may have read before.
    pub(crate) marks: Vec<Mark>,
    /// For each snapshot that the run has opened, its handle and the mark of its key.
    snapshots: Vec<(u32, Mark)>,
}

impl Lookups {
    pub(crate) fn count_account(&mut self) {
        (self.count, self.accounts) = (self.count + 1, self.accounts + 1);
    }

    /// Forgets those that have been counted as effort.
    pub(crate) fn clear(&mut self) {
        (self.count, self.accounts) = (0, 0);
        self.marks.clear();
    }

    /// Marks a lookup that has been counted, of a key that is `kind` of thing in `store`.
    pub(crate) fn mark(&mut self, contract: Address, store: u32, kind: u8, key: &[u8]) -> Mark {
        let opened = self.snapshots.iter().find(|&&(handle, _)| handle == store);
        let store = opened.map_or(store.into(), |&(_, mark)| mark);
        let hash = Hash::of(&[&contract.0[..], &store.to_le_bytes(), &[kind], key].concat());
        *self.marks.push_mut(Mark::from_le_bytes(hash.0.as_chunks().0[0]))
    }

    pub(crate) fn note_snapshot(&mut self, handle: u32, mark: Mark) {
        self.snapshots.push((handle, mark));
    }
}
