//! What a producer measures of its own machine and tells the others, so that any of them can name
//! the cause when it is slow. It is unproven, and only a quorum's capacity decides anything.

use borsh::{BorshDeserialize, BorshSerialize};

/// Three syncs lie on a block's way, so from here on they outweigh its trips.
const SLOW_SYNC_MS: u32 = 200;
/// A machine with cores to spare stays below a tenth of this.
const STARVED_MS: u32 = 400;
/// No two places on earth are this far apart, so the rest is a queue.
const QUEUED_TRIP_MS: u32 = 500;
const LONG_BACKLOG_BYTES: u32 = 1 << 20;

/// Running means over the last few seconds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vitals {
    /// How long saving a vote takes.
    pub sync_ms: u32,
    /// For how long, in each second, its work is ready to run and has no processor.
    pub processor_wait_ms: u32,
    /// The median of its round trips to the other producers. One slow peer does not move it.
    pub link_delay_ms: u32,
    /// The heaviest block that it can log and execute in time.
    pub capacity_units: u64,
    /// The median of what waits to be sent to each of them.
    pub backlog_bytes: u32,
}

/// The part of a machine that cannot keep up.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it")]
pub enum Strain {
    Processor,
    Disk,
    Link,
}

impl Vitals {
    /// What cannot keep up, if anything. Without a processor the other figures grow too, so it is
    /// blamed first.
    pub fn strain(&self) -> Option<Strain> {
        let is_queued =
            self.link_delay_ms >= QUEUED_TRIP_MS || self.backlog_bytes >= LONG_BACKLOG_BYTES;
        (self.processor_wait_ms >= STARVED_MS)
            .then_some(Strain::Processor)
            .or((self.sync_ms >= SLOW_SYNC_MS).then_some(Strain::Disk))
            .or(is_queued.then_some(Strain::Link))
    }
}

impl Strain {
    /// Every case, with its name in the API and the metrics.
    pub const ALL: [(Self, &'static str); 3] =
        [(Self::Processor, "processor"), (Self::Disk, "disk"), (Self::Link, "link")];

    /// Its name in the API and the metrics.
    pub fn name(self) -> &'static str {
        Self::ALL[self as usize].1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_cause_is_named_and_not_its_effects() {
        let sound = Vitals {
            sync_ms: 4,
            processor_wait_ms: 30,
            link_delay_ms: 95,
            backlog_bytes: 9_000,
            capacity_units: 0,
        };
        let queued = Vitals { link_delay_ms: 900, ..sound };
        let slow_disk = Vitals { sync_ms: 1_000, ..sound };
        let starved = Vitals { processor_wait_ms: 900, sync_ms: 400, ..queued };
        let named = [sound, queued, slow_disk, starved].map(|it| it.strain().map(Strain::name));
        assert_eq!(named, [None, Some("link"), Some("disk"), Some("processor")]);
    }
}
