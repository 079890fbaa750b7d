//! The SDK as a module runs it: `contracts/probe` on the real ledger, spoken to in JSON through
//! the interface that the macros embedded.

use std::collections::BTreeMap;

use marrowgate_abi::{Interface, Kind};
use marrowgate_ledger::sandbox::{self, Sandbox};
use marrowgate_ledger::{Cause, Receipt};
use marrowgate_types::{Address, Amount, Call, Hash, Units, encode};
use proptest::prelude::*;
use serde_json::{Value, json};

const CODE: &[u8] = include_bytes!("probe.wasm");
const OWNER: Address = Address([1; 32]);

struct Probe {
    sandbox: Sandbox,
    interface: Interface,
    contract: Address,
}

impl Probe {
    fn new() -> Self {
        let mut sandbox = Sandbox::new();
        sandbox.fund(OWNER, Amount(1 << 60));
        let contract = sandbox.deploy(OWNER, CODE, &[]);
        let interface = Interface::of_module(CODE).unwrap().unwrap();
        let mut probe = Self { sandbox, interface, contract };
        probe.run("init", json!({ "owner": OWNER }));
        probe
    }

    fn call(&self, method: &str, arguments: &Value) -> Call {
        let input = self.interface.method(method).unwrap().encode_input(arguments).unwrap();
        sandbox::call(self.contract, method, input)
    }

    fn send(&mut self, method: &str, arguments: Value) -> Receipt {
        self.sandbox.call(OWNER, self.call(method, &arguments))
    }

    #[track_caller]
    fn run(&mut self, method: &str, arguments: Value) {
        assert_eq!(self.send(method, arguments).failure(), None);
    }

    fn view(&self, method: &str, arguments: Value) -> Value {
        let output = self.sandbox.view(self.contract, method, &self.call(method, &arguments).input);
        self.interface.method(method).unwrap().decode_output(&output.unwrap()).unwrap()
    }
}

fn message(receipt: &Receipt) -> String {
    receipt.failure().expect("the call should fail").to_string()
}

fn put(topic: &str, rank: i32, note: &str) -> Value {
    json!({ "Put": { "topic": topic, "rank": rank, "note": note } })
}

/// Lengths on both sides of the buffers that the SDK keeps on the stack, and the longest.
fn note_lengths() -> impl Strategy<Value = usize> {
    prop_oneof![0..4usize, 235..262usize, Just(8 * 1024 - 4)]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn a_stored_map_behaves_as_a_map_in_memory(
        edits in prop::collection::vec(("[aé]{0,2}", -2..2i32, prop::option::of(note_lengths())), 0..30),
    ) {
        let (mut probe, mut model) = (Probe::new(), BTreeMap::new());
        for (index, (topic, rank, length)) in edits.into_iter().enumerate() {
            let note = length.map(|length| format!("{index:02x}").repeat(length));
            let edit = note.as_ref().map_or(json!({ "Remove": [topic, rank] }), |note| put(&topic, rank, note));
            probe.run("edit", json!({ "edits": [edit] }));
            prop_assert_eq!(probe.view("note", json!({ "topic": topic, "rank": rank })), json!(note));
            match note {
                Some(note) => model.insert((topic, rank), note),
                None => model.remove(&(topic, rank)),
            };
        }
        prop_assert_eq!(probe.view("notes", Value::Null), json!(Vec::from_iter(&model)));
        model.retain(|(topic, _), _| topic == "a");
        prop_assert_eq!(probe.view("notes", json!({ "topic": "a" })), json!(Vec::from_iter(&model)));
    }

    #[test]
    fn native_arithmetic_agrees_with_the_chains(a: u128, b: u128, c in 1..u128::MAX) {
        let (b, c) = (b.min(c), b.max(c));
        let arguments = json!({ "a": a.to_string(), "b": b.to_string(), "c": c.to_string() });
        let native = (marrowgate_sdk::mul_div(a, b, c).to_string(), Hash(marrowgate_sdk::hash_of(&(a, b, c))));
        prop_assert_eq!(Probe::new().view("arithmetic", arguments), json!(native));
    }
}

#[test]
fn a_kept_snapshot_stays_as_it_was() {
    let mut probe = Probe::new();
    let (source, keeper) = (probe.contract, probe.sandbox.deploy(OWNER, CODE, &[probe.contract]));
    for (key, note) in [(1, "aa"), (2, "bb")] {
        probe.contract = source;
        probe.run("edit", json!({ "edits": [put("t", 0, note)] }));
        probe.contract = keeper;
        probe.run("keep", json!({ "key": key }));
    }
    let kept = [1, 2, 3].map(|key| probe.view("kept_notes", json!({ "key": key })));
    assert_eq!(kept, [json!([[["t", 0], "aa"]]), json!([[["t", 0], "bb"]]), Value::Null]);
}

#[test]
fn a_map_or_set_arrives_in_any_order_but_not_with_a_key_twice() {
    let mut probe = Probe::new();
    probe.run("set_sums", json!({ "sums": [[2, 5], [1, 5]], "tags": [null, "0201"] }));
    for arguments in [
        json!({ "sums": [[1, 5], [2, 6], [1, 7]], "tags": [] }),
        json!({ "sums": [], "tags": [null, "0101"] }),
    ] {
        assert!(message(&probe.send("set_sums", arguments)).contains("the same key twice"));
    }
}

