//! Secret ballots: sealing a vote, a trustee's steps, and the record from which anyone checks a result.

mod fetch;
mod record;
mod record_file;
mod timeline;
mod trustee;
mod trustee_file;
mod turnout;

use marrowgate_ballot::keygen::BadKeygen;
pub use marrowgate_ballot::vote::MAX_CHOICES;
use marrowgate_ballot::vote::{self, Terms};
use marrowgate_treasury_types::vote_context;
pub use marrowgate_treasury_types::{
    CastVote, MAX_TRUSTEES, Meeting, Opening, Panel, Round, SealedTally, Secrecy, SecretBallot,
};
use marrowgate_types::{Address, Call, Hash};

pub use self::fetch::{fetch_head, fetch_votes};
pub use self::record::{Anchors, BadRecord, Checker, Head, RecordedVote, Verified};
pub use self::record_file::{RecordReader, RecordWriter};
pub use self::timeline::Origin;
pub use self::trustee::{Trustee, check_code, totals_call};
pub use self::trustee_file::TrusteeFile;
pub use self::turnout::{Withheld, could_have_turned, withheld};
use crate::calls::call;
use crate::reader::view;
use crate::{BallotRules, Count, Digest, Error, Reader, Treasury, Who, units};

/// Why a step of a secret ballot was not taken.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum SecretError {
    #[error(transparent)]
    Treasury(#[from] Error),
    #[error(transparent)]
    Record(#[from] BadRecord),
    #[error("the treasury has no secret ballot {0:?}")]
    NoSuchBallot(String),
    #[error("the board has appointed no trustees for the meeting {0:?}, or that is not final yet")]
    NoSuchMeeting(String),
    #[error(
        "the ballot is not tallied yet: once it is closed, an officer runs `treasury ballot tally`"
    )]
    NotTallied,
    #[error("{0} is no trustee of this meeting: give your trustee's key with --key")]
    NotATrustee(Address),
    #[error("{0}, so this meeting can get no key: the board must appoint trustees under a new id")]
    Keygen(BadKeygen),
    #[error(
        "{0} is not the file with which you joined this meeting, or --key is another: give the right \
         one with --trustee-file"
    )]
    OtherFile(String),
    #[error(
        "your trustee's file {0} is missing: put it back, or name it with --trustee-file. If it is lost, \
         the other trustees must do without you, or the board must appoint a new meeting if the key is not made yet"
    )]
    NoFile(String),
    #[error("cannot use your trustee's file {0}: {1}")]
    File(String, std::io::Error),
    #[error(
        "nothing was sent: you have already answered another {0}, and two answers could expose members' \
         votes. Either the node lies or the chain was rolled back: tell the board"
    )]
    AnsweredOtherwise(&'static str),
    #[error(
        "nothing was sent: the chain has been restarted with a loss since this meeting's key was made, so a \
         new tally under it could expose members' votes. The board must appoint trustees under a new id, and \
         hold again any ballot that has no result"
    )]
    KeyEnded,
    #[error(
        "the contract {0} runs or has run code that this program does not know as released, which could \
         make you expose members' votes: take no part, and tell the board"
    )]
    UnknownCode(Address),
    #[error(
        "nothing was sent: the board's changes of members' keys have affected {affected_votes} of the votes that \
         were cast, and left {left} as they were. A board could do that to read the rest in the totals. Ask \
         the board why. If you are satisfied, run this again with --affected-votes {affected_votes}"
    )]
    AffectedVotes { affected_votes: u64, left: u64 },
    #[error(
        "nothing was sent, and this ballot will have no result: {0}. The board can hold it again"
    )]
    Withheld(Withheld),
    #[error("the node lacks {0} of the votes that count: ask an archive node")]
    MissingVotes(usize),
    #[error("the trustees' shares give no totals: ask another node")]
    NoTotals,
}

/// It is no `source`, since the message has it already.
impl From<BadKeygen> for SecretError {
    fn from(why: BadKeygen) -> Self {
        Self::Keygen(why)
    }
}

impl From<marrowgate_client::Error> for SecretError {
    fn from(error: marrowgate_client::Error) -> Self {
        Self::Treasury(error.into())
    }
}

/// The terms of the vote of the member whose address in the ballot's roll is `row`.
fn terms(ballot: &SecretBallot, rules: &BallotRules, choices: usize, row: Address) -> Terms {
    let (key, context) = (ballot.key, vote_context(&ballot.context, &row));
    Terms { key, context, choices: choices.try_into().unwrap_or(u8::MAX), seats: rules.seats }
}

/// A member's vote, which nobody can read.
#[derive(Debug, Clone)]
pub struct SealedVote {
    terms: Terms,
    bytes: Vec<u8>,
}

impl SealedVote {
    /// Seals the choices with these rising indexes for the member in `row`, unless the ballot forbids them.
    /// Whoever learns the `seed` can read the vote, so take a [`random`] one.
    pub fn new(
        (secret, rules, choices): (&SecretBallot, &BallotRules, usize),
        row: Address,
        marks: &[u16],
        seed: &Digest,
    ) -> Option<Self> {
        let terms = terms(secret, rules, choices, row);
        Some(Self { bytes: vote::seal(&terms, marks, seed)?, terms })
    }

