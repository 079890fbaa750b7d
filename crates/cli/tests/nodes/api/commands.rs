//! The commands, as a user runs them.

use marrowgate_client::api::TxStatus;
use marrowgate_types::{Action, Amount};
use serde_json::{Value, json};

use super::harness::{FINAL, call, endless, load_wasm, pay, plan, user};
use crate::program::Ran;
use crate::support::Network;

fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

#[test]
fn a_transfer_is_final_when_the_command_ends_and_its_balance_is_proven() {
    let (net, to) = (Network::start(&plan(1, 0)), user(1).address());
    let sent = net.json(&format!("transfer {to} 12.50"));
    assert_eq!((&sent["status"], &sent["final"]), (&json!("succeeded"), &json!(true)));
    let shown = net.json(&format!("status {}", text(&sent["id"])));
    assert_eq!((&shown["ended_height"], &shown["fee"]), (&sent["ended_height"], &sent["fee"]));

    let genesis = net.devnet.node(0).home().join("genesis.json");
    std::fs::copy(&genesis, net.dir.path().join("ours.json")).unwrap();
    let proven = net.json(&format!("balance {to} --genesis ours.json"));
    assert_eq!((&proven["balance"], &proven["verified"]), (&json!("12500000"), &json!(true)));
    assert!(net.run(&format!("balance {to}")).out.contains("12.500000"));

    let mut other = net.devnet.genesis().clone();
    other.name.push('!');
    marrowgate_node::write_genesis(&net.dir.path().join("other.json"), &other).unwrap();
    let refused = net.run(&format!("balance {to} --genesis other.json"));
    refused.assert_error("not valid");
    refused.assert_error("check --genesis");
    net.run(&format!("transfer {to} 0.0000001")).assert_error("6 decimals");
    net.run(&format!("transfer {to} 1{}", "0".repeat(30))).assert_error("needs");
    net.run(&format!("status {}", "0".repeat(64))).assert_error("unknown at this node");
}

#[test]
fn machines_that_share_a_key_each_make_their_payment() {
    let (net, to) = (Network::start(&plan(1, 0)), user(1).address());
    std::thread::scope(|scope| {
        for machine in 0..8 {
            let mut pay = net.command(&format!("transfer {to} 1 --memo {machine}"));
            pay.env("XDG_STATE_HOME", net.dir.path().join(format!("machine{machine}")));
            scope.spawn(move || Ran::success(&mut pay));
        }
    });
    assert_eq!(net.json(&format!("balance {to}"))["balance"], "8000000");
}

