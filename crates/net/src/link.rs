//! One link at work: a reader and a writer of frames for each lane.
//!
//! A frame is its length as four big-endian bytes, then that many bytes. The length's top bit
//! marks addresses, which the transport keeps to itself. A reader takes a frame off
//! the socket only when it has room for it and the peer's pace allows it, so a peer that sends too
//! fast is slowed by TCP. A writer's queue never makes the sender wait.
//!
//! A follower that reads too slowly loses its link, since the tree relies on getting everything. A
//! producer loses only the bulk frames that do not fit or have gone stale, and asks for what it lacks.
//! So its votes go on.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use marrowgate_os::send_evenly;
use marrowgate_types::{Address, Allowance};
use marrowgate_wire::Pace;
use prometheus_client::metrics::counter::Counter;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval_at, timeout, timeout_at};
use tokio_util::sync::CancellationToken;

use super::limits::GuestPermit;
use super::path::Path;
use super::striping::{
    HEARTBEAT, HEARTBEAT_INTERVAL, LaneReader, LaneWriter, WIDE_LANE, WIDENING_TIME, Widening,
    split_lane,
};
use super::tls::Connection;
use super::{LANES, MAX_FRAME_BYTES, Transport};

/// What may wait to be sent on each lane. The second holds a few full blocks' batches.
pub(super) const SEND_QUEUE_BYTES: [usize; LANES] = [8 << 20, 64 << 20, 32 << 20];
/// What a queued frame costs besides its bytes.
const FRAME_OVERHEAD_BYTES: usize = 128;
/// A lane may have this many frames with the handler, of [`MAX_FRAME_BYTES`] in all.
pub(super) const MAX_UNHANDLED_FRAMES: usize = 16;
/// A frame from a peer that is held to a pace must end, or anyone could hold its room for ever.
const FRAME_TIME: Duration = Duration::from_secs(20);
/// A batch that has waited this long for a producer's link is in a block, or its author has given it up.
pub(super) const STALE_TIME: Duration = Duration::from_secs(3);
/// The header after which a lane is read from all its stripes.
const WIDENED: u32 = 1 << 30;
/// How long a closing link goes on, so that last words, such as where else to turn, arrive.
const LINGER: Duration = Duration::from_millis(250);

/// Which dial made a link. Both ends know it, so both keep the same one of two links.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct LinkId {
    /// The peer's.
    pub(super) incarnation: u64,
    pub(super) dialler: Address,
    pub(super) dial: u64,
}

impl LinkId {
    pub(super) fn replaces(&self, old: &Self) -> bool {
        self.incarnation != old.incarnation || (self.dialler, self.dial) > (old.dialler, old.dial)
    }
}

/// A received frame's share of its lane's buffer. Dropping it lets the lane read more.
#[derive(Debug)]
pub struct FramePermit {
    _in_lane: OwnedSemaphorePermit,
    /// Whether the sender is rate-limited. No block ever waits for such a peer.
    pub paced: bool,
}

impl FramePermit {
    /// For a message that came by no link, as in a test.
    pub fn detached() -> Self {
        Self { _in_lane: Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap(), paced: false }
    }
}

/// What a frame holds. Its value is what it adds to the length.
#[derive(Debug, Clone, Copy)]
#[repr(u32)]
pub(super) enum Content {
    Message = 0,
    Addresses = 1 << 31,
}

struct Queued {
    content: Content,
    frame: Bytes,
    /// When it is no longer worth sending.
    stale: Option<Instant>,
    _room: OwnedSemaphorePermit,
}

struct SendQueue {
    frames: mpsc::UnboundedSender<Queued>,
    free_bytes: Arc<Semaphore>,
}

/// The sending end of a link. Dropping it closes the link.
pub(super) struct Link {
    pub(super) link_id: LinkId,
    /// Of a follower that dialled this node. Anyone can be one.
    pub(super) guest: Option<GuestPermit>,
    pub(super) pace: watch::Sender<Option<Pace>>,
    /// Whether both ends are producers.
    pub(super) in_mesh: bool,
    /// Until it has been widened.
    pub(super) widening: Option<Widening>,
    queues: Vec<SendQueue>,
    closed: CancellationToken,
}

impl Drop for Link {
    fn drop(&mut self) {
        self.closed.cancel();
        // Its readers linger, but its place has gone to another.
        self.pace.send_modify(|pace| *pace = pace.and(Some(Pace::STRANGER)));
    }
}

