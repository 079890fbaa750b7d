//! Continuations: which computations step in a block, and each step apart from its commit.
//!
//! The spare units go to one computation at a time, so that locks lift early. They may be more than
//! any slot has time for at the worst, so a step also ends when its offer of effort is spent. Effort
//! never cuts a least step short.
//!
//! With large memory, each page that a step touches stands for a part of its offer, and the step
//! takes its fuel or its pages, whichever is more. So the offers bound what a block loads and saves,
//! whatever the code does, and no fee depends on it.

use marrowgate_types::{Amount, Continuation, Fuel, Hash, Params, Units};

use crate::engine::block::{Block, Unfinished};
use crate::engine::scheduler::places::Priority;
use crate::engine::scheduler::shares::{CREDITS_AT_ONCE, has_time_to_spare, sure};
use crate::engine::staging::Unstaged;
use crate::runtime::effort::Effort;
use crate::runtime::execution::{Ending, Execution, FrozenPages};
use crate::world::prepaid::Progress;
use crate::world::schedule::Live;
use crate::{Entry, Result};

/// A timed step looks at the effort after this much, which is 9 ms at the worst, or sooner if
/// less is on offer.
const SLICE: Units = Units(2_000);

/// What came of running a computation.
pub(crate) struct Stepped {
    /// The new frozen hash, unless it ended.
    after: Option<Hash>,
    /// The part of its offer that its fuel or its pages took.
    taken: Fuel,
    is_cut_short: bool,
}

/// Why a timed step has stopped running.
enum Pause {
    /// It has ended, or has used its offer.
    Over(Option<Ending>),
    CutShort,
    /// It holds many credits. If effort `may_cut` it here, it ends should they use up the offer.
    ToStage {
        may_cut: bool,
    },
}

impl Block {
    /// Runs the steps that are due. Each counts as at least a least step, which bounds their number.
    /// Effort ends none unless the block `is_timed`.
    pub(crate) fn run_continuations(&mut self, is_timed: bool) -> Result<()> {
        let Params { block_units, step_units, max_live, .. } = self.world.charter.params;
        let (due, members) = self.world.schedule.due(self.world.height);
        let mut spare = block_units - Units(members * step_units.0);
        let queue = (self.procedures.queue)(&mut self.world)?;
        let is_favoured = queue.first().map_or(Ok(false), |first| self.is_favoured(first))?;
        let has_time_to_spare = has_time_to_spare(&self.world, self.world.schedule.count());
        if !is_favoured {
            self.effort.offer(self.effort.left() / members.max(1));
        } else if self.world.rulebook.counts_chunks {
            // In a short slot, loading a large module could take all that ready calls leave to steps.
            self.effort.offer(self.effort.left().max(sure(&self.world)));
        }
        let params = self.world.charter.params.clone();
        let mut pooled_bytes: u64 = queue.iter().map(|it| it.call.pooled_bytes(&params)).sum();
        for live in queue {
            let units = if live.group == due { spare + step_units } else { spare };
            if units < step_units {
                continue;
            }
            let (computation, step) = (live.call.id, live.progress.steps + 1);
            let (contract, before) = (live.call.contract, live.frozen.root());
            let its_bytes = live.call.pooled_bytes(&params);
            let Stepped { after, taken, is_cut_short } =
                self.step(live, step, units.to_fuel(), is_timed)?;
            pooled_bytes -= if after.is_none() { its_bytes } else { 0 };
            if is_cut_short && (is_favoured || has_time_to_spare) {
                let (position, fuel) = (self.continuations.len(), units.to_fuel() - taken);
                self.unfinished = Some(Unfinished { contract, position, fuel, is_favoured });
            }
            let passes_on = after.is_none() && (!is_timed || self.effort.is_on_offer());
            spare = if passes_on { units - taken.to_units().max(step_units) } else { Units::ZERO };
            self.continuations.push(Continuation { computation, step, units, before, after });
        }
        self.free_places = max_live.saturating_sub(self.world.schedule.count());
        let pool = self.world.rulebook.large_memory.as_ref();
        self.free_pool_bytes = pool.map_or(0, |it| it.pool_bytes.saturating_sub(pooled_bytes));
        Ok(())
    }

    /// One that neither tips nor is reserved would have every node's idle time for next to nothing.
    /// So on a busy chain it gets no extension, and no more effort than each guaranteed step might claim.
    fn is_favoured(&mut self, live: &Live) -> Result<bool> {
        Ok(live.call.tip > Amount::ZERO || Priority::of(&mut self.world, live)?.is_reserved())
    }

