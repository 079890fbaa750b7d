//! The wire protocol.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use marrowgate_archive::{ArchiveMessage, Holdings};
use marrowgate_store::{Header, HeldBatch};
use marrowgate_types::{
    Block, BlockHash, Certificate, Handover, Hash, Height, Peer, ProducerId, Transaction, encode,
};

use crate::{Endpoint, Exchange, MAX_MESSAGE_BYTES, Pulse, Tending};

/// The priority of a message. Order is kept within a lane, and not between lanes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// Small messages that a block's progress depends on. They never wait for the other lanes.
    Votes,
    /// Transactions, on their way up to a producer or down in batches.
    Batches,
    /// Answers to a node that lacks something.
    CatchUp,
}

impl Lane {
    /// Every lane, the most urgent first.
    pub const ALL: [Self; 3] = [Self::Votes, Self::Batches, Self::CatchUp];
}

/// An encoded message.
#[derive(Debug, Clone)]
pub struct Packet {
    /// Its priority.
    pub lane: Lane,
    /// Its encoding.
    pub bytes: Bytes,
}

/// What one node tells another.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// Between producers: proposals, votes and the like.
    Consensus(marrowgate_consensus::Message),
    /// The heartbeat.
    Status(Status),
    /// From an author to the other producers, or down the follower tree.
    Batches(Vec<HeldBatch>),
    /// Up the follower tree.
    Transactions(Vec<Transaction>),
    /// Down the follower tree, or to a producer that seeks the chain: a block is confirmed or final.
    Certified {
        /// The proof.
        certificate: Arc<Certificate>,
        /// The block, if the sender has not sent it before.
        block: Option<Arc<Block>>,
    },
    /// Down the follower tree, to a new follower: it has now been sent the latest certificates.
    UpToDate,
    /// A follower asks for a place, or gives one up.
    Join(Place),
    /// The answer to [`Message::Join`], or notice that a place is withdrawn.
    Placed {
        /// The place that the follower now has.
        place: Place,
        /// Other nodes that it could ask.
        referrals: Vec<Endpoint>,
    },
    /// A request, which gets at most one reply.
    Ask {
        /// Returns in the reply.
        id: u64,
        /// What is wanted.
        request: Request,
    },
    /// The answer to [`Message::Ask`].
    Reply {
        /// As asked.
        id: u64,
        /// What was found.
        response: Response,
    },
    /// Between mempools.
    Mempool(Exchange),
    /// Between producers, and both ways along a feed: what dates a node's knowledge.
    Pulse(Pulse),
    /// Between archives.
    Archive(ArchiveMessage),
    /// Along a link of the follower tree.
    Tending(Tending),
    /// Between producers, after a gap on their link: send your urgent batches, and then the stamp.
    Flush {
        /// The asker's uptime, which the answer repeats.
        asked_ms: u64,
        /// The producers that the asker does not hear, whose cancels it wants too.
        unheard: BTreeSet<ProducerId>,
    },
    /// The answer, behind those batches.
    Flushed(u64),
    /// To a peer that knows less of who has a seat.
    Handovers {
        /// The next ones that it lacks, in order.
        handovers: Vec<Arc<Handover>>,
        /// Makes a block of the last of those epochs final, which ends the work of the committee before.
        settled: Option<Arc<Certificate>>,
    },
    /// A proposal whose receiver has the votes of its certificates.
    Abridged(crate::Abridged),
    /// The sender lacks the votes for the abridged proposal of this round, and asks for the whole.
    Unabridge(marrowgate_types::Round),
    /// Between producers, and only from rules 6 on, since earlier releases cannot read it: how many
    /// extensions the sender has time for in a block.
    Room(u8),
    /// Down a feed, from version 5 on: whether the sender's pool, or that of a node above it, is nearly full.
    Full(bool),
    /// From a leader to the other producers, and down the follower tree, from version 5 on.
    Part(crate::Part),
    /// From a leader to the other producers, before its slot, from version 5 on.
    Foreword(crate::Foreword),
    /// An abridged proposal whose receiver has had its foreword.
    Remainder(Box<crate::Remainder>),
}

/// What a node says of itself. It is unproven, and only steers whom to ask.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Status {
    /// The last epoch whose handover it has.
    pub epoch: u64,
    /// Whether it knows of no final block of that epoch yet, and so takes a leaver for a producer.
    pub is_handing_over: bool,
    /// Whether that handover is a restart.
    pub is_restarted: bool,
    /// The height of its last confirmed block.
    pub confirmed: Height,
    /// The first block from which it can serve all up to that one.
    pub oldest: Height,
    /// The height of the final state that it can serve.
    pub checkpoint: Height,
    /// The nodes through which blocks reach it, from a producer to itself. It is empty while the
    /// node is cut off or catching up.
    pub path: Vec<Peer>,
    /// While it has no path, the nodes through which its transactions still reach a producer, in the
    /// same order.
    pub outlet: Vec<Peer>,
    /// Whether it, or a node on its way to the producers, is nearly full of cancels. The followers
    /// below it then take none from their clients.
    pub refuses_cancels: bool,
    /// Whether it is an archive or feeds one, however indirectly.
    pub leads_to_archive: bool,
    /// Whether it is a producer that has yet to get its share of history back.
    pub is_rebuilding: bool,
    /// The history that it holds.
    pub holdings: Box<Holdings>,
    /// Whether it is a producer that fetches from followers, because its colleagues cannot supply it.
    pub seeks_chain: bool,
    /// The sum of the round trips of the far links on that path.
    pub way_ms: u16,
    /// How many more followers it could feed, or how many too many it does.
    pub vacancies: i16,
    /// Where it can be dialled.
    pub endpoint: Option<Endpoint>,
    /// What a producer has measured of its machine.
    pub vitals: crate::Vitals,
    /// The other producers that a producer does not hear.
    pub unheard: Vec<marrowgate_types::ProducerId>,
}

