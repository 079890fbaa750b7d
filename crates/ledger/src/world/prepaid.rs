//! A call whose money the ledger holds, and the arithmetic of its fee.
//!
//! The sender's balance has lost the fee for the call's size, which is gone, and the reserve, which
//! is in no balance until the call ends. So fee + refund = prepaid by construction.

use borsh::{BorshDeserialize, BorshSerialize, io};
use marrowgate_types::{
    Action, Address, Amount, Call, Fuel, Genesis, Hash, Height, Nonce, Params, Rules, Timestamp,
    Tokens, Transaction, TxId, Units,
};

use crate::rules::Rulebook;
use crate::rules::memory::MIB;
use crate::world::contracts::Code;
use crate::world::request::Request;
use crate::world::table::numbered;
use crate::{CallReceipt, Entry, Kind, Receipt, Status};

/// The cost of `units` without a tip. The genesis keeps the price within 64 bits, so it fits.
pub(crate) fn plain_fee(unit_price: Amount, units: Units) -> Amount {
    Amount(unit_price.0.strict_mul(units.0.into()))
}

/// The price of all of `max_units`, unless that overflows.
pub(crate) fn prepayment(unit_price: Amount, call: &Call) -> Option<Amount> {
    unit_price.checked_add(call.tip)?.checked_times(call.max_units)
}

/// A tip may have moved a call up a queue, so it pays for its module's size even if it cannot start.
pub(crate) fn least_fuel(code: &Code, tip: Amount, max_units: Units) -> Fuel {
    if tip > Amount::ZERO { code.least_fuel().min(max_units.to_fuel()) } else { Fuel::ZERO }
}

/// How far a call has run.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Progress {
    pub(crate) started: Option<Height>,
    pub(crate) steps: u64,
    pub(crate) fuel: Fuel,
}

/// What a call pins when a block first holds it, so that no later change reaches it.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Pins {
    pub(crate) unit_price: Amount,
    /// The rules whose prices of fuel it pays.
    pub(crate) prices: Rules,
    /// Its contract's code then. If a move replaces that while the call waits, it runs the new.
    pub(crate) code_hash: Hash,
    /// Its contract's cancelled computations.
    pub(crate) cancels: u64,
    /// Orders the calls that one block held.
    pub(crate) position: u32,
    pub(crate) flags: Flags,
}

/// What is true of a call, in one byte. Earlier rules stored only the first.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Flags(u8);

impl Flags {
    /// Its sender was on its contract's board when it became a computation.
    pub(crate) const BEGAN_ON_BOARD: Self = Self(1);
    /// Its sender's sponsor has prepaid its units.
    pub(crate) const SPONSORED: Self = Self(2);
    /// It has waited for a callee, and has never left its own contract's line for that.
    pub(crate) const KEPT_PLACE: Self = Self(4);
    /// In a row, that the tokens which are attached to it follow.
    const HAS_TOKENS: Self = Self(8);

    fn has(self, flag: Self) -> bool {
        self.0 & flag.0 != 0
    }

    pub(crate) fn with(self, flag: Self, is_set: bool) -> Self {
        Self(if is_set { self.0 | flag.0 } else { self.0 & !flag.0 })
    }
}

/// What rules 4 added to a call. A row stores it if the call has pinned those rules or later ones.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Needs {
    /// 0 stands for an ordinary call's memory.
    pub(crate) max_memory_mib: u16,
    /// The offers that its pages have used up, beyond the fuel that it pays for.
    pub(crate) unpaid: Fuel,
    /// Whether it is an upgrade. While that waits, its input holds the new module too.
    pub(crate) is_upgrade: bool,
    /// How often it has had to wait for a contract that it calls.
    pub(crate) times_blocked: u8,
}

/// The fields of a [`Prepaid`] that rules 1 lacked, as its row stores them.
#[derive(Clone, Copy)]
pub(crate) struct Added(Pins, Needs, Option<Tokens>);

