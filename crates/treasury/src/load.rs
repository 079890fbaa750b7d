//! The load contract's calls, and their results worked out natively.
//!
//! A computation locks its contract, so each one that should be live needs a deployment of its own.

use marrowgate_types::{Action, Address, Call, FUEL_PER_UNIT, Units};

use crate::calls::call;
use crate::units::SHORT;

/// The largest heap that fits the default memory limit beside the stack.
pub const MAX_HEAP_BYTES: u32 = 2_000_000;

const CODE: &[u8] = include_bytes!("../wasm/load.wasm");
const PAGE_BYTES: u32 = 4096;
const WORDS_PER_PAGE: usize = 512;
const STRIDE: usize = 7_919;

/// Upper bounds on the contract's costs, which a test holds against the module.
const FUEL_PER_SPIN: u64 = 20;
const FUEL_TO_BEGIN_SPINS: u64 = 24;
const FUEL_PER_WRITE: u64 = 48;
const UNITS_PER_PAGE: u64 = 12;
const UNITS_PER_KEY: u64 = 10;
const UNITS_PER_COUNT: Units = Units(40);
/// At the least pace, this lasts for years.
const UNITS_FOR_EVER: Units = Units(1_000_000_000);

/// Deploys a load contract.
pub fn deploy() -> Action {
    Action::Deploy { code: CODE.into(), reads: Vec::new() }
}

/// A call that fills a heap with distinct pages of random bytes, and then rewrites scattered pages.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Churn {
    /// Different seeds below 2^63 give different heaps.
    pub seed: u64,
    /// The size of the heap, which is rounded up to whole pages.
    pub heap_bytes: u32,
    /// The new random words that each write puts into its page.
    pub spin: u32,
    /// How many writes to make, each to another page. With none it runs until its fee is spent.
    pub writes: Option<u64>,
}

impl Churn {
    /// Work that, once its heap is full, rewrites at least `pages_per_step` pages in every least
    /// step for up to `units`, or for ever. Filling and summing the heap come on top.
    pub fn new(seed: u64, heap_bytes: u32, pages_per_step: u32, units: Option<Units>) -> Self {
        let fuel_per_write = SHORT.to_fuel().0 / (u64::from(pages_per_step) + 1);
        let spare_fuel = fuel_per_write.saturating_sub(FUEL_PER_WRITE + FUEL_TO_BEGIN_SPINS);
        let spin = (spare_fuel / FUEL_PER_SPIN) as u32;
        let endless = Self { seed, heap_bytes, spin, writes: None };
        Self { writes: units.map(|units| units.to_fuel().0 / endless.fuel_per_write()), ..endless }
    }

    /// The call. Its output is the [`checksum`](Self::checksum), in eight little-endian bytes.
    pub fn call(&self, contract: Address) -> Call {
        let max_units = self.writes.map_or(UNITS_FOR_EVER, |writes| {
            let writing = writes.saturating_mul(self.fuel_per_write()) / FUEL_PER_UNIT;
            SHORT + Units(writing + self.pages() as u64 * UNITS_PER_PAGE)
        });
        call(contract, "churn", &(self.seed, self.heap_bytes, self.spin, self.writes), max_units)
    }

    /// What the call returns, if it ever does.
    pub fn checksum(&self) -> Option<u64> {
        let (mut heap, mut state) = self.filled();
        let mut page = 0;
        for _ in 0..self.writes? {
            page = (page + STRIDE) % self.pages();
            let place = |state| page * WORDS_PER_PAGE + state as usize % WORDS_PER_PAGE;
            for _ in 0..self.spin {
                state = mix(state);
                heap[place(state)] = state;
            }
            let word = &mut heap[place(state)];
            state = mix(state.wrapping_add(*word));
            *word = state;
        }
        Some(heap.chunks(16).fold(state, |sum, words| words.iter().fold(mix(sum), |a, b| a ^ b)))
    }

    /// The heap and the generator's state before the first write.
    fn filled(&self) -> (Vec<u64>, u64) {
        let made = self.pages().min(2 + 2 * self.pages() / WORDS_PER_PAGE);
        let words = std::iter::successors(Some(self.seed.wrapping_mul(2) | 1), |&it| Some(mix(it)));
        let words: Vec<_> = words.skip(1).take(made * WORDS_PER_PAGE).collect();
        let copies = (made..self.pages()).flat_map(|page| &words[2 * page + 1..][..WORDS_PER_PAGE]);
        (words.iter().chain(copies).copied().collect(), words[words.len() - 1])
    }

    fn pages(&self) -> usize {
        self.heap_bytes.div_ceil(PAGE_BYTES).max(1) as usize
    }

    fn fuel_per_write(&self) -> u64 {
        match self.spin {
            0 => FUEL_PER_WRITE,
            spin => FUEL_PER_WRITE + FUEL_TO_BEGIN_SPINS + u64::from(spin) * FUEL_PER_SPIN,
        }
    }
}

fn mix(state: u64) -> u64 {
    state.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29)
}

/// Writes `count` storage keys in one call. The view `count_keys(seed: u64, from: u32, limit: u32)`
/// returns, as a `u32`, how many keys of a range have the values that `seed` gives.
pub fn write_keys(contract: Address, count: u32, seed: u64) -> Call {
    call(contract, "write_keys", &(count, seed), SHORT + Units(u64::from(count) * UNITS_PER_KEY))
}

/// A short call whose output, a `u64`, is 1 if it is the first to run, 2 if the second, and so on.
/// The view `counter` returns the last.
pub fn count(contract: Address) -> Call {
    call(contract, "count", &(), UNITS_PER_COUNT)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// The state stores equal pages once, so any repeat would make the load lighter than it says.
    #[test]
    fn no_page_of_any_heap_repeats_wherever_the_heap_begins() {
        let heaps = [1, 2].map(|seed| Churn::new(seed, MAX_HEAP_BYTES, 32, None).filled().0);
        for offset in [0, 1, 2, 255, 511] {
            let pages = heaps.iter().flat_map(|heap| heap[offset..].chunks_exact(WORDS_PER_PAGE));
            assert_eq!(pages.clone().collect::<BTreeSet<_>>().len(), pages.count());
        }
    }
}
