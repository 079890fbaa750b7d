//! Old blocks that only a follower has: the producers have deleted them, or have lost their disks.

use std::sync::Arc;

use marrowgate_disk::{COPY_MARK, Disk, MemDisk};
use marrowgate_replica::{Lookup, Message, Status, complete_copy};
use marrowgate_types::Height;

use crate::ALICE;
use crate::archive::{recall_all, until_settled};
use crate::net::Net;

const FOLLOWER: usize = 4;
const SEGMENT_BLOCKS: u64 = 4;
const FORGONE: u64 = 3;

fn lacks_none(net: &Net) -> bool {
    (0..FOLLOWER).all(|at| net.view(at).counters.lacking_segments == 0)
}

/// The producers have deleted the first segments, and have long sought them while the follower is down.
fn forgone_while_the_follower_is_down() -> Net {
    let mut net = Net::set_up(FOLLOWER, 1, |setup| {
        (setup.segment_blocks, setup.settings.checkpoint_blocks) = (SEGMENT_BLOCKS, 2);
        setup.settings.keep_blocks = Some(1);
    });
    net.kill(FOLLOWER);
    net.nodes[FOLLOWER].config.settings.keep_blocks = Some(u64::MAX);
    net.start(FOLLOWER);
    net.pay(0, ALICE, 50);
    net.run_slots(30);
    (0..=FOLLOWER).for_each(|at| net.kill(at));
    for (at, segment) in (0..FOLLOWER).flat_map(|at| (0..FORGONE).map(move |it| (at, it))) {
        let files = ["piece", "whole", "seal", "shared"]
            .map(|it| net.files(at, &format!("{it}-{segment:09}")));
        files.concat().iter().for_each(|it| net.nodes[at].disk.remove(it).unwrap());
    }
    // Only blocks of the first rules are found to be forgone, so each is told so by the others.
    net.tamper = Some(Box::new(|_, _, message| match message {
        Message::Status(it) => Some(Message::Status(Status { forgone_below: FORGONE, ..it })),
        other => Some(other),
    }));
    (0..FOLLOWER).for_each(|at| net.start(at));
    net.run_ms(80_000);
    assert!(lacks_none(&net) && net.views().all(|it| it.counters.forgone_segments == FORGONE));
    net
}

fn bring_the_follower_back(net: &mut Net) {
    net.start(FOLLOWER);
    net.until("it is ready", 30_000, |net| net.view(FOLLOWER).ready);
}

fn assert_it_is_spare_once_none_lacks_any(net: &mut Net, limit_ms: u64) {
    net.until("no producer lacks any", limit_ms, lacks_none);
    net.kill(FOLLOWER);
    net.kill(0);
    recall_all(net, 1, FORGONE * SEGMENT_BLOCKS);
}

#[test]
fn producers_lack_the_blocks_of_a_late_follower_until_they_have_salvaged_them_which_is_soon() {
    let mut net = forgone_while_the_follower_is_down();
    bring_the_follower_back(&mut net);
    assert_it_is_spare_once_none_lacks_any(&mut net, 30_000);
}

#[test]
fn producers_with_little_room_salvage_nothing_and_lack_the_blocks_until_room_is_made() {
    let mut net = forgone_while_the_follower_is_down();
    (0..FOLLOWER).for_each(|at| net.nodes[at].disk.set_capacity(Some(400 << 20)));
    bring_the_follower_back(&mut net);
    for _ in 0..100 {
        assert!(!lacks_none(&net));
        net.run_slots(1);
    }
    assert!((0..FOLLOWER).all(|at| net.files(at, "whole-000000000").is_empty()));
    (0..FOLLOWER).for_each(|at| net.nodes[at].disk.set_capacity(None));
    assert_it_is_spare_once_none_lacks_any(&mut net, 120_000);
}

#[test]
fn a_producer_on_a_tight_disk_fetches_no_share_of_what_the_others_have_salvaged_until_room_is_made()
{
    let mut net = forgone_while_the_follower_is_down();
    net.nodes[3].disk.set_capacity(Some(160 << 20));
    bring_the_follower_back(&mut net);
    net.until("the others have theirs", 60_000, |net| {
        (0..3).all(|at| net.view(at).counters.lacking_segments == 0)
    });
    net.run_ms(70_000);
    assert!((0..FORGONE).all(|it| net.files(3, &format!("piece-{it:09}")).is_empty()));
    assert!(net.view(3).voting && net.view(3).counters.lacking_segments >= FORGONE);
    net.nodes[3].disk.set_capacity(None);
    assert_it_is_spare_once_none_lacks_any(&mut net, 120_000);
}

