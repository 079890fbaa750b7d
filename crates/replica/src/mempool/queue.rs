//! One class of transactions that wait to be sent on.
//!
//! The calls to each locked contract have a *lane*, and all else has one more. A lane keeps its order,
//! and lanes get equal bytes, so a crowd of calls to one contract holds up no other's.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use marrowgate_types::{Address, Transaction, Units};

use crate::inbox::{Class, Pending};

type Lane = Option<Address>;

#[derive(Default)]
pub(super) struct Queue {
    /// Each with the uptime at which it came. No lane is empty.
    lanes: BTreeMap<Lane, VecDeque<(u64, Pending)>>,
    /// Each lane, by what `served` will be once its first transaction has gone.
    turns: BTreeSet<(u64, Lane)>,
    /// The bytes that a lane has had which was never empty.
    served: u64,
    pub(super) weight: Units,
    pub(super) bytes: usize,
    /// Since when it has had something to send, and the window no room.
    pub(super) held_up_ms: Option<u64>,
}

impl Queue {
    pub(super) fn push(&mut self, pending: Pending, now_ms: u64) {
        // In a pressing class a top-up must stay behind its call.
        let lane = pending.awaited().filter(|_| pending.class == Class::Waiting);
        let bytes = pending.transaction.size_bytes();
        (self.weight, self.bytes) = (self.weight + pending.weight, self.bytes + bytes);
        let queued = self.lanes.entry(lane).or_default();
        if queued.is_empty() {
            self.turns.insert((self.served + bytes as u64, lane));
        }
        queued.push_back((now_ms, pending));
    }

    fn pop_if(&mut self, fits: impl FnOnce(&Pending) -> bool) -> Option<Pending> {
        let &(served, lane) = self.turns.first()?;
        let queued = self.lanes.get_mut(&lane).expect("a lane that has a turn exists");
        let (_, pending) = queued.pop_front_if(|(_, next)| fits(next))?;
        self.turns.pop_first();
        self.served = served;
        match queued.front() {
            Some((_, next)) => {
                self.turns.insert((served + next.transaction.size_bytes() as u64, lane));
            }
            None => drop(self.lanes.remove(&lane)),
        }
        Some(pending)
    }

    /// The next transactions that fit the limits, and at least one.
    pub(super) fn take(&mut self, most_weight: Units, most_bytes: usize) -> Vec<Transaction> {
        let (mut taken, mut weight, mut bytes) = (Vec::new(), Units::ZERO, 0);
        while let Some(next) = self.pop_if(|next| {
            let fits = bytes + next.transaction.size_bytes() <= most_bytes;
            taken.is_empty() || fits && weight + next.weight <= most_weight
        }) {
            (weight, bytes) = (weight + next.weight, bytes + next.transaction.size_bytes());
            taken.push(Transaction::clone(&next.transaction));
        }
        (self.weight, self.bytes) = (self.weight - weight, self.bytes - bytes);
        taken
    }

    pub(super) fn into_pending(self) -> impl Iterator<Item = Pending> {
        self.lanes.into_values().flatten().map(|(_, pending)| pending)
    }

    /// Whether to send now, given whether that is `due` and whether the window has room.
    pub(super) fn may_go(&mut self, due: bool, has_room: bool, now_ms: u64) -> bool {
        let due = due && !self.lanes.is_empty();
        // It stays held up until it has caught up, though each receipt lets something go.
        self.held_up_ms = self.held_up_ms.or(Some(now_ms).filter(|_| !has_room)).filter(|_| due);
        due && has_room
    }

    /// How long the oldest has waited.
    pub(super) fn waited_ms(&self, now_ms: u64) -> u64 {
        let firsts = self.lanes.values().filter_map(VecDeque::front);
        firsts.map(|(since_ms, _)| now_ms - since_ms).max().unwrap_or(0)
    }
}
