//! The way of a transaction from its arrival until it is in a batch that the producers hold.
//!
//! | Module | Job |
//! | --- | --- |
//! | `intake` | hands what arrives to the inbox, whose jobs judge and store it |
//! | `outbox` | queues what is admitted, and seals or forwards it |

mod intake;
mod outbox;

use self::intake::Intake;
use self::outbox::Outbox;
use crate::batches::Batches;
use crate::inbox::{Inbox, Load};
use crate::io::Io;
use crate::peers::Peers;
use crate::segments::Location;
use crate::tree::Chain;
use crate::{Action, Halt, HeldBatch, Job, JobKind, Peer, Pool};

pub(crate) struct Mempool {
    intake: Intake,
    outbox: Outbox,
}

/// The rest of the node, as far as the mempool may see it.
pub(crate) struct Around<'a> {
    pub(crate) io: Io<'a>,
    pub(crate) peers: &'a Peers,
    pub(crate) chain: &'a Chain,
    pub(crate) batches: &'a mut Batches,
    /// Whether the node has caught up.
    pub(crate) ready: bool,
    /// A follower's upstream, while blocks come through it.
    pub(crate) upstream: Option<Peer>,
    /// The batches that have come, each with whether the store took it as new.
    pub(crate) arrived: Vec<(HeldBatch, bool)>,
}

impl Around<'_> {
    /// Keeps a batch that came ahead of its block, or just behind it.
    pub(crate) fn hold(&mut self, batch: HeldBatch) {
        let new = self.batches.insert(batch.clone());
        self.arrived.push((batch, new));
    }

    fn run<T: Send + 'static>(
        &mut self,
        kind: JobKind,
        work: impl FnOnce() -> Result<T, Halt> + Send + 'static,
        then: impl FnOnce(&mut Mempool, &mut Around<'_>, T) + Send + 'static,
    ) {
        let job = Job::new(kind, work, |replica, result| {
            replica.with_mempool(|mempool, around| then(mempool, around, result));
        });
        self.io.act(Action::Run(job));
    }
}

impl Mempool {
    pub(crate) fn new(inbox: Inbox) -> Self {
        Self { intake: Intake::new(inbox), outbox: Outbox::default() }
    }

    pub(crate) fn pool(&self) -> Pool {
        self.intake.pool.clone()
    }

    /// How much the pool held after the inbox's last job.
    pub(crate) fn load(&self) -> Load {
        self.intake.load
    }

    /// Where the oldest transaction is that this node has acknowledged and no confirmed block holds.
    pub(crate) fn oldest(&self) -> Option<Location> {
        self.intake.oldest
    }
}
