//! Telling a producer that is catching up from one that has hung. Neither votes, but only the first gains
//! if the chain waits for it.

use std::collections::BTreeMap;

use marrowgate_types::ProducerId;

use super::Replica;

/// A producer is moving if its height has risen within this time, or within so many slots if that is longer.
const MOVING_MS: u64 = 15_000;
const MOVING_SLOTS: u64 = 4;

/// The uptime at which each producer's height last rose.
#[derive(Default)]
pub(super) struct Laggards(BTreeMap<ProducerId, u64>);

impl Replica {
    /// Notes that a producer has stated a greater height than before.
    pub(super) fn note_headway(&mut self, id: ProducerId) {
        let (now_ms, committee) = (self.port.uptime_ms, self.port.committees.latest());
        self.laggards.0.insert(id, now_ms);
        let lately_ms = MOVING_MS.max(MOVING_SLOTS * self.port.epoch.params.block_time_ms);
        let rose_ms = committee.ids().filter_map(|id| self.laggards.0.get(&id));
        let moving = rose_ms.filter(|&at_ms| now_ms < at_ms + lately_ms).count();
        if let Some(producer) = self.role.producer_mut() {
            producer.consensus.set_quorum_moving(moving + 1 >= committee.final_quorum());
        }
    }
}
