//! `marrowgate backup`, and restoring what it makes.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use marrowgate_client::Wait;
use marrowgate_node::Manifest;
use marrowgate_types::Height;

use crate::support::{Network, block_on, json, refusal, restart_chain, until};

fn has(folder: &Path, name: &str) -> bool {
    folder.join(name).try_exists().unwrap()
}

#[test]
fn a_backup_of_a_running_producer_is_whole_and_marked_and_restores() {
    let mut network = Network::launch(4, 0, |plan| plan.settings.chain.checkpoint_blocks = 1);
    let dir = network.dir.path().to_owned();
    for round in 0..3 {
        network.pay_through(3, Wait::FINAL);
        let (finalized, copy) = (network.heights(3).1, dir.join(format!("copy{round}")));
        let made = json(&dir, &format!("backup --home node3 copy{round}"));
        assert!(made["bytes"].as_u64().unwrap() > 0);
        assert!(has(&copy, "chain/COPY"));
        assert!(!has(&copy, "BACKUP-UNFINISHED") && !has(&copy, "key.json"));
        network.pay_through(0, Wait::FINAL);

        let node = network.devnet.node(3);
        node.kill().unwrap();
        fs::remove_dir_all(node.home().join("data")).unwrap();
        if round == 0 {
            // As the manual of 0.3.0 says.
            fs::rename(copy, node.home().join("data")).unwrap();
        } else {
            json(&dir, &format!("restore --home node3 copy{round}"));
            assert!(has(node.home(), "data/chain/COPY") && !has(node.home(), "data/chain/votes"));
        }
        node.start().unwrap();
        assert!(until("a status", || node.status()).final_height >= finalized);
        network.assert_agreement();
        block_on(network.client(3).raw_block(Height(1))).unwrap();
        assert!(
            ["unusable", "damaged"].iter().all(|it| !node.log().contains(it)),
            "{}",
            node.log()
        );
    }
}

#[test]
fn a_backup_never_overwrites_and_never_copies_itself() {
    let network = Network::launch(1, 0, |_| ());
    let dir = network.dir.path();
    json(dir, "backup --home node0 copy");
    assert!(refusal(dir, "backup --home node0 copy").contains("not an empty folder"));
    assert!(refusal(dir, "backup --home node0 node0/data/a/b").contains("inside the data"));
    assert!(refusal(dir, "backup --home nowhere other").contains("has no data"));
    assert!(!has(dir, "other") && !has(dir, "node0/data/a"));
}

#[test]
fn a_backup_fails_on_a_file_or_folder_that_cannot_be_examined() {
    let home = tempfile::tempdir().unwrap();
    let dir = home.path();
    fs::create_dir_all(dir.join("data/chain")).unwrap();
    // A link to itself gives an error to every user, and one to a missing volume hides its file.
    let faults = [
        ("chain/blocks-0000000000", "blocks-0000000000"),
        ("chain/blocks-0000000001", "unmounted"),
        ("history", "history"),
    ];
    for (round, (name, target)) in faults.into_iter().enumerate() {
        let link = dir.join("data").join(name);
        std::os::unix::fs::symlink(target, &link).unwrap();
        let said = refusal(dir, &format!("backup --home . copy{round}"));
        assert!(said.contains(name) && said.contains("incomplete"), "{said}");
        assert!(has(dir, &format!("copy{round}/BACKUP-UNFINISHED")));
        fs::remove_file(link).unwrap();
    }
}

#[test]
fn a_node_does_not_start_on_a_backup_that_never_finished() {
    let network = Network::launch(1, 0, |_| ());
    let node = network.devnet.node(0);
    node.kill().unwrap();
    fs::write(node.home().join("data/BACKUP-UNFINISHED"), "").unwrap();
    assert!(refusal(network.dir.path(), "node --home node0").contains("never finished"));
}

#[test]
fn a_backup_holds_the_blocks_of_which_its_node_has_only_a_piece_or_fails() {
    let network = Network::launch(4, 0, |plan| {
        plan.params.block_time_ms = 100;
        let chain = &mut plan.settings.chain;
        (chain.archive, chain.keep_blocks, chain.checkpoint_blocks) = (Some(false), Some(1), 2);
    });
    let (dir, node) = (network.dir.path(), network.devnet.node(0));
    let has = |name: &str| node.home().join("data/chain").join(name).try_exists().unwrap();
    until("the first blocks to go", || {
        let is_trimmed = node.status()?.first_height > Height(64);
        (is_trimmed && has("shared-000000000") && !has("whole-000000000")).then_some(())
    });
    let (first, finalized) =
        (block_on(network.client(0).raw_block(Height(1))).unwrap(), network.heights(0).1);
    let made = json(dir, "backup --home node0 full");
    assert!(made["final_height"].as_u64().unwrap() >= finalized.0);

    network.devnet.nodes().iter().for_each(|node| node.kill().unwrap());
    assert!(refusal(dir, "backup --home node0 failed").contains("does not hold final block"));
    assert!(dir.join("failed/BACKUP-UNFINISHED").try_exists().unwrap());
    assert!(json(dir, "backup --home node0 --partial part")["final_height"].is_null());

    // Every other disk is lost.
    for node in network.devnet.nodes() {
        fs::remove_dir_all(node.home().join("data")).unwrap();
    }
    assert!(refusal(dir, "restore --home node1 part").contains("missing or damaged"));
    assert!(refusal(dir, "restore --home node1 failed").contains("never finished"));
    assert_eq!(json(dir, "restore --home node1 full")["final_height"], made["final_height"]);
    restart_chain(dir, network.devnet.nodes());
    let again = until("the first block", || block_on(network.client(3).raw_block(Height(1))).ok());
    assert_eq!(again.block, first.block);
}

