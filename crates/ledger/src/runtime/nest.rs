//! A first run in which contracts call each other.
//!
//! The caller pauses at its `call`, the callee runs to its end, and the caller's `call` is then made
//! again, to pay for all that and take the output. The whole tree of calls fits one first run, so none
//! of it is ever frozen, and whether it fits depends on its fuel alone. What the callees do is only
//! *staged* here. It lands with the outermost call, and any failure ends them all. What is staged
//! beneath a view is undone when that view ends. So from rules 6 on, a call that has only viewed others
//! can still be frozen.
//!
//! The check of a secret vote fits no step either. A contract pauses at that too, and its first run is then
//! lengthened by the check's price. Like one that has called another, it fails rather than freezes.

use std::collections::BTreeMap;

use marrowgate_state::Tree;
use marrowgate_types::{Address, Amount, Fuel, Hash, Timestamp, Units};
use marrowgate_vm::StackFrame;

use crate::failure::BadCall;
use crate::receipt::memo_among;
use crate::rules::calls::most_callee_code_bytes;
use crate::runtime::effort::Effort;
use crate::runtime::execution::{Ending, Execution};
use crate::runtime::host::{Host, Role};
use crate::runtime::modules::{HeldCode, Modules};
use crate::runtime::stores::Stores;
use crate::world::World;
use crate::world::lines::order::Held;
use crate::world::request::Request;
use crate::{Cause, Event, Failure, Limit, Result};

/// What a contract asks of another.
pub(crate) struct Invocation {
    pub(crate) contract: Address,
    pub(crate) method: String,
    pub(crate) input: Vec<u8>,
    pub(crate) value: Amount,
    /// Whether all that the callee does is dropped. Any contract can be asked so, even a locked one.
    pub(crate) is_view: bool,
}

/// Where a contract stands with its `call` or its `vote_check`.
pub(crate) enum Exchange {
    Asked(Invocation),
    Answered { output: Vec<u8>, fuel: Fuel },
    WantsRoom(Fuel),
    HasRoom,
}

impl Exchange {
    /// Whether the contract has paused for the nest, and not for lack of fuel.
    pub(crate) fn is_open(&self) -> bool {
        matches!(self, Self::Asked(_) | Self::WantsRoom(_))
    }
}

/// What one contract paid between two of its calls.
#[derive(Debug, Clone)]
pub struct Payments {
    /// The contract.
    pub payer: Address,
    /// What it paid to each account.
    pub credits: Vec<(Address, Amount)>,
    /// The reference that a callee gave them. The outermost contract's is in its receipt.
    pub memo: Option<String>,
}

impl Payments {
    /// Their sum, which the payer's balance has covered.
    pub fn total(&self) -> Amount {
        self.credits.iter().map(|&(_, amount)| amount).sum()
    }

    /// What a contract that had `balance` has after these payments.
    pub(crate) fn balance_after(staged: &[Self], contract: Address, mut balance: Amount) -> Amount {
        for payments in staged {
            if payments.payer == contract {
                balance -= payments.total();
            }
            if let Ok(at) = payments.credits.binary_search_by_key(&contract, |&(to, _)| to) {
                // Only a simulation can attach money that nobody has.
                balance = Amount(balance.0.saturating_add(payments.credits[at].1.0));
            }
        }
        balance
    }
}

/// What a tree of calls has done so far, beside the outermost contract's writes and events.
#[derive(Clone, Default)]
pub(crate) struct Staged {
    /// The storage of each callee.
    pub(crate) storages: BTreeMap<Address, Tree>,
    /// In order, since a contract may pass on what it has just been paid.
    pub(crate) payments: Vec<Payments>,
    /// The latest time that each callee has been told.
    pub(crate) times: BTreeMap<Address, Held>,
}

/// How a first run ended.
pub(crate) enum Nested {
    /// With the fuel of all its contracts.
    Ended(Ending, Fuel),
    /// It has at most viewed others, and goes on as a computation.
    Long,
    /// It must wait for an upgrade of earlier rules. It has left no trace.
    Blocked(Blocker),
}

/// A locked contract that a call needs.
pub(crate) struct Blocker {
    pub(crate) contract: Address,
    /// The contracts on the way to it.
    pub(crate) callers: Vec<Address>,
}

/// Gives the time that a callee is told, from its callers and itself.
type TellTime<'a> = &'a dyn Fn(&mut World, &[Address], Address) -> Result<Held>;

/// The fuel that a contract and its callees may use.
#[derive(Clone, Copy)]
struct Offer {
    fuel: Fuel,
    /// The cap of the caller that allows no more, unless the first run or the prepaid units are the bound.
    cap: Option<Units>,
}

