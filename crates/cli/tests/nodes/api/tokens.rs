//! A token through the commands, on a real node.

use marrowgate_client::api::TxStatus;
use marrowgate_client::{Signer, Wait};
use marrowgate_types::{Action, Address, Amount, Hash, SecretKey, Tokens, Transaction};
use serde_json::Value;

use super::harness::{call, pay, plan, user};
use crate::support::Network;

/// Burns what is attached, and mints 1 for each of 300 accounts and 5 coins' worth for its caller.
pub(crate) const ISSUER: &str = r#"(module
  (import "marrowgate" "context" (func $context (param i32)))
  (import "marrowgate" "token_accept" (func $accept (param i32) (result i32)))
  (import "marrowgate" "token_burn" (func $burn (param i32)))
  (import "marrowgate" "token_mint" (func $mint (param i32 i32)))
  (memory (export "memory") 1)
  (data (i32.const 16) "\01")
  (data (i32.const 32) "\40\4b\4c")
  (func (export "issue")
    (call $context (i32.const 256))
    (if (call $accept (i32.const 96)) (then (call $burn (i32.const 128))))
    (call $mint (i32.const 256) (i32.const 32))
    (loop $payees
      (call $mint (i32.const 64) (i32.const 16))
      (i32.store (i32.const 64) (i32.add (i32.load (i32.const 64)) (i32.const 1)))
      (br_if $payees (i32.lt_u (i32.load (i32.const 64)) (i32.const 300))))))"#;

#[tokio::test]
async fn a_token_is_sent_once_attached_proven_listed_and_audited() {
    let (net, dir) = (Network::start(&plan(1, 0)), tempfile::tempdir().unwrap());
    let (module, genesis) = (dir.path().join("issuer.wasm"), dir.path().join("genesis.json"));
    std::fs::write(&module, wat::parse_str(ISSUER).unwrap()).unwrap();
    std::fs::write(&genesis, serde_json::to_vec(net.devnet.genesis()).unwrap()).unwrap();
    let deployed = net.json(&format!("contract deploy {}", module.display()));
    let token: Address = deployed["contract"].as_str().unwrap().parse().unwrap();
    let (own, bob, other) =
        (net.devnet.key().address(), user(9).address(), net.deploy_load().await);

    net.json(&format!("contract call {token} issue"));
    let transfer = format!("transfer {bob} 1.5 --token {token} --memo rent --id may");
    assert_eq!([(); 2].map(|()| net.json(&transfer)["sent_before"].clone()), [false, true]);
    net.run(&format!("transfer {bob} 1.5 --memo rent --id may")).assert_error("may");
    net.run(&format!("transfer {bob} 4 --token {token}"))
        .assert_error("has too few tokens (3.500000)");
    net.run(&format!("transfer {bob} 1 --token {bob}"))
        .assert_error("has too few tokens (0.000000)");
    for to in [other, token, Address::of_member(other, 0)] {
        net.run(&format!("transfer {to} 1 --token {token}")).assert_error("stranded");
    }
    let attach = format!("--token {token} --token-value 2");
    net.run(&format!("contract call {other} count {attach}"))
        .assert_error("does not accept tokens");
    net.json(&format!("contract call {token} issue {attach}"));

    let genesis = format!("--genesis {}", genesis.display());
    for (address, expected) in
        [(own, 6_500_000), (bob, 1_500_000), (token, 0), (Address([0; 32]), 2)]
    {
        let balance = |more| {
            net.json(&format!("balance {address} --token {token} {more}"))["balance"].clone()
        };
        assert_eq!([balance(""), balance(&genesis)], [expected.to_string().as_str(); 2]);
        let history = net.json(&format!("history {address} --token {token}"));
        let amount = |entry: &Value| entry["amount"].as_str().unwrap().parse::<i64>().unwrap();
        assert_eq!(
            history["entries"].as_array().unwrap().iter().map(amount).sum::<i64>(),
            expected
        );
    }
    assert_eq!(net.json(&format!("history {bob} --token {token}"))["entries"][0]["memo"], "rent");
    assert_eq!(net.json(&format!("history {bob}"))["entries"], serde_json::json!([]));
    assert_eq!(net.client.token(token).await.unwrap().supply.0, 8_000_600);
    net.run(&format!("balance --token {bob}")).assert_error("there is no contract");
    net.json(&format!("audit {genesis}"));
}

#[tokio::test]
#[ignore = "it measures processor time"]
async fn a_token_transfer_costs_a_node_at_most_twice_a_plain_one() {
    const SENDERS: u32 = 2_000;
    const TRANSFERS: u32 = 40_000;
    let net = Network::start(&plan(1, 0));
    let code = wat::parse_str(ISSUER).unwrap();
    let token = net.send(Action::Deploy { code, reads: Vec::new() }).await.contract.unwrap();
    net.send(call(token, "issue", Vec::new(), 10_000)).await;
    let seed = |number: u32| Hash::of(&number.to_le_bytes()).0;
    let signer =
        |number| Signer::new(net.devnet.genesis().chain(), SecretKey::from_seed(seed(number)));
    let senders = Vec::from_iter((0..SENDERS).map(signer));
    let pay_token = |to, amount| Action::TransferToken {
        to,
        tokens: Tokens { token, amount: Amount(amount) },
        memo: None,
    };
    let ticks = || {
        let stat =
            std::fs::read_to_string(format!("/proc/{}/stat", net.devnet.node(0).pid().unwrap()));
        stat.unwrap().split(' ').skip(13).take(2).map(|it| it.parse::<u64>().unwrap()).sum::<u64>()
    };
    let ticks_for = async |all: Vec<Transaction>| {
        let before = ticks();
        let ended = net.client.send_all(&all, Wait::FINAL, drop).await.unwrap();
        assert!(ended.iter().all(|it| it.status == TxStatus::Succeeded));
        ticks() - before
    };
    let funds =
        senders.iter().flat_map(|it| [pay(it.address(), 100_000), pay_token(it.address(), 1_000)]);
    ticks_for(funds.map(|it| net.sign(it)).collect()).await;
    let mut sums = [0; 2];
    for (round, is_token) in (1..).zip([false, true].repeat(3)) {
        let transfer = |number: u32| {
            let to = Address(seed(round * TRANSFERS + number));
            let action = if is_token { pay_token(to, 1) } else { pay(to, 1) };
            senders[(number % SENDERS) as usize].sign(action).unwrap()
        };
        let took = ticks_for((0..TRANSFERS).map(transfer).collect()).await;
        println!("{TRANSFERS} transfers, of a token: {is_token}: {took} ticks");
        sums[usize::from(is_token)] += took;
    }
    assert!(sums[1] <= 2 * sums[0]);
}
