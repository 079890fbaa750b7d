//! A sealed vote: an exponential ElGamal ciphertext for each choice, with disjunctive Chaum-Pedersen
//! proofs that each holds 0 or 1, and that together they hold at most `seats`. All zeros abstains.
//!
//! Each such *claim* has a *branch* for each value that it allows. The vote's words are each choice's
//! ciphertext, then each branch's commitments A and B, and then for each claim its challenges but the
//! last, followed by its answers. One challenge covers the terms and all points, so no part can be copied.

use alloc::vec;
use alloc::vec::Vec;

use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT as G;
use curve25519_dalek::ristretto::RistrettoBasepointTable;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{RistrettoPoint, Scalar};
use subtle::{ConditionallySelectable, ConstantTimeEq};

use crate::{Ciphertext, Stream, Word, point, scalar};

/// The most choices of a secret ballot.
pub const MAX_CHOICES: u8 = 40;
/// The size of the largest vote, which marks up to 39 of 40.
pub const MAX_BYTES: usize = Terms::LARGEST.bytes();

const RANDOMNESS: &str = "marrowgate vote 1 randomness";
const CHALLENGE: &str = "marrowgate vote 1 challenge";
const FACTORS: &str = "marrowgate vote 1 factors";

/// What one member's vote in one ballot is bound to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Terms {
    /// The trustees' key.
    pub key: Word,
    /// The hash of the chain, the contract, the whole ballot and the voter's row.
    pub context: Word,
    /// How many choices there are.
    pub choices: u8,
    /// How many of them a vote may mark.
    pub seats: u8,
}

impl Terms {
    /// The length of the encoding: the fields in order.
    pub const BYTES: usize = 66;
    /// Those whose votes have the most points.
    pub const LARGEST: Self =
        Self { key: [0; 32], context: [0; 32], choices: MAX_CHOICES, seats: MAX_CHOICES - 1 };

    /// The terms that these bytes encode, unless their numbers are out of range.
    pub fn decode(bytes: &[u8; Self::BYTES]) -> Option<Self> {
        let (words, [choices, seats]) = (bytes.as_chunks().0, [bytes[64], bytes[65]]);
        Some(Self { key: words[0], context: words[1], choices, seats }).filter(Self::are_in_range)
    }

    fn are_in_range(&self) -> bool {
        1 <= self.seats && self.seats <= self.choices && self.choices <= MAX_CHOICES
    }

    /// The branches of the claim about the sum. There is no such claim if any sum will do.
    const fn branches_of_sum(&self) -> usize {
        if self.seats < self.choices { self.seats as usize + 1 } else { 0 }
    }

    /// The branches of each claim.
    fn claims(&self) -> impl Iterator<Item = usize> + use<> {
        let sum = Some(self.branches_of_sum()).filter(|&it| it > 0);
        core::iter::repeat_n(2, self.choices.into()).chain(sum)
    }

    /// How many points a vote has. The time of its check is about in proportion.
    pub const fn points(&self) -> usize {
        2 * (3 * self.choices as usize + self.branches_of_sum())
    }

    /// The size of a vote.
    pub const fn bytes(&self) -> usize {
        let scalars = 3 * self.choices as usize + (2 * self.branches_of_sum()).saturating_sub(1);
        size_of::<Word>() * (self.points() + scalars)
    }

    /// Under the identity, a ciphertext would show its number.
    fn usable_key(&self) -> Option<RistrettoPoint> {
        point(&self.key).filter(|it| !it.is_identity() && self.are_in_range())
    }

    fn derive(&self, purpose: &str, from: &[u8]) -> Stream {
        Stream::of(purpose, &[&self.key, &self.context, &[self.choices, self.seats], from])
    }
}

/// The ciphertexts of a vote among so many choices, which are all that a tally needs.
pub fn ciphertexts(vote: &[u8], choices: u8) -> Option<&[Ciphertext]> {
    vote.as_chunks::<32>().0.as_chunks().0.get(..choices.into())
}

/// Seals the choices with these rising indexes, unless the terms forbid them or are malformed.
///
/// The vote follows from the arguments alone, so another device can check a spoiled one. For the same
/// reason, whoever learns the `seed` learns the marks: draw it at random, and forget it.
pub fn seal(terms: &Terms, marks: &[u16], seed: &Word) -> Option<Vec<u8>> {
    let is_lawful = marks.len() <= terms.seats.into()
        && marks.is_sorted_by(|a, b| a < b)
        && marks.last() < Some(&terms.choices.into());
    let value = |choice: u16| marks.iter().map(|it| it.ct_eq(&choice).unwrap_u8() as i8).sum();
    let values = Vec::from_iter((0..terms.choices.into()).map(value));
    is_lawful.then(|| seal_values(terms, &values, seed))?
}

