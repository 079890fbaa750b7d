//! Lets a thread that serves a crowd take its work in rounds.
//!
//! On a small virtual machine, waking a thread costs more than reading a request or checking a vote.
//! So while many senders are at work, a thread that has nothing left to do *naps* before it looks
//! again, and nothing wakes it meanwhile. It then finds several things to do at once. Without a crowd
//! it never naps, so a lone sender loses no time. See `journal/wait-on-machines.md`.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant};

use crate::moment;

/// A crowd counts as present for this long after it was last seen.
const CROWD_MS: u64 = 50;

/// When the threads of a pool nap. Clones share it.
#[derive(Debug, Clone)]
pub struct Naps {
    round: Duration,
    crowded_until: Arc<AtomicI64>,
}

thread_local! {
    /// When this thread's present round began.
    static BEGAN: Cell<Option<Instant>> = const { Cell::new(None) };
}

impl Naps {
    /// In a crowd, rounds begin `round` apart. That is also the most that any work is delayed.
    pub fn new(round: Duration) -> Self {
        Self { round, crowded_until: Arc::default() }
    }

    /// Notes that many senders are at work.
    pub fn note_crowd(&self) {
        self.crowded_until.store(moment().after_ms(CROWD_MS).0, Ordering::Relaxed);
    }

    /// Sleeps for the rest of the calling thread's round. One that was busy throughout does not sleep.
    pub fn take(&self) {
        self.take_in_round_of(self.round);
    }

    /// The same, for a thread whose work can wait for a longer `round` at present.
    pub fn take_in_round_of(&self, round: Duration) {
        if moment().0 < self.crowded_until.load(Ordering::Relaxed) {
            let spent = BEGAN.get().map_or(round, |began| began.elapsed());
            std::thread::sleep(round.saturating_sub(spent));
            BEGAN.set(Some(Instant::now()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounds_keep_their_distance_in_a_crowd() {
        let (naps, began) = (Naps::new(Duration::from_millis(5)), Instant::now());
        naps.crowded_until.store(i64::MAX, Ordering::Relaxed);
        (0..5).for_each(|_| naps.take());
        assert!(began.elapsed() >= Duration::from_millis(20));
    }

    #[test]
    fn nobody_naps_once_the_crowd_has_gone() {
        let (naps, began) = (Naps::new(Duration::from_secs(20)), Instant::now());
        naps.note_crowd();
        naps.take();
        std::thread::sleep(Duration::from_millis(CROWD_MS + 1));
        naps.take();
        assert!(began.elapsed() < naps.round);
    }
}
