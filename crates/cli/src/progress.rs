//! Progress on standard error: a bar on a terminal, and an occasional line anywhere else.

use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use marrowgate_client::api::TransactionInfo;

use crate::show;

const SECONDS_BETWEEN_LINES: u64 = 10;

/// The progress of one piece of work. The bar goes away when this is dropped.
pub(crate) struct Progress {
    bar: ProgressBar,
    last_line: Instant,
}

impl Progress {
    pub(crate) fn new() -> Self {
        let bar = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
        bar.enable_steady_tick(Duration::from_millis(100));
        Self { bar, last_line: Instant::now() }
    }

    /// Shows `message`, beside a bar if it is known how much of a total is done.
    pub(crate) fn show(&mut self, done: Option<(u64, u64)>, message: String) {
        if self.bar.is_hidden() && self.last_line.elapsed().as_secs() >= SECONDS_BETWEEN_LINES {
            self.last_line = Instant::now();
            eprintln!("{message}");
        }
        let template = done.map_or("{spinner} {wide_msg}", |_| "{bar:24} {percent}% {wide_msg}");
        self.bar.set_style(ProgressStyle::with_template(template).expect("the template is valid"));
        if let Some((done, total)) = done {
            self.bar.set_length(total);
            self.bar.set_position(done);
        }
        self.bar.set_message(message);
    }

    /// Shows that `done` of `total` things are done, with an estimate from the pace so far.
    pub(crate) fn count(&mut self, label: &str, done: u64, total: u64) {
        // Another stage has begun, to whose pace the time so far does not belong.
        if done < self.bar.position() {
            self.bar.reset_elapsed();
        }
        let elapsed_ms = self.bar.elapsed().as_millis() as u64;
        let left_ms = elapsed_ms.saturating_mul(total - done).checked_div(done);
        let estimate = left_ms.map(|ms| format!(", about {} to go", show::duration(ms)));
        let message = format!("{label}: {done} of {total}{}", estimate.unwrap_or_default());
        self.show(Some((done, total)), message);
    }

    /// Prints a line above the bar.
    pub(crate) fn say(&self, line: &str) {
        self.bar.suspend(|| eprintln!("{line}"));
    }

    /// Shows where a transaction stands.
    pub(crate) fn follow(&mut self, info: &TransactionInfo) {
        let done = info.progress.as_ref().map(|live| (live.units.0, live.max_units.0));
        self.show(done, show::standing(info));
    }
}
