//! The functions that a contract imports.
//!
//! Each one checks its limits, charges, and only then has an effect, so one that does not fit the
//! step is simply made again in the next. No result here depends on the step or the block.

use borsh::{BorshDeserialize, BorshSerialize};
use ethnum::U256;
use marrowgate_types::{
    Address, Amount, Fuel, Hash, Height, MAX_METHOD_BYTES, Nonce, Signature, Timestamp, Units,
    encode, sha256,
};
use marrowgate_vm::{Guest, GuestError, Import, Interrupt, Module};

use crate::failure::BadCall;
use crate::rules::Rulebook;
use crate::rules::costs::{Price, Prices};
use crate::runtime::answer::Answer;
use crate::runtime::events::MoreEvents;
use crate::runtime::footprint::Footprint;
use crate::runtime::lookups::{Lookups, Mark};
use crate::runtime::nest::{Exchange, Invocation, Staged};
use crate::runtime::stores::{OWN_STORE, Stores};
use crate::runtime::tokens::{Pinned, Purse};
use crate::world::cancels;
use crate::world::facts::Facts;
use crate::world::layers::Credits;
use crate::world::storage::Space;
use crate::{Cause, Event, Limit};

/// A longer message of `fail` is cut to this.
const MAX_MESSAGE_BYTES: u32 = 1024;
/// What each event counts beside its name and data, so that empty ones are bounded too.
const EVENT_OVERHEAD_BYTES: usize = 16;
/// A simulation keeps this many of what `debug` prints.
const MAX_PRINTS: usize = 200;
/// The SDK can name stores up to 256.
const FIRST_OPENED_STORE: u32 = 257;
/// The result -1.
pub(super) const ABSENT: u32 = u32::MAX;

/// What is pinned when a call starts. Its encoding is what `context` writes.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Context {
    pub(crate) caller: Address,
    pub(crate) contract: Address,
    pub(crate) deployer: Address,
    pub(crate) value: Amount,
    /// The attached value included.
    pub(crate) balance: Amount,
    pub(crate) height: Height,
    pub(crate) time: Timestamp,
    pub(crate) held_at: Timestamp,
}

/// Where a call comes from. Its encoding is what `origin` writes.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Origin {
    pub(crate) nonce: Nonce,
    pub(crate) held: Height,
    pub(crate) cancels: u64,
    pub(crate) cancels_when_held: u64,
}

/// What else is pinned when a call starts, from rules 2 on.
pub(crate) struct Outlook {
    pub(crate) origin: Origin,
    /// The most units that its module allows it.
    pub(crate) cap: Option<Units>,
    pub(crate) facts: Facts,
}

/// What a call has done so far, beside its writes to storage.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Effects {
    pub(crate) output: Vec<u8>,
    pub(crate) events: Vec<Event>,
    event_bytes: u32,
    /// The credits that are not in `layer` yet.
    pub(crate) credits: Credits,
    pub(crate) layer: Option<u64>,
    pub(crate) transfers: u64,
    pub(crate) paid: Amount,
    /// A frozen state keeps them with its pinned tokens.
    #[borsh(skip)]
    pub(crate) purses: Vec<Purse>,
}

impl Effects {
    /// Its unstaged credits and its layer in coins, and then in each token.
    pub(crate) fn payouts(
        &mut self,
    ) -> impl Iterator<Item = (Option<Address>, &mut Credits, &mut Option<u64>)> {
        let purses =
            self.purses.iter_mut().map(|it| (Some(it.token), &mut it.credits, &mut it.layer));
        [(None, &mut self.credits, &mut self.layer)].into_iter().chain(purses)
    }
}

/// Who takes a call's output and events.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    /// A receipt.
    Call,
    /// A client. There is no receipt, so the output may be large.
    View,
    /// The contract that called it.
    Callee,
    /// The same, which drops all but the output.
    CalledView,
}

