//! What a replica shows of itself.

use std::fmt;
use std::sync::Arc;

use marrowgate_consensus::Hindrance;
use marrowgate_ledger::State;
use marrowgate_types::{BlockRef, Certificate, Epoch, Height, ProducerId, Round, Timeline, Vote};

use crate::{AsOf, Endpoint, LoggedBlock, Peer, StageTimes, WaitStage};

/// A block with the state that it leads to.
#[derive(Debug, Clone)]
pub struct Tip {
    /// The block.
    pub block: BlockRef,
    /// The state after it.
    pub state: State,
    /// Its certificate. A final block has one unless it is the genesis.
    pub certificate: Option<Arc<Certificate>>,
}

/// The rounds of the last blocks that a node has told its followers are confirmed and final.
#[derive(Debug, Clone, Copy, Default)]
#[allow(missing_docs, reason = "the names say it")]
pub struct PassedOn {
    pub confirmed: Round,
    pub finalized: Round,
}

/// A node at one moment.
#[derive(Debug, Clone)]
pub struct View {
    /// Whether it has caught up with all that it has heard of.
    pub ready: bool,
    /// What it is doing about that.
    pub activity: Activity,
    /// When it last knew that it lacked nothing.
    pub as_of: AsOf,
    /// When it last knew, beside that, that no later block was final anywhere.
    pub final_as_of: AsOf,
    /// Whether too few producers' clocks bear out the time by which blocks are dated.
    pub doubts_time: bool,
    /// Whether it is a follower that has for a while met only nodes that are full.
    pub lacks_place: bool,
    /// Whether it is a producer that runs blocks well after a majority has.
    pub is_lagging: bool,
    /// Whether it has met damaged state, and has put off the stop after which it mends that.
    pub is_damaged: bool,
    /// Whether it has lost its seat, and cannot tell that any node will go on admitting it.
    pub is_leaving: bool,
    /// How many links lie between a producer and it. That is 0 unless it is a follower that is fed and ready.
    pub depth: usize,
    /// What it holds and lacks of the chain's history.
    pub history: crate::HistoryReport,
    /// Its id, if it is a producer.
    pub producer: Option<ProducerId>,
    /// Whether its votes are reaching the latest blocks, and count in full.
    pub voting: bool,
    /// What doubts about the producers' disks are holding up, as far as a producer knows.
    pub hindrance: Option<Hindrance>,
    /// A producer's round, or the round of a follower's last block.
    pub round: Round,
    /// The last confirmed block.
    pub confirmed: Tip,
    /// The last final block.
    pub finalized: Tip,
    /// The first block of the log's unbroken range, as of the last checkpoint.
    pub log_start: Height,
    /// The timeline that it has joined.
    pub timeline: Timeline,
    /// How many other timelines it has met in the last few minutes.
    pub other_timelines: usize,
    /// What its followers may show already. It passes a block on before it has run and saved it.
    pub passed_on: PassedOn,
    /// How each producer of the current epoch is doing, by id.
    pub producers: Vec<ProducerView>,
    /// A producer's times for each [stage](WaitStage) of the wait.
    pub stages: Option<[StageTimes; WaitStage::ALL.len()]>,
    /// Its links.
    pub peers: Vec<PeerView>,
    /// Proof of a double vote, for each producer that was seen to cast one.
    pub double_votes: Vec<(Vote, Vote)>,
    /// Figures for metrics.
    pub counters: Counters,
}

impl View {
    /// How this node is doing as a producer, if it has a seat in the epoch of the next block.
    pub fn own_health(&self) -> Option<&ProducerView> {
        self.producers.get(self.epoch().committee.position(self.producer?)?)
    }

    /// The epoch of the next block.
    pub fn epoch(&self) -> &Epoch {
        self.confirmed.state.epoch()
    }

    /// How many more producers are healthy than `quorum` needs.
    pub fn margin(&self, quorum: usize) -> i32 {
        let healthy = self.producers.iter().filter(|it| it.condition == Condition::Healthy);
        healthy.count() as i32 - quorum as i32
    }

    /// Whether clients may read its chain. Otherwise it serves nothing but its status.
    pub fn is_readable(&self) -> bool {
        self.ready || self.activity == Activity::CutOff
    }
}

/// How far a node is from serving clients.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Activity {
    /// It has not yet heard how far the chain has come.
    Connecting,
    /// It is fetching and running blocks.
    CatchingUp {
        /// The last confirmed block that it knows of.
        target: Height,
    },
    /// It is fetching a final state.
    SyncingState {
        /// That state's height.
        target: Height,
        /// How much of it is here.
        bytes: u64,
        /// About how large it is.
        total_bytes: u64,
        /// How long the rest would take at the rate so far, once there is one.
        left_ms: Option<u64>,
    },
    /// The chain that its peers show has not had the committee that it trusts.
    Distrusting,
    /// It has heard nothing of the chain for a few slots, so what it has may be stale.
    CutOff,
    /// It is ready, and has recent word that it lacks nothing.
    Current,
}

