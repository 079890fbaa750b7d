//! The accounts of one run, known by number.
//!
//! The senders come first, then the members who rush to spend. Keys are new in every run, so that
//! a run on a chain that has seen others still starts from empty accounts and unused nonces.

use std::sync::atomic::{AtomicU64, Ordering};

use marrowgate_treasury::Member;
use marrowgate_types::{
    Action, Address, Body, ChainId, Hash, Nonce, SecretKey, Transaction, encode,
};
use rayon::prelude::*;

use super::Scenario;

/// An account's number.
pub(super) type Account = u32;

pub(super) struct Population {
    chain: ChainId,
    seed: u64,
    addresses: Vec<Address>,
    /// Only the accounts that sign have a key, since making ten million would take minutes.
    signers: Vec<(SecretKey, AtomicU64)>,
}

impl Population {
    pub(super) fn new(scenario: &Scenario, chain: ChainId) -> Self {
        let load = &scenario.load;
        let signing = match &scenario.payout {
            Some(payout) if payout.tally => load.accounts,
            Some(payout) => load.senders + payout.rush,
            None => load.senders,
        };
        let salt = marrowgate_keyfile::generate().seed();
        let secret = |account: Account| Hash::of(&encode(&(salt, account))).0;
        let signers: Vec<_> = (0..signing)
            .into_par_iter()
            .map(|account| (SecretKey::from_seed(secret(account)), AtomicU64::new(0)))
            .collect();
        let address = |account: Account| match signers.get(account as usize) {
            Some((key, _)) => key.address(),
            None => Address(secret(account)),
        };
        let addresses = (0..load.accounts).into_par_iter().map(address).collect();
        Self { chain, seed: scenario.seed, addresses, signers }
    }

    pub(super) fn len(&self) -> Account {
        self.addresses.len() as Account
    }

    pub(super) fn addresses(&self) -> &[Address] {
        &self.addresses
    }

    pub(super) fn address(&self, account: Account) -> Address {
        self.addresses[account as usize]
    }

    /// From 1 to 10,000, with few large holders and many small ones.
    pub(super) fn shares(&self, account: Account) -> u64 {
        let [low, high, ..] = Hash::of(&encode(&(self.seed, account))).0;
        10_000 / (1 + u64::from(u16::from_le_bytes([low, high])) % 200) - u64::from(low % 50)
    }

    pub(super) fn member(&self, account: Account) -> Member {
        let (address, shares) = (self.address(account), self.shares(account));
        Member { id: format!("M{account:08}"), address, shares }
    }

    /// Signs `action` with the account's next nonce.
    pub(super) fn sign(&self, account: Account, action: Action) -> Transaction {
        let (key, next_nonce) = &self.signers[account as usize];
        let nonce = Nonce(next_nonce.fetch_add(1, Ordering::Relaxed));
        let body = Body {
            chain: self.chain,
            sender: self.address(account),
            nonce,
            expires: None,
            key: None,
            action,
        };
        body.sign(key).expect("the bench's transactions are small")
    }
}
