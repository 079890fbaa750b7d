//! Accepting clients, with limits on their number and on how slow they may be.
//!
//! Up to a limit, connections are *kept alive*. Past it, a new connection is *one-shot*: it is served
//! one request and then closed, unless a kept-alive one has closed meanwhile. So a crowd takes no
//! connection from anyone who uses theirs, and a scrape of the metrics still gets through. Past the
//! limit on one-shot connections, a client is told to try again. Together these limits fit in the
//! files that the process may open.
//!
//! A task runs after every other that is ready, which among thousands of busy connections takes a good
//! part of a second. So a connection moves to the threads that suit its latest request. An event stream
//! must run many times for each block, and status, health and metrics must answer however busy the
//! node is. Those three have a thread of their own, which also accepts connections.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use axum::http::header::CONNECTION;
use axum::http::{HeaderValue, Request};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use marrowgate_api::{ErrorCode, Problem};
use marrowgate_os::{Naps, Strain, open_file_limit, resend_sooner};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, timeout};
use tokio_io_timeout::TimeoutWriter;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::fast_path::{FastPath, class, is_submission};
use super::panics::contain_async;
use super::queues::RequestQueues;
use super::read_limit::{LimitedReader, Part, WIDE_CONNECTIONS};

/// A connection is closed when it is idle, sends no whole header or reads nothing for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// While the server is crowded, kept-alive connections that are idle for this long are closed.
const CROWDED_IDLE_TIMEOUT: Duration = Duration::from_secs(5);
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// A client that has its request ready sends it within this time.
const FIRST_LOOK: Duration = Duration::from_millis(50);
const HEADER_BYTES: usize = 64 * 1024;
/// A one-shot connection that has sent nothing for this long gives way to a new one.
const FIRST_BYTE_GRACE: Duration = Duration::from_millis(200);
/// How long a new connection waits to be admitted, and then how long it has to read its refusal.
const WAITING: Duration = Duration::from_millis(250);
const TURNING_AWAY: Duration = Duration::from_secs(1);
/// Accepting fails when the process is out of files, and trying again at once would spin.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// Half of the files, up to this many, are kept for the node's links and disk.
const NODE_FILES: usize = 2_048;

/// Marks a request on a one-shot connection, which must not stay open.
#[derive(Clone, Copy)]
pub(super) struct OneShot;

/// The kinds of request that have threads of their own.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum Traffic {
    #[default]
    Monitoring,
    Streams,
    Requests,
}

impl Traffic {
    fn of(path: &str) -> Self {
        match path {
            "/v1/status" | "/v1/health" | "/metrics" => Self::Monitoring,
            "/v1/events" => Self::Streams,
            _ => Self::Requests,
        }
    }
}

/// Where the API listens, and the threads that serve its clients.
pub struct Listener {
    /// It must belong to `monitoring`.
    pub socket: TcpListener,
    /// For accepting, and for status, health and metrics.
    pub monitoring: Handle,
    /// For all other requests but streams.
    pub requests: Handle,
    /// Where those requests wait. Its threads begin the rounds.
    pub queues: RequestQueues,
    /// The naps that the threads for `requests` take.
    pub naps: Naps,
    /// Where to note that a crowd is answered slowly.
    pub strain: Strain,
    /// How many threads each kind of blocking work may keep busy.
    pub threads: usize,
}

/// How many connections of each kind there may be.
#[derive(Debug, PartialEq, Eq)]
struct Bounds {
    keep_alive: usize,
    one_shot: usize,
    pending: usize,
}

impl Bounds {
    fn new(max_connections: usize, open_files: usize) -> Self {
        let files = open_files - NODE_FILES.min(open_files / 2);
        let pending = (files / 16).clamp(1, 256);
        let one_shot = (max_connections.min(files) / 4).clamp(16, 1_024);
        let keep_alive = max_connections.min(files.saturating_sub(pending + one_shot));
        Self { keep_alive, one_shot, pending }
    }
}

/// How many of the files that the process may open no client can take.
pub fn files_left(max_connections: usize) -> usize {
    let open_files = open_file_limit();
    let Bounds { keep_alive, one_shot, pending } = Bounds::new(max_connections, open_files);
    open_files.saturating_sub(keep_alive + one_shot + pending)
}

/// What all connections share.
struct Server {
    fast_path: FastPath,
    queues: RequestQueues,
    limit: usize,
    keep_alive: Arc<Semaphore>,
    one_shot: Arc<Semaphore>,
    wide: Arc<Semaphore>,
    /// Tells all kept-alive connections that their limit has been reached.
    crowded: Notify,
    /// Tells one of the one-shot connections that has sent nothing to leave.
    evict: Notify,
    stop: CancellationToken,
    /// By kind of traffic.
    threads: [Handle; 3],
    tasks: TaskTracker,
}

