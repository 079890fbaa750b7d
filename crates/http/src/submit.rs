//! Taking transactions from clients.
//!
//! Each gets its own verdict, and `accepted` means that it is on this node's disk. It comes
//! with the number of nodes that are known to have it there. Sending one again gives `accepted` or `known`, so a client that lost a reply simply repeats its request.
//! A request is refused whole only if it has stored nothing.
//!
//! A node that is not current refuses nothing for good that a block it lacks could make wrong. It
//! takes no call either: a vote, for one, could wait here past its deadline. One that cannot meet a request's
//! demands says nothing of what its blocks hold, since a restart may have discarded them.

mod gather;
mod rejudge;
mod repeats;
mod room;
mod statuses;
mod turns;
mod verdict;

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::response::{IntoResponse, Response};
use borsh::BorshDeserialize;
use marrowgate_api::header::HOLDERS;
use marrowgate_api::limits::SUBMIT_TRANSACTIONS;
use marrowgate_api::{
    Demand, ErrorCode, JsonTransaction, Problem, SubmitReply, Submitted, SubmittedTransaction,
    Verdict,
};
use marrowgate_os::moment;
use marrowgate_replica::{Door, Passage, Refusal, Shortage};
use marrowgate_types::{Action, Body, Transaction, Transactions, Witness};
use serde::de::IgnoredAny;
use serde_json::value::RawValue;
use tokio::time::Instant;
use utoipa::ToSchema;

pub(super) use self::gather::Groups;
pub(super) use self::repeats::Screen;
pub(super) use self::room::RoomQueue;
use self::statuses::Held;
pub(super) use self::turns::Turns;
use self::verdict::{TxSummary, VERDICT_BYTES};
use super::connections::OneShot;
use super::freshness::{meet, not_ready};
use super::held::Hold;
use super::queues::TooLate;
use super::reply::{Encoding, Refused, Reply, ReplyPermit, binary, json, json_text};
use super::request::{At, Payload, Query, bad_borsh};
use super::{Api, App};

/// A request up to this size is decoded in less time than handing it to another thread would take.
const INLINE_BYTES: usize = 16 << 10;
/// Far more JSON values than any transaction has.
const MAX_VALUES: usize = 8_192;

/// One transaction, or a list of them.
#[derive(ToSchema, serde::Serialize)]
#[serde(untagged)]
#[expect(dead_code, reason = "only for the OpenAPI document, since untagged decoding hides errors")]
enum Submission {
    One(Box<JsonTransaction>),
    Many(Vec<JsonTransaction>),
}

/// A request, as far as it has been checked.
#[derive(Clone)]
struct Checked {
    /// One for each transaction sent. Those in `valid` count as accepted for now.
    verdicts: Vec<SubmittedTransaction>,
    valid: Vec<Transaction>,
}

/// What came of one attempt to have a request taken.
struct Offered {
    verdicts: Vec<SubmittedTransaction>,
    /// Why the node's state may have been too old to judge it on.
    doubt: Option<Problem>,
}

impl Offered {
    fn is_busy(&self) -> bool {
        let is_busy = |it: &SubmittedTransaction| {
            matches!(it.verdict, Verdict::Refused(Problem { code: ErrorCode::Busy, .. }))
        };
        self.verdicts.iter().all(is_busy)
    }
}

impl Checked {
    /// Whether it is a lone transaction that competes with payments for room. A cancel must not wait behind those.
    fn may_queue(&self) -> bool {
        let competes = |action| is_call(action) || !Door::has_own_share(action);
        self.verdicts.len() == 1 && self.valid.iter().any(|it| competes(&it.body().action))
    }

    /// Keeps from the replica those whose action `is_barred`.
    fn bar(&mut self, api: &Api, problem: &Problem, is_barred: impl Fn(&Action) -> bool) {
        let provisional = self.verdicts.iter_mut().filter(|it| it.verdict == Verdict::Accepted);
        let mut provisional = provisional.zip(TxSummary::of_each(api, &self.valid));
        self.valid.retain(|transaction| {
            let (one, summary) = provisional.next().expect("each has a verdict");
            if is_barred(&transaction.body().action) {
                one.verdict = summary.put_off(problem.clone());
            }
            one.verdict == Verdict::Accepted
        });
    }
}

fn is_call(action: &Action) -> bool {
    action.call().is_some()
}

