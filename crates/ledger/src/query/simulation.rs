//! Views and simulations: calls that run on a state and change nothing.
//!
//! They read what has landed, so a lock does not hold them up. Whoever serves them must cap their
//! units, and the [`Burden`] that units do not measure. The `_within` forms tell `hold` that after
//! each least step, and end with its error.

use marrowgate_types::{
    Action, Address, Amount, Body, Call, Conditions, Fuel, MAX_MEMORY_MIB, Nonce, Params,
    Signature, Timestamp, Transaction, Units,
};

use crate::query::forecast::Forecast;
use crate::query::pace::Work;
use crate::rules::memory::MIB;
use crate::runtime::effort::{Effort, FUEL_PER_FAR_LOAD};
use crate::runtime::execution::{Ending, Execution, pinned_tokens};
use crate::runtime::host::{Effects, Host, Role};
use crate::runtime::modules::HeldCode;
use crate::runtime::nest::{Nest, Nested};
use crate::world::World;
use crate::world::contracts::Code;
use crate::world::prepaid::{least_fuel, plain_fee};
use crate::world::request::Request;
use crate::world::tokens::TokenTable;
use crate::{Cause, Event, Failure, Fault, Result, State};

/// A block counts a key once, and reaches about so many.
const MOST_COUNTED_KEYS: usize = 1 << 15;

/// What a call would do if it began in this state.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Simulation {
    /// Its output, or why it fails.
    pub result: std::result::Result<Vec<u8>, Failure>,
    /// Its events, if it succeeds.
    pub events: Vec<Event>,
    /// How many more there are than a receipt has room for.
    pub more_events: u64,
    /// The first lines that it prints with `debug`.
    pub prints: Vec<String>,
    /// The fuel of each function's own instructions and calls to the host, the dearest first, if
    /// that was asked for.
    pub profile: Vec<(String, Fuel)>,
    /// The units of execution.
    pub units: Units,
    /// The size that its memory reaches.
    pub memory_bytes: u64,
    /// The memory to send it with, unless an ordinary call's is enough. If the simulation was given
    /// none, this is what it used and a quarter more. The units and the fee are for this much.
    pub max_memory_mib: Option<u16>,
    /// The fee for its size and execution.
    pub fee: Amount,
    /// The blocks that it spans when it is alone. It ends in step `blocks - 1`, unless leaders run other
    /// extensions than are usual.
    pub blocks: u64,
    /// An estimate of the blocks until it would end, with its tip, at the present load and behind
    /// its contract's lock and line.
    pub blocks_now: u64,
    /// The same if no leader has time for an extension.
    pub blocks_unextended: u64,
    /// The payments that it makes, or had staged when it failed.
    pub credits: u64,
    /// The sum of those in coins.
    pub paid: Amount,
    /// Whether it went on past its first run with coins that its contract had paid to itself, as only rules 6
    /// allow. A frozen call cannot spend those, so it may fail where its rerun in one piece does not.
    pub counts_on_own_payment: bool,
}

/// What a run has so far asked of its node, beside its units.
#[derive(Debug, Clone, Copy)]
pub struct Burden {
    /// Its own memory beyond an ordinary call's, and that for its writes. They are never saved, so all
    /// are held until it ends.
    pub bytes: u64,
    /// What its far chunks are worth. Only a run that pays for too little depth has used fewer units.
    pub depth: Units,
}

struct DryRun {
    ending: Ending,
    effects: Effects,
    units: Units,
    blocks: u64,
    /// What its run counts as, unless it has ended within a call of other contracts.
    work: Option<Work>,
    memory_bytes: u64,
    more_events: u64,
    prints: Vec<String>,
    profile: Vec<(String, Fuel)>,
    counts_on_own_payment: bool,
}

