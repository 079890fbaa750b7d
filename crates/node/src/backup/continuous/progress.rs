//! How a continuous backup is doing, for the metrics and the log.

use std::collections::{BTreeSet, HashMap};
use std::fmt;
use std::mem::{self, Discriminant};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use marrowgate_http::figures;
use marrowgate_types::Height;
use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::gauge::ConstGauge;

use super::lap::Lap;
use crate::backup::BackupError;

/// A trouble that lasts is logged this often.
const REMINDER: Duration = Duration::from_secs(60);

#[derive(Debug, Clone)]
pub(super) struct Progress(Arc<Mutex<Standing>>);

#[derive(Debug)]
struct Standing {
    place: PathBuf,
    /// The last block that the manifest promises.
    height: Height,
    /// Whether the place was last found to have all that the manifest leads to.
    is_whole: bool,
    /// The objects that it did not have.
    damaged: BTreeSet<String>,
    lap: Lap,
    /// The backup has every block that was final on this node at this moment.
    current_at: Instant,
    /// When each kind of trouble was last logged, since then.
    warned_at: HashMap<Discriminant<BackupError>, Instant>,
}

impl Progress {
    pub(super) fn new(place: PathBuf, lap: Lap) -> Self {
        let (height, is_whole, damaged, warned_at) = Default::default();
        let current_at = Instant::now();
        let standing = Standing { place, height, is_whole, damaged, lap, current_at, warned_at };
        Self(Arc::new(Mutex::new(standing)))
    }

    pub(super) fn place(&self) -> PathBuf {
        self.0.lock().place.clone()
    }

    pub(super) fn reached(&self, height: Height) {
        self.0.lock().height = height;
    }

    pub(super) fn checked(&self, is_whole: bool, damaged: BTreeSet<String>) {
        let mut standing = self.0.lock();
        (standing.is_whole, standing.damaged) = (is_whole, damaged);
    }

    pub(super) fn lap(&self) -> Lap {
        self.0.lock().lap.clone()
    }

    pub(super) fn has_read_back(&self, lap: Lap) {
        self.0.lock().lap = lap;
    }

    pub(super) fn is_whole(&self) -> bool {
        self.0.lock().is_whole
    }

    pub(super) fn damaged(&self) -> BTreeSet<String> {
        self.0.lock().damaged.clone()
    }

    /// The sender has ended, so nothing is known of the place any more.
    pub(super) fn stopped(&self, cause: &BackupError) {
        self.0.lock().is_whole = false;
        self.warn(cause);
    }

    pub(super) fn was_current(&self, at: Instant) {
        if self.0.lock().is_whole {
            self.0.lock().current_at = at;
            if !mem::take(&mut self.0.lock().warned_at).is_empty() {
                tracing::info!("the backup has caught up");
            }
        }
    }

    pub(super) fn warn(&self, cause: &BackupError) {
        let kind = mem::discriminant(cause);
        if self.0.lock().warned_at.get(&kind).is_none_or(|at| at.elapsed() >= REMINDER) {
            self.0.lock().warned_at.insert(kind, Instant::now());
            tracing::warn!("the backup is falling behind, and will be tried again: {cause}");
        }
    }
}

impl Collector for Progress {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let Standing { height, is_whole, current_at, .. } = *self.0.lock();
        let height = if is_whole { height } else { Height::ZERO };
        let help = "The last block that the continuous backup can restore";
        figures::write(&mut encoder, "backup_height", help, ConstGauge::new(height.0 as i64))?;
        let help = "How long ago the last whole reading back of the continuous backup began";
        let age = Duration::from_millis(crate::now().0.saturating_sub(self.lap().checked_at.0));
        let age = ConstGauge::new(age.as_secs_f64());
        figures::write(&mut encoder, "backup_check_age_seconds", help, age)?;
        let help = "How long ago the continuous backup last had all of this node's final blocks";
        let lag = ConstGauge::new(current_at.elapsed().as_secs_f64());
        figures::write(&mut encoder, "backup_lag_seconds", help, lag)
    }
}
