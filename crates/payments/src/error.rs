//! Why a payment is not made, in words that say what to do.

use std::io;
use std::path::PathBuf;

use marrowgate_types::{Oversized, TxId};

/// Why a payment cannot be looked up, signed or noted. In no case has it been made by this attempt.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error(transparent)]
    Client(#[from] marrowgate_client::Error),
    #[error(transparent)]
    Unsignable(#[from] Oversized),
    #[error("{0}")]
    NoRandomness(getrandom::Error),
    #[error(
        "nothing was sent: the id {0:?} was used before this node's history begins. A node with an \
         older history knows whether it paid"
    )]
    Forgotten(String),
    #[error(
        "nothing was paid: the id {name:?} belongs to another transaction, {id} ({standing}). Give this \
         payment an id of its own"
    )]
    Anothers { name: String, id: TxId, standing: String },
    #[error(
        "nothing was sent: an id that differs from {0:?} only in its spaces has been used. If this is \
         that payment, repeat its id as it was written. If it is another, give it an id that differs in \
         more"
    )]
    SpacedOtherwise(String),
    /// Wait until this transaction is final, and ask again.
    #[error("nothing was sent, since the id's record is not final yet")]
    NotFinal(TxId),
    #[error(
        "nothing was paid by this command, because the same payment has been sent as {name} \
         ({standing}), and this machine has not shown its outcome.\n\
         - If you mean that payment, run this command with --id {name} to see its outcome.\n\
         - If you mean another payment, give --id and a new name."
    )]
    SentElsewhere { name: String, standing: String },
    #[error(
        "nothing was sent, because no node can tell whether the last like payment stands: try again \
         later, or give --id and a new name"
    )]
    NoCurrentNode(#[source] marrowgate_client::Error),
    #[error(
        "nothing was sent, because there is nowhere to note the payment until its outcome is known: set \
         XDG_STATE_HOME to a folder that you can write to, or give --id"
    )]
    NowhereToNote(#[source] io::Error),
    #[error("cannot look for notes of unresolved payments in {0:?}")]
    UnreadableFolder(PathBuf, #[source] io::Error),
    #[error("cannot read the note of an unresolved payment, {0:?}")]
    UnreadableNote(PathBuf, #[source] io::Error),
}
