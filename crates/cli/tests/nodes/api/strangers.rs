//! Strangers who hold every place and fill the lines, against a treasury with default options.

use std::fmt::Write;

use marrowgate_client::Signer;
use marrowgate_client::api::TxStatus;
use marrowgate_types::{Action, Address, Amount, Call, Hash, Height, Transaction, TxId, Units};

use super::harness::*;
use crate::support::Network;

const MEMBERS: u32 = 3_000;
const SPIN: &str = r#"(module (func (export "x") (loop (br 0))))"#;

fn member(index: u32) -> Address {
    Address(Hash::of(&index.to_le_bytes()).0)
}

fn tipped(contract: Address, method: &str, max_units: u64) -> Action {
    let (value, tip, max_units) = (Amount::ZERO, Amount(100), Units(max_units));
    Action::Call(Call { contract, method: method.into(), input: Vec::new(), value, max_units, tip })
}

/// The blocks from the first that held a call to the one in which it began.
async fn waited(net: &Network, id: TxId, since: Height) -> u64 {
    let started = net.client.transaction(id).await.unwrap().unwrap().started_height.unwrap();
    for height in since.0..started.0 {
        let outcomes = net.client.block_outcomes(Height(height)).await.unwrap().outcomes;
        if outcomes.iter().any(|outcome| outcome.id == id) {
            return started.0 - height;
        }
    }
    0
}

#[tokio::test]
async fn a_treasury_pays_and_short_calls_go_on_while_a_stranger_holds_every_place() {
    let net = Network::start(&plan(4, 0));
    let mut sheet = String::from("member,address,shares\n");
    (1..=MEMBERS).for_each(|it| writeln!(sheet, "m{it},{},1", member(it)).unwrap());
    std::fs::write(net.dir.path().join("members.csv"), sheet).unwrap();
    let fund: Address =
        serde_json::from_value(net.json("treasury create members.csv")["treasury"].take()).unwrap();
    net.send(pay(fund, 5_000_000_000)).await;
    let token = net.deploy_load().await;

    let stranger = Signer::new(net.devnet.genesis().chain(), user(9));
    net.send(pay(stranger.address(), 100_000_000_000)).await;
    let sign = |action| stranger.sign(action).unwrap();
    let deploy = Action::Deploy { code: wat::parse_str(SPIN).unwrap(), reads: Vec::new() };
    let deploys: Vec<_> = (0..510).map(|_| sign(deploy.clone())).collect();
    let send_all = async |all: &[Transaction]| {
        net.client.submit(all).await.unwrap();
        all.last().unwrap().id()
    };
    net.client.wait(send_all(&deploys).await, FINAL, |_| {}).await.unwrap();
    let spins = deploys.iter().map(|it| Address::of_contract(stranger.address(), it.body().nonce));
    send_all(&Vec::from_iter(spins.map(|it| sign(tipped(it, "x", 1_000_000))))).await;
    until(async || {
        (net.client.computations().await.unwrap().computations.len() == 499).then_some(())
    })
    .await;
    let long = net.begin(endless(token), TxStatus::Waiting).await;

    let since = long.height;
    send_all(&Vec::from_iter((0..3_000).map(|_| sign(tipped(fund, "propose", 2_000))))).await;
    let paid = net.json(&format!("treasury grant {fund} 1 --id g1 --wait none"));
    let payout: TxId = serde_json::from_value(paid["id"].clone()).unwrap();
    let ended = net.client.wait(payout, FINAL, |_| {}).await.unwrap();
    assert_eq!(ended.status, TxStatus::Succeeded);
    assert!(ended.ended_height > ended.started_height, "it needed a place");
    assert!(waited(&net, payout, since).await <= 2);
    assert_eq!(net.client.account(member(MEMBERS)).await.unwrap().balance.0, 1_000_000);

    net.send(call(token, "count", Vec::new(), 100)).await;
    assert_eq!(net.client.transaction(long.id).await.unwrap().unwrap().status, TxStatus::Waiting);
    net.json("audit --genesis genesis.json");
}
