//! Faults may cost a network time, and never a right answer.

use std::process::Command;

use marrowgate_client::api::{CallRequest, TxStatus};
use marrowgate_client::{Error, Wait};
use marrowgate_node::{CRASH_NOTICE, CrashPoint};
use marrowgate_types::{Action, Address, Amount, Call, Height, Units};

use crate::support::{BLOCK_TIME, Network, PATIENCE, PROGRAM, block_on, until};

#[test]
fn transfers_through_any_node_become_final_on_all() {
    let mut network = Network::launch(4, 1, |_| ());
    (0..5).for_each(|node| network.pay_through(node, Wait::FINAL));
    network.assert_agreement();
}

#[test]
fn a_lone_producer_keeps_its_chain_across_a_kill() {
    let mut network = Network::launch(1, 0, |_| ());
    network.pay_through(0, Wait::FINAL);
    network.devnet.node(0).restart().unwrap();
    network.pay_through(0, Wait::FINAL);
    network.assert_agreement();
}

#[test]
fn the_chain_goes_on_while_each_node_in_turn_is_killed_and_returns() {
    let mut network = Network::launch(4, 1, |_| ());
    for node in 0..5 {
        network.devnet.node(node).kill().unwrap();
        network.pay_through((node + 1) % 5, Wait::FINAL);
        network.devnet.node(node).start().unwrap();
        network.pay_through(node, Wait::FINAL);
    }
    network.assert_agreement();
}

#[test]
fn what_a_node_acknowledged_survives_the_killing_of_every_node() {
    let mut network = Network::launch(4, 1, |_| ());
    // With the producers frozen, nothing but the follower's disk can hold the transfers.
    (0..4).for_each(|node| network.devnet.node(node).pause().unwrap());
    let payments = network.payments(50);
    block_on(network.client(4).submit(&payments)).unwrap();
    network.devnet.nodes().iter().for_each(|node| node.kill().unwrap());
    network.devnet.start_all().unwrap();
    for payment in payments {
        let info = block_on(network.client(4).wait(payment.id(), Wait::FINAL, |_| ())).unwrap();
        assert_eq!(info.status, TxStatus::Succeeded);
    }
    network.assert_agreement();
}

#[test]
fn the_chain_goes_on_past_a_paused_producer() {
    let mut network = Network::launch(4, 1, |_| ());
    network.devnet.node(0).pause().unwrap();
    (0..8).for_each(|_| network.pay_through(4, Wait::FINAL));
    network.devnet.node(0).resume().unwrap();
    network.pay_through(0, Wait::FINAL);
    network.assert_agreement();
}

#[test]
fn a_bare_majority_confirms_and_a_minority_does_nothing_until_they_meet() {
    let mut network = Network::launch(5, 0, |plan| plan.relays = true);
    network.devnet.partition(&[&[0, 1, 2], &[3, 4]]);
    let stranded = network.payments(5);
    block_on(network.client(3).submit(&stranded)).unwrap();
    // By the end of this, the votes that were on their way at the cut have had their effect.
    network.pay_through(0, Wait::CONFIRMED);
    let (majority, minority) = (network.heights(0), network.heights(3));
    (0..5).for_each(|_| network.pay_through(0, Wait::CONFIRMED));
    assert!(network.heights(0).0 > majority.0);
    assert_eq!((network.heights(0).1, network.heights(3)), (majority.1, minority));

    network.devnet.heal();
    for payment in stranded {
        block_on(network.client(3).wait(payment.id(), Wait::FINAL, |_| ())).unwrap();
    }
    network.assert_agreement();
}

#[test]
fn an_even_split_makes_no_block_and_then_recovers() {
    let mut network = Network::launch(4, 0, |plan| plan.relays = true);
    network.pay_through(0, Wait::FINAL);
    network.devnet.partition(&[&[0, 1], &[2, 3]]);
    let highest = || (0..4).map(|node| network.heights(node).0).max().unwrap();
    let at_the_cut = highest();
    std::thread::sleep(BLOCK_TIME * 40);
    // One block may have had its votes on their way.
    assert!(highest() <= at_the_cut.next());
    network.devnet.heal();
    network.pay_through(2, Wait::FINAL);
    network.assert_agreement();
}

#[test]
fn producers_with_an_empty_or_old_disk_catch_up_and_vote_again() {
    let mut network = Network::launch(4, 0, |plan| {
        plan.settings.chain.checkpoint_blocks = 4;
        plan.settings.chain.sync_gap_blocks = 8;
    });
    network.devnet.node(1).save().unwrap();
    (0..12).for_each(|_| network.pay_through(3, Wait::FINAL));
    for index in [0, 1] {
        let node = network.devnet.node(index);
        node.kill().unwrap();
        if index == 0 { node.wipe() } else { node.roll_back() }.unwrap();
        node.start().unwrap();
        let metrics = || block_on(network.client(index).metrics()).unwrap();
        until("its vote", || metrics().contains("\nmarrowgate_voting 1\n").then_some(()));
    }
    // Three votes make a block, so from here both must be voting.
    network.devnet.node(3).kill().unwrap();
    network.pay_through(0, Wait::FINAL);
    network.devnet.node(3).start().unwrap();
    network.assert_agreement();
}

