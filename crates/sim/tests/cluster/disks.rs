//! Disks that fail, fill up, rot or belong elsewhere.

use std::sync::Arc;

use marrowgate_disk::{Disk, Format, RecordWriter};
use marrowgate_replica::{Config, Halt, Replica, StoreError, create_producer};
use marrowgate_types::{Action, Amount, Genesis, Signature, Transaction, encode};

use crate::ALICE;
use crate::net::Net;

#[test]
fn a_failed_write_at_any_point_halts_the_node_and_loses_nothing() {
    let mut net = Net::with(4, 0, |_, settings| settings.checkpoint_blocks = 2);
    let mut paid = 0;
    for writes in 0..80 {
        net.pay(3, ALICE, 2);
        paid += 2;
        net.nodes[3].disk.fail_after(Some(writes));
        net.until("it has halted", 20_000, |net| net.nodes[3].halt.is_some());
        let halt = net.nodes[3].halt.take().unwrap();
        assert!(halt.to_string().contains("check the disk"), "{halt}");
        net.nodes[3].disk.fail_after(None);
        if writes % 2 == 0 {
            net.crash(3);
        }
        net.start(3);
        net.until_paid(ALICE, paid);
    }
    assert!(net.views().all(|view| view.double_votes.is_empty()));
}

#[test]
fn a_full_disk_halts_the_node_until_there_is_room() {
    let mut net = Net::new(4, 0);
    let disk = net.nodes[3].disk.clone();
    disk.set_capacity(Some(disk.used_bytes() + 20_000));
    net.pay(0, ALICE, 500);
    net.until("it has halted", 20_000, |net| net.nodes[3].halt.is_some());
    disk.set_capacity(None);
    net.start(3);
    net.until_paid(ALICE, 500);
}

#[test]
fn a_spoilt_byte_in_any_file_costs_time_but_never_a_wrong_state() {
    let mut net = Net::with(4, 0, |_, settings| settings.sync_gap_blocks = 40);
    let mut paid = 0;
    for part in 0..8 {
        for prefix in ["blocks-", "index-", "state-", "checkpoints", "votes", "inbox-"] {
            net.pay(3, ALICE, 20);
            paid += 20;
            net.until_paid(ALICE, paid);
            net.run_slots(5);
            net.kill(3);
            net.audit.damaged(3);
            for name in net.files(3, prefix) {
                let size = net.nodes[3].disk.open(&name).unwrap().size().unwrap();
                if size > 0 {
                    net.nodes[3].disk.spoil(&name, (size - 1) * part / 7);
                }
            }
            net.start(3);
            // Damage that is found only when it is read stops the node once.
            net.run_slots(10);
            if net.nodes[3].halt.is_some() {
                net.start(3);
            }
            net.until("it votes again", 30_000, |net| net.view(3).ready && net.view(3).voting);
        }
    }
    assert!(net.views().all(|view| view.double_votes.is_empty()));
}

#[test]
fn damage_in_the_inbox_costs_one_record_and_lets_no_forged_transaction_in() {
    let mut net = Net::new(2, 0);
    net.kill(1);
    // With its own frame lost, a payload that imitates a record at the right offset passes for one.
    let theft = net.sign(Action::Transfer { to: ALICE, amount: Amount(1_000) });
    let forged = Transaction::new(theft.body().clone(), Signature::ZERO).unwrap();
    [5, 7].into_iter().for_each(|count| net.pay_cut_off(0, ALICE, count));
    net.kill(0);
    net.audit.damaged(0);
    let (disk, name) = (net.nodes[0].disk.clone(), net.files(0, "inbox-").remove(0));
    let format = Format { magic: *b"MGIN", version: 1 };
    let mut file = RecordWriter::open(&disk, &name, format, |_| {}).unwrap();
    file.append(&encode(&(0_u8, vec![forged])));
    file.sync().unwrap();
    disk.spoil(&name, 12);

    [0, 1].into_iter().for_each(|at| net.start(at));
    net.until_paid(ALICE, 7);
    net.run_slots(10);
    net.until_paid(ALICE, 7);
}

