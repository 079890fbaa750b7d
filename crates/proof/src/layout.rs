//! The part of the state's layout that a proof passes through. Clients rely on it, so it only grows.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Address, Hash};

/// The key of the root's entry, whose links lead to the ledger's tables.
pub const ROOT_KEY: &[u8] = b"ledger.1";

/// The position among those links of the accounts, by address.
pub const ACCOUNTS: usize = 0;
/// That of the credits in layers, by address and then by layer.
pub const CREDITS: usize = 1;
/// That of the layers, by number.
pub const LAYERS: usize = 2;
/// That of the contracts, by address.
pub const CONTRACTS: usize = 4;
/// That of the facts about the chain, among them the decision that starts each epoch.
pub const FACTS: usize = 9;
/// That of the accounts whose addresses begin like an earlier account's. A state may lack this link.
pub const NAMESAKES: usize = 10;
/// That of the tokens, by [`token_key`]. A state that has none lacks this link.
pub const TOKENS: usize = 14;

/// The position of the namesakes among the links of a token's row. Its first three are [`ACCOUNTS`],
/// [`CREDITS`] and [`LAYERS`], as the root's are.
pub const TOKEN_NAMESAKES: usize = 3;

/// The position of a contract's storage among the links of its row.
pub const STORAGE: usize = 1;

/// The key in a contract's storage of what it has set under `key`.
pub fn entry_key(key: &[u8]) -> Vec<u8> {
    [&[0], key].concat()
}

/// The key of an account's row among the [`NAMESAKES`].
pub fn namesake_key(address: Address) -> [u8; 32] {
    Hash::of(&address.0).0
}

/// The same among a token's. It ends in the address, so that holders can be listed.
pub fn token_namesake_key(address: Address) -> Vec<u8> {
    [namesake_key(address), address.0].concat()
}

/// The key of a token's row among the [`TOKENS`].
pub fn token_key(token: Address) -> Vec<u8> {
    [&[0], &token.0[..]].concat()
}

/// The key among the [`FACTS`] of the decision that starts this epoch.
pub fn decision_key(epoch: u64) -> [u8; 9] {
    let mut key = [16; 9];
    key[1..].copy_from_slice(&epoch.to_be_bytes());
    key
}

/// Whether a layer's credits count.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Stage {
    /// Its computation is live.
    Staged,
    /// Its computation succeeded, and its credits are part of the balances.
    Published,
    /// Its computation failed.
    Dropped,
}
