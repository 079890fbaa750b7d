//! Builds contracts, and tests them on the real ledger with no cluster.
//!
//! ```no_run
//! use marrowgate_devkit::{Chain, Fuel, json, this_module};
//!
//! let mut chain = Chain::new();
//! let owner = chain.user(0);
//! let counter = chain.deploy(owner, this_module(), &[]);
//! let call = chain.prepare(counter, "add", json!({ "amount": 2 }));
//! assert_eq!(chain.run_with_cuts(owner, call, [Fuel(5_000)]).unwrap(), 2);
//! ```

mod build;
mod chain;
mod tidy;

pub use build::{BuildError, Built, build, this_module};
pub use chain::{Chain, Ended};
pub use marrowgate_ledger::collections::{BadStorage, check_storage};
pub use marrowgate_ledger::{Cause, Failure, Limit};
pub use marrowgate_types::{Action, Address, Amount, Call, Fuel, Params, Tokens, Units};
pub use serde_json::{Value, json};
pub use tidy::hidden_method;
