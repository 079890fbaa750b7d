//! The record of a secret ballot, and checking it with no node.
//!
//! Its *anchor* proves the ballot's [`SealedTally`] against a block. That entry's hashes cover everything else:
//! the trustees' messages, the question and the rules, and each vote with its row and its shares. So nothing
//! can be altered, added or left out. The checks here do not trust the contract: they redo its work.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_ballot::keygen::{self, BadKeygen};
use marrowgate_ballot::opening::{Native, shares_hold, totals_hold};
use marrowgate_ballot::{Sums, vote};
use marrowgate_client::api::{EntryProof, HandoverProof};
use marrowgate_client::{Trusted, final_committees, proven_entry};
use marrowgate_treasury_types::SEALED_PREFIX;
use marrowgate_types::{Address, ChainId, Hash, Untrusted, check_trust, encode};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::timeline::made_on;
use super::trustee::{bound, confirmation, parts};
use super::{Opening, Panel, SealedTally, SecretBallot, terms};
use crate::{BallotResult, Digest, Part, SlatePlan, Tally};

/// Where a fund keeps the address of its ballots.
pub(super) const BALLOTS_KEY: &[u8] = b"b";
/// So many votes are added together, which makes weights cheap.
const VOTES_AT_ONCE: usize = 64;

/// Why a record shows nothing.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadRecord {
    #[error("cannot read the record: {0}")]
    Io(std::io::Error),
    #[error(
        "line {0} is not as `treasury ballot export` writes it: the file is cut short, altered or no record"
    )]
    Malformed(u64),
    #[error("the record is of the chain {0}, and the genesis of {1}")]
    OtherChain(ChainId, ChainId),
    #[error("the record is of another treasury, meeting or ballot")]
    OtherBallot,
    #[error("the record is not that of the chain: {0}")]
    Proof(marrowgate_client::Error),
    #[error(transparent)]
    Untrusted(Untrusted),
    #[error(
        "the record does not reach the committee that you gave. If the chain has changed since it was exported, \
         export it again, or give the committee of that time. Otherwise the hash is wrong, or the record is false"
    )]
    OtherCommittee,
    #[error("the record is false: the chain has no such tally in this treasury")]
    NoTally,
    #[error("the record is false: {0}")]
    Keygen(BadKeygen),
    #[error("the record is false: its candidates are not those of the ballot")]
    Candidates,
    #[error(
        "the record is false: the vote with the tracker {0} is not valid for this ballot and its row"
    )]
    Vote(Hash),
    #[error("the record is false: the row {0} has two votes")]
    TwoVotes(Address),
    #[error(
        "the record is false: its ballot or its votes are not those that the chain has counted"
    )]
    Votes,
    #[error("the record is false: the votes do not add up to the tally")]
    Sums,
    #[error("the record is false: the trustees' shares do not hold")]
    Shares,
    #[error("the record is false: its totals are not what the tally holds")]
    Totals,
}

type Result<T> = std::result::Result<T, BadRecord>;

/// All of a record but its anchors and its votes.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Head {
    /// The chain.
    pub chain: ChainId,
    /// The treasury.
    pub treasury: Address,
    /// Its contract of ballots.
    pub ballots: Address,
    /// The ballot.
    pub opening: Opening,
    /// The names on its slate, if it has one.
    pub candidates: Vec<String>,
    /// Its trustees.
    pub panel: Panel,
    /// The first message of each.
    pub commitments: Vec<Vec<Digest>>,
    /// The shares of those who have decrypted, in the order in which they did.
    pub shares: Vec<Vec<Digest>>,
}

/// What ties a record to a chain.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Anchors {
    /// Which contract has the treasury's ballots.
    pub treasury: EntryProof,
    /// The ballot's tally in that contract.
    pub tally: EntryProof,
}

pub(super) fn tally_key(ballot: &str) -> Vec<u8> {
    [&[SEALED_PREFIX], ballot.as_bytes()].concat()
}

