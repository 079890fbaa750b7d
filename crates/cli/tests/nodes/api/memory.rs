//! No request, however few its bytes, makes a node take much memory.

use marrowgate_types::{Action, Address};
use serde_json::{Value, json};

use super::harness::{call, plan};
use crate::support::Network;

/// Deploys a module with these fields, which may call the host, and this interface.
async fn deploy(net: &Network, fields: &str, interface: Value) -> Address {
    let text = format!(
        r#"(module
        (import "marrowgate" "storage_set" (func $set (param i32 i32 i32 i32)))
        (import "marrowgate" "snapshot_keep" (func $keep (param i32 i32 i32)))
        (import "marrowgate" "storage_get" (func $get (param i32 i32 i32 i32 i32) (result i32)))
        (import "marrowgate" "event" (func $event (param i32 i32 i32 i32)))
        (memory (export "memory") 1) {fields} (@custom "marrowgate.interface" {:?}))"#,
        interface.to_string()
    );
    let deploy = Action::Deploy { code: wat::parse_str(text).unwrap(), reads: vec![] };
    net.send(deploy).await.contract.unwrap()
}

async fn ask(net: &Network, contract: Address, route: &str, body: Value) -> (u16, Value) {
    net.http(&format!("/v1/contracts/{contract}/{route}"), Some(body.to_string())).await
}

fn peak_mebibytes(net: &Network) -> u64 {
    let status = format!("/proc/{}/status", net.devnet.node(0).pid().unwrap());
    let status = std::fs::read_to_string(status).unwrap();
    let peak = status.split_whitespace().skip_while(|&word| word != "VmHWM:").nth(1);
    peak.unwrap().parse::<u64>().unwrap() >> 10
}

#[tokio::test]
async fn a_run_is_refused_by_the_memory_that_it_holds_and_not_by_what_it_has_written() {
    let net = Network::start(&plan(1, 0));
    // Keys of zeros, one of each length, lie 256 deep. A snapshot then holds each write's path.
    let deep = |name: &str, keep: &str| {
        format!(
            r#"(func (export "{name}") (local $i i32)
            (loop $keys (call $set (i32.const 0) (local.get $i) (i32.const 0) (i32.const 0))
              (br_if $keys (i32.le_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 256))))
            (loop $again (i32.store (i32.const 1024) (local.get $i))
              (call $set (i32.const 0) (i32.const 256) (i32.const 1024) (i32.const 4)) {keep}
              (br_if $again (i32.le_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 9000)))))"#
        )
    };
    let wide = |name: &str, key_bytes: u32| {
        format!(
            r#"(func (export "{name}") (local $i i32)
            (loop $again (i32.store (i32.const 0) (local.get $i))
              (call $set (i32.const 0) (i32.const {key_bytes}) (i32.const 0) (i32.const 8192))
              (br_if $again (i32.le_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 100000)))))"#
        )
    };
    // Each has a key of its own, since one that is replaced is freed.
    let keep = "(call $keep (i32.const 0) (i32.const 1024) (i32.const 4))";
    let methods = [deep("kept", keep), deep("deep", ""), wide("wide", 4), wide("narrow", 1)];
    let contract = deploy(&net, &methods.concat(), Value::Null).await;
    for (route, method) in [("view", "kept"), ("simulate", "wide")] {
        let (status, reply) = ask(&net, contract, route, json!({ "method": method })).await;
        assert!(status == 413 && reply["message"].to_string().contains("256 MiB"), "{reply}");
    }
    for (route, method) in [("view", "deep"), ("simulate", "narrow")] {
        let (status, reply) = ask(&net, contract, route, json!({ "method": method })).await;
        assert!(status == 200 && reply["failure"].is_null(), "{reply}");
    }
    assert!(peak_mebibytes(&net) < 700, "{} MiB", peak_mebibytes(&net));
}

#[tokio::test]
async fn a_run_is_refused_once_the_depth_that_it_has_made_is_more_work_than_its_nodes_limit() {
    let net = Network::start(&plan(1, 0));
    // Two keys that lie 256 deep are read in turn, so that no lookup can use the path of the last.
    let reads = |name: &str, times: u32| {
        format!(
            r#"(func (export "{name}") (local $i i32)
            (loop $keys
              (call $set (i32.const 0) (local.get $i) (i32.const 0) (i32.const 4096))
              (call $set (i32.const 512) (local.get $i) (i32.const 0) (i32.const 4096))
              (br_if $keys (i32.le_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 256))))
            (loop $again
              (drop (call $get (i32.const 0) (i32.const 0) (i32.const 256) (i32.const 0) (i32.const 0)))
              (drop (call $get (i32.const 0) (i32.const 512) (i32.const 256) (i32.const 0) (i32.const 0)))
              (br_if $again (i32.le_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const {times})))))"#
        )
    };
    let fields = [r#"(data (i32.const 512) "z")"#, &reads("few", 10_000), &reads("many", 150_000)];
    let contract = deploy(&net, &fields.concat(), Value::Null).await;
    // These are too many for the short lane, though their units are not.
    for route in ["view", "simulate"] {
        let (status, reply) = ask(&net, contract, route, json!({ "method": "few" })).await;
        assert!(status == 200 && reply["failure"].is_null(), "{reply}");
    }
    let (status, reply) = ask(&net, contract, "view", json!({ "method": "many" })).await;
    assert!(status == 413 && reply["message"].to_string().contains("so deep"), "{reply}");
}

#[tokio::test]
async fn events_that_are_huge_as_json_come_as_bytes() {
    let net = Network::start(&plan(1, 0));
    // Each event is four bytes, which claim a list of 100,000 items.
    let fields = r#"(data (i32.const 0) "e\a0\86\01\00") (func (export "run") (local $i i32)
        (loop $again (call $event (i32.const 0) (i32.const 1) (i32.const 1) (i32.const 4))
          (br_if $again (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 100)))))"#;
    let events = json!([{ "name": "e", "type": { "list": "unit" } }]);
    let contract =
        deploy(&net, fields, json!({ "version": 1, "methods": [], "events": events })).await;
    let id = net.send(call(contract, "run", vec![], 2_000)).await.id;
    let status = net.http(&format!("/v1/transactions/{id}"), None).await.1;
    let simulation = ask(&net, contract, "simulate", json!({ "method": "run", "input": "" })).await;
    for reply in [status, simulation.1] {
        let events = reply["events"].as_array().unwrap();
        assert!(events.len() == 100 && events.iter().all(|it| it["data"] == "a0860100"));
        assert_eq!(events.iter().filter(|it| it["value"].is_array()).count(), 2);
    }
}

#[tokio::test]
async fn arguments_that_encode_as_far_too_much_are_refused_before_they_have() {
    let net = Network::start(&plan(1, 0));
    let option = |at| json!({ "name": format!("{at:x}"), "type": { "option": "u8" } });
    let list = json!({ "list": { "struct": Vec::from_iter((0..1_600).map(option)) } });
    let inputs = json!([{ "name": "a", "type": list }]);
    let methods = json!([{ "name": "m", "kind": "view", "inputs": inputs, "output": "unit" }]);
    let interface = json!({ "version": 1, "methods": methods });
    let contract = deploy(&net, r#"(func (export "m"))"#, interface).await;
    let args = json!({ "a": vec![json!({}); 340_000] });
    let (status, reply) = ask(&net, contract, "view", json!({ "method": "m", "args": args })).await;
    assert!(status == 413 && reply["message"].to_string().contains("65536"), "{reply}");
    assert!(peak_mebibytes(&net) < 300, "{} MiB", peak_mebibytes(&net));
}