impl Status {
    /// Whether the node says that its log has the confirmed block at `height`.
    pub fn has_logged(&self, height: Height) -> bool {
        (self.oldest..=self.confirmed).contains(&height)
    }
}

/// What a node gives a follower.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Place {
    /// Nothing.
    #[default]
    None,
    /// Heartbeats, answers to requests, and the right to be fed as soon as it asks.
    Spare,
    /// All of that, and every batch and certified block.
    Fed,
    /// For one that has found no place: a short while in which to hand over what it has acknowledged.
    Visit,
}

/// Something that a node lacks.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "each case names its fields")]
pub enum Request {
    /// Confirmed blocks, upward `from` a height.
    Confirmed { from: Height },
    /// The block with this `hash` and `height`, and its ancestors `above` a height.
    Ancestors { hash: BlockHash, height: Height, above: Height },
    /// The batches at `positions` in the list of the block with this `hash` and `height`. The asker
    /// needs no signatures checked if it knows that the block is `certified`.
    Batches { hash: BlockHash, height: Height, positions: Vec<u16>, certified: bool },
    /// The certificate of the latest final state that can be served. `base` is the height of the
    /// asker's last final block.
    Checkpoint { base: Height },
    /// The chunks with these `hashes`, of the state with this `root`, until they reach so many `bytes`.
    /// Asking keeps that state on disk, or one like it. With `below`, the rest of the room is for chunks below them.
    Chunks { root: Hash, hashes: Vec<Hash>, bytes: u64, below: bool },
}

/// As much of what was asked for as the sender has and one message holds.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "each case names its fields")]
pub enum Response {
    /// The sender has none of it, or is too busy.
    Nothing,
    /// Blocks, each before its parent.
    Blocks(Vec<Header>),
    /// `batches`, whose signatures go unchecked if they are for a `certified` block.
    Batches { batches: Vec<HeldBatch>, certified: bool },
    /// A final `certificate`, and about how many `bytes` its state has. `base` is the sender's own
    /// block at the height that was named, and `table` its last segment's up to there, if it knows them.
    Checkpoint {
        certificate: Arc<Certificate>,
        bytes: u64,
        base: Option<BlockHash>,
        table: Option<Hash>,
    },
    /// Chunks with their hashes.
    Chunks(Vec<(Hash, Vec<u8>)>),
}

impl Message {
    /// Decodes a message. It must still pass the replica's checks.
    pub fn decode(bytes: &[u8]) -> io::Result<Self> {
        if bytes.len() > MAX_MESSAGE_BYTES {
            let length = bytes.len();
            let why = format!("it has {length} bytes, and the limit is {MAX_MESSAGE_BYTES}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, why));
        }
        borsh::from_slice(bytes)
    }

    /// Encodes it.
    pub fn packet(&self) -> Packet {
        Packet { lane: self.lane(), bytes: encode(self).into() }
    }

    /// Its priority.
    pub fn lane(&self) -> Lane {
        match self {
            Self::Tending(Tending::Proposed(_)) | Self::Flushed(_) => Lane::Batches,
            Self::Consensus(_)
            | Self::Status(_)
            | Self::Pulse(_)
            | Self::Flush { .. }
            | Self::Handovers { .. }
            | Self::Abridged(_)
            | Self::Unabridge(_)
            | Self::Room(_)
            | Self::Full(_)
            | Self::Part(_)
            | Self::Foreword(_)
            | Self::Remainder(_)
            | Self::Join(_)
            | Self::Tending(_)
            | Self::Placed { .. }
            | Self::Ask { .. } => Lane::Votes,
            // A certified block follows its batches, so that nobody asks for what is on its way.
            Self::Batches(_) | Self::Transactions(_) | Self::Certified { .. } | Self::UpToDate => {
                Lane::Batches
            }
            Self::Reply { .. } | Self::Archive(_) => Lane::CatchUp,
            Self::Mempool(exchange) => exchange.lane(),
        }
    }

    /// Its name in logs and metrics.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Consensus(_) => "consensus",
            Self::Status(_) => "status",
            Self::Pulse(_) => "pulse",
            Self::Archive(_) => "archive",
            Self::Batches(_) => "batches",
            Self::Transactions(_) => "transactions",
            Self::Certified { .. } => "certified",
            Self::UpToDate => "up_to_date",
            Self::Flush { .. } => "flush",
            Self::Flushed(_) => "flushed",
            Self::Handovers { .. } => "handovers",
            Self::Abridged(_) => "abridged",
            Self::Unabridge(_) => "unabridge",
            Self::Room(_) => "room",
            Self::Full(_) => "full",
            Self::Part(_) => "part",
            Self::Foreword(_) => "foreword",
            Self::Remainder(_) => "remainder",
            Self::Join(_) => "join",
            Self::Tending(_) => "tending",
            Self::Placed { .. } => "placed",
            Self::Ask { .. } => "ask",
            Self::Reply { .. } => "reply",
            Self::Mempool(exchange) => exchange.name(),
        }
    }
}
