//! Ballots, votes and tallies.

use marrowgate_sdk::prelude::*;

use crate::{BallotRules, Member, Secrecy};

/// The longest question.
pub const MAX_QUESTION_BYTES: usize = 1024;
/// The most choices on a ballot.
pub const MAX_CHOICES: usize = 16;
/// The longest choice.
pub const MAX_CHOICE_BYTES: usize = 128;
/// The most votes that one vote can name as those that it replaces.
pub const MAX_REPLACED: usize = 8;
/// What the ballots' `recover` fails with once it has paid.
pub const NO_UNPAID_RECOVERY: &str = "the officers have approved no recovery that is unpaid";

/// What the members are asked.
#[data]
pub struct Question {
    /// The question.
    pub text: String,
    /// The answers: at least two, or none if the ballot has a slate. A vote names one by its index.
    pub choices: Vec<String>,
    /// The last moment for a vote, in milliseconds since 1970. If there is one, nobody can close
    /// the ballot sooner. If not, the officers close it.
    pub closes_ms: Option<u64>,
}

/// What the officers can decide about a ballot.
#[data]
#[allow(missing_docs, reason = "`id` names the ballot")]
pub enum BallotAction {
    /// Opens it. Every member's weight is that of the first proposal of this.
    Open { id: String, question: Question },
    /// Closes one that has no deadline.
    Close { id: String },
    /// Opens one whose rules are not the plain ones.
    OpenWith { id: String, question: Question, rules: BallotRules },
    /// Ends one that is open and has no votes yet, with no result.
    Withdraw { id: String },
    /// Opens one whose votes nobody can read.
    OpenSecret { id: String, question: Question, rules: BallotRules, secrecy: Secrecy },
}

impl BallotAction {
    /// The opening of a ballot. A plain one has only one form, so that it is one proposal.
    pub fn open(id: String, question: Question, rules: BallotRules) -> Self {
        if rules == BallotRules::PLAIN {
            Self::Open { id, question }
        } else {
            Self::OpenWith { id, question, rules }
        }
    }
}

/// A ballot that has been opened.
#[data]
pub struct Ballot {
    /// Its name.
    pub id: String,
    /// What it asks.
    pub question: Question,
    /// The block in which it was opened.
    pub height: u64,
    /// How many members may vote.
    pub members: u64,
    /// The sum of their weights.
    pub total_shares: u128,
    /// Whether the officers have closed it or it has been tallied. A deadline does not set this.
    pub closed: bool,
    /// The votes, once it is tallied. With a slate it is empty, and the view `counts` has them.
    pub tally: Option<Tally>,
}

/// The result of a ballot, by choice.
#[data]
pub struct Tally {
    /// The sum of the voters' weights.
    pub shares: Vec<u128>,
    /// How many members voted.
    pub voters: Vec<u64>,
}

/// A member's place in a ballot.
#[data]
pub struct Standing {
    /// The member as they were when it was opened. Their shares then are their weight.
    pub member: Member,
    /// Their last vote, if it marks just one of the first 16 choices. See the view `marks`.
    pub choice: Option<u8>,
}

/// The vote of a member that stands, as the next one must name it.
#[data]
#[derive(Copy)]
pub struct LastVote {
    /// The nonce of its transaction.
    pub nonce: u64,
    /// The first block that held it.
    pub held_height: u64,
}

impl LastVote {
    /// Stands for a vote that an earlier release recorded, without its transaction.
    pub const OLD: Self = Self { nonce: u64::MAX, held_height: 0 };
}
