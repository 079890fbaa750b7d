//! Refusing whole requests before they have cost anything.
//!
//! The door refuses a share of all requests while the node is *late*. A *probe* measures that: the
//! door asks its caller for one now and then, and the caller passes it through the same queues as a
//! request. It spares requests of a size that has had little of the node's time, so that a flood of
//! long lists keeps no lone payment out.
//!
//! The door is also *shut* for a while after the inbox has had no room for an ordinary transaction.
//! Only those with a share of their own then get in.

use std::sync::Arc;

use marrowgate_types::Action;
use parking_lot::Mutex;

use crate::Moment;

/// While this many signatures await their check, requests are refused. It is 0.2 to 0.6 s of a core.
const MAX_UNCHECKED: usize = 32_768;
const PROBE_GAP_MS: u64 = 50;
/// The share that is refused grows from none at the first lateness to all at the second.
const LATE_MS: u64 = 200;
const HOPELESS_MS: u64 = 800;
/// A node that is late with fewer requests than this meanwhile is not late because of them.
const CROWD: u32 = 32;
/// A probe behind this many signatures shows how long each takes. The door then knows how late the
/// node is from their number alone, without waiting for the next probe to be late.
const MANY_UNCHECKED: usize = 256;
/// A probe also waits for checks that are under way, and for a core. That only ever adds to its time,
/// so the quickest pace that a probe has shown is believed for this long.
const PACE_MS: u64 = 4_000;
/// Refusing a lone transaction costs most of what taking it would, so the refused must not all come
/// straight back. Each is told to wait a millisecond for every refusal of the last second, within these.
const LEAST_RETRY_MS: u64 = 100;
const LONGEST_RETRY_MS: u64 = 4_000;
const SECOND_MS: u64 = 1_000;
/// A slow node is kept busy by far fewer refusals than that. So the time also grows by a step with each
/// second in which a crowd was refused, and over so many for each that was let in. It shrinks by a step
/// with any other second.
const BACKOFF_STEP_MS: u64 = 250;
const REFUSED_PER_TAKEN: u64 = 2;
const SMALL_REQUEST_BYTES: usize = 1 << 10;
const MIDDLING_REQUEST_BYTES: usize = 16 << 10;
/// A size is spared while it has had less than one part in so many of the work that was let in.
const SPARED_PARTS: u64 = 4;

/// A node's door for clients' transactions. Clones share it, so that any thread can ask.
#[derive(Debug, Clone, Default)]
pub struct Door(Arc<Mutex<State>>);

/// What the door says to a request.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Passage {
    /// What keeps it out, and in how many milliseconds to try again.
    pub refusal: Option<(Shortage, u64)>,
    /// Whether the caller is to send a probe, and to [say](Door::end_probe) when that is through.
    pub starts_probe: bool,
}

/// What a node has too little of.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Shortage {
    /// Time for signature checks. The whole request is refused.
    Checks,
    /// Time for requests. The whole request is refused.
    Time,
    /// Room in blocks or on the links. What [has a share of its own](Door::has_own_share) may go on.
    Room,
}

#[derive(Debug, Default)]
struct State {
    /// Until when it is shut, and the time to retry that the inbox gave.
    shut: Option<(Moment, u64)>,
    /// When the probe that is under way began, and how many requests have come since.
    probe: Option<(Moment, u32)>,
    /// The signatures that were ahead of it.
    ahead: usize,
    pace: Option<Pace>,
    /// When the last one ended, and the lateness that it found.
    found: Option<(Moment, u64)>,
    /// Grows with each request by the share to refuse. A whole one is a refusal.
    owed: u64,
    retries: Retries,
    taken: Taken,
}

/// What the time to retry is worked out from.
#[derive(Debug, Default)]
struct Retries {
    /// When this second of counting began.
    began: Option<Moment>,
    /// The requests of this second.
    taken: u64,
    refused: u64,
    /// The refusals of the second before.
    refused_before: u64,
    backoff_ms: u64,
}

impl Retries {
    fn advance(&mut self, now: Moment) {
        let seconds = now.ms_since(*self.began.get_or_insert(now)) / SECOND_MS;
        if seconds == 0 {
            return;
        }
        let is_thronged =
            self.refused >= CROWD.into() && self.refused > REFUSED_PER_TAKEN * self.taken;
        let steps_up = u64::from(is_thronged);
        let backoff_ms = (self.backoff_ms + steps_up * BACKOFF_STEP_MS)
            .saturating_sub((seconds - steps_up) * BACKOFF_STEP_MS)
            .min(LONGEST_RETRY_MS);
        let refused_before = if seconds == 1 { self.refused } else { 0 };
        *self = Self { began: Some(now), taken: 0, refused: 0, refused_before, backoff_ms };
    }

    /// Gives the least time that a refused request is to wait.
    fn refuse(&mut self) -> u64 {
        self.refused += 1;
        // Equal times would bring those who met a shut door back at the same point of a later slot.
        let sixteenths = 12 + self.refused % 9;
        self.refused
            .max(self.refused_before)
            .min(LONGEST_RETRY_MS)
            .max(self.backoff_ms * sixteenths / 16)
    }
}

