//! What the holders' ranges decide: what is fetched first, who waits, and who may delete.

use std::sync::Arc;

use marrowgate_archive::{ArchiveMessage, Supply, backup};
use marrowgate_disk::{COPY_MARK, Disk, MemDisk};
use marrowgate_replica::{Lookup, Message};
use marrowgate_types::{Height, Ranges};

use crate::ALICE;
use crate::archive::{frugal, recall_all, recall_ms, until_settled};
use crate::net::Net;

/// Removes all that a stopped node has of `segments` behind its log.
pub(crate) fn lose(net: &Net, at: usize, segments: impl IntoIterator<Item = u64>) {
    for segment in segments {
        let kinds = ["piece", "whole", "table", "seal", "shared"];
        let files = kinds.map(|it| net.files(at, &format!("{it}-{segment:09}"))).concat();
        files.iter().for_each(|it| net.nodes[at].disk.remove(it).unwrap());
    }
}

fn has_piece(net: &Net, at: usize, segment: u64) -> bool {
    !net.files(at, &format!("piece-{segment:09}-{at}")).is_empty()
}

fn wipe(net: &mut Net, at: usize) {
    net.replace_disk(at, MemDisk::new());
    net.start(at);
}

fn is_done_rebuilding(net: &Net, at: usize) -> bool {
    net.view(at).ready && !net.view(at).history.is_rebuilding
}

#[test]
fn a_wiped_producer_has_every_segment_between_two_long_holes_before_it_is_ready() {
    let mut net = frugal(4, 0);
    net.run_slots(200);
    let holes = Ranges::from_iter([3..=19, 24..=44]);
    (0..4).for_each(|at| net.kill(at));
    (0..4).for_each(|at| lose(&net, at, holes.iter()));
    (0..4).for_each(|at| net.start(at));
    net.run_slots(10);
    wipe(&mut net, 0);
    net.until("it is ready", 20_000, |net| is_done_rebuilding(net, 0));
    assert!((0..50).all(|it| has_piece(&net, 0, it) != holes.contains(it)));
    assert_eq!(net.view(0).history.missing, Ranges::from_iter([13..=80, 97..=180]));
    assert!(net.view(0).history.lacking_segments >= holes.count());
}

/// Segments 8 and 9 are beyond repair, though producers 1 to 3 each still claim a piece of them.
fn with_ruined_pieces() -> Net {
    let mut net = frugal(4, 0);
    net.run_slots(40);
    for (at, segment) in (1..4).flat_map(|at| [(at, 8), (at, 9)]) {
        let name = format!("piece-{segment:09}-{at}");
        net.nodes[at].disk.replace(&name, &[0; 64]).unwrap();
    }
    net
}

#[test]
fn segments_that_are_beyond_repair_hold_up_no_older_one_and_no_time_out_excuses_them() {
    let mut net = with_ruined_pieces();
    // One holder never says that it has looked, as if it were busy or ran release 0.5.0.
    net.tamper = Some(Box::new(|from, _, message| match message {
        Message::Archive(ArchiveMessage::Answer(item, Supply::Pieces(pieces)))
            if from == 3 && pieces.is_empty() =>
        {
            Some(Message::Archive(ArchiveMessage::Answer(item, Supply::Nothing)))
        }
        other => Some(other),
    }));
    wipe(&mut net, 0);
    net.until("it has the sound ones", 40_000, |net| (0..8).all(|it| has_piece(net, 0, it)));
    net.run_ms(300_000);
    assert!(net.view(0).voting && net.view(0).history.is_rebuilding);
}

#[test]
fn blocks_whose_pieces_are_all_damaged_are_named_as_missing_by_every_producer() {
    let mut net = with_ruined_pieces();
    wipe(&mut net, 0);
    net.until("it is ready", 40_000, |net| is_done_rebuilding(net, 0));
    assert!((0..8).all(|it| has_piece(&net, 0, it)));
    net.until("all name them", 10_000, |net| {
        (0..4).all(|at| net.view(at).history.missing == Ranges::from(33..=40))
    });
}

#[test]
fn a_running_leavers_piece_counts_as_one_piece() {
    let mut net = Net::set_up(4, 0, |setup| {
        (setup.seats_change, setup.seeds, setup.segment_blocks) = (true, 4, 4);
        (setup.settings.keep_blocks, setup.settings.checkpoint_blocks) = (Some(1), 2);
    });
    net.run_slots(32);
    let removal = net.unseat(3);
    net.approve(&removal, 0);
    net.until("the removal", 30_000, |net| net.final_state().epoch().number == 1);
    net.run_slots(16);
    (0..4).for_each(|at| net.kill(at));
    (0..3).for_each(|at| lose(&net, at, [1]));
    assert!(has_piece(&net, 3, 1));
    net.start(3);
    (0..3).for_each(|at| net.start(at));
    net.run_ms(60_000);
    for at in 0..3 {
        assert!(is_done_rebuilding(&net, at));
        assert_eq!(net.view(at).history.missing, Ranges::from(5..=8));
    }
}