impl BorshSerialize for Added {
    fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
        let Self(pins, needs, tokens) = self;
        Pins { flags: pins.flags.with(Flags::HAS_TOKENS, tokens.is_some()), ..*pins }
            .serialize(out)?;
        (pins.prices >= Rules::FOURTH).then(|| needs.serialize(out)).transpose()?;
        tokens.iter().try_for_each(|tokens| tokens.serialize(out))
    }
}

impl BorshDeserialize for Added {
    fn deserialize_reader<R: io::Read>(input: &mut R) -> io::Result<Self> {
        let pins = Pins::deserialize_reader(input)?;
        let needs = (pins.prices >= Rules::FOURTH).then(|| Needs::deserialize_reader(input));
        let tokens = pins.flags.has(Flags::HAS_TOKENS).then(|| Tokens::deserialize_reader(input));
        Ok(Self(pins, needs.transpose()?.unwrap_or_default(), tokens.transpose()?))
    }
}

/// When a call came: its block, and its position there.
pub(crate) type Arrival = (Height, u32);

/// A call, without its input, whose value and [`prepayment`] have been taken. Together they are its
/// *reserve*.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Prepaid {
    pub(crate) id: TxId,
    pub(crate) sender: Address,
    pub(crate) nonce: Nonce,
    pub(crate) contract: Address,
    pub(crate) method: String,
    pub(crate) value: Amount,
    pub(crate) max_units: Units,
    pub(crate) tip: Amount,
    /// What it paid for when a block first held it.
    entry_units: Units,
    pub(crate) held: Height,
    pub(crate) held_at: Timestamp,
    /// A call that was held under rules 1 has none, and pays the prices of the genesis. The row that
    /// holds the call stores them.
    #[borsh(skip)]
    pub(crate) pins: Option<Pins>,
    #[borsh(skip)]
    pub(crate) needs: Needs,
    /// They are a part of its reserve.
    #[borsh(skip)]
    pub(crate) tokens: Option<Box<Tokens>>,
}

impl Prepaid {
    pub(crate) fn new(
        transaction: &Transaction,
        call: &Call,
        entry_units: Units,
        (held, held_at): (Height, Timestamp),
    ) -> Self {
        Self {
            id: transaction.id(),
            sender: transaction.body().sender,
            nonce: transaction.body().nonce,
            contract: call.contract,
            method: call.method.clone(),
            value: call.value,
            max_units: call.max_units,
            tip: call.tip,
            entry_units,
            held,
            held_at,
            pins: None,
            needs: Needs {
                max_memory_mib: transaction.body().action.max_memory_mib().unwrap_or(0),
                is_upgrade: matches!(transaction.body().action, Action::Upgrade { .. }),
                ..Needs::default()
            },
            tokens: transaction.body().action.tokens().map(Box::new),
        }
    }

    pub(crate) fn added(&self) -> Option<Added> {
        self.pins.map(|pins| Added(pins, self.needs, self.tokens.as_deref().copied()))
    }

    pub(crate) fn with_added(self, added: Option<Added>) -> Self {
        let (pins, needs) = added.map(|Added(pins, needs, _)| (pins, needs)).unzip();
        let tokens = added.and_then(|it| it.2).map(Box::new);
        Self { pins, needs: needs.unwrap_or_default(), tokens, ..self }
    }

    /// What it takes of the pool of memory as a computation.
    pub(crate) fn pooled_bytes(&self, params: &Params) -> u64 {
        (u64::from(self.needs.max_memory_mib) * MIB).saturating_sub(params.max_memory_bytes)
    }

    /// The least that it pays for its memory once it has begun, which it must have prepaid.
    pub(crate) fn least_units(&self) -> Units {
        let rulebook = Rulebook::of(self.prices());
        rulebook.map_or(Units::ZERO, |it| it.least_units(self.needs.max_memory_mib))
    }

    /// The units of execution that it pays for.
    pub(crate) fn used(&self, progress: Progress) -> Units {
        let least = progress.started.map_or(Units::ZERO, |_| self.least_units());
        progress.fuel.to_units().max(least.min(self.max_units))
    }

    /// Who prepaid its units, and gets the unused ones back.
    pub(crate) fn payer(&self) -> Address {
        if self.has(Flags::SPONSORED) { self.sender.sponsor() } else { self.sender }
    }

