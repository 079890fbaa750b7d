//! Judging what arrives, and storing what this node then answers for.

use std::sync::Arc;

use marrowgate_ledger::{self as ledger, Admission, State};
use marrowgate_store::segments::Location;
use marrowgate_types::{Action, Amount, BatchKind, Height, Timestamp, Transaction, Units};

use super::journal::Held;
use super::lobby::{has_room_for_paying, has_room_for_unpaid};
use super::pool::{Contents, Share, Standing, defence, is_upload};
use super::table::WARMED_KEYS;
use super::{BULKY_BYTES, Class, Inbox, Pending, Report, may_stand_by};
use crate::limits::{MAX_RIVALS, relayed_cancel_blocks_left, urgent_pool_weight};
use crate::pool::custody::unshared;
use crate::pool::overload::Budgets;
use crate::{Door, Halt, HeldBatch, Peer, Refusal};

/// A keeper gives the asker at most this many blocks more than it gives anyone.
const MAX_ASKED_BLOCKS: u16 = 64;
/// A client that the links have no room for is told to come back this soon, or they would fall idle.
const LINKS_RETRY_MS: u64 = 100;

/// A crowd of calls to one locked contract must not shut out those to another. So a full pool still
/// takes calls to a contract that has less than one part in this many of it,
const SMALL_LINE_SHARE: u64 = 256;
/// and grows for them by up to one part in this many. It grows by as much again for light calls
/// alone, since anyone can lock many contracts.
const SMALL_LINES_SHARE: u64 = 8;
/// A pressing class that is full still takes from a share that has less than one part in this many.
const SURE_SHARE: u64 = 8;

/// A denied transaction costs its account nothing. So a node holds only this many small ones whose key
/// may be about to go, and as many defences of each key.
const MAX_UNBACKED: u32 = 8;

/// Whether a transaction was taken.
pub(crate) type Verdict = Result<(), Refusal>;

/// Where transactions come from.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Source {
    /// With its ticket.
    Client(u64),
    /// Up the follower tree.
    Follower,
    /// From a node that wants them kept, and expects to place them within so many `blocks`.
    Keep { peer: Peer, id: u64, blocks: u16 },
}

/// Transactions that arrived together.
#[derive(Debug)]
pub(crate) struct Submission {
    pub(crate) source: Source,
    pub(crate) transactions: Vec<Transaction>,
}

/// What became of a submission.
#[derive(Debug)]
pub(crate) struct Answer {
    pub(crate) source: Source,
    pub(crate) verdicts: Vec<Verdict>,
    /// The calls to locked contracts that were taken, each with its position.
    pub(crate) waiting: Vec<(usize, Arc<Transaction>)>,
}

/// One job's judging.
struct Sitting {
    admission: Admission,
    now: Timestamp,
    room: Budgets,
    /// Where what it takes will be on disk.
    record: Location,
    acknowledged: Vec<Arc<Transaction>>,
    kept: Vec<Arc<Transaction>>,
    report: Report,
}

impl Sitting {
    fn height(&self) -> Height {
        self.admission.state().height()
    }
}

/// A defence races a deadline or a thief, so only its own key's other defences hold it back.
fn is_early_defence(pool: &Contents, transaction: &Transaction) -> bool {
    defence(transaction).is_some_and(|new| {
        let (_, defences) = pool.defences(transaction.body().sender);
        let of_its_key = defences.iter().filter(|(key, _)| *key == new.0);
        !defences.contains(&new) && of_its_key.count() < MAX_UNBACKED as usize
    })
}

