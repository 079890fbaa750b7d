//! Submissions, and requests for a status, that the node holds until there is news.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use marrowgate_client::api::{ErrorCode, JsonTransaction, TxStatus, Verdict};
use marrowgate_devnet::Plan;
use marrowgate_types::{Params, Transaction, TxId, Units};
use serde_json::{Value, json};

use super::harness::{FINAL, call, endless, http_client, pay, plan, user};
use crate::support::{Network, until};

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
    assert_eq!(looks(&net).await - before, 0);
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

async fn post(net: &Network, node: usize, query: &str, body: Value) -> (u16, Value) {
    net.http_at(node, &format!("/v1/transactions?{query}"), Some(body.to_string())).await
}

fn sent(transaction: &Transaction) -> Value {
    json!(JsonTransaction::from(transaction))
}

/// Demands that `reply` is what a request for the status gives, but for the height that each describes.
async fn assert_is_status(net: &Network, mut reply: Value, status: &str) {
    let path = format!("/v1/transactions/{}", reply["id"].as_str().unwrap());
    let least = format!("?min_final_height={}", reply["ended_height"]);
    let (_, asked) = net.http(&(path + &least), None).await;
    reply["height"] = asked["height"].clone();
    assert_eq!(reply, asked);
    assert_eq!((&reply["status"], &reply["final"]), (&json!(status), &json!(true)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_held_submission_gives_each_status_at_a_producer_and_at_a_follower() {
    let net = Network::start(&plan(3, 1));
    let contract = net.deploy_load().await;
    for (node, nonce) in [(0, 0), (3, 1)] {
        let payment = sent(&net.sign(pay(user(1).address(), 1)));
        let began = Instant::now();
        // Twice at once, and again once a block holds it.
        let twice =
            join_all([0, 1].map(|_| post(&net, node, "until=final", payment.clone()))).await;
        let again = post(&net, node, "until=final", payment.clone()).await;
        assert!(began.elapsed() < Duration::from_secs(4), "one was held to the end");
        for (code, reply) in twice.into_iter().chain([again]) {
            assert_eq!(code, 200, "{reply}");
            assert_is_status(&net, reply, "succeeded").await;
        }

        let too_much = sent(&net.sign(pay(contract, u128::MAX / 2)));
        let (code, refusal) = post(&net, node, "until=final", too_much.clone()).await;
        assert_eq!((code, &refusal["code"]), (422, &json!("cannot_pay")));

        let repeated = sent(&net.sign_with_nonce(nonce, pay(contract, 2)));
        let counts = sent(&net.sign(call(contract, "count", vec![], 1_000)));
        let fails = sent(&net.sign(call(contract, "missing", vec![], 1_000)));
        let list = json!([repeated, too_much, counts, repeated, fails, payment]);
        let (code, Value::Array(mut replies)) = post(&net, node, "until=final", list).await else {
            panic!("a list gets a list");
        };
        let refusal = replies.remove(1);
        assert_eq!((code, &refusal["verdict"]), (200, &json!("refused")), "{refusal}");
        let statuses = ["succeeded", "succeeded", "succeeded", "failed", "succeeded"];
        assert_eq!(replies.len(), statuses.len());
        for (reply, status) in replies.into_iter().zip(statuses) {
            assert_is_status(&net, reply, status).await;
        }
    }

    let began = Instant::now();
    for (action, status) in
        [(endless(contract), "running"), (call(contract, "count", vec![], 1_000), "waiting")]
    {
        let transaction = sent(&net.sign(action));
        for _ in 0..2 {
            let (_, reply) = post(&net, 0, "until=final", transaction.clone()).await;
            assert_eq!(reply["status"], status, "{reply}");
        }
    }
    assert!(began.elapsed() < Duration::from_secs(4), "one was held to the end");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_submission_whose_hold_has_ended_or_whose_client_has_left_outlives_a_crash() {
    let params = Params { block_time_ms: 2_000, ..Params::default() };
    let net = Network::start(&Plan::new(1, 0, params));
    // The next block is now a whole slot away.
    net.send(pay(user(1).address(), 1)).await;
    let [brief, left] = [2, 3].map(|it| net.sign(pay(user(1).address(), it)));
    let (code, reply) = post(&net, 0, "until=final&hold_ms=50", sent(&brief)).await;
    assert_eq!((code, &reply["status"]), (200, &json!("pending")), "{reply}");
    let leaving = post(&net, 0, "until=final", sent(&left));
    assert!(tokio::time::timeout(Duration::from_millis(500), leaving).await.is_err());
    net.devnet.node(0).kill().unwrap();
    net.devnet.node(0).start().unwrap();
    for transaction in [brief, left] {
        let info = net.client(0).wait(transaction.id(), FINAL, |_| {}).await.unwrap();
        assert_eq!(info.status, TxStatus::Succeeded);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_behind_refuses_at_once_or_keeps_the_request_until_it_has_caught_up() {
    let net = Network::start(&plan(1, 1));
    let payment = net.sign(pay(user(1).address(), 1));
    let path = format!("/v1/transactions/{}?until=final&hold_ms=25000&if_behind=", payment.id());
    net.devnet.node(0).pause().unwrap();
    until("the follower is behind", || net.devnet.node(1).status().filter(|it| it.stale));
    let (code, reply) = post(&net, 1, "until=final&if_behind=refuse", sent(&payment)).await;
    assert_eq!((code, &reply["code"]), (503, &json!("not_ready")), "{reply}");
    assert_eq!(net.devnet.node(1).status().unwrap().pending, 0);

    let resume = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        net.devnet.node(0).resume().unwrap();
    };
    let posting = post(&net, 1, "until=final&hold_ms=25000&if_behind=wait", sent(&payment));
    let asking = async { net.http_at(1, &format!("{path}wait"), None).await };
    let ((code, reply), (asked, _), ()) = tokio::join!(posting, asking, resume);
    assert_eq!((code, &reply["status"]), (200, &json!("succeeded")), "{reply}");
    assert!([200, 404].contains(&asked), "{asked}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_payment_with_a_long_hold_waits_at_a_full_node_until_a_block_has_made_room() {
    let params =
        Params { block_time_ms: 3_000, ordinary_units: Units(100_000), ..Params::default() };
    let net = Network::start(&Plan::new(1, 0, params));
    let payment = || net.sign(pay(user(1).address(), 1));
    let is_busy = |it: &Verdict| matches!(it, Verdict::Refused(it) if it.code == ErrorCode::Busy);
    let is_full = async || {
        let list = Vec::from_iter((0..1_000).map(|_| payment()));
        net.client.try_submit(&list).await.unwrap().iter().any(is_busy)
    };
    while !is_full().await {}
    let (code, reply) = post(&net, 0, "until=final&hold_ms=25000", sent(&payment())).await;
    assert_eq!((code, &reply["status"]), (200, &json!("succeeded")), "{reply}");
}
