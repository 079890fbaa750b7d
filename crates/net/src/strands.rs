//! Widening a lane to several connections, its *strands*.
//!
//! Under 0.5% loss one connection carries 1 to 2 Mbit/s between distant sites, whatever the line can
//! do. So once a link's batch lane is busy, the end that dialled opens more connections, and frames
//! are dealt over them in segments. The fewer links a node's traffic has, the more each gets.
//!
//! Both ends deal in the same order, so segments need no numbers, and nothing is held for reordering.
//! Each direction changes over at a mark in its stream.
//!
//! From then on each segment has a byte before it, its *lead*, which may be sent early as a packet of its
//! own. TCP misses a packet when a later one arrives, and otherwise only after 200 ms or more. So a
//! lead that follows a strand's last segment has a loss there repaired in one round trip.
//!
//! Every strand proves that it is alive. One whose turn has not come for a while carries a *beat*, which
//! only passes the turn on, and a reader gives up on a strand that stays silent.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Buf;
use futures_util::future::try_join_all;
use marrowgate_replica::{Lane, Pace, wide_connections};
use marrowgate_types::Address;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::greeting::HandshakeError;
use super::link::{Origin, move_to};
use super::tls::Connection;
use super::{LANES, Transport};

/// The lane that widens.
pub(super) const WIDE_LANE: usize = Lane::Batches as usize;
/// A frame is dealt evenly over the strands, in segments of at least this, which with its header fills
/// four packets. Each segment is a call of the system at both ends.
const SEGMENT_BYTES: usize = 5_600;
/// The most that waits to share a packet.
const HELD_BYTES: usize = 1_200;
/// A lane that carries this much is widened. One connection between distant sites may carry little more.
const BUSY_BYTES_PER_MS: usize = 80;
/// The time over which that is judged. A follower that has just moved needs its feed at once. Between
/// producers a burst is no reason, and lone messages get over a lost packet sooner on one connection.
const LOOK_MS: usize = 200;
const MESH_LOOK_MS: usize = 1_000;
/// Between producers, frames must also have been under way for this share of that time. On a line that
/// loses nothing, more connections would only be more packets.
const MESH_STRAINED_PERCENT: usize = 30;
pub(super) const WIDENING_TIME: Duration = Duration::from_secs(10);
/// The header of a beat.
pub(super) const BEAT: u32 = 1 << 29;
/// Every strand carries something within twice this, so no firewall takes it for idle.
pub(super) const BEAT_GAP: Duration = Duration::from_secs(2);
/// A strand that is waited for this long without a byte is dead.
pub(super) const SILENCE: Duration = Duration::from_secs(8);

/// What a lane has done, both ways, since the last look.
#[derive(Default)]
pub(super) struct Strain {
    bytes: AtomicUsize,
    /// The time from the start of each frame to its end.
    under_way_us: AtomicUsize,
}

impl Strain {
    fn count_since(&self, began: Instant) {
        self.under_way_us.fetch_add(began.elapsed().as_micros() as usize, Ordering::Relaxed);
    }
}

/// One direction of a lane.
pub(super) struct Braid<T> {
    strands: Vec<T>,
    turn: usize,
    /// How often the turn has passed since the last beats.
    turns: usize,
    /// Where the further strands will come from.
    pub(super) more: Option<oneshot::Receiver<Vec<T>>>,
    strain: Arc<Strain>,
    /// By bit: the strands whose last segment nothing has followed, and those whose next lead has left.
    trailing: u32,
    led: u32,
    /// Small frames that will leave with the next.
    held: Vec<u8>,
}

/// The way to give a lane its further strands.
pub(super) struct Widening {
    reader: oneshot::Sender<Vec<ReadHalf<Connection>>>,
    writer: oneshot::Sender<Vec<WriteHalf<Connection>>>,
    pub(super) strain: Arc<Strain>,
}

pub(super) type Reading = Braid<ReadHalf<Connection>>;
pub(super) type Writing = Braid<WriteHalf<Connection>>;

/// A lane of one strand.
pub(super) fn braid(connection: Connection) -> (Reading, Writing, Widening) {
    let (reading, writing) = tokio::io::split(connection);
    let ((reader, to_read), (writer, to_write)) = (oneshot::channel(), oneshot::channel());
    let strain = Arc::<Strain>::default();
    (
        Braid::new(reading, to_read, &strain),
        Braid::new(writing, to_write, &strain),
        Widening { reader, writer, strain },
    )
}

