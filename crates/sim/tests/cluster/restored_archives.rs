//! Old blocks on disks that are restored from copies, or wiped.

use marrowgate_disk::{Disk, MemDisk};
use marrowgate_replica::{ArchiveMessage, Lookup, Message};
use marrowgate_types::{Action, Amount, Body, Conditions, Height, Nonce};

use crate::ALICE;
use crate::archive::recall_all;
use crate::net::{Net, key};

fn keeping(producers: usize, blocks: u64) -> Net {
    let mut net = Net::set_up(producers, 0, |setup| {
        (setup.segment_blocks, setup.settings.checkpoint_blocks) = (4, 2);
        (setup.settings.keep_blocks, setup.settings.sync_gap_blocks) = (Some(blocks), 4);
    });
    net.pay(0, ALICE, 50);
    net.run_slots(24);
    net
}

#[test]
fn blocks_in_the_last_sound_producers_log_outlive_the_restoring_of_the_rest() {
    let mut net = keeping(4, 200);
    let copies: Vec<_> = (1..4).map(|at| net.nodes[at].disk.copy()).collect();
    let height = net.final_height(0) + 10;
    net.run_slots(40);
    for (at, copy) in (1..4).zip(copies) {
        net.replace_disk(at, copy);
    }
    net.restart_chain(0..4);
    net.until("all vote", 120_000, |net| net.views().all(|view| view.voting));
    net.run_slots(60);
    let intact = net.replica(0).block_store().block(Height(height));
    assert!(matches!(intact, Ok(Lookup::Found(_))));
    net.run_slots(300);
    (1..4).for_each(|at| recall_all(&mut net, at, height));
    assert!(net.views().all(|view| view.history.lacking_segments == 0));
    recall_all(&mut net, 0, height + 60);
}

#[test]
fn a_copy_that_fetches_a_state_keeps_no_segment_of_a_lost_branch() {
    let mut net = keeping(4, 1);
    let (copy, restored) = (net.nodes[3].disk.copy(), net.final_height(3));
    // A backup takes the archive's files last, while the chain goes on.
    let mut lost = keeping(4, 1);
    lost.pay(0, ALICE, 7);
    lost.run_slots(12);
    for name in ["whole-", "piece-", "shared-"].map(|it| lost.files(3, it)).concat() {
        copy.replace(&name, &lost.nodes[3].disk.read(&name).unwrap().unwrap()).unwrap();
    }
    net.replace_disk(3, copy);
    net.run_slots(30);
    net.start(3);
    net.until("it votes", 60_000, |net| net.view(3).voting);
    net.run_slots(200);
    assert_eq!(net.view(3).history.lacking_segments, 0);
    recall_all(&mut net, 3, restored + 12);
}

#[test]
fn an_archive_copy_that_fetches_a_state_serves_no_block_of_a_lost_branch() {
    let build = || {
        let mut net = Net::set_up(4, 0, |setup| {
            (setup.segment_blocks, setup.settings.checkpoint_blocks) = (4, 2);
            (setup.settings.archive, setup.settings.sync_gap_blocks) = (Some(true), 4);
        });
        net.run_slots(24);
        net
    };
    let (mut net, mut lost) = (build(), build());
    let (copy, restored) = (net.nodes[3].disk.copy(), net.final_height(3));
    lost.pay(0, ALICE, 7);
    lost.run_slots(12);
    for name in ["whole-", "piece-", "shared-"].map(|it| lost.files(3, it)).concat() {
        copy.replace(&name, &lost.nodes[3].disk.read(&name).unwrap().unwrap()).unwrap();
    }
    net.replace_disk(3, copy);
    net.run_slots(30);
    net.start(3);
    net.until("it votes", 60_000, |net| net.view(3).voting);
    net.run_slots(100);
    recall_all(&mut net, 3, restored + 12);
}

#[test]
fn a_wiped_producer_does_not_say_that_it_lacks_nothing_while_it_catches_up() {
    let mut net = keeping(4, 1);
    let pieces = net.files(3, "piece-").len();
    net.replace_disk(3, MemDisk::new());
    net.nodes[3].job_ms = 300;
    net.start(3);
    let began_ms = net.now_ms();
    net.until("it lacks some", 60_000, |net| net.view(3).history.lacking_segments > 0);
    let wrong_ms = net.now_ms() - began_ms;
    assert!(wrong_ms < 100, "it lacked {pieces} pieces, and said 0 for {wrong_ms} ms");
}

/// Wipes producers one after another within the first segment of 128 blocks, so that each comes
/// back with only the blocks after its state.
fn wiped_within_a_segment(producers: usize, wiped: std::ops::Range<usize>) -> Net {
    let mut net = Net::set_up(producers, 0, |setup| {
        (setup.segment_blocks, setup.settings.checkpoint_blocks) = (128, 2);
        (setup.settings.keep_blocks, setup.settings.sync_gap_blocks) = (Some(1), 4);
    });
    net.pay(0, ALICE, 3_000);
    net.run_slots(12);
    for at in wiped {
        net.replace_disk(at, MemDisk::new());
        net.start(at);
        net.until("it votes again", 30_000, |net| net.view(at).voting);
        assert!(!net.replica(at).block_log().holds(Height(5)) && net.final_height(at) < 128);
    }
    net
}

