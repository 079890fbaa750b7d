//! The way of a transaction from its arrival until it is in a batch that the producers hold.
//!
//! | Module | Job |
//! | --- | --- |
//! | `verify`, `verified`, `proven` | the checks that need no state, which other threads make first, and only once |
//! | `unchecked` | the batches that a producer which is behind takes without those |
//! | `overload` | decides how much of each class to take, at the door and in the inbox |
//! | `inbox` | admits transactions, and keeps them on disk until a confirmed block holds them |
//! | `intake` | hands what arrives to the inbox, whose jobs judge and store it |
//! | `outbox` | queues what is admitted, and seals or forwards it |
//! | `window`, `receipts` | how much may be on its way, and word of what has arrived |
//! | `backpressure` | tells followers to stop admitting while blocks have no room for what they forward |
//! | `spreader`, `relay` | take a batch to the other producers, whole or in pieces |
//! | `custody` | finds a second node to hold what must not depend on this one |
//! | `flush` | keeps a leader from proposing a transaction whose cancel has yet to reach it |

mod backpressure;
mod custody;
mod flush;
pub(crate) mod inbox;
mod intake;
mod outbox;
mod overload;
mod proven;
mod queue;
mod receipts;
mod relay;
mod spreader;
mod unchecked;
mod verified;
mod verify;
mod window;

use std::collections::BTreeSet;
use std::sync::Arc;

use hashbrown::HashSet;
use marrowgate_disk::Disk;
use marrowgate_store::segments::Location;
use marrowgate_types::{
    BatchHash, BatchKind, BlockRef, Epoch, Height, Params, Timestamp, Transaction, Units,
};

use self::custody::Custody;
use self::intake::Intake;
use self::outbox::Outbox;
use self::overload::{Budgets, Measures};
pub use self::overload::{Door, Passage, Shortage};
pub(crate) use self::proven::Proven;
use self::receipts::Receipts;
use self::relay::Relay;
use self::spreader::SMALL_BYTES;
pub(crate) use self::verified::Verified;
pub use self::verify::Verifier;
use self::window::Name;
use crate::chain::batches::Batches;
use crate::chain::tree::Trunk;
use crate::io::Io;
use crate::limits::{blocks_in, relayed_cancel_blocks_left, window_ms};
use crate::peers::{Link, Peers};
use crate::pool::inbox::{BULKY_BYTES, Inbox, Load, Pending, Source};
use crate::{Action, BlockLog, Config, Exchange, Halt, HeldBatch, Job, JobKind, Peer, Place, Pool};

/// The most receipts that are kept from followers. An honest one has far fewer flights.
const MAX_WITHHELD: usize = 8_192;

pub(crate) struct Mempool {
    intake: Intake,
    outbox: Outbox,
    relay: Relay,
    custody: Custody,
    receipts: Receipts,
    door: Door,
    pool_bytes: u64,
    /// The receipts for followers, which get them only while the outbox has room for the like. That is what
    /// slows a follower to the pace of the links above it. Each says whether it is for bulky ones.
    withheld: Vec<(Peer, Name, bool)>,
    /// A follower's last upstream, and when that link was made.
    upstream: Option<(Peer, u64)>,
    /// Whether it has been told to hand over what it holds.
    stopping: bool,
    /// What its followers were last to be told.
    was_full: bool,
    /// Whether a batch that was kept unchecked is being checked.
    is_checking: bool,
}

/// The rest of the node, as far as the mempool may see it.
pub(crate) struct Around<'a> {
    pub(crate) io: Io<'a>,
    pub(crate) peers: &'a mut Peers,
    pub(crate) chain: &'a Trunk,
    pub(crate) batches: &'a mut Batches,
    pub(crate) verifier: &'a Verifier,
    /// The steady clock, which the door's other callers have too.
    pub(crate) steady: crate::Moment,
    /// Whether transactions carry real signatures. Only a simulator's do not.
    pub(crate) signed: bool,
    /// Whether the node has caught up.
    pub(crate) ready: bool,
    /// Whether it takes forwarded transactions and sends cancels on, as it may before that in a halt.
    pub(crate) relays: bool,
    /// A follower's upstream, while blocks come through it.
    pub(crate) upstream: Option<Peer>,
    /// The batches that have come, each with whether the store took it as new.
    pub(crate) arrived: Vec<(HeldBatch, bool)>,
    /// The batches of which another piece has come.
    pub(crate) coming: Vec<BatchHash>,
    /// Set when blocks that could not be undone now can, or may have got a batch that they lacked.
    pub(crate) has_changed_blocks: bool,
    /// The stages of waits that have ended, with their milliseconds.
    pub(crate) timed: Vec<(crate::WaitStage, u64)>,
}

