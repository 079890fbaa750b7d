//! A chain that has yet to begin.

use std::fs;

use marrowgate_devnet::{Devnet, Plan};
use marrowgate_node::{Home, genesis_params, write_genesis};
use marrowgate_types::Timestamp;

use crate::support::{BLOCK_TIME, PROGRAM, until};

#[test]
fn a_genesis_in_the_future_is_named_in_the_log_and_the_status() {
    let dir = tempfile::tempdir().unwrap();
    let plan = Plan::new(1, 0, genesis_params(Default::default(), Some(BLOCK_TIME), &[]).unwrap());
    let devnet = Devnet::create(PROGRAM.as_ref(), dir.path(), &plan).unwrap();
    let (node, mut genesis) = (devnet.node(0), devnet.genesis().clone());
    genesis.time = Timestamp(genesis.time.0 + 8 * 3_600_000);
    fs::remove_dir_all(Home::new(node.home()).data()).unwrap();
    write_genesis(&node.home().join("genesis.json"), &genesis).unwrap();
    node.start().unwrap();
    let says_why = |text: String| text.contains("s in the future").then_some(());
    until("the log", || says_why(node.log()));
    until("the status", || says_why(node.status()?.reason?));
}