pub(crate) struct Nest<'a> {
    world: &'a mut World,
    modules: &'a Modules,
    code: &'a mut HeldCode,
    effort: &'a mut Effort,
    /// That of the outermost call.
    request: &'a Request<'a>,
    max_units: Units,
    /// A call that is only tried reads what has landed, and waits for no lock.
    pub(crate) is_tried: bool,
    /// A callee is told the present, unless earlier rules first held the outermost call.
    pub(crate) earlier_time: Option<TellTime<'a>>,
    staged: Staged,
    /// The contracts that wait for a callee.
    callers: Vec<Address>,
    /// Whether a contract's `view` is running, so that nothing which is staged now will land.
    is_in_view: bool,
    /// The size of each module that a callee has run.
    code_bytes: BTreeMap<Hash, u64>,
}

impl<'a> Nest<'a> {
    pub(crate) fn new(
        (world, modules): (&'a mut World, &'a Modules),
        (code, effort): (&'a mut HeldCode, &'a mut Effort),
        request: &'a Request<'a>,
        max_units: Units,
    ) -> Self {
        let (is_tried, staged, callers, is_in_view, code_bytes) = Default::default();
        Self {
            world,
            modules,
            code,
            effort,
            request,
            max_units,
            is_tried,
            earlier_time: None,
            staged,
            callers,
            is_in_view,
            code_bytes,
        }
    }

    /// Runs the first run of an execution, of whose start `for_size` is for its module's size.
    pub(crate) fn first_run(mut self, execution: &mut Execution, for_size: Fuel) -> Result<Nested> {
        let fuel = self.world.charter.params.first_run_units().to_fuel();
        let nested = self.run(execution, Offer { fuel, cap: None }, for_size)?;
        execution.host.may_call = false;
        if matches!(nested, Nested::Long) {
            if self.unstage_payments(&mut execution.host).is_none() {
                return Ok(Nested::Ended(Err(Cause::AmountOverflow.into()), execution.fuel_used()));
            }
        } else if !self.staged.payments.is_empty() {
            self.stage_payments(&mut execution.host);
        }
        execution.host.staged = self.staged;
        Ok(nested)
    }

    /// Runs one contract, and all that it calls, within `offer`.
    fn run(
        &mut self,
        execution: &mut Execution,
        mut offer: Offer,
        for_size: Fuel,
    ) -> Result<Nested> {
        execution.host.may_call = true;
        let mut has_called = !self.callers.is_empty();
        // A callee's fuel must fit what its caller has left.
        let mut room =
            if has_called { Fuel::ZERO } else { execution.host.prices().room_for_checks };
        loop {
            let left = offer.fuel.saturating_sub(execution.fuel_used());
            let ending = execution.run_in_block(left, self.max_units, self.effort)?;
            execution.spend(self.effort, for_size);
            let used = execution.fuel_used();
            let invocation = match (ending, execution.host.exchange.take()) {
                (_, Some(Exchange::Asked(invocation))) => invocation,
                (_, Some(Exchange::WantsRoom(fuel))) => {
                    offer.fuel += fuel.min(room);
                    (room, has_called) = (room.saturating_sub(fuel), true);
                    execution.host.exchange = Some(Exchange::HasRoom);
                    continue;
                }
                // It could not pay for its callee.
                (ending, Some(Exchange::Answered { fuel, .. })) => {
                    let ending = ending.unwrap_or_else(|| Err(self.out_of_fuel(offer).into()));
                    return Ok(Nested::Ended(ending, used + fuel));
                }
                (Some(ending), _) => return Ok(Nested::Ended(ending, used)),
                (None, _) if has_called => {
                    return Ok(Nested::Ended(Err(self.out_of_fuel(offer).into()), used));
                }
                (None, _) => return Ok(Nested::Long),
            };
            has_called |= !(invocation.is_view && execution.host.rulebook.calls.views_may_go_long);
            let left = self.left_for_callee(execution, offer);
            self.callers.push(execution.host.context.contract);
            let called = self.invoke(&mut execution.host, &invocation, left)?;
            self.callers.pop();
            match called {
                Nested::Ended(Ok(()), _) => {}
                Nested::Ended(Err(failure), fuel) => {
                    // A call that fails pays for asking too, or a stranger could ask for free.
                    let fuel = (fuel + execution.host.prices().call.of(invocation.input.len()))
                        .min(left.fuel);
                    return Ok(Nested::Ended(
                        Err(within(failure, invocation.contract)),
                        used + fuel,
                    ));
                }
                other => return Ok(other),
            }
        }
    }

