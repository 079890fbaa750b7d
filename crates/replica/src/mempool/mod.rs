//! The way of a transaction from its arrival until it is in a batch that the producers hold.
//!
//! | Module | Job |
//! | --- | --- |
//! | `intake` | hands what arrives to the inbox, whose jobs judge and store it |
//! | `outbox` | queues what is admitted, and seals or forwards it |
//! | `custody` | finds a second node to hold what must not depend on this one |
//! | `wire` | the messages between mempools |

mod custody;
mod intake;
mod outbox;
mod wire;

use marrowgate_types::Transaction;

use self::custody::Custody;
use self::intake::Intake;
use self::outbox::Outbox;
pub use self::wire::Exchange;
use crate::batches::Batches;
use crate::inbox::{Inbox, Load, Source};
use crate::io::Io;
use crate::peers::Peers;
use crate::segments::Location;
use crate::tree::Chain;
use crate::{Action, Halt, HeldBatch, Job, JobKind, Peer, Place, Pool};

pub(crate) struct Mempool {
    intake: Intake,
    outbox: Outbox,
    custody: Custody,
    /// Whether it has been told to hand over what it holds.
    stopping: bool,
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
    /// Set when blocks that could not be undone now can.
    pub(crate) may_undo: bool,
}

impl Around<'_> {
    /// Keeps a batch that came ahead of its block, or just behind it.
    pub(crate) fn hold(&mut self, batch: HeldBatch) {
        let new = self.batches.insert(batch.clone());
        self.arrived.push((batch, new));
    }

    fn is_mesh(&self, peer: Peer) -> bool {
        self.io.me.producer().is_some() && peer.producer().is_some()
    }

    /// The nodes that could keep this one's transactions: a producer's peers, or a follower's
    /// upstream and then its spares.
    fn keepers(&self) -> Vec<Peer> {
        let mut keepers = self.peers.matching(|peer, link| {
            let takes = self.is_mesh(peer) || link.gets != Place::None;
            takes && !link.is_quiet(self.io.params, self.io.uptime_ms)
        });
        keepers.sort_by_key(|&peer| Some(peer) != self.upstream);
        keepers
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
        let (outbox, custody, stopping) = Default::default();
        Self { intake: Intake::new(inbox), outbox, custody, stopping }
    }

    /// Does what is due.
    pub(crate) fn pass(&mut self, around: &mut Around<'_>) {
        self.send_transactions(around);
        self.custody.pursue(around);
        self.admit(around);
    }

    pub(crate) fn receive(&mut self, around: &mut Around<'_>, from: Peer, message: Exchange) {
        let is_placed = around.peers.links.get(&from).is_some_and(|link| link.gives != Place::None);
        match message {
            Exchange::Keep { id, blocks, transactions } if is_placed || around.is_mesh(from) => {
                self.submit(around, Source::Keep { peer: from, id, blocks }, transactions);
            }
            Exchange::Keep { .. } => {}
            Exchange::Kept { id, all } => self.custody.answered(from, id, all),
        }
    }

    /// Takes batches from their author, or from a follower's upstream.
    pub(crate) fn take_batches(
        &mut self,
        around: &mut Around<'_>,
        _: Peer,
        batches: Vec<HeldBatch>,
    ) {
        batches.into_iter().for_each(|batch| around.hold(batch));
    }

    /// Takes transactions from a follower that has a place here.
    pub(crate) fn take_forwarded(
        &mut self,
        around: &mut Around<'_>,
        _: Peer,
        transactions: Vec<Transaction>,
    ) {
        self.submit(around, Source::Follower, transactions);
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
