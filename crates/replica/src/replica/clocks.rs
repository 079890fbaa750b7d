//! The time that the producers keep together, so that a wrong clock delays nobody.
//!
//! A producer measures every other's clock against its own, and keeps the latest time that the
//! clocks of a majority of all producers have reached. So a minority cannot move the chain's time
//! while the rest are up, and can never move it forward. A block that is dated too far ahead would
//! stop the chain until then, so every doubt is settled towards the earlier time.

use marrowgate_types::{Committee, ProducerId, Timestamp};

use super::Replica;
use crate::{Peer, Pulse};

/// A longer round trip tells too little, and may span a pause or a jump of the clock.
const MAX_ROUND_TRIP_MS: u64 = 1_000;
/// Clocks that are this close agree.
const AGREEMENT_MS: u64 = 20;
/// A measurement is dropped at this age.
const MAX_AGE_MS: u64 = 3_000;
/// A node reads its clock several times a second, so a longer gap is a jump or a pause.
const JUMP_MS: u64 = 2_000;
/// The clocks of just half of the producers are followed only this near to the last block's time.
const NEAR_MS: u64 = 30_000;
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

#[derive(Debug)]
pub(super) struct Clocks {
    me: ProducerId,
    majority: usize,
    readings: Vec<Option<Reading>>,
    /// How far the producers' time is ahead of this node's clock.
    correction_ms: i64,
    /// This node's clock when it was last read.
    read_at: Option<Timestamp>,
    /// After a jump, when to believe this node's clock if no majority has been measured by then.
    doubts_until: Option<Timestamp>,
    /// For each producer whose clock is wrong, the uptime at which to report it.
    reports: Vec<Option<u64>>,
}

impl Clocks {
    pub(super) fn new(committee: &Committee, me: ProducerId) -> Self {
        let (readings, reports) = (vec![None; committee.size()], vec![None; committee.size()]);
        let (majority, read_at, doubts_until) = (committee.majority(), None, None);
        Self { me, majority, readings, correction_ms: 0, read_at, doubts_until, reports }
    }

    /// The producers' time when this node's clock shows `now`. A jump of that clock voids every
    /// measurement: a correction for a slow clock must not outlast its repair.
    pub(super) fn time(&mut self, now: Timestamp) -> Timestamp {
        let before = self.read_at.replace(now).unwrap_or(now);
        if before.0.abs_diff(now.0) > JUMP_MS {
            self.readings.fill(None);
            // Until the others have been heard, a jump forward is taken not to have happened.
            let doubted_ms = if self.majority > 1 { now.ms_since(before) } else { 0 };
            self.correction_ms = 0_i64.saturating_sub_unsigned(doubted_ms);
            self.doubts_until = Some(now.after_ms(JUMP_MS));
        }
        if self.doubts_until.take_if(|until| *until <= now).is_some() {
            self.correction_ms = 0;
        }
        Timestamp(now.0.saturating_add_signed(self.correction_ms))
    }

    /// How far a producer's clock is ahead of the producers' time, if that is known.
    pub(super) fn error_ms(&self, producer: ProducerId) -> Option<i64> {
        let ahead_ms =
            if producer == self.me { 0 } else { self.readings[producer.index()]?.ahead_ms };
        Some(ahead_ms.saturating_sub(self.correction_ms))
    }

