//! What can go wrong for a client. A transaction that fails is an answer, not an error.

use std::time::Duration;

use marrowgate_api::{ErrorCode, Problem};
use marrowgate_types::{Oversized, TxId};
use reqwest::StatusCode;

use crate::names::UNANSWERED;

/// The result of a client's call.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a client's call gave no answer.
#[derive(Debug, Clone, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error("`{0}` is not a node's address, which looks like http://127.0.0.1:7400")]
    BadUrl(String),
    #[error("no node answers at {url} ({cause}): check the address and that the node is running")]
    Unreachable { url: String, cause: String },
    #[error("the reply from {url} is not a Marrowgate node's ({cause}): check the address")]
    BadReply { url: String, cause: String },
    /// What stands in front of the node answered for it. The node may have had the request.
    #[error("the gateway at {url} answers {} in place of a node", phrase(*status))]
    Gateway { url: String, status: u16, retry_after: Option<Duration> },
    /// A view or a simulation has outlasted the client's reply limit.
    #[error("the node at {url} has not run the contract within the time-out: give it longer")]
    RunTimedOut { url: String },
    #[error("the node at {url} is of another chain than the first: name nodes of one chain")]
    OtherChain { url: String },
    #[error("there is no certificate to trust ({0}): give one in a PEM file")]
    BadRoots(String),
    #[error(transparent)]
    Refused(#[from] Problem),
    /// The node refused the transaction at `index`, and none of those sent with it can take effect.
    #[error("the node refused transaction {id}: {problem}")]
    Rejected { index: usize, id: TxId, problem: Problem },
    /// The transaction may have taken effect, or may yet. Sending it again is harmless.
    #[error(
        "the outcome of transaction {id} is unknown, because {cause}. It may still take effect: \
         look it up with `marrowgate status {id}` before you sign it anew"
    )]
    OutcomeUnknown { id: TxId, cause: String },
    #[error("the node's proof is not valid: {0}")]
    BadProof(String),
    #[error(transparent)]
    Oversized(#[from] Oversized),
}

/// Whom to ask after a request has failed. `tests/remedies.json` holds the TypeScript client to this too.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Remedy {
    /// The same node or another, after a pause.
    Again,
    /// Only another node.
    Elsewhere,
    /// Nobody, since every node would say the same.
    None,
}

fn phrase(status: u16) -> String {
    StatusCode::from_u16(status).map_or_else(|_| status.to_string(), |it| it.to_string())
}

impl Error {
    /// The kind of the node's refusal, if that is what this is.
    pub fn code(&self) -> Option<ErrorCode> {
        self.problem().map(|problem| problem.code)
    }

    /// What a node said, if it refused.
    pub fn problem(&self) -> Option<&Problem> {
        match self {
            Self::Refused(problem) | Self::Rejected { problem, .. } => Some(problem),
            _ => None,
        }
    }

    pub(crate) fn remedy(&self) -> Remedy {
        match (self, self.code()) {
            (Self::Unreachable { .. } | Self::Gateway { status: 408 | 429 | 500.., .. }, _) => {
                Remedy::Again
            }
            (_, Some(code)) if code.is_temporary() => Remedy::Again,
            (Self::Gateway { .. } | Self::BadReply { .. } | Self::OtherChain { .. }, _)
            | (_, Some(ErrorCode::HistoryUnavailable | ErrorCode::Internal)) => Remedy::Elsewhere,
            _ => Remedy::None,
        }
    }

    /// Whether the same request may succeed later.
    pub fn is_temporary(&self) -> bool {
        self.remedy() == Remedy::Again
    }

    /// Whether nothing was found at the address. A gateway's reply, or a lookup of the name that is
    /// still under way, does not show that.
    pub fn suggests_wrong_address(&self) -> bool {
        matches!(self, Self::Unreachable { cause, .. } if !cause.starts_with(UNANSWERED))
    }

    /// How long the node or its gateway asks to be left alone.
    pub fn retry_after(&self) -> Option<Duration> {
        match self {
            Self::Gateway { retry_after, .. } => retry_after.filter(|pause| !pause.is_zero()),
            _ => self.problem()?.retry_after_ms.map(Duration::from_millis),
        }
    }

    /// This error as the reason why the outcome of `id` is unknown. A rejection has been weighed
    /// against the copies that nodes may have, and stands.
    pub(crate) fn leaves_unknown(self, id: TxId) -> Self {
        match self {
            Self::OutcomeUnknown { .. } | Self::Rejected { .. } => self,
            _ => Self::OutcomeUnknown { id, cause: self.to_string() },
        }
    }
}
