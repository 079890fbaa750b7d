//! Hostile clients and followers against a lone producer whose memory is capped.
//!
//! With `--nocapture` it prints how late blocks were under each attack. It asserts no times.

use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use marrowgate_client::Wait;
use marrowgate_client::api::Event;
use marrowgate_node::{BareLink, Home, now};
use marrowgate_replica::{Lane, MAX_MESSAGE_BYTES, Message, Place, Request};
use marrowgate_types::{
    Action, Address, Amount, BYTES_PER_UNIT, Body, ChainId, Conditions, Height, Nonce, SecretKey,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::support::{BLOCK_TIME, Network, PROGRAM, Running, block_on, until};

/// Heap and stacks together, in KiB.
const MEMORY_CAP_KIB: u32 = 1 << 20;
const BLOCKS: u64 = 25;
const RECEIVED: &str = "marrowgate_peer_received_bytes_total";
const RAMP: Duration = Duration::from_millis(1_500);
const PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone)]
enum Attack {
    /// Followers that send these bytes over and over on one lane, and read nothing.
    Followers(usize, Lane, Arc<[u8]>),
    /// Clients that send these bytes, and then wait for the node to hang up.
    Clients(usize, Arc<[u8]>),
}

fn frames(messages: &[Message], times: usize) -> Arc<[u8]> {
    let once = messages.iter().flat_map(|message| BareLink::frame(&message.packet().bytes));
    once.collect::<Vec<_>>().repeat(times).into()
}

fn post(announced: usize, sent: usize) -> Arc<[u8]> {
    let head = "POST /v1/transactions HTTP/1.1\r\nconnection: close\r\ncontent-length";
    format!("{head}: {announced}\r\n\r\n{}", " ".repeat(sent)).into_bytes().into()
}

fn unpayable_transfers(chain: ChainId) -> Message {
    let pauper = SecretKey::from_seed([9; 32]);
    let unpayable = |nonce| {
        let action = Action::Transfer { to: Address([1; 32]), amount: Amount(1) };
        let body = Body {
            chain,
            sender: pauper.address(),
            nonce,
            expires: None,
            key: None,
            conditions: Conditions::NONE,
            action,
        };
        body.sign(&pauper).unwrap()
    };
    Message::Transactions((0..1_000).map(Nonce).map(unpayable).collect())
}

/// `bytes` after a request for a place, since little is read from a follower without one.
fn placed(bytes: &[u8]) -> Arc<[u8]> {
    [&frames(&[Message::Join(Place::Fed)], 1), bytes].concat().into()
}

fn attacks(chain: ChainId) -> Vec<(&'static str, Attack)> {
    use Attack::{Clients, Followers};
    let junk = placed(&frames(&[unpayable_transfers(chain)], 20));
    let from = Request::Confirmed { from: Height(1) };
    let greed = placed(&frames(&[Message::Ask { id: 0, request: from }], 10_000));
    let ask = Message::Ask { id: 0, request: Request::Checkpoint { base: Height(1) } };
    let chatter = [Message::Join(Place::Fed), ask, Message::Join(Place::None)];
    let swollen = |count| {
        let referrals = vec![String::new(); count];
        placed(&frames(&[Message::Placed { place: Place::None, referrals }], 1))
    };
    let mut unfinished = BareLink::frame(&vec![0; MAX_MESSAGE_BYTES]);
    unfinished.pop();
    let header = format!("GET /v1/status HTTP/1.1\r\nx: {}", "x".repeat(60_000));
    vec![
        ("none", Clients(0, [].into())),
        ("300 followers chatter", Followers(300, Lane::Votes, frames(&chatter, 100))),
        ("300 send unpayable transfers", Followers(300, Lane::Batches, junk)),
        ("300 ask for blocks", Followers(300, Lane::Votes, greed)),
        ("300 send 500 KB that swell", Followers(300, Lane::Votes, swollen(125_000))),
        ("300 send 4 MB that swell", Followers(300, Lane::Votes, swollen(1_000_000))),
        ("300 send 4 MiB of nonsense", Followers(300, Lane::CatchUp, placed(&unfinished))),
        ("4,500 clients stall in 60 KB headers", Clients(4_500, header.into_bytes().into())),
        ("500 stall in 4 MiB bodies", Clients(500, post(4 << 20, (4 << 20) - 1))),
        ("500 send 5 MiB bodies", Clients(500, post(5 << 20, 5 << 20))),
    ]
}

