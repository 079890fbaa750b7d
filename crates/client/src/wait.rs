//! Waiting for transactions to end.
//!
//! One transaction is sent in a request that the node holds, and usually answers with its last status.
//! Otherwise the answer comes from asking for the status. For one transaction the node holds that
//! request too, and for a list block events say when to ask. So a missed event, a fork switch or a
//! restart of the node costs time and never misleads. Once a transaction may have reached the node,
//! every error says that its outcome is unknown.

use std::ops::Range;
use std::time::Duration;

use futures_util::FutureExt;
use marrowgate_api::{Event, Level, Outcome, TransactionInfo, TxStatus};
use marrowgate_types::{Transaction, TxId};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::submit::chunks;
use crate::transport::Hold;
use crate::turns::{look_gap, progress_gap};
use crate::{Client, Error, Events, Result};

/// How long a node with a gap in its history may not know an id, before waiting is given up.
const UNKNOWN_TIME: Duration = Duration::from_secs(30);
/// A gateway may hold events back, and a balancer may have given the stream to a node that is behind.
const LONGEST_SLEEP: Duration = Duration::from_millis(1_200);
/// A wait sits out a halt that lasts this many times the client's patience.
const HALT_PATIENCE: u32 = 4;
/// The most copies that are sent between two looks.
const MAX_COPIES: usize = 3;

/// What to wait for, and for how long.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Wait {
    /// The level that the block in which the transaction ends must reach.
    pub level: Level,
    /// When to give up. With none, waiting goes on for as long as a node is current.
    pub timeout: Option<Duration>,
}

impl Wait {
    /// Until it is saved.
    pub const FINAL: Self = Self { level: Level::Final, timeout: None };
    /// Until it is confirmed.
    pub const CONFIRMED: Self = Self { level: Level::Confirmed, timeout: None };

    fn deadline(self, client: &Client) -> Deadline<'_> {
        Deadline(client, self.timeout.and_then(|timeout| Instant::now().checked_add(timeout)))
    }
}

#[derive(Clone, Copy)]
struct Deadline<'a>(&'a Client, Option<Instant>);

impl Deadline<'_> {
    /// Runs `work`, on which the outcome of `id` hangs.
    async fn run<T>(self, id: TxId, work: impl Future<Output = Result<T>>) -> Result<T> {
        let Self(client, Some(deadline)) = self else { return work.await };
        timeout_at(deadline, work).await.map_err(|_| {
            let trouble = client.trouble().map(|cause| format!(" ({cause})")).unwrap_or_default();
            Error::OutcomeUnknown { id, cause: format!("the time to wait ran out{trouble}") }
        })?
    }
}

/// Tells when it is worth looking again.
struct Alarm<'a> {
    client: &'a Client,
    events: Events,
    /// The node that was in use when it last rang.
    node: usize,
}

impl<'a> Alarm<'a> {
    async fn set(client: &'a Client) -> Result<Self> {
        let node = client.node();
        let status = client.status().await?;
        let events = client.block_events((status.timeline, status.final_height));
        Ok(Self { client, events, node })
    }

    /// Returns when a block has reached `level` or the client has moved, and in any case soon.
    async fn ring(&mut self, level: Level) -> Result<()> {
        let block = async {
            loop {
                match self.events.next().await {
                    Ok(Event::Confirmed(_)) if level == Level::Final => {}
                    other => return other,
                }
            }
        };
        let heard = tokio::select! {
            heard = timeout(LONGEST_SLEEP, block) => heard.ok(),
            () = self.client.until_moved_from(self.node) => None,
        };
        if let Some(Err(_)) = heard {
            // The node may have jumped ahead by state sync, or a gateway may allow no streams.
            sleep(LONGEST_SLEEP / 4).await;
            *self = Self::set(self.client).await?;
        }
        self.node = self.client.node();
        self.has_rung();
        Ok(())
    }

    /// Whether blocks have come since the last look. One look then covers them all.
    fn has_rung(&mut self) -> bool {
        std::iter::from_fn(|| self.events.next().now_or_never()?.ok()).count() > 0
    }
}

