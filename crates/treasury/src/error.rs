//! Why work on a treasury stopped.

use marrowgate_client::api::ErrorCode;
use marrowgate_types::{Address, Oversized, TxId};

use crate::BadMembers;

/// Why a treasury could not be read or loaded.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error(transparent)]
    Client(#[from] marrowgate_client::Error),
    #[error(transparent)]
    Oversized(#[from] Oversized),
    #[error(transparent)]
    BadMembers(#[from] BadMembers),
    #[error(transparent)]
    Sheet(#[from] crate::sheet::SheetErrors),
    #[error("{0} is not a treasury: give the address that `treasury create` printed")]
    NotATreasury(Address),
    #[error("the treasury's reply to `{0}` cannot be read: it may be of another version")]
    BadReply(String),
    #[error(
        "the treasury has paid no dividend with the id {0:?}, nor a list, or it is not final yet"
    )]
    NoSuchDividend(String),
    #[error("the register kept changing while it was read: try again when it has settled")]
    KeepsChanging,
    #[error("the rows from this node do not add up to the dividend's record: try another node")]
    RowsDoNotAddUp,
    #[error(
        "nothing was sent, because a call for {id:?} is under way, perhaps lapsed or on other terms: \
         see `marrowgate status {call}`, and wait for it or cancel it"
    )]
    UnderWay { id: String, call: TxId },
    #[error(
        "this node cannot tell what transaction {0} does, which runs or waits at the treasury, since it has only just \
         caught up: use another node, or try again in a few minutes"
    )]
    UnknownCall(TxId),
    #[error("{0:?} was already paid, with other rows or terms: use a new id")]
    PaidOtherwise(String),
    #[error(
        "the register is half loaded: finish that import first, by running it again with its sheet"
    )]
    HalfLoaded,
    #[error(
        "this node's history does not add up to the treasury's balance and payments: try another archive"
    )]
    BooksDoNotAddUp,
    #[error(
        "a joiner would get the account {0}, which no member has had, but which has a link or a key: add \
         the joiners with --changes, which gives them other accounts"
    )]
    ClaimedAccount(Address),
    #[error(
        "the register has no record of a revision {0}: give the one that the mistaken import printed"
    )]
    NoSuchRevision(u64),
    #[error("only {0} may reserve")]
    NotSteward(Address),
    #[error("transaction {id} failed: {}", reason.escape_debug())]
    Failed { id: TxId, reason: String },
}

impl Error {
    /// Whether a view ran and failed, as one does whose page outgrows a contract's memory.
    pub fn is_failed_view(&self) -> bool {
        matches!(self, Self::Client(error) if error.code() == Some(ErrorCode::CallFailed))
    }
}
