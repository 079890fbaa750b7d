//! The producers' latest votes and asks whose signatures have been checked.
//!
//! A vote comes by itself, in each status that its voter repeats, and in the certificates of
//! proposals, proofs and answers. Only the first copy is checked. Each producer has its own few
//! places, so that none can push out another's.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use marrowgate_types::{Address, Claim, Signature, Statement};
use parking_lot::Mutex;

/// The votes and asks of four rounds.
const KEPT: usize = 16;

/// Clones share it, so that any thread can pass over a repeat.
#[derive(Debug, Clone, Default)]
pub(crate) struct Verified(Arc<Mutex<BTreeMap<Address, Signed>>>);

/// The latest first.
type Signed = VecDeque<(Statement, Signature)>;

impl Verified {
    /// Takes out of `claims` those that are known to hold.
    pub(super) fn sift(&self, claims: &mut Vec<Claim>) {
        let all = self.0.lock();
        claims.retain(|claim| {
            all.get(&claim.signer)
                .is_none_or(|it| !it.contains(&(claim.statement, claim.signature)))
        });
    }

    /// Takes `claims` that hold, and whose signers are producers.
    pub(super) fn add(&self, claims: &[Claim]) {
        let mut all = self.0.lock();
        for claim in claims {
            let signed = all.entry(claim.signer).or_default();
            signed.truncate(KEPT - 1);
            signed.push_front((claim.statement, claim.signature));
        }
    }
}

#[cfg(test)]
mod tests {
    use marrowgate_types::{ChainId, SecretKey};

    use super::*;

    #[test]
    fn only_the_very_same_claim_is_passed_over_and_one_signer_pushes_out_no_other() {
        let claim = |seed: u8, number: u64| {
            let key = SecretKey::from_seed([seed; 32]);
            let statement = Statement::new("marrowgate.test", ChainId::ZERO, &number);
            Claim { signer: key.address(), statement, signature: key.sign(&statement) }
        };
        let (verified, checked, other) = (Verified::default(), claim(1, 1), claim(2, 2));
        verified.add(&[checked]);
        verified.add(&Vec::from_iter((0..1_000).map(|number| claim(2, number))));
        let mut claims = vec![
            checked,
            Claim { signer: other.signer, ..checked },
            Claim { statement: other.statement, ..checked },
            Claim { signature: other.signature, ..checked },
        ];
        verified.sift(&mut claims);
        assert!(claims.len() == 3 && claims.iter().all(|claim| !claim.holds()));
    }
}
