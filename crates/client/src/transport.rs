//! One try of a request, at the node in use and at any that the client moves to meanwhile.
//!
//! Only a body that is a `Problem` is a node's refusal. Any other failure may come from a gateway,
//! after the node has done what was asked, except that a gateway passes on nothing that it finds too large.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use marrowgate_api::{BINARY, ErrorCode, Level, Problem, Status, TransactionInfo};
use marrowgate_types::{TxId, encode};
use reqwest::header::{ACCEPT, CONTENT_TYPE, RETRY_AFTER};
use reqwest::{Response, StatusCode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, interval_at};

use crate::error::Remedy;
use crate::nodes::Fitness;
use crate::seen::{is_unmarked_but_older, number};
use crate::turns::{Answered, FIRST_HOLD, Turn, in_turn, longest_hold};
use crate::{Client, Error, Result};

const JSON: &str = "application/json";
pub(crate) const SUBMIT: &str = "/v1/transactions";
/// What these routes answer is never stale, though their node may be.
const ALWAYS_SERVED: [&str; 5] = ["/v1/status", "/v1/genesis", "/v1/chain", SUBMIT, "/metrics"];
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// A connection may die in silence. So a request of up to this size that has had no answer for this
/// long is made on another too. A larger one may just be slow to send.
const SECOND_TRY_BYTES: usize = 16 << 10;
const SECOND_TRY_AFTER: Duration = Duration::from_secs(10);
/// The same for a view or a simulation, which is seldom still running by then.
const SECOND_RUN_AFTER: Duration = Duration::from_secs(60);
/// A request that is larger than this fills a packet.
const PACKET_BYTES: usize = 1_000;
const ONLY_SMALL: &str = "it answers small requests, so the link may be too slow for this one, or \
    may lose full-size packets, as a tunnel with a wrong MTU does";
const OTHER_TIMELINE: &str =
    "it is stale and on another timeline, so it has yet to join a restart or to catch up with one";
/// What a try gets once the caller's limit has been spent on silence.
const LAST_CHANCE: Duration = Duration::from_millis(500);
/// How often a node that runs a view or a simulation is asked whether it is still there.
const LOOK_GAP: Duration = Duration::from_secs(2);

/// What to ask of a node.
pub(crate) struct Request<'a> {
    route: &'a str,
    /// The media types of the body and of the reply.
    media_type: &'static str,
    accept: &'static str,
    body: Option<Bytes>,
    /// The time for one that runs a contract.
    run_time: Option<Duration>,
    /// The level of the block that it is held for, and for how long. That comes on top of any limit
    /// on the reply's time.
    until: Option<(Level, Hold)>,
}

/// For how long a node may hold a request.
#[derive(Clone, Copy)]
pub(crate) enum Hold {
    For(Duration),
    /// The longer, the longer its transaction has been pending since this time.
    GrowingSince(Instant),
}

impl<'a> Request<'a> {
    fn get(route: &'a str, media_type: &'static str) -> Self {
        Self { route, media_type, accept: media_type, body: None, run_time: None, until: None }
    }

    fn json(route: &'a str, body: &impl Serialize) -> Self {
        let body = serde_json::to_vec(body).expect("the API's types have only text keys");
        Self { body: Some(body.into()), ..Self::get(route, JSON) }
    }

    pub(crate) fn binary(route: &'a str, body: &(impl BorshSerialize + ?Sized)) -> Self {
        Self { body: Some(encode(body).into()), ..Self::get(route, BINARY) }
    }

    /// A submission that asks for statuses, which come as JSON.
    pub(crate) fn held(
        body: &(impl BorshSerialize + ?Sized),
        until: Level,
        since: Instant,
    ) -> Self {
        let request = Self::binary(SUBMIT, body);
        let hold =
            if request.is_light() { Hold::GrowingSince(since) } else { Hold::For(FIRST_HOLD) };
        Self { accept: JSON, until: Some((until, hold)), ..request }
    }

    /// Whether a second copy beside the first costs little.
    fn is_light(&self) -> bool {
        self.run_time.is_none() && self.body.as_ref().is_none_or(|it| it.len() <= SECOND_TRY_BYTES)
    }
}

/// What came of a try.
pub(crate) struct Tried<T> {
    pub(crate) result: Result<T>,
    /// Whether a node may have acted on a copy of the request that was given up.
    pub(crate) left_a_node: bool,
}

