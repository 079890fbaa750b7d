//! How many extensions the producers have time for.
//!
//! Each producer times its work on blocks, and tells the others its *room*: the extensions that would
//! still fit a slot. A leader turns those reports into the plan that its block carries, and every node runs
//! just that many ahead of the next slot. This is policy: a block may name any number.
//! See `journal/one-budget-for-long-work.md`.

use marrowgate_types::{MAX_EXTENSIONS, Params, Rules};

use super::Chain;
use crate::Message;
use crate::io::Io;
use crate::peers::Peers;

/// The part of a slot that all work on a block may take, in percent. The rest is for the proposal's trip,
/// and for catching up.
const SHARE_PERCENT: u64 = 70;
/// Extensions give way to a producer that is this many blocks behind, if finality needs it.
const LAGGING_BLOCKS: u64 = 3;
/// An unchanged report is repeated this often, in case it was lost.
const REPEAT_MS: u64 = 30_000;

/// What this node's jobs have lately taken, in microseconds, with their waits for a core.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Room {
    beginning_us: u64,
    execution_us: u64,
    /// Unknown until one has run.
    extension_us: Option<u64>,
}

/// Follows a rise sooner than a fall. A job that took over a slot was probably paused.
fn mean_us(params: &Params, before_us: u64, took_ms: u64) -> u64 {
    let took_us = 1_000 * took_ms.min(params.block_time_ms);
    before_us.midpoint(took_us.max(before_us.midpoint(took_us)))
}

impl Room {
    fn extension_us(&self, params: &Params) -> u64 {
        self.extension_us.unwrap_or(1_000 * params.block_time_ms / 10)
    }

    pub(super) fn began(&mut self, params: &Params, took_ms: u64) {
        self.beginning_us = mean_us(params, self.beginning_us, took_ms);
    }

    pub(super) fn extended(&mut self, params: &Params, took_ms: u64) {
        self.extension_us = Some(mean_us(params, self.extension_us(params), took_ms));
    }

    /// A slow extension is forgotten by and by, since it could keep another from ever being timed.
    pub(super) fn executed(&mut self, params: &Params, took_ms: u64) {
        self.execution_us = mean_us(params, self.execution_us, took_ms);
        if self.extension_us(params) > Self::default().extension_us(params) {
            self.extension_us = self.extension_us.map(|us| us - us / 16);
        }
    }

    /// How long a block's beginning should take with so many `extensions`.
    pub(super) fn ahead_ms(&self, params: &Params, extensions: u8) -> u64 {
        (self.beginning_us + u64::from(extensions) * self.extension_us(params)) / 1_000
    }

    fn extensions(&self, params: &Params) -> u8 {
        let allowed_us = 1_000 * params.block_time_ms * SHARE_PERCENT / 100;
        let spare_us = allowed_us.saturating_sub(self.beginning_us + self.execution_us);
        (spare_us / self.extension_us(params).max(1)).min(MAX_EXTENSIONS.into()) as u8
    }
}

impl Chain {
    /// This producer's room, if the chain's rules have plans. One that is behind needs all its time.
    fn room(&self, io: &Io<'_>) -> Option<u8> {
        let has_plans = io.is_producer() && self.epochs().current().rules >= Rules::SIXTH;
        let is_behind = self.target_height() > self.confirmed().block.height.next();
        has_plans.then(|| if is_behind { 0 } else { self.execution.room.extensions(io.params) })
    }

    /// Tells the other producers of a change in this one's room.
    pub(crate) fn tell_room(&self, io: &mut Io<'_>, peers: &mut Peers) {
        let Some(room) = self.room(io) else { return };
        let mut to = Vec::new();
        for (&peer, link) in peers.links.iter_mut().filter(|(it, _)| it.producer().is_some()) {
            if link
                .told_room
                .is_none_or(|(told, ms)| told != room || ms + REPEAT_MS <= io.uptime_ms)
            {
                link.told_room = Some((room, io.uptime_ms));
                to.push(peer);
            }
        }
        if !to.is_empty() {
            io.send(to, &Message::Room(room));
        }
    }

