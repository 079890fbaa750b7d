//! Striping a busy lane over several TCP connections, which are called its *stripes*.
//!
//! With 0.5% packet loss, one connection carries 1 to 2 Mbit/s between distant sites, however fast
//! the line is. So once a link's batch lane is busy, the end that dialled *widens* it: it opens more
//! connections, and each frame is cut into segments that go over them in turn. The fewer links carry a
//! node's traffic, the more stripes each link gets.
//!
//! Both ends take the stripes in the same order, so segments need no numbers and are never reordered.
//! Each direction starts to use the new stripes at a marker in its stream.
//!
//! From then on each segment is preceded by one byte, its *lead*. The sender may send the next lead
//! early, as a packet of its own. TCP notices a lost packet when a later one arrives, and otherwise
//! only after 200 ms or more. So an early lead gets a lost last segment repaired in one round trip.
//!
//! An idle stripe carries heartbeats, and a reader gives up on a stripe that stays silent.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Buf;
use futures_util::future::try_join_all;
use marrowgate_os::send_evenly;
use marrowgate_types::Address;
use marrowgate_wire::{Lane, Pace, wide_connections};
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::greeting::HandshakeError;
use super::link::{LinkId, move_to};
use super::path::Path;
use super::stripe::Stripe;
use super::tls::Connection;
use super::{LANES, Transport};

/// The lane that widens.
pub(super) const WIDE_LANE: usize = Lane::Batches as usize;
/// A frame is dealt evenly over the stripes, in segments of at least this, which with its header fills
/// four packets. Each segment is a call of the system at both ends.
const SEGMENT_BYTES: usize = 5_600;
/// The most that waits to share a packet.
const HELD_BYTES: usize = 1_200;
/// A lane that carries this much in one direction is widened. One connection between distant sites may carry little more.
const BUSY_BYTES_PER_MS: usize = 80;
/// The time over which that is judged. A follower that has just moved needs its feed at once. Between
/// producers a burst is no reason. One connection takes a quarter fewer packets, and lone messages get
/// over a lost one sooner.
const SAMPLE_MS: usize = 200;
const MESH_SAMPLE_MS: usize = 2_000;
/// Between producers, frames must also have been under way for this share of that time. On a line that
/// loses nothing, more connections would only be more packets.
const MESH_BUSY_PERCENT: usize = 30;
pub(super) const WIDENING_TIME: Duration = Duration::from_secs(10);
/// The header of a heartbeat.
pub(super) const HEARTBEAT: u32 = 1 << 29;
/// Every stripe carries something within twice this, so no firewall takes it for idle.
pub(super) const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
/// A stripe that is waited for this long without a byte is dead.
pub(super) const SILENCE: Duration = Duration::from_secs(8);

/// What one direction of a lane has done since it was last sampled.
#[derive(Default)]
pub(super) struct LaneLoad {
    bytes: AtomicUsize,
    /// The time from the start of each frame to its end.
    under_way_us: AtomicUsize,
}

impl LaneLoad {
    fn count_since(&self, began: Instant) {
        self.under_way_us.fetch_add(began.elapsed().as_micros() as usize, Ordering::Relaxed);
    }
}

/// One direction of a lane.
pub(super) struct Striped<T> {
    stripes: Vec<T>,
    turn: usize,
    /// How often the turn has passed since the last heartbeats.
    turns: usize,
    /// Where the further stripes will come from.
    pub(super) more: Option<oneshot::Receiver<Vec<T>>>,
    load: Arc<LaneLoad>,
    /// By bit: the stripes whose last segment nothing has followed, and those whose next lead has left.
    trailing: u32,
    led: u32,
    /// Small frames that will leave with the next.
    held: Vec<u8>,
}

/// The way to give a lane its further stripes.
pub(super) struct Widening {
    reader: oneshot::Sender<Vec<ReadHalf<Stripe>>>,
    writer: oneshot::Sender<Vec<WriteHalf<Stripe>>>,
    pub(super) loads: [Arc<LaneLoad>; 2],
}

pub(super) type LaneReader = Striped<ReadHalf<Stripe>>;
pub(super) type LaneWriter = Striped<WriteHalf<Stripe>>;

/// A lane of one stripe.
pub(super) fn split_lane(
    connection: Connection,
    delays_acks: bool,
) -> (LaneReader, LaneWriter, Widening) {
    let (reading, writing) = Stripe::split(connection, delays_acks);
    let ((reader, to_read), (writer, to_write)) = (oneshot::channel(), oneshot::channel());
    let loads = <[Arc<LaneLoad>; 2]>::default();
    (
        Striped::new(reading, to_read, &loads[0]),
        Striped::new(writing, to_write, &loads[1]),
        Widening { reader, writer, loads },
    )
}

