//! The effort that a call is expected to take, before it has run.

use std::collections::BTreeMap;

use marrowgate_types::{Hash, Transaction, Units};

use crate::Result;
use crate::runtime::modules::HeldCode;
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

/// The new calls that a block has yet to reach. Those that will wait anyway need no room.
///
/// A block loads a module once, so each of its calls to that module bears an equal share of the loading.
#[derive(Clone, Default)]
pub(crate) struct Coming {
    /// What their first runs can count as, by the power of two of their units.
    efforts: Vec<u64>,
    /// The bytes of each module that one call bears.
    shares: BTreeMap<Hash, u64>,
}

impl Coming {
    pub(crate) fn of(
        world: &mut World,
        held: &HeldCode,
        transactions: &[&Transaction],
    ) -> Result<Self> {
        if !world.rulebook.calls.shields_cheap_calls {
            return Ok(Self::default());
        }
        let mut modules = BTreeMap::<Hash, (u64, Vec<Units>)>::new();
        for call in transactions.iter().filter_map(|it| it.body().action.call()) {
            if !world.would_wait(call.contract)?
                && let Some(row) = world.contracts.get(call.contract.0)?
            {
                let uncalled = || (held.bytes_to_load(&row.code), Vec::new());
                modules.entry(row.code.hash).or_insert_with(uncalled).1.push(call.max_units);
            }
        }
        let efforts = vec![0; 1 + Self::class(world, Units(u64::MAX))];
        let mut coming = Self { efforts, shares: BTreeMap::new() };
        for (code, (bytes, calls)) in modules {
            let share = bytes.div_ceil(calls.len() as u64);
            coming.shares.insert(code, share);
            for units in calls {
                coming.efforts[Self::class(world, units)] += of_first_run(world, share, units);
            }
        }
        Ok(coming)
    }

    fn class(world: &World, max_units: Units) -> usize {
        max_units.min(world.charter.params.first_run_units()).0.max(1).ilog2() as usize
    }

    /// The part of a module's `bytes_to_load` that one call bears.
    pub(crate) fn share(&self, code: Hash, bytes_to_load: u64) -> u64 {
        self.shares.get(&code).map_or(bytes_to_load, |&share| share.min(bytes_to_load))
    }

    /// Takes a call out, and gives what the far cheaper ones behind it can count as. Those are all with
    /// a quarter of its units or less, and none with over half.
    pub(crate) fn reach(&mut self, world: &World, code: Hash, max_units: Units) -> u64 {
        let class = Self::class(world, max_units);
        let (Some(own), Some(&share)) = (self.efforts.get_mut(class), self.shares.get(&code))
        else {
            return 0;
        };
        *own = own.saturating_sub(of_first_run(world, share, max_units));
        self.efforts[..class.saturating_sub(1)].iter().sum()
    }
}
