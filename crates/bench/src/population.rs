//! The accounts of one run, known by number.
//!
//! The senders come first, then the members who rush to spend. Keys are new in every run, so that
//! a run on a chain that has seen others still starts from empty accounts and unused nonces.
//! The others may be members' accounts, in the order of their numbers. Nothing is stored for those
//! others, so there can be tens of millions.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use marrowgate_treasury::{Member, UNSTATED};
use marrowgate_types::{
    Action, Address, Body, ChainId, Conditions, Hash, Nonce, SecretKey, Transaction,
};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::Scenario;
use super::part::Share;

/// An account's number.
pub(super) type Account = u32;

/// All in a scenario that decides who the accounts are, and what they hold when the load begins.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Shape {
    pub(super) accounts: Account,
    pub(super) senders: Account,
    /// How many have a key.
    pub(super) signers: Account,
    /// How many hold tokens.
    pub(super) holders: Account,
    pub(super) open_accounts: bool,
    /// Whether they are the members of a treasury.
    pub(super) are_members: bool,
    pub(super) paid_before: bool,
    pub(super) keyless: bool,
}

impl Shape {
    pub(super) fn of(scenario: &Scenario) -> Self {
        let load = &scenario.load;
        Self {
            accounts: load.accounts,
            senders: load.senders,
            signers: match &scenario.payout {
                Some(payout) if payout.tally => load.accounts,
                Some(payout) => load.senders + payout.rush,
                None => load.senders,
            },
            holders: load.holders.unwrap_or(if load.tokens > 0.0 { load.senders } else { 0 }),
            open_accounts: load.open_accounts,
            are_members: scenario.payout.is_some()
                || load.votes > 0.0
                || load.paid_before
                || load.keyless,
            keyless: load.keyless,
            paid_before: load.paid_before,
        }
    }
}

/// Which of an account's keys is meant.
#[derive(Clone, Copy)]
pub(super) enum Purpose {
    Own,
    Invitation,
    /// Signs every invitation.
    Inviter,
}

/// What a population is made from.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Origin {
    pub(super) chain: ChainId,
    pub(super) shape: Shape,
    /// Decides the shares.
    seed: u64,
    /// Decides the keys and the addresses.
    salt: Hash,
}

impl Origin {
    pub(super) fn new(scenario: &Scenario, chain: ChainId) -> Self {
        let salt = Hash(marrowgate_keyfile::generate().seed());
        Self { chain, shape: Shape::of(scenario), seed: scenario.seed, salt }
    }

    /// Tells this population from any other, and gives away no key.
    pub(super) fn id(&self) -> Hash {
        Hash::of(&self.salt.0)
    }

    fn secret(&self, account: Account, purpose: Purpose) -> [u8; 32] {
        let mut bytes = [purpose as u8; 37];
        bytes[..32].copy_from_slice(&self.salt.0);
        bytes[33..].copy_from_slice(&account.to_le_bytes());
        Hash::of(&bytes).0
    }
}

/// Visits each number below `count` once, in no local order, as `number` does so in turn.
fn scattered(number: Account, count: Account) -> Account {
    /// The first prime above every count.
    const STRIDE: u128 = 4_294_967_311;
    (u128::from(number) * STRIDE % u128::from(count)) as Account
}

/// A member's id.
pub(super) fn id(number: u32) -> String {
    format!("M{number:08}")
}

pub(super) struct Population {
    pub(super) origin: Origin,
    signers: Vec<(SecretKey, AtomicU64)>,
    /// This part's share of each sender's nonces, and of the voters and claimants.
    nonces: Share,
    turns: Option<Share>,
    /// How many votes have been asked for.
    votes: AtomicU64,
    claims: AtomicU64,
    /// Number 0 among the members' accounts, once there is a register.
    sponsor: OnceLock<Address>,
}

impl Population {
    pub(super) fn new(origin: Origin, scenario: &Scenario) -> Self {
        let signer = |account| {
            (SecretKey::from_seed(origin.secret(account, Purpose::Own)), AtomicU64::new(0))
        };
        let signers = (0..origin.shape.signers).into_par_iter().map(signer).collect();
        let (nonces, turns) = (scenario.part.nonces(), scenario.sending());
        Self {
            origin,
            signers,
            nonces,
            turns,
            votes: 0.into(),
            claims: 0.into(),
            sponsor: OnceLock::new(),
        }
    }

    pub(super) fn len(&self) -> Account {
        self.origin.shape.accounts
    }