    /// The hash by which its member finds it again.
    pub fn tracker(&self) -> Hash {
        Hash::of(&self.bytes)
    }

    /// The whole vote, with its proofs.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }
}

/// A vote that its member has given away in place of casting it, so that another device can check it.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs, reason = "they are the arguments of `SealedVote::new`")]
pub struct Spoiled {
    pub row: Address,
    pub seed: Digest,
    pub marks: Vec<u16>,
}

impl std::str::FromStr for Spoiled {
    type Err = &'static str;

    /// The row, the seed in hexadecimal and each mark, with dots between.
    fn from_str(code: &str) -> Result<Self, Self::Err> {
        let mut parts = code.trim().split('.');
        let mut read = || {
            let (row, seed) = (parts.next()?.parse().ok()?, parts.next()?.parse::<Hash>().ok()?.0);
            Some(Self {
                row,
                seed,
                marks: parts.by_ref().map(|it| it.parse().ok()).collect::<Option<_>>()?,
            })
        };
        read().ok_or("give the whole code, as the console shows it")
    }
}

/// A seed from the operating system.
pub fn random() -> Digest {
    let mut seed = [0; 32];
    getrandom::fill(&mut seed).expect("the operating system has randomness");
    seed
}

impl Treasury {
    /// As [`Self::cast_marks`], in a secret ballot.
    pub fn cast_secret(&self, ballot: &str, vote: &SealedVote, replaces: &[u64]) -> Call {
        let max_units = units::secret_vote(&vote.terms);
        call(self.ballots, "cast_secret", &(ballot, &vote.bytes, replaces), max_units)
    }
}

impl Reader {
    /// Whether the ballots' module has secret ballots, as it does from rules 6 on.
    pub async fn has_secret_ballots(&self) -> Result<bool, Error> {
        match view::<Option<Meeting>>(self.client(), self.treasury().ballots, "meeting", &"").await
        {
            Err(error) if error.is_failed_view() => Ok(false),
            read => read.map(|_| true),
        }
    }

    /// What a member needs to seal a vote, if the ballot is secret.
    pub async fn secret(&self, ballot: &str) -> Result<Option<SecretBallot>, Error> {
        match view(self.client(), self.treasury().ballots, "secret", &ballot).await {
            Err(error) if error.is_failed_view() => Ok(None),
            read => read,
        }
    }

    /// The hash of a member's secret vote, if one stands.
    pub async fn tracker(&self, ballot: &str, who: &Who) -> Result<Option<Hash>, Error> {
        view(self.client(), self.treasury().ballots, "tracker", &(ballot, who)).await
    }

    /// How many votes a ballot's tally has struck out, because the board had corrected their keys.
    pub async fn struck(&self, ballot: &str) -> Result<u64, Error> {
        match view(self.client(), self.treasury().ballots, "struck", &ballot).await {
            Err(error) if error.is_failed_view() => Ok(0),
            read => read,
        }
    }

    /// The sums of a secret ballot, once it is tallied.
    pub async fn sealed(&self, ballot: &str) -> Result<Option<SealedTally>, Error> {
        view(self.client(), self.treasury().ballots, "sealed", &ballot).await
    }

    /// A meeting's trustees, and how far they are with their key.
    pub async fn meeting(&self, id: &str) -> Result<Meeting, SecretError> {
        let found = match view(self.client(), self.treasury().ballots, "meeting", &id).await {
            Err(error) if error.is_failed_view() => None,
            read => read?,
        };
        found.ok_or_else(|| SecretError::NoSuchMeeting(id.into()))
    }

    /// All that a secret ballot was opened with.
    pub async fn opening(&self, id: &str) -> Result<Opening, SecretError> {
        let found = self.secret(id).await?.zip(self.ballot(id).await?);
        let (secret, ballot) = found.ok_or_else(|| SecretError::NoSuchBallot(id.into()))?;
        let (rules, secrecy) = (self.details(id).await?.rules, secret.secrecy);
        let roll = Count { members: ballot.members, shares: ballot.total_shares };
        Ok(Opening { id: ballot.id, question: ballot.question, rules, secrecy, roll })
    }

    /// The shares that these trustees have posted for a ballot.
    pub async fn shares(&self, ballot: &str, trustees: &[u8]) -> Result<Vec<Vec<Digest>>, Error> {
        let mut all = Vec::new();
        for trustee in trustees {
            let shares: Option<_> =
                view(self.client(), self.treasury().ballots, "shares", &(ballot, trustee)).await?;
            all.push(shares.ok_or_else(|| Error::BadReply("shares".into()))?);
        }
        Ok(all)
    }

    /// Every vote of a secret ballot, by its member's address in the roll.
    pub async fn cast_votes(&self, ballot: &str) -> Result<Vec<(Address, CastVote)>, Error> {
        let mut all: Vec<(Address, CastVote)> = Vec::new();
        loop {
            let asked = (ballot, all.last().map(|it| it.0));
            let page: Vec<(Address, CastVote)> =
                view(self.client(), self.treasury().ballots, "cast_votes", &asked).await?;
            if page.is_empty() {
                return Ok(all);
            }
            all.extend(page);
        }
    }
}
