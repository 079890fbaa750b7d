//! Turning the replica's answer about a transaction into the verdict that its sender gets.
//!
//! Invariants:
//! - Nothing here fails, and a transaction that this node holds is never called refused.
//! - If the index cannot say what became of a transaction, its verdict stays open and is not final.

use std::sync::Arc;

use marrowgate_api::{ErrorCode, Problem, Verdict};
use marrowgate_index::{Found, Snapshot};
use marrowgate_replica::Refusal;
use marrowgate_types::{Address, Body, Nonce, Timestamp, Transaction, TxId};

use super::rejudge::Doubt;
use crate::Api;
use crate::freshness::not_ready;
use crate::handle::Holders;
use crate::reply::{Refused, Reply};

/// A longer message is cut to this. Only a bad module's can be, since it quotes the module.
const MESSAGE_BYTES: usize = 320;
/// About the most that one verdict adds to a reply.
pub(super) const VERDICT_BYTES: usize = MESSAGE_BYTES + 128;
const RETRY_AFTER_MS: u64 = 100;

/// What is needed of a transaction after the replica has taken it.
#[derive(Clone, Copy)]
pub(super) struct TxSummary {
    id: TxId,
    pub(super) sender: Address,
    pub(super) nonce: Nonce,
    expires: Option<Timestamp>,
    /// Whether this node held it before this request.
    was_held: bool,
}

fn in_doubt(cause: &str, retry_after_ms: u64) -> Verdict {
    let message = format!("{cause}, so it may take effect: send the same bytes again");
    Verdict::Unknown(Problem::new(ErrorCode::InDoubt, message).retry_after_ms(retry_after_ms))
}

impl TxSummary {
    pub(super) fn of_each(api: &Api, transactions: &[Transaction]) -> Vec<Self> {
        api.node.pool().look_up(transactions, |transaction, held| {
            let Body { sender, nonce, expires, .. } = *transaction.body();
            Self { id: transaction.id(), sender, nonce, expires, was_held: held.is_some() }
        })
    }

    /// The verdict when this request is not taken, for a `problem` that will pass.
    pub(super) fn put_off(self, problem: Problem) -> Verdict {
        if !self.was_held {
            return Verdict::Refused(problem);
        }
        let cause = "this node holds the transaction from before, and cannot vouch for it just now";
        in_doubt(cause, problem.retry_after_ms.unwrap_or(RETRY_AFTER_MS))
    }

    /// The verdict before any [`review`].
    pub(super) fn verdict(self, answer: Holders) -> Verdict {
        let Err(refusal) = answer else { return Verdict::Accepted };
        let mut message = refusal.to_string();
        message.truncate(message.floor_char_boundary(MESSAGE_BYTES));
        let problem = |code| Problem::new(code, message);
        match refusal {
            Refusal::Unshared { retry_after_ms } => {
                Verdict::Unknown(problem(ErrorCode::InDoubt).retry_after_ms(retry_after_ms))
            }
            Refusal::NotReady { retry_after_ms } => {
                self.put_off(problem(ErrorCode::NotReady).retry_after_ms(retry_after_ms))
            }
            Refusal::Full { retry_after_ms }
            | Refusal::LongChain { retry_after_ms }
            | Refusal::SpentElsewhere { retry_after_ms }
            | Refusal::Contested { retry_after_ms, .. } => {
                self.put_off(problem(ErrorCode::Busy).retry_after_ms(retry_after_ms))
            }
            Refusal::BadSignature => Verdict::Refused(problem(ErrorCode::BadSignature)),
            Refusal::Ledger(refusal) => Verdict::Refused(problem(ledger_code(&refusal))),
        }
    }

    /// The replica refuses the retry of a transaction that has taken effect. After a state sync it
    /// may also still hold one.
    fn needs_review(self, verdict: &Verdict) -> bool {
        match verdict {
            Verdict::Accepted => self.was_held,
            // This chain's history says nothing of it, and it may have taken effect on its own.
            Verdict::Refused(Problem { code: ErrorCode::WrongChain, .. }) => false,
            Verdict::Refused(problem) => !problem.code.is_temporary(),
            Verdict::Known | Verdict::Unknown(_) => false,
        }
    }

    /// Whether a final block has used its nonce.
    pub(super) fn is_settled(&self, snapshot: &Snapshot) -> Reply<bool> {
        Ok(snapshot.finalized.state.nonce_used(self.sender, self.nonce)?)
    }

