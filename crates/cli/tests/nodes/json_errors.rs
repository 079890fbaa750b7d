//! With `--json`, an error is one object on standard output too.

use marrowgate_devnet::Plan;
use marrowgate_types::Params;

use crate::program::{Ran, command};
use crate::support::Network;

#[test]
fn a_command_line_that_does_not_parse_gives_an_object_only_with_json() {
    let dir = tempfile::tempdir().unwrap();
    let run = |words| Ran::of(&mut command(dir.path(), words));
    let refused = run("transfer --json --no-such-option");
    assert!(!refused.succeeded);
    assert!(refused.json()["error"].as_str().unwrap().contains("--no-such-option"));
    assert_eq!(run("transfer --no-such-option").out, "");
    assert!(!run("transfer --json --help").out.contains("\"error\""));
}

#[tokio::test]
async fn a_nodes_refusal_keeps_its_code() {
    let net = Network::start(&Plan::new(1, 0, Params { block_time_ms: 100, ..Params::default() }));
    let dir = tempfile::tempdir().unwrap();
    let run = |words: &str| {
        Ran::of(&mut command(dir.path(), &format!("--json --api {} {words}", net.client.url())))
    };
    let address = run("key new key.json").json()["address"].as_str().unwrap().to_owned();
    let refused = run(&format!("--key key.json transfer {address} 5"));
    assert!(!refused.succeeded);
    assert_eq!(refused.json()["code"], "cannot_pay", "{}", refused.out);
}

#[test]
fn an_unknown_outcome_is_told_from_a_failure() {
    let net = Network::start(&Plan::new(2, 0, Params { block_time_ms: 100, ..Params::default() }));
    let payee = marrowgate_types::Address([7; 32]);
    net.json(&format!("transfer {payee} 1"));
    net.devnet.node(1).kill().unwrap();
    let ran = net.run(&format!("--json transfer {payee} 2 --timeout 2s --api {}", net.apis(&[0])));
    let error = ran.json();
    assert_eq!(error["code"], "in_doubt", "{error}");
    assert!(ran.err.contains(&format!("sending transaction {}", error["id"].as_str().unwrap())));
}
