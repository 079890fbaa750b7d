//! The way to the inbox. Whatever is submitted while one sync runs shares the next.

mod visit;

use std::ops::Range;
use std::sync::Arc;

use hashbrown::HashSet;
use marrowgate_store::intact;
use marrowgate_store::segments::Location;
use marrowgate_types::{BatchKind, BlockHash, Height, Transaction, Units};
use parking_lot::Mutex;

use self::visit::Visit;
use super::custody::Withheld;
use super::overload::{LastBlock, MAX_QUEUED_BYTES};
use super::{Around, Exchange, Mempool};
use crate::chain::batches::waiting_bytes_per_block;
use crate::io::Io;
use crate::limits::resend_weight;
use crate::pool::inbox::{Answer, Class, Inbox, Load, Report, Source, Submission, Verdict};
use crate::{Action, BlockLog, JobKind, LoggedBlock, Message, Pool, Refusal, Update};

/// After a sync that several submissions shared, the next waits this many times as long as it took, up
/// to the longest. Otherwise a stream of lone transactions takes every operation of a slow disk, and
/// votes wait for it.
const REST_FACTOR: u64 = 2;
const LONGEST_REST_MS: u64 = 10;
/// Such syncs also begin this far apart. A disk with a budget of operations is quick until that is
/// spent, so their time warns too late. A hundred syncs are a third of a budget of 3,000.
const SYNC_GAP_MS: u64 = 10;

pub(super) struct Intake {
    pub(super) inbox: Arc<Mutex<Inbox>>,
    pub(super) pool: Pool,
    queued: Vec<Submission>,
    queued_bytes: usize,
    admitting: bool,
    /// When the next admission may begin.
    next_ms: u64,
    undoing: Undoing,
    /// The jobs under way that read transactions back after a start or the undoing of blocks, or `None`
    /// before the first.
    reading_back: Option<usize>,
    pub(super) load: Load,
    pub(super) last_block: LastBlock,
    /// Whether forwarded transactions will soon have to wait for room in the pool.
    pub(super) is_nearly_full: bool,
    /// Where the oldest transaction is that this node has acknowledged and no confirmed block holds.
    pub(super) oldest: Option<Location>,
    repeats_taken: u64,
    /// The last arrival of a batch that the inbox has been shown since the chain last moved.
    shown: u64,
    visit: Visit,
}

/// How far the inbox is with storing the transactions of blocks that are about to be undone.
#[derive(Default, Clone, Copy, PartialEq, Eq)]
enum Undoing {
    #[default]
    No,
    Storing,
    /// Those from this height up to this block.
    Stored(Height, BlockHash),
}

impl Intake {
    pub(super) fn new(inbox: Inbox) -> Self {
        let (pool, inbox) = (inbox.pool(), Arc::new(Mutex::new(inbox)));
        let (queued, queued_bytes, admitting, next_ms, undoing, load, oldest) = Default::default();
        let reading_back = None;
        Self {
            inbox,
            pool,
            queued,
            queued_bytes,
            admitting,
            next_ms,
            undoing,
            reading_back,
            load,
            last_block: LastBlock::default(),
            is_nearly_full: false,
            oldest,
            repeats_taken: 0,
            shown: 0,
            visit: Visit::default(),
        }
    }
}

fn answer(io: &mut Io<'_>, source: Source, verdicts: Vec<Verdict>, kept: Vec<usize>) {
    match source {
        Source::Client(ticket) => io.act(Action::Answer { ticket, verdicts, kept }),
        // The follower that acknowledged a forwarded transaction sends it again.
        Source::Follower => {}
        Source::Keep { peer, id, .. } => {
            let all = verdicts.iter().all(Result::is_ok);
            io.send(vec![peer], &Message::Mempool(Exchange::Kept { id, all }));
        }
    }
}

impl Mempool {
    pub(crate) fn submit(
        &mut self,
        around: &mut Around<'_>,
        source: Source,
        transactions: Vec<Transaction>,
    ) {
        let retry_after_ms = around.io.params.block_time_ms;
        let takes = if matches!(source, Source::Follower) { around.relays } else { around.ready };
        let refusal = if !takes || self.stopping {
            Refusal::NotReady { retry_after_ms }
        } else if self.intake.queued_bytes >= MAX_QUEUED_BYTES {
            self.door.shut(around.steady, retry_after_ms);
            Refusal::Full { retry_after_ms }
        } else {
            self.intake.queued_bytes +=
                transactions.iter().map(Transaction::size_bytes).sum::<usize>();
            return self.intake.queued.push(Submission { source, transactions });
        };
        answer(&mut around.io, source, vec![Err(refusal); transactions.len()], Vec::new());
    }