/// One connection's permits and activity.
#[derive(Default)]
struct Client {
    keep_alive: OnceLock<OwnedSemaphorePermit>,
    one_shot: Mutex<Option<OwnedSemaphorePermit>>,
    last_request: Mutex<Option<Instant>>,
    traffic: Mutex<Traffic>,
}

impl Client {
    /// Keeps the connection alive if the limit allows. Returns whether it is kept alive.
    fn try_keep_alive(&self, server: &Server) -> bool {
        if self.keep_alive.get().is_none()
            && let Ok(place) = server.keep_alive.clone().try_acquire_owned()
        {
            self.keep_alive.get_or_init(|| place);
            self.one_shot.lock().take();
        }
        self.keep_alive.get().is_some()
    }

    /// Returns when this connection is the one that should make room.
    async fn evicted(&self, server: &Server) {
        let opened = Instant::now();
        if self.keep_alive.get().is_none() {
            sleep(FIRST_BYTE_GRACE).await;
            while self.last_request.lock().is_none() {
                server.evict.notified().await;
                if self.last_request.lock().is_none() {
                    return;
                }
                server.evict.notify_one();
            }
        }
        loop {
            server.crowded.notified().await;
            if self.last_request.lock().unwrap_or(opened).elapsed() >= CROWDED_IDLE_TIMEOUT {
                return;
            }
        }
    }
}

/// Serves `fast_path` until `stop`, and then until the requests under way are answered. Streams run on
/// the caller's threads.
pub(super) async fn serve(
    Listener { socket, monitoring, requests, queues, .. }: Listener,
    fast_path: FastPath,
    max_connections: usize,
    stop: CancellationToken,
) {
    let open_files = open_file_limit();
    let bounds = Bounds::new(max_connections, open_files);
    if bounds.keep_alive < max_connections {
        let connections = bounds.keep_alive;
        tracing::info!(open_files, connections, "the limit on open files bounds the clients");
    }
    let server = Arc::new(Server {
        fast_path,
        queues,
        limit: bounds.keep_alive,
        keep_alive: Arc::new(Semaphore::new(bounds.keep_alive)),
        one_shot: Arc::new(Semaphore::new(bounds.one_shot)),
        wide: Arc::new(Semaphore::new(WIDE_CONNECTIONS)),
        crowded: Notify::new(),
        evict: Notify::new(),
        stop: stop.clone(),
        threads: [monitoring.clone(), Handle::current(), requests],
        tasks: TaskTracker::new(),
    });
    let accepting = stop.run_until_cancelled_owned(accept(socket, server.clone(), bounds.pending));
    server.tasks.spawn_on(accepting, &monitoring);
    server.tasks.close();
    server.tasks.wait().await;
}

async fn accept(listener: TcpListener, server: Arc<Server>, pending: usize) {
    let (pending, mut swept) = (Arc::new(Semaphore::new(pending)), Instant::now());
    // While too many connections await admission, the rest wait in the system's queue.
    while let Ok(waiting) = pending.clone().acquire_owned().await {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(ACCEPT_PAUSE).await;
            continue;
        };
        let (server, client) = (server.clone(), Client::default());
        if !client.try_keep_alive(&server) && swept.elapsed() >= SWEEP_INTERVAL {
            swept = Instant::now();
            server.crowded.notify_waiters();
        }
        server.tasks.clone().spawn(async move {
            if client.keep_alive.get().is_none() {
                if server.one_shot.available_permits() == 0 {
                    server.evict.notify_one();
                }
                let Ok(one_shot) = timeout(WAITING, server.one_shot.clone().acquire_owned()).await
                else {
                    return timeout(TURNING_AWAY, turn_away(stream, server.limit)).await.ok()?.ok();
                };
                *client.one_shot.lock() = one_shot.ok();
            }
            drop(waiting);
            route(stream, server, Arc::new(client)).await.ok()
        });
    }
}

/// Leaves a connection to the threads for requests, unless it begins with monitoring. Otherwise every
/// request would wait for this one thread, or a monitor's for those busy ones. A monitor also waits for
/// whatever is done here for a crowd, so nothing is parsed or set up before that choice.
async fn route(stream: TcpStream, server: Arc<Server>, client: Arc<Client>) -> std::io::Result<()> {
    let mut start = [0; 32];
    let length = timeout(FIRST_LOOK, stream.peek(&mut start)).await.unwrap_or(Ok(0))?;
    let path = str::from_utf8(&start[..length]).unwrap_or_default().split([' ', '?']).nth(1);
    if path.is_some_and(|path| Traffic::of(path) == Traffic::Monitoring) {
        serve_connection(stream, server, client).await;
        return Ok(());
    }
    *client.traffic.lock() = Traffic::Requests;
    let (stream, its_server) = (stream.into_std()?, server.clone());
    let serve = async move {
        if let Ok(stream) = TcpStream::from_std(stream) {
            serve_connection(stream, its_server, client).await;
        }
    };
    server.tasks.spawn_on(serve, &server.threads[Traffic::Requests as usize]);
    Ok(())
}

