//! What the load's own machine did, so that a report says when it measured the bench and not the nodes.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

use super::record::{Ms, Record, Seen};
use super::report::percentile;
use super::run::Run;
use super::waits::{Histogram, WINDOW_S};

const TICK: Duration = Duration::from_millis(10);
const TICKS_PER_S: u32 = 100;
/// The bench was a limit if it used this share of its cores for a whole window,
const BUSY_SHARE: f64 = 0.8;
/// or if its lateness was more than this and than a twentieth of the waits, both at p99.
const HARMLESS_MS: Ms = 10;

/// The bench's own work during the load.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct MachineFigures {
    /// Which part of the load it ran, counting from 1.
    pub part: u32,
    /// The cores that it could use.
    pub cores: usize,
    /// Those that it used, on average.
    pub mean_cores: f64,
    /// The same in its busiest 10 s.
    pub busiest_cores: f64,
    /// How late it sent, or its tasks ran, at p99. Time in which a node held it back is not counted.
    pub lateness_p99_ms: u32,
    /// The same at most.
    pub lateness_max_ms: u32,
    /// How long after a block was final it had read it, at p99. A part times its surge by what it has read.
    pub reading_lag_p99_ms: u32,
    /// The members who found every one of `connections` in use.
    pub waited_for_connection: u64,
    /// Whether it was too late or too busy for the waits to be the nodes' alone.
    pub was_a_limit: bool,
}

#[derive(Default)]
pub(super) struct Machine {
    /// How late each request was sent.
    pub(super) sending: Histogram,
    /// How late a timer's task ran.
    ticks: Histogram,
    /// The process's processor time at the start of each second.
    busy: Vec<Duration>,
}

/// Watches the bench itself. It never returns.
pub(super) async fn watch(run: Arc<Run>) {
    let mut due = Instant::now();
    for tick in 0_u32.. {
        sleep_until(due).await;
        let (late, machine) = (due.elapsed().as_millis() as Ms, &mut run.record.lock().machine);
        machine.ticks.add(late, 1);
        if tick % TICKS_PER_S == 0 {
            machine
                .busy
                .push(clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default());
        }
        due += TICK;
    }
}

impl MachineFigures {
    pub(super) fn new(record: &Record, part: u32, wait_p99: Ms) -> Self {
        let Machine { sending, ticks, busy } = &record.machine;
        let used = |seconds: &[Duration]| match seconds {
            [first, .., last] => {
                let cores = (*last - *first).as_secs_f64() / (seconds.len() - 1) as f64;
                (100.0 * cores).round() / 100.0
            }
            _ => 0.0,
        };
        let busiest_cores = busy.windows(WINDOW_S + 1).map(used).fold(used(busy), f64::max);
        let late = |percent| sending.percentile(percent).max(ticks.percentile(percent));
        let lag = |block: &Seen| block.fetched.saturating_sub(block.first_announced);
        let mut lags = Vec::from_iter(record.finals.values().map(lag));
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            part,
            cores,
            mean_cores: used(busy),
            busiest_cores,
            lateness_p99_ms: late(99),
            lateness_max_ms: late(100),
            reading_lag_p99_ms: percentile(&mut lags, 99),
            waited_for_connection: record.waited_for_connection,
            was_a_limit: record.waited_for_connection > 0
                || busiest_cores > BUSY_SHARE * cores as f64
                || sending.count() + record.read_times.count() > 0
                    && late(99) > HARMLESS_MS.max(wait_p99 / 20),
        }
    }
}

impl fmt::Display for MachineFigures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            part, cores, mean_cores, busiest_cores, lateness_p99_ms, lateness_max_ms, ..
        } = self;
        write!(f, "bench {part:<3}{mean_cores} of {cores} cores, at most {busiest_cores}; ")?;
        write!(f, "late by {lateness_p99_ms} ms at p99, at most {lateness_max_ms}")?;
        write!(f, "; blocks read {} ms late at p99", self.reading_lag_p99_ms)?;
        if self.waited_for_connection > 0 {
            write!(f, "; {} members found no connection free", self.waited_for_connection)?;
        }
        writeln!(f, "{}", if self.was_a_limit { ": THE BENCH WAS A LIMIT" } else { "" })
    }
}