impl Client {
    /// This client, with the patience that `wait` calls for while the chain stands still.
    pub(crate) fn waiting(&self, wait: Wait) -> Self {
        let usual = self.patience.saturating_mul(HALT_PATIENCE);
        Self { halt_patience: wait.timeout.map_or(usual, |_| Duration::MAX), ..self.clone() }
    }

    /// Submits `transaction` and waits until it has ended, whether it succeeds or fails.
    /// `progress` sees its status whenever that changes, every few seconds while a call waits or runs, and
    /// in any case twice a minute.
    pub async fn send(
        &self,
        transaction: &Transaction,
        wait: Wait,
        mut progress: impl FnMut(&TransactionInfo),
    ) -> Result<TransactionInfo> {
        let (id, deadline) = (transaction.id(), wait.deadline(self));
        let (transactions, began) = (std::slice::from_ref(transaction), Instant::now());
        // Boxed, since every caller's future would otherwise hold these, and an unoptimised build copies that on its stack.
        match deadline.run(id, Box::pin(self.submit_held(transaction, wait))).await? {
            Some(info) if info.outcome().has_ended_at(wait.level) => return Ok(info),
            Some(info) => progress(&info),
            None => {}
        }
        let waiting = self.waiting(wait);
        let watch = Box::pin(waiting.watch((id, began), transactions, wait.level, progress));
        let ended = deadline.run(id, watch).await;
        ended.map_err(|error| error.leaves_unknown(id))
    }

    /// Waits until the transaction `id`, which was sent to any node, has ended. If it may have
    /// ended in blocks that this node lacks, its outcome is unknown. One that this client has
    /// lately [submitted](Self::submit) is sent again whenever the node does not know it.
    pub async fn wait(
        &self,
        id: TxId,
        wait: Wait,
        progress: impl FnMut(&TransactionInfo),
    ) -> Result<TransactionInfo> {
        let submitted = self.nodes.acknowledged.lock().get(id);
        let ended = wait
            .deadline(self)
            .run(
                id,
                self.waiting(wait).watch(
                    (id, Instant::now()),
                    submitted.as_slice(),
                    wait.level,
                    progress,
                ),
            )
            .await;
        ended.map_err(|error| error.leaves_unknown(id))
    }

    /// Follows `id`, and submits `resend` whenever the node does not know it.
    async fn watch(
        &self,
        (id, began): (TxId, Instant),
        resend: &[Transaction],
        level: Level,
        mut progress: impl FnMut(&TransactionInfo),
    ) -> Result<TransactionInfo> {
        let client = self.at(Level::Confirmed);
        let (mut last_known, mut may_be_open, mut misses) = (Instant::now(), resend.is_empty(), 0);
        loop {
            let asked = Instant::now();
            let (short, long) = (progress_gap(asked - began), look_gap(asked - began));
            let hold = if may_be_open { Hold::For(short) } else { Hold::GrowingSince(began) };
            let info = client.next_status(id, level, hold).await?;
            let is_open =
                |it: &TransactionInfo| matches!(it.status, TxStatus::Waiting | TxStatus::Running);
            let gap = if info.as_ref().map_or(may_be_open, is_open) { short } else { long };
            if let Some(info) = &info {
                (last_known, misses) = (Instant::now(), 0);
                may_be_open = is_open(info);
            }
            match info {
                Some(info) if info.outcome().has_ended_at(level) => return Ok(info),
                Some(info) => progress(&info),
                None if !resend.is_empty() => self.resend(resend, &[0], &mut misses).await?,
                None if last_known.elapsed() > UNKNOWN_TIME => {
                    self.require_whole_history(id).await?;
                }
                None => {}
            }
            sleep_until(asked + gap).await;
        }
    }

