//! Replies to members, in the form of a node's, and with nothing of a node's but what is named.

use std::time::Duration;

use axum::body::Body;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_TYPE, REFERRER_POLICY, RETRY_AFTER, WWW_AUTHENTICATE,
    X_CONTENT_TYPE_OPTIONS,
};
use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use axum::response::Response;
use marrowgate_api::{Demand, ErrorCode, Problem, header};
use serde::Serialize;
use serde_json::Value;

use crate::table::Fields;

/// The headers in which a node says what its reply rests on.
const FRESHNESS: [&str; 5] =
    [header::HEIGHT, header::FINAL_HEIGHT, header::TIMELINE, header::AGE_MS, header::STALE];
const MEMO_EVENT: &str = "Memo";
const RETRY: Duration = Duration::from_millis(250);

pub(crate) type Reply<T = Response> = Result<T, Refusal>;

/// Those of a node's headers that are passed on.
#[derive(Debug, Clone, Default)]
pub(crate) struct Freshness([Option<HeaderValue>; FRESHNESS.len()]);

impl Freshness {
    pub(crate) fn of(headers: &HeaderMap) -> Self {
        Self(FRESHNESS.map(|name| headers.get(name).cloned()))
    }

    pub(crate) fn is_stale(&self) -> bool {
        self.0[FRESHNESS.len() - 1].is_some()
    }

    /// Whether the node had the blocks that a member demands, and was current if they ask for that.
    pub(crate) fn meets(&self, demand: Demand) -> bool {
        let [height, final_height] =
            [0, 1].map(|at| self.0[at].as_ref().and_then(|it| it.to_str().ok()?.parse().ok()));
        height >= Some(demand.min_height.0)
            && final_height >= Some(demand.min_final_height.0)
            && !(self.is_stale() && demand.max_age_ms.is_some())
    }

    pub(crate) fn reply(self, media_type: &'static str, body: impl Into<Body>) -> Response {
        let mut response = Response::new(body.into());
        let headers = response.headers_mut();
        headers.reserve(10);
        headers.insert(CONTENT_TYPE, HeaderValue::from_static(media_type));
        for (name, value) in FRESHNESS.into_iter().zip(self.0) {
            headers.extend(value.map(|value| (HeaderName::from_static(name), value)));
        }
        response
    }

    pub(crate) fn json(self, value: &impl Serialize) -> Response {
        self.reply("application/json", serde_json::to_vec(value).expect("its keys are text"))
    }
}

/// Why a member gets no answer.
#[derive(Debug, Clone)]
pub(crate) struct Refusal {
    pub(crate) problem: Problem,
    /// Whether a new pass may help.
    pub(crate) wants_pass: bool,
    freshness: Option<Box<Freshness>>,
}

impl Refusal {
    pub(crate) fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self { problem: Problem::new(code, message), wants_pass: false, freshness: None }
    }

    pub(crate) fn no_route() -> Self {
        Self::new(ErrorCode::NotFound, "this is a gateway for members, and it has no such route")
    }

    pub(crate) fn denied(why: impl ToString) -> Self {
        Self::new(ErrorCode::Denied, why)
    }

    pub(crate) fn not_own() -> Self {
        Self::denied("the gateway answers a member only about their own account")
    }

    pub(crate) fn wanting_pass(why: &str) -> Self {
        Self::denied(why).or_another_pass()
    }

    pub(crate) fn or_another_pass(self) -> Self {
        Self { wants_pass: true, ..self }
    }

    /// A client takes `denied` to mean that another node may have the transaction. What the table
    /// denies, no gateway takes.
    pub(crate) fn for_good(mut self) -> Self {
        if self.problem.code == ErrorCode::Denied && !self.wants_pass {
            self.problem.code = ErrorCode::BadRequest;
        }
        self
    }

    pub(crate) fn busy(why: &str, pause: Duration) -> Self {
        let mut refusal = Self::new(ErrorCode::Busy, format!("{why}: try again"));
        refusal.problem.retry_after_ms = Some(pause.max(RETRY).as_millis() as u64);
        refusal
    }

    /// A node's kind of refusal, in the gateway's own words.
    pub(crate) fn of(code: ErrorCode) -> Self {
        let problem = in_fixed_words(&Problem::new(code, ""));
        Self { problem, wants_pass: false, freshness: None }
    }

    pub(crate) fn as_of(problem: &Problem, freshness: Freshness) -> Self {
        Self {
            problem: in_fixed_words(problem),
            wants_pass: false,
            freshness: Some(freshness.into()),
        }
    }

    pub(crate) fn is_from_a_stale_node(&self) -> bool {
        self.freshness.as_ref().is_some_and(|it| it.is_stale())
    }

    pub(crate) fn into_response(self) -> Response {
        let mut response = self.freshness.map(|it| *it).unwrap_or_default().json(&self.problem);
        *response.status_mut() =
            StatusCode::from_u16(self.problem.code.status()).expect("it is a status");
        let headers = response.headers_mut();
        headers
            .extend(self.problem.retry_after_ms.map(|ms| (RETRY_AFTER, ms.div_ceil(1_000).into())));
        if self.wants_pass {
            headers.insert(WWW_AUTHENTICATE, HeaderValue::from_static(header::PASS));
        }
        response
    }
}

