//! Resolving an endpoint's name and connecting to it, and telling the operator why that failed.
//!
//! A name may have several addresses, of which some never answer. So they are tried side by side,
//! each a moment after the last, and the whole link uses the first that answers.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::select_ok;
use tokio::net::{TcpStream, lookup_host};
use tokio::time::{Instant, sleep, timeout};

/// The system's resolver gives each dead name server 5 s, and knows at most three.
const LOOKUP_TIME: Duration = Duration::from_secs(20);
/// The head start that each address has over the next.
const HEAD_START: Duration = Duration::from_millis(250);
/// Nodes start at different times, so an endpoint may fail for this long before it is reported.
const GRACE: Duration = Duration::from_secs(10);
const REPORT_GAP: Duration = Duration::from_secs(300);
/// Other nodes name endpoints, so those that are remembered need a bound.
const MAX_FAILING: usize = 1024;

/// The addresses of `endpoint`, with the two families taking turns.
pub(super) async fn look_up(endpoint: &str) -> io::Result<Vec<SocketAddr>> {
    let found = timeout(LOOKUP_TIME, lookup_host(endpoint)).await;
    let found = found.map_err(|_| io::Error::other("no name server answered"))?;
    let (v6, v4): (Vec<_>, Vec<_>) = found?.partition(SocketAddr::is_ipv6);
    Ok(itertools::interleave(v6, v4).collect())
}

/// A connection to whichever of `addresses` answers first.
pub(super) async fn connect_any(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let (first, others) =
        addresses.split_first().ok_or_else(|| io::Error::other("its name has no address"))?;
    if others.is_empty() {
        return TcpStream::connect(first).await;
    }
    let attempts = addresses.iter().zip(0..).map(|(address, turn)| {
        Box::pin(async move {
            sleep(HEAD_START * turn).await;
            TcpStream::connect(address).await
        })
    });
    Ok(select_ok(attempts).await?.0)
}

/// The endpoints whose last dial failed, each with when it is next worth a line in the log.
#[derive(Default)]
pub(super) struct FailedEndpoints(HashMap<String, Instant>);

impl FailedEndpoints {
    /// Notes a dial that began at `began` and failed. Says whether to report it.
    pub(super) fn note(&mut self, endpoint: &str, began: Instant) -> bool {
        if self.0.len() >= MAX_FAILING {
            self.0.clear();
        }
        let (now, due) = (Instant::now(), self.0.entry(endpoint.into()).or_insert(began + GRACE));
        let report = now >= *due;
        if report {
            *due = now + REPORT_GAP;
        }
        report
    }

    pub(super) fn clear(&mut self, endpoint: &str) {
        self.0.remove(endpoint);
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    #[tokio::test]
    async fn an_address_that_swallows_packets_does_not_hide_one_that_works() {
        // Linux ignores new connections to a listener whose backlog is full.
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let silent = socket.listen(0).unwrap();
        let silent_address = silent.local_addr().unwrap();
        let _backlog = TcpStream::connect(silent_address).await.unwrap();
        let live = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addresses = [silent_address, live.local_addr().unwrap()];
        assert_eq!(connect_any(&addresses).await.unwrap().peer_addr().unwrap(), addresses[1]);
    }

    #[test]
    fn an_endpoint_is_reported_once_it_has_failed_for_a_while_and_then_seldom() {
        let (mut failing, now) = (FailedEndpoints::default(), Instant::now());
        assert!(!failing.note("new:1", now));
        assert!(failing.note("old:1", now - GRACE));
        assert!(!failing.note("old:1", now));
        failing.clear("old:1");
        assert!(failing.note("old:1", now - GRACE));
    }
}
