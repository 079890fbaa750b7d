//! Transports linked over loopback.

use std::path::Path;
use std::time::Duration;

use marrowgate_types::{Genesis, Params, Producer, Timestamp};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

use super::greeting::HandshakeError;
use super::limits::MAX_HANDSHAKES;
use super::link::{MAX_UNHANDLED_FRAMES, SEND_QUEUE_BYTES, STALE_TIME};
use super::*;

mod distance;
mod overload;
mod silence;

const PATIENCE: Duration = Duration::from_secs(60);
const REFUSED: &[u8] = b"a frame that the handler refuses";

#[derive(Debug)]
enum Heard {
    Connected(Address, Option<String>, Version),
    DialFailed,
    Disconnected,
    Frame(Vec<u8>, FramePermit),
}

impl Handler for mpsc::UnboundedSender<Heard> {
    fn connected(&self, peer: Address, version: Version, dialled: Option<String>) {
        let _ = self.send(Heard::Connected(peer, dialled, version));
    }

    fn dial_failed(&self, _: String) {
        let _ = self.send(Heard::DialFailed);
    }

    fn addresses_changed(&self, _: Vec<String>) {}

    fn disconnected(&self, _: Address) {
        let _ = self.send(Heard::Disconnected);
    }

    fn received<'a>(
        &'a self,
        _: Address,
        frame: &'a [u8],
        room: FramePermit,
    ) -> super::Handling<'a> {
        Box::pin(async move {
            if frame == REFUSED {
                return Err(io::Error::other("refused"));
            }
            self.send(Heard::Frame(frame.to_vec(), room)).map_err(io::Error::other)
        })
    }
}

fn key(number: u16) -> SecretKey {
    SecretKey::from_seed(marrowgate_types::Hash::of(&number.to_le_bytes()).0)
}

/// The keys with lower numbers are the producers'.
const PRODUCERS: u16 = 4;

fn epochs(name: &str) -> SharedEpochs {
    let producer = |number| Producer { name: String::new(), key: key(number).address() };
    SharedEpochs::first(&Genesis {
        name: name.into(),
        time: Timestamp::ZERO,
        params: Params::default(),
        fee_account: key(0).address(),
        producers: (0..PRODUCERS).map(producer).collect(),
        allocations: Vec::new(),
        rules: None,
    })
}

struct End {
    transport: Arc<Transport>,
    heard: mpsc::UnboundedReceiver<Heard>,
    endpoint: String,
    address: Address,
    tasks: JoinSet<()>,
}

impl Drop for End {
    fn drop(&mut self) {
        self.transport.links.lock().clear();
    }
}

impl End {
    async fn new(number: u16) -> Self {
        Self::on(number, "test", 3..=4).await
    }

    async fn on(number: u16, chain: &str, version: std::ops::RangeInclusive<u16>) -> Self {
        let here = Handle::current;
        let pools = Pools { dials: here(), votes: here(), bulk: here(), guests: here() };
        let (handler, heard) = mpsc::unbounded_channel();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = format!("localhost:{}", listener.local_addr().unwrap().port());
        let book =
            AddressBook::new(&key(number), epochs(chain), endpoint.parse().ok(), Timestamp::ZERO);
        let limits = ConnectionLimits::new(20_000);
        let transport =
            Transport::new(&key(number), epochs(chain), book, version, pools, limits, handler);
        let mut tasks = JoinSet::new();
        tasks.spawn(transport.clone().listen(listener));
        Self { transport, heard, endpoint, address: key(number).address(), tasks }
    }

    async fn in_mesh(number: u16, seeds: &[&End], dir: &Path) -> Self {
        let mut end = Self::new(number).await;
        let seeds = seeds.iter().map(|seed| seed.endpoint.parse().unwrap()).collect();
        end.tasks.spawn(end.transport.clone().maintain_mesh(seeds, dir.join(number.to_string())));
        end
    }

    fn is_linked_to(&self, peer: &End) -> bool {
        let (links, incarnation) =
            (self.transport.links.lock(), peer.transport.greeting.incarnation);
        links.get(&peer.address).is_some_and(|link| link.link_id.incarnation == incarnation)
    }

    async fn next(&mut self) -> Heard {
        timeout(PATIENCE, self.heard.recv()).await.unwrap().unwrap()
    }