impl Client {
    /// Runs `attempt` at the node in use, and again at each that the client moves to meanwhile.
    pub(crate) async fn at_fit_node<T, F>(&self, attempt: impl Fn(usize) -> F) -> Tried<T>
    where
        F: Future<Output = Result<(T, Fitness)>>,
    {
        let (_vigil, mut moves) = (self.nodes.vigil(), 0);
        loop {
            let node = self.node();
            let is_last = moves + 1 >= self.nodes.endpoints.len();
            let result = tokio::select! {
                biased;
                result = attempt(node) => result,
                () = self.nodes.left(node) => Err(self.silent(node, "it stopped answering")),
            };
            let fitness = result.as_ref().map_or_else(Fitness::of_error, |(_, fitness)| *fitness);
            if !self.nodes.reconsider(node, fitness).await || is_last {
                return self.tried(result.map(|(answer, _)| answer), moves > 0);
            }
            moves += 1;
        }
    }

    /// One try of a request for the outcome of a transaction that was sent at `since`.
    async fn fetch_in_turn(&self, request: &Request<'_>, since: Instant) -> Tried<Bytes> {
        let own = self.node();
        let others = Vec::from_iter((0..self.nodes.endpoints.len()).filter(|&node| node != own));
        let ask = |turn: Turn| async move {
            let (reply, fitness) = self.fetch_at(turn, request).await?;
            Ok((reply, if turn.may_be_behind() { Fitness::Well } else { fitness }))
        };
        let Answered { result, node, in_doubt } =
            in_turn((own, &others), since.elapsed(), ask).await;
        self.nodes.follow(own, node);
        // A gateway, or a node of 0.5.0, answers though it is behind.
        if let Ok((_, fitness)) = &result {
            self.nodes.reconsider(node, *fitness).await;
        }
        self.tried(result.map(|(answer, _)| answer), in_doubt)
    }

    fn tried<T>(&self, result: Result<T>, left_a_node: bool) -> Tried<T> {
        let trouble = result.as_ref().err().filter(|error| error.is_temporary());
        *self.nodes.seen.trouble.lock() = trouble.map(Error::to_string);
        Tried { result, left_a_node }
    }

    /// Sends a request to `node`. A reply that is not a success becomes an error.
    pub(crate) async fn open(
        &self,
        node: usize,
        request: reqwest::RequestBuilder,
    ) -> Result<Response> {
        self.success(node, self.exchange(node, request).await?).await
    }

    /// Sends a request to `node`, and gives whatever a node of this chain replies.
    pub(crate) async fn exchange(
        &self,
        node: usize,
        request: reqwest::RequestBuilder,
    ) -> Result<Response> {
        let response = request.send().await.map_err(|error| self.unreachable(node, error))?;
        self.nodes.seen.has_timed_out.store(false, Relaxed);
        if !self.nodes.seen.is_our_chain(response.headers()) {
            return Err(Error::OtherChain { url: self.shown(node) });
        }
        if !self.nodes.seen.note_reply(response.headers())
            && !response.url().path().ends_with("/v1/status")
        {
            return Err(self.silent(node, OTHER_TIMELINE));
        }
        Ok(response)
    }

    pub(crate) async fn success(&self, node: usize, response: Response) -> Result<Response> {
        let (status, headers) = (response.status(), response.headers());
        if status.is_success() {
            return Ok(response);
        }
        let retry_after = number(headers, RETRY_AFTER.as_str()).map(Duration::from_secs);
        let body = response.bytes().await.map_err(|error| self.unreachable(node, error))?;
        Err(match serde_json::from_slice::<Problem>(&body) {
            Ok(problem) if is_a_nodes(&problem, status) => problem.into(),
            _ if status == StatusCode::PAYLOAD_TOO_LARGE => {
                let url = self.shown(node);
                let why =
                    format!("the proxy at {url} takes no request this large: raise its limit");
                Problem::new(ErrorCode::TooLarge, why).into()
            }
            _ if status == StatusCode::NOT_FOUND => self.bad_reply(status),
            _ => Error::Gateway { url: self.shown(node), status: status.as_u16(), retry_after },
        })
    }

