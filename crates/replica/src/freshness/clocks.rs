//! The time that the producers keep together, so that a wrong clock delays nobody.
//!
//! A producer measures every other's clock against its own, and keeps the latest time that the
//! clocks of a majority of all producers have reached. So a minority cannot move the chain's time
//! while the rest are up, and can never move it forward. What a block's time has closed stays closed,
//! so every doubt is settled towards the earlier time.
//!
//! The chain is a clock too: the last block's time, and what has passed since. A clock that is *behind*
//! that by more than a leader may date its block ahead is wrong, or the chain's time is, and either way
//! no block could be made by it. If under a majority are behind, the slowest of the other clocks counts,
//! which is no later than any that is right. Where that one may be fast, it gives only the pace, and the
//! chain goes on from its own time. If a majority are behind, the chain's time goes on at half speed, until
//! the clocks have caught up with it.
//!
//! These rules keep blocks coming, but cannot always keep their time right. That time is *in doubt*
//! unless the clocks of a majority of all producers bear it out, and every node then says so.

use marrowgate_types::{Committee, ProducerId, Timestamp};

use crate::Now;

/// A longer round trip tells too little, and may span a pause.
const MAX_ROUND_TRIP_MS: u64 = 1_000;
/// Clocks that are this close agree.
pub(super) const AGREEMENT_MS: u64 = 20;
/// A measurement is dropped at this age.
const MAX_AGE_MS: u64 = 3_000;
/// The wall clock has jumped if it gains or loses this much on the steady one between two looks.
const JUMP_MS: u64 = 500;
/// How long a jump forward is doubted while no majority has been measured.
const DOUBT_MS: u64 = 2_000;
/// A clock is behind the chain by a slot and this, which covers the error of two measurements.
const BEHIND_MS: u64 = MAX_ROUND_TRIP_MS;
/// A machine's steady clock gains less than one part in this many.
const DRIFT: u64 = 1_000;
/// A clock that is this far out is reported, once it has been so for a while.
const WRONG_MS: u64 = 500;
const PATIENCE_MS: u64 = 2_000;
const REMINDER_GAP_MS: u64 = 300_000;

/// One measurement of another producer.
#[derive(Debug, Clone, Copy)]
struct Reading {
    /// How far its clock is ahead of this node's.
    ahead_ms: i64,
    uptime_ms: u64,
}

/// The time in the chain's last block, and the uptime at which this node had that block.
#[derive(Debug, Clone, Copy)]
struct LastBlock {
    time: Timestamp,
    seen_ms: u64,
}

#[derive(Debug)]
pub(super) struct Clocks {
    me: ProducerId,
    producers: usize,
    majority: usize,
    readings: Vec<Option<Reading>>,
    /// How far the clock that is followed is ahead of this node's.
    correction_ms: i64,
    /// How far the time that is kept stays behind that clock, if the clock is in doubt.
    held_back_ms: u64,
    /// This node's clocks when they were last read.
    read_at: Option<Now>,
    /// After a jump, the uptime at which to believe this node's clock if no majority has been measured.
    doubts_until_ms: Option<u64>,
    /// There is none at the genesis, whose time may be a start that was agreed on.
    last_block: Option<LastBlock>,
    /// Whether the clock that is followed is behind the chain.
    is_behind: bool,
    /// Whether too few clocks bore out the time that is kept, when a majority's were last measured.
    pub(super) is_in_doubt: bool,
    /// The uptime from which to say that it is behind again.
    reminder_ms: u64,
    /// For each producer whose clock is wrong, the uptime at which to report it.
    reports: Vec<Option<u64>>,
}

impl Clocks {
    pub(super) fn new(committee: &Committee, me: ProducerId) -> Self {
        let mut clocks = Self::among(committee.size(), committee.majority(), me);
        clocks.seat(committee);
        clocks
    }

    /// Counts the clocks of `committee` from now on.
    pub(super) fn seat(&mut self, committee: &Committee) {
        (self.producers, self.majority) = (committee.size(), committee.majority());
        self.readings.resize(committee.roster().len(), None);
        self.reports.resize(committee.roster().len(), None);
        for (id, reading) in (0..).map(ProducerId).zip(&mut self.readings) {
            reading.take_if(|_| !committee.has(id));
        }
    }

