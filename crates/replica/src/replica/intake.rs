//! The way to the inbox. Whatever is submitted while one sync runs shares the next.

use std::sync::Arc;

use marrowgate_disk::Disk;
use marrowgate_types::{BlockRef, Height, Transaction, Units};
use parking_lot::Mutex;

use super::Replica;
use crate::inbox::{Inbox, Report, Submission};
use crate::segments::Location;
use crate::{Action, BlockLog, Config, Halt, JobKind, LoggedBlock, Peer, Pool, Refusal};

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
    /// Where the oldest transaction is that this node has acknowledged and no confirmed block holds.
    pub(super) oldest: Option<Location>,
}

impl Intake {
    pub(super) fn open(
        config: &Config,
        me: Peer,
        disk: &Arc<dyn Disk>,
        log: &BlockLog,
        confirmed: Height,
    ) -> Result<Self, Halt> {
        let (params, pool_bytes) = (config.genesis.params.clone(), config.settings.pool_bytes);
        let logged = |block: &BlockRef| {
            block.height <= confirmed
                && matches!(log.entry(block.height), Ok(Some(it)) if it.block == *block)
        };
        let (chain, is_producer) = (config.genesis.chain(), me.producer().is_some());
        let inbox = Inbox::open(disk.clone(), chain, params, pool_bytes, is_producer, logged)?;
        let (pool, inbox) = (inbox.pool(), Arc::new(Mutex::new(inbox)));
        Ok(Self {
            inbox,
            pool,
            queued: Vec::new(),
            queued_bytes: 0,
            admitting: false,
            oldest: None,
        })
    }
}

impl Replica {
    /// Takes in a client's transactions, or with no `ticket` those that a follower has sent up the tree.
    pub(super) fn submit(&mut self, ticket: Option<u64>, transactions: Vec<Transaction>) {
        let retry_after_ms = self.params.block_time_ms;
        let refusal = if !self.readiness.ready {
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
            self.act(Action::Answer { ticket, verdicts: vec![Err(refusal); transactions.len()] });
        }
    }

    pub(super) fn admit(&mut self) {
        if self.intake.admitting || self.intake.queued.is_empty() {
            return;
        }
        (self.intake.admitting, self.intake.queued_bytes) = (true, 0);
        let (inbox, submissions) =
            (self.intake.inbox.clone(), std::mem::take(&mut self.intake.queued));
        let (state, now) = (self.tree.chain.confirmed().state.clone(), self.now);
        let congested = self.is_congested();
        let admit = move || inbox.lock().admit(submissions, &state, now, congested);
        self.run(JobKind::Admit, admit, |replica, report| {
            replica.intake.admitting = false;
            replica.act_on(report);
        });
    }

    /// Tells the inbox that the blocks above `fork` are undone, and that `blocks` are confirmed.
    pub(super) fn settle(&mut self, fork: Option<Height>, blocks: Vec<Arc<LoggedBlock>>) {
        let (inbox, state) = (self.intake.inbox.clone(), self.tree.chain.confirmed().state.clone());
        let finalized = self.tree.chain.finalized().block.height;
        let resending = self.readiness.ready && !self.is_backed_up();
        let resend = Units(if resending { self.params.ordinary_units.0 / RESEND_SHARE } else { 0 });
        let settle = move || {
            let mut inbox = inbox.lock();
            fork.into_iter().for_each(|fork| inbox.rewind(fork));
            blocks.iter().try_for_each(|block| inbox.settle(block))?;
            inbox.tidy(&state, finalized, resend)
        };
        self.run(JobKind::Settle, settle, Self::act_on);
    }

    fn act_on(&mut self, Report { answers, send, load, oldest }: Report) {
        self.intake.oldest = oldest;
        for (ticket, verdicts) in answers {
            self.act(Action::Answer { ticket, verdicts });
        }
        self.outbox.extend(send, self.uptime_ms);
        (self.counters.pool_transactions, self.counters.pool_bytes) =
            (load.transactions, load.bytes);
    }
}
