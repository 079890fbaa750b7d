//! Flow control: how much a node may have sent that has not yet arrived.
//!
//! What is sent is a *flight* until enough receipts have come back. The window is what has landed in
//! the time of the quickest flight and a little more, so it grows while flights are quick, shrinks
//! when they queue, and settles where the queues are that little long. Receipts come after the
//! receivers' checks, so this covers every socket, relay and processor on the way. Only a producer that is
//! [behind](super::unchecked) answers before it has checked.
//!
//! It changes only when a flight ends, and shrinks only by a part then. So it outlasts the gaps between
//! a producer's batches, and the receivers' pause at each block.

use std::collections::{BTreeMap, VecDeque};

use crate::Peer;

/// The time that what is sent may spend in queues. Votes share a line's queue.
const QUEUE_MS: u64 = 120;
/// The window of a node that has been idle: 20 ms of 100 Mbit/s.
const LEAST_BYTES: usize = 256 << 10;
/// On a thin link that is seconds. So each flight that crawls halves the window, down to this, and quick
/// ones earn it back.
const THINNEST_BYTES: usize = 16 << 10;
/// A flight crawls if it takes about as long as a round waits for a batch, or on a link that stalls the
/// second time.
const CRAWLING_MS: u64 = 500;
const STALLED_MS: u64 = 2_000;
/// Until a flight has landed, the quickest is taken to be this.
const FIRST_GUESS_MS: u64 = 500;
/// A flight that has not landed in this time is lost, and nothing of it is still queued.
const LOST_MS: u64 = 3_000;

/// Names a flight in its receipts: the hash of a batch, or the id of the first of some transactions.
pub(super) type Name = [u8; 32];

struct Flight {
    name: Name,
    /// What it took of this node's line, copies included.
    bytes: usize,
    in_background: bool,
    sent_ms: u64,
    /// With the time that each has taken, if it has said that it holds it.
    holders: BTreeMap<Peer, Option<u64>>,
    /// How many peers those of them who are its sample stand for.
    represented: usize,
}

impl Flight {
    /// A queue on this node's own line would have delayed every holder alike.
    fn stragglers(&self) -> impl Iterator<Item = Peer> {
        let late_ms = self.holders.values().flatten().min().map(|first_ms| 2 * first_ms + QUEUE_MS);
        self.holders.iter().filter(move |&(_, &ms)| ms > late_ms).map(|(&peer, _)| peer)
    }
}

pub(super) struct Window {
    flights: VecDeque<Flight>,
    /// The flights that have landed lately, each with the time at which it did, and their sum.
    landed: VecDeque<(u64, usize)>,
    landed_bytes: usize,
    size_bytes: usize,
    /// It is no smaller than the first, which is the second unless flights have crawled.
    least_bytes: usize,
    idle_bytes: usize,
    quickest_ms: u64,
    latest_ms: u64,
    /// Whether all flights share one link, on which a lost packet holds them all up for a round trip.
    stalls: bool,
    /// When a flight last waited for each.
    stragglers: BTreeMap<Peer, u64>,
}

impl Default for Window {
    fn default() -> Self {
        let (flights, landed, landed_bytes, latest_ms, stalls) = Default::default();
        Self {
            flights,
            landed,
            landed_bytes,
            size_bytes: LEAST_BYTES,
            least_bytes: LEAST_BYTES,
            idle_bytes: LEAST_BYTES,
            quickest_ms: FIRST_GUESS_MS,
            latest_ms,
            stalls,
            stragglers: BTreeMap::new(),
        }
    }
}

impl Window {
    fn horizon_ms(&self) -> u64 {
        self.quickest_ms + QUEUE_MS + if self.stalls { self.quickest_ms.min(QUEUE_MS) } else { 0 }
    }

    /// Keeps the window from taking the stalls of a single lossy link for a queue.
    pub(super) fn allow_for_stalls(&mut self) {
        self.stalls = true;
    }

    /// What the links take in `ms` while the window is full.
    pub(super) fn drained_in(&self, ms: u64) -> usize {
        self.size_bytes * ms as usize / self.horizon_ms().max(self.latest_ms) as usize
    }

    /// From now on it is no smaller than `bytes` while flights are quick, if that is more than an idle node's.
    pub(super) fn keep_at_least(&mut self, bytes: usize) {
        // What it had only as its least was never earned.
        let earned = if self.size_bytes == self.least_bytes { 0 } else { self.size_bytes };
        let has_crawled = self.least_bytes < self.idle_bytes;
        self.idle_bytes = bytes.max(LEAST_BYTES);
        self.least_bytes =
            self.idle_bytes.min(if has_crawled { self.least_bytes } else { usize::MAX });
        self.size_bytes = earned.max(self.least_bytes);
    }

