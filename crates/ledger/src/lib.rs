//! Applies blocks to the state: fees, locks, the scheduler, waiting lines and landing.
//!
//! A block is applied in two parts. [`Ledger::begin_block`] does all that the parent state alone
//! decides, so it can run ahead of the slot. [`Ledger::finish_block`] adds the transactions and
//! gives the new [`State`], which answers queries.
//!
//! Results depend on the genesis and the blocks alone. No transaction can make a block fail: an
//! `Err` from this crate is always a [`Fault`] of this node.
//!
//! The crate is built in layers. Each imports only from those above it in this table, which a test checks.
//!
//! | Layer | Job |
//! | --- | --- |
//! | `fault`, `failure`, `receipt` | what can come of a transaction or of a block |
//! | `rules` | each version of the rules, as data |
//! | `world` | the state's tables and their layout under the root |
//! | `runtime` | runs one call |
//! | `engine` | applies one block, under the current rules |
//! | `migrate` | brings a state of earlier rules to later ones |
//! | `legacy` | the code that only earlier rules run |
//! | `chain` | chooses the rules for a block, and seals its [`State`] |
//! | `query` | answers questions about a state |
//! | [`sandbox`] | a chain in memory, for tests |

mod chain;
mod engine;
mod failure;
mod fault;
mod legacy;
mod migrate;
mod query;
mod receipt;
mod rules;
mod runtime;
pub mod sandbox;
mod world;

pub use chain::apply::Begun;
pub use chain::parts::Parts;
pub use chain::state::{Account, Contract, State};
pub use engine::ledger::{Landing, Ledger, TokenPayments};
pub use failure::{
    BadCall, BadKeyChange, BadReservation, BadUpgrade, Cause, Denial, Failure, Limit, Obstacle,
};
pub use fault::{Fault, Result};
pub use marrowgate_proof::{
    BadHandover, BadProof, BalanceProof, follow, handover_claims, handovers_in_block,
};
pub use marrowgate_state::from_memory;
pub use marrowgate_vm::{Module, StackFrame, Trap};
pub use query::admission::{Admission, Refusal, check_chain};
pub use query::members::{Claimed, MemberAccount};
pub use query::motions::{Fate, Guardian, OpenMotion};
pub use query::progress::{Computation, Line, OpenCall};
pub use query::simulation::{Burden, Simulation};
pub use receipt::{
    CallReceipt, Entry, EntryByte, Event, GuardReceipt, Kind, Outcome, Receipt, Repeat, Status,
    Wait,
};
pub use rules::costs;
pub use rules::costs::NONCE_WORD_UNITS;
pub use runtime::collections;
pub use runtime::events::EventLog;
pub use runtime::host::IMPORTS as HOST_FUNCTIONS;
pub use runtime::modules::BadModule;
pub use runtime::nest::Payments;
pub use world::changes::{PROPOSAL_MS, Proposal, READY_MS};
pub use world::charter::MAX_RESERVATIONS;
pub use world::facts::{Halt, MAX_HALTS};
pub use world::guardians::{Batch, FeeAllowance};
pub use world::keyrings::{MAX_KEYS, WaitingChange};
pub use world::layers::Paid;
pub use world::terms::Board;
pub use world::upgrades::Approval;
