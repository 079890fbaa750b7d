//! The genesis: a chain's name, and the first values of its parameters.
//!
//! It holds no network addresses, so a producer can move without starting a new chain.

#![allow(clippy::disallowed_fields, reason = "it defines them")]

use std::collections::BTreeSet;
use std::io::{self, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::committee::{final_quorum, majority, two_thirds};
use crate::hash::digest;
use crate::{
    Address, Amount, BYTES_PER_UNIT, BlockHash, BlockRef, ChainId, Hash, Height, MAX_DECIMALS,
    MAX_TRANSACTION_BYTES, Round, Rules, Timestamp, Units,
};

/// The most producers that a chain can have.
pub const MAX_PRODUCERS: usize = 256;

const WASM_PAGE_BYTES: u64 = 64 * 1024;
/// Work that nothing cuts short may take a quarter of a slot, in the slowest code.
const UNCUT_UNITS_PER_MS: u64 = 55;
/// Or 54 ms however short the slot: a first run and the 40 steps that fill a default block.
const LEAST_UNCUT_UNITS: Units = Units(12_000);

/// The budgets, prices and timing of a chain.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Params {
    /// The length of a slot, which holds at most one block.
    pub block_time_ms: u64,
    /// What continuations may use in one block.
    pub block_units: Units,
    /// The least that a step is offered. A call's first run is offered eight times this.
    pub step_units: Units,
    /// How many computations may be live. The next waits for a place.
    pub max_live: u64,
    /// Every live computation takes a step at least once in this many blocks.
    pub step_gap_blocks: u64,
    /// The weight of the transactions in one block.
    pub ordinary_units: Units,
    /// The largest linear memory of a call.
    pub max_memory_bytes: u64,
    /// The price of one unit.
    pub unit_price: Amount,
    /// A coin is ten to this power base units.
    pub decimals: u8,
    /// The votes that make a block final, if not the default for the number of producers.
    ///
    /// A smaller quorum keeps finality going with more producers down. It is unset because each
    /// vote less lowers by two the number of liars that finality survives. Set it only where the
    /// producers trust each other, and outages are the greater risk. See `journal/consensus.md`.
    pub final_quorum: Option<u16>,
}

impl Default for Params {
    fn default() -> Self {
        Self {
            block_time_ms: 2_000,
            block_units: Units(10_000),
            step_units: Units(250),
            max_live: 500,
            step_gap_blocks: 20,
            ordinary_units: Units(5_000_000),
            max_memory_bytes: 2 * 1024 * 1024,
            unit_price: Amount(1),
            decimals: 6,
            final_quorum: None,
        }
    }
}

/// A producer as the genesis or a change names it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Producer {
    /// What people call it.
    pub name: String,
    /// The key that signs its votes and authenticates its connections.
    pub key: Address,
}

/// Money that an account holds from the start.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Allocation {
    /// The account.
    pub address: Address,
    /// Its balance.
    pub balance: Amount,
}

/// The start of a chain. Call [`Genesis::check`] before relying on one.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// What people call the chain.
    pub name: String,
    /// The time of block 0.
    pub time: Timestamp,
    /// The budgets, prices and timing.
    pub params: Params,
    /// The account that receives every fee.
    pub fee_account: Address,
    /// The producers, in the order of their ids.
    pub producers: Vec<Producer>,
    /// All the money that will ever exist.
    pub allocations: Vec<Allocation>,
    /// The rules of the first block. The genesis of a release up to the fourth names none.
    #[borsh(serialize_with = "write_if_named")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rules: Option<Rules>,
}

/// Writes no byte for a genesis without rules, which so keeps the hash that its release gave it.
fn write_if_named<W: Write>(rules: &Option<Rules>, writer: &mut W) -> io::Result<()> {
    rules.iter().try_for_each(|rules| BorshSerialize::serialize(rules, writer))
}

/// Why a genesis cannot start a chain.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadGenesis {
    #[error("`{name}` is {value}, and must be from {least} to {most}")]
    OutOfRange { name: &'static str, value: u128, least: u64, most: u64 },
    #[error(
        "{steps} steps can be due in one block, which takes {needed} units, but `block_units` is \
         {block_units}: raise it or `step_gap_blocks`, or lower `max_live`"
    )]
    StepsDoNotFit { steps: u64, needed: Units, block_units: Units },
    #[error(
        "a first run and the steps that can be due in one block take {needed} units, which nothing \
         cuts short, and a slot has time for {most}: lower `step_units` or `max_live`, or raise \
         `step_gap_blocks` or `block_time_ms`"
    )]
    StepsTooSlow { needed: Units, most: Units },
    #[error("`max_memory_bytes` must be a multiple of {WASM_PAGE_BYTES}")]
    PartialPage,
    #[error("{key} is listed twice among the {list}")]
    Repeated { list: &'static str, key: Address },
    #[error("the allocations add up to more than 128 bits can hold")]
    TooMuchMoney,
    #[error("it names rules {0}, which this program lacks: install a later release")]
    UnknownRules(Rules),
    #[error("it names rules {0}, and a new chain cannot begin before rules {first}", first = Rules::FIFTH)]
    EarlyRules(Rules),
}

fn in_range(name: &'static str, value: u128, least: u64, most: u64) -> Result<(), BadGenesis> {
    let within = (u128::from(least)..=u128::from(most)).contains(&value);
    within.then_some(()).ok_or(BadGenesis::OutOfRange { name, value, least, most })
}

fn distinct(list: &'static str, mut keys: impl Iterator<Item = Address>) -> Result<(), BadGenesis> {
    let mut seen = BTreeSet::new();
    keys.find(|&key| !seen.insert(key))
        .map_or(Ok(()), |key| Err(BadGenesis::Repeated { list, key }))
}

