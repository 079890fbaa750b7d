//! Replies: refusals, the choice between JSON and borsh, and what is done to every one.

use std::fmt::Display;

use axum::body::{Body, HttpBody};
use axum::extract::{FromRequestParts, MatchedPath, Request};
use axum::http::header::{
    ACCEPT, CACHE_CONTROL, CONTENT_TYPE, RETRY_AFTER, X_CONTENT_TYPE_OPTIONS,
};
use axum::http::request::Parts;
use axum::http::{HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use borsh::BorshSerialize;
use bytes::Bytes;
use marrowgate_api::{BINARY, ErrorCode, Problem};
use marrowgate_index::IndexError;
use marrowgate_ledger::Fault;
use marrowgate_state::StateError;
use marrowgate_types::{Height, encode};
use serde::Serialize;
use tokio::sync::OwnedSemaphorePermit;

use super::lanes::Budget;
use super::request::names_binary;
use super::retry::Fetching;
use super::{Api, App, freshness};

const BUSY_RETRY_MS: u64 = 100;

pub(super) type Reply<T = Response> = Result<T, Refused>;

/// Why a request gets no answer.
#[derive(Debug, Clone)]
pub(super) enum Refused {
    Problem(Problem),
    /// The index must be rebuilt before it can answer.
    DamagedIndex,
    /// The block at this height is on its way from other nodes.
    Fetching(Height),
    /// The block at this height must be read from disk, which takes another lane.
    OnDisk(Height),
}

impl Refused {
    pub(super) fn new(code: ErrorCode, message: impl ToString) -> Self {
        Problem::new(code, message).into()
    }

    pub(super) fn bad_request(message: impl ToString) -> Self {
        Self::new(ErrorCode::BadRequest, message)
    }

    pub(super) fn not_ready() -> Self {
        not_ready().into()
    }

    pub(super) fn busy(activity: &str) -> Self {
        let message = format!("the node is busy {activity}: try again, or use another node");
        Problem::new(ErrorCode::Busy, message).retry_after_ms(BUSY_RETRY_MS).into()
    }

    /// The cause goes to the log only, since it may name the node's files.
    pub(super) fn internal(cause: impl Display) -> Self {
        tracing::error!("cannot answer a request: {cause}");
        Self::new(ErrorCode::Internal, "the node failed, and its log says why: use another node")
    }

    pub(super) fn too_scattered() -> Self {
        let message = "these transactions lie in too many old blocks: send fewer at a time";
        Self::new(ErrorCode::TooLarge, message)
    }

    pub(super) fn bug() -> Self {
        Self::internal("it met a bug")
    }

    /// Refuses a list of more than `limit` `things`.
    pub(super) fn unless_within(count: usize, limit: usize, things: &str) -> Reply<()> {
        let message =
            || format!("the request has {count} {things}: send at most {limit} at a time");
        (count <= limit).then_some(()).ok_or_else(|| Self::new(ErrorCode::TooLarge, message()))
    }

    pub(super) fn into_problem(self) -> Problem {
        match self {
            Self::Problem(problem) => problem,
            Self::DamagedIndex => not_ready(),
            Self::OnDisk(_) => Self::busy("reading old blocks").into_problem(),
            Self::Fetching(at) => freshness::not_ready(&format!("the node is fetching block {at}")),
        }
    }
}

fn not_ready() -> Problem {
    freshness::not_ready("the node is catching up")
}

impl From<Problem> for Refused {
    fn from(problem: Problem) -> Self {
        Self::Problem(problem)
    }
}

impl From<IndexError> for Refused {
    fn from(error: IndexError) -> Self {
        match error {
            IndexError::Fetching(height) => Self::Fetching(height),
            IndexError::OnDisk(height) => Self::OnDisk(height),
            IndexError::Unlisted { .. } | IndexError::Unproven { .. } => {
                Self::new(ErrorCode::HistoryUnavailable, error.to_string())
            }
            _ if error.invalidates_receipts() => Self::DamagedIndex,
            IndexError::State(fault) => fault.into(),
            _ => Self::internal(error),
        }
    }
}

impl From<Fault> for Refused {
    fn from(fault: Fault) -> Self {
        match fault {
            // Nothing has failed: `Api::read_briefly` drops this reply, and reads again with the disk.
            Fault::Store(StateError::NotInMemory) => Self::busy("reading its state"),
            _ => Self::internal(fault),
        }
    }
}

impl IntoResponse for Refused {
    fn into_response(self) -> Response {
        let fetching =
            if let Self::Fetching(at) = self { Some(Extension(Fetching(at))) } else { None };
        let problem = self.into_problem();
        let status = StatusCode::from_u16(problem.code.status()).expect("it is a status");
        let retry = problem.retry_after_ms.map(|ms| [(RETRY_AFTER, ms.div_ceil(1_000))]);
        (status, retry, fetching, Json(problem)).into_response()
    }
}

/// The encoding that the client accepts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Encoding {
    Json,
    Borsh,
}