/// What to do with the result of one of this part's jobs, back on the replica's thread.
pub(crate) type Sequel = Box<dyn FnOnce(&mut Mempool, &mut Around<'_>) + Send>;

impl Around<'_> {
    /// Keeps a batch that came ahead of its block, or just behind it.
    fn hold(&mut self, batch: HeldBatch) {
        let new = self.batches.insert(batch.clone());
        self.arrived.push((batch, new));
    }

    fn is_mesh(&self, peer: Peer) -> bool {
        self.io.me.producer().is_some() && peer.producer().is_some()
    }

    /// The producers that batches are sent to. One that is silent or far behind would only queue
    /// them, and fetches what it needs with the blocks. But one that finality needs gets them however
    /// far behind it is, so that its acknowledgements set the pace and it can catch up.
    fn recipient_links(&self) -> impl Iterator<Item = (Peer, &Link)> + Clone {
        let heard =
            self.peers.links.iter().map(|(&peer, link)| (peer, link)).filter(|&(peer, link)| {
                self.is_mesh(peer) && !link.is_quiet(self.io.params, self.io.uptime_ms)
            });
        let height = self.chain.confirmed().block.height.0;
        let mut least = height.saturating_sub(blocks_in(self.io.params, 4_000, 3));
        let (heights, needed) = (
            heard.clone().map(|(_, it)| it.status.confirmed.0),
            self.io.committee.final_quorum() - 1,
        );
        if heights.clone().filter(|&it| it >= least).count() < needed {
            let mut heights = Vec::from_iter(heights);
            heights.sort_unstable();
            least = heights.get(heights.len().saturating_sub(needed)).map_or(0, |&it| it);
        }
        heard.filter(move |(_, link)| link.status.confirmed.0 >= least)
    }

    /// How many producers a batch's sample is drawn from. With few to spare, one that it leaves out may
    /// be the one that sets the pace, so then each stands only for itself.
    fn sampled_producers(&self) -> usize {
        let (size, quorum) = (self.io.producers, self.io.committee.final_quorum());
        if 2 * (self.peers.producers_heard + 1) >= size + quorum { size } else { 1 }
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
        let job = Job::new(kind, || {
            let result = work()?;
            Ok::<Sequel, _>(Box::new(|mempool, around| then(mempool, around, result)))
        });
        self.io.act(Action::Run(job));
    }
}

impl Mempool {
    /// The mempool of a node whose log is confirmed up to `confirmed`.
    pub(crate) fn open(
        config: &Config,
        epoch: &Arc<Epoch>,
        me: Peer,
        disk: &Arc<dyn Disk>,
        log: &BlockLog,
        confirmed: Height,
    ) -> Result<Self, Halt> {
        let logged = |block: &BlockRef| {
            block.height <= confirmed
                && matches!(log.entry(block.height), Ok(Some(it)) if it.block == *block)
        };
        let inbox =
            Inbox::open(disk.clone(), epoch.clone(), me, config.settings.pool_bytes, logged)?;

        let (relay, receipts, withheld, upstream, stopping) = Default::default();
        Ok(Self {
            outbox: Outbox::new(inbox.pool()),
            intake: Intake::new(inbox),
            relay,
            custody: Custody::new(config.entropy),
            receipts,
            door: Door::default(),
            pool_bytes: config.settings.pool_bytes,
            withheld,
            upstream,
            stopping,
            was_full: false,
            is_checking: false,
        })
    }

    /// Does what is due.
    pub(crate) fn pass(&mut self, around: &mut Around<'_>) {
        self.notice_new_upstream(around);
        self.outbox.pass(around);
        self.send_receipts(around);
        self.push_back(around);
        self.custody.pursue(around, &mut self.outbox.window);
        self.admit(around);
    }

