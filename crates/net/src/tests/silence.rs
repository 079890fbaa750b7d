//! Links through a firewall that forgets connections and tells neither end.

use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::time::sleep;

use super::super::striping::SILENCE;
use super::*;

/// How long a connection may be idle in one direction before the firewall forgets it.
const IDLE: Duration = Duration::from_secs(7);

/// Puts a firewall in front of `end`. From the moment that the returned cell holds a lane, that
/// lane's connection is forgotten too.
async fn behind_firewall(end: &mut End) -> Arc<Mutex<Option<u8>>> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let inner = std::mem::replace(&mut end.endpoint, listener.local_addr().unwrap().to_string());
    let cell = Arc::new(Mutex::new(None));
    let doomed = cell.clone();
    end.tasks.spawn(async move {
        let mut flows = JoinSet::new();
        while let Ok((mut outside, _)) = listener.accept().await {
            let mut inside = TcpStream::connect(&inner).await.unwrap();
            let mut greeting = [0; Greeting::BYTES];
            outside.read_exact(&mut greeting).await.unwrap();
            inside.write_all(&greeting).await.unwrap();
            let lane = Greeting::decode(&greeting).lane;
            let (outside, inside) = (outside.into_split(), inside.into_split());
            for (from, to) in [(outside.0, inside.1), (inside.0, outside.1)] {
                let doomed = doomed.clone();
                flows.spawn(pass_on(from, to, move || *doomed.lock() == Some(lane)));
            }
        }
    });
    cell
}

async fn pass_on(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, is_doomed: impl Fn() -> bool) {
    let mut bytes = vec![0; 1 << 16];
    while let Ok(read) = timeout(IDLE, from.read(&mut bytes)).await
        && !is_doomed()
    {
        let Ok(length @ 1..) = read else { return };
        if to.write_all(&bytes[..length]).await.is_err() {
            return;
        }
    }
    std::future::pending().await
}

/// A producer and its follower, with a link that has been widened.
async fn widened() -> (End, End, Arc<Mutex<Option<u8>>>) {
    let (mut a, mut b) = (End::new(PRODUCERS).await, End::new(1).await);
    let doomed = behind_firewall(&mut b).await;
    a.link_to(&mut b).await;
    b.transport.set_pace(a.address, None);
    while a.transport.widenings.get() * b.transport.widenings.get() == 0 {
        b.send(&a, 1, vec![0; 100_000]);
        a.frame().await;
        sleep(Duration::from_millis(20)).await;
    }
    (a, b, doomed)
}

#[tokio::test]
async fn a_quiet_link_stays_open_on_every_connection() {
    let (mut a, mut b, _) = widened().await;
    // Too few frames to give each stripe a turn.
    for _ in 0..SILENCE.as_secs() + 2 {
        b.send(&a, 1, "trickle");
        assert_eq!(a.frame().await.0, b"trickle");
        sleep(Duration::from_secs(1)).await;
    }
    let frame = Bytes::from(vec![7; 1 << 20]);
    for lane in 0..LANES {
        a.send(&b, lane, frame.clone());
        b.send(&a, lane, frame.clone());
        assert!(b.frame().await.0 == frame && a.frame().await.0 == frame);
    }
}

#[tokio::test]
async fn one_dead_connection_ends_its_link_at_both_ends() {
    let lose = async |lane: usize| {
        let (mut a, mut b, doomed) = widened().await;
        *doomed.lock() = Some(lane as u8);
        assert!(matches!(a.next().await, Heard::Disconnected));
        assert!(matches!(b.next().await, Heard::Disconnected));
    };
    futures_util::future::join_all([0, 1, 2, LANES + 5].map(lose)).await;
}

#[tokio::test]
async fn a_receiver_that_has_no_room_for_a_while_keeps_its_link() {
    let (a, mut b) = linked().await;
    (0..20).for_each(|_| a.send(&b, 2, vec![0; 1 << 20]));
    sleep(SILENCE + Duration::from_secs(2)).await;
    for _ in 0..20 {
        b.frame().await;
    }
}
