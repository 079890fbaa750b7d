//! What became of a transaction.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Action, Address, Amount, Height, Nonce, Transaction, TxId, Units};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

use crate::{Bytes, Computation, ContractEvent, Level, schema};

/// Where a transaction is in its life.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    ToSchema,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum TxStatus {
    /// The node has it on disk, and no confirmed block holds it yet.
    Pending,
    /// It is in a contract's line.
    Waiting,
    /// It is a live computation.
    Running,
    /// It took effect.
    Succeeded,
    /// It had no effect but its fee.
    Failed,
}

impl TxStatus {
    /// Whether it has succeeded or failed.
    pub fn has_ended(self) -> bool {
        matches!(self, Self::Succeeded | Self::Failed)
    }
}

impl fmt::Display for TxStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Pending => "pending",
            Self::Waiting => "waiting",
            Self::Running => "running",
            Self::Succeeded => "succeeded",
            Self::Failed => "failed",
        })
    }
}

/// The short form of a transaction's status.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Outcome {
    /// The transaction.
    #[schema(value_type = schema::Hex)]
    pub id: TxId,
    /// Where it is in its life.
    pub status: TxStatus,
    /// Whether it has ended and that is saved.
    pub r#final: bool,
    /// The units charged so far.
    #[schema(value_type = u64)]
    pub units: Units,
    /// The fee paid so far.
    #[schema(value_type = schema::Amount)]
    pub fee: Amount,
    /// Present and true if a node of release 0.4.0 gives a receipt that nothing but a checksum, or too
    /// few producers, vouch for. Later releases give no such receipt.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unverified: bool,
}

/// In borsh, this is added to the byte of `final` if the outcome is unverified. An earlier client then
/// fails to read it, and is not misled.
const UNVERIFIED: u8 = 2;

impl BorshSerialize for Outcome {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags = u8::from(self.r#final) + UNVERIFIED * u8::from(self.unverified);
        BorshSerialize::serialize(&(self.id, self.status, flags, self.units, self.fee), writer)
    }
}

impl BorshDeserialize for Outcome {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (id, status, flags, units, fee): (_, _, u8, _, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        if flags > 1 + UNVERIFIED {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "an outcome has unknown flags"));
        }
        Ok(Self { id, status, r#final: flags & 1 > 0, units, fee, unverified: flags >= UNVERIFIED })
    }
}

impl Outcome {
    /// That of a transaction that no block has charged.
    pub fn unpaid(id: TxId, status: TxStatus, r#final: bool) -> Self {
        Self { id, status, r#final, units: Units::ZERO, fee: Amount::ZERO, unverified: false }
    }

    /// Whether it has ended in a block that has reached `level`.
    pub fn has_ended_at(&self, level: Level) -> bool {
        self.status.has_ended() && (self.r#final || level == Level::Confirmed)
    }
}

/// A request for the outcomes of many transactions.
#[derive(
    Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema, BorshSerialize, BorshDeserialize,
)]
#[serde(deny_unknown_fields)]
pub struct OutcomesRequest {
    /// The transactions.
    #[schema(value_type = Vec<schema::Hex>)]
    pub ids: Vec<TxId>,
}

/// The outcomes of many transactions.
#[derive(
    Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema, BorshSerialize, BorshDeserialize,
)]
pub struct Outcomes {
    /// The confirmed height described.
    #[schema(value_type = u64)]
    pub height: Height,
    /// The outcomes in the order asked, with null for a transaction that is unknown here.
    pub outcomes: Vec<Option<Outcome>>,
}

