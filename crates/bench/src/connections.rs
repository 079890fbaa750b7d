//! Connections that each serve one member at a time, as a phone's does.
//!
//! They carry the requests of the real clients at a fraction of their cost, so that one machine can
//! stand for thousands of members. A member who is done leaves their connection to a later one.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use http_body_util::{BodyExt, Full};
use hyper::Request;
use hyper::body::Bytes;
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::header::{ACCEPT, CONTENT_TYPE, HOST};
use hyper_util::rt::TokioIo;
use marrowgate_client::Error;
use marrowgate_client::api::limits::LONGEST_HOLD_MS;
use marrowgate_client::api::{BINARY, Problem};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

/// As in the Rust client.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const REPLY_TIMEOUT: Duration = Duration::from_millis(30_000 + LONGEST_HOLD_MS);

const JSON: &str = "application/json";

type Sender = SendRequest<Full<Bytes>>;

/// At most a given number of connections to a run's nodes, in use or idle.
pub(super) struct Connections {
    /// Each node's host and port.
    hosts: Vec<String>,
    /// For each node, with the longest idle first.
    idle: Mutex<Vec<VecDeque<Sender>>>,
    permits: Permits,
    /// For the members who are paying. They are an eighth fewer, since some ask two nodes at once.
    seats: Permits,
}

struct Permits {
    all: Arc<Semaphore>,
    /// For each node, so that the members who are stuck at one leave some for the others.
    shares: Vec<Arc<Semaphore>>,
}

impl Permits {
    fn new(nodes: usize, most: usize, each: usize) -> Self {
        let shares = (0..nodes).map(|_| Arc::new(Semaphore::new(each))).collect();
        Self { all: Arc::new(Semaphore::new(most)), shares }
    }

    fn are_out(&self, node: usize) -> bool {
        self.all.available_permits().min(self.shares[node].available_permits()) == 0
    }

    async fn take(&self, node: usize) -> [OwnedSemaphorePermit; 2] {
        let permit = async |of: &Arc<Semaphore>| {
            of.clone().acquire_owned().await.expect("it is never closed")
        };
        [permit(&self.shares[node]).await, permit(&self.all).await]
    }
}

impl Connections {
    /// No node gets more than `each` of them.
    pub(super) fn new(urls: &[String], most: usize, each: usize) -> anyhow::Result<Arc<Self>> {
        let host = |url: &String| {
            let host = url.strip_prefix("http://").map(|it| it.trim_end_matches('/'));
            let host = host.filter(|it| it.contains(':') && !it.contains(['/', '@']));
            host.map(str::to_owned).with_context(|| {
                format!("`connections` needs addresses such as http://HOST:PORT, and not {url}")
            })
        };
        Ok(Arc::new(Self {
            hosts: urls.iter().map(host).collect::<Result<_, _>>()?,
            idle: Mutex::new(urls.iter().map(|_| VecDeque::new()).collect()),
            permits: Permits::new(urls.len(), most, each),
            seats: Permits::new(urls.len(), most - most / 8, each - each / 8),
        }))
    }

    /// Whether a request to `node` would have to wait for a connection.
    pub(super) fn is_full(&self, node: usize) -> bool {
        self.permits.are_out(node)
    }

    /// Waits until a member of `node` can begin, and says whether they had to wait. A member who waited
    /// for a connection later would take their node for silent, and send a copy to another.
    pub(super) async fn seat(&self, node: usize) -> ([OwnedSemaphorePermit; 2], bool) {
        let has_to_wait = self.seats.are_out(node);
        (self.seats.take(node).await, has_to_wait)
    }

    pub(super) async fn take(self: &Arc<Self>, node: usize) -> Connection {
        let _permits = self.permits.take(node).await;
        Connection { pool: self.clone(), node, open: None, _permits }
    }

    /// An idle connection to `node`. Otherwise it makes room for a new one.
    fn reuse(&self, node: usize) -> Option<Sender> {
        let mut idle = self.idle.lock();
        let found = std::iter::from_fn(|| idle[node].pop_front()).find(|it| !it.is_closed());
        let count = || idle.iter().map(VecDeque::len).sum::<usize>();
        if found.is_none() && count() > self.permits.all.available_permits() {
            idle.iter_mut().max_by_key(|it| it.len()).and_then(VecDeque::pop_front);
        }
        found
    }

    async fn connect(&self, node: usize) -> anyhow::Result<Sender> {
        let stream = timeout(CONNECT_TIMEOUT, TcpStream::connect(&self.hosts[node])).await??;
        stream.set_nodelay(true)?;
        let (sender, connection) = handshake(TokioIo::new(stream)).await?;
        tokio::spawn(connection);
        Ok(sender)
    }
}

/// One member's connection to a node. A request that is dropped closes it.
pub(super) struct Connection {
    pool: Arc<Connections>,
    node: usize,
    open: Option<Sender>,
    _permits: [OwnedSemaphorePermit; 2],
}

impl Connection {
    /// Asks for a JSON answer.
    pub(super) async fn get<T: DeserializeOwned>(&mut self, route: &str) -> Result<T, Error> {
        let reply = self.exchange(Request::get(route), Bytes::new()).await?;
        serde_json::from_slice(&reply).map_err(|error| self.bad_reply(error))
    }

    /// Posts a binary body, and gives the JSON of the reply.
    pub(super) async fn post(&mut self, route: &str, body: Bytes) -> Result<Bytes, Error> {
        self.exchange(Request::post(route).header(CONTENT_TYPE, BINARY), body).await
    }

    pub(super) fn bad_reply(&self, cause: impl ToString) -> Error {
        Error::BadReply { url: self.pool.hosts[self.node].clone(), cause: cause.to_string() }
    }

    async fn exchange(
        &mut self,
        request: hyper::http::request::Builder,
        body: Bytes,
    ) -> Result<Bytes, Error> {
        let (own, node) = (self.open.take().filter(|it| !it.is_closed()), self.node);
        let (pool, host) = (&self.pool, &self.pool.hosts[node]);
        let exchange = async {
            let mut sender = match own.or_else(|| pool.reuse(node)) {
                Some(sender) => sender,
                None => Box::pin(pool.connect(node)).await?,
            };
            sender.ready().await?;
            let request = request.header(HOST, host).header(ACCEPT, JSON).body(Full::new(body))?;
            let (head, body) = sender.send_request(request).await?.into_parts();
            anyhow::Ok((sender, head.status, body.collect().await?.to_bytes()))
        };
        let exchanged = timeout(REPLY_TIMEOUT, exchange).await.unwrap_or_else(|it| Err(it.into()));
        let (sender, status, reply) = exchanged
            .map_err(|error| Error::Unreachable { url: host.clone(), cause: error.to_string() })?;
        self.open = Some(sender);
        if status.is_success() {
            return Ok(reply);
        }
        Err(serde_json::from_slice::<Problem>(&reply).map_or_else(
            |_| Error::Gateway { url: host.clone(), status: status.as_u16(), retry_after: None },
            Error::Refused,
        ))
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        if let Some(sender) = self.open.take() {
            self.pool.idle.lock()[self.node].push_back(sender);
        }
    }
}
