//! One call as it runs: started, run a step at a time, frozen into a tree and thawed from it.
//!
//! An execution reads nothing but what it holds, all of it pinned at the start. That is why its
//! result, writes and fuel are the same wherever it is cut.

mod pages;
mod patch;

use marrowgate_state::{Tree, Value};
use marrowgate_types::{Fuel, Hash, Timestamp, Units, encode};
use marrowgate_vm::{Machine, Module, Outcome, PAGE_BYTES, Trap};

use self::pages::{Bounds, SavedPages};
use crate::rules::Rulebook;
use crate::rules::memory::MIB;
use crate::runtime::effort::Effort;
use crate::runtime::events::MoreEvents;
use crate::runtime::host::{
    Context, Effects, Host, Origin, Outlook, Role, imports_any, needs_nest, uses_tokens,
};
use crate::runtime::nest::Exchange;
use crate::runtime::stores::Stores;
use crate::runtime::tokens::Pinned;
use crate::world::World;
use crate::world::contracts::{Code, ContractRow};
use crate::world::facts::Facts;
use crate::world::prepaid::Prepaid;
use crate::world::request::Request;
use crate::world::table::decode;
use crate::world::terms::{Standing, cap};
use crate::{BadUpgrade, Cause, Failure, Fault, Result};

const MAX_STACK_FRAMES: usize = 16;
/// What a frame adds to a receipt beside its name.
const FRAME_BYTES: usize = 13;
/// The part of a failure's stack that the fee for a call's size covers.
const FREE_STACK_BYTES: usize = 320;

// The entries of a frozen state.
const START: &[u8] = b"start";
const MACHINE: &[u8] = b"machine";
const EFFECTS: &[u8] = b"effects";
const STORES: &[u8] = b"stores";
/// Only a call that started under rules 2 or later has one.
const OUTLOOK: &[u8] = b"outlook";
/// Only a call whose events have outgrown its receipt has one.
const MORE_EVENTS: &[u8] = b"more events";
/// Only a call that has pinned the tokens has one.
const TOKENS: &[u8] = b"tokens";
/// Only a call that has pinned that its caller was rekeyed has one, which is empty.
const REKEYED: &[u8] = b"rekeyed";
/// Only an upgrade has one.
const UPGRADE: &[u8] = b"upgrade";

/// How a call ended.
pub(crate) type Ending = std::result::Result<(), Failure>;

/// What freezing a call writes, in pages.
#[derive(Clone, Copy)]
pub(crate) struct FrozenPages {
    memory: u64,
    /// Its stack, tables, input, events and all else, if the rules count those.
    pub(crate) rest: u64,
}

impl FrozenPages {
    pub(crate) fn all(self) -> u64 {
        self.memory + self.rest
    }
}

pub(crate) struct Execution {
    machine: Machine,
    pages: SavedPages,
    pub(crate) code_hash: Hash,
    /// The code that it runs, if that is to replace its contract's.
    pub(crate) upgrade: Option<Code>,
    pub(crate) host: Host,
}

/// The input of a frozen call.
pub(crate) fn frozen_input(frozen: &Tree) -> Result<Vec<u8>> {
    let (_, _, input): (Hash, Context, _) = decode(&entry(frozen, START)?.bytes)?;
    Ok(input)
}

fn entry(frozen: &Tree, key: &[u8]) -> Result<Value> {
    frozen.get(key)?.ok_or(Fault::Corrupt("frozen state"))
}

fn with_memory(mut machine: Machine, max_memory_mib: u16) -> Machine {
    machine.limit_memory(u32::from(max_memory_mib).saturating_mul(MIB as u32));
    machine
}

/// What a frozen call has done so far, without thawing it.
pub(crate) fn frozen_effects(frozen: &Tree) -> Result<Effects> {
    Ok(thaw_effects(frozen)?.0)
}

/// All tokens as they were at a frozen call's start, if it can read them.
pub(crate) fn pinned_tokens(frozen: &Tree) -> Result<Option<Tree>> {
    Ok(thaw_effects(frozen)?.1.map(|it| it.all))
}

fn thaw_effects(frozen: &Tree) -> Result<(Effects, Option<Pinned>)> {
    let (pinned, purses) = frozen.get(TOKENS)?.map(|it| Pinned::thaw(&it)).transpose()?.unzip();
    let mut effects: Effects = decode(&entry(frozen, EFFECTS)?.bytes)?;
    effects.purses = purses.unwrap_or_default();
    Ok((effects, pinned))
}

/// The size of the memory pages that a frozen call has written.
pub(crate) fn frozen_memory_bytes(frozen: &Tree) -> Result<u64> {
    Ok(SavedPages::count(&entry(frozen, MACHINE)?)? * PAGE_BYTES as u64)
}

