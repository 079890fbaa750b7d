//! The committee of every epoch that is known to have been decided.
//!
//! Forks may disagree on the height at which an epoch begins, but never on its committee, because a
//! change is final before any round of its epoch can be entered. And a round names its epoch. So a
//! vote or a certificate can be checked without its block, against a list that only grows.

use std::sync::Arc;

use crate::{
    Address, BadCertificate, Certificate, ChainId, Change, Committee, Genesis, Handover, Locks,
    Params, Peer, ProducerId, Restart, Round, Timeline,
};

/// The committees of one chain, by epoch. Clones are cheap, and never change.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Committees {
    all: Arc<[Arc<Committee>]>,
    /// The parameters under which blocks have been heaviest.
    roomiest: Arc<Params>,
    /// Whether the committee before the latest has no more work.
    is_settled: bool,
    /// Those that the last emergency restart showed.
    pledged_locks: Locks,
    /// Those that began a timeline.
    restarts: Arc<[Restart]>,
}

impl Committees {
    /// The founders alone.
    #[allow(clippy::disallowed_fields, reason = "this is the first epoch")]
    pub fn new(genesis: &Genesis) -> Self {
        let roomiest = Arc::new(genesis.params.clone());
        let all = Arc::new([Arc::new(Committee::new(genesis))]);
        let (pledged_locks, restarts) = Default::default();
        Self { all, roomiest, is_settled: true, pledged_locks, restarts }
    }

    /// These and one more. The caller has seen that `change` is final.
    #[must_use]
    pub fn then(&self, change: &Change) -> Self {
        self.then_on(self.latest().timeline(), change)
    }

    /// The same where the next one votes on `timeline`.
    #[must_use]
    pub fn then_on(&self, timeline: Timeline, change: &Change) -> Self {
        let next = Arc::new(self.latest().after(change).on(timeline));
        let roomiest = match change {
            Change::Params(new) if new.ordinary_units > self.roomiest.ordinary_units => {
                Arc::from(new.clone())
            }
            _ => self.roomiest.clone(),
        };
        let (is_settled, pledged_locks) = (next.is_restart(), self.pledged_locks.clone());
        let all = self.all.iter().cloned().chain([next]).collect();
        Self { all, roomiest, is_settled, pledged_locks, restarts: self.restarts.clone() }
    }

    /// These and the one that `handover` leads to. The caller has checked it.
    #[must_use]
    pub fn after(&self, handover: &Handover) -> Self {
        if let Some(restart) = handover.restart() {
            let restarts = self.restarts.iter().chain([restart]).cloned().collect();
            let next = self.then_on(restart.timeline(), &handover.decision.change);
            return Self { restarts, pledged_locks: Locks::default(), ..next };
        }
        let pledged_locks = handover.pledges().map_or(&self.pledged_locks, |it| &it.locks).clone();
        Self { pledged_locks, ..self.then(&handover.decision.change) }
    }

    /// Whether `handover` is an emergency restart that takes the place of a change which is known here.
    pub fn is_overruled_by(&self, handover: &Handover) -> bool {
        let known = self.of(Round::first_of(handover.epoch()));
        handover.pledges().is_some() && known.is_some_and(|it| !it.is_restart())
    }

    /// The restart that began the latest timeline.
    pub fn restart(&self) -> Option<&Restart> {
        self.restarts.last()
    }

    /// Whether a restart [discards](Restart::discards) `round`.
    pub fn has_discarded(&self, round: Round) -> bool {
        self.restarts.iter().any(|it| it.discards(round))
    }

    /// The first round after the last restart, or round 0 if there has been none.
    pub fn restarted_at(&self) -> Round {
        Round::first_of(self.all.iter().rfind(|it| it.is_restart()).map_or(0, |it| it.epoch()))
    }

    /// The locks that the last emergency restart showed.
    pub fn pledged_locks(&self) -> &Locks {
        &self.pledged_locks
    }

    /// The same, once the block of `round` is known to be final.
    #[must_use]
    pub fn with_final(&self, round: Round) -> Self {
        let is_settled = self.is_settled || round.epoch() == self.latest().epoch();
        Self { is_settled, ..self.clone() }
    }

    /// The parameters that allow the heaviest blocks, of any epoch. They bound what a node takes in
    /// before it knows in which epoch that will be run.
    pub fn roomiest(&self) -> &Params {
        &self.roomiest
    }

    /// The chain that they produce.
    pub fn chain(&self) -> ChainId {
        self.all[0].chain()
    }

    /// The producers who lead `round` and whose votes count in it, if its epoch is known.
    pub fn of(&self, round: Round) -> Option<&Arc<Committee>> {
        self.all.get(usize::try_from(round.epoch()).ok()?)
    }

    /// The producers whose votes count in `certificate`.
    pub fn voters(&self, certificate: &Certificate) -> Result<&Committee, BadCertificate> {
        let round = certificate.block.round;
        if self.has_discarded(round) {
            return Err(BadCertificate::Discarded);
        }
        Ok(self.of(round).ok_or(BadCertificate::UnknownEpoch(round.epoch()))?)
    }

    /// All of them, by epoch.
    pub fn all(&self) -> &[Arc<Committee>] {
        &self.all
    }

    /// The committee of the last epoch that is known.
    pub fn latest(&self) -> &Arc<Committee> {
        self.all.last().expect("the genesis has a committee")
    }

    /// Whether a block of the latest epoch is known to be final, or a restart began that epoch.
    pub fn is_settled(&self) -> bool {
        self.is_settled
    }

    /// The committees that still have work: the latest, and until it has made a block final, the
    /// one before it.
    pub fn active(&self) -> &[Arc<Committee>] {
        &self.all[self.all.len() - if self.is_settled { 1 } else { 2 }..]
    }

    /// The members of those committees, in order.
    pub fn active_ids(&self) -> impl Iterator<Item = ProducerId> {
        let ids = (0..).map(ProducerId).take(self.latest().roster().len());
        ids.filter(|&id| self.active().iter().any(|it| it.has(id)))
    }

    /// The node that holds `key`. It is a producer while its committee is [active](Self::active).
    pub fn peer(&self, key: Address) -> Peer {
        let id = self.active().iter().find_map(|it| it.id_of(key));
        id.map_or(Peer::Follower(key), Peer::Producer)
    }

    /// The key of `peer`, unless it is a producer that no known epoch has had.
    pub fn key(&self, peer: Peer) -> Option<Address> {
        match peer {
            Peer::Producer(id) => self.latest().roster().get(id.index()).copied(),
            Peer::Follower(key) => Some(key),
        }
    }
}
