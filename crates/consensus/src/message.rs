//! What producers send each other, and the signatures that each message depends on.
//!
//! The link authenticates the sender, so only what may be passed on is signed: votes and asks.
//! A message that passes [`Message::claims`] has a size bounded by the committee's, apart from a
//! proposal's block.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{
    BadCertificate, BadWarrant, Block, BlockRef, Certificate, Claim, Committee, Committees,
    Handover, Phase, ProducerId, Round, Vote,
};

use crate::{Ask, DoubleVote, Entry};

/// A status repeats the sender's votes of one round.
pub(crate) const MAX_STATUS_VOTES: usize = 3;
/// The final, anchor, confirmed and prepared blocks.
const MAX_CERTIFICATES: usize = 4;

/// A message from one producer to another.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// A leader's block.
    Proposal(Arc<Proposal>),
    /// A vote.
    Vote(Vote),
    /// Where the sender is, and whether it asks to move on.
    Status(Arc<Status>),
    /// A request for proofs of whatever is higher than this.
    Pull(Summary),
    /// The reply to a pull.
    Proofs {
        /// The sender's round, if it is higher.
        entry: Option<Entry>,
        /// The sender's certificates that are higher.
        certificates: Vec<Arc<Certificate>>,
    },
    /// The sender has started, and wants an answer that repeats these bytes.
    Challenge([u8; 32]),
    /// The reply to a challenge.
    Answer(Arc<Answer>),
    /// The reply to a challenge from a producer that has forgotten its votes, and so cannot answer.
    Forgotten([u8; 32]),
    /// Somebody voted twice.
    DoubleVote(Arc<DoubleVote>),
    /// In a thin committee: the sender was sure of its past when it confirmed this block.
    Backing(BlockRef),
    /// In a thin committee, with the reply to a pull: a final quorum has backed this block.
    Anchor(Arc<Certificate>),
}

/// A leader's block, with the certificates that justify its parent.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// The block.
    pub block: Arc<Block>,
    /// The highest anchor that the leader knows, or `None` for the genesis.
    pub anchor: Option<Arc<Certificate>>,
    /// Shows that the parent is prepared, or is `None` if the parent is the anchor.
    pub parent: Option<Arc<Certificate>>,
    /// Opens the block's round, if those certificates do not.
    pub entry: Option<Entry>,
}

/// The rounds of the highest things that a producer can prove.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    /// The round that it has entered.
    pub entered: Round,
    /// The prepared block that it would extend.
    pub prepared: Round,
    /// Its confirmed block.
    pub confirmed: Round,
    /// Its anchor.
    pub anchor: Round,
    /// Its final block.
    pub finalized: Round,
}

impl Summary {
    pub(crate) fn has_news_for(&self, other: &Self) -> bool {
        self.entered > other.entered
            || self.confirmed > other.confirmed
            || self.finalized > other.finalized
            || self.has_higher_locks_than(other)
    }

    pub(crate) fn has_higher_locks_than(&self, other: &Self) -> bool {
        self.anchor > other.anchor || self.prepared > other.prepared
    }
}

/// What a producer is fit to do, from the least up.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum Readiness {
    /// It may have forgotten votes, and needs witnesses.
    Forgetful,
    /// It may not vote yet.
    Restarting,
    /// It may vote, but lacks the block that comes next in line to be extended.
    CatchingUp,
    /// It can lead.
    Ready,
}

/// What a producer repeats while it waits for something, so that no lost message stalls a round.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Status {
    /// What it can prove. Whoever lacks some of it pulls the proofs from one producer, which is
    /// far cheaper than checking the same certificates from all.
    pub summary: Summary,
    /// What it is fit to do.
    pub readiness: Readiness,
    /// Whether it has its round's proposal.
    pub has_proposal: bool,
    /// Its request for a later round.
    pub ask: Option<Ask>,
    /// Its latest votes, unless their block is final.
    pub votes: Vec<Vote>,
}

/// What a producer tells one that has just started.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Answer {
    /// The challenge, which shows that the answer is fresh.
    pub challenge: [u8; 32],
    /// Proves the sender's round.
    pub entry: Entry,
    /// The highest round that the sender has asked for.
    pub reach: Round,
    /// The sender's soft lock.
    pub soft_lock: Option<Arc<Certificate>>,
    /// The sender's hard lock.
    pub hard_lock: Option<Arc<Certificate>>,
    /// The sender's highest blocks.
    pub certificates: Vec<Arc<Certificate>>,
    /// The sender's last vote. The locks are no older than it.
    pub my_vote: Option<Vote>,
    /// The last vote that the sender saw from the challenger.
    pub your_vote: Option<Vote>,
}

