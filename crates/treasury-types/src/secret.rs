//! Secret ballots: their trustees, their sealed tallies, and the hashes that tie a result to its votes.
//!
//! The trustees' confirmation covers the chain and their messages. A ballot's *context* covers that and
//! its whole [`Opening`], and a tally's *statement* covers the context and every vote that counts.

use marrowgate_sdk::prelude::*;

use crate::{BallotResult, BallotRules, Count, Digest, Question, Tally};

/// The most trustees of one meeting.
pub const MAX_TRUSTEES: usize = 9;
/// Where the ballots keep each [`SealedTally`]: this byte, and then the ballot's id. Records prove that entry.
pub const SEALED_PREFIX: u8 = b'(';

/// The trustees whom the board has appointed for one meeting. They never change.
#[data]
pub struct Panel {
    /// The meeting's name.
    pub id: String,
    /// The trustees.
    pub trustees: Vec<Address>,
    /// How many of them decrypt a tally. Fewer learn nothing.
    pub threshold: u8,
}

/// One of the three messages by which each trustee helps to make a meeting's key. All post one before any
/// posts the next.
#[data]
#[derive(Copy)]
pub enum Round {
    /// A commitment to their secret.
    Commit,
    /// A sealed part of it for each other trustee.
    Deal,
    /// The hash of the chain and the commitments, the key, and each trustee's public key. All post the same.
    Confirm,
}

/// A meeting's trustees, and how far they are with their key.
#[data]
pub struct Meeting {
    /// The trustees.
    pub panel: Panel,
    /// By [`Round`] and then by trustee: the words that they have posted, or none.
    pub posts: Vec<Vec<Vec<Digest>>>,
}

impl Meeting {
    /// What the trustees have posted in a round.
    pub fn posts(&self, round: Round) -> &[Vec<Digest>] {
        self.posts.get(round as usize).map_or(&[], |it| it)
    }

    /// The round that is under way, or none once the key is made.
    pub fn round(&self) -> Option<Round> {
        let is_open = |&round: &Round| {
            self.posts(round).iter().filter(|it| !it.is_empty()).count()
                != self.panel.trustees.len()
        };
        [Round::Commit, Round::Deal, Round::Confirm].into_iter().find(is_open)
    }

    /// What all have confirmed, once they have.
    pub fn confirmation(&self) -> Option<Confirmation<'_>> {
        let words = self.posts(Round::Confirm).first().filter(|_| self.round().is_none())?;
        let ([transcript, key], publics) = words.split_first_chunk()?;
        Some(Confirmation { transcript, key, publics })
    }
}

/// The words of [`Round::Confirm`].
#[derive(Debug, Clone, Copy)]
pub struct Confirmation<'a> {
    /// The hash of the chain, the contract, the panel and its commitments.
    pub transcript: &'a Digest,
    /// Votes are sealed under it.
    pub key: &'a Digest,
    /// Each trustee's public key.
    pub publics: &'a [Digest],
}

/// What makes a ballot secret.
#[data]
pub struct Secrecy {
    /// The meeting whose trustees decrypt its tally.
    pub meeting: String,
    /// In a vote by shares, this many make one vote, and the rest of a member's make none. Otherwise it is 1.
    pub vote_unit: u64,
}

/// All that a secret ballot is opened with.
#[data]
pub struct Opening {
    /// Its name.
    pub id: String,
    /// What it asks.
    pub question: Question,
    /// How it is counted.
    pub rules: BallotRules,
    /// Its trustees.
    pub secrecy: Secrecy,
    /// Who may vote.
    pub roll: Count,
}

impl Opening {
    /// The context of the ballot in the contract `ballots`, under a key with this `transcript`.
    pub fn context(&self, ballots: &Address, transcript: &Digest) -> Digest {
        hash_of(&("marrowgate secret ballot 1", ballots, transcript, self))
    }

    /// How many choices or candidates it has.
    pub fn choices(&self) -> usize {
        self.rules.slate.map_or(self.question.choices.len(), |it| it.candidates.into())
    }

    /// What a vote of a member with so many shares is multiplied by.
    pub fn weight(&self, shares: u64) -> u64 {
        if self.rules.by_shares { shares / self.secrecy.vote_unit.max(1) } else { 1 }
    }

