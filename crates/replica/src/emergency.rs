//! What operators do to stopped nodes in an emergency restart: pledging for one, and accepting it.
//!
//! The rules are consensus's. A node follows no restart whose hash its operator has not accepted,
//! because a restart rests on a majority's word, and everything else on a final quorum's.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_consensus::{CannotPledge, Pledger, Record, RivalAccepted};
use marrowgate_disk::Disk;
use marrowgate_ledger::{BadHandover, handover_claims};
use marrowgate_store::trust::Trust;
use marrowgate_types::{
    Claim, Committee, Committees, Handover, Hash, Height, Pledges, ProducerId, Timestamp,
};

use crate::chain::recovery::{Reads, recover};
use crate::producer::judge_disk;
use crate::succession::Succession;
use crate::{Config, Halt};

/// One producer's pledge, with all that is needed to check it from the genesis.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedPledge {
    /// Those that lead to the committee which the restart ends.
    pub handovers: Vec<Arc<Handover>>,
    /// Those who lose their seats.
    pub leavers: Vec<ProducerId>,
    /// The pledge, with its signer's locks.
    pub pledges: Pledges,
}

impl SignedPledge {
    /// Whether a signer has put other locks into `other`.
    fn contradicts(&self, other: &Self) -> bool {
        self.pledges.signed.iter().any(|(signer, pledge)| {
            other.pledges.signed.iter().any(|it| it.0 == *signer && it.1.locked != pledge.locked)
        })
    }
}

/// Why some pledges are not accepted.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BadPledges {
    /// It holds the position of the pledge.
    #[error("it was signed for another restart than the one with this hash")]
    OtherRestart(usize),
    /// It holds the positions of the two.
    #[error("one producer has signed two of them, at different blocks")]
    SignedTwice(usize, usize),
    /// The node is bound to another.
    #[error(transparent)]
    Rival(#[from] RivalAccepted),
    /// They, or the handovers before them, show nothing.
    #[error(transparent)]
    Unsound(#[from] BadHandover),
}

fn follow(config: &Config, handovers: &[Arc<Handover>]) -> Result<Committees, BadHandover> {
    let founders = Committees::new(&config.genesis);
    let (committees, claims) = handover_claims(&founders, handovers.iter().map(|it| &**it))?;
    let hold = !config.sign_votes || Claim::all_hold(&claims);
    hold.then_some(committees).ok_or(BadHandover::BadSignature)
}

impl Config {
    /// Accepts the restart with this `hash`. Without any of its pledges, the node gets them from a peer.
    pub fn accept_restart(
        &mut self,
        hash: Hash,
        signed: &[SignedPledge],
    ) -> Result<(), BadPledges> {
        for (position, it) in signed.iter().enumerate() {
            let next = follow(self, &it.handovers)?.latest().without(&it.leavers);
            let epochs = [it.handovers.len() as u64, it.pledges.epoch];
            if !next.is_ok_and(|next| next.hash() == hash && epochs == [next.epoch() - 1; 2]) {
                return Err(BadPledges::OtherRestart(position));
            }
            // A restart that is repeated after a restore has the same hash, but the first one's blocks are gone.
            if let Some(other) = signed[..position].iter().position(|other| other.contradicts(it)) {
                return Err(BadPledges::SignedTwice(other, position));
            }
        }
        if let Some(pledges) = signed.iter().map(|it| it.pledges.clone()).reduce(Pledges::and) {
            let SignedPledge { mut handovers, leavers, .. } = signed[0].clone();
            handovers.push(Arc::new(pledges.into_handover(leavers)));
            follow(self, &handovers)?;
            self.restarts.bind(&handovers)?;
        } else {
            self.restarts.check_hash(&follow(self, self.restarts.handovers())?, hash)?;
        }
        self.restarts.accept(hash);
        Ok(())
    }
}

/// A node that is not running, as its disk shows it.
pub struct Stopped {
    succession: Succession,
    /// Its vote record, if nothing casts doubt on that.
    record: Option<Record>,
    /// The height of its last confirmed block.
    pub confirmed: Height,
    /// The height of its last final block.
    pub finalized: Height,
}

impl Stopped {
    /// Reads `disk` as a start at the time `now` would, which takes as long.
    pub fn open(config: &Config, disk: &Arc<dyn Disk>, now: Timestamp) -> Result<Self, Halt> {
        let tree = recover(disk, config, &mut Reads::watch(disk, config))?.tree;
        let succession = Succession::open(config, &**disk, &tree)?;
        let seat = succession.committees().latest().id_of(config.key.address());
        let judged = seat.map(|_| judge_disk(config, disk, &tree, now)).transpose()?;
        let record = judged.filter(|it| it.trust == Trust::Sound).and_then(|it| it.record);
        let [confirmed, finalized] =
            [tree.trunk.confirmed(), tree.trunk.finalized()].map(|it| it.block.height);
        Ok(Self { succession, record, confirmed, finalized })
    }

    /// The last committee that it knows.
    pub fn committee(&self) -> &Committee {
        self.succession.committees().latest()
    }

    /// Whether it has pledged for a restart that has yet to begin.
    pub fn has_pledged(&self, config: &Config) -> bool {
        config.restarts.pledged.as_ref().is_some_and(|it| it.is_open(self.succession.committees()))
    }

    /// Whether its last pledge is to end the last epoch that it knows, without the `leavers`.
    pub fn has_current_pledge(&self, config: &Config, leavers: &[ProducerId]) -> bool {
        let pledged = config.restarts.pledged.as_ref();
        pledged.is_some_and(|it| it.epoch == self.committee().epoch() && it.leavers == leavers)
    }

    fn pledger<'a>(&'a self, config: &'a Config) -> Result<Pledger<'a>, CannotPledge> {
        Ok(Pledger {
            committees: self.succession.committees(),
            previous: self.succession.latest().and_then(|it| it.final_decision()),
            me: self.committee().id_of(config.key.address()).ok_or(CannotPledge::NoSeat)?,
            record: self.record.as_ref(),
            pledged: config.restarts.pledged.as_ref(),
        })
    }

    /// The committee without the `leavers`, if this producer may pledge for it.
    pub fn plan(&self, config: &Config, leavers: &[ProducerId]) -> Result<Committee, CannotPledge> {
        self.pledger(config)?.check(leavers)
    }

    /// Pledges for that committee. [`Config::restarts`] must be saved before the pledge leaves.
    pub fn pledge(
        &self,
        config: &mut Config,
        leavers: &[ProducerId],
    ) -> Result<SignedPledge, CannotPledge> {
        let (pledged, pledges) = self.pledger(config)?.sign(leavers, &config.signer())?;
        config.restarts.pledged = Some(pledged);
        Ok(SignedPledge {
            handovers: self.succession.all().into(),
            leavers: leavers.into(),
            pledges,
        })
    }
}