impl Anchors {
    /// Checks that their blocks are final on the `trusted` chain, which must be the one that `head` names.
    pub fn verify(&self, head: &Head, trusted: Trusted<'_>) -> Result<()> {
        if head.chain != trusted.genesis.chain() {
            return Err(BadRecord::OtherChain(head.chain, trusted.genesis.chain()));
        }
        [&self.treasury, &self.tally].into_iter().try_for_each(|it| {
            let committees = final_committees(&it.certificate, &it.handovers, trusted.genesis);
            match check_trust(committees.map_err(BadRecord::Proof)?.iter(), trusted.committee) {
                Err(Untrusted::Missed) => Err(BadRecord::OtherCommittee),
                checked => checked.map_err(BadRecord::Untrusted),
            }
        })
    }

    /// The tally that they show, and whether the project's module has it.
    pub(super) fn tally(
        &self,
        fund: Address,
        ballots: Address,
        id: &str,
    ) -> Result<(SealedTally, bool)> {
        let named = proven_entry(&self.treasury, fund, BALLOTS_KEY).map_err(BadRecord::Proof)?;
        let entry = proven_entry(&self.tally, ballots, &tally_key(id)).map_err(BadRecord::Proof)?;
        let entry = entry.filter(|_| named.is_some_and(|it| it.value == encode(&ballots)));
        let entry = entry.ok_or(BadRecord::NoTally)?;
        let sealed = borsh::from_slice(&entry.value).map_err(|_| BadRecord::NoTally)?;
        Ok((sealed, Part::Ballots.is_released(entry.code_hash)))
    }
}

/// A vote that counts.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RecordedVote {
    /// Its member's address in the ballot's roll.
    pub row: Address,
    /// Their shares there.
    pub shares: u64,
    /// The vote with its proofs.
    pub bytes: Vec<u8>,
}

/// Checks a record whose votes come in any order. It keeps 72 bytes of each.
pub struct Checker {
    verified: Verified,
    panel: keygen::Panel,
    /// The words of the trustees' confirmation.
    confirmed: Vec<Digest>,
    sums: Sums,
    /// Each vote's row, tracker and shares.
    votes: Vec<(Address, Hash, u64)>,
}

/// A record that holds together. [`Anchors::verify`] tells whether it is a real chain's.
#[derive(Debug)]
pub struct Verified {
    head: Head,
    secret: SecretBallot,
    sealed: SealedTally,
    has_released_code: bool,
}

impl Checker {
    /// Checks the trustees' key and the candidates.
    pub fn new(head: Head, anchors: &Anchors) -> Result<Self> {
        let Head { treasury, ballots, opening, candidates, .. } = &head;
        let (sealed, has_released_code) = anchors.tally(*treasury, *ballots, &opening.id)?;
        let slate = (!candidates.is_empty()).then(|| SlatePlan::new(candidates).slate());
        if slate != opening.rules.slate || opening.choices() > vote::MAX_CHOICES.into() {
            return Err(BadRecord::Candidates);
        }
        let timelines = anchors.tally.handovers.iter().filter_map(|it| match it {
            HandoverProof::Restart { timeline, .. } => *timeline,
            HandoverProof::Final { .. } => None,
        });
        let own = made_on(timelines, (head.chain, *ballots), &head.panel, &head.commitments);
        let panel = bound(own.unwrap_or_default().signed_as(head.chain), *ballots, &head.panel);
        let confirmed = confirmation(&panel, &head.commitments).map_err(BadRecord::Keygen)?;
        let (context, sums) =
            (opening.context(ballots, &confirmed[0]), Sums::new(opening.choices() as u8));
        let secret = SecretBallot { secrecy: opening.secrecy.clone(), key: confirmed[1], context };
        let verified = Verified { head, secret, sealed, has_released_code };
        Ok(Self { verified, panel, confirmed, sums, votes: Vec::new() })
    }

    /// How many votes it has checked, and how many the tally has.
    pub fn progress(&self) -> (u64, u64) {
        (self.votes.len() as u64, self.verified.sealed.turnout.members)
    }

    /// Whether one of the votes so far has this tracker.
    pub fn has(&self, tracker: Hash) -> bool {
        self.votes.iter().any(|it| it.1 == tracker)
    }

