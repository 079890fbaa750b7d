//! A client of several nodes, whose node is killed, paused or cut off.

use std::time::Duration;

use marrowgate_client::{Client, Error, Wait};
use marrowgate_devnet::Plan;
use marrowgate_types::Amount;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::harness::{FINAL, pay, plan, until, user};
use crate::support::{Network, client};

#[tokio::test(flavor = "multi_thread")]
async fn what_only_a_failed_node_had_acknowledged_is_sent_again_and_paid_once() {
    let net = Network::start(&Plan { relays: true, ..plan(1, 3) });
    let to = user(1).address();
    for node in 1..=3 {
        let (client, own) = (client(&net.apis(&[node, 0])), net.devnet.node(node));
        let sent = [(); 2].map(|()| net.sign(pay(to, 1)));
        let others: Vec<_> = (0..=3).filter(|&other| other != node).collect();
        client.wait_until_ready().await.unwrap();
        net.devnet.partition(&[&others, &[node]]);
        let fault = async {
            let held = || own.status().is_some_and(|status| status.pending == 2);
            until(async || (held() || client.node() == 1).then_some(())).await;
            match node {
                1 => own.kill().unwrap(),
                2 => own.pause().unwrap(),
                _ => {}
            }
        };
        let (one, all, ()) = tokio::join!(
            client.send(&sent[0], FINAL, |_| {}),
            client.send_all(&sent[1..], FINAL, |_| {}),
            fault
        );
        assert!(one.unwrap().failure.is_none() && all.unwrap()[0].r#final);
        assert_eq!((client.node(), client.url()), (1, net.devnet.node(0).api()));
        net.devnet.heal();
    }
    net.devnet.node(2).resume().unwrap();
    net.devnet.node(1).start().unwrap();
    for node in 1..=3 {
        let is_drained =
            |status: marrowgate_client::api::Status| status.ready && status.pending == 0;
        until(async || net.client(node).status().await.ok().filter(|it| is_drained(it.clone())))
            .await;
    }
    assert_eq!(net.client(0).account(to).await.unwrap().balance, Amount(6));
}

#[tokio::test]
async fn with_one_node_that_is_cut_off_a_wait_ends_and_says_why() {
    let net = Network::start(&Plan { relays: true, ..plan(1, 1) });
    net.devnet.partition(&[&[0], &[1]]);
    let client = net.client(1).with_patience(Duration::from_millis(200));
    let error = client.send(&net.sign(pay(user(1).address(), 1)), Wait::FINAL, |_| {}).await;
    let Err(Error::OutcomeUnknown { cause, .. }) = error else { panic!("{error:?}") };
    assert!(cause.contains("cut off") || cause.contains("behind"), "{cause}");
}

#[tokio::test]
async fn a_client_never_moves_to_a_node_of_another_chain() {
    let (ours, theirs) = (Network::start(&plan(1, 0)), Network::start(&plan(1, 0)));
    let both = Client::new(&format!("{},{}", ours.apis(&[0]), theirs.apis(&[0]))).unwrap();
    let both = both.with_patience(Duration::from_secs(1));
    both.status().await.unwrap();
    ours.devnet.node(0).kill().unwrap();
    assert!(matches!(both.status().await, Err(Error::Unreachable { .. })));
}

#[tokio::test]
async fn a_node_that_does_not_answer_gets_a_bounded_number_of_connections() {
    marrowgate_node::raise_open_file_limit();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
    let (mut requests, mut connections) = (JoinSet::new(), Vec::new());
    let mut ask = || {
        let client = client.clone();
        requests.spawn(async move { client.status().await });
    };
    for _ in 0..2_048 {
        ask();
        connections.push(listener.accept().await.unwrap());
    }
    ask();
    assert!(timeout(Duration::from_millis(300), listener.accept()).await.is_err());
}
