//! What the archive is lent while it runs, and what it asks of the node around it.

use marrowgate_store::LogError;
use marrowgate_types::Peer;

use crate::Archive;
use crate::message::ArchiveMessage;

/// The clock, and the way out.
pub struct Context {
    /// The clock for time-outs.
    pub uptime_ms: u64,
    /// The length of a slot.
    pub block_time_ms: u64,
    /// The uptime by which the next pass is due.
    pub wake_ms: u64,
    /// What the node is to do, in order.
    pub outputs: Vec<Output>,
}

/// The node's links, by what they are to the archive.
#[derive(Debug, Default)]
pub struct Links {
    /// Whom to ask for old blocks: a producer's colleagues, or a follower's upstream and then its spares.
    pub sources: Vec<Peer>,
    /// The followers that this node feeds and that are archives, or lead to one.
    pub toward_archives: Vec<Peer>,
    /// The node that feeds this one.
    pub upstream: Option<Peer>,
    /// The peers whose questions it answers, beside a producer's colleagues.
    pub served: Vec<Peer>,
}

/// Something that the archive asks of its node.
pub enum Output {
    /// Send a message to these peers.
    Send(Vec<Peer>, ArchiveMessage),
    /// Run a task on the queue for its kind, and apply its result to the archive.
    Run(TaskKind, Task),
}

/// Who waits for a task.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TaskKind {
    /// Nobody: it seals, fills in or scrubs a segment. These run one at a time, in order.
    Upkeep,
    /// A client or a peer may.
    Read,
}

/// Work that blocks. An error stops the node.
pub type Task = Box<dyn FnOnce() -> Result<TaskResult, LogError> + Send>;
/// What a task has left to do on the archive's own thread.
pub type TaskResult = Box<dyn FnOnce(&mut Archive) + Send>;

impl Context {
    pub(crate) fn send(&mut self, to: Vec<Peer>, message: ArchiveMessage) {
        if !to.is_empty() {
            self.outputs.push(Output::Send(to, message));
        }
    }

    /// Has `work` run off this thread, and gives its result to `then`.
    pub(crate) fn run<T: Send + 'static>(
        &mut self,
        kind: TaskKind,
        work: impl FnOnce() -> Result<T, LogError> + Send + 'static,
        then: impl FnOnce(&mut Archive, T) + Send + 'static,
    ) {
        let task = move || {
            let result = work()?;
            Ok(Box::new(move |archive: &mut Archive| then(archive, result)) as TaskResult)
        };
        self.outputs.push(Output::Run(kind, Box::new(task)));
    }

    /// Whether the uptime has reached `at_ms`. If not, there will be a pass when it does.
    pub(crate) fn reached(&mut self, at_ms: u64) -> bool {
        if at_ms > self.uptime_ms {
            self.wake_ms = at_ms.min(self.wake_ms);
        }
        at_ms <= self.uptime_ms
    }
}