#[test]
fn a_producer_that_kept_its_piece_learns_that_blocks_came_back_while_it_was_stopped() {
    for is_one_absent in [false, true] {
        let mut net = frugal(4, 0);
        net.run_slots(20);
        (0..4).for_each(|at| net.kill(at));
        let disk: Arc<dyn Disk> = Arc::new(net.nodes[0].disk.clone());
        backup::forget(&disk, &net.nodes[0].config.backup_setup(), &(1..=4).into()).unwrap();
        (0..4 - usize::from(is_one_absent)).for_each(|at| net.start(at));
        net.until("it has struck them out", 20_000, |_| !backup::has_given_up(&*disk).unwrap());
    }
}

#[test]
fn a_producer_that_lacks_a_segment_is_rebuilding_until_every_other_has_said_that_it_has_none() {
    let mut net = frugal(4, 0);
    (0..4).for_each(|at| net.kill(at));
    (0..4).for_each(|at| lose(&net, at, [0]));
    (0..3).for_each(|at| net.start(at));
    net.run_ms(120_000);
    assert!(net.view(0).voting && net.view(0).history.is_rebuilding);
    net.start(3);
    net.until("it is ready", 4_000, |net| is_done_rebuilding(net, 0));
    // Nor does it wait at a later start.
    net.kill(0);
    net.start(0);
    net.until("it is ready", 4_000, |net| is_done_rebuilding(net, 0));
    assert_eq!(net.view(0).history.missing, Ranges::from(1..=4));
    assert!(net.view(0).history.lacking_segments > 0);
}

#[test]
fn a_liar_that_claims_nothing_ends_no_wait_for_a_segment_that_others_hold() {
    let mut net = frugal(4, 0);
    net.tamper = Some(Box::new(|from, _, message| match message {
        Message::Status(mut status) if from > 1 => {
            status.holdings = Default::default();
            Some(Message::Status(status))
        }
        Message::Archive(_) => None,
        other => Some(other),
    }));
    wipe(&mut net, 0);
    net.run_ms(120_000);
    assert!(net.view(0).voting && net.view(0).history.is_rebuilding);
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
    assert!(net.view(3).voting && net.view(3).history.is_rebuilding);
    net.nodes[3].disk.set_capacity(None);
    net.until("it has its share", 300_000, |net| !net.view(3).history.is_rebuilding);
    assert!(!net.files(3, "piece-000000000").is_empty());
}

#[test]
fn a_producer_with_no_room_for_its_share_still_mends_a_damaged_piece_at_once() {
    let mut net = frugal(4, 0);
    net.kill(3);
    net.run_slots(80);
    let (disk, name) = (net.nodes[3].disk.clone(), "piece-000000000-3");
    let sound = disk.read(name).unwrap();
    disk.set_capacity(Some(160 << 20));
    net.start(3);
    net.until("it votes again", 30_000, |net| net.view(3).voting);
    disk.spoil(name, 200);
    recall_ms(&mut net, 3, 1);
    net.until("the piece is mended", 5_000, |_| disk.read(name).unwrap() == sound);
    assert!(net.view(3).history.is_rebuilding && !has_piece(&net, 3, 12));
}

/// Only producer 0 has the first `segments`, in its log and with no seal, as where the others
/// ran disk format 1 with `keep_blocks`. All are stopped.
fn kept_by_one_producer(segments: u64) -> Net {
    let mut net = Net::set_up(4, 0, |setup| {
        (setup.segment_blocks, setup.settings.checkpoint_blocks) = (4, 2);
        (setup.settings.keep_blocks, setup.settings.sync_gap_blocks) = (Some(1), 4);
    });
    net.kill(0);
    net.nodes[0].config.settings.keep_blocks = Some(u64::MAX);
    net.start(0);
    net.pay(1, ALICE, 50);
    net.run_slots(30);
    (0..4).for_each(|at| net.kill(at));
    (0..4).for_each(|at| lose(&net, at, 0..segments));
    net
}

