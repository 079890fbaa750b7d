//! Producers that come back on old disks replace nothing, and say what they are waiting for.

use std::process::Command;

use marrowgate_client::Wait;
use marrowgate_devnet::Node;
use marrowgate_node::{Home, Settings, read_genesis};

use crate::old_data::{open_copy, take_for_the_original};
use crate::support::{BLOCK_TIME, Network, PATIENCE, block_on, restart_chain, until};

const OLD_DATA: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data");
const NEEDS_OPERATOR: i32 = 78;

/// Runs a script in a node's home.
fn shell(node: &Node, script: &str) {
    let status = Command::new("sh").args(["-ec", script]).current_dir(node.home()).status();
    assert!(status.unwrap().success(), "{script}");
}

fn until_logged(node: &Node, words: &str) {
    until(words, || node.log().contains(words).then_some(()));
}

fn until_voting(network: &Network, index: usize) {
    let metrics = || block_on(network.client(index).metrics()).unwrap();
    until("its vote", || metrics().contains("\nmarrowgate_voting 1\n").then_some(()));
}

/// Copies a node's disk once that has a block to go on from.
fn save_begun(network: &Network, index: usize) {
    until("a final block", || (network.heights(index).1.0 > 0).then_some(()));
    network.devnet.node(index).save().unwrap();
}

#[test]
fn a_lone_producer_on_a_copy_waits_for_its_operator_and_then_goes_on() {
    let mut network = Network::launch(1, 0, |_| ());
    for copy in ["cp -r data new", "cp -a data new", "mkdir new; tar c -C data . | tar x -C new"] {
        network.pay_through(0, Wait::FINAL);
        let node = network.devnet.node(0);
        node.kill().unwrap();
        let killed = marrowgate_node::now();
        shell(node, &format!("{copy}; rm -r data; mv new data"));
        std::fs::write(node.log_file(), "").unwrap();
        node.start().unwrap();
        until_logged(node, "--trust-disk");
        // Votes that it had saved may still confirm the block that it was killed in, and no later one.
        std::thread::sleep(5 * BLOCK_TIME);
        let before = network.heights(0);
        std::thread::sleep(5 * BLOCK_TIME);
        assert_eq!(network.heights(0), before);
        node.kill().unwrap();
        node.start_trusting_disk().unwrap();
        let timeline = until("its status", || node.status().filter(|it| it.ready)).timeline;
        until_logged(node, &format!("has begun timeline {timeline}"));
        network.pay_through(0, Wait::FINAL);
        assert!(block_on(network.client(0).block(before.0)).unwrap().time <= killed);
        network.devnet.node(0).restart().unwrap();
        network.assert_agreement();
    }
}

#[test]
fn a_file_of_a_later_version_needs_the_operator() {
    let network = Network::launch(1, 0, |_| ());
    let node = network.devnet.node(0);
    node.kill().unwrap();
    let disk = marrowgate_disk::FsDisk::new(node.home().join("data/chain")).unwrap();
    let later = marrowgate_disk::Format { magic: *b"MGCP", version: 99 };
    marrowgate_disk::save_record(&disk, "checkpoints", later, &[]).unwrap();
    node.start().unwrap();
    assert_eq!(until("the exit", || node.exit_status()).code(), Some(NEEDS_OPERATOR));
}

#[test]
fn a_lone_producer_goes_on_from_a_copy_whose_votes_are_newer_than_its_blocks() {
    let mut network = Network::launch(1, 0, |_| ());
    network.pay_through(0, Wait::FINAL);
    let node = network.devnet.node(0);
    node.save().unwrap();
    let saved = network.heights(0).0;
    until("later blocks", || (network.heights(0).1.0 > saved.0 + 3).then_some(()));
    node.kill().unwrap();
    shell(node, "cp data/chain/votes votes");
    node.roll_back().unwrap();
    shell(node, "mv votes data/chain/votes");
    node.start_trusting_disk().unwrap();
    network.pay_through(0, Wait::FINAL);
    network.assert_agreement();
}

