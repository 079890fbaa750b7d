//! Contracts: their code, live computations, lines, views and simulations.

use std::ops::Deref;

use const_hex::{FromHex, FromHexError};
use marrowgate_types::{Address, Amount, Certificate, Hash, Height, TxId, Units};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

use crate::{Failure, schema};

/// Bytes, which JSON carries in hexadecimal.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct Bytes(#[serde(with = "const_hex::serde::no_prefix")] pub Vec<u8>);

impl FromHex for Bytes {
    type Error = FromHexError;

    fn from_hex<T: AsRef<[u8]>>(text: T) -> Result<Self, FromHexError> {
        match text.as_ref() {
            // The library would skip this prefix, which no other field of the API takes.
            &[b'0', x @ (b'x' | b'X'), ..] => {
                Err(FromHexError::InvalidHexCharacter { c: x.into(), index: 1 })
            }
            digits => const_hex::decode(digits).map(Self),
        }
    }
}

impl<'de> Deserialize<'de> for Bytes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        const_hex::deserialize(deserializer)
    }
}

impl Deref for Bytes {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

/// A contract.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ContractInfo {
    /// The height described.
    #[schema(value_type = u64)]
    pub height: Height,
    /// Its address.
    #[schema(value_type = schema::Address)]
    pub address: Address,
    /// Who deployed it.
    #[schema(value_type = schema::Address)]
    pub deployer: Address,
    /// The hash of its module.
    #[schema(value_type = schema::Hex)]
    pub code_hash: Hash,
    /// The contracts whose storage it may read.
    #[schema(value_type = Vec<schema::Address>)]
    pub reads: Vec<Address>,
    /// Its balance.
    #[schema(value_type = schema::Amount)]
    #[serde(default)]
    pub balance: Amount,
    /// Whether it has a live computation.
    pub locked: bool,
    /// The computation that locks it.
    #[schema(value_type = Option<schema::Hex>)]
    pub computation: Option<TxId>,
    /// The length of its line.
    pub waiting: u64,
    /// Who may stop its computations: an account, or a contract whose board then decides.
    #[schema(value_type = Option<schema::Address>)]
    pub authority: Option<Address>,
    /// Whether the chain's steward has reserved a place for it.
    pub reserved: bool,
    /// Whether other contracts may call it.
    #[serde(default)]
    pub callable: bool,
    /// Who may replace its code. It is null if nobody ever can.
    pub upgraders: Option<Upgraders>,
    /// Its methods, events and types, if the module describes them.
    pub interface: Option<Value>,
}

/// Those who may upgrade a contract: its authority, or the members of that board.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Upgraders {
    /// The accounts.
    #[schema(value_type = Vec<schema::Address>)]
    pub members: Vec<Address>,
    /// How many must agree. The one who sends the upgrade counts.
    pub threshold: u8,
    /// Their approvals that count now.
    pub approvals: Vec<UpgradeApproval>,
}

/// A member's approval of one upgrade.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UpgradeApproval {
    /// Who gave it.
    #[schema(value_type = schema::Address)]
    pub member: Address,
    /// The upgrade's digest.
    #[schema(value_type = schema::Hex)]
    pub digest: Hash,
    /// When it lapses, in milliseconds since 1970.
    pub until_ms: u64,
}

/// A page of the contracts.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Contracts {
    /// The height described.
    #[schema(value_type = u64)]
    pub height: Height,
    /// Their addresses, in the order of their bytes.
    #[schema(value_type = Vec<schema::Address>)]
    pub addresses: Vec<Address>,
    /// The value of `after` that gives the next page, unless this is the last.
    #[schema(value_type = Option<schema::Address>)]
    pub next: Option<Address>,
}

/// A contract's module.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Code {
    /// The height described.
    #[schema(value_type = u64)]
    pub height: Height,
    /// The WebAssembly module.
    #[schema(value_type = schema::Hex)]
    pub code: Bytes,
}

/// A module that a contract once had.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReplacedCode {
    /// The height described.
    #[schema(value_type = u64)]
    pub height: Height,
    /// The WebAssembly module, or null if the contract has not had so many upgrades.
    #[schema(value_type = Option<schema::Hex>)]
    pub code: Option<Bytes>,
}

/// Something that a contract announced.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ContractEvent {
    /// Its name.
    pub name: String,
    /// Its content.
    #[schema(value_type = schema::Hex)]
    pub data: Bytes,
    /// The content as JSON, if the contract's interface describes it.
    pub value: Option<Value>,
    /// The contract that made it, unless that is the one that the transaction called.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::Address>)]
    pub contract: Option<Address>,
}