/// How quickly signatures are checked: a probe behind so many took `ms`.
#[derive(Debug, Clone, Copy)]
struct Pace {
    signatures: usize,
    ms: u64,
    measured: Moment,
}

impl Pace {
    fn ms_for(self, signatures: usize) -> u64 {
        self.ms * signatures as u64 / self.signatures as u64
    }

    fn outweighs(self, newer: Self) -> bool {
        newer.measured.ms_since(self.measured) < PACE_MS && self.ms_for(newer.signatures) < newer.ms
    }
}

/// The work of the small, middling and large requests that were let in lately. It halves every second.
#[derive(Debug, Default)]
struct Taken {
    bytes: [u64; 3],
    halved: Option<Moment>,
}

impl Taken {
    fn size(bytes: usize) -> usize {
        usize::from(bytes > SMALL_REQUEST_BYTES) + usize::from(bytes > MIDDLING_REQUEST_BYTES)
    }

    fn spares(&mut self, now: Moment, bytes: usize) -> bool {
        let seconds = now.ms_since(*self.halved.get_or_insert(now)) / SECOND_MS;
        if seconds > 0 {
            (self.bytes, self.halved) = (self.bytes.map(|it| it >> seconds.min(63)), Some(now));
        }
        SPARED_PARTS * self.bytes[Self::size(bytes)] < self.bytes.iter().sum()
    }

    /// A request costs about as much by itself as the bytes of a small one do.
    fn add(&mut self, bytes: usize) {
        self.bytes[Self::size(bytes)] += (SMALL_REQUEST_BYTES + bytes) as u64;
    }
}

impl Door {
    /// Judges a request of so many `bytes`, which comes while so many signatures are `unchecked`.
    pub fn pass(&self, now: Moment, unchecked: usize, bytes: usize) -> Passage {
        let mut state = self.0.lock();
        let starts_probe = state.start_probe(now);
        if starts_probe {
            state.ahead = unchecked;
        }
        let is_spared = state.taken.spares(now, bytes);
        let shortage = if unchecked >= MAX_UNCHECKED * if is_spared { 2 } else { 1 } {
            Some((Shortage::Checks, LEAST_RETRY_MS))
        } else if !is_spared && state.is_turned_away(now, unchecked) {
            Some((Shortage::Time, LEAST_RETRY_MS))
        } else {
            state.shut.filter(|&(until, _)| now < until).map(|(_, ms)| (Shortage::Room, ms))
        };
        state.retries.advance(now);
        if shortage.is_none() {
            state.taken.add(bytes);
            state.retries.taken += 1;
        }
        let refusal = shortage.map(|(it, ms)| (it, ms.max(state.retries.refuse())));
        Passage { refusal, starts_probe }
    }

    /// Notes that the probe has come through.
    pub fn end_probe(&self, now: Moment) {
        let mut state = self.0.lock();
        if let Some((began, _)) = state.probe.filter(|_| state.ahead >= MANY_UNCHECKED) {
            let newer = Pace { signatures: state.ahead, ms: now.ms_since(began), measured: now };
            state.pace = state.pace.filter(|it| it.outweighs(newer)).or(Some(newer));
        }
        (state.found, state.probe) = (Some((now, state.probed_ms(now))), None);
    }

    /// Whether a node that is full may still have room for it.
    pub fn has_own_share(action: &Action) -> bool {
        action.call().is_some()
            || matches!(action, Action::Cancel { .. } | Action::TopUp { .. } | Action::Stop { .. })
    }

    /// Whether it keeps ordinary transactions out for lack of room.
    pub fn is_shut(&self, now: Moment) -> bool {
        self.0.lock().shut.is_some_and(|(until, _)| now < until)
    }

    /// Keeps ordinary transactions out for `ms`.
    pub(crate) fn shut(&self, now: Moment, ms: u64) {
        self.0.lock().shut = Some((now.after_ms(ms), ms));
    }

    /// Lets them in again, since room has been made. Waiting out the time would leave a block short.
    pub(crate) fn open(&self) {
        self.0.lock().shut = None;
    }
}

impl State {
    fn start_probe(&mut self, now: Moment) -> bool {
        if let Some((_, requests)) = &mut self.probe {
            *requests = requests.saturating_add(1);
            return false;
        }
        let is_due = self.found.is_none_or(|(at, _)| now.ms_since(at) >= PROBE_GAP_MS);
        self.probe = is_due.then_some((now, 1));
        is_due
    }

    fn probed_ms(&self, now: Moment) -> u64 {
        let crowded = self.probe.filter(|&(_, requests)| requests >= CROWD);
        crowded.map_or(0, |(began, _)| now.ms_since(began))
    }

