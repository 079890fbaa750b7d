//! Which accounts of a record the board has not approved before.

use std::hash::{BuildHasher, RandomState};

use hashbrown::HashMap;

use super::fund::payouts;
use super::{Account, BankError, Fund, Record, Records, Result};
use crate::Payment;

/// How a member's account compares with the last that a paid record has for their number.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Novelty {
    /// No such record has one.
    New,
    /// It has another name, number or bank.
    Changed,
    /// It has the same.
    Known,
}

/// The novelty of each account in a record.
pub struct Comparison {
    /// By the member's number, with a keyed hash of the account.
    accounts: HashMap<u64, ([u8; 7], Novelty)>,
    /// How many are new, and how many changed.
    pub counts: [u64; 2],
    /// How many members have an account that another has too, as a couple's is, or one that was copied by mistake.
    pub shared: usize,
    /// The earlier payouts whose records are not at hand, and so count for nothing.
    pub unseen: Vec<String>,
}

impl Comparison {
    /// Compares `record` with those of the other payouts that the fund has paid.
    pub async fn of(fund: &impl Fund, records: &Records, record: &Record) -> Result<Self> {
        let hasher = RandomState::new();
        let hash = |account: &Account| hasher.hash_one(account).to_le_bytes().as_chunks().0[0];
        let (mut accounts, mut places) = (HashMap::new(), Vec::new());
        for entry in record.bank_entries() {
            let (_, account, entry) = entry?;
            accounts.insert(entry.number, (hash(&account), Novelty::New));
            let is_iban = account.number.starts_with(char::is_alphabetic);
            places.push(hasher.hash_one((&account.number, (!is_iban).then_some(&account.bank))));
        }
        places.sort_unstable();
        let shared = places.chunk_by(PartialEq::eq).map(<[_]>::len).filter(|&it| it > 1).sum();
        drop(places);
        let (mut new, mut changed, mut unseen) = (accounts.len() as u64, 0, Vec::new());
        for Payment { order, .. } in payouts(fund).await?.into_iter().rev() {
            let Some(bank) = order.kind.bank().filter(|it| it.seal != record.seal() && new > 0)
            else {
                continue;
            };
            let earlier = match records.open(&order.id, bank.seal) {
                Err(BankError::NoRecord(..)) => {
                    unseen.push(order.id);
                    continue;
                }
                opened => opened?,
            };
            for entry in earlier.bank_entries() {
                let (_, account, entry) = entry?;
                if let Some((now, novelty @ Novelty::New)) = accounts.get_mut(&entry.number) {
                    let differs = *now != hash(&account);
                    *novelty = if differs { Novelty::Changed } else { Novelty::Known };
                    (new, changed) = (new - 1, changed + u64::from(differs));
                }
            }
        }
        Ok(Self { accounts, counts: [new, changed], shared, unseen })
    }

    /// That of the account of the member with this `number`.
    pub fn novelty(&self, number: u64) -> Novelty {
        self.accounts.get(&number).map_or(Novelty::New, |it| it.1)
    }

    /// Fails unless an approver has `stated` how many accounts are new, and how many changed.
    pub fn require(&self, stated: [u64; 2]) -> Result<()> {
        (stated == self.counts)
            .then_some(())
            .ok_or(BankError::WrongNovelties { stated, found: self.counts })
    }
}