async fn harass(attack: Attack, index: usize, chain: ChainId, api: String, peers: String) {
    let key = SecretKey::from_seed(marrowgate_types::Hash::of(&index.to_le_bytes()).0);
    loop {
        match &attack {
            Attack::Followers(_, lane, bytes) => {
                if let Ok(mut link) = BareLink::open(&peers, chain, &key).await {
                    while link.write(*lane, bytes).await.is_ok() {}
                }
            }
            Attack::Clients(_, bytes) => drop(reply_to(&api, bytes).await),
        }
        sleep(PAUSE).await;
    }
}

async fn reply_to(api: &str, request: &[u8]) -> std::io::Result<String> {
    let (mut socket, mut reply) = (TcpStream::connect(api).await?, String::new());
    socket.write_all(request).await?;
    socket.read_to_string(&mut reply).await.map(|_| reply)
}

fn metric(network: &Network, node: usize, name: &str) -> f64 {
    let metrics = block_on(network.client(node).metrics()).unwrap();
    let value = metrics.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    value.unwrap().parse().unwrap()
}

#[test]
#[allow(clippy::disallowed_fields, reason = "this chain has had no change")]
fn neither_strangers_nor_followers_with_a_place_can_make_a_follower_flood_its_upstream() {
    let mut network = Network::launch(1, 1, |it| it.settings.peers.admit_anyone = true);
    let peers = Home::new(network.devnet.node(1).home()).settings().unwrap().peers.listen;
    let chain = network.devnet.genesis().chain();
    let junk = frames(&[unpayable_transfers(chain)], 20);
    let attackers = tokio::runtime::Runtime::new().unwrap();
    for (index, bytes) in [placed(&junk), junk].into_iter().cycle().take(8).enumerate() {
        let attack = Attack::Followers(1, Lane::Batches, bytes);
        attackers.spawn(harass(attack, index, chain, String::new(), peers.to_string()));
    }
    let (start, first) = (Instant::now(), network.heights(0).1);
    until("the flood", || (metric(&network, 1, RECEIVED) > 50e6).then_some(()));
    network.pay_through(1, Wait::FINAL);
    let [relayed, read] = [0, 1].map(|node| metric(&network, node, RECEIVED));
    let (seconds, blocks) = (start.elapsed().as_secs_f64(), network.heights(0).1.0 - first.0);
    println!("in {seconds:.1} s and {blocks} blocks it read {read} bytes and relayed {relayed}");
    let block_bytes = network.devnet.genesis().params.ordinary_units.0 * BYTES_PER_UNIT as u64;
    assert!(relayed < ((blocks + 5) * block_bytes / 50) as f64);
    assert_eq!(metric(&network, 1, "marrowgate_peer_overflows_total"), 0.0);
}

