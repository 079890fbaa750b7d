//! Paying once: whether a payment has been made before, and how to sign it so that it cannot be made twice.
//!
//! Every payment has a *name*, from which its nonce comes, so the chain lets each name be paid only once.
//! A payment that was given none takes the next of a *series* of like payments, and has a *note* in a
//! [`Notebook`] until its outcome has been shown.
//!
//! A [`Payer`] looks names up and signs. Sending a payment, following it and showing it are the caller's.

mod error;
mod name;
mod named;
mod notes;
mod series;
mod signing;
mod spellings;

use marrowgate_client::api::TransactionInfo;
use marrowgate_client::{Client, Signer};
use marrowgate_types::Amount;

pub use self::error::Error;
pub use self::named::{Attempt, is_cancel, is_void};
pub use self::notes::{Intent, Leftover, Note, Notebook, Noted, Payment};

/// An account that pays, and the nodes that it asks.
#[derive(Clone, Copy)]
#[allow(missing_docs, reason = "the types say it")]
pub struct Payer<'a> {
    pub client: &'a Client,
    pub signer: &'a Signer,
    pub unit_price: Amount,
    /// Says in one line where a transaction stands, for an error that names it.
    pub standing: fn(&TransactionInfo) -> String,
}

impl Payer<'_> {
    /// A transaction's id, and where it stands.
    pub fn in_words(&self, info: &TransactionInfo) -> String {
        format!("{}: {}", info.id, (self.standing)(info))
    }
}
