//! A contract author at the command line, against real nodes.

use std::process::Command;

use marrowgate_ledger::NONCE_WORD_UNITS;
use serde_json::json;

use crate::manual;
use crate::support::{self, Network, PROGRAM};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

fn with_key(network: Network) -> Network {
    marrowgate_keyfile::write(&network.dir.path().join("key"), network.devnet.key()).unwrap();
    network
}

#[test]
#[ignore = "it compiles a project, and needs `rustup target add wasm32-unknown-unknown`"]
fn the_guide_works_as_it_is_written() {
    let printed = manual::follow("author.md");
    assert!(!printed.contains("warning:"));
}

#[test]
#[allow(clippy::disallowed_fields, reason = "this chain has had no change")]
fn a_module_in_assemblyscript_costs_what_its_simulation_says() {
    let network = with_key(Network::launch(3, 0, |_| ()));
    let (dir, api) = (network.dir.path(), network.devnet.node(0).api());
    std::fs::copy(format!("{ROOT}/examples/assemblyscript/primes.wasm"), dir.join("m")).unwrap();
    let run = |words: &str| support::json(dir, &format!("contract {words} --key key --api {api}"));
    let primes = run("deploy m")["contract"].as_str().unwrap().to_owned();
    let target = |method| format!(r#"{primes} {method} {{"below":1000000}}"#);

    let simulated = run(&format!("simulate {}", target("count")));
    let called = run(&format!("call {}", target("count")));
    let viewed = run(&format!("view {}", target("counted")));
    assert_eq!([&simulated["result"], &called["result"], &viewed["result"]], [&json!(78_498); 3]);
    let number = |value: &serde_json::Value| value.to_string().trim_matches('"').parse::<u64>();
    let [began, ended] = ["started_height", "ended_height"].map(|at| number(&called[at]).unwrap());
    assert_eq!(simulated["blocks"], ended - began + 1);
    // Each run of a command opens a word of nonces, which a simulation leaves out.
    let word = network.devnet.genesis().params.unit_price.checked_times(NONCE_WORD_UNITS).unwrap();
    assert_eq!(number(&called["fee"]), number(&simulated["fee"]).map(|fee| fee + word.0 as u64));
}

#[test]
fn a_failed_call_gives_its_reason_once_in_each_place_that_it_prints_to() {
    let network = with_key(Network::launch(1, 0, |_| ()));
    let (dir, api) = (network.dir.path(), network.devnet.node(0).api());
    std::fs::copy(format!("{ROOT}/examples/assemblyscript/primes.wasm"), dir.join("m")).unwrap();
    let options = format!("--key key --api {api}");
    let deployed = support::json(dir, &format!("contract deploy m {options}"));
    let primes = deployed["contract"].as_str().unwrap();
    let call = format!(r#"contract call {primes} count '{{"below":1000000}}' --max-units 100"#);
    let counts = ["", "2>&1"].map(|redirection| {
        let script = format!("{PROGRAM} {call} {options} {redirection}");
        let output = Command::new("bash").args(["-c", &script]).current_dir(dir).output().unwrap();
        [output.stdout, output.stderr]
            .map(|text| String::from_utf8(text).unwrap().matches("that were prepaid").count())
    });
    assert_eq!(counts, [[1, 1], [1, 0]]);
}

#[test]
fn a_new_project_overwrites_nothing_and_needs_a_name_that_cargo_takes() {
    let dir = tempfile::tempdir().unwrap();
    assert_eq!(support::json(dir.path(), "contract new deep/gifts")["name"], "gifts");
    let source = dir.path().join("deep/gifts/src/lib.rs");
    std::fs::write(&source, "mine").unwrap();
    for (words, cause) in [
        ("contract new deep/gifts", "exists already"),
        ("contract new 1st", "must begin with a letter"),
        ("contract new marrowgate-sdk", "must begin with a letter"),
        ("contract build deep", "has no Cargo.toml"),
    ] {
        assert!(support::refusal(dir.path(), words).contains(cause), "{words}");
    }
    assert_eq!(std::fs::read_to_string(source).unwrap(), "mine");

    support::json(dir.path(), "contract new lean --git file:///marrowgate --rev v1");
    let manifest = std::fs::read_to_string(dir.path().join("lean/Cargo.toml")).unwrap();
    assert_eq!(manifest.matches(r#" = { git = "file:///marrowgate", rev = "v1" }"#).count(), 2);
    assert!(!dir.path().join("lean/.marrowgate").try_exists().unwrap());
}

#[test]
fn completions_know_the_commands_and_their_options() {
    for shell in ["bash", "zsh", "fish"] {
        let printed = support::json(ROOT.as_ref(), &format!("completions {shell}"));
        let script = printed["script"].as_str().unwrap();
        assert!(script.contains("dividend") && script.contains("max-units"), "{shell}");
    }
}

#[test]
fn thousands_of_events_of_one_call_are_listed_by_height_and_name_in_pages() {
    let network = with_key(Network::launch(1, 0, |_| ()));
    let (dir, api) = (network.dir.path(), network.devnet.node(0).api());
    // It counts to 3,000, and calls every thousandth event `big` and the others `b`.
    let code = r#"(module
        (import "marrowgate" "event" (func $event (param i32 i32 i32 i32)))
        (memory (export "memory") 1) (data (i32.const 8) "big")
        (func (export "count") (local $n i32)
          (loop $events
            (i32.store (i32.const 0) (local.get $n))
            (call $event (i32.const 8)
              (select (i32.const 1) (i32.const 3) (i32.rem_u (local.get $n) (i32.const 1000)))
              (i32.const 0) (i32.const 4))
            (br_if $events (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const 3000))))))"#;
    std::fs::write(dir.join("m"), wat::parse_str(code).unwrap()).unwrap();
    let run = |words: &str| support::json(dir, &format!("contract {words} --key key --api {api}"));
    let counter = run("deploy m")["contract"].as_str().unwrap().to_owned();
    let [first, second] = [(); 2].map(|()| run(&format!("call {counter} count")));
    let in_receipt = first["events"].as_array().unwrap().len() as u64;
    assert_eq!(first["more_events"], 3_000 - in_receipt);

    let listed = |options: &str| {
        let events = run(&format!("events {counter} {options}"))["events"].take();
        let short = |it: &serde_json::Value| json!([it["transaction"], it["number"], it["data"]]);
        Vec::from_iter(events.as_array().unwrap().iter().map(short))
    };
    let made = |call: &serde_json::Value, step| {
        let event = |number: u32| json!([call["id"], number, hex::encode(number.to_le_bytes())]);
        Vec::from_iter((0..3_000).step_by(step).map(event))
    };
    assert!(listed("") == [made(&first, 1), made(&second, 1)].concat());
    assert_eq!(
        listed(&format!("--name big --from {}", second["ended_height"])),
        made(&second, 1_000)
    );
    assert_eq!(listed(&format!("--name big --to {}", first["ended_height"])), made(&first, 1_000));
}