fn until_first_segment_is_shared(net: &mut Net) {
    net.until("the first segment is shared, and its blocks are deleted", 300_000, |net| {
        (0..net.nodes.len()).all(|at| {
            net.files(at, "shared-000000000").len() == 1
                && net.replica(at).block_log().oldest() > Height(128)
        })
    });
}

#[test]
fn a_segment_is_sealed_though_all_but_one_producer_lose_their_disks_within_it() {
    for producers in [4, 7] {
        let mut net = wiped_within_a_segment(producers, 1..producers);
        until_first_segment_is_shared(&mut net);
        net.kill(0);
        recall_all(&mut net, 1, 128);
    }
}

#[test]
fn a_segment_is_sealed_though_no_producer_has_all_of_it() {
    let mut net = wiped_within_a_segment(4, 1..4);
    net.kill(0);
    net.run_slots(30);
    net.start(0);
    net.until("it votes again", 30_000, |net| net.view(0).voting);
    assert_eq!(net.view(0).counters.state_syncs, 1);
    until_first_segment_is_shared(&mut net);
    recall_all(&mut net, 2, 128);
}

/// Producer 3 disputes a block that only producer 0 has.
fn disputed() -> Net {
    let mut net = wiped_within_a_segment(4, 1..4);
    net.tamper = Some(Box::new(move |from, to, message| match message {
        Message::Archive(ArchiveMessage::Outlines(segment, Some(mut outlines))) if from == 3 => {
            outlines[4] = outlines[127].clone();
            Some(Message::Archive(ArchiveMessage::Outlines(segment, Some(outlines))))
        }
        // The liar itself stays without the segment.
        Message::Archive(ArchiveMessage::Outlines(segment, _)) if to == 3 => {
            Some(Message::Archive(ArchiveMessage::Outlines(segment, None)))
        }
        other => Some(other),
    }));
    net
}

#[test]
fn nobody_signs_for_a_block_on_one_word_that_another_disputes() {
    let mut net = disputed();
    net.run_slots(250);
    assert!((1..3).all(|at| net.files(at, "piece-000000000").is_empty()));
    assert_eq!(net.files(0, "whole-000000000").len(), 1);
    net.tamper = None;
    until_first_segment_is_shared(&mut net);
}

#[test]
fn of_60_producers_45_are_wiped_and_one_rots_and_each_gets_its_share_back() {
    let mut net = Net::set_up(60, 0, |setup| {
        (setup.segment_blocks, setup.settings.checkpoint_blocks) = (40, 2);
        (setup.settings.keep_blocks, setup.settings.sync_gap_blocks) = (Some(1), 4);
        // Checking the signatures of 60 would take minutes.
        setup.signer = None;
    });
    // These make the state quicker to fetch than the blocks.
    let (payer, chain) = (key("user", 0), net.committee().chain());
    let pay = |nonce| {
        let action = Action::Transfer { to: ALICE, amount: Amount(1) };
        let (sender, nonce) = (payer.address(), Nonce(nonce));
        Body {
            chain,
            sender,
            nonce,
            expires: None,
            key: None,
            conditions: Conditions::NONE,
            action,
        }
        .sign(&payer)
        .unwrap()
    };
    assert_eq!(net.submit(0, (0..3_000).map(pay).collect()), vec![Ok(()); 3_000]);
    net.run_slots(10);
    for group in [15..30, 30..45, 45..60] {
        group.clone().for_each(|at| net.replace_disk(at, MemDisk::new()));
        group.clone().for_each(|at| net.start(at));
        net.until("they vote again", 30_000, |net| group.clone().all(|at| net.view(at).voting));
    }
    // Fewer hold the first segment's blocks than a seal needs.
    assert!(net.final_height(0) < 40);
    assert!((15..60).all(|at| !net.replica(at).block_log().holds(Height(3))));
    net.until("the first segment is shared, and its blocks are deleted", 120_000, |net| {
        (0..60).all(|at| {
            net.files(at, "piece-000000000").len() == 1
                && net.files(at, "whole-000000000").is_empty()
                && net.replica(at).block_log().oldest() > Height(40)
        })
    });

    let (rotting, name) = (net.nodes[20].disk.clone(), "piece-000000000-20");
    let sound = rotting.read(name).unwrap();
    rotting.spoil(name, 200);
    net.until("the piece is mended", 60_000, |_| rotting.read(name).unwrap() == sound);
    (0..20).chain(40..60).for_each(|at| net.kill(at));
    recall_all(&mut net, 39, 40);
}