impl DryRun {
    fn unrun(ending: Ending, units: Units) -> Self {
        let (effects, memory_bytes, more_events, prints, profile) = Default::default();
        Self {
            ending,
            effects,
            units,
            blocks: 1,
            work: None,
            memory_bytes,
            more_events,
            prints,
            profile,
            counts_on_own_payment: false,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    View,
    /// A call that asks for no memory has as much as any can, to find out what it needs.
    Simulation,
    /// The same, with its fuel counted by function.
    Profile,
    /// It has just the memory that it had in its block.
    Rerun,
}

impl Purpose {
    /// Whether it says what blocks would make of a call.
    fn is_forecast(self) -> bool {
        matches!(self, Self::Simulation | Self::Profile)
    }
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
        let run = self.dry_run(
            self.current_world()?,
            &request,
            (max_units, Amount::ZERO),
            Purpose::View,
            hold,
        )?;
        Ok(run.ending.map(|()| run.effects.output))
    }

    /// Runs a call as if it began now, whether or not its sender can pay, with the memory that it needs.
    pub fn simulate(&self, sender: Address, call: &Call) -> Result<Simulation> {
        self.simulate_within(sender, &call.clone().into(), unbounded)
    }

    /// [`Self::simulate`] for the call of any action, for as long as `hold` bears it. An upgrade is
    /// run whether or not it is allowed.
    ///
    /// # Panics
    /// If the action makes no call.
    pub fn simulate_within<E: From<Fault>>(
        &self,
        sender: Address,
        action: &Action,
        hold: impl FnMut(Burden) -> Outer<(), E>,
    ) -> Outer<Simulation, E> {
        self.simulate_on(
            self.current_world()?,
            (sender, Nonce::ZERO),
            action,
            Purpose::Simulation,
            hold,
        )
    }

    /// [`Self::simulate_within`], with the call's fuel by function. That takes several times as long.
    pub fn profile_within<E: From<Fault>>(
        &self,
        sender: Address,
        action: &Action,
        hold: impl FnMut(Burden) -> Outer<(), E>,
    ) -> Outer<Simulation, E> {
        self.simulate_on(
            self.current_world()?,
            (sender, Nonce::ZERO),
            action,
            Purpose::Profile,
            hold,
        )
    }

    /// Runs a call that this state's block held, in one piece and under that block's rules, unless
    /// it comes to hold more than `most_bytes`, or the action is no call.
    pub fn rerun(
        &self,
        sender: Address,
        nonce: Nonce,
        action: &Action,
        most_bytes: u64,
    ) -> Result<Option<Simulation>> {
        let Some(call) = action.call() else { return Ok(None) };
        // This state's tokens have what a long call's first run has staged, and what came later in its block.
        let mut world = self.world();
        if let Some(live) = world.schedule.rows.get(call.contract.0)?
            && let Some(pinned) = pinned_tokens(&live.frozen)?
        {
            world.tokens = TokenTable::new(pinned)?;
        }
        let hold = |Burden { bytes, .. }| if bytes > most_bytes { Err(None) } else { Ok(()) };
        match self.simulate_on::<Option<Fault>>(
            world,
            (sender, nonce),
            action,
            Purpose::Rerun,
            hold,
        ) {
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
            tokens: None,
            max_memory_mib: MAX_MEMORY_MIB,
            held: self.height(),
            held_at: self.time(),
            cancels_when_held: None,
            prices: None,
            upgrade: None,
        }
    }

    fn simulate_on<E: From<Fault>>(
        &self,
        world: World,
        (sender, nonce): (Address, Nonce),
        action: &Action,
        purpose: Purpose,
        hold: impl FnMut(Burden) -> Outer<(), E>,
    ) -> Outer<Simulation, E> {
        let &Call { contract, ref method, ref input, value, max_units, tip } =
            action.call().expect("it makes a call");
        let asked = action.max_memory_mib();
        let mut request = Request {
            nonce,
            value,
            tokens: action.tokens(),
            ..self.request(sender, contract, method, input)
        };
        if asked.is_some() || purpose == Purpose::Rerun {
            request.max_memory_mib = asked.unwrap_or(0);
        }
        let upgrade =
            action.code().map(|code| Code::new(self.ledger().store(), code)).transpose()?;
        request.upgrade = upgrade.as_ref();
        let (params, rulebook) = (self.params(), world.rulebook);
        let DryRun {
            mut ending,
            effects,
            units,
            blocks,
            work,
            memory_bytes,
            more_events,
            prints,
            profile,
            counts_on_own_payment,
        } = match action.code().map(|code| self.ledger().check_module(code)) {
            Some(Err(_)) => DryRun::unrun(Err(Cause::BadModule.into()), Units::ZERO),
            Some(Ok(())) if method.is_empty() => DryRun::unrun(Ok(()), Units::ZERO),
            _ => self.dry_run(world, &request, (max_units, tip), purpose, hold)?,
        };
        let needed = (memory_bytes + memory_bytes / 4).div_ceil(MIB).min(MAX_MEMORY_MIB.into());
        let is_large = memory_bytes > params.max_memory_bytes;
        let max_memory_mib = asked.or(is_large.then_some(needed as u16));
        let least = rulebook.least_units(max_memory_mib.unwrap_or(0));
        if least > max_units {
            ending = Err(Cause::OutOfUnits { max_units }.into());
        }
        let units = units.max(least.min(max_units));
        let price = params.unit_price.0.saturating_add(tip.0);
        let size_fee = plain_fee(
            params.unit_price,
            self.size_units(sender, action.clone().with_memory(max_memory_mib)),
        );
        let mut forecast = Forecast::of(self)?;
        forecast.work = work.unwrap_or(forecast.work);
        let blocks = blocks.max(forecast.alone(contract, sender, units, tip)?);
        let blocks_now = forecast.new_call(contract, sender, units, tip)?.max(blocks);
        forecast.extensions = 0;
        let blocks_unextended = forecast.new_call(contract, sender, units, tip)?.max(blocks_now);
        Ok(Simulation {
            events: if ending.is_ok() { effects.events } else { Vec::new() },
            more_events: if ending.is_ok() { more_events } else { 0 },
            prints,
            profile,
            result: ending.map(|()| effects.output),
            units,
            memory_bytes,
            max_memory_mib,
            fee: Amount(price.saturating_mul(units.0.into()).saturating_add(size_fee.0)),
            blocks,
            blocks_now,
            blocks_unextended,
            credits: effects.transfers,
            paid: effects.paid,
            counts_on_own_payment,
        })
    }

    /// A call that is too large for any transaction has no size to pay for.
    fn size_units(&self, sender: Address, action: Action) -> Units {
        let chain = self.ledger().chain();
        // A member's transaction names its key, and any key is as long as this.
        let key = sender.as_member().map(|_| sender);
        let body = Body {
            chain,
            sender,
            nonce: Nonce::ZERO,
            expires: None,
            key,
            conditions: Conditions::NONE,
            action,
        };
        Transaction::new(body, Signature::ZERO).map_or(Units::ZERO, |sized| sized.size_units())
    }

    /// Runs the steps that a lone computation would be offered.
    fn dry_run<E: From<Fault>>(
        &self,
        mut world: World,
        request: &Request<'_>,
        (max_units, tip): (Units, Amount),
        purpose: Purpose,
        hold: impl FnMut(Burden) -> Outer<(), E>,
    ) -> Outer<DryRun, E> {
        let (mut least_units, modules) = (Units::ZERO, self.ledger().modules());
        // A block takes them from the sender first. A simulation runs even if the sender lacks them.
        if let Some(tokens) = request.tokens.filter(|_| purpose.is_forecast()) {
            world.tokens.try_debit(request.caller, tokens)?;
        }
        let started = Execution::start(&mut world, request, |code, rulebook| {
            least_units = least_fuel(code, tip, max_units).to_units();
            modules.of(code, rulebook)
        })?;
        let mut execution = match started {
            Ok(execution) => execution,
            Err(cause) => return Ok(DryRun::unrun(Err(cause.into()), least_units)),
        };
        match purpose {
            Purpose::View => execution.host.role = Role::View,
            _ => execution.host.prints = Some(Vec::new()),
        }
        if purpose == Purpose::Profile {
            execution.start_profile();
        }
        execution.host.stores.meter();
        let (mut left, mut ended) = (self.params().first_run_units().to_fuel(), None);
        if execution.needs_nest() {
            let (code, effort) = (&mut HeldCode::default(), &mut Effort::new(&world, 0));
            let mut nest = Nest::new((&mut world, modules), (code, effort), request, max_units);
            nest.is_tried = true;
            if let Nested::Ended(ending, fuel) = nest.first_run(&mut execution, Fuel::ZERO)? {
                ended = Some((ending, fuel, 1, None));
            }
            left = Fuel::ZERO;
        }
        let available = execution.host.context.balance;
        let counts_on_own_payment = ended.is_none() && execution.host.funds > available;
        let is_as_if_frozen = counts_on_own_payment && purpose.is_forecast();
        if is_as_if_frozen {
            execution.host.funds = available;
        }
        let (mut ending, fuel, blocks, work) = match ended {
            Some(ended) => ended,
            None => run_alone(&world, &mut execution, left, max_units, hold)?,
        };
        let amount = execution.host.effects.paid;
        if is_as_if_frozen && ending.is_ok() && amount > available {
            ending = Err(Cause::Overdraft { amount, available }.into());
        }
        let (memory_bytes, profile) = (execution.memory_bytes(), execution.profile());
        let Host { mut effects, prints, more_events, staged, .. } = execution.host;
        for payments in staged.payments.iter().filter(|it| it.payer == request.contract) {
            effects.paid = Amount(effects.paid.0.saturating_add(payments.total().0));
        }
        let (units, prints, more_events) =
            (fuel.to_units().max(least_units), prints.unwrap_or_default(), more_events.count);
        Ok(DryRun {
            ending,
            effects,
            units,
            blocks,
            work,
            memory_bytes,
            more_events,
            prints,
            profile,
            counts_on_own_payment,
        })
    }
}

/// Runs a call to its end, with `left` of its first run. Gives its fuel, the blocks that its units and pages
/// span, and what the run counts as.
fn run_alone<E: From<Fault>>(
    world: &World,
    execution: &mut Execution,
    mut left: Fuel,
    max_units: Units,
    mut hold: impl FnMut(Burden) -> Outer<(), E>,
) -> Outer<(Ending, Fuel, u64, Option<Work>), E> {
    let (params, least) = (&world.charter.params, Params::default().step_units.to_fuel());
    let (mut slice, mut blocks) = (least, 1);
    let (start, mut effort) = (execution.fuel_used(), Effort::new(world, 0));
    loop {
        let (before, paid) = (execution.fuel_used(), execution.host.effects.transfers);
        if let Some(ending) = execution.run(left.min(slice), max_units)? {
            let work =
                (before > start).then(|| Work { fuel: before - start, effort: effort.spent() });
            return Ok((ending, execution.fuel_used(), blocks, work));
        }
        let payments = execution.host.effects.transfers - paid;
        execution.spend_on_slice(&mut effort, payments);
        effort.forget_keys_beyond(MOST_COUNTED_KEYS);
        // Nothing needs these, and millions of them would fill the memory.
        execution.host.effects.payouts().for_each(|(_, credits, _)| *credits = Default::default());
        execution.host.more_events.forget();
        let large = execution.memory_bytes().saturating_sub(params.max_memory_bytes);
        let stores = &mut execution.host.stores;
        let depth = Fuel(stores.far_loads.saturating_mul(FUEL_PER_FAR_LOAD)).to_units();
        hold(Burden { bytes: large + stores.held_bytes()?, depth })?;
        let used = execution.fuel_used() - before;
        if left <= slice || execution.is_out_of_pages() {
            (left, blocks) = (params.block_units.to_fuel(), blocks + 1);
            // An ordinary call's pages all fit one block, and a view spans none.
            let counts_pages = large > 0 && execution.host.role != Role::View;
            if let Some(rules) = world.rulebook.large_memory.as_ref().filter(|_| counts_pages) {
                execution.put_pages_aside();
                execution.limit_pages(rules.allowance(params, left));
            }
        } else {
            left -= used;
        }
        // Only a call's start can be too large for a least step.
        slice = if used.0 == 0 { slice + least } else { least };
    }
}