    fn among(producers: usize, majority: usize, me: ProducerId) -> Self {
        Self {
            me,
            producers,
            majority,
            readings: vec![None; producers],
            correction_ms: 0,
            held_back_ms: 0,
            read_at: None,
            doubts_until_ms: None,
            last_block: None,
            is_behind: false,
            is_in_doubt: false,
            reminder_ms: 0,
            reports: vec![None; producers],
        }
    }

    /// The producers' time when this node's clocks show `now`. A jump of its wall clock voids every
    /// measurement: a correction for a slow clock must not outlast its repair.
    pub(super) fn time(&mut self, now: Now, uptime_ms: u64) -> Timestamp {
        let before = self.read_at.replace(now).unwrap_or(now);
        let expected = before.wall.after_ms(now.steady.ms_since(before.steady));
        if expected.0.abs_diff(now.wall.0) > JUMP_MS {
            self.readings.fill(None);
            // Until the others have been heard, a jump forward is taken not to have happened.
            let doubted_ms = if self.majority > 1 { now.wall.ms_since(expected) } else { 0 };
            (self.correction_ms, self.held_back_ms) =
                (0_i64.saturating_sub_unsigned(doubted_ms), 0);
            self.doubts_until_ms = Some(uptime_ms + DOUBT_MS);
        }
        if self.doubts_until_ms.take_if(|until_ms| *until_ms <= uptime_ms).is_some() {
            self.correction_ms = 0;
        }
        self.kept(now.wall, uptime_ms)
    }

    /// The time that is kept when this node's wall clock shows `wall`.
    fn kept(&self, wall: Timestamp, uptime_ms: u64) -> Timestamp {
        let ahead_ms = self.correction_ms.saturating_sub_unsigned(self.held_back_ms);
        let followed = Timestamp(wall.0.saturating_add_signed(ahead_ms));
        let slowed = |last: LastBlock| last.time.after_ms((uptime_ms - last.seen_ms) / 2);
        self.last_block.filter(|_| self.is_behind).map_or(followed, |it| slowed(it).max(followed))
    }

    /// How far a producer's clock is ahead of the one that is followed, if that is known.
    pub(super) fn error_ms(&self, producer: ProducerId) -> Option<i64> {
        let ahead_ms =
            if producer == self.me { 0 } else { self.readings[producer.index()]?.ahead_ms };
        Some(ahead_ms.saturating_sub(self.correction_ms))
    }

    /// Takes a peer's clock, `theirs`, which came at `now` at the end of a round trip.
    pub(super) fn measure(
        &mut self,
        peer: ProducerId,
        (theirs, round_trip_ms): (Timestamp, u64),
        now: Timestamp,
        uptime_ms: u64,
    ) {
        let then = Timestamp(now.0.saturating_sub(round_trip_ms / 2));
        if let Some(ahead_ms) = theirs.0.checked_signed_diff(then.0)
            && round_trip_ms <= MAX_ROUND_TRIP_MS
        {
            // Either way may have taken nearly the whole trip.
            let agrees = ahead_ms.unsigned_abs() <= round_trip_ms / 2 + AGREEMENT_MS;
            let ahead_ms = if agrees { 0 } else { ahead_ms };
            self.readings[peer.index()] = Some(Reading { ahead_ms, uptime_ms });
        }
    }

    pub(super) fn see_block(&mut self, time: Timestamp, uptime_ms: u64) {
        if self.last_block.is_none_or(|last| last.time != time) {
            self.last_block = Some(LastBlock { time, seen_ms: uptime_ms });
        }
    }

