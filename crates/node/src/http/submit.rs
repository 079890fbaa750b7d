//! Taking transactions from clients.
//!
//! Each gets its own verdict, and `accepted` means that it is on this node's disk. Sending one
//! again gives `accepted` or `known`, so a client that lost a reply simply repeats its request.
//!
//! A node that is not current refuses nothing for good that a block it lacks could make wrong. It
//! takes no call either: a vote, for one, could wait here past its deadline.

mod gate;
mod gather;

use std::sync::Arc;

use borsh::BorshDeserialize;
use marrowgate_api::limits::SUBMIT_TRANSACTIONS;
use marrowgate_api::{
    Demand, ErrorCode, JsonTransaction, Problem, Submitted, SubmittedTransaction, Verdict,
};
use marrowgate_replica::Refusal;
use marrowgate_types::{
    Action, Address, Body, Nonce, Signature, Timestamp, Transaction, Transactions, TxId,
};
use utoipa::ToSchema;

pub(super) use self::gate::Gate;
pub(super) use self::gather::Queues;
use super::freshness::not_ready;
use super::reply::{Encoding, Refused, Reply, binary, json};
use super::request::{Payload, Query, bad_borsh};
use super::transactions::look_up_each;
use super::{Api, App};
use crate::history::{Found, Snapshot};

/// A request up to this size is decoded in less time than handing it to another thread would take.
const INLINE_BYTES: usize = 16 << 10;
/// While this many signatures await their check, requests are refused. It is 0.2 to 0.6 s of a core.
const MAX_UNCHECKED: usize = 32_768;

/// One transaction, or a list of them.
#[derive(ToSchema, serde::Serialize)]
#[serde(untagged)]
#[expect(dead_code, reason = "only for the OpenAPI document, since untagged decoding hides errors")]
enum Submission {
    One(Box<JsonTransaction>),
    Many(Vec<JsonTransaction>),
}

/// What is needed of a transaction after the replica has taken it.
#[derive(Clone, Copy)]
struct Stub {
    id: TxId,
    sender: Address,
    nonce: Nonce,
    expires: Option<Timestamp>,
    is_call: bool,
}

/// A request, as far as it has been checked.
struct Checked {
    /// One for each transaction sent. Those in `valid` count as accepted for now.
    verdicts: Vec<SubmittedTransaction>,
    valid: Vec<Transaction>,
}

impl Checked {
    fn refuse_calls(&mut self, problem: &Problem) {
        let mut provisional = self.verdicts.iter_mut().filter(|it| it.verdict == Verdict::Accepted);
        self.valid.retain(|transaction| {
            let one = provisional.next().expect("each has a verdict");
            if matches!(transaction.body().action, Action::Call(_)) {
                one.verdict = Verdict::Refused(problem.clone());
            }
            one.verdict == Verdict::Accepted
        });
    }
}

/// Sends one transaction or many. A lone JSON object that is refused gives an error status.
#[utoipa::path(post, path = "/v1/transactions", params(Demand),
    request_body(content((Submission = "application/json"), ("application/octet-stream"))),
    responses((status = OK, content((Submitted = "application/json"), ("application/octet-stream")))))]
