//! Asking the nodes, with a bound on each kind of request so that none can crowd out another.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use marrowgate_api::{BINARY, CallRequest, ErrorCode, Problem};
use marrowgate_client::{Client, Relayed};
use serde::de::DeserializeOwned;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::reply::{Freshness, Refusal, Reply};

/// How long a request waits for its turn.
const TURN_TIME: Duration = Duration::from_secs(2);

/// A kind of request.
#[derive(Clone, Copy)]
pub(crate) enum Lane {
    /// Reads without a pass, and the first check of a pass.
    Strangers,
    Reads,
    /// Reads that a node holds.
    Held,
    Runs,
    Lists,
}

/// How many of each kind may be under way. A node queues 256 views.
const AT_ONCE: [usize; 5] = [256, 512, 4_096, 128, 4_096];
pub(crate) const MAX_CONNECTIONS: usize = 9_216;

pub(crate) struct Nodes {
    client: Client,
    lanes: [Semaphore; AT_ONCE.len()],
    is_silent: AtomicBool,
}

/// A node's success.
pub(crate) struct Answer<T> {
    pub(crate) value: T,
    pub(crate) freshness: Freshness,
    /// Whether an earlier node may have had the request too.
    pub(crate) was_repeated: bool,
}

impl Nodes {
    pub(crate) fn new(client: Client) -> Self {
        Self { client, lanes: AT_ONCE.map(Semaphore::new), is_silent: AtomicBool::new(false) }
    }

    pub(crate) fn client(&self) -> &Client {
        &self.client
    }

    pub(crate) async fn get<T: DeserializeOwned>(
        &self,
        lane: Lane,
        route: &str,
    ) -> Reply<Answer<T>> {
        self.ask(lane, route, None).await
    }

    pub(crate) async fn run<T: DeserializeOwned>(
        &self,
        route: &str,
        call: &CallRequest,
    ) -> Reply<Answer<T>> {
        let body = serde_json::to_vec(call).expect("its keys are text");
        self.ask(Lane::Runs, route, Some(("application/json", body.into()))).await
    }

    pub(crate) async fn submit<T: DeserializeOwned>(
        &self,
        route: &str,
        list: Vec<u8>,
    ) -> Reply<Answer<T>> {
        self.ask(Lane::Lists, route, Some((BINARY, list.into()))).await
    }

    async fn ask<T: DeserializeOwned>(
        &self,
        lane: Lane,
        route: &str,
        body: Option<(&'static str, Bytes)>,
    ) -> Reply<Answer<T>> {
        let Ok(_turn) = timeout(TURN_TIME, self.lanes[lane as usize].acquire()).await else {
            return Err(Refusal::of(ErrorCode::Busy));
        };
        let stores = matches!(lane, Lane::Lists);
        let unanswered =
            || Refusal::of(if stores { ErrorCode::InDoubt } else { ErrorCode::NotReady });
        let relayed = self.client.relay(route, body).await;
        match (&relayed, self.is_silent.swap(relayed.is_err(), Relaxed)) {
            (Err(error), false) => tracing::warn!("members get no answers: {error}"),
            (Ok(_), true) => tracing::info!("{} answers", self.client.url()),
            _ => {}
        }
        let Relayed { status, headers, body, left_a_node } = relayed.map_err(|_| unanswered())?;
        let freshness = Freshness::of(&headers);
        if status.is_success() {
            let value = serde_json::from_slice(&body).map_err(|_| unanswered())?;
            return Ok(Answer { value, freshness, was_repeated: left_a_node });
        }
        let problem: Problem = serde_json::from_slice(&body).map_err(|_| unanswered())?;
        Err(if stores && left_a_node { unanswered() } else { Refusal::as_of(&problem, freshness) })
    }
}
