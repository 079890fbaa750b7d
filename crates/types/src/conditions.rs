//! What a signer can make a transaction depend on. Rules 6 added these.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// How far ahead an order's expiry may lie. No node can hold one back for longer.
pub const ORDER_LIFE_MS: u64 = 3_600_000;

/// What the signer of an [order](crate::Action::is_order) had seen. It counts only while all three still hold.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Basis {
    /// Rises with each of the signer's orders, withdrawals and cancels that bear on this one.
    pub turn: u32,
    /// Stands for the contract's authority, and changes with that and with the chain's timeline.
    #[serde(with = "crate::json_number")]
    pub term: u64,
    /// How often the order's subject has been changed.
    pub version: u32,
}

impl Basis {
    /// That of a change of an account's keys, by a key that has signed this many drops and objections for it.
    pub fn of_key(turn: u32) -> Self {
        Self { turn, term: 0, version: 0 }
    }
}

/// A transaction fails unless these hold in the block that first holds it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Conditions {
    /// Every order needs one, and so do some changes of keys. No other action reads it.
    pub basis: Option<Basis>,
    /// The most base units that it pays for a unit, beside any tip.
    pub max_price: Option<u64>,
    /// Whether the signer is a passkey, so that an [assertion](crate::Assertion) follows the signature.
    pub by_passkey: bool,
}

impl Conditions {
    /// The only ones that rules 5 and earlier ones know.
    pub const NONE: Self = Self { basis: None, max_price: None, by_passkey: false };
}
