//! What each guardian's board has decided about its members' accounts, and what it is deciding.
//!
//! A row's key begins as those accounts' addresses do, so a member's transaction finds its allowance
//! and its invitation without knowing the guardian.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_state::Tree;
use marrowgate_types::{Address, Amount, Height, Motion, Params, Timestamp, Units};

use crate::Result;
use crate::world::prepaid::plain_fee;
use crate::world::table::{Table, plain_row};

/// Unless its board says otherwise, a sponsor pays for this many units for each member in 30 days.
/// That is about 300 payments.
const DEFAULT_UNITS: Units = Units(20_000);
const DEFAULT_PERIOD_MS: u64 = 30 * 86_400_000;

/// How much of each member's fees a sponsor pays.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeeAllowance {
    /// The most in one period.
    pub amount: Amount,
    /// The length of a period.
    pub period_ms: u64,
}

/// The invitations that one key has signed.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    /// That key.
    pub inviter: Address,
    /// The first and the last number of each range of accounts that they may claim.
    pub members: Vec<(u32, u32)>,
    /// When they stop working.
    pub expires: Timestamp,
    /// The delay of an account that is claimed with one.
    pub delay_ms: u64,
    /// The block in which the board approved them.
    pub approved: Height,
    /// Whether the board has voided them.
    pub is_void: bool,
}

impl Batch {
    pub(crate) fn covers(&self, number: u32) -> bool {
        number > 0 && self.members.iter().any(|&(first, last)| (first..=last).contains(&number))
    }
}

/// A motion that not enough officers have approved yet.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OpenMotion {
    /// The motion.
    pub motion: Motion,
    /// Each officer who has had a say: how often they have revoked it, and whether they now approve.
    pub(crate) words: Vec<(Address, u32, bool)>,
}

impl OpenMotion {
    /// Those who have revoked it, and how often.
    pub fn revocations(&self) -> impl Iterator<Item = (Address, u32)> {
        self.words.iter().map(|&(officer, count, _)| (officer, count)).filter(|it| it.1 > 0)
    }

    /// Those who approve it. One who has left the board no longer counts.
    pub fn approvers(&self) -> impl Iterator<Item = Address> {
        self.words.iter().filter(|(_, _, approves)| *approves).map(|&(officer, ..)| officer)
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Decision {
    Allowance(FeeAllowance),
    Batch(Batch),
    Open(OpenMotion),
    /// The motion has been carried out.
    Done,
}
plain_row!(Decision);

#[derive(Clone, Copy)]
enum Subject {
    Allowance,
    Batch,
    Motion,
}

/// The part of a member's address that is before its number.
const SHARED_BYTES: usize = 28;
type Key = [u8; SHARED_BYTES + 33];

fn key(member: Address, subject: Subject, name: [u8; 32]) -> Key {
    let mut key = [subject as u8; _];
    key[..SHARED_BYTES].copy_from_slice(&member.0[..SHARED_BYTES]);
    key[SHARED_BYTES + 1..].copy_from_slice(&name);
    key
}

/// Motions lie in the order in which they lapse, so that listing them passes no old one.
fn motion_name(until: Timestamp, mut id: [u8; 32]) -> [u8; 32] {
    id[..8].copy_from_slice(&until.0.to_be_bytes());
    id
}

/// Each method takes any `member` of the guardian that it is about.
#[derive(Clone)]
pub(crate) struct Guardians(Table<{ size_of::<Key>() }, Decision>);

impl Guardians {
    pub(crate) fn new(tree: Tree) -> Self {
        Self(Table::new(tree))
    }

    pub(crate) fn commit(&mut self) -> Result<&Tree> {
        self.0.commit()
    }

    pub(crate) fn cached_rows(&self) -> usize {
        self.0.cached_rows()
    }

    pub(crate) fn allowance(&mut self, member: Address, params: &Params) -> Result<FeeAllowance> {
        Ok(match self.0.get(key(member, Subject::Allowance, [0; 32]))? {
            Some(&Decision::Allowance(allowance)) => allowance,
            _ => FeeAllowance {
                amount: plain_fee(params.unit_price, DEFAULT_UNITS),
                period_ms: DEFAULT_PERIOD_MS,
            },
        })
    }

    pub(crate) fn set_allowance(&mut self, member: Address, allowance: FeeAllowance) {
        self.0.set(key(member, Subject::Allowance, [0; 32]), Some(Decision::Allowance(allowance)));
    }

    pub(crate) fn batch(&mut self, member: Address, inviter: Address) -> Result<Option<&Batch>> {
        Ok(match self.0.get(key(member, Subject::Batch, inviter.0))? {
            Some(Decision::Batch(batch)) => Some(batch),
            _ => None,
        })
    }

    pub(crate) fn set_batch(&mut self, member: Address, batch: Batch) {
        self.0.set(key(member, Subject::Batch, batch.inviter.0), Some(Decision::Batch(batch)));
    }

    pub(crate) fn motion(&mut self, motion: &Motion) -> Result<&mut Option<Decision>> {
        let name = motion_name(motion.until, motion.id().0);
        self.0.slot(key(Address::of_member(motion.guardian, 0), Subject::Motion, name))
    }

    /// The batches whose keys are `from` or later, as of the last commit.
    pub(crate) fn batches(
        &self,
        member: Address,
        from: Address,
    ) -> impl Iterator<Item = Result<Batch>> {
        self.list(key(member, Subject::Batch, from.0), |it| match it {
            Decision::Batch(batch) => Some(batch),
            _ => None,
        })
    }

    /// The motions that can still be approved at `now`, as of the last commit.
    pub(crate) fn open_motions(
        &self,
        member: Address,
        now: Timestamp,
    ) -> impl Iterator<Item = Result<OpenMotion>> {
        self.list(key(member, Subject::Motion, motion_name(now, [0; 32])), |it| match it {
            Decision::Open(open) => Some(open),
            _ => None,
        })
    }

    /// The rows from `from` on that have its guardian and its subject.
    fn list<T>(
        &self,
        from: Key,
        pick: fn(Decision) -> Option<T>,
    ) -> impl Iterator<Item = Result<T>> {
        let is_alike = move |key: &Key| key[..=SHARED_BYTES] == from[..=SHARED_BYTES];
        let rows = self
            .0
            .rows(&from)
            .take_while(move |row| row.as_ref().map_or(true, |it| is_alike(&it.0)));
        rows.filter_map(move |row| row.map(|(_, decision)| pick(decision)).transpose())
    }
}
