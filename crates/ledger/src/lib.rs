//! Applies blocks to the state: fees, locks, the scheduler, waiting lines and landing.
//!
//! A block is applied in two parts. [`Ledger::begin_block`] does all that the parent state alone
//! decides, so it can run ahead of the slot. [`Ledger::finish_block`] adds the transactions and
//! gives the new [`State`], which answers queries.
//!
//! Results depend on the genesis and the blocks alone. No transaction can make a block fail: an
//! `Err` from this crate is always a [`Fault`] of this node.

mod accounts;
mod admission;
mod answer;
mod apply;
mod authority;
mod block;
mod calls;
mod charter;
mod contracts;
pub mod costs;
mod effort;
mod execution;
mod facts;
mod failure;
mod fault;
mod footprint;
mod forecast;
mod hindsight;
mod host;
mod layers;
mod ledger;
mod lines;
mod lookups;
mod namesakes;
mod parked;
mod prepaid;
mod progress;
mod proof;
mod receipt;
mod request;
mod row_index;
mod rows;
mod rules1;
mod rules2;
mod rules3;
pub mod sandbox;
mod schedule;
mod simulation;
mod state;
mod steps;
mod stores;
mod supply;
mod table;
mod terms;
mod transactions;
mod upgrade;
mod world;

pub use admission::{Admission, Refusal, check_chain};
pub use apply::Begun;
pub use charter::MAX_RESERVATIONS;
pub use contracts::BadModule;
pub use costs::NONCE_WORD_UNITS;
pub use facts::{Halt, MAX_HALTS};
pub use failure::{BadReservation, Cause, Failure, Limit};
pub use fault::{Fault, Result};
pub use ledger::{Landing, Ledger};
pub use marrowgate_vm::{Module, StackFrame, Trap};
pub use progress::{Computation, Line, OpenCall};
pub use proof::{BadProof, BalanceProof};
pub use receipt::{CallReceipt, Entry, Event, Kind, Outcome, Receipt, Repeat, Status, Wait};
pub use simulation::{Burden, Simulation};
pub use state::{Account, Contract, State};
pub use terms::Board;
