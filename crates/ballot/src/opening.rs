//! Checking that totals are the decryption of a tally's sums.
//!
//! Both checks need only a hash and sums of points, so a contract runs this very code on host functions.
//!
//! A trustee's *shares* are their secret x times the first point R of each sum, and then the words A, B
//! and z of one Chaum-Pedersen proof. That shows, for a random mix of all of them, that x is the secret of
//! the trustee's public key.

use alloc::vec::Vec;

use crate::{BASE, Ciphertext, ONE, Term, Word, factor_of};

/// How many words the proof adds to a trustee's shares.
pub const PROOF_WORDS: usize = 3;
/// The host adds this many terms of any factors at once, and the sum so far.
const TERMS_AT_ONCE: usize = 6;

/// What the checks are made of.
pub trait Arithmetic {
    /// BLAKE3.
    fn hash(bytes: &[u8]) -> Word;
    /// As [`sum`](crate::sum()).
    fn sum(terms: &[Term]) -> Option<Word>;
}

/// The arithmetic outside a contract.
#[derive(Debug)]
pub struct Native;

impl Arithmetic for Native {
    fn hash(bytes: &[u8]) -> Word {
        blake3::hash(bytes).into()
    }

    fn sum(terms: &[Term]) -> Option<Word> {
        crate::sum(terms)
    }
}

fn long_sum<A: Arithmetic>(terms: &[Term]) -> Option<Word> {
    terms.chunks(TERMS_AT_ONCE).try_fold([0; 32], |so_far, terms| {
        let mut terms = terms.to_vec();
        terms.push([ONE, so_far]);
        A::sum(&terms)
    })
}

/// What one trustee's proof is about. Its factors and its challenge follow from this.
pub(crate) struct Subject(pub(crate) Word);

impl Subject {
    pub(crate) fn of<A: Arithmetic>(
        statement: &Word,
        public: &Word,
        sums: &[Ciphertext],
        parts: &[Word],
    ) -> Self {
        let mut all = [*b"marrowgate decryption shares 1\0\0", *statement, *public].to_vec();
        all.extend_from_slice(sums.as_flattened());
        all.extend_from_slice(parts);
        Self(A::hash(all.as_flattened()))
    }

    /// The sum of `points`, each times a factor of 128 bits.
    pub(crate) fn mix<A: Arithmetic>(&self, points: &[Word]) -> Option<Word> {
        let mut terms = Vec::new();
        for (at, point) in (0..).zip(points) {
            let mut factor = A::hash([self.0, factor_of(at)].as_flattened());
            factor[16..].fill(0);
            terms.push([factor, *point]);
        }
        long_sum::<A>(&terms)
    }

    /// It has 252 bits, so it is canonical without any arithmetic.
    pub(crate) fn challenge<A: Arithmetic>(&self, a: Word, b: Word) -> Word {
        let mut challenge = A::hash([self.0, a, b].as_flattened());
        challenge[31] &= 0x0f;
        challenge
    }
}

pub(crate) fn first_points(sums: &[Ciphertext]) -> Vec<Word> {
    sums.iter().map(|[r, _]| *r).collect()
}

/// Whether the trustee with this `public` key made these `shares` of the `sums`, for this `statement`.
pub fn shares_hold<A: Arithmetic>(
    statement: &Word,
    public: &Word,
    sums: &[Ciphertext],
    shares: &[Word],
) -> bool {
    let Some((parts, &[a, b, z])) = shares.split_at_checked(sums.len()) else { return false };
    let subject = Subject::of::<A>(statement, public, sums, parts);
    let (Some(r), Some(d)) = (subject.mix::<A>(&first_points(sums)), subject.mix::<A>(parts))
    else {
        return false;
    };
    let c = subject.challenge::<A>(a, b);
    [(BASE, a, *public), (r, b, d)].into_iter().all(|(base, commitment, image)| {
        let left = A::sum(&[[z, base]]);
        left.is_some() && left == A::sum(&[[ONE, commitment], [c, image]])
    })
}

/// One trustee's part in a decryption.
#[derive(Debug, Clone, Copy)]
pub struct Part<'a> {
    /// What their shares are multiplied by.
    pub factor: Word,
    /// Their public key.
    pub public: Word,
    /// Their shares, which [hold](shares_hold).
    pub shares: &'a [Word],
}

/// Whether the `sums` under `key` hold these `totals`.
///
/// Factors that mix the trustees' public keys into `key` also mix their shares into its own. So any such
/// factors will do, and the checker need not work them out.
pub fn totals_hold<A: Arithmetic>(
    key: &Word,
    sums: &[Ciphertext],
    parts: &[Part<'_>],
    totals: &[u64],
) -> bool {
    let mut terms = Vec::from_iter(parts.iter().map(|it| [it.factor, it.public]));
    if totals.len() != sums.len() || long_sum::<A>(&terms) != Some(*key) {
        return false;
    }
    sums.iter().zip(totals).enumerate().all(|(choice, ([_, c], total))| {
        terms.clear();
        terms.extend(parts.iter().filter_map(|it| Some([it.factor, *it.shares.get(choice)?])));
        terms.push([factor_of(*total), BASE]);
        terms.len() > parts.len() && long_sum::<A>(&terms) == Some(*c)
    })
}
