//! The cryptography of secret ballots, over ristretto255. Nobody outside the project has reviewed it.
//!
//! A member [seals](vote::seal) a vote under a key that trustees have [made together](keygen). Sealed votes
//! are [added](sum()) without being opened. A threshold of trustees gives [shares](opening) of the
//! decryption of the sums alone, and a [search](search) turns those into totals.
//!
//! Points and scalars cross this crate's edge as their canonical [`Word`]s, and any other encoding is
//! refused. [`vote::check`] and [`sum()`] are host functions, so their verdicts are part of rules 6.

#![cfg_attr(not(feature = "trustees"), no_std)]

extern crate alloc;

#[cfg(feature = "trustees")]
pub mod keygen;
pub mod opening;
#[cfg(feature = "trustees")]
pub mod search;
mod sum;
pub mod vote;

use curve25519_dalek::constants::RISTRETTO_BASEPOINT_COMPRESSED;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};

pub use self::sum::{Sums, Term, factor_of, sum};

/// A point, a scalar or a hash.
pub type Word = [u8; 32];
/// A number m under the key K: the points rG and rK + mG, for a secret r.
pub type Ciphertext = [Word; 2];

/// The generator G.
pub const BASE: Word = RISTRETTO_BASEPOINT_COMPRESSED.0;
/// The greatest total that the search finds. That takes a few minutes.
pub const MAX_TOTAL: u64 = 1 << 48;
/// The factor 1.
pub const ONE: Word = factor_of(1);

fn point(bytes: &Word) -> Option<RistrettoPoint> {
    CompressedRistretto(*bytes).decompress()
}

fn scalar(bytes: &Word) -> Option<Scalar> {
    Scalar::from_canonical_bytes(*bytes).into()
}

/// Random bytes that follow from a purpose and some parts, each of which is hashed with its length.
struct Stream(blake3::OutputReader);

impl Stream {
    fn of(purpose: &str, parts: &[&[u8]]) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key(purpose);
        for part in parts {
            hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
        }
        Self(hasher.finalize_xof())
    }

    fn bytes<const N: usize>(&mut self) -> [u8; N] {
        let mut bytes = [0; N];
        self.0.fill(&mut bytes);
        bytes
    }

    fn scalar(&mut self) -> Scalar {
        Scalar::from_bytes_mod_order_wide(&self.bytes())
    }

    /// A scalar of 128 bits, which is half the work as a factor.
    fn short_scalar(&mut self) -> Scalar {
        u128::from_le_bytes(self.bytes()).into()
    }
}