    /// How long a try that runs no contract may take.
    fn reply_time(&self) -> Duration {
        match self.reply_limit {
            Some(limit)
                if limit < REQUEST_TIMEOUT && self.nodes.seen.has_timed_out.load(Relaxed) =>
            {
                limit.min(LAST_CHANCE)
            }
            limit => limit.map_or(REQUEST_TIMEOUT, |limit| limit.min(REQUEST_TIMEOUT)),
        }
    }

    async fn fetch_from(&self, node: usize, request: &Request<'_>) -> Result<(Bytes, Fitness)> {
        let hold = match request.until {
            None => Duration::ZERO,
            Some((_, Hold::For(time))) => time,
            Some((_, Hold::GrowingSince(_))) => FIRST_HOLD,
        };
        self.fetch_at(Turn::fixed(node, hold), request).await
    }

    async fn fetch_at(&self, turn: Turn, request: &Request<'_>) -> Result<(Bytes, Fitness)> {
        let Request { route, media_type, accept, ref body, run_time, until } = *request;
        let (node, hold) = (turn.node, turn.hold());
        let (place, http) = match hold {
            Duration::ZERO => self.nodes.place(route == SUBMIT).await,
            _ => (None, &self.nodes.http),
        };
        if let Some(problem) = self.nodes.standing_refusal(node).filter(|_| route == SUBMIT) {
            return Err(problem.into());
        }
        let separator = if route.contains('?') { '&' } else { '?' };
        let (demand, lived) =
            (self.nodes.seen.demand(self.allow_stale), self.nodes.seen.lifetime());
        let held = until.map(|(until, _)| format!("until={until}&{}&", turn.query()));
        let held = held.unwrap_or_default();
        let url = format!("{route}{separator}{held}at={}&{demand}", self.level);
        let url = self.nodes.endpoints[node].join(&url);
        let timeout = run_time.unwrap_or_else(|| self.reply_time()) + hold;
        let send = || {
            let sent = match body {
                Some(body) => {
                    http.post(url.clone()).header(CONTENT_TYPE, media_type).body(body.clone())
                }
                None => http.get(url.clone()),
            };
            sent.header(ACCEPT, accept).timeout(timeout)
        };
        let response = match self.with_pass(node, send).await {
            Err(Error::Unreachable { url, cause })
                if body.as_ref().is_some_and(|body| body.len() > PACKET_BYTES)
                    && run_time.is_none()
                    && self.nodes.seen.has_timed_out.load(Relaxed)
                    && self.nodes.answers(node).await =>
            {
                return Err(Error::Unreachable { url, cause: format!("{cause}: {ONLY_SMALL}") });
            }
            response => response?,
        };
        // A denial may be as old as an answer.
        let is_dated = !ALWAYS_SERVED.contains(&route);
        if self.requires_mark && is_dated && is_unmarked_but_older(response.headers(), lived) {
            drop((place, response));
            let strict = Self { allow_stale: false, requires_mark: false, ..self.clone() };
            return Box::pin(strict.fetch_at(turn, request)).await;
        }
        let response = self.success(node, response).await;
        if let (Err(Error::Refused(problem)), SUBMIT) = (&response, route) {
            self.nodes.note_refusal(node, problem);
        }
        let response = response?;
        if is_dated {
            self.nodes.seen.note_staleness(response.headers());
        }
        let fitness = Fitness::of(response.headers());
        Ok((response.bytes().await.map_err(|error| self.unreachable(node, error))?, fitness))
    }

    pub(crate) async fn try_fetch(&self, request: &Request<'_>) -> Tried<Bytes> {
        match request.until {
            Some((_, Hold::GrowingSince(since))) => {
                Box::pin(self.fetch_in_turn(request, since)).await
            }
            _ => self.at_fit_node(|node| self.fetch_from(node, request)).await,
        }
    }

    /// The same, with a second try beside a first that stays unanswered.
    pub(crate) async fn try_fetch_twice(&self, request: &Request<'_>) -> Tried<Bytes> {
        let after = match request.until {
            Some((_, Hold::GrowingSince(_))) if self.nodes.endpoints.len() > 1 => {
                return self.try_fetch(request).await;
            }
            Some((_, Hold::GrowingSince(since))) => {
                SECOND_TRY_AFTER + longest_hold(since.elapsed())
            }
            _ => SECOND_TRY_AFTER,
        };
        let mut first = std::pin::pin!(self.try_fetch(request));
        tokio::select! {
            tried = &mut first => return tried,
            () = tokio::time::sleep(after), if request.is_light() && !self.patience.is_zero() => {}
        }
        let Tried { result, .. } = tokio::select! {
            tried = first => tried,
            tried = self.try_fetch(request) => tried,
        };
        Tried { result, left_a_node: true }
    }

