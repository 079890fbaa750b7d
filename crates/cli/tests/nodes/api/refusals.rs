//! Bad and excessive requests: each gets a clear refusal, and the node serves on.

use std::time::Duration;

use marrowgate_client::api::{CallRequest, ErrorCode, JsonTransaction, Verdict, limits};
use marrowgate_types::{
    Action, Body, ChainId, MAX_CODE_BYTES, Signature, Timestamp, Transaction, Units,
};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::harness::{FINAL, endless, pay, plan, until, user};
use crate::support::{self, Network};

fn as_json(transaction: &Transaction) -> Value {
    serde_json::to_value(JsonTransaction::from(transaction)).unwrap()
}

#[tokio::test]
async fn each_bad_transaction_gets_its_own_verdict_and_the_good_one_goes_through() {
    let net = Network::start(&plan(1, 0));
    let (key, transfer) = (net.devnet.key(), || pay(user(1).address(), 1));
    let deploy = |nonce, text: &str| {
        net.sign_with_nonce(
            nonce,
            Action::Deploy { code: wat::parse_str(text).unwrap(), reads: vec![] },
        )
    };
    let good = net.sign_with_nonce(0, transfer());
    let poor = Body { sender: user(2).address(), ..net.body(1, transfer()) };
    let foreign = Body { chain: ChainId::ZERO, ..net.body(2, transfer()) };
    let expired = Body { expires: Some(Timestamp(1)), ..net.body(3, transfer()) };
    let simd = r#"(module (memory (export "memory") 1) (func (param v128)))"#;
    let imports = r#"(module (import "env" "clock" (func)) (memory (export "memory") 1))"#;
    let bad = [
        (
            Transaction::new(net.body(4, transfer()), Signature([1; 64])).unwrap(),
            "bad_signature",
            "key",
        ),
        (foreign.sign(key).unwrap(), "wrong_chain", "chain"),
        (poor.sign(&user(2)).unwrap(), "cannot_pay", "needs"),
        (expired.sign(key).unwrap(), "expired", "expire"),
        (deploy(5, simd), "bad_module", "SIMD"),
        (deploy(6, imports), "bad_module", "clock"),
    ];
    let mut oversized = as_json(&bad[5].0);
    oversized["action"]["code"] = "00".repeat(MAX_CODE_BYTES + 1).into();
    let mut cases = vec![(oversized, "too_large", "module")];
    cases.extend(bad.iter().map(|(transaction, code, word)| (as_json(transaction), *code, *word)));

    let all: Value = cases.iter().map(|case| case.0.clone()).chain([as_json(&good)]).collect();
    let (status, reply) = net.http("/v1/transactions", Some(all.to_string())).await;
    let verdicts = reply["transactions"].as_array().unwrap();
    assert_eq!((status, verdicts.len()), (200, cases.len() + 1));
    assert_eq!(
        verdicts[cases.len()],
        json!({ "id": good.id(), "verdict": "accepted", "holders": 1 })
    );
    for ((transaction, code, word), verdict) in cases.iter().zip(verdicts) {
        assert!(
            verdict["code"] == *code && verdict["message"].to_string().contains(word),
            "{verdict}"
        );
        let (status, alone) = net.http("/v1/transactions", Some(transaction.to_string())).await;
        assert!((400..500).contains(&status) && alone["code"] == *code, "{alone}");
    }
    assert!(net.client.wait(good.id(), FINAL, |_| {}).await.unwrap().failure.is_none());
    assert_eq!(net.client.transaction(bad[0].0.id()).await.unwrap(), None);
}

