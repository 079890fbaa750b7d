//! How much to ask of each peer, so that the link is full and its queue stays short.
//!
//! A *pipe* is the requests that are out to one peer. It may have on the way as many bytes as it
//! delivered within about the last [`HORIZON_MS`], and a few more. So it doubles with each round trip
//! until something is the bottleneck, and then a reply takes about that long, on any line. The same
//! rule holds for all pipes together, for when the bottleneck is this node's own link.
//!
//! There every request queues behind the others, and a repeat would only join that queue. So while any
//! reply is slow, no peer is given up sooner, and a reply that comes after that still counts as a measure.

use std::collections::{BTreeMap, VecDeque};

use crate::Peer;
use crate::limits::FULL_MESSAGE_BYTES;

const HORIZON_MS: u64 = 750;
/// What may be on the way before anything has arrived: from one peer, and from all.
const LEAST_PIPE_BYTES: u64 = 16 << 10;
const LEAST_TOTAL_BYTES: u64 = 64 << 10;
/// With two requests out, a peer has the next before it has finished the last.
const REQUESTS_PER_WINDOW: u64 = 2;
const MAX_REQUESTS_PER_PIPE: usize = 4;
/// A peer that is silent for its patience loses its requests. That is four times as long as its
/// last reply took, or twice its last patience, within these bounds.
const PATIENCE_MS: std::ops::RangeInclusive<u64> = 2_000..=30_000;
/// How long a peer that had nothing to give is left alone.
const REST_MS: u64 = 1_000;

/// Bytes that have arrived, each counting for less as it ages.
#[derive(Debug, Default, Clone, Copy)]
struct Recent {
    bytes: u64,
    at_ms: u64,
}

impl Recent {
    fn at(self, now_ms: u64) -> u64 {
        self.bytes * HORIZON_MS / (HORIZON_MS + now_ms - self.at_ms)
    }

    fn add(&mut self, bytes: u64, now_ms: u64) {
        *self = Self { bytes: self.at(now_ms) + bytes, at_ms: now_ms };
    }
}

#[derive(Debug)]
struct Asked<T> {
    id: u64,
    at_ms: u64,
    items: Vec<T>,
}

#[derive(Debug)]
struct Pipe<T> {
    asked: Vec<Asked<T>>,
    /// The last requests that were given up, without their items.
    given_up: VecDeque<Asked<T>>,
    recent: Recent,
    /// Since when a reply has been awaited and none has come.
    waiting_ms: u64,
    patience_ms: u64,
    resting_until_ms: u64,
}

impl<T> Default for Pipe<T> {
    fn default() -> Self {
        Self {
            asked: Vec::new(),
            given_up: VecDeque::new(),
            recent: Recent::default(),
            waiting_ms: 0,
            patience_ms: *PATIENCE_MS.start(),
            resting_until_ms: 0,
        }
    }
}

impl<T> Pipe<T> {
    fn items(&self) -> u64 {
        self.asked.iter().map(|asked| asked.items.len() as u64).sum()
    }

    fn set_patience(&mut self, ms: u64) {
        self.patience_ms = ms.clamp(*PATIENCE_MS.start(), *PATIENCE_MS.end());
    }
}

/// The requests for items of one kind that are out.
#[derive(Debug)]
pub(crate) struct Pipes<T> {
    pipes: BTreeMap<Peer, Pipe<T>>,
    recent: Recent,
    items: u64,
    /// The usual size of an item, as of the latest replies.
    item_bytes: u64,
    /// When the last wait for a reply ended, with or without one, and how long it was.
    last_wait: (u64, u64),
}

impl<T> Default for Pipes<T> {
    fn default() -> Self {
        Self {
            pipes: BTreeMap::new(),
            recent: Recent::default(),
            items: 0,
            item_bytes: 4 << 10,
            last_wait: (0, 0),
        }
    }
}

impl<T> Pipes<T> {
    /// How many items to ask of `peer` now, in one request. It may be none.
    pub(crate) fn room(&self, peer: Peer, now_ms: u64) -> usize {
        let idle = Pipe::default();
        let pipe = self.pipes.get(&peer).unwrap_or(&idle);
        let window = LEAST_PIPE_BYTES + pipe.recent.at(now_ms);
        let free = window.saturating_sub(pipe.items() * self.item_bytes);
        let free = free.min(self.window_bytes(now_ms).saturating_sub(self.bytes()));
        if now_ms < pipe.resting_until_ms || pipe.asked.len() >= MAX_REQUESTS_PER_PIPE {
            return 0;
        }
        let bytes = free.min(window / REQUESTS_PER_WINDOW).min(FULL_MESSAGE_BYTES as u64);
        bytes.div_ceil(self.item_bytes) as usize
    }

