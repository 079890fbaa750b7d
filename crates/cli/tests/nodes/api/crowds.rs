//! Many clients, and clients or nodes that end a connection in their own way.

use std::time::Duration;

use marrowgate_client::api::Event;
use marrowgate_types::{Address, Hash, Height, Transaction, TxId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::sleep;

use super::harness::{FINAL, call, http_client, pay, plan, user};
use crate::support::{Network, block_on};

async fn send(net: &Network, request: &str) -> TcpStream {
    let mut stream =
        TcpStream::connect(net.client.url().trim_start_matches("http://")).await.unwrap();
    stream.write_all(request.as_bytes()).await.unwrap();
    stream
}

/// The start of a reply, which is all of a short one.
async fn reply(stream: &mut TcpStream) -> String {
    let mut bytes = [0; 4_096];
    let length = stream.read(&mut bytes).await.unwrap();
    String::from_utf8_lossy(&bytes[..length]).into()
}

#[tokio::test]
async fn past_the_limit_newcomers_are_served_and_no_working_connection_is_dropped() {
    const ASK: &str = "GET /v1/health HTTP/1.1\r\nhost: node\r\n\r\n";
    let mut plan = plan(1, 0);
    plan.settings.api.max_connections = 20;
    let (net, mut working) = (Network::start(&plan), Vec::new());
    loop {
        let mut stream = send(&net, ASK).await;
        if reply(&mut stream).await.contains("connection: close") {
            break;
        }
        working.push(stream);
    }
    assert!((15..=20).contains(&working.len()));
    // The places of the idle connections that the harness has left come free, and must be filled.
    let mut visits = 0;
    while visits < 30 || working.len() < 20 {
        let mut newcomer = send(&net, ASK).await;
        if !reply(&mut newcomer).await.contains("connection: close") {
            working.push(newcomer);
        }
        let mut scrape = send(&net, "GET /metrics HTTP/1.1\r\nhost: node\r\n\r\n").await;
        assert!(reply(&mut scrape).await.starts_with("HTTP/1.1 200"));
        visits += 1;
        assert!(visits < 1_000 && working.len() <= 20, "{} stay", working.len());
        for stream in &mut working {
            stream.write_all(ASK.as_bytes()).await.unwrap();
            assert!(!reply(stream).await.contains("connection: close"));
        }
        sleep(Duration::from_millis(50)).await;
    }
    let mut stream = send(&net, "GET /v1/events HTTP/1.1\r\nhost: node\r\n\r\n").await;
    assert!(reply(&mut stream).await.starts_with("HTTP/1.1 429"));
}

#[tokio::test]
async fn a_client_that_has_closed_its_sending_side_is_answered() {
    let net = Network::start(&plan(1, 0));
    net.send(pay(user(1).address(), 1)).await;
    for path in ["/v1/status", "/v1/blocks/1", "/metrics"].repeat(20) {
        let mut stream = send(&net, &format!("GET {path} HTTP/1.1\r\nhost: node\r\n\r\n")).await;
        stream.shutdown().await.unwrap();
        assert!(reply(&mut stream).await.starts_with("HTTP/1.1 200"), "{path}");
    }
}

#[tokio::test]
async fn a_request_under_way_is_answered_after_the_signal_to_stop() {
    let net = Network::start(&plan(1, 0));
    let head = "POST /v1/balances HTTP/1.1\r\nhost: node\r\ncontent-length: 16\r\n\
                expect: 100-continue\r\n\r\n";
    let mut stream = send(&net, head).await;
    assert!(reply(&mut stream).await.starts_with("HTTP/1.1 100"));
    let (node, host) = (net.devnet.node(0), net.client.url().trim_start_matches("http://"));
    let pid = rustix::process::Pid::from_raw(node.pid().unwrap() as i32).unwrap();
    rustix::process::kill_process(pid, rustix::process::Signal::TERM).unwrap();
    while TcpStream::connect(host).await.is_ok() {
        sleep(Duration::from_millis(10)).await;
    }
    stream.write_all(br#"{"addresses":[]}"#).await.unwrap();
    assert!(reply(&mut stream).await.starts_with("HTTP/1.1 200"));
}

#[tokio::test]
async fn a_stream_for_some_addresses_lists_their_outcomes_and_no_others() {
    let net = Network::start(&plan(1, 0));
    let (contract, [ours, theirs]) = (net.deploy_load().await, [1, 2].map(|it| user(it).address()));
    let mut actions = vec![call(contract, "count", vec![], 1_000)];
    actions.extend((0..1_200).map(|index| pay([ours, theirs][index % 2], 1)));
    let sent: Vec<_> = actions.into_iter().map(|action| net.sign(action)).collect();
    net.client.send_all(&sent, FINAL, |_| {}).await.unwrap();
    let last = net.client.status().await.unwrap().final_height;
    let (mut events, mut listed) = (net.client.events_of(&[ours, contract], Height::ZERO), vec![]);
    loop {
        match events.next().await.unwrap() {
            Event::Outcomes(piece) => listed.extend(piece.outcomes.iter().map(|it| it.id)),
            Event::Final(block) if block.height == last => break,
            _ => {}
        }
    }
    let mut expected: Vec<_> = sent[1..].iter().step_by(2).map(Transaction::id).collect();
    expected.push(sent[0].id());
    expected.sort();
    listed.sort();
    assert_eq!(listed, expected);
}

#[test]
fn a_stream_for_an_address_lists_what_contracts_pay_it() {
    let net = Network::start(&plan(1, 0));
    let (member, stranger) = (user(1).address(), user(2).address());
    let run = |words: String| net.json(&words)["id"].as_str().unwrap().parse::<TxId>().unwrap();
    let [small, large] = [1, 300].map(|count| {
        let others = (1..count).map(|it| (it, Address(Hash::of(&u32::to_le_bytes(it)).0)));
        let rows = others.chain([(0, member)]).map(|(id, address)| format!("m{id},{address},1\n"));
        let sheet = format!("member,address,shares\n{}", rows.collect::<String>());
        std::fs::write(net.dir.path().join("sheet.csv"), sheet).unwrap();
        let create = format!("treasury create sheet.csv --members {count} --total-shares {count}");
        let fund = net.json(&create)["treasury"].as_str().unwrap().to_owned();
        run(format!("transfer {fund} 600"));
        fund
    });
    let paid = [
        run(format!("treasury withdraw {small} {member} 5")),
        run(format!("treasury dividend {small} 5 --id q1")),
        run(format!("treasury dividend {large} 300 --id q1")),
    ];
    let last = net.heights(0).1;
    let listed = |address| {
        block_on(async {
            let (mut events, mut ids) = (net.client(0).events_of(&[address], Height::ZERO), vec![]);
            loop {
                match events.next().await.unwrap() {
                    Event::Outcomes(piece) => ids.extend(piece.outcomes.iter().map(|it| it.id)),
                    Event::Final(block) if block.height == last => return ids,
                    _ => {}
                }
            }
        })
    };
    assert_eq!(listed(member), paid);
    // No receipt says whom so large a payout paid.
    assert_eq!(listed(stranger), paid[2..]);
    let for_fees = listed(net.devnet.genesis().fee_account);
    assert!(paid.iter().all(|id| for_fees.contains(id)));
}

#[tokio::test]
async fn only_the_pages_that_the_operator_allows_may_read_replies() {
    let mut plan = plan(1, 0);
    plan.settings.api.allow_origins = vec!["https://Pay.example/".to_owned().try_into().unwrap()];
    let net = Network::start(&plan);
    for (origin, is_allowed) in [("https://pay.example", true), ("https://other.example", false)] {
        let url = format!("{}/v1/transactions", net.client.url());
        let preflight = http_client().request(reqwest::Method::OPTIONS, &url);
        let preflight = preflight.header("access-control-request-method", "POST");
        for request in [preflight, http_client().post(&url)] {
            let reply = request.header("origin", origin).send().await.unwrap();
            assert_eq!(reply.headers().contains_key("access-control-allow-origin"), is_allowed);
        }
    }
}
