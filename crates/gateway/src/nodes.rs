//! Asking the nodes, with a bound on each kind of request so that none can crowd out another.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use marrowgate_api::{BINARY, CallRequest, ErrorCode, Problem};
use marrowgate_client::{Client, Elsewhere, Relayed};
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
    Reads(Urgency),
    Runs(Urgency),
    /// An archive holds these for seconds while its index is behind.
    Histories,
    /// Reads that a node holds.
    Held,
    Lists,
}

/// A crowd of open pages must keep nobody from signing in, paying or voting.
#[derive(Clone, Copy)]
pub(crate) enum Urgency {
    /// A member has just used their key.
    Prompt,
    /// A page keeps itself up to date.
    Routine,
}

impl Lane {
    /// Its position in `AT_ONCE`.
    fn index(self) -> usize {
        match self {
            Self::Strangers => 0,
            Self::Reads(urgency) => 1 + urgency as usize,
            Self::Runs(urgency) => 3 + urgency as usize,
            Self::Histories => 5,
            Self::Held => 6,
            Self::Lists => 7,
        }
    }
}

/// How many of each kind may be under way. A node queues 256 views, and serves them in order.
const AT_ONCE: [usize; 8] = [256, 256, 256, 64, 32, 128, 4_096, 4_096];
pub(crate) const MAX_CONNECTIONS: usize = 9_216;

pub(crate) struct Nodes {
    client: Client,
    lanes: [Semaphore; AT_ONCE.len()],
    is_silent: AtomicBool,
    lacks_archive: AtomicBool,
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
        let (is_silent, lacks_archive) = Default::default();
        Self { client, lanes: AT_ONCE.map(Semaphore::new), is_silent, lacks_archive }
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

    /// The answer of another node than the one in use, if any has one.
    pub(crate) async fn get_elsewhere<T: DeserializeOwned>(
        &self,
        route: &str,
    ) -> Option<Answer<T>> {
        let _turn = timeout(TURN_TIME, self.lanes[Lane::Histories.index()].acquire()).await.ok()?;
        let Elsewhere::Found(found) = self.client.relay_elsewhere(route).await else { return None };
        let Relayed { headers, body, .. } = *found;
        let value = serde_json::from_slice(&body).ok()?;
        Some(Answer { value, freshness: Freshness::of(&headers), was_repeated: false })
    }

    pub(crate) async fn run<T: DeserializeOwned>(
        &self,
        urgency: Urgency,
        route: &str,
        call: &CallRequest,
    ) -> Reply<Answer<T>> {
        let body = serde_json::to_vec(call).expect("its keys are text");
        self.ask(Lane::Runs(urgency), route, Some(("application/json", body.into()))).await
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
        let Ok(_turn) = timeout(TURN_TIME, self.lanes[lane.index()].acquire()).await else {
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
        let Relayed { status, headers, body, left_a_node, lacks_a_node } =
            relayed.map_err(|_| unanswered())?;
        if matches!(lane, Lane::Histories) {
            if !self.lacks_archive.swap(lacks_a_node, Relaxed) && lacks_a_node {
                tracing::warn!("members get no history: no archive among the nodes answers");
            }
            if lacks_a_node {
                return Err(unanswered());
            }
        }
        let freshness = Freshness::of(&headers);
        if status.is_success() {
            let value = serde_json::from_slice(&body).map_err(|_| unanswered())?;
            return Ok(Answer { value, freshness, was_repeated: left_a_node });
        }
        let problem: Problem = serde_json::from_slice(&body).map_err(|_| unanswered())?;
        Err(if stores && left_a_node { unanswered() } else { Refusal::as_of(&problem, freshness) })
    }
}
