//! The register that a pending payment or ballot goes by: the one of the call that first proposed it.
//!
//! Officers approve by the rows that they have read, so an action never gets a second record date. A proposal that
//! lapses keeps its own for when it is made again, also to another board. One that is revoked can be made again
//! only while the register is as it was.
//!
//! It is kept as a snapshot, which costs the same for any number of members.
//!
//! A record date can also be kept ahead of any proposal, under a name. A contract opens only its own snapshots, so
//! the fund and the ballots each keep the present revision first, and the register then names it.

use marrowgate_sdk::borsh::BorshSerialize;
use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{ProposalId, RecordDate, proposal_id};

use crate::layout::Register;

/// The time of each action's record date, by one of its [`Keys`].
#[collection]
const TIMES: Map<ProposalId, u64> = Map::new(b'3');
/// The revision of the record date that each revoked proposal had.
#[collection]
const REVISIONS: Map<ProposalId, u64> = Map::new(b'6');
/// In the register: the record dates that have a name.
#[collection]
pub const NAMED: Map<String, RecordDate> = Map::new(b'!');
/// In the register: the time of the latest of those that has each revision.
#[collection]
pub const NAMED_TIMES: Map<u64, u64> = Map::new(b'/');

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

    /// Keeps `register` for the record date that is about to be named. Fails the call unless it has this `revision`.
    pub fn keep_for_naming(register: Register, revision: u64) {
        require_revision(register, revision);
        Self::present(register).keep(&key_of_revision(revision));
    }

    /// The one that has this name in `register`.
    pub fn named(register: Register, id: &String) -> Self {
        let date = NAMED.at(register.0).get(id).or_fail("no record date has this name");
        Self::kept(&key_of_revision(date.revision), date.time_ms)
    }

    /// The one with this `revision`, if `register` has named one.
    pub fn of_revision(register: Register, revision: u64) -> Option<Self> {
        let time_ms = NAMED_TIMES.at(register.0).get(&revision)?;
        Some(Self::kept(&key_of_revision(revision), time_ms))
    }

    /// Fails the call unless `other`, which something has gone by before, has the same members.
    pub fn require_like(self, other: Register) {
        let is_same = self.register.summary().revision == other.summary().revision;
        require!(is_same, "this id has another record date: use a new id");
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

fn key_of_revision(revision: u64) -> [u8; 32] {
    hash(&revision.to_le_bytes())
}

/// Fails the call unless `register` is whole, and still has this `revision`.
pub fn require_revision(register: Register, revision: u64) {
    let is_same = register.settled().revision == revision;
    require!(is_same, "the register has changed since this was signed: run the command again");
}

/// Where an action's record date is kept: under a hash that no term is part of, or else under its proposal's id, as
/// rules 6 did.
pub(crate) struct Keys([ProposalId; 2]);

impl Keys {
    pub(crate) fn of(action: &impl BorshSerialize, proposal: ProposalId) -> Self {
        Self([proposal_id(context().contract, u32::MAX, action), proposal])
    }

    pub(crate) fn record(&self) -> Option<Record> {
        self.0.iter().find_map(|key| Some(Record::kept(key, TIMES.get(key)?)))
    }

    pub(crate) fn fix(&self, record: Record) {
        let [own, _] = &self.0;
        if !TIMES.contains(own) {
            TIMES.insert(own, &record.time_ms);
            record.keep(own);
        }
    }

    /// Fails the call unless the action may go by `record`, for an approval that was `signed` at that revision.
    pub(crate) fn check(&self, record: Record, signed: u64) {
        let revision = record.register.settled().revision;
        require!(
            self.0.iter().all(|key| REVISIONS.get(key).is_none_or(|earlier| earlier == revision)),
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
    pub(crate) fn withdraw(&self) {
        if let Some(record) = self.record() {
            REVISIONS.insert(&self.0[0], &record.register.summary().revision);
            self.free();
        }
    }

    pub(crate) fn free(&self) {
        for key in self.0.iter().filter(|key| TIMES.contains(key)) {
            TIMES.remove(key);
            Record::forget(key);
        }
    }
}
