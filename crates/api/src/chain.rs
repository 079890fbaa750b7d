//! The chain as a whole: a node's status, the genesis, blocks and the stream of events.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{
    Batch, Block, BlockHash, BlockRef, Certificate, ChainId, Continuation, Genesis, Hash, Height,
    ProducerId, Ranges, Round, Timeline, Timestamp, TxId, Vote,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Outcome, schema};

/// How firmly the chain holds a block.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Level {
    /// A majority voted for it. No crash or partition undoes it, but lying producers can.
    Confirmed,
    /// It is saved.
    #[default]
    Final,
}

/// What a node that is behind does with a request for a transaction's outcome.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum IfBehind {
    /// It says `not_ready` at once, since the client has another node to ask.
    Refuse,
    /// It keeps the request until it has caught up, or the hold is over.
    Wait,
}

/// Text that names no level.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("a level is `confirmed` or `final`")]
pub struct UnknownLevel;

impl fmt::Display for Level {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Confirmed => "confirmed",
            Self::Final => "final",
        })
    }
}

impl FromStr for Level {
    type Err = UnknownLevel;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "confirmed" => Ok(Self::Confirmed),
            "final" => Ok(Self::Final),
            _ => Err(UnknownLevel),
        }
    }
}

/// What a node knows of itself and the chain.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The same as `confirmed_height`.
    #[serde(default)]
    #[schema(value_type = u64)]
    pub height: Height,
    /// Whether it is current: it has caught up, and has recent word from a majority. A producer must
    /// also have its share of history.
    pub ready: bool,
    /// Whether it is not current.
    #[serde(default)]
    pub stale: bool,
    /// It lacks nothing that was confirmed longer ago than this.
    #[serde(default)]
    pub age_ms: u64,
    /// Why it is not healthy: it is not current, or no block has been confirmed for a few slots.
    pub reason: Option<String>,
    /// Says that the chain's time is in doubt, while the clocks of too few producers bear it out.
    /// Blocks may then be dated early or late, which moves deadlines and expiries.
    pub time_warning: Option<String>,
    /// The id of its chain.
    #[schema(value_type = schema::Hex)]
    pub chain: ChainId,
    /// The timeline that it has joined: `first`, or the hash of a restart.
    #[serde(default)]
    #[schema(value_type = String)]
    pub timeline: Timeline,
    /// The version of its software.
    pub version: String,
    /// Its id as a producer, or null for a follower.
    #[schema(value_type = Option<u16>)]
    pub producer: Option<ProducerId>,
    /// The height of the latest confirmed block.
    #[schema(value_type = u64)]
    pub confirmed_height: Height,
    /// The height of the latest final block.
    #[schema(value_type = u64)]
    pub final_height: Height,
    /// The latest confirmed block, once the node serves reads.
    pub confirmed: Option<BlockSummary>,
    /// The latest final block, once the node serves reads.
    pub r#final: Option<BlockSummary>,
    /// The oldest block whose transactions it can serve.
    #[schema(value_type = u64)]
    pub first_height: Height,
    /// How many nodes it is connected to.
    #[serde(default)]
    pub peers: u64,
    /// How many transactions it has accepted that no confirmed block holds yet.
    #[serde(default)]
    pub pending: u64,
}

/// Which of the chain's blocks a node holds. Each list has the first and last height of its ranges.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Holdings {
    /// The final height described.
    #[schema(value_type = u64)]
    pub height: Height,
    /// Whether it is a producer that lacks some of its share, and may yet get it.
    pub rebuilding: bool,
    /// How many segments it lacks its share of, but for forgotten ones.
    pub lacking_segments: u64,
    /// The blocks that it has in full.
    #[schema(value_type = Vec<Vec<u64>>)]
    pub blocks: Ranges,
    /// Those of which it has the seal, and a piece or the whole.
    #[schema(value_type = Vec<Vec<u64>>)]
    pub sealed: Ranges,
    /// Those that a final quorum of producers are known to hold in that way.
    #[schema(value_type = Vec<Vec<u64>>)]
    pub shared: Ranges,
    /// Those that this producer lacks, and that no producer or linked archive can give.
    #[schema(value_type = Vec<Vec<u64>>)]
    pub missing: Ranges,
    /// Those that it lacks, and that its operator has given up.
    #[schema(value_type = Vec<Vec<u64>>)]
    pub forgotten: Ranges,
}

