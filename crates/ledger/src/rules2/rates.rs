//! What work counts as in a block's effort. The `worst` example holds the figures against a clock.

use marrowgate_types::{Params, Units};

use crate::effort::Rates;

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
    byte: 0,
    far_load: 0,
};

/// A call's refund and receipt, and taking it out of a line. A call that never waited counts the
/// same, so that a line moves as fast as calls run without one.
const CALL: u64 = 8_000;
const CALL_PER_INPUT_BYTE: u64 = 8;

pub(crate) fn of_call(input: &[u8]) -> u64 {
    CALL + CALL_PER_INPUT_BYTE * input.len() as u64
}

/// The most that loading a call's module and the instructions of its first run can count as.
pub(crate) fn of_first_run(params: &Params, bytes_to_load: u64, max_units: Units) -> u64 {
    RATES.loading * bytes_to_load
        + RATES.instruction * max_units.min(params.first_run_units()).to_fuel().0
}
