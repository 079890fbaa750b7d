//! One class of transactions that wait to be sent on.
//!
//! The calls to each locked contract have a *lane*, and all else has one more. A lane keeps its order,
//! and lanes get equal bytes, so a crowd of calls to one contract holds up no other's.
//!
//! A crowd at a call's own contract would still hold it up, and so would any order by sender, since
//! keys cost nothing. So half of the bytes go to the oldest *light* call, whatever its lane: one of the
//! first few of its sender. Nothing that comes later passes it there, and the inbox bounds what came before.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use marrowgate_types::{Address, Transaction, Units};

use crate::pool::inbox::{Class, Pending, warm};

type Lane = Option<Address>;

/// A transaction is fetched from memory this many turns before its own.
const WARMED_AHEAD: usize = 8;

#[derive(Default)]
pub(super) struct Queue {
    /// No lane is empty.
    lanes: BTreeMap<Lane, Queued>,
    /// Each lane, by its turn.
    turns: BTreeSet<(u64, Lane)>,
    /// The lane of each light call, by arrival.
    light: BTreeMap<u64, Lane>,
    /// The bytes that the lanes' turns have had beyond those of the light calls that waited meanwhile.
    owed_to_light: i64,
    arrivals: u64,
    /// The bytes that a lane has had which was never empty.
    served: u64,
    pub(super) weight: Units,
    pub(super) bytes: usize,
    /// Since when it has had something to send, and the window no room.
    pub(super) held_up_ms: Option<u64>,
}

#[derive(Default)]
struct Queued {
    /// By arrival. The first has not been taken.
    arrivals: VecDeque<Arrival>,
    /// What `served` will be once the first has gone.
    turn: u64,
}

struct Arrival {
    number: u64,
    uptime_ms: u64,
    /// A light call that is taken out of turn leaves its place empty.
    pending: Option<Pending>,
}

impl Queue {
    pub(super) fn push(&mut self, pending: Pending, now_ms: u64) {
        // In a pressing class a top-up must stay behind its call.
        let lane = pending.awaited().filter(|_| pending.class == Class::Waiting);
        let bytes = pending.transaction.size_bytes();
        (self.weight, self.bytes) = (self.weight + pending.weight, self.bytes + bytes);
        let queued = self.lanes.entry(lane).or_default();
        if queued.arrivals.is_empty() {
            queued.turn = self.served + bytes as u64;
            self.turns.insert((queued.turn, lane));
        }
        self.arrivals += 1;
        if lane.is_some() && pending.is_light {
            self.light.insert(self.arrivals, lane);
        }
        let (number, pending) = (self.arrivals, Some(pending));
        queued.arrivals.push_back(Arrival { number, uptime_ms: now_ms, pending });
    }

    fn pop_if(&mut self, fits: impl FnOnce(&Pending) -> bool) -> Option<Pending> {
        let light = self.light.first_key_value().filter(|_| self.owed_to_light >= 0);
        let light = light.map(|(&arrival, &lane)| (arrival, lane));
        let lane = light.map_or(self.turns.first()?.1, |(_, lane)| lane);
        let queued = self.lanes.get_mut(&lane).expect("a lane that has a turn exists");
        let arrivals = &mut queued.arrivals;
        let at = light.map_or(0, |(light, _)| arrivals.partition_point(|it| it.number < light));
        let pending = arrivals[at].pending.take_if(|it| fits(it))?;
        if let Some(later) = arrivals.get(WARMED_AHEAD).and_then(|it| it.pending.as_ref()) {
            warm(&*later.transaction);
        }
        let bytes = pending.transaction.size_bytes() as i64;
        self.light.remove(&arrivals[at].number);
        self.owed_to_light += if light.is_some() { -bytes } else { bytes };
        self.owed_to_light *= i64::from(!self.light.is_empty());
        if at == 0 {
            while arrivals.pop_front_if(|it| it.pending.is_none()).is_some() {}
            self.turns.remove(&(queued.turn, lane));
            if light.is_none() {
                self.served = queued.turn;
            }
            match arrivals.front().and_then(|it| it.pending.as_ref()) {
                Some(next) => {
                    let begins = queued.turn.saturating_sub(light.map_or(0, |_| bytes as u64));
                    queued.turn = self.served.max(begins + next.transaction.size_bytes() as u64);
                    self.turns.insert((queued.turn, lane));
                }
                None => drop(self.lanes.remove(&lane)),
            }
        }
        Some(pending)
    }

    /// The next transactions that fit the limits. Those that are not `wanted` are dropped on the way, and
    /// it gives at least one unless none is left.
    pub(super) fn take(
        &mut self,
        most_weight: Units,
        most_bytes: usize,
        wanted: impl Fn(&Transaction) -> bool,
    ) -> Vec<Transaction> {
        let (mut taken, mut weight, mut bytes) = (Vec::new(), Units::ZERO, 0);
        while let Some(next) = self.pop_if(|next| {
            let fits = bytes + next.transaction.size_bytes() <= most_bytes;
            taken.is_empty() || fits && weight + next.weight <= most_weight
        }) {
            let size_bytes = next.transaction.size_bytes();
            (self.weight, self.bytes) = (self.weight - next.weight, self.bytes - size_bytes);
            if wanted(&next.transaction) {
                (weight, bytes) = (weight + next.weight, bytes + size_bytes);
                taken.push(next.transaction);
            }
        }
        taken.iter().map(|it| Transaction::clone(it)).collect()
    }

    pub(super) fn into_pending(self) -> impl Iterator<Item = Pending> {
        self.lanes.into_values().flat_map(|it| it.arrivals).filter_map(|it| it.pending)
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
        let firsts = self.lanes.values().filter_map(|it| it.arrivals.front());
        firsts.map(|first| now_ms - first.uptime_ms).max().unwrap_or(0)
    }
}
