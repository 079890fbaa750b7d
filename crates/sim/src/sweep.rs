//! Many seeds, on several threads, and the sum of what they reached.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Mutex;

use crate::check::violation;
use crate::{Checked, Counts, Report, Run, Seen, Violation};

/// Runs one seed. It draws its own number of producers unless given one.
pub fn simulate(seed: u64, producers: Option<usize>) -> Checked<Report> {
    std::panic::catch_unwind(|| Run::of_seed(seed, producers)).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        Err(violation!(Panic, "{}", text.or(panic.downcast_ref().copied()).unwrap_or_default()))
    })
}

/// The result of many seeds.
#[derive(Debug, Default)]
pub struct Sweep {
    /// How many passed, by their number of producers.
    pub passed: BTreeMap<usize, u64>,
    /// Those that failed.
    pub failed: BTreeMap<u64, Violation>,
    /// How often each thing was seen in those that passed.
    pub times: Counts,
    /// How many of those saw it.
    pub seeds: Counts,
    /// The longest time to heal in milliseconds, and its seed.
    pub slowest_healing: (u64, u64),
    /// The percentage of its bound that each recovery from overload took, and its seed.
    pub recoveries: BTreeSet<(u64, u64)>,
    /// The sum of their traces. Two builds that give the same have sent the same messages.
    pub trace: u32,
}

impl Sweep {
    /// Runs `seeds`, and takes no new one once `most_failures` have failed.
    pub fn run(
        seeds: impl Iterator<Item = u64> + Send,
        producers: Option<usize>,
        threads: usize,
        most_failures: usize,
    ) -> Self {
        let shared = Mutex::new((seeds, Self::default()));
        let lock = || shared.lock().expect("nothing panics while it holds the lock");
        let next = || {
            let (seeds, sweep) = &mut *lock();
            seeds.next().filter(|_| sweep.failed.len() < most_failures)
        };
        std::thread::scope(|scope| {
            for _ in 0..threads {
                scope.spawn(|| {
                    while let Some(seed) = next() {
                        let result = simulate(seed, producers);
                        lock().1.add(seed, result);
                    }
                });
            }
        });
        std::mem::take(&mut lock().1)
    }

    fn add(&mut self, seed: u64, result: Checked<Report>) {
        match result {
            Ok(Report { producers, counts, healing_ms, recovery_percent, trace, .. }) => {
                self.trace = self.trace.wrapping_add(trace);
                self.recoveries.extend(recovery_percent.map(|percent| (percent, seed)));
                *self.passed.entry(producers).or_default() += 1;
                self.slowest_healing = self.slowest_healing.max((healing_ms, seed));
                for &seen in Seen::ALL {
                    self.times[seen] += counts[seen];
                    self.seeds[seen] += u64::from(counts[seen] > 0);
                }
            }
            Err(violation) => {
                tracing::error!(target: "sweep", "seed {seed}: {violation}");
                self.failed.insert(seed, violation);
            }
        }
    }
}

impl fmt::Display for Sweep {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "| Reached | Seeds | Times |\n| --- | ---: | ---: |")?;
        for &seen in Seen::ALL {
            writeln!(f, "| {} | {} | {} |", seen.words(), self.seeds[seen], self.times[seen])?;
        }
        let (healing_ms, seed) = self.slowest_healing;
        writeln!(f, "\nseeds by their number of producers: {:?}", self.passed)?;
        writeln!(f, "slowest healing: {healing_ms} ms, seed {seed}")?;
        let quantiles = [500, 990, 999].map(|it| self.recoveries.len() * it / 1_000);
        let quantiles = quantiles.map(|at| self.recoveries.iter().nth(at).map_or(0, |it| it.0));
        writeln!(f, "recovery from overload in % of its bound, p50, p99, p99.9: {quantiles:?}")?;
        let slowest = Vec::from_iter(self.recoveries.iter().rev().take(5));
        writeln!(f, "the slowest, with their seeds: {slowest:?}")?;
        writeln!(f, "checksum of all messages: {:08x}", self.trace)?;
        for (seed, violation) in &self.failed {
            writeln!(f, "FAILED seed {seed}: {violation}")?;
        }
        write!(f, "{} passed, {} failed", self.passed.values().sum::<u64>(), self.failed.len())
    }
}
