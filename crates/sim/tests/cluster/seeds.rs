//! A follower with no upstream, and many seeds of which few are of use.

use std::cell::Cell;
use std::rc::Rc;

use marrowgate_disk::MemDisk;

use crate::net::Net;

/// Producers that are being restored wait only two turns for a follower's blocks.
#[test]
fn a_follower_that_reaches_a_producer_without_blocks_still_dials_every_seed_in_each_turn() {
    let (mut net, follower) = (Net::new(9, 1), 9);
    net.run_slots(5);
    (1..=follower).for_each(|at| net.kill(at));
    net.nodes[follower].config.seeds = (100..700).chain(0..9).map(|it| it.to_string()).collect();
    net.start(follower);
    net.run_ms(60_000);
    let is_linked =
        |net: &Net, to| net.view(follower).peers.iter().any(|it| it.peer == net.peer(to));
    assert!(is_linked(&net, 0));
    net.replace_disk(1, MemDisk::new());
    // It leaves again at once if that has no need of it.
    let has_spoken = Rc::new(Cell::new(false));
    let note = has_spoken.clone();
    net.tamper = Some(Box::new(move |from, to, message| {
        note.set(note.get() || (from, to) == (follower, 1));
        Some(message)
    }));
    net.start(1);
    net.until("it has dialled the restored one", 4_000, |_| has_spoken.get());
}

#[test]
fn seeds_that_answer_first_and_have_no_blocks_do_not_keep_a_follower_from_its_producer() {
    let (mut net, follower) = (Net::new(1, 9), 9);
    net.kill(follower);
    net.nodes[follower].config.seeds = (0..follower).rev().map(|it| it.to_string()).collect();
    net.start(follower);
    net.tamper = Some(Box::new(move |from, to, message| {
        (from.min(to) > 0 || from.max(to) == follower).then_some(message)
    }));
    for _ in 0..5 {
        net.kill(0);
        net.run_ms(30_000);
        let height = net.confirmed_height(follower);
        net.start(0);
        net.until("it has come back", 8_000, |net| net.confirmed_height(follower) > height);
    }
}