pub(crate) fn check_committee(size: usize, final_quorum: usize) -> Result<(), BadGenesis> {
    in_range("producers", size as u128, 1, MAX_PRODUCERS as u64)?;
    in_range("final_quorum", final_quorum as u128, majority(size) as u64, two_thirds(size) as u64)
}

impl Params {
    /// The most computations in one scheduling group: the most steps that a block must hold.
    pub fn group_size(&self) -> u64 {
        self.max_live.div_ceil(self.step_gap_blocks)
    }

    /// What a call may use in its first run. One that needs no more takes no lock and no place.
    pub fn first_run_units(&self) -> Units {
        Units(8 * self.step_units.0).min(self.block_units)
    }

    /// Room for the largest transaction and a first run.
    pub fn least_ordinary_units(&self) -> Units {
        let size = (MAX_TRANSACTION_BYTES / BYTES_PER_UNIT) as u64;
        Units(size.saturating_add(self.step_units.0))
    }

    /// What only new parameters must pass: earlier releases took others, and their chains still open.
    pub(crate) fn check_pace(&self) -> Result<(), BadGenesis> {
        let needed = Units(self.group_size() * self.step_units.0) + self.first_run_units();
        let most = Units(UNCUT_UNITS_PER_MS * self.block_time_ms).max(LEAST_UNCUT_UNITS);
        (needed <= most).then_some(()).ok_or(BadGenesis::StepsTooSlow { needed, most })
    }

    pub(crate) fn check(&self) -> Result<(), BadGenesis> {
        let least_step = Self::default().step_units.0;
        for (name, value, least, most) in [
            ("block_time_ms", self.block_time_ms, 20, 60_000),
            ("step_units", self.step_units.0, least_step, 1_000_000),
            ("block_units", self.block_units.0, least_step, 100_000_000),
            ("max_live", self.max_live, 1, 10_000),
            ("step_gap_blocks", self.step_gap_blocks, 1, 1_000),
            ("ordinary_units", self.ordinary_units.0, self.least_ordinary_units().0, 50_000_000),
            ("max_memory_bytes", self.max_memory_bytes, WASM_PAGE_BYTES, 32 * WASM_PAGE_BYTES),
            ("decimals", self.decimals.into(), 0, MAX_DECIMALS.into()),
        ] {
            in_range(name, value.into(), least, most)?;
        }
        in_range("unit_price", self.unit_price.0, 1, u64::MAX)?;
        if !self.max_memory_bytes.is_multiple_of(WASM_PAGE_BYTES) {
            return Err(BadGenesis::PartialPage);
        }
        let (steps, block_units) = (self.group_size(), self.block_units);
        let needed = Units(steps * self.step_units.0);
        if needed > block_units {
            return Err(BadGenesis::StepsDoNotFit { steps, needed, block_units });
        }
        Ok(())
    }
}

impl Genesis {
    /// How many decimal places a coin has. No change alters that.
    pub fn decimals(&self) -> u8 {
        self.params.decimals
    }

    /// Refuses a genesis under which the chain could not keep its promises.
    pub fn check(&self) -> Result<(), BadGenesis> {
        match self.rules {
            Some(rules) if rules < Rules::FIFTH => return Err(BadGenesis::EarlyRules(rules)),
            Some(rules) if rules > Rules::CURRENT => return Err(BadGenesis::UnknownRules(rules)),
            _ => {}
        }
        self.params.check()?;
        let count = self.producers.len();
        check_committee(count, final_quorum(count, self.params.final_quorum))?;
        distinct("producers", self.producers.iter().map(|producer| producer.key))?;
        distinct("allocations", self.allocations.iter().map(|allocation| allocation.address))?;
        let mut balances = self.allocations.iter().map(|allocation| allocation.balance);
        balances.try_fold(Amount::ZERO, Amount::checked_add).ok_or(BadGenesis::TooMuchMoney)?;
        Ok(())
    }

    /// [`Self::check`], and what only a genesis that is being made must pass: earlier releases took
    /// others, and their chains still open.
    pub fn check_new(&self) -> Result<(), BadGenesis> {
        self.check()?;
        self.params.check_pace()
    }

    /// The rules of new blocks until the producers approve later ones.
    ///
    /// Releases up to the fourth changed them by stopping every node, so their chains are on rules 4.
    pub fn first_rules(&self) -> Rules {
        self.rules.unwrap_or(Rules::FOURTH)
    }

    /// The hash that operators compare, which is also the hash of block 0.
    pub fn hash(&self) -> BlockHash {
        BlockHash(digest(b"gnss", self))
    }

    /// The id that every signature on this chain covers.
    pub fn chain(&self) -> ChainId {
        ChainId(*self.hash().0.first_chunk().expect("a hash is longer than a chain id"))
    }

    /// The fee account of a devnet. Nobody has its key, so its balance is the sum of all fees.
    pub fn keyless_fee_account() -> Address {
        Address(Hash::of(b"devnet fees").0)
    }

    /// Who may make reservations: the fee account, or on a devnet the first funded key.
    pub fn steward(&self) -> Address {
        match self.allocations.first() {
            Some(first) if self.fee_account == Self::keyless_fee_account() => first.address,
            _ => self.fee_account,
        }
    }

    /// Block 0, which is final without any votes. `state_root` is the root of the genesis state.
    pub fn reference(&self, state_root: Hash) -> BlockRef {
        BlockRef { round: Round::ZERO, height: Height::ZERO, hash: self.hash(), state_root }
    }
}