    /// About how much is on the way.
    pub(crate) fn bytes(&self) -> u64 {
        self.items * self.item_bytes
    }

    /// How much may be.
    pub(crate) fn window_bytes(&self, now_ms: u64) -> u64 {
        LEAST_TOTAL_BYTES + self.recent.at(now_ms)
    }

    /// How long any reply may take, going by the last one if that is recent.
    pub(crate) fn patience_ms(&self, now_ms: u64) -> u64 {
        let (ended_ms, took_ms) = self.last_wait;
        let is_recent = now_ms <= ended_ms + 4 * took_ms;
        if is_recent { (2 * took_ms).min(*PATIENCE_MS.end()) } else { 0 }
    }

    /// How many items of the usual size fit in `bytes`, or one.
    pub(crate) fn items_in(&self, bytes: u64) -> usize {
        (bytes / self.item_bytes).max(1) as usize
    }

    /// Where a reply to a request for `count` items should stop, in case they are larger than usual.
    pub(crate) fn most_bytes(&self, count: usize) -> u64 {
        2 * count as u64 * self.item_bytes
    }

    pub(crate) fn asked(&mut self, peer: Peer, id: u64, items: Vec<T>, now_ms: u64) {
        let pipe = self.pipes.entry(peer).or_default();
        if pipe.asked.is_empty() {
            pipe.waiting_ms = now_ms;
        }
        self.items += items.len() as u64;
        pipe.asked.push(Asked { id, at_ms: now_ms, items });
    }

    /// Takes note of a reply with items of these `sizes`, and returns what was asked for, unless the
    /// request was not one of these or has been given up.
    pub(crate) fn answered(
        &mut self,
        peer: Peer,
        id: u64,
        sizes: impl Iterator<Item = usize>,
        now_ms: u64,
    ) -> Option<Vec<T>> {
        let pipe = self.pipes.get_mut(&peer)?;
        let is_it = |asked: &Asked<T>| asked.id == id;
        let awaited = pipe.asked.iter().position(is_it);
        let asked = match awaited {
            Some(at) => pipe.asked.remove(at),
            None => pipe.given_up.remove(pipe.given_up.iter().position(is_it)?)?,
        };
        let (count, bytes) = sizes.fold((0, 0), |(count, sum), it| (count + 1, sum + it as u64));
        self.items -= asked.items.len() as u64;
        pipe.waiting_ms = now_ms;
        if let Some(mean) = bytes.checked_div(count) {
            pipe.set_patience(4 * (now_ms - asked.at_ms));
            self.last_wait = (now_ms, now_ms - asked.at_ms);
            pipe.recent.add(bytes, now_ms);
            self.recent.add(bytes, now_ms);
            self.item_bytes = (3 * self.item_bytes + mean).div_ceil(4);
        } else {
            pipe.resting_until_ms = now_ms + REST_MS;
        }
        awaited.map(|_| asked.items)
    }

    /// Lets `peer` be asked again at once.
    pub(crate) fn end_rest(&mut self, peer: Peer) {
        self.pipes.entry(peer).and_modify(|pipe| pipe.resting_until_ms = 0);
    }

    /// Gives up on the peers that are gone or have been silent too long, and returns their items.
    pub(crate) fn overdue(&mut self, now_ms: u64, is_linked: impl Fn(Peer) -> bool) -> Vec<T> {
        let (mut items, least_ms) = (Vec::new(), self.patience_ms(now_ms));
        self.pipes.retain(|&peer, pipe| {
            let (linked, waited_ms) = (is_linked(peer), now_ms - pipe.waiting_ms);
            if !pipe.asked.is_empty() && (waited_ms >= pipe.patience_ms.max(least_ms) || !linked) {
                for mut asked in pipe.asked.drain(..) {
                    items.append(&mut asked.items);
                    pipe.given_up.push_front(asked);
                }
                pipe.given_up.truncate(MAX_REQUESTS_PER_PIPE);
                if linked && self.last_wait.0 <= pipe.waiting_ms {
                    self.last_wait = (now_ms, waited_ms);
                }
                pipe.resting_until_ms = now_ms + pipe.patience_ms;
                pipe.set_patience(2 * pipe.patience_ms);
            }
            linked
        });
        self.items -= items.len() as u64;
        items
    }