/// Sends one transaction or many. A lone JSON object that is not taken for sure gives an error status.
///
/// With `until`, the reply is JSON: the status of a lone object, or a list that has the status of each
/// transaction that was taken and the verdict on any other.
#[utoipa::path(post, path = "/v1/transactions", params(Demand, At, Hold),
    request_body(content((Submission = "application/json"), ("application/octet-stream"))),
    responses((status = OK, content((SubmitReply = "application/json"), ("application/octet-stream")))))]
pub(super) async fn submit(
    api: App,
    encoding: Encoding,
    (one_shot, too_late): (Option<Extension<OneShot>>, Option<Extension<TooLate>>),
    Query(demand): Query<Demand>,
    Query(At { at }): Query<At>,
    Query(hold): Query<Hold>,
    payload: Payload,
) -> Reply {
    let (came, asked) = (Instant::now(), (demand, moment()));
    let is_light = one_shot.is_none() && too_late.is_none() && payload.bytes.len() <= INLINE_BYTES;
    hold.admit(&api, demand, is_light).await?;
    if !api.node.view().ready || api.history.latest().is_none() {
        api.freshness().require_current()?;
    }
    if too_late.is_some() {
        return Err(Refused::busy("with requests"));
    }
    let full = has_room(&api, payload.bytes.len())?;
    let is_lone = !payload.is_binary && payload.bytes.trim_ascii_start().starts_with(b"{");
    // The payload stays charged for the transactions that were decoded from it.
    let (mut checked, payload) = if payload.bytes.len() <= INLINE_BYTES {
        (decode(&payload, is_lone)?, payload)
    } else {
        let mut memory = api.lanes.json_memory.share();
        let decoding = move || {
            memory.hold(if payload.is_binary { 0 } else { payload.parsed_bytes() })?;
            Ok((decode(&payload, is_lone)?, payload))
        };
        Box::pin(api.lanes.signatures.run(decoding)).await?
    };
    let all_wait = || api.node.pool().has_lines_for(&checked.valid);
    if !api.turns.take(moment, (checked.valid.len(), payload.bytes.len()), all_wait).await {
        let busy = Refused::busy("with transactions that need not wait").into_problem();
        checked.bar(&api, &busy, is_call);
    }
    let may_wait = one_shot.is_none() && api.freshness().is_current(moment());
    let deadline = came + if may_wait { hold.longest() } else { Duration::ZERO };
    let held = hold.until.map(|until| Held::begin(&api, &checked.verdicts, (until, at), deadline));
    let held = held.transpose()?;
    let reply_bytes = if held.is_some() { 0 } else { checked.verdicts.len() * VERDICT_BYTES };
    let mut room = ReplyPermit::take(&api.lanes.replies, reply_bytes)?;
    let patience = RoomQueue::patience(deadline).filter(|_| held.is_some() && checked.may_queue());
    let again = patience.map(|until| (until, checked.clone()));

    // Nothing may fail from here on, since transactions may have been stored.
    let mut offered = offer(&api, checked, demand, full.as_ref()).await;
    if let Some((until, checked)) = again.filter(|_| offered.is_busy()) {
        let wait = (until, || api.node.door().is_shut(moment()));
        let attempt = || offer(&api, checked.clone(), demand, None);
        offered = Box::pin(api.room_queue.retry((offered, Offered::is_busy), wait, attempt)).await;
    }
    let Offered { mut verdicts, doubt } = offered;
    if verdicts.iter().any(|it| it.verdict.rests_on_blocks())
        && let Err(unmet) = meet(&api, demand, asked.1).await
    {
        let of_blocks = verdicts.iter_mut().filter(|it| it.verdict.rests_on_blocks());
        of_blocks.for_each(|it| it.verdict = statuses::in_doubt(unmet.clone()));
    }
    let least_holders = verdicts.iter().filter_map(|one| one.holders).min();
    verdicts.iter().for_each(|one| api.metrics.count_verdict(&one.verdict));
    drop(payload);
    let mut statuses = None;
    if let Some(held) = held {
        let (texts, permit) = held.statuses(&mut verdicts, asked).await;
        (statuses, room) = (Some(texts), permit);
    }
    // A balancer, or a client with other nodes, goes by the status.
    let fits_all = |problem: &Problem| {
        let fits = |it: &SubmittedTransaction| it.verdict == Verdict::Refused(problem.clone());
        !verdicts.is_empty() && verdicts.iter().all(fits)
    };
    let whole = match &verdicts[..] {
        [SubmittedTransaction { verdict: Verdict::Refused(why) | Verdict::Unknown(why), .. }]
            if is_lone =>
        {
            Some(why.clone())
        }
        _ => doubt.into_iter().chain(full).find(fits_all),
    };
    let mut response = match (whole, statuses, encoding) {
        (Some(problem), ..) => Refused::from(problem).into_response(),
        (None, Some(statuses), _) => with_statuses(statuses, &verdicts, is_lone),
        (None, None, Encoding::Json) => {
            json(&Submitted { height: api.freshness().health().height, transactions: verdicts })
        }
        _ => binary(&verdicts.iter().map(|one| &one.verdict).collect::<Vec<_>>()),
    };
    if let Some(holders) = least_holders {
        response.headers_mut().insert(HOLDERS, u16::from(holders).into());
    }
    Ok(room.fill(response).await)
}

