//! The client itself: its nodes, its options, and its patience.
//!
//! Every request of the API is harmless to repeat, so any of them is retried while the nodes are
//! down, not ready or full, until the client's patience runs out.

use std::sync::Arc;
use std::time::Duration;

use marrowgate_api::{ErrorCode, GenesisInfo, Level};
use marrowgate_types::Height;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep};

use crate::endpoint::Endpoint;
use crate::names::Names;
use crate::nodes::Nodes;
use crate::turns::random;
use crate::{Error, Result, tls};

const PATIENCE: Duration = Duration::from_secs(30);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Shorter than the time after which a node closes an idle connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);
const FIRST_PAUSE: Duration = Duration::from_millis(20);
/// Pauses double up to the first of these. Beyond it they are at most a quarter of the time that the
/// request has been failing, so a short fault costs little and a long one brings few tries.
const USUAL_PAUSE: Duration = Duration::from_millis(400);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// Each try costs a busy node time, so the load of those who wait for one must not add up.
const LONGEST_PAUSE_IF_BUSY: Duration = Duration::from_secs(20);

/// Connections to one or more nodes of a chain. Clones share them, and all that they have seen.
#[derive(Debug, Clone)]
pub struct Client {
    pub(crate) nodes: Arc<Nodes>,
    pub(crate) patience: Duration,
    /// The patience with a node that says that it is not ready.
    pub(crate) halt_patience: Duration,
    /// How long the caller waits for any one reply, if they have said.
    pub(crate) reply_limit: Option<Duration>,
    pub(crate) level: Level,
    pub(crate) allow_stale: bool,
    /// Whether it takes an answer from before it was made only if the node has marked that stale.
    pub(crate) requires_mark: bool,
    pub(crate) genesis: Arc<OnceCell<GenesisInfo>>,
}

/// The pauses between tries of one request.
#[derive(Debug)]
pub(crate) struct Backoff {
    patience: Duration,
    halt_patience: Duration,
    failing_since: Option<Instant>,
    /// When a node last said that the chain stands still.
    halted_at: Option<Instant>,
    pause: Duration,
}

impl Backoff {
    /// How long to pause after `error`, or the error itself if it is time to give up.
    pub(crate) fn after(&mut self, error: Error) -> Result<Duration> {
        let now = Instant::now();
        let since = *self.failing_since.get_or_insert(now);
        let (patience, since) = match error.code() {
            Some(ErrorCode::NotReady | ErrorCode::InDoubt) => {
                self.halted_at = Some(now).filter(|_| self.halt_patience > self.patience);
                (self.halt_patience, since)
            }
            // The halt that a wait has sat out does not count against a node that then restarts.
            _ => (self.patience, self.halted_at.unwrap_or(since)),
        };
        let failing_for = now - since;
        if !error.is_temporary() || failing_for >= patience {
            return Err(error);
        }
        let is_busy = error.code() == Some(ErrorCode::Busy);
        let longest = if is_busy { LONGEST_PAUSE_IF_BUSY } else { LONGEST_PAUSE };
        let pause = self.pause.min(longest).max(error.retry_after().unwrap_or_default());
        self.pause = (2 * self.pause).min((failing_for / 4).clamp(USUAL_PAUSE, longest));
        // Clients that were turned away together should not come back together.
        let pause = pause + pause / 1_024 * (random() % 256);
        Ok(pause.min(patience - failing_for))
    }
}

impl Client {
    /// A client of the nodes at `urls`, with commas between, such as `http://127.0.0.1:7400`. It uses
    /// the first until that fails. HTTPS trusts the system's roots. It does not connect yet.
    pub fn new(urls: &str) -> Result<Self> {
        Self::trusting(urls, None)
    }

    /// The same, but HTTPS trusts only the certificates in `roots_pem`, if that is given.
    pub fn trusting(urls: &str, roots_pem: Option<&[u8]>) -> Result<Self> {
        let endpoints = Endpoint::list(urls)?;
        let tls = tls::config(roots_pem, endpoints.iter().any(Endpoint::is_secure))?;
        let names = Arc::new(Names::of_the_system());
        let http = || {
            let proxies = endpoints.iter().filter_map(Endpoint::proxy);
            proxies
                .fold(reqwest::Client::builder().no_proxy(), reqwest::ClientBuilder::proxy)
                .tls_backend_preconfigured(tls.clone())
                .dns_resolver(names.clone())
                .redirect(reqwest::redirect::Policy::none())
                .connect_timeout(CONNECT_TIMEOUT)
                .pool_idle_timeout(IDLE_TIMEOUT)
                .build()
                .map_err(|error| Error::BadRoots(error.to_string()))
        };
        Ok(Self {
            nodes: Arc::new(Nodes::new([http()?, http()?], endpoints)),
            patience: PATIENCE,
            halt_patience: PATIENCE,
            reply_limit: None,
            level: Level::Final,
            allow_stale: false,
            requires_mark: false,
            genesis: Arc::default(),
        })
    }

