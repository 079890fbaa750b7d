//! Admission, and the promise that follows it.
//!
//! A transaction is acknowledged only once it is on disk, and leaves the pool only when a confirmed
//! block holds that very transaction. One that has since lost its nonce, expired or run out of
//! money still goes into a block, because that is how its sender learns its fate.
//!
//! What comes up the follower tree is judged at every step, as a client's is, but stays in memory
//! unless it is a cancel at a producer. So repeats and transactions that cannot pay get no further
//! than the first honest node.
//!
//! What another node asks this one to keep, and what undone blocks held, is on disk too. It *stands
//! by* in the pool, and is sent on only if no block has taken it by the time that it is due.
//!
//! Only jobs of the inbox's queue touch an [`Inbox`], so the replica's thread never reads state or
//! walks a block's transactions.

mod admit;
mod elsewhere;
mod journal;
mod lapsed;
mod lobby;
mod nonces;
mod pool;
mod table;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use marrowgate_disk::Disk;
use marrowgate_ledger::{self as ledger, Admission, State};
use marrowgate_store::segments::Location;
use marrowgate_types::{
    Action, Amount, BlockRef, Committee, Epoch, Height, Transaction, TxId, Units,
};

pub(crate) use self::admit::{Answer, Source, Submission, Verdict};
use self::elsewhere::Elsewhere;
pub use self::journal::has_unreadable_inbox;
use self::journal::{Held, Journal};
use self::lapsed::Lapsed;
use self::lobby::Lobby;
pub use self::pool::Pool;
use self::pool::Standing;
pub(crate) use self::pool::{BULKY_BYTES, Class, Load, Pending};
pub(crate) use self::table::warm;
use crate::chain::batches::waiting_bytes_per_block;
use crate::limits::{blocks_in, unpaid_weight};
use crate::{Halt, LogError, LoggedBlock, Peer, Refusal};

/// A follower forwards a transaction again at the same gap this often, and then doubles the gap up to
/// so many times. Each copy costs every node on its way a check.
const PROMPT_RESENDS: u8 = 2;
const MAX_DOUBLINGS: u8 = 3;

/// What the replica does after an inbox job.
#[derive(Debug, Default)]
pub(crate) struct Report {
    pub(crate) answers: Vec<Answer>,
    /// Transactions to put into batches or to forward.
    pub(crate) send: Vec<Pending>,
    pub(crate) load: Load,
    /// The first record that holds a pending transaction.
    pub(crate) oldest: Option<Location>,
    pub(crate) repeats_taken: u64,
    /// The time to retry, if a client's ordinary transaction has found no room.
    pub(crate) full_for_ms: Option<u64>,
    /// Whether blocks may have made room for forwarded transactions that wait for it.
    pub(crate) admission_is_due: bool,
    pub(crate) is_nearly_full: bool,
}

pub(crate) struct Inbox {
    /// That of the confirmed state, as of the last [`Self::tidy`].
    epoch: Arc<Epoch>,
    pool_bytes: u64,
    pool: Pool,
    lobby: Lobby,
    /// Whether the last admission left the pool no room for what waits in the lobby.
    is_nearly_full: bool,
    journal: Journal,
    /// Kept from one job to the next while the confirmed state stays the same.
    admission: Option<Admission>,
    elsewhere: Elsewhere,
    lapsed: Lapsed,
    /// A follower's transactions, by the height at which to forward them again or, if it only relays
    /// them, to forget them. A producer keeps none, since it holds its own batches until they are confirmed.
    overdue: Option<BTreeMap<Height, Vec<TxId>>>,
    /// What stands by, by the height at which to send it on.
    standby: BTreeMap<Height, Vec<TxId>>,
    /// What is written off and waits for its turn to be sent, the oldest first.
    written_off: VecDeque<TxId>,
    /// Every node holds the transactions of an undone block, so they take turns to send them on. This
    /// one lets so many blocks pass.
    turn: u64,
    unpaid_left: Units,
    /// Whether the pool holds every acknowledged transaction that may still take effect.
    is_complete: bool,
    /// How many transactions that were written off blocks have taken.
    repeats_taken: u64,
}