/// A page of a contract's final events.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ContractEvents {
    /// The final height described.
    #[schema(value_type = u64)]
    pub height: Height,
    /// The events, oldest first.
    pub events: Vec<LandedEvent>,
    /// Where to go on, now or at any later time.
    pub cursor: String,
    /// Whether there may be more now. A page can be short or empty, and still have more after it.
    pub more: bool,
}

/// An event, and where it landed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LandedEvent {
    /// The block in which its call ended.
    #[schema(value_type = u64)]
    pub height: Height,
    /// That call.
    #[schema(value_type = schema::Hex)]
    pub transaction: TxId,
    /// Its position among all the events of that call, from 0.
    pub number: u64,
    /// Its name.
    pub name: String,
    /// Its content.
    #[schema(value_type = schema::Hex)]
    pub data: Bytes,
    /// The content as JSON, if the contract's interface describes it.
    pub value: Option<Value>,
}

/// What one function's own instructions and calls to the host cost in a simulation.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FunctionCost {
    /// Its name, or else its number.
    pub function: String,
    /// The units, rounded up.
    #[schema(value_type = u64)]
    pub units: Units,
}

/// A live computation.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Computation {
    /// The id of its call.
    #[schema(value_type = schema::Hex)]
    pub id: TxId,
    /// The contract that it locks.
    #[schema(value_type = schema::Address)]
    pub contract: Address,
    /// Who sent the call.
    #[schema(value_type = schema::Address)]
    pub sender: Address,
    /// The method that it runs.
    pub method: String,
    /// The block in which it began.
    #[schema(value_type = u64)]
    pub started_height: Height,
    /// The block of its latest step.
    #[schema(value_type = u64)]
    pub stepped_height: Height,
    /// The number of its latest step.
    pub step: u64,
    /// The units that it has run for.
    #[schema(value_type = u64)]
    pub units: Units,
    /// The units that were prepaid.
    #[schema(value_type = schema::Number)]
    pub max_units: Units,
    /// Its tip per unit.
    #[schema(value_type = schema::Amount)]
    pub tip: Amount,
    /// The memory that it has written, which every node keeps until it ends.
    pub memory_bytes: u64,
    /// How many calls wait behind it.
    pub waiting: u64,
    /// The time until it ends, if it uses all that was prepaid and nothing overtakes it.
    #[serde(with = "marrowgate_types::json_number")]
    #[schema(value_type = schema::Number)]
    pub estimate_ms: u64,
}

/// The live computations.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Computations {
    /// The height described.
    #[schema(value_type = u64)]
    pub height: Height,
    /// The computations, in the order in which spare units go to them.
    pub computations: Vec<Computation>,
    /// The least tip that puts a new computation first. It is 0 while none is live.
    #[schema(value_type = schema::Amount)]
    pub leading_tip: Amount,
    /// About how many units a block offers a new computation with that tip.
    #[schema(value_type = u64)]
    pub lead_units: Units,
}

/// One contract's line, in short.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LineSummary {
    /// The contract.
    #[schema(value_type = schema::Address)]
    pub contract: Address,
    /// How many calls wait.
    pub length: u64,
    /// The computation that locks the contract, if one does.
    #[schema(value_type = Option<schema::Hex>)]
    pub behind: Option<TxId>,
}

/// A page of the contracts that have a line.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Lines {
    /// The height described.
    #[schema(value_type = u64)]
    pub height: Height,
    /// The lines, by the contract's address.
    pub lines: Vec<LineSummary>,
    /// The value of `after` that gives the next page, unless this is the last.
    #[schema(value_type = Option<schema::Address>)]
    pub next: Option<Address>,
}