impl<T> Striped<T> {
    fn new(first: T, more: oneshot::Receiver<Vec<T>>, load: &Arc<LaneLoad>) -> Self {
        let (load, (turn, turns, trailing, led, held)) = (load.clone(), Default::default());
        Self { stripes: vec![first], turn, turns, more: Some(more), load, trailing, led, held }
    }

    pub(super) fn widen(&mut self, more: Vec<T>) {
        self.stripes.extend(more);
        self.turns = 0;
    }

    /// Ends the present stripe's turn, and returns that stripe.
    pub(super) fn pass_turn(&mut self) -> &mut T {
        let turn = self.turn;
        (self.turn, self.turns) = ((turn + 1) % self.stripes.len(), self.turns + 1);
        &mut self.stripes[turn]
    }

    /// The stripe and the length of the next segment, with so many bytes `left` of a frame of `whole`.
    fn next_segment(&mut self, left: usize, whole: usize) -> (&mut T, usize) {
        let length = left.min(whole.div_ceil(self.stripes.len()).max(SEGMENT_BYTES));
        self.load.bytes.fetch_add(length, Ordering::Relaxed);
        (self.pass_turn(), length)
    }
}

/// Fills `bytes` from a stripe, however slowly they come, unless it goes silent.
async fn fill(stripe: &mut ReadHalf<Stripe>, mut bytes: &mut [u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        if timeout(SILENCE, stripe.read_buf(&mut bytes)).await?? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(())
}

impl LaneReader {
    async fn skip_lead(&mut self) -> io::Result<()> {
        if self.stripes.len() > 1 {
            fill(&mut self.stripes[self.turn], &mut [0]).await?;
        }
        Ok(())
    }

    /// Reads a frame's header, which goes with its first segment.
    pub(super) async fn header(&mut self) -> io::Result<u32> {
        self.skip_lead().await?;
        let mut header = [0; 4];
        fill(&mut self.stripes[self.turn], &mut header).await?;
        Ok(u32::from_be_bytes(header))
    }

    pub(super) async fn body(&mut self, mut body: &mut [u8]) -> io::Result<()> {
        let began = Instant::now();
        let whole = body.len();
        while !body.is_empty() {
            let (stripe, length) = self.next_segment(body.len(), whole);
            fill(stripe, &mut body[..length]).await?;
            body = &mut body[length..];
            if !body.is_empty() {
                self.skip_lead().await?;
            }
        }
        self.load.count_since(began);
        Ok(())
    }
}

impl LaneWriter {
    /// Keeps a frame to share a packet with the next, if there is room. A packet costs both ends far
    /// more than its bytes do.
    pub(super) fn hold(&mut self, header: u32, body: &[u8]) -> bool {
        let fits = self.stripes.len() == 1 && self.held.len() + body.len() <= HELD_BYTES;
        if fits {
            self.next_segment(body.len(), body.len());
            self.held.extend(header.to_be_bytes().iter().chain(body));
        }
        fits
    }

    pub(super) async fn frame(&mut self, header: u32, mut body: &[u8]) -> io::Result<()> {
        self.held.extend(header.to_be_bytes());
        let (header, whole) = (std::mem::take(&mut self.held), body.len());
        let (mut header, began) = (&header[..], Instant::now());
        while !header.is_empty() || !body.is_empty() {
            let bit = u32::from(self.stripes.len() > 1) << self.turn;
            let lead = &[0][..usize::from(bit & !self.led != 0)];
            (self.trailing, self.led) = (self.trailing | bit, self.led & !bit);
            let (stripe, length) = match body.len() {
                0 => (&mut self.stripes[self.turn], 0),
                left => self.next_segment(left, whole),
            };
            stripe
                .write_all_buf(&mut Buf::chain(Buf::chain(lead, header), &body[..length]))
                .await?;
            stripe.flush().await?;
            (header, body) = (&[], &body[length..]);
        }
        self.load.count_since(began);
        Ok(())
    }

    /// Sends a heartbeat on each stripe whose turn has not come since this was last called.
    pub(super) async fn heartbeat(&mut self) -> io::Result<()> {
        while self.turns < self.stripes.len() {
            self.frame(HEARTBEAT, &[]).await?;
            self.pass_turn();
        }
        self.turns = 0;
        Ok(())
    }

    /// Sends the next lead on each stripe whose last segment nothing has followed.
    pub(super) async fn lead_early(&mut self) -> io::Result<()> {
        let trailing = std::mem::take(&mut self.trailing);
        self.led |= trailing;
        for (_, stripe) in
            self.stripes.iter_mut().enumerate().filter(|(at, _)| trailing >> at & 1 == 1)
        {
            stripe.write_u8(0).await?;
            stripe.flush().await?;
        }
        Ok(())
    }

    pub(super) async fn shutdown(&mut self) -> io::Result<()> {
        try_join_all(self.stripes.iter_mut().map(AsyncWriteExt::shutdown)).await.map(drop)
    }
}

impl Transport {
    fn is_in_mesh(&self, peer: Address) -> bool {
        self.is_producer(peer) && self.is_producer(self.greeting.key)
    }

    /// The connections that the link to `peer` gains. They greet as the lanes after the last.
    pub(super) fn more_stripes(&self, peer: Address) -> usize {
        wide_connections(if self.is_in_mesh(peer) {
            self.epochs.current().committee.size()
        } else {
            1
        }) - 1
    }

    /// At the end that dialled: waits until the lane is busy, and widens it.
    pub(super) async fn widen_when_busy(
        &self,
        (peer, link_id, path): (Address, LinkId, Path),
        loads: &[Arc<LaneLoad>; 2],
    ) {
        let (sample_ms, least_percent) = if self.is_in_mesh(peer) {
            (MESH_SAMPLE_MS, MESH_BUSY_PERCENT)
        } else {
            (SAMPLE_MS, 0)
        };
        loop {
            sleep(Duration::from_millis(sample_ms as u64)).await;
            let take = |count: &AtomicUsize| count.swap(0, Ordering::Relaxed);
            let bytes = loads.iter().map(|it| take(&it.bytes)).max().unwrap_or(0);
            let us: usize = loads.iter().map(|it| take(&it.under_way_us)).sum();
            if bytes < BUSY_BYTES_PER_MS * sample_ms || us / 10 < least_percent * sample_ms {
                continue;
            }
            let opened = timeout(WIDENING_TIME, self.open_stripes(peer, link_id, path)).await;
            match opened.unwrap_or(Err(HandshakeError::Silent)) {
                Ok(stripes) => return self.add_stripes(peer, link_id, stripes),
                Err(error) => tracing::debug!(%peer, "cannot widen a link: {error}"),
            }
            sleep(WIDENING_TIME).await;
        }
    }

    async fn open_stripes(
        &self,
        peer: Address,
        link_id: LinkId,
        path: Path,
    ) -> Result<Vec<Connection>, HandshakeError> {
        let open = async |lane: usize| {
            let greeting = self.greeting.opening(link_id.dial, lane as u8);
            let socket = path.connect().await?;
            let (mut connection, theirs) = self.tls.connect(socket, greeting).await?;
            if (theirs.key, theirs.incarnation) != (peer, link_id.incarnation) {
                return Err(HandshakeError::Scattered);
            }
            connection.write_u8(1).await?;
            connection.flush().await?;
            Ok(connection)
        };
        let mut stripes = try_join_all((LANES..LANES + self.more_stripes(peer)).map(open)).await?;
        stripes[0].read_u8().await?;
        Ok(stripes)
    }

    /// At the other end: takes the stripes, unless a stranger has opened them, and says so on the first.
    pub(super) fn accept_stripes(
        self: &Arc<Self>,
        peer: Address,
        link_id: LinkId,
        mut stripes: Vec<Connection>,
    ) {
        let is_welcome = self.links.lock().get(&peer).is_some_and(|link| {
            let is_stranger = *link.pace.borrow() == Some(Pace::STRANGER);
            link.link_id == link_id
                && link.widening.is_some()
                && !is_stranger
                && link.guest.as_ref().is_none_or(|pass| pass.widen(stripes.len()))
        });
        if is_welcome {
            let transport = self.clone();
            tokio::spawn(async move {
                if stripes[0].write_u8(1).await.is_ok() && stripes[0].flush().await.is_ok() {
                    transport.add_stripes(peer, link_id, stripes);
                }
            });
        }
    }

    fn add_stripes(&self, peer: Address, link_id: LinkId, mut stripes: Vec<Connection>) {
        let mut links = self.links.lock();
        let Some(link) = links.get_mut(&peer).filter(|link| link.link_id == link_id) else {
            return;
        };
        let pool = self.pools.of(WIDE_LANE, link.guest.is_some());
        // Without them the reader fails at the peer's mark, which ends the link.
        if let Some(Widening { reader, writer, .. }) = link.widening.take()
            && stripes.iter_mut().all(|stripe| move_to(pool, stripe).is_ok())
        {
            stripes.iter().filter(|_| link.in_mesh).for_each(|it| send_evenly(it.get_ref().0));
            let (reading, writing) =
                stripes.into_iter().map(|it| Stripe::split(it, link.in_mesh)).unzip();
            let _ = (reader.send(reading), writer.send(writing));
            self.widenings.inc();
        }
    }
}