#[test]
fn a_wiped_producer_with_no_room_for_its_share_is_rebuilding_until_room_is_made() {
    let mut net = Net::set_up(4, 0, |setup| {
        (setup.segment_blocks, setup.settings.checkpoint_blocks) = (8, 8);
        (setup.settings.keep_blocks, setup.settings.sync_gap_blocks) = (Some(4), 4);
    });
    net.run_slots(60);
    net.replace_disk(3, MemDisk::new());
    net.nodes[3].disk.set_capacity(Some(160 << 20));
    net.start(3);
    net.run_ms(150_000);
    assert!(net.view(3).voting && net.view(3).is_rebuilding);
    net.nodes[3].disk.set_capacity(None);
    net.until("it has its share", 300_000, |net| !net.view(3).is_rebuilding);
    assert!(!net.files(3, "piece-000000000").is_empty());
}

/// Every producer loses its disk. No node is started.
fn restore_at_the_follower(net: &mut Net, backup: MemDisk) {
    for at in 0..FOLLOWER {
        net.replace_disk(at, MemDisk::new());
        net.nodes[at].config.trust_disk = true;
    }
    backup.replace(COPY_MARK, &[]).unwrap();
    net.replace_disk(FOLLOWER, backup);
}

/// A follower that keeps little starts on the backup of a producer, and every other disk is lost.
fn restore_producers_backup_at_a_follower(is_archive: bool) {
    let mut net = Net::set_up(FOLLOWER, 1, |setup| {
        (setup.segment_blocks, setup.settings.checkpoint_blocks) = (8, 8);
        (setup.settings.keep_blocks, setup.settings.archive) =
            (is_archive.then_some(4), Some(is_archive));
    });
    net.pay(0, ALICE, 50);
    net.run_slots(60);
    net.mid_slot();
    let (last, backup) = (net.final_height(0), net.nodes[0].disk.copy());
    restore_at_the_follower(&mut net, backup);
    let settings = &mut net.nodes[FOLLOWER].config.settings;
    (settings.keep_blocks, settings.archive) = (Some(4), Some(false));
    (0..=FOLLOWER).rev().for_each(|at| net.start(at));
    net.until_paid(ALICE, 50);
    net.run_slots(16);
    (0..FOLLOWER).for_each(|at| until_settled(&mut net, at));
    net.until("the follower has let them go", 120_000, |net| {
        net.files(FOLLOWER, "whole-000000000").is_empty()
            && !net.replica(FOLLOWER).block_log().holds(Height(1))
    });
    net.kill(FOLLOWER);
    recall_all(&mut net, 0, last);
}

#[test]
fn a_follower_keeps_the_sealed_segments_of_a_backup_until_the_producers_have_them() {
    restore_producers_backup_at_a_follower(true);
}

#[test]
fn a_follower_keeps_a_backups_log_beyond_its_window_until_the_producers_have_it() {
    restore_producers_backup_at_a_follower(false);
}

#[test]
fn a_damaged_segment_of_a_backup_keeps_no_earlier_one_from_the_producers() {
    let mut net = Net::set_up(FOLLOWER, 1, |setup| {
        (setup.segment_blocks, setup.settings.checkpoint_blocks) = (8, 8);
    });
    net.kill(FOLLOWER);
    net.nodes[FOLLOWER].config.settings.keep_blocks = Some(4);
    net.start(FOLLOWER);
    net.pay(0, ALICE, 50);
    net.run_slots(60);
    net.mid_slot();
    let (backup, store) = (net.nodes[FOLLOWER].disk.copy(), net.replica(0).block_store());
    let mut fetch = |height| match store.block(height) {
        Ok(Lookup::Found(block)) => Ok(Some(store.pack(&block))),
        _ => Ok(None),
    };
    let disk: Arc<dyn Disk> = Arc::new(backup.clone());
    complete_copy(&disk, &net.nodes[FOLLOWER].config, false, Height::ZERO, &mut fetch).unwrap();
    backup.spoil("whole-000000003", 40);
    restore_at_the_follower(&mut net, backup);
    (0..=FOLLOWER).rev().for_each(|at| net.start(at));
    net.until("the sound ones are shared", 240_000, |net| {
        (0..FOLLOWER).all(|at| net.files(at, "shared-000000002").len() == 1)
    });
    assert!(net.files(0, "piece-000000003").is_empty() && !lacks_none(&net));
    net.kill(FOLLOWER);
    recall_all(&mut net, 0, 24);
}
