//! The status of transactions.
//!
//! The pool is asked first and the history second. A transaction moves from one to the other, so
//! in this order it cannot slip between them.

use std::sync::Arc;

use axum::Extension;
use axum::response::Response;
use marrowgate_api::limits::OUTCOME_IDS;
use marrowgate_api::{
    Bytes, ErrorCode, Failure, Level, Outcome, Outcomes, OutcomesRequest, Problem, TransactionInfo,
    TxStatus, Waiting, schema,
};
use marrowgate_index::{Found, Snapshot};
use marrowgate_ledger::{Kind, OpenCall, Receipt, Status};
use marrowgate_types::{Address, Height, Nonce, Transaction, TxId};
use tokio::time::timeout;

use super::connections::OneShot;
use super::describe::Values;
use super::freshness::{denying_finality, not_ready};
use super::held::{Ended, Hold};
use super::reply::{Encoding, Refused, Reply, json_text};
use super::request::{At, Path, Payload, Query};
use super::{Api, App, describe};

/// A transfer's status fits this.
const STATUS_BYTES: usize = 512;

/// A status as JSON.
pub(super) struct Shown {
    pub(super) outcome: Outcome,
    pub(super) text: Vec<u8>,
}

impl Shown {
    fn of(info: &TransactionInfo) -> Self {
        let mut text = Vec::with_capacity(STATUS_BYTES);
        serde_json::to_writer(&mut text, info).expect("a status has only text keys");
        Self { outcome: info.outcome(), text }
    }

    /// Whether it calls a block not final.
    pub(super) fn is_unsaved(&self) -> bool {
        self.outcome.status.has_ended() && !self.outcome.r#final
    }

    /// Whether it has ended at `level`, or waits or runs.
    pub(super) fn is_settled_at(&self, level: Level) -> bool {
        self.outcome.has_ended_at(level)
            || matches!(self.outcome.status, TxStatus::Waiting | TxStatus::Running)
    }

    fn reply(self) -> Response {
        denying_finality(self.is_unsaved(), json_text(self.text))
    }
}

/// A transaction's latest status.
#[utoipa::path(get, path = "/v1/transactions/{id}", operation_id = "transaction",
    params(("id" = schema::Hex, Path), At, Hold), responses((status = OK, body = TransactionInfo)))]
pub(super) async fn by_id(
    api: App,
    one_shot: Option<Extension<OneShot>>,
    Path(id): Path<TxId>,
    Query(hold): Query<Hold>,
) -> Reply {
    let Some(level) = hold.until.filter(|_| one_shot.is_none() && !api.freshness().health().stale)
    else {
        return status(&api, id).await;
    };
    let mut listening = api.waits.listen(id, level);
    let pooled = api.node.pool().get(id).as_ref().map(Pooled::of);
    let look = move |_: &Api, snapshot: &Snapshot| outcome(snapshot, id, pooled);
    let outcome = api.look_up(api.current_snapshot().await?, look).await?;
    if outcome.is_none_or(|outcome| outcome.has_ended_at(level)) {
        return status(&api, id).await;
    }
    if api.stop.run_until_cancelled(timeout(hold.longest(), listening.news())).await.is_none() {
        return Err(not_ready("the node is stopping").into());
    }
    // The reply is marked by how the node stood when the request came.
    api.freshness().require_current()?;
    let _turn = api.waits.turns.acquire().await;
    status(&api, id).await
}

async fn status(api: &Arc<Api>, id: TxId) -> Reply {
    let pooled = api.node.pool().get(id);
    let show = move |api: &Api, snapshot: &Snapshot| show_id(api, snapshot, id, pooled.as_ref());
    Ok(api.look_up(api.current_snapshot().await?, show).await?.reply())
}

/// The status of `id`, which the pool held as `pooled` before the `snapshot` was taken.
pub(super) fn show_id(
    api: &Api,
    snapshot: &Snapshot,
    id: TxId,
    pooled: Option<&Transaction>,
) -> Reply<Shown> {
    match (find(snapshot, id, pooled.map(Pooled::of))?, pooled) {
        (Found::Nothing, Some(transaction)) => {
            Ok(Shown::of(&TransactionInfo::pending(transaction, snapshot.height(Level::Confirmed))))
        }
        (Found::Nothing, None) if snapshot.first_height() > Height(1) => Err(Refused::new(
            ErrorCode::NotFound,
            perhaps_older(snapshot, &format!("transaction {id}")),
        )),
        (found, _) => show(api, snapshot, found, &format!("transaction {id}")),
    }
}

/// Whether the receipt alone gives the whole status, so that showing it reads nothing.
pub(super) fn is_plain(receipt: &Receipt) -> bool {
    receipt.call().is_none() && !receipt.has_lost_its_nonce()
}

pub(super) fn show_ended(api: &Api, it: &Ended) -> Reply<Shown> {
    ended(api, &it.snapshot, &it.receipt, it.height)
}

