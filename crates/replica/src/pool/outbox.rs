//! Sending admitted transactions on: a producer seals them into batches, and a follower forwards
//! them up the tree. Both send only what their window has room for, and the rest waits here.
//!
//! Sealing early makes no transaction faster, since a block waits for its slot. It only spreads the
//! others' signature checks over the slot. So a light producer seals at gaps that halve as the slot
//! nears, and a busy one at every step of the grid, or every third if each batch is many messages. The last seal leaves just enough time for the
//! batch to reach the leader.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use marrowgate_types::{Batch, BatchHash, BatchKind, Params, Slots, Timestamp, Transaction, Units};

use super::Around;
use super::overload::{Backlog, Measures};
use super::queue::Queue;
use super::receipts::stands_for;
use super::spreader::{MANY_PRODUCERS, SMALL_BYTES, Spreader};
use super::window::{Name, Window};
use crate::chain::batches::{Batches, waiting_batch_bytes};
use crate::io::Io;
use crate::limits::{FORWARD_BYTES, batch_interval_ms, batch_weight, fill, window_ms};
use crate::pool::inbox::{BULKY_BYTES, Class, Pending};
use crate::{Allowance, HeldBatch, LoggedBlock, Message, Peer, Pool, WaitStage};
use marrowgate_wire::forwarded_bytes_per_s;

/// How long before the slot the last batch is sealed: one trip between distant sites, and its checks.
const LEAD_MS: u64 = 70;
/// This much, which is 64 transfers, is worth a batch at any step of the grid.
const BUSY_BYTES: usize = 11_000;
/// The same if it goes as pieces, which are a message between every pair of producers.
const BUSY_PIECES_BYTES: usize = 48_000;
/// Their grid is no finer than this, however short the slot.
const PIECES_GAP_MS: u64 = 100;
/// Among many producers, a busy author of whole batches lets so many steps pass between seals.
/// Each of them gets a message from every author.
const STEPS_AMONG_MANY: u64 = 3;
/// However many copies it takes, a batch may be this large. In a window that has shrunk it may be less,
/// but is still too large to go unacknowledged.
const LEAST_BATCH_BYTES: usize = 16 << 10;
/// A queue that is held up may hold this much, since a window is small until it has been used.
const LEAST_QUEUE_BYTES: usize = 192 << 10;
/// Voters who get batches this part of a slot late still vote in time. Waiting for them costs the
/// senders less than leaving those batches out, which costs a whole slot.
const HARMLESS_PARTS: u64 = 3;
/// A follower forwards at most once in this time.
const FORWARD_GAP_MS: u64 = 5;
/// Its upstream is behind once a receipt has taken a slot, and at least this long.
const LEAST_BEHIND_MS: u64 = 500;
/// It waits for the receipts of only so many of its latest messages.
const MAX_UNCHECKED: usize = 1_024;

#[derive(Default)]
pub(super) struct Outbox {
    pool: Pool,
    /// By class.
    queues: [Queue; Class::ALL.len()],
    pub(super) window: Window,
    pub(super) spreader: Spreader,
    /// The step of the grid at which to seal next.
    seal_at: Option<Timestamp>,
    /// For each own batch that awaits a block, when its first transaction was admitted.
    admitted: BTreeMap<BatchHash, Timestamp>,
    /// When the window had last held a queue up for more than a burst.
    backed_up_ms: Option<u64>,
    forward_at_ms: u64,
    forwarded: Allowance,
    /// What a follower has forwarded and when, until its upstream has checked that or something later.
    unchecked: VecDeque<(Name, u64)>,
}

/// The first time after `now` at which a batch is sealed, on a grid of steps of `interval`. The gaps
/// double back from the slot, up to `most_steps`.
fn next_seal(slots: Slots, now: Timestamp, interval: u64, most_steps: u64) -> Timestamp {
    let lead = LEAD_MS.min(slots.length_ms() / 3);
    let last = slots.next_start(now.after_ms(lead)).0 - lead;
    let steps = (last - now.0 - 1) / interval;
    // Whoever lets steps pass leaves the start of the slot to the block that is being run.
    let opening = if most_steps > 1 { slots.length_ms() / 5 } else { 0 };
    let steps = steps.min((slots.length_ms() - opening - lead) / interval);
    let earlier = |&back: &u64| Some(back + (back + 1).min(most_steps)).filter(|&it| it <= steps);
    let steps = std::iter::successors(Some(0), earlier).last().unwrap_or(0);
    Timestamp(last - steps * interval)
}

fn has_room(window: &Window, class: Class) -> bool {
    match class {
        Class::Bulky => window.has_room_for_bulk(),
        _ => class.kind().is_pressing() || window.has_room(class.in_background()),
    }
}

