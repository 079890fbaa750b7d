//! Sending admitted transactions on: a producer seals them into batches, and a follower forwards
//! them up the tree.
//!
//! Sealing early makes no transaction faster, since a block waits for its slot. It only spreads the
//! others' signature checks over the slot. So a light producer seals at gaps that halve as the slot
//! nears, and a busy one at every step of the grid. The last seal leaves just enough time for the
//! batch to reach the leader.

use std::collections::VecDeque;

use marrowgate_types::{Batch, BatchKind, Params, Timestamp, Transaction, Units};

use super::{Around, Mempool};
use crate::inbox::Pending;
use crate::limits::{batch_interval_ms, batch_weight, blocks_in, fill_message};
use crate::pace::forwarded_bytes_per_s;
use crate::{Allowance, HeldBatch, JobKind, Message, Peer};

/// How long before the slot the last batch is sealed: one trip between distant sites, and its checks.
const LEAD_MS: u64 = 70;
/// This many transactions are worth a batch at any step of the grid.
const BUSY_TRANSACTIONS: usize = 64;
/// A producer whose oldest transaction has waited this many slots for a batch takes no more.
const CONGESTED_SLOTS: u64 = 2;
/// A follower forwards at most one message of each kind in this time.
const FORWARD_GAP_MS: u64 = 5;

#[derive(Default)]
pub(super) struct Outbox {
    /// By kind.
    backlogs: [Backlog; BatchKind::ALL.len()],
    /// The step of the grid at which to seal next.
    seal_at: Option<Timestamp>,
    forward_at_ms: u64,
    forwarded: Allowance,
}

#[derive(Default)]
struct Backlog {
    /// Each with the uptime at which it came.
    queued: VecDeque<(u64, Pending)>,
    weight: Units,
}

impl Backlog {
    /// The transactions at the front that make one batch.
    fn take(&mut self, limit: Units) -> Vec<Transaction> {
        let (mut taken, mut weight) = (Vec::new(), Units::ZERO);
        while let Some((_, next)) =
            self.queued.pop_front_if(|(_, next)| taken.is_empty() || weight + next.weight <= limit)
        {
            weight += next.weight;
            taken.push(Transaction::clone(&next.transaction));
        }
        self.weight -= weight;
        taken
    }
}

impl Outbox {
    pub(super) fn extend(&mut self, transactions: Vec<Pending>, uptime_ms: u64) {
        for pending in transactions {
            let backlog = &mut self.backlogs[pending.kind as usize];
            backlog.weight += pending.weight;
            backlog.queued.push_back((uptime_ms, pending));
        }
    }

    fn is_empty(&self) -> bool {
        self.len() == 0
    }

    fn len(&self) -> usize {
        self.backlogs.iter().map(|backlog| backlog.queued.len()).sum()
    }
}

/// The first time after `now` at which a batch is sealed.
fn next_seal(params: &Params, now: Timestamp, busy: bool) -> Timestamp {
    let (lead, interval) = (LEAD_MS.min(params.block_time_ms / 4), batch_interval_ms(params));
    let last = params.next_slot_start(now.after_ms(lead)).0 - lead;
    let steps = (last - now.0 - 1) / interval;
    let steps = if busy { steps } else { (1 << (steps + 1).ilog2()) - 1 };
    Timestamp(last - steps * interval)
}

impl Mempool {
    /// Drops from the outbox what the blocks that this node has caught up on already hold.
    pub(crate) fn sift_outbox(&mut self, around: &mut Around<'_>) {
        if self.outbox.is_empty() {
            return;
        }
        let (backlogs, pool) = (std::mem::take(&mut self.outbox.backlogs), self.pool());
        let sift = move || {
            let all =
                backlogs.into_iter().flat_map(|backlog| backlog.queued).map(|(_, pending)| pending);
            Ok(all.filter(|pending| pool.contains(pending.transaction.id())).collect())
        };
        around.run(JobKind::Settle, sift, |mempool, around, left| {
            mempool.outbox.extend(left, around.io.uptime_ms)
        });
    }

    /// Whether the outbox holds more than what has only just come. A busy relay's is seldom empty.
    pub(crate) fn is_backed_up(&self, around: &Around<'_>) -> bool {
        let mut oldest = self.outbox.backlogs.iter().filter_map(|backlog| backlog.queued.front());
        oldest.any(|(at, _)| at + batch_interval_ms(around.io.params) < around.io.uptime_ms)
    }

