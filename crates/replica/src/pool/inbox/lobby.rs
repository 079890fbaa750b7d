//! Forwarded transactions that found the pool full, and wait for room in the order of their arrival.
//!
//! Their follower has acknowledged them, and is not told of a refusal. If they were dropped, they
//! would come again only after several blocks, which the pool's room would be wasted on.

use std::collections::VecDeque;
use std::sync::Arc;

use hashbrown::HashSet;
use marrowgate_types::{Transaction, TxId, Units};

/// What finds this much waiting is dropped, and left to its follower's repeats.
const MAX_BYTES: usize = 4 << 20;
/// One part in this many of the pool is left to whoever comes next, so that followers cannot shut
/// this node's clients out.
const FREE_SHARE: u64 = 4;

#[derive(Default)]
pub(super) struct Lobby {
    line: VecDeque<Arc<Transaction>>,
    ids: HashSet<TxId>,
    bytes: usize,
}

impl Lobby {
    pub(super) fn is_empty(&self) -> bool {
        self.line.is_empty()
    }

    pub(super) fn add(&mut self, transaction: &Arc<Transaction>) {
        if self.bytes < MAX_BYTES && self.ids.insert(transaction.id()) {
            self.bytes += transaction.size_bytes();
            self.line.push_back(transaction.clone());
        }
    }

    /// The oldest, if a pool that has `taken` so much of the `most` that it may has room for it.
    pub(super) fn next(&mut self, taken: Units, most: Units) -> Option<Arc<Transaction>> {
        let next = self.line.pop_front_if(|_| taken.0 < most.0 - most.0 / FREE_SHARE)?;
        self.ids.remove(&next.id());
        self.bytes -= next.size_bytes();
        Some(next)
    }

    /// Drops those that have reached a block by another way.
    pub(super) fn remove<'a>(&mut self, confirmed: impl Iterator<Item = &'a Transaction>) {
        if !self.is_empty() && confirmed.filter(|it| self.ids.remove(&it.id())).count() > 0 {
            self.line.retain(|it| self.ids.contains(&it.id()));
            self.bytes = self.line.iter().map(|it| it.size_bytes()).sum();
        }
    }
}
