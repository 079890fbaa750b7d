//! Making links: dialling out, and gathering the connections that come in.
//!
//! A dial opens one connection per lane, all to one address. When every one has proven the same peer, the
//! dialler either sends one byte on each, which makes them a link, or hangs up because the two are
//! linked already.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::future::try_join_all;
use marrowgate_types::Address;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::connect::{connect_any, look_up};
use super::greeting::{Greeting, HandshakeError};
use super::link::LinkId;
use super::path::{PROBE_TIME, Path, await_adoption, probe};
use super::tls::Connection;
use super::{LANES, Transport};

/// Covers five round trips of 2 s, or quicker ones and lost packets.
const HANDSHAKE_TIME: Duration = Duration::from_secs(10);
/// The mesh dials again if nobody has taken its connection by then. That covers one such round trip,
/// and the head starts of a few addresses that are silent. The handler turns to another node by itself.
const MESH_CONNECT_TIME: Duration = Duration::from_secs(3);
/// Distance alone seldom makes a handshake take this long.
pub(super) const SLOW_HANDSHAKE: Duration = Duration::from_secs(3);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);
const NARROW_PATH: &str = "full-size packets got lost between this node and a peer, so their link now \
    uses small ones: check the MTU of any tunnel, and let ICMP through firewalls";

/// Who asked for a dial. The handler is told the endpoint only of its own.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Caller {
    Handler,
    Mesh,
}

/// One dial that is under way.
struct Dial<'a> {
    endpoint: &'a str,
    caller: Caller,
    /// When the handshake began. It is set only once the peer has greeted.
    answered: OnceLock<Instant>,
}

/// How a dial ended.
pub(super) struct DialOutcome {
    /// The key that listens at the endpoint, if the two are now linked.
    pub(super) found: Option<Address>,
    /// The peer greeted, so it is alive, but the handshake was slow to succeed or to fail.
    pub(super) was_slow: bool,
}

/// The connections that one dial of a peer, or the widening of its link, has made so far.
struct PartialLink {
    greeting: Greeting,
    lanes: Vec<Option<Connection>>,
    since: Instant,
}

impl Transport {
    /// Links to whoever listens at `endpoint`.
    pub(super) async fn make_link(self: &Arc<Self>, endpoint: &str, caller: Caller) -> DialOutcome {
        let (began, dial) = (Instant::now(), Dial { endpoint, caller, answered: OnceLock::new() });
        let attempt = async {
            let addresses = look_up(endpoint).await?;
            let limit = if caller == Caller::Mesh { MESH_CONNECT_TIME } else { HANDSHAKE_TIME };
            let first = async { timeout(limit, connect_any(&addresses)).await? };
            match self.dial_in_time(&dial, first).await {
                Err(HandshakeError::LosesLargePackets(address)) => {
                    let narrow = Path { address, is_narrow: true }.connect();
                    let key = self.dial_in_time(&dial, narrow).await?;
                    if self.may_warn() {
                        tracing::warn!(?endpoint, "{NARROW_PATH}");
                    }
                    Ok(key)
                }
                dialled => dialled,
            }
        };
        let note = |error: &HandshakeError| {
            self.note_timeline(error);
            let lasting = self.failing.lock().note(endpoint, began);
            if lasting || error.is_misconfiguration() && self.may_warn() {
                tracing::warn!(?endpoint, "cannot link to a peer: {error}");
            } else {
                tracing::debug!(?endpoint, "cannot link to a peer: {error}");
            }
        };
        let found =
            attempt.await.inspect_err(note).inspect(|_| self.failing.lock().clear(endpoint));
        let was_slow = dial.answered.get().is_some_and(|since| since.elapsed() >= SLOW_HANDSHAKE);
        DialOutcome { found: found.ok(), was_slow }
    }

    fn note_timeline(&self, error: &HandshakeError) {
        if let Some(timeline) = error.timeline(self.epochs.committees().chain()) {
            self.handler.other_timeline(timeline);
        }
    }

    async fn dial_in_time(
        self: &Arc<Self>,
        dial: &Dial<'_>,
        first: impl Future<Output = io::Result<TcpStream>>,
    ) -> Result<Address, HandshakeError> {
        let dial = async { self.try_dial(dial, first.await?).await };
        match timeout(HANDSHAKE_TIME + PROBE_TIME, dial).await {
            Ok(Err(HandshakeError::Io(error))) if error.kind() == io::ErrorKind::TimedOut => {
                Err(HandshakeError::Silent)
            }
            dialled => dialled.unwrap_or(Err(HandshakeError::Silent)),
        }
    }