impl<S: Sync> FromRequestParts<S> for Encoding {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Reply<Self> {
        Ok(if names_binary(parts.headers.get(ACCEPT)) { Self::Borsh } else { Self::Json })
    }
}

impl Encoding {
    pub(super) fn reply(self, value: &(impl Serialize + BorshSerialize)) -> Response {
        match self {
            Self::Json => json(value),
            Self::Borsh => binary(value),
        }
    }
}

pub(super) fn json(value: &impl Serialize) -> Response {
    Json(value).into_response()
}

pub(super) fn json_text(text: Vec<u8>) -> Response {
    ([(CONTENT_TYPE, HeaderValue::from_static("application/json"))], text).into_response()
}

pub(super) fn binary(value: &impl BorshSerialize) -> Response {
    ([(CONTENT_TYPE, BINARY)], encode(value)).into_response()
}

/// A part of the budget for replies. It is held until the client has read the reply that fills it.
pub(super) struct ReplyPermit(Option<OwnedSemaphorePermit>);

/// Marks a reply that has its [`ReplyPermit`], so that nothing refuses it any more.
#[derive(Clone, Copy)]
struct HasPermit;

struct Charged {
    bytes: Bytes,
    _charge: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

fn size_bytes(response: &Response) -> usize {
    response.body().size_hint().exact().unwrap_or(0) as usize
}

impl ReplyPermit {
    pub(super) const NONE: Self = Self(None);

    pub(super) fn take(budget: &Budget, bytes: usize) -> Reply<Self> {
        Ok(Self((bytes > Budget::EXEMPT_BYTES).then(|| budget.take(bytes)).transpose()?))
    }

    pub(super) fn grow(&mut self, budget: &Budget, bytes: usize) -> Reply<()> {
        if bytes == 0 { Ok(()) } else { budget.add_to(&mut self.0, bytes) }
    }

    /// Gives back what `response` does not need.
    pub(super) async fn fill(self, mut response: Response) -> Response {
        let size = size_bytes(&response);
        if size <= Budget::EXEMPT_BYTES {
            return response;
        }
        response.extensions_mut().insert(HasPermit);
        let Some(mut taken) = self.0 else { return response };
        let _charge = taken.split(size).unwrap_or(taken);
        let (parts, body) = response.into_parts();
        let bytes = Box::pin(axum::body::to_bytes(body, size)).await;
        let bytes = bytes.expect("a body of a known size is in memory");
        Response::from_parts(parts, Body::from(Bytes::from_owner(Charged { bytes, _charge })))
    }
}

async fn charge(response: Response, budget: &Budget) -> Reply {
    if response.extensions().get::<HasPermit>().is_some() {
        return Ok(response);
    }
    Ok(ReplyPermit::take(budget, size_bytes(&response))?.fill(response).await)
}

/// Wraps every route.
pub(super) async fn finish(api: App, request: Request, next: Next) -> Response {
    let route = request.extensions().get::<MatchedPath>().cloned();
    let response = next.run(request).await;
    complete(&api, route.as_ref().map_or("other", MatchedPath::as_str), response).await
}

/// What is done to every reply.
pub(super) async fn complete(api: &Api, route: &str, response: Response) -> Response {
    let mut response = charge(response, &api.lanes.replies).await.into_response();
    response.headers_mut().insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    // A proxy may keep a reply that says nothing of caches, and pass it off as current.
    response.headers_mut().entry(CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
    freshness::label(api, response.headers_mut());
    api.metrics.count_request(route, response.status());
    response
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_that_needs_the_disk_is_no_failure_of_the_node() {
        let code = |refused: Refused| refused.into_problem().code;
        let missed = || Fault::Store(StateError::NotInMemory);
        assert_eq!(code(missed().into()), ErrorCode::Busy);
        assert_eq!(code(IndexError::State(missed()).into()), ErrorCode::Busy);
        assert_eq!(code(Fault::Store(StateError::Unreadable).into()), ErrorCode::Internal);
    }
}
