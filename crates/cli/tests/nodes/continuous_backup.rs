//! The continuous backup, to a folder and to a real S3 server.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use marrowgate_client::Wait;
use marrowgate_devnet::{Node, Plan};
use marrowgate_node::{Home, genesis_params};
use marrowgate_types::Height;
use rustix::process::Signal;
use serde_json::Value;

use crate::bucket::Bucket;
use crate::program::{Ran, command};
use crate::support::{Network, block_on, restart_chain, until};

/// A network whose last node keeps a continuous backup.
struct BackedUp {
    network: Network,
    node: usize,
    place: &'static str,
    environment: Vec<(&'static str, String)>,
}

/// Nodes that keep few blocks, and make a segment in 6 s.
fn launch(producers: usize, followers: usize) -> Network {
    let params = genesis_params(Default::default(), Some(Duration::from_millis(100)), &[]);
    let mut plan = Plan::new(producers, followers, params.unwrap());
    plan.settings.chain.checkpoint_blocks = 8;
    plan.settings.chain.keep_blocks = Some(16);
    Network::start(&plan)
}

fn pass_blocks(network: &Network, blocks: u64) {
    let last = network.heights(0).1.0 + blocks;
    until("later blocks", || (network.heights(0).1.0 >= last).then_some(()));
}

fn name_place(node: &Node, place: Option<&str>) {
    let mut settings = Home::new(node.home()).settings().unwrap();
    (settings.backup.to, settings.backup.state_blocks) = (place.map(Into::into), 16);
    fs::write(node.home().join("settings.toml"), toml::to_string(&settings).unwrap()).unwrap();
}

fn send_backup(node: &Node, place: &str) {
    name_place(node, Some(place));
    node.restart().unwrap();
}

impl BackedUp {
    fn begin(
        network: Network,
        place: &'static str,
        environment: Vec<(&'static str, String)>,
    ) -> Self {
        let index = network.devnet.nodes().len() - 1;
        let node = network.devnet.node(index);
        node.set_environment(environment.clone());
        send_backup(node, place);
        Self { network, node: index, place: place.trim_start_matches("../"), environment }
    }

    fn metric(&self, name: &str) -> f64 {
        let all = until("metrics", || block_on(self.network.client(self.node).metrics()).ok());
        let name = format!("marrowgate_backup_{name} ");
        all.lines().find_map(|it| it.strip_prefix(&name)).unwrap().parse().unwrap()
    }

    fn catch_up(&self) -> u64 {
        let last = self.network.heights(0).1.0;
        until("the backup", || (self.metric("height") >= last.max(1) as f64).then_some(last))
    }

    fn until_logged(&self, words: &str) {
        until(words, || self.network.devnet.node(self.node).log().contains(words).then_some(()));
    }

    fn run(&self, words: &str) -> Ran {
        let mut command = command(self.network.dir.path(), &format!("{words} {}", self.place));
        Ran::of(command.envs(self.environment.clone()))
    }

    #[track_caller]
    fn json(&self, words: &str) -> Value {
        let ran = self.run(&format!("{words} --json"));
        assert!(ran.succeeded, "{words}: {} {}", ran.out, ran.err);
        ran.json()
    }

    #[track_caller]
    fn assert_refused(&self, words: &str, reason: &str) {
        let ran = self.run(words);
        assert!(!ran.succeeded && ran.err.contains(reason), "{words}: {} {}", ran.out, ran.err);
    }

    fn verified_height(&self) -> u64 {
        self.json("backup verify")["final_height"].as_u64().unwrap()
    }

    fn lose_every_disk(&self) {
        let nodes = self.network.devnet.nodes();
        nodes.iter().for_each(|node| node.kill().unwrap());
        nodes.iter().for_each(|node| fs::remove_dir_all(node.home().join("data")).unwrap());
    }

    /// Demands that the chain goes on from the backup alone, with every payment and its first block.
    fn recover(&mut self, producers: usize) {
        self.network.pay_through(0, Wait::FINAL);
        let saved = self.catch_up();
        self.lose_every_disk();
        for index in 0..producers {
            let restored = self.json(&format!("restore --home node{index}"));
            assert!(restored["final_height"].as_u64().unwrap() >= saved);
            assert_eq!(restored["unverified"], serde_json::json!([]));
        }
        restart_chain(self.network.dir.path(), self.network.devnet.nodes());
        self.network.pay_through(0, Wait::FINAL);
        self.network.assert_agreement();
        block_on(self.network.client(0).raw_block(Height(1))).unwrap();
        // The restored chain carries on the same backup.
        assert!(self.catch_up() <= self.verified_height());
    }

    fn folder(&self) -> PathBuf {
        self.network.dir.path().join(self.place)
    }
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let mut files: Vec<_> = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()).collect();
    files.sort();
    files
}

#[test]
fn a_followers_backup_that_began_late_restores_a_chain_that_has_lost_every_disk() {
    let mut network = launch(4, 1);
    network.pay_through(0, Wait::FINAL);
    pass_blocks(&network, 140);
    assert!(network.devnet.node(4).status().unwrap().first_height > Height(64));
    BackedUp::begin(network, "../backup", Vec::new()).recover(4);
}

#[test]
fn a_backup_is_sound_whenever_its_node_is_killed_and_has_all_that_the_metric_said() {
    let mut chain = BackedUp::begin(launch(1, 0), "../backup", Vec::new());
    for round in 0..12 {
        chain.network.pay_through(0, Wait::FINAL);
        let saved = chain.catch_up();
        let (node, folder) = (chain.network.devnet.node(0), chain.folder());
        // It dies as soon as it has begun an object of this kind.
        let kind = folder.join(["blocks/000000", "state", "lists", "manifests"][round % 4]);
        let before = until("the folder", || kind.try_exists().unwrap().then(|| files_in(&kind)));
        let began = std::time::Instant::now();
        while files_in(&kind) == before {
            assert!(began.elapsed() < crate::support::PATIENCE);
        }
        node.kill().unwrap();
        assert!(chain.verified_height() >= saved);
        node.start().unwrap();
    }
    chain.recover(1);
}

#[test]
fn damage_is_named_and_a_partial_restore_takes_what_is_left() {
    let chain = BackedUp::begin(launch(1, 0), "../backup", Vec::new());
    pass_blocks(&chain.network, 70);
    chain.catch_up();
    chain.lose_every_disk();
    let (saved, folder) = (chain.verified_height(), chain.folder());
    let wipe = || fs::remove_dir_all(chain.network.devnet.node(0).home().join("data")).unwrap();

    let parcel = &files_in(&folder.join("blocks/000000"))[1];
    let sound = fs::read(parcel).unwrap();
    fs::write(parcel, &sound[1..]).unwrap();
    chain.assert_refused("backup verify", parcel.file_name().unwrap().to_str().unwrap());
    chain.assert_refused("restore --home node0", "missing or damaged");
    fs::write(parcel, sound).unwrap();

    fs::remove_dir_all(folder.join("state")).unwrap();
    chain.assert_refused("backup verify", "state/");
    assert_eq!(chain.json("restore --home node0")["final_height"], saved);
    wipe();

    fs::remove_dir_all(folder.join("manifests")).unwrap();
    chain.assert_refused("restore --home node0", "manifest is missing");
    assert!(chain.json("restore --partial --home node0")["final_height"].as_u64() >= Some(saved));
}

#[test]
fn a_follower_is_restored_from_a_backup_that_has_lost_old_blocks_only_in_part() {
    let chain = BackedUp::begin(launch(1, 1), "../backup", Vec::new());
    chain.catch_up();
    let (first, states) =
        (chain.verified_height(), || files_in(&chain.folder().join("lists")).len());
    // A later state than the first parcel's blocks makes up for them.
    pass_blocks(&chain.network, 20);
    until("a state", || chain.folder().join("lists").try_exists().unwrap().then_some(()));
    let before = states();
    until("later states", || (states() > before + 2).then_some(()));
    chain.lose_every_disk();
    assert!(chain.verified_height() > first);
    let parcels = files_in(&chain.folder().join("blocks/000000"));
    let is_first = |it: &&PathBuf| it.to_string_lossy().contains("/000000000001_");
    parcels.iter().filter(is_first).for_each(|it| fs::remove_file(it).unwrap());
    chain.assert_refused("restore --home node1", "missing or damaged");
    assert_eq!(chain.json("restore --partial --home node1")["lacking"][0][0], 1);
}

#[test]
fn a_node_leaves_alone_a_place_with_another_branch_or_other_files() {
    let mut chain = BackedUp::begin(launch(1, 0), "../backup", Vec::new());
    chain.catch_up();
    chain.network.devnet.node(0).save().unwrap();
    chain.network.pay_through(0, Wait::FINAL);
    pass_blocks(&chain.network, 5);
    chain.catch_up();
    let node = chain.network.devnet.node(0);
    node.kill().unwrap();
    let manifests = files_in(&chain.folder().join("manifests"));
    let saved = chain.verified_height();
    node.roll_back().unwrap();
    node.start_trusting_disk().unwrap();
    assert_eq!(until("the exit", || node.exit_status()).code(), Some(78));
    chain.until_logged("run `marrowgate restore");
    name_place(node, None);
    node.start_trusting_disk().unwrap();
    until("the new branch", || node.status().filter(|it| it.final_height.0 > saved));
    send_backup(node, "../backup");
    chain.until_logged("holds another branch");
    assert_eq!(files_in(&chain.folder().join("manifests")), manifests);
    until("the lag", || (chain.metric("lag_seconds") > 3.0).then_some(()));

    let papers = chain.network.dir.path().join("papers");
    fs::create_dir_all(papers.join("state")).unwrap();
    let chain = BackedUp::begin(chain.network, "../papers", Vec::new());
    chain.until_logged("is not an empty folder");
    assert_eq!(files_in(&papers).len(), 1);
}

#[test]
fn a_node_leaves_alone_another_branch_that_no_manifest_names() {
    let mut chain = BackedUp::begin(launch(1, 0), "../backup", Vec::new());
    chain.catch_up();
    let early = files_in(&chain.folder().join("manifests"));
    chain.network.devnet.node(0).save().unwrap();
    chain.network.pay_through(0, Wait::FINAL);
    chain.catch_up();
    let node = chain.network.devnet.node(0);
    node.kill().unwrap();
    let manifests = || files_in(&chain.folder().join("manifests"));
    for late in manifests().iter().filter(|it| !early.contains(it)) {
        fs::remove_file(late).unwrap();
    }
    let (left, saved) = (manifests(), chain.verified_height());
    node.roll_back().unwrap();
    name_place(node, None);
    node.start_trusting_disk().unwrap();
    until("the new branch", || node.status().filter(|it| it.final_height.0 > saved));
    send_backup(node, "../backup");
    chain.until_logged("holds another branch");
    assert_eq!((manifests(), chain.verified_height()), (left, saved));
}

#[test]
fn an_empty_producer_is_not_trusted_while_its_backup_has_blocks_or_cannot_be_read() {
    let chain = BackedUp::begin(launch(1, 0), "../backup", Vec::new());
    chain.catch_up();
    chain.lose_every_disk();
    let node = chain.network.devnet.node(0);
    fs::create_dir(chain.network.dir.path().join("bare")).unwrap();
    for (place, reason) in [
        ("../backup", "this disk only up to 0"),
        ("../unmounted/b", "unmounted"),
        ("../bare", "holds no backup"),
    ] {
        name_place(node, Some(place));
        node.start_trusting_disk().unwrap();
        assert_eq!(until("the exit", || node.exit_status()).code(), Some(78));
        chain.until_logged(reason);
    }
}

#[test]
fn no_backup_is_begun_under_a_volume_that_is_not_mounted() {
    let chain = BackedUp::begin(launch(1, 0), "../backup", Vec::new());
    chain.catch_up();
    let (node, volume) = (chain.network.devnet.node(0), chain.network.dir.path().join("volume"));
    node.kill().unwrap();
    fs::rename(chain.folder(), &volume).unwrap();
    fs::create_dir(chain.folder()).unwrap();
    for (place, reason) in [("../backup/a", "Mount its volume"), ("../backup", "no longer holds")] {
        name_place(node, Some(place));
        node.start().unwrap();
        chain.until_logged(reason);
        assert_eq!((chain.metric("height"), files_in(&chain.folder()).len()), (0.0, 0));
        node.kill().unwrap();
    }
    node.start().unwrap();
    fs::rename(&volume, chain.folder()).unwrap();
    assert!(chain.catch_up() <= chain.verified_height());
}

#[test]
fn a_running_node_mends_its_backup_and_promises_nothing_where_it_cannot() {
    let mut chain = BackedUp::begin(launch(1, 0), "../backup", Vec::new());
    let payments = chain.network.payments(10_000);
    let lose_block_1 = || {
        let parcels = files_in(&chain.folder().join("blocks/000000"));
        let is_first = |it: &&PathBuf| it.to_string_lossy().contains("/000000000001_");
        parcels.iter().filter(is_first).for_each(|it| fs::write(it, b"rot").unwrap());
    };
    // A large parcel is never sent again by being joined with others.
    block_on(chain.network.client.send_all(&payments, Wait::FINAL, |_| ())).unwrap();
    chain.catch_up();
    lose_block_1();
    until("the repair", || chain.run("backup verify").succeeded.then_some(()));

    let node = chain.network.devnet.node(0);
    until("a short log", || node.status().filter(|it| it.first_height > Height(64)));
    node.kill().unwrap();
    lose_block_1();
    fs::remove_file(node.home().join("data/chain/whole-000000000")).unwrap();
    node.start().unwrap();
    until("the lag", || (chain.metric("lag_seconds") > 3.0).then_some(()));
    assert_eq!(chain.metric("height"), 0.0);
}

#[test]
fn a_second_node_leaves_a_place_alone_until_it_is_given_up_and_then_carries_it_on() {
    let chain = BackedUp::begin(launch(1, 1), "../backup", Vec::new());
    chain.catch_up();
    let second = chain.network.devnet.node(0);
    send_backup(second, "../backup");
    until("its refusal", || second.log().contains("belongs to another node").then_some(()));
    pass_blocks(&chain.network, 30);
    chain.catch_up();
    assert!(!chain.network.devnet.node(1).log().contains("another node"));

    // The first is still writing, so the two clash until it has stood back.
    fs::remove_file(&files_in(&chain.folder().join("writer"))[0]).unwrap();
    chain.until_logged("belongs to another node");
    pass_blocks(&chain.network, 50);
    let last = chain.network.heights(0).1.0;
    until("the backup", || (chain.verified_height() >= last).then_some(()));
}

#[test]
fn a_backup_waits_at_blocks_that_are_gone_until_they_are_given_up() {
    let network = launch(1, 0);
    pass_blocks(&network, 100);
    let node = network.devnet.node(0);
    until("a short log", || node.status().filter(|it| it.first_height > Height(64)));
    node.kill().unwrap();
    fs::remove_file(node.home().join("data/chain/whole-000000000")).unwrap();
    let chain = BackedUp::begin(network, "../backup", Vec::new());
    until("the lag", || (chain.metric("lag_seconds") > 2.0).then_some(()));
    chain.assert_refused("backup verify", "can restore no block yet");
    crate::support::json(chain.network.dir.path(), "history forget --home node0 --from 1 --to 64");
    chain.catch_up();
    chain.lose_every_disk();
    assert_eq!(chain.json("backup verify")["first_height"], 65);
    chain.json("restore --home node0");
}

#[test]
fn a_bucket_without_credentials_is_refused_before_any_request() {
    let server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    server.set_nonblocking(true).unwrap();
    // With one key of the two, the library has no other source to turn to even if the refusal is lost.
    let environment = vec![
        ("AWS_ENDPOINT_URL", format!("http://{}", server.local_addr().unwrap())),
        ("AWS_ACCESS_KEY_ID", "tests".into()),
        ("AWS_SECRET_ACCESS_KEY", String::new()),
    ];
    let chain = BackedUp::begin(launch(1, 0), Bucket::URL, environment);
    let reason = "AWS_SECRET_ACCESS_KEY is not set";
    assert_eq!(until("the exit", || chain.network.devnet.node(0).exit_status()).code(), Some(78));
    chain.until_logged(reason);
    chain.assert_refused("backup verify", reason);
    chain.assert_refused("restore --home node0", reason);
    assert!(server.accept().is_err());
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_real_bucket_that_hangs_and_crashes_holds_up_no_block_and_catches_up() {
    let mut bucket = Bucket::new();
    let mut chain = BackedUp::begin(launch(1, 0), Bucket::URL, bucket.environment());
    chain.catch_up();
    bucket.signal(Signal::STOP);
    until("the lag", || (chain.metric("lag_seconds") > 3.0).then_some(()));
    chain.network.pay_through(0, Wait::FINAL);
    bucket.kill();
    chain.until_logged("the backup is falling behind");
    chain.network.pay_through(0, Wait::FINAL);
    chain.assert_refused("backup verify", "cannot use s3://");
    bucket.start();
    until("the lag to end", || (chain.metric("lag_seconds") < 3.0).then_some(()));
    chain.recover(1);
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_real_bucket_that_is_full_stays_sound_and_catches_up_once_it_has_room() {
    let bucket = Bucket::new();
    let mut chain = BackedUp::begin(launch(1, 0), Bucket::URL, bucket.environment());
    chain.catch_up();
    until("a full bucket", || {
        let payments = chain.network.payments(2_000);
        block_on(chain.network.client.send_all(&payments, Wait::FINAL, |_| ())).unwrap();
        bucket.set_quota(1);
        let log = chain.network.devnet.node(0).log();
        log.contains("Error performing PUT").then_some(())
    });
    until("the lag", || (chain.metric("lag_seconds") > 3.0).then_some(()));
    let full_at = chain.network.heights(0).1.0;
    chain.network.pay_through(0, Wait::FINAL);
    let manifest = bucket.json(bucket.names_in("manifests").last().unwrap());
    let promised = manifest["backup"]["contents"]["final_height"].as_u64().unwrap();
    assert!(promised > 0);
    assert_eq!(chain.metric("height"), promised as f64);
    // It may have taken a last parcel and refused its manifest.
    let end = |name: &String| name.split('_').nth(1).unwrap().parse::<u64>().unwrap();
    let stored = bucket.names_in("blocks/000000").iter().map(end).max().unwrap();
    assert_eq!(chain.verified_height(), stored);
    assert!((promised..=full_at).contains(&stored));
    bucket.set_quota(1_000);
    chain.recover(1);

    chain.environment[2].1 = "wrong".into();
    chain.assert_refused("backup verify", "403");
}
