//! Whether a producer runs blocks so long after a majority that its clients would do better elsewhere.
//!
//! A majority has run every confirmed block, so a lag is never the fault of the whole chain.

use marrowgate_types::BlockRef;

use crate::io::Io;

/// Senders who wait this much longer than a majority's are sent away.
const LATE_MS: u64 = 500;

/// Times one confirmed block at a time, from its certificate until it has been run.
#[derive(Debug, Default)]
pub(crate) struct Lag {
    /// That block, and the uptime at which it is late.
    timed: Option<(BlockRef, u64)>,
    /// Until when a further late block shows a habit.
    suspect_until_ms: u64,
    /// After two late blocks in a row it lags between blocks too, so that clients do not come back each slot.
    lagging_until_ms: u64,
    is_lagging: bool,
}

impl Lag {
    pub(crate) fn is_lagging(&self) -> bool {
        self.is_lagging
    }

    /// Takes the `latest` confirmed block, if any counts, and says whether the verdict has changed.
    pub(crate) fn review(
        &mut self,
        io: &mut Io<'_>,
        latest: Option<BlockRef>,
        is_due: impl Fn(&BlockRef) -> bool,
    ) -> bool {
        let now_ms = io.uptime_ms;
        if let Some((_, late_ms)) = self.timed.take_if(|(it, _)| latest.is_none() || !is_due(it))
            && late_ms <= now_ms
        {
            let next_ms = now_ms + io.params.block_time_ms + LATE_MS;
            if late_ms <= std::mem::replace(&mut self.suspect_until_ms, next_ms) {
                self.lagging_until_ms = next_ms;
            }
        }
        self.timed = self.timed.or(latest.filter(is_due).map(|it| (it, now_ms + LATE_MS)));
        let is_late = self.timed.is_some_and(|(_, late_ms)| io.reached(late_ms));
        let is_lagging = is_late || !io.reached(self.lagging_until_ms);
        std::mem::replace(&mut self.is_lagging, is_lagging) != is_lagging
    }
}
