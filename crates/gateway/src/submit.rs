//! Taking a member's transactions, on the terms of a node's `POST /v1/transactions`.
//!
//! A node checks each transaction's key, so a payment costs no read of the account's keys. The gateway
//! asks for those only for a call, a refusal, or a transaction that another key has signed.

use std::sync::Arc;

use axum::body::Body;
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::http::request::Parts;
use marrowgate_api::{BINARY, ErrorCode, JsonTransaction, Problem, Submitted, Verdict};
use marrowgate_types::{Transaction, encode};

use crate::Gateway;
use crate::contracts::not_for_members;
use crate::gather::{Entry, Terms, Told};
use crate::limits::Party;
use crate::passes::Caller;
use crate::reply::{Refusal, Reply};
use crate::request::{Asked, bad_body, receive};
use crate::table::{Kind, Standing, kind_of};

const MAX_TRANSACTIONS: usize = 100;
/// A request costs its key one more for each transaction after the first, and for each so many bytes.
const BYTES_PER_REQUEST: usize = 4_096;
/// Holds are rounded down to this, so that members' requests have few different terms.
const HOLD_STEP_MS: u64 = 250;

impl Gateway {
    pub(crate) async fn submit(
        self: &Arc<Self>,
        asked: &Asked<'_>,
        head: &Parts,
        body: Body,
        mut caller: Caller,
    ) -> Reply {
        let is_binary = |name| head.headers.get(name).is_some_and(|it| it == BINARY);
        let bytes = receive(body).await?;
        let is_lone = !is_binary(CONTENT_TYPE) && bytes.trim_ascii_start().starts_with(b"{");
        let transactions = decode(&bytes, is_binary(CONTENT_TYPE), is_lone)?;
        let cost = transactions.len() - 1 + bytes.len() / BYTES_PER_REQUEST;
        self.limits.charge(Party::Key(caller.pass.key), cost as u32);
        drop(bytes);
        for transaction in &transactions {
            self.allow(transaction, &mut caller).await.map_err(Refusal::for_good)?;
        }
        let (until, demand) = (asked.value("until")?, asked.demand()?);
        let hold_ms = asked.hold_ms()?;
        let terms = Terms {
            until,
            at: asked.value("at")?.unwrap_or_default(),
            hold_ms: hold_ms - hold_ms % HOLD_STEP_MS,
            if_behind: asked.if_behind()?,
            has_call: transactions.iter().any(|it| it.body().action.call().is_some()),
        };

        // From here on a node may have them, so no refusal but a node's is certain.
        let Told { entries, height, freshness } = self.send(terms, transactions).await?;
        // A list carries nobody's demands, so they are held against its reply.
        if !freshness.meets(demand) && entries.iter().any(Entry::rests_on_blocks) {
            return Err(Refusal::as_of(&Problem::new(ErrorCode::InDoubt, ""), freshness));
        }
        let is_refused = |it: &Entry| it.problem().is_some_and(|it| tells_of_the_account(it.code));
        if entries.iter().any(is_refused) {
            let is_taken = entries.iter().any(|it| it.problem().is_none());
            let checked = Box::pin(self.check(&mut caller, Standing::Invited)).await;
            checked.map_err(|why| if is_taken { Refusal::of(ErrorCode::InDoubt) } else { why })?;
        }
        if let Some(problem) = entries[0].problem().filter(|_| is_lone) {
            return Err(Refusal::as_of(problem, freshness));
        }
        // A node of 0.5.0 gives only verdicts.
        let Some(height) = height else {
            return Ok(if is_lone {
                freshness.json(&entries[0])
            } else {
                freshness.json(&entries)
            });
        };
        let transactions = Vec::from_iter(entries.into_iter().filter_map(Entry::into_verdict));
        Ok(if is_binary(ACCEPT) && until.is_none() {
            let verdicts: Vec<&Verdict> = transactions.iter().map(|it| &it.verdict).collect();
            freshness.reply(BINARY, encode(&verdicts))
        } else {
            freshness.json(&Submitted { height, transactions })
        })
    }

    async fn allow(&self, transaction: &Transaction, caller: &mut Caller) -> Reply<()> {
        let body = transaction.body();
        if body.sender != caller.pass.account {
            return Err(Refusal::denied("the pass is for another account than the sender's"));
        }
        // A node calls a repeat known whatever its signature, which would confirm a guess of one.
        if body.signer() != caller.pass.key {
            Box::pin(self.check(caller, Standing::Invited)).await?;
        }
        match kind_of(&body.action) {
            Kind::Denied => Err(not_for_members()),
            Kind::Plain(least) => caller.require(least),
            Kind::Call(call) => {
                // Whether a call is allowed may depend on what the account has done.
                Box::pin(self.check(caller, Standing::Holder)).await?;
                let allowed =
                    self.allow_call(body.sender, call.contract, &call.method, &call.input);
                Box::pin(allowed).await
            }
        }
    }
}

/// Whether a key that has been dropped could learn anything from this refusal.
fn tells_of_the_account(code: ErrorCode) -> bool {
    !code.is_temporary()
}

fn decode(bytes: &[u8], is_binary: bool, is_lone: bool) -> Reply<Vec<Transaction>> {
    let signed = |json: JsonTransaction| {
        let (body, signature) = json.into_parts();
        Transaction::new(body, signature).map_err(|it| Refusal::new(ErrorCode::TooLarge, it))
    };
    let transactions = if is_binary {
        borsh::from_slice(bytes).map_err(bad_body)?
    } else if is_lone {
        vec![signed(serde_json::from_slice(bytes).map_err(bad_body)?)?]
    } else {
        let list: Vec<_> = serde_json::from_slice(bytes).map_err(bad_body)?;
        list.into_iter().map(signed).collect::<Reply<_>>()?
    };
    let why = || format!("send 1 to {MAX_TRANSACTIONS} transactions at a time");
    match transactions.len() {
        0 => Err(Refusal::new(ErrorCode::BadRequest, why())),
        1..=MAX_TRANSACTIONS => Ok(transactions),
        _ => Err(Refusal::new(ErrorCode::TooLarge, why())),
    }
}