async fn serve_connection(stream: TcpStream, server: Arc<Server>, client: Arc<Client>) {
    let (its_server, its_client) = (server.clone(), client.clone());
    // A bug in a stream, whose reply has begun, closes the connection.
    let talk =
        contain_async(async move { answer_requests(stream, &its_server, &its_client).await });
    stay(Box::pin(talk.map(drop)), server, client).await;
}

/// Drives a connection on these threads until it ends, or has asked for something that others serve.
fn stay(
    mut talk: BoxFuture<'static, ()>,
    server: Arc<Server>,
    client: Arc<Client>,
) -> impl Future<Output = ()> + Send {
    let here = *client.traffic.lock();
    poll_fn(move |context| {
        let polled = talk.as_mut().poll(context);
        let wanted = *client.traffic.lock();
        if polled.is_ready() || wanted == here {
            return polled;
        }
        let talk = std::mem::replace(&mut talk, Box::pin(async {}));
        let rest: BoxFuture<'static, ()> = Box::pin(stay(talk, server.clone(), client.clone()));
        server.tasks.spawn_on(rest, &server.threads[wanted as usize]);
        Poll::Ready(())
    })
}

async fn answer_requests(mut stream: TcpStream, server: &Server, client: &Client) -> Option<()> {
    stream.set_nodelay(true).ok()?;
    resend_sooner(&stream);
    let ((reader, writer), part) = (stream.split(), &Mutex::new(Part::Head(0)));
    let mut writer = TimeoutWriter::new(writer);
    writer.set_timeout(Some(IDLE_TIMEOUT));
    let stream = tokio::io::join(LimitedReader::new(reader, part, server.wide.clone()), writer);
    let answer = |mut request: Request<Incoming>| {
        *part.lock() = Part::Body;
        *client.last_request.lock() = Some(Instant::now());
        let traffic = Traffic::of(request.uri().path());
        let moves = std::mem::replace(&mut *client.traffic.lock(), traffic) != traffic;
        let stays = client.try_keep_alive(server);
        if !stays {
            request.extensions_mut().insert(OneShot);
        }
        async move {
            if moves {
                yield_now().await;
            }
            if traffic == Traffic::Requests
                && let Err(late) =
                    server.queues.wait(class(&request), is_submission(&request)).await
            {
                request.extensions_mut().insert(late);
            }
            let mut response = server.fast_path.answer(request).await;
            *part.lock() = Part::Head(0);
            if !stays {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            Ok::<_, Infallible>(response)
        }
    };
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(HEADER_BYTES)
        // Otherwise a reply would be copied, and leave its budget before the client has read it.
        .writev(true)
        .serve_connection(TokioIo::new(Box::pin(stream)), service_fn(answer));
    let (mut connection, stop) = (pin!(connection), server.stop.child_token());
    tokio::select! {
        biased;
        ended = &mut connection => return ended.ok(),
        () = client.evicted(server) => {}
        () = stop.cancelled() => {}
    }
    connection.as_mut().graceful_shutdown();
    connection.await.ok()
}

/// The refusal of a client for whom there is no connection to spare.
pub(super) fn crowded(connections: impl std::fmt::Display) -> Problem {
    let message = format!("the node has its {connections}: try again, or use another node");
    Problem::new(ErrorCode::Busy, message).retry_after_ms(1_000)
}

async fn turn_away(mut stream: TcpStream, limit: usize) -> std::io::Result<()> {
    let body = serde_json::to_string(&crowded(format_args!("{limit} connections")))?;
    let head = "HTTP/1.1 429 Too Many Requests\r\nconnection: close\r\nretry-after: 1\r\n\
                content-type: application/json";
    // A client may take a reply that precedes its request for a broken connection.
    stream.read_u8().await?;
    let reply = format!("{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    stream.write_all(reply.as_bytes()).await?;
    // Closing with the request unread would reset the connection, and the reply with it.
    tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_leave_the_node_its_files() {
        for (open_files, keep_alive) in [(1_024, 352), (20_000, 16_672), (1 << 20, 20_000)] {
            let bounds = Bounds::new(20_000, open_files);
            assert_eq!(bounds.keep_alive, keep_alive);
            let left = open_files - bounds.keep_alive - bounds.one_shot - bounds.pending;
            assert!(left >= NODE_FILES.min(open_files / 2));
        }
    }
}
