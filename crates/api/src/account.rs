//! Accounts: balances, nonces and proofs.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Address, Amount, Certificate, Hash, Height, Nonce, TxId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Bytes, TxStatus, schema};

/// An account. One that was never used has a balance of 0.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Account {
    /// The height described.
    #[schema(value_type = u64)]
    pub height: Height,
    /// Its address.
    #[schema(value_type = schema::Address)]
    pub address: Address,
    /// Its balance, with every credit that has landed.
    #[schema(value_type = schema::Amount)]
    pub balance: Amount,
    /// Whether a block has held a transaction that its key signed.
    #[serde(default)]
    pub has_signed: bool,
    /// Whether it is a contract with a live computation.
    pub locked: bool,
    /// The computation that locks it.
    #[schema(value_type = Option<schema::Hex>)]
    pub computation: Option<TxId>,
}

/// Where a sender that counts upward goes on.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NextNonce {
    /// The height described.
    #[schema(value_type = u64)]
    pub height: Height,
    /// One more than the highest below 2^32 that a confirmed block has used, or that a transaction
    /// pending at this node has. Two programs that share a key can still get the same one.
    #[schema(value_type = schema::Number)]
    pub nonce: Nonce,
}

/// A call that waits or runs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OpenCall {
    /// Its id.
    #[schema(value_type = schema::Hex)]
    pub id: TxId,
    /// Its nonce.
    #[schema(value_type = schema::Number)]
    pub nonce: Nonce,
    /// `waiting` or `running`.
    pub status: TxStatus,
    /// The contract that it calls.
    #[schema(value_type = schema::Address)]
    pub contract: Address,
    /// The method.
    pub method: String,
}

/// A page of one sender's open calls.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OpenCalls {
    /// The confirmed height described.
    #[schema(value_type = u64)]
    pub height: Height,
    /// The calls, by nonce.
    pub calls: Vec<OpenCall>,
    /// The value of `after` that gives the next page, unless this is the last.
    #[schema(value_type = Option<schema::Number>)]
    pub next: Option<Nonce>,
}

/// A request for many balances.
#[derive(
    Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema, BorshSerialize, BorshDeserialize,
)]
#[serde(deny_unknown_fields)]
pub struct BalancesRequest {
    /// The height of an earlier reply, to go on reading the same state.
    #[schema(value_type = Option<u64>)]
    pub height: Option<Height>,
    /// The accounts.
    #[schema(value_type = Vec<schema::Address>)]
    pub addresses: Vec<Address>,
}

/// Many balances at one height.
#[derive(
    Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema, BorshSerialize, BorshDeserialize,
)]
pub struct Balances {
    /// The height described.
    #[schema(value_type = u64)]
    pub height: Height,
    /// The state described. After a fork, one confirmed height can have had two.
    #[schema(value_type = schema::Hex)]
    pub state_root: Hash,
    /// The balances, in the order asked.
    #[schema(value_type = Vec<schema::Amount>)]
    pub balances: Vec<Amount>,
}

/// A balance, with what it takes to check it against the genesis.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BalanceProof {
    /// The final height described.
    #[schema(value_type = u64)]
    pub height: Height,
    /// The account.
    #[schema(value_type = schema::Address)]
    pub address: Address,
    /// The balance that the proof shows.
    #[schema(value_type = schema::Amount)]
    pub balance: Amount,
    /// The votes that make the block final, and with it the state root.
    #[schema(value_type = schema::Certificate)]
    pub certificate: Certificate,
    /// The Merkle proof from that root to the balance, in borsh.
    #[schema(value_type = schema::Hex)]
    pub proof: Bytes,
    /// The handovers that lead from the genesis to the certificate's committee, if there are any.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub handovers: Vec<crate::HandoverProof>,
}

/// A token whose balances the ledger keeps.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Token {
    /// The height described.
    #[schema(value_type = u64)]
    pub height: Height,
    /// The contract that issues it.
    #[schema(value_type = schema::Address)]
    pub token: Address,
    /// What that has minted and not burned, in base units.
    #[schema(value_type = schema::Amount)]
    pub supply: Amount,
}

/// An account's balance in a token.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TokenBalance {
    /// The height described.
    #[schema(value_type = u64)]
    pub height: Height,
    /// The contract that issues the token.
    #[schema(value_type = schema::Address)]
    pub token: Address,
    /// The account.
    #[schema(value_type = schema::Address)]
    pub address: Address,
    /// Its balance, with every credit that has landed, and without what is attached to its open calls.
    #[schema(value_type = schema::Amount)]
    pub balance: Amount,
}