#[test]
fn a_node_with_capped_memory_makes_blocks_and_serves_clients_through_every_flood() {
    let mut network = Network::launch(1, 0, |it| it.settings.peers.admit_anyone = true);
    network.devnet.node(0).kill().unwrap();
    let home = Home::new(network.devnet.node(0).home());
    let capped = format!(r#"ulimit -d {MEMORY_CAP_KIB}; exec "$0" node --home "$1""#);
    let mut command = Command::new("sh");
    command.args(["-c", &capped, PROGRAM]).arg(home.path()).stdout(Stdio::null());
    // By default the allocator maps a gigabyte at a time, which would count against the cap.
    let node = Running(command.env("MIMALLOC_ARENA_RESERVE", "32MiB").spawn().unwrap());
    let (settings, chain) = (home.settings().unwrap(), network.devnet.genesis().chain());
    let (api, peers) = (settings.api.listen.to_string(), settings.peers.listen.to_string());
    let attackers =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
    let attackers = attackers.unwrap();

    let slot_ms = BLOCK_TIME.as_millis() as u64;
    for (name, attack) in attacks(chain) {
        network.pay_through(0, Wait::FINAL);
        let (Attack::Followers(count, ..) | Attack::Clients(count, _)) = attack;
        let (before, mut tasks) = (metric(&network, 0, RECEIVED), JoinSet::new());
        for index in 0..count {
            let task = harass(attack.clone(), index, chain, api.clone(), peers.clone());
            // Hundreds of handshakes at once would time out on a busy machine, and never attack.
            let task = async move {
                sleep(RAMP * index as u32 / count as u32).await;
                task.await
            };
            tasks.spawn_on(task, attackers.handle());
        }
        if let Attack::Followers(..) = attack {
            until("the attack", || (metric(&network, 0, RECEIVED) > before).then_some(()));
        }
        let client = network.client(0);
        let (mut late_ms, slots) = block_on(async {
            let mut events = client.block_events(client.status().await.unwrap().final_height);
            let (mut late_ms, mut slots) = (Vec::new(), Vec::new());
            while (slots.len() as u64) < BLOCKS {
                if let Event::Final(block) = events.next().await.unwrap() {
                    slots.push(block.time.0 / slot_ms);
                    late_ms.push(now().0.saturating_sub(block.time.0 / slot_ms * slot_ms));
                }
            }
            tasks.shutdown().await;
            (late_ms, slots[slots.len() - 1] - slots[0] + 1)
        });
        late_ms.sort_unstable();
        let (median, worst) = (late_ms[late_ms.len() / 2], late_ms[late_ms.len() - 1]);
        let resident = metric(&network, 0, "process_resident_memory_bytes") / 1e6;
        let read = (metric(&network, 0, RECEIVED) - before) / 1e6;
        print!("{name}: {BLOCKS} blocks in {slots} slots, final {median} ms into the slot ");
        println!("and {worst} at worst, {resident:.0} MB resident, {read:.0} MB read from peers");
    }

    network.pay_through(0, Wait::FINAL);
    let refusal = block_on(async { timeout(PAUSE * 100, reply_to(&api, &post(1 << 40, 0))).await });
    assert!(refusal.unwrap().unwrap().starts_with("HTTP/1.1 413"));
    node.stop();
}

#[test]
fn strangers_on_the_peer_port_leave_a_node_its_files() {
    const FILES: usize = 256;
    let mut network = Network::launch(1, 0, |it| it.settings.peers.admit_anyone = true);
    network.devnet.node(0).kill().unwrap();
    let home = Home::new(network.devnet.node(0).home());
    let capped = format!(r#"ulimit -n {FILES}; exec "$0" node --home "$1""#);
    let mut command = Command::new("sh");
    command.args(["-c", &capped, PROGRAM]).arg(home.path()).stdout(Stdio::null());
    let node = Running(command.spawn().unwrap());
    network.pay_through(0, Wait::FINAL);

    let peers = home.settings().unwrap().peers.listen.to_string();
    let (chain, files) = (network.devnet.genesis().chain(), format!("/proc/{}/fd", node.0.id()));
    let open_files = || std::fs::read_dir(&files).unwrap().count();
    let most = open_files() + FILES / 3;
    block_on(async {
        let (mut guests, mut idle) = (Vec::new(), Vec::new());
        for index in 0..FILES / 2 {
            let key = SecretKey::from_seed([index as u8; 32]);
            guests.push(BareLink::open(&peers, chain, &key).await);
            for _ in 0..2 {
                idle.push(TcpStream::connect(&peers).await.unwrap());
            }
            assert!(open_files() < most, "{index} strangers hold {} files", open_files());
        }
    });
    network.pay_through(0, Wait::FINAL);
    node.stop();
}

#[test]
fn a_node_whose_log_is_not_read_makes_blocks_and_stops_when_told() {
    let mut network = Network::launch(1, 0, |_| ());
    network.devnet.node(0).kill().unwrap();
    let (_unread, mut log) = std::os::unix::net::UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while std::io::Write::write(&mut log, &[b'.'; 512]).is_ok() {}
    log.set_nonblocking(false).unwrap();
    let mut command = Command::new(PROGRAM);
    command.args(["node", "--home"]).arg(network.devnet.node(0).home());
    let node = Running(command.stderr(std::os::fd::OwnedFd::from(log)).spawn().unwrap());
    network.pay_through(0, Wait::FINAL);
    node.stop();
}
