//! What the node says of itself: the view for its driver, and the status for its peers.

use super::{Replica, Role};
use crate::health::Evidence;
use crate::producer::Producer;
use crate::{Activity, Counters, Status, View};

impl Replica {
    /// The node as it is now.
    pub fn view(&self) -> View {
        let consensus = self.role.producer().map(|producer| &producer.consensus);
        let double_votes = consensus.iter().flat_map(|consensus| consensus.double_votes());
        let confirmed = self.chain.confirmed().clone();
        View {
            ready: self.readiness.is_ready(),
            activity: self.activity(),
            as_of: self.pulses.as_of,
            final_as_of: self.pulses.final_as_of,
            doubts_time: self.timekeeper.is_in_doubt(),
            lacks_place: matches!(&self.role, Role::Follower(it) if it.lacks_place(self.port.uptime_ms)),
            is_lagging: self.lag.is_lagging(),
            is_damaged: self.damage.is_some(),
            is_leaving: self.is_leaving(),
            depth: self.position().path().len().saturating_sub(1),
            history: self.archive.report(self.readiness.is_ready()),
            producer: self.port.me.producer(),
            voting: self.is_voting(),
            producers: self.evidence().producer_views(),
            stages: self.role.producer().map(|producer| producer.stages.times),
            hindrance: self.role.producer().and_then(Producer::hindrance),
            round: consensus.map_or(confirmed.block.round, |consensus| consensus.round()),
            confirmed,
            finalized: self.chain.finalized().clone(),
            log_start: self.chain.log_start(),
            timeline: self.port.committees.latest().timeline(),
            other_timelines: self.met.count(self.port.uptime_ms),
            passed_on: self.feed.passed_on,
            peers: self.peers.view(self.role.is_producer()),
            double_votes: double_votes.map(|proof| (proof.first, proof.second)).collect(),
            counters: Counters {
                held_batch_bytes: self.batches.bytes(),
                pool_transactions: self.mempool.load().transactions,
                outbox_bytes: self.mempool.backlog_bytes(),
                pool_bytes: self.mempool.load().bytes,
                missed_turns: self.port.me.producer().map_or(0, |me| self.health.missed_by(me)),
                ..self.counters
            },
        }
    }

    pub(super) fn status(&self) -> Status {
        Status {
            epoch: self.port.committees.latest().epoch(),
            is_restarted: self.port.committees.latest().is_restart(),
            is_handing_over: !self.port.committees.is_settled(),
            confirmed: self.chain.confirmed().block.height,
            oldest: self.chain.log_start(),
            checkpoint: self.chain.manifest().final_height(),
            path: self.position().path(),
            outlet: self.position().outlet(),
            refuses_cancels: self.refuses_cancels(),
            leads_to_archive: self.archive.acts_as_archive()
                || !self.peers.toward_archives().is_empty(),
            is_rebuilding: self.archive.is_rebuilding(),
            holdings: self.archive.holdings(&self.peers.toward_archives()).into(),
            seeks_chain: self.seeks_chain() || self.role.is_producer() && self.syncer.is_mending(),
            way_ms: self
                .peers
                .upstream()
                .map_or(0, |(_, it)| it.way_ms().try_into().unwrap_or(u16::MAX)),
            vacancies: self.vacancies(),
            endpoint: self.config.advertise.clone(),
            vitals: self.health.vitals(),
            unheard: self.evidence().unheard(),
        }
    }

    fn evidence(&self) -> Evidence<'_> {
        Evidence {
            health: &self.health,
            port: &self.port,
            peers: &self.peers,
            timekeeper: &self.timekeeper,
            consensus: self.role.producer().map(|producer| &producer.consensus),
            holding_up: self.mempool.holding_up(&self.port.epoch.params, self.port.uptime_ms),
            activity: self.activity(),
            ready: self.readiness.is_ready(),
            is_rebuilding: self.archive.is_rebuilding(),
            confirmed: self.chain.confirmed().block.height,
        }
    }

    fn is_voting(&self) -> bool {
        let (latest, age_ms) =
            (self.chain.target_height(), self.pulses.as_of.age_ms(self.port.clocks.steady));
        self.role.producer().is_some_and(|it| it.is_voting(&self.port.epoch.params, latest, age_ms))
            && self.activity() == Activity::Current
    }
}
