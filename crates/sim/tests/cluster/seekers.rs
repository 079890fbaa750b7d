//! Producers that go on from old disks, and followers with later blocks that do not dial them unasked.
//! The simulator's checkers object to any vote against a final block.

use std::ops::Range;

use marrowgate_disk::MemDisk;
use marrowgate_replica::Hindrance;

use crate::ALICE;
use crate::net::Net;

/// The only node that holds a final payment.
const HOLDER: usize = 4;

/// Every node is down. Producer 3 has its own disk from before the payment, and all others but the
/// holder have empty ones. Each follower has the node in `seeds` as its one seed.
fn after_the_loss(seeds: &[usize]) -> Net {
    let mut net = Net::set_up(4, seeds.len(), |setup| {
        (setup.settings.keep_blocks, setup.settings.sync_gap_blocks) = (Some(1_000), 1_000);
    });
    net.run_slots(5);
    net.mid_slot();
    net.kill(3);
    net.pay(0, ALICE, 5);
    net.until_paid(ALICE, 5);
    net.run_slots(10);
    net.mid_slot();
    net.kill(HOLDER);
    for at in (0..3).chain(HOLDER + 1..HOLDER + seeds.len()) {
        net.replace_disk(at, MemDisk::new());
        let config = &mut net.nodes[at].config;
        (config.trust_disk, config.from_genesis) = (at < 3, at < 3);
    }
    for (at, seed) in (HOLDER..).zip(seeds) {
        net.nodes[at].config.seeds = vec![seed.to_string()];
    }
    net
}

fn start_and_run(net: &mut Net, nodes: Range<usize>, ms: u64) {
    nodes.for_each(|at| net.start(at));
    net.run_ms(ms);
}

fn assert_payment_stands(net: &mut Net) {
    net.until_paid(ALICE, 5);
    net.pay(0, ALICE, 1);
    net.until_paid(ALICE, 6);
}

#[test]
fn a_follower_is_found_behind_a_line_of_empty_ones() {
    for between in [1, 2, 8] {
        let seeds: Vec<_> = (HOLDER + 1..).take(between).chain([0]).collect();
        let mut net = after_the_loss(&seeds);
        start_and_run(&mut net, HOLDER..HOLDER + seeds.len(), 20_000);
        start_and_run(&mut net, 0..3, 0);
        assert_payment_stands(&mut net);
    }
}

#[test]
fn a_follower_is_found_behind_a_producer_that_has_kept_an_older_disk() {
    for seeds in [&[3][..], &[5, 3]] {
        let mut net = after_the_loss(seeds);
        start_and_run(&mut net, 3..HOLDER + seeds.len(), 20_000);
        start_and_run(&mut net, 0..3, 0);
        assert_payment_stands(&mut net);
    }
}

#[test]
fn the_followers_of_the_last_producer_to_start_get_the_whole_wait() {
    let mut net = after_the_loss(&[2]);
    start_and_run(&mut net, 0..2, 20_000);
    start_and_run(&mut net, 2..3, 3_800);
    net.start(HOLDER);
    assert_payment_stands(&mut net);
}

#[test]
fn so_they_do_if_the_others_have_met_that_producer_before() {
    let mut net = after_the_loss(&[2]);
    start_and_run(&mut net, 0..3, 1_000);
    net.kill(2);
    net.run_ms(20_000);
    start_and_run(&mut net, 2..3, 3_800);
    net.start(HOLDER);
    assert_payment_stands(&mut net);
}

#[test]
fn witnesses_that_have_just_gone_on_do_not_end_a_producers_wait() {
    let mut net = Net::with(4, 0, |params, _| params.block_time_ms = 4_000);
    net.run_slots(3);
    net.mid_slot();
    (0..4).for_each(|at| net.kill(at));
    for at in 0..3 {
        let copy = net.nodes[at].disk.copy();
        net.replace_disk(at, copy);
        let config = &mut net.nodes[at].config;
        (config.trust_disk, config.ignore_followers) = (true, at < 2);
    }
    start_and_run(&mut net, 0..3, 15_900);
    assert!(!net.replica(1).has_old_disk() && net.replica(2).has_old_disk());
    net.until("it votes", 30_000, |net| net.view(2).voting);
}

#[test]
fn producers_wait_for_the_blocks_of_a_follower_that_cannot_dial_them() {
    let mut net = after_the_loss(&[5, 0]);
    (0..3).for_each(|at| net.nodes[at].config.advertise = Some("out of reach".into()));
    start_and_run(&mut net, HOLDER..6, 20_000);
    start_and_run(&mut net, 0..3, 60_000);
    assert!((0..3).all(|at| !net.view(at).voting && net.confirmed_height(at) == 0));
    net.kill(HOLDER);
    net.nodes[HOLDER].config.seeds = vec![0.to_string()];
    net.start(HOLDER);
    assert_payment_stands(&mut net);
}

fn assert_they_wait(net: &Net) {
    for view in (0..3).map(|at| net.view(at)) {
        assert!(matches!(view.hindrance, Some(Hindrance::LaterBlock { .. })), "{}", net.describe());
    }
}

#[test]
fn an_offer_outlasts_its_holder_and_a_power_cut_of_the_one_node_that_saw_it() {
    // A restored producer, a surviving one, and an empty follower.
    for witness in [0, 3, 5] {
        let mut net = after_the_loss(&[witness, 1]);
        net.start(witness);
        start_and_run(&mut net, HOLDER..HOLDER + 1, 10_000);
        [HOLDER, witness].into_iter().for_each(|at| net.crash(at));
        net.start(5);
        start_and_run(&mut net, 0..4, 60_000);
        assert_they_wait(&net);
        net.start(HOLDER);
        assert_payment_stands(&mut net);
    }
}

#[test]
fn an_offer_passes_along_a_line_of_followers_that_can_dial_only_their_seeds() {
    let seeds: Vec<_> = (HOLDER + 1..).take(12).chain([3]).collect();
    let mut net = after_the_loss(&seeds);
    net.nodes.iter_mut().for_each(|it| it.config.advertise = Some("out of reach".into()));
    start_and_run(&mut net, HOLDER + 1..HOLDER + seeds.len(), 20_000);
    start_and_run(&mut net, 0..HOLDER + 1, 60_000);
    assert_they_wait(&net);
}

#[test]
fn a_producer_that_is_started_again_gets_its_followers_the_whole_wait() {
    let mut net = after_the_loss(&[3]);
    start_and_run(&mut net, 0..4, 1_000);
    net.kill(3);
    net.run_ms(2_500);
    start_and_run(&mut net, 3..4, 3_000);
    net.start(HOLDER);
    assert_payment_stands(&mut net);
}

#[test]
fn a_follower_whose_seeds_are_down_dials_the_producers_that_it_remembers() {
    let mut net = after_the_loss(&[3]);
    net.nodes[HOLDER].config.remembered = (0..4).map(|it| it.to_string()).collect();
    start_and_run(&mut net, HOLDER..HOLDER + 1, 20_000);
    start_and_run(&mut net, 0..3, 0);
    assert_payment_stands(&mut net);
}