/// A call to run without sending it. Give `input` or `args`, or neither for an empty input.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CallRequest {
    /// The method.
    pub method: String,
    /// The input as bytes.
    #[schema(value_type = Option<schema::Hex>)]
    pub input: Option<Bytes>,
    /// The input as JSON, which the contract's interface turns into bytes.
    pub args: Option<Value>,
    /// Who the contract sees as its caller. By default, the address of all zeros.
    #[schema(value_type = Option<schema::Address>)]
    pub caller: Option<Address>,
    /// The money attached to a simulated call.
    #[serde(default)]
    #[schema(value_type = schema::Amount)]
    pub value: Amount,
    /// The tokens attached to a simulated call.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tokens: Option<crate::JsonTokens>,
    /// The tip of a simulated call.
    #[serde(default)]
    #[schema(value_type = schema::Amount)]
    pub tip: Amount,
    /// The units after which it stops. By default, the node's limit.
    #[schema(value_type = Option<schema::Number>)]
    pub max_units: Option<Units>,
    /// The most memory of a simulated call. By default, all that a call can have.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_memory_mib: Option<u16>,
    /// A new module, to simulate an upgrade to it. `method` is then its migration.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::Hex>)]
    pub code: Option<Bytes>,
    /// Whether a simulation counts its units by function. It is then slower, and has a quarter of the node's limit.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub profile: bool,
}

impl CallRequest {
    /// A call of `method` with these bytes as its input.
    pub fn new(method: impl Into<String>, input: Vec<u8>) -> Self {
        Self { method: method.into(), input: Some(Bytes(input)), ..Self::default() }
    }
}

/// What a view returned.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct View {
    /// The height described.
    #[schema(value_type = u64)]
    pub height: Height,
    /// The output.
    #[schema(value_type = schema::Hex)]
    pub output: Bytes,
    /// The output as JSON, unless the request gave its input as bytes.
    pub result: Option<Value>,
}

/// What a call would do if it began now.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Simulation {
    /// The height described.
    #[schema(value_type = u64)]
    pub height: Height,
    /// The output.
    #[schema(value_type = schema::Hex)]
    pub output: Bytes,
    /// The output as JSON, unless the request gave its input as bytes.
    pub result: Option<Value>,
    /// Why it would fail.
    pub failure: Option<Failure>,
    /// The events that would land.
    pub events: Vec<ContractEvent>,
    /// How many more would land than a receipt has room for.
    #[serde(default)]
    pub more_events: u64,
    /// The first 200 lines that it prints with `debug`.
    #[serde(default)]
    pub prints: Vec<String>,
    /// The 50 dearest functions, if the request asked for a `profile`.
    #[serde(default)]
    pub profile: Vec<FunctionCost>,
    /// The least `max_units` with which it gets this far.
    #[schema(value_type = u64)]
    pub units: Units,
    /// The size that its memory reaches.
    #[serde(default)]
    pub memory_bytes: u64,
    /// The memory to send it with, a margin included, unless every call has enough.
    pub max_memory_mib: Option<u16>,
    /// The fee for its size and those units, tip included.
    #[schema(value_type = schema::Amount)]
    pub fee: Amount,
    /// The blocks that it would span with no other computation live.
    pub blocks: u64,
    /// The blocks that it would span at the present load, with its tip.
    #[serde(with = "marrowgate_types::json_number")]
    #[schema(value_type = schema::Number)]
    pub blocks_now: u64,
    /// The same if no leader has spare time for it. It is more only for a call that tips or is reserved, on a
    /// chain with many `block_units`. A node of 0.5.0 gives none.
    #[serde(default, with = "marrowgate_types::json_number")]
    #[schema(value_type = schema::Number)]
    pub blocks_unextended: u64,
    /// How many accounts it would credit.
    pub credits: u64,
    /// The sum of those credits.
    #[schema(value_type = schema::Amount)]
    pub paid: Amount,
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    #[test]
    fn bytes_are_hexadecimal_digits_and_nothing_else() {
        for pairs in [0, 1, 5_000] {
            let bytes = Bytes([0x0a, 0xf1].repeat(pairs));
            assert_eq!(json!(bytes), json!("0af1".repeat(pairs)));
            assert_eq!(from_value::<Bytes>(json!("0aF1".repeat(pairs))).unwrap(), bytes);
        }
        for wrong in [json!("0x0a"), json!("0X"), json!("0a1"), json!("0g"), json!([10])] {
            assert!(from_value::<Bytes>(wrong.clone()).is_err(), "{wrong}");
        }
    }
}

/// What it takes to check one entry of a contract's storage against the genesis.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EntryProof {
    /// The final height described.
    #[schema(value_type = u64)]
    pub height: Height,
    /// The votes that make the block final, and with it the state root.
    #[schema(value_type = schema::Certificate)]
    pub certificate: Certificate,
    /// The Merkle proof from that root to the entry, which it holds, in borsh.
    #[schema(value_type = schema::Hex)]
    pub proof: Bytes,
    /// The handovers that lead from the genesis to the certificate's committee.
    pub handovers: Vec<crate::HandoverProof>,
}