impl Link {
    pub(super) fn backlog_bytes(&self) -> usize {
        let lanes = SEND_QUEUE_BYTES.iter().zip(&self.queues);
        lanes.map(|(all, queue)| all - queue.free_bytes.available_permits()).sum()
    }

    pub(super) fn start(
        transport: &Arc<Transport>,
        peer: Address,
        link_id: LinkId,
        guest: Option<GuestPermit>,
        connections: Vec<Connection>,
    ) -> io::Result<Self> {
        let pace = watch::Sender::new((!transport.is_producer(peer)).then_some(Pace::STRANGER));
        let in_mesh = transport.is_producer(peer) && transport.is_producer(transport.greeting.key);
        let (widening, queues, closed) = Default::default();
        let mut link = Self { link_id, guest, pace, in_mesh, widening, queues, closed };
        let path = Path::of(connections[WIDE_LANE].get_ref().0)?;
        let mut tasks = JoinSet::new();
        for (lane, mut connection) in connections.into_iter().enumerate() {
            let pool = transport.pools.of(lane, link.guest.is_some());
            move_to(pool, &mut connection)?;
            // Batches and proposals go to all producers at once, and many may catch up together.
            if in_mesh {
                send_evenly(connection.get_ref().0);
            }
            let (reading, writing, widening) = split_lane(connection, in_mesh && lane <= WIDE_LANE);
            if lane == WIDE_LANE {
                link.widening = Some(widening);
            }
            let (frames, queued) = mpsc::unbounded_channel();
            let free_bytes = Arc::new(Semaphore::new(SEND_QUEUE_BYTES[lane]));
            link.queues.push(SendQueue { frames, free_bytes });
            let closed = link.closed.clone();
            let (pace, start, read) = (link.pace.subscribe(), Instant::now(), Allowance::default());
            let reader = Reader { transport: transport.clone(), peer, closed, pace, start, read };
            tasks.spawn_on(reader.run(reading), pool);
            tasks.spawn_on(write_frames(writing, queued, transport.shed.clone()), pool);
        }
        let (pool, transport) = (&transport.pools.dials, transport.clone());
        let (closed, pass) = (link.closed.clone(), link.guest.clone());
        if let Some(widening) = link.widening.as_ref().filter(|_| link_id.dialler != peer) {
            let (transport, loads) = (transport.clone(), widening.loads.clone());
            pool.spawn(closed.clone().run_until_cancelled_owned(async move {
                transport.widen_when_busy((peer, link_id, path), &loads).await;
            }));
        }
        pool.spawn(async move {
            if let Some(Some(Ok(Err(error)))) = closed.run_until_cancelled(tasks.join_next()).await
            {
                if in_mesh && error.kind() == io::ErrorKind::TimedOut && transport.may_warn() {
                    tracing::warn!(%peer, "a connection to a producer has gone silent: dialling again");
                } else {
                    tracing::debug!(%peer, "a link failed: {error}");
                }
            }
            transport.wind_down(peer, link_id, tasks, LINGER).await;
            drop(pass);
        });
        Ok(link)
    }

    /// Queues a frame, or returns false if the lane is full.
    pub(super) fn send(&self, lane: usize, content: Content, frame: Bytes) -> bool {
        assert!(frame.len() <= MAX_FRAME_BYTES, "a message must fit a frame");
        let queue = &self.queues[lane];
        let cost = (frame.len() + FRAME_OVERHEAD_BYTES) as u32;
        let Ok(room) = queue.free_bytes.clone().try_acquire_many_owned(cost) else { return false };
        // A writer that has gone is reported when the link has wound down.
        let stale = (self.in_mesh && lane == WIDE_LANE).then(|| Instant::now() + STALE_TIME);
        let _ = queue.frames.send(Queued { content, frame, stale, _room: room });
        true
    }

    /// Lets the writers finish what is queued, and takes no more.
    pub(super) fn stop_sending(&mut self) {
        for queue in &mut self.queues {
            queue.frames = mpsc::unbounded_channel().0;
        }
    }
}

/// Hands the socket's readiness events to `pool`. Otherwise each would pass through the thread that
/// made the connection, which strangers can keep busy.
pub(super) fn move_to(pool: &Handle, connection: &mut Connection) -> io::Result<()> {
    let socket = connection.get_mut().0;
    let _inside = pool.enter();
    *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    Ok(())
}

