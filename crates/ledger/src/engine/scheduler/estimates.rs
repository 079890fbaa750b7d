//! The effort that a call is expected to take, before it has run.

use marrowgate_types::Units;

use crate::world::World;

/// A call's refund and receipt, and taking it out of a line. A call that never waited counts the
/// same, so that a line moves as fast as calls run without one.
const CALL: u64 = 8_000;
const CALL_PER_INPUT_BYTE: u64 = 8;

pub(crate) fn of_call(input: &[u8]) -> u64 {
    CALL + CALL_PER_INPUT_BYTE * input.len() as u64
}

/// The most that loading a call's module and the instructions of its first run can count as.
pub(crate) fn of_first_run(world: &World, bytes_to_load: u64, max_units: Units) -> u64 {
    let (rates, params) = (&world.rulebook.rates, &world.charter.params);
    rates.loading * bytes_to_load
        + rates.instruction * max_units.min(params.first_run_units()).to_fuel().0
}