impl Execution {
    /// Pins what the call may see. Nothing runs yet.
    pub(crate) fn start(
        world: &mut World,
        request: &Request<'_>,
        module_of: impl FnOnce(&Code, &Rulebook) -> Result<Module>,
    ) -> Result<std::result::Result<Self, Cause>> {
        let &Request { caller, nonce, contract, value, held, held_at, .. } = request;
        let Some(row) = world.contracts.get(contract.0)?.cloned() else {
            return Ok(Err(Cause::NoSuchContract { address: contract }));
        };
        let rulebook = Rulebook::of(request.prices.unwrap_or(world.charter.rules))?;
        let (code, upgrade) = (request.upgrade.unwrap_or(&row.code), request.upgrade.cloned());
        let (code_hash, module) = (code.hash, module_of(code, rulebook)?);
        let caller = if upgrade.is_some() { contract } else { caller };
        let method = module.export(request.method);
        let Some(method) = method.filter(|method| method.params() + method.results() == 0) else {
            return Ok(Err(Cause::NoSuchMethod));
        };
        let Some(balance) = world.accounts.balance(contract)?.checked_add(value) else {
            return Ok(Err(Cause::AmountOverflow));
        };
        let pages = SavedPages::new(row.storage.store(), row.standing.is_some());
        let mut trees = vec![row.storage];
        for &named in &row.reads {
            trees.push(world.contract(named)?.storage.clone());
        }
        let (deployer, height, time) = (row.deployer, world.height, world.time);
        let first_run = world.charter.params.first_run_units();
        // A view is held by no block, and locks nothing however long it takes.
        let may_lock = upgrade.is_some() && rulebook.calls.upgrades_lock_callees;
        let never_locks = row.traits.is_callable && !may_lock && held_at != Timestamp::ZERO;
        let outlook = row.standing.map(|Standing { cancels, .. }| {
            let cancels_when_held = request.cancels_when_held.unwrap_or(cancels);
            let origin = Origin { nonce, held, cancels, cancels_when_held };
            let cap = cap(&module, request.method, &world.charter.params)
                .filter(|_| caller != deployer && upgrade.is_none());
            let cap = cap.into_iter().chain(never_locks.then_some(first_run)).min();
            Outlook { origin, cap, facts: world.facts.clone() }
        });
        let context = Context { caller, contract, deployer, value, balance, height, time, held_at };
        let (pinned, more_events) =
            ((context, outlook, request.input.to_vec()), MoreEvents::new(pages.store()));
        let mut host = Host::new(rulebook, pinned, Stores::new(trees), more_events, first_run);
        if request.tokens.is_some() || uses_tokens(&module) {
            host.tokens = Some(Pinned::new(world.tokens.commit()?.clone(), request.tokens));
        }
        if caller.as_member().is_some() && imports_any(&module, |it| it == "caller_was_rekeyed") {
            let ring = world.keyrings.get(caller.0)?;
            host.caller_was_rekeyed = ring.is_some_and(|it| it.is_replaced_since(Timestamp::ZERO));
        }
        let machine = with_memory(Machine::start(&module, method, &[]), request.max_memory_mib);
        Ok(Ok(Self { machine, pages, code_hash, upgrade, host }))
    }

    pub(crate) fn thaw(
        frozen: &Tree,
        call: &Prepaid,
        (row, first_run): (&ContractRow, Units),
        module_of: impl FnOnce(&Code, &Rulebook) -> Result<Module>,
    ) -> Result<Self> {
        let (code_hash, context, input) = decode(&entry(frozen, START)?.bytes)?;
        let rulebook = Rulebook::of(call.prices())?;
        let upgrade = call.needs.is_upgrade.then(|| {
            let saved = entry(frozen, UPGRADE)?;
            Ok::<_, Fault>(Code {
                hash: code_hash,
                bytes: decode(&saved.bytes)?,
                blob: saved.blob(0)?,
            })
        });
        let upgrade = upgrade.transpose()?;
        let module =
            &module_of(upgrade.as_ref().map_or_else(|| row.pinned(code_hash), Ok)?, rulebook)?;
        let outlook = match frozen.get(OUTLOOK)? {
            Some(saved) => {
                let (origin, cap) = decode(&saved.bytes)?;
                Some(Outlook { origin, cap, facts: Facts(saved.tree(0)?) })
            }
            None => None,
        };
        let saved = entry(frozen, MACHINE)?;
        let machine = Machine::thaw(module, &saved.blob(0)?.read()?)
            .map_err(|_| Fault::Corrupt("frozen machine"))?;
        let machine = with_memory(machine, call.needs.max_memory_mib);
        let stores = Stores::thaw(&entry(frozen, STORES)?)?;
        let more_events = match frozen.get(MORE_EVENTS)? {
            Some(saved) => MoreEvents::thaw(&saved)?,
            None => MoreEvents::new(frozen.store()),
        };
        let mut host =
            Host::new(rulebook, (context, outlook, input), stores, more_events, first_run);
        host.caller_was_rekeyed = frozen.get(REKEYED)?.is_some();
        (host.effects, host.tokens) = thaw_effects(frozen)?;
        Ok(Self { machine, pages: SavedPages::thaw(&saved)?, code_hash, upgrade, host })
    }

