//! Arithmetic that the host does more cheaply than a contract could.

use borsh::BorshSerialize;

use crate::entry::with_encoding;
use crate::host::pure;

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
