//! Accepting members' connections, with bounds on their number and on how slow they may be.

use std::convert::Infallible;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::{HeaderMap, Request};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use marrowgate_os::{open_file_limit, resend_sooner};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio_io_timeout::TimeoutWriter;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::limits::{Party, Seat};
use crate::{Gateway, nodes};

const MAX_CONNECTIONS: usize = 100_000;
/// A connection is closed when it is idle, sends no whole header or reads nothing for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const HEADER_BYTES: usize = 16 << 10;
/// Accepting fails when the process is out of files, and trying again at once would spin.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

pub(crate) async fn serve(
    gateway: Arc<Gateway>,
    listener: std::net::TcpListener,
    stop: CancellationToken,
) -> std::io::Result<()> {
    listener.set_nonblocking(true)?;
    let (listener, tasks, files) =
        (TcpListener::from_std(listener)?, TaskTracker::new(), open_file_limit());
    let room = MAX_CONNECTIONS.min(files - nodes::MAX_CONNECTIONS.min(files / 4));
    let room = Arc::new(Semaphore::new(room));
    let accept = async {
        // While there is no room, newcomers wait in the system's queue.
        while let Ok(place) = room.clone().acquire_owned().await {
            let Ok((stream, peer)) = listener.accept().await else {
                tokio::time::sleep(ACCEPT_PAUSE).await;
                continue;
            };
            let peer = peer.ip().to_canonical();
            let party = Some(Party::at(peer)).filter(|_| !gateway.proxies.contains(&peer));
            if let Some(seat) = gateway.limits.seat(party) {
                let (gateway, stop) = (gateway.clone(), stop.child_token());
                tasks.spawn(
                    async move { (talk(&gateway, stream, peer, &seat, stop).await, place).0 },
                );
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
    let mut client = peer;
    while proxies.contains(&client)
        && let Some(Ok(earlier)) = named.next().map(|it| it.trim().parse::<IpAddr>())
    {
        client = earlier.to_canonical();
    }
    client
}

async fn talk(
    gateway: &Arc<Gateway>,
    mut stream: TcpStream,
    peer: IpAddr,
    seat: &Seat,
    stop: CancellationToken,
) -> Option<()> {
    stream.set_nodelay(true).ok()?;
    resend_sooner(&stream);
    let (reader, writer) = stream.split();
    let mut writer = TimeoutWriter::new(writer);
    writer.set_timeout(Some(IDLE_TIMEOUT));
    let answer = |request: Request<Incoming>| async move {
        let from = Party::at(client_of(&gateway.proxies, peer, request.headers()));
        Ok::<_, Infallible>(gateway.answer(request.map(Body::new), from, seat).await)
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
    connection.await.ok()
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
        headers.insert("x-forwarded-for", "198.51.100.7, 192.0.2.1,10.0.0.1".parse().unwrap());
        assert_eq!(client_of(&[proxy], proxy, &headers), member);
        assert_eq!(client_of(&[proxy], stranger, &headers), stranger);
    }
}