pub(crate) fn is_unverified(net: &mut Net, at: usize, height: u64) -> bool {
    recall_ms(net, at, height);
    let found = net.replica(at).block_store().block(Height(height));
    matches!(found, Ok(Lookup::Found(block)) if block.is_unverified)
}

#[test]
fn blocks_that_one_producer_has_kept_are_shared_out_and_their_receipts_are_marked_for_good() {
    let mut net = kept_by_one_producer(3);
    (0..4).for_each(|at| net.start(at));
    (0..4).for_each(|at| until_settled(&mut net, at));
    net.run_slots(10);
    assert!(!is_unverified(&mut net, 0, 1), "it has run that block itself");
    wipe(&mut net, 3);
    until_settled(&mut net, 3);
    net.kill(0);
    for (at, height) in (1..4).flat_map(|at| (1..=16).map(move |height| (at, height))) {
        assert_eq!(is_unverified(&mut net, at, height), height <= 12, "block {height} at {at}");
    }
}

#[test]
fn such_blocks_are_shared_out_though_the_first_survey_of_the_newest_comes_too_soon() {
    let mut net = kept_by_one_producer(5);
    // Disk format 1 kept no hash of a deleted block, so each segment is checked against the next.
    for at in 1..4 {
        net.files(at, "hashes-").iter().for_each(|it| net.nodes[at].disk.remove(it).unwrap());
    }
    net.tamper = Some(Box::new(|_, _, message| match message {
        Message::Archive(ArchiveMessage::Outlines(4, _)) => {
            Some(Message::Archive(ArchiveMessage::Outlines(4, None)))
        }
        other => Some(other),
    }));
    (0..4).for_each(|at| net.start(at));
    net.run_ms(3_000);
    net.tamper = None;
    net.until("they have the oldest", 60_000, |net| (0..4).all(|at| has_piece(net, at, 0)));
}

#[test]
fn a_producer_on_a_tight_disk_takes_no_share_of_such_blocks_and_says_so_until_room_is_made() {
    let mut net = kept_by_one_producer(3);
    net.nodes[3].disk.set_capacity(Some(160 << 20));
    (0..4).for_each(|at| net.start(at));
    (0..3).for_each(|at| until_settled(&mut net, at));
    net.run_ms(70_000);
    assert!((0..3).all(|it| !has_piece(&net, 3, it)));
    let view = net.view(3);
    assert!(view.voting && view.history.is_rebuilding && view.history.lacking_segments >= 3);
    net.nodes[3].disk.set_capacity(None);
    until_settled(&mut net, 3);
    (0..2).for_each(|at| net.kill(at));
    recall_all(&mut net, 2, 12);
}

/// A follower that is no archive starts on a copy of an archive's disk, and the `lost` producers on
/// empty ones.
fn start_follower_on_an_archives_copy(lost: std::ops::Range<usize>) {
    const FOLLOWER: usize = 4;
    let mut net = Net::set_up(FOLLOWER, 1, |setup| {
        (setup.segment_blocks, setup.settings.checkpoint_blocks) = (8, 8);
        setup.settings.keep_blocks = Some(4);
    });
    net.kill(FOLLOWER);
    net.nodes[FOLLOWER].config.settings.archive = Some(true);
    net.start(FOLLOWER);
    net.pay(0, ALICE, 50);
    net.run_slots(60);
    net.mid_slot();
    let (last, copy) = (net.final_height(FOLLOWER), net.nodes[FOLLOWER].disk.copy());
    (0..FOLLOWER).for_each(|at| net.kill(at));
    lost.for_each(|at| net.replace_disk(at, MemDisk::new()));
    copy.replace(COPY_MARK, &[]).unwrap();
    net.replace_disk(FOLLOWER, copy);
    net.nodes[FOLLOWER].config.settings.archive = Some(false);
    net.start(FOLLOWER);
    net.restart_chain(0..FOLLOWER);
    net.until_paid(ALICE, 50);
    net.kill(FOLLOWER);
    net.start(FOLLOWER);
    net.run_slots(16);
    (0..FOLLOWER).for_each(|at| until_settled(&mut net, at));
    net.until("the follower has let them go", 120_000, |net| {
        net.files(FOLLOWER, "whole-000000000").is_empty()
    });
    net.kill(FOLLOWER);
    recall_all(&mut net, 0, last);
}

#[test]
fn a_follower_keeps_the_segments_of_a_backup_until_the_producers_hold_them() {
    start_follower_on_an_archives_copy(0..4);
}

#[test]
fn one_surviving_producers_seals_do_not_make_a_follower_delete_them() {
    start_follower_on_an_archives_copy(1..4);
}
