//! Refusals: the body of every reply that is not a success, and of a refused transaction's verdict.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::Height;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The kind of a refusal, for programs. New cases go last, because borsh numbers them.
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
pub enum ErrorCode {
    /// The node is starting, behind or cut off, so it cannot know. Try again.
    NotReady,
    /// The node is full. Try again.
    Busy,
    /// The node knows of no such thing.
    NotFound,
    /// It lies before the oldest block or state that this node holds. Ask another node.
    HistoryUnavailable,
    /// The request is malformed.
    BadRequest,
    /// The request or a part of it is past a limit.
    TooLarge,
    /// The transaction was not signed by its sender.
    BadSignature,
    /// The transaction was signed for another chain.
    WrongChain,
    /// The module cannot be deployed.
    BadModule,
    /// The sender cannot pay for the transaction beside its pending ones.
    CannotPay,
    /// Another transaction has used the nonce.
    NonceUsed,
    /// The time at which the transaction expires has passed.
    Expired,
    /// The view ran and failed.
    CallFailed,
    /// The node is at fault.
    Internal,
    /// The transaction may have been taken, so this is no refusal. Send the same bytes again.
    InDoubt,
    /// The key that signed may not act for the sender, or the invitation does not work.
    Denied,
    /// The step towards a change of the chain cannot be taken.
    CannotChange,
}

impl ErrorCode {
    /// The HTTP status of a reply that refuses so.
    pub fn status(self) -> u16 {
        use ErrorCode::*;
        match self {
            BadRequest => 400,
            Denied => 403,
            NotFound => 404,
            HistoryUnavailable => 410,
            TooLarge => 413,
            BadSignature | WrongChain | BadModule | CannotPay | NonceUsed | Expired
            | CannotChange | CallFailed => 422,
            Busy => 429,
            Internal => 500,
            NotReady | InDoubt => 503,
        }
    }

    /// Whether the same request may succeed later without any change.
    pub fn is_temporary(self) -> bool {
        matches!(self, Self::NotReady | Self::Busy | Self::InDoubt)
    }
}

/// Why a request or a transaction was refused.
#[derive(
    Debug,
    Clone,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    ToSchema,
    thiserror::Error,
    BorshSerialize,
    BorshDeserialize,
)]
#[error("{message}")]
pub struct Problem {
    /// The kind, for programs.
    pub code: ErrorCode,
    /// The cause and the remedy, for people.
    pub message: String,
    /// When to try again, if that can help.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u64>,
    /// Where the history of the refusing node begins, if a transaction ended before that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    #[borsh(skip)]
    pub first_height: Option<Height>,
}

impl Problem {
    /// A refusal without a time to retry.
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self { code, message: message.to_string(), retry_after_ms: None, first_height: None }
    }

    /// The same refusal, with a time to retry.
    #[must_use]
    pub fn retry_after_ms(self, ms: u64) -> Self {
        Self { retry_after_ms: Some(ms), ..self }
    }
}