fn is_nonce_used(price: &Result<Amount, Refusal>) -> bool {
    matches!(price, Err(Refusal::Ledger(ledger::Refusal::NonceUsed { .. })))
}

/// A cancel may not, since its target may be in a batch.
fn may_stand_by(transaction: &Transaction) -> bool {
    !matches!(transaction.body().action, Action::Cancel { .. })
}

fn turn(committee: &Committee, me: Peer) -> u64 {
    me.producer().and_then(|id| committee.position(id)).unwrap_or(committee.size()) as u64
}

impl Inbox {
    pub(crate) fn open(
        disk: Arc<dyn Disk>,
        epoch: Arc<Epoch>,
        me: Peer,
        pool_bytes: u64,
        confirmed: impl Fn(&BlockRef) -> bool,
    ) -> Result<Self, Halt> {
        let committee = &epoch.committee;
        Ok(Self {
            pool_bytes,
            pool: Pool::default(),
            lobby: Lobby::default(),
            is_nearly_full: false,
            journal: Journal::open(disk, committee.chain(), confirmed)?,
            admission: None,
            elsewhere: Elsewhere::default(),
            lapsed: Lapsed::default(),
            overdue: me.producer().is_none().then(BTreeMap::new),
            standby: BTreeMap::new(),
            written_off: VecDeque::new(),
            turn: turn(committee, me),
            unpaid_left: Units::ZERO,
            is_complete: false,
            repeats_taken: 0,
            epoch,
        })
    }

    pub(crate) fn pool(&self) -> Pool {
        self.pool.clone()
    }

    /// Becomes the inbox of a producer or of a follower, and gives what must be sent again.
    pub(crate) fn change_role(&mut self, me: Peer, height: Height) -> Vec<Pending> {
        self.overdue = me.producer().is_none().then(BTreeMap::new);
        self.turn = turn(&self.epoch.committee, me);
        let written_off =
            self.pool.all().into_iter().filter(|it| it.standing == Standing::WrittenOff);
        self.written_off = written_off.map(|it| it.transaction.id()).collect();
        let pending = self.pool.being_sent();
        pending.iter().for_each(|it| self.remind(it, height));
        pending
    }

    /// Has the outbox send a transaction that is in the pool, or about to be.
    fn send(&mut self, pending: Pending, height: Height, report: &mut Report) {
        self.remind(&pending, height);
        report.send.push(pending);
    }

    /// Leaves a transaction to others for `blocks` more than it takes them when all is well.
    fn stand_by(&mut self, id: TxId, height: Height, blocks: u64) {
        let due = Height(height.0 + blocks_in(&self.epoch.params, 4_000, 3) + blocks);
        self.standby.entry(due).or_default().push(id);
    }

    fn remind(&mut self, pending: &Pending, height: Height) {
        // A relay forgets a block sooner, so that it does not take the next attempt for a repeat.
        let blocks = blocks_in(&self.epoch.params, 1_000, 3) - u64::from(pending.record.is_none());
        let blocks = blocks << pending.resends.saturating_sub(PROMPT_RESENDS).min(MAX_DOUBLINGS);
        if let Some(overdue) = &mut self.overdue {
            // Blocks park only so many calls, so one in a crowd is not lost because it is late.
            let is_crowd = pending.waits && pending.record.is_some();
            let ahead_bytes = if is_crowd { self.pool.lock().load.bytes } else { 0 };
            let due = Height(
                height.0 + blocks + ahead_bytes / waiting_bytes_per_block(&self.epoch.params),
            );
            overdue.entry(due).or_default().push(pending.transaction.id());
        }
    }

    fn finish(&self, report: Report) -> Report {
        let pool = self.pool.lock();
        Report {
            load: pool.load,
            oldest: pool.first_record(),
            repeats_taken: self.repeats_taken,
            is_nearly_full: self.is_nearly_full,
            ..report
        }
    }