    /// What went to the last upstream may have gone no further, so a follower sends it all again. But
    /// while the chain stands still it leaves out what it has seen in a batch, or producers who are
    /// behind with their checks would get all their work again. The repeats cover that once blocks come.
    fn notice_new_upstream(&mut self, around: &mut Around<'_>) {
        let Some(peer) = around.upstream.filter(|_| around.relays) else { return };
        let link = (peer, around.peers.links[&peer].since_ms);
        if self.upstream.replace(link).is_some_and(|last| last != link) {
            let (pool, last_block) = (self.pool(), around.chain.confirmed().state.time());
            let stands_still = around.io.now.ms_since(last_block) > window_ms(around.io.params);
            let held = around.batches.of_kind(BatchKind::Ordinary).filter(|_| stands_still);
            let held = Vec::from_iter(held.cloned());
            Self::send_again(around, move || {
                let batched: HashSet<_> =
                    held.iter().flat_map(|it| it.transactions()).map(Transaction::id).collect();
                let mut pending = pool.being_sent();
                pending.retain(|it| !batched.contains(&it.transaction.id()));
                pending
            });
        }
    }

    /// What it has sent on may have gone no further, whether it has got a seat or lost one.
    pub(crate) fn change_role(&mut self, around: &mut Around<'_>) {
        let (inbox, me) = (self.intake.inbox.clone(), around.io.me);
        let height = around.chain.confirmed().block.height;
        Self::send_again(around, move || inbox.lock().change_role(me, height));
    }

    fn send_again(around: &mut Around<'_>, find: impl FnOnce() -> Vec<Pending> + Send + 'static) {
        around.run(
            JobKind::Settle,
            move || Ok(find()),
            |mempool, around, mut pending| {
                let unsent = mempool.custody.unsent();
                pending.retain(|it| !unsent.contains(&it.transaction.id()));
                mempool.outbox = Outbox::new(mempool.pool());
                mempool.outbox.extend(pending, around.io.uptime_ms);
            },
        );
    }

    pub(crate) fn receive(&mut self, around: &mut Around<'_>, from: Peer, message: Exchange) {
        let is_placed = around.peers.links.get(&from).is_some_and(|link| link.gives != Place::None);
        match message {
            Exchange::Keep { id, blocks, forwarded, transactions }
                if is_placed || around.is_mesh(from) =>
            {
                let copy = (forwarded && is_placed).then(|| transactions.clone());
                self.submit(around, Source::Keep { peer: from, id, blocks }, transactions);
                copy.into_iter().for_each(|copy| self.take_forwarded(around, from, copy));
            }
            Exchange::Keep { .. } => {}
            Exchange::Kept { id, all } => {
                self.custody.answered(&mut self.outbox.window, around.io.uptime_ms, from, id, all)
            }
            Exchange::Piece(piece) => self.take_piece(around, from, piece),
            Exchange::Receipts(names) => {
                for name in names {
                    self.outbox.receipt(around, from, name);
                }
            }
        }
    }

    /// Takes a batch that has come whole.
    fn take_sent_batch(&mut self, around: &mut Around<'_>, from: Peer, batch: HeldBatch) {
        self.acknowledge_whole(around, from, &batch);
        self.take_batch(around, batch);
    }

    fn acknowledge_whole(&mut self, around: &Around<'_>, from: Peer, batch: &HeldBatch) {
        if around.is_mesh(from) && batch.size_bytes() > SMALL_BYTES {
            self.receipts.owe(around, from, batch.hash().0);
        }
    }

    fn take_batch(&mut self, around: &mut Around<'_>, batch: HeldBatch) {
        self.outbox.spreader.count(&around.io, batch.size_bytes(), false);
        around.hold(batch);
    }

    /// Takes transactions from a follower that has a place here.
    pub(crate) fn take_forwarded(
        &mut self,
        around: &mut Around<'_>,
        from: Peer,
        transactions: Vec<Transaction>,
    ) {
        if let Some(first) = transactions.first().filter(|_| self.withheld.len() < MAX_WITHHELD) {
            self.withheld.push((from, first.id().0, first.size_bytes() > BULKY_BYTES));
        }
        self.submit(around, Source::Follower, transactions);
    }

