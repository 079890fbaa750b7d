//! The effort that a call is expected to take, before it has run.

use marrowgate_types::{Transaction, Units};

use crate::Result;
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

/// The new calls that a block has yet to reach: what their first runs can count as, by the power of two
/// of their units. Those that will wait anyway need no room.
#[derive(Clone, Default)]
pub(crate) struct Coming(Vec<u64>);

impl Coming {
    pub(crate) fn of(world: &mut World, transactions: &[&Transaction]) -> Result<Self> {
        if !world.rulebook.calls.shields_cheap_calls {
            return Ok(Self::default());
        }
        let mut efforts = vec![0; 1 + Self::class(world, Units(u64::MAX))];
        for call in transactions.iter().filter_map(|it| it.body().action.call()) {
            if !world.would_wait(call.contract)? {
                efforts[Self::class(world, call.max_units)] +=
                    of_first_run(world, 0, call.max_units);
            }
        }
        Ok(Self(efforts))
    }

    fn class(world: &World, max_units: Units) -> usize {
        max_units.min(world.charter.params.first_run_units()).0.max(1).ilog2() as usize
    }

    /// Takes a call out, and gives what the far cheaper ones behind it can count as. Those are all with
    /// a quarter of its units or less, and none with over half.
    pub(crate) fn reach(&mut self, world: &World, max_units: Units) -> u64 {
        let class = Self::class(world, max_units);
        let Some(own) = self.0.get_mut(class) else { return 0 };
        *own = own.saturating_sub(of_first_run(world, 0, max_units));
        self.0[..class.saturating_sub(1)].iter().sum()
    }
}