    /// A try of a view or a simulation. A balancer may have given it to a node that has stopped, so
    /// a long one gets others beside it, one at a time. It may be running still, so their faults do not end it.
    async fn try_run(&self, request: &Request<'_>) -> Result<Bytes> {
        let others = async {
            let mut turns = interval_at(Instant::now() + SECOND_RUN_AFTER, SECOND_RUN_AFTER);
            loop {
                turns.tick().await;
                if let Ok(Tried { result, .. }) =
                    tokio::time::timeout(SECOND_RUN_AFTER, self.try_fetch(request)).await
                    && !result.as_ref().is_err_and(|error| error.remedy() != Remedy::None)
                {
                    return result;
                }
            }
        };
        tokio::select! {
            tried = self.try_fetch(request) => tried.result,
            result = others, if !self.patience.is_zero() => result,
        }
    }

    async fn fetch(&self, request: Request<'_>) -> Result<Bytes> {
        let attempt = || async {
            match request.run_time {
                Some(_) => Box::pin(self.try_run(&request)).await,
                None => self.try_fetch_twice(&request).await.result,
            }
        };
        match self.retry(attempt).await {
            Err(error) if error.remedy() == Remedy::Elsewhere => {
                Box::pin(self.fetch_elsewhere(&request)).await.ok_or(error)
            }
            result => result,
        }
    }

    /// The first answer of the nodes that are not in use. The client does not move for it, since a
    /// node that lacks one answer is as fit as before for the others.
    async fn fetch_elsewhere(&self, request: &Request<'_>) -> Option<Bytes> {
        let (asked, mut tries) = (self.node(), FuturesUnordered::new());
        for node in (0..self.nodes.endpoints.len()).filter(|&node| node != asked) {
            tries.push(self.retry(move || self.fetch_from(node, request)));
        }
        loop {
            if let Ok((answer, _)) = tries.next().await? {
                return Some(answer);
            }
        }
    }

    /// Moves to the sound node whose history begins first, if that is not the one in use. Returns whether it has.
    pub async fn move_to_longest_history(&self) -> bool {
        let (own, request) = (self.node(), &Request::get("/v1/status", JSON));
        let start_of = async |node| {
            let (reply, _) = self.fetch_from(node, request).await.ok()?;
            Some(self.decode_json::<Status>(&reply).ok()?.first_height)
        };
        let Some(own_start) = start_of(own).await.filter(|it| it.0 > 1) else { return false };
        let others = (0..self.nodes.endpoints.len()).filter(|&node| node != own);
        let starts = others.map(async |node| {
            self.nodes.is_well(node).await.then_some(())?;
            Some((start_of(node).await.filter(|&it| it < own_start)?, node))
        });
        let starts = futures_util::future::join_all(starts).await;
        let Some((_, node)) = starts.into_iter().flatten().min() else { return false };
        self.nodes.choose(node).await;
        true
    }

    pub(crate) async fn get_bytes(&self, route: &str, accept: &'static str) -> Result<Bytes> {
        self.fetch(Request::get(route, accept)).await
    }

    pub(crate) async fn get<T: DeserializeOwned>(&self, route: &str) -> Result<T> {
        self.decode_json(&self.get_bytes(route, JSON).await?)
    }

    /// As [`Self::get`], from the node in use alone, for an answer that later requests must find there too.
    pub(crate) async fn get_here<T: DeserializeOwned>(&self, route: &str) -> Result<T> {
        let request = Request::get(route, JSON);
        self.decode_json(
            &self.retry(|| async { self.try_fetch_twice(&request).await.result }).await?,
        )
    }

    /// As [`Self::get`], with `None` for what is unknown at this node.
    pub(crate) async fn find<T: DeserializeOwned>(&self, route: &str) -> Result<Option<T>> {
        unless_unknown(self.get(route).await)
    }

