//! Load shedding: refusing whole submissions before they have cost anything.
//!
//! After the replica has refused a transfer because it is full, the gate refuses transfers for a while.
//! It also refuses a share of all requests while the node itself is *late*. A probe measures that by
//! passing through the same queues as a request: the API's tasks, and the signature checks.

use std::sync::Arc;
use std::time::{Duration, Instant};

use marrowgate_api::Problem;
use marrowgate_process::Checker;
use parking_lot::Mutex;

use crate::reply::{Refused, Reply};

const PROBE_GAP: Duration = Duration::from_millis(50);
/// The share that is refused grows from none at the first lateness to all at the second.
const LATE_MS: u64 = 200;
const HOPELESS_MS: u64 = 800;
/// A node that is late with fewer requests than this meanwhile is not late because of them.
const CROWD: u32 = 32;
/// Refusing a lone transaction costs most of what taking it would, so the refused must not all come
/// straight back. Each is told to wait a millisecond for every refusal of the last second, up to this.
const LONGEST_RETRY_MS: u64 = 4_000;
const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub(crate) struct Gate(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    shut: Option<(Instant, Problem)>,
    /// When the probe that is under way began, and how many requests have come since.
    probe: Option<(Instant, u32)>,
    /// When the last one ended, and the lateness that it found.
    found: Option<(Instant, u64)>,
    /// Grows with each request by the share to refuse. A whole one is a refusal.
    owed: u64,
    /// When this second of counting began, its refusals, and those of the second before.
    refusals: Option<(Instant, u64, u64)>,
}

impl Gate {
    /// Refuses a request, or lets it in and gives the replica's refusal if the gate is shut.
    pub(super) fn pass(&self, checker: &Checker) -> Reply<Option<Problem>> {
        let (mut state, now) = (self.0.lock(), Instant::now());
        if state.start_probe(now) {
            let (gate, checker) = (self.clone(), checker.clone());
            tokio::spawn(async move {
                // A task that is spawned or woken by another jumps the queue. One woken by a timer does not.
                tokio::time::sleep(Duration::from_millis(1)).await;
                checker.all_hold(Vec::new()).await;
                gate.0.lock().end_probe(Instant::now());
            });
        }
        if let Some(problem) = state.refusal(now) {
            return Err(problem.into());
        }
        let shut = state.shut.clone().filter(|(until, _)| now < *until);
        Ok(shut.map(|(_, problem)| state.spread(problem, now)))
    }

    /// Has transfers refused with `problem`, until its time to retry.
    pub(super) fn shut(&self, problem: &Problem) {
        let pause = Duration::from_millis(problem.retry_after_ms.unwrap_or(0));
        self.0.lock().shut = Some((Instant::now() + pause, problem.clone()));
    }
}

impl State {
    fn start_probe(&mut self, now: Instant) -> bool {
        if let Some((_, requests)) = &mut self.probe {
            *requests += 1;
            return false;
        }
        let is_due = self.found.is_none_or(|(at, _)| now >= at + PROBE_GAP);
        self.probe = is_due.then_some((now, 1));
        is_due
    }

    fn end_probe(&mut self, now: Instant) {
        self.found = Some((now, self.probed_ms(now)));
        self.probe = None;
    }

    fn probed_ms(&self, now: Instant) -> u64 {
        let crowded = self.probe.filter(|&(_, requests)| requests >= CROWD);
        crowded.map_or(0, |(began, _)| (now - began).as_millis() as u64)
    }

    fn refusal(&mut self, now: Instant) -> Option<Problem> {
        let refused = self.is_turned_away(now).then(|| Refused::busy("with requests"))?;
        Some(self.spread(refused.into_problem(), now))
    }

    /// Makes the wait long enough that the refused do not all come back at once.
    fn spread(&mut self, problem: Problem, now: Instant) -> Problem {
        let retry_after_ms = problem.retry_after_ms.unwrap_or(0).max(self.count_refusal(now));
        problem.retry_after_ms(retry_after_ms)
    }

    fn is_turned_away(&mut self, now: Instant) -> bool {
        const WHOLE: u64 = HOPELESS_MS - LATE_MS;
        // What a probe found holds for as long as the queue that it found would take.
        let found = self.found.filter(|&(at, ms)| now < at + Duration::from_millis(ms));
        let late_ms = found.map_or(0, |(_, ms)| ms).max(self.probed_ms(now));
        self.owed += late_ms.saturating_sub(LATE_MS).min(WHOLE);
        let is_refused = self.owed >= WHOLE;
        self.owed %= WHOLE;
        is_refused
    }

    /// Gives the least time that the refused request is to wait.
    fn count_refusal(&mut self, now: Instant) -> u64 {
        let (began, count, before) = self.refusals.get_or_insert((now, 0, 0));
        if now >= *began + SECOND {
            *before = if now < *began + 2 * SECOND { *count } else { 0 };
            (*began, *count) = (now, 0);
        }
        *count += 1;
        (*count).max(*before).min(LONGEST_RETRY_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The refusals among 1,000 requests, after a probe that took `ms` while `meanwhile` came.
    fn refusals(ms: u64, meanwhile: u32) -> Vec<Problem> {
        let (mut state, began) = (State::default(), Instant::now());
        assert_eq!((0..meanwhile).filter(|_| state.start_probe(began)).count(), 1);
        let ended = began + Duration::from_millis(ms);
        state.end_probe(ended);
        let refusals = (0..1_000).filter_map(|_| state.refusal(ended)).collect();
        assert!(state.refusal(ended + Duration::from_millis(ms)).is_none(), "it opens by itself");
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
        let waits_ms: Vec<_> = refusals(2_000, 100).iter().map(|it| it.retry_after_ms).collect();
        assert_eq!((waits_ms[0], waits_ms[999]), (Some(100), Some(1_000)));
    }
}
