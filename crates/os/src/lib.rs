//! What a node asks of the operating system: threads, files, the time and signals.
//!
//! The links, the HTTP API and the runtime all use these, so they live below all three.

mod checker;
mod naps;
mod pacing;
mod resending;
mod strain;

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::SystemTime;

use marrowgate_types::{Moment, Now, Timestamp};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Handle};
use tokio::signal::unix::{SignalKind, signal};

pub use self::checker::{Aside, Checker, Gather, spare_time};
pub use self::naps::Naps;
pub use self::pacing::send_evenly;
pub use self::resending::resend_sooner;
pub use self::strain::Strain;

/// Blocking work past this many threads of a pool waits its turn.
const MAX_BLOCKING_THREADS: usize = 32;

/// Who gets the cores when there are too few.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Priority {
    /// A block waits for this work.
    Chain,
    /// A pool that passes on every client's requests and replies. Its blocking work is in the background.
    Dispatch,
    /// The same, but its blocking work is `Reading`.
    Requests,
    /// Status, health and metrics, which must answer while the node is overloaded. They rank with
    /// `Dispatch`, and so does their blocking work, which must be paced.
    Monitoring,
    /// Clients and guests, whom anyone can make busy.
    Background,
    /// What clients ask to have read or worked out. Linux shares a core by thread, and a dozen of these
    /// together must weigh no more than the one that runs blocks.
    Reading,
    /// Saving and tidying the state, which can be put off for some seconds without anyone waiting.
    Housekeeping,
}

impl Priority {
    /// Gives the calling thread this priority. Only Linux keeps one for each thread.
    pub fn assume(self) {
        #[cfg(target_os = "linux")]
        if self != Self::Chain {
            use rustix::process::{getpid, getpriority_process, setpriority_process};
            // A thread gets a third of the time of one that is less nice by 5, and a sixth by 8.
            let niceness = match self {
                Self::Chain => 0,
                Self::Dispatch | Self::Requests | Self::Monitoring => 1,
                Self::Background => 5,
                Self::Reading => 11,
                Self::Housekeeping => 13,
            };
            // A thread inherits its maker's niceness, so this counts from the main thread's.
            let usual = getpriority_process(Some(getpid())).unwrap_or(0);
            // A refusal costs only some isolation.
            let _ = setpriority_process(None, usual + niceness);
        }
    }
}

/// Threads for asynchronous tasks, which last as long as the process.
pub fn pool(name: &str, threads: usize, priority: Priority) -> io::Result<Handle> {
    start_pool(&mut Builder::new_multi_thread(), name, threads, priority)
}

/// A [`pool`] whose threads take `naps` in a crowd.
pub fn napping_pool(
    name: &str,
    threads: usize,
    priority: Priority,
    naps: &Naps,
) -> io::Result<Handle> {
    let naps = naps.clone();
    idling_pool(name, threads, priority, move || naps.take())
}

/// A [`pool`] whose threads call `when_idle` whenever they have run out of tasks. It may wake some.
pub fn idling_pool(
    name: &str,
    threads: usize,
    priority: Priority,
    when_idle: impl Fn() + Send + Sync + 'static,
) -> io::Result<Handle> {
    start_pool(Builder::new_multi_thread().on_thread_park(when_idle), name, threads, priority)
}

fn start_pool(
    builder: &mut Builder,
    name: &str,
    threads: usize,
    priority: Priority,
) -> io::Result<Handle> {
    let started = AtomicUsize::new(0);
    let assume = move || {
        // The threads for tasks are started first.
        let is_blocking = started.fetch_add(1, Ordering::Relaxed) >= threads;
        match priority {
            Priority::Dispatch if is_blocking => Priority::Background.assume(),
            Priority::Requests if is_blocking => Priority::Reading.assume(),
            _ => priority.assume(),
        }
    };
    let runtime = builder
        .worker_threads(threads)
        .max_blocking_threads(MAX_BLOCKING_THREADS)
        .thread_name(name)
        .on_thread_start(assume)
        .enable_all()
        .build()?;
    Ok(Box::leak(Box::new(runtime)).handle().clone())
}

/// Takes all the open files that the process is allowed. The usual 1,024 do not cover a full mesh.
pub fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::debug!("cannot raise the limit on open files: {error}");
    }
}

/// How many files the process may open.
pub fn open_file_limit() -> usize {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(u32::MAX.into()) as usize
}

/// How much memory the process may allocate, if that is limited.
pub fn data_limit_bytes() -> Option<u64> {
    getrlimit(Resource::Data).current
}

/// The wall clock.
pub fn now() -> Timestamp {
    let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Timestamp(since_1970.as_millis() as u64)
}

/// The steady clock. Unlike that of `Instant`, it runs on while the machine is suspended.
pub fn moment() -> Moment {
    #[cfg(target_os = "linux")]
    let time = clock_gettime(ClockId::Boottime);
    #[cfg(not(target_os = "linux"))]
    let time = clock_gettime(ClockId::Monotonic);
    Moment(time.tv_sec * 1_000 + time.tv_nsec / 1_000_000)
}

/// The wall clock and the steady clock, read together.
pub fn clocks() -> Now {
    Now { wall: now(), steady: moment() }
}

/// Takes over SIGTERM, SIGINT and SIGQUIT at once, and returns a future that ends at the first of them.
pub fn stop_signal() -> io::Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut quit = signal(SignalKind::quit())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
            _ = quit.recv() => {}
        }
    })
}

/// Keeps the process alive through the signals of a closed terminal and of log rotation. Stopping for
/// them would undo `nohup`.
pub fn ignore_hangups() -> io::Result<()> {
    let kinds = [SignalKind::hangup(), SignalKind::user_defined1(), SignalKind::user_defined2()];
    // A handler stays in place when its stream is dropped.
    kinds.into_iter().try_for_each(|kind| signal(kind).map(drop))
}