    /// The extensions that the producers have room for, if the chain's rules have plans.
    pub(crate) fn plan_extensions(&self, io: &Io<'_>, peers: &Peers) -> Option<u8> {
        let others = peers.links.iter().filter(|(peer, link)| {
            peer.producer().is_some() && link.is_heard(io.params, io.uptime_ms)
        });
        let heights = others.clone().map(|(_, link)| link.status.confirmed);
        let mut heights = Vec::from_iter(heights.chain([self.confirmed().block.height]));
        heights.sort_unstable_by(|a, b| b.cmp(a));
        let quorums = [io.committee.final_quorum(), io.committee.majority()];
        let needed = heights.get(quorums[0] - 1);
        let quorum_lags = needed.is_some_and(|it| it.0 + LAGGING_BLOCKS <= self.target_height().0);
        let rooms = others.filter_map(|(_, link)| link.room).chain([self.room(io)?]).collect();
        Some(shared_room(rooms, quorums, quorum_lags))
    }
}

/// What all have room for but the slowest tenth, as far as the first of the `quorums` that they make up
/// can spare those. It is at least a quarter of what most have, so a minority that lies or cannot keep
/// up slows long work, and does not stop it. That does not hold while the final `quorum_lags`: extensions would
/// keep its slowest behind, and in the end blocks would be made [smaller](super::capacity) for it.
fn shared_room(mut rooms: Vec<u8>, quorums: [usize; 2], quorum_lags: bool) -> u8 {
    rooms.sort_unstable();
    let room = |rank: usize| rooms[rank].min(MAX_EXTENSIONS);
    let spared = quorums.iter().find_map(|&quorum| rooms.len().checked_sub(quorum)).unwrap_or(0);
    let least = if quorum_lags { 0 } else { room(rooms.len() / 2).div_ceil(4) };
    room(spared.min(rooms.len() / 10)).max(least)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn room_follows_the_load_and_comes_back_after_a_pause() {
        let (params, mut room) = (Params::default(), Room::default());
        let run = |room: &mut Room, execution_ms| {
            for _ in 0..30 {
                room.began(&params, 190);
                (0..room.extensions(&params)).for_each(|_| room.extended(&params, 150));
                room.executed(&params, execution_ms);
            }
            room.extensions(&params)
        };
        assert_eq!([100, 700, 1_300].map(|ms| run(&mut room, ms)), [7, 3, 0]);
        (0..5).for_each(|_| room.extended(&params, 60_000));
        assert_eq!(run(&mut room, 100), 7);
    }

    fn plan_among(heard: usize, some: &[u8], rest: u8, quorums: [usize; 2]) -> u8 {
        let rooms = some.iter().copied().chain(std::iter::repeat(rest));
        shared_room(rooms.take(heard).collect(), quorums, false)
    }

    #[test]
    fn the_plan_waits_for_slow_producers_that_a_quorum_needs() {
        let plan = |heard| plan_among(heard, &[5; 2], 12, [41, 31]);
        assert_eq!([43, 42, 41, 40, 33, 32, 30].map(plan), [12, 5, 5, 12, 12, 5, 5]);
    }

    #[test]
    fn one_producer_cannot_zero_a_small_plan() {
        assert_eq!([1, 0].map(|rest| plan_among(4, &[0], rest, [3, 3])), [1, 0]);
    }

    #[test]
    fn the_slower_producers_set_the_plan_and_a_minority_can_neither_stop_nor_inflate_it() {
        let plan = |some: &[u8], rest| plan_among(60, some, rest, [41, 31]);
        assert_eq!([plan(&[0; 6], 12), plan(&[5; 7], 12), plan(&[0; 19], 12)], [12, 5, 3]);
        assert_eq!([plan(&[u8::MAX; 19], 2), plan(&[], u8::MAX)], [2, MAX_EXTENSIONS]);
    }
}
