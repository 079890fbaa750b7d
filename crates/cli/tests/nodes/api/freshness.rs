//! What a node says when it is cut off, paused, behind or restarted in a halt.

use std::time::Duration;

use marrowgate_client::api::{ErrorCode, JsonTransaction, Verdict, header};
use marrowgate_devnet::Plan;
use marrowgate_types::{Address, Amount, Body, Transaction};
use serde_json::json;
use tokio::time::sleep;

use super::harness::{call, http_client, pay, plan, until, user};
use crate::program::Ran;
use crate::support::Network;

fn as_json(transaction: &Transaction) -> Option<String> {
    serde_json::to_string(&JsonTransaction::from(transaction)).ok()
}

#[tokio::test]
async fn a_node_that_is_cut_off_shows_what_it_has_as_stale_and_denies_nothing() {
    let net = Network::start(&Plan { relays: true, ..plan(4, 1) });
    let (contract, to) = (net.deploy_load().await, user(1).address());
    net.devnet.partition(&[&[0, 1, 2], &[3], &[4]]);
    let paid = net.send(pay(to, 5_000)).await;
    let spends = Body { sender: to, ..net.body(0, pay(contract, 1)) }.sign(&user(1)).unwrap();
    let expires = Some(marrowgate_node::now());
    let late = Body { expires, ..net.body(1, pay(to, 1)) }.sign(net.devnet.key()).unwrap();
    let vote = net.sign(call(contract, "count", vec![], 1_000));
    let (sender, key) = (Address::of_member(contract, 1), Some(to));
    let new_key = Body { sender, key, ..net.body(0, pay(to, 0)) }.sign(&user(1)).unwrap();
    for node in [3, 4] {
        net.until_cut_off(node).await;
        let status = net.http_at(node, "/v1/status", None).await.1;
        assert!(status["ready"] == false && status["reason"].to_string().contains("cut off"));
        let (code, account) = net.http_at(node, &format!("/v1/accounts/{to}"), None).await;
        assert_eq!(
            (code, &account["balance"], &account["stale"]),
            (200, &json!("0"), &json!(true))
        );
        assert!(account["age_ms"].as_u64() > Some(3_000), "{account}");
        for (path, body) in [
            ("/v1/health".into(), None),
            (format!("/v1/accounts/{to}?max_age_ms=999999"), None),
            (format!("/v1/accounts/{to}?min_height={}", paid.height), None),
            (format!("/v1/transactions/{}", paid.id), None),
            (format!("/v1/accounts/{}/nonces/{}", paid.sender, paid.nonce), None),
            ("/v1/outcomes".into(), Some(json!({ "ids": [paid.id] }).to_string())),
            (format!("/v1/contracts/{contract}/simulate"), Some(r#"{"method":"count"}"#.into())),
            ("/v1/transactions".into(), as_json(&spends)),
            ("/v1/transactions".into(), as_json(&late)),
            ("/v1/transactions".into(), as_json(&vote)),
            ("/v1/transactions".into(), as_json(&new_key)),
        ] {
            let (code, reply) = net.http_at(node, &path, body).await;
            assert_eq!((code, &reply["code"]), (503, &json!("not_ready")), "{path}: {reply}");
        }
        let once = net.client(node).with_patience(Duration::ZERO);
        assert_eq!(once.account(to).await.unwrap_err().code(), Some(ErrorCode::NotReady));
        assert_eq!(once.allow_stale().account(to).await.unwrap().balance, Amount(0));
        assert!(once.stale_age() > Some(Duration::from_secs(3)));
    }
    let shown = net.json(&format!("balance {to} --api {}", net.apis(&[4])));
    assert_eq!((&shown["balance"], &shown["stale"]), (&json!("0"), &json!(true)));
    let decided = format!("contract call {contract} count --timeout 1s --api {}", net.apis(&[4]));
    net.run(&decided).assert_error("cut off");
    let moved = net.json(&format!("balance {to} --api {}", net.apis(&[4, 3, 1])));
    assert_eq!((&moved["balance"], moved.get("stale")), (&json!("5000"), None));

    net.devnet.heal();
    assert_eq!(net.client(4).account(to).await.unwrap().balance, Amount(5_000));
    net.client(3).health().await.unwrap();
}

#[tokio::test]
async fn a_node_that_wakes_from_a_pause_gives_the_current_answer_or_none() {
    let (net, to) = (Network::start(&plan(4, 1)), user(1).address());
    [3, 4].iter().for_each(|&node| net.devnet.node(node).pause().unwrap());
    let paid = net.send(pay(to, 5)).await;
    sleep(Duration::from_secs(4)).await;
    for node in [3, 4] {
        let paths = [format!("/v1/accounts/{to}/proof"), format!("/v1/transactions/{}", paid.id)];
        let wake = async {
            sleep(Duration::from_millis(200)).await;
            net.devnet.node(node).resume().unwrap();
        };
        let mut balance = net.command(&format!("balance {to} --json --api {}", net.apis(&[node])));
        let balance = std::thread::spawn(move || Ran::of(&mut balance));
        let (proof, status, ()) = tokio::join!(
            net.http_at(node, &paths[0], None),
            net.http_at(node, &paths[1], None),
            wake
        );
        assert!(proof.0 == 503 || proof.1["balance"] == "5", "{proof:?}");
        assert!(status.0 == 503 || status.1["status"] == "succeeded", "{status:?}");
        let shown = balance.join().unwrap();
        let is_true = || (shown.json()["balance"] == "5") != shown.json()["stale"].is_boolean();
        assert!(!shown.succeeded || is_true(), "{}", shown.out);
    }
}

#[tokio::test]
async fn nodes_that_restart_in_a_halt_say_so_and_serve_what_is_final() {
    let (net, to) = (Network::start(&plan(4, 1)), user(1).address());
    let paid = net.send(pay(to, 5)).await;
    for node in [1, 4] {
        let later = paid.height.0 + 5;
        until(async || {
            (net.client(node).status().await.ok()?.final_height.0 > later).then_some(())
        })
        .await;
    }
    [2, 3].iter().for_each(|&node| net.devnet.node(node).kill().unwrap());
    for node in [1, 4] {
        net.devnet.node(node).restart().unwrap();
    }
    for node in [1, 4] {
        net.client(node).status().await.unwrap();
        net.until_cut_off(node).await;
        let (code, health) = net.http_at(node, "/v1/health", None).await;
        assert!(code == 503 && health["message"].to_string().contains("chain has stopped"));
        assert_eq!(net.http_at(node, "/v1/blocks/1", None).await.1["final"], true);
        assert_eq!(net.http_at(node, &format!("/v1/accounts/{to}"), None).await.1["balance"], "5");
    }
}

#[tokio::test]
async fn a_new_client_of_any_node_sees_what_another_has_just_seen_final() {
    let (net, to) = (Network::start(&plan(4, 2)), user(1).address());
    for paid in 1..=12 {
        net.send(pay(to, 1)).await;
        let balance = net.client(paid % 6).account(to).await.unwrap().balance;
        assert_eq!(balance, Amount(paid as u128));
    }
}

#[tokio::test]
async fn the_next_nonce_counts_what_the_node_has_just_accepted() {
    let (net, to) = (Network::start(&plan(1, 0)), user(1).address());
    for expected in 0..40 {
        let nonce = net.client.next_nonce(net.signer.address()).await.unwrap();
        assert_eq!(nonce.0, expected);
        let sent = net.client.try_submit(&[net.sign_with_nonce(nonce.0, pay(to, 1))]).await;
        assert_eq!(sent.unwrap(), [Verdict::Accepted]);
    }
}

#[tokio::test]
async fn a_large_nonce_survives_json_and_every_reply_names_its_height() {
    let (net, nonce) = (Network::start(&plan(1, 0)), (1u64 << 53) + 1);
    let sent = net.sign_with_nonce(nonce, pay(user(1).address(), 1));
    assert!(as_json(&sent).unwrap().contains(&format!(r#""nonce":"{nonce}""#)));
    assert!(net.http("/v1/transactions", as_json(&sent)).await.1["height"].is_u64());
    let status = net.http(&format!("/v1/transactions/{}", sent.id()), None).await.1;
    assert_eq!(status["nonce"], nonce.to_string());
    for path in ["/v1/status", "/v1/health", "/v1/genesis"] {
        assert!(net.http(path, None).await.1["height"].is_u64(), "{path}");
    }
    let refused = http_client().get(format!("{}/v1/blocks/x", net.client.url())).send().await;
    assert!(refused.unwrap().headers().contains_key(header::HEIGHT));
}

#[tokio::test]
async fn a_follower_that_lacks_the_latest_block_does_not_call_a_funded_key_poor() {
    let (net, to) = (Network::start(&Plan { relays: true, ..plan(1, 1) }), user(1).address());
    let spends = Body { sender: to, ..net.body(0, pay(user(2).address(), 1)) };
    let spends = as_json(&spends.sign(&user(1)).unwrap());
    until(async || {
        (net.http_at(1, "/v1/transactions", spends.clone()).await.0 == 422).then_some(())
    })
    .await;
    net.devnet.partition(&[&[0], &[1]]);
    net.send(pay(to, 1_000_000)).await;
    let (code, reply) = net.http_at(1, "/v1/transactions", spends).await;
    assert_eq!((code, &reply["code"]), (503, &json!("not_ready")), "{reply}");
}

#[tokio::test]
async fn a_node_that_has_just_been_cut_off_does_not_waive_a_demand() {
    let (net, to) = (Network::start(&Plan { relays: true, ..plan(1, 1) }), user(1).address());
    net.client(1).account(to).await.unwrap();
    net.devnet.partition(&[&[0], &[1]]);
    net.send(pay(to, 5)).await;
    let (code, reply) = net.http_at(1, &format!("/v1/accounts/{to}?max_age_ms=0"), None).await;
    assert_eq!((code, &reply["code"]), (503, &json!("not_ready")), "{reply}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_ends_once_its_node_is_cut_off_and_the_client_says_so() {
    let net = Network::start(&Plan { relays: true, ..plan(1, 1) });
    let url = format!("{}/v1/events?only=blocks", net.api(1));
    let stream = super::harness::http_client().get(url).send().await.unwrap();
    let client = net.client(1).with_patience(Duration::from_secs(1));
    let mut events = client.block_events(marrowgate_types::Height::ZERO);
    events.next().await.unwrap();
    net.devnet.partition(&[&[0], &[1]]);
    let error = async {
        loop {
            if let Err(error) = events.next().await {
                return error;
            }
        }
    };
    let both = async { tokio::join!(stream.bytes(), error) };
    let (text, error) = tokio::time::timeout(crate::support::PATIENCE, both).await.unwrap();
    assert!(text.is_ok() && error.to_string().contains("cut off"), "{error}");
}

#[tokio::test]
async fn a_block_that_a_stream_has_given_is_demanded_of_later_reads() {
    let net = Network::start(&plan(1, 0));
    let client = net.client(0);
    let start = client.status().await.unwrap().final_height;
    let mut events = client.block_events(start);
    for _ in 0..10 {
        use marrowgate_client::api::Event::{Confirmed, Final};
        let (Confirmed(block) | Final(block)) = events.next().await.unwrap() else { continue };
        assert!(client.height() >= block.height);
    }
}

#[tokio::test]
async fn a_sender_who_is_short_by_what_the_node_holds_pending_cannot_pay() {
    let (net, payer) = (Network::start(&plan(1, 0)), user(1).address());
    net.send(pay(payer, 5_000)).await;
    let spend = |(nonce, amount)| {
        let body = Body { sender: payer, ..net.body(nonce, pay(user(2).address(), amount)) };
        body.sign(&user(1)).unwrap()
    };
    let verdicts = net.client.try_submit(&[(0, 4_000), (1, 4_000), (2, 6_000)].map(spend)).await;
    let [Verdict::Accepted, Verdict::Refused(here), Verdict::Refused(anywhere)] =
        &verdicts.clone().unwrap()[..]
    else {
        panic!("{verdicts:?}")
    };
    assert_eq!([here.code, anywhere.code], [ErrorCode::CannotPay; 2]);
}