/// Seals any number for each choice. With numbers that the terms forbid, [`check`] refuses the vote.
fn seal_values(terms: &Terms, values: &[i8], seed: &Word) -> Option<Vec<u8>> {
    let key = RistrettoBasepointTable::create(&terms.usable_key()?);
    // The values go in too: one seed with two votes must not repeat the randomness.
    let secret = Vec::from_iter(seed.iter().copied().chain(values.iter().map(|&it| it as u8)));
    let mut random = terms.derive(RANDOMNESS, &secret);
    let mut out = Vec::with_capacity(terms.bytes());
    let mut encrypt = |r: &Scalar, value: &Scalar| {
        out.extend(RistrettoPoint::mul_base(r).compress().0);
        out.extend((r * &key + RistrettoPoint::mul_base(value)).compress().0);
    };

    let as_scalar = |value: i8| Scalar::from(value as u8 ^ 128) - Scalar::from(128u8);
    let mut openings = Vec::from_iter(values.iter().map(|&it| (random.scalar(), as_scalar(it))));
    openings.iter().for_each(|(r, value)| encrypt(r, value));
    openings.push((openings.iter().map(|it| it.0).sum(), openings.iter().map(|it| it.1).sum()));

    // Knowing r, the voter makes true and false branches by one formula, so no step depends on a mark.
    let mut claims = Vec::new();
    for (branches, (r, value)) in terms.claims().zip(openings) {
        let branch = |j: usize| {
            let (u, c, gap) = (random.scalar(), random.scalar(), Scalar::from(j as u64) - value);
            encrypt(&u, &(c * gap));
            (u, c, gap.ct_eq(&Scalar::ZERO))
        };
        claims.push((r, Vec::from_iter((0..branches).map(branch))));
    }

    let challenge = terms.derive(CHALLENGE, &out).scalar();
    for (r, mut branches) in claims {
        let rest = challenge - branches.iter().map(|it| it.1).sum::<Scalar>();
        for (_, c, is_true) in &mut branches {
            *c += Scalar::conditional_select(&Scalar::ZERO, &rest, *is_true);
        }
        out.extend(branches[..branches.len() - 1].iter().flat_map(|it| it.1.to_bytes()));
        out.extend(branches.iter().flat_map(|(u, c, _)| (u + c * r).to_bytes()));
    }
    Some(out)
}

/// Whether `vote` was sealed on these terms, with marks that they allow.
pub fn check(terms: &Terms, vote: &[u8]) -> bool {
    equation(terms, vote).is_some_and(|(factors, points)| {
        RistrettoPoint::vartime_multiscalar_mul(factors, points).is_identity()
    })
}

/// The sum over all branches of a(A + cR - zG) + b(B + c(C - jG) - zK), which a true vote makes zero.
/// The factors a and b follow from the whole vote, so its maker cannot choose them and every node has the same.
fn equation(terms: &Terms, vote: &[u8]) -> Option<(Vec<Scalar>, Vec<RistrettoPoint>)> {
    let key = terms.usable_key().filter(|_| vote.len() == terms.bytes())?;
    let (head, tail) = vote.split_at(size_of::<Word>() * terms.points());
    let (challenge, mut random) =
        (terms.derive(CHALLENGE, head).scalar(), terms.derive(FACTORS, vote));
    let mut points = head.as_chunks().0.iter().map(point).collect::<Option<Vec<_>>>()?;
    let numbers = tail.as_chunks().0.iter().map(scalar).collect::<Option<Vec<_>>>()?;

    let choices = usize::from(terms.choices);
    let mut factors = vec![Scalar::ZERO; 2 * choices];
    let (mut of_g, mut of_key, mut numbers) = (Scalar::ZERO, Scalar::ZERO, &numbers[..]);
    for (claim, branches) in terms.claims().enumerate() {
        let (given, answers) = numbers.split_off(..2 * branches - 1)?.split_at(branches - 1);
        let last = challenge - given.iter().sum::<Scalar>();
        let (mut of_r, mut of_c) = (Scalar::ZERO, Scalar::ZERO);
        for (j, (c, z)) in given.iter().chain([&last]).zip(answers).enumerate() {
            let (a, b) = (random.short_scalar(), random.short_scalar());
            factors.extend([a, b]);
            let bc = b * c;
            of_r += a * c;
            of_c += bc;
            of_g -= a * z + bc * Scalar::from(j as u64);
            of_key -= b * z;
        }
        for choice in if claim < choices { claim..claim + 1 } else { 0..choices } {
            factors[2 * choice] += of_r;
            factors[2 * choice + 1] += of_c;
        }
    }
    factors.extend([of_g, of_key]);
    points.extend([G, key]);
    Some((factors, points))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exactly_the_lawful_values_pass() {
        for (seats, code) in (1..=4).flat_map(|seats| (0..256).map(move |code| (seats, code))) {
            let values = [0, 1, 2, 3].map(|at| (code >> (2 * at) & 3) as i8 - 1);
            let is_lawful = values.iter().all(|it| (0..2).contains(it))
                && values.iter().sum::<i8>() <= seats as i8;
            let terms = Terms { key: crate::BASE, context: [1; 32], choices: 4, seats };
            let vote = seal_values(&terms, &values, &[2; 32]).unwrap();
            assert_eq!(check(&terms, &vote), is_lawful, "{values:?} for {seats} seats");
        }
    }
}
