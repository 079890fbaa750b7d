//! Views and simulations: calls that run on a state and change nothing.
//!
//! They read what has landed, so a lock does not hold them up. Whoever serves them must cap their
//! units, and the [`Burden`] that units do not measure. The `_within` forms tell `hold` that after
//! each least step, and end with its error.

use marrowgate_types::{
    Action, Address, Amount, Body, Call, Fuel, Nonce, Params, Signature, Timestamp, Transaction,
    Units,
};

use crate::query::forecast::Forecast;
use crate::runtime::effort::FUEL_PER_FAR_LOAD;
use crate::runtime::execution::{Ending, Execution};
use crate::runtime::host::Effects;
use crate::world::World;
use crate::world::prepaid::{least_fuel, plain_fee};
use crate::world::request::Request;
use crate::{Event, Failure, Fault, Result, State};

/// What a call would do if it began in this state.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Simulation {
    /// Its output, or why it fails.
    pub result: std::result::Result<Vec<u8>, Failure>,
    /// Its events, if it succeeds.
    pub events: Vec<Event>,
    /// The units of execution.
    pub units: Units,
    /// The fee for its size and execution.
    pub fee: Amount,
    /// The blocks that it spans when it is alone. It ends in step `blocks - 1`.
    pub blocks: u64,
    /// An estimate of the blocks until it would end, with its tip, at the present load and behind
    /// its contract's lock and line.
    pub blocks_now: u64,
    /// The payments that it makes, or had staged when it failed.
    pub credits: u64,
    /// Their sum.
    pub paid: Amount,
}

/// What a run has so far asked of its node, beside its units.
#[derive(Debug, Clone, Copy)]
pub struct Burden {
    /// The memory for its writes. They are never saved, so all are held until it ends.
    pub bytes: u64,
    /// What its far chunks are worth. Only a run that pays for too little depth has used fewer units.
    pub depth: Units,
}

struct DryRun {
    ending: Ending,
    effects: Effects,
    units: Units,
    blocks: u64,
}

/// Its error is a fault, or the refusal of a burden.
type Outer<T, E> = std::result::Result<T, E>;

fn unbounded(_: Burden) -> Result<()> {
    Ok(())
}

impl State {
    /// Runs a method for its output, which may be far larger than a call's.
    pub fn view(
        &self,
        caller: Address,
        contract: Address,
        method: &str,
        input: &[u8],
        max_units: Units,
    ) -> Result<std::result::Result<Vec<u8>, Failure>> {
        self.view_within(caller, contract, method, input, max_units, unbounded)
    }

    /// [`Self::view`], for as long as `hold` bears it.
    pub fn view_within<E: From<Fault>>(
        &self,
        caller: Address,
        contract: Address,
        method: &str,
        input: &[u8],
        max_units: Units,
        hold: impl FnMut(Burden) -> Outer<(), E>,
    ) -> Outer<std::result::Result<Vec<u8>, Failure>, E> {
        // No block holds a view. By that a contract can refuse to run a long one as a call.
        let request =
            Request { held_at: Timestamp::ZERO, ..self.request(caller, contract, method, input) };
        let run =
            self.dry_run(self.current_world()?, &request, (max_units, Amount::ZERO), true, hold)?;
        Ok(run.ending.map(|()| run.effects.output))
    }

    /// Runs a call as if it began now, whether or not its sender can pay.
    pub fn simulate(&self, sender: Address, call: &Call) -> Result<Simulation> {
        self.simulate_within(sender, call, unbounded)
    }

    /// [`Self::simulate`], for as long as `hold` bears it.
    pub fn simulate_within<E: From<Fault>>(
        &self,
        sender: Address,
        call: &Call,
        hold: impl FnMut(Burden) -> Outer<(), E>,
    ) -> Outer<Simulation, E> {
        self.simulate_on(self.current_world()?, sender, Nonce::ZERO, call, hold)
    }

    /// Runs a call that this state's block held, in one piece and under that block's rules, unless
    /// it comes to hold more than `most_bytes`.
    pub fn rerun(
        &self,
        sender: Address,
        nonce: Nonce,
        call: &Call,
        most_bytes: u64,
    ) -> Result<Option<Simulation>> {
        let hold = |Burden { bytes, .. }| if bytes > most_bytes { Err(None) } else { Ok(()) };
        match self.simulate_on::<Option<Fault>>(self.world(), sender, nonce, call, hold) {
            Ok(simulation) => Ok(Some(simulation)),
            Err(fault) => fault.map_or(Ok(None), Err),
        }
    }