pub(super) async fn submit(
    api: App,
    encoding: Encoding,
    Query(demand): Query<Demand>,
    payload: Payload,
) -> Reply {
    let standing = api.standing();
    if !api.node.view().ready || api.history.latest().is_none() {
        standing.require_current()?;
    }
    let doubt = standing.doubt().map(|cause| not_ready(&cause));
    let unmet = standing.require(demand, crate::now()).err().map(Refused::into_problem);
    let is_lone = !payload.is_binary && payload.bytes.trim_ascii_start().starts_with(b"{");
    has_room(&api)?;
    // The payload stays charged for the transactions that were decoded from it.
    let (mut checked, _payload) = if payload.bytes.len() <= INLINE_BYTES {
        (decode(&payload, is_lone)?, payload)
    } else {
        let decoding = move || Ok((decode(&payload, is_lone)?, payload));
        Box::pin(api.lanes.signatures.run(decoding)).await?
    };
    if let Some(doubt) = &doubt {
        checked.refuse_calls(doubt);
    }
    let Checked { mut verdicts, valid } = checked;
    let doubt = doubt.or(unmet);
    let answers = hand_over(&api, valid, doubt.clone()).await?;
    let provisional = verdicts.iter_mut().filter(|one| one.verdict == Verdict::Accepted);
    provisional.zip(answers).for_each(|(one, answer)| one.verdict = answer);
    verdicts.iter().for_each(|one| api.metrics.count_verdict(&one.verdict));
    // Only the refusal of a whole request tells its sender for certain that no call was kept.
    if let Some(doubt) = doubt
        && !verdicts.is_empty()
        && verdicts.iter().all(|it| matches!(&it.verdict, Verdict::Refused(why) if *why == doubt))
    {
        return Err(doubt.into());
    }
    match (&verdicts[..], encoding) {
        ([SubmittedTransaction { verdict: Verdict::Refused(problem), .. }], _) if is_lone => {
            Err(problem.clone().into())
        }
        (_, Encoding::Json) => {
            Ok(json(&Submitted { height: api.standing().health().height, transactions: verdicts }))
        }
        _ => Ok(binary(&verdicts.iter().map(|one| &one.verdict).collect::<Vec<_>>())),
    }
}

/// Refuses a request that would only wait, before it has cost anything.
fn has_room(api: &Api) -> Reply<()> {
    if api.checker.backlog() >= MAX_UNCHECKED {
        return Err(Refused::busy("checking signatures"));
    }
    api.gate.pass(&api.checker)
}

/// Decodes without the size limits, so that an oversized transaction gets a verdict of its own.
fn decode(payload: &Payload, is_lone: bool) -> Reply<Checked> {
    if !payload.is_binary {
        let sent = if is_lone { vec![payload.json()?] } else { payload.json()? };
        return gather_valid(sent.len(), sent.into_iter().map(JsonTransaction::into_parts).map(Ok));
    }
    let mut rest = &payload.bytes[..];
    let count = u32::deserialize(&mut rest).map_err(bad_borsh)? as usize;
    let sent = (0..count).map(|_| BorshDeserialize::deserialize(&mut rest).map_err(bad_borsh));
    let checked = gather_valid(count, sent)?;
    rest.is_empty().then_some(checked).ok_or_else(|| bad_borsh("bytes follow the last transaction"))
}

fn gather_valid(
    count: usize,
    sent: impl Iterator<Item = Reply<(Body, Signature)>>,
) -> Reply<Checked> {
    Refused::unless_within(count, SUBMIT_TRANSACTIONS, "transactions")?;
    let (mut verdicts, mut valid) = (Vec::with_capacity(count), Transactions::with_capacity(count));
    for parts in sent {
        let (body, signature) = parts?;
        let verdict = match valid.push(body, signature) {
            Ok(()) => Verdict::Accepted,
            Err(oversized) => Verdict::Refused(Problem::new(ErrorCode::TooLarge, oversized)),
        };
        verdicts.push(SubmittedTransaction { id: None, verdict });
    }
    let valid = valid.finish();
    let accepted = verdicts.iter_mut().filter(|it| it.verdict == Verdict::Accepted);
    accepted.zip(&valid).for_each(|(it, transaction)| it.id = Some(transaction.id()));
    Ok(Checked { verdicts, valid })
}