    /// Chooses the clock to follow. Without a majority's readings it keeps the last choice.
    pub(super) fn agree(&mut self, now: Timestamp, slot_ms: u64, uptime_ms: u64) {
        for reading in &mut self.readings {
            reading.take_if(|reading| reading.uptime_ms + MAX_AGE_MS < uptime_ms);
        }
        let others = self.readings.iter().flatten().map(|reading| reading.ahead_ms);
        let mut clocks: Vec<_> = others.chain([0]).collect();
        clocks.sort_unstable();
        let Some(spare) = clocks.len().checked_sub(self.majority) else { return };
        let chain = self.last_block.map_or(Timestamp::ZERO, |last| {
            let passed_ms = uptime_ms - last.seen_ms;
            last.time.after_ms(passed_ms - passed_ms / DRIFT)
        });
        let shows = |ahead_ms: i64| Timestamp(now.0.saturating_add_signed(ahead_ms));
        let behind = clocks.partition_point(|&it| chain.ms_since(shows(it)) > slot_ms + BEHIND_MS);
        let passes_over = (spare + 1..self.majority).contains(&behind);
        self.is_behind = behind > spare && !passes_over;
        self.correction_ms = clocks[if passes_over { behind } else { spare }];
        // It may be the chain's time that is wrong, and the next clock too. So that one is believed only
        // if it is no later than those of over a minority, or far nearer to the chain's time. Whose clock
        // it is must not count, or the producers would keep different times. For the same reason distances
        // are whole slots, which hides how long a block took to reach each of them.
        let slots = |ms: u64| ms.saturating_add(slot_ms / 4) / slot_ms;
        let lead = slots(shows(self.correction_ms).ms_since(chain));
        let is_near = lead <= slots(self.correction_ms.abs_diff(clocks[spare])) / 3;
        let are_many = clocks.len() - behind > (self.producers - self.majority).max(1);
        self.held_back_ms = if passes_over && !are_many && !is_near { lead * slot_ms } else { 0 };
        self.doubts_until_ms = None;
        let kept = self.kept(now, uptime_ms);
        let bears_out = |&&it: &&i64| shows(it).0.abs_diff(kept.0) <= slot_ms + BEHIND_MS;
        self.is_in_doubt = clocks.iter().filter(bears_out).count() < self.majority;
    }

    pub(super) fn remind_if_behind(&mut self, uptime_ms: u64) {
        if self.is_behind && self.reminder_ms <= uptime_ms {
            self.reminder_ms = uptime_ms + REMINDER_GAP_MS;
            tracing::warn!(
                "the chain's time is ahead of the producers' clocks, so blocks come at half their \
                 rate until those have caught up: check that NTP is running on every producer"
            );
        }
    }

