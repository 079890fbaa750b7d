//! The latest signatures of transactions that peers have sent and this node has checked.
//!
//! A follower that repeats a transaction or moves sends it again, and another producer may then put it
//! into a second batch. Both happen most when producers are behind with their checks, so checking each
//! copy would keep them behind. The pool is no such memory: it lacks what is in other producers'
//! batches, what found it full, and what a block has just taken.
//!
//! Under a heavy load without copies, this memory would only cost time. So when it has long been of no
//! use it *rests*: it deals with a sample of the signatures, and the first copy among those wakes it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use hashbrown::HashMap;
use marrowgate_types::{Address, Claim, Statement};
use parking_lot::RwLock;

/// At least this many are remembered, which is more than a lobby holds, and at most twice as many.
/// That fills two tables of 4.8 MB.
const GENERATION: usize = 28_672;
/// It rests once it has taken this many since the last copy, and then looks at one in so many.
const RESTS_AFTER: usize = 4 * GENERATION;
const SAMPLED: u8 = 16;

/// Clones share it, so that any thread can pass over a copy.
#[derive(Debug, Clone, Default)]
pub(crate) struct Proven {
    generations: Arc<RwLock<[BySignature; 2]>>,
    since_copy: Arc<AtomicUsize>,
}

type BySignature = HashMap<[u8; 64], (Address, Statement)>;

impl Proven {
    /// Takes out of `claims` those that are known to hold.
    pub(super) fn sift(&self, claims: &mut Vec<Claim>) {
        let (generations, heeds, before) = (self.generations.read(), self.heeds(), claims.len());
        claims.retain(|claim| {
            let mut known = generations.iter().filter_map(|it| it.get(&claim.signature.0));
            !(heeds(claim) && known.any(|it| *it == (claim.signer, claim.statement)))
        });
        if claims.len() < before {
            self.since_copy.store(0, Ordering::Relaxed);
        }
    }

    /// Which claims it deals with at present.
    fn heeds(&self) -> impl Fn(&Claim) -> bool {
        let is_awake = self.since_copy.load(Ordering::Relaxed) < RESTS_AFTER;
        move |claim| is_awake || claim.signature.0[0].is_multiple_of(SAMPLED)
    }

    /// Takes `claims` that hold.
    pub(super) fn add(&self, claims: &[Claim]) {
        let ([newer, older], heeds) = (&mut *self.generations.write(), self.heeds());
        self.since_copy.fetch_add(claims.len(), Ordering::Relaxed);
        for claim in claims.iter().filter(|claim| heeds(claim)) {
            if newer.len() == GENERATION {
                std::mem::swap(newer, older);
                newer.clear();
            }
            newer.insert(claim.signature.0, (claim.signer, claim.statement));
        }
    }
}

#[cfg(test)]
mod tests {
    use marrowgate_types::{ChainId, Hash, Signature};

    use super::*;

    fn claim(number: usize) -> Claim {
        let Hash(bytes) = Hash::of(&number.to_le_bytes());
        let statement = Statement::new("marrowgate.test", ChainId::ZERO, &bytes);
        let signature = Signature(std::array::from_fn(|at| bytes[at % 32]));
        Claim { signer: Address(bytes), statement, signature }
    }

    #[test]
    fn only_the_very_same_claim_is_passed_over() {
        let (proven, checked, other) = (Proven::default(), claim(1), claim(2));
        proven.add(&[checked, other]);
        let mut claims = vec![
            checked,
            Claim { signer: other.signer, ..checked },
            Claim { statement: other.statement, ..checked },
            Claim { signature: other.signature, ..checked },
        ];
        proven.sift(&mut claims);
        assert_eq!(claims.len(), 3);
    }

    #[test]
    fn it_rests_while_no_copies_come_and_wakes_when_they_do() {
        let proven = Proven::default();
        let unknown_of = |numbers: std::ops::Range<usize>| {
            let mut claims = Vec::from_iter(numbers.map(claim));
            proven.add(&claims);
            proven.sift(&mut claims);
            claims.len()
        };
        proven.add(&Vec::from_iter((2_000..).take(RESTS_AFTER).map(claim)));
        assert!((900..1_000).contains(&unknown_of(0..1_000)));
        assert_eq!(unknown_of(1_000..2_000), 0);
    }

    #[test]
    fn the_oldest_are_forgotten() {
        let (proven, mut claims) = (Proven::default(), Vec::from_iter((0..70_000).map(claim)));
        proven.add(&claims);
        proven.sift(&mut claims);
        assert!(claims.iter().map(|it| it.signer).eq((0..GENERATION).map(|it| claim(it).signer)));
    }
}
