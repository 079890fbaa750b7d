//! Putting off checkpoints and pruning until a [peak](Strain) is over.
//!
//! Their low priority is not enough. On two cores Linux often leaves such a thread a core to itself, while
//! the others queue for the second. So none is begun in a peak, within bounds on time and memory.
//! See `journal/entry-node.md`.

use std::time::Duration;

use marrowgate_os::{Strain, moment};
use marrowgate_replica::Moment;
use marrowgate_state::Store;

/// A restart may have to replay this much more.
const LONGEST_WAIT_MS: u64 = 15_000;
/// Nothing waits with this many times the unsaved state that calls for a checkpoint.
const MOST_TIMES_AS_MUCH: u64 = 2;
const LOOK_GAP: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub(super) struct Housekeeping {
    strain: Strain,
    store: Store,
    most_bytes: u64,
}

impl Housekeeping {
    pub(super) fn new(strain: Strain, store: Store, checkpoint_bytes: u64) -> Self {
        Self { strain, store, most_bytes: checkpoint_bytes.saturating_mul(MOST_TIMES_AS_MUCH) }
    }

    pub(super) fn wait_out_peak(&self) {
        let since = moment();
        while self.waits(since, moment()) {
            std::thread::sleep(LOOK_GAP);
        }
    }

    fn waits(&self, since: Moment, now: Moment) -> bool {
        self.strain.peak_end(now).is_some()
            && now.ms_since(since) < LONGEST_WAIT_MS
            && self.store.excess_bytes() < self.most_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_waits_only_in_a_peak_and_only_while_time_and_memory_allow() {
        let (strain, store) = (Strain::default(), Store::in_memory());
        let housekeeping = Housekeeping::new(strain.clone(), store.clone(), 10_000);
        let now = Moment(20_000);
        assert!(!housekeeping.waits(now, now));
        strain.note(now);
        assert!(housekeeping.waits(now, now));
        assert!(!housekeeping.waits(Moment(5_000), now));
        let mut unsaved = store.tree();
        unsaved.insert(b"", vec![0; 100_000]).unwrap();
        assert!(!housekeeping.waits(now, now));
    }
}
