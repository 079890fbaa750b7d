//! What a producer keeps on disk.
//!
//! Invariants: the last vote only moves forward in (round, phase), and the locks, the floor and
//! the reach only rise.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{BlockRef, Certificate, Phase, Round, Vote};

use crate::Entry;

/// A vote's place in the order in which a producer may cast them.
pub(crate) type Position = (Round, Phase);

pub(crate) fn position(vote: &Vote) -> Position {
    (vote.block.round, vote.phase)
}

/// A certified block, or `None` for the genesis, which needs no certificate.
pub(crate) type Proof = Option<Arc<Certificate>>;

pub(crate) fn round_of(proof: &Proof) -> Round {
    proof.as_ref().map_or(Round::ZERO, |certificate| certificate.block.round)
}

/// Replaces `proof` if `candidate` is of a higher round, and says whether it did.
pub(crate) fn raise(proof: &mut Proof, candidate: &Arc<Certificate>) -> bool {
    let higher = candidate.block.round > round_of(proof);
    if higher {
        *proof = Some(candidate.clone());
    }
    higher
}

/// How far a producer has voted and asked. Any later record of that producer has come as far.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    voted: Option<Position>,
    asked: Round,
}

impl Progress {
    /// The last epoch in which it has voted, or which it has asked to enter.
    pub fn epoch(&self) -> u64 {
        self.voted.map_or(self.asked, |(round, _)| round.max(self.asked)).epoch()
    }
}

/// A producer's vote record. Each one saved replaces the last.
#[derive(Debug, Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Record {
    pub(crate) last_vote: Option<Vote>,
    pub(crate) soft_lock: Proof,
    pub(crate) hard_lock: Proof,
    /// Votes that it has forgotten are in this round or earlier, so it casts none there.
    pub(crate) floor: Round,
    /// It has forgotten votes and has no floor for them yet. A crash must not hide that.
    pub(crate) behind: bool,
    /// The highest round that it has asked for. A wiped producer's floor rests on the others
    /// remembering this, and on their being able to prove it with `entry`.
    pub(crate) reach: Round,
    pub(crate) entry: Entry,
    /// Nothing shows that it is the latest. Whoever saves the record saves this beside it.
    #[borsh(skip)]
    pub(crate) unproven: bool,
}

impl Record {
    /// The record of a producer that has never voted. Write it once, when creating the producer:
    /// writing it in place of a lost record could make the producer vote twice.
    pub fn first() -> Self {
        Self {
            last_vote: None,
            soft_lock: None,
            hard_lock: None,
            floor: Round::ZERO,
            behind: false,
            reach: Round::ZERO,
            entry: Entry::Genesis,
            unproven: false,
        }
    }

    /// The same for a producer that gets its seat or joins a timeline in `epoch`. It votes in no earlier round.
    pub fn joining(epoch: u64) -> Self {
        Self { floor: Round(Round::first_of(epoch).0 - 1), ..Self::first() }
    }

    /// The last vote that the producer cast, as far as this record knows.
    pub fn last_vote(&self) -> Option<&Vote> {
        self.last_vote.as_ref()
    }

    /// Whether it is known to lack votes, and has yet to recover.
    pub fn is_behind(&self) -> bool {
        self.behind
    }

    /// Whether it holds a vote, or has recovered from forgetting any.
    pub fn may_have_voted(&self) -> bool {
        self.last_vote.is_some() || self.floor > Round::ZERO
    }

    /// The blocks that it is locked on.
    pub fn locks(&self) -> impl Iterator<Item = BlockRef> {
        self.soft_lock.iter().chain(&self.hard_lock).map(|lock| lock.block)
    }

    /// The last block that it has voted to confirm, or has heard at a start that another has.
    pub fn soft_lock(&self) -> Option<&Arc<Certificate>> {
        self.soft_lock.as_ref()
    }

    /// The same for its votes to finalize.
    pub fn hard_lock(&self) -> Option<&Arc<Certificate>> {
        self.hard_lock.as_ref()
    }

    /// How far it has come, unless it is behind and so cannot say.
    pub fn progress(&self) -> Option<Progress> {
        let voted = self.last_vote.as_ref().map(position);
        (!self.behind).then_some(Progress { voted, asked: self.reach })
    }

    /// Whether its producer has come further than this record accounts for.
    pub fn lacks(&self, progress: Progress) -> bool {
        progress.voted.is_some_and(|place| self.precedes(place)) || progress.asked > self.reach
    }

    /// The same record on a disk that is known to be a copy, so that later votes may be missing.
    #[must_use]
    pub fn copied(self) -> Self {
        Self { behind: true, ..self }
    }

    /// The same record on a disk that cannot be told from a copy.
    #[must_use]
    pub fn unproven(self) -> Self {
        Self { unproven: true, ..self }
    }

    /// Whether it is [unproven](Self::unproven), and the others have yet to settle that.
    pub fn is_unproven(&self) -> bool {
        self.unproven
    }

    /// The last round that any proof in it is of.
    pub(crate) fn furthest_round(&self) -> Round {
        let blocks = self.locks().chain(self.last_vote.map(|vote| vote.block));
        blocks.map(|block| block.round).fold(self.entry.round(), Round::max)
    }

    pub(crate) fn lost() -> Self {
        Self { behind: true, ..Self::first() }
    }

    /// Whether `place` comes after every vote that this producer may have cast.
    pub(crate) fn precedes(&self, place: Position) -> bool {
        place.0 > self.floor && self.last_vote.is_none_or(|last| position(&last) < place)
    }
}
