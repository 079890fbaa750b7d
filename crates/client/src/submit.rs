//! Handing transactions to a node, at the pace at which it takes them.
//!
//! A nonce lets a transaction take effect only once, so resending after a lost reply is harmless.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use marrowgate_api::{
    ErrorCode, Level, Problem, StatusOrVerdict, SubmitReply, TransactionInfo, Verdict,
};
use marrowgate_types::{Transaction, TxId};
use tokio::time::{Instant, sleep};

use crate::transport::{Request, SUBMIT, Tried};
use crate::{Client, Error, NonceUse, Refusal, Result, Wait};

/// How many of the latest transactions a client remembers having sent.
const MAX_REMEMBERED: usize = 65_536;
/// A request is kept well below the node's limits, so that a full node wastes little on it, and
/// below the 1 MiB that a proxy allows by default.
const CHUNK_TRANSACTIONS: usize = 2_000;
const CHUNK_BYTES: usize = 1_000_000;
/// A request that fails only after this long may have been too large for the link, since a node
/// gives a body 10 s. One that is answered within [`BRISK`] could have been twice as large.
const SLOW: Duration = Duration::from_secs(8);
const BRISK: Duration = Duration::from_secs(2);
/// Requests shrink by this many halvings at a time, down to 15 KB.
const HALVINGS: u32 = 3;
const MAX_HALVINGS: u32 = 2 * HALVINGS;

/// How large a request the link to the nodes carries in time.
#[derive(Debug, Default)]
pub(crate) struct Uplink {
    halvings: u32,
}

impl Uplink {
    /// How many of `transactions` to send at once. The first goes whatever its size.
    fn fitting(&self, transactions: &[&Transaction]) -> usize {
        let totals = transactions.iter().scan(0, |bytes, transaction| {
            *bytes += transaction.size_bytes();
            Some(*bytes)
        });
        totals.skip(1).take_while(|&bytes| bytes <= CHUNK_BYTES >> self.halvings).count() + 1
    }

    /// Learns from a request that took `time`, and returns whether later ones will be smaller for it.
    fn note(&mut self, time: Duration, has_failed: bool) -> bool {
        let before = self.halvings;
        if has_failed && time >= SLOW {
            self.halvings = MAX_HALVINGS.min(before + HALVINGS);
        } else if !has_failed && time < BRISK {
            self.halvings = before.saturating_sub(1);
        }
        self.halvings > before
    }
}

/// The latest transactions that a node may have from this client, in the order of sending.
#[derive(Debug, Default)]
pub(crate) struct Abroad(BTreeSet<TxId>, VecDeque<TxId>);

impl Abroad {
    /// Returns whether it was there already.
    fn note(&mut self, id: TxId) -> bool {
        let is_new = self.0.insert(id);
        self.1.extend(is_new.then_some(id));
        if self.1.len() > MAX_REMEMBERED {
            self.1.pop_front().map(|oldest| self.0.remove(&oldest));
        }
        !is_new
    }
}

/// Splits `transactions` into runs that each make one request.
pub(crate) fn chunks(transactions: &[Transaction]) -> Vec<Range<usize>> {
    let (mut chunks, mut start, mut bytes) = (Vec::new(), 0, 0);
    for (index, transaction) in transactions.iter().enumerate() {
        if index - start == CHUNK_TRANSACTIONS || bytes + transaction.size_bytes() > CHUNK_BYTES {
            chunks.push(start..index);
            (start, bytes) = (index, 0);
        }
        bytes += transaction.size_bytes();
    }
    chunks.extend((start < transactions.len()).then_some(start..transactions.len()));
    chunks
}

impl Client {
    /// Makes one try, with no pause, and returns the node's verdict on each transaction.
    pub async fn try_submit(&self, transactions: &[Transaction]) -> Result<Vec<Verdict>> {
        self.try_submit_noting_moves(transactions).await.0
    }

    /// As [`Self::try_submit`], and whether the client left a node on the way. That one may have taken
    /// what the last refused, even if the client has come back to it.
    pub async fn try_submit_noting_moves(
        &self,
        transactions: &[Transaction],
    ) -> (Result<Vec<Verdict>>, bool) {
        let Tried { result, left_a_node } =
            self.try_fetch(&Request::binary(SUBMIT, transactions)).await;
        (self.verdicts(result, transactions.len()), left_a_node)
    }

