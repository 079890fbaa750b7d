//! The rule that a follower leaves an upstream which keeps it waiting.
//!
//! It waits for two things: what it has asked for, and a block with the oldest transaction that it
//! has acknowledged. Each has its own clock, or an upstream could keep one back for ever by
//! supplying the other. Spares are no help here: transactions take only the one way up, and there
//! are fewer places for spares than followers would like.

use marrowgate_types::Height;

use super::Replica;
use crate::limits::blocks_in;
use crate::segments::Location;

/// This is longer than any request's time-out, so a new upstream is asked before it is judged.
const STARVED_MS: u64 = 10_000;
/// Transactions wait in blocks, because a chain that stands still is not the upstream's fault.
const LEAST_STARVED_BLOCKS: u64 = 12;

#[derive(Default)]
pub(super) struct Starvation {
    replies: Wait<Headway>,
    transactions: Wait<Location>,
}

/// What grows while a node catches up. Fetched blocks do not count, since an upstream could supply
/// new ones for ever and still keep back a batch of the first.
#[derive(PartialEq)]
struct Headway {
    confirmed: Height,
    batches: u64,
    state_bytes: u64,
}

/// Where a node stands while it waits, and since when.
struct Wait<T>(Option<(T, u64)>);

impl<T> Default for Wait<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T: PartialEq> Wait<T> {
    /// Since when it has stood `at` the same point, if it waits at all.
    fn since(&mut self, at: Option<T>, now: u64) -> Option<u64> {
        self.0.take_if(|(before, _)| Some(&*before) != at.as_ref());
        Some(self.0.get_or_insert((at?, now)).1)
    }
}

impl Replica {
    pub(super) fn is_starved(&mut self) -> bool {
        let confirmed = self.tree.chain.confirmed().block.height;
        let asking = self.sync.is_some() || self.fetch_failures() > 0;
        let headway = (asking && self.peers.upstream().is_some()).then(|| Headway {
            confirmed,
            batches: self.counters.fetched_batches,
            state_bytes: self.sync.as_ref().map_or(0, |sync| sync.fetched_bytes),
        });
        let oldest = self.mempool.oldest().filter(|_| self.readiness.ready);
        let Starvation { replies, transactions } = &mut self.follower.starvation;
        let (asked_ms, sent_at) =
            (replies.since(headway, self.uptime_ms), transactions.since(oldest, confirmed.0));
        let blocks = blocks_in(&self.params, STARVED_MS, LEAST_STARVED_BLOCKS);
        asked_ms.is_some_and(|since_ms| self.reached(since_ms + STARVED_MS))
            || sent_at.is_some_and(|height| confirmed.0 >= height + blocks)
    }
}
