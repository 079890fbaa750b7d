//! Accepting members' connections, with bounds on their number and on how slow they may be.
//!
//! When few places are left, each reply ends its connection, so that clients take turns at them. With none
//! left, a newcomer's connection is closed at once.

use std::convert::Infallible;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::http::header::CONNECTION;
use axum::http::{HeaderMap, HeaderValue, Request};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use marrowgate_os::{open_file_limit, resend_sooner};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_io_timeout::TimeoutWriter;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::limits::{Network, Party, Seat};
use crate::{Gateway, nodes};

const MAX_CONNECTIONS: usize = 100_000;
/// A connection is closed when it is idle, sends no whole header or reads nothing for this long. Common
/// balancers keep one for 60 s, and must be the first to close it.
const IDLE_TIMEOUT: Duration = Duration::from_secs(65);
/// One place in this many is kept for clients that take turns.
const SPARE_SHARE: usize = 8;
const WARNING_GAP: Duration = Duration::from_secs(60);
/// What a connection gets, once the gateway stops, to end a request or to read its reply.
const PARTING_TIME: Duration = Duration::from_secs(1);
const HEADER_BYTES: usize = 16 << 10;
/// Accepting fails when the process is out of files, and trying again at once would spin.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

struct Room {
    free: Arc<Semaphore>,
    places: usize,
}

impl Room {
    fn is_short(&self) -> bool {
        self.free.available_permits() <= self.places / SPARE_SHARE
    }
}

pub(crate) async fn serve(
    gateway: Arc<Gateway>,
    listener: std::net::TcpListener,
    stop: CancellationToken,
) -> std::io::Result<()> {
    listener.set_nonblocking(true)?;
    let (listener, tasks, files) =
        (TcpListener::from_std(listener)?, TaskTracker::new(), open_file_limit());
    let places = MAX_CONNECTIONS.min(files - nodes::MAX_CONNECTIONS.min(files / 4));
    let room = Arc::new(Room { free: Arc::new(Semaphore::new(places)), places });
    let accept = async {
        let mut warned: Option<Instant> = None;
        loop {
            let Ok((stream, peer)) = listener.accept().await else {
                tokio::time::sleep(ACCEPT_PAUSE).await;
                continue;
            };
            if room.is_short() && warned.is_none_or(|it| it.elapsed() > WARNING_GAP) {
                warned = Some(Instant::now());
                tracing::warn!(
                    "nearly all {places} connections are taken, so members wait or are turned away: \
                     raise the limit on open files, or add a gateway"
                );
            }
            let Ok(place) = room.free.clone().try_acquire_owned() else { continue };
            let peer = peer.ip().to_canonical();
            let party = Party::Network(Network::of(peer));
            let party = Some(party).filter(|_| !gateway.proxies.contains(&peer));
            if let Some(seat) = gateway.limits.seat(party) {
                let (gateway, room, stop) = (gateway.clone(), room.clone(), stop.child_token());
                tasks.spawn(async move {
                    (talk(&gateway, stream, peer, (&seat, &room), stop).await, place).0
                });
            }
        }
    };
    stop.run_until_cancelled(accept).await;
    drop(listener);
    tasks.close();
    tasks.wait().await;
    Ok(())
}

/// The client's address. Each proxy appends the one that it saw, so the last that is no proxy's is it.
fn client_of(proxies: &[IpAddr], peer: IpAddr, headers: &HeaderMap) -> IpAddr {
    let lines = headers.get_all("x-forwarded-for").iter().rev();
    let mut named = lines.flat_map(|line| line.to_str().unwrap_or_default().rsplit(','));
    // Some balancers add the client's port.
    let parse = |it: &str| it.parse().or_else(|_| it.parse().map(|it: SocketAddr| it.ip()));
    let mut client = peer;
    while proxies.contains(&client)
        && let Some(Ok::<IpAddr, _>(earlier)) = named.next().map(|it| parse(it.trim()))
    {
        client = earlier.to_canonical();
    }
    client
}

async fn talk(
    gateway: &Arc<Gateway>,
    mut stream: TcpStream,
    peer: IpAddr,
    (seat, room): (&Seat, &Room),
    stop: CancellationToken,
) -> Option<()> {
    stream.set_nodelay(true).ok()?;
    resend_sooner(&stream);
    let (reader, writer) = stream.split();
    let mut writer = TimeoutWriter::new(writer);
    writer.set_timeout(Some(IDLE_TIMEOUT));
    let is_answering = &AtomicBool::new(false);
    let answer = |request: Request<Incoming>| async move {
        let from = Network::of(client_of(&gateway.proxies, peer, request.headers()));
        is_answering.store(true, Relaxed);
        let mut response = gateway.answer(request.map(Body::new), from, seat).await;
        is_answering.store(false, Relaxed);
        if room.is_short() {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        Ok::<_, Infallible>(response)
    };
    let stream = TokioIo::new(Box::pin(tokio::io::join(reader, writer)));
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(HEADER_BYTES)
        .serve_connection(stream, service_fn(answer));
    let mut connection = pin!(connection);
    if let Some(ended) = stop.run_until_cancelled(&mut connection).await {
        return ended.ok();
    }
    connection.as_mut().graceful_shutdown();
    loop {
        let was_answering = is_answering.load(Relaxed);
        match timeout(PARTING_TIME, &mut connection).await {
            Err(_) if was_answering || is_answering.load(Relaxed) => {}
            ended => return ended.ok()?.ok(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_named_proxy_is_believed_about_its_client() {
        let [proxy, member, stranger] =
            ["10.0.0.1", "192.0.2.1", "192.0.2.2"].map(|it| it.parse::<IpAddr>().unwrap());
        let mut headers = HeaderMap::new();
        assert_eq!(client_of(&[proxy], proxy, &headers), proxy);
        headers
            .insert("x-forwarded-for", "198.51.100.7, 192.0.2.1:51000,10.0.0.1".parse().unwrap());
        assert_eq!(client_of(&[proxy], proxy, &headers), member);
        assert_eq!(client_of(&[proxy], stranger, &headers), stranger);
    }
}