    async fn frame(&mut self) -> (Vec<u8>, FramePermit) {
        match self.next().await {
            Heard::Frame(frame, room) => (frame, room),
            other => panic!("expected a frame, and heard {other:?}"),
        }
    }

    async fn link_to(&mut self, other: &mut End) {
        self.transport.dial(other.endpoint.clone());
        let dialled = Some(other.endpoint.clone());
        assert!(
            matches!(self.next().await, Heard::Connected(k, d, _) if k == other.address && d == dialled)
        );
        assert!(matches!(other.next().await, Heard::Connected(k, None, _) if k == self.address));
    }

    fn send(&self, to: &End, lane: usize, frame: impl Into<Bytes>) {
        self.transport.send(to.address, lane, &frame.into());
    }

    /// Opens one connection by hand, with any greeting.
    async fn connect_as(&self, greeting: Greeting, to: &End) -> Result<Connection, HandshakeError> {
        let socket = TcpStream::connect(&to.endpoint).await?;
        let (mut connection, _) = self.transport.tls.connect(socket, greeting).await?;
        connection.write_u8(1).await?;
        Ok(connection)
    }

    fn origin_of(&self, peer: &End) -> Option<(Address, u64)> {
        let links = self.transport.links.lock();
        links.get(&peer.address).map(|link| (link.link_id.dialler, link.link_id.dial))
    }
}

async fn until(holds: impl Fn() -> bool) {
    let wait = async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    timeout(PATIENCE, wait).await.unwrap();
}

async fn until_meshed(ends: &[&End]) {
    until(|| ends.iter().all(|a| ends.iter().all(|b| a.address == b.address || a.is_linked_to(b))))
        .await;
}

async fn linked() -> (End, End) {
    let (mut a, mut b) = (End::new(0).await, End::new(1).await);
    a.link_to(&mut b).await;
    (a, b)
}

#[tokio::test]
async fn frames_of_every_size_arrive_whole_and_in_order() {
    let (a, mut b) = linked().await;
    let sizes = [0, 1, 16_383, 16_384, 100_000, MAX_FRAME_BYTES, 7];
    let content = |size: usize| (0..size).map(|i| (i % 251) as u8).collect::<Vec<_>>();
    sizes.iter().for_each(|&size| a.send(&b, 1, content(size)));
    for size in sizes {
        assert!(b.frame().await.0 == content(size));
    }
}

#[tokio::test]
async fn a_vote_passes_bulk_data_that_the_receiver_has_no_room_for() {
    let (a, mut b) = linked().await;
    (0..500).for_each(|_| a.send(&b, 1, vec![1; 50_000]));
    let mut unhandled = Vec::new();
    for _ in 0..MAX_UNHANDLED_FRAMES {
        unhandled.push(b.frame().await);
    }
    a.send(&b, 0, "vote");
    assert_eq!(b.frame().await.0, b"vote");
    unhandled.pop();
    assert_eq!(b.frame().await.0.len(), 50_000);
}

#[tokio::test]
async fn a_producer_that_does_not_read_loses_bulk_frames_and_keeps_its_votes() {
    let (a, mut b) = linked().await;
    let frame = Bytes::from(vec![0; 1 << 20]);
    (0..SEND_QUEUE_BYTES[1] >> 19).for_each(|_| a.send(&b, 1, frame.clone()));
    let overflowed = a.transport.shed.get();
    assert!(overflowed > 0);
    tokio::time::sleep(STALE_TIME).await;
    a.send(&b, 0, "vote");
    while b.frame().await.0 != b"vote" {}
    a.send(&b, 1, "fresh");
    while b.frame().await.0 != b"fresh" {}
    assert!(a.transport.shed.get() > overflowed + 30, "what has gone stale is not sent");
}

#[tokio::test]
async fn a_busy_lane_widens_and_keeps_its_frames_whole_and_in_order_both_ways() {
    widen(End::new(PRODUCERS).await).await;
    widen(End::new(0).await).await;
}

