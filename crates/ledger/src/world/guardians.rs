//! What each guardian's board has decided about its members' accounts, and what it is deciding.
//!
//! A row's key begins as those accounts' addresses do, so a member's transaction finds its allowance
//! and its invitation without knowing the guardian.

pub(crate) mod catch_up;
pub(crate) mod counters;
pub(crate) mod invited;
pub(crate) mod motions;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_state::Tree;
use marrowgate_types::{Address, Amount, Hash, Height, Params, Timestamp, Units};

use self::catch_up::Move;
use self::invited::{Proposed, Slots};
use self::motions::{Pending, Termless};
use crate::world::prepaid::plain_fee;
use crate::world::table::{Table, plain_row};
use crate::{Fault, Result};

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
    /// The block in which they were first proposed, or under rules 4 that of their last approval.
    pub since: Height,
    /// Whether the board has voided them.
    pub is_void: bool,
}

impl Batch {
    pub(crate) fn covers(&self, number: u32) -> bool {
        number > 0 && self.members.iter().any(|&(first, last)| (first..=last).contains(&number))
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Decision {
    Allowance(FeeAllowance),
    Batch(Batch),
    Termless(Termless),
    /// The motion has been carried out, or the guardian has caught up.
    Done,
    Pending(Pending),
    /// A number of an officer's revocations, or of the times that an order was carried out.
    Count(u32),
    Proposed(Proposed),
    Invited(Slots),
    /// The row at which catching up goes on.
    Unread(Key),
    Move(Move),
    /// The hash of an order.
    Order(Hash),
    Approvers(Vec<Address>),
}
plain_row!(Decision);

#[derive(Clone, Copy)]
enum Subject {
    Allowance,
    Batch,
    Motion,
    /// How many revocations one has made.
    Officer,
    /// Which of those was the last of one order.
    Revocation,
    /// When its batch was first proposed.
    Inviter,
    /// A node of the tree of invited accounts.
    Invited,
    /// How far the rows of rules 4 have been read.
    CatchUp,
    /// How often an order has been carried out.
    Order,
    /// The chain's move to rules 5. This row belongs to no guardian.
    Move,
    /// When the order that set the allowance was signed.
    AllowanceDate,
    Counter,
    /// The order about one subject that an officer approved last.
    Choice,
    /// Who approved the order by which a transaction took money back. These rows belong to no guardian.
    TakeBack,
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

    /// Whether the board has set an allowance in place of the default.
    pub(crate) fn has_set_allowance(&mut self, member: Address) -> Result<bool> {
        Ok(self.0.get(key(member, Subject::Allowance, [0; 32]))?.is_some())
    }

    pub(crate) fn set_allowance(&mut self, member: Address, allowance: FeeAllowance) {
        self.0.set(key(member, Subject::Allowance, [0; 32]), Some(Decision::Allowance(allowance)));
    }

    pub(crate) fn date_allowance(&mut self, member: Address, date: Proposed) {
        self.0.set(key(member, Subject::AllowanceDate, [0; 32]), Some(Decision::Proposed(date)));
    }

    /// Whether the allowance is that of an order which was signed after `signed`.
    pub(crate) fn has_later_allowance(
        &mut self,
        member: Address,
        signed: Timestamp,
    ) -> Result<bool> {
        let date = self.0.get(key(member, Subject::AllowanceDate, [0; 32]))?;
        Ok(matches!(date, Some(Decision::Proposed(it)) if signed < it.signed))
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

    fn proposed(&mut self, member: Address, inviter: Address) -> Result<Option<Proposed>> {
        Ok(match self.0.get(key(member, Subject::Inviter, inviter.0))? {
            Some(&Decision::Proposed(it)) => Some(it),
            _ => None,
        })
    }

    /// When a batch was first proposed, which is `now` unless it has been before.
    pub(crate) fn date_batch(
        &mut self,
        member: Address,
        inviter: Address,
        now: Proposed,
    ) -> Result<Proposed> {
        if let Some(first) = self.proposed(member, inviter)? {
            return Ok(first);
        }
        self.0.set(key(member, Subject::Inviter, inviter.0), Some(Decision::Proposed(now)));
        Ok(now)
    }

    /// Whether an account has been invited by a later batch than that of `inviter`.
    pub(crate) fn is_superseded(&mut self, account: Address, inviter: Address) -> Result<bool> {
        let own = self.proposed(account, inviter)?.map(|it| (it.signed, inviter));
        Ok(self.invited(account)?.is_some_and(|latest| latest.rank > own))
    }

    /// The batches whose keys are `from` or later, as of the last commit.
    pub(crate) fn batches(
        &self,
        member: Address,
        from: Address,
    ) -> impl Iterator<Item = Result<Batch>> {
        self.list(key(member, Subject::Batch, from.0)).map(|row| match row? {
            (_, Decision::Batch(batch)) => Ok(batch),
            _ => Err(Fault::Corrupt("batch")),
        })
    }

    /// The rows from `from` on that have its guardian and its subject, with their names.
    fn list(&self, from: Key) -> impl Iterator<Item = Result<(Hash, Decision)>> + use<> {
        self.0.rows(&from).map_while(move |row| {
            let named = |(key, decision): (Key, _)| {
                Some((Hash(*key.strip_prefix(&from[..=SHARED_BYTES])?.first_chunk()?), decision))
            };
            row.map(named).transpose()
        })
    }
}
