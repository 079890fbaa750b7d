//! The way to the inbox. Whatever is submitted while one sync runs shares the next.

use std::sync::Arc;

use marrowgate_types::{Height, Transaction, Units};
use parking_lot::Mutex;

use super::{Around, Mempool};
use crate::inbox::{Inbox, Load, Report, Submission};
use crate::segments::Location;
use crate::{Action, JobKind, LoggedBlock, Pool, Refusal};

/// The most that may await admission. What arrives beyond it is refused at once.
const MAX_QUEUED_BYTES: usize = 16 << 20;
/// A follower forwards again at most this share of a block's weight after each block.
const RESEND_SHARE: u64 = 4;

pub(super) struct Intake {
    inbox: Arc<Mutex<Inbox>>,
    pub(super) pool: Pool,
    queued: Vec<Submission>,
    queued_bytes: usize,
    admitting: bool,
    pub(super) load: Load,
    /// Where the oldest transaction is that this node has acknowledged and no confirmed block holds.
    pub(super) oldest: Option<Location>,
}

impl Intake {
    pub(super) fn new(inbox: Inbox) -> Self {
        let (pool, inbox) = (inbox.pool(), Arc::new(Mutex::new(inbox)));
        let (queued, queued_bytes, admitting, load, oldest) = Default::default();
        Self { inbox, pool, queued, queued_bytes, admitting, load, oldest }
    }
}

impl Mempool {
    /// Takes in a client's transactions, or with no `ticket` those that a follower has sent up the tree.
    pub(crate) fn submit(
        &mut self,
        around: &mut Around<'_>,
        ticket: Option<u64>,
        transactions: Vec<Transaction>,
    ) {
        let retry_after_ms = around.io.params.block_time_ms;
        let refusal = if !around.ready {
            Refusal::NotReady { retry_after_ms }
        } else if self.intake.queued_bytes >= MAX_QUEUED_BYTES {
            Refusal::Full { retry_after_ms }
        } else {
            self.intake.queued_bytes +=
                transactions.iter().map(Transaction::size_bytes).sum::<usize>();
            return self.intake.queued.push(Submission { ticket, transactions });
        };
        // The follower that acknowledged a forwarded transaction sends it again.
        if let Some(ticket) = ticket {
            around
                .io
                .act(Action::Answer { ticket, verdicts: vec![Err(refusal); transactions.len()] });
        }
    }

    pub(crate) fn admit(&mut self, around: &mut Around<'_>) {
        if self.intake.admitting || self.intake.queued.is_empty() {
            return;
        }
        (self.intake.admitting, self.intake.queued_bytes) = (true, 0);
        let (inbox, submissions) =
            (self.intake.inbox.clone(), std::mem::take(&mut self.intake.queued));
        let (state, now) = (around.chain.confirmed().state.clone(), around.io.now);
        let congested = self.is_congested(around);
        let admit = move || inbox.lock().admit(submissions, &state, now, congested);
        around.run(JobKind::Admit, admit, |mempool, around, report| {
            mempool.intake.admitting = false;
            mempool.act_on(around, report);
        });
    }

    /// Tells the inbox that the blocks above `fork` are undone, and that `blocks` are confirmed.
    pub(crate) fn settle(
        &mut self,
        around: &mut Around<'_>,
        fork: Option<Height>,
        blocks: Vec<Arc<LoggedBlock>>,
    ) {
        let (inbox, state) = (self.intake.inbox.clone(), around.chain.confirmed().state.clone());
        let finalized = around.chain.finalized().block.height;
        let resending = around.ready && !self.is_backed_up(around);
        let resend =
            Units(if resending { around.io.params.ordinary_units.0 / RESEND_SHARE } else { 0 });
        let settle = move || {
            let mut inbox = inbox.lock();
            fork.into_iter().for_each(|fork| inbox.rewind(fork));
            blocks.iter().try_for_each(|block| inbox.settle(block))?;
            inbox.tidy(&state, finalized, resend)
        };
        around.run(JobKind::Settle, settle, Self::act_on);
    }

    fn act_on(&mut self, around: &mut Around<'_>, Report { answers, send, load, oldest }: Report) {
        (self.intake.load, self.intake.oldest) = (load, oldest);
        for (ticket, verdicts) in answers {
            around.io.act(Action::Answer { ticket, verdicts });
        }
        self.outbox.extend(send, around.io.uptime_ms);
    }
}
