//! How many units a block gives the computation that goes first.
//!
//! With many `block_units`, effort ends a step long before its units do. How far it gets then depends on its code,
//! and on the extensions that leaders have time for.

use marrowgate_types::{Fuel, MAX_EXTENSIONS, Units};

use crate::engine::scheduler::shares::{Shares, has_time_to_spare, sure};
use crate::world::World;

/// The extensions that an estimate counts on. An idle node with a fast core runs them all.
pub(crate) const USUAL_EXTENSIONS: u64 = MAX_EXTENSIONS as u64 / 2;

/// What so much of a call's fuel counts as.
#[derive(Clone, Copy)]
pub(crate) struct Work {
    pub(crate) fuel: Fuel,
    pub(crate) effort: u64,
}

impl Work {
    /// For code that has not been run: nothing but instructions.
    pub(crate) fn assumed(world: &World) -> Self {
        Self { fuel: Fuel(1), effort: world.rulebook.rates.instruction }
    }

    /// Its units in one block. On a busy chain, only a call that `is_favoured`, by a tip or a reservation, gets `extensions`.
    pub(crate) fn pace(self, world: &World, is_favoured: bool, extensions: u64) -> Units {
        self.among(world.schedule.count().max(1), world, is_favoured, extensions)
    }

    /// The same with no other computation live.
    pub(crate) fn pace_alone(self, world: &World, is_favoured: bool, extensions: u64) -> Units {
        self.among(1, world, is_favoured, extensions)
    }

    /// A call that is not favoured gets no more effort than each of the block's guaranteed steps.
    fn among(self, live: u64, world: &World, is_favoured: bool, extensions: u64) -> Units {
        let (shares, params) = (Shares::of(world), &world.charter.params);
        let effort = match is_favoured {
            true => shares.steps.max(sure(world)) + extensions * shares.extension,
            false if has_time_to_spare(world, live) => shares.steps + extensions * shares.extension,
            false => shares.steps / live.div_ceil(params.step_gap_blocks),
        };
        let fuel = u128::from(effort) * u128::from(self.fuel.0) / u128::from(self.effort.max(1));
        let most = params.block_units.to_fuel();
        u64::try_from(fuel).map_or(most, Fuel).min(most).to_units().max(params.step_units)
    }
}
