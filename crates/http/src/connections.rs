//! Accepting clients, within a bound on their number and on how slow they may be.
//!
//! A *resident* keeps its connection. Past their bound a newcomer is a *visitor*, which is served one
//! request and then closed, unless a resident has left meanwhile. So a crowd takes no connection from
//! anyone who uses theirs, and a scrape of the metrics still gets through. Past the bound on visitors,
//! a newcomer is told to try again. All these bounds fit in the files that the process may open.
//!
//! A task waits its turn behind every other that is ready, which among thousands of busy connections
//! takes a good part of a second. A stream needs many turns for each block, so it leaves their threads.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use axum::http::header::CONNECTION;
use axum::http::{HeaderValue, Request};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use marrowgate_api::{ErrorCode, Problem};
use marrowgate_process::open_file_limit;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout};
use tokio_io_timeout::TimeoutWriter;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::bugs::contain_async;
use super::front::Front;
use super::intake::{Intake, Part, WIDE_CONNECTIONS};

/// A connection is closed when it is idle, sends no whole header or reads nothing for this long.
const SILENCE: Duration = Duration::from_secs(30);
/// While there are visitors, residents that have been idle for this long are closed, every so often.
const CROWDED_SILENCE: Duration = Duration::from_secs(5);
const SWEEP_GAP: Duration = Duration::from_secs(1);
const HEADER_BYTES: usize = 64 * 1024;
/// A visitor that has sent nothing for this long gives way to a newcomer.
const YOUTH: Duration = Duration::from_millis(200);
/// How long a newcomer waits to become a visitor, and then how long it may listen to its refusal.
const WAITING: Duration = Duration::from_millis(250);
const TURNING_AWAY: Duration = Duration::from_secs(1);
/// Accepting fails when the process is out of files, and trying again at once would spin.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// Half of the files, up to this many, are kept for the node's links and disk.
const NODE_FILES: usize = 2_048;

/// Marks the request of a visitor, which must not stay.
#[derive(Clone, Copy)]
pub(super) struct Visitor;

/// How many connections of each kind there may be.
#[derive(Debug, PartialEq, Eq)]
struct Bounds {
    residents: usize,
    visitors: usize,
    newcomers: usize,
}

impl Bounds {
    fn new(max_connections: usize, open_files: usize) -> Self {
        let files = open_files - NODE_FILES.min(open_files / 2);
        let newcomers = (files / 16).clamp(1, 256);
        let visitors = (max_connections.min(files) / 4).clamp(16, 1_024);
        let residents = max_connections.min(files.saturating_sub(newcomers + visitors));
        Self { residents, visitors, newcomers }
    }
}

/// How many of the files that the process may open no client can take.
pub fn files_left(max_connections: usize) -> usize {
    let open_files = open_file_limit();
    let Bounds { residents, visitors, newcomers } = Bounds::new(max_connections, open_files);
    open_files.saturating_sub(residents + visitors + newcomers)
}

/// What all connections share.
struct House {
    front: Front,
    limit: usize,
    residents: Arc<Semaphore>,
    visitors: Arc<Semaphore>,
    wide: Arc<Semaphore>,
    /// Tells all residents that there are visitors.
    crowded: Notify,
    /// Tells one visitor that has sent nothing to leave.
    jostled: Notify,
    stop: CancellationToken,
    /// The threads for streams.
    streams: Handle,
    tasks: TaskTracker,
}

/// One connection's standing in the house.
#[derive(Default)]
struct Seat {
    residence: OnceLock<OwnedSemaphorePermit>,
    visit: Mutex<Option<OwnedSemaphorePermit>>,
    last_request: Mutex<Option<Instant>>,
    is_stream: AtomicBool,
}

impl Seat {
    /// Becomes a resident if there is room. Returns whether it is one.
    fn settle(&self, house: &House) -> bool {
        if self.residence.get().is_none()
            && let Ok(place) = house.residents.clone().try_acquire_owned()
        {
            self.residence.get_or_init(|| place);
            self.visit.lock().take();
        }
        self.residence.get().is_some()
    }

    /// Returns when this connection is the one that should make room.
    async fn unwanted(&self, house: &House) {
        let opened = Instant::now();
        if self.residence.get().is_none() {
            sleep(YOUTH).await;
            while self.last_request.lock().is_none() {
                house.jostled.notified().await;
                if self.last_request.lock().is_none() {
                    return;
                }
                house.jostled.notify_one();
            }
        }
        loop {
            house.crowded.notified().await;
            if self.last_request.lock().unwrap_or(opened).elapsed() >= CROWDED_SILENCE {
                return;
            }
        }
    }
}