    /// Whether the index alone shows that it was the one to use its nonce.
    pub(super) fn has_won(&self, snapshot: &Snapshot) -> Reply<bool> {
        Ok(snapshot.has_won(self.id, self.sender, self.nonce)?)
    }

    fn reviewed(
        self,
        snapshot: &Snapshot,
        verdict: Verdict,
        doubt: Option<&Doubt>,
    ) -> Reply<Verdict> {
        let Self { id, sender, nonce, expires, .. } = self;
        if !snapshot.confirmed.state.nonce_used(sender, nonce)? {
            let Verdict::Refused(problem) = &verdict else { return Ok(verdict) };
            return Ok(match (problem.code, doubt.and_then(|it| it.about(problem.code))) {
                // The replica is a block ahead, and that block may hold this very transaction.
                (ErrorCode::NonceUsed, _) => self.unreviewed(verdict),
                (_, Some(doubt)) => self.put_off(doubt.clone()),
                // Only a final block that is past its time shows that no block ever held it in time.
                (ErrorCode::Expired, _) if Some(snapshot.finalized.state.time()) <= expires => {
                    let cause =
                        "its time is up, but a block that is not final here yet may hold it";
                    self.put_off(not_ready(cause))
                }
                _ => verdict,
            });
        }
        if self.has_won(snapshot)? {
            return Ok(Verdict::Known);
        }
        Ok(match snapshot.winner(sender, nonce)? {
            Some(winner) if winner == id => Verdict::Known,
            Some(_) if matches!(snapshot.find(id)?, Found::Lost { .. } | Found::Ended { .. }) => {
                Verdict::Known
            }
            Some(_) if verdict == Verdict::Accepted => verdict,
            Some(winner) => Verdict::Refused(Problem::new(
                ErrorCode::NonceUsed,
                format!("transaction {winner} has used nonce {nonce}: sign this one with another"),
            )),
            None => Verdict::Unknown(Problem::new(
                ErrorCode::HistoryUnavailable,
                format!(
                    "nonce {nonce} was used before this node's history begins, perhaps by this \
                     very transaction: ask another node before you sign it anew"
                ),
            )),
        })
    }

    /// The verdict when the history could not be asked.
    fn unreviewed(self, verdict: Verdict) -> Verdict {
        match verdict {
            Verdict::Refused(Problem {
                code: ErrorCode::NonceUsed | ErrorCode::Expired, ..
            }) => {
                in_doubt("the node cannot tell just now whether a block holds it", RETRY_AFTER_MS)
            }
            Verdict::Refused(_) => self.put_off(Refused::busy("reading").into_problem()),
            taken => taken,
        }
    }
}

/// Settles by the history those of `verdicts` that a block may have made wrong.
pub(super) async fn review(
    api: &Arc<Api>,
    verdicts: Vec<(Verdict, TxSummary)>,
    doubt: Option<Doubt>,
) -> Vec<Verdict> {
    let open =
        Vec::from_iter(verdicts.iter().filter(|(it, summary)| summary.needs_review(it)).cloned());
    let mut reviewed = Vec::new().into_iter();
    if !open.is_empty()
        && let Ok(snapshot) = api.current_snapshot().await
    {
        let one = move |snapshot: &Snapshot, (verdict, summary): &(Verdict, TxSummary)| {
            summary.reviewed(snapshot, verdict.clone(), doubt.as_ref())
        };
        reviewed = Box::pin(api.look_up_each(snapshot, open, one)).await.into_iter();
    }
    let settle = |(verdict, summary): (Verdict, TxSummary)| match summary.needs_review(&verdict) {
        true => reviewed.next().and_then(Result::ok).unwrap_or_else(|| summary.unreviewed(verdict)),
        false => verdict,
    };
    verdicts.into_iter().map(settle).collect()
}

pub(super) fn ledger_code(refusal: &marrowgate_ledger::Refusal) -> ErrorCode {
    use marrowgate_ledger::Refusal::*;
    match refusal {
        WrongChain { .. } => ErrorCode::WrongChain,
        NonceUsed { .. } => ErrorCode::NonceUsed,
        Expired { .. } => ErrorCode::Expired,
        CannotPay { .. } | LacksTokens(_) | AmountOverflow => ErrorCode::CannotPay,
        BadModule(_) => ErrorCode::BadModule,
        CannotChange(_) | BadChange(_) => ErrorCode::CannotChange,
        NotInRules | NoBasis | OverMaxPrice(_) | StrandsTokens => ErrorCode::BadRequest,
        StepsPending => ErrorCode::Busy,
        Denied(_) => ErrorCode::Denied,
    }
}
