//! An account's history, as an archive node gives it.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Address, Amount, Height, Timestamp, TxId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::schema;

/// A page of all that has changed a balance, the oldest first.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountHistory {
    /// The final height described.
    #[schema(value_type = u64)]
    pub height: Height,
    /// The account.
    #[schema(value_type = schema::Address)]
    pub address: Address,
    /// The changes, at most 4,096. A transaction's are all on one page, unless it alone has more.
    pub entries: Vec<AccountEntry>,
    /// The `cursor` with which to go on, now or at any later time, at any archive.
    pub cursor: String,
    /// Whether more may follow up to this height.
    pub more: bool,
    /// In answer to `before`, the `before` of the entries that precede these, if there are any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub earlier: Option<String>,
}

/// One change of a balance. A transaction counts in the block in which it ended.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountEntry {
    /// That block.
    #[schema(value_type = u64)]
    pub height: Height,
    /// Its time.
    #[schema(value_type = u64)]
    pub time: Timestamp,
    /// The transaction, unless the reason is `genesis` or `fees`.
    #[schema(value_type = Option<schema::Hex>)]
    pub transaction: Option<TxId>,
    /// Why the balance changed.
    pub reason: Reason,
    /// In base units, with a minus sign if money left.
    #[schema(value_type = String, pattern = "^-?[0-9]+$")]
    pub amount: Change,
    /// Who is at the other end, if that is one account.
    #[schema(value_type = Option<schema::Address>)]
    pub counterparty: Option<Address>,
    /// The payment's reference: a transfer's memo, or the text of a call's event `Memo`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub memo: Option<String>,
}

/// Why a balance changed.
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
pub enum Reason {
    /// The genesis funded it.
    Genesis,
    /// It sent a transaction, which cost this.
    Fee,
    /// It is the fee account, and this is what the transactions that ended in one block cost.
    Fees,
    /// A transfer.
    Transfer,
    /// The value attached to a call.
    Value,
    /// What a contract paid in one call: to this account, or in all.
    Payment,
    /// A board emptied an account that was never claimed, or its sponsor.
    TakenBack,
    /// It issues the token, and made this much for its payments in one call.
    Minted,
    /// It issues the token, and destroyed this much of its own.
    Burned,
}

/// Money that came or left.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(into = "String", try_from = "String")]
#[allow(missing_docs, reason = "the names say it")]
pub enum Change {
    In(Amount),
    Out(Amount),
}

impl Change {
    /// How much, either way.
    pub fn size(self) -> Amount {
        let (Self::In(amount) | Self::Out(amount)) = self;
        amount
    }
}

impl fmt::Display for Change {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", if matches!(self, Self::Out(_)) { "-" } else { "" }, self.size().0)
    }
}

impl From<Change> for String {
    fn from(change: Change) -> Self {
        change.to_string()
    }
}

impl TryFrom<String> for Change {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        Ok(match text.strip_prefix('-') {
            Some(digits) => Self::Out(Amount(digits.parse()?)),
            None => Self::In(Amount(text.parse()?)),
        })
    }
}