impl Outbox {
    pub(super) fn new(pool: Pool) -> Self {
        Self { pool, ..Self::default() }
    }

    pub(super) fn extend(&mut self, transactions: Vec<Pending>, uptime_ms: u64) {
        for pending in transactions {
            self.queues[pending.class as usize].push(pending, uptime_ms);
        }
    }

    pub(super) fn take_all(&mut self) -> Vec<Pending> {
        std::mem::take(&mut self.queues).into_iter().flat_map(Queue::into_pending).collect()
    }

    /// The size of what has yet to be sent.
    pub(super) fn bytes(&self) -> usize {
        self.queues.iter().map(|queue| queue.bytes).sum()
    }

    /// Whether it holds more than what has only just come. A busy relay's is seldom empty.
    pub(super) fn is_backed_up(&self, io: &Io<'_>) -> bool {
        self.queues.iter().any(|queue| queue.waited_ms(io.uptime_ms) > batch_interval_ms(io.params))
    }

    /// Whether what a follower has forwarded is queued at its upstream. The link loses nothing, so a
    /// repeat would only lengthen that queue.
    pub(super) fn is_upstream_behind(&self, io: &Io<'_>) -> bool {
        let patience_ms = io.params.block_time_ms.max(LEAST_BEHIND_MS);
        self.unchecked.front().is_some_and(|(_, sent_ms)| sent_ms + patience_ms <= io.uptime_ms)
    }

    /// Notes that a peer has checked what this node sent it.
    pub(super) fn receipt(&mut self, around: &Around<'_>, from: Peer, name: Name) {
        self.window.receipt(
            from,
            name,
            stands_for(from, name, around.sampled_producers()),
            around.io.uptime_ms,
        );
        if let Some(at) = self.unchecked.iter().position(|it| it.0 == name) {
            self.unchecked.drain(..=at);
        }
    }

    /// The peers whose acknowledgements have lately kept transactions waiting here.
    pub(super) fn holding_up(&self, params: &Params, now_ms: u64) -> Vec<Peer> {
        let since_ms = now_ms.saturating_sub(window_ms(params));
        let stragglers = self.window.stragglers(since_ms);
        stragglers.filter(|_| self.backed_up_ms > Some(since_ms)).collect()
    }

    /// The weight of the cancels in this node's queue and batches, and in the other authors' batches.
    pub(super) fn cancels_weight(&self, batches: &Batches) -> (Units, Units) {
        let (own, others) = batches.cancels_weight();
        (own + self.queues[Class::Cancels as usize].weight, others)
    }

    /// What the controller of overload needs to know of the outbox and the batches.
    pub(super) fn measure(&mut self, around: &Around<'_>) -> Measures {
        let now_ms = around.io.uptime_ms;
        // Without a majority the links set no pace, and only the pool's bound holds.
        let is_halted = around.io.is_producer() && !self.spreader.has_majority(&around.io);
        let [ordinary, bulky] = [Class::Ordinary, Class::Bulky].map(|class| {
            if is_halted {
                return Backlog::default();
            }
            let queue = &self.queues[class as usize];
            let held_up =
                queue.held_up_ms.filter(|since_ms| Backlog::is_lasting(now_ms - since_ms));
            let drained_per_s = held_up.map(|_| {
                self.window.drained_in(1_000) / self.spreader.copies(around, queue.bytes).max(1)
            });
            let least_bytes = match around.io.is_producer() {
                true => self.window.scaled(LEAST_QUEUE_BYTES),
                false => LEAST_QUEUE_BYTES,
            };
            Backlog {
                bytes: queue.bytes,
                waited_ms: queue.waited_ms(now_ms),
                drained_per_s,
                least_bytes,
            }
        });
        let (own_cancels, other_cancels) = self.cancels_weight(around.batches);
        let above = around.upstream.and_then(|peer| around.peers.links.get(&peer));
        Measures {
            is_producer: around.io.is_producer(),
            producers: around.io.producers as u64,
            capacity: around.batches.capacity(),
            ordinary,
            bulky,
            line_bytes_per_block: around.batches.own_waiting_bytes_per_block(),
            own_cancels,
            other_cancels,
            upstream_refuses_cancels: above.is_some_and(|link| link.status.refuses_cancels),
            is_upstream_full: around.is_upstream_full(),
            is_cut_off: match around.io.is_producer() {
                true => around.io.producers > 1 && around.recipient_links().next().is_none(),
                false => around.upstream.is_none(),
            },
            ..Measures::default()
        }
    }

