//! Marrowgate's consensus, as a state machine without I/O.
//!
//! A majority of producers keeps the chain moving (*confirmed*), and more than two thirds make it
//! *final*. [`Consensus`] decides votes, locks, pacing and restart for one producer. Its caller
//! holds the blocks, executes them, and owns the disk, the network and the clock.
//!
//! The caller passes inputs in, then calls [`Consensus::poll`], which looks at the caller's blocks
//! through [`Chain`] and returns [`Action`]s. Messages may be lost, repeated or reordered.
//! Signatures are checked beforehand, with [`Message::claims`].

mod certified;
mod entry;
mod interface;
mod machine;
mod message;
mod pacing;
mod peers;
mod record;
mod restart;
mod rules;
mod tally;

pub use entry::{Ask, Entry, leader};
pub use interface::{
    Action, Chain, Config, Fitness, Hindrance, Holding, LAST_RESORT, OwnKeyInUse, Signer, Standing,
};
pub use machine::Consensus;
pub use message::{Answer, BadMessage, Message, Proposal, Readiness, Status, Summary};
pub use record::{Progress, Record};
pub use tally::DoubleVote;