impl Inbox {
    /// Judges submissions against `state`, and makes the good ones durable with one sync, unless a
    /// follower has them on its disk. `others` are the other producers' batches that await a block,
    /// without those that it has been given since the last [`Self::tidy`].
    pub(crate) fn admit(
        &mut self,
        submissions: Vec<Submission>,
        others: Vec<HeldBatch>,
        state: &State,
        now: Timestamp,
        room: Budgets,
    ) -> Result<Report, Halt> {
        self.elsewhere.add(others);
        let kept = self.admission.take().filter(|kept| kept.state().root() == state.root());
        if kept.is_none() {
            self.lapsed.clear();
        }
        let mut admission = kept.unwrap_or_else(|| Admission::new(state));
        admission.expect(submissions.iter().flat_map(|it| &it.transactions))?;
        let record = self.journal.next_record()?;
        let (acknowledged, kept, report) = Default::default();
        let mut sitting = Sitting { admission, now, room, record, acknowledged, kept, report };
        self.admit_from_lobby(&mut sitting)?;
        for Submission { source, transactions } in submissions {
            let transactions = Vec::from_iter(transactions.into_iter().map(Arc::new));
            let mut answer = Answer { source, verdicts: Vec::new(), waiting: Vec::new() };
            for (at, transaction) in transactions.iter().enumerate() {
                if at % WARMED_KEYS == 0 {
                    self.pool.lock().warm(&transactions[at..]);
                }
                let waits = self.consider(transaction, source, &mut sitting)?;
                if let (Err(Refusal::Full { retry_after_ms }), Source::Client(_)) = (&waits, source)
                    && !Door::has_own_share(&transaction.body().action)
                    && !self.is_one_upload_too_many(transaction, room)
                {
                    sitting.report.full_for_ms = Some(*retry_after_ms);
                }
                answer.waiting.extend((waits == Ok(true)).then(|| (at, transaction.clone())));
                answer.verdicts.push(
                    waits.and_then(|waits| self.acknowledge(transaction, waits, source, room)),
                );
            }
            sitting.report.answers.push(answer);
        }
        let Sitting { admission, acknowledged, kept, report, .. } = sitting;
        if !acknowledged.is_empty() || !kept.is_empty() {
            self.journal.append(Held::Acknowledged, acknowledged)?;
            self.journal.append(Held::Kept, kept)?;
            self.journal.sync()?;
        }
        self.admission = Some(admission);
        let taken = self.pool.lock().load.weight(BatchKind::Ordinary);
        self.is_nearly_full = !has_room_for_paying(taken, room.ordinary_weight);
        Ok(self.finish(report))
    }

    /// The verdict on a transaction that has been stored. A node that is cut off sends it when it can,
    /// but would lose it with its disk, so the client must keep trying. A call that `waits` gets its
    /// verdict from a keeper, and an acknowledgement never promises that a cancel arrives in time.
    fn acknowledge(
        &self,
        transaction: &Transaction,
        waits: bool,
        source: Source,
        room: Budgets,
    ) -> Verdict {
        let is_cancel = matches!(transaction.body().action, Action::Cancel { .. });
        match source {
            Source::Client(_) if room.is_cut_off && !waits && !is_cancel => {
                Err(unshared(&self.epoch.params))
            }
            _ => Ok(()),
        }
    }

    fn admit_from_lobby(&mut self, sitting: &mut Sitting) -> Result<(), Halt> {
        loop {
            let taken = self.pool.lock().load.weight(BatchKind::Ordinary);
            let Some(next) = self.lobby.next(taken, sitting.room.ordinary_weight) else {
                return Ok(());
            };
            _ = self.consider(&next, Source::Follower, sitting)?;
        }
    }

    /// Takes a transaction, and says whether it is a call that will wait; or refuses it.
    fn consider(
        &mut self,
        transaction: &Arc<Transaction>,
        source: Source,
        sitting: &mut Sitting,
    ) -> Result<Result<bool, Refusal>, Halt> {
        let (id, height) = (transaction.id(), sitting.height());
        let known = self.pool.lock().get(id).cloned();
        let before = match &known {
            Some(pending) => pending.clone(),
            None => match (self.judge(transaction, source, sitting)?, source) {
                (Ok(pending), _) => pending,
                (Err(Refusal::Ledger(ledger::Refusal::NonceUsed { .. })), Source::Keep { .. }) => {
                    return Ok(Ok(false));
                }
                (Err(refusal), _) => return Ok(Err(refusal)),
            },
        };
        let mut after = before.clone();
        let is_cancel = matches!(transaction.body().action, Action::Cancel { .. });
        // A target's node sends it again as it starts, sooner than a follower can send the cancel. So
        // a producer answers for a forwarded cancel as for a client's.
        let is_owed = matches!(source, Source::Client(_)) || is_cancel && self.overdue.is_none();
        match source {
            Source::Client(_) | Source::Follower if is_owed && !before.acknowledged => {
                sitting.acknowledged.push(transaction.clone());
                (after.record, after.acknowledged) = (before.record.or(Some(sitting.record)), true);
            }
            Source::Keep { .. } if before.record.is_none() => {
                sitting.kept.push(transaction.clone());
                after.record = Some(sitting.record);
            }
            _ => {}
        }
        if before.standing == Standing::Standby {
            let stands_by = may_stand_by(transaction);
            match source {
                // A repeat can only bring the time forward, and only once, or repeats would fill the list.
                Source::Keep { blocks, .. }
                    if stands_by && (known.is_none() || blocks == 0 && !before.hurried) =>
                {
                    after.hurried = blocks == 0;
                    self.stand_by(id, height, blocks.min(MAX_ASKED_BLOCKS).into());
                }
                Source::Keep { .. } if stands_by => {}
                // It is safe here either way, and goes out when it is overdue.
                _ if known.is_some()
                    && self.is_full(&before, before.class.kind(), sitting.room) => {}
                _ => {
                    after.standing = Standing::Active;
                    self.send(after.clone(), height, &mut sitting.report);
                }
            }
        }
        match known {
            Some(_) => drop(self.pool.lock().update(id, |pending| *pending = after)),
            None => self.pool.lock().insert(after),
        }
        Ok(Ok(before.waits))
    }