#[test]
fn a_copy_of_a_whole_home_of_format_1_gives_itself_away() {
    let (_scratch, devnet) = open_copy(&format!("{OLD_DATA}/format-1"));
    devnet.start_all().unwrap();
    until_logged(devnet.node(0), "1 of 1 producers run on restored");
}

#[test]
#[allow(clippy::disallowed_fields, reason = "this chain has had no change")]
fn homes_of_format_1_with_no_sign_of_a_copy_wait_for_every_producer_and_name_it() {
    let (_scratch, devnet) = open_copy(&format!("{OLD_DATA}/format-1-four-producers"));
    let nodes = devnet.nodes();
    nodes.iter().for_each(|node| take_for_the_original(node.home()));
    nodes[..3].iter().for_each(|node| node.start().unwrap());
    let last = &Home::new(nodes[3].home()).genesis().unwrap().producers[3].name;
    until_logged(&nodes[0], &format!("waiting_for=[{last:?}]"));
    assert!(nodes[..3].iter().all(|node| node.status().is_none_or(|status| !status.ready)));
    nodes[3].start().unwrap();
    devnet.wait_ready(PATIENCE).unwrap();
}

#[test]
fn a_used_key_in_a_new_home_does_not_begin_the_chain_again() {
    let network = Network::launch(1, 0, |_| ());
    let node = network.devnet.node(0);
    node.kill().unwrap();
    let home = Home::new(node.home());
    let (genesis, settings) = (home.genesis().unwrap(), home.settings().unwrap());
    shell(node, "mv key.json ../saved.json; rm -r ./*");
    home.init().unwrap();
    shell(node, "cp ../saved.json key.json");
    home.join(&genesis, &settings).unwrap();
    node.start().unwrap();
    until_logged(node, "1 of 1 producers run on restored");
    let log = node.log();
    assert!(log.find("marrowgate restore").unwrap() < log.find("--trust-disk").unwrap());
    node.kill().unwrap();
    node.start_trusting_disk().unwrap();
    until_logged(node, "--trust-disk does not begin a chain again");
}

#[test]
#[allow(clippy::disallowed_fields, reason = "this chain has had no change")]
fn a_join_that_was_cut_short_can_be_run_again() {
    let dir = tempfile::tempdir().unwrap();
    let home = Home::new(dir.path());
    let mut genesis = read_genesis(format!("{OLD_DATA}/format-1/genesis.json").as_ref()).unwrap();
    genesis.producers[0].key = home.init().unwrap().address();
    // A second name keeps the very file, as a cut before its removal would.
    let (mark, kept) = (home.data().join("chain/trust"), dir.path().join("kept"));
    std::fs::hard_link(&mark, &kept).unwrap();
    home.join(&genesis, &Settings::default()).unwrap();
    std::fs::rename(kept, mark).unwrap();
    std::fs::remove_file(dir.path().join("genesis.json")).unwrap();
    home.join(&genesis, &Settings::default()).unwrap();
    assert_eq!(home.genesis().unwrap().hash(), genesis.hash());
}

/// Four producers, all down. Three go back to before a final payment, which the first holds.
fn three_restored_of_four(go_back: fn(&Node) -> marrowgate_devnet::Result<()>) -> Network {
    let mut network = Network::launch(4, 0, |_| ());
    (1..4).for_each(|index| save_begun(&network, index));
    network.pay_through(0, Wait::FINAL);
    network.devnet.nodes().iter().for_each(|node| node.kill().unwrap());
    (1..4).for_each(|index| go_back(network.devnet.node(index)).unwrap());
    network
}

