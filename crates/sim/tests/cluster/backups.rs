//! Backups that are made, verified, merged and restored offline, and the chains that go on from them.

use std::sync::Arc;

use marrowgate_archive::backup::{
    self, Choices, Flaw, Remote, Restore, Restored, Source, Unpacker,
};
use marrowgate_disk::{Disk, MemDisk};
use marrowgate_replica::Message;
use marrowgate_replica::{Lookup, Seal};
use marrowgate_store::CheckpointList;
use marrowgate_types::{Amount, Height, Ranges, encode};

use crate::ALICE;
use crate::archive::{recall_all, recall_ms, until_settled};
use crate::holders::{is_unverified, lose};
use crate::net::Net;

const FOLLOWER: usize = 4;
const PARTIAL: Choices = Choices { is_partial: true, replays_all: false };

/// Four producers and a follower that keep little, with segments of 8 blocks. A payment is in the first.
fn chain(keep_blocks: u64) -> Net {
    let mut net = Net::set_up(FOLLOWER, 1, |setup| {
        (setup.segment_blocks, setup.settings.checkpoint_blocks) = (8, 8);
        (setup.settings.keep_blocks, setup.settings.sync_gap_blocks) = (Some(keep_blocks), 4);
    });
    net.pay(0, ALICE, 50);
    net.run_slots(60);
    net.mid_slot();
    net
}

fn shared(disk: &MemDisk) -> Arc<dyn Disk> {
    Arc::new(disk.clone())
}

/// Producer 1, as `backup` sees it through its API. It may hold back its seals, and change a fee.
struct Node<'a> {
    net: &'a mut Net,
    gives_seals: bool,
    lies: bool,
}

impl Remote for Node<'_> {
    fn block(&mut self, height: Height) -> Result<Vec<u8>, String> {
        if self.net.view(1).history.missing.contains(height.0) {
            return Err("it is missing".into());
        }
        recall_ms(self.net, 1, height.0);
        let store = self.net.replica(1).block_store();
        let Ok(Lookup::Found(mut block)) = store.block(height) else { panic!("no {height}") };
        if let Some(receipt) =
            Arc::make_mut(&mut block.outcome).receipts.first_mut().filter(|_| self.lies)
        {
            receipt.fee = Amount(1);
        }
        Ok(store.pack(&block))
    }

    fn seal(&mut self, height: Height) -> Option<Seal> {
        match self.net.replica(1).block_store().seal(height) {
            Lookup::Found(seal) if self.gives_seals => Some(Seal::clone(&seal)),
            _ => None,
        }
    }

    fn offers(&mut self, height: Height) -> bool {
        self.net.view(1).history.shared.contains(height.0)
    }
}

fn source(net: &Net, backup: &MemDisk) -> Source {
    Source::open("a backup".into(), shared(backup), &net.nodes[0].config.backup_setup()).unwrap()
}

fn back_up_through(mut node: Node<'_>, at: usize) -> Result<MemDisk, Flaw> {
    // Fetching takes time, and the checkers would miss any block that became final meanwhile.
    (1..=node.net.final_height(1)).for_each(|height| _ = node.block(Height(height)));
    node.net.mid_slot();
    let (copy, setup) = (node.net.nodes[at].disk.copy(), node.net.nodes[at].config.backup_setup());
    backup::complete(&shared(&copy), &setup, None, &mut node)?;
    backup::verify(source(node.net, &copy), true).map(|_| copy)
}

fn back_up(net: &mut Net, at: usize) -> MemDisk {
    back_up_through(Node { net, gives_seals: true, lies: false }, at).unwrap()
}

pub(crate) fn last_of(net: &Net, backup: &MemDisk) -> u64 {
    backup::verify(source(net, backup), false).unwrap().final_height.0
}

pub(crate) fn restore(
    net: &Net,
    at: usize,
    backups: &[&MemDisk],
    choices: Choices,
) -> Result<Restored, Flaw> {
    let (node, sources) = (&net.nodes[at], backups.iter().map(|it| source(net, it)).collect());
    Restore::plan(&shared(&node.disk), &node.config.backup_setup(), sources, choices)?.run()
}

