//! Continuations: which computations step in a block, and each step apart from its commit.
//!
//! The spare units go to one computation at a time, so that locks lift early. Where they are more
//! than any slot has time for at the worst, a step also ends when the block's effort is spent, and
//! an extension goes on with it.

use marrowgate_types::{Amount, Continuation, Fuel, Hash, Params, Units};

use crate::block::{Block, Unfinished};
use crate::execution::{Ending, Execution};
use crate::prepaid::Progress;
use crate::schedule::Live;
use crate::{Entry, Result};

/// A timed step looks at the effort after this much: 9 ms at the worst.
const SLICE: Units = Units(2_000);

/// A block with this many steps is busy.
const BUSY_STEPS: u64 = 8;

/// What came of running a computation.
pub(crate) struct Stepped {
    /// The new frozen hash, unless it ended.
    after: Option<Hash>,
    taken: Fuel,
    is_cut_short: bool,
}

impl Block {
    /// Runs the steps that are due. Each counts as at least a least step, which bounds their number.
    pub(crate) fn run_continuations(&mut self) -> Result<()> {
        let Params { block_units, step_units, max_live, .. } = self.world.charter.params;
        let is_timed = (self.rulebook.times_steps)(&self.world.charter.params);
        let (due, members) = self.world.schedule.due(self.world.height);
        let mut spare = block_units - Units(members * step_units.0);
        let queue = (self.rulebook.queue)(&mut self.world)?;
        let is_crowded_out = is_timed && self.is_crowded_out(queue.first(), members)?;
        self.effort.offer(if is_crowded_out { 1 } else { 6 }, 8);
        for live in queue {
            let units = if live.group == due { spare + step_units } else { spare };
            if units < step_units {
                continue;
            }
            let (computation, step) = (live.call.id, live.progress.steps + 1);
            let (contract, before) = (live.call.contract, live.frozen.root());
            let Stepped { after, taken, is_cut_short } =
                self.step(live, step, units.to_fuel(), is_timed)?;
            if is_cut_short {
                let (position, fuel) = (self.continuations.len(), units.to_fuel() - taken);
                self.unfinished = Some(Unfinished { contract, position, fuel });
            }
            let passes_on = after.is_none() && (!is_timed || self.effort.is_on_offer());
            spare = if passes_on { units - taken.to_units().max(step_units) } else { Units::ZERO };
            self.continuations.push(Continuation { computation, step, units, before, after });
        }
        self.effort.keep_some_for_calls();
        self.free_places = max_live - self.world.schedule.count();
        Ok(())
    }

    /// Whether `first` in the queue gets only a little of a block's time, because it offers nothing
    /// for it and the block has many `steps`. Calls, and the slower machines, need that time.
    pub(crate) fn is_crowded_out(&mut self, first: Option<&Live>, steps: u64) -> Result<bool> {
        let Some(Live { call, .. }) = first.filter(|_| steps >= BUSY_STEPS) else {
            return Ok(false);
        };
        Ok(call.tip == Amount::ZERO
            && self.world.reservation(call.contract, call.sender)?.is_none())
    }

    /// Goes on with a step that was cut short. It stays one step.
    pub(crate) fn resume_step(&mut self) -> Result<()> {
        let Some(unfinished) = self.unfinished.take() else { return Ok(()) };
        let live = self.world.schedule.live(unfinished.contract)?.clone();
        let step = live.progress.steps;
        let Stepped { after, taken, is_cut_short } =
            self.step(live, step, unfinished.fuel, true)?;
        self.continuations[unfinished.position].after = after;
        self.unfinished =
            is_cut_short.then(|| Unfinished { fuel: unfinished.fuel - taken, ..unfinished });
        Ok(())
    }

    /// Thaws a computation, runs it as step number `step`, and commits what came of it.
    pub(crate) fn step(
        &mut self,
        live: Live,
        step: u64,
        offer: Fuel,
        is_timed: bool,
    ) -> Result<Stepped> {
        let row = self.world.contract(live.call.contract)?;
        let mut execution = Execution::thaw(&live.frozen, |hash| {
            self.code.module(self.ledger.modules(), row.pinned(hash)?, &mut self.effort)
        })?;
        let slice = SLICE.max(self.world.charter.params.step_units).to_fuel();
        // This reads and writes nothing but the execution and the effort.
        let (ending, is_cut_short) = loop {
            let left = offer - (execution.fuel_used() - live.progress.fuel);
            let is_last = !is_timed || left <= slice;
            let ending = execution.run(if is_last { left } else { slice }, live.call.max_units)?;
            if is_timed {
                execution.spend_on_slice(&mut self.effort);
            }
            if ending.is_some() || is_last || !self.effort.is_on_offer() {
                break (ending.clone(), ending.is_none() && !is_last);
            }
        };
        self.ledger.in_step(live.call.id, step);
        let progress = Progress { steps: step, fuel: execution.fuel_used(), ..live.progress };
        let taken = progress.fuel - live.progress.fuel;
        Ok(Stepped {
            after: self.commit_step(live, progress, execution, ending)?,
            taken,
            is_cut_short,
        })
    }

    fn commit_step(
        &mut self,
        live: Live,
        progress: Progress,
        execution: Execution,
        ending: Option<Ending>,
    ) -> Result<Option<Hash>> {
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
