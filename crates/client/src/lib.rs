//! The Rust client of Marrowgate: it reads, signs, sends, waits and verifies.
//!
//! ```no_run
//! # use marrowgate_client::{Client, Error, Wait};
//! # use marrowgate_types::{Action, Address, Amount, SecretKey};
//! # async fn pay(key: SecretKey, to: Address) -> Result<(), Error> {
//! let client = Client::new("http://127.0.0.1:7400")?;
//! let signer = client.signer(key).await?;
//! let transfer = signer.sign(Action::Transfer { to, amount: Amount(5) })?;
//! let info = client.send(&transfer, Wait::FINAL, |_| {}).await?;
//! println!("{} in block {:?}", info.status, info.ended_height);
//! # Ok(()) }
//! ```

mod acknowledged;
mod client;
mod endpoint;
mod error;
mod events;
mod funds;
mod members;
mod names;
mod nodes;
mod pass;
mod proof;
mod reads;
mod refusal;
mod relay;
mod seen;
mod signer;
mod submit;
mod tls;
mod tokens;
mod transport;
mod turns;
mod wait;

pub use client::Client;
pub use endpoint::origin_of;
pub use error::{Error, Result};
pub use events::{After, Events};
pub use funds::most_fees;
pub use marrowgate_api as api;
pub use members::{BadLink, Invitation};
pub use proof::{
    Trusted, VerifiedBalance, final_committees, proven_entry, verify_balance, verify_balance_in,
};
pub use reads::NonceUse;
pub use refusal::Refusal;
pub use relay::{Elsewhere, Relayed};
pub use signer::{Signer, start_of_word, with_margin};
pub use turns::{Answered, Turn, in_turn, look_gap};
pub use wait::Wait;