#[tokio::test]
async fn a_busy_link_between_producers_stays_narrow_while_it_keeps_up() {
    let (a, mut b) = linked().await;
    let start = Instant::now();
    while start.elapsed() < Duration::from_millis(2_500) {
        a.send(&b, 1, vec![7; 5_000]);
        b.frame().await;
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    assert_eq!(a.transport.widenings.get(), 0);
}

async fn widen(mut a: End) {
    let mut b = End::new(1).await;
    a.link_to(&mut b).await;
    b.transport.set_pace(a.address, None);
    let sizes = [0, 1, 5_600, 5_601, 0, 100_000, MAX_FRAME_BYTES, 7];
    let frames = sizes.map(|size| Bytes::from_iter((0..size).map(|i| (i % 251) as u8)));
    let (start, mut wide_rounds) = (Instant::now(), 0);
    while wide_rounds < 3 {
        wide_rounds += a.transport.widenings.get() * b.transport.widenings.get();
        // More than the sockets hold, and nobody reads for a while, so the lane is strained.
        let round = || frames.iter().cycle().take(4 * frames.len());
        for frame in round() {
            a.send(&b, 1, frame.clone());
            b.send(&a, 1, frame.clone());
        }
        tokio::time::sleep(Duration::from_millis(300)).await;
        for frame in round() {
            assert!(b.frame().await.0 == *frame && a.frame().await.0 == *frame);
        }
        assert!(start.elapsed() < PATIENCE);
    }
    assert_eq!(b.transport.accepted.get() as usize, LANES + b.transport.more_stripes(a.address));
}

#[tokio::test]
async fn a_stranger_cannot_widen_its_link() {
    let (mut stranger, mut b) = (End::new(PRODUCERS).await, End::new(1).await);
    stranger.link_to(&mut b).await;
    let mut stripes = Vec::new();
    for lane in LANES..LANES + b.transport.more_stripes(stranger.address) {
        let greeting = stranger.transport.greeting.opening(0, lane as u8);
        stripes.push(stranger.connect_as(greeting, &b).await.unwrap());
    }
    assert!(stripes[0].read_u8().await.is_err());
}

#[tokio::test]
async fn a_follower_that_does_not_read_loses_its_link() {
    let (mut a, mut b) = (End::new(0).await, End::new(PRODUCERS).await);
    b.link_to(&mut a).await;
    let frame = Bytes::from(vec![0; 1 << 20]);
    (0..=SEND_QUEUE_BYTES[2] >> 20).for_each(|_| a.send(&b, 2, frame.clone()));
    assert!(matches!(a.next().await, Heard::Disconnected));
    assert_eq!(a.transport.overflows.get(), 1);
}

#[tokio::test]
async fn what_was_queued_before_a_disconnect_still_arrives() {
    let (a, mut b) = linked().await;
    a.send(&b, 2, "try elsewhere");
    a.transport.disconnect(b.address);
    assert_eq!(b.frame().await.0, b"try elsewhere");
    assert!(matches!(b.next().await, Heard::Disconnected));
}

#[tokio::test]
async fn nothing_is_delivered_after_a_refused_frame() {
    let (a, mut b) = linked().await;
    a.send(&b, 0, REFUSED);
    a.send(&b, 0, "later");
    assert!(matches!(b.next().await, Heard::Disconnected));
}

#[tokio::test]
async fn an_oversized_frame_ends_the_link_before_its_body_is_sent() {
    let (a, mut b) = (End::new(0).await, End::new(1).await);
    let mut lanes = Vec::new();
    for lane in 0..LANES as u8 {
        lanes.push(a.connect_as(a.transport.greeting.opening(0, lane), &b).await.unwrap());
    }
    assert!(matches!(b.next().await, Heard::Connected(..)));
    lanes[1].write_u32(MAX_FRAME_BYTES as u32 + 1).await.unwrap();
    assert!(matches!(b.next().await, Heard::Disconnected));
}

#[tokio::test]
async fn a_producer_s_key_cannot_be_claimed_without_its_secret() {
    let (stranger, mut b) = (End::new(PRODUCERS).await, End::new(1).await);
    let mut greeting = stranger.transport.greeting;
    greeting.key = key(0).address();
    for lane in 0..LANES as u8 {
        // In TLS 1.3 the dialler learns of a refusal only when it next reads.
        if let Ok(mut connection) = stranger.connect_as(greeting.opening(0, lane), &b).await {
            assert!(connection.read_u8().await.is_err());
        }
    }
    assert!(b.heard.try_recv().is_err());
}

#[tokio::test]
async fn another_chain_or_version_is_refused_with_the_reason() {
    let b = End::new(1).await;
    for (chain, version, reason) in
        [("other", 3..=4, "genesis hashes"), ("test", 5..=6, "upgrade"), ("test", 1..=2, "upgrade")]
    {
        let mut a = End::on(0, chain, version).await;
        let error = a.connect_as(a.transport.greeting, &b).await.unwrap_err();
        assert!(error.to_string().contains(reason), "{error}");
        a.transport.dial(b.endpoint.clone());
        assert!(matches!(a.next().await, Heard::DialFailed));
    }
}

#[tokio::test]
async fn nodes_that_have_one_version_in_common_link() {
    for (versions, common) in [(4..=5, Version(4)), (2..=3, Version(3))] {
        let (mut a, mut b) = (End::on(0, "test", versions).await, End::new(1).await);
        a.transport.dial(b.endpoint.clone());
        until(|| a.is_linked_to(&b)).await;
        for end in [&mut a, &mut b] {
            assert!(matches!(end.next().await, Heard::Connected(.., it) if it == common));
        }
        a.send(&b, 0, "hello");
        while !matches!(b.next().await, Heard::Frame(..)) {}
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_nodes_that_dial_each_other_at_once_keep_the_same_link() {
    for _ in 0..20 {
        let (mut a, mut b) = (End::new(0).await, End::new(1).await);
        a.transport.dial(b.endpoint.clone());
        b.transport.dial(a.endpoint.clone());
        for end in [&mut a, &mut b] {
            while !matches!(end.next().await, Heard::Connected(_, Some(_), _)) {}
        }
        until(|| a.origin_of(&b).is_some() && a.origin_of(&b) == b.origin_of(&a)).await;
        a.send(&b, 0, "hello");
        while !matches!(b.next().await, Heard::Frame(..)) {}
    }
}

#[tokio::test]
async fn dialling_a_linked_peer_or_oneself_changes_nothing() {
    let (a, mut b) = linked().await;
    let before = b.origin_of(&a);
    for (endpoint, address) in [(a.endpoint.clone(), a.address), (b.endpoint.clone(), b.address)] {
        b.transport.dial(endpoint);
        assert!(matches!(b.next().await, Heard::Connected(k, Some(_), _) if k == address));
    }
    assert_eq!(b.origin_of(&a), before);
    assert_eq!(b.transport.links.lock().len(), 1);
}

#[tokio::test]
async fn a_restarted_peer_replaces_a_link_that_still_looks_alive() {
    let (_old, mut b) = linked().await;
    let mut restarted = End::new(0).await;
    restarted.transport.dial(b.endpoint.clone());
    assert!(matches!(b.next().await, Heard::Disconnected));
    assert!(matches!(b.next().await, Heard::Connected(..)));
    assert!(matches!(restarted.next().await, Heard::Connected(..)));
    b.send(&restarted, 0, "welcome back");
    assert_eq!(restarted.frame().await.0, b"welcome back");
}

#[tokio::test]
async fn a_node_full_of_guests_refuses_another_but_takes_a_producer() {
    marrowgate_os::raise_open_file_limit();
    let mut b = End::new(1).await;
    let mut guests = Vec::new();
    for number in 0..MAX_GUESTS as u16 {
        let mut guest = End::new(PRODUCERS + number).await;
        guest.link_to(&mut b).await;
        guests.push(guest);
    }
    let mut late = End::new(u16::MAX).await;
    late.transport.dial(b.endpoint.clone());
    assert!(matches!(late.next().await, Heard::Connected(..)));
    assert!(matches!(late.next().await, Heard::Disconnected));
    End::new(0).await.link_to(&mut b).await;
}

#[tokio::test]
async fn a_strangers_large_frame_is_not_read_until_it_has_a_place() {
    let (mut follower, mut b) = (End::new(PRODUCERS).await, End::new(1).await);
    follower.link_to(&mut b).await;
    follower.send(&b, 1, vec![0; MAX_FRAME_BYTES]);
    follower.send(&b, 0, "small");
    assert_eq!(b.frame().await.0, b"small");
    assert!(timeout(Duration::from_millis(200), b.heard.recv()).await.is_err());

    b.transport.set_pace(follower.address, None);
    assert_eq!(b.frame().await.0.len(), MAX_FRAME_BYTES);
}

#[tokio::test]
async fn a_follower_is_read_no_faster_than_its_pace_and_loses_its_link_by_a_frame_too_large() {
    for (count, length) in [(150, 1), (15, 100_000)] {
        let (mut follower, mut b) = (End::new(PRODUCERS).await, End::new(1).await);
        follower.link_to(&mut b).await;
        let pace = Pace { bytes_per_s: 1_000_000, messages_per_s: 100, largest_bytes: 100_000 };
        b.transport.set_pace(follower.address, Some(pace));
        let start = Instant::now();
        (0..count).for_each(|_| follower.send(&b, 1, vec![0; length]));
        for _ in 0..count {
            assert!(b.frame().await.1.paced);
        }
        assert!(start.elapsed() >= Duration::from_millis(498), "a second's worth is in hand");
        follower.send(&b, 1, vec![0; 100_001]);
        assert!(matches!(b.next().await, Heard::Disconnected));
    }
}

#[tokio::test]
async fn idle_and_garbled_connections_do_not_keep_a_producer_out() {
    marrowgate_os::raise_open_file_limit();
    let mut b = End::new(1).await;
    let mut strangers = Vec::new();
    for _ in 0..MAX_HANDSHAKES + 100 {
        let mut socket = TcpStream::connect(&b.endpoint).await.unwrap();
        socket.read_exact(&mut [0; Greeting::BYTES]).await.unwrap();
        strangers.push(socket);
    }
    let garbled = strangers.last_mut().unwrap();
    garbled.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    assert!(garbled.read_u8().await.is_err());
    End::new(0).await.link_to(&mut b).await;
    assert!(strangers[0].read_u8().await.is_err());
}

#[tokio::test]
async fn producers_that_know_one_seed_find_each_other_also_after_two_have_moved() {
    let dir = tempfile::tempdir().unwrap();
    let seed = End::in_mesh(0, &[], dir.path()).await;
    let join = async |number| End::in_mesh(number, &[&seed], dir.path()).await;
    let (a, b, c) = (join(1).await, join(2).await, join(3).await);
    until_meshed(&[&seed, &a, &b, &c]).await;

    drop((b, c));
    let (b, c) = (join(2).await, join(3).await);
    until_meshed(&[&seed, &a, &b, &c]).await;

    a.transport.disconnect(b.address);
    until_meshed(&[&seed, &a, &b, &c]).await;
}

#[tokio::test]
async fn a_producer_whose_seed_is_down_finds_the_others_at_their_saved_addresses() {
    let dir = tempfile::tempdir().unwrap();
    let seed = End::in_mesh(0, &[], dir.path()).await;
    let a = End::in_mesh(1, &[&seed], dir.path()).await;
    let b = End::in_mesh(2, &[&seed], dir.path()).await;
    let saved = || std::fs::read_to_string(dir.path().join("2")).unwrap_or_default();
    until(|| saved().contains(&a.endpoint)).await;

    drop((seed, b));
    let b = End::in_mesh(2, &[], dir.path()).await;
    until_meshed(&[&a, &b]).await;
}

#[test]
fn an_address_that_its_producer_did_not_sign_is_refused() {
    let book = |number, chain| {
        AddressBook::new(&key(number), epochs(chain), "a:1".parse().ok(), Timestamp::ZERO)
    };
    let mut ours = book(0, "test");
    assert!(ours.learn(book(1, "other").all()).is_err());
    assert_eq!(ours.all().len(), 1);
    ours.learn(book(1, "test").all()).unwrap();
    assert_eq!(ours.all().len(), 2);
}

#[tokio::test]
async fn a_node_with_a_list_links_only_to_producers_and_listed_keys_whichever_side_dials() {
    let [mut guarded, mut producer, mut listed, mut stranger] =
        [End::new(10).await, End::new(0).await, End::new(11).await, End::new(12).await];
    guarded.transport.admit_only(&[listed.address]);
    guarded.transport.dial(stranger.endpoint.clone());
    assert!(matches!(guarded.next().await, Heard::DialFailed));
    stranger.transport.dial(guarded.endpoint.clone());
    // The stranger hears that it has dialled, and then that the link is gone.
    while !matches!(stranger.next().await, Heard::Connected(_, Some(_), _)) {}
    while stranger.is_linked_to(&guarded) {
        stranger.next().await;
    }
    guarded.link_to(&mut producer).await;
    listed.link_to(&mut guarded).await;
    assert!(!guarded.is_linked_to(&stranger));
}
