//! Arithmetic that the host does more cheaply than a contract could.

use borsh::BorshSerialize;

use crate::entry::with_encoding;
use crate::host::{self, pure};

/// floor(`a` × `b` / `c`), with a 256-bit product.
///
/// The call fails if `c` is zero or the result does not fit.
pub fn mul_div(a: u128, b: u128, c: u128) -> u128 {
    pure::mul_div(a, b, c)
}

/// The BLAKE3 digest of at most 32 KiB.
pub fn hash(bytes: &[u8]) -> [u8; 32] {
    pure::hash(bytes)
}

/// The [`hash`] of a value's encoding.
pub fn hash_of(value: &impl BorshSerialize) -> [u8; 32] {
    with_encoding(value, hash)
}

/// The SHA-256 digest of at most 32 KiB, for a small part of what the `sha2` crate would cost.
pub fn sha256(bytes: &[u8]) -> [u8; 32] {
    pure::sha256(bytes)
}

/// Whether the Ed25519 key has signed the message, which has at most 32 KiB. An account's address is its key.
pub fn ed25519_verify(key: &[u8; 32], signature: &[u8; 64], message: &[u8]) -> bool {
    pure::ed25519_verify(key, signature, message)
}

/// What one member's secret vote in one ballot is bound to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct VoteTerms {
    /// The key under which it is sealed.
    pub key: [u8; 32],
    /// A hash that names the ballot and the voter, so that nobody can copy a vote.
    pub context: [u8; 32],
    /// How many choices there are, from 1 to 40.
    pub choices: u8,
    /// How many of them it may mark, from 1 up.
    pub seats: u8,
}

/// Whether `vote` was sealed on these terms, as `marrowgate-ballot` does it, with marks that they allow.
///
/// It needs a chain of rules 6, and works only in a call's first run, which must then be its last.
pub fn vote_check(terms: &VoteTerms, vote: &[u8]) -> bool {
    let mut bytes = [0; 66];
    bytes[..32].copy_from_slice(&terms.key);
    bytes[32..64].copy_from_slice(&terms.context);
    (bytes[64], bytes[65]) = (terms.choices, terms.seats);
    host::vote_check(&bytes, vote)
}

/// The sum of points of ristretto255, each after its factor, unless one of either is not canonical.
///
/// It needs a chain of rules 6. The call fails if the sum would not fit a step, which takes 16 terms whose
/// factors are all 1, or 6 of any kind and one such.
pub fn ristretto_sum(terms: &[[[u8; 32]; 2]]) -> Option<[u8; 32]> {
    host::ristretto_sum(terms)
}