    /// As much of `bytes` as crawling flights have left of an idle node's window.
    pub(super) fn scaled(&self, bytes: usize) -> usize {
        bytes * self.size_bytes.min(LEAST_BYTES) / LEAST_BYTES
    }

    /// Whether more may be sent. The background yields to the rest and leaves the queues shorter, but
    /// always has one flight.
    pub(super) fn has_room(&self, in_background: bool) -> bool {
        if in_background {
            self.leaves_free(1) || self.has_no_background()
        } else {
            self.room_bytes() > 0
        }
    }

    /// The same for bulky transactions, which come in such numbers as to fill any queue. A small one
    /// that a follower took waits behind them three times: going up, spreading, and in the feed. So they
    /// get half of a queue's time, and leave more room on a follower's one link.
    pub(super) fn has_room_for_bulk(&self) -> bool {
        let is_queued = self.latest_ms + QUEUE_MS / 2 > self.horizon_ms();
        !is_queued && self.leaves_free(1 + usize::from(self.stalls)) || self.has_no_background()
    }

    fn leaves_free(&self, flights: usize) -> bool {
        let bytes: usize = self.flights.iter().map(|flight| flight.bytes).sum();
        bytes + flights * self.flight_bytes(true) < self.size_bytes
    }

    fn has_no_background(&self) -> bool {
        !self.flights.iter().any(|it| it.in_background)
    }

    /// What may still be sent in the foreground.
    pub(super) fn room_bytes(&self) -> usize {
        let flights = self.flights.iter().filter(|flight| !flight.in_background);
        self.size_bytes.saturating_sub(flights.map(|flight| flight.bytes).sum())
    }

    /// The most that one flight should take. With several, the line is not idle while one lands. But
    /// a node that keeps up need not cut what it has in two.
    pub(super) fn flight_bytes(&self, in_background: bool) -> usize {
        self.size_bytes / if in_background { 4 } else { 1 + usize::from(!self.flights.is_empty()) }
    }

    /// Whether flights take longer than the links would need if they kept up.
    pub(super) fn is_slow(&self, now_ms: u64) -> bool {
        self.flight_ms(now_ms) > self.horizon_ms() + QUEUE_MS
    }

    /// How long flights take at present.
    pub(super) fn flight_ms(&self, now_ms: u64) -> u64 {
        let oldest_ms = self.flights.front().map_or(0, |flight| now_ms - flight.sent_ms);
        oldest_ms.max(self.latest_ms)
    }

    pub(super) fn in_flight(&self) -> impl Iterator<Item = Name> {
        self.flights.iter().map(|flight| flight.name)
    }

    pub(super) fn send(&mut self, name: Name, bytes: usize, in_background: bool, sent_ms: u64) {
        let holders = BTreeMap::new();
        self.flights.push_back(Flight {
            name,
            bytes,
            in_background,
            sent_ms,
            holders,
            represented: 0,
        });
    }

    /// Notes that a peer says that it holds a flight, and `stands_for` so many.
    pub(super) fn receipt(&mut self, from: Peer, name: Name, stands_for: usize, now_ms: u64) {
        for flight in self.flights.iter_mut().filter(|flight| flight.name == name) {
            let is_new = flight.holders.insert(from, Some(now_ms - flight.sent_ms)).is_none();
            flight.represented += stands_for * usize::from(is_new);
        }
    }

    /// Notes that a peer holds a flight which it will not acknowledge, or need not.
    pub(super) fn presume(&mut self, holder: Peer, name: Name) {
        for flight in self.flights.iter_mut().filter(|flight| flight.name == name) {
            flight.holders.entry(holder).or_default();
        }
    }

    /// The peers that a flight has waited for from `since_ms` on, long after another had it.
    pub(super) fn stragglers(&self, since_ms: u64) -> impl Iterator<Item = Peer> {
        self.stragglers.iter().filter(move |&(_, &at_ms)| at_ms >= since_ms).map(|(&peer, _)| peer)
    }

