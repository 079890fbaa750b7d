//! Admission, and the promise that follows it.
//!
//! A transaction is acknowledged only once it is on disk, and leaves the pool only when a confirmed
//! block holds that very transaction. One that has since lost its nonce, expired or run out of
//! money still goes into a block, because that is how its sender learns its fate.
//!
//! What comes up the follower tree is judged at every step, as a client's is, but stays in memory.
//! So repeats and transactions that cannot pay get no further than the first honest node.
//!
//! Only jobs of the inbox's queue touch an [`Inbox`], so the replica's thread never reads state or
//! walks a block's transactions.

mod journal;
mod pool;

use std::collections::BTreeMap;
use std::sync::Arc;

use marrowgate_disk::Disk;
use marrowgate_ledger::{self as ledger, Admission, State};
use marrowgate_types::{
    Action, Amount, BYTES_PER_UNIT, BatchKind, BlockRef, ChainId, Height, Params, Timestamp,
    Transaction, TxId, Units,
};

use self::journal::Journal;
pub use self::pool::Pool;
pub(crate) use self::pool::{Load, Pending};
use crate::limits::blocks_in;
use crate::segments::Location;
use crate::{Halt, LoggedBlock, Refusal};

/// The pool takes ordinary transactions up to this many blocks' weight: the block that is being
/// confirmed, and the next. More would fill no block better, and each adds a slot to every wait.
const POOL_BLOCKS: u64 = 2;
/// The share of a block that a node gives to forwarded transactions which it would have refused
/// a client. They pay nothing, and a follower's word that it once admitted them is unproven.
const UNPAID_SHARE: u64 = 64;

/// Transactions that arrived together.
#[derive(Debug)]
pub(crate) struct Submission {
    /// A client's ticket, or `None` for what a follower forwarded.
    pub(crate) ticket: Option<u64>,
    pub(crate) transactions: Vec<Transaction>,
}

/// What the replica does after an inbox job.
#[derive(Debug, Default)]
pub(crate) struct Report {
    pub(crate) answers: Vec<(u64, Vec<Result<(), Refusal>>)>,
    /// Transactions to put into batches or to forward.
    pub(crate) send: Vec<Pending>,
    pub(crate) load: Load,
    /// The first record that holds a pending transaction.
    pub(crate) oldest: Option<Location>,
}

pub(crate) struct Inbox {
    params: Params,
    pool_bytes: u64,
    pool: Pool,
    journal: Journal,
    /// Kept from one job to the next while the confirmed state stays the same.
    admission: Option<Admission>,
    /// A follower's transactions, by the height at which to forward them again or, if it only relays
    /// them, to forget them. A producer keeps none, since it holds its own batches until they are confirmed.
    overdue: Option<BTreeMap<Height, Vec<TxId>>>,
    unpaid_left: Units,
}

impl Inbox {
    pub(crate) fn open(
        disk: Arc<dyn Disk>,
        chain: ChainId,
        params: Params,
        pool_bytes: u64,
        is_producer: bool,
        confirmed: impl Fn(&BlockRef) -> bool,
    ) -> Result<Self, Halt> {
        let journal = Journal::open(disk, chain, confirmed)?;
        let (pool, overdue) = (Pool::default(), (!is_producer).then(BTreeMap::new));
        let (admission, unpaid_left) = Default::default();
        Ok(Self { params, pool_bytes, pool, journal, admission, overdue, unpaid_left })
    }

    pub(crate) fn pool(&self) -> Pool {
        self.pool.clone()
    }

    /// Judges submissions against `state`, and makes the clients' good ones durable with one sync.
    /// While the node is `congested` it takes only calls that will wait anyway.
    pub(crate) fn admit(
        &mut self,
        submissions: Vec<Submission>,
        state: &State,
        now: Timestamp,
        congested: bool,
    ) -> Result<Report, Halt> {
        let kept = self.admission.take().filter(|kept| kept.state().root() == state.root());
        let mut admission = kept.unwrap_or_else(|| Admission::new(state));
        admission.expect(submissions.iter().flat_map(|it| &it.transactions))?;
        let record = self.journal.next_record()?;
        let (mut report, mut to_write) = (Report::default(), Vec::new());
        for Submission { ticket, transactions } in submissions {
            self.pool.lock().warm(&transactions);
            let (record, mut verdicts) = (ticket.map(|_| record), Vec::new());
            for transaction in transactions.into_iter().map(Arc::new) {
                let id = transaction.id();
                let on_disk = self.pool.lock().get(id).map(|it| it.record.is_some());
                let verdict = match on_disk {
                    Some(_) => Ok(()),
                    None => self
                        .judge(&transaction, &mut admission, now, congested, ticket.is_none())?
                        .map(|it| self.take(Pending { record, ..it }, state, &mut report)),
                };
                if let (Some(false), Some(record)) = (on_disk, record) {
                    self.pool.lock().stored_at(id, record);
                }
                if verdict.is_ok() && ticket.is_some() && on_disk != Some(true) {
                    to_write.push(transaction);
                }
                verdicts.push(verdict);
            }
            report.answers.extend(ticket.map(|ticket| (ticket, verdicts)));
        }
        if !to_write.is_empty() {
            self.journal.write(to_write)?;
        }
        self.admission = Some(admission);
        Ok(self.finish(report))
    }