    /// Whether the request `id` is still out.
    pub(crate) fn awaits(&self, id: u64) -> bool {
        self.pipes.values().flat_map(|pipe| &pipe.asked).any(|asked| asked.id == id)
    }

    /// All that is on the way, and was asked for at `since_ms` or later.
    pub(crate) fn items(&self, since_ms: u64) -> impl Iterator<Item = &T> {
        let asked = self.pipes.values().flat_map(|pipe| &pipe.asked);
        asked.filter(move |asked| asked.at_ms >= since_ms).flat_map(|asked| &asked.items)
    }
}

#[cfg(test)]
mod tests {
    use marrowgate_types::ProducerId;

    use super::*;

    const ITEM_BYTES: u64 = 4_000;

    /// Pulls for 30 s from peers of these rates over a line of this rate, all in bytes a millisecond
    /// and 60 ms away. Gives the rate reached and the longest that a reply took.
    fn pull(peers: &[u64], line: u64) -> (u64, u64) {
        let mut pipes = Pipes::<()>::default();
        let (mut peer_free_us, mut line_free_us) = (vec![0; peers.len()], 0);
        let (mut sending, mut arriving) = (BTreeMap::new(), BTreeMap::new());
        let (mut id, mut got, mut longest) = (0, 0, 0);
        for now in 0..30_000 {
            for (_, (peer, id, count, at)) in sending.extract_if(..(now * 1_000, 0), |_, _| true) {
                line_free_us = line_free_us.max(now * 1_000) + count * ITEM_BYTES * 1_000 / line;
                arriving.insert((line_free_us, id), (peer, id, count, at));
            }
            for (_, (peer, id, count, at)) in arriving.extract_if(..(now * 1_000, 0), |_, _| true) {
                let sizes = std::iter::repeat_n(ITEM_BYTES as usize, count as usize);
                assert!(pipes.answered(peer, id, sizes, now).is_some());
                (got, longest) = (got + count * ITEM_BYTES, longest.max(now - at));
            }
            assert_eq!(pipes.overdue(now, |_| true), [], "nothing is asked for twice");
            for at in
                (0..peers.len()).map(|at| (at + id as usize) % peers.len()).collect::<Vec<_>>()
            {
                let peer = Peer::Producer(ProducerId(at as u16));
                let count = pipes.room(peer, now) as u64;
                if count > 0 {
                    id += 1;
                    pipes.asked(peer, id, vec![(); count as usize], now);
                    let start_us = peer_free_us[at].max((now + 60) * 1_000);
                    peer_free_us[at] = start_us + count * ITEM_BYTES * 1_000 / peers[at];
                    sending.insert((peer_free_us[at], id), (peer, id, count, now));
                }
            }
        }
        (got / 30_000, longest)
    }

    #[test]
    fn any_line_is_filled_by_any_peers_and_replies_stay_prompt() {
        for (peers, line) in [
            (vec![12_500; 59], 125),
            (vec![12_500], 250),
            (vec![12_500], 12_500),
            (vec![300; 59], 12_500),
            ([vec![250; 40], vec![5_000; 19]].concat(), 12_500),
        ] {
            let (rate, longest_ms) = pull(&peers, line);
            assert!(rate * 100 >= line * 85, "{rate} of {line} from {} peers", peers.len());
            assert!(longest_ms < 2_500, "{longest_ms} ms on a line of {line}");
        }
    }

    #[test]
    fn a_silent_peer_loses_its_requests_and_is_given_longer_next_time() {
        let (mut pipes, peer) = (Pipes::default(), Peer::Producer(ProducerId(0)));
        pipes.asked(peer, 1, vec![7], 0);
        assert!(pipes.overdue(1_999, |_| true).is_empty());
        assert_eq!(pipes.overdue(2_000, |_| true), [7]);
        assert_eq!(pipes.room(peer, 2_001), 0);
        pipes.asked(peer, 2, vec![8], 4_000);
        assert!(pipes.overdue(7_999, |_| true).is_empty());
        assert_eq!(pipes.overdue(7_999, |_| false), [8]);
    }
}
