//! The two libraries that check signatures. The processor decides which is used, so both must give
//! the same verdict on every input, or nodes would disagree about a block.

use ed25519_zebra::VerificationKey;
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;

use super::{Claim, equation};

/// Fewer signatures than this are checked faster one by one.
const LEAST_BATCH: usize = 4;

#[derive(Debug, Clone, Copy)]
pub(super) enum Backend {
    /// The faster one on most processors. Its batches are checked by [`equation`].
    Zebra,
    /// Works on eight points at once. With AVX-512 IFMA it is three to four times faster.
    #[cfg(feature = "lanes")]
    Lanes,
}

impl Backend {
    pub(super) fn fastest() -> Self {
        #[cfg(all(feature = "lanes", target_arch = "x86_64"))]
        if is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512vl") {
            return Self::Lanes;
        }
        Self::Zebra
    }

    pub(super) fn holds(self, claim: &Claim) -> bool {
        let Claim { signer, statement, signature } = claim;
        match self {
            Self::Zebra => VerificationKey::try_from(signer.0)
                .and_then(|key| key.verify(&signature.0.into(), &statement.message()))
                .is_ok(),
            #[cfg(feature = "lanes")]
            Self::Lanes => lanes::holds(claim),
        }
    }

    pub(super) fn all_hold(self, claims: &[Claim]) -> bool {
        if claims.len() < LEAST_BATCH {
            return claims.iter().all(|claim| self.holds(claim));
        }
        let mut coefficients = coefficients(claims);
        match self {
            Self::Zebra => equation::holds(claims, &mut coefficients),
            #[cfg(feature = "lanes")]
            Self::Lanes => lanes::all_hold(claims, &mut coefficients),
        }
    }
}

/// A batch's coefficients must be unknown to whoever chose its signatures. Deriving them from all
/// the claims achieves that without a source of randomness.
fn coefficients(claims: &[Claim]) -> ChaCha20Rng {
    let mut transcript = Vec::with_capacity(size_of_val(claims));
    for Claim { signer, statement, signature } in claims {
        transcript.extend(signer.0);
        transcript.extend(signature.0);
        statement.write(&mut transcript);
    }
    ChaCha20Rng::from_seed(blake3::hash(&transcript).into())
}

#[cfg(feature = "lanes")]
mod lanes;
#[cfg(test)]
mod tests;