    /// Notes that `blocks` have been confirmed.
    pub(super) fn review(&mut self, around: &mut Around<'_>, blocks: &[Arc<LoggedBlock>]) {
        for LoggedBlock { block, .. } in blocks.iter().map(|it| &**it) {
            let slot_start = around.io.slots.start(block.time);
            let own = block.batches.iter().filter_map(|hash| self.admitted.remove(hash));
            around.timed.extend(own.map(|at| (WaitStage::Slot, slot_start.ms_since(at))));
        }
        self.admitted.retain(|&hash, _| around.batches.get(hash).is_some());
        self.spreader.review(around, &mut self.window);
    }

    /// Sends what is due.
    pub(super) fn pass(&mut self, around: &mut Around<'_>) {
        if around.io.me.producer().is_none() {
            return self.forward(around);
        }
        if around.relays && !around.ready && self.bytes() > 0 {
            self.seal(around, true);
        }
        if !around.ready || self.bytes() == 0 && self.spreader.is_idle() {
            return self.seal_at = None;
        }
        self.seal(around, self.seal_at.is_some_and(|at| at <= around.io.now));
        let (mut held_up, now_ms) =
            (self.queues.iter().filter_map(|it| it.held_up_ms), around.io.uptime_ms);
        if held_up.any(|since_ms| Backlog::is_lasting(now_ms - since_ms)) {
            self.backed_up_ms = Some(now_ms);
        }
        let bytes = self.bytes();
        let in_pieces = self.spreader.pieces_needed(around, bytes).is_some();
        let busy = bytes >= if in_pieces { BUSY_PIECES_BYTES } else { BUSY_BYTES };
        let interval = if in_pieces { PIECES_GAP_MS } else { batch_interval_ms(around.io.params) };
        let most_steps = match busy {
            true if in_pieces || around.io.producers <= MANY_PRODUCERS => 1,
            true => STEPS_AMONG_MANY,
            false => u64::MAX,
        };
        let next = next_seal(around.io.slots, around.io.now, interval, most_steps);
        self.seal_at = Some(next).filter(|_| self.bytes() > 0);
        around.io.reached(around.io.uptime_ms + next.ms_since(around.io.now));
    }

    /// Seals what a leader holds as it builds.
    pub(super) fn seal_for_block(&mut self, around: &mut Around<'_>) {
        self.seal(around, true);
        self.hold_back(around);
    }

    /// If a leader's links are behind, it keeps out of its block what has not arrived, or every voter
    /// would ask it for a copy.
    pub(super) fn hold_back(&self, around: &mut Around<'_>) {
        let held_up = self.queues.iter().any(|queue| queue.held_up_ms.is_some());
        let is_slow = self.window.is_slow(around.io.uptime_ms);
        let own = self.window.in_flight().filter(|_| held_up || is_slow).map(BatchHash);
        // Receipts follow the signature checks, so the others' batches are probably queued there too.
        let harmless_ms = around.io.params.block_time_ms / HARMLESS_PARTS;
        let risks_round = self.window.flight_ms(around.io.uptime_ms) > harmless_ms;
        let are_queued = is_slow && risks_round && self.window.in_flight().next().is_some();
        let others = around.batches.newest_of_others().filter(|_| are_queued);
        around.batches.hold_back(own.chain(others).collect());
    }

    /// Seals every full batch that may be sent, and with `all` the rest too. A node that is not ready
    /// seals only what is pressing: blocks that it lacks may hold any of it, but a cancel cannot wait.
    pub(super) fn seal(&mut self, around: &mut Around<'_>, all: bool) {
        let Some(author) = around.io.me.producer() else { return };
        let (limit, now_ms) = (batch_weight(around.io.params), around.io.uptime_ms);
        let Self { pool, queues, window, spreader, admitted, .. } = self;
        spreader.look(around);
        let landed = window.update(now_ms, spreader.enough(&around.io));
        around.timed.extend(landed.into_iter().map(|ms| (WaitStage::Spreading, ms)));
        spreader.repair(around, window);
        for (class, queue) in Class::ALL.into_iter().zip(queues) {
            while queue.may_go(
                (all || queue.held_up_ms.is_some() || queue.weight >= limit)
                    && (around.ready || class.kind().is_pressing())
                    && around.batches.may_send(class.kind()),
                has_room(window, class)
                    && (class.kind() != BatchKind::Ordinary || spreader.is_heeded(around)),
                now_ms,
            ) {
                let share = window
                    .flight_bytes(class.in_background())
                    .checked_div(spreader.copies(around, queue.bytes));
                let least_bytes = window.scaled(LEAST_BATCH_BYTES).max(SMALL_BYTES + BULKY_BYTES);
                let mut most_bytes = share.unwrap_or(usize::MAX).max(least_bytes);
                if class == Class::Waiting {
                    most_bytes = most_bytes.min(waiting_batch_bytes(around.io.params) as usize);
                }
                let first_came = Timestamp(around.io.now.0.saturating_sub(queue.waited_ms(now_ms)));
                // A call may have waited for many blocks, and one of them may have had it from another node.
                let wanted = |it: &Transaction| class != Class::Waiting || pool.contains(it.id());
                let transactions = queue.take(limit, most_bytes, wanted);
                if transactions.is_empty() {
                    continue;
                }
                let batch = HeldBatch::new(Batch::new(author, class.kind(), transactions));
                admitted.insert(batch.hash(), first_came);
                spreader.launch(around, window, batch, class.in_background());
            }
        }
    }