    /// What a `caller` that was offered so much can offer to its next callee.
    fn left_for_callee(&self, caller: &Execution, offer: Offer) -> Offer {
        let own = caller.cap().filter(|_| self.world.rulebook.calls.isolates_callees);
        let own = own.filter(|&cap| cap <= self.max_units && cap.to_fuel() < offer.fuel);
        let fuel = own.unwrap_or(self.max_units).to_fuel().min(offer.fuel);
        Offer { fuel: fuel - caller.fuel_used(), cap: own.or(offer.cap) }
    }

    fn out_of_fuel(&self, offer: Offer) -> Cause {
        let (max_units, first_run) = (self.max_units, self.world.charter.params.first_run_units());
        match offer.cap {
            Some(cap) => Cause::OverCap { cap },
            None if max_units <= first_run => Cause::OutOfUnits { max_units },
            None => Cause::CannotCall(BadCall::TooLong { first_run }),
        }
    }

    /// Runs a callee, and leaves its answer with the `caller`.
    fn invoke(
        &mut self,
        caller: &mut Host,
        invocation: &Invocation,
        offer: Offer,
    ) -> Result<Nested> {
        let &Invocation { contract, ref method, ref input, value, is_view } = invocation;
        let is_isolated = self.world.rulebook.calls.isolates_callees;
        let is_view = is_view || self.is_in_view && !is_isolated;
        if let Err(cause) = self.check(caller, contract, is_view)? {
            return Ok(Nested::Ended(Err(cause.into()), Fuel::ZERO));
        }
        let (was_in_view, is_in_view) = (self.is_in_view, self.is_in_view || is_view);
        let may_land = !is_in_view && !self.is_tried;
        if may_land && self.world.lock(contract)?.is_some() {
            return Ok(Nested::Blocked(Blocker { contract, callers: self.callers.clone() }));
        }
        if value > Amount::ZERO {
            caller.pay(contract, value);
        }
        self.stage_payments(caller);
        let (held, held_at) = match may_land {
            _ if !is_isolated => (self.request.held, self.request.held_at),
            true => self.tell_time(contract)?,
            false => (self.world.height, self.world.time),
        };
        let request = Request {
            caller: caller.context.contract,
            contract,
            method,
            input,
            value: Amount::ZERO,
            tokens: None,
            max_memory_mib: 0,
            held,
            held_at: if is_view { Timestamp::ZERO } else { held_at },
            cancels_when_held: None,
            upgrade: None,
            ..*self.request
        };
        let mut for_size = Fuel::ZERO;
        let started = Execution::start(self.world, &request, |code, rulebook| {
            for_size = code.least_fuel();
            self.code.module(self.modules, code, rulebook, self.effort)
        })?;
        let mut callee = match started {
            Ok(callee) => callee,
            Err(cause) => return Ok(Nested::Ended(Err(cause.into()), Fuel::ZERO)),
        };
        let (host, funds) = (&mut callee.host, self.balance(contract)?);
        (host.context.value, host.context.balance, host.funds) = (value, funds, funds);
        host.role = if is_view { Role::CalledView } else { Role::Callee };
        (host.stores, host.prints) = (self.stores(contract)?, caller.prints.take());
        // Nothing that is paid shows in a token before it lands, so a view needs none of that.
        if !is_view {
            host.effects.purses = std::mem::take(&mut caller.effects.purses);
        }

        let payments = self.staged.payments.len();
        let storages = is_view.then(|| self.staged.storages.clone());
        self.is_in_view = is_in_view;
        let ended = self.run(&mut callee, offer, for_size)?;
        self.is_in_view = was_in_view;
        caller.prints = callee.host.prints.take();
        let Nested::Ended(Ok(()), fuel) = ended else { return Ok(ended) };
        let output = std::mem::take(&mut callee.host.effects.output);
        if let Some(storages) = storages {
            self.staged.storages = storages;
            self.staged.payments.truncate(payments);
        } else {
            self.stage(callee.host, caller, payments)?;
        }
        if !is_view || self.world.rulebook.calls.views_refresh_funds {
            caller.funds = self.balance(caller.context.contract)?;
        }
        caller.exchange = Some(Exchange::Answered { output, fuel });
        Ok(ended)
    }

