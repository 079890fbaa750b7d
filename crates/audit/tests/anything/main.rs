//! One generator over every host function and every action, because bugs lie where two features meet.
//!
//! Each seed draws only a few kinds of each, so that those meet often. `SEEDS=1000..9000` tries others.

mod actor;
mod lone_calls;
mod scripts;
mod stage;
mod stories;

use std::collections::BTreeSet;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

/// The names of the host functions and the actions that took effect.
type Reached = BTreeSet<&'static str>;

/// Tries each of the seeds, and fails with those that panic.
fn sweep(usual: Range<u64>, try_one: impl Fn(&mut ChaCha8Rng) -> Reached + Sync) -> Reached {
    let seeds = std::env::var("SEEDS").map_or(usual, |range| {
        let (from, to) = range.split_once("..").expect("SEEDS is a range");
        from.parse().unwrap()..to.parse().unwrap()
    });
    let ends = seeds.into_par_iter().map(|seed| {
        let run = AssertUnwindSafe(|| try_one(&mut ChaCha8Rng::seed_from_u64(seed)));
        catch_unwind(run).map_err(|_| seed)
    });
    let ends: Vec<_> = ends.collect();
    let failed = Vec::from_iter(ends.iter().filter_map(|it| it.as_ref().err()));
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
    ends.into_iter().flatten().flatten().collect()
}