    /// Submits those that are `lost` again, with a copy for each look in a row that has missed them.
    /// With one alone, a round robin could give every look to a sound node and every copy to one that is cut off.
    async fn resend(
        &self,
        transactions: &[Transaction],
        lost: &[usize],
        misses: &mut usize,
    ) -> Result<()> {
        *misses = if lost.is_empty() { 0 } else { MAX_COPIES.min(*misses + 1) };
        for _ in 0..*misses {
            self.submit_chunk(transactions, lost.to_vec(), true).await?;
        }
        Ok(())
    }

    async fn require_whole_history(&self, id: TxId) -> Result<()> {
        let first = self.status().await?.first_height;
        let cause = format!("it may have ended before block {first}, which only other nodes know");
        if first.0 <= 1 { Ok(()) } else { Err(Error::OutcomeUnknown { id, cause }) }
    }

    /// Submits any number of transactions, in order, and waits until all have ended. It returns
    /// their outcomes in the same order. `progress` is told how many have ended so far. The error
    /// is [`Error::OutcomeUnknown`] unless none of them can take effect.
    pub async fn send_all(
        &self,
        transactions: &[Transaction],
        wait: Wait,
        mut progress: impl FnMut(usize),
    ) -> Result<Vec<Outcome>> {
        let (deadline, waiting) = (wait.deadline(self), self.waiting(wait));
        let chunks = chunks(transactions);
        let Some(first) = transactions.first().map(Transaction::id) else { return Ok(Vec::new()) };
        // An earlier call may have sent the same list.
        let alarm = deadline.run(first, Alarm::set(self)).await;
        let mut alarm = alarm.map_err(|error| error.leaves_unknown(first))?;
        let mut outcomes = Vec::with_capacity(transactions.len());
        let (mut submitted, mut settled, mut node) = (0, 0, self.node());
        let mut misses = vec![0; chunks.len()];
        while let Some(oldest) = chunks.get(settled) {
            if let Some(chunk) = chunks.get(submitted) {
                let submit =
                    self.submit_chunk(transactions, chunk.clone().collect(), submitted > 0);
                deadline.run(transactions[chunk.start].id(), submit).await?;
                submitted += 1;
            }
            let id = transactions[oldest.start].id();
            let look = async {
                // Go on submitting, unless a block has come meanwhile.
                if submitted < chunks.len() && !alarm.has_rung() {
                    return Ok(());
                }
                // All must end, so looking past the first chunk that has not would be wasted, unless
                // another node has the rest.
                if std::mem::replace(&mut node, self.node()) != node {
                    for chunk in &chunks[settled..submitted] {
                        waiting.ended(transactions, chunk.clone(), wait.level, &mut 0).await?;
                    }
                }
                for chunk in &chunks[settled..submitted] {
                    let misses = &mut misses[settled];
                    let ended =
                        waiting.ended(transactions, chunk.clone(), wait.level, misses).await?;
                    progress(outcomes.len() + ended.len());
                    if ended.len() < chunk.len() {
                        break;
                    }
                    outcomes.extend(ended);
                    settled += 1;
                }
                if submitted == chunks.len() && settled < submitted {
                    alarm.ring(wait.level).await?;
                }
                Ok(())
            };
            deadline.run(id, look).await.map_err(|error| error.leaves_unknown(id))?;
        }
        Ok(outcomes)
    }

    /// The outcomes of those in `chunk` that have ended. Resends any that the node has lost.
    async fn ended(
        &self,
        transactions: &[Transaction],
        chunk: Range<usize>,
        level: Level,
        misses: &mut usize,
    ) -> Result<Vec<Outcome>> {
        let ids: Vec<_> = transactions[chunk.clone()].iter().map(Transaction::id).collect();
        let outcomes = self.outcomes(&ids).await?;
        let unknown = chunk.zip(&outcomes).filter(|(_, outcome)| outcome.is_none());
        let lost: Vec<_> = unknown.map(|(index, _)| index).collect();
        self.resend(transactions, &lost, misses).await?;
        Ok(outcomes.into_iter().flatten().filter(|outcome| outcome.has_ended_at(level)).collect())
    }
}
