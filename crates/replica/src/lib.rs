//! One node's logic, for producers and followers, with no sockets, threads or clocks of its own.
//!
//! A driver owns a [`Replica`], hands it [`Event`]s with the time, and carries out the [`Action`]s
//! that it polls. Whatever is slow or touches the disk leaves as a [`Job`], whose result returns as
//! an event. A real node runs jobs on threads and a simulator runs them inline, so both run the
//! same code.
//!
//! The replica only routes. Each *part* below owns its state, is lent what it may see of the others,
//! and gets the results of its own jobs. A part imports only from those above it in this table.
//!
//! | Part | Job |
//! | --- | --- |
//! | `peers` | what is known of each link, and the heartbeat |
//! | `chain` | the block tree and its epochs: logs, executes, commits and checkpoints blocks |
//! | `pin` | what a node on a blank disk must see before it believes a chain |
//! | `succession` | learns of later committees, and shows their handovers to peers that lack them |
//! | `pool` | admits transactions, keeps them on disk, and takes them into batches and to other nodes |
//! | `sync` | fetches the blocks or the state that the node lacks, and serves peers that lack some |
//! | `overlay` | the follower tree: finding an upstream, giving places and feeding |
//! | `freshness` | how old this node's knowledge may be, whether it is ready, and the common time |
//! | `health` | how each producer is doing |
//! | `producer` | drives consensus, saves votes and builds blocks |
//! | [`restart`] | what operators do to stopped nodes to begin a new timeline |
//! | `replica` | the router, with one file for each part that it lends to |

mod chain;
mod config;
mod emergency;
mod error;
mod event;
mod freshness;
mod health;
mod io;
mod job;
mod limits;
mod overlay;
mod past;
mod peers;
mod pin;
mod pool;
mod producer;
mod replica;
pub mod restart;
mod sample;
mod stages;
mod succession;
mod sync;
#[cfg(test)]
mod testing;
mod time;
mod view;

pub use config::{Config, Settings};
pub use emergency::Restarts;
pub use error::{BadMessage, Halt, Refusal};
pub use event::{Action, Event};
pub use job::{Done, Job, JobKind, Queue};
pub use limits::window_ms;
pub use marrowgate_archive::{
    ArchiveMessage, BlockStore, Holding, Holdings, Item, Lookup, Need, Report as HistoryReport,
    Seal, Supply, has_pieces,
};
pub use marrowgate_consensus::{Hindrance, LAST_RESORT};
pub use marrowgate_store::{
    BlockLog, Header, HeldBatch, LogError, LoggedBlock, StoreError, Summary, create_producer, trust,
};
pub use marrowgate_types::{Allowance, Peer};
pub use marrowgate_wire::{
    Abridged, Endpoint, Exchange, Foreword, Lane, MAX_ENDPOINT_BYTES, MAX_MESSAGE_BYTES, Message,
    PROTOCOL_VERSIONS, Pace, Packet, Part, Place, Pulse, Remainder, Request, Response, Status,
    Strain, Tending, Version, Vitals, wide_connections,
};
pub use overlay::follower_wait_ms;
pub use pin::PIN_FILE;
pub use pool::inbox::{Pool, has_unreadable_inbox};
pub use pool::{Door, Passage, Shortage, Verifier};
pub use replica::Replica;
pub use stages::{Lap, StageTimes, WaitStage};
pub use time::{AsOf, Moment, Now};
pub use view::{
    Activity, Condition, Counters, PassedOn, PeerView, ProducerView, Relation, Tip, Update, View,
};
