//! Where [freshness](crate::freshness) meets the rest of the node.

use marrowgate_consensus::{Chain as _, Holding, Standing};
use marrowgate_store::trust::note_caught_up;
use marrowgate_types::{BlockRef, Round, Rules};

use super::{Replica, Role};
use crate::freshness::readiness::{self, Change};
use crate::freshness::{Around, Pulses};
use crate::pool::Mempool;
use crate::{Activity, JobKind, Peer, Place, Pulse, Update};
use marrowgate_wire::Reach;

impl Replica {
    pub(super) fn with_pulses(&mut self, work: impl FnOnce(&mut Pulses, &mut Around<'_>)) {
        let (confirmed, finalized) = (self.chain.confirmed(), self.chain.finalized());
        let ours = Reach { confirmed: confirmed.block.round, finalized: finalized.block.round };
        let best_final = self.chain.tree.best_final.as_ref().map(|best| best.block.round);
        let known = Reach {
            confirmed: self
                .chain
                .target()
                .map_or(ours.confirmed, |it| it.round.max(ours.confirmed)),
            finalized: best_final.map_or(ours.finalized, |round| round.max(ours.finalized)),
        };
        let consensus = self.role.producer().map(|it| &it.consensus);
        let voted = Reach {
            confirmed: consensus.map_or(Round::ZERO, |it| it.soft_lock()),
            finalized: consensus.map_or(Round::ZERO, |it| it.hard_lock()),
        };
        let mut around = Around {
            has_old_disk: self.has_old_disk(),
            doubts_time: self.timekeeper.is_in_doubt(),
            now: self.port.clocks,
            peers: &self.peers,
            ours,
            known,
            voted,
            ready: self.readiness.is_ready(),
            io: self.port.io(),
        };
        work(&mut self.pulses, &mut around);
    }

    pub(super) fn hear_pulse(&mut self, from: Peer, pulse: Pulse) {
        let clocks = self.port.clocks;
        let trip = self.timekeeper.measure(&self.port.io(), clocks, &self.peers, from, &pulse);
        trip.into_iter().for_each(|(to, ms)| self.health.timed_trip(to, ms));
        self.with_pulses(|pulses, around| pulses.hear(around, from, pulse));
    }

    pub(super) fn pulse(&mut self) {
        self.with_pulses(Pulses::pass);
    }

    /// Sets the time that decides slots, from the clocks that were last read.
    pub(super) fn read_time(&mut self) {
        self.port.now = self.timekeeper.time(self.port.clocks, self.port.uptime_ms);
    }

    fn around_readiness(&self) -> readiness::Around<'_> {
        readiness::Around {
            params: &self.port.epoch.params,
            peers: &self.peers,
            chain: &self.chain,
            is_fetching_state: self.syncer.is_fetching_state(),
            knows_its_inbox: self.mempool.knows_its_inbox(),
            has_met_pin: self.pin.is_met(),
            base: self.port.committees.restart().map(|it| it.base),
            has_old_disk: self.has_old_disk(),
        }
    }

    /// Whether its upstream knows a later epoch. It then cannot read that one's certificates, and only seems level.
    fn lacks_handovers(&self) -> bool {
        let known = self.port.committees.latest().epoch();
        self.peers.links.values().any(|it| it.gets == Place::Fed && it.status.epoch > known)
    }

    pub(super) fn judge_readiness(&mut self) {
        let is_informed = match &self.role {
            Role::Producer(producer) => {
                matches!(producer.consensus.standing(), Standing::Recovering | Standing::Voting)
            }
            Role::Follower(follower) => {
                follower.up_to_date && self.position().is_rooted() && !self.lacks_handovers()
            }
        };
        self.pin.review(&self.port.io(), &self.chain, self.readiness.is_abreast());
        let mut readiness = self.readiness;
        let change = readiness.judge(&self.around_readiness(), is_informed);
        self.readiness = readiness;
        self.port.pass_due |= change != Change::None;
        if matches!(change, Change::Ready | Change::NotReady) {
            self.pulses.hurry();
            self.publish(Update::Ready(readiness.is_ready()));
        }
        if change == Change::Ready {
            if self.around_readiness().chain.confirmed().state.rules() == Rules::FOURTH {
                tracing::warn!("{}", Rules::FAULTS_OF_FOURTH);
            }
            self.with_mempool(Mempool::sift_outbox);
        }
        self.save_belief();
    }

    pub(super) fn judge_lag(&mut self) {
        let counts = self.role.is_producer() && self.readiness.is_ready();
        let (tree, latest) = (&self.chain.tree, self.chain.target().filter(|_| counts));
        let is_due = |block: &BlockRef| {
            block.round > tree.trunk.confirmed().block.round
                && matches!(tree.holding(block.hash), Holding::Missing | Holding::Executing)
        };
        if self.lag.review(&mut self.port.io(), latest, is_due) {
            self.publish(Update::Fresh);
        }
    }

    fn save_belief(&mut self) {
        let (io, committees) = (&mut self.port.io(), self.succession.committees());
        self.pin.keep(io, &self.chain, committees);
        // From then on a follower's disk is sound, and it needs no pin.
        if self.readiness.is_ready()
            && self.pin.is_settled()
            && std::mem::take(&mut self.owes_claim)
        {
            let disk = self.disk.clone();
            io.run_detached(JobKind::Prune, move || Ok(note_caught_up(&*disk)?));
        }
    }

    pub(super) fn is_relaying(&self) -> bool {
        self.readiness.is_relaying(&self.around_readiness())
    }

    pub(super) fn activity(&self) -> Activity {
        let (around, now) = (self.around_readiness(), self.port.clocks.steady);
        let usual = || match self.pin.is_missed() {
            true => Activity::Distrusting,
            false => self.readiness.activity(&around, &self.pulses, now, self.port.uptime_ms),
        };
        self.syncer.activity(self.port.uptime_ms).unwrap_or_else(usual)
    }
}
