//! The register that a pending payment or ballot goes by: the one of the call that first proposed it.
//!
//! Officers approve by the rows that they have read under a proposal's id, so an id never gets a second
//! record date. A proposal that lapses keeps its own for when it is made again. One that is revoked can be
//! made again only while the register is as it was.
//!
//! It is kept as a snapshot, which costs the same for any number of members. A change of officers ends
//! every id and leaves no write, so each new record date frees a few of those.

use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{ProposalId, RecordDate};

use crate::layout::Register;

/// The time of each proposal's record date.
#[collection]
const TIMES: Map<ProposalId, u64> = Map::new(b'3');
/// The revision of the record date that each revoked proposal had.
#[collection]
const REVISIONS: Map<ProposalId, u64> = Map::new(b'6');
/// How many older record dates a new one looks at.
const SWEPT: usize = 3;

/// A register, and the time at which it was so.
#[derive(Clone, Copy)]
pub struct Record {
    /// The register.
    pub register: Register,
    /// The time.
    pub time_ms: u64,
}

impl Record {
    /// `register`, which this call reads as it is now.
    pub fn present(register: Register) -> Self {
        Self { register, time_ms: context().time_ms }
    }

    /// The one that was kept for a proposal or a list with this hash.
    pub fn kept(key: &[u8; 32], time_ms: u64) -> Self {
        let snapshot = Snapshot::kept(&(0u8, *key)).or_fail("the record date is gone");
        Self { register: Register(snapshot), time_ms }
    }

    /// Keeps the register under a hash. The zero keeps that apart from the ids of payments and ballots.
    pub fn keep(self, key: &[u8; 32]) {
        self.register.0.keep(&(0u8, *key));
    }

    /// Frees what was kept under a hash.
    pub fn forget(key: &[u8; 32]) {
        Snapshot::forget(&(0u8, *key));
    }

    /// What callers see of it.
    pub fn date(self) -> RecordDate {
        let (summary, time_ms) = (self.register.summary(), self.time_ms);
        let (members, total_shares) = (summary.members, summary.total_shares);
        RecordDate { time_ms, revision: summary.revision, members, total_shares }
    }
}

pub(crate) fn of(proposal: &ProposalId) -> Option<Record> {
    TIMES.get(proposal).map(|time_ms| Record::kept(proposal, time_ms))
}

/// Gives a proposal its record date, and frees some of those whose proposal is no longer `known`.
pub(crate) fn fix(proposal: &ProposalId, record: Record, known: impl Fn(&ProposalId) -> bool) {
    // An id is a hash, so each call begins at another place.
    let others: Vec<_> = TIMES.iter_from(proposal).chain(TIMES.iter()).take(SWEPT).collect();
    others.iter().filter(|(other, _)| !known(other)).for_each(|(other, _)| free(other));
    TIMES.insert(proposal, &record.time_ms);
    record.keep(proposal);
}

/// Fails the call unless the proposal may go by `record`, for an approval that was `signed` at that revision.
pub(crate) fn check(proposal: &ProposalId, record: Record, signed: u64) {
    let revision = record.register.settled().revision;
    require!(
        REVISIONS.get(proposal).is_none_or(|earlier| earlier == revision),
        "this was proposed before, and the register has changed since. The board may have read the \
         earlier rows, so propose it under a new id"
    );
    require!(
        revision <= signed,
        "the register has changed since this was signed, so it would go by members whom its signer \
         has not seen: send it again"
    );
}

/// Frees a revoked proposal's record date, but remembers its revision.
pub(crate) fn withdraw(proposal: &ProposalId) {
    if let Some(record) = of(proposal) {
        REVISIONS.insert(proposal, &record.register.summary().revision);
        free(proposal);
    }
}

pub(crate) fn free(proposal: &ProposalId) {
    TIMES.remove(proposal);
    Record::forget(proposal);
}