    /// The frozen state, in a block of these rules. Only the pages that this step wrote are hashed.
    pub(crate) fn freeze(self, rulebook: &Rulebook) -> Result<(Tree, FrozenPages)> {
        let Self { machine, pages, code_hash, upgrade, mut host } = self;
        host.effects.credits.merged();
        let store = pages.store().clone();
        let (image, memory) = (machine.freeze(), machine.dirty_pages().count() as u64);
        let frozen = Value::default().with_blob(&store.blob(&image)?);
        let bounds = if rulebook.large_memory.is_some() { Bounds::FOURTH } else { Bounds::NONE };
        let machine = pages.freeze(machine.dirty_pages(), frozen, bounds)?;
        let mut frozen = store.tree();
        let outlook =
            host.outlook.map(|it| Value::new(encode(&(it.origin, it.cap))).with_tree(&it.facts.0));
        let entries = [
            (EFFECTS, Some(encode(&host.effects).into())),
            (MACHINE, Some(machine)),
            (MORE_EVENTS, host.more_events.freeze()?),
            (OUTLOOK, outlook),
            (REKEYED, host.caller_was_rekeyed.then(Value::default)),
            (START, Some(encode(&(code_hash, &host.context, &host.input)).into())),
            (STORES, Some(host.stores.freeze()?)),
            (TOKENS, host.tokens.map(|it| it.freeze(&mut host.effects.purses))),
            (UPGRADE, upgrade.map(|code| Value::new(encode(&code.bytes)).with_blob(&code.blob))),
        ];
        let values = entries.iter().flat_map(|(_, value)| value);
        let bytes = image.len() + values.map(|it: &Value| it.bytes.len()).sum::<usize>();
        let rest = if rulebook.calls.counts_whole_sizes { (bytes / PAGE_BYTES) as u64 } else { 0 };
        frozen.update(entries)?;
        Ok((frozen, FrozenPages { memory, rest }))
    }

    /// Whether its first run must be that of a [`Nest`](super::nest::Nest).
    pub(crate) fn needs_nest(&self) -> bool {
        needs_nest(self.machine.module())
    }

    pub(crate) fn start_profile(&mut self) {
        self.machine.start_profile();
    }

    pub(crate) fn profile(&self) -> Vec<(String, Fuel)> {
        self.machine.profile()
    }

    /// Ends the step once it has touched this many pages.
    pub(crate) fn limit_pages(&mut self, allowance: u64) {
        self.machine.limit_pages(allowance);
    }

    pub(crate) fn touched_pages(&self) -> u64 {
        self.machine.touched_pages()
    }

    pub(crate) fn is_out_of_pages(&self) -> bool {
        self.machine.is_out_of_pages()
    }

    pub(crate) fn memory_bytes(&self) -> u64 {
        self.machine.memory_bytes()
    }

    /// Begins a step with no page at hand, as a thawed call does. It can never be frozen after this.
    pub(crate) fn put_pages_aside(&mut self) {
        self.pages.aside.extend(self.machine.unload_pages());
    }

    /// Counts the effort of its first run, of whose start `for_size` was for the module's size.
    pub(crate) fn spend(&mut self, effort: &mut Effort, for_size: Fuel) {
        let mut spent = self.machine.last_step();
        spent.host -= std::mem::take(&mut self.host.fuel_of_callees);
        effort.spend_on_run(spent, for_size, &self.host.lookups);
        self.host.lookups.clear();
    }

    /// Counts the effort of the slice of a step that it has just run, in which it made so many `payments`.
    /// Says whether its bytes or its chunks decided that.
    pub(crate) fn spend_on_slice(&mut self, effort: &mut Effort, payments: u64) -> bool {
        let (mut spent, marks) =
            (self.machine.last_step(), std::mem::take(&mut self.host.lookups.marks));
        spent.host -= self.host.prices().transfer.base.times(payments);
        effort.spend_on_slice(spent, payments, &marks)
    }

