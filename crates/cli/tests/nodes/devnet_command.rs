//! `marrowgate devnet`, as a script uses it.

use std::fs;
use std::path::Path;

use marrowgate_devnet::{Manifest, Role};
use marrowgate_node::Home;
use rustix::process::{Pid, Signal, kill_process};

use crate::support::{Running, block_on, client, json, refusal, until};

const START: &str = "devnet --dir net --producers 3 --followers 1 --block-time 200ms";

fn start(dir: &Path, words: &str) -> (Running, Manifest) {
    let mut devnet = Running::start(dir, words);
    let manifest = until("devnet.json", || {
        assert_eq!(devnet.0.try_wait().unwrap(), None);
        fs::read(dir.join("net/devnet.json")).ok()
    });
    (devnet, serde_json::from_slice(&manifest).unwrap())
}

fn signal(manifest: &Manifest, node: usize, signal: Signal) {
    let pid = Pid::from_raw(manifest.nodes[node].pid.unwrap() as i32).unwrap();
    kill_process(pid, signal).unwrap();
}

fn assert_nodes_end(manifest: &Manifest) {
    for node in &manifest.nodes {
        until("a node to let go of its home", || Home::new(&node.home).lock().ok());
    }
}

#[test]
fn a_devnet_that_is_stopped_and_started_again_continues_its_chain() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    let (devnet, manifest) = start(dir, &format!("{START} --set unit_price=3"));
    let roles: Vec<_> = manifest.nodes.iter().map(|node| node.role).collect();
    assert_eq!(roles, [Role::Producer, Role::Producer, Role::Producer, Role::Follower]);
    let friend = json(dir, "key new friend.json")["address"].as_str().unwrap().to_owned();
    let api = &manifest.nodes[3].api;
    json(dir, &format!("transfer {friend} 12.50 --key net/key.json --api {api}"));
    assert!(refusal(dir, START).contains("already running"));
    devnet.stop();
    assert_nodes_end(&manifest);

    assert!(refusal(dir, "devnet --dir net --set unit_price=4").contains("differs"));
    let (devnet, manifest) = start(dir, START);
    let account = block_on(client(&manifest.nodes[3].api).account(friend.parse().unwrap()));
    assert_eq!(account.unwrap().balance.0, 12_500_000);
    devnet.stop();
}

#[test]
fn a_node_that_dies_stays_dead_until_it_is_brought_back_by_hand() {
    let dir = tempfile::tempdir().unwrap();
    let (devnet, manifest) = start(dir.path(), START);
    assert!(refusal(dir.path(), "node --home net/node0").contains("another process"));
    signal(&manifest, 0, Signal::KILL);
    let by_hand = Running::start(dir.path(), "node --home net/node0");
    let (to, api) =
        (json(dir.path(), "key new friend.json")["address"].clone(), &manifest.nodes[0].api);
    block_on(client(api).status()).unwrap();
    json(
        dir.path(),
        &format!("transfer {} 1 --key net/key.json --api {api}", to.as_str().unwrap()),
    );
    by_hand.stop();
    devnet.stop();
}

#[test]
fn nodes_do_not_outlive_a_devnet_that_is_killed() {
    let dir = tempfile::tempdir().unwrap();
    let (devnet, manifest) = start(dir.path(), START);
    drop(devnet);
    assert_nodes_end(&manifest);
}

#[test]
fn homes_for_other_hosts_name_each_other_and_nothing_is_started() {
    let dir = tempfile::tempdir().unwrap();
    let written = json(dir.path(), "devnet --dir net --hosts a.test,b.test,a.test --followers 1");
    let manifest: Manifest = serde_json::from_value(written).unwrap();
    let apis: Vec<_> = manifest.nodes.iter().map(|node| (node.api.as_str(), node.pid)).collect();
    let expected = ["http://a.test:7400", "http://b.test:7400", "http://a.test:7402"];
    assert_eq!(apis, expected.map(|api| (api, None)));
    let settings = Home::new(&manifest.nodes[0].home).settings().unwrap();
    assert_eq!(settings.peers.seeds, ["b.test:7401".parse().unwrap()]);
    assert!(settings.api.listen.ip().is_unspecified());
}

#[test]
fn parameters_that_cannot_keep_the_promises_are_refused_before_anything_is_written() {
    let dir = tempfile::tempdir().unwrap();
    assert!(refusal(dir.path(), "devnet --dir net --set max_live=5000").contains("block_units"));
    assert_eq!(fs::read_dir(dir.path().join("net")).unwrap().count(), 0);
}
