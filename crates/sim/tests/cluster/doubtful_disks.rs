//! Disks that show no sign of a copy in themselves: snapshots, homes that never started, and logs
//! that have lost their end.

use std::sync::Arc;

use marrowgate_disk::MemDisk;
use marrowgate_replica::Hindrance;
use marrowgate_replica::trust::FIRST_START_MS;
use marrowgate_types::Height;

use crate::ALICE;
use crate::net::Net;

/// A running network whose producers each mark their votes.
fn with_marks(producers: usize, followers: usize) -> Net {
    let mut net = Net::set_up(producers, followers, |setup| setup.has_marks = true);
    net.run_slots(8);
    net
}

fn hindrance(net: &Net, at: usize) -> Option<Hindrance> {
    net.replica(at).view().hindrance
}

#[test]
fn snapshots_of_a_quorum_replace_no_final_block_and_the_real_volumes_still_go_on() {
    for (producers, rolled_back) in [(1, 1), (3, 2), (4, 3), (4, 4), (7, 5)] {
        let mut net = with_marks(producers, 0);
        let snapshots: Vec<_> = (0..rolled_back).map(|at| net.nodes[at].disk.snapshot()).collect();
        net.pay(0, ALICE, 50);
        net.until_paid(ALICE, 50);
        let paid = net.final_height(0);
        (0..producers).for_each(|at| net.kill(at));
        let real: Vec<_> = (0..rolled_back).map(|at| net.nodes[at].disk.snapshot()).collect();
        for (at, snapshot) in snapshots.into_iter().enumerate() {
            net.replace_disk(at, snapshot);
            net.start(at);
        }
        net.run_slots(30);
        let waits = Hindrance::TooManyRestored { restored: rolled_back, producers };
        assert!(net.final_height(0) < paid && hindrance(&net, 0) == Some(waits));
        real.into_iter().enumerate().for_each(|(at, disk)| net.replace_disk(at, disk));
        (0..producers).for_each(|at| net.start(at));
        net.until("they have gone on", 60_000, |net| net.final_height(0) > paid + 2);
        net.until_paid(ALICE, 50);
    }
}

#[test]
fn with_marks_three_of_four_go_on_by_themselves_after_a_power_cut_at_any_moment() {
    let mut net = with_marks(4, 0);
    net.kill(3);
    for wait_ms in (0..40).map(|turn| turn * 7) {
        net.run_ms(wait_ms);
        let before = net.final_height(0);
        (0..3).for_each(|at| net.cut_power(at));
        (0..3).for_each(|at| net.start(at));
        net.until("they have gone on", 30_000, |net| net.final_height(0) > before + 1);
    }
}

/// After a payment all producers stop, and the first `rolled_back` start on snapshots, with no marks.
fn roll_back_without_marks(producers: usize, followers: usize, rolled_back: usize) -> Net {
    let mut net = with_marks(producers, followers);
    let snapshots: Vec<_> = (0..rolled_back).map(|at| net.nodes[at].disk.snapshot()).collect();
    net.run_slots(4);
    net.pay(0, ALICE, 50);
    net.until_paid(ALICE, 50);
    let paid = net.final_height(0);
    (0..producers).for_each(|at| net.kill(at));
    for (at, snapshot) in snapshots.into_iter().enumerate() {
        net.replace_disk(at, snapshot);
        net.lose_marks(at);
        net.start(at);
    }
    net.run_slots(100);
    assert!(net.final_height(0) <= paid + 1 && hindrance(&net, 0).is_some(), "{}", net.describe());
    net
}

#[test]
fn snapshots_that_have_lost_their_marks_replace_no_block_that_another_producer_holds() {
    for (producers, rolled_back) in [(3, 2), (4, 3), (7, 5)] {
        let mut net = roll_back_without_marks(producers, 0, rolled_back);
        (rolled_back..producers).for_each(|at| net.start(at));
        net.run_slots(20);
        net.restart_chain(0..producers);
        net.until_paid(ALICE, 50);
    }
}

#[test]
fn snapshots_of_all_that_have_lost_their_marks_replace_no_block_that_a_follower_holds() {
    for producers in [1, 4] {
        let mut net = roll_back_without_marks(producers, 1, producers);
        net.restart_chain(0..producers);
        net.until_paid(ALICE, 50);
    }
}

#[test]
fn a_minority_that_has_lost_its_marks_recovers_by_itself() {
    for (producers, restarted, down) in [(2, 1, 0), (4, 1, 1), (4, 2, 0), (7, 2, 1)] {
        let mut net = with_marks(producers, 1);
        (producers - down..producers).for_each(|at| net.kill(at));
        for wait_ms in (0..12).map(|turn| turn * 37) {
            net.run_ms(wait_ms);
            let before = net.final_height(0);
            for at in 0..restarted {
                net.crash(at);
                net.lose_marks(at);
            }
            (0..restarted).for_each(|at| net.start(at));
            net.until("they have gone on", 30_000, |net| {
                net.final_height(0) > before + 1 && (0..restarted).all(|at| net.view(at).voting)
            });
        }
    }
}