#[test]
fn a_disk_of_another_chain_is_refused() {
    let net = Net::new(1, 1);
    for node in &net.nodes {
        let genesis = Arc::new(Genesis { name: "other".into(), ..Genesis::clone(&net.genesis) });
        let config = Config { genesis, ..node.config.clone() };
        let opened = Replica::open(config, Arc::new(node.disk.snapshot()), net.clock(0));
        assert!(matches!(opened, Err(Halt::Store(StoreError::OtherChain { .. }))));
    }
}

#[test]
fn a_vote_record_is_never_reset() {
    let net = Net::new(1, 0);
    let disk: Arc<dyn Disk> = Arc::new(net.nodes[0].disk.snapshot());
    assert!(matches!(create_producer(&disk, &net.genesis), Err(StoreError::AlreadyCreated)));
}

#[test]
fn a_restart_replays_only_the_blocks_since_the_last_checkpoint() {
    let mut net = Net::new(1, 0);
    net.run_slots(600);
    let saved = net.view(0).finalized.block;
    net.kill(0);
    for name in &net.files(0, "blocks-")[..8] {
        net.nodes[0].disk.remove(name).unwrap();
    }
    net.start(0);
    assert_eq!(net.view(0).finalized.block, saved);
}

#[test]
fn restarts_do_not_put_off_the_checkpoint_that_a_long_log_calls_for() {
    let mut net = Net::with(1, 0, |_, settings| {
        (settings.checkpoint_blocks, settings.checkpoint_bytes) = (10_000, 30_000);
    });
    let mut checkpoints = 0;
    for round in 1..=10 {
        net.pay(0, ALICE, 500);
        net.until_paid(ALICE, round * 500);
        checkpoints += net.view(0).counters.checkpoints;
        net.kill(0);
        net.start(0);
        net.until("it is ready", 5_000, |net| net.view(0).ready);
    }
    // A round counts as 12,600 bytes, so three pass the limit. The third is not final yet, so it
    // counts towards the next.
    assert_eq!(checkpoints, 4);
}

#[test]
fn producers_write_a_costly_checkpoint_in_turns_and_a_crash_before_or_after_one_loses_nothing() {
    let mut net = Net::with(5, 0, |params, settings| {
        params.ordinary_units = marrowgate_types::Units(1_000_000);
        (settings.checkpoint_blocks, settings.checkpoint_bytes) = (96, 96 << 20);
    });
    let mut paid = 0;
    for _ in 0..60 {
        net.pay(0, ALICE, 1_300);
        paid += 1_300;
        net.run_slots(1);
    }
    net.until_paid(ALICE, paid);
    let written = |net: &Net| Vec::from_iter(net.views().map(|view| view.counters.checkpoints));
    assert_eq!(written(&net), [0; 5]);
    for (height, expected) in
        [(100, [1, 0, 0, 0, 1]), (108, [1, 1, 0, 0, 1]), (116, [1, 1, 1, 0, 1])]
    {
        while net.view(0).finalized.block.height.0 < height {
            net.pay(0, ALICE, 1);
            paid += 1;
            net.run_slots(1);
        }
        assert_eq!(written(&net), expected);
    }
    for node in [2, 3] {
        net.kill(node);
        net.start(node);
        assert!(net.view(node).finalized.block.height.0 >= 96 || node == 3);
    }
    net.until("all are ready", 60_000, |net| net.views().all(|view| view.ready));
    net.until_paid(ALICE, paid);
}

#[test]
fn a_node_whose_blocks_are_slow_to_run_leaves_fewer_of_them_to_a_restart() {
    let mut net = Net::with(4, 0, |_, settings| {
        (settings.checkpoint_blocks, settings.checkpoint_bytes) = (256, 96 << 20);
    });
    // A transfer takes it 250 ms, so 40 blocks take as long as a restart may.
    net.nodes[3].processor.unit_ns = 250_000_000 / 43;
    for _ in 0..140 {
        let transfer = net.transfers(ALICE, 1);
        (*net).submit(0, transfer);
        net.run_slots(1);
    }
    let counts = Vec::from_iter(net.views().map(|view| view.counters.checkpoints));
    assert!(matches!(counts[..], [0, 0, 0, 3..=5]), "{counts:?}");
}