    fn verdicts(&self, reply: Result<Bytes>, sent: usize) -> Result<Vec<Verdict>> {
        self.one_each(self.decode_binary(&reply?)?, sent)
    }

    /// The verdict in the reply to a held submission of `id`. A node of 0.5.0 gives no `status` with it.
    fn held_verdict(
        &self,
        reply: Result<Bytes>,
        id: TxId,
        status: &mut Option<TransactionInfo>,
    ) -> Result<Vec<Verdict>> {
        let entries = match self.decode_json(&reply?)? {
            SubmitReply::Statuses(entries) => entries,
            SubmitReply::Status(info) => vec![StatusOrVerdict::Status(info)],
            SubmitReply::Verdicts(all) => {
                all.transactions.into_iter().map(StatusOrVerdict::Verdict).collect()
            }
        };
        Ok(vec![match self.one_each(entries, 1)?.remove(0) {
            StatusOrVerdict::Verdict(it) => it.verdict,
            StatusOrVerdict::Status(info) if info.id == id => {
                *status = Some(*info);
                Verdict::Accepted
            }
            StatusOrVerdict::Status(_) => return Err(self.bad_reply("another id's status")),
        }])
    }

    /// Returns once the node has all of `transactions` on disk. It waits while the node is full or
    /// down, and stops at the first transaction that is refused for good. The error is
    /// [`Error::OutcomeUnknown`] unless none of them can take effect.
    pub async fn submit(&self, transactions: &[Transaction]) -> Result<()> {
        for chunk in chunks(transactions) {
            self.submit_chunk(transactions, chunk.clone().collect(), chunk.start > 0).await?;
            self.nodes.acknowledged.lock().remember(&transactions[chunk]);
        }
        Ok(())
    }

    /// Submits the transactions at these `indexes`, which must fit one request. `in_doubt` says
    /// whether a node may have any of `transactions` already.
    pub(crate) async fn submit_chunk(
        &self,
        transactions: &[Transaction],
        indexes: Vec<usize>,
        in_doubt: bool,
    ) -> Result<()> {
        self.deliver(transactions, indexes, in_doubt, None).await.map(drop)
    }

    /// Submits one transaction in a request that the node holds until it has a status worth giving.
    pub(crate) async fn submit_held(
        &self,
        transaction: &Transaction,
        wait: Wait,
    ) -> Result<Option<TransactionInfo>> {
        let transactions = std::slice::from_ref(transaction);
        let client = self.at(Level::Confirmed);
        let status = client.deliver(transactions, vec![0], false, Some(wait)).await?;
        if !status.as_ref().is_some_and(|it| it.r#final) {
            self.nodes.acknowledged.lock().remember(transactions);
        }
        Ok(status)
    }