async fn write_frames(
    mut lane: LaneWriter,
    mut queued: mpsc::UnboundedReceiver<Queued>,
    shed: Counter,
) -> io::Result<()> {
    let mut heartbeats = interval_at(Instant::now() + HEARTBEAT_INTERVAL, HEARTBEAT_INTERVAL);
    heartbeats.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let next = tokio::select! {
            next = queued.recv() => match next {
                None => return lane.shutdown().await,
                next => next,
            },
            _ = heartbeats.tick() => None,
        };
        if let Some(more) = lane.more.as_mut().and_then(|more| more.try_recv().ok()) {
            lane.frame(WIDENED, &[]).await?;
            lane.widen(more);
        }
        let Some(next) = next else {
            lane.heartbeat().await?;
            continue;
        };
        let header = next.frame.len() as u32 | next.content as u32;
        // On a lane that sheds frames, the next one might never leave.
        let has_company = next.stale.is_none() && !queued.is_empty();
        if next.stale.is_some_and(|stale| stale <= Instant::now()) {
            shed.inc();
        } else if !(has_company && lane.hold(header, &next.frame)) {
            lane.frame(header, &next.frame).await?;
        }
        // A follower waits for every frame of its one feed. Producers have more packets than they can afford.
        if next.stale.is_none() && queued.is_empty() {
            lane.lead_early().await?;
        }
    }
}

struct Reader {
    transport: Arc<Transport>,
    peer: Address,
    closed: CancellationToken,
    pace: watch::Receiver<Option<Pace>>,
    /// What has been read at that pace, in time since `start`.
    read: Allowance,
    start: Instant,
}

impl Reader {
    async fn run(mut self, mut lane: LaneReader) -> io::Result<()> {
        let lane_room = Arc::new(Semaphore::new(MAX_FRAME_BYTES));
        loop {
            let header = lane.header().await?;
            if let Some(more) = lane.more.take_if(|_| header == WIDENED) {
                lane.widen(timeout(WIDENING_TIME, more).await?.map_err(io::Error::other)?);
                continue;
            }
            if header == HEARTBEAT {
                lane.pass_turn();
                self.await_turn(0).await?;
                continue;
            }
            let length = (header & !(Content::Addresses as u32)) as usize;
            let paced = self.await_turn(length).await?;
            let bytes = length.max(MAX_FRAME_BYTES / MAX_UNHANDLED_FRAMES) as u32;
            let in_lane = lane_room.clone().acquire_many_owned(bytes).await;
            let room = FramePermit { _in_lane: in_lane.expect("it is never closed"), paced };
            let mut frame = vec![0; length];
            let limit = if paced { FRAME_TIME } else { Duration::MAX };
            timeout(limit, lane.body(&mut frame)).await??;
            self.transport.received_bytes.inc_by(length as u64);
            // A closed link reads on, since closing a socket with unread bytes resets it.
            if !self.closed.is_cancelled() {
                let taken = match header & Content::Addresses as u32 {
                    0 => self.transport.handler.received(self.peer, &frame, room).await,
                    _ => self.transport.take_addresses(self.peer, &frame),
                };
                taken.inspect_err(|_| self.transport.close(self.peer, |_| true))?;
            }
            // Checking signatures takes long, so the links of a pool take turns frame by frame.
            tokio::task::yield_now().await;
        }
    }

    /// Waits until the peer may send a frame of `length`, and says whether it is held to a pace.
    async fn await_turn(&mut self, length: usize) -> io::Result<bool> {
        loop {
            let pace = *self.pace.borrow_and_update();
            if length > pace.map_or(MAX_FRAME_BYTES, |pace| pace.largest_bytes) {
                return Err(io::Error::other(format!("it sent a frame of {length} bytes")));
            }
            let Some(pace) = pace else { return Ok(false) };
            let (now_ms, before) = (self.start.elapsed().as_millis() as u64, self.read);
            self.read.spend(now_ms, pace.cost_bytes(length), pace.bytes_per_s);
            let due = self.start + Duration::from_millis(self.read.due_ms());
            // A link that has gone changes no pace, and its tasks are about to end.
            let changed = async {
                if self.pace.changed().await.is_err() {
                    std::future::pending().await
                }
            };
            if self.read.due_ms() <= now_ms || timeout_at(due, changed).await.is_err() {
                return Ok(true);
            }
            self.read = before;
        }
    }
}