    /// Stores the transactions of blocks that are about to be undone, for [`Self::rewind`] to find.
    pub(crate) fn store_undone(
        &mut self,
        blocks: impl Iterator<Item = Result<LoggedBlock, LogError>>,
    ) -> Result<(), Halt> {
        for block in blocks {
            for batch in block?.batches {
                self.journal.next_record()?;
                let transactions = batch.transactions().iter().cloned().map(Arc::new).collect();
                self.journal.append(Held::Kept, transactions)?;
            }
        }
        Ok(self.journal.sync()?)
    }

    /// Puts back what the blocks above `height` held, because they no longer count.
    pub(crate) fn rewind(&mut self, height: Height) {
        self.journal.rewind(height);
        self.is_complete = false;
    }

    /// Drops from the pool what a newly confirmed block holds.
    pub(crate) fn settle(&mut self, block: &LoggedBlock) -> Result<(), Halt> {
        for repeat in &block.outcome.repeats {
            let standing = self.pool.lock().get(repeat.id).map(|pending| pending.standing);
            self.repeats_taken += u64::from(standing == Some(Standing::WrittenOff));
        }
        for batch in &block.batches {
            let mut pool = self.pool.lock();
            if pool.load.transactions > 0 {
                pool.remove(batch.transactions());
            }
        }
        self.lobby.remove(block);
        let first_pending = self.pool.lock().first_record();
        Ok(self.journal.mark(block.reference, first_pending)?)
    }

    /// Does what is due once the chain has moved: deletes what is final, reads back what there is
    /// room for, and lists up to `resend` weight of what a follower must forward again. A node that
    /// is not ready would only pile up what it has written off.
    pub(crate) fn tidy(
        &mut self,
        state: &State,
        finalized: Height,
        resend: Units,
        is_ready: bool,
    ) -> Result<Report, Halt> {
        self.epoch = state.epoch().clone();
        self.unpaid_left = unpaid_weight(&self.epoch.params);
        // It holds a state that is no longer the confirmed one.
        self.admission = None;
        self.elsewhere.clear();
        self.lapsed.clear();
        self.journal.trim(finalized)?;
        let mut report = Report { send: self.overdue(state.height(), resend), ..Report::default() };
        while self.pool.lock().load.bytes < self.pool_bytes
            && let Some(records) = self.journal.read_back()?
        {
            let admission = &mut Admission::new(state);
            for (record, held, transactions) in records {
                for transaction in &transactions {
                    self.take_back(transaction, (record, held), admission, &mut report)?;
                }
            }
        }
        if !std::mem::replace(&mut self.is_complete, true) {
            self.take_back_live(state, &mut report)?;
        }
        self.send_due(state.height(), &mut report);
        report.admission_is_due = self.is_nearly_full || !self.lobby.is_empty();
        if is_ready {
            self.send_written_off(state.height(), &mut report);
        }
        Ok(self.finish(report))
    }

    /// Takes back what was acknowledged and has its nonce still, though the pool is full: the node would
    /// otherwise deny it, and name that nonce as free. It was all in the pool before, or in undone blocks.
    fn take_back_live(&mut self, state: &State, report: &mut Report) -> Result<(), Halt> {
        for (from, to) in std::iter::successors(self.journal.unread(), |&it| Journal::after(it)) {
            let admission = &mut Admission::new(state);
            for (record, held, transactions) in self.journal.read(from, to)? {
                for transaction in transactions.iter().filter(|_| held == Held::Acknowledged) {
                    if !is_nonce_used(&self.price(transaction, admission, state.time())?) {
                        self.take_back(transaction, (record, held), admission, report)?;
                    }
                }
            }
        }
        Ok(())
    }

    /// Sends on what has stood by for long enough.
    fn send_due(&mut self, height: Height, report: &mut Report) {
        let later = self.standby.split_off(&height.next());
        for id in std::mem::replace(&mut self.standby, later).into_values().flatten() {
            self.activate(id, height, report);
        }
    }