/// Every node is stopped, and every producer has an empty disk.
fn lose_producers(net: &mut Net) {
    net.kill(FOLLOWER);
    (0..FOLLOWER).for_each(|at| net.replace_disk(at, MemDisk::new()));
}

/// Restarts the chain, and demands a chain that goes on and has every block up to `last` on any two.
/// The simulator's checkers hold each block and its receipts against the true ones.
fn assert_chain_goes_on(net: &mut Net, paid: u128, last: u64) {
    net.restart_chain(0..FOLLOWER);
    net.until_paid(ALICE, paid);
    net.pay(0, ALICE, 1);
    net.until_paid(ALICE, paid + 1);
    net.run_slots(16);
    (0..FOLLOWER).for_each(|at| until_settled(net, at));
    (0..2).for_each(|at| net.kill(at));
    recall_all(net, 3, last);
}

fn has_unverified(net: &mut Net, at: usize, last: u64) -> bool {
    (1..=last).any(|height| is_unverified(net, at, height))
}

#[test]
fn one_backup_of_any_node_restored_at_one_producer_brings_back_the_whole_chain() {
    for at in [0, FOLLOWER] {
        let mut net = chain(4);
        let backup = back_up(&mut net, at);
        let (last, writes) = (last_of(&net, &backup), backup.writes());
        lose_producers(&mut net);
        let restored = restore(&net, 1, &[&backup], Choices::default()).unwrap();
        assert_eq!((restored.final_height.0, backup.writes()), (last, writes));
        assert_chain_goes_on(&mut net, 50, last);
        assert!(!has_unverified(&mut net, 3, last));
    }
}

#[test]
fn a_restore_leaves_the_window_in_the_log_and_a_producer_keeps_only_its_piece_in_the_end() {
    let mut net = chain(24);
    let backup = back_up(&mut net, 0);
    let last = last_of(&net, &backup);
    lose_producers(&mut net);
    (0..FOLLOWER).for_each(|at| _ = restore(&net, at, &[&backup], Choices::default()).unwrap());
    (0..FOLLOWER).for_each(|at| net.start(at));
    assert!(net.replica(2).block_log().held().covers(last - 23..=last));
    net.restart_chain(0..FOLLOWER);
    net.until("the wholes have gone", 60_000, |net| net.files(2, "whole-000000000").is_empty());
    assert_eq!(net.files(2, "piece-000000000"), ["piece-000000000-2"]);
}

#[test]
fn three_lost_disks_are_restored_beside_a_survivor_that_has_later_blocks() {
    let mut net = chain(40);
    let backup = back_up(&mut net, FOLLOWER);
    net.pay(0, ALICE, 5);
    net.run_slots(20);
    net.mid_slot();
    let (last, survivor) = (net.final_height(0), net.nodes[0].disk.snapshot());
    lose_producers(&mut net);
    net.replace_disk(0, survivor);
    (0..2).for_each(|at| _ = restore(&net, at, &[&backup], Choices::default()).unwrap());
    assert_chain_goes_on(&mut net, 55, last);
}

#[test]
fn the_log_of_a_follower_is_merged_with_an_older_backup() {
    let mut net = chain(40);
    let old = back_up(&mut net, 0);
    net.pay(0, ALICE, 5);
    net.run_slots(30);
    net.mid_slot();
    let last = net.final_height(FOLLOWER);
    lose_producers(&mut net);
    let recent = net.nodes[FOLLOWER].disk.copy();
    assert!(matches!(restore(&net, 0, &[&recent], Choices::default()), Err(Flaw::Lacks(_))));
    for at in 0..2 {
        assert_eq!(
            restore(&net, at, &[&old, &recent], Choices::default()).unwrap().final_height.0,
            last
        );
    }
    assert_chain_goes_on(&mut net, 55, last);
    assert!(!has_unverified(&mut net, 3, last));
}

