//! Finding totals from their points, by baby steps and giant steps.
//!
//! One table serves all choices, and each search goes up from zero. A ballot's totals add up to at most
//! its seats times the weight of its votes, so 40 choices take no longer than that many full searches.

use std::collections::HashMap;

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::traits::Identity;

use crate::opening::Part;
use crate::{Ciphertext, MAX_TOTAL, point, sum};

/// The table then takes about 200 MB.
const MAX_BABY_STEPS: u64 = 1 << 22;
/// Encoding this many points together shares one inversion among them.
const POINTS_AT_ONCE: usize = 256;

fn times_base(number: u64) -> RistrettoPoint {
    RistrettoPoint::mul_base(&number.into())
}

/// Short names of the points from `at` on.
fn walk(mut at: RistrettoPoint, step: RistrettoPoint) -> impl Iterator<Item = u64> {
    let mut next = move || {
        let after = at + step;
        std::mem::replace(&mut at, after)
    };
    let batch = move || {
        let points = [(); POINTS_AT_ONCE].map(|()| next());
        RistrettoPoint::double_and_compress_batch(&points)
    };
    std::iter::repeat_with(batch).flatten().map(|it| u64::from_le_bytes(it.0.as_chunks().0[1]))
}

/// The totals that the trustees' `parts` open the `sums` to, unless one is above `most`.
pub fn totals(sums: &[Ciphertext], parts: &[Part<'_>], most: u64) -> Option<Vec<u64>> {
    let most = most.min(MAX_TOTAL);
    let stride = (most.isqrt() + 1).min(MAX_BABY_STEPS);
    let babies = walk(RistrettoPoint::identity(), times_base(1)).zip(0..stride);
    let table: HashMap<u64, u64> = babies.collect();
    let total = |(choice, [_, c]): (usize, &Ciphertext)| {
        let terms = parts.iter().map(|it| Some([it.factor, *it.shares.get(choice)?]));
        let target = point(c)? - point(&sum(&terms.collect::<Option<Vec<_>>>()?)?)?;
        let giants = walk(target, -times_base(stride)).zip(0..=most / stride);
        let mut hits = giants.filter_map(|(name, giant)| Some(giant * stride + table.get(&name)?));
        hits.find(|&total| total <= most && times_base(total) == target)
    };
    sums.iter().enumerate().map(total).collect()
}