    /// How wrong a producer's clock is, if it is time to say so.
    pub(super) fn report(&mut self, producer: ProducerId, uptime_ms: u64) -> Option<i64> {
        let error_ms = self.error_ms(producer).filter(|it| it.unsigned_abs() >= WRONG_MS);
        let report = &mut self.reports[producer.index()];
        *report = error_ms.map(|_| report.unwrap_or(uptime_ms + PATIENCE_MS));
        report.take_if(|due_ms| *due_ms <= uptime_ms)?;
        *report = Some(uptime_ms + REMINDER_GAP_MS);
        error_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Moment;

    const HOUR_MS: i64 = 3_600_000;
    const TRUE: Timestamp = Timestamp(1_800_000_000_000);

    /// How wrong the time is that the first of `producers` keeps, when those that it hears have
    /// clocks that are wrong by `errors_ms`, and it has just seen a block whose time is `block_ms` off.
    fn kept_after(block_ms: i64, producers: usize, errors_ms: &[i64]) -> i64 {
        let mut clocks = Clocks::among(producers, producers / 2 + 1, ProducerId(0));
        let clock = |error_ms: i64| Timestamp(TRUE.0.saturating_add_signed(error_ms));
        let now = Now { wall: clock(errors_ms[0]), steady: Moment(0) };
        for (id, &error_ms) in (0..).zip(errors_ms).skip(1) {
            clocks.measure(ProducerId(id), (clock(error_ms - 20), 40), now.wall, 0);
        }
        clocks.see_block(clock(block_ms), 0);
        clocks.agree(now.wall, 2_000, 0);
        let kept = clocks.time(now, 0).0.checked_signed_diff(TRUE.0).unwrap();
        let right = errors_ms.iter().filter(|it| it.abs_diff(kept) <= 3_000).count();
        assert_eq!(clocks.is_in_doubt, right <= producers / 2);
        clocks.is_behind = false;
        let repaired = Now { wall: now.wall.after_ms(HOUR_MS as u64), ..now };
        assert_eq!(clocks.time(repaired, 0), now.wall);
        let believed =
            Now { wall: repaired.wall.after_ms(DOUBT_MS), steady: Moment(DOUBT_MS as i64) };
        assert_eq!(clocks.time(believed, DOUBT_MS), believed.wall);
        kept
    }

    fn kept(producers: usize, errors_ms: &[i64]) -> i64 {
        kept_after(-1_000, producers, errors_ms)
    }

    #[test]
    fn a_minority_of_wrong_clocks_moves_nobodys_time() {
        for wrong_ms in [3_000, -3_000, 300, -300, HOUR_MS, -HOUR_MS] {
            assert_eq!(kept(4, &[0, 0, 0, wrong_ms]), 0);
            assert_eq!(kept(4, &[wrong_ms, 0, 0, 0]), 0);
            assert_eq!(kept(5, &[wrong_ms, wrong_ms, 0, 0, 0]), 0);
        }
    }

    #[test]
    fn the_last_block_decides_an_even_split() {
        for wrong_ms in [-10_000, -HOUR_MS, 10_000, HOUR_MS] {
            assert_eq!(kept(4, &[0, 0, wrong_ms, wrong_ms]), 0);
            assert_eq!(kept(4, &[wrong_ms, wrong_ms, 0, 0]), 0);
        }
    }

    #[test]
    fn liars_who_outnumber_the_rest_of_a_bare_majority_cannot_move_the_time_forward() {
        assert_eq!(kept(7, &[0, HOUR_MS, HOUR_MS, i64::MAX / 4]), 0);
    }

    #[test]
    fn a_clock_that_is_behind_the_chain_does_not_follow_a_lone_fast_one() {
        for fast_ms in (HOUR_MS..HOUR_MS + 2_000).step_by(50) {
            // The last block is a second old, and only where in a slot the time falls is the fast clock's.
            for kept_ms in [2, 3].map(|producers| kept(producers, &[-5_000, fast_ms])) {
                assert!((-1_500..500).contains(&kept_ms) && (fast_ms - kept_ms) % 2_000 == 0);
            }
        }
        assert_eq!(kept(4, &[-5_000, 0, HOUR_MS]), 0);
    }

    #[test]
    fn a_lone_clock_that_gains_takes_the_chain_further_ahead_only_with_its_time_in_doubt() {
        // This node's clock is right, and the chain is 6 s ahead. The only other is far, or stays near.
        for (start_ms, percent) in
            [HOUR_MS as u64, 6_000].into_iter().flat_map(|it| [(it, 10), (it, 100)])
        {
            let (mut clocks, mut block) =
                (Clocks::among(3, 2, ProducerId(0)), TRUE.after_ms(6_000));
            for ms in (0..=600_000).step_by(100) {
                let now = Now { wall: TRUE.after_ms(ms), steady: Moment(ms as i64) };
                let fast = now.wall.after_ms(start_ms + ms * percent / 100);
                clocks.see_block(block, ms);
                clocks.measure(ProducerId(1), (fast, 0), now.wall, ms);
                clocks.agree(now.wall, 2_000, ms);
                block = block.max(Timestamp(clocks.time(now, ms).0 / 2_000 * 2_000));
                assert!(clocks.is_in_doubt, "after {ms} ms from {start_ms} at {percent}%");
            }
        }
    }

    #[test]
    fn a_slow_clock_does_not_hold_a_bare_majority_back_even_after_an_outage() {
        for block_ms in [-1_000, -35_000, -600_000] {
            assert_eq!(kept_after(block_ms, 3, &[0, -HOUR_MS]), 0);
            assert_eq!(kept_after(block_ms, 4, &[-HOUR_MS, 0, 0]), 0);
            assert_eq!(kept_after(block_ms, 7, &[0, -HOUR_MS, HOUR_MS, 500]), 0);
        }
    }

    #[test]
    fn a_block_that_a_liar_dates_a_slot_ahead_moves_nobodys_time() {
        assert_eq!(kept_after(2_500, 7, &[0, 0, 2_500, 2_500]), 0);
    }
}