    /// Lands the flights that `enough` peers hold, and lets time pass. Gives the time that each took.
    pub(super) fn update(&mut self, now_ms: u64, enough: usize) -> Vec<u64> {
        let mut times_ms = Vec::new();
        let horizon_ms = self.horizon_ms();
        while let Some((_, bytes)) = self.landed.pop_front_if(|(at, _)| *at + horizon_ms <= now_ms)
        {
            self.landed_bytes -= bytes;
        }
        let (quick_ms, crawling_ms) = match self.stalls {
            true => (horizon_ms, STALLED_MS),
            false => {
                (horizon_ms.max(CRAWLING_MS - QUEUE_MS), CRAWLING_MS.max(horizon_ms + QUEUE_MS))
            }
        };
        self.flights.retain(|flight| {
            let has_landed = flight.holders.len().max(flight.represented) >= enough.max(1);
            let took_ms = now_ms - flight.sent_ms;
            if !has_landed && took_ms < LOST_MS {
                return true;
            }
            if has_landed {
                self.landed.push_back((now_ms, flight.bytes));
                self.landed_bytes += flight.bytes;
                times_ms.push(took_ms);
                self.stragglers.extend(flight.stragglers().map(|peer| (peer, now_ms)));
            }
            if took_ms >= crawling_ms {
                self.least_bytes = (self.least_bytes / 2).max(THINNEST_BYTES);
                self.size_bytes /= 2;
            } else if took_ms <= quick_ms {
                self.least_bytes = (self.least_bytes + flight.bytes).min(self.idle_bytes);
            }
            // Slow flights that add up to a window take half of it.
            let cut_bytes = if took_ms > horizon_ms { flight.bytes / 2 } else { 0 };
            let least_bytes = self.landed_bytes.max(self.least_bytes);
            self.size_bytes = self.size_bytes.saturating_sub(cut_bytes).max(least_bytes);
            (self.quickest_ms, self.latest_ms) = (self.quickest_ms.min(took_ms), took_ms);
            false
        });
        times_ms
    }
}

#[cfg(test)]
mod tests {
    use marrowgate_types::ProducerId;

    use super::*;

    /// Keeps a window full for 10 s on one line. Gives the share of the line that it used in the last
    /// 5 s, in percent, and the longest time that anything then queued.
    fn saturate(bytes_per_ms: usize, round_trip_ms: u64) -> (usize, u64) {
        const BYTES: usize = 32 << 10;
        let (mut window, mut receipts) = (Window::default(), VecDeque::new());
        let (mut free_us, mut sent, mut longest_ms) = (0, 0, 0);
        for now_ms in 0..10_000 {
            while let Some((_, name)) = receipts.pop_front_if(|(at, _)| *at <= now_ms) {
                window.receipt(Peer::Producer(ProducerId(1)), name, 1, now_ms);
            }
            window.update(now_ms, 1);
            while window.has_room(false) {
                free_us = u64::max(free_us, now_ms * 1_000) + (BYTES * 1_000 / bytes_per_ms) as u64;
                let name = marrowgate_types::Hash::of(&free_us.to_le_bytes()).0;
                window.send(name, BYTES, false, now_ms);
                receipts.push_back((free_us.div_ceil(1_000) + round_trip_ms, name));
                if now_ms >= 5_000 {
                    (sent, longest_ms) = (sent + BYTES, longest_ms.max(free_us / 1_000 - now_ms));
                }
            }
        }
        (sent * 100 / (5_000 * bytes_per_ms), longest_ms)
    }

    #[test]
    fn a_full_window_uses_the_whole_line_and_keeps_its_queue_short() {
        for (bytes_per_ms, round_trip_ms) in
            [(1_500, 5), (12_500, 130), (12_500, 300), (125_000, 1)]
        {
            let (percent, longest_ms) = saturate(bytes_per_ms, round_trip_ms);
            assert!(percent >= 95 && longest_ms <= 2 * QUEUE_MS, "{percent}%, {longest_ms} ms");
        }
    }

    #[test]
    fn bulk_goes_one_flight_at_a_time_once_it_has_queued_for_half_of_what_the_rest_may() {
        let mut window = Window::default();
        window.send([0; 32], 1, true, 0);
        for (name, queued_ms, has_room) in [(1, 0, true), (2, 61, false), (3, 60, true)] {
            let sent_ms = 300 * u64::from(name);
            window.send([name; 32], 1, true, sent_ms);
            window.receipt(Peer::Producer(ProducerId(1)), [name; 32], 1, sent_ms);
            window.update(sent_ms + 100 + queued_ms, 1);
            assert_eq!(window.has_room_for_bulk(), has_room);
        }
        window.update(LOST_MS, 1);
        assert!(window.has_room_for_bulk());
    }

    #[test]
    fn the_background_takes_no_room_from_the_rest_and_is_not_shut_out() {
        let mut window = Window::default();
        window.send([1; 32], LEAST_BYTES, false, 0);
        assert_eq!([false, true].map(|it| window.has_room(it)), [false, true]);
        window.update(LOST_MS, 1);
        window.send([2; 32], LEAST_BYTES, true, LOST_MS);
        assert_eq!([false, true].map(|it| window.has_room(it)), [true, false]);
    }
}