    /// The status of `id`, as soon as a block of `level` changes it, or else after `hold`.
    pub(crate) async fn next_status(
        &self,
        id: TxId,
        level: Level,
        hold: Hold,
    ) -> Result<Option<TransactionInfo>> {
        let route = format!("/v1/transactions/{id}");
        let reply =
            self.fetch(Request { until: Some((level, hold)), ..Request::get(&route, JSON) }).await;
        unless_unknown(reply.and_then(|reply| self.decode_json(&reply)))
    }

    pub(crate) async fn get_binary<T: BorshDeserialize>(&self, route: &str) -> Result<T> {
        self.decode_binary(&self.get_bytes(route, BINARY).await?)
    }

    /// A read whose question is a JSON body.
    pub(crate) async fn ask<T: DeserializeOwned>(
        &self,
        route: &str,
        body: &impl Serialize,
    ) -> Result<T> {
        self.decode_json(&self.fetch(Request::json(route, body)).await?)
    }

    pub(crate) async fn post<T: DeserializeOwned>(
        &self,
        route: &str,
        body: &impl Serialize,
        timeout: Duration,
    ) -> Result<T> {
        let request = Request { run_time: Some(timeout), ..Request::json(route, body) };
        // Its answer may take minutes, so only another request can show that the node has gone.
        let gone = async {
            loop {
                tokio::time::sleep(LOOK_GAP).await;
                if let Err(error @ Error::Unreachable { .. }) = self.status().await {
                    return error;
                }
            }
        };
        let limit = self.reply_limit.map_or(timeout, |limit| limit.min(timeout));
        tokio::select! {
            reply = self.fetch(request) => self.decode_json(&reply?),
            error = gone => Err(error),
            () = tokio::time::sleep(limit), if limit < timeout => {
                Err(Error::RunTimedOut { url: self.url().into() })
            }
        }
    }

    pub(crate) async fn post_binary<T: BorshDeserialize>(
        &self,
        route: &str,
        body: &(impl BorshSerialize + ?Sized),
    ) -> Result<T> {
        self.decode_binary(&self.fetch(Request::binary(route, body)).await?)
    }

    pub(crate) fn decode_json<T: DeserializeOwned>(&self, reply: &[u8]) -> Result<T> {
        serde_json::from_slice(reply).map_err(|error| self.bad_reply(error))
    }

    pub(crate) fn decode_binary<T: BorshDeserialize>(&self, reply: &[u8]) -> Result<T> {
        borsh::from_slice(reply).map_err(|error| self.bad_reply(error))
    }

    /// Passes on a reply that has one entry for each thing asked.
    pub(crate) fn one_each<T>(&self, reply: Vec<T>, asked: usize) -> Result<Vec<T>> {
        if reply.len() != asked {
            return Err(self.bad_reply(format!("{} answers to {asked} questions", reply.len())));
        }
        Ok(reply)
    }

    fn shown(&self, node: usize) -> String {
        self.nodes.endpoints[node].described()
    }

    pub(crate) fn bad_reply(&self, cause: impl ToString) -> Error {
        Error::BadReply { url: self.url().into(), cause: cause.to_string() }
    }

    pub(crate) fn silent(&self, node: usize, cause: impl ToString) -> Error {
        Error::Unreachable { url: self.shown(node), cause: cause.to_string() }
    }

    pub(crate) fn unreachable(&self, node: usize, error: reqwest::Error) -> Error {
        self.nodes.seen.has_timed_out.store(error.is_timeout() && !error.is_connect(), Relaxed);
        let mut error: &dyn std::error::Error = &error.without_url();
        while let Some(source) = error.source() {
            error = source;
        }
        self.silent(node, error)
    }
}

fn unless_unknown<T>(answer: Result<T>) -> Result<Option<T>> {
    use ErrorCode::{HistoryUnavailable, NotFound};
    match answer {
        Err(error) if matches!(error.code(), Some(NotFound | HistoryUnavailable)) => Ok(None),
        other => other.map(Some),
    }
}

/// A gateway's own failure may look like a `Problem`, but a node blames no request with a 5xx.
fn is_a_nodes(problem: &Problem, status: StatusCode) -> bool {
    use ErrorCode::{InDoubt, Internal, NotReady};
    status.is_server_error() == matches!(problem.code, NotReady | Internal | InDoubt)
}
