//! Rounds: who leads one, and what entitles a producer to enter one.
//!
//! Every entry has a proof that can be passed on, so liars cannot leave honest producers in
//! different rounds by asking only some of them. Nobody asks more than one rotation ahead, except
//! for the first round of the next epoch.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{
    Certificate, Claim, Committee, Committees, Phase, ProducerId, Round, Signature, Statement,
};

use crate::message::committee_of;
use crate::{BadMessage, Signer};

/// The producer that proposes in `round`, which is of the epoch of `committee`.
pub fn leader(committee: &Committee, round: Round) -> ProducerId {
    committee.at(leading_seat(committee, round)).expect("the position is below the size")
}

/// That producer's position in the committee.
pub(crate) fn leading_seat(committee: &Committee, round: Round) -> usize {
    (round.0 % committee.size() as u64) as usize
}

/// The furthest round of its own epoch that may be asked for from `round`.
pub(crate) fn furthest(committee: &Committee, round: Round) -> Round {
    Round(round.0.saturating_add(committee.size() as u64))
}

/// A producer's request to leave a round. It is not a vote.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Ask {
    /// Who asks.
    pub asker: ProducerId,
    /// The round that it is in. Only asks from one round add up, so old ones expire.
    pub from: Round,
    /// The furthest round that it would enter.
    pub to: Round,
    /// The asker's signature on the two rounds.
    pub signature: Signature,
}

fn statement(committee: &Committee, from: Round, to: Round) -> Statement {
    Statement::new("marrowgate.ask", committee.signs_as(), &(from, to))
}

impl Ask {
    pub(crate) fn sign(
        committee: &Committee,
        asker: ProducerId,
        from: Round,
        to: Round,
        signer: &Signer,
    ) -> Self {
        Self { asker, from, to, signature: signer.sign(&statement(committee, from, to)) }
    }

    pub(crate) fn claim(&self, committees: &Committees) -> Result<Claim, BadMessage> {
        let committee = committee_of(committees, self.from)?;
        let hands_over = self.to == Round::first_of(committee.epoch() + 1);
        if self.to <= self.from || self.to > furthest(committee, self.from) && !hands_over {
            return Err(BadMessage::AskOutOfRange { from: self.from, to: self.to });
        }
        committee_of(committees, self.to)?;
        Ok(Claim {
            signer: committee.key(self.asker).ok_or(BadMessage::NoSuchProducer(self.asker))?,
            statement: statement(committee, self.from, self.to),
            signature: self.signature,
        })
    }
}

/// The proof that a round may be entered.
#[derive(Debug, Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Entry {
    /// Round 1 needs none.
    Genesis,
    /// A prepared block opens its own round, and a confirmed block the next.
    Certified(Arc<Certificate>),
    /// A majority asked, from one round, in ascending order of asker.
    Asked(Arc<Vec<Ask>>),
    /// The first round of this epoch needs none, since a restart began it.
    Restart(u64),
}

impl Entry {
    /// The round that it opens.
    pub fn round(&self) -> Round {
        match self {
            Self::Genesis => Round(1),
            &Self::Restart(epoch) => Round::first_of(epoch),
            Self::Certified(proof) if proof.phase == Phase::Prepare => proof.block.round,
            Self::Certified(proof) => proof.block.round.next(),
            Self::Asked(asks) => asks.iter().map(|ask| ask.to).min().unwrap_or_default(),
        }
    }

    /// The entry to the furthest round that a majority of `asks`, all from one round, allow.
    pub(crate) fn granted(committee: &Committee, mut asks: Vec<Ask>) -> Option<Self> {
        if asks.len() < committee.majority() {
            return None;
        }
        asks.sort_by_key(|ask| std::cmp::Reverse(ask.to));
        asks.truncate(committee.majority());
        asks.sort_by_key(|ask| ask.asker);
        Some(Self::Asked(Arc::new(asks)))
    }
}