    /// The kinds have separate bounds, so that a crowd of waiting calls shuts nobody else out.
    fn is_full(&self, pending: &Pending, kind: BatchKind, room: Budgets) -> bool {
        let pool = self.pool.lock();
        match kind {
            BatchKind::Ordinary => pool.load.weight(kind) >= room.ordinary_weight,
            BatchKind::Waiting => {
                let is_small = |it| pool.bytes_awaiting(it) < self.pool_bytes / SMALL_LINE_SHARE;
                let is_small = pending.awaited().is_some_and(is_small);
                let parts = if pending.is_light { 2 } else { u64::from(is_small) };
                pool.load.bytes >= self.pool_bytes + parts * (self.pool_bytes / SMALL_LINES_SHARE)
            }
            BatchKind::Reserved | BatchKind::Cancels | BatchKind::Urgent => false,
        }
    }

    /// Uploads come in thousands, and one block would take them all. So each sender's have a bound, at which the
    /// node still takes everything else.
    fn is_one_upload_too_many(&self, transaction: &Transaction, room: Budgets) -> bool {
        is_upload(transaction)
            && self.pool.lock().uploads_of(transaction.body().sender) >= room.uploads_weight
    }

    /// Whether an acknowledgement would mislead, since a block would hold the transaction too late:
    /// a payment after many slots, a call after its deadline, or a cancel after its target.
    fn would_be_late(&self, pending: &Pending, is_client: bool, room: Budgets) -> bool {
        let (pool, body) = (self.pool.lock(), pending.transaction.body());
        match body.action {
            // Every leader gets and keeps each cancel that is taken, so this is all that bounds them.
            Action::Cancel { nonce } if pending.class == Class::Cancels => {
                let own = room.own_cancels.max(pool.load.weight(BatchKind::Cancels));
                let (params, others) = (&self.epoch.params, room.other_cancels);
                if !is_client {
                    // Its sender has been answered, so it gets room that no producer's clients can fill.
                    return relayed_cancel_blocks_left(
                        params,
                        self.epoch.committee.size() as u64,
                        own,
                        others,
                    ) == 0;
                }
                let claims = pool.claims(body.sender, nonce);
                let holds_target = claims.targets > 0 && claims.naming == 0;
                let blocks = (own + others).0 / params.ordinary_units.0;
                room.upstream_refuses_cancels
                    || own >= urgent_pool_weight(params) && blocks > u64::from(holds_target)
            }
            _ if pending.class.kind() == BatchKind::Ordinary => {
                is_client && pool.load.weight(BatchKind::Ordinary) >= room.clients_weight
            }
            _ => {
                is_client
                    && pending.class == Class::Waiting
                    && pool.is_behind(pending, room.line_bytes)
            }
        }
    }

    /// Whether the reserved or the urgent class takes another transaction of `share`.
    fn has_room_for(&self, pool: &Contents, share: Share) -> bool {
        let is_board = matches!(share, Share::Board(_));
        let taken =
            pool.load.weight(if is_board { BatchKind::Reserved } else { BatchKind::Urgent });
        let most = urgent_pool_weight(&self.epoch.params);
        taken < most || pool.weight_of(share).0 < most.0 / SURE_SHARE
    }

