//! A node's standard error. Whoever reads that may stall, so one thread writes it, and no other waits.

use std::io::{self, Write};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::{Duration, Instant};

/// Past this many waiting lines, further ones are dropped and counted.
const MAX_LINES: usize = 16_384;
/// How long a node that stops waits for its last lines to be read.
const PARTING_TIME: Duration = Duration::from_millis(500);

static WAITING: AtomicU64 = AtomicU64::new(0);
static DROPPED: AtomicU64 = AtomicU64::new(0);

/// Takes a whole line in each write.
#[derive(Clone)]
pub(super) struct Log(SyncSender<Vec<u8>>);

pub(super) fn start() -> io::Result<Log> {
    let (lines, queue) = sync_channel::<Vec<u8>>(MAX_LINES);
    std::thread::Builder::new().name("log".into()).spawn(move || {
        for line in queue {
            // The log may be on the disk that is full, and that must not be fatal too.
            let _ = io::stderr().write_all(&line);
            if WAITING.fetch_sub(1, Ordering::SeqCst) == 1
                && let lines @ 1.. = DROPPED.swap(0, Ordering::SeqCst)
            {
                tracing::warn!(lines, "the log was not being read, so lines were dropped");
            }
        }
    })?;
    Ok(Log(lines))
}

/// Waits a moment for the lines so far to be written.
pub(super) fn finish() {
    let began = Instant::now();
    while WAITING.load(Ordering::SeqCst) > 0 && began.elapsed() < PARTING_TIME {
        std::thread::sleep(Duration::from_millis(1));
    }
}

impl Write for Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        WAITING.fetch_add(1, Ordering::SeqCst);
        if self.0.try_send(line.to_vec()).is_err() {
            DROPPED.fetch_add(1, Ordering::SeqCst);
            WAITING.fetch_sub(1, Ordering::SeqCst);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
