//! Holding a request while the block that it needs is fetched from other nodes.

use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use axum::http::Method;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use marrowgate_api::{ErrorCode, Problem};
use marrowgate_types::Height;
use tokio::time::{Instant, sleep};

use super::reply::Refused;
use super::{Api, App, freshness};

/// How long a request is held, and the pause between attempts, which grows from the first.
const PATIENCE: Duration = Duration::from_secs(8);
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);
/// When to ask again for a block whose segment has yet to be sealed.
const SEAL_RETRY_MS: u64 = 1_000;

/// Marks a refusal that another attempt may turn into an answer.
#[derive(Clone, Copy)]
pub(super) struct Fetching(pub(super) Height);

/// The pauses between the attempts at one read.
pub(super) struct Retries(Instant);

impl Retries {
    pub(super) fn begin() -> Self {
        Self(Instant::now())
    }

    /// Waits for the next attempt at the block at `height`, unless it is time to give up.
    pub(super) async fn pause(&self, api: &Api, height: Height) -> Result<(), Refused> {
        if self.0.elapsed() >= PATIENCE {
            return Err(give_up(api, height));
        }
        sleep((self.0.elapsed() / 8).clamp(FIRST_PAUSE, LONGEST_PAUSE)).await;
        Ok(())
    }
}

fn give_up(api: &Api, height: Height) -> Refused {
    if let Some(reached) = api.node.blocks().rerun_for(height) {
        let cause = format!(
            "nothing vouches for the node's receipts of block {height}, so it is running the chain \
             again, and has reached block {reached}"
        );
        return freshness::not_ready(&cause).into();
    }
    if api.node.blocks().store.is_held_back(height) {
        let cause = format!(
            "the node's copy of block {height} had to be corrected, and it is waiting for a peer's"
        );
        return freshness::not_ready(&cause).into();
    }
    if let Some(last) = api.node.blocks().store.may_await_seal(height) {
        let message = format!(
            "this node lacks block {height}, and can fetch it only once block {last} is final and \
             enough producers are up to seal both: try again later, or ask another node"
        );
        let problem = Problem::new(ErrorCode::HistoryUnavailable, message);
        return problem.retry_after_ms(SEAL_RETRY_MS).into();
    }
    let message = format!(
        "this node does not keep block {height}, and too few producers have sent their pieces of \
         it: ask an archive node, or try again later"
    );
    Refused::new(ErrorCode::HistoryUnavailable, message)
}

/// Wraps every route. Only a request without a body can be made again.
pub(super) async fn hold(api: App, request: Request, next: Next) -> Response {
    if request.method() != Method::GET {
        return next.run(request).await;
    }
    let (parts, patience) = (request.into_parts().0, Retries::begin());
    loop {
        let response = next.clone().run(Request::from_parts(parts.clone(), Body::empty())).await;
        let Some(&Fetching(height)) = response.extensions().get() else { return response };
        if let Err(refused) = patience.pause(&api, height).await {
            return refused.into_response();
        }
    }
}