impl fmt::Display for Activity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Connecting => write!(f, "connecting"),
            Self::CatchingUp { target } => write!(f, "catching up to block {target}"),
            Self::SyncingState { target, bytes, total_bytes, left_ms } => {
                let [here, all] = [bytes, total_bytes].map(|bytes| bytes.div_ceil(1_000_000));
                write!(f, "fetching the state of block {target}: {here} of about {all} MB")?;
                left_ms.map_or(Ok(()), |ms| write!(f, ", about {} s left", ms.div_ceil(1_000)))
            }
            Self::Distrusting => write!(f, "on a chain that has not had its trusted committee"),
            Self::CutOff => write!(f, "cut off, or the chain has stopped"),
            Self::Current => write!(f, "current"),
        }
    }
}

/// One producer, as a node sees it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ProducerView {
    /// What is wrong with it, if anything.
    pub condition: Condition,
    /// The last block that it is known to have.
    pub height: Option<Height>,
    /// Its rounds that the chain has skipped since this node started.
    pub missed_turns: u64,
    /// How long after a proposal its first vote usually arrives.
    pub vote_delay_ms: Option<u64>,
    /// The last round trip to it.
    pub round_trip_ms: Option<u64>,
    /// How far its clock is ahead of the time that the producers keep together.
    pub clock_error_ms: Option<i64>,
    /// What it last said of its machine.
    pub vitals: Option<crate::Vitals>,
    /// The part of it that cannot keep up, by those figures or because it holds up this node's batches.
    pub strain: Option<crate::Strain>,
}

/// What is wrong with a producer, if anything.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Condition {
    /// It votes in good time.
    Healthy,
    /// It has no link to this producer, or says nothing on it.
    Unreachable,
    /// It has restarted, and its votes do not count in full yet.
    Recovering,
    /// It is not voting on the latest blocks, or has not run them.
    Behind,
    /// It votes, but has yet to get its share of history back.
    Rebuilding,
    /// Its votes or its blocks come late.
    Slow,
    /// It has no link to some other healthy producer, so the two cannot both be counted on.
    Split,
    /// It has missed its last turn, which is all that a follower can tell.
    Absent,
    /// This follower is not current, so the chain tells it nothing of the present.
    Unknown,
}

impl Condition {
    /// Its name in the API.
    pub fn name(self) -> &'static str {
        match self {
            Self::Healthy => "healthy",
            Self::Unreachable => "unreachable",
            Self::Recovering => "recovering",
            Self::Behind => "behind",
            Self::Rebuilding => "rebuilding",
            Self::Slow => "slow",
            Self::Split => "split",
            Self::Absent => "absent",
            Self::Unknown => "unknown",
        }
    }
}

/// One link.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PeerView {
    /// Who is at the other end.
    pub peer: Peer,
    /// Where it says that it can be dialled.
    pub endpoint: Option<Endpoint>,
    /// The confirmed height that it claims.
    pub confirmed: Height,
    /// What the link is for.
    pub relation: Relation,
}

/// What a link is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Relation {
    /// Both ends are producers.
    Mesh,
    /// The peer feeds this node.
    Upstream,
    /// This node feeds the peer.
    Downstream,
    /// One end keeps the other in reserve, or is still asking for a place.
    Spare,
}

/// Totals since the start, and some present sizes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Counters {
    /// Times that the chain went on without a block that this node had executed.
    pub fork_switches: u64,
    /// Confirmed blocks that were undone.
    pub abandoned_blocks: u64,
    /// Rounds that this producer led and that gave the chain no block.
    pub missed_turns: u64,
    /// Batches that had to be asked for.
    pub fetched_batches: u64,
    /// Blocks that had to be asked for.
    pub fetched_blocks: u64,
    /// Blocks that were run in parts, ahead of their proposals.
    pub streamed_blocks: u64,
    /// Blocks that had to be run in one piece after that.
    pub rerun_blocks: u64,
    /// Checkpoints written.
    pub checkpoints: u64,
    /// State syncs finished.
    pub state_syncs: u64,
    /// Peers dropped for bad data or silence.
    pub dropped_peers: u64,
    /// Transactions that await a block.
    pub pool_transactions: u64,
    /// Their encoded size.
    pub pool_bytes: u64,
    /// The encoded size of the batches that await a block.
    pub held_batch_bytes: u64,
    /// The heaviest block that the producers can run in time, as far as a producer knows.
    pub capacity_units: u64,
    /// The encoded size of the transactions that have yet to be sealed or forwarded.
    pub outbox_bytes: u64,
}

/// A change of the view. Each is published only once the block log shows it.
#[derive(Debug, Clone)]
pub enum Update {
    /// The next block is confirmed.
    Confirmed(Arc<LoggedBlock>),
    /// This block and all below it are final.
    Final(BlockRef),
    /// Confirmed blocks are undone. The blocks of the new branch follow.
    Abandoned {
        /// The last height that stands.
        above: Height,
    },
    /// State sync has jumped to this final block. Whatever was confirmed but not final is void.
    Synced(Tip),
    /// The node has caught up, or has fallen behind.
    Ready(bool),
    /// It has later word that it lacks nothing, or has begun or ceased to lag.
    Fresh,
    /// It is about to send followers a certificate. Its view must be published before that leaves.
    PassingOn,
}
