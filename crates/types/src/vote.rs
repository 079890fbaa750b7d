//! Votes, and the certificates that quorums of them make.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{BlockRef, ChainId, Claim, Committee, ProducerId, SecretKey, Signature, Statement};

/// The three votes of a round, in order.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// A majority of these makes a block *prepared*.
    Prepare,
    /// A majority of these makes a block *confirmed*, and a final quorum makes it an *anchor*.
    Confirm,
    /// A final quorum of these makes a block and its ancestors *final*.
    Finalize,
}

/// One producer's vote. Its round is the block's.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Vote {
    /// Which of the round's votes this is.
    pub phase: Phase,
    /// The block and the state that the voter computed.
    pub block: BlockRef,
    /// Who votes.
    pub voter: ProducerId,
    /// The voter's signature on the phase and the block.
    pub signature: Signature,
}

impl Vote {
    /// Signs a vote, for a committee that [signs as](Committee::signs_as) `chain`.
    pub fn sign(
        chain: ChainId,
        phase: Phase,
        block: BlockRef,
        voter: ProducerId,
        key: &SecretKey,
    ) -> Self {
        Self { phase, block, voter, signature: key.sign(&statement(chain, phase, &block)) }
    }

    /// The claim that the voter signed this, or `None` if there is no such producer.
    pub fn claim(&self, committee: &Committee) -> Option<Claim> {
        Some(Claim {
            signer: committee.key(self.voter)?,
            statement: statement(committee.signs_as(), self.phase, &self.block),
            signature: self.signature,
        })
    }
}

fn statement(chain: ChainId, phase: Phase, block: &BlockRef) -> Statement {
    Statement::new("marrowgate.vote", chain, &(phase, block))
}

/// Votes of one phase on one block, by distinct producers.
///
/// How it holds their signatures is private, so that a more compact form changes only this file
/// and the clients in other languages.
#[derive(
    Debug,
    Clone,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Certificate {
    /// The phase of every vote.
    pub phase: Phase,
    /// The subject of every vote.
    pub block: BlockRef,
    /// The voters in ascending order, each with its signature.
    signatures: Vec<(ProducerId, Signature)>,
}

/// Why a certificate proves nothing.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadCertificate {
    #[error("the certificate holds {found:?} votes, not {wanted:?} votes")]
    WrongPhase { found: Phase, wanted: Phase },
    #[error("the certificate has {found} votes and needs {quorum}")]
    TooFewVotes { found: usize, quorum: usize },
    #[error("the certificate's voters are not distinct producers in ascending order")]
    BadVoters,
    #[error("a signature in the certificate is not valid on this chain")]
    BadSignature,
    #[error("the certificate is of epoch {0}, whose handover has not been shown")]
    UnknownEpoch(u64),
    #[error("the certificate is of a block that a restart has discarded")]
    Discarded,
}

impl Certificate {
    /// Joins the signatures of voters, which must come in ascending order. Nothing is checked
    /// until the certificate is [verified](Self::verify).
    pub fn new(
        phase: Phase,
        block: BlockRef,
        signatures: impl IntoIterator<Item = (ProducerId, Signature)>,
    ) -> Self {
        Self { phase, block, signatures: signatures.into_iter().collect() }
    }

    /// Who voted.
    pub fn voters(&self) -> impl Iterator<Item = ProducerId> + Clone + '_ {
        self.signatures.iter().map(|&(voter, _)| voter)
    }

    /// How many voted.
    pub fn vote_count(&self) -> usize {
        self.signatures.len()
    }

    /// The votes that it is made of, each of which could stand as proof of a double vote. Where
    /// [`Self::voters`] is enough, use that: a more compact form may not keep single votes.
    pub fn votes(&self) -> impl Iterator<Item = Vote> + '_ {
        let (phase, block) = (self.phase, self.block);
        self.signatures.iter().map(move |&(voter, signature)| Vote {
            phase,
            block,
            voter,
            signature,
        })
    }

    /// Checks everything but the signatures, and returns those for the caller to check.
    pub fn claims(
        &self,
        committee: &Committee,
        wanted: Phase,
        quorum: usize,
    ) -> Result<Vec<Claim>, BadCertificate> {
        if self.phase != wanted {
            return Err(BadCertificate::WrongPhase { found: self.phase, wanted });
        }
        if self.signatures.len() < quorum {
            return Err(BadCertificate::TooFewVotes { found: self.signatures.len(), quorum });
        }
        if !self.signatures.is_sorted_by(|left, right| left.0 < right.0) {
            return Err(BadCertificate::BadVoters);
        }
        self.votes().map(|vote| vote.claim(committee).ok_or(BadCertificate::BadVoters)).collect()
    }

    /// Checks that at least `quorum` producers cast a vote of the `wanted` phase.
    pub fn verify(
        &self,
        committee: &Committee,
        wanted: Phase,
        quorum: usize,
    ) -> Result<(), BadCertificate> {
        let claims = self.claims(committee, wanted, quorum)?;
        Claim::all_hold(&claims).then_some(()).ok_or(BadCertificate::BadSignature)
    }

    /// Checks that this certificate makes its block final.
    pub fn verify_final(&self, committee: &Committee) -> Result<(), BadCertificate> {
        self.verify(committee, Phase::Finalize, committee.final_quorum())
    }
}
