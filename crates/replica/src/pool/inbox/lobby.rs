//! Forwarded transactions that found the pool full, and wait for room in the order of their arrival.
//!
//! Their follower has acknowledged them, and is not told of a refusal. If they were dropped, they
//! would come again only after several blocks, which the pool's room would be wasted on.
//!
//! Those that will not pay, mostly because a block already has them, wait behind all that will.

use std::collections::VecDeque;
use std::sync::Arc;

use hashbrown::HashSet;
use marrowgate_types::{Transaction, TxId, Units};

use crate::LoggedBlock;

/// What finds this much in its line is dropped, and left to its follower's repeats.
const MAX_BYTES: usize = 4 << 20;
/// One part in this many of the pool is left to whoever comes next, so that followers cannot shut
/// this node's clients out.
const FREE_SHARE: u64 = 4;
/// What will not pay comes in only while the pool has less than one part in this many of its most.
const UNPAID_SHARE: u64 = 2;

#[derive(Default)]
pub(super) struct Lobby {
    paying: Line,
    unpaid: Line,
}

/// Whether a pool that has `taken` so much of the `most` that it may takes what waits here and will pay.
pub(super) fn has_room_for_paying(taken: Units, most: Units) -> bool {
    taken.0 < most.0 - most.0 / FREE_SHARE
}

/// The same for what will not pay.
pub(super) fn has_room_for_unpaid(taken: Units, most: Units) -> bool {
    taken.0 < most.0.div_ceil(UNPAID_SHARE)
}

impl Lobby {
    pub(super) fn is_empty(&self) -> bool {
        self.paying.ids.is_empty() && self.unpaid.ids.is_empty()
    }

    /// Whether it waits among those that pay, which a repeat must not overtake.
    pub(super) fn has_paying(&self, id: TxId) -> bool {
        self.paying.ids.contains(&id)
    }

    pub(super) fn add(&mut self, transaction: &Arc<Transaction>, pays: bool) {
        if pays { &mut self.paying } else { &mut self.unpaid }.add(transaction);
    }

    /// The next, if a pool that has `taken` so much of the `most` that it may has room for it.
    pub(super) fn next(&mut self, taken: Units, most: Units) -> Option<Arc<Transaction>> {
        let paying = self.paying.next_if(has_room_for_paying(taken, most));
        paying.or_else(|| self.unpaid.next_if(has_room_for_unpaid(taken, most)))
    }

    /// Drops those that have reached a block by another way.
    pub(super) fn remove(&mut self, block: &LoggedBlock) {
        self.paying.remove(block.transactions());
        self.unpaid.remove(block.transactions());
    }
}

#[derive(Default)]
struct Line {
    order: VecDeque<Arc<Transaction>>,
    ids: HashSet<TxId>,
    bytes: usize,
}

impl Line {
    fn add(&mut self, transaction: &Arc<Transaction>) {
        if self.bytes < MAX_BYTES && self.ids.insert(transaction.id()) {
            self.bytes += transaction.size_bytes();
            self.order.push_back(transaction.clone());
        }
    }

    fn next_if(&mut self, has_room: bool) -> Option<Arc<Transaction>> {
        let next = self.order.pop_front_if(|_| has_room)?;
        self.ids.remove(&next.id());
        self.bytes -= next.size_bytes();
        Some(next)
    }

    fn remove<'a>(&mut self, confirmed: impl Iterator<Item = &'a Transaction>) {
        if !self.ids.is_empty() && confirmed.filter(|it| self.ids.remove(&it.id())).count() > 0 {
            self.order.retain(|it| self.ids.contains(&it.id()));
            self.bytes = self.order.iter().map(|it| it.size_bytes()).sum();
        }
    }
}