/// Has the node take what it can. Ordinary transactions get the refusal of a node that is `full`.
async fn offer(
    api: &Arc<Api>,
    mut checked: Checked,
    demand: Demand,
    full: Option<&Problem>,
) -> Offered {
    let freshness = api.freshness();
    let doubt = freshness.doubt().map(|cause| not_ready(&cause));
    let unmet = freshness.require(demand, moment()).err().map(Refused::into_problem);
    if api.node.view().is_leaving {
        let cause = "this node has lost its seat, and the others may not admit it any longer";
        checked.bar(api, &not_ready(cause), |_| true);
    }
    if let Some(doubt) = &doubt {
        checked.bar(api, doubt, is_call);
    }
    if let Some(full) = full {
        checked.bar(api, full, |action| !Door::has_own_share(action));
    }
    let (Checked { mut verdicts, valid }, doubt) = (checked, doubt.or(unmet));
    let answers = answer(api, valid, doubt.clone()).await;
    let provisional = verdicts.iter_mut().filter(|one| one.verdict == Verdict::Accepted);
    provisional.zip(answers).for_each(|(one, answer)| (one.verdict, one.holders) = answer);
    Offered { verdicts, doubt }
}

/// The reply to `until`, with the verdict on each transaction that has no status.
fn with_statuses(
    statuses: Vec<Option<Vec<u8>>>,
    verdicts: &[SubmittedTransaction],
    is_lone: bool,
) -> Response {
    let verdict = |it| serde_json::to_vec(it).expect("a verdict has only text keys");
    let entries = statuses.into_iter().zip(verdicts);
    let mut entries = Vec::from_iter(entries.map(|(it, one)| it.unwrap_or_else(|| verdict(one))));
    json_text(match entries.pop_if(|_| is_lone) {
        Some(lone) => lone,
        None => [b"[", &entries.join(&b',')[..], b"]"].concat(),
    })
}

/// What keeps a request out, and in how many milliseconds to try again.
fn knock(api: &Api, bytes: usize) -> Option<(Shortage, u64)> {
    let Passage { refusal, starts_probe } =
        api.node.door().pass(moment(), api.checker.backlog(), bytes);
    if starts_probe {
        let (door, checker) = (api.node.door().clone(), api.checker.clone());
        tokio::spawn(async move {
            // A task that is spawned or woken by another jumps the queue. One woken by a timer does not.
            tokio::time::sleep(Duration::from_millis(1)).await;
            checker.all_hold(Vec::new()).await;
            door.end_probe(moment());
        });
    }
    refusal
}

/// Refuses a request that would only wait, before it has cost anything. Otherwise it gives the
/// refusal for ordinary transactions, if the door is shut to those.
fn has_room(api: &Api, bytes: usize) -> Reply<Option<Problem>> {
    let Some((shortage, retry_after_ms)) = knock(api, bytes) else { return Ok(None) };
    let busy = |activity| Refused::busy(activity).into_problem().retry_after_ms(retry_after_ms);
    match shortage {
        Shortage::Checks => Err(busy("checking signatures").into()),
        Shortage::Time => Err(busy("with requests").into()),
        Shortage::Room => {
            let full = Problem::new(ErrorCode::Busy, Refusal::Full { retry_after_ms });
            Ok(Some(full.retry_after_ms(retry_after_ms)))
        }
    }
}

/// Decodes without the size limits, so that an oversized transaction gets a verdict of its own.
fn decode(payload: &Payload, is_lone: bool) -> Reply<Checked> {
    if !payload.is_binary {
        refuse_sprawl(payload, is_lone)?;
        let sent = if is_lone { vec![payload.json()?] } else { payload.json()? };
        return gather_valid(sent.len(), sent.into_iter().map(JsonTransaction::into_parts).map(Ok));
    }
    let mut rest = &payload.bytes[..];
    let count = u32::deserialize(&mut rest).map_err(bad_borsh)? as usize;
    let sent = (0..count).map(|_| {
        let body = Body::deserialize(&mut rest).map_err(bad_borsh)?;
        let witness = body.read_witness(&mut rest).map_err(bad_borsh)?;
        Ok((body, witness))
    });
    let checked = gather_valid(count, sent)?;
    rest.is_empty().then_some(checked).ok_or_else(|| bad_borsh("bytes follow the last transaction"))
}

