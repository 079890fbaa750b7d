//! Producers on empty disks, and a follower with later blocks that has none of them as a seed.

use std::ops::Range;

use marrowgate_disk::MemDisk;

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
    net.restart_chain(0..3);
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
fn a_follower_whose_seeds_are_down_dials_the_producers_that_it_remembers() {
    let mut net = after_the_loss(&[3]);
    net.nodes[HOLDER].config.remembered = (0..4).map(|it| it.to_string()).collect();
    start_and_run(&mut net, HOLDER..HOLDER + 1, 20_000);
    start_and_run(&mut net, 0..3, 0);
    assert_payment_stands(&mut net);
}
