//! Producers that get their share of history back, and what they say meanwhile.

use marrowgate_disk::{Disk, MemDisk};
use marrowgate_replica::{ArchiveMessage, Condition, Message, Relation, Response};
use marrowgate_types::Height;

use crate::ALICE;
use crate::archive::{frugal, recall_all, until_settled};
use crate::followers::{depth, related};
use crate::net::Net;

fn wipe(net: &mut Net, at: usize) {
    net.replace_disk(at, MemDisk::new());
    net.start(at);
    net.until("it votes again", 30_000, |net| net.view(at).voting);
}

#[test]
fn producers_that_are_wiped_as_soon_as_the_last_is_healthy_lose_no_block() {
    let mut net = frugal(4, 0);
    net.run_slots(200);
    let last = net.final_height(0);
    for at in 0..4 {
        net.tamper = Some(Box::new(|_, _, it| {
            (!matches!(it, Message::Archive(ArchiveMessage::Answer(..)))).then_some(it)
        }));
        wipe(&mut net, at);
        net.run_slots(2);
        assert!(net.views().all(|view| view.producers[at].condition == Condition::Rebuilding));
        net.tamper = None;
        net.kill(at);
        net.start(at);
        net.until("it is ready", 60_000, |net| {
            net.view(at).ready && !net.view(at).history.is_rebuilding
        });
    }
    recall_all(&mut net, 0, last);
}

#[test]
fn producers_that_are_wiped_in_turn_within_one_segment_lose_no_block() {
    let mut net = Net::set_up(4, 0, |setup| {
        (setup.segment_blocks, setup.settings.checkpoint_blocks) = (128, 2);
        (setup.settings.keep_blocks, setup.settings.sync_gap_blocks) = (Some(1), 4);
    });
    net.pay(0, ALICE, 3_000);
    net.run_slots(12);
    for at in 0..4 {
        wipe(&mut net, at);
        net.until("it is ready", 120_000, |net| !net.view(at).history.is_rebuilding);
    }
    until_settled(&mut net, 3);
    recall_all(&mut net, 3, 128);
}

#[test]
fn a_wiped_producer_gets_the_sealed_segments_before_a_long_hole_before_it_is_ready() {
    let mut net = frugal(4, 0);
    net.run_slots(100);
    for at in 0..4 {
        net.kill(at);
        let is_lost = |name: &String| (3..20).any(|it| name.contains(&format!("-{it:09}")));
        let files = ["piece-", "whole-", "seal-", "shared-"].map(|it| net.files(at, it)).concat();
        files.into_iter().filter(is_lost).for_each(|it| net.nodes[at].disk.remove(&it).unwrap());
    }
    (0..4).for_each(|at| net.start(at));
    net.run_slots(10);
    wipe(&mut net, 0);
    net.until("it is ready", 90_000, |net| net.view(0).ready && !net.view(0).history.is_rebuilding);
    assert!((0..3).all(|it| net.files(0, &format!("piece-{it:09}-0")).len() == 1));
}

#[test]
fn an_archive_deep_in_the_tree_gives_back_what_the_producers_have_lost() {
    let mut net = frugal(4, 12);
    let archive = (4..16).max_by_key(|&at| depth(&net, at)).unwrap();
    net.kill(archive);
    net.nodes[archive].config.settings.archive = Some(true);
    net.start(archive);
    until_settled(&mut net, archive);
    net.run_slots(8);
    assert!(depth(&net, archive) > 1 && related(&net, archive, Relation::Upstream)[0] > 3);
    for at in 0..4 {
        net.kill(at);
        let is_old = |name: &String| (0..4).any(|it| name.contains(&format!("-{it:09}")));
        let files = ["piece-", "whole-", "seal-", "shared-"].map(|it| net.files(at, it)).concat();
        files.into_iter().filter(is_old).for_each(|it| net.nodes[at].disk.remove(&it).unwrap());
    }
    (0..4).for_each(|at| net.start(at));
    (0..4).for_each(|at| until_settled(&mut net, at));
    net.kill(archive);
    recall_all(&mut net, 0, 16);
}

#[test]
fn a_stand_in_that_loses_its_disk_gets_the_absent_seats_pieces_back() {
    let mut net = frugal(7, 0);
    net.kill(6);
    let piece = format!("piece-{:09}-6", net.final_height(0) / 4 + 1);
    let holder = |net: &Net| (0..6).find(|&at| !net.files(at, &piece).is_empty());
    net.until("another stands in", 60_000, |net| holder(net).is_some());
    net.run_slots(40);
    let stand_in = holder(&net).unwrap();
    wipe(&mut net, stand_in);
    net.until("the piece is held again", 120_000, |net| holder(net).is_some());
}

#[test]
fn producers_jump_at_once_on_the_word_of_a_peer_whose_only_copy_of_their_next_block_has_no_seal() {
    let mut net = Net::set_up(4, 0, |setup| {
        (setup.segment_blocks, setup.settings.checkpoint_blocks) = (4, 2);
        (setup.settings.keep_blocks, setup.settings.sync_gap_blocks) = (Some(1), 4);
    });
    net.tamper = Some(Box::new(|from, _, message| match message {
        Message::Archive(_) => None,
        Message::Reply { response: Response::Checkpoint { .. }, .. } if from != 0 => None,
        other => Some(other),
    }));
    net.run_slots(5);
    let left = net.final_height(3);
    net.kill(3);
    net.run_slots(40);
    // An earlier release kept no hashes of the blocks that it deleted.
    net.kill(0);
    net.files(0, "hashes-").iter().for_each(|it| net.nodes[0].disk.remove(it).unwrap());
    net.start(0);
    assert!(net.replica(0).block_log().oldest() > Height(left + 8));
    assert!(net.files(0, "seal-").is_empty() && net.files(0, "shared-").is_empty());
    net.start(3);
    net.until("it votes again", 15_000, |net| net.view(3).voting);
    assert_eq!((net.view(3).counters.state_syncs, net.files(3, "aside-")), (1, vec![]));
}

#[test]
fn a_lone_producer_does_not_wait_for_history_that_nobody_could_give() {
    let mut net = Net::with(1, 0, |_, settings| {
        (settings.keep_blocks, settings.checkpoint_blocks) = (Some(8), 8);
    });
    net.run_slots(200);
    net.kill(0);
    for name in [net.files(0, "whole-").remove(0), net.files(0, "shared-").remove(0)] {
        marrowgate_disk::Disk::remove(&net.nodes[0].disk, &name).unwrap();
    }
    net.audit.damaged(0);
    net.start(0);
    net.run_slots(3);
    assert!(net.view(0).history.lacking_segments > 0 && !net.view(0).history.is_rebuilding);
}

#[test]
fn a_lone_producer_makes_a_lost_or_damaged_seal_again_from_the_whole() {
    let mut net = frugal(1, 0);
    net.kill(0);
    net.audit.damaged(0);
    let seals = net.files(0, "shared-");
    let read = |net: &Net| [0, 1].map(|it| net.nodes[0].disk.read(&seals[it]).unwrap());
    let sound = read(&net);
    net.nodes[0].disk.remove(&seals[0]).unwrap();
    net.nodes[0].disk.spoil(&seals[1], 40);
    net.start(0);
    net.until("it is ready", 30_000, |net| net.view(0).ready);
    recall_all(&mut net, 0, 16);
    net.until("the seals are as they were", 30_000, |net| read(net) == sound);
}