    pub(crate) fn has(&self, flag: Flags) -> bool {
        self.pins.is_some_and(|pins| pins.flags.has(flag))
    }

    pub(crate) fn set(&mut self, flag: Flags, is_set: bool) {
        self.pins.iter_mut().for_each(|pins| pins.flags = pins.flags.with(flag, is_set));
    }

    /// Whether it has left its contract's line to wait for a callee, so that later calls could pass it.
    pub(crate) fn has_stepped_aside(&self) -> bool {
        self.needs.times_blocked > 0 && !self.has(Flags::KEPT_PLACE)
    }

    pub(crate) fn arrival(&self) -> Arrival {
        (self.held, self.pins.map_or(0, |pins| pins.position))
    }

    /// Its key among the open calls.
    pub(crate) fn key(&self) -> [u8; 40] {
        numbered(self.sender, self.nonce.0)
    }

    pub(crate) fn request<'a>(&'a self, input: &'a [u8]) -> Request<'a> {
        let &Self { sender: caller, nonce, contract, value, held, held_at, pins, .. } = self;
        let cancels_when_held = Some(pins.map_or(0, |pins| pins.cancels));
        let (method, prices) = (&self.method, Some(self.prices()));
        Request {
            caller,
            nonce,
            contract,
            method,
            input,
            value,
            tokens: self.tokens.as_deref().copied(),
            max_memory_mib: self.needs.max_memory_mib,
            held,
            held_at,
            cancels_when_held,
            prices,
            upgrade: None,
        }
    }

    pub(crate) fn prices(&self) -> Rules {
        self.pins.map_or(Rules::FIRST, |pins| pins.prices)
    }

    #[allow(clippy::disallowed_fields, reason = "a call without pins began before any change")]
    pub(crate) fn unit_price(&self, genesis: &Genesis) -> Amount {
        self.pins.map_or(genesis.params.unit_price, |pins| pins.unit_price)
    }

    /// The cost of `units` of execution, which are at most `max_units`.
    pub(crate) fn cost(&self, genesis: &Genesis, units: Units) -> Amount {
        let price = self.unit_price(genesis) + self.tip;
        price.checked_times(units).expect("the reserve did not overflow")
    }

    /// The call with at least these units and this tip, and what that adds to its reserve, unless
    /// its amounts would overflow.
    pub(crate) fn raised(
        &self,
        genesis: &Genesis,
        max_units: Units,
        tip: Amount,
    ) -> Option<(Self, Amount)> {
        let (max_units, tip) = (max_units.max(self.max_units), tip.max(self.tip));
        let price = self.unit_price(genesis).checked_add(tip)?;
        let added = price.checked_times(max_units)? - self.cost(genesis, self.max_units);
        Some((Self { max_units, tip, ..self.clone() }, added))
    }

    pub(crate) fn receipt(
        &self,
        genesis: &Genesis,
        entry: Entry,
        status: Status,
        progress: Progress,
    ) -> Receipt {
        let used = self.used(progress);
        let entry_fee = plain_fee(self.unit_price(genesis), self.entry_units);
        // The fee account gets its entry fee back, and can reserve that money again by a top-up.
        let with_entry = |units| Amount(entry_fee.0.saturating_add(self.cost(genesis, units).0));
        let (fee, prepaid) = (with_entry(used), with_entry(self.max_units));
        let open = matches!(status, Status::Waiting(_) | Status::Running);
        let kind = Kind::Call(Box::new(CallReceipt {
            contract: self.contract,
            method: self.method.clone(),
            held: self.held,
            started: progress.started,
            steps: progress.steps,
            used,
            prepaid,
            refund: if open { Amount::ZERO } else { self.cost(genesis, self.max_units - used) },
            output: Vec::new(),
            events: Vec::new(),
            payees: None,
            callees: Vec::new(),
            more_events: 0,
        }));
        let &Self { id, sender, nonce, .. } = self;
        let (units, sponsored) = (self.entry_units + used, self.has(Flags::SPONSORED));
        Receipt { id, sender, nonce, entry, status, units, fee, sponsored, kind }
    }
}