    /// Of the transactions that have or cancel one nonce, all but one take room in a block and pay
    /// nothing. So it may join only a few, and only if it is small. Those leave a cancel its place.
    fn is_contested(&self, transaction: &Transaction) -> bool {
        let body = transaction.body();
        let claims = self.pool.lock().claims(body.sender, body.nonce);
        let names_itself = body.action == Action::Cancel { nonce: body.nonce };
        let rivals = claims.naming + if names_itself { 0 } else { claims.targets + claims.cancels };
        rivals >= if transaction.size_bytes() > BULKY_BYTES { 1 } else { MAX_RIVALS }
    }

    /// Whether it is large, or one of many, and its key may be denied by the time that a block holds it.
    fn is_unbacked(
        &self,
        transaction: &Transaction,
        admission: &mut Admission,
    ) -> Result<bool, Halt> {
        if transaction.body().key.is_none() {
            return Ok(false);
        }
        let (may_lose_key, pool) = (admission.may_lose_key(transaction)?, self.pool.lock());
        let (pending, defences) = pool.defences(transaction.body().sender);
        let is_heavy = transaction.size_bytes() > BULKY_BYTES || pending >= MAX_UNBACKED;
        Ok(is_heavy
            && (may_lose_key || !defences.is_empty())
            && !is_early_defence(&pool, transaction))
    }

    /// Whether the sender could not pay beside what they have sent through other nodes. Those may yet
    /// fail or be lost, so it is no reason to refuse for good.
    fn is_spent_elsewhere(
        &mut self,
        transaction: &Transaction,
        admission: &mut Admission,
        now: Timestamp,
    ) -> Result<bool, Halt> {
        let spent = self.elsewhere.spent_beside(transaction, &self.pool, admission)?;
        if spent == Amount::ZERO {
            return Ok(false);
        }
        let here = self.pool.lock().reserved(transaction.body().sender);
        let price = admission.admit(transaction, now, Amount(here.0.saturating_add(spent.0)))?;
        Ok(matches!(price, Err(ledger::Refusal::CannotPay { .. })))
    }

    fn judge(
        &mut self,
        transaction: &Arc<Transaction>,
        source: Source,
        sitting: &mut Sitting,
    ) -> Result<Result<Pending, Refusal>, Halt> {
        let mut pending = self.describe(transaction, &mut sitting.admission)?;
        // What is only kept takes memory, and no room in a block.
        let is_kept = matches!(source, Source::Keep { .. });
        let kind = if is_kept { BatchKind::Waiting } else { pending.class.kind() };
        let is_client = matches!(source, Source::Client(_));
        let full = Refusal::Full { retry_after_ms: self.epoch.params.block_time_ms };
        let is_full = self.is_full(&pending, kind, sitting.room)
            || self.would_be_late(&pending, is_client, sitting.room);
        // Its price decides where in the lobby it would wait.
        let may_wait = matches!((source, kind), (Source::Follower, BatchKind::Ordinary));
        if is_full && !may_wait || may_wait && self.lobby.has_paying(transaction.id()) {
            return Ok(Err(full));
        }
        if is_client
            && kind == BatchKind::Ordinary
            && self.is_one_upload_too_many(transaction, sitting.room)
        {
            return Ok(Err(Refusal::Full { retry_after_ms: self.epoch.params.block_time_ms / 4 }));
        }
        let most = sitting.room.ordinary_weight;
        let room_bytes = sitting.room.bytes_for(pending.class).filter(|_| is_client);
        if room_bytes.as_deref() == Some(&0) {
            return Ok(Err(Refusal::Full { retry_after_ms: LINKS_RETRY_MS }));
        }
        let (nonce, retry_after_ms) = (transaction.body().nonce, self.epoch.params.block_time_ms);
        if is_client && self.pool.lock().makes_long_chain(transaction) {
            return Ok(Err(Refusal::LongChain { retry_after_ms }));
        }
        let (admission, now) = (&mut sitting.admission, sitting.now);
        if is_client && self.is_unbacked(transaction, admission)? {
            return Ok(Err(Refusal::Ledger(ledger::Refusal::StepsPending)));
        }
        let mut price = self.price(transaction, admission, now)?;
        if matches!(price, Err(Refusal::Ledger(ledger::Refusal::CannotPay { .. })))
            && self.lapsed.release(transaction.body().sender, &self.pool, admission.state())?
        {
            price = self.price(transaction, admission, now)?;
        }
        let price = match price {
            // Its rival may have reserved the money that it lacks.
            Ok(_) | Err(Refusal::Ledger(ledger::Refusal::CannotPay { .. }))
                if self.is_contested(transaction) =>
            {
                Err(Refusal::Contested { nonce, retry_after_ms })
            }
            Ok(_) if is_client && self.is_spent_elsewhere(transaction, admission, now)? => {
                Err(Refusal::SpentElsewhere { retry_after_ms })
            }
            price => price,
        };
        if may_wait {
            let taken = self.pool.lock().load.weight(kind);
            if is_full || price.is_err() && !has_room_for_unpaid(taken, most) {
                self.lobby.add(transaction, price.is_ok());
                return Ok(Err(full));
            }
        }
        match price {
            Ok(reserved) => pending.reserved = reserved,
            Err(used @ Refusal::Ledger(ledger::Refusal::NonceUsed { .. })) if is_kept => {
                return Ok(Err(used));
            }
            Err(_) if !is_client && self.unpaid_left > Units::ZERO => {
                self.unpaid_left = self.unpaid_left.saturating_sub(pending.weight);
            }
            Err(refusal) => return Ok(Err(refusal)),
        }
        if let Some(bytes) = room_bytes {
            *bytes = bytes.saturating_sub(transaction.size_bytes());
        }
        if pending.class == Class::Cancels {
            sitting.room.own_cancels += pending.weight;
        }
        Ok(Ok(pending))
    }

