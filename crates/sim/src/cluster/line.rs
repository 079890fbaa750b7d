//! Bandwidth: how long bytes take to leave one machine, cross a lossy path and enter another.
//!
//! A message queues three times: for its sender's line, for its connection's share of a lossy path,
//! and for its receiver's line. Each lane has its own queues, as it has its own connection. Votes
//! are too small to be held up by the others, and the two bulk lanes share what is left.

use marrowgate_replica::Lane;

/// What one packet carries.
const PACKET_BYTES: u64 = 1_448;
/// What TLS, TCP and IP add to each packet.
const HEADER_BYTES: u64 = 74;
/// The trip between two machines whose lines add no delay.
const NEAR_TRIP_MS: u64 = 3;
/// A producer is not sent the batches that would wait longer than this.
const STALE_US: u64 = 3_000_000;
/// The trips between three sites.
const SITE_TRIPS_MS: [[u64; 3]; 3] = [[0, 20, 30], [20, 0, 45], [30, 45, 0]];

/// A machine's connection to the network. The default has no limit, delay or loss.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Line {
    /// What it carries each way.
    pub kbit_per_s: Option<u64>,
    /// What it adds to every trip to or from the machine.
    pub delay_ms: u64,
    /// How many in ten thousand of the packets that it sends are lost, and sent again by TCP.
    pub loss_per_10k: u64,
    /// Which of three sites it is at. Their round trips are 40, 60 and 90 ms.
    pub site: usize,
}

impl Line {
    /// 100 Mbit/s and 0.5% loss, with round trips of about 60 ms between two such lines.
    pub const ORDINARY: Self =
        Self { kbit_per_s: Some(100_000), delay_ms: 14, loss_per_10k: 50, site: 0 };

    /// The same line, with only the delays between sites.
    pub fn at_site(site: usize) -> Self {
        Self { delay_ms: 0, site, ..Self::ORDINARY }
    }
}

/// When each lane's queue will be empty.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Queues([u64; Lane::ALL.len()]);

fn packets(bytes: u64) -> u64 {
    bytes.div_ceil(PACKET_BYTES)
}

impl Queues {
    /// Whether a message between producers would go stale here, and be dropped.
    pub(super) fn sheds(&self, lane: Lane, now_us: u64) -> bool {
        lane == Lane::Batches && self.0[lane as usize] > now_us + STALE_US
    }

    /// Queues `bytes` for a line, and gives the time at which they will have passed.
    pub(super) fn pass(&mut self, line: Line, lane: Lane, bytes: u64, now_us: u64) -> u64 {
        let on_wire = bytes + HEADER_BYTES * packets(bytes);
        let takes_us = line.kbit_per_s.map_or(0, |rate| on_wire * 8_000 / rate);
        let own_us = self.0[lane as usize].max(now_us);
        let mut end_us = own_us + takes_us;
        for other in [Lane::Batches, Lane::CatchUp].into_iter().filter(|&other| other != lane) {
            // For as long as both have something to send, each is slowed by the other.
            let shared_us = self.0[other as usize].saturating_sub(own_us).min(takes_us);
            self.0[other as usize] += shared_us;
            end_us += if lane == Lane::Votes { 0 } else { shared_us };
        }
        self.0[lane as usize] = end_us;
        end_us
    }

    /// The same for the connections of one lane on `path`.
    pub(super) fn cross(&mut self, path: Path, lane: Lane, bytes: u64, now_us: u64) -> u64 {
        let free_us = &mut self.0[lane as usize];
        let takes_us = bytes * path.round_trip_ms() * 1_000 / path.window_bytes();
        // Its first window leaves at once, and it is the rest that waits for acknowledgements.
        *free_us = now_us.max(*free_us) + takes_us;
        now_us.max(free_us.saturating_sub(path.round_trip_ms() * 1_000))
    }
}

/// The way from one machine to another.
#[derive(Debug, Clone, Copy)]
pub(super) struct Path {
    pub(super) delay_ms: u64,
    loss_per_10k: u64,
    connections: u64,
}

impl Path {
    pub(super) fn new(from: Line, to: Line, connections: usize) -> Self {
        Self {
            delay_ms: from.delay_ms + to.delay_ms + SITE_TRIPS_MS[from.site][to.site],
            loss_per_10k: from.loss_per_10k,
            connections: connections as u64,
        }
    }

    pub(super) fn round_trip_ms(self) -> u64 {
        2 * (NEAR_TRIP_MS + self.delay_ms)
    }

    /// What TCP keeps in flight under this loss: 1.22 packets over the root of the loss.
    fn window_bytes(self) -> u64 {
        (122 * PACKET_BYTES * self.connections)
            .checked_div(self.loss_per_10k.isqrt())
            .unwrap_or(u64::MAX)
    }

    /// The chance in ten thousand that a message waits a round trip for a lost packet.
    pub(super) fn stall_per_10k(self, bytes: u64) -> u32 {
        (self.loss_per_10k * packets(bytes)).min(10_000) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEGABYTE: u64 = 1_000_000;

    #[test]
    fn the_bulk_lanes_share_a_line_and_a_vote_passes_both() {
        let mut queues = Queues::default();
        let mut pass_ms = |lane, bytes| queues.pass(Line::ORDINARY, lane, bytes, 0) / 1_000;
        assert_eq!(pass_ms(Lane::Batches, MEGABYTE), 84);
        assert_eq!(pass_ms(Lane::CatchUp, MEGABYTE), 2 * 84);
        assert_eq!(pass_ms(Lane::Votes, 200), 0);
        assert_eq!(pass_ms(Lane::Batches, MEGABYTE), 3 * 84);
    }

    #[test]
    fn one_lossy_connection_carries_about_three_megabits_a_second() {
        let (mut queues, path) = (Queues::default(), Path::new(Line::ORDINARY, Line::ORDINARY, 1));
        assert_eq!(queues.cross(path, Lane::Batches, 10_000, 0), 0);
        let kbit_per_s = 8_000 * MEGABYTE / queues.cross(path, Lane::Batches, MEGABYTE, 0);
        assert!((3_000..3_500).contains(&kbit_per_s), "{kbit_per_s}");
    }
}
