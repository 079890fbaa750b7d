//! Has requests give way to a block that is short of a core.
//!
//! Priorities cannot do that. Without privileges a thread's can only be lowered, for good, and then
//! also against every other program. Linux also ranks threads only within one core. So a thread for
//! requests looks, between its rounds, at how long the thread that runs blocks has been queued for a
//! core meanwhile, and pauses in proportion. It holds no lock then, and it goes on when the block
//! ends. With a core to spare nothing is queued, and nobody pauses. See `journal/precedence.md`.

use std::cell::Cell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use marrowgate_replica::{Queue, View};
use parking_lot::{Condvar, Mutex};

/// A shorter pause would cost more than it gives, so it is added to the next.
const LEAST_PAUSE: Duration = Duration::from_millis(2);

/// A checkpoint is overdue with this many times the unsaved state that calls for one. Blocks wait for
/// it at twice as much.
const OVERDUE_TIMES: u64 = 4;

/// How much the node's blocks need the cores.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Need {
    /// It keeps up, so a payment that pauses for long could miss its block.
    Usual,
    /// It is behind, and its clients had better go elsewhere.
    Behind,
    /// So much state is unsaved that blocks wait for a checkpoint, or soon will.
    Saving,
}

impl Need {
    pub(super) fn of(view: &View, unsaved_bytes: u64, checkpoint_bytes: u64) -> Self {
        if unsaved_bytes / OVERDUE_TIMES > checkpoint_bytes {
            Self::Saving
        } else if view.is_lagging || !view.ready {
            Self::Behind
        } else {
            Self::Usual
        }
    }

    /// The pause that is due after the block has been `queued` for so long.
    fn pause(self, queued: Duration) -> Duration {
        let (times, longest_ms) = if self == Self::Usual { (3, 20) } else { (15, 200) };
        (queued * times).min(Duration::from_millis(longest_ms))
    }
}

/// One node's. Clones share it.
#[derive(Clone, Default)]
pub(super) struct Precedence(Arc<Shared>);

#[derive(Default)]
struct Shared {
    /// The scheduler's counts for the threads of `WATCHED`. Only Linux has them.
    counts: [OnceLock<File>; WATCHED.len()],
    is_running: Mutex<bool>,
    ended: Condvar,
}

/// A checkpoint may itself wait for pruning.
const WATCHED: [Queue; 3] = [Queue::Execute, Queue::Checkpoint, Queue::Prune];
type Queued = [Duration; WATCHED.len()];

thread_local! {
    /// The times for which this thread has given way, or was not to blame.
    static SETTLED: Cell<Queued> = const { Cell::new([Duration::ZERO; _]) };
}

impl Precedence {
    /// Notes that the calling thread runs the jobs of `queue`.
    pub(super) fn watch(&self, queue: Queue) {
        if let Some(at) = WATCHED.iter().position(|&it| it == queue)
            && let Ok(file) = File::open("/proc/thread-self/schedstat")
        {
            self.0.counts[at].get_or_init(|| file);
        }
    }

    /// Runs a job of `queue`, ahead of requests if it is work on a block.
    pub(super) fn run<T>(&self, queue: Queue, job: impl FnOnce() -> T) -> T {
        if queue != Queue::Execute {
            return job();
        }
        *self.0.is_running.lock() = true;
        let done = job();
        *self.0.is_running.lock() = false;
        self.0.ended.notify_all();
        done
    }

    /// Pauses a thread for requests, which is between rounds, if a block needs its core.
    pub(super) fn give_way(&self, need: impl FnOnce() -> Need) {
        if *self.0.is_running.lock() {
            self.pause(need(), || {
                self.0.counts.each_ref().map(|it| queued(it).unwrap_or_default())
            });
        }
    }

    fn pause(&self, need: Need, queued: impl Fn() -> Queued) {
        let counted = if need == Need::Saving { WATCHED.len() } else { 1 };
        let grown =
            queued().into_iter().zip(SETTLED.get()).map(|(now, then)| now.saturating_sub(then));
        let pause = need.pause(grown.take(counted).sum());
        if pause >= LEAST_PAUSE {
            self.0.ended.wait_while_for(&mut self.0.is_running.lock(), |it| *it, pause);
            SETTLED.set(queued());
        }
    }
}

/// For how long a thread has been ready to run and had no core, in all.
fn queued(counts: &OnceLock<File>) -> Option<Duration> {
    let mut text = [0; 64];
    let length = counts.get()?.read_at(&mut text, 0).ok()?;
    str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    /// Whether a new thread pauses for its whole time, and settles, after such `queued_ms`.
    fn pauses(need: Need, queued_ms: [u64; 3]) -> bool {
        let (precedence, queued) = (Precedence::default(), queued_ms.map(Duration::from_millis));
        SETTLED.take();
        let began = Instant::now();
        precedence.run(Queue::Execute, || precedence.pause(need, || queued));
        let has_settled = SETTLED.get().iter().any(|it| !it.is_zero());
        has_settled && began.elapsed() >= need.pause(queued.iter().sum())
    }

    #[test]
    fn requests_pause_for_a_starved_block_and_for_a_starved_checkpoint_only_if_blocks_need_it() {
        assert!(pauses(Need::Usual, [5, 0, 0]) && pauses(Need::Behind, [5, 0, 0]));
        assert!(!pauses(Need::Behind, [0, 5, 5]));
        assert!(pauses(Need::Saving, [0, 5, 0]) && pauses(Need::Saving, [0, 0, 5]));
    }

    #[test]
    fn no_request_pauses_unless_a_block_is_being_run() {
        let precedence = Precedence::default();
        precedence.run(Queue::Execute, || ());
        precedence.run(Queue::Prune, || precedence.give_way(|| unreachable!()));
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn linux_says_how_long_a_thread_was_queued() {
        let precedence = Precedence::default();
        precedence.watch(Queue::Execute);
        assert_eq!(
            precedence.0.counts.each_ref().map(|it| queued(it).is_some()),
            [true, false, false]
        );
    }
}