/// The host's side of one call.
pub(crate) struct Host {
    /// The rules whose prices and limits it pinned.
    pub(crate) rulebook: &'static Rulebook,
    pub(crate) outlook: Option<Outlook>,
    pub(crate) context: Context,
    pub(crate) input: Vec<u8>,
    pub(crate) effects: Effects,
    pub(crate) stores: Stores,
    /// If its module uses tokens, or some are attached.
    pub(crate) tokens: Option<Pinned>,
    pub(crate) more_events: MoreEvents,
    pub(crate) role: Role,
    /// What it may pay, beside what `effects` says that it has paid.
    pub(crate) funds: Amount,
    /// Whether it is in a first run, in which it may call other contracts and check votes.
    pub(crate) may_call: bool,
    /// The units of a first run, which a call that asks too late is told.
    pub(crate) first_run: Units,
    /// What it has paid for other contracts since its effort was last counted. They count their own.
    pub(crate) fuel_of_callees: Fuel,
    /// Whether a board has ever approved a key for its caller's account, if its module asks that.
    pub(crate) caller_was_rekeyed: bool,
    /// The store in which it has last asked to give way. That counts only in a first run, so it is not frozen.
    pub(crate) gives_way_in: Option<u32>,
    pub(crate) exchange: Option<Exchange>,
    /// What the contracts that it has called have done, once its first run has ended.
    pub(crate) staged: Staged,
    /// What it has printed, if it is a simulation.
    pub(crate) prints: Option<Vec<String>>,
    /// Since the start or the thaw.
    pub(crate) lookups: Lookups,
    /// The block's, while it runs in one that counts bytes.
    pub(crate) footprint: Option<Footprint>,
    /// Past this many far chunks it is *winded*: its next call to the host waits for the next step.
    pub(crate) most_far_loads: u64,
}