    async fn deliver(
        &self,
        transactions: &[Transaction],
        mut indexes: Vec<usize>,
        mut in_doubt: bool,
        wait: Option<Wait>,
    ) -> Result<Option<TransactionInfo>> {
        let (mut backoff, mut status, mut is_waiting) = (self.backoff_from_now(), None, false);
        if let [one] = transactions
            && !in_doubt
            && !self.nodes.abroad.lock().0.contains(&one.id())
            && let Some(problem) = self.shortage(one).await
        {
            return Err(Error::Rejected { index: 0, id: one.id(), problem });
        }
        let began = Instant::now();
        let first_left = UNIX_EPOCH.elapsed().unwrap_or_default();
        let left_in_time = |it: &Transaction| {
            it.body().expires.is_some_and(|at| Duration::from_millis(at.0) >= first_left)
        };
        // They are noted first, since the caller may drop this while a request is out.
        for &index in &indexes {
            in_doubt |= self.nodes.abroad.lock().note(transactions[index].id());
        }
        loop {
            let before = indexes.len();
            let mut offered: Vec<_> = indexes.iter().map(|&index| &transactions[index]).collect();
            offered.truncate(self.nodes.uplink.lock().fitting(&offered));
            let start = Instant::now();
            let request = match wait {
                Some(wait) => Request::held(&offered, wait.level, began),
                None => Request::binary(SUBMIT, &offered),
            };
            let Tried { result, left_a_node } = self.try_fetch_twice(&request).await;
            // The time for which a node holds a request says nothing of the link.
            let shrinks =
                wait.is_none() && self.nodes.uplink.lock().note(start.elapsed(), result.is_err());
            let verdicts = match wait {
                Some(_) => self.held_verdict(result, offered[0].id(), &mut status),
                None => self.verdicts(result, offered.len()),
            };
            let errors = match verdicts {
                Ok(verdicts) => keep_refused(transactions, &mut indexes, verdicts),
                // That is what a node says of a body that did not arrive in time.
                Err(error) if shrinks && error.code() == Some(ErrorCode::Busy) => {
                    in_doubt |= left_a_node;
                    backoff = self.backoff_from_now();
                    continue;
                }
                Err(error) => vec![error],
            };
            let refusals: Vec<_> = errors.iter().map(|it| Refusal::of(it.problem())).collect();
            in_doubt |=
                left_a_node || indexes.len() < before || refusals.contains(&Refusal::InDoubt);
            if indexes.len() < before {
                backoff = self.backoff_from_now();
            }
            // The node may have taken it and then failed, so from here on this is a wait.
            if let Some(wait) = wait.filter(|_| in_doubt && !is_waiting) {
                (backoff, is_waiting) = (self.waiting(wait).backoff_from(start), true);
            }
            let error = match errors.into_iter().min_by_key(Error::is_temporary) {
                Some(error) => error,
                None if indexes.is_empty() => return Ok(status),
                None => continue,
            };
            let error = match backoff.after(error) {
                Ok(pause) => {
                    sleep(pause).await;
                    continue;
                }
                Err(error) => error,
            };
            let is_certain = match transactions {
                [one] if error.code() == Some(ErrorCode::NonceUsed) => {
                    self.has_lost_its_nonce(one).await
                }
                // A proxy may have left a copy at a node in time, and a block charges for that.
                _ if error.code() == Some(ErrorCode::Expired)
                    && transactions.iter().any(left_in_time) =>
                {
                    false
                }
                // Doubt about a list may be about others than those that are refused.
                [_, _, ..] if in_doubt => false,
                _ => refusals.iter().all(|refusal| refusal.is_certain(in_doubt)),
            };
            if !is_certain {
                let (id, cause) = (transactions[0].id(), error.to_string());
                let others =
                    if transactions.len() > 1 { ". So is that of its whole list" } else { "" };
                return Err(Error::OutcomeUnknown { id, cause: cause + others });
            }
            if !in_doubt {
                let mut abroad = self.nodes.abroad.lock();
                indexes.iter().for_each(|&index| _ = abroad.0.remove(&transactions[index].id()));
            }
            return Err(error);
        }
    }

    /// Whether another transaction has the nonce in a final block. Until then a fork may free it.
    async fn has_lost_its_nonce(&self, transaction: &Transaction) -> bool {
        let (sender, nonce) = (transaction.body().sender, transaction.body().nonce);
        let rival = async || match self.nonce_use(sender, nonce).await {
            Ok(NonceUse::By(user)) if user.id != transaction.id() => Some(user),
            _ => None,
        };
        let Some(winner) = rival().await else { return false };
        // A call that is still open is not final, though the block that took its nonce may be.
        let reached = self.retry(|| async {
            let is_final = winner.r#final || self.status().await?.final_height >= winner.height;
            let early = || Problem::new(ErrorCode::NotReady, "its block is not final yet").into();
            is_final.then_some(()).ok_or_else(early)
        });
        reached.await.is_ok() && rival().await.is_some_and(|again| again.id == winner.id)
    }
}

/// Leaves in `indexes` those that the node did not acknowledge, and gives its reasons. The `verdicts`
/// are those of the first of them.
fn keep_refused(
    transactions: &[Transaction],
    indexes: &mut Vec<usize>,
    verdicts: Vec<Verdict>,
) -> Vec<Error> {
    let mut errors = Vec::new();
    let unsent = indexes.split_off(verdicts.len());
    for (index, verdict) in std::mem::take(indexes).into_iter().zip(verdicts) {
        errors.push(match verdict {
            Verdict::Accepted | Verdict::Known => continue,
            Verdict::Refused(problem) => {
                Error::Rejected { index, id: transactions[index].id(), problem }
            }
            Verdict::Unknown(problem) => Error::Refused(problem),
        });
        indexes.push(index);
    }
    indexes.extend(unsent);
    errors
}