    fn judge(
        &mut self,
        transaction: &Arc<Transaction>,
        admission: &mut Admission,
        now: Timestamp,
        congested: bool,
        forwarded: bool,
    ) -> Result<Result<Pending, Refusal>, Halt> {
        let mut pending = self.describe(transaction, admission)?;
        let load = self.pool.lock().load;
        let most = (POOL_BLOCKS * self.params.ordinary_units.0)
            .min(self.pool_bytes / BYTES_PER_UNIT as u64);
        // The kinds have separate bounds, so that a crowd of waiting calls shuts nobody else out.
        let full = match pending.kind {
            BatchKind::Ordinary => congested || load.ordinary.0 >= most,
            BatchKind::Waiting => load.bytes >= self.pool_bytes,
        };
        if full {
            return Ok(Err(Refusal::Full { retry_after_ms: self.params.block_time_ms }));
        }
        match self.price(transaction, admission, now)? {
            Ok(reserved) => pending.reserved = reserved,
            Err(_) if forwarded && self.unpaid_left > Units::ZERO => {
                self.unpaid_left = self.unpaid_left.saturating_sub(pending.weight);
            }
            Err(refusal) => return Ok(Err(refusal)),
        }
        Ok(Ok(pending))
    }

    fn describe(
        &self,
        transaction: &Arc<Transaction>,
        admission: &mut Admission,
    ) -> Result<Pending, Halt> {
        let kind = match &transaction.body().action {
            Action::Call(call) if admission.would_wait(call.contract)? => BatchKind::Waiting,
            _ => BatchKind::Ordinary,
        };
        let (transaction, weight) = (transaction.clone(), transaction.weight(&self.params));
        Ok(Pending {
            transaction,
            kind,
            weight,
            reserved: Amount::ZERO,
            record: None,
            written_off: false,
        })
    }

    /// The most that a transaction can take, if its sender has that beside their pending ones.
    fn price(
        &self,
        transaction: &Transaction,
        admission: &mut Admission,
        now: Timestamp,
    ) -> Result<Result<Amount, Refusal>, Halt> {
        let reserved = self.pool.lock().reserved(transaction.body().sender);
        Ok(admission.admit(transaction, now, reserved)?.map_err(Refusal::Ledger))
    }

    fn take(&mut self, pending: Pending, state: &State, report: &mut Report) {
        self.remind(&pending, state.height());
        self.pool.lock().insert(pending.clone());
        report.send.push(pending);
    }

    fn remind(&mut self, pending: &Pending, height: Height) {
        // A relay forgets a block sooner, so that it does not take the next attempt for a repeat.
        let blocks = blocks_in(&self.params, 1_000, 3) - u64::from(pending.record.is_none());
        let due = Height(height.0 + blocks);
        if let Some(overdue) = &mut self.overdue {
            overdue.entry(due).or_default().push(pending.transaction.id());
        }
    }

    fn finish(&self, report: Report) -> Report {
        let pool = self.pool.lock();
        Report { load: pool.load, oldest: pool.first_record(), ..report }
    }

    /// Puts back what the blocks above `height` held, because they no longer count.
    pub(crate) fn rewind(&mut self, height: Height) {
        self.journal.rewind(height);
    }

    /// Drops from the pool what a newly confirmed block holds.
    pub(crate) fn settle(&mut self, block: &LoggedBlock) -> Result<(), Halt> {
        for batch in &block.batches {
            let mut pool = self.pool.lock();
            if pool.load.transactions > 0 {
                pool.remove(batch.transactions());
            }
        }
        let first_pending = self.pool.lock().first_record();
        Ok(self.journal.mark(block.reference, first_pending)?)
    }

    /// Does what is due once the chain has moved: deletes what is final, reads back what there is
    /// room for, and lists up to `resend` weight of what a follower must forward again.
    pub(crate) fn tidy(
        &mut self,
        state: &State,
        finalized: Height,
        resend: Units,
    ) -> Result<Report, Halt> {
        self.unpaid_left = Units(self.params.ordinary_units.0 / UNPAID_SHARE);
        // It holds a state that is no longer the confirmed one.
        self.admission = None;
        self.journal.trim(finalized)?;
        let mut report = Report { send: self.overdue(state.height(), resend), ..Report::default() };
        while self.pool.lock().load.bytes < self.pool_bytes
            && let Some(records) = self.journal.read_back()?
        {
            let admission = &mut Admission::new(state);
            for (record, transactions) in records {
                for transaction in &transactions {
                    self.take_back(transaction, record, admission, &mut report)?;
                }
            }
        }
        Ok(self.finish(report))
    }

    /// Returns an acknowledged transaction from disk to the pool, unless it is still there.
    fn take_back(
        &mut self,
        transaction: &Arc<Transaction>,
        record: Location,
        admission: &mut Admission,
        report: &mut Report,
    ) -> Result<(), Halt> {
        let (id, state) = (transaction.id(), admission.state().clone());
        let price = self.price(transaction, admission, state.time())?;
        let nonce_used = matches!(price, Err(Refusal::Ledger(ledger::Refusal::NonceUsed { .. })));
        if !self.pool.contains(id) {
            let (reserved, record) = (price.unwrap_or_default(), Some(record));
            let pending = Pending { reserved, record, ..self.describe(transaction, admission)? };
            self.take(pending, &state, report);
        }
        let mut pool = self.pool.lock();
        pool.stored_at(id, record);
        // A state sync has probably passed over its block. Nothing shows that, so it goes into
        // another, but only as fast as the unpaid share allows. Clients must not wait for that.
        if nonce_used {
            pool.write_off(id);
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
            } else if room > Units::ZERO {
                room = room.saturating_sub(pending.weight);
                send.push(pending.clone());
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
