//! A token through the commands, on a real node.

use marrowgate_types::Address;
use serde_json::Value;

use super::harness::{plan, user};
use crate::support::Network;

/// Burns what is attached, and mints 1 for each of 300 accounts and 5 coins' worth for its caller.
const ISSUER: &str = r#"(module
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
        .assert_error("and the sender has 3500000");
    net.run(&format!("transfer {other} 1 --token {token}")).assert_error("stranded");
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
