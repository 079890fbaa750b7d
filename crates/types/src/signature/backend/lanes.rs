//! Checks signatures with the library that works on eight points at once.

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{Signature, VerifyingKey};
use commonware_parallel::Sequential;
use rand_chacha::ChaCha20Rng;

use super::Claim;

pub(super) fn holds(claim: &Claim) -> bool {
    let (key, signature) = parse(claim);
    key.verify(claim.statement.namespace.as_bytes(), &claim.statement.digest, &signature)
}

pub(super) fn all_hold(claims: &[Claim], coefficients: &mut ChaCha20Rng) -> bool {
    let parsed: Vec<_> = claims.iter().map(|claim| (parse(claim), claim.statement)).collect();
    VerifyingKey::verify_batch(
        coefficients,
        &parsed,
        |_, ((public_key, signature), statement)| BatchEntry {
            namespace: statement.namespace.as_bytes(),
            message: &statement.digest,
            public_key,
            signature,
        },
        &Sequential,
    )
}

fn parse(claim: &Claim) -> (VerifyingKey, Signature) {
    let key = DecodeExt::decode(Copying(&claim.signer.0[..])).expect("any 32 bytes decode");
    (key, DecodeExt::decode(Copying(&claim.signature.0[..])).expect("any 64 bytes decode"))
}
