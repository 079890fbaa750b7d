//! What a failed submission shows: that the transaction was not taken, or that it perhaps was.
//!
//! A node speaks only for the request that it got. An earlier try, or a proxy that repeated this one,
//! may have left a copy at another node. `tests/refusals.json` holds the TypeScript client to this too.

use marrowgate_api::{ErrorCode, Problem};

/// How much an answer that is no acknowledgement shows.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Refusal {
    /// No copy can take effect through any node, ever.
    Hopeless,
    /// The fault is the transaction's, so other nodes would have refused this request too.
    Declined,
    /// It holds of this node at this moment. A proxy may have tried another before, which took it.
    TurnedAway,
    /// A node may have taken it, whatever is said later.
    InDoubt,
}

impl Refusal {
    /// That of a node's answer with this problem, or of a try that no node answered.
    pub fn of(problem: Option<&Problem>) -> Self {
        use ErrorCode::*;
        match problem.map(|it| it.code) {
            Some(BadSignature | BadModule) => Self::Hopeless,
            Some(WrongChain | TooLarge | BadRequest | Expired) => Self::Declined,
            Some(CannotPay | CannotChange | Denied | NonceUsed | Busy | NotReady) => {
                Self::TurnedAway
            }
            Some(InDoubt | Internal | HistoryUnavailable | NotFound | CallFailed) | None => {
                Self::InDoubt
            }
        }
    }

    /// Whether it shows that nothing was or will be taken, given whether a node may have an earlier copy.
    pub fn is_certain(self, in_doubt: bool) -> bool {
        self == Self::Hopeless || (self == Self::Declined && !in_doubt)
    }
}
