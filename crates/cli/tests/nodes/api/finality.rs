//! What a node says while it cannot know, or the chain cannot save.

use std::time::Duration;

use marrowgate_client::api::{ErrorCode, Level, TxStatus};
use marrowgate_client::{Error, Wait};
use marrowgate_types::Amount;

use super::harness::{CONFIRMED, FINAL, pay, plan, until, user};
use crate::support::{Network, Running};

#[tokio::test]
async fn a_confirmed_transaction_is_not_final_until_a_final_quorum_is_back() {
    let net = Network::start(&plan(5, 0));
    // The two may die with the last votes on a block, and nobody then knows the final state.
    let mut payees = (10..20).map(|index| user(index).address());
    let (to, info) = loop {
        let to = payees.next().expect("the final state is known after some loss of the quorum");
        net.send(pay(user(2).address(), 1)).await;
        [3, 4].iter().for_each(|&node| net.devnet.node(node).kill().unwrap());
        let transfer = net.signer.sign(pay(to, 5)).unwrap();
        let info = net.client.send(&transfer, CONFIRMED, |_| {}).await.unwrap();
        assert_eq!((info.status, info.r#final), (TxStatus::Succeeded, false));
        match net.client(0).with_patience(Duration::from_secs(5)).account(to).await {
            Ok(account) => {
                assert_eq!(account.balance, Amount(0));
                break (to, info);
            }
            Err(error) => assert!(error.to_string().contains("may be final"), "{error}"),
        }
        [3, 4].iter().for_each(|&node| net.devnet.node(node).start().unwrap());
    };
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

#[test]
fn a_treasurys_command_keeps_its_time_out_while_an_earlier_call_is_not_final() {
    let net = Network::start(&plan(5, 0));
    let treasury = super::payments::new_treasury(&net)["treasury"].take();
    let treasury = treasury.as_str().unwrap();
    net.json(&format!("transfer {treasury} 10"));
    [3, 4].iter().for_each(|&node| net.devnet.node(node).kill().unwrap());
    let withdraw = format!("treasury withdraw {treasury} {} 5 --id rent", user(1).address());
    net.run(&format!("{withdraw} --wait confirmed"));
    let mut again = Running(net.command(&format!("{withdraw} --timeout 1s")).spawn().unwrap());
    assert!(!crate::support::until("it to end", || again.0.try_wait().unwrap()).success());
}
