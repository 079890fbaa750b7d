//! How the OpenAPI document describes the chain's own types, which know nothing of HTTP.

use utoipa::ToSchema;

/// An account or a contract: 32 bytes in bech32m, with the prefix `mg`.
#[derive(ToSchema)]
#[schema(pattern = "^mg1[02-9ac-hj-np-z]{58}$")]
pub struct Address(pub String);

/// Money in base units, as decimal digits.
#[derive(ToSchema)]
#[schema(pattern = "^[0-9]+$")]
pub struct Amount(pub String);

/// A whole number. It is a string of digits from 2^53 up, and may always be given as one.
#[derive(ToSchema, serde::Serialize)]
#[serde(untagged)]
pub enum Number {
    /// Below 2^53.
    Small(u64),
    /// Any.
    Digits(String),
}

/// A hash, id, signature or other bytes, in lower-case hexadecimal.
#[derive(ToSchema)]
#[schema(pattern = "^([0-9a-f]{2})*$")]
pub struct Hex(pub String);

/// One step of a computation.
#[derive(ToSchema)]
pub struct Continuation {
    /// The id of the call that started the computation.
    pub computation: Hex,
    /// Counts from 1.
    pub step: u64,
    /// The units offered.
    pub units: u64,
    /// The hash of the frozen state that the step resumes.
    pub before: Hex,
    /// The hash of the frozen state that it leaves, or null if the computation ends.
    pub after: Option<Hex>,
}

/// A block with the state that it leads to: the subject of a vote.
#[derive(ToSchema)]
pub struct BlockRef {
    /// The block's round.
    pub round: u64,
    /// The block's height.
    pub height: u64,
    /// The block's hash.
    pub hash: Hex,
    /// The root of the state after the block.
    pub state_root: Hex,
}

/// One producer's signed vote.
#[derive(ToSchema)]
pub struct Vote {
    /// `prepare`, `confirm` or `finalize`.
    pub phase: String,
    /// What it is for.
    pub block: BlockRef,
    /// The producer's position in the genesis.
    pub voter: u16,
    /// The producer's signature.
    pub signature: Hex,
}

/// Votes of one phase on one block.
#[derive(ToSchema)]
pub struct Certificate {
    /// `prepare`, `confirm` or `finalize`.
    pub phase: String,
    /// What the votes are for.
    pub block: BlockRef,
    /// Pairs of a producer's position in the genesis and its signature.
    pub signatures: Vec<(u16, String)>,
}
