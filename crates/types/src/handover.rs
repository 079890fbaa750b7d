//! Handovers: what entitles each epoch after the first to begin.
//!
//! Usually that is a final block which has decided on a change. Otherwise it is a [`Restart`]. Releases
//! 0.4.0 and 0.5.0 made *emergency restarts* from the pledges of a majority, and those are still checked.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    BadCertificate, Certificate, Change, Claim, Committee, Committees, Decision, Phase, ProducerId,
    Restart, Round, Signature, Statement,
};

/// The proof that an epoch's producers have agreed on a change, so that the next may begin.
///
/// The first block of that epoch carries it. Whoever knows the genesis can follow the handovers in
/// order, and so learn every committee without running a block.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Handover {
    /// What was decided.
    pub decision: Decision,
    /// What shows that.
    pub warrant: Warrant,
}

/// How the producers have agreed on a change.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Warrant {
    /// In a final block.
    Final(FinalDecision),
    /// Off the chain, for an emergency restart.
    Pledged(Pledges),
    /// On the word of the operators, who have begun a new timeline.
    Restart(Restart),
}

/// Shows that a decision is final.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalDecision {
    /// Makes final a block of the epoch that ends.
    pub certificate: Certificate,
    /// Shows that the state after that block has decided on the change.
    pub proof: Vec<u8>,
}

/// The locks with which a restarted chain goes on. `None` stands for the genesis.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Locks {
    /// A prepared block, which is at least as high as every confirmed one.
    pub soft: Option<Arc<Certificate>>,
    /// An anchor, which is at least as high as every final block.
    pub hard: Option<Arc<Certificate>>,
}

/// One producer's word that it votes no more until the restart, and how far it had got.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pledge {
    /// The rounds of its soft lock and its hard lock.
    pub locked: [Round; 2],
    /// Its signature on those and on the next committee.
    pub signature: Signature,
}

/// The pledges for one emergency restart.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pledges {
    /// The epoch that ends.
    pub epoch: u64,
    /// Each with its signer, in ascending order.
    pub signed: Vec<(ProducerId, Pledge)>,
    /// The highest of the signers' locks.
    pub locks: Locks,
    /// What began the epoch that ends, if a change did. No block may have carried that yet.
    pub previous: Option<FinalDecision>,
}

/// Why a handover shows nothing.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadWarrant {
    #[error(transparent)]
    Certificate(#[from] BadCertificate),
    #[error("a restart cannot rest on a final block, and any other change must")]
    WrongKind,
    #[error("a restart must keep at least one producer, and leave out none that has no seat")]
    BadLeavers,
    #[error("the pledges are not by distinct producers who stay, in ascending order")]
    BadSigners,
    #[error("{found} producers have signed, and a majority of {majority} must")]
    TooFewPledges { found: usize, majority: usize },
    #[error("it goes on from an earlier block than a signer is locked on")]
    HiddenLock,
    #[error("it does not show how the epoch before it began")]
    NoPrevious,
    #[error("it goes on from a block of another chain or timeline")]
    OtherParent,
}

fn round_of(lock: &Option<Arc<Certificate>>) -> Round {
    lock.as_ref().map_or(Round::ZERO, |it| it.block.round)
}

impl Locks {
    /// The rounds of the soft lock and the hard lock.
    pub fn rounds(&self) -> [Round; 2] {
        [&self.soft, &self.hard].map(round_of)
    }

    /// The higher of each lock.
    #[must_use]
    pub fn max(self, other: Self) -> Self {
        let higher = |ours, theirs| std::cmp::max_by_key(theirs, ours, round_of);
        Self { soft: higher(self.soft, other.soft), hard: higher(self.hard, other.hard) }
    }
}

impl Pledge {
    /// What a producer that is `locked` in those rounds signs, for a restart with the `next` committee.
    pub fn statement(next: &Committee, locked: [Round; 2]) -> Statement {
        Statement::new("marrowgate.pledge", next.chain(), &(next.hash(), locked))
    }
}

impl FinalDecision {
    fn claims(&self, known: &Committees) -> Result<Vec<Claim>, BadCertificate> {
        let voters = known.voters(&self.certificate)?;
        self.certificate.claims(voters, Phase::Finalize, voters.final_quorum())
    }
}