#[test]
fn a_follower_that_withholds_its_blocks_holds_up_no_restart() {
    let mut net = chain(4);
    let backup = back_up(&mut net, 0);
    let last = last_of(&net, &backup);
    net.run_slots(40);
    lose_producers(&mut net);
    (0..FOLLOWER).for_each(|at| _ = restore(&net, at, &[&backup], Choices::default()).unwrap());
    net.tamper = Some(Box::new(|from, _, message| {
        (from != FOLLOWER || !matches!(message, Message::Reply { .. })).then_some(message)
    }));
    (0..=FOLLOWER).rev().for_each(|at| net.start(at));
    net.run_ms(60_000);
    assert!((0..FOLLOWER).all(|at| !net.view(at).voting && net.final_height(at) == last));
    assert!(net.restart(&[0, 1, 2, 3], false).is_err());
    assert_eq!(net.restart(&[0, 1, 2, 3], true).unwrap().base.height.0, last);
    (0..FOLLOWER).for_each(|at| net.start(at));
    net.until("they have gone on", 60_000, |net| net.final_height(0) > last + 2);
}

#[test]
fn partial_backups_of_two_producers_restore_a_third_from_their_pieces() {
    let mut net = chain(4);
    let (copies, last) = ([0, 1].map(|at| net.nodes[at].disk.copy()), net.final_height(0));
    lose_producers(&mut net);
    assert!(matches!(restore(&net, 2, &[&copies[0]], Choices::default()), Err(Flaw::Lacks(_))));
    assert!(net.nodes[2].disk.list().unwrap().is_empty(), "a refused restore writes nothing");
    // Its own pieces are all that their owner needs.
    restore(&net, 0, &[&copies[0]], Choices::default()).unwrap();
    assert_eq!(net.files(0, "piece-000000000"), ["piece-000000000-0"]);
    restore(&net, 2, &[&copies[0], &copies[1]], Choices::default()).unwrap();
    assert_chain_goes_on(&mut net, 50, last);
}

#[test]
fn a_damaged_segment_is_named_and_comes_from_another_backup_or_costs_no_other_segment() {
    let mut net = chain(4);
    let [one, other] = [0, FOLLOWER].map(|at| back_up(&mut net, at));
    let last = last_of(&net, &other);
    one.spoil("whole-000000001", 40);
    other.spoil("whole-000000003", 40);
    let lacks = |flaw| matches!(flaw, Flaw::Lacks(it) if it == Ranges::from(25..=32));
    assert!(lacks(backup::verify(source(&net, &other), true).unwrap_err()));
    lose_producers(&mut net);
    assert!(lacks(restore(&net, 0, &[&other], Choices::default()).unwrap_err()));
    assert_eq!(restore(&net, 0, &[&other], PARTIAL).unwrap().lacking, Ranges::from(25..=32));
    net.restart_chain(0..FOLLOWER);
    let lacks_only_that = |net: &Net| net.view(3).history.missing == Ranges::from(25..=32);
    net.until("the rest is shared", 120_000, |net| {
        lacks_only_that(net) && net.view(3).history.lacking_segments == 1
    });
    (1..=24).chain(33..=last).for_each(|height| _ = recall_ms(&mut net, 3, height));

    // The home is newer than both by now, so it only gains the segment.
    net.kill(0);
    assert!(!restore(&net, 0, &[&one, &other], Choices::default()).unwrap().has_advanced);
    net.start(0);
    until_settled(&mut net, 3);
    recall_all(&mut net, 3, last);
}

#[test]
fn a_damaged_state_is_made_again_from_an_older_one_and_the_blocks_since() {
    let mut net = chain(4);
    let old = back_up(&mut net, 0);
    net.pay(0, ALICE, 5);
    net.run_slots(30);
    let new = back_up(&mut net, 0);
    let last = last_of(&net, &new);
    let states = new.list().unwrap().into_iter().filter(|it| it.ends_with(".pack"));
    states.for_each(|name| new.replace(&name, &[]).unwrap());
    assert!(matches!(backup::verify(source(&net, &new), true), Err(Flaw::State(_))));
    lose_producers(&mut net);
    restore(&net, 0, &[&new, &old], Choices::default()).unwrap();
    restore(&net, 1, &[&new], Choices::default()).unwrap();
    assert_chain_goes_on(&mut net, 55, last);
}