    /// Sets how long a request is retried while the nodes are down, not ready or full. The default
    /// is 30 s, and zero means one try at each node that seems fit.
    #[must_use]
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, halt_patience: patience, ..self }
    }

    /// Gives up a try that has had no reply for `limit`. Later ones then get only a moment, until one is
    /// answered, so a series of requests does not multiply the limit. A view or a simulation has `limit`
    /// for all its tries together.
    #[must_use]
    pub fn with_reply_limit(self, limit: Duration) -> Self {
        Self { reply_limit: Some(limit), ..self }
    }

    /// How long a request is retried.
    pub fn patience(&self) -> Duration {
        self.patience
    }

    /// The highest confirmed block that any reply has named.
    pub fn height(&self) -> Height {
        self.nodes.seen.height()
    }

    /// A client whose reads describe the latest block at `level`. The default is final.
    #[must_use]
    pub fn at(&self, level: Level) -> Self {
        Self { level, ..self.clone() }
    }

    /// A client that also reads from a node that is cut off, or whose chain has stopped. It is for
    /// showing, with [`Self::stale_age`] beside what is shown, and never for deciding.
    #[must_use]
    pub fn allow_stale(&self) -> Self {
        Self { allow_stale: true, ..self.clone() }
    }

    /// The same, but no answer is old without [`Self::stale_age`] saying so. A node that is a little
    /// behind marks nothing, and is waited for.
    #[must_use]
    pub fn allow_marked_stale(&self) -> Self {
        Self { requires_mark: true, ..self.allow_stale() }
    }

    /// How old the last stale answer was, if any has been taken.
    pub fn stale_age(&self) -> Option<Duration> {
        *self.nodes.seen.stale_age.lock()
    }

    /// Why the last request failed, if it did.
    pub fn trouble(&self) -> Option<String> {
        self.nodes.seen.trouble.lock().clone()
    }

    /// The scheme, host and port of the node in use. The rest of its address may be secret.
    pub fn url(&self) -> &str {
        &self.nodes.endpoints[self.node()].shown
    }

    /// The position of the node in use among those given.
    pub fn node(&self) -> usize {
        self.nodes.chosen()
    }

    /// Watches the node at that position, and returns once the client has left it for another.
    /// What only that node had acknowledged should then be sent again.
    pub async fn until_moved_from(&self, node: usize) {
        let _vigil = self.nodes.vigil();
        self.nodes.left(node).await;
    }

    /// Goes back to the first node if that is healthy again. A client never does so by itself.
    pub async fn return_to_first(&self) {
        self.nodes.return_to_first().await;
    }

    pub(crate) fn backoff(&self) -> Backoff {
        let Self { patience, halt_patience, .. } = *self;
        Backoff {
            patience,
            halt_patience,
            failing_since: None,
            halted_at: None,
            pause: FIRST_PAUSE,
        }
    }

    /// The same for one request, whose first try counts too: a paused node fails it only slowly.
    pub(crate) fn backoff_from_now(&self) -> Backoff {
        self.backoff_from(Instant::now())
    }

    pub(crate) fn backoff_from(&self, start: Instant) -> Backoff {
        Backoff { failing_since: Some(start), ..self.backoff() }
    }

    /// Repeats `attempt` with growing pauses, while its error is temporary and patience lasts.
    pub async fn retry<T, F>(&self, attempt: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let mut backoff = self.backoff_from_now();
        loop {
            match attempt().await {
                Ok(answer) => return Ok(answer),
                Err(error) => sleep(backoff.after(error)?).await,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use marrowgate_api::Problem;

    use super::*;

    #[test]
    fn pauses_grow_and_differ_though_the_node_names_a_short_one() {
        let longest =
            [(ErrorCode::NotReady, LONGEST_PAUSE), (ErrorCode::Busy, LONGEST_PAUSE_IF_BUSY)];
        for (code, longest) in longest {
            let refusal = || Problem::new(code, "later").retry_after_ms(100).into();
            let mut backoff = Client::new("http://127.0.0.1:1").unwrap().backoff();
            let (mut failing_for, mut pauses) = (Duration::ZERO, Vec::new());
            while failing_for < PATIENCE * 2 / 3 {
                backoff.failing_since = Instant::now().checked_sub(failing_for);
                let pause = *pauses.push_mut(backoff.after(refusal()).unwrap());
                assert!(
                    pause <= (failing_for / 4).clamp(USUAL_PAUSE, longest) * 5 / 4,
                    "{pauses:?}"
                );
                failing_for += pause;
            }
            assert!(pauses.len() < 25 && pauses[0] >= Duration::from_millis(100), "{pauses:?}");
            assert_eq!(pauses.last() > Some(&(LONGEST_PAUSE * 5 / 4)), code == ErrorCode::Busy);
            assert!(pauses.windows(2).skip(16).any(|pair| pair[0] != pair[1]));
        }
    }

    #[test]
    fn a_wait_that_has_sat_out_a_halt_still_sits_out_a_restart() {
        let client = Client::new("http://127.0.0.1:1").unwrap();
        let mut backoff = Client { halt_patience: Duration::MAX, ..client.clone() }.backoff();
        backoff.failing_since = Instant::now().checked_sub(PATIENCE);
        assert!(backoff.after(Problem::new(ErrorCode::NotReady, "no majority").into()).is_ok());
        assert!(backoff.after(client.silent(0, "connection refused")).is_ok());
    }
}