    /// Seals the cancels that a leader has copied for its block, and names their batches.
    pub(super) fn seal_copies(
        &mut self,
        around: &mut Around<'_>,
        cancels: &[Transaction],
    ) -> Vec<BatchHash> {
        let (params, mut left, mut hashes) = (around.io.params, cancels, Vec::new());
        while let Some(author) = around.io.me.producer().filter(|_| !left.is_empty()) {
            let weight = |it: &Transaction| it.weight(params).0 as usize;
            let some = fill(batch_weight(params).0 as usize, left.iter().cloned(), weight);
            left = &left[some.len()..];
            let batch = HeldBatch::new(Batch::new(author, BatchKind::Cancels, some));
            hashes.push(batch.hash());
            self.spreader.launch(around, &mut self.window, batch, false);
        }
        hashes
    }

    fn forward(&mut self, around: &mut Around<'_>) {
        let (params, now_ms) = (around.io.params, around.io.uptime_ms);
        let upstream = around.upstream.filter(|_| around.relays);
        self.window.allow_for_stalls();
        self.window.update(now_ms, 1);
        let Some(upstream) = upstream else {
            self.unchecked.clear();
            return self.queues.iter_mut().for_each(|queue| queue.held_up_ms = None);
        };
        if self.bytes() == 0 || !around.io.reached(self.forward_at_ms) {
            return;
        }
        for (class, queue) in Class::ALL.into_iter().zip(&mut self.queues) {
            while self.forwarded.due_ms() <= now_ms
                && queue.may_go(
                    around.ready || class.kind().is_pressing(),
                    has_room(&self.window, class),
                    now_ms,
                )
            {
                let before = queue.bytes;
                let most_bytes = self.window.flight_bytes(class.in_background()).min(FORWARD_BYTES);
                let transactions = queue.take(batch_weight(params), most_bytes, |_| true);
                let bytes = before - queue.bytes;
                self.forwarded.spend(now_ms, bytes as u64, forwarded_bytes_per_s(params));
                let name = transactions[0].id().0;
                self.window.send(name, bytes, class.in_background(), now_ms);
                self.unchecked.drain(..self.unchecked.len().saturating_sub(MAX_UNCHECKED - 1));
                self.unchecked.push_back((name, now_ms));
                around.io.send(vec![upstream], &Message::Transactions(transactions));
            }
        }
        self.forward_at_ms = self.forwarded.due_ms().max(now_ms + FORWARD_GAP_MS);
        around.io.reached(self.forward_at_ms);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seals_in_a_slot(params: &Params, most_steps: u64) -> Vec<u64> {
        let next = |&now: &Timestamp| {
            Some(next_seal(
                Slots::from_1970(params.block_time_ms),
                now,
                batch_interval_ms(params),
                most_steps,
            ))
        };
        let times = std::iter::successors(next(&Timestamp(0)), next).map(|time| time.0);
        times.take_while(|&time| time < params.block_time_ms).collect()
    }

    #[test]
    fn a_light_producer_seals_at_halving_gaps_and_a_busy_one_at_every_step() {
        let params = Params::default();
        assert_eq!(seals_in_a_slot(&params, u64::MAX), [430, 1_230, 1_630, 1_830, 1_930]);
        let every_step: Vec<_> = (30..2_000).step_by(100).collect();
        assert_eq!(seals_in_a_slot(&params, 1), every_step);
        assert_eq!(seals_in_a_slot(&params, 3), [430, 730, 1_030, 1_330, 1_630, 1_830, 1_930]);
    }

    #[test]
    fn every_slot_has_a_seal_shortly_before_it() {
        for block_time_ms in [20, 21, 99, 250, 333, 60_000] {
            let params = Params { block_time_ms, ..Params::default() };
            let last = block_time_ms - LEAD_MS.min(block_time_ms / 3);
            assert!(seals_in_a_slot(&params, u64::MAX).contains(&last));
        }
    }
}