    pub(crate) fn fuel_used(&self) -> Fuel {
        self.machine.fuel_used()
    }

    /// [`Self::run`], with the bytes that it makes and the far chunks that it reads noted in `effort`.
    pub(crate) fn run_in_block(
        &mut self,
        offer: Fuel,
        max_units: Units,
        effort: &mut Effort,
    ) -> Result<Option<Ending>> {
        self.host.footprint = effort.footprint.take();
        self.host.stores.visits = effort.visits.take().map(|it| (it, self.host.context.contract));
        // A cap promises that its method takes no lock. At these prices such a run has paid for all depth
        // but what it has just made, which is in memory and under 100,000 chunks.
        let is_capped = self.cap().is_some_and(|cap| cap.to_fuel() <= offer);
        // And whether a call may call another must depend on its fuel alone.
        let runs_whole =
            self.host.may_call || is_capped && self.host.prices().charges_scanned_depth;
        self.host.most_far_loads = if runs_whole { u64::MAX } else { effort.most_far_loads(offer) };
        if let Some(footprint) = &mut self.host.footprint {
            footprint.most_bytes =
                effort.most_step_bytes(offer).filter(|_| self.host.stores.is_thawed);
        }
        let ending = self.run(offer, max_units);
        // Only the last output is kept.
        if matches!(ending, Ok(Some(Ok(()))))
            && self.host.role == Role::Call
            && !self.host.effects.output.is_empty()
        {
            self.host.count_record(self.host.effects.output.len());
        }
        effort.footprint = self.host.footprint.take();
        effort.visits = self.host.stores.visits.take().map(|(visits, _)| visits);
        effort.far_loads = std::mem::take(&mut self.host.stores.far_loads);
        ending
    }

    /// The most units that its module allows it.
    pub(crate) fn cap(&self) -> Option<Units> {
        self.host.outlook.as_ref()?.cap
    }

    /// Runs one step of at most `offer`, and says how the call ended if it did.
    pub(crate) fn run(&mut self, offer: Fuel, max_units: Units) -> Result<Option<Ending>> {
        let cap = self.cap().filter(|&cap| cap <= max_units);
        let prepaid = cap.unwrap_or(max_units).to_fuel() - self.fuel_used();
        let outcome = self.machine.run(&mut self.host, &self.pages, offer.min(prepaid));
        self.pages.check()?;
        let cause = match outcome.map_err(Fault::UnderContract)? {
            Outcome::Returned(_)
                if self.host.tokens.as_ref().is_some_and(Pinned::has_unaccepted) =>
            {
                Cause::TokensRefused
            }
            Outcome::Returned(_) => return Ok(Some(Ok(()))),
            Outcome::OutOfFuel
                if offer < prepaid
                    || self.host.exchange.as_ref().is_some_and(Exchange::is_open)
                    || self.host.is_winded()
                    || self.is_out_of_pages() =>
            {
                return Ok(None);
            }
            Outcome::OutOfFuel => match cap {
                None => Cause::OutOfUnits { max_units },
                Some(first_run) if self.upgrade.is_some() => {
                    Cause::CannotUpgrade(BadUpgrade::TooLong { first_run })
                }
                Some(cap) => Cause::OverCap { cap },
            },
            Outcome::Trapped(trap) => Cause::Trap(trap),
            Outcome::Stopped(cause) => cause,
        };
        // An allocator that is refused memory traps or panics, and neither says why.
        let cause = match (self.machine.lacks_memory(), cause) {
            (Some(max_bytes), Cause::Trap(Trap::Unreachable) | Cause::Message(_)) => {
                Cause::OutOfMemory { max_bytes }
            }
            (_, Cause::Trap(Trap::MemoryOutOfBounds))
                if let Some(max_bytes) = self.machine.lacks_stack()
                    && self.host.rulebook.large_memory.is_some() =>
            {
                Cause::OutOfStack { max_bytes }
            }
            (_, cause) => cause,
        };
        Ok(Some(Err(self.failure(cause))))
    }

    /// Every node keeps the stack in a receipt, so it is no larger than the call has paid for.
    fn failure(&self, cause: Cause) -> Failure {
        let record = self.host.prices().record;
        let allowance = Fuel(self.fuel_used().0 / 2) + record.of_bytes(FREE_STACK_BYTES);
        let mut bytes = 0;
        let frames = self.machine.backtrace().take(MAX_STACK_FRAMES);
        let stack = frames.take_while(|frame| {
            bytes += FRAME_BYTES + frame.name.as_deref().map_or(0, str::len);
            record.of_bytes(bytes) <= allowance
        });
        Failure { cause, stack: stack.collect() }
    }
}
