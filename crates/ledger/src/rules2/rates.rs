//! What work counts as in a block's effort. The `worst` example holds the figures against a clock.

use marrowgate_types::{Params, Units};

use crate::effort::{Effort, Rates};

pub(crate) static RATES: Rates = Rates {
    // Code in which the processor can foresee no instruction.
    instruction: 9,
    // Writes that go into a deep tree one by one.
    host: 3,
    // Memory of which every page is touched.
    start: 2,
    // Only loading depends on it.
    size: 0,
    // A bucket that is read from a file, checked and decoded.
    lookup: 9_000,
    repeated_lookup: 0,
    // Transfers among many accounts. Other transactions are weighed to match.
    handling: 100,
    // A module of the most awkward shape.
    loading: 100,
    // Reading a saved page, and hashing it again.
    page: 10_000,
};

/// A call's refund and receipt, and taking it out of a line. A call that never waited counts the
/// same, so that a line moves as fast as calls run without one.
const CALL: u64 = 8_000;
const CALL_PER_INPUT_BYTE: u64 = 8;

/// What a block may take for each of its `ordinary_units`: 1.2 s by default.
const BLOCK_PER_ORDINARY_UNIT: u64 = 240;
/// But it may take no more than this for each millisecond of its slot.
const BLOCK_PER_MS: u64 = 600_000;

fn usual(params: &Params) -> u64 {
    (BLOCK_PER_ORDINARY_UNIT * params.ordinary_units.0).min(BLOCK_PER_MS * params.block_time_ms)
}

/// This many `block_units` take 45 ms at the worst, and every block may use them whatever its slot.
const UNTIMED_UNITS: Units = Units(10_000);
/// What folding a credit counts as, against a block's usual effort.
const FOLD: u64 = 15_000;
/// Twice what the untimed units can stage, and a little more.
const LEAST_FOLDED: u64 = 4_096;

pub(crate) fn times_steps(params: &Params) -> bool {
    params.block_units > UNTIMED_UNITS
}

pub(crate) fn most_folded(params: &Params) -> u64 {
    LEAST_FOLDED.max(usual(params) / FOLD)
}

/// However short the slot, calls may take as long as the untimed continuations.
pub(crate) fn of_block(params: &Params) -> Effort {
    let untimed = RATES.instruction * params.block_units.min(UNTIMED_UNITS).to_fuel().0;
    Effort::new(&RATES, usual(params).max(untimed))
}

/// A node cannot leave an extension half done, so at the worst one takes a fifth of a slot.
pub(crate) fn of_extension(params: &Params) -> Effort {
    Effort::new(&RATES, usual(params) / 3)
}

pub(crate) fn of_call(input: &[u8]) -> u64 {
    CALL + CALL_PER_INPUT_BYTE * input.len() as u64
}

/// The most that the instructions of a call's first run can count as.
pub(crate) fn of_first_run(params: &Params, max_units: Units) -> u64 {
    RATES.instruction * max_units.min(params.first_run_units()).to_fuel().0
}