#[test]
fn what_ended_while_a_node_was_away_is_unknown_there_and_never_failed_paid_again_or_awaited() {
    let mut network = Network::launch(1, 1, |plan| {
        plan.settings.chain.checkpoint_blocks = 4;
        plan.settings.chain.sync_gap_blocks = 8;
        plan.settings.chain.archive = Some(false);
    });
    network.devnet.node(0).pause().unwrap();
    let payments = network.payments(2);
    block_on(network.client(1).submit(&payments)).unwrap();
    network.devnet.node(1).kill().unwrap();
    network.devnet.node(0).resume().unwrap();
    block_on(network.client(0).send_all(&payments, Wait::FINAL, drop)).unwrap();
    (0..30).for_each(|_| network.pay_through(0, Wait::FINAL));
    network.devnet.node(1).start().unwrap();
    network.devnet.wait_ready(PATIENCE).unwrap();

    let (client, id) = (network.client(1), payments[0].id());
    for result in block_on(async {
        [
            client.wait(id, Wait::FINAL, |_| ()).await.map(drop),
            client.send(&payments[0], Wait::FINAL, |_| ()).await.map(drop),
            client.send_all(&payments, Wait::FINAL, drop).await.map(drop),
        ]
    }) {
        assert!(
            matches!(result, Err(Error::OutcomeUnknown { id: it, .. }) if it == id),
            "{result:?}"
        );
    }
    network.assert_agreement();
}

#[test]
fn a_failed_write_stops_the_node_and_it_recovers_once_writes_work() {
    let mut network = Network::launch(4, 0, |_| ());
    assert!(network.devnet.node(0).stop().unwrap().success());
    let payments = network.payments(2_000);
    block_on(network.client(1).send_all(&payments, Wait::FINAL, |_| ())).unwrap();

    // No file may pass 128 blocks of 512 bytes, and the blocks that it has missed are larger.
    let limited = r#"trap '' XFSZ; ulimit -f 128; exec "$0" node --home "$1""#;
    let home = network.devnet.node(0).home();
    let output = Command::new("sh").args(["-c", limited, PROGRAM]).arg(home).output().unwrap();
    let log = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && log.contains("free space"), "{log}");

    network.devnet.node(0).start().unwrap();
    network.pay_through(0, Wait::FINAL);
    network.assert_agreement();
}

/// A method that counts for a few hundred blocks, and fails unless it counted each number once.
const COUNTER: &str = r#"(module (memory (export "memory") 1)
    (func (export "count") (local $i i64)
        (loop $next
            (local.set $i (i64.add (local.get $i) (i64.const 1)))
            (i64.store (i32.const 0) (i64.add (i64.load (i32.const 0)) (local.get $i)))
            (br_if $next (i64.lt_u (local.get $i) (i64.const 30_000_000))))
        (if (i64.ne (i64.load (i32.const 0)) (i64.const 450_000_015_000_000)) (then unreachable))))"#;

#[test]
fn a_crash_at_each_moment_of_a_step_neither_repeats_nor_skips_it() {
    let network = Network::launch(4, 0, |_| ());
    let deploy =
        network.sign(Action::Deploy { code: wat::parse_str(COUNTER).unwrap(), reads: vec![] });
    let contract = Address::of_contract(deploy.body().sender, deploy.body().nonce);
    block_on(network.client(0).send(&deploy, Wait::FINAL, |_| ())).unwrap();
    let uncut = block_on(network.client(0).simulate(contract, &CallRequest::new("count", vec![])));
    let call = network.sign(Action::Call(Call {
        contract,
        method: "count".into(),
        input: Vec::new(),
        value: Amount::ZERO,
        max_units: Units(10_000_000),
        tip: Amount::ZERO,
    }));
    block_on(network.client(0).submit(std::slice::from_ref(&call))).unwrap();

    let node = network.devnet.node(1);
    let points = [[CrashPoint::InStep; 4], CrashPoint::ALL].concat();
    for &point in &points {
        node.kill().unwrap();
        node.start_to_crash(point).unwrap();
        until(point.name(), || node.exit_status());
        assert!(node.crashed_as_told(), "{}", node.log_tail());
    }
    node.start().unwrap();
    network.devnet.wait_ready(PATIENCE).unwrap();
    let info = block_on(network.client(1).wait(call.id(), Wait::FINAL, |_| ())).unwrap();
    assert_eq!((info.status, info.fee), (TxStatus::Succeeded, uncut.unwrap().fee));

    let log = node.log();
    assert_eq!(log.matches(CRASH_NOTICE).count(), points.len());
    assert_eq!(log.matches(&format!("inside a step computation={}", call.id())).count(), 5);
    let (first, last) = (info.started_height.unwrap().0, info.ended_height.unwrap().0);
    let client = network.client(1);
    let steps = block_on(async {
        let mut steps = Vec::new();
        for height in first..=last {
            let block = client.block(Height(height)).await.unwrap();
            steps.extend(block.continuations.iter().map(|it| it.step));
        }
        steps
    });
    assert!(steps.into_iter().eq(1..=last - first), "each block after the first has the next step");
    network.assert_agreement();
}