#[test]
fn what_is_stored_cannot_be_read_as_a_shorter_type_unless_its_head_is_asked_for() {
    let (mut probe, sum) = (Probe::new(), (1u64 << 40) + 7);
    probe.run("set_sums", json!({ "sums": [[1, sum]], "tags": [] }));
    probe.contract = probe.sandbox.deploy(OWNER, CODE, &[probe.contract]);
    assert_eq!(probe.view("their_sum", json!({ "read_as": "declared" })), sum.to_string());
    assert_eq!(probe.view("their_sum", json!({ "read_as": "head" })), "7");
    for (read_as, cause) in [
        ("short", "a stored value is not of the type"),
        ("short entry", "a stored value is not of the type"),
        ("short value", "a stored value is not of the type"),
        ("short key", "a stored key is not of the type"),
        ("own", "not in this contract's storage"),
    ] {
        let failure = probe.sandbox.view(probe.contract, "their_sum", &encode(&read_as));
        assert!(failure.unwrap_err().to_string().contains(cause), "{read_as}");
    }
}

#[test]
fn a_payable_call_sees_its_context_and_its_transfer_and_event_land() {
    let (mut probe, to) = (Probe::new(), Address([2; 32]));
    probe.sandbox.fund(probe.contract, Amount(100));
    let call = Call { value: Amount(5), ..probe.call("transfer", &json!({ "to": to })) };
    let receipt = probe.sandbox.call(OWNER, call);
    let (state, done) = (probe.sandbox.state(), receipt.call().unwrap());
    let times = (state.height(), state.time(), state.time());
    assert_eq!(done.output, encode(&(probe.contract, OWNER, Amount(105), times)));
    assert_eq!(probe.sandbox.balance(to), Amount(5));
    let [event] = &done.events[..] else { panic!("{:?}", done.events) };
    let data = probe.interface.event(&event.name).unwrap().decode(&event.data).unwrap();
    assert_eq!((event.name.as_str(), data), ("Sent", json!({ "to": to, "amount": "5" })));
}

#[test]
fn each_check_before_a_method_names_its_cause() {
    let mut probe = Probe::new();
    let (contract, edit) = (probe.contract, probe.call("edit", &json!({ "edits": ["Disown"] })));
    assert_eq!(probe.interface.method("notes").unwrap().kind, Kind::View);
    for (call, words) in [
        (probe.call("notes", &Value::Null), "is a view"),
        (probe.call("init", &json!({ "owner": OWNER })), "already initialised"),
        (Call { value: Amount(1), ..edit.clone() }, "takes no money"),
        (
            sandbox::call(contract, "transfer", vec![0; 33]),
            "has 33 bytes, and this method takes 32",
        ),
        (sandbox::call(contract, "keep", vec![]), "does not have the types"),
        (sandbox::call(contract, "keep", vec![0, 0]), "does not have the types"),
        (probe.call("edit", &json!({ "edits": [put("a\0", 0, "")] })), "may not contain NUL"),
        (
            probe.call("edit", &json!({ "edits": [put(&"a".repeat(251), 0, "")] })),
            "at most 255 bytes",
        ),
    ] {
        let message = message(&probe.sandbox.call(OWNER, call));
        assert!(message.contains(words), "{message}");
    }
    assert_eq!(probe.sandbox.call(OWNER, edit.clone()).failure(), None);
    assert!(message(&probe.sandbox.call(OWNER, edit)).contains("only the owner may edit"));
}

#[test]
fn a_panic_gives_its_message_and_place_and_a_long_one_is_cut_between_characters() {
    let mut probe = Probe::new();
    let short = message(&probe.send("panic", json!({ "word": "no", "times": 2 })));
    assert!(short.contains("panicked at contracts/probe/src/lib.rs:"), "{short}");
    assert!(short.contains("said nono"), "{short}");
    for word in ["€", "€a", "€aa"] {
        assert!(
            message(&probe.send("panic", json!({ "word": word, "times": 900 }))).contains("said €")
        );
    }
}

#[test]
fn freed_memory_is_used_again_and_running_out_is_reported() {
    let mut probe = Probe::new();
    probe.run("allocate", json!({ "bytes": 1_500_000, "times": 20 }));
    probe.run("allocate", json!({ "bytes": 50, "times": 100_000 }));
    let message = message(&probe.send("allocate", json!({ "bytes": 3_000_000, "times": 1 })));
    assert!(message.contains("out of memory at its limit of 2 MiB"), "{message}");
}

#[test]
fn a_stranger_may_use_only_a_first_run_of_an_unguarded_method_or_its_declared_cap() {
    let (mut probe, stranger) = (Probe::new(), Sandbox::user(0));
    probe.sandbox.fund(stranger, Amount(1 << 60));
    let sums = |count: u64| json!({ "sums": Vec::from_iter((0..count).map(|key| json!([key, "1"]))), "tags": [] });
    let churn = |times: u32| json!({ "bytes": 50, "times": times });
    for (method, fits, over, cap) in [
        ("set_sums", sums(20), sums(1_000), 2_000),
        ("allocate", churn(100_000), churn(4_000_000), 500_000),
    ] {
        assert_eq!(probe.sandbox.call(stranger, probe.call(method, &fits)).failure(), None);
        let refused = probe.sandbox.call(stranger, probe.call(method, &over));
        assert_eq!(refused.failure().unwrap().cause, Cause::OverCap { cap: Units(cap) });
        probe.run(method, over);
    }
}
