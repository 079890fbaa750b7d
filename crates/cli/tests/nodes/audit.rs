//! `marrowgate audit` against real nodes.

use marrowgate_client::Wait;
use marrowgate_treasury::load;
use marrowgate_types::{Action, Genesis, Height};
use rustix::process::{Pid, Signal, kill_process};

use crate::support::{self, Network, PATIENCE, Running, block_on, until};

#[test]
fn an_audit_arrives_at_the_nodes_root_and_refuses_another_genesis() {
    let mut network = Network::launch(3, 0, |_| ());
    let send = |action| {
        block_on(network.client(0).send(&network.sign(action), Wait::FINAL, |_| ())).unwrap()
    };
    let contract = send(load::deploy()).contract.unwrap();
    let landed = send(Action::Call(load::write_keys(contract, 5_000, 1))).ended_height.unwrap();
    network.pay_through(0, Wait::FINAL);

    let (dir, genesis) = (network.dir.path(), network.devnet.genesis());
    let other = Genesis { name: "other".into(), ..genesis.clone() };
    for (file, genesis) in [("ours.json", genesis), ("other.json", &other)] {
        std::fs::write(dir.join(file), serde_json::to_vec(genesis).unwrap()).unwrap();
    }
    let words = |file| format!("audit --api {} --genesis {file}", network.devnet.node(0).api());
    let report = support::json(dir, &words("ours.json"));
    assert_eq!([&report["violations"], &report["computations_rerun"]], [0, 1], "{report}");
    let height = Height(report["height"].as_u64().unwrap());
    assert!(height > landed);
    let block = block_on(network.client(0).block(height)).unwrap();
    assert_eq!(report["state_root"], block.state_root.to_string());
    let refusal = support::refusal(dir, &words("other.json"));
    assert!(refusal.contains("another chain"), "{refusal}");
}

#[test]
fn an_audit_that_is_told_to_stop_removes_its_folder() {
    let dir = tempfile::tempdir().unwrap();
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let params = marrowgate_node::genesis_params(Default::default(), None, &[]).unwrap();
    marrowgate_devnet::Devnet::create(
        support::PROGRAM.as_ref(),
        dir.path(),
        &marrowgate_devnet::Plan::new(1, 0, params),
    )
    .unwrap();
    let words = format!(
        "audit --genesis genesis.json --scratch . --api http://{}",
        silent.local_addr().unwrap()
    );
    let mut audit = Running::start(dir.path(), &words);
    let _asked = silent.accept().unwrap();
    let folders = || {
        let names = dir.path().read_dir().unwrap().map(|entry| entry.unwrap().file_name());
        names.filter(|name| name.to_string_lossy().starts_with("marrowgate-audit-")).count()
    };
    assert_eq!(folders(), 1);
    kill_process(Pid::from_child(&audit.0), Signal::TERM).unwrap();
    assert!(!audit.0.wait().unwrap().success());
    assert_eq!(folders(), 0);
}

#[test]
fn an_audit_waits_for_the_seal_of_the_blocks_that_its_node_has_just_skipped() {
    let network = Network::launch(1, 1, |plan| {
        plan.settings.chain.keep_blocks = Some(1);
        plan.settings.chain.checkpoint_blocks = 2;
    });
    let follower = network.devnet.node(1);
    follower.kill().unwrap();
    follower.wipe().unwrap();
    // The rest of this segment takes longer than a node holds a request.
    until("a second segment", || (network.heights(0).1 > Height(67)).then_some(()));
    follower.start().unwrap();
    network.devnet.wait_ready(PATIENCE).unwrap();
    let report = support::json(
        network.dir.path(),
        &format!("audit --genesis genesis.json --api {}", follower.api()),
    );
    assert_eq!(report["complete"], true, "{report}");
}

#[test]
fn a_node_that_joined_by_state_sync_is_audited_from_the_producers_pieces_or_gets_no_verdict() {
    let mut network = Network::launch(4, 1, |plan| {
        plan.params.block_time_ms = 100;
        plan.settings.chain.keep_blocks = Some(1);
    });
    network.pay_through(0, Wait::FINAL);
    let follower = network.devnet.node(4);
    follower.kill().unwrap();
    follower.wipe().unwrap();
    let first_height = |node| network.devnet.node(node).status().map(|it| it.first_height);
    until("deleted blocks", || (0..4).all(|it| first_height(it) > Some(Height(1))).then_some(()));
    follower.start().unwrap();
    network.devnet.wait_ready(PATIENCE).unwrap();
    // The blocks that it skipped are to be had once their segment is complete.
    let sealed = Height(first_height(4).unwrap().0.next_multiple_of(64));
    until("a seal", || (network.heights(4).1 > sealed).then_some(()));
    let words = format!("audit --genesis genesis.json --api {}", follower.api());
    let report = support::json(network.dir.path(), &words);
    assert_eq!([&report["violations"], &report["transactions"]], [0, 20], "{report}");

    // All are down at once, or the first would mend its pieces from those of the others.
    for node in &network.devnet.nodes()[..4] {
        node.kill().unwrap();
        for file in node.home().join("data/chain").read_dir().unwrap().map(Result::unwrap) {
            if file.file_name().to_string_lossy().contains("-000000000-") {
                std::fs::remove_file(file.path()).unwrap();
            }
        }
    }
    follower.kill().unwrap();
    network.devnet.start_all().unwrap();
    network.devnet.wait_ready(PATIENCE).unwrap();
    let refusal = support::refusal(network.dir.path(), &words);
    assert!(refusal.contains("cannot get block"), "{refusal}");
}