    /// A transaction as it would stand by in the pool, before it is priced or stored.
    pub(super) fn describe(
        &self,
        transaction: &Arc<Transaction>,
        admission: &mut Admission,
    ) -> Result<Pending, Halt> {
        let bulky = self.pool.lock().is_bulky(transaction);
        let (awaited, urgent) = match &transaction.body().action {
            action if let Some(call) = action.call() => (
                admission.would_wait(call.contract)?.then_some(call.contract),
                if bulky { None } else { admission.reservation(transaction)?.map(Share::Callers) },
            ),
            Action::TopUp { .. } => (None, Some(Share::TopUps)),
            Action::Stop { .. } => (None, Some(Share::Stops)),
            _ => (None, None),
        };
        let is_cancel = matches!(transaction.body().action, Action::Cancel { .. });
        let is_pressing = is_cancel || urgent.is_some();
        let office =
            is_pressing.then(|| admission.office(transaction.body().sender)).transpose()?;
        let (pool, waits) = (self.pool.lock(), awaited.is_some());
        let mut shares = office.flatten().map(Share::Board).into_iter().chain(urgent);
        let share = shares.find(|&share| self.has_room_for(&pool, share));
        let class = match share {
            Some(Share::Board(_)) => Class::Reserved,
            Some(_) => Class::Urgent,
            None if is_cancel => Class::Cancels,
            None if waits => Class::Waiting,
            None if bulky => Class::Bulky,
            None => Class::Ordinary,
        };
        Ok(Pending {
            transaction: transaction.clone(),
            class,
            weight: transaction.weight(&self.epoch.params),
            waits,
            is_light: awaited.is_some_and(|contract| pool.is_light(contract, transaction)),
            share,
            reserved: Amount::ZERO,
            record: None,
            acknowledged: false,
            hurried: false,
            resends: 0,
            standing: Standing::Standby,
        })
    }

    /// The most that a transaction can take, if its sender has that beside their pending ones.
    pub(super) fn price(
        &self,
        transaction: &Transaction,
        admission: &mut Admission,
        now: Timestamp,
    ) -> Result<Result<Amount, Refusal>, Halt> {
        let (pool, sender) = (self.pool.lock(), transaction.body().sender);
        let named = match transaction.body().action {
            Action::Cancel { nonce } => Some(pool.claims(sender, nonce)),
            _ => None,
        };
        let reserved =
            if is_early_defence(&pool, transaction) { Amount::ZERO } else { pool.reserved(sender) };
        let by_cancels = pool.reserved_by_cancels(sender);
        drop(pool);
        let price = match named.filter(|it| it.targets == 0 || it.naming > 0) {
            Some(it) => admission.admit_spare_cancel(transaction, now, by_cancels, it.naming > 0),
            None => admission.admit(transaction, now, reserved),
        };
        Ok(price?.map_err(Refusal::Ledger))
    }
}
