//! Reading requests, so that whatever is wrong with one is refused as a `Problem`.

use std::sync::Arc;
use std::time::Duration;

use axum::body::HttpBody;
use axum::extract::{self, FromRequest, FromRequestParts, Request};
use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use axum::http::{HeaderValue, Uri};
use borsh::BorshDeserialize;
use futures_util::StreamExt;
use marrowgate_api::limits::SUBMIT_BYTES;
use marrowgate_api::{BINARY, ErrorCode, Level, Problem};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::sync::OwnedSemaphorePermit;
use utoipa::IntoParams;

use super::Api;
use super::lanes::Budget;
use super::reply::{Refused, Reply};

const BODY_TIMEOUT: Duration = Duration::from_secs(10);
const SLOW_RETRY_MS: u64 = 100;

/// The parameters in a route's path.
pub(super) struct Path<T>(pub(super) T);

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for Path<T> {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Reply<Self> {
        let path = extract::Path::from_request_parts(parts, state).await;
        Ok(Self(path.map_err(Refused::bad_request)?.0))
    }
}

/// The parameters after the `?`.
pub(super) struct Query<T>(pub(super) T);

impl<T: DeserializeOwned> Query<T> {
    pub(super) fn of(uri: &Uri) -> Reply<Self> {
        Ok(Self(extract::Query::try_from_uri(uri).map_err(Refused::bad_request)?.0))
    }
}

impl<S: Sync, T: DeserializeOwned> FromRequestParts<S> for Query<T> {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Reply<Self> {
        Self::of(&parts.uri)
    }
}

#[derive(Clone, Copy, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct At {
    /// The block to describe: the latest that is `final` (the default) or `confirmed`.
    #[serde(default)]
    pub(super) at: Level,
}

pub(super) fn names_binary(header: Option<&HeaderValue>) -> bool {
    header.is_some_and(|value| value.as_bytes().starts_with(BINARY.as_bytes()))
}

pub(super) fn bad_borsh(why: impl std::fmt::Display) -> Refused {
    Refused::bad_request(format!("the borsh body is not valid: {why}"))
}

/// A request's body, not yet decoded. It counts against the budget while it lives.
pub(super) struct Payload {
    pub(super) bytes: Vec<u8>,
    pub(super) is_binary: bool,
    charge: Option<OwnedSemaphorePermit>,
}

impl FromRequest<Arc<Api>> for Payload {
    type Rejection = Refused;

    async fn from_request(request: Request, api: &Arc<Api>) -> Reply<Self> {
        let is_binary = names_binary(request.headers().get(CONTENT_TYPE));
        let mut payload = Self { bytes: Vec::new(), is_binary, charge: None };
        let receiving = payload.receive(request, &api.lanes.bodies);
        let seconds = BODY_TIMEOUT.as_secs();
        // The fault may be the link's, or this node may have been paused, so it is not for good.
        let slow = |_| {
            let message = format!(
                "the body did not arrive in {seconds} s: try again, or send less. A link that \
                 loses full-size packets, as a tunnel with a wrong MTU does, has this effect too"
            );
            Refused::from(Problem::new(ErrorCode::Busy, message).retry_after_ms(SLOW_RETRY_MS))
        };
        tokio::time::timeout(BODY_TIMEOUT, receiving).await.map_err(slow)??;
        Ok(payload)
    }
}

impl Payload {
    /// Charges for what has arrived, not for what was announced, so a silent client holds nothing.
    async fn receive(&mut self, request: Request, budget: &Budget) -> Reply<()> {
        let announced = request.body().size_hint().lower() as usize;
        let mut chunks = request.into_body().into_data_stream();
        let mut refusal = Refused::unless_within(announced, SUBMIT_BYTES, "bytes");
        let mut received = 0;
        // A client that is still sending would see a reset instead of the refusal, so the rest of
        // a refused body is read and dropped, unless it is far too long.
        while announced.max(received) <= 4 * SUBMIT_BYTES
            && let Some(chunk) = chunks.next().await
        {
            let chunk = chunk.map_err(Refused::bad_request)?;
            received += chunk.len();
            refusal = refusal.and_then(|()| self.keep(&chunk, budget));
            if refusal.is_err() {
                (self.bytes, self.charge) = Default::default();
            }
        }
        refusal
    }

    fn keep(&mut self, chunk: &[u8], budget: &Budget) -> Reply<()> {
        Refused::unless_within(self.bytes.len() + chunk.len(), SUBMIT_BYTES, "bytes")?;
        self.bytes.extend_from_slice(chunk);
        if self.bytes.len() > Budget::EXEMPT_BYTES {
            budget.add_to(&mut self.charge, chunk.len())?;
        }
        Ok(())
    }

    /// The most memory that its JSON takes as a tree of any shape, which is how a call's arguments
    /// and a transaction's action are first parsed.
    pub(super) fn parsed_bytes(&self) -> usize {
        let cost = |byte: &u8| match byte {
            b'{' => 640,
            b'[' | b':' => 128,
            b',' => 64,
            _ => 1,
        };
        self.bytes.iter().map(cost).sum()
    }

    pub(super) fn json<'a, T: Deserialize<'a>>(&'a self) -> Reply<T> {
        serde_json::from_slice(&self.bytes)
            .map_err(|error| Refused::bad_request(format!("the JSON body is not valid: {error}")))
    }

    pub(super) fn borsh<T: BorshDeserialize>(&self) -> Reply<T> {
        borsh::from_slice(&self.bytes).map_err(bad_borsh)
    }

    /// Decodes by the request's content type.
    pub(super) fn decode<T: DeserializeOwned + BorshDeserialize>(&self) -> Reply<T> {
        if self.is_binary { self.borsh() } else { self.json() }
    }
}
