//! How many chunks of an upload are in flight.
//!
//! A block can hold many times more chunks than it can run, and holding them takes effort from everyone's calls. So chunks go
//! in *windows*, whose size follows how long the last ones took. The chain then always has some to run, and few that wait.

use std::ops::RangeInclusive;
use std::time::Duration;

/// How many windows are in flight.
pub(crate) const WINDOWS: usize = 4;
/// The chunks in one. Four of the largest take 80 MB.
const CHUNKS: RangeInclusive<usize> = 64..=5_000;
const FIRST_CHUNKS: usize = 256;
/// A window should take this many slots, of which two pass even if it does not wait. Short slots do not shorten its trips.
const AIM_SLOTS: u64 = 4;
const LEAST_AIM: Duration = Duration::from_secs(4);

pub(crate) struct Pace {
    aim: Duration,
    window: usize,
}

impl Pace {
    pub(crate) fn new(slot_ms: u64) -> Self {
        Self {
            aim: Duration::from_millis(AIM_SLOTS * slot_ms).max(LEAST_AIM),
            window: FIRST_CHUNKS,
        }
    }

    /// The size of the next window.
    pub(crate) fn window(&self) -> usize {
        self.window
    }

    /// Takes note of a window of `count` chunks that has ended. The size at most doubles, so that no block is surprised.
    pub(crate) fn observe(&mut self, count: usize, took: Duration) {
        let fitting = count as u128 * self.aim.as_millis() / took.as_millis().max(1);
        self.window = (fitting as usize).min(2 * count).clamp(*CHUNKS.start(), *CHUNKS.end());
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Uploads to a chain that holds a window a slot after it was sent, and runs so many chunks in each block. Gives the
    /// chunks that the last 20 of 40 blocks ran, and the most that were ever in flight.
    fn upload(per_block: usize) -> (usize, usize) {
        let (mut pace, mut open, mut ran, mut most) = (Pace::new(2_000), VecDeque::new(), 0, 0);
        for block in 0..40u64 {
            open.resize(WINDOWS, (block, pace.window(), pace.window()));
            most = most.max(open.iter().map(|it| it.1).sum());
            let mut room = per_block;
            for (_, _, left) in open.iter_mut().filter(|it| it.0 < block) {
                let count = room.min(*left);
                (room, *left) = (room - count, *left - count);
            }
            ran += if block >= 20 { per_block - room } else { 0 };
            while let Some((sent, count, _)) = open.pop_front_if(|it| it.2 == 0) {
                pace.observe(count, Duration::from_secs(2 * (block + 1 - sent)));
            }
        }
        (ran, most)
    }

    #[test]
    fn a_slow_chain_and_a_fast_one_are_both_kept_busy_with_a_few_blocks_of_chunks() {
        for per_block in [200, 500, 3_000] {
            let (ran, most) = upload(per_block);
            assert!(ran >= 19 * per_block && most <= 7 * per_block, "{per_block}: {ran}, {most}");
        }
    }
}