    async fn try_dial(
        self: &Arc<Self>,
        &Dial { endpoint, caller, ref answered }: &Dial<'_>,
        first: TcpStream,
    ) -> Result<Address, HandshakeError> {
        let (dial, began) = (self.dials.fetch_add(1, Ordering::Relaxed), Instant::now());
        let (path, mut first) = (Path::of(&first)?, Some(first));
        let open = |lane| {
            let made = first.take();
            async move {
                let mut socket = match made {
                    Some(socket) => socket,
                    None => path.connect().await?,
                };
                let ours = self.greeting.opening(dial, lane);
                let theirs = ours.exchange(&mut socket).await?;
                answered.get_or_init(|| began);
                self.tls.connect_greeted(socket, ours, theirs).await
            }
        };
        let (mut lanes, greetings): (Vec<_>, Vec<_>) =
            try_join_all((0..LANES as u8).map(open)).await?.into_iter().unzip();
        let theirs = greetings[0];
        if greetings.iter().any(|greeting| *greeting != theirs) {
            return Err(HandshakeError::Scattered);
        }
        let dialled = (caller == Caller::Handler).then(|| endpoint.to_owned());
        if self.report_if_linked(&theirs, &dialled) {
            return Ok(theirs.key);
        }
        let is_doubted = !path.is_narrow && self.once_linked.lock().contains(&theirs.key);
        if is_doubted && !probe(&mut lanes[0], PROBE_TIME + began.elapsed()).await? {
            return Err(HandshakeError::LosesLargePackets(path.address));
        }
        for connection in &mut lanes {
            connection.write_u8(1).await?;
            connection.flush().await?;
        }
        let link_id = LinkId { incarnation: theirs.incarnation, dialler: self.greeting.key, dial };
        self.adopt(&theirs, link_id, lanes, dialled)?;
        Ok(theirs.key)
    }

    /// Accepts connections for as long as the node runs.
    pub async fn listen(self: Arc<Self>, listener: TcpListener) {
        let mut handshakes = JoinSet::new();
        let mut by_age = VecDeque::new();
        let mut partial = VecDeque::new();
        loop {
            partial.retain(|link: &PartialLink| link.since.elapsed() < HANDSHAKE_TIME);
            tokio::select! {
                // A handshake that was given up holds its socket until it has ended.
                accepted = listener.accept(), if handshakes.len() <= self.limits.handshakes => match accepted {
                    Ok((socket, _)) => {
                        self.accepted.inc();
                        by_age.push_back(handshakes.spawn(self.clone().answer(socket)));
                        if by_age.len() > self.limits.handshakes {
                            by_age.pop_front().inspect(|oldest| oldest.abort());
                        }
                    }
                    Err(error) => {
                        if self.may_warn() {
                            tracing::warn!("cannot accept a peer's connection: {error}");
                        }
                        sleep(ACCEPT_RETRY).await;
                    }
                },
                Some(ended) = handshakes.join_next() => {
                    by_age.retain(|handshake| !handshake.is_finished());
                    if let Ok(Some((connection, greeting))) = ended {
                        self.gather(&mut partial, connection, greeting);
                    }
                }
                () = sleep(HANDSHAKE_TIME), if !partial.is_empty() => {}
            }
        }
    }

    async fn answer(self: Arc<Self>, socket: TcpStream) -> Option<(Connection, Greeting)> {
        let handshake = async {
            let (mut connection, theirs) = self.tls.accept(socket, self.greeting).await?;
            await_adoption(&mut connection).await?;
            Ok((connection, theirs))
        };
        let result = timeout(HANDSHAKE_TIME, handshake).await;
        // Anyone can connect, so a failure here is no reason to alarm the operator.
        let note = |error: &HandshakeError| {
            self.note_timeline(error);
            tracing::debug!("dropped a connection: {error}");
        };
        result.unwrap_or(Err(HandshakeError::Silent)).inspect_err(note).ok()
    }

    fn gather(
        self: &Arc<Self>,
        partial: &mut VecDeque<PartialLink>,
        connection: Connection,
        theirs: Greeting,
    ) {
        let widens = usize::from(theirs.lane) >= LANES;
        let (first, count) =
            if widens { (LANES as u8, self.more_stripes(theirs.key)) } else { (0, LANES) };
        let greeting = theirs.opening(theirs.dial, first);
        let known = partial.iter().position(|link| link.greeting == greeting);
        let mut link = known.and_then(|index| partial.remove(index)).unwrap_or_else(|| {
            let lanes = (0..count).map(|_| None).collect();
            PartialLink { greeting, lanes, since: Instant::now() }
        });
        let Some(lane) = link.lanes.get_mut(usize::from(theirs.lane - first)) else { return };
        *lane = Some(connection);
        if link.lanes.iter().all(Option::is_some) {
            let Greeting { key, incarnation, dial, .. } = theirs;
            let lanes = link.lanes.into_iter().flatten().collect();
            let link_id = LinkId { incarnation, dialler: key, dial };
            if widens {
                return self.accept_stripes(key, link_id, lanes);
            }
            let adopted = self.adopt(&theirs, link_id, lanes, None);
            adopted.unwrap_or_else(|error| tracing::debug!("dropped a link: {error}"));
        } else {
            partial.push_back(link);
            while partial.iter().map(|link| link.lanes.len()).sum::<usize>() > self.limits.partial {
                partial.pop_front();
            }
        }
    }
}