#[test]
fn a_restored_majority_waits_and_on_the_operators_word_keeps_what_the_last_sound_disk_holds() {
    let network = three_restored_of_four(Node::roll_back);
    network.devnet.start_all().unwrap();
    network.devnet.nodes().iter().for_each(|node| until_logged(node, "3 of 4 producers"));
    network.devnet.node(1).kill().unwrap();
    network.devnet.node(1).start_trusting_disk().unwrap();
    assert_eq!(
        until("the exit", || network.devnet.node(1).exit_status()).code(),
        Some(NEEDS_OPERATOR)
    );
    assert!(network.devnet.node(1).log_tail().contains("chain restart card"));
    restart_chain(network.dir.path(), network.devnet.nodes());
    network.assert_agreement();
}

#[test]
fn a_producer_with_the_blocks_that_a_restart_has_lost_stops_nobody_and_keeps_them() {
    let network = three_restored_of_four(Node::roll_back);
    let nodes = network.devnet.nodes();
    let base = restart_chain(network.dir.path(), &nodes[1..])["height"].as_u64().unwrap();
    nodes[0].start().unwrap();
    until_logged(&nodes[0], "is on another timeline");
    let (lost, met_at) = (nodes[0].status().unwrap(), network.heights(1).1);
    until("more blocks", || {
        (network.heights(1).1.0 > met_at.0.max(lost.final_height.0) + 5).then_some(())
    });
    assert!(lost.final_height.0 > base && network.heights(0).1 == lost.final_height);
    assert!(
        nodes.iter().all(|node| node.exit_status().is_none()) && !nodes[0].status().unwrap().ready
    );
}

#[test]
fn every_producer_stops_and_names_the_conflict_when_two_histories_meet() {
    let network = three_restored_of_four(Node::roll_back_in_place);
    (1..4).for_each(|index| network.devnet.node(index).start().unwrap());
    (1..4).for_each(|index| until_voting(&network, index));
    let second = network.heights(1).0.next();
    until("a second history", || (network.heights(1).1 > second).then_some(()));
    network.devnet.node(0).start().unwrap();
    for node in network.devnet.nodes() {
        assert_eq!(until("the exit", || node.exit_status()).code(), Some(NEEDS_OPERATOR));
        assert!(node.log_tail().contains("conflicts with"), "{}", node.log_tail());
    }
}

/// A follower that holds final blocks which its producer has lost comes back so many blocks later.
fn follower_meets_a_second_history(keep_blocks: Option<u64>, blocks: u64) {
    let mut network = Network::launch(1, 1, |plan| {
        (plan.settings.chain.checkpoint_blocks, plan.settings.chain.sync_gap_blocks) = (4, 4);
        plan.settings.chain.keep_blocks = keep_blocks;
    });
    save_begun(&network, 0);
    network.pay_through(1, Wait::FINAL);
    let (lost, nodes) = (network.heights(1).1, network.devnet.nodes());
    nodes.iter().for_each(|node| node.kill().unwrap());
    nodes[0].roll_back_in_place().unwrap();
    nodes[0].start().unwrap();
    until("a long second history", || (network.heights(0).1.0 > lost.0 + blocks).then_some(()));
    nodes[1].start().unwrap();
    assert_eq!(until("the exit", || nodes[1].exit_status()).code(), Some(NEEDS_OPERATOR));
    assert!(nodes[1].log_tail().contains("conflicts with"), "{}", nodes[1].log_tail());
}

#[test]
fn a_follower_with_lost_final_blocks_stops_instead_of_jumping_to_the_new_history() {
    follower_meets_a_second_history(None, 50);
}

#[test]
fn a_follower_with_lost_final_blocks_stops_though_the_fork_has_left_every_log() {
    follower_meets_a_second_history(Some(4), 90);
}