    /// Goes on with a step that was cut short. It stays one step.
    pub(crate) fn resume_step(&mut self) -> Result<()> {
        let is_idle = self.left_to_fold == 0 && !self.world.lines.has_ready()?;
        let Some(unfinished) = self.unfinished.take_if(|it| it.is_favoured || is_idle) else {
            return Ok(());
        };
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
        mut live: Live,
        step: u64,
        offer: Fuel,
        is_timed: bool,
    ) -> Result<Stepped> {
        let first_run = self.world.charter.params.first_run_units();
        let row = (self.world.contract(live.call.contract)?, first_run);
        let mut execution = Execution::thaw(&live.frozen, &live.call, row, |code, rulebook| {
            self.code.module(self.ledger.modules(), code, rulebook, &mut self.effort)
        })?;
        let (large, charter) =
            (self.world.rulebook.large_memory.as_ref(), self.world.charter.clone());
        let large = large.filter(|_| is_timed);
        execution.limit_pages(large.map_or(u64::MAX, |it| it.allowance(&charter.params, offer)));
        let (ending, is_cut_short) = if is_timed {
            self.run_timed(&mut execution, offer, live.call.max_units)?
        } else {
            (execution.run(offer, live.call.max_units)?, false)
        };
        self.ledger.in_step(live.call.id, step);
        let progress = Progress { steps: step, fuel: execution.fuel_used(), ..live.progress };
        let page_fuel = large.map_or(Fuel::ZERO, |it| it.page_fuel(&charter.params));
        let paid = progress.fuel - live.progress.fuel;
        let taken = paid.max(page_fuel.times(execution.touched_pages()).min(offer));
        if large.is_some() && ending.is_none() {
            live.call.needs.unpaid += taken - paid;
        }
        let (after, pages) = self.commit_step(live, progress, execution, ending)?.unzip();
        if let (Some(_), Some(pages)) = (large, pages) {
            self.freezing.count_step(pages);
        }
        Ok(Stepped { after, taken, is_cut_short })
    }

    /// Runs a step until its offer or the effort is spent, and says whether the effort cut it short.
    fn run_timed(
        &mut self,
        execution: &mut Execution,
        offer: Fuel,
        max_units: Units,
    ) -> Result<(Option<Ending>, bool)> {
        let least = self.world.charter.params.step_units.to_fuel();
        let slice = SLICE.to_fuel().min(self.effort.sure_fuel()).max(least);
        // A call pays for no depth that it has made itself, so a slice could make 100 MB.
        let piece = if self.effort.footprint.is_some() { least } else { slice };
        let (start, mut slice_end) = (execution.fuel_used(), slice);
        let stages_often = self.world.rulebook.counts_chunks;
        let mut run = |execution: &mut Execution, effort: &mut Effort| loop {
            let taken = execution.fuel_used() - start;
            let (left, left_of_slice) = (offer - taken, slice_end - taken);
            let fuel = piece.min(left).min(left_of_slice);
            let paid_before = execution.host.effects.transfers;
            let ending = execution.run_in_block(fuel, max_units, effort)?;
            let is_dear =
                execution.spend_on_slice(effort, execution.host.effects.transfers - paid_before);
            if ending.is_some() || fuel == left || execution.is_out_of_pages() {
                return Ok(Pause::Over(ending));
            }
            if fuel == left_of_slice {
                slice_end = execution.fuel_used() - start + slice;
            }
            let may_cut = fuel == left_of_slice || is_dear;
            // What staging takes depends on the layer, so it must not all be left to the end.
            let mut payouts = execution.host.effects.payouts();
            if stages_often && payouts.any(|it| it.1.len() >= CREDITS_AT_ONCE) {
                return Ok(Pause::ToStage { may_cut });
            }
            if may_cut && !effort.is_on_offer() {
                return Ok(Pause::CutShort);
            }
        };
        let mut unstaged = Unstaged::default();
        loop {
            match unstaged.stage_during(&mut self.world, || run(execution, &mut self.effort))? {
                Pause::Over(ending) => return Ok((ending, false)),
                Pause::CutShort => return Ok((None, true)),
                Pause::ToStage { may_cut } => {
                    unstaged = self.take_credits(&mut execution.host.effects)?;
                    if may_cut && !self.effort.is_on_offer() {
                        return unstaged.stage(&mut self.world).map(|()| (None, true));
                    }
                }
            }
        }
    }

    fn commit_step(
        &mut self,
        live: Live,
        progress: Progress,
        mut execution: Execution,
        ending: Option<Ending>,
    ) -> Result<Option<(Hash, FrozenPages)>> {
        let Some(ending) = ending else {
            return self
                .freeze(live.call, live.group, live.stoppers, progress, execution)
                .map(Some);
        };
        self.unlock(&live)?;
        if ending.is_ok() {
            self.stage_credits(&mut execution.host.effects)?;
        }
        self.end(&live.call, Entry::Updated, progress, execution, ending).map(|()| None)
    }
}