    /// Sends what one block's unpaid share holds of what is written off, and at least one.
    /// A follower's upstream would drop any more.
    fn send_written_off(&mut self, height: Height, report: &mut Report) {
        let mut room = unpaid_weight(&self.epoch.params).max(Units(1));
        while let Some(id) = self.written_off.pop_front_if(|_| room > Units::ZERO) {
            let Some(pending) = self.pool.lock().get(id).cloned() else { continue };
            room = room.saturating_sub(pending.weight);
            self.send(pending, height, report);
        }
    }

    fn activate(&mut self, id: TxId, height: Height, report: &mut Report) {
        let mut pool = self.pool.lock();
        if pool.get(id).is_some_and(|pending| pending.standing == Standing::Standby)
            && let Some(pending) = pool.update(id, |pending| pending.standing = Standing::Active)
        {
            drop(pool);
            self.send(pending, height, report);
        }
    }

    /// Returns a transaction from disk to the pool, unless it is still there.
    fn take_back(
        &mut self,
        transaction: &Arc<Transaction>,
        (record, held): (Location, Held),
        admission: &mut Admission,
        report: &mut Report,
    ) -> Result<(), Halt> {
        let (id, state) = (transaction.id(), admission.state().clone());
        let price = self.price(transaction, admission, state.time())?;
        let nonce_used = is_nonce_used(&price);
        if held == Held::Kept && nonce_used {
            let mut pool = self.pool.lock();
            if pool.get(id).is_some_and(|pending| {
                pending.standing == Standing::Standby && !pending.acknowledged
            }) {
                pool.remove(std::slice::from_ref(transaction));
            }
            return Ok(());
        }
        if !self.pool.contains(id) {
            let reserved = price.unwrap_or_default();
            let pending = Pending { reserved, ..self.describe(transaction, admission)? };
            self.pool.lock().insert(pending);
        }
        self.pool.lock().update(id, |pending| {
            pending.record = pending.record.or(Some(record));
            pending.acknowledged |= held == Held::Acknowledged;
        });
        let is_unsent = self.pool.lock().get(id).is_some_and(|it| it.standing == Standing::Standby);
        match held {
            _ if nonce_used && is_unsent => self.written_off.push_back(id),
            Held::Kept if may_stand_by(transaction) => self.stand_by(id, state.height(), self.turn),
            Held::Kept | Held::Acknowledged => self.activate(id, state.height(), report),
        }
        // A state sync has probably passed over its block. Nothing shows that, so it goes into
        // another, but only as fast as the unpaid share allows. Clients must not wait for that.
        if nonce_used {
            self.pool.lock().update(id, |pending| {
                (pending.reserved, pending.standing) = (Amount::ZERO, Standing::WrittenOff);
            });
        }
        Ok(())
    }

    fn overdue(&mut self, height: Height, mut room: Units) -> Vec<Pending> {
        // With no room the outbox has yet to send what a relay would forget.
        let Some(overdue) = self.overdue.as_mut().filter(|_| room > Units::ZERO) else {
            return Vec::new();
        };
        let later = overdue.split_off(&height.next());
        let due = std::mem::replace(overdue, later);
        let (mut send, mut deferred) = (Vec::new(), Vec::new());
        let mut pool = self.pool.lock();
        for id in due.into_values().flatten() {
            let Some(pending) = pool.get(id) else { continue };
            if pending.record.is_none() {
                let relayed = pending.transaction.clone();
                pool.remove(std::slice::from_ref(&relayed));
            } else if pending.standing == Standing::WrittenOff {
                self.written_off.push_back(id);
            } else if room > Units::ZERO {
                room = room.saturating_sub(pending.weight);
                send.extend(pool.update(id, |it| it.resends = it.resends.saturating_add(1)));
            } else {
                deferred.push(id);
            }
        }
        drop(pool);
        overdue.entry(height).or_default().append(&mut deferred);
        send.iter().for_each(|pending| self.remind(pending, height));
        send
    }
}
