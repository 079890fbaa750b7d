//! Gathering members' transactions into lists, so that a node serves a few connections and not theirs.
//!
//! The first request with some [`Terms`] opens a list, which leaves a moment later. A node answers a
//! list once it has a status for all of it, or when its hold ends.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use marrowgate_api::{ErrorCode, Level, Problem, Submitted, SubmittedTransaction, Verdict};
use marrowgate_client::Refusal as Certainty;
use marrowgate_types::{Height, Transaction, encode};
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::Value;
use tokio::sync::oneshot;

use crate::Gateway;
use crate::nodes::Answer;
use crate::reply::{Freshness, Refusal, Reply, in_fixed_words, keep};
use crate::table;

const GATHER: Duration = Duration::from_millis(4);
/// A list takes no further request once it has this many bytes.
const FULL_BYTES: usize = 256 << 10;
/// A list of this many requests shows a crowd.
const CROWD: usize = 8;

/// What the requests in one list have in common.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Terms {
    pub(crate) until: Option<Level>,
    pub(crate) at: Level,
    pub(crate) hold_ms: u64,
    pub(crate) if_behind: Option<&'static str>,
    /// A call may wait for a second node, and no payment should wait with it.
    pub(crate) has_call: bool,
}

/// What a node said of one transaction, as far as its sender may know.
#[derive(Serialize)]
#[serde(untagged)]
pub(crate) enum Entry {
    Status(Value),
    Verdict(SubmittedTransaction),
}

impl Entry {
    fn of_verdict(mut it: SubmittedTransaction, was_repeated: bool) -> Self {
        it.verdict = match it.verdict {
            // The node that was asked first may have taken it.
            Verdict::Refused(why)
                if !Certainty::of(Some(&why)).is_certain(true) && was_repeated =>
            {
                Verdict::Unknown(Refusal::of(ErrorCode::InDoubt).problem)
            }
            Verdict::Refused(why) => Verdict::Refused(in_fixed_words(&why)),
            Verdict::Unknown(why) => Verdict::Unknown(in_fixed_words(&why)),
            taken => taken,
        };
        Self::Verdict(it)
    }

    fn of(mut value: Value, was_repeated: bool) -> Option<Self> {
        if value.get("status").is_none() {
            return Some(Self::of_verdict(serde_json::from_value(value).ok()?, was_repeated));
        }
        keep(&mut value, &table::TRANSACTION);
        Some(Self::Status(value))
    }

    pub(crate) fn rests_on_blocks(&self) -> bool {
        match self {
            Self::Status(status) => status["status"] != "pending",
            Self::Verdict(it) => it.verdict.rests_on_blocks(),
        }
    }

    pub(crate) fn into_verdict(self) -> Option<SubmittedTransaction> {
        if let Self::Verdict(verdict) = self { Some(verdict) } else { None }
    }

    pub(crate) fn problem(&self) -> Option<&Problem> {
        match self {
            Self::Verdict(SubmittedTransaction {
                verdict: Verdict::Refused(why) | Verdict::Unknown(why),
                ..
            }) => Some(why),
            _ => None,
        }
    }
}

/// One request's part of a node's reply.
pub(crate) struct Told {
    pub(crate) entries: Vec<Entry>,
    /// Set if the node gave verdicts, and no statuses.
    pub(crate) height: Option<Height>,
    pub(crate) freshness: Freshness,
}

struct Waiting {
    bytes: Vec<u8>,
    count: usize,
    tell: oneshot::Sender<Reply<Told>>,
}

/// The lists that are being gathered. The connections bound how many requests wait in them.
#[derive(Default)]
pub(crate) struct Lists(Mutex<HashMap<Terms, Vec<Waiting>>>);

impl Gateway {
    /// Gives an entry for each of `transactions`.
    pub(crate) fn send(
        self: &Arc<Self>,
        terms: Terms,
        transactions: Vec<Transaction>,
    ) -> impl Future<Output = Reply<Told>> + use<> {
        let (tell, told) = oneshot::channel();
        let bytes = transactions.iter().flat_map(encode).collect();
        let open = || {
            tokio::spawn(self.clone().gather(terms));
            Vec::new()
        };
        let waiting = Waiting { bytes, count: transactions.len(), tell };
        self.lists.0.lock().entry(terms).or_insert_with(open).push(waiting);
        async { told.await.unwrap_or_else(|_| Err(Refusal::of(ErrorCode::InDoubt))) }
    }

    async fn gather(self: Arc<Self>, terms: Terms) {
        tokio::time::sleep(GATHER).await;
        let all = self.lists.0.lock().remove(&terms).unwrap_or_default();
        if all.len() >= CROWD {
            self.naps.note_crowd();
        }
        let mut all = all.into_iter().peekable();
        while all.peek().is_some() {
            let (mut list, mut bytes) = (Vec::new(), 0);
            while let Some(waiting) = all.next_if(|_| bytes < FULL_BYTES) {
                bytes += waiting.bytes.len();
                list.push(waiting);
            }
            self.dispatch(terms, list);
        }
    }

    fn dispatch(self: &Arc<Self>, terms: Terms, list: Vec<Waiting>) {
        tokio::spawn(self.clone().deliver(terms, list));
    }

    async fn deliver(self: Arc<Self>, terms: Terms, mut list: Vec<Waiting>) {
        let count: usize = list.iter().map(|it| it.count).sum();
        let mut body = encode(&(count as u32));
        list.iter().for_each(|it| body.extend(&it.bytes));
        let Terms { until, at, hold_ms, if_behind, .. } = terms;
        let held =
            until.map(|until| format!("&until={until}&hold_ms={hold_ms}")).unwrap_or_default();
        let behind = if_behind.map(|it| format!("&if_behind={it}")).unwrap_or_default();
        let answer =
            self.nodes.submit(&format!("/v1/transactions?at={at}{held}{behind}"), body).await;
        let whole = answer.and_then(|it| {
            read(it).filter(|it| it.entries.len() == count).ok_or(Refusal::of(ErrorCode::InDoubt))
        });
        // A member may have gone.
        match whole {
            // An older node refuses a whole list for one transaction that it cannot read, and stores none.
            Err(refusal) if !refusal.problem.code.is_temporary() && list.len() > 1 => {
                let half = list.split_off(list.len() / 2);
                [list, half].into_iter().for_each(|half| self.dispatch(terms, half));
            }
            Err(refusal) => list.into_iter().for_each(|it| _ = it.tell.send(Err(refusal.clone()))),
            Ok(Told { entries, height, freshness }) => {
                let mut entries = entries.into_iter();
                for Waiting { count, tell, .. } in list {
                    let entries = entries.by_ref().take(count).collect();
                    _ = tell.send(Ok(Told { entries, height, freshness: freshness.clone() }));
                }
            }
        }
    }
}

fn read(Answer { value, freshness, was_repeated }: Answer<Value>) -> Option<Told> {
    let (entries, height) = match value {
        Value::Array(all) => {
            (all.into_iter().map(|it| Entry::of(it, was_repeated)).collect::<Option<_>>()?, None)
        }
        value => {
            let Submitted { height, transactions } = serde_json::from_value(value).ok()?;
            let verdicts = transactions.into_iter().map(|it| Entry::of_verdict(it, was_repeated));
            (verdicts.collect(), Some(height))
        }
    };
    Some(Told { entries, height, freshness })
}
