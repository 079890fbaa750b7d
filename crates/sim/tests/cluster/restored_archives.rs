//! Old blocks on disks that are restored from copies, or wiped.

use marrowgate_disk::{Disk, MemDisk};
use marrowgate_replica::Lookup;
use marrowgate_types::Height;

use crate::ALICE;
use crate::archive::recall_all;
use crate::net::Net;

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
        net.nodes[at].config.trust_disk = true;
    }
    (1..4).for_each(|at| net.start(at));
    net.until("all vote", 120_000, |net| net.views().all(|view| view.voting));
    net.run_slots(60);
    let intact = net.replica(0).block_store().block(Height(height));
    assert!(matches!(intact, Ok(Lookup::Found(_))));
    net.run_slots(300);
    (1..4).for_each(|at| recall_all(&mut net, at, height));
    // Only the sound producer has all of the segment that was open, so that one gets no seal.
    assert!(net.views().all(|view| view.counters.lacking_segments <= 1));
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
    assert_eq!(net.view(3).counters.lacking_segments, 0);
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
    net.until("it lacks some", 60_000, |net| net.view(3).counters.lacking_segments > 0);
    let wrong_ms = net.now_ms() - began_ms;
    assert!(wrong_ms < 100, "it lacked {pieces} pieces, and said 0 for {wrong_ms} ms");
}