#[test]
fn parcels_keep_the_blocks_between_an_old_gap_and_the_end_of_their_segment() {
    let net = chain(100);
    let (disk, blocks) = (MemDisk::new(), net.replica(0).block_store());
    // The gap is old beside a far later block, of which only the height is needed.
    let (held, far) = (Ranges::from(13..=43), 1_000_000);
    let heights = held.clone().with(&(far..=far).into());
    let setup = net.nodes[0].config.backup_setup();
    let mut unpacker = Unpacker::new(&shared(&disk), &setup, heights, Height(far)).unwrap();
    for height in held.iter().map(Height) {
        let Ok(Lookup::Found((_, item))) = blocks.item(height) else { panic!("no {height}") };
        unpacker.add(&encode(&item)).unwrap();
    }
    unpacker.finish().unwrap();
    let holes = backup::forget(&shared(&disk), &setup, &held).unwrap();
    assert_eq!(holes, Ranges::default());
}

#[test]
fn parcels_that_run_far_past_a_restarts_base_restore_the_blocks_up_to_it() {
    let mut net = chain(100);
    let nightly = back_up(&mut net, 0);
    net.run_slots(30);
    let (last, blocks) = (net.final_height(0), net.replica(0).block_store());
    let item = |height| match blocks.item(Height(height)) {
        Ok(Lookup::Found((_, item))) => encode(&item),
        _ => panic!("no {height}"),
    };
    let parcel = Vec::from_iter((1..=last).flat_map(item));
    lose_producers(&mut net);
    let base = restore(&net, 0, &[&nightly], Choices::default()).unwrap().final_height;
    net.restart_chain(0..FOLLOWER);

    // The base is old beside a far later block, of which only the height is needed.
    let (disk, far) = (MemDisk::new(), 1_000_000);
    let heights = Ranges::from_iter([1..=last, far..=far]);
    let setup = net.nodes[0].config.backup_setup();
    let mut unpacker = Unpacker::new(&shared(&disk), &setup, heights, Height(far)).unwrap();
    unpacker.add(&parcel).unwrap();
    unpacker.finish().unwrap();
    let sources = vec![source(&net, &disk)];
    let plan = Restore::plan(&shared(&MemDisk::new()), &setup, sources, Choices::default());
    assert_eq!(plan.unwrap().run().unwrap().final_height, base);
}

#[test]
fn backups_of_two_branches_are_not_merged() {
    let (mut net, mut lost) = (chain(4), chain(4));
    lost.pay(0, ALICE, 7);
    lost.run_slots(12);
    net.run_slots(40);
    let (ours, theirs) = (back_up(&mut net, 0), back_up(&mut lost, 0));
    let recent = net.nodes[FOLLOWER].disk.copy();
    lose_producers(&mut net);
    for newer in [&ours, &recent] {
        assert!(matches!(restore(&net, 0, &[&theirs, newer], PARTIAL), Err(Flaw::Branches { .. })));
    }
    recent
        .list()
        .unwrap()
        .iter()
        .filter(|it| it.starts_with("hashes-"))
        .for_each(|it| recent.remove(it).unwrap());
    assert!(matches!(restore(&net, 0, &[&theirs, &recent], PARTIAL), Err(Flaw::Unrelated { .. })));
}

#[test]
fn a_liars_receipts_fail_against_the_seal_and_without_one_are_marked_and_then_computed_again() {
    let mut net = chain(4);
    let with_seals =
        back_up_through(Node { net: &mut net, gives_seals: true, lies: true }, FOLLOWER);
    assert!(matches!(with_seals, Err(Flaw::Unfetched { .. })));
    let backup =
        back_up_through(Node { net: &mut net, gives_seals: false, lies: true }, FOLLOWER).unwrap();
    let contents = backup::verify(source(&net, &backup), true).unwrap();
    assert!(contents.unverified.covers(1..=40));
    lose_producers(&mut net);
    for at in 0..2 {
        assert!(restore(&net, at, &[&backup], Choices::default()).unwrap().unverified.is_empty());
    }
    assert_chain_goes_on(&mut net, 50, contents.final_height.0);
    assert!(!has_unverified(&mut net, 3, contents.final_height.0));
}

