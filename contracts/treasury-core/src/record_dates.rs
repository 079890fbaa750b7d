//! The register that a pending payment or ballot goes by: the one of the call that first proposed it.
//!
//! It is kept as a snapshot, which costs the same for any number of members. It is freed with its
//! proposal. A proposal that lapses leaves no write, so each new record date frees a few of those.

use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{ProposalId, RecordDate};

use crate::layout::Register;

/// The time of each proposal's record date.
#[collection]
const TIMES: Map<ProposalId, u64> = Map::new(b'3');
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
}

pub(crate) fn free(proposal: &ProposalId) {
    if TIMES.contains(proposal) {
        TIMES.remove(proposal);
        Record::forget(proposal);
    }
}