impl Pledges {
    /// These and `other` pledges for the same restart.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        let signed: BTreeMap<_, _> = self.signed.into_iter().chain(other.signed).collect();
        Self { signed: signed.into_iter().collect(), locks: self.locks.max(other.locks), ..self }
    }

    /// The handover to a committee without the `leavers`.
    pub fn into_handover(self, leavers: Vec<ProducerId>) -> Handover {
        let decision = Decision { change: Change::Restart(leavers), run: None };
        Handover { decision, warrant: Warrant::Pledged(self) }
    }

    fn claims(&self, known: &Committees, leavers: &[ProducerId]) -> Result<Vec<Claim>, BadWarrant> {
        let old = known.of(Round::first_of(self.epoch));
        let old = old.ok_or(BadCertificate::UnknownEpoch(self.epoch))?;
        if leavers.is_empty() {
            return Err(BadWarrant::BadLeavers);
        }
        let next = old.without(leavers)?;
        let (found, majority) = (self.signed.len(), old.majority());
        if found < majority {
            return Err(BadWarrant::TooFewPledges { found, majority });
        }
        if !self.signed.is_sorted_by(|left, right| left.0 < right.0) {
            return Err(BadWarrant::BadSigners);
        }
        let mut claims = Vec::new();
        for &(id, Pledge { locked, signature }) in &self.signed {
            if locked.iter().zip(self.locks.rounds()).any(|(&signed, shown)| signed > shown) {
                return Err(BadWarrant::HiddenLock);
            }
            let signer = next.key(id).ok_or(BadWarrant::BadSigners)?;
            claims.push(Claim { signer, statement: Pledge::statement(&next, locked), signature });
        }
        for (lock, is_anchor) in [(&self.locks.soft, false), (&self.locks.hard, true)] {
            let Some(lock) = lock else { continue };
            if lock.block.round.epoch() > self.epoch {
                return Err(BadCertificate::UnknownEpoch(lock.block.round.epoch()).into());
            }
            let voters = known.voters(lock)?;
            claims.extend(match is_anchor {
                true => lock.claims(voters, lock.phase.max(Phase::Confirm), voters.final_quorum()),
                false => lock.claims(voters, lock.phase, voters.quorum(lock.phase)),
            }?);
        }
        let began = self.previous.as_ref().map(|it| it.certificate.block.round.epoch() + 1);
        if began != Some(self.epoch).filter(|&epoch| epoch > 0 && !old.is_restart()) {
            return Err(BadWarrant::NoPrevious);
        }
        claims.extend(self.previous.as_ref().map_or(Ok(Vec::new()), |it| it.claims(known))?);
        Ok(claims)
    }
}

impl Handover {
    /// The handover for a `decision` that `proof` shows in the state which `certificate` makes final.
    pub fn new(decision: Decision, certificate: Certificate, proof: Vec<u8>) -> Self {
        Self { decision, warrant: Warrant::Final(FinalDecision { certificate, proof }) }
    }

    /// The number of the epoch that it starts.
    pub fn epoch(&self) -> u64 {
        match &self.warrant {
            Warrant::Final(it) => it.certificate.block.round.epoch() + 1,
            Warrant::Pledged(it) => it.epoch.saturating_add(1),
            Warrant::Restart(it) => it.epoch(),
        }
    }

    /// What shows that its decision is final, unless it is a restart.
    pub fn final_decision(&self) -> Option<&FinalDecision> {
        if let Warrant::Final(it) = &self.warrant { Some(it) } else { None }
    }

    /// The restart that it is, if it begins a timeline.
    pub fn restart(&self) -> Option<&Restart> {
        if let Warrant::Restart(it) = &self.warrant { Some(it) } else { None }
    }

    /// The committee that it leads to from `old`.
    pub fn successor(&self, old: &Committee) -> Committee {
        let timeline = self.restart().map_or(old.timeline(), Restart::timeline);
        old.after(&self.decision.change).on(timeline)
    }

    /// Its pledges, if it is an emergency restart.
    pub fn pledges(&self) -> Option<&Pledges> {
        if let Warrant::Pledged(it) = &self.warrant { Some(it) } else { None }
    }

    /// Checks everything but Merkle proofs and signatures, and returns the latter for the caller to check.
    pub fn claims(&self, known: &Committees) -> Result<Vec<Claim>, BadWarrant> {
        match (&self.warrant, &self.decision) {
            (Warrant::Pledged(it), Decision { change: Change::Restart(leavers), run: None }) => {
                it.claims(known, leavers)
            }
            (Warrant::Restart(it), Decision { change: Change::Restart(leavers), run: None })
                if *leavers == it.leavers =>
            {
                let old = known.of(it.base.round);
                let old = old.ok_or(BadCertificate::UnknownEpoch(it.base.round.epoch()))?;
                old.without(leavers)?;
                (old.hash() == it.parent).then(Vec::new).ok_or(BadWarrant::OtherParent)
            }
            (Warrant::Pledged(_) | Warrant::Restart(_), _)
            | (_, Decision { change: Change::Restart(_), .. }) => Err(BadWarrant::WrongKind),
            (Warrant::Final(it), _) => Ok(it.claims(known)?),
        }
    }
}