    fn request<'a>(
        &self,
        caller: Address,
        contract: Address,
        method: &'a str,
        input: &'a [u8],
    ) -> Request<'a> {
        Request {
            caller,
            nonce: Nonce::ZERO,
            contract,
            method,
            input,
            value: Amount::ZERO,
            held: self.height(),
            held_at: self.time(),
            cancels_when_held: None,
            prices: None,
        }
    }

    fn simulate_on<E: From<Fault>>(
        &self,
        world: World,
        sender: Address,
        nonce: Nonce,
        call: &Call,
        hold: impl FnMut(Burden) -> Outer<(), E>,
    ) -> Outer<Simulation, E> {
        let &Call { contract, ref method, ref input, value, max_units, tip } = call;
        let request = Request { nonce, value, ..self.request(sender, contract, method, input) };
        let DryRun { ending, effects, units, blocks } =
            self.dry_run(world, &request, (max_units, tip), false, hold)?;
        let params = self.params();
        let price = params.unit_price.0.saturating_add(tip.0);
        let size_fee = plain_fee(params.unit_price, self.size_units(sender, call));
        Ok(Simulation {
            events: if ending.is_ok() { effects.events } else { Vec::new() },
            result: ending.map(|()| effects.output),
            units,
            fee: Amount(price.saturating_mul(units.0.into()).saturating_add(size_fee.0)),
            blocks,
            blocks_now: Forecast::of(self)?.new_call(contract, sender, units, tip)?.max(blocks),
            credits: effects.transfers,
            paid: effects.paid,
        })
    }

    /// A call that is too large for any transaction has no size to pay for.
    fn size_units(&self, sender: Address, call: &Call) -> Units {
        let (chain, action) = (self.ledger().chain(), Action::Call(call.clone()));
        let body = Body { chain, sender, nonce: Nonce::ZERO, expires: None, key: None, action };
        Transaction::new(body, Signature::ZERO).map_or(Units::ZERO, |sized| sized.size_units())
    }

    /// Runs the steps that a lone computation would be offered.
    fn dry_run<E: From<Fault>>(
        &self,
        mut world: World,
        request: &Request<'_>,
        (max_units, tip): (Units, Amount),
        is_view: bool,
        mut hold: impl FnMut(Burden) -> Outer<(), E>,
    ) -> Outer<DryRun, E> {
        let mut least_units = Units::ZERO;
        let started = Execution::start(&mut world, request, |code, rulebook| {
            least_units = least_fuel(code, tip, max_units).to_units();
            self.ledger().modules().of(code, rulebook)
        })?;
        let mut execution = match started {
            Ok(execution) => execution,
            Err(cause) => {
                let (ending, effects) = (Err(cause.into()), Effects::default());
                return Ok(DryRun { ending, effects, units: least_units, blocks: 1 });
            }
        };
        execution.host.is_view = is_view;
        execution.host.stores.meter();
        let (params, least) = (self.params(), Params::default().step_units.to_fuel());
        let (mut left, mut slice, mut blocks) = (params.first_run_units().to_fuel(), least, 1);
        loop {
            let before = execution.fuel_used();
            if let Some(ending) = execution.run(left.min(slice), max_units)? {
                let units = execution.fuel_used().to_units().max(least_units);
                return Ok(DryRun { ending, effects: execution.host.effects, units, blocks });
            }
            // Nothing needs these, and millions of them would fill the memory.
            execution.host.effects.credits = Default::default();
            execution.host.lookups.marks.clear();
            let stores = &mut execution.host.stores;
            let depth = Fuel(stores.far_loads.saturating_mul(FUEL_PER_FAR_LOAD)).to_units();
            hold(Burden { bytes: stores.held_bytes()?, depth })?;
            let used = execution.fuel_used() - before;
            if left <= slice {
                (left, blocks) = (params.block_units.to_fuel(), blocks + 1);
            } else {
                left -= used;
            }
            // Only a call's start can be too large for a least step.
            slice = if used.0 == 0 { slice + least } else { least };
        }
    }
}
