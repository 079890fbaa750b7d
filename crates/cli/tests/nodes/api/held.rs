//! Requests for a status that the node holds until there is news.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use marrowgate_client::api::TxStatus;
use marrowgate_devnet::Plan;
use marrowgate_types::{Params, TxId};

use super::harness::{FINAL, endless, http_client, pay, plan, user};
use crate::support::Network;

/// How many requests for a status node 0 has answered.
async fn looks(net: &Network) -> u64 {
    let reply = http_client().get(format!("{}/metrics", net.api(0))).send().await.unwrap();
    let text = reply.text().await.unwrap();
    let counts = text.lines().filter(|line| line.contains(r#"route="/v1/transactions/{id}""#));
    counts.map(|line| line.rsplit_once(' ').unwrap().1.parse::<u64>().unwrap()).sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn each_of_many_senders_learns_its_final_outcome_from_one_request() {
    let params = Params { block_time_ms: 1_000, ..Params::default() };
    let net = Network::start(&Plan::new(4, 0, params));
    let payments: Vec<_> = (1..=300).map(|it| net.sign(pay(user(1).address(), it))).collect();
    let before = looks(&net).await;
    let sent = join_all(payments.iter().map(|it| net.client.send(it, FINAL, |_| {}))).await;
    for (info, payment) in sent.into_iter().map(Result::unwrap).zip(&payments) {
        assert_eq!((info.id, info.status, info.r#final), (payment.id(), TxStatus::Succeeded, true));
    }
    assert_eq!(looks(&net).await - before, 300);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hold_ends_with_its_time_and_there_is_none_for_what_is_unknown_or_has_ended() {
    let net = Network::start(&plan(1, 0));
    let running = net.begin(endless(net.deploy_load().await), TxStatus::Running).await;
    let paid = net.send(pay(user(1).address(), 1)).await;
    let look = async |id: TxId, query: &str| {
        let (url, asked) = (format!("{}/v1/transactions/{id}?{query}", net.api(0)), Instant::now());
        let reply = http_client().get(url).send().await.unwrap();
        (reply.status().as_u16(), reply.text().await.unwrap(), asked.elapsed())
    };
    let (code, text, took) = look(running.id, "until=final&hold_ms=700").await;
    assert!(code == 200 && text.contains(r#""running""#), "{text}");
    assert!(took >= Duration::from_millis(700), "{took:?}");
    for (id, query, expected) in [
        (paid.id, "until=final", 200),
        (TxId::ZERO, "until=confirmed", 404),
        (paid.id, "until=soon", 400),
        (paid.id, "until=final&hold_ms=-1", 400),
    ] {
        let (code, text, took) = look(id, query).await;
        assert!(code == expected && took < Duration::from_secs(4), "{query}: {text} in {took:?}");
    }
}
