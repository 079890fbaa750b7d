//! The register that a pending payment or ballot goes by: the one of the call that first proposed it.
//!
//! It is kept as a snapshot, which costs the same for any number of members. It is freed with its
//! proposal. A proposal that lapses leaves no write, so each new record date frees a few of those.
//!
//! A proposal's id does not cover its record date, and officers approve by the rows that they have read
//! under that id. So only an officer's act can give the same id another register.

use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{ProposalId, RecordDate};

use crate::layout::Register;

/// The time of each proposal's record date.
#[collection]
const TIMES: Map<ProposalId, u64> = Map::new(b'3');
/// The revision of the record date that a proposal has had, until it is done or an officer revokes it.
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

/// Gives a proposal its record date, and frees some of those whose proposal no longer `stands`.
pub(crate) fn fix(proposal: &ProposalId, record: Record, stands: impl Fn(&ProposalId) -> bool) {
    // An id is a hash, so each call begins at another place.
    let others: Vec<_> = TIMES.iter_from(proposal).chain(TIMES.iter()).take(SWEPT).collect();
    others.iter().filter(|(other, _)| !stands(other)).for_each(|(other, _)| free(other));
    TIMES.insert(proposal, &record.time_ms);
    record.keep(proposal);
    remember(proposal, record);
}

fn remember(proposal: &ProposalId, record: Record) {
    REVISIONS.insert(proposal, &record.register.summary().revision);
}

/// Fails the call if the proposal has had a record date with another revision.
pub(crate) fn require_same(proposal: &ProposalId, revision: u64) {
    require!(
        REVISIONS.get(proposal).is_none_or(|earlier| earlier == revision),
        "this was proposed before, and the register has changed since. The board may have read the \
         earlier rows, so propose it under a new id"
    );
}

/// Frees a proposal's record date, but remembers its revision, which release 0.4.0 did not.
pub(crate) fn withdraw(proposal: &ProposalId) {
    of(proposal).into_iter().for_each(|record| remember(proposal, record));
    free(proposal);
}

/// Frees a proposal's record date, and lets it have any other.
pub(crate) fn release(proposal: &ProposalId) {
    free(proposal);
    REVISIONS.remove(proposal);
}

pub(crate) fn free(proposal: &ProposalId) {
    if TIMES.contains(proposal) {
        TIMES.remove(proposal);
        Record::forget(proposal);
    }
}