/// Their disks may be snapshots, and nobody is left to tell.
#[test]
fn a_majority_that_has_lost_its_marks_waits_for_a_restart_which_keeps_every_block() {
    for (producers, followers) in [(1, 0), (1, 1), (2, 0), (3, 0), (4, 1)] {
        let mut net = with_marks(producers, followers);
        (0..producers).for_each(|at| net.lose_marks(at));
        (0..producers).for_each(|at| net.start(at));
        let before = net.audit.confirmed_height();
        net.run_slots(100);
        assert_eq!(net.audit.confirmed_height(), before);
        assert!(matches!(hindrance(&net, 0), Some(Hindrance::TooManyRestored { .. })));
        assert!(net.restart_chain(0..producers).base.height >= before);
        net.pay_when_ready(0);
    }
}

#[test]
fn empty_disks_begin_the_chain_again_only_by_a_restart_that_may_lose_blocks() {
    for producers in [1, 4] {
        let (mut net, all) = (Net::new(producers, 0), Vec::from_iter(0..producers));
        net.run_slots(4);
        (0..producers).for_each(|at| net.replace_disk(at, MemDisk::new()));
        (0..producers).for_each(|at| net.start(at));
        net.run_slots(100);
        assert_eq!(net.confirmed_height(0), 0);
        assert!(net.restart(&all, false).unwrap_err().detail.contains("--may-lose-blocks"));
        assert_eq!(net.restart_chain(all).base.height, Height::ZERO);
        net.pay_when_ready(0);
    }
}

#[test]
fn homes_that_have_never_voted_begin_no_chain_long_after_its_genesis() {
    for producers in [1, 4] {
        let mut net = Net::new(producers, 0);
        for at in 0..producers {
            let disk = MemDisk::new();
            marrowgate_replica::create_producer(&(Arc::new(disk.clone()) as _), &net.genesis)
                .unwrap();
            net.replace_disk(at, disk);
            net.nodes[at].skew_ms = FIRST_START_MS as i64 + 60_000;
        }
        (0..producers).for_each(|at| net.start(at));
        net.run_slots(30);
        assert_eq!(net.final_height(0), 0);
        assert!(matches!(hindrance(&net, 0), Some(Hindrance::TooManyRestored { .. })));
    }
}

/// Kills the producers, and spoils the start of the last log file of the first `damaged`.
fn lose_last_blocks(producers: usize, followers: usize, damaged: usize) -> (Net, u64) {
    let mut net = Net::set_up(producers, followers, |setup| {
        (setup.segment_blocks, setup.settings.checkpoint_blocks) = (64, 64);
    });
    net.run_slots(80);
    net.mid_slot();
    let last = net.final_height(producers + followers - 1);
    (0..producers).for_each(|at| net.kill(at));
    for at in 0..damaged {
        let file = net.files(at, "blocks-").pop().unwrap();
        (0..512).for_each(|offset| net.nodes[at].disk.spoil(&file, offset));
    }
    (net, last)
}

#[test]
fn producers_whose_logs_have_all_lost_a_locked_block_say_so_and_show_nothing() {
    for producers in [1, 4] {
        let (mut net, last) = lose_last_blocks(producers, 0, producers);
        (0..producers).for_each(|at| net.start(at));
        net.run_slots(30);
        assert_eq!(hindrance(&net, 0), Some(Hindrance::LostBlock { height: Height(last) }));
        assert!(!net.replica(0).view().is_readable());
    }
}

#[test]
fn three_of_four_need_no_operator_when_one_can_get_its_lost_blocks_from_the_others() {
    let (mut net, last) = lose_last_blocks(4, 0, 1);
    (0..3).for_each(|at| net.start(at));
    net.until("they have gone on", 60_000, |net| net.final_height(0) > last + 2);
    assert_eq!(hindrance(&net, 0), None);
}

#[test]
fn producers_that_have_all_lost_their_last_blocks_get_them_back_from_a_follower() {
    let (mut net, last) = lose_last_blocks(4, 1, 4);
    let hash = |net: &Net, at: usize| {
        net.replica(at).block_log().reference(Height(last)).unwrap().map(|(block, _)| block.hash)
    };
    let was = hash(&net, 4);
    (0..4).for_each(|at| net.start(at));
    net.until("they have gone on", 60_000, |net| net.final_height(0) > last);
    assert!(was.is_some() && hash(&net, 0) == was);
}

#[test]
fn an_empty_disk_and_lost_marks_need_no_operator_while_they_are_no_majority() {
    for (producers, unmarked) in [(4, 1), (5, 1), (6, 2), (7, 2)] {
        let mut net = with_marks(producers, 0);
        let before = net.final_height(0);
        (0..producers).for_each(|at| net.kill(at));
        net.replace_disk(0, MemDisk::new());
        (1..=unmarked).for_each(|at| net.lose_marks(at));
        (0..producers).for_each(|at| net.start(at));
        net.until("all vote", 60_000, |net| {
            net.final_height(0) > before + 2 && net.views().all(|it| it.voting)
        });
    }
}
