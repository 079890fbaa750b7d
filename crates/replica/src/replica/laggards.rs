//! What consensus needs to know of the voters that finality waits for: whether they are catching up, and
//! how slow they say that their disks are.

use std::collections::BTreeMap;

use marrowgate_types::ProducerId;

use super::Replica;
use crate::Peer;

/// A producer is moving if its height has risen within this time, or within so many slots if that is longer.
const MOVING_MS: u64 = 15_000;
const MOVING_SLOTS: u64 = 4;

/// The uptime at which each producer's height last rose.
#[derive(Default)]
pub(super) struct Laggards(BTreeMap<ProducerId, u64>);

impl Replica {
    /// Tells consensus how much slower the quickest final quorum's disks are than the quickest majority's.
    pub(super) fn review_disks(&mut self) {
        let (committee, params) = (self.port.committees.latest(), &self.port.epoch.params);
        let links = committee.ids().filter_map(|id| self.peers.links.get(&Peer::Producer(id)));
        let heard = links.filter(|link| link.is_heard(params, self.port.uptime_ms));
        let vitals = heard.map(|link| link.status.vitals).chain([self.health.measured]);
        let mut syncs_ms = Vec::from_iter(vitals.map(|it| u64::from(it.sync_ms)));
        syncs_ms.sort_unstable();
        let [majority_ms, final_ms] =
            [committee.majority(), committee.final_quorum()].map(|quorum| syncs_ms.get(quorum - 1));
        let excess_ms = final_ms.zip(majority_ms).map_or(0, |(slower, quicker)| slower - quicker);
        if let Some(producer) = self.role.producer_mut() {
            producer.consensus.set_sync_excess(excess_ms);
        }
    }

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