/// Serves `front` until `stop`, and then until the requests under way are answered. Those run on
/// `requests`, and streams on the caller's threads.
pub(super) async fn serve(
    (listener, requests): (TcpListener, Handle),
    front: Front,
    max_connections: usize,
    stop: CancellationToken,
) {
    let open_files = open_file_limit();
    let bounds = Bounds::new(max_connections, open_files);
    if bounds.residents < max_connections {
        let connections = bounds.residents;
        tracing::info!(open_files, connections, "the limit on open files bounds the clients");
    }
    let house = Arc::new(House {
        front,
        limit: bounds.residents,
        residents: Arc::new(Semaphore::new(bounds.residents)),
        visitors: Arc::new(Semaphore::new(bounds.visitors)),
        wide: Arc::new(Semaphore::new(WIDE_CONNECTIONS)),
        crowded: Notify::new(),
        jostled: Notify::new(),
        stop: stop.clone(),
        streams: Handle::current(),
        tasks: TaskTracker::new(),
    });
    let accepting =
        stop.run_until_cancelled_owned(accept(listener, house.clone(), bounds.newcomers));
    house.tasks.spawn_on(accepting, &requests);
    house.tasks.close();
    house.tasks.wait().await;
}

async fn accept(listener: TcpListener, house: Arc<House>, newcomers: usize) {
    let (newcomers, mut swept) = (Arc::new(Semaphore::new(newcomers)), Instant::now());
    // While the newcomers are too many, the rest wait in the system's queue.
    while let Ok(waiting) = newcomers.clone().acquire_owned().await {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(ACCEPT_PAUSE).await;
            continue;
        };
        let (house, seat) = (house.clone(), Seat::default());
        if !seat.settle(&house) && swept.elapsed() >= SWEEP_GAP {
            swept = Instant::now();
            house.crowded.notify_waiters();
        }
        house.tasks.clone().spawn(async move {
            if seat.residence.get().is_none() {
                if house.visitors.available_permits() == 0 {
                    house.jostled.notify_one();
                }
                let Ok(visit) = timeout(WAITING, house.visitors.clone().acquire_owned()).await
                else {
                    return timeout(TURNING_AWAY, turn_away(stream, house.limit)).await.ok()?.ok();
                };
                *seat.visit.lock() = visit.ok();
            }
            drop(waiting);
            attend(stream, house, Arc::new(seat)).await;
            Some(())
        });
    }
}

/// Serves a connection here until it ends, or until it has asked for a stream.
async fn attend(stream: TcpStream, house: Arc<House>, seat: Arc<Seat>) {
    let (its_house, its_seat) = (house.clone(), seat.clone());
    // A bug in a stream, whose reply has begun, closes the connection.
    let mut talk =
        Box::pin(contain_async(async move { converse(stream, &its_house, &its_seat).await }));
    let has_ended = poll_fn(|context| match talk.as_mut().poll(context) {
        Poll::Pending if seat.is_stream.load(Ordering::Relaxed) => Poll::Ready(false),
        polled => polled.map(|_| true),
    });
    if !has_ended.await {
        house.tasks.spawn_on(talk, &house.streams);
    }
}

async fn converse(mut stream: TcpStream, house: &House, seat: &Seat) -> Option<()> {
    stream.set_nodelay(true).ok()?;
    let ((reader, writer), part) = (stream.split(), &Mutex::new(Part::Head(0)));
    let mut writer = TimeoutWriter::new(writer);
    writer.set_timeout(Some(SILENCE));
    let stream = tokio::io::join(Intake::new(reader, part, house.wide.clone()), writer);
    let answer = |mut request: Request<Incoming>| {
        *part.lock() = Part::Body;
        *seat.last_request.lock() = Some(Instant::now());
        seat.is_stream.store(request.uri().path() == "/v1/events", Ordering::Relaxed);
        let stays = seat.settle(house);
        if !stays {
            request.extensions_mut().insert(Visitor);
        }
        async move {
            let mut response = house.front.answer(request).await;
            *part.lock() = Part::Head(0);
            if !stays {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            Ok::<_, Infallible>(response)
        }
    };
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(SILENCE)
        .max_buf_size(HEADER_BYTES)
        .half_close(true)
        // Otherwise a reply would be copied, and leave its budget before the client has read it.
        .writev(true)
        .serve_connection(TokioIo::new(Box::pin(stream)), service_fn(answer));
    let (mut connection, stop) = (pin!(connection), house.stop.child_token());
    tokio::select! {
        biased;
        ended = &mut connection => return ended.ok(),
        () = seat.unwanted(house) => {}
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
        for (open_files, residents) in [(1_024, 352), (20_000, 16_672), (1 << 20, 20_000)] {
            let bounds = Bounds::new(20_000, open_files);
            assert_eq!(bounds.residents, residents);
            let left = open_files - bounds.residents - bounds.visitors - bounds.newcomers;
            assert!(left >= NODE_FILES.min(open_files / 2));
        }
    }
}
