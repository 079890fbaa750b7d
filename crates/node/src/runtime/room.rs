//! Warning the operator while the disk fills.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::time::Duration;

const GAP: Duration = Duration::from_secs(10);
/// The trend is taken over this many looks, an hour's, once there are a sixth of them. Pruning frees
/// room in steps, so a shorter time would mislead.
const LOOKS: usize = 360;
/// A warning is due when less than this share is free, or when the rest lasts less than this.
const LOW_SHARE: u64 = 10;
const NOTICE: Duration = Duration::from_secs(48 * 3_600);
/// A node makes at most a few files for every 64 blocks, so at the default pace these last for days.
const FEW_FILES: u64 = 10_000;
/// How many looks pass before a warning is repeated.
const QUIET_LOOKS: usize = 60;

/// The free bytes, or files, at each look, the latest last.
#[derive(Default)]
struct Trend(VecDeque<u64>);

impl Trend {
    /// Takes a look, and says whether the disk is nearly full or soon will be.
    fn is_alarming(&mut self, free_bytes: u64, size_bytes: u64) -> bool {
        self.0.push_back(free_bytes);
        self.0.drain(..self.0.len().saturating_sub(LOOKS));
        free_bytes < size_bytes / LOW_SHARE || self.time_left().is_some_and(|left| left < NOTICE)
    }

    /// The same for the number of files, which some file systems do not limit.
    fn lacks_files(&mut self, free: u64, most: u64) -> bool {
        most > 0 && (self.is_alarming(free, most) || free < FEW_FILES)
    }

    fn time_left(&self) -> Option<Duration> {
        let (first, last) = (*self.0.front()?, *self.0.back()?);
        let used = first.checked_sub(last).filter(|_| self.0.len() >= LOOKS / 6)?;
        let spans = last.checked_mul(self.0.len() as u64 - 1)?.checked_div(used)?;
        GAP.checked_mul(spans.try_into().ok()?)
    }
}

/// Watches the disk of `data` for ever.
pub(super) async fn watch(data: PathBuf) {
    let (mut trend, mut quiet_looks) = (Trend::default(), 0_usize);
    let (mut files, mut quiet_on_files) = (Trend::default(), 0_usize);
    loop {
        let data = data.clone();
        if let Ok(Ok(disk)) = tokio::task::spawn_blocking(move || rustix::fs::statvfs(data)).await {
            let [free, size] =
                [disk.f_bavail, disk.f_blocks].map(|it| it.saturating_mul(disk.f_frsize));
            quiet_looks = quiet_looks.saturating_sub(1);
            if trend.is_alarming(free, size) && quiet_looks == 0 {
                quiet_looks = QUIET_LOOKS;
                tracing::warn!(
                    free_mib = free >> 20,
                    hours_left = trend.time_left().map(|left| left.as_secs() / 3_600),
                    "the disk is filling, and the node stops when it is full: make room, or lower \
                     `chain.window_bytes` or `chain.keep_blocks` and restart"
                );
            }
            quiet_on_files = quiet_on_files.saturating_sub(1);
            if files.lacks_files(disk.f_favail, disk.f_files) && quiet_on_files == 0 {
                quiet_on_files = QUIET_LOOKS;
                tracing::warn!(
                    free_inodes = disk.f_favail,
                    hours_left = files.time_left().map(|left| left.as_secs() / 3_600),
                    "the disk is running out of inodes, and the node stops when it has none: grow \
                     the file system, or move to one with more. No setting frees them"
                );
            }
        }
        tokio::time::sleep(GAP).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;

    fn alarms(size: u64, first: u64, bytes_per_look: u64) -> bool {
        let mut trend = Trend::default();
        (0..LOOKS as u64).any(|look| trend.is_alarming(first - look * bytes_per_look, size))
    }

    #[test]
    fn a_warning_is_due_when_little_is_free_or_two_days_would_fill_it() {
        let per_look = |bytes_per_day| bytes_per_day / (86_400 / GAP.as_secs());
        assert!(alarms(100 * GIB, 9 * GIB, 0));
        assert!(alarms(100 * GIB, 90 * GIB, per_look(52 * GIB)));
        assert!(!alarms(100 * GIB, 90 * GIB, per_look(40 * GIB)));
        assert!(!alarms(100 * GIB, 20 * GIB, 0));
    }

    #[test]
    fn a_warning_is_due_when_few_files_are_left_unless_they_have_no_limit() {
        let lacks = |free, most| Trend::default().lacks_files(free, most);
        assert!(lacks(9_000, 20_000) && lacks(90_000, 1_000_000));
        assert!(!lacks(200_000, 1_000_000) && !lacks(0, 0));
    }
}