impl<T> Braid<T> {
    fn new(first: T, more: oneshot::Receiver<Vec<T>>, strain: &Arc<Strain>) -> Self {
        let (strain, (turn, turns, trailing, led, held)) = (strain.clone(), Default::default());
        Self { strands: vec![first], turn, turns, more: Some(more), strain, trailing, led, held }
    }

    pub(super) fn widen(&mut self, more: Vec<T>) {
        self.strands.extend(more);
        self.turns = 0;
    }

    /// Ends the present strand's turn, and returns that strand.
    pub(super) fn pass_turn(&mut self) -> &mut T {
        let turn = self.turn;
        (self.turn, self.turns) = ((turn + 1) % self.strands.len(), self.turns + 1);
        &mut self.strands[turn]
    }

    /// The strand and the length of the next segment, with so many bytes `left` of a frame of `whole`.
    fn deal(&mut self, left: usize, whole: usize) -> (&mut T, usize) {
        let length = left.min(whole.div_ceil(self.strands.len()).max(SEGMENT_BYTES));
        self.strain.bytes.fetch_add(length, Ordering::Relaxed);
        (self.pass_turn(), length)
    }
}

/// Fills `bytes` from a strand, however slowly they come, unless it goes silent.
async fn fill(strand: &mut ReadHalf<Connection>, mut bytes: &mut [u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        if timeout(SILENCE, strand.read_buf(&mut bytes)).await?? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(())
}

impl Reading {
    async fn skip_lead(&mut self) -> io::Result<()> {
        if self.strands.len() > 1 {
            fill(&mut self.strands[self.turn], &mut [0]).await?;
        }
        Ok(())
    }

    /// Reads a frame's header, which goes with its first segment.
    pub(super) async fn header(&mut self) -> io::Result<u32> {
        self.skip_lead().await?;
        let mut header = [0; 4];
        fill(&mut self.strands[self.turn], &mut header).await?;
        Ok(u32::from_be_bytes(header))
    }

    pub(super) async fn body(&mut self, mut body: &mut [u8]) -> io::Result<()> {
        let began = Instant::now();
        let whole = body.len();
        while !body.is_empty() {
            let (strand, length) = self.deal(body.len(), whole);
            fill(strand, &mut body[..length]).await?;
            body = &mut body[length..];
            if !body.is_empty() {
                self.skip_lead().await?;
            }
        }
        self.strain.count_since(began);
        Ok(())
    }
}

impl Writing {
    /// Keeps a frame to share a packet with the next, if there is room. A packet costs both ends far
    /// more than its bytes do.
    pub(super) fn hold(&mut self, header: u32, body: &[u8]) -> bool {
        let fits = self.strands.len() == 1 && self.held.len() + body.len() <= HELD_BYTES;
        if fits {
            self.deal(body.len(), body.len());
            self.held.extend(header.to_be_bytes().iter().chain(body));
        }
        fits
    }

    pub(super) async fn frame(&mut self, header: u32, mut body: &[u8]) -> io::Result<()> {
        self.held.extend(header.to_be_bytes());
        let (header, whole) = (std::mem::take(&mut self.held), body.len());
        let (mut header, began) = (&header[..], Instant::now());
        while !header.is_empty() || !body.is_empty() {
            let bit = u32::from(self.strands.len() > 1) << self.turn;
            let lead = &[0][..usize::from(bit & !self.led != 0)];
            (self.trailing, self.led) = (self.trailing | bit, self.led & !bit);
            let (strand, length) = match body.len() {
                0 => (&mut self.strands[self.turn], 0),
                left => self.deal(left, whole),
            };
            strand
                .write_all_buf(&mut Buf::chain(Buf::chain(lead, header), &body[..length]))
                .await?;
            strand.flush().await?;
            (header, body) = (&[], &body[length..]);
        }
        self.strain.count_since(began);
        Ok(())
    }

    /// Sends a beat on each strand whose turn has not come since this was last called.
    pub(super) async fn beat(&mut self) -> io::Result<()> {
        while self.turns < self.strands.len() {
            self.frame(BEAT, &[]).await?;
            self.pass_turn();
        }
        self.turns = 0;
        Ok(())
    }

    /// Sends the next lead on each strand whose last segment nothing has followed.
    pub(super) async fn lead_early(&mut self) -> io::Result<()> {
        let trailing = std::mem::take(&mut self.trailing);
        self.led |= trailing;
        for (_, strand) in
            self.strands.iter_mut().enumerate().filter(|(at, _)| trailing >> at & 1 == 1)
        {
            strand.write_u8(0).await?;
            strand.flush().await?;
        }
        Ok(())
    }

    pub(super) async fn shutdown(&mut self) -> io::Result<()> {
        try_join_all(self.strands.iter_mut().map(AsyncWriteExt::shutdown)).await.map(drop)
    }
}

impl Transport {
    fn is_in_mesh(&self, peer: Address) -> bool {
        self.is_producer(peer) && self.is_producer(self.greeting.key)
    }

    /// The connections that the link to `peer` gains. They greet as the lanes after the last.
    pub(super) fn more_strands(&self, peer: Address) -> usize {
        wide_connections(if self.is_in_mesh(peer) { self.committee.size() } else { 1 }) - 1
    }

    /// At the end that dialled: waits until the lane is busy, and widens it.
    pub(super) async fn widen_when_busy(
        &self,
        (peer, origin, address): (Address, Origin, SocketAddr),
        strain: &Strain,
    ) {
        let (look_ms, least_percent) = if self.is_in_mesh(peer) {
            (MESH_LOOK_MS, MESH_STRAINED_PERCENT)
        } else {
            (LOOK_MS, 0)
        };
        loop {
            sleep(Duration::from_millis(look_ms as u64)).await;
            let [bytes, us] =
                [&strain.bytes, &strain.under_way_us].map(|it| it.swap(0, Ordering::Relaxed));
            if bytes < BUSY_BYTES_PER_MS * look_ms || us / 10 < least_percent * look_ms {
                continue;
            }
            let opened = timeout(WIDENING_TIME, self.open_strands(peer, origin, address)).await;
            match opened.unwrap_or(Err(HandshakeError::Silent)) {
                Ok(strands) => return self.add_strands(peer, origin, strands),
                Err(error) => tracing::debug!(%peer, "cannot widen a link: {error}"),
            }
            sleep(WIDENING_TIME).await;
        }
    }

    async fn open_strands(
        &self,
        peer: Address,
        origin: Origin,
        address: SocketAddr,
    ) -> Result<Vec<Connection>, HandshakeError> {
        let open = async |lane: usize| {
            let greeting = self.greeting.opening(origin.dial, lane as u8);
            let socket = TcpStream::connect(address).await?;
            let (mut connection, theirs) = self.tls.connect(socket, greeting).await?;
            if (theirs.key, theirs.incarnation) != (peer, origin.incarnation) {
                return Err(HandshakeError::Scattered);
            }
            connection.write_u8(1).await?;
            connection.flush().await?;
            Ok(connection)
        };
        let mut strands = try_join_all((LANES..LANES + self.more_strands(peer)).map(open)).await?;
        strands[0].read_u8().await?;
        Ok(strands)
    }

    /// At the other end: takes the strands, unless a stranger has opened them, and says so on the first.
    pub(super) fn accept_strands(
        self: &Arc<Self>,
        peer: Address,
        origin: Origin,
        mut strands: Vec<Connection>,
    ) {
        let is_welcome = self.links.lock().get(&peer).is_some_and(|link| {
            let is_stranger = *link.pace.borrow() == Some(Pace::STRANGER);
            link.origin == origin
                && link.widening.is_some()
                && !is_stranger
                && link.guest.as_ref().is_none_or(|pass| pass.widen(strands.len()))
        });
        if is_welcome {
            let transport = self.clone();
            tokio::spawn(async move {
                if strands[0].write_u8(1).await.is_ok() && strands[0].flush().await.is_ok() {
                    transport.add_strands(peer, origin, strands);
                }
            });
        }
    }

    fn add_strands(&self, peer: Address, origin: Origin, mut strands: Vec<Connection>) {
        let mut links = self.links.lock();
        let Some(link) = links.get_mut(&peer).filter(|link| link.origin == origin) else { return };
        let pool = self.pools.of(WIDE_LANE, link.guest.is_some());
        // Without them the reader fails at the peer's mark, which ends the link.
        if let Some(Widening { reader, writer, .. }) = link.widening.take()
            && strands.iter_mut().all(|strand| move_to(pool, strand).is_ok())
        {
            let (reading, writing) = strands.into_iter().map(tokio::io::split).unzip();
            let _ = (reader.send(reading), writer.send(writing));
            self.widenings.inc();
        }
    }
}