/// Why no honest producer would send a message.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadMessage {
    #[error(transparent)]
    Certificate(#[from] BadCertificate),
    #[error(transparent)]
    Handover(#[from] BadWarrant),
    #[error("there is no producer {0}")]
    NoSuchProducer(ProducerId),
    #[error("round {to} cannot be asked for from round {from}")]
    AskOutOfRange { from: Round, to: Round },
    #[error("the asks are not from one round, by a majority, in ascending order")]
    BadAsks,
    #[error("the message lists {found} items where at most {most} are allowed")]
    TooMany { found: usize, most: usize },
    #[error("the two votes are not by one producer, in one round and phase, on different blocks")]
    NotADoubleVote,
    #[error("blocks are backed only in a thin committee")]
    NeedlessBacking,
    /// An honest producer may send this to one that has yet to see a handover.
    #[error("the message is of epoch {0}, whose handover has not been shown")]
    UnknownEpoch(u64),
}

/// Rule 1 of a handover: whatever belongs to a round is judged by the committee of that round's epoch.
pub(crate) fn committee_of(
    committees: &Committees,
    round: Round,
) -> Result<&Committee, BadMessage> {
    if committees.has_discarded(round) {
        return Err(BadCertificate::Discarded.into());
    }
    Ok(committees.of(round).ok_or(BadMessage::UnknownEpoch(round.epoch()))?)
}

impl Message {
    /// Checks everything that needs no state, and returns the signatures left to check.
    pub fn claims(&self, committees: &Committees) -> Result<Vec<Claim>, BadMessage> {
        let mut check = Check { committees, claims: Vec::new(), listed: Vec::new() };
        match self {
            Self::Proposal(proposal) => {
                committee_of(committees, proposal.block.round)?;
                proposal.block.handover.iter().try_for_each(|it| check.handover(it))?;
                check.anchor(proposal.anchor.as_deref())?;
                check.certificates(proposal.parent.as_slice())?;
                check.entry(proposal.entry.as_ref())?;
            }
            Self::Vote(vote) => check.votes([vote])?,
            Self::Status(status) => {
                at_most(status.votes.len(), MAX_STATUS_VOTES)?;
                check.votes(&status.votes)?;
                check.asks(status.ask.as_slice())?;
            }
            Self::Proofs { entry, certificates } => {
                check.entry(entry.as_ref())?;
                check.certificates(certificates)?;
            }
            Self::Answer(answer) => {
                check.entry(Some(&answer.entry))?;
                check.anchor(answer.hard_lock.as_deref())?;
                check.certificates(answer.soft_lock.as_slice())?;
                check.certificates(&answer.certificates)?;
                check.votes(answer.my_vote.iter().chain(&answer.your_vote))?;
            }
            Self::DoubleVote(proof) if proof.conflicts() => {
                check.votes([&proof.first, &proof.second])?;
            }
            Self::DoubleVote(_) => return Err(BadMessage::NotADoubleVote),
            Self::Backing(block) if !committee_of(committees, block.round)?.is_thin() => {
                return Err(BadMessage::NeedlessBacking);
            }
            Self::Anchor(anchor) => check.anchor(Some(anchor))?,
            Self::Pull(_) | Self::Challenge(_) | Self::Forgotten(_) | Self::Backing(_) => {}
        }
        Ok(check.claims)
    }
}

fn at_most(found: usize, most: usize) -> Result<(), BadMessage> {
    (found <= most).then_some(()).ok_or(BadMessage::TooMany { found, most })
}

/// Gathers one message's claims. A certificate that appears twice is listed once.
struct Check<'a> {
    committees: &'a Committees,
    claims: Vec<Claim>,
    listed: Vec<&'a Certificate>,
}

impl<'a> Check<'a> {
    fn votes(&mut self, votes: impl IntoIterator<Item = &'a Vote>) -> Result<(), BadMessage> {
        for vote in votes {
            let claim = vote.claim(committee_of(self.committees, vote.block.round)?);
            self.claims.push(claim.ok_or(BadMessage::NoSuchProducer(vote.voter))?);
        }
        Ok(())
    }

    fn asks(&mut self, asks: &[Ask]) -> Result<(), BadMessage> {
        for ask in asks {
            self.claims.push(ask.claim(self.committees)?);
        }
        Ok(())
    }

    fn certificate(
        &mut self,
        certificate: &'a Certificate,
        phase: Phase,
        quorum: usize,
    ) -> Result<(), BadMessage> {
        self.claims.extend(certificate.claims(
            committee_of(self.committees, certificate.block.round)?,
            phase,
            quorum,
        )?);
        self.listed.push(certificate);
        Ok(())
    }

    fn certificates(&mut self, certificates: &'a [Arc<Certificate>]) -> Result<(), BadMessage> {
        at_most(certificates.len(), MAX_CERTIFICATES)?;
        for certificate in certificates {
            let quorum =
                committee_of(self.committees, certificate.block.round)?.quorum(certificate.phase);
            if !self.listed.contains(&&**certificate) {
                self.certificate(certificate, certificate.phase, quorum)?;
            }
        }
        Ok(())
    }

    fn handover(&mut self, handover: &Handover) -> Result<(), BadMessage> {
        let epoch = handover.epoch();
        let next = committee_of(self.committees, Round::first_of(epoch))?;
        self.claims.extend(handover.claims(self.committees)?);
        // A restart takes the place of a change that became final without its signers' knowledge.
        let old = committee_of(self.committees, Round::first_of(epoch - 1))?;
        let is_known = handover.successor(old) == *next;
        is_known.then_some(()).ok_or(BadMessage::UnknownEpoch(epoch))
    }

    fn anchor(&mut self, anchor: Option<&'a Certificate>) -> Result<(), BadMessage> {
        let Some(anchor) = anchor else { return Ok(()) };
        let quorum = committee_of(self.committees, anchor.block.round)?.final_quorum();
        self.certificate(anchor, anchor.phase.max(Phase::Confirm), quorum)
    }

    fn entry(&mut self, entry: Option<&'a Entry>) -> Result<(), BadMessage> {
        match entry {
            None | Some(Entry::Genesis) => Ok(()),
            Some(&Entry::Restart(epoch)) => {
                let committee = committee_of(self.committees, Round::first_of(epoch))?;
                committee.is_restart().then_some(()).ok_or(BadMessage::UnknownEpoch(epoch))
            }
            Some(Entry::Certified(proof)) => self.certificates(std::slice::from_ref(proof)),
            Some(Entry::Asked(asks)) => {
                let in_order = asks.is_sorted_by(|a, b| a.asker < b.asker && a.from == b.from);
                let from = asks.first().ok_or(BadMessage::BadAsks)?.from;
                if !in_order || asks.len() < committee_of(self.committees, from)?.majority() {
                    return Err(BadMessage::BadAsks);
                }
                self.asks(asks)
            }
        }
    }
}