/// An action is parsed as a tree before its fields are checked, and a tree of tiny values takes many
/// times the memory of its text.
fn refuse_sprawl(payload: &Payload, is_lone: bool) -> Reply<()> {
    if payload.bytes.len() <= MAX_VALUES {
        return Ok(());
    }
    let check = |text: &[u8]| {
        let values = text.iter().filter(|it| matches!(it, b',' | b'[' | b'{')).count();
        Refused::unless_within(values, MAX_VALUES, "values in one transaction")
    };
    if is_lone {
        return check(&payload.bytes);
    }
    // Counting them takes no memory, and listing them does.
    let count = payload.json::<Vec<IgnoredAny>>()?.len();
    Refused::unless_within(count, SUBMIT_TRANSACTIONS, "transactions")?;
    payload.json::<Vec<&RawValue>>()?.iter().try_for_each(|it| check(it.get().as_bytes()))
}

fn gather_valid(
    count: usize,
    sent: impl Iterator<Item = Reply<(Body, Witness)>>,
) -> Reply<Checked> {
    Refused::unless_within(count, SUBMIT_TRANSACTIONS, "transactions")?;
    let (mut verdicts, mut valid) = (Vec::with_capacity(count), Transactions::with_capacity(count));
    for parts in sent {
        let (body, witness) = parts?;
        let verdict = match valid.push(body, witness) {
            Ok(()) => Verdict::Accepted,
            Err(oversized) => Verdict::Refused(Problem::new(ErrorCode::TooLarge, oversized)),
        };
        verdicts.push(SubmittedTransaction { id: None, verdict, holders: None });
    }
    let valid = valid.finish();
    let accepted = verdicts.iter_mut().filter(|it| it.verdict == Verdict::Accepted);
    accepted.zip(&valid).for_each(|(it, transaction)| it.id = Some(transaction.id()));
    Ok(Checked { verdicts, valid })
}

/// Calls final transactions known, and [hands over](hand_over) the others.
async fn answer(
    api: &Arc<Api>,
    mut transactions: Vec<Transaction>,
    doubt: Option<Problem>,
) -> Vec<(Verdict, Option<u8>)> {
    let mut summaries = TxSummary::of_each(api, &transactions);
    let are_final = repeats::screen(api, &summaries).await;
    if let Some(are_final) = &are_final {
        let all = transactions.into_iter().zip(summaries).zip(are_final);
        (transactions, summaries) = all.filter(|(_, it)| !**it).map(|(both, _)| both).unzip();
    }
    let mut answers = hand_over(api, transactions, summaries, doubt).await;
    if let Some(are_final) = are_final {
        let mut others = answers.into_iter();
        let next = |is_final| if is_final { Some((Verdict::Known, None)) } else { others.next() };
        answers = are_final.into_iter().filter_map(next).collect();
    }
    api.screen.note(answers.len(), answers.iter().filter(|it| it.0 == Verdict::Known).count());
    answers
}

/// Gives transactions to the replica, and returns once those that it takes are on disk. Each
/// accepted one comes with the number of its holders. With a `doubt`, the state that they are judged on may be older than their sender's last receipt.
async fn hand_over(
    api: &Arc<Api>,
    transactions: Vec<Transaction>,
    summaries: Vec<TxSummary>,
    doubt: Option<Problem>,
) -> Vec<(Verdict, Option<u8>)> {
    let (answers, doubt) = rejudge::take(api, transactions, doubt).await;
    let holders: Vec<_> = answers.iter().map(|answer| answer.as_ref().ok().copied()).collect();
    let answers = summaries.into_iter().zip(answers);
    let verdicts: Vec<_> =
        answers.map(|(summary, answer)| (summary.verdict(answer), summary)).collect();
    let reviewed = verdict::review(api, verdicts, doubt).await.into_iter().zip(holders);
    let acknowledge = |(verdict, holders): (Verdict, Option<u8>)| {
        let holders = holders.filter(|_| verdict == Verdict::Accepted);
        (verdict, holders)
    };
    reviewed.map(acknowledge).collect()
}
