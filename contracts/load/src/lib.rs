//! Load of a chosen size and shape, with results that a client can work out for itself.
//!
//! Anyone may call anything: this contract is for benchmarks and tests.

#![no_std]

use marrowgate_sdk::prelude::*;

const PAGE_BYTES: u32 = 4096;
const WORDS_PER_PAGE: usize = 512;
/// A prime above the number of pages in any heap, so that its multiples visit them all.
const STRIDE: usize = 7_919;

const COUNTER: Value<u64> = Value::new(b'c');
const KEYS: Map<u32, u64> = Map::new(b'k');

#[contract]
mod methods {
    use super::*;

    /// Fills a heap from `seed`, then writes to page after scattered page: `spin` new random words,
    /// and then one that it has read. With no number of `writes` it runs until its fee is spent.
    /// The result depends on every word of the heap.
    #[call(long)]
    fn churn(seed: u64, heap_bytes: u32, spin: u32, writes: Option<u64>) -> u64 {
        let pages = heap_bytes.div_ceil(PAGE_BYTES).max(1) as usize;
        let mut state = seed.wrapping_mul(2) | 1;
        let mut heap = fill(pages, &mut state);
        let heap = heap.as_chunks_mut::<WORDS_PER_PAGE>().0;
        let mut page = 0;
        for _ in 0..writes.unwrap_or(u64::MAX) {
            page = (page + STRIDE) % pages;
            let words = &mut heap[page];
            for _ in 0..spin {
                state = mix(state);
                words[state as usize % WORDS_PER_PAGE] = state;
            }
            let word = &mut words[state as usize % WORDS_PER_PAGE];
            state = mix(state.wrapping_add(*word));
            *word = state;
        }
        let blocks = heap.as_flattened().as_chunks::<16>().0.iter();
        blocks.fold(state, |sum, words| words.iter().fold(mix(sum), |sum, word| sum ^ word))
    }

    /// Gives each of the keys 0 to `count` - 1 a value that depends on `seed`.
    #[call(long)]
    fn write_keys(count: u32, seed: u64) {
        for key in 0..count {
            KEYS.insert(&key, &value_of(key, seed));
        }
    }

    /// How many of the first `limit` keys from `from` on have the value that `seed` gives them.
    #[view]
    fn count_keys(seed: u64, from: u32, limit: u32) -> u32 {
        let entries = KEYS.iter_from(&from).take(limit as usize);
        entries.filter(|&(key, value)| value == value_of(key, seed)).count() as u32
    }

    /// Returns 1 to the first call that runs, 2 to the next, and so on.
    #[call]
    fn count() -> u64 {
        let count = counter() + 1;
        COUNTER.set(&count);
        count
    }

    #[view]
    fn counter() -> u64 {
        COUNTER.get().unwrap_or(0)
    }
}

/// The words of `pages` pages that all differ, and of which none can be compressed.
///
/// Making each word would take 28 least steps for 2 MB. So only the first pages are made that way,
/// and each of the others is copied from its own place among them.
fn fill(pages: usize, state: &mut u64) -> Vec<u64> {
    let made = pages.min(2 + 2 * pages / WORDS_PER_PAGE);
    let mut heap = Vec::with_capacity(pages * WORDS_PER_PAGE);
    heap.resize_with(made * WORDS_PER_PAGE, || {
        *state = mix(*state);
        *state
    });
    for from in (made..pages).map(|page| 2 * page + 1) {
        heap.extend_from_within(from..from + WORDS_PER_PAGE);
    }
    heap
}

/// As few instructions as still give bytes that look random, since they are metered.
fn mix(state: u64) -> u64 {
    state.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29)
}

fn value_of(key: u32, seed: u64) -> u64 {
    mix(seed).wrapping_add(key.into())
}
