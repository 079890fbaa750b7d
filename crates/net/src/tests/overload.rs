//! A producer's dials, when its peers are too busy to finish a handshake.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use marrowgate_types::encode;
use tokio::time::sleep;

use super::super::handshake::SLOW_HANDSHAKE;
use super::super::mesh::MAX_SLOW_DIALS;
use super::*;

const SEEDS: usize = 3 * MAX_SLOW_DIALS;

/// The dials that the seeds have seen, apart from the first of each.
#[derive(Default)]
struct Repeats {
    under_way: AtomicUsize,
    most_at_once: AtomicUsize,
    seeds_reached: AtomicUsize,
}

/// Holds each dial for longer than a slow handshake takes, and then hangs up.
async fn stall(listener: TcpListener, greeting: Option<Greeting>, repeats: Arc<Repeats>) {
    for dial in 0.. {
        let mut lanes = Vec::new();
        for _ in 0..LANES {
            let (mut socket, _) = listener.accept().await.unwrap();
            if let Some(greeting) = &greeting {
                socket.write_all(&encode(greeting)).await.unwrap();
            }
            lanes.push(socket);
        }
        let repeat = usize::from(dial > 0);
        let at_once = repeats.under_way.fetch_add(repeat, SeqCst) + repeat;
        repeats.most_at_once.fetch_max(at_once, SeqCst);
        repeats.seeds_reached.fetch_add(usize::from(dial == 1), SeqCst);
        sleep(SLOW_HANDSHAKE + Duration::from_secs(1)).await;
        repeats.under_way.fetch_sub(repeat, SeqCst);
    }
}

/// The most repeated dials at once, until each of the seeds, which all stall, has had one.
async fn most_repeats_at_once(seeds_greet: bool) -> usize {
    let (mut end, dir) = (End::new(0).await, tempfile::tempdir().unwrap());
    let greeting = seeds_greet.then_some(End::new(1).await.transport.greeting);
    let (repeats, mut seeds) = (Arc::new(Repeats::default()), Vec::new());
    for _ in 0..SEEDS {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        seeds.push(listener.local_addr().unwrap().into());
        end.tasks.spawn(stall(listener, greeting, repeats.clone()));
    }
    end.tasks.spawn(end.transport.clone().maintain_mesh(seeds, dir.path().join("addresses")));
    until(|| repeats.seeds_reached.load(SeqCst) == SEEDS).await;
    repeats.most_at_once.load(SeqCst)
}

#[tokio::test]
async fn slow_handshakes_are_repeated_a_few_at_a_time_and_each_gets_its_turn() {
    assert_eq!(most_repeats_at_once(true).await, MAX_SLOW_DIALS);
}

#[tokio::test]
async fn peers_that_never_greet_do_not_wait_for_each_other() {
    assert_eq!(most_repeats_at_once(false).await, SEEDS);
}

#[tokio::test]
async fn a_seed_that_has_dialled_first_is_not_dialled_back() {
    let ((a, mut b), dir) = (linked().await, tempfile::tempdir().unwrap());
    until(|| b.transport.addresses.lock().endpoint_of(a.address).is_some()).await;
    let c = End::new(2).await;
    let seeds = [&a, &c].map(|seed| seed.endpoint.parse().unwrap()).into();
    b.tasks.spawn(b.transport.clone().maintain_mesh(seeds, dir.path().join("addresses")));
    until_meshed(&[&b, &c]).await;
    assert_eq!(a.transport.accepted.get(), 0);
}

#[tokio::test]
async fn a_handshake_uses_the_cheapest_key_exchange() {
    let (a, b) = (End::new(0).await, End::new(1).await);
    let connection = a.connect_as(a.transport.greeting, &b).await.unwrap();
    let group = connection.get_ref().1.negotiated_key_exchange_group().unwrap();
    assert_eq!(group.name(), rustls::NamedGroup::X25519);
}