/// A node's own words may name its files, its peers, or another's account.
pub(crate) fn in_fixed_words(problem: &Problem) -> Problem {
    let message = match problem.code {
        ErrorCode::NotReady => "the cooperative's nodes cannot answer just now: try again",
        ErrorCode::Busy => "the cooperative's nodes are busy: try again",
        ErrorCode::NotFound => "nothing of yours by that name is known",
        ErrorCode::HistoryUnavailable => "the cooperative's nodes do not keep that",
        ErrorCode::BadRequest | ErrorCode::BadModule | ErrorCode::CannotChange => {
            "the request is malformed, or the chain's rules do not have it"
        }
        ErrorCode::TooLarge => "the request is too large, or too much work",
        ErrorCode::BadSignature => "the transaction's signature is not valid",
        ErrorCode::WrongChain => "the transaction was signed for another chain",
        ErrorCode::CannotPay => "the account has too little money for this and its fee",
        ErrorCode::NonceUsed => "another transaction of this account has used the nonce",
        ErrorCode::Expired => "the transaction's time is up",
        ErrorCode::CallFailed => "the contract has no answer to that: check the name",
        ErrorCode::Internal => "the cooperative's node has failed: tell the cooperative",
        ErrorCode::InDoubt => "the transaction may take effect: send the same bytes again",
        ErrorCode::Denied => "this key may not sign that now, or the account is frozen",
    };
    let retry = problem.code.is_temporary().then_some(RETRY.as_millis() as u64);
    Problem {
        retry_after_ms: problem.retry_after_ms.or(retry),
        first_height: problem.first_height,
        ..Problem::new(problem.code, message)
    }
}

/// Drops all of an object, or of each in a list, but the `fields` and the marks of a stale answer. Of a
/// call's events it keeps only the memos.
pub(crate) fn keep(value: &mut Value, fields: &Fields) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(|item| keep(item, fields)),
        Value::Object(object) => object.retain(|name, value| {
            let part = fields.parts.iter().find(|it| it.0 == name);
            part.into_iter().for_each(|(_, fields)| keep(value, fields));
            let name = name.as_str();
            // A token's own events may say what the recipient now holds.
            if let ("events", Value::Array(events)) = (name, value) {
                events.retain(|it| it["name"] == MEMO_EVENT);
            }
            part.is_some() || fields.whole.contains(&name) || matches!(name, "stale" | "age_ms")
        }),
        _ => *value = Value::Null,
    }
}

/// What is done to every reply.
pub(crate) fn finish(mut response: Response, chain: &HeaderValue) -> Response {
    let headers = response.headers_mut();
    headers.insert(header::CHAIN, chain.clone());
    headers.insert(header::TIME, marrowgate_os::now().0.into());
    headers.insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    headers.insert(REFERRER_POLICY, HeaderValue::from_static("no-referrer"));
    headers.entry(CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
    response
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_field_that_a_later_node_adds_is_not_copied() {
        const FIELDS: Fields =
            Fields { whole: &["a"], parts: &[("list", Fields { whole: &["b"], parts: &[] })] };
        let mut value =
            json!({ "a": 1, "new": 2, "stale": true, "list": [{ "b": 3, "new": 4 }, 5] });
        keep(&mut value, &FIELDS);
        assert_eq!(value, json!({ "a": 1, "stale": true, "list": [{ "b": 3 }, null] }));
    }
}