#[tokio::test]
async fn malformed_and_oversized_requests_are_refused_with_their_cause() {
    let net = Network::start(&plan(1, 0));
    let address = user(1).address();
    let ids = json!({ "ids": vec!["0".repeat(64); limits::OUTCOME_IDS + 1] });
    for (path, body, status, word) in [
        ("/v1/accounts/mg1nope".into(), None, 400, "address"),
        (format!("/v1/accounts/{address}?at=soon"), None, 400, "confirmed"),
        ("/v1/blocks/99999999".into(), None, 404, "not final yet"),
        ("/v1/transactions/12".into(), None, 400, "64 hexadecimal"),
        ("/v2/status".into(), None, 404, "openapi"),
        (format!("/v1/contracts/{address}"), None, 404, "no contract"),
        ("/v1/transactions".into(), Some(r#"{"nonce":1}"#.into()), 400, "missing field"),
        ("/v1/transactions".into(), Some("[".repeat(limits::SUBMIT_BYTES + 1)), 413, "at most"),
        ("/v1/outcomes".into(), Some(ids.to_string()), 413, "at most"),
        ("/v1/balances".into(), Some(r#"{"height":99999,"addresses":[]}"#.into()), 410, "held"),
    ] {
        let reply = net.http(&path, body).await;
        assert!(
            reply.0 == status && reply.1["message"].to_string().contains(word),
            "{path}: {reply:?}"
        );
    }
}

#[tokio::test]
async fn an_argument_that_is_given_twice_is_refused_by_the_node_and_the_command() {
    let net = Network::start(&plan(1, 0));
    let (contract, args) = (net.deploy_load().await, r#"{"count":1,"seed":2,"count":3}"#);
    for route in ["view", "simulate"] {
        let body = format!(r#"{{"method":"write_keys","args":{args}}}"#);
        let (status, reply) =
            net.http(&format!("/v1/contracts/{contract}/{route}"), Some(body)).await;
        assert!(status == 400 && reply["message"].to_string().contains("given twice"), "{reply}");
    }
    let call = format!("contract call {contract} write_keys {args}");
    assert!(support::refusal(net.dir.path(), &call).contains("the key \"count\" is given twice"));
}

#[tokio::test]
async fn an_endless_run_stops_at_the_nodes_limit_and_says_whose_limit_it_was() {
    let mut plan = plan(1, 0);
    plan.settings.api.max_simulation_units = Units(300_000);
    let net = Network::start(&plan);
    let contract = net.deploy_load().await;
    let Action::Call(call) = endless(contract) else { unreachable!() };
    let mut request = CallRequest::new(call.method, call.input);
    let capped = net.client.simulate(contract, &request).await.unwrap_err();
    assert!(capped.code() == Some(ErrorCode::TooLarge) && capped.to_string().contains("300000"));
    request.max_units = Some(Units(200_000));
    let failure = net.client.simulate(contract, &request).await.unwrap().failure.unwrap();
    assert_eq!((failure.code.as_str(), failure.step), ("out_of_units", Some(20)));
}

#[tokio::test]
async fn idle_connections_give_way_to_new_ones() {
    let mut plan = plan(1, 0);
    plan.settings.api.max_connections = 40;
    let net = Network::start(&plan);
    // Each of these keeps its connection, which would otherwise last for 30 s.
    let (mut idle, mut refusals) = (Vec::new(), 0);
    while idle.len() < 120 {
        let client = net.client(0).with_patience(Duration::ZERO);
        match client.status().await {
            Ok(_) => idle.push(client),
            Err(_) => refusals += 1,
        }
        // A refusal takes 200 ms, and only connections under a second old keep their places.
        assert!(refusals <= 20, "only {} clients were served", idle.len());
    }
}

#[tokio::test]
async fn connections_past_the_limit_are_told_to_retry_and_silent_ones_delay_nobody() {
    let mut plan = plan(1, 0);
    plan.settings.api.max_connections = 40;
    let net = Network::start(&plan);
    let host = net.client.url().trim_start_matches("http://");
    let stall = async || {
        let mut stream = TcpStream::connect(host).await.unwrap();
        let head = "POST /v1/transactions HTTP/1.1\r\ncontent-length: 4000000\r\n\r\n[";
        stream.write_all(head.as_bytes()).await.unwrap();
        stream
    };
    let mut stalled = Vec::new();
    for _ in 0..30 {
        stalled.push(stall().await);
    }
    let many: Vec<_> =
        (0..500).map(|nonce| net.sign_with_nonce(nonce, pay(user(1).address(), 1))).collect();
    assert_eq!(net.client.try_submit(&many).await.unwrap(), vec![Verdict::Accepted; 500]);

    let refusal = until(async || {
        stalled.push(stall().await);
        net.client(0).with_patience(Duration::ZERO).status().await.err()
    });
    let refusal = refusal.await;
    assert_eq!(refusal.code(), Some(ErrorCode::Busy), "{refusal}");
    let mut reply = String::new();
    stalled[0].read_to_string(&mut reply).await.unwrap();
    assert!(reply.starts_with("HTTP/1.1 429") && reply.contains("did not arrive"), "{reply}");
    net.client(0).status().await.unwrap();
}

#[tokio::test]
async fn a_full_node_refuses_at_once_and_the_client_sends_the_rest_later() {
    let mut plan = plan(3, 0);
    plan.settings.chain.pool_bytes = 1 << 20;
    let net = Network::start(&plan);
    [1, 2].iter().for_each(|&node| net.devnet.node(node).pause().unwrap());
    let many: Vec<_> =
        (0..10_000).map(|nonce| net.sign_with_nonce(nonce, pay(user(1).address(), 1))).collect();
    let verdicts = net.client.try_submit(&many).await.unwrap();
    let Some(Verdict::Refused(problem)) = verdicts.last() else { panic!("the pool took them all") };
    assert!(problem.code == ErrorCode::Busy && problem.retry_after_ms.is_some(), "{problem:?}");
    [1, 2].iter().for_each(|&node| net.devnet.node(node).resume().unwrap());
    net.client.send_all(&many, FINAL, |_| {}).await.unwrap();
    assert_eq!(net.client.account(user(1).address()).await.unwrap().balance.0, 10_000);
}

#[tokio::test]
async fn a_transaction_of_countless_values_is_refused_before_it_is_parsed() {
    let net = Network::start(&plan(1, 0));
    let lone = format!(r#"{{"action":{{"type":"reserve","x":[{}0]}}}}"#, "0,".repeat(100_000));
    for body in [format!("[{lone}]"), lone] {
        let (status, reply) = net.http("/v1/transactions", Some(body)).await;
        assert_eq!(status, 413, "{reply}");
    }
}