    pub(super) fn address(&self, account: Account) -> Address {
        match self.signers.get(account as usize) {
            Some((key, _)) => key.address(),
            None if self.origin.shape.keyless => {
                self.sponsor().with_number(1 + account - self.origin.shape.signers)
            }
            None => Address(self.origin.secret(account, Purpose::Own)),
        }
    }

    /// The member without a key who has this address.
    pub(super) fn keyless_account(&self, address: Address) -> Option<Account> {
        let number = u32::from_be_bytes(*address.0.last_chunk()?);
        let account = self.addressed().checked_add(number.checked_sub(1)?)?;
        (account < self.len() && self.address(account) == address).then_some(account)
    }

    /// Gives the members without keys their addresses.
    pub(super) fn seat_in(&self, register: Address) {
        self.sponsor.get_or_init(|| Address::of_member(register, 0));
    }

    pub(super) fn sponsor(&self) -> Address {
        *self.sponsor.get().expect("the treasury is created first")
    }

    /// A key of a member who had none.
    pub(super) fn key(&self, account: Account, purpose: Purpose) -> SecretKey {
        SecretKey::from_seed(self.origin.secret(account, purpose))
    }

    /// The first `count` accounts, nearly in the order of their addresses. A node reads them ten
    /// times faster so than at random.
    pub(super) fn by_address(&self, count: Account) -> Vec<Account> {
        // Members' accounts all begin alike, and are in order already.
        let start = |account| u32::from_be_bytes(self.address(account).0.as_chunks().0[0]);
        let mut keyed: Vec<_> = (0..count).into_par_iter().map(|it| (start(it), it)).collect();
        keyed.par_sort_unstable();
        keyed.into_iter().map(|(_, account)| account).collect()
    }

    /// A sender who has not voted yet, while there is one.
    pub(super) fn next_voter(&self) -> Option<Account> {
        let (number, senders) = (
            self.turns?.nth(self.votes.fetch_add(1, Ordering::Relaxed)),
            self.origin.shape.senders,
        );
        (number < senders.into()).then(|| scattered(number as Account, senders))
    }

    /// A member who has not claimed their account yet, while there is one.
    pub(super) fn next_claimant(&self) -> Option<Account> {
        let Shape { accounts, signers, .. } = self.origin.shape;
        let (number, keyless) =
            (self.turns?.nth(self.claims.fetch_add(1, Ordering::Relaxed)), accounts - signers);
        (number < keyless.into()).then(|| signers + scattered(number as Account, keyless))
    }

    /// From 1 to 10,000, with few large holders and many small ones.
    pub(super) fn shares(&self, account: Account) -> u64 {
        let mut bytes = [0; 12];
        bytes[..8].copy_from_slice(&self.origin.seed.to_le_bytes());
        bytes[8..].copy_from_slice(&account.to_le_bytes());
        let [low, high, ..] = Hash::of(&bytes).0;
        10_000 / (1 + u64::from(u16::from_le_bytes([low, high])) % 200) - u64::from(low % 50)
    }

    /// The number in each account's [`id`].
    ///
    /// A treasury numbers the rows that have no address by the hashes of their ids. So the ids are dealt
    /// out in that order, and an account's address needs no table.
    pub(super) fn id_numbers(&self) -> Vec<u32> {
        let mut numbers = Vec::from_iter(0..self.len());
        numbers[self.addressed() as usize..]
            .par_sort_by_cached_key(|&it| Hash::of(id(it).as_bytes()));
        numbers
    }

    /// How many of the members bring an address.
    pub(super) fn addressed(&self) -> Account {
        let Shape { accounts, signers, keyless, .. } = self.origin.shape;
        if keyless { signers } else { accounts }
    }

    /// The sheet, with a row for each account in turn.
    pub(super) fn members(&self) -> Vec<Member> {
        let member = |(account, number)| {
            let address = if account < self.addressed() { self.address(account) } else { UNSTATED };
            Member { id: id(number), address, shares: self.shares(account) }
        };
        (0..self.len()).into_par_iter().zip(self.id_numbers()).map(member).collect()
    }

    /// Signs `action` with the account's next nonce.
    pub(super) fn sign(&self, account: Account, action: Action) -> Transaction {
        let (key, next_nonce) = &self.signers[account as usize];
        let nonce = Nonce(self.nonces.nth(next_nonce.fetch_add(1, Ordering::Relaxed)));
        let (chain, sender) = (self.origin.chain, self.address(account));
        let body = Body {
            chain,
            sender,
            nonce,
            expires: None,
            key: None,
            conditions: Conditions::NONE,
            action,
        };
        body.sign(key).expect("the bench's transactions are small")
    }
}