/// Gives transactions to the replica, and returns once those that it takes are on disk. With a
/// `doubt`, the state that they are judged on may be older than their sender's last receipt.
async fn hand_over(
    api: &Arc<Api>,
    transactions: Vec<Transaction>,
    doubt: Option<Problem>,
) -> Reply<Vec<Verdict>> {
    let stub = |transaction: &Transaction| {
        let Body { sender, nonce, expires, ref action, .. } = *transaction.body();
        Stub {
            id: transaction.id(),
            sender,
            nonce,
            expires,
            is_call: matches!(action, Action::Call(_)),
        }
    };
    let stubs: Vec<_> = transactions.iter().map(stub).collect();
    let answers = gather::take(api, transactions).await;
    let verdict = |answer: Result<(), Refusal>| {
        answer.map_or_else(|refusal| Verdict::Refused(problem(&refusal)), |()| Verdict::Accepted)
    };
    let verdicts: Vec<_> = answers.into_iter().map(verdict).zip(stubs).collect();
    // Calls may be refused for their own share, while there is room for everything else.
    let is_full = |(verdict, stub): &(Verdict, Stub)| match verdict {
        Verdict::Refused(problem) if problem.code == ErrorCode::Busy && !stub.is_call => {
            Some(problem.clone())
        }
        _ => None,
    };
    verdicts.iter().find_map(is_full).inspect(|problem| api.gate.shut(problem));
    if !verdicts.iter().any(|(verdict, _)| is_refused_for_good(verdict)) {
        return Ok(verdicts.into_iter().map(|(verdict, _)| verdict).collect());
    }
    let review = move |_: &Api, snapshot: &Snapshot| {
        look_up_each(verdicts, |(verdict, stub)| review(snapshot, verdict, stub, doubt.as_ref()))
    };
    Box::pin(async { api.read_from(api.current_snapshot().await?, review).await }).await
}

fn is_refused_for_good(verdict: &Verdict) -> bool {
    matches!(verdict, Verdict::Refused(problem) if !problem.code.is_temporary())
}

/// The replica also refuses the retry of a transaction that has taken effect.
fn review(
    snapshot: &Snapshot,
    verdict: Verdict,
    stub: Stub,
    doubt: Option<&Problem>,
) -> Reply<Verdict> {
    let Stub { id, sender, nonce, expires, .. } = stub;
    if !is_refused_for_good(&verdict) {
        return Ok(verdict);
    }
    if !snapshot.confirmed.state.nonce_used(sender, nonce)? {
        let Verdict::Refused(problem) = verdict else { return Ok(verdict) };
        return Ok(Verdict::Refused(match (problem.code, doubt) {
            // The replica is a block ahead, and that block may hold this very transaction.
            (ErrorCode::NonceUsed, _) => Refused::busy("indexing a block").into_problem(),
            (ErrorCode::CannotPay, Some(doubt)) => doubt.clone(),
            // Only a final block that is past its time shows that no block ever held it in time.
            (ErrorCode::Expired, _) if Some(snapshot.finalized.state.time()) <= expires => {
                not_ready("its time is up, but a block that is not final here yet may hold it")
            }
            _ => problem,
        }));
    }
    let refused = |code, message: String| Verdict::Refused(Problem::new(code, message));
    Ok(match snapshot.winner(sender, nonce)? {
        Some(winner) if winner == id => Verdict::Known,
        Some(_) if matches!(snapshot.find(id)?, Found::Lost { .. }) => Verdict::Known,
        Some(winner) => refused(
            ErrorCode::NonceUsed,
            format!("transaction {winner} has used nonce {nonce}: sign this one with another"),
        ),
        None => refused(
            ErrorCode::HistoryUnavailable,
            format!(
                "nonce {nonce} was used before this node's history begins, perhaps by this very \
                 transaction: ask another node before you sign it anew"
            ),
        ),
    })
}

fn problem(refusal: &Refusal) -> Problem {
    let (code, retry_after_ms) = match *refusal {
        Refusal::NotReady { retry_after_ms } | Refusal::Unshared { retry_after_ms } => {
            (ErrorCode::NotReady, Some(retry_after_ms))
        }
        Refusal::Full { retry_after_ms } => (ErrorCode::Busy, Some(retry_after_ms)),
        Refusal::BadSignature => (ErrorCode::BadSignature, None),
        Refusal::Ledger(ref refusal) => (ledger_code(refusal), None),
    };
    Problem { code, message: refusal.to_string(), retry_after_ms }
}

fn ledger_code(refusal: &marrowgate_ledger::Refusal) -> ErrorCode {
    use marrowgate_ledger::Refusal::*;
    match refusal {
        WrongChain { .. } => ErrorCode::WrongChain,
        NonceUsed { .. } => ErrorCode::NonceUsed,
        Expired { .. } => ErrorCode::Expired,
        CannotPay { .. } | AmountOverflow => ErrorCode::CannotPay,
        BadModule(_) => ErrorCode::BadModule,
    }
}
