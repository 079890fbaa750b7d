//! Adding points, and so sealed votes.

use alloc::vec;
use alloc::vec::Vec;

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::traits::{Identity, VartimeMultiscalarMul};

use crate::{Ciphertext, ONE, Word, point, scalar};

/// A factor and a point.
pub type Term = [Word; 2];

/// A whole number as a factor.
pub const fn factor_of(number: u64) -> Word {
    let mut word = [0; 32];
    word.split_at_mut(8).0.copy_from_slice(&number.to_le_bytes());
    word
}

/// The sum of the points times their factors, unless one of either is not canonical. Its time
/// depends on the factors, so they must not be secret.
pub fn sum(terms: &[Term]) -> Option<Word> {
    Some(add(terms.iter().map(|[factor, point]| (factor, point)))?.compress().0)
}

fn add<'a>(terms: impl Iterator<Item = (&'a Word, &'a Word)>) -> Option<RistrettoPoint> {
    let (mut plain, mut factors, mut points) = (RistrettoPoint::identity(), Vec::new(), Vec::new());
    for (factor, bytes) in terms {
        if *factor == ONE {
            plain += point(bytes)?;
        } else {
            factors.push(scalar(factor)?);
            points.push(point(bytes)?);
        }
    }
    if !points.is_empty() {
        plain += RistrettoPoint::vartime_multiscalar_mul(factors, points);
    }
    Some(plain)
}

/// The sealed total of each choice, as whoever checks a tally works it out.
#[derive(Debug, Clone)]
pub struct Sums(Vec<[RistrettoPoint; 2]>);

impl Sums {
    /// Those of no vote.
    pub fn new(choices: u8) -> Self {
        Self(vec![[RistrettoPoint::identity(); 2]; choices.into()])
    }

    /// Adds votes times their weights. It gives `None` if one is malformed, and is then of no use.
    pub fn add(&mut self, votes: &[(u64, &[Ciphertext])]) -> Option<()> {
        let weights = Vec::from_iter(votes.iter().map(|(weight, _)| factor_of(*weight)));
        votes.iter().all(|(_, vote)| vote.len() == self.0.len()).then_some(())?;
        for (choice, pair) in self.0.iter_mut().enumerate() {
            for (half, total) in pair.iter_mut().enumerate() {
                *total += add(weights.iter().zip(votes.iter().map(|it| &it.1[choice][half])))?;
            }
        }
        Some(())
    }

    /// Adds the sums of other votes.
    pub fn merge(&mut self, other: &Self) {
        for (total, more) in self.0.as_flattened_mut().iter_mut().zip(other.0.as_flattened()) {
            *total += more;
        }
    }

    /// As a tally stores them.
    pub fn ciphertexts(&self) -> Vec<Ciphertext> {
        self.0.iter().map(|pair| pair.map(|it| it.compress().0)).collect()
    }
}
