//! Which producers are fit to lead. Nothing here affects safety.
//!
//! A leader who is dead, behind or slow costs its block a time-out. So the others ask for the next
//! fit leader as soon as a round is entered, which is usually long before its slot.

use marrowgate_types::{ProducerId, Round};

use super::Consensus;
use crate::peers::Peer;
use crate::{Fitness, Readiness, leader};

/// A producer whose last vote is more than this many blocks old is behind, however new the round.
const VOTE_LAG_BLOCKS: u64 = 2;

impl Consensus {
    /// Reports that the link to `peer` has closed.
    pub fn lost(&mut self, peer: ProducerId) {
        self.peers[peer].silent = peer != self.me;
    }

    /// How many of the producers that can vote are not needed to make a block final, if any can be.
    pub fn spare_voters(&self) -> Option<usize> {
        self.peers.count(Peer::can_vote).checked_sub(self.committee().final_quorum())
    }

    /// How `producer` looks from here.
    pub fn fitness(&self, producer: ProducerId) -> Fitness {
        let (peer, confirmed) = (&self.peers[producer], self.confirmed_height());
        let backs_lately =
            peer.backs.is_some_and(|it| confirmed.saturating_sub(it.height.0) <= VOTE_LAG_BLOCKS);
        match peer.readiness {
            _ if peer.silent => Fitness::Silent,
            Readiness::Forgetful | Readiness::Restarting => Fitness::Recovering,
            _ if self.lags(producer, VOTE_LAG_BLOCKS) => Fitness::Behind,
            _ if self.committee().is_thin() && !backs_lately => Fitness::Recovering,
            _ if peer.bench.holds(self.round()) => Fitness::Benched,
            Readiness::CatchingUp | Readiness::Ready => Fitness::Fit,
        }
    }

    /// Whether each seat should lead. Those that lag or are benched are passed over only while
    /// a majority is not, since trouble that most of them share is no leader's fault.
    pub(super) fn fit_leaders(&self) -> Vec<bool> {
        let has_had_time = self.clock.ms >= self.pacing.entered_at + self.timing.timeout_ms;
        let lag_blocks = if has_had_time { 0 } else { VOTE_LAG_BLOCKS };
        let able: Vec<_> = self.peers.iter().map(|(_, peer)| peer.can_lead()).collect();
        let quick = self.peers.iter().map(|(id, peer)| {
            peer.can_lead() && !peer.bench.holds(self.round()) && !self.lags(id, lag_blocks)
        });
        let quick: Vec<_> = quick.collect();
        let enough = quick.iter().filter(|&&quick| quick).count() >= self.committee().majority();
        if enough { quick } else { able }
    }

    /// Whether the leader of the current round may be unfit. This is cheap, unlike being certain.
    pub(super) fn doubts_leader(&self) -> bool {
        let id = leader(self.committee(), self.round());
        !self.peers[id].can_lead() || self.peers[id].bench.holds(self.round()) || self.lags(id, 0)
    }

    /// Benches the leader of a round that has failed for want of its block. One that is silent
    /// is passed over anyway, and leads again as soon as it is back.
    pub(super) fn bench_leader(&mut self) {
        let (round, able) = (self.round(), self.majority_can_lead());
        let (id, producers) = (leader(self.committee(), round), self.committee().size());
        let peer = &mut self.peers[id];
        if able && peer.can_lead() {
            peer.bench.strike(round, producers);
        }
    }

    /// Notes that the block of `round` came in time.
    pub(super) fn credit_leader(&mut self, round: Round) {
        let id = leader(self.committee(), round);
        self.peers[id].bench.clear();
    }

    /// Whether a final quorum has voted on one of the last so many `blocks`.
    pub(super) fn quorum_is_within(&self, blocks: u64) -> bool {
        let near = self.peers.iter().filter(|&(id, it)| it.can_vote() && !self.lags(id, blocks));
        near.count() >= self.committee().final_quorum()
    }

    fn confirmed_height(&self) -> u64 {
        self.certified.block(&self.certified.confirmed).height.0
    }

    fn lags(&self, producer: ProducerId, blocks: u64) -> bool {
        let voted = self.tally.latest(producer).next().map_or(0, |vote| vote.block.height.0);
        voted.saturating_add(blocks) < self.confirmed_height()
    }
}
