//! One node's logic, for producers and followers, with no sockets, threads or clocks of its own.
//!
//! A driver owns a [`Replica`], hands it [`Event`]s with the time, and carries out the [`Action`]s
//! that it polls. Whatever is slow or touches the disk leaves as a [`Job`], whose result returns as
//! an event. A real node runs jobs on threads and a simulator runs them inline, so both run the
//! same code.
//!
//! | Module | Job |
//! | --- | --- |
//! | `inbox` | admits transactions and keeps them on disk until a confirmed block holds them |
//! | `mempool` | takes transactions to the inbox, and from there into batches and to the other nodes |
//! | `batches` | holds batches ahead of their block, and chooses a block's batches |
//! | `vouching` | shares out the signature checks of large batches |
//! | `overlay` | the follower tree: finding an upstream, giving places and feeding |
//! | `chain` | logs, executes, commits and checkpoints blocks |
//! | `tree` | the confirmed chain and the blocks that may yet join it |
//! | `freshness` | how old this node's knowledge of the chain may be |
//! | `catch_up` | fetches a state or many blocks from all peers at once, and keeps states for those who do |
//! | `checkpoints`, `recovery` | writing a checkpoint, and starting from a disk |
//! | `message`, `verify`, `peers`, `pace` | the wire protocol, and what is known of each peer |
//! | `replica` | the state machine that joins them, one file for each of its activities |

mod chain;
mod config;
mod error;
mod event;
mod freshness;
mod io;
mod job;
mod limits;
mod overlay;
mod peers;
mod pool;
mod replica;
mod sample;
mod stages;
mod sync;
#[cfg(test)]
mod testing;
mod time;
mod view;
mod vouching;
mod wire;

pub use config::{Config, Endpoint, Settings};
pub use error::{BadMessage, Halt, Refusal};
pub use event::{Action, Event};
pub use job::{Done, Job, JobKind, Queue};
pub use limits::{MAX_ENDPOINT_BYTES, MAX_MESSAGE_BYTES, MAX_VOUCHED, window_ms};
pub use marrowgate_archive::{
    ArchiveMessage, BlockStore, Holding, Holdings, Item, Lookup, Need, Report as HistoryReport,
    Seal, Supply, has_pieces,
};
pub use marrowgate_consensus::Hindrance;
pub use marrowgate_store::{
    BlockLog, Branch, Header, HeldBatch, LogError, LoggedBlock, StoreError, Summary,
    create_producer, trust,
};
pub use marrowgate_types::{Allowance, Peer};
pub use pool::Verifier;
pub use pool::inbox::{Pool, has_unreadable_inbox};
pub use replica::Replica;
pub use stages::{Lap, StageTimes, WaitStage};
pub use time::{AsOf, Moment, Now};
pub use view::{
    Activity, Condition, Counters, PassedOn, PeerView, ProducerView, Relation, Tip, Update, View,
};
pub use vouching::{Duty, Vouchers};
pub use wire::{
    Exchange, Lane, Message, PROTOCOL_VERSION, Pace, Packet, Place, Pulse, Request, Response,
    Status, Strain, Tending, Vitals, wide_connections,
};