    /// The votes and the result that decrypted `totals` stand for.
    ///
    /// Only one measure of them is known, and the other is 0: both together could tell who voted how.
    /// Abstentions are known only with one seat.
    pub fn outcome(&self, sealed: &SealedTally, totals: &[u64]) -> (Tally, BallotResult) {
        let count = |votes: u64| match self.rules.by_shares {
            true => {
                Count { members: 0, shares: u128::from(votes) * u128::from(self.secrecy.vote_unit) }
            }
            false => Count { members: votes, shares: 0 },
        };
        let (shares, voters) =
            totals.iter().map(|&it| (count(it).shares, count(it).members)).unzip();
        let unmarked = totals.iter().fold(sealed.weight, |left, it| left.saturating_sub(*it));
        let abstained = count(if self.rules.seats == 1 { unmarked } else { 0 });
        let tally = Tally { shares, voters };
        let result = BallotResult::of(&self.rules, &tally, self.roll, sealed.turnout, abstained);
        (tally, result)
    }
}

/// What a member needs to seal a vote.
#[data]
pub struct SecretBallot {
    /// Its trustees.
    pub secrecy: Secrecy,
    /// Their key.
    pub key: Digest,
    /// Its [context](Opening::context).
    pub context: Digest,
}

/// The context of one vote, by the member whose address in the ballot's roll is `row`.
pub fn vote_context(ballot_context: &Digest, row: &Address) -> Digest {
    hash([*ballot_context, row.0].as_flattened())
}

/// What a ballot keeps of a member's secret vote, beside its ciphertexts.
#[data]
#[derive(Copy)]
pub struct CastVote {
    /// The hash of the whole vote.
    pub tracker: Digest,
    /// The member's shares in the roll.
    pub shares: u64,
    /// The block that has the vote with its proofs.
    pub held_height: u64,
}

/// The sum of a ballot's secret votes, and how far it is decrypted.
#[data]
pub struct SealedTally {
    /// The ballot's context, hashed with each vote in turn.
    pub votes: Digest,
    /// Who voted or abstained. Their shares are 0 unless they count, since two such sums could show one member's.
    pub turnout: Count,
    /// What their votes weigh together.
    pub weight: u64,
    /// The two points of each choice's sealed total.
    pub points: Vec<Digest>,
    /// The trustees who have posted their shares, by index and in the order in which they did.
    pub decrypted_by: Vec<u8>,
    /// What the sums hold, or nothing until a threshold has.
    pub totals: Vec<u64>,
    /// How many votes it has left out, because the board had corrected their keys.
    pub struck: u64,
    /// How many of its votes are of members who voted with a key that they got after the record date, or from
    /// an account for which the board has approved a key.
    pub replaced: u64,
}

impl SealedTally {
    /// That of no vote, still without its sums.
    pub fn new(context: Digest) -> Self {
        let (turnout, weight, points, decrypted_by, totals, struck, replaced) = Default::default();
        Self { votes: context, turnout, weight, points, decrypted_by, totals, struck, replaced }
    }

    /// How many members' votes have gone through the board's changes of keys, if a trustee must know.
    ///
    /// A board could strike out the other votes, or cast them with keys of its own, to read one member's
    /// in the totals. Members do lose keys, so new keys count only once they are half of all votes.
    pub fn affected_votes(&self) -> Option<u64> {
        let are_many = self.replaced > 0 && 2 * self.replaced >= self.turnout.members;
        (self.struck > 0 || are_many).then_some(self.struck + self.replaced)
    }

    /// The ciphertext of each choice's total.
    pub fn sums(&self) -> &[[Digest; 2]] {
        self.points.as_chunks().0
    }

    /// Counts a vote in all but the sums. Votes must come in the order of their rows.
    pub fn count(&mut self, row: &Address, tracker: &Digest, shares: u64, opening: &Opening) {
        let mut words = [self.votes, row.0, *tracker, [0; 32]];
        words[3][..8].copy_from_slice(&shares.to_le_bytes());
        self.votes = hash(words.as_flattened());
        self.turnout.members += 1;
        if opening.rules.by_shares {
            self.turnout.shares += u128::from(shares);
        }
        self.weight = self.weight.saturating_add(opening.weight(shares));
    }

    /// What the trustees' shares are bound to. It is the fingerprint of the ballot and its votes.
    pub fn statement(&self) -> Digest {
        hash([&[self.votes], &self.points[..]].concat().as_flattened())
    }
}
