//! A verdict is true: what is called refused was not stored, and what is called pending is in no block.

use marrowgate_client::api::{ErrorCode, JsonTransaction, TxStatus, Verdict};
use marrowgate_types::{Action, Body, ChainId, Nonce, Signature, Transaction, Units};
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use super::harness::{FINAL, call, endless, pay, plan, until, user};
use crate::support::Network;

fn transfers(net: &Network, count: usize) -> Vec<Transaction> {
    (0..count).map(|_| net.sign(pay(user(1).address(), 1))).collect()
}

async fn post(net: &Network, node: usize, sent: &[Transaction]) -> (u16, Value) {
    let list = json!(Vec::from_iter(sent.iter().map(JsonTransaction::from)));
    net.http_at(node, "/v1/transactions", Some(list.to_string())).await
}

#[tokio::test]
async fn a_list_whose_reply_has_no_room_is_refused_before_any_of_it_is_stored() {
    let net = Network::start(&plan(1, 0));
    let text = r#"(module (import "marrowgate" "output" (func $output (param i32 i32)))
        (memory (export "memory") 16)
        (func (export "long") (call $output (i32.const 0) (i32.const 1047552))))"#;
    let deploy = Action::Deploy { code: wat::parse_str(text).unwrap(), reads: vec![] };
    let (contract, body) = (net.send(deploy).await.contract.unwrap(), r#"{"method":"long"}"#);
    let view = format!(
        "POST /v1/contracts/{contract}/view HTTP/1.1\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    let mut unread = Vec::new();
    let refused = until(async || {
        for _ in 0..16 {
            let host = net.client.url().trim_start_matches("http://");
            let mut stream = TcpStream::connect(host).await.unwrap();
            // The system's buffers take the first few replies.
            stream.write_all(view.repeat(8).as_bytes()).await.unwrap();
            unread.push(stream);
        }
        let sent = transfers(&net, 3_000);
        let reply = post(&net, 0, &sent).await.1;
        reply["message"].to_string().contains("sending replies").then_some(sent)
    });
    let ids = Vec::from_iter(refused.await.iter().map(Transaction::id));
    drop(unread);
    let outcomes = net.client.outcomes(&ids).await.unwrap();
    assert_eq!(outcomes.iter().flatten().count(), 0);
}

#[tokio::test]
async fn a_call_that_no_second_node_keeps_is_not_called_refused() {
    let mut plan = plan(3, 0);
    // A node takes calls for three block times after it has last heard from the others.
    plan.params.block_time_ms = 2_000;
    let net = Network::start(&plan);
    let contract = net.deploy_load().await;
    net.begin(endless(contract), TxStatus::Running).await;
    let waiting = [net.sign(call(contract, "count", vec![], 1_000))];
    [1, 2].iter().for_each(|&node| net.devnet.node(node).pause().unwrap());
    let first = post(&net, 0, &waiting).await.1;
    net.until_cut_off(0).await;
    let again = post(&net, 0, &waiting).await.1;
    for reply in [first, again] {
        let one = &reply["transactions"][0];
        assert_eq!([&one["verdict"], &one["code"]], ["unknown", "in_doubt"], "{reply}");
    }
}

#[tokio::test]
async fn an_acknowledgement_says_how_many_nodes_hold_the_transaction() {
    for (producers, holders_of_call) in [(1, 1), (3, 2)] {
        let net = Network::start(&plan(producers, 0));
        let contract = net.deploy_load().await;
        net.begin(endless(contract), TxStatus::Running).await;
        let sent = [pay(user(1).address(), 1), call(contract, "count", vec![], 1_000)];
        let sent = sent.map(|action| net.sign(action));
        let reply = post(&net, 0, &sent).await.1;
        let holders =
            |reply: &Value| [0, 1].map(|at| reply["transactions"][at]["holders"].as_u64());
        assert_eq!(holders(&reply), [Some(1), Some(holders_of_call)], "{reply}");

        let more = [net.sign(call(contract, "count", vec![], 1_000))];
        let request = reqwest::Client::new().post(format!("{}/v1/transactions", net.api(0)));
        let request = request.header("content-type", "application/octet-stream");
        let reply = request.body(marrowgate_types::encode(&more.to_vec())).send().await.unwrap();
        assert_eq!(reply.headers()["marrowgate-holders"], holders_of_call.to_string());
    }
}

#[tokio::test]
async fn a_client_that_waits_sends_again_what_was_lost_with_its_only_holder() {
    let net = Network::start(&plan(1, 1));
    let (client, sent) = (net.client(1), transfers(&net, 2));
    client.send(&sent[0], FINAL, |_| {}).await.unwrap();
    // The follower takes seconds to notice a pause, and acknowledges meanwhile.
    net.devnet.node(0).pause().unwrap();
    client.submit(&sent[1..]).await.unwrap();
    [1, 0].iter().for_each(|&node| net.devnet.node(node).kill().unwrap());
    net.devnet.node(1).wipe().unwrap();
    net.devnet.start_all().unwrap();
    let ended = client.wait(sent[1].id(), FINAL, |_| {}).await.unwrap();
    assert_eq!(ended.status, TxStatus::Succeeded);
}

#[tokio::test]
async fn a_full_node_takes_a_cancel_and_refuses_nothing_that_it_holds() {
    let mut plan = plan(3, 0);
    (plan.params.block_time_ms, plan.settings.chain.pool_bytes) = (5_000, 1 << 20);
    let net = Network::start(&plan);
    [1, 2].iter().for_each(|&node| net.devnet.node(node).pause().unwrap());
    let many = transfers(&net, 10_000);
    let verdicts = net.client.try_submit(&many).await.unwrap();
    assert!(matches!(verdicts.last(), Some(Verdict::Refused(it)) if it.code == ErrorCode::Busy));

    let Nonce(nonce) = many[0].body().nonce;
    let cancel = net.sign_with_nonce(nonce, Action::Cancel { nonce: Nonce(nonce) });
    let (_, reply) = post(&net, 0, &[cancel, many[1].clone(), many[9_999].clone()]).await;
    let verdicts = [0, 1, 2].map(|at| reply["transactions"][at]["verdict"].as_str());
    assert!(
        matches!(verdicts, [Some("accepted"), Some("unknown" | "accepted"), Some("refused")]),
        "{reply}"
    );
}

#[tokio::test]
async fn what_became_final_in_blocks_that_a_state_sync_skipped_is_not_called_pending() {
    let mut plan = plan(1, 1);
    plan.params.ordinary_units = Units(100_000);
    plan.settings.chain.archive = Some(false);
    (plan.settings.chain.checkpoint_blocks, plan.settings.chain.sync_gap_blocks) = (4, 8);
    let net = Network::start(&plan);
    let sent = transfers(&net, 1_000);
    net.devnet.node(0).kill().unwrap();
    net.client(1).try_submit(&sent).await.unwrap();
    until(async || (net.devnet.node(1).status().unwrap().pending == 1_000).then_some(())).await;
    net.devnet.node(1).kill().unwrap();
    net.devnet.node(0).start().unwrap();
    net.client.send_all(&sent, FINAL, |_| {}).await.unwrap();
    let far = net.heights(0).1.0 + 30;
    until(async || (net.heights(0).1.0 >= far).then_some(())).await;

    net.devnet.node(1).start().unwrap();
    let ids = Vec::from_iter(sent.iter().map(Transaction::id));
    let outcomes = net.client(1).outcomes(&ids).await.unwrap();
    assert!(outcomes.iter().flatten().all(|it| it.status != TxStatus::Pending));
    let verdicts = net.client(1).try_submit(&sent).await.unwrap();
    assert!(verdicts.iter().all(|it| matches!(it, Verdict::Known | Verdict::Unknown(_))));
}

#[tokio::test]
async fn another_chains_transaction_is_refused_as_that_though_its_nonce_is_used_here() {
    let net = Network::start(&plan(1, 0));
    let ours = transfers(&net, 1);
    net.client.send_all(&ours, FINAL, |_| {}).await.unwrap();
    let foreign = Body { chain: ChainId::ZERO, ..ours[0].body().clone() };
    let verdicts = net.client.try_submit(&[foreign.sign(net.devnet.key()).unwrap()]).await.unwrap();
    assert!(
        matches!(&verdicts[..], [Verdict::Refused(it)] if it.code == ErrorCode::WrongChain),
        "{verdicts:?}"
    );
}

#[tokio::test]
async fn final_repeats_among_other_transactions_leave_each_its_own_verdict() {
    let net = Network::start(&plan(1, 0));
    let old = transfers(&net, 20);
    net.client.try_submit(&old).await.unwrap();
    net.send(pay(user(1).address(), 1)).await;
    // The first repeats go the long way, and have the later ones screened.
    for _ in 0..3 {
        let new = transfers(&net, 2);
        let forged = Transaction::new(new[1].body().clone(), Signature::ZERO).unwrap();
        let sent = [&old[..10], &new[..1], &old[10..], &[forged]].concat();
        let mut verdicts = net.client.try_submit(&sent).await.unwrap();
        let Some(Verdict::Refused(why)) = verdicts.pop() else { panic!("a forgery was taken") };
        assert_eq!((why.code, verdicts.remove(10)), (ErrorCode::BadSignature, Verdict::Accepted));
        assert_eq!(verdicts, vec![Verdict::Known; 20]);
    }
}