    fn send_receipts(&mut self, around: &mut Around<'_>) {
        if !self.withheld.is_empty() {
            let room = self.budgets(around);
            let has_room = |bulky| if bulky { room.bulky_bytes } else { room.ordinary_bytes } > 0;
            let due = self.withheld.extract_if(.., |&mut (.., bulky)| has_room(bulky));
            due.for_each(|(peer, name, _)| self.receipts.owe(around, peer, name));
        }
        self.receipts.send(&mut around.io, false);
    }

    /// Sends the receipts that could have waited, so that they share the packets of a heartbeat.
    pub(crate) fn join_heartbeat(&mut self, io: &mut Io<'_>) {
        self.receipts.send(io, true);
    }

    /// The batches for this leader's block of `time`, on a parent at `parent_height` whose unconfirmed
    /// ancestors have `taken` some. It first seals what it holds itself.
    pub(crate) fn fill_block(
        &mut self,
        around: &mut Around<'_>,
        named: &[BatchHash],
        budget: Units,
        taken: &BTreeSet<BatchHash>,
        parent_height: Height,
        time: Timestamp,
    ) -> Vec<BatchHash> {
        self.outbox.seal_for_block(around);
        let (mut batches, cancels) = match around.has_heard_of_cancels(time) {
            true => around.batches.choose(named, budget, taken, parent_height.0),
            false => Default::default(),
        };
        batches.extend(self.outbox.seal_copies(around, &cancels));
        batches
    }

    /// The batches that this producer may name next, ahead of its block, and their weight.
    pub(crate) fn fill_part(
        &self,
        around: &mut Around<'_>,
        named: &[BatchHash],
        budget: Units,
        taken: &BTreeSet<BatchHash>,
        parent_height: Height,
    ) -> (Vec<BatchHash>, Units) {
        self.outbox.hold_back(around);
        match around.has_heard_of_cancels(around.io.now) {
            true => around.batches.choose_part(named, budget, taken, parent_height.0),
            false => Default::default(),
        }
    }

    /// Drops from the outbox what the blocks that this node has caught up on already hold.
    pub(crate) fn sift_outbox(&mut self, around: &mut Around<'_>) {
        let (mut queued, pool) = (self.outbox.take_all(), self.pool());
        if !queued.is_empty() {
            let sift = move || {
                queued.retain(|pending| pool.contains(pending.transaction.id()));
                Ok(queued)
            };
            around.run(JobKind::Settle, sift, |mempool, around, left| {
                mempool.outbox.extend(left, around.io.uptime_ms);
            });
        }
    }

    /// Whether it has room for less than a block of forwarded cancels. That last block is for those
    /// that followers acknowledge before they hear of this.
    pub(crate) fn is_nearly_full_of_cancels(
        &self,
        batches: &Batches,
        params: &Params,
        producers: usize,
    ) -> bool {
        let (sent, others) = self.outbox.cancels_weight(batches);
        let own = sent.max(self.load().weight(BatchKind::Cancels));
        relayed_cancel_blocks_left(params, producers as u64, own, others) <= 1
    }

    /// The size of what this node has admitted and has yet to send on.
    pub(crate) fn backlog_bytes(&self) -> u64 {
        self.outbox.bytes() as u64
    }

    /// The producers that keep this one from sending, and so from taking, all that it is offered.
    pub(crate) fn holding_up(&self, params: &Params, now_ms: u64) -> Vec<Peer> {
        self.outbox.holding_up(params, now_ms)
    }

    /// How much more the node may take.
    fn budgets(&mut self, around: &Around<'_>) -> Budgets {
        let keepers_bytes = self.custody.room_bytes(&around.io, &self.outbox.window);
        let (pool_bytes, measures) = (self.pool_bytes, self.outbox.measure(around));
        let last_block = self.intake.last_block;
        // What a block with room has passed over has not reached the leaders, and competes with nothing.
        let others = around.batches.others_weight(if last_block.is_full { u64::MAX } else { 1 });
        Budgets::of(
            around.io.params,
            Measures { keepers_bytes, pool_bytes, last_block, others, ..measures },
        )
    }

    pub(crate) fn door(&self) -> Door {
        self.door.clone()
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