#[test]
fn old_bytes_in_the_same_files_of_one_of_three_replace_no_final_block() {
    let mut network = Network::launch(3, 0, |_| ());
    (0..3).for_each(|index| until_voting(&network, index));
    network.devnet.node(2).kill().unwrap();
    network.devnet.node(1).save().unwrap();
    network.pay_through(0, Wait::FINAL);
    let (kept, nodes) = (network.heights(0).1, network.devnet.nodes());
    nodes.iter().for_each(|node| node.kill().unwrap());
    nodes[1].roll_back_in_place().unwrap();
    nodes[1..].iter().for_each(|node| node.start().unwrap());
    until("a longer branch", || (network.heights(1).0.0 > kept.0 + 3).then_some(()));
    assert!(!nodes[1].log().contains("is a copy") && network.heights(1).1 < kept);

    nodes[0].start().unwrap();
    network.devnet.wait_ready(PATIENCE).unwrap();
    let paid = |index| (network.heights(index).1.0 > kept.0 + 3).then_some(());
    (0..3).for_each(|index| until("finality", || paid(index)));
    let block = |index| block_on(network.client(index).block(kept)).unwrap().hash;
    assert!(block(0) == block(1) && block(0) == block(2));
    (0..3).for_each(|index| network.assert_paid(index));
}

#[test]
fn a_producer_counts_the_turns_that_passed_while_it_was_paused() {
    let network = Network::launch(4, 0, |_| ());
    let missed = || {
        let metrics = block_on(network.client(3).metrics()).unwrap();
        let line = metrics.lines().find_map(|it| it.strip_prefix("marrowgate_missed_turns_total "));
        line.unwrap().parse::<u64>().unwrap()
    };
    let (before, from) = (missed(), network.heights(0).0);
    network.devnet.node(3).pause().unwrap();
    until("five rotations", || (network.heights(0).0.0 > from.0 + 18).then_some(()));
    network.devnet.node(3).resume().unwrap();
    until_voting(&network, 3);
    until("the count", || (missed() >= before + 5).then_some(()));
}

/// A follower runs on while its producer's whole machine goes back to before the follower's window.
fn follower_outlives_a_restore(keeps_hashes: bool) -> Network {
    let mut network = Network::launch(1, 1, |plan| {
        (plan.settings.chain.checkpoint_blocks, plan.settings.chain.keep_blocks) = (4, Some(1));
    });
    save_begun(&network, 0);
    network.pay_through(1, Wait::FINAL);
    let (copied, nodes) = (network.heights(1).1, network.devnet.nodes());
    until("a long first history", || (network.heights(1).1.0 > copied.0 + 80).then_some(()));
    nodes[0].kill().unwrap();
    let is_stale = || block_on(network.client(1).status()).unwrap().stale;
    until("the follower's doubt", || is_stale().then_some(()));
    if !keeps_hashes {
        shell(&nodes[1], "rm data/chain/hashes-*");
    }
    nodes[1].pause().unwrap();
    nodes[0].roll_back_in_place().unwrap();
    nodes[0].start().unwrap();
    until_voting(&network, 0);
    nodes[1].resume().unwrap();
    network
}

#[test]
fn a_running_follower_stops_when_its_producer_makes_other_blocks_than_those_that_it_has_deleted() {
    let network = follower_outlives_a_restore(true);
    let (follower, last) = (network.devnet.node(1), network.heights(0).1);
    assert_eq!(until("the exit", || follower.exit_status()).code(), Some(NEEDS_OPERATOR));
    assert!(follower.log_tail().contains("conflicts with"), "{}", follower.log_tail());
    assert!(network.heights(0).1.0 < last.0 + 50, "it must not take the chain to reach its window");
}

#[test]
fn a_follower_that_cannot_compare_is_not_current_by_the_word_of_a_shorter_chain() {
    let network = follower_outlives_a_restore(false);
    let first = network.heights(0).1;
    until("a second history", || {
        // It stops as soon as it can compare.
        let Ok(status) = block_on(network.client(1).status()) else { return Some(()) };
        assert!(status.stale, "{status:?}");
        (network.heights(0).1.0 > first.0 + 50).then_some(())
    });
}