    fn is_turned_away(&mut self, now: Moment, unchecked: usize) -> bool {
        const WHOLE: u64 = HOPELESS_MS - LATE_MS;
        // What a probe found holds for as long as the queue that it found would take.
        let found = self.found.filter(|&(at, ms)| now < at.after_ms(ms));
        let late_ms = found.map_or(0, |(_, ms)| ms).max(self.probed_ms(now));
        let pace = self.pace.filter(|_| unchecked >= MANY_UNCHECKED);
        let late_ms = late_ms.max(pace.map_or(0, |it| it.ms_for(unchecked)));
        self.owed += late_ms.saturating_sub(LATE_MS).min(WHOLE);
        let is_refused = self.owed >= WHOLE;
        self.owed %= WHOLE;
        is_refused
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONE: usize = 170;

    /// The times to retry among 1,000 requests, after a probe that took `ms` while `meanwhile` came.
    fn refusals(ms: u64, meanwhile: u32) -> Vec<u64> {
        let (door, began) = (Door::default(), Moment(0));
        assert_eq!((0..meanwhile).filter(|_| door.pass(began, 0, LONE).starts_probe).count(), 1);
        let ended = began.after_ms(ms);
        door.end_probe(ended);
        let refusals =
            (0..1_000).filter_map(|_| Some(door.pass(ended, 0, LONE).refusal?.1)).collect();
        assert_eq!(door.pass(ended.after_ms(ms), 0, LONE).refusal, None, "it opens by itself");
        refusals
    }

    #[test]
    fn the_later_a_crowded_node_is_the_more_it_refuses() {
        assert_eq!([150, 500, 2_000].map(|ms| refusals(ms, 100).len()), [0, 500, 1_000]);
    }

    #[test]
    fn a_node_that_is_late_with_few_requests_refuses_none() {
        assert_eq!(refusals(2_000, 5).len(), 0);
    }

    #[test]
    fn the_more_are_refused_the_longer_they_are_told_to_wait() {
        let waits_ms = refusals(2_000, 100);
        assert_eq!((waits_ms[0], waits_ms[999]), (100, 1_000));
    }

    #[test]
    fn the_time_to_retry_grows_while_most_of_a_crowd_is_refused_and_then_shrinks() {
        let door = Door::default();
        let longest_ms = |second: i64, taken, refused| {
            let ask = |unchecked| {
                let now = Moment(1_000 * second);
                let passage = door.pass(now, unchecked, LONE);
                door.end_probe(now);
                passage.refusal.map(|(_, ms)| ms)
            };
            assert!((0..taken).all(|_| ask(0).is_none()));
            (0..refused).filter_map(|_| ask(2 * MAX_UNCHECKED)).max().unwrap()
        };
        assert!((0..20).all(|second| longest_ms(second, 0, CROWD - 1) == LEAST_RETRY_MS));
        assert!((20..40).all(|second| longest_ms(second, 50, 100) == LEAST_RETRY_MS));
        let growing = Vec::from_iter((40..60).map(|second| longest_ms(second, 10, 100)));
        assert_eq!([growing[0], growing[4], growing[19]], [100, 1_250, 5_000]);
        assert_eq!([longest_ms(69, 0, 9), longest_ms(80, 0, 9)], [2_500, 100]);
    }

    #[test]
    fn a_few_large_requests_are_refused_by_the_time_that_their_checks_will_take() {
        let door = Door::default();
        assert!(door.pass(Moment(0), 1_000, LONE).starts_probe);
        door.end_probe(Moment(250));
        let is_refused = |unchecked| door.pass(Moment(300), unchecked, LONE).refusal.is_some();
        assert_eq!([0, 800, 3_200, 800].map(is_refused), [false, false, true, false]);
    }

    #[test]
    fn a_probe_that_waited_for_something_else_does_not_make_checks_seem_slow() {
        let door = Door::default();
        let is_refused_after = |began, ahead, took_ms| {
            assert!(door.pass(Moment(began), ahead, LONE).starts_probe);
            door.end_probe(Moment(began + took_ms));
            door.pass(Moment(began + took_ms), 10_000, LONE).refusal.is_some()
        };
        assert!(!is_refused_after(0, 12_000, 116));
        assert!(!is_refused_after(200, 800, 80));
        assert!(is_refused_after(5_000, 800, 80), "by now the node may really be slower");
    }

    #[test]
    fn a_flood_of_lists_keeps_lone_payments_out_only_once_those_are_a_flood_too() {
        let door = Door::default();
        let enters = |ms, bytes| door.pass(Moment(ms), 0, bytes).refusal.is_none();
        assert!((0..CROWD).all(|_| enters(0, 1_000 * LONE)));
        assert!(!enters(HOPELESS_MS as i64, 1_000 * LONE));
        let lone = (0..10_000).filter(|_| enters(HOPELESS_MS as i64, LONE)).count();
        assert!((1_000..2_000).contains(&lone), "{lone}");
    }

    #[test]
    fn a_shut_door_opens_by_itself() {
        let door = Door::default();
        door.shut(Moment(0), 2_000);
        let refusals = [1_999, 2_000].map(|ms| door.pass(Moment(ms), 0, LONE).refusal);
        assert_eq!(refusals, [Some((Shortage::Room, 2_000)), None]);
    }
}