#[test]
fn a_backup_just_after_a_state_sync_waits_for_the_skipped_blocks() {
    let network = Network::launch(1, 1, |plan| {
        (plan.params.block_time_ms, plan.settings.chain.checkpoint_blocks) = (100, 2);
    });
    let node = network.devnet.node(1);
    node.kill().unwrap();
    fs::remove_dir_all(node.home().join("data")).unwrap();
    until("a chain that is worth a sync", || (network.heights(0).1 > Height(72)).then_some(()));
    node.start().unwrap();
    let synced =
        until("the sync", || node.status().filter(|it| it.ready && it.height > Height(72)));
    let made = json(network.dir.path(), "backup --home node1 copy");
    assert!(made["final_height"].as_u64().unwrap() >= synced.final_height.0);
}

fn zero(file: &Path, bytes: Range<u64>) {
    let zeros = vec![0; (bytes.end - bytes.start) as usize];
    let file = fs::File::options().write(true).open(file).unwrap();
    file.write_all_at(&zeros, bytes.start).unwrap();
}

#[test]
fn a_backup_does_not_claim_a_damaged_block_or_state() {
    let network = Network::launch(1, 0, |plan| {
        (plan.params.block_time_ms, plan.settings.chain.checkpoint_blocks) = (100, 4);
    });
    let (dir, node) = (network.dir.path(), network.devnet.node(0));
    let chain = node.home().join("data/chain");
    until("some checkpoints", || has(&chain, "index-000000000002").then_some(()));
    node.kill().unwrap();
    // With no seal or whole, nothing stands in for the log.
    for file in fs::read_dir(&chain).unwrap().map(Result::unwrap) {
        if file.file_name().to_str().unwrap().starts_with("whole-") {
            fs::remove_file(file.path()).unwrap();
        }
    }
    assert_eq!(json(dir, "backup --home node0 sound")["first_height"], 1);
    for (name, cause) in [("blocks-000000000000", "final block"), ("state-00000000.pack", "state")]
    {
        let (file, sound) = (chain.join(name), fs::read(chain.join(name)).unwrap());
        zero(&file, sound.len() as u64 / 4..sound.len() as u64);
        let said = refusal(dir, &format!("backup --home node0 {name}"));
        assert!(said.contains(cause) && said.contains("incomplete"), "{said}");
        fs::write(file, sound).unwrap();
    }
}

#[test]
fn a_backup_does_not_end_at_damage_while_its_node_has_later_final_blocks() {
    let mut network = Network::launch(1, 0, |plan| plan.params.block_time_ms = 500);
    network.pay_through(0, Wait::FINAL);
    let (dir, node) = (network.dir.path(), network.devnet.node(0));
    zero(&node.home().join("data/chain/blocks-000000000000"), 0..512);
    let said = refusal(dir, "backup --home node0 copy");
    assert!(said.contains("final block") && said.contains("incomplete"), "{said}");
    assert!(has(&dir.join("copy"), "BACKUP-UNFINISHED"));
}

#[test]
fn a_backup_begins_after_blocks_that_are_gone_only_once_the_operator_has_given_them_up() {
    let network = Network::launch(1, 0, |plan| {
        plan.params.block_time_ms = 100;
        let chain = &mut plan.settings.chain;
        (chain.archive, chain.keep_blocks, chain.checkpoint_blocks) = (Some(false), Some(1), 2);
    });
    let (dir, node) = (network.dir.path(), network.devnet.node(0));
    until("the first blocks to go", || (node.status()?.first_height > Height(64)).then_some(()));
    node.kill().unwrap();
    for stem in ["whole", "table", "seal", "shared"] {
        let file = node.home().join(format!("data/chain/{stem}-000000000"));
        marrowgate_disk::if_found(fs::remove_file(file)).unwrap();
    }
    // A home that began in disk format 1 was once excused any hole that reached block 1.
    fs::write(node.home().join("FROM-FORMAT-1"), "").unwrap();
    assert!(refusal(dir, "backup --home node0 unreachable").contains("could not be fetched"));
    node.start().unwrap();
    until("the start", || node.status().filter(|it| it.ready));
    let forget = "history forget --home node0 --from 1 --to 64";
    assert!(refusal(dir, "backup --home node0 refused").contains(forget));
    let holdings = || block_on(network.client(0).holdings()).unwrap();
    assert_eq!((holdings().missing, holdings().lacking_segments), ((1..=64).into(), 1));
    json(dir, forget);
    until("the node to notice", || (holdings().lacking_segments == 0).then_some(()));
    assert_eq!(json(dir, "backup --home node0 copy")["first_height"], 65);
    assert_eq!(json(dir, "backup verify copy")["holes"], serde_json::json!([[1, 64]]));
}

