//! A chain whose only copy is at a follower.

use marrowgate_disk::MemDisk;
use marrowgate_types::Height;

use crate::ALICE;
use crate::archive::{recall_all, until_settled};
use crate::net::Net;

fn lose_producers(net: &mut Net, producers: usize) {
    (0..producers).for_each(|at| net.replace_disk(at, MemDisk::new()));
}

/// Every producer loses its disk, or all but the start of it, while an archive follows the chain.
fn restore_from_follower(producers: usize, keep_blocks: Option<u64>, has_old_copy: bool) {
    let mut net = Net::set_up(producers, 1, |setup| {
        (setup.segment_blocks, setup.settings.checkpoint_blocks) = (8, 8);
        (setup.settings.keep_blocks, setup.settings.archive) = (keep_blocks, Some(true));
    });
    net.run_slots(5);
    let old_copy = net.nodes[0].disk.copy();
    net.pay(0, ALICE, 50);
    net.run_slots(100);
    net.mid_slot();
    let (last, backup) = (net.final_height(producers), net.nodes[producers].disk.copy());
    lose_producers(&mut net, producers);
    if has_old_copy {
        net.replace_disk(0, old_copy);
    }
    net.replace_disk(producers, backup);
    net.start(producers);
    // By now the follower dials as seldom as it ever does.
    net.run_ms(30_000);
    net.restart_chain(0..producers);
    net.until_paid(ALICE, 50);
    net.pay(0, ALICE, 1);
    net.until_paid(ALICE, 51);
    net.run_slots(16);
    (0..producers).for_each(|at| until_settled(&mut net, at));
    net.kill(producers);
    recall_all(&mut net, 0, last);
}

#[test]
fn producers_with_empty_disks_go_on_from_a_followers_backup() {
    restore_from_follower(4, None, false);
}

#[test]
fn a_lone_producer_with_an_old_backup_goes_on_from_a_followers_newer_one() {
    restore_from_follower(1, None, true);
}

#[test]
fn producers_take_the_state_and_the_segments_of_a_follower_whose_log_begins_later() {
    restore_from_follower(4, Some(4), false);
}

#[test]
fn a_lone_producer_that_lost_its_last_blocks_to_damage_goes_on_from_a_followers() {
    let mut net = Net::set_up(1, 1, |setup| {
        (setup.segment_blocks, setup.settings.checkpoint_blocks) = (64, 64);
    });
    net.run_slots(80);
    net.mid_slot();
    let last = Height(net.final_height(1));
    let hash = |net: &Net, at: usize| {
        net.replica(at).block_log().reference(last).unwrap().map(|(block, _)| block.hash)
    };
    let was = hash(&net, 1).unwrap();
    net.kill(0);
    let file = net.files(0, "blocks-").pop().unwrap();
    (0..512).for_each(|offset| net.nodes[0].disk.spoil(&file, offset));
    net.start(0);
    net.until("it has gone on", 60_000, |net| net.final_height(0) > last.0);
    assert_eq!(hash(&net, 0), Some(was));
}

#[test]
fn three_of_four_go_on_though_one_lost_its_last_blocks_to_damage() {
    let mut net = Net::set_up(4, 0, |setup| {
        (setup.segment_blocks, setup.settings.checkpoint_blocks) = (64, 64);
    });
    net.run_slots(80);
    net.mid_slot();
    let last = net.final_height(1);
    (0..4).for_each(|at| net.kill(at));
    let file = net.files(0, "blocks-").pop().unwrap();
    (0..512).for_each(|offset| net.nodes[0].disk.spoil(&file, offset));
    net.restart_chain(0..3);
    net.until("they have gone on", 60_000, |net| net.final_height(1) > last + 2);
}

#[test]
fn a_follower_finds_the_restored_producers_among_many_seeds_that_are_gone() {
    let mut net = Net::new(4, 1);
    net.pay(0, ALICE, 50);
    net.until_paid(ALICE, 50);
    lose_producers(&mut net, 4);
    net.kill(4);
    net.nodes[4].config.seeds = (100..160).chain([2]).map(|it| it.to_string()).collect();
    net.start(4);
    net.run_ms(30_000);
    net.restart_chain(0..4);
    net.until_paid(ALICE, 50);
}