    pub(super) fn admit(&mut self, around: &mut Around<'_>) {
        if self.intake.admitting
            || self.intake.queued.is_empty()
            || !around.io.reached(self.intake.next_ms)
        {
            return;
        }
        (self.intake.admitting, self.intake.queued_bytes) = (true, 0);
        let (inbox, submissions) =
            (self.intake.inbox.clone(), std::mem::take(&mut self.intake.queued));
        let (state, now) = (around.chain.confirmed().state.clone(), around.io.now);
        let room = self.budgets(around);
        let (began_ms, is_shared) = (around.io.uptime_ms, submissions.len() > 1);
        let syncs = submissions.iter().any(|it| !matches!(it.source, Source::Follower));
        let others = match submissions.iter().any(|it| matches!(it.source, Source::Client(_))) {
            true => around.batches.others_since(&mut self.intake.shown),
            false => Vec::new(),
        };
        let admit = move || inbox.lock().admit(submissions, others, &state, now, room);
        around.run(JobKind::Admit, admit, move |mempool, around, report| {
            let rest_ms = REST_FACTOR * (around.io.uptime_ms - began_ms) * u64::from(is_shared);
            mempool.intake.admitting = false;
            mempool.intake.next_ms = around.io.uptime_ms + rest_ms.min(LONGEST_REST_MS);
            if syncs && (is_shared || !mempool.intake.queued.is_empty()) {
                mempool.intake.next_ms = mempool.intake.next_ms.max(began_ms + SYNC_GAP_MS);
            }
            mempool.act_on(around, report);
        });
    }

    /// Takes nothing more, not even what awaits admission, finds keepers for all that the pool holds, and answers `ticket` with one
    /// verdict on whether it did.
    pub(crate) fn hand_over(&mut self, around: &mut Around<'_>, ticket: u64) {
        self.stopping = true;
        for Submission { source, transactions } in std::mem::take(&mut self.intake.queued) {
            self.submit(around, source, transactions);
        }
        self.outbox.seal(around, true);
        // The job follows any that is still admitting.
        let pool = self.pool();
        around.run(
            JobKind::Settle,
            move || Ok(pool.all()),
            move |mempool, _, pending| {
                mempool.custody.hand_over(Some(ticket), pending);
            },
        );
    }

    /// Whether the confirmed blocks at `heights`, which are the last, may leave the log. They may
    /// once the inbox has stored their transactions, which this starts.
    pub(crate) fn may_undo(
        &mut self,
        around: &mut Around<'_>,
        log: &BlockLog,
        heights: Range<u64>,
    ) -> bool {
        let stored = Undoing::Stored(Height(heights.start), around.chain.confirmed().block.hash);
        if heights.is_empty() || self.intake.undoing == stored {
            return true;
        }
        if std::mem::replace(&mut self.intake.undoing, Undoing::Storing) != Undoing::Storing {
            let (inbox, log) = (self.intake.inbox.clone(), log.clone());
            let blocks = heights.filter_map(move |height| {
                intact(log.any_block(Height(height))).map(Option::flatten).transpose()
            });
            let store = move || inbox.lock().store_undone(blocks);
            around.run(JobKind::Settle, store, move |mempool, around, ()| {
                (mempool.intake.undoing, around.has_changed_blocks) = (stored, true);
            });
        }
        false
    }

