//! A small set of one sender's nonces, which holds only those that lie close together.

use marrowgate_types::Nonce;

/// Bit `n` stands for the nonce `first + n`.
#[derive(Debug, Default)]
pub(super) struct NearNonces {
    first: u64,
    bits: u128,
}

impl NearNonces {
    /// It is zero for a nonce that is out of reach.
    fn bit(&self, nonce: Nonce) -> u128 {
        let offset = nonce.0.checked_sub(self.first).and_then(|it| u32::try_from(it).ok());
        offset.map_or(0, |offset| 1_u128.unbounded_shl(offset))
    }

    pub(super) fn contains(&self, nonce: Nonce) -> bool {
        self.bits & self.bit(nonce) != 0
    }

    /// Says whether it added the nonce. It does not if it has it, or has one that lies too far from it.
    pub(super) fn insert(&mut self, nonce: Nonce) -> bool {
        if self.bits == 0 {
            self.first = nonce.0;
        } else if nonce.0 < self.first {
            let shift = (self.first - nonce.0).min(self.bits.leading_zeros().into());
            (self.first, self.bits) = (self.first - shift, self.bits << shift);
        } else {
            let shift = (nonce.0 - self.first).min(self.bits.trailing_zeros().into());
            (self.first, self.bits) = (self.first + shift, self.bits >> shift);
        }
        let new = self.bit(nonce) & !self.bits;
        self.bits |= new;
        new != 0
    }

    /// Says whether it had the nonce.
    pub(super) fn remove(&mut self, nonce: Nonce) -> bool {
        let held = self.bit(nonce) & self.bits;
        self.bits ^= held;
        held != 0
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_is_a_set_that_takes_whatever_lies_within_128(
            start in prop::sample::select(vec![0, 1 << 32, u64::MAX - 255]),
            moves in prop::collection::vec(any::<(bool, u8)>(), 0..2_000),
        ) {
            let (mut near, mut model) = (NearNonces::default(), BTreeSet::<u64>::new());
            for (adds, offset) in moves {
                let nonce = start + u64::from(offset);
                prop_assert_eq!(near.contains(Nonce(nonce)), model.contains(&nonce));
                if adds {
                    let fits = model.iter().all(|other| other.abs_diff(nonce) < 128);
                    prop_assert_eq!(near.insert(Nonce(nonce)), fits && model.insert(nonce));
                } else {
                    let nonce = model.range(nonce..).next().copied().unwrap_or(nonce);
                    prop_assert_eq!(near.remove(Nonce(nonce)), model.remove(&nonce));
                }
            }
        }
    }
}
