//! Continuations: which computations step in a block, and each step apart from its commit.
//!
//! The spare units go to one computation at a time, so that locks lift early.

use marrowgate_types::{Continuation, Fuel, Hash, Params, Units};

use crate::block::Block;
use crate::execution::{Ending, Execution};
use crate::prepaid::Progress;
use crate::schedule::Live;
use crate::{Entry, Result};

impl Block {
    /// Runs the steps that are due. Each counts as at least a least step, which bounds their number.
    pub(crate) fn run_continuations(&mut self) -> Result<Vec<Continuation>> {
        let Params { block_units, step_units, max_live, .. } = self.world.charter.params;
        let (due, members) = self.world.schedule.due(self.world.height);
        let mut spare = block_units - Units(members * step_units.0);
        let mut continuations = Vec::new();
        for live in (self.rulebook.queue)(&mut self.world)? {
            let units = if live.group == due { spare + step_units } else { spare };
            if units < step_units {
                continue;
            }
            let (computation, step) = (live.call.id, live.progress.steps + 1);
            let before = live.frozen.root();
            let (after, fuel) = self.step(live, units.to_fuel())?;
            let ended = after.is_none();
            spare = if ended { units - fuel.to_units().max(step_units) } else { Units::ZERO };
            continuations.push(Continuation { computation, step, units, before, after });
        }
        self.effort.keep_some_for_calls();
        self.free_places = max_live - self.world.schedule.count();
        Ok(continuations)
    }

    /// Takes a computation's next step. Gives the new frozen hash, unless it ended, and the fuel
    /// that the step took.
    pub(crate) fn step(&mut self, live: Live, offer: Fuel) -> Result<(Option<Hash>, Fuel)> {
        let row = self.world.contract(live.call.contract)?;
        let mut execution = Execution::thaw(&live.frozen, |hash| {
            self.code.module(self.ledger.modules(), row.pinned(hash)?, &mut self.effort)
        })?;
        // This reads and writes nothing but the execution.
        let ending = execution.run(offer, live.call.max_units)?;
        self.ledger.in_step(live.call.id, live.progress.steps + 1);
        let taken = execution.fuel_used() - live.progress.fuel;
        Ok((self.commit_step(live, execution, ending)?, taken))
    }

    fn commit_step(
        &mut self,
        live: Live,
        execution: Execution,
        ending: Option<Ending>,
    ) -> Result<Option<Hash>> {
        let (steps, fuel) = (live.progress.steps + 1, execution.fuel_used());
        let progress = Progress { steps, fuel, ..live.progress };
        let Some(ending) = ending else {
            return self
                .freeze(live.call, live.group, live.stoppers, progress, execution)
                .map(Some);
        };
        self.unlock(&live)?;
        let mut host = execution.host;
        if ending.is_ok() {
            self.stage_credits(&mut host.effects)?;
        }
        self.end(&live.call, Entry::Updated, progress, host, ending).map(|()| None)
    }
}