#[test]
fn receipts_that_cannot_be_computed_again_are_restored_and_shared_with_their_mark() {
    let mut net = chain(4);
    let backup =
        back_up_through(Node { net: &mut net, gives_seals: false, lies: false }, FOLLOWER).unwrap();
    backup.remove("whole-000000000").unwrap();
    lose_producers(&mut net);
    let restored = restore(&net, 0, &[&backup], PARTIAL).unwrap();
    assert!(restored.lacking == Ranges::from(1..=8) && restored.unverified.covers(9..=40));
    let saved = CheckpointList::load(&backup, &net.nodes[0].config.genesis).unwrap().unwrap();
    assert_eq!(restored.unverified.last(), Some(saved.finals[0].block.height.0));
    net.restart_chain(0..FOLLOWER);
    net.until("they are shared", 120_000, |net| net.view(3).history.shared.covers(9..=40));
    assert!([0, 3].iter().all(|&at| (9..=40).all(|it| is_unverified(&mut net, at, it))));
}

#[test]
fn after_blocks_were_given_up_no_receipt_is_taken_on_the_word_of_the_backups_node() {
    let mut net = chain(24);
    let backup =
        back_up_through(Node { net: &mut net, gives_seals: false, lies: true }, FOLLOWER).unwrap();
    backup.remove("whole-000000000").unwrap();
    backup::forget(&shared(&backup), &net.nodes[0].config.backup_setup(), &(1..=8).into()).unwrap();
    let fetched = backup::verify(source(&net, &backup), true).unwrap().unverified;
    let saved = CheckpointList::load(&backup, &net.nodes[0].config.genesis).unwrap().unwrap();
    assert!(fetched.covers(9..=16) && fetched.last() < Some(saved.finals[0].block.height.0));
    lose_producers(&mut net);
    let unverified = restore(&net, 0, &[&backup], Choices::default()).unwrap().unverified;
    assert_eq!(unverified, Ranges::from(9..=saved.finals[0].block.height.0));
}

#[test]
fn a_hole_fails_every_backup_and_counts_as_lacking_until_the_operator_gives_it_up() {
    let mut net = chain(4);
    (0..FOLLOWER).for_each(|at| net.kill(at));
    (0..FOLLOWER).for_each(|at| lose(&net, at, [0, 3]));
    (0..FOLLOWER).for_each(|at| net.start(at));
    net.run_ms(120_000);
    let holes = Ranges::from_iter([1..=8, 25..=32]);
    assert_eq!(net.view(0).history.missing, holes);
    let (disk, setup) = (shared(&net.nodes[0].disk), net.nodes[0].config.backup_setup());
    let forget = |heights| backup::forget(&disk, &setup, &Ranges::from(heights));
    assert!(matches!(forget(1..=1_000_000), Err(Flaw::NotFinal(_))));
    for heights in [1..=3, 25..=32] {
        net.mid_slot();
        assert!(net.view(0).history.lacking_segments > 0);
        assert!(
            back_up_through(Node { net: &mut net, gives_seals: true, lies: false }, 0).is_err()
        );
        forget(heights).unwrap();
    }
    net.until("it lacks nothing", 3_000, |net| net.view(0).history.lacking_segments == 0);
    assert_eq!(net.view(0).history.forgotten, holes);
    net.mid_slot();
    let backup = back_up(&mut net, 0);
    assert_eq!(backup::verify(source(&net, &backup), true).unwrap().holes, holes);

    // The word goes with the backup, and holds though a producer is away.
    net.kill(3);
    net.replace_disk(1, MemDisk::new());
    restore(&net, 1, &[&backup], Choices::default()).unwrap();
    net.start(1);
    net.run_slots(1);
    assert!(!net.view(1).history.is_rebuilding && net.view(1).history.forgotten == holes);
}