    /// Tells the inbox that the blocks above `fork` are undone, and that `blocks` are confirmed.
    pub(crate) fn settle(
        &mut self,
        around: &mut Around<'_>,
        fork: Option<Height>,
        blocks: Vec<Arc<LoggedBlock>>,
    ) {
        self.outbox.review(around, &blocks);
        self.intake.shown = 0;
        // A lock may bring the same blocks back, and they may be undone again.
        if matches!(self.intake.undoing, Undoing::Stored(..)) {
            self.intake.undoing = Undoing::No;
        }
        let (inbox, state) = (self.intake.inbox.clone(), around.chain.confirmed().state.clone());
        let finalized = around.chain.finalized().block.height;
        self.custody.sift(&self.intake.pool);
        let is_backed_up = self.outbox.is_backed_up(&around.io) || self.custody.is_backed_up();
        let resending =
            around.ready && !is_backed_up && !self.outbox.is_upstream_behind(&around.io);
        let resend = if resending { resend_weight(around.io.params) } else { Units::ZERO };
        let (is_ready, params) = (around.ready, around.io.params);
        let last = blocks.last().map(|it| it.batches.iter().map(|it| it.weight(params)).sum());
        let settle = move || {
            let mut inbox = inbox.lock();
            fork.into_iter().for_each(|fork| inbox.rewind(fork));
            blocks.iter().try_for_each(|block| inbox.settle(block))?;
            inbox.tidy(&state, finalized, resend, is_ready)
        };
        let reads_back = fork.is_some() || self.intake.reading_back.is_none();
        *self.intake.reading_back.get_or_insert(0) += usize::from(reads_back);
        around.run(JobKind::Settle, settle, move |mempool, around, report| {
            if let Some(weight) = last {
                let pooled =
                    [mempool.intake.load, report.load].map(|it| it.weight(BatchKind::Ordinary));
                mempool.intake.last_block =
                    LastBlock::new(weight, around.batches.capacity(), pooled);
                mempool.door.open();
            }
            if reads_back {
                mempool.intake.reading_back.iter_mut().for_each(|jobs| *jobs -= 1);
                around.io.act(Action::Publish(Update::Fresh));
            }
            mempool.act_on(around, report);
        });
    }

    /// Grows while its transactions move, though slowly through no fault of the upstream: as blocks
    /// take those whose nonce was known to be used, or a thin link carries a crowd of calls.
    pub(crate) fn slow_headway(&self) -> u64 {
        self.intake.repeats_taken + self.custody.late_grants
    }

    /// Whether the pool holds all that this node has acknowledged and that may still take effect.
    pub(crate) fn knows_its_inbox(&self) -> bool {
        self.intake.reading_back == Some(0)
    }

    fn act_on(&mut self, around: &mut Around<'_>, report: Report) {
        let Report {
            answers,
            mut send,
            load,
            oldest,
            repeats_taken,
            full_for_ms,
            admission_is_due,
            is_nearly_full,
        } = report;
        if admission_is_due {
            self.submit(around, Source::Follower, Vec::new());
        }
        full_for_ms.inspect(|&ms| self.door.shut(around.steady, ms));
        (self.intake.repeats_taken, self.intake.is_nearly_full) = (repeats_taken, is_nearly_full);
        (self.intake.load, self.intake.oldest) = (load, oldest);
        // No other node could see a lone producer's calls into a block.
        let alone = around.io.producers == 1 && around.io.me.producer().is_some();
        let (mut calls, mut withheld) = (Vec::new(), Vec::new());
        for Answer { source, mut verdicts, mut waiting } in answers {
            self.intake.visit.note_arrival();
            // The verdict on a call that will wait is `Ok` only once a keeper has it.
            let kept = waiting.iter().map(|(at, _)| *at).filter(|_| !alone).collect();
            if matches!(source, Source::Client(_)) {
                waiting.retain(|(at, call)| {
                    let standing = self.custody.standing(&around.io, call.id());
                    standing.map(|verdict| verdicts[*at] = verdict).is_none()
                });
            }
            match source {
                Source::Client(ticket) if !waiting.is_empty() && !alone => {
                    let provisional = waiting.iter().map(|(at, _)| *at).collect();
                    calls.extend(waiting.into_iter().map(|(_, call)| call));
                    withheld.push(Withheld { ticket, verdicts, provisional, kept });
                }
                _ => answer(&mut around.io, source, verdicts, kept),
            }
        }
        if !calls.is_empty() && around.io.me.producer().is_none() {
            // The request for a keeper forwards them.
            let asked: HashSet<_> = calls.iter().map(|call| call.id()).collect();
            send.retain(|it| it.class != Class::Waiting || !asked.contains(&it.transaction.id()));
        }
        self.outbox.extend(send, around.io.uptime_ms);
        if !calls.is_empty() {
            let blocks = load.bytes / waiting_bytes_per_block(around.io.params);
            let blocks = blocks.try_into().unwrap_or(u16::MAX);
            self.custody.share(&around.io, &self.outbox.window, calls, blocks, withheld);
        }
    }
}
