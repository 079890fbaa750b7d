//! Measures a producer's disk, processor and links, and tells the replica once a second.

use std::io;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use marrowgate_net::Transport;
use marrowgate_replica::{Done, Event, Queue, Vitals};
use parking_lot::Mutex;

use super::Input;

const NAP: Duration = Duration::from_millis(50);
const PERIOD: Duration = Duration::from_secs(1);
/// The threads that every block waits for.
const WATCHED_THREADS: [&str; 2] = ["replica", "execute"];

/// Logging a large block may take this long on a sound disk.
const LONGEST_LOG_WRITE: Duration = Duration::from_secs(2);

/// How long the disk keeps a vote waiting.
#[derive(Clone, Default)]
pub(super) struct SyncTime(Arc<Mutex<Writes>>);

#[derive(Default)]
struct Writes {
    /// What the last vote took to save.
    last_vote: Duration,
    /// When the job that each queue is in began. A vote waits for both.
    vote_since: Option<Instant>,
    log_since: Option<Instant>,
}

impl SyncTime {
    /// Runs a job of `queue`, and times it if votes wait for that queue.
    pub(super) fn watch<T>(&self, queue: Queue, job: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        match queue {
            Queue::Votes => self.0.lock().vote_since = Some(start),
            Queue::Log => self.0.lock().log_since = Some(start),
            _ => return job(),
        }
        let (done, mut writes) = (job(), self.0.lock());
        if queue == Queue::Votes {
            (writes.vote_since, writes.last_vote) = (None, start.elapsed());
        } else {
            writes.log_since = None;
        }
        done
    }

    /// A write that has not ended counts for as long as it has lasted, so a hung disk is the slowest.
    fn at(&self, now: Instant) -> Duration {
        let Writes { last_vote, vote_since, log_since } = *self.0.lock();
        let [vote, log] = [vote_since, log_since].map(|since| now - since.unwrap_or(now));
        last_vote.max(vote).max(if log > LONGEST_LOG_WRITE { log } else { Duration::ZERO })
    }
}

pub(super) fn start(
    sync_time: SyncTime,
    transport: Arc<Transport>,
    inputs: mpsc::Sender<Input>,
) -> io::Result<()> {
    let measure = move || {
        let (mut means, mut queued) = (Vitals::default(), time_queued());
        loop {
            let start = Instant::now();
            let overslept = nap_through_period();
            let before = std::mem::replace(&mut queued, time_queued());
            // A thread waits its turn on a crowded machine. A stopped or throttled process sleeps on.
            let waited = queued.saturating_sub(before).max(overslept);
            let wait_ms = 1e3 * waited.div_duration_f64(start.elapsed()).min(1.0);
            mix(&mut means.processor_wait_ms, wait_ms as u32);
            let sync_ms = sync_time.at(Instant::now()).as_millis();
            mix(&mut means.sync_ms, sync_ms.try_into().unwrap_or(u32::MAX));
            mix(&mut means.backlog_bytes, transport.median_backlog_bytes() as u32);
            if inputs.send(Input::Event(Event::Measured(means))).is_err() {
                return;
            }
        }
    };
    std::thread::Builder::new().name("vitals".into()).spawn(measure).map(drop)
}

fn mix(mean: &mut u32, latest: u32) {
    *mean = ((3 * u64::from(*mean) + u64::from(latest)) / 4) as u32;
}

/// Returns by how much the naps overran.
fn nap_through_period() -> Duration {
    let (start, mut naps) = (Instant::now(), 0);
    while start.elapsed() < PERIOD {
        std::thread::sleep(NAP);
        naps += 1;
    }
    start.elapsed().saturating_sub(naps * NAP)
}

/// The time that the watched threads have spent ready to run and not running. Only Linux tells.
fn time_queued() -> Duration {
    let of_thread = |folder: &Path| {
        let name = std::fs::read_to_string(folder.join("comm")).ok()?;
        WATCHED_THREADS.contains(&name.trim_end()).then(|| time_queued_of(folder))?
    };
    let threads = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    threads.filter_map(|thread| of_thread(&thread.path())).sum()
}

fn time_queued_of(thread: &Path) -> Option<Duration> {
    let counts = std::fs::read_to_string(thread.join("schedstat")).ok()?;
    counts.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}

/// Runs a job, and notes how long it had no core if it is work on a block.
pub(super) fn count_starving(queue: Queue, job: impl FnOnce() -> Done) -> Done {
    let queued = || time_queued_of(Path::new("/proc/thread-self"));
    let before = (queue == Queue::Execute).then(queued).flatten();
    let mut done = job();
    let starved = before.and_then(|before| queued()?.checked_sub(before));
    done.starved_ms = starved.unwrap_or_default().as_millis() as u64;
    done
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_that_votes_wait_for_counts_while_it_hangs() {
        const HANG: Duration = Duration::from_secs(100);
        let time = SyncTime::default();
        let is_hung = || time.at(Instant::now() + HANG) >= HANG;
        let queues = [Queue::Votes, Queue::Log, Queue::Prune];
        assert_eq!(queues.map(|queue| time.watch(queue, is_hung)), [true, true, false]);
        assert!(!is_hung());
    }
}