/// The status of the transaction that used one of a sender's nonces in a confirmed block.
#[utoipa::path(get, path = "/v1/accounts/{address}/nonces/{nonce}",
    operation_id = "transaction_by_nonce",
    params(("address" = schema::Address, Path), ("nonce" = u64, Path), At),
    responses((status = OK, body = TransactionInfo)))]
pub(super) async fn by_nonce(api: App, Path((sender, nonce)): Path<(Address, Nonce)>) -> Reply {
    api.look_up(api.snapshot()?, move |api, snapshot| {
        let subject = format!("the transaction with nonce {nonce}");
        Ok(show(api, snapshot, snapshot.find_by_nonce(sender, nonce)?, &subject)?.reply())
    })
    .await
}

/// The latest status of many transactions, in short.
#[utoipa::path(post, path = "/v1/outcomes", params(At),
    request_body(content((OutcomesRequest = "application/json"), ("application/octet-stream"))),
    responses((status = OK, content((Outcomes = "application/json"), ("application/octet-stream")))))]
pub(super) async fn outcomes(api: App, encoding: Encoding, payload: Payload) -> Reply {
    let asked = api.read(move |api, _| {
        let OutcomesRequest { ids } = payload.decode()?;
        Refused::unless_within(ids.len(), OUTCOME_IDS, "ids")?;
        let pooled = |id| api.node.pool().get(id).as_ref().map(Pooled::of);
        let asked: Vec<_> = ids.into_iter().map(|id| (id, pooled(id))).collect();
        Ok((asked, payload))
    });
    // The payload stays charged for the ids that were decoded from it.
    let (asked, _payload) = asked.await?;
    let snapshot = api.current_snapshot().await?;
    let one = |snapshot: &Snapshot, &(id, pooled): &_| outcome(snapshot, id, pooled);
    let outcomes = api.look_up_each(snapshot.clone(), asked, one).await;
    let outcomes = outcomes.into_iter().collect::<Reply<Vec<_>>>()?;
    api.read_from(snapshot, move |api, snapshot| {
        if outcomes.contains(&None) {
            api.freshness().require_current()?;
        }
        let is_unsaved = outcomes.iter().flatten().any(|it| it.status.has_ended() && !it.r#final);
        let reply =
            encoding.reply(&Outcomes { height: snapshot.height(Level::Confirmed), outcomes });
        Ok(denying_finality(is_unsaved, reply))
    })
    .await
}

/// The sender and the nonce of a transaction that the pool holds.
#[derive(Clone, Copy)]
struct Pooled(Address, Nonce);

impl Pooled {
    fn of(transaction: &Transaction) -> Self {
        Self(transaction.body().sender, transaction.body().nonce)
    }
}

/// A state sync skips blocks, and leaves in the pool what they held. So one that is there is
/// pending only if its nonce is unused, or was used by another.
fn find(snapshot: &Snapshot, id: TxId, pooled: Option<Pooled>) -> Reply<Found> {
    Ok(match (snapshot.find(id)?, pooled) {
        (Found::Nothing, Some(Pooled(sender, nonce))) => {
            match snapshot.find_by_nonce(sender, nonce)? {
                Found::Open(other) | Found::Ended { receipt: other, .. } if other.id != id => {
                    Found::Nothing
                }
                found => found,
            }
        }
        (found, _) => found,
    })
}

fn outcome(snapshot: &Snapshot, id: TxId, pooled: Option<Pooled>) -> Reply<Option<Outcome>> {
    Ok(match find(snapshot, id, pooled)? {
        Found::Open(receipt) => Some(describe::outcome(&receipt, false)),
        Found::Ended { receipt, height } => {
            Some(describe::outcome(&receipt, snapshot.is_final(height)))
        }
        Found::Lost { height, .. } => {
            Some(Outcome::unpaid(id, TxStatus::Failed, snapshot.is_final(height)))
        }
        Found::Nothing if pooled.is_some() => Some(Outcome::unpaid(id, TxStatus::Pending, false)),
        Found::Nothing | Found::Forgotten => None,
    })
}

fn unknown(snapshot: &Snapshot, subject: &str) -> String {
    let first = snapshot.first_height();
    format!("{subject} is unknown at this node, whose history begins at block {first}")
}

fn perhaps_older(snapshot: &Snapshot, subject: &str) -> String {
    format!("{}. It may have taken effect earlier: ask another node", unknown(snapshot, subject))
}

fn show(api: &Api, snapshot: &Snapshot, found: Found, subject: &str) -> Reply<Shown> {
    Ok(Shown::of(&match found {
        Found::Open(receipt) => open(api, snapshot, &receipt)?,
        Found::Ended { receipt, height } => return ended(api, snapshot, &receipt, height),
        Found::Lost { repeat, height, winner } => {
            let message = format!("transaction {winner} used its nonce first, so it had no effect");
            let (code, winner, stack) = ("nonce_used".into(), Some(winner), Vec::new());
            let outcome = Outcome::unpaid(repeat.id, TxStatus::Failed, snapshot.is_final(height));
            TransactionInfo {
                ended_height: Some(height),
                failure: Some(Failure { code, message, winner, step: None, stack }),
                ..bare(snapshot, outcome, repeat.sender, repeat.nonce)
            }
        }
        Found::Forgotten => {
            let problem =
                Problem::new(ErrorCode::HistoryUnavailable, perhaps_older(snapshot, subject));
            return Err(Problem { first_height: Some(snapshot.first_height()), ..problem }.into());
        }
        Found::Nothing => {
            return Err(Refused::new(ErrorCode::NotFound, unknown(snapshot, subject)));
        }
    }))
}

fn bare(snapshot: &Snapshot, outcome: Outcome, sender: Address, nonce: Nonce) -> TransactionInfo {
    TransactionInfo::bare(outcome, sender, nonce, snapshot.height(Level::Confirmed))
}

fn open(api: &Api, snapshot: &Snapshot, receipt: &Receipt) -> Reply<TransactionInfo> {
    let state = &snapshot.confirmed.state;
    let call = receipt.call().expect("only a call can be open");
    let mut info = bare(snapshot, describe::outcome(receipt, false), receipt.sender, receipt.nonce);
    (info.contract, info.started_height) = (Some(call.contract), call.started);
    info.payer = Some(receipt.payer()).filter(|it| *it != receipt.sender);
    if let Status::Waiting(wait) = &receipt.status {
        let open = state.open_call(receipt.sender, receipt.nonce)?;
        let OpenCall { ahead, max_units, tip, blocks_left, .. } =
            open.expect("this state gave the receipt");
        info.waiting = Some(Waiting {
            contract: call.contract,
            behind: describe::behind(wait),
            held_height: Some(call.held),
            place: ahead.unwrap_or(0) + 1,
            max_units,
            tip,
            estimate_ms: blocks_left.saturating_mul(api.block_time_ms()),
            message: wait.to_string(),
        });
    } else {
        let live = state.computations()?.into_iter().find(|c| c.id == receipt.id);
        info.progress = live.map(|live| describe::computation(live, api.block_time_ms()));
    }
    Ok(info)
}

fn ended(api: &Api, snapshot: &Snapshot, receipt: &Receipt, height: Height) -> Reply<Shown> {
    let outcome = describe::outcome(receipt, snapshot.is_final(height));
    let step = receipt.call().and_then(|call| call.started.map(|_| call.steps));
    let mut info = TransactionInfo {
        refund: receipt.refund(),
        payer: Some(receipt.payer()).filter(|it| *it != receipt.sender),
        started_height: receipt.call().map_or(Some(height), |call| call.started),
        ended_height: Some(height),
        failure: receipt.failure().map(|failure| describe::failure(failure, step)),
        ..bare(snapshot, outcome, receipt.sender, receipt.nonce)
    };
    if let Some(failure) = info.failure.as_mut().filter(|_| receipt.has_lost_its_nonce()) {
        failure.winner = snapshot.winner(receipt.sender, receipt.nonce)?;
        info.started_height = None;
    }
    match &receipt.kind {
        Kind::Deploy { contract } if info.failure.is_none() => info.contract = Some(*contract),
        &Kind::Stop { computation, approvals, threshold } if info.failure.is_none() => {
            info.stop = Some(marrowgate_api::StopCount { computation, approvals, threshold });
        }
        Kind::Guard(guard) if info.failure.is_none() => {
            let (is_done, approvals, threshold) = (guard.is_done, guard.approvals, guard.threshold);
            let taken_back = guard.moved.iter().map(|&(_, _, amount)| amount).sum();
            let taken_back_by = snapshot.confirmed.state.approvers_of_take_back(receipt)?;
            info.motion = Some(marrowgate_api::MotionCount {
                is_done,
                approvals,
                threshold,
                taken_back,
                taken_back_by,
            });
        }
        Kind::Call(call) => {
            info.contract = Some(call.contract);
            if info.failure.is_none() {
                let module_of = |contract| Ok(snapshot.module_of(contract, receipt.id, height)?);
                let module = module_of(call.contract)?;
                let interface = module.as_ref().and_then(describe::interface);
                info.output = Some(Bytes(call.output.clone()));
                let mut values =
                    Values::of_receipt(interface.as_deref(), api.lanes.json_memory.share());
                info.result = values.result(&call.method, &call.output)?;
                info.events = values.events(&call.events, module_of)?;
                info.more_events = call.more_events;
                // The values stay charged until they are text.
                return Ok(Shown::of(&info));
            }
        }
        _ => {}
    }
    Ok(Shown::of(&info))
}