    /// The time that a callee is told. Its caller has only now chosen what to ask, so waiting earns it none.
    fn tell_time(&mut self, callee: Address) -> Result<Held> {
        let time = match self.earlier_time {
            Some(tell) => tell(self.world, &self.callers, callee)?,
            None => (self.world.height, self.world.time),
        };
        let latest = self.staged.times.entry(callee).or_insert(time);
        *latest = time.max(*latest);
        Ok(time)
    }

    fn check(
        &mut self,
        caller: &Host,
        contract: Address,
        is_view: bool,
    ) -> Result<std::result::Result<(), Cause>> {
        let most_bytes = most_callee_code_bytes(&self.world.charter.params);
        let is_bounded = self.world.rulebook.calls.counts_whole_sizes;
        let Some(row) = self.world.contracts.get(contract.0)? else {
            return Ok(Err(Cause::NoSuchContract { address: contract }));
        };
        self.code_bytes.insert(row.code.hash, row.code.bytes);
        Ok(if self.callers.contains(&contract) {
            Err(Cause::CannotCall(BadCall::Reentry { contract }))
        } else if !is_view && !row.traits.is_callable {
            Err(Cause::CannotCall(BadCall::NotCallable { contract }))
        } else if is_bounded && self.code_bytes.values().sum::<u64>() > most_bytes {
            Err(Cause::CannotCall(BadCall::TooMuchCode { most_bytes }))
        } else {
            caller.rulebook.limits.check(Limit::CallDepth, self.callers.len())
        })
    }

    /// A callee's own storage and those that it reads, with what earlier callees have written.
    fn stores(&mut self, contract: Address) -> Result<Stores> {
        let mut trees = Vec::new();
        for address in [contract].into_iter().chain(self.world.contract(contract)?.reads.clone()) {
            let landed = &self.world.contract(address)?.storage;
            trees.push(self.staged.storages.get(&address).unwrap_or(landed).clone());
        }
        Ok(Stores::new(trees))
    }

    /// Stages what a callee has done, and hands its events on to its caller. Its payments are among those
    /// from the `first` on.
    fn stage(&mut self, mut callee: Host, caller: &mut Host, first: usize) -> Result<()> {
        self.stage_payments(&mut callee);
        let (contract, memo) = (callee.context.contract, memo_among(&callee.effects.events));
        for own in self.staged.payments[first..].iter_mut().filter(|it| it.payer == contract) {
            own.memo = memo.map(str::to_owned);
        }
        let purses = callee.effects.purses.iter_mut().filter(|it| it.owner == contract);
        purses.for_each(|it| it.end_call(memo));
        let storage = self.world.contract(contract)?.storage.store().tree();
        callee.stores.land(self.staged.storages.entry(contract).or_insert(storage))?;
        for event in callee.effects.events {
            caller
                .record(Event { callee: event.callee.or_else(|| Some(contract.into())), ..event });
        }
        caller.effects.purses = callee.effects.purses;
        caller.effects.transfers += callee.effects.transfers;
        Ok(())
    }

    fn stage_payments(&mut self, host: &mut Host) {
        let credits = std::mem::take(&mut host.effects.credits).merged().to_vec();
        host.funds -= std::mem::take(&mut host.effects.paid);
        if !credits.is_empty() {
            self.staged.payments.push(Payments {
                payer: host.context.contract,
                credits,
                memo: None,
            });
        }
    }

    /// Gives a long call back its own payments, which were staged for its views to see, since only its
    /// effects are frozen. Under rules 6 it can have paid the same coins many times, and beyond 128 bits.
    fn unstage_payments(&mut self, host: &mut Host) -> Option<()> {
        for payments in self.staged.payments.drain(..) {
            host.funds = host.funds.checked_add(payments.total())?;
            host.effects.paid += payments.total();
            payments
                .credits
                .into_iter()
                .for_each(|(to, amount)| host.effects.credits.add(to, amount));
        }
        debug_assert!(
            host.funds == host.context.balance || self.world.rulebook.calls.views_refresh_funds,
            "a frozen call keeps only the balance of its start"
        );
        Some(())
    }

    /// What a contract has after the staged payments.
    fn balance(&mut self, contract: Address) -> Result<Amount> {
        let attached =
            if contract == self.request.contract { self.request.value } else { Amount::ZERO };
        let balance = self.world.accounts.balance(contract)? + attached;
        Ok(Payments::balance_after(&self.staged.payments, contract, balance))
    }
}

/// Says in a callee's stack whose that is.
fn within(Failure { cause, stack }: Failure, contract: Address) -> Failure {
    let name = Some(format!("contract {contract}").into());
    let whose = StackFrame { function: 0, name, offset: 0 };
    Failure { cause, stack: stack.iter().cloned().chain([whose]).collect() }
}
