//! Handing transactions to a node, at the pace at which it takes them.
//!
//! A nonce lets a transaction take effect only once, so resending after a lost reply is harmless.

use std::ops::Range;

use borsh::BorshSerialize;
use marrowgate_api::{ErrorCode, Verdict};
use marrowgate_types::{Action, Transaction};
use tokio::time::sleep;

use crate::transport::{Request, SUBMIT, Tried};
use crate::{Client, Error, Result};

/// A request is kept well below the node's limits, so that a full node wastes little on it, and
/// below the 1 MiB that a proxy allows by default.
const CHUNK_TRANSACTIONS: usize = 2_000;
const CHUNK_BYTES: usize = 1_000_000;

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
        self.verdicts(transactions).await.result
    }

    /// As [`Self::try_submit`], and whether the client left a node on the way. That one may have taken
    /// what the last refused, even if the client has come back to it.
    pub async fn try_submit_noting_moves(
        &self,
        transactions: &[Transaction],
    ) -> (Result<Vec<Verdict>>, bool) {
        let Tried { result, left_a_node } = self.verdicts(transactions).await;
        (result, left_a_node)
    }

    async fn verdicts(&self, sent: &[impl BorshSerialize]) -> Tried<Vec<Verdict>> {
        let Tried { result, left_a_node } = self.try_fetch(&Request::binary(SUBMIT, sent)).await;
        let result =
            result.and_then(|reply| self.one_each(self.decode_binary(&reply)?, sent.len()));
        Tried { result, left_a_node }
    }

    /// Returns once the node has all of `transactions` on disk. It waits while the node is full or
    /// down, and stops at the first transaction that is refused for good.
    pub async fn submit(&self, transactions: &[Transaction]) -> Result<()> {
        for chunk in chunks(transactions) {
            self.submit_chunk(transactions, chunk.collect()).await?;
        }
        Ok(())
    }

    /// Submits the transactions at these `indexes`, which must fit one request.
    pub(crate) async fn submit_chunk(
        &self,
        transactions: &[Transaction],
        mut indexes: Vec<usize>,
    ) -> Result<()> {
        let mut backoff = self.backoff_from_now();
        // After a lost reply the node may hold what it now seems to refuse.
        let mut in_doubt = false;
        loop {
            let before = indexes.len();
            let offered: Vec<_> = indexes.iter().map(|&index| &transactions[index]).collect();
            let Tried { result, left_a_node } = self.verdicts(&offered).await;
            let Err(error) = result.and_then(|it| keep_refused(transactions, &mut indexes, it))
            else {
                return Ok(());
            };
            // A node may keep a call that it cannot acknowledge until a second node holds it too.
            let is_call =
                |&index: &usize| matches!(transactions[index].body().action, Action::Call(_));
            let may_be_kept = matches!(error, Error::Rejected { .. })
                && error.code() == Some(ErrorCode::NotReady)
                && indexes.iter().any(is_call);
            in_doubt |= left_a_node
                || may_be_kept
                || error.code().is_none_or(|code| {
                    matches!(
                        code,
                        ErrorCode::HistoryUnavailable | ErrorCode::Internal | ErrorCode::InDoubt
                    )
                });
            if indexes.len() < before {
                backoff = self.backoff_from_now();
            }
            match backoff.after(error) {
                Ok(pause) => sleep(pause).await,
                Err(error) if in_doubt => {
                    return Err(error.leaves_unknown(transactions[indexes[0]].id()));
                }
                Err(error) => return Err(error),
            }
        }
    }
}

/// Leaves in `indexes` those that the node did not take, and gives the gravest refusal.
fn keep_refused(
    transactions: &[Transaction],
    indexes: &mut Vec<usize>,
    verdicts: Vec<Verdict>,
) -> Result<()> {
    let mut refusals = Vec::new();
    for (index, verdict) in std::mem::take(indexes).into_iter().zip(verdicts) {
        if let Verdict::Refused(problem) | Verdict::Unknown(problem) = verdict {
            indexes.push(index);
            refusals.push(Error::Rejected { index, id: transactions[index].id(), problem });
        }
    }
    refusals.into_iter().min_by_key(Error::is_temporary).map_or(Ok(()), Err)
}