    pub(crate) fn is_congested(&self, around: &Around<'_>) -> bool {
        let oldest = self.outbox.backlogs[BatchKind::Ordinary as usize].queued.front();
        let patience_ms = CONGESTED_SLOTS * around.io.params.block_time_ms.max(500);
        around.io.me.producer().is_some()
            && oldest.is_some_and(|(at, _)| at + patience_ms < around.io.uptime_ms)
    }

    pub(super) fn send_transactions(&mut self, around: &mut Around<'_>) {
        if self.outbox.is_empty() || !around.ready {
            self.outbox.seal_at = None;
        } else if around.io.me.producer().is_some() {
            let due = self.outbox.seal_at.is_some_and(|at| at <= around.io.now);
            self.seal_batches(around, due);
            let next =
                next_seal(around.io.params, around.io.now, self.outbox.len() >= BUSY_TRANSACTIONS);
            self.outbox.seal_at = Some(next).filter(|_| !self.outbox.is_empty());
            around.io.reached(around.io.uptime_ms + next.ms_since(around.io.now));
        } else {
            self.forward(around);
        }
    }

    /// Seals every full batch that may be sent, and with `all` the rest too.
    pub(crate) fn seal_batches(&mut self, around: &mut Around<'_>, all: bool) {
        let Some(author) = around.io.me.producer().filter(|_| around.ready) else { return };
        let limit = batch_weight(around.io.params);
        for kind in BatchKind::ALL {
            while let backlog = &mut self.outbox.backlogs[kind as usize]
                && (backlog.weight >= limit || all && !backlog.queued.is_empty())
                && around.batches.may_send(kind)
            {
                let batch = HeldBatch::new(Batch::new(author, kind, backlog.take(limit)));
                around.io.send(around.peers.producers(), &Message::Batches(vec![batch.clone()]));
                around.hold(batch);
            }
        }
    }

    fn forward(&mut self, around: &mut Around<'_>) {
        let Some(upstream) = around.upstream else { return };
        if around.io.reached(self.outbox.forward_at_ms) {
            for kind in BatchKind::ALL {
                let transactions =
                    self.outbox.backlogs[kind as usize].take(batch_weight(around.io.params));
                if !transactions.is_empty() {
                    let bytes = transactions.iter().map(|it| it.size_bytes() as u64).sum();
                    let per_s = forwarded_bytes_per_s(around.io.params);
                    self.outbox.forwarded.spend(around.io.uptime_ms, bytes, per_s);
                    around.io.send(vec![upstream], &Message::Transactions(transactions));
                }
            }
            self.outbox.forward_at_ms =
                self.outbox.forwarded.due_ms().max(around.io.uptime_ms + FORWARD_GAP_MS);
            around.io.reached(self.outbox.forward_at_ms);
        }
    }

    /// Sends a producer that has just been linked the oldest batches that it may have missed.
    pub(crate) fn offer_batches(around: &mut Around<'_>, peer: Peer) {
        let batches = fill_message(around.batches.own(0), HeldBatch::size_bytes);
        if !batches.is_empty() {
            around.io.send(vec![peer], &Message::Batches(batches));
        }
    }

    /// Sends again the oldest own batches that several blocks have passed over.
    pub(crate) fn resend_batches(around: &mut Around<'_>) {
        let overdue = around.batches.own(blocks_in(around.io.params, 2_000, 8));
        let batches = fill_message(overdue, HeldBatch::size_bytes);
        if !batches.is_empty() && around.ready {
            batches.iter().for_each(|batch| around.batches.resent(batch.hash()));
            around.io.send(around.peers.producers(), &Message::Batches(batches));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seals_in_a_slot(params: &Params, busy: bool) -> Vec<u64> {
        let next = |&now: &Timestamp| Some(next_seal(params, now, busy));
        let times = std::iter::successors(next(&Timestamp(0)), next).map(|time| time.0);
        times.take_while(|&time| time < params.block_time_ms).collect()
    }

    #[test]
    fn a_light_producer_seals_at_halving_gaps_and_a_busy_one_at_every_step() {
        let params = Params::default();
        assert_eq!(seals_in_a_slot(&params, false), [430, 1_230, 1_630, 1_830, 1_930]);
        let every_step: Vec<_> = (30..2_000).step_by(100).collect();
        assert_eq!(seals_in_a_slot(&params, true), every_step);
    }

    #[test]
    fn every_slot_has_a_seal_shortly_before_it() {
        for block_time_ms in [20, 21, 99, 250, 333, 60_000] {
            let params = Params { block_time_ms, ..Params::default() };
            let last = *seals_in_a_slot(&params, false).last().unwrap();
            assert_eq!(block_time_ms - last, LEAD_MS.min(block_time_ms / 4));
        }
    }
}
