//! ZIP-215's equation for a batch, for processors without AVX-512 IFMA.
//!
//! With a random 128-bit `z` for each signature `(R, s)` by the key `A`, whose challenge is `k`:
//!
//! ```text
//! 8 (Σ z R + Σ (z k) A − (Σ z s) B) = 0
//! ```
//!
//! ed25519-zebra has the same check, but decodes every key anew, which is a quarter of its time.
//! Here recent keys stay decoded. That changes no verdict: a key's point depends on its bytes alone.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
use quick_cache::sync::Cache;
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::Rng;
use sha2::{Digest, Sha512};

use super::Claim;
use crate::Address;

/// How many keys stay decoded, at about 220 bytes each.
const DECODED_KEYS: usize = 1 << 16;

static KEYS: LazyLock<Cache<Address, EdwardsPoint>> = LazyLock::new(|| Cache::new(DECODED_KEYS));

pub(super) fn point_of(key: Address) -> Option<EdwardsPoint> {
    let decode = || CompressedEdwardsY(key.0).decompress();
    KEYS.get(&key).or_else(|| decode().inspect(|&point| KEYS.insert(key, point)))
}

/// Whether the equation holds, with each `z` drawn from `coefficients`.
pub(super) fn holds(claims: &[Claim], coefficients: &mut ChaCha20Rng) -> bool {
    sum(claims, coefficients).is_some_and(|sum| sum.mul_by_cofactor().is_identity())
}

/// `None` if a key or an `R` is no point, or an `s` is past the group's order.
fn sum(claims: &[Claim], coefficients: &mut ChaCha20Rng) -> Option<EdwardsPoint> {
    let terms = 2 * claims.len() + 1;
    let (mut scalars, mut points) = (Vec::with_capacity(terms), Vec::with_capacity(terms));
    // A key that signed several times is one term.
    let (mut of_base, mut of_keys) = (Scalar::ZERO, BTreeMap::new());
    for Claim { signer, statement, signature } in claims {
        let (r, s) = (*signature.0.first_chunk()?, *signature.0.last_chunk()?);
        let challenge = Sha512::new_with_prefix(r).chain_update(signer.0);
        let challenge = challenge.chain_update(statement.message()).finalize();
        let mut z = [0; 16];
        coefficients.fill_bytes(&mut z);
        let z = Scalar::from(u128::from_le_bytes(z));
        of_base -= z * Scalar::from_canonical_bytes(s).into_option()?;
        let share = z * Scalar::from_bytes_mod_order_wide(&challenge.into());
        of_keys.entry(*signer).and_modify(|sum| *sum += share).or_insert(share);
        scalars.push(z);
        points.push(CompressedEdwardsY(r).decompress()?);
    }
    for (key, scalar) in of_keys {
        scalars.push(scalar);
        points.push(point_of(key)?);
    }
    scalars.push(of_base);
    points.push(ED25519_BASEPOINT_POINT);
    Some(EdwardsPoint::vartime_multiscalar_mul(scalars, points))
}