    /// Takes a peer's clock, `theirs`, which came at `now` with an `echo` of this node's.
    fn measure(
        &mut self,
        peer: ProducerId,
        (theirs, echo): (Timestamp, Timestamp),
        now: Timestamp,
        uptime_ms: u64,
    ) {
        self.time(now);
        let round_trip_ms = now.0.abs_diff(echo.0);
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

    /// Chooses the clock to follow. Without a majority's readings it keeps the last choice.
    fn agree(&mut self, now: Timestamp, last_block: Timestamp, uptime_ms: u64) {
        for reading in &mut self.readings {
            reading.take_if(|reading| reading.uptime_ms + MAX_AGE_MS < uptime_ms);
        }
        let others = self.readings.iter().flatten().map(|reading| reading.ahead_ms);
        let mut clocks: Vec<_> = others.chain([0]).collect();
        clocks.sort_unstable();
        let Some(spare) = clocks.len().checked_sub(self.majority) else { return };
        let since_block =
            |ahead_ms: i64| now.0.saturating_add_signed(ahead_ms).checked_signed_diff(last_block.0);
        // If just half of the clocks have fallen behind the chain, the other half are right.
        let has_fallen = since_block(clocks[spare]).is_some_and(|ms| ms < -(WRONG_MS as i64));
        let half = clocks.get(spare + 1).filter(|&&ahead_ms| {
            let is_near = since_block(ahead_ms).is_some_and(|ms| ms.unsigned_abs() < NEAR_MS);
            self.readings.len().is_multiple_of(2) && has_fallen && is_near
        });
        (self.correction_ms, self.doubts_until) = (*half.unwrap_or(&clocks[spare]), None);
    }

    /// How wrong a producer's clock is, if it is time to say so.
    fn report(&mut self, producer: ProducerId, uptime_ms: u64) -> Option<i64> {
        let error_ms = self.error_ms(producer).filter(|it| it.unsigned_abs() >= WRONG_MS);
        let report = &mut self.reports[producer.index()];
        *report = error_ms.map(|_| report.unwrap_or(uptime_ms + PATIENCE_MS));
        report.take_if(|due_ms| *due_ms <= uptime_ms)?;
        *report = Some(uptime_ms + REMINDER_GAP_MS);
        error_ms
    }
}

impl Replica {
    /// Measures another producer's clock by its pulse, and names whichever clock is wrong.
    pub(super) fn read_clock(&mut self, from: Peer, pulse: &Pulse) {
        let (Some(producer), Some(peer)) = (self.role.producer_mut(), from.producer()) else {
            return;
        };
        let Some(exchange) = pulse.clocks() else { return };
        self.health.timed_trip(peer, self.now.0.abs_diff(exchange.1.0));
        let (clocks, last_block) = (&mut producer.clocks, self.chain.confirmed().state.time());
        clocks.measure(peer, exchange, self.now, self.uptime_ms);
        clocks.agree(self.now, last_block, self.uptime_ms);
        let describe = |error_ms: i64| {
            let way = if error_ms > 0 { "fast" } else { "slow" };
            format!("{} ms {way}", error_ms.unsigned_abs())
        };
        if let Some(error) = clocks.report(clocks.me, self.uptime_ms).map(describe) {
            tracing::warn!(
                "this node's clock is {error}. It keeps the other producers' time meanwhile: check \
                 that NTP is running"
            );
        }
        if let Some(error) = clocks.report(peer, self.uptime_ms).map(describe) {
            let name = &self.config.genesis.producers[peer.index()].name;
            tracing::warn!("the clock of producer {name:?} is {error}: tell its operator");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: i64 = 3_600_000;
    const TRUE: Timestamp = Timestamp(1_800_000_000_000);

    /// How wrong the time is that the first of `producers` keeps, when those that it hears have
    /// clocks that are wrong by `errors_ms`.
    fn kept(producers: usize, errors_ms: &[i64]) -> i64 {
        let (readings, reports) = (vec![None; producers], vec![None; producers]);
        let (me, majority) = (ProducerId(0), producers / 2 + 1);
        let (read_at, doubts_until) = (None, None);
        let mut clocks =
            Clocks { me, majority, readings, correction_ms: 0, read_at, doubts_until, reports };
        let clock = |error_ms: i64| Timestamp(TRUE.0.saturating_add_signed(error_ms));
        let now = clock(errors_ms[0]);
        for (id, &error_ms) in (0..).zip(errors_ms).skip(1) {
            let exchange = (clock(error_ms - 20), Timestamp(now.0 - 40));
            clocks.measure(ProducerId(id), exchange, now, 0);
        }
        clocks.agree(now, clock(-1_000), 0);
        let kept = clocks.time(now).0.checked_signed_diff(TRUE.0).unwrap();
        let repaired = now.after_ms(HOUR_MS as u64);
        assert_eq!(clocks.time(repaired), now);
        let believed = repaired.after_ms(JUMP_MS);
        assert_eq!(clocks.time(believed), believed);
        kept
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
        assert_eq!(kept(3, &[-5_000, HOUR_MS]), -5_000);
        assert_eq!(kept(2, &[-5_000, HOUR_MS]), -5_000);
        assert_eq!(kept(4, &[-5_000, 0, HOUR_MS]), 0);
    }
}