#[test]
fn a_backup_of_a_node_that_has_yet_to_catch_up_fails_and_a_stopped_ones_says_that_it_may_be_old() {
    let mut network = Network::launch(1, 1, |_| ());
    network.pay_through(1, Wait::FINAL);
    let (dir, node) = (network.dir.path(), network.devnet.node(1));
    assert_eq!(json(dir, "backup --home node1 running")["current"], true);
    network.devnet.node(0).kill().unwrap();
    until("its doubt", || node.status().filter(|it| it.stale));
    assert!(refusal(dir, "backup --home node1 cut-off").contains("yet to catch up"));
    node.kill().unwrap();
    assert_eq!(json(dir, "backup --home node1 stopped")["current"], false);
    fs::remove_dir_all(node.home().join("data")).unwrap();
    node.start().unwrap();
    until("the start", || node.status());
    assert!(refusal(dir, "backup --home node1 behind").contains("yet to catch up"));
}

#[test]
fn a_stopped_nodes_backup_does_not_end_at_damage_either() {
    let mut network = Network::launch(1, 0, |plan| plan.params.block_time_ms = 500);
    network.pay_through(0, Wait::FINAL);
    let (dir, node) = (network.dir.path(), network.devnet.node(0));
    node.kill().unwrap();
    zero(&node.home().join("data/chain/blocks-000000000000"), 0..512);
    let said = refusal(dir, "backup --home node0 copy");
    assert!(said.contains("damaged after final block 0") && said.contains("incomplete"), "{said}");
}

#[test]
fn verify_needs_no_home_changes_nothing_and_fails_on_one_flipped_bit_or_lost_file_anywhere() {
    let mut network = Network::launch(1, 0, |plan| plan.params.block_time_ms = 50);
    network.pay_through(0, Wait::FINAL);
    until("a segment", || (network.heights(0).1 > Height(70)).then_some(()));
    let (dir, elsewhere) = (network.dir.path(), tempfile::tempdir().unwrap());
    let place = elsewhere.path().join("volume");
    fs::create_dir_all(place.join("lost+found")).unwrap();
    let made = json(dir, &format!("backup --home node0 {}", place.display()));
    drop(network);

    let dir = elsewhere.path();
    assert_eq!(json(dir, "backup verify volume")["final_height"], made["final_height"]);
    let manifest = Manifest::from_json(&fs::read(place.join(Manifest::NAME)).unwrap()).unwrap();
    assert!(!manifest.contents.unwrap().segments.is_empty());
    for name in manifest.files.iter().map(|it| it.name.as_str()).chain([Manifest::NAME]) {
        let (file, sound) = (place.join(name), fs::read(place.join(name)).unwrap());
        let mut flipped = sound.clone();
        flipped.last_mut().into_iter().for_each(|byte| *byte ^= 1);
        if flipped == sound { fs::remove_file(&file) } else { fs::write(&file, flipped) }.unwrap();
        let said = refusal(dir, "backup verify volume");
        assert!(
            said.contains("damaged") && (name == Manifest::NAME || said.contains(name)),
            "{said}"
        );
        fs::write(&file, sound).unwrap();
    }
    json(dir, "backup verify volume");
    fs::remove_file(place.join(Manifest::NAME)).unwrap();
    assert!(refusal(dir, "backup verify volume").contains("its manifest is missing"));
    assert!(refusal(dir, "backup verify nowhere").contains("holds no backup"));
    assert!(refusal(dir, "backup verify ftp://").contains("s3://BUCKET/PREFIX"));
}

#[test]
fn a_restore_needs_a_stopped_node_of_its_chain_takes_nothing_back_and_must_finish() {
    let (mut network, other) = (Network::launch(1, 0, |_| ()), Network::launch(1, 0, |_| ()));
    let dir = network.dir.path().to_owned();
    json(&dir, "backup --home node0 copy");
    assert!(refusal(&dir, "restore --home node0 copy").contains("stop it first"));
    network.pay_through(0, Wait::FINAL);
    let (finalized, node) = (network.heights(0).1, network.devnet.node(0));
    node.kill().unwrap();
    let foreign = other.dir.path().join("copy");
    json(other.dir.path(), "backup --home node0 copy");
    assert!(
        refusal(&dir, &format!("restore --home node0 {}", foreign.display()))
            .contains("another chain")
    );

    fs::write(node.home().join("data/RESTORE-UNFINISHED"), "").unwrap();
    assert!(refusal(&dir, "node --home node0").contains("did not finish"));
    let restored = json(&dir, "restore --home node0 copy");
    assert!(
        restored["advanced"] == false && restored["final_height"].as_u64() >= Some(finalized.0)
    );
    // Its disk is still its own, so even a lone producer needs no --trust-disk.
    node.start().unwrap();
    until("more blocks", || node.status().filter(|it| it.final_height.0 > finalized.0 + 3));
}
