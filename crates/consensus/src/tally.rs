//! The latest votes of each producer, from which certificates and double-vote proofs are made.
//!
//! Each producer has its own fixed space, so a liar can push out nobody's votes but its own. Votes
//! for rounds that have not begun have a space apart, or a few of them would push out every real
//! vote of their signer for ever, and with it the proof of its lies.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{BlockRef, Certificate, Phase, ProducerId, Round, Vote};
use serde::{Deserialize, Serialize};

use crate::record::{Position, position};

/// Eight rounds' worth, so that the votes of slow producers still meet those of fast ones.
const VOTES_KEPT: usize = 24;

/// Proof that a producer voted twice.
#[derive(
    Debug, Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct DoubleVote {
    /// The vote that was seen first.
    pub first: Vote,
    /// A vote of the same producer, round and phase, on another block or state root.
    pub second: Vote,
}

impl DoubleVote {
    pub(crate) fn conflicts(&self) -> bool {
        let Self { first, second } = self;
        first.voter == second.voter
            && position(first) == position(second)
            && first.block != second.block
    }
}

#[derive(Debug, Clone)]
pub(crate) struct Tally {
    votes: Vec<BTreeMap<Position, Vote>>,
    double_votes: BTreeMap<ProducerId, DoubleVote>,
}

impl Tally {
    pub(crate) fn new(producers: usize) -> Self {
        Self { votes: vec![BTreeMap::new(); producers], double_votes: BTreeMap::new() }
    }

    /// Makes room for the votes of all who have ever had a seat.
    pub(crate) fn make_room(&mut self, producers: usize) {
        self.votes.resize(producers, BTreeMap::new());
    }

    /// Keeps `vote`, unless its voter has already voted in that round and phase. No round
    /// after `begun` is known to have begun.
    pub(crate) fn add(&mut self, vote: Vote, begun: Round) -> Result<(), Box<DoubleVote>> {
        let votes = &mut self.votes[vote.voter.index()];
        let first = *votes.entry(position(&vote)).or_insert(vote);
        let mut ahead = votes.split_off(&(begun.next(), Phase::Prepare));
        for part in [&mut *votes, &mut ahead] {
            while part.len() > VOTES_KEPT {
                part.pop_first();
            }
        }
        votes.extend(ahead);
        if first.block == vote.block {
            Ok(())
        } else {
            Err(Box::new(DoubleVote { first, second: vote }))
        }
    }

    /// Keeps `proof` if it is the first against its voter, and says whether it was.
    pub(crate) fn convict(&mut self, proof: &DoubleVote) -> bool {
        let first = !self.double_votes.contains_key(&proof.first.voter);
        self.double_votes.entry(proof.first.voter).or_insert_with(|| proof.clone());
        first
    }

    pub(crate) fn double_votes(&self) -> impl Iterator<Item = &DoubleVote> {
        self.double_votes.values()
    }

    /// The votes of `voter`, the latest first.
    pub(crate) fn latest(&self, voter: ProducerId) -> impl Iterator<Item = Vote> {
        self.votes[voter.index()].values().rev().copied()
    }

    /// Every vote of `phase` on `block`, if there are at least `quorum`.
    pub(crate) fn certificate(
        &self,
        phase: Phase,
        block: BlockRef,
        quorum: usize,
    ) -> Option<Certificate> {
        let votes = self.votes.iter().filter_map(|votes| votes.get(&(block.round, phase)));
        let votes = votes.filter(|vote| vote.block == block);
        (votes.clone().count() >= quorum)
            .then(|| Certificate::new(phase, block, votes.map(|vote| (vote.voter, vote.signature))))
    }
}
