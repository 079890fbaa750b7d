//! Measures a producer's disk, processor and links, and tells the replica once a second.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use marrowgate_replica::{Event, Vitals};

use super::Input;
use crate::transport::Transport;

const NAP: Duration = Duration::from_millis(50);
const PERIOD: Duration = Duration::from_secs(1);
/// The threads that every block waits for.
const WATCHED_THREADS: [&str; 2] = ["replica", "execute"];

/// How long the last vote took to save, in milliseconds.
pub(super) type SyncTime = Arc<AtomicU32>;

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
            mix(&mut means.sync_ms, sync_time.load(Ordering::Relaxed));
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
        let read = |file| std::fs::read_to_string(folder.join(file)).ok();
        read("comm").filter(|name| WATCHED_THREADS.contains(&name.trim_end()))?;
        read("schedstat")?.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
    };
    let threads = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    threads.filter_map(|thread| of_thread(&thread.path())).sum()
}