#[test]
fn a_stopped_nodes_backup_fails_at_any_damage_to_its_logs_end_but_not_at_a_write_that_was_cut_short()
 {
    let mut net = chain(400);
    net.run_slots(2);
    net.kill(0);
    let (name, last) = (net.files(0, "blocks-").pop().unwrap(), last_of(&net, &net.nodes[0].disk));
    let log = net.nodes[0].disk.read(&name).unwrap().unwrap();
    let verify = |bytes: &[u8]| {
        let copy = net.nodes[0].disk.copy();
        copy.replace(&name, bytes).unwrap();
        backup::verify(source(&net, &copy), true).map(|it| it.final_height.0)
    };
    assert!(log.len() > 2_000);
    for start in (0..log.len()).step_by(256) {
        let mut damaged = log.clone();
        damaged[start..log.len().min(start + 512)].fill(0);
        assert!(verify(&damaged).ok().is_none_or(|it| it == last), "zeros at {start}");
    }
    assert_eq!(verify(&log[..log.len() - 9]).unwrap(), last - 1);
}

#[test]
fn a_restore_that_a_power_cut_ends_at_any_write_can_be_run_again() {
    let mut net = chain(12);
    let own = net.nodes[0].disk.copy();
    net.pay(0, ALICE, 5);
    net.run_slots(30);
    let backup = back_up(&mut net, FOLLOWER);
    let last = last_of(&net, &backup);
    lose_producers(&mut net);
    for (at, disk) in [(0, own), (1, MemDisk::new())] {
        for writes in 0.. {
            net.replace_disk(at, disk.snapshot());
            net.nodes[at].disk.fail_after(Some(writes));
            let has_ended = restore(&net, at, &[&backup], Choices::default()).is_ok();
            net.nodes[at].disk = net.nodes[at].disk.crash(writes);
            if !has_ended {
                restore(&net, at, &[&backup], Choices::default()).unwrap();
            }
            let contents = backup::verify(source(&net, &net.nodes[at].disk), true);
            assert_eq!(
                contents.map(|it| it.final_height.0).ok(),
                Some(last),
                "after {writes} writes"
            );
            if has_ended {
                break;
            }
        }
    }
    assert_chain_goes_on(&mut net, 55, last);
}

#[test]
fn a_producer_with_no_room_for_the_wholes_gets_its_pieces() {
    let mut net = chain(4);
    net.pay(0, ALICE, 5_000);
    net.run_slots(40);
    let backup = back_up(&mut net, FOLLOWER);
    let last = last_of(&net, &backup);
    lose_producers(&mut net);
    for at in 0..2 {
        net.nodes[at].disk.set_capacity(Some(1 << 20));
        assert!(restore(&net, at, &[&backup], Choices::default()).unwrap().has_pieces_only);
        assert!(net.files(at, "whole-000000000").is_empty());
        net.nodes[at].disk.set_capacity(None);
    }
    assert_chain_goes_on(&mut net, 5_050, last);
}

#[test]
fn history_in_bundles_takes_few_files_is_mended_and_restores_the_chain() {
    let mut net = Net::set_up(FOLLOWER, 1, |setup| {
        (setup.segment_blocks, setup.bundle_files, setup.settings.checkpoint_blocks) = (4, 8, 8);
        (setup.settings.keep_blocks, setup.settings.sync_gap_blocks) = (Some(4), 4);
    });
    net.pay(0, ALICE, 50);
    net.run_slots(160);
    net.mid_slot();
    let files = ["piece-", "shared-", "seal-", "gone-", "bundle-"].map(|it| net.files(0, it));
    assert!(files.concat().len() < 36 && net.final_height(0) > 150, "{files:?}");

    let (disk, bundle) = (net.nodes[0].disk.clone(), net.files(0, "bundle-piece-").remove(0));
    assert!(net.files(0, "piece-000000007").is_empty());
    let file = disk.open(&bundle).unwrap();
    file.truncate(file.size().unwrap() / 2).unwrap();
    net.until("it is mended", 600_000, |net| {
        net.files(0, "piece-000000007") == ["piece-000000007-0"]
    });

    let backup = back_up(&mut net, 0);
    let last = last_of(&net, &backup);
    lose_producers(&mut net);
    restore(&net, 0, &[&backup], Choices::default()).unwrap();
    assert_chain_goes_on(&mut net, 50, last);
}