/// Lists each import once, for both the loader and the dispatch.
macro_rules! imports {
    ($($name:ident($params:literal) -> $returns:literal,)*) => {
        /// Every function that a contract can import. Earlier rules have only the first of them.
        pub const IMPORTS: [Import; [$($params),*].len()] = [$(Import {
            module: "marrowgate",
            name: stringify!($name),
            params: $params,
            returns: $returns,
        }),*];

        const FUNCTIONS: [fn(&mut Host, &[u32], &mut Guest<'_>) -> Answer<u32>; IMPORTS.len()] =
            [$(|host, args, guest| {
                let args: [u32; $params] = args.try_into().expect("the loader checks the type");
                Host::$name(host, args, guest)
            }),*];
    };
}

imports! {
    input(2) -> true,
    output(2) -> false,
    fail(2) -> false,
    event(4) -> false,
    context(1) -> false,
    storage_get(5) -> true,
    storage_set(4) -> false,
    storage_remove(2) -> false,
    iter_open(5) -> true,
    iter_next(3) -> true,
    iter_close(1) -> false,
    snapshot_keep(3) -> false,
    snapshot_open(2) -> true,
    transfer(2) -> false,
    mul_div(4) -> false,
    hash(3) -> false,
    origin(1) -> false,
    is_contract(1) -> true,
    halt_at(2) -> true,
    snapshot_start(0) -> true,
    snapshot_remove(2) -> false,
    call(8) -> true,
    view(7) -> true,
    sha256(3) -> false,
    ed25519_verify(4) -> true,
    debug(2) -> false,
    vote_check(3) -> true,
    ristretto_sum(3) -> true,
    token_transfer(3) -> false,
    token_mint(2) -> false,
    token_burn(1) -> false,
    token_balance(3) -> false,
    token_supply(2) -> false,
    token_next(3) -> true,
    token_accept(1) -> true,
    landed_at(3) -> true,
    give_way(1) -> false,
    last_loss(1) -> true,
    caller_was_rekeyed(0) -> true,
}

pub(crate) fn imports_any(module: &Module, is_sought: impl Fn(&str) -> bool) -> bool {
    IMPORTS.iter().enumerate().any(|(at, it)| is_sought(it.name) && module.imports(at))
}

pub(crate) fn uses_tokens(module: &Module) -> bool {
    imports_any(module, |name| name.starts_with("token_"))
}

/// Whether a module imports a function that works only in a first run.
pub(crate) fn needs_nest(module: &Module) -> bool {
    imports_any(module, |name| matches!(name, "call" | "view" | "vote_check"))
}

impl marrowgate_vm::Host for Host {
    type Stop = Cause;

    fn call(
        &mut self,
        import: usize,
        args: &[u32],
        guest: &mut Guest<'_>,
    ) -> Result<u32, Interrupt<Cause>> {
        if self.is_winded() {
            return Err(Interrupt::OutOfFuel);
        }
        FUNCTIONS[import](self, args, guest).map_err(|stop| stop.0)
    }
}

pub(super) fn read_amount(guest: &mut Guest<'_>, at: u32) -> Answer<u128> {
    Ok(u128::from_le_bytes(guest.read_array(at)?))
}

impl Host {
    /// That of a call which a block runs, with nothing done yet.
    pub(crate) fn new(
        rulebook: &'static Rulebook,
        (context, outlook, input): (Context, Option<Outlook>, Vec<u8>),
        stores: Stores,
        more_events: MoreEvents,
        first_run: Units,
    ) -> Self {
        Self {
            rulebook,
            outlook,
            funds: context.balance,
            context,
            input,
            effects: Effects::default(),
            stores,
            tokens: None,
            more_events,
            role: Role::Call,
            may_call: false,
            first_run,
            fuel_of_callees: Fuel::ZERO,
            caller_was_rekeyed: false,
            gives_way_in: None,
            exchange: None,
            staged: Staged::default(),
            prints: None,
            lookups: Lookups::default(),
            footprint: None,
            most_far_loads: u64::MAX,
        }
    }

    pub(crate) fn is_winded(&self) -> bool {
        self.stores.far_loads > self.most_far_loads
            || self.footprint.as_ref().is_some_and(Footprint::is_full)
    }

    /// The failure of a call that asks, after its first run, for what works only in that.
    pub(super) fn too_long(&self) -> Cause {
        Cause::CannotCall(BadCall::TooLong { first_run: self.first_run })
    }

    pub(crate) fn prices(&self) -> &'static Prices {
        &self.rulebook.prices
    }

    /// How many numbers lie unused between those of the named stores and the opened ones.
    fn unused_numbers(&self) -> u32 {
        let is_apart = self.rulebook.calls.numbers_snapshots_apart;
        if is_apart { FIRST_OPENED_STORE - self.stores.first_count() } else { 0 }
    }

    /// The store that the contract means by a number.
    fn store(&self, number: u32) -> Answer<u32> {
        let first_count = self.stores.first_count();
        if number < first_count {
            return Ok(number);
        }
        let opened = number.checked_sub(self.unused_numbers()).filter(|&it| it >= first_count);
        Ok(opened.ok_or(Cause::BadHandle)?)
    }

    /// Checks, charges for and reads bytes that the contract passes.
    fn take(
        &self,
        guest: &mut Guest<'_>,
        at: u32,
        len: u32,
        limit: Limit,
        price: Price,
    ) -> Answer<Vec<u8>> {
        self.rulebook.limits.check(limit, len as usize)?;
        guest.charge(price.of_bytes(len as usize))?;
        Ok(guest.read_vec(at, len)?)
    }

    /// Charges for the call, and takes the key that it is about.
    fn take_key(
        &mut self,
        guest: &mut Guest<'_>,
        at: u32,
        len: u32,
        price: Price,
    ) -> Answer<Vec<u8>> {
        guest.charge(price.base)?;
        self.lookups.count += 1;
        self.take(guest, at, len, Limit::KeyBytes, price)
    }

    fn mark(&mut self, store: u32, space: Space, key: &[u8]) -> Mark {
        if self.stores.visits.is_some() {
            return Mark::default();
        }
        self.lookups.mark(self.context.contract, store, space as u8, key)
    }

    /// Counts the bytes of a write that has been paid for.
    fn count_write(&mut self, space: Space, key: &[u8], value_bytes: usize) -> Answer<()> {
        if let Some(footprint) = &mut self.footprint {
            footprint.count(self.context.contract, self.stores.path_to(space, key)?, value_bytes);
        }
        Ok(())
    }

    /// The same for what goes into the receipt.
    pub(crate) fn count_record(&mut self, bytes: usize) {
        self.footprint.iter_mut().for_each(|footprint| footprint.count_record(bytes));
    }

    fn input(&mut self, [out, cap]: [u32; 2], guest: &mut Guest<'_>) -> Answer<u32> {
        guest.charge(self.prices().copy.base)?;
        if self.input.len() <= cap as usize {
            guest.charge(self.prices().copy.of_bytes(self.input.len()))?;
            guest.write(out, &self.input)?;
        }
        Ok(self.input.len() as u32)
    }

    fn output(&mut self, [at, len]: [u32; 2], guest: &mut Guest<'_>) -> Answer<u32> {
        let (limit, price) = match self.role {
            Role::Call => (Limit::OutputBytes, self.prices().record),
            Role::View => (Limit::ViewOutputBytes, self.prices().copy),
            Role::Callee | Role::CalledView => (Limit::OutputBytes, self.prices().copy),
        };
        guest.charge(price.base)?;
        self.effects.output = self.take(guest, at, len, limit, price)?;
        Ok(0)
    }

    fn fail(&mut self, [at, len]: [u32; 2], guest: &mut Guest<'_>) -> Answer<u32> {
        let len = len.min(MAX_MESSAGE_BYTES);
        guest.charge(self.prices().record.of(len as usize))?;
        self.count_record(len as usize);
        // The cut may fall inside a character, so the message is what is valid from its start.
        let bytes = guest.read_vec(at, len)?;
        let message = bytes.utf8_chunks().next().map_or("", |chunk| chunk.valid());
        Err(Cause::Message(message.to_owned()).into())
    }

    fn event(&mut self, args: [u32; 4], guest: &mut Guest<'_>) -> Answer<u32> {
        let [name, name_len, data, data_len] = args;
        guest.charge(self.prices().record.of(EVENT_OVERHEAD_BYTES))?;
        let name = self.take(guest, name, name_len, Limit::EventNameBytes, self.prices().record)?;
        let data = self.take(guest, data, data_len, Limit::EventBytes, self.prices().record)?;
        if !self.rulebook.logs_more_events {
            let all = self.effects.event_bytes as usize + name.len() + data.len();
            self.rulebook.limits.check(Limit::AllEventBytes, all + EVENT_OVERHEAD_BYTES)?;
        }
        let name = String::from_utf8(name).map_err(|_| Cause::NotUtf8)?;
        self.count_record(name.len() + data.len());
        self.record(Event { name, data, callee: None });
        Ok(0)
    }

    /// Adds an event to the receipt, or to the log once that is full. A callee's go to its caller.
    pub(crate) fn record(&mut self, event: Event) {
        let bytes = event.name.len() + event.data.len() + EVENT_OVERHEAD_BYTES;
        self.effects.event_bytes = self.effects.event_bytes.saturating_add(bytes as u32);
        let fits =
            self.rulebook.limits.check(Limit::AllEventBytes, self.effects.event_bytes as usize);
        if fits.is_ok() || self.role == Role::Callee {
            self.effects.events.push(event);
        } else {
            self.more_events.push(event);
        }
    }

    fn context(&mut self, [out]: [u32; 1], guest: &mut Guest<'_>) -> Answer<u32> {
        let bytes = encode(&self.context);
        guest.charge(self.prices().copy.of(bytes.len()))?;
        guest.write(out, &bytes)?;
        Ok(0)
    }

    fn outlook(&self) -> &Outlook {
        self.outlook.as_ref().expect("no module of rules 1 imports a function that needs it")
    }

    fn origin(&mut self, [out]: [u32; 1], guest: &mut Guest<'_>) -> Answer<u32> {
        let bytes = encode(&self.outlook().origin);
        guest.charge(self.prices().copy.of(bytes.len()))?;
        guest.write(out, &bytes)?;
        Ok(0)
    }

    fn is_contract(&mut self, [address]: [u32; 1], guest: &mut Guest<'_>) -> Answer<u32> {
        guest.charge(self.prices().read.base)?;
        self.lookups.count_account();
        Ok(self.outlook().facts.is_contract(Address(guest.read_array(address)?))?.into())
    }

    fn caller_was_rekeyed(&mut self, []: [u32; 0], guest: &mut Guest<'_>) -> Answer<u32> {
        guest.charge(self.prices().read.base)?;
        self.lookups.count_account();
        Ok(self.caller_was_rekeyed.into())
    }

    fn halt_at(&mut self, [time, out]: [u32; 2], guest: &mut Guest<'_>) -> Answer<u32> {
        guest.charge(self.prices().read.base)?;
        let time = Timestamp(u64::from_le_bytes(guest.read_array(time)?));
        let Some(halt) = self.outlook().facts.halt_at(time)? else { return Ok(ABSENT) };
        guest.write(out, &encode(&halt))?;
        Ok(0)
    }

    fn landed_at(&mut self, [sender, nonce, out]: [u32; 3], guest: &mut Guest<'_>) -> Answer<u32> {
        guest.charge(self.prices().read.base)?;
        self.lookups.count_account();
        let sender = Address(guest.read_array(sender)?);
        let nonce = Nonce(u64::from_le_bytes(guest.read_array(nonce)?));
        let Some(landed) = self.outlook().facts.landing((sender, nonce))? else {
            return Ok(ABSENT);
        };
        guest.write(out, &landed)?;
        Ok(0)
    }

    fn give_way(&mut self, [store]: [u32; 1], guest: &mut Guest<'_>) -> Answer<u32> {
        guest.charge(self.prices().read.base)?;
        self.gives_way_in = Some(self.store(store)?);
        Ok(0)
    }

    fn last_loss(&mut self, [out]: [u32; 1], guest: &mut Guest<'_>) -> Answer<u32> {
        guest.charge(self.prices().read.base)?;
        let Some(loss) = self.outlook().facts.last_loss()? else { return Ok(ABSENT) };
        guest.write(out, &loss)?;
        Ok(0)
    }

    fn storage_get(&mut self, args: [u32; 5], guest: &mut Guest<'_>) -> Answer<u32> {
        let [store, key, key_len, out, cap] = args;
        let store = self.store(store)?;
        let key = self.take_key(guest, key, key_len, self.prices().read)?;
        // In a step, a key that lies beside the last one takes no more than its fuel counts for.
        if !self.stores.is_thawed || self.stores.seek(store, &key)? {
            self.mark(store, Space::Data, &key);
        }
        let depth = self.stores.excess_depth(store, Space::Data, &key)?;
        guest.charge(self.prices().read_per_branch.times(depth))?;
        let cancel = match (cancels::count_in(&key), &self.outlook) {
            (Some(count), Some(outlook)) if store == OWN_STORE => {
                outlook.facts.cancel(self.context.contract, count)?
            }
            _ => None,
        };
        let Some(value) = cancel.as_deref().or(self.stores.get(store, &key)?) else {
            return Ok(ABSENT);
        };
        guest.charge(self.rulebook.prices.read.of_bytes(value.len()))?;
        if value.len() <= cap as usize {
            guest.write(out, value)?;
        }
        Ok(value.len() as u32)
    }

    fn storage_set(&mut self, args: [u32; 4], guest: &mut Guest<'_>) -> Answer<u32> {
        let [key, key_len, value, value_len] = args;
        let key = self.take_key(guest, key, key_len, self.prices().write)?;
        self.mark(OWN_STORE, Space::Data, &key);
        let value = self.take(guest, value, value_len, Limit::ValueBytes, self.prices().write)?;
        // Charged in full beside a large value, the depth would not fit a least step.
        let depth = self.prices().write_per_branch.times(self.stores.excess_depth(
            OWN_STORE,
            Space::Data,
            &key,
        )?);
        guest.charge(depth.saturating_sub(self.prices().write.of_bytes(value.len())))?;
        self.count_write(Space::Data, &key, value.len())?;
        self.stores.write(&key, Some(value));
        Ok(0)
    }

    fn storage_remove(&mut self, [key, len]: [u32; 2], guest: &mut Guest<'_>) -> Answer<u32> {
        let key = self.take_key(guest, key, len, self.prices().write)?;
        let depth = self.stores.excess_depth(OWN_STORE, Space::Data, &key)?;
        guest.charge(self.prices().write_per_branch.times(depth))?;
        self.count_write(Space::Data, &key, 0)?;
        self.stores.write(&key, None);
        Ok(0)
    }

    fn iter_open(&mut self, args: [u32; 5], guest: &mut Guest<'_>) -> Answer<u32> {
        let [store, prefix, prefix_len, from, from_len] = args;
        let prefix = self.take_key(guest, prefix, prefix_len, self.prices().read)?;
        let from = self.take(guest, from, from_len, Limit::KeyBytes, self.prices().read)?;
        self.stores.open_cursor(self.store(store)?, &prefix, &from, &self.rulebook.limits)
    }

    fn iter_next(&mut self, [handle, out, cap]: [u32; 3], guest: &mut Guest<'_>) -> Answer<u32> {
        self.lookups.count += 1;
        let price =
            if self.stores.is_on_own(handle)? { self.prices().read } else { self.prices().scan };
        guest.charge(price.base)?;
        guest.charge(
            self.prices()
                .read_per_branch
                .times(self.stores.excess_depth_of_next(handle, self.prices())?),
        )?;
        let cursor = self.stores.filled_cursor(handle)?;
        let Some(entry) = cursor.peek() else { return Ok(ABSENT) };
        let len = entry.len();
        guest.charge(price.of_bytes(len))?;
        if len <= cap as usize {
            guest.write(out, entry)?;
            cursor.advance();
        }
        Ok(len as u32)
    }

    fn iter_close(&mut self, [handle]: [u32; 1], guest: &mut Guest<'_>) -> Answer<u32> {
        guest.charge(self.prices().copy.base)?;
        self.stores.close_cursor(handle)?;
        Ok(0)
    }

    fn snapshot_keep(&mut self, [store, key, len]: [u32; 3], guest: &mut Guest<'_>) -> Answer<u32> {
        let key = self.take_key(guest, key, len, self.prices().keep)?;
        let depth = self.stores.excess_depth(OWN_STORE, Space::Snapshots, &key)?;
        guest.charge(self.prices().write_per_branch.times(depth))?;
        self.stores.keep_snapshot(
            self.store(store)?,
            &key,
            self.rulebook.calls.flattens_snapshots,
        )?;
        self.footprint.iter_mut().for_each(Footprint::hold_versions);
        self.count_write(Space::Snapshots, &key, 0)?;
        Ok(0)
    }

    fn snapshot_remove(&mut self, [key, len]: [u32; 2], guest: &mut Guest<'_>) -> Answer<u32> {
        let key = self.take_key(guest, key, len, self.prices().write)?;
        let depth = self.stores.excess_depth(OWN_STORE, Space::Snapshots, &key)?;
        guest.charge(self.prices().write_per_branch.times(depth))?;
        self.count_write(Space::Snapshots, &key, 0)?;
        self.stores.remove_snapshot(&key);
        Ok(0)
    }

    fn snapshot_open(&mut self, [key, len]: [u32; 2], guest: &mut Guest<'_>) -> Answer<u32> {
        let key = self.take_key(guest, key, len, self.prices().read)?;
        let depth = self.stores.excess_depth(OWN_STORE, Space::Snapshots, &key)?;
        guest.charge(self.prices().read_per_branch.times(depth))?;
        let mark = self.mark(OWN_STORE, Space::Snapshots, &key);
        let handle = self.stores.open_snapshot(&key, &self.rulebook.limits)?;
        let handle = handle.inspect(|&handle| self.lookups.note_snapshot(handle, mark));
        Ok(handle.map_or(ABSENT, |it| it + self.unused_numbers()))
    }

    fn snapshot_start(&mut self, []: [u32; 0], guest: &mut Guest<'_>) -> Answer<u32> {
        guest.charge(self.prices().read.base)?;
        Ok(self.stores.open_start(&self.rulebook.limits)? + self.unused_numbers())
    }

    fn transfer(&mut self, [to, amount]: [u32; 2], guest: &mut Guest<'_>) -> Answer<u32> {
        guest.charge(self.prices().transfer.base)?;
        self.lookups.count_account();
        let (to, amount) = (Address(guest.read_array(to)?), Amount(read_amount(guest, amount)?));
        self.check_funds(amount)?;
        if amount > Amount::ZERO {
            self.pay(to, amount);
        }
        Ok(0)
    }

    fn check_funds(&self, amount: Amount) -> Answer<()> {
        // A thawed call of rules 6 may have paid more than it began with.
        let available = self.funds.saturating_sub(self.effects.paid);
        if amount > available { Err(Cause::Overdraft { amount, available }.into()) } else { Ok(()) }
    }

    /// Its funds must cover the amount.
    pub(crate) fn pay(&mut self, to: Address, amount: Amount) {
        self.effects.credits.add(to, amount);
        self.effects.paid += amount;
        self.effects.transfers += 1;
    }

    fn call(&mut self, args: [u32; 8], guest: &mut Guest<'_>) -> Answer<u32> {
        let [to, method, method_len, input, input_len, value, out, cap] = args;
        let value = Amount(read_amount(guest, value)?);
        if value > Amount::ZERO {
            guest.charge(self.prices().transfer.base)?;
        }
        self.invoke([to, method, method_len, input, input_len, out, cap], Some(value), guest)
    }

    fn view(&mut self, args: [u32; 7], guest: &mut Guest<'_>) -> Answer<u32> {
        self.invoke(args, None, guest)
    }

    /// The first time, it asks and pauses as if it did not fit the step. The second time, it pays.
    fn invoke(
        &mut self,
        args: [u32; 7],
        value: Option<Amount>,
        guest: &mut Guest<'_>,
    ) -> Answer<u32> {
        let ([to, method, method_len, input, input_len, out, cap], price) =
            (args, self.prices().call);
        self.rulebook.limits.check(Limit::CallInputBytes, input_len as usize)?;
        guest.charge(price.of(input_len as usize))?;
        if let Some(Exchange::Answered { output, fuel }) = &self.exchange {
            guest.charge(*fuel + price.of_bytes(output.len()))?;
        }
        if let Some(Exchange::Answered { output, fuel }) = self.exchange.take() {
            if output.len() <= cap as usize {
                guest.write(out, &output)?;
            }
            self.fuel_of_callees += fuel;
            return Ok(output.len() as u32);
        }
        if !self.may_call {
            return Err(self.too_long().into());
        }
        if method_len as usize > MAX_METHOD_BYTES {
            return Err(Cause::NoSuchMethod.into());
        }
        let method = String::from_utf8(guest.read_vec(method, method_len)?);
        let (method, contract) =
            (method.map_err(|_| Cause::NoSuchMethod)?, Address(guest.read_array(to)?));
        let (input, is_view, value) =
            (guest.read_vec(input, input_len)?, value.is_none(), value.unwrap_or_default());
        self.check_funds(value)?;
        // The callee's account. Its row counts with its module.
        self.lookups.count_account();
        self.exchange =
            Some(Exchange::Asked(Invocation { contract, method, input, value, is_view }));
        Err(GuestError::OutOfFuel.into())
    }

    fn sha256(&mut self, [at, len, out]: [u32; 3], guest: &mut Guest<'_>) -> Answer<u32> {
        guest.charge(self.prices().sha256.base)?;
        let bytes = self.take(guest, at, len, Limit::HashBytes, self.prices().sha256)?;
        guest.write(out, &sha256(&bytes))?;
        Ok(0)
    }

    fn ed25519_verify(&mut self, args: [u32; 4], guest: &mut Guest<'_>) -> Answer<u32> {
        let [key, signature, message, len] = args;
        guest.charge(self.prices().ed25519.base)?;
        let message = self.take(guest, message, len, Limit::HashBytes, self.prices().ed25519)?;
        let (key, signature) =
            (Address(guest.read_array(key)?), Signature(guest.read_array(signature)?));
        Ok(key.has_signed(&message, &signature).into())
    }

    /// It costs the same whether or not anybody listens, so that a simulation gives the true fee.
    fn debug(&mut self, [at, len]: [u32; 2], guest: &mut Guest<'_>) -> Answer<u32> {
        let len = len.min(MAX_MESSAGE_BYTES);
        guest.charge(self.prices().copy.of(len as usize))?;
        let bytes = guest.read_vec(at, len)?;
        if let Some(prints) = self.prints.as_mut().filter(|it| it.len() < MAX_PRINTS) {
            prints.push(String::from_utf8_lossy(&bytes).into());
        }
        Ok(0)
    }

    fn mul_div(&mut self, [a, b, c, out]: [u32; 4], guest: &mut Guest<'_>) -> Answer<u32> {
        guest.charge(self.prices().mul_div.base)?;
        let product = U256::new(read_amount(guest, a)?) * U256::new(read_amount(guest, b)?);
        let quotient = product.checked_div(U256::new(read_amount(guest, c)?));
        let quotient = quotient.and_then(|quotient| u128::try_from(quotient).ok());
        guest.write(out, &quotient.ok_or(Cause::Arithmetic)?.to_le_bytes())?;
        Ok(0)
    }

    fn hash(&mut self, [at, len, out]: [u32; 3], guest: &mut Guest<'_>) -> Answer<u32> {
        guest.charge(self.prices().hash.base)?;
        let bytes = self.take(guest, at, len, Limit::HashBytes, self.prices().hash)?;
        guest.write(out, &Hash::of(&bytes).0)?;
        Ok(0)
    }
}
