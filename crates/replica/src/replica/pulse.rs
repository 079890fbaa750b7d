//! Where the [pulses](crate::freshness) meet the rest of the node.

use marrowgate_types::Round;

use super::Replica;
use crate::freshness::Around;
pub(super) use crate::freshness::Pulses;
use crate::wire::Reach;
use crate::{Peer, Pulse};

impl Replica {
    fn with_pulses(&mut self, work: impl FnOnce(&mut Pulses, &mut Around<'_>)) {
        let (confirmed, finalized) = (self.chain.confirmed(), self.chain.finalized());
        let ours = Reach { confirmed: confirmed.block.round, finalized: finalized.block.round };
        let best_final = self.chain.tree.best_final.as_ref().map(|best| best.block.round);
        let known = Reach {
            confirmed: self.target().map_or(ours.confirmed, |it| it.round.max(ours.confirmed)),
            finalized: best_final.map_or(ours.finalized, |round| round.max(ours.finalized)),
        };
        let consensus = self.role.producer().map(|it| &it.consensus);
        let voted = Reach {
            confirmed: consensus.map_or(Round::ZERO, |it| it.soft_lock()),
            finalized: consensus.map_or(Round::ZERO, |it| it.hard_lock()),
        };
        let mut around = Around {
            has_old_disk: self.has_old_disk(),
            doubts_time: self.doubts_time(),
            io: io!(self),
            now: self.clocks,
            peers: &self.peers,
            majority: self.epoch.committee.majority(),
            ours,
            known,
            voted,
            ready: self.readiness.ready,
        };
        work(&mut self.pulses, &mut around);
    }

    pub(super) fn hear_pulse(&mut self, from: Peer, pulse: Pulse) {
        self.with_pulses(|pulses, around| pulses.hear(around, from, pulse));
    }

    pub(super) fn pulse(&mut self) {
        self.with_pulses(Pulses::pass);
    }
}