    /// Checks the proofs of more votes, on all cores, and adds them.
    pub fn add(&mut self, votes: &[RecordedVote]) -> Result<()> {
        if self.progress().0 + votes.len() as u64 > self.progress().1 {
            return Err(BadRecord::Votes);
        }
        let opening = &self.verified.head.opening;
        let (ballot, choices) = (&self.verified.secret, opening.choices());
        let check = |it: &RecordedVote| {
            let tracker = Hash::of(&it.bytes);
            let holds = vote::check(&terms(ballot, &opening.rules, choices, it.row), &it.bytes);
            holds.then_some((it.row, tracker, it.shares)).ok_or(BadRecord::Vote(tracker))
        };
        self.votes.extend(votes.par_iter().map(check).collect::<Result<Vec<_>>>()?);
        let add = |votes: &[RecordedVote]| {
            let weighed = votes.iter().map(|it| {
                Some((opening.weight(it.shares), vote::ciphertexts(&it.bytes, choices as u8)?))
            });
            let mut sums = Sums::new(choices as u8);
            sums.add(&weighed.collect::<Option<Vec<_>>>()?).map(|()| sums)
        };
        for sums in votes.par_chunks(VOTES_AT_ONCE).map(add).collect::<Vec<_>>() {
            self.sums.merge(&sums.expect("a valid vote has its ciphertexts"));
        }
        Ok(())
    }

    /// Checks that those were exactly the tally's votes, and then the sums, the shares and the totals.
    pub fn finish(mut self) -> Result<Verified> {
        let (Verified { head, sealed, .. }, publics) = (&self.verified, &self.confirmed[2..]);
        self.votes.par_sort_unstable();
        if let Some(pair) = self.votes.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            return Err(BadRecord::TwoVotes(pair[0].0));
        }
        let mut own = SealedTally::new(self.verified.secret.context);
        for (row, tracker, shares) in &self.votes {
            own.count(row, &tracker.0, *shares, &head.opening);
        }
        if (own.votes, own.turnout, own.weight) != (sealed.votes, sealed.turnout, sealed.weight) {
            return Err(BadRecord::Votes);
        } else if self.sums.ciphertexts() != sealed.sums() {
            return Err(BadRecord::Sums);
        }
        let holds = |(&at, shares): (&u8, &Vec<Digest>)| {
            let public = publics.get(usize::from(at));
            public.is_some_and(|it| {
                shares_hold::<Native>(&sealed.statement(), it, sealed.sums(), shares)
            })
        };
        let (by, key) = (&sealed.decrypted_by, &self.confirmed[1]);
        if by.len() != head.shares.len() || !by.iter().zip(&head.shares).all(holds) {
            return Err(BadRecord::Shares);
        }
        let opens =
            |parts: Vec<_>| totals_hold::<Native>(key, sealed.sums(), &parts, &sealed.totals);
        if !sealed.totals.is_empty()
            && !parts(&self.panel, publics, sealed, &head.shares).is_some_and(opens)
        {
            return Err(BadRecord::Totals);
        }
        Ok(self.verified)
    }
}

impl Verified {
    /// The ballot and its trustees.
    pub fn head(&self) -> &Head {
        &self.head
    }

    /// What its votes were sealed with.
    pub fn secret(&self) -> &SecretBallot {
        &self.secret
    }

    /// Its tally.
    pub fn sealed(&self) -> &SealedTally {
        &self.sealed
    }

    /// Whether the ballots ran the project's module when the record was made. That decides who may vote.
    pub fn has_released_code(&self) -> bool {
        self.has_released_code
    }

    /// Its choices or candidates.
    pub fn choices(&self) -> &[String] {
        let Head { opening, candidates, .. } = &self.head;
        if candidates.is_empty() { &opening.question.choices } else { candidates }
    }

    /// The votes for each, and the result, once enough trustees have decrypted.
    pub fn outcome(&self) -> Option<(Tally, BallotResult)> {
        let totals = &self.sealed.totals;
        (!totals.is_empty()).then(|| self.head.opening.outcome(&self.sealed, totals))
    }
}
