//! Slow work, packed up for whoever drives the replica.
//!
//! A job owns all that it needs. It changes nothing that the replica's thread reads, so a run is
//! decided by the order of its events alone.

use std::any::Any;
use std::fmt;

use marrowgate_types::Units;

use crate::Halt;

/// Jobs of one queue run one at a time, in order. Queues run beside each other.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Queue {
    /// Writes the vote record. Every vote waits for it.
    Votes,
    /// Runs blocks.
    Execute,
    /// Writes the block log.
    Log,
    /// Admits and settles transactions.
    Inbox,
    /// Joins batches from their pieces, and checks them.
    Pieces,
    /// Reads back blocks and recomputes old states, which the chain waits for.
    Restore,
    /// Reads blocks for peers.
    Read,
    /// Reads state for peers, which no one's blocks wait for.
    ReadState,
    /// Writes state.
    Checkpoint,
    /// Long work that nothing waits for.
    Prune,
    /// Writes the archive.
    Archive,
}

impl Queue {
    /// Every queue, the most urgent first.
    pub const ALL: [Self; 11] = [
        Self::Votes,
        Self::Execute,
        Self::Log,
        Self::Inbox,
        Self::Pieces,
        Self::Restore,
        Self::Read,
        Self::ReadState,
        Self::Checkpoint,
        Self::Prune,
        Self::Archive,
    ];
}

/// What a job does.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum JobKind {
    /// Syncs the vote record.
    SaveVotes,
    /// Writes the proofs of double votes.
    SaveProofs,
    /// Runs the continuations and released calls that are due, ahead of the slot.
    Begin,
    /// Runs transactions that a leader has named before its proposal.
    Part,
    /// Runs a block's transactions, or the rest of them.
    Execute,
    /// Recomputes an old state from the block log.
    Restore,
    /// Reads back a block that is to be run.
    Load,
    /// Logs a block and its batches, before any vote on it.
    WriteBlock,
    /// Logs that blocks are confirmed or final.
    Commit,
    /// Checks transactions and syncs those that pass.
    Admit,
    /// Drops from the pool what confirmed blocks hold.
    Settle,
    /// Joins a batch from its pieces, and checks its signatures.
    Join,
    /// Reads blocks or batches.
    Serve,
    /// Reads chunks of state, or estimates their size.
    ServeState,
    /// Writes state.
    Checkpoint,
    /// Frees old state.
    Prune,
    /// Stores chunks that state sync has fetched.
    Import,
    /// Seals, fills in or scrubs a segment of the archive.
    Archive,
    /// Reads or restores a part of one.
    Recall,
}

impl JobKind {
    /// The name in metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::SaveVotes => "save_votes",
            Self::SaveProofs => "save_proofs",
            Self::Begin => "begin",
            Self::Part => "part",
            Self::Execute => "execute",
            Self::Restore => "restore",
            Self::Load => "load",
            Self::WriteBlock => "write_block",
            Self::Commit => "commit",
            Self::Admit => "admit",
            Self::Settle => "settle",
            Self::Join => "join",
            Self::Serve => "serve",
            Self::ServeState => "serve_state",
            Self::Checkpoint => "checkpoint",
            Self::Prune => "prune",
            Self::Import => "import",
            Self::Archive => "archive",
            Self::Recall => "recall",
        }
    }

    fn queue(self) -> Queue {
        match self {
            Self::SaveVotes => Queue::Votes,
            Self::Begin | Self::Part | Self::Execute => Queue::Execute,
            Self::WriteBlock | Self::Commit => Queue::Log,
            Self::Admit | Self::Settle => Queue::Inbox,
            Self::Join => Queue::Pieces,
            Self::Serve | Self::Recall => Queue::Read,
            Self::ServeState => Queue::ReadState,
            Self::Archive => Queue::Archive,
            Self::Checkpoint | Self::Import | Self::SaveProofs => Queue::Checkpoint,
            Self::Prune => Queue::Prune,
            Self::Restore | Self::Load => Queue::Restore,
        }
    }
}

/// A piece of slow work.
pub struct Job {
    kind: JobKind,
    weight: Units,
    work: Box<dyn FnOnce() -> Done + Send>,
}

/// A job's result, to be handed back as [`Event::Done`](crate::Event::Done).
pub struct Done {
    result: Result<Box<dyn Any + Send>, Halt>,
    /// How long the job was ready to run and had no core, if the driver can tell.
    pub starved_ms: u64,
}

impl Job {
    /// A job that does `work` on its queue. Each part has its own type of result, and the replica
    /// routes a result by that type.
    pub(crate) fn new<T: Send + 'static>(
        kind: JobKind,
        work: impl FnOnce() -> Result<T, Halt> + Send + 'static,
    ) -> Self {
        let work = move || Done { result: work().map(|it| Box::new(it) as _), starved_ms: 0 };
        Self { kind, weight: Units::ZERO, work: Box::new(work) }
    }

    pub(crate) fn weighing(self, weight: Units) -> Self {
        Self { weight, ..self }
    }

    /// The weight of the transactions that it executes, for a simulator to charge time by.
    pub fn weight(&self) -> Units {
        self.weight
    }

    /// Where it must run.
    pub fn queue(&self) -> Queue {
        self.kind.queue()
    }

    /// What it does.
    pub fn kind(&self) -> JobKind {
        self.kind
    }

    /// Does the work. This blocks.
    pub fn run(self) -> Done {
        (self.work)()
    }
}

impl Done {
    /// The result if it is a `T`, and otherwise `self` again.
    pub(crate) fn of<T: 'static>(self) -> Result<T, Self> {
        let result = match self.result {
            Ok(result) => result.downcast().map(|it| *it).map_err(Ok),
            failed => Err(failed),
        };
        result.map_err(|result| Self { result, ..self })
    }

    /// Why the job failed, if it did.
    pub(crate) fn outcome(self) -> Result<(), Halt> {
        self.result.map(|result| assert!(result.is::<()>(), "no part has taken a job's result"))
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Job").field(&self.kind).finish()
    }
}

impl fmt::Debug for Done {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Done")
    }
}
