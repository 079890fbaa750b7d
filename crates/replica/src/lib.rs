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

mod batches;
mod catch_up;
mod chain;
mod checkpoints;
mod config;
mod error;
mod event;
mod freshness;
mod inbox;
mod io;
mod job;
mod limits;
mod mempool;
mod message;
mod overlay;
mod pace;
mod peers;
mod recovery;
mod replica;
mod sample;
mod stages;
#[cfg(test)]
mod testing;
mod tree;
mod verify;
mod view;
mod vitals;
mod vouching;

pub use config::{Config, Settings};
pub use error::{BadMessage, Halt, Refusal};
pub use event::{Action, Endpoint, Event};
pub use freshness::{AsOf, Moment, Now, Pulse, window_ms};
pub use inbox::{Pool, has_unreadable_inbox};
pub use job::{Done, Job, JobKind, Queue};
pub use limits::{MAX_ENDPOINT_BYTES, MAX_MESSAGE_BYTES, MAX_VOUCHED};
pub use marrowgate_archive::{
    ArchiveMessage, BlockStore, Fetch, Holding, Holdings, Incomplete, Item, Lookup, Need,
    Report as HistoryReport, Seal, Supply, complete_copy, has_pieces,
};
pub use marrowgate_consensus::Hindrance;
pub use marrowgate_store::{
    BlockLog, Branch, Header, HeldBatch, LogError, LoggedBlock, StoreError, Summary,
    create_producer, trust,
};
pub use marrowgate_types::{Allowance, Peer};
pub use mempool::Exchange;
pub use message::{Lane, Message, PROTOCOL_VERSION, Packet, Place, Request, Response, Status};
pub use overlay::Tending;
pub use pace::{Pace, wide_connections};
pub use replica::Replica;
pub use stages::{Lap, StageTimes, WaitStage};
pub use verify::Verifier;
pub use view::{
    Activity, Condition, Counters, PassedOn, PeerView, ProducerView, Relation, Tip, Update, View,
};
pub use vitals::{Strain, Vitals};
pub use vouching::{Duty, Vouchers};