#[test]
fn a_long_call_does_and_costs_what_its_simulation_said() {
    let net = Network::start(&plan(1, 0));
    std::fs::copy(load_wasm(), net.dir.path().join("load.wasm")).unwrap();
    let deployed = net.json("contract deploy load.wasm");
    let contract = text(&deployed["contract"]);

    let churn =
        format!(r#"{contract} churn {{"seed":1,"heap_bytes":8192,"spin":500,"writes":9000}}"#);
    let simulated = net.json(&format!("contract simulate {churn}"));
    let called = net.json(&format!("contract call {churn}"));
    let height = |name: &str| called[name].as_u64().unwrap();
    assert!(simulated["units"].as_u64().unwrap() > 100_000, "it must need the long lane");
    assert_eq!(height("ended_height") - height("started_height") + 1, simulated["blocks"]);
    assert!(called["result"].is_string() && called["result"] == simulated["result"]);
    assert_ne!(called["refund"], "0");

    assert_eq!(net.json(&format!("contract call {contract} count"))["result"], "1");
    assert_eq!(net.run(&format!("contract view {contract} counter")).out, "\"1\"\n");
    net.run(&format!("contract call {contract} missing")).assert_error("counter");
    net.run(&format!(r#"contract call {contract} churn {{"seed":"x"}}"#)).assert_error("seed");
    net.run(&format!("contract call {contract} counter")).assert_error("nothing was sent");

    let starved = net.run(&format!("contract call {churn} --max-units 15000 --json"));
    starved.assert_error("it failed");
    assert_eq!(starved.json()["failure"]["code"], "out_of_units");
}

#[test]
fn a_view_of_a_call_and_a_name_that_no_event_has_are_refused() {
    let net = Network::start(&plan(1, 0));
    let interface = json!({
        "version": 1,
        "methods": [{ "name": "sell", "kind": "call", "inputs": [], "output": "unit" }],
        "events": [{ "name": "Sold", "type": "unit" }],
    });
    // It emits an event that it does not declare, as code before an upgrade may have.
    let code = format!(
        r#"(module (import "marrowgate" "event" (func $event (param i32 i32 i32 i32)))
            (memory (export "memory") 1) (data (i32.const 0) "Old")
            (func (export "sell") (call $event (i32.const 0) (i32.const 3) (i32.const 0) (i32.const 0)))
            (@custom "marrowgate.interface" {:?}))"#,
        interface.to_string()
    );
    std::fs::write(net.dir.path().join("m"), wat::parse_str(code).unwrap()).unwrap();
    let deployed = net.json("contract deploy m");
    let shop = text(&deployed["contract"]);
    net.run(&format!("contract view {shop} sell")).assert_error("`contract call`");

    net.json(&format!("contract call {shop} sell"));
    let named = |name| format!("contract events {shop} --name {name}");
    net.run(&named("sold")).assert_error("declares Sold");
    assert_eq!(net.json(&named("Sold"))["events"], json!([]));
    assert_eq!(net.json(&named("Old"))["events"][0]["name"], "Old");
}

#[tokio::test]
async fn a_waiting_call_says_why_and_goes_through_when_the_lock_is_cancelled() {
    let net = Network::start(&plan(1, 0));
    let contract = net.deploy_load().await;
    let lock = net.begin(endless(contract), TxStatus::Running).await.id;
    let count = format!("contract call {contract} count");

    let impatient = net.run(&format!("{count} --timeout 1s"));
    impatient.assert_error("is unknown");
    assert!(!impatient.err.contains("failed"), "{}", impatient.err);
    let first = impatient.err.lines().next().unwrap().rsplit(' ').next().unwrap();
    let second = net.json(&format!("{count} --wait none"));
    let third = net.json(&format!("{count} --wait none"));
    // Whatever was sent before a final transfer is in a block by then.
    net.json(&format!("transfer {contract} 1"));
    let waiting = net.json(&format!("status {}", text(&third["id"])));
    assert_eq!(waiting["status"], "waiting");
    assert_eq!(waiting["waiting"]["behind"], lock.to_string());
    assert_eq!(waiting["waiting"]["place"], 3);
    assert!(waiting["waiting"]["estimate_ms"].as_u64().unwrap() > 0);
    assert!(net.run("status").out.contains("3 waiting"));

    net.json("key new stranger.json");
    net.run(&format!("cancel {lock} --key stranger.json")).assert_error("only its sender");
    net.json(&format!("cancel {}", text(&second["id"])));
    net.json(&format!("cancel {lock}"));
    assert_eq!(net.json(&count)["result"], "3");
    assert_eq!(net.json(&format!("status {first}"))["result"], "1");
    assert_eq!(net.json(&format!("status {lock}"))["failure"]["code"], "cancelled");
    assert_eq!(net.json(&format!("cancel {lock}"))["cancelled"], true);
}

#[test]
fn a_deployment_says_which_of_its_reads_cannot_be_checked() {
    let net = Network::start(&plan(1, 0));
    let deploy = |section: &str, reads: &str| {
        let module = format!(r#"(module (memory (export "memory") 1) (@custom "{section}" ""))"#);
        std::fs::write(net.dir.path().join("m.wasm"), wat::parse_str(module).unwrap()).unwrap();
        net.json(&format!("contract deploy m.wasm {reads}"))
    };
    let [typed, bare] = ["marrowgate.types", "other"].map(|it| deploy(it, "")["address"].take());
    let reads = format!("--reads {} --reads {}", text(&typed), text(&bare));
    assert_eq!(deploy("marrowgate.types", &reads)["unchecked_reads"], json!([bare]));
    assert_eq!(deploy("other", &reads)["unchecked_reads"], json!([typed, bare]));
}

#[test]
fn a_file_that_is_no_module_never_leaves_the_machine() {
    let net = Network::start(&plan(1, 0));
    net.json("key new secret.json");
    let refused = net.run("contract deploy secret.json");
    refused.assert_error("nothing was sent");
    assert!(!refused.err.contains("sending"), "{}", refused.err);
}

#[tokio::test]
async fn the_fee_accounts_history_adds_up_while_calls_are_open_and_after_they_end() {
    let net = Network::start(&plan(1, 0));
    let (contract, fees) = (net.deploy_load().await, net.devnet.genesis().fee_account);
    let adds_up = async || {
        // Once this is final, so is all before it.
        net.send(pay(user(1).address(), 1)).await;
        let entries = net.client.account_history(fees, None, 1_000).await.unwrap().entries;
        let sum: Amount = entries.iter().map(|entry| entry.amount.size()).sum();
        assert_eq!(sum, net.client.account(fees).await.unwrap().balance);
    };
    let lock = net.begin(endless(contract), TxStatus::Running).await;
    let waiting = net.begin(call(contract, "count", vec![], 1_000), TxStatus::Waiting).await;
    adds_up().await;
    net.send(Action::Cancel { nonce: lock.nonce }).await;
    net.client.wait(waiting.id, FINAL, |_| {}).await.unwrap();
    adds_up().await;
}
