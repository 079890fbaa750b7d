//! What a node says while it cannot know, or the chain cannot save.

use std::time::{Duration, Instant};

use marrowgate_client::api::{ErrorCode, Level, TxStatus};
use marrowgate_client::{Error, Wait};
use marrowgate_devnet::Plan;
use marrowgate_types::{Amount, Params};

use super::harness::{CONFIRMED, FINAL, pay, plan, until, user};
use crate::support::Network;

/// Leaves three of five producers, who confirm blocks and make none final.
fn lose_finality(net: &Network) {
    [3, 4].iter().for_each(|&node| net.devnet.node(node).kill().unwrap());
}

#[tokio::test]
async fn a_confirmed_transaction_is_not_final_until_a_final_quorum_is_back() {
    // Two that die with the last votes on a block leave the final state unknown, so they die between blocks.
    let net = Network::start(&Plan::new(5, 0, Params::default()));
    let (to, first) = (user(1).address(), net.heights(0).0.next());
    let is_saved = |node| net.heights(node).1 >= first;
    until(async || (0..5).all(is_saved).then_some(())).await;
    lose_finality(&net);
    let info = net.client.send(&net.sign(pay(to, 5)), CONFIRMED, |_| {}).await.unwrap();
    assert_eq!((info.status, info.r#final), (TxStatus::Succeeded, false));
    let brisk = net.client(0).with_patience(Duration::from_secs(5));
    assert_eq!(brisk.account(to).await.unwrap().balance, Amount(0));
    let (height, confirmed) = (info.ended_height.unwrap(), net.client.at(Level::Confirmed));
    assert_eq!(confirmed.account(to).await.unwrap().balance, Amount(5));
    assert_eq!(net.client.block(height).await.unwrap_err().code(), Some(ErrorCode::NotFound));
    assert!(!confirmed.block(height).await.unwrap().r#final);
    assert!(net.run(&format!("status {}", info.id)).out.contains("not final yet"));
    let brief = Wait { timeout: Some(Duration::from_millis(500)), ..FINAL };
    let waited = net.client.wait(info.id, brief, |_| {}).await;
    assert!(matches!(waited, Err(Error::OutcomeUnknown { id, .. }) if id == info.id));

    net.devnet.node(3).start().unwrap();
    let saved = net.client.wait(info.id, FINAL, |_| {}).await.unwrap();
    assert_eq!((saved.r#final, saved.ended_height), (true, Some(height)));
}

#[tokio::test]
async fn a_node_that_has_not_caught_up_serves_only_its_status_and_metrics() {
    let net = Network::start(&plan(1, 1));
    let paid = net.send(pay(user(1).address(), 1)).await;
    net.devnet.node(0).kill().unwrap();
    net.devnet.node(1).restart().unwrap();
    assert!(!net.client(1).status().await.unwrap().ready);
    let once = net.client(1).with_patience(Duration::ZERO);
    assert!(once.metrics().await.unwrap().contains("process_cpu_seconds_total"));
    let refusals = [
        once.account(paid.sender).await.err(),
        once.transaction(paid.id).await.err(),
        once.try_submit(&[net.sign_with_nonce(0, pay(paid.sender, 1))]).await.err(),
        once.block_events(paid.height).next().await.err(),
    ];
    assert_eq!(refusals.map(|error| error?.code()), [Some(ErrorCode::NotReady); 4]);

    net.devnet.node(0).start().unwrap();
    let seen = until(async || once.transaction(paid.id).await.ok()?.filter(|info| info.r#final));
    assert_eq!(seen.await.outcome(), paid.outcome());
}

/// Five producers, and a treasury of theirs with 10 coins.
fn with_a_treasury() -> (Network, String) {
    let net = Network::start(&plan(5, 0));
    let treasury = super::payments::new_treasury(&net)["treasury"].as_str().unwrap().to_owned();
    net.json(&format!("transfer {treasury} 10"));
    (net, treasury)
}

#[test]
fn a_treasurys_command_keeps_its_time_out_while_an_earlier_call_is_not_final() {
    let (net, treasury) = with_a_treasury();
    lose_finality(&net);
    let withdraw = format!("treasury withdraw {treasury} {} 5 --id rent", user(1).address());
    let times_out = |words| {
        let (start, again) = (Instant::now(), net.run(&format!("{withdraw} --timeout 1s")));
        again.assert_error(words);
        assert!(start.elapsed() < Duration::from_secs(10), "{:?}", start.elapsed());
    };
    let first = net.json(&format!("{withdraw} --wait confirmed"));
    assert!(first["decision"] == "done" && first["final"] == false, "{first}");
    times_out("is unknown, because the time");
    // No attempt is made until the cancel of the one before is final.
    let next = first["nonce"].as_u64().unwrap() + 1;
    net.json(&format!("cancel --nonce {next} --wait confirmed"));
    times_out("it has stopped making progress");
}

#[test]
fn officers_who_wait_only_for_confirmation_approve_and_repeat_a_payment_without_finality() {
    let (net, treasury) = with_a_treasury();
    let bob = net.json("key new bob.json")["address"].as_str().unwrap().to_owned();
    net.json(&format!("transfer {bob} 100"));
    net.json(&format!("transfer {} 0 --key bob.json", net.signer.address()));
    net.json(&format!("treasury officers {treasury} {} {bob} --threshold 2", net.signer.address()));
    lose_finality(&net);
    let dividend = format!("treasury dividend {treasury} 5 --id q1 --wait confirmed --timeout 30s");
    let turns = ["", "", "--key bob.json", "--key bob.json", ""];
    let decisions = turns.map(|key| net.json(&format!("{dividend} {key}"))["decision"].take());
    assert_eq!(decisions, ["pending", "pending", "done", "already_done", "already_done"]);
    let paid = net.json(&format!("balance {} --at confirmed", user(1).address()));
    assert_eq!(paid["balance"], "5000000");
}