/// The genesis and the names that derive from it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GenesisInfo {
    /// The height described, which is 0.
    #[serde(default)]
    #[schema(value_type = u64)]
    pub height: Height,
    /// The hash of the genesis, which is the hash of block 0.
    #[schema(value_type = schema::Hex)]
    pub hash: BlockHash,
    /// The id that every transaction must name.
    #[schema(value_type = schema::Hex)]
    pub chain: ChainId,
    /// The genesis file, with the chain's first parameters under `params`.
    #[schema(value_type = Object)]
    pub genesis: Genesis,
}

/// What identifies a block and its state.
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
pub struct BlockSummary {
    /// Its height.
    #[schema(value_type = u64)]
    pub height: Height,
    /// Its hash.
    #[schema(value_type = schema::Hex)]
    pub hash: BlockHash,
    /// The root of the state after it.
    #[schema(value_type = schema::Hex)]
    pub state_root: Hash,
    /// Its time, in milliseconds since 1970.
    #[schema(value_type = u64)]
    pub time: Timestamp,
}

impl BlockSummary {
    /// The summary of `block`, which was made at `time`.
    pub fn new(block: BlockRef, time: Timestamp) -> Self {
        Self { height: block.height, hash: block.hash, state_root: block.state_root, time }
    }
}

/// A block and what it did.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BlockInfo {
    /// Its height.
    #[schema(value_type = u64)]
    pub height: Height,
    /// Its hash.
    #[schema(value_type = schema::Hex)]
    pub hash: BlockHash,
    /// The root of the state after it.
    #[schema(value_type = schema::Hex)]
    pub state_root: Hash,
    /// The hash of the block before it.
    #[schema(value_type = schema::Hex)]
    pub parent: BlockHash,
    /// The round in which it was proposed.
    #[schema(value_type = u64)]
    pub round: Round,
    /// Its time, in milliseconds since 1970.
    #[schema(value_type = u64)]
    pub time: Timestamp,
    /// The id of its leader.
    #[schema(value_type = u16)]
    pub producer: ProducerId,
    /// Whether it is saved.
    pub r#final: bool,
    /// The transactions that it included, new and released, in order.
    #[schema(value_type = Vec<schema::Hex>)]
    #[serde(default)]
    pub transactions: Vec<TxId>,
    /// The calls that it put in a line.
    #[schema(value_type = Vec<schema::Hex>)]
    #[serde(default)]
    pub parked: Vec<TxId>,
    /// The steps that it took.
    #[schema(value_type = Vec<schema::Continuation>)]
    #[serde(default)]
    pub continuations: Vec<Continuation>,
}

/// Everything needed to replay a block. It has only a borsh form.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RawBlock {
    /// The block as its leader proposed it.
    pub block: Block,
    /// The root that executing it gave.
    pub state_root: Hash,
    /// The batches that it names, in order.
    pub batches: Vec<Batch>,
    /// The certificates on it that the node holds. A block that became final through a descendant
    /// has no finalize certificate of its own.
    pub certificates: Vec<Certificate>,
}

/// What a block did. It follows from the block alone, so every node serves the same.
#[derive(
    Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema, BorshSerialize, BorshDeserialize,
)]
pub struct BlockOutcomes {
    /// The block.
    pub block: BlockSummary,
    /// The id of its leader.
    #[schema(value_type = u16)]
    pub producer: ProducerId,
    /// The steps that it took. Of a block's events, only the first lists them.
    #[schema(value_type = Vec<schema::Continuation>)]
    pub continuations: Vec<Continuation>,
    /// The changes of status that it made, in order.
    pub outcomes: Vec<Outcome>,
    /// What it held after the nonce was used, in order. Each is a copy or a nonce's loser, and did
    /// nothing in this block. A copy may have succeeded earlier: its status tells.
    #[schema(value_type = Vec<schema::Hex>)]
    pub repeats: Vec<TxId>,
}

/// One message of the event stream.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Event {
    /// A block is confirmed. Its height comes again after a fork switch.
    Confirmed(BlockSummary),
    /// A block is final. Every height comes once, in order.
    Final(BlockSummary),
    /// Some of the outcomes of the block whose `final` event comes next.
    Outcomes(BlockOutcomes),
}

/// Proof that a producer voted for two different things in one round and phase.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DoubleVote {
    /// The vote that the node saw first.
    #[schema(value_type = schema::Vote)]
    pub first: Vote,
    /// The vote that contradicts it.
    #[schema(value_type = schema::Vote)]
    pub second: Vote,
}

/// The proofs of double votes that a node keeps.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DoubleVotes {
    /// The node's confirmed height.
    #[schema(value_type = u64)]
    pub height: Height,
    /// The proofs.
    pub double_votes: Vec<DoubleVote>,
}