/// The whole status of a transaction.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TransactionInfo {
    /// Its id.
    #[schema(value_type = schema::Hex)]
    pub id: TxId,
    /// The confirmed height described.
    #[schema(value_type = u64)]
    pub height: Height,
    /// Where it is in its life.
    pub status: TxStatus,
    /// Whether it has ended and that is saved.
    pub r#final: bool,
    /// Who signed it.
    #[schema(value_type = schema::Address)]
    pub sender: Address,
    /// The nonce that it uses.
    #[schema(value_type = schema::Number)]
    pub nonce: Nonce,
    /// The units charged so far, for its size and its execution.
    #[schema(value_type = u64)]
    pub units: Units,
    /// The fee paid so far.
    #[schema(value_type = schema::Amount)]
    pub fee: Amount,
    /// Present and true if a node of release 0.4.0 gives a receipt that nothing but a checksum, or too
    /// few producers, vouch for. Later releases give no such receipt.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unverified: bool,
    /// The part of the prepaid fee that was returned when it ended.
    #[schema(value_type = schema::Amount)]
    pub refund: Amount,
    /// The block in which it began to run.
    #[schema(value_type = Option<u64>)]
    pub started_height: Option<Height>,
    /// The block in which it ended.
    #[schema(value_type = Option<u64>)]
    pub ended_height: Option<Height>,
    /// Why it waits.
    pub waiting: Option<Waiting>,
    /// How far it has run, while it is a live computation.
    pub progress: Option<Computation>,
    /// Why it failed.
    pub failure: Option<Failure>,
    /// The contract that it deployed or calls.
    #[schema(value_type = Option<schema::Address>)]
    pub contract: Option<Address>,
    /// What the call returned.
    #[schema(value_type = Option<schema::Hex>)]
    pub output: Option<Bytes>,
    /// The output as JSON, if the contract's interface describes it.
    pub result: Option<Value>,
    /// The events that landed with the call.
    pub events: Vec<ContractEvent>,
    /// How many more landed than a receipt has room for. An archive lists them under their contract.
    #[serde(default)]
    pub more_events: u64,
    /// What came of it, if it is a stop that succeeded.
    pub stop: Option<StopCount>,
    /// Where a board's motion stands, if this was an officer's word on it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub motion: Option<crate::MotionCount>,
    /// Who paid the fee, once it has ended, if that was not the sender.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::Address>)]
    pub payer: Option<Address>,
}

/// How many of a contract's authority have asked to stop its computation.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StopCount {
    /// The id of the computation's call.
    #[schema(value_type = schema::Hex)]
    pub computation: TxId,
    /// Those who have, with this transaction's sender.
    pub approvals: u8,
    /// How many must. If that many have, this transaction ended the computation.
    pub threshold: u8,
}

impl TransactionInfo {
    /// A status at `height` that tells no more than `outcome`.
    pub fn bare(outcome: Outcome, sender: Address, nonce: Nonce, height: Height) -> Self {
        let Outcome { id, status, r#final, units, fee, unverified } = outcome;
        Self {
            id,
            height,
            status,
            r#final,
            sender,
            nonce,
            units,
            fee,
            unverified,
            refund: Amount::ZERO,
            started_height: None,
            ended_height: None,
            waiting: None,
            progress: None,
            failure: None,
            contract: None,
            output: None,
            result: None,
            events: Vec::new(),
            more_events: 0,
            stop: None,
            motion: None,
            payer: None,
        }
    }

    /// That of a transaction that a node has, and that no block up to `height` holds.
    pub fn pending(transaction: &Transaction, height: Height) -> Self {
        let body = transaction.body();
        let contract = match &body.action {
            Action::Deploy { .. } | Action::DeployUpgradable { .. } => {
                Some(Address::of_contract(body.sender, body.nonce))
            }
            action => action.call().map(|call| call.contract),
        };
        let outcome = Outcome::unpaid(transaction.id(), TxStatus::Pending, false);
        Self { contract, ..Self::bare(outcome, body.sender, body.nonce, height) }
    }

    /// The short form.
    pub fn outcome(&self) -> Outcome {
        let Self { id, status, r#final, units, fee, unverified, .. } = *self;
        Outcome { id, status, r#final, units, fee, unverified }
    }
}

/// Why a call waits, and for how long.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Waiting {
    /// The contract in whose line it is.
    #[schema(value_type = schema::Address)]
    pub contract: Address,
    /// The computation that locks the contract, if one does.
    #[schema(value_type = Option<schema::Hex>)]
    pub behind: Option<TxId>,
    /// The block that holds it. Nodes before 0.3.0 do not say.
    #[schema(value_type = Option<u64>)]
    pub held_height: Option<Height>,
    /// Its place in the line. The next call to run has place 1.
    pub place: u64,
    /// The units that it has prepaid, top-ups included.
    #[schema(value_type = schema::Number)]
    pub max_units: Units,
    /// Its tip per unit.
    #[schema(value_type = schema::Amount)]
    pub tip: Amount,
    /// The expected time until it starts.
    #[serde(with = "marrowgate_types::json_number")]
    #[schema(value_type = schema::Number)]
    pub estimate_ms: u64,
    /// The reason, for people.
    pub message: String,
}

/// Why a transaction or a simulated call failed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Failure {
    /// The cause, for programs, such as `out_of_units` or `nonce_used`.
    pub code: String,
    /// The cause and the remedy, for people. It may hold text that a contract chose.
    pub message: String,
    /// The transaction that used the nonce first.
    #[schema(value_type = Option<schema::Hex>)]
    pub winner: Option<TxId>,
    /// The step in which a call failed. Its first run is step 0.
    pub step: Option<u64>,
    /// The contract's functions that were running, innermost first.
    pub stack: Vec<String>,
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.message)?;
        self.step.filter(|&step| step > 0).map_or(Ok(()), |step| write!(f, " (in step {step})"))
    }
}
