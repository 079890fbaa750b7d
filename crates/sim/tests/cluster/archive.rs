//! Old blocks: sealed, shared among the producers, deleted, and got back.

use std::sync::Arc;

use marrowgate_disk::{Disk, MemDisk};
use marrowgate_replica::{ArchiveMessage, BlockStore, Lookup, Message, Supply};
use marrowgate_sim::{Lie, Line};
use marrowgate_types::{Height, Units};

use crate::ALICE;
use crate::net::Net;

/// Nodes that keep as little as they can, with segments of 4 blocks and some traffic.
pub(crate) fn frugal(producers: usize, followers: usize) -> Net {
    let mut net = Net::set_up(producers, followers, |setup| {
        (setup.segment_blocks, setup.settings.checkpoint_blocks) = (4, 2);
        (setup.settings.keep_blocks, setup.settings.sync_gap_blocks) = (Some(1), 4);
    });
    let call = net.deploy_loop(Units(50_000));
    let call = net.sign(call);
    net.run_slots(2);
    net.submit(0, vec![call]);
    net.pay(0, ALICE, 50);
    net.run_slots(24);
    net
}

fn count(net: &Net, at: usize, prefix: &str) -> usize {
    net.files(at, prefix).len()
}

/// How many of the first three producers have all of a segment's blocks on their own disks.
fn copies(net: &Net, segment: u64) -> usize {
    let stores = (0..3).map(|at| net.replica(at).block_store());
    let is_here = |store: &BlockStore, height| {
        store.holds(height) && matches!(store.block(height), Ok(Lookup::Found(_)))
    };
    stores.filter(|store| (1..=4).all(|it| is_here(store, Height(4 * segment + it)))).count()
}

/// Gets a block at a node, as its API would, and says how long that took.
pub(crate) fn recall_ms(net: &mut Net, at: usize, height: u64) -> u64 {
    let start_ms = net.now_ms();
    while !net.recall(at, Height(height)).unwrap() {
        assert!(net.now_ms() < start_ms + 20_000, "node {at} cannot get block {height}");
        net.run_ms(20);
    }
    net.now_ms() - start_ms
}

pub(crate) fn recall_all(net: &mut Net, at: usize, last: u64) {
    (1..=last).for_each(|height| _ = recall_ms(net, at, height));
}

pub(crate) fn until_settled(net: &mut Net, at: usize) {
    let has_share = |net: &Net| net.view(at).ready && net.view(at).history.lacking_segments == 0;
    net.until("it is ready", 30_000, |net| net.view(at).ready);
    net.run_slots(1);
    net.until("it has its share", 120_000, has_share);
}

#[test]
fn with_1_to_7_producers_and_no_archive_every_node_gives_every_deleted_block() {
    for producers in [1, 2, 3, 4, 7] {
        let mut net = frugal(producers, 2);
        for at in 0..producers + 2 {
            assert!(net.replica(at).block_log().oldest() > Height(16), "node {at} of {producers}");
            let wholes = count(&net, at, "whole-");
            match (at < producers, producers > 3) {
                (true, true) => assert!(wholes <= 1 && count(&net, at, "piece-") >= 5),
                (true, false) => assert!(wholes >= 5),
                (false, _) => assert_eq!(wholes + count(&net, at, "piece-"), 0),
            }
            recall_all(&mut net, at, 20);
        }
    }
}

#[test]
fn a_follower_deletes_no_block_that_it_could_not_fetch_again() {
    let mut net = Net::set_up(4, 1, |setup| {
        (setup.segment_blocks, setup.settings.checkpoint_blocks) = (32, 2);
        setup.settings.keep_blocks = Some(1);
    });
    net.run_slots(24);
    assert!((1..=16).all(|height| recall_ms(&mut net, 4, height) == 0));
    net.run_slots(24);
    assert!(net.replica(4).block_log().oldest() > Height(16));
    recall_all(&mut net, 4, 40);
}

#[test]
fn any_of_60_producers_gives_an_old_block_in_2_s_with_21_lying_and_19_down() {
    let mut net = Net::set_up(60, 1, |setup| {
        (setup.segment_blocks, setup.settings.checkpoint_blocks) = (4, 2);
        (setup.settings.keep_blocks, setup.params.block_time_ms) = (Some(1), 2_000);
    });
    // Together these fill more than a stripe.
    for _ in 0..3 {
        net.pay(0, ALICE, 5_000);
        net.run_slots(1);
    }
    net.until("the first wholes are gone", 60_000, |net| {
        (0..60).all(|at| net.replica(at).block_log().oldest() > Height(8))
            && (0..60)
                .all(|at| net.files(at, "whole-").iter().all(|it| it.as_str() > "whole-000000001"))
    });
    let upstream = net.identity(net.view(60).peers[0].peer);
    let others: Vec<_> = (0..60).filter(|&at| at != upstream && at != 7).collect();
    others[..19].iter().for_each(|&at| net.kill(at));
    others[19..40].iter().for_each(|&at| net.nodes[at].lie = Some(Lie::ServesBadData));
    net.nodes.iter_mut().for_each(|node| node.line = Line::ORDINARY);
    for at in [7, 60] {
        let slowest_ms = (1..=8).map(|height| recall_ms(&mut net, at, height)).max().unwrap();
        println!("node {at}: {slowest_ms} ms");
        assert!((1..2_000).contains(&slowest_ms), "{slowest_ms} ms");
    }
}

#[test]
fn a_follower_gets_an_old_block_though_its_upstream_withholds_it() {
    let mut net = frugal(4, 1);
    let upstream = net.identity(net.view(4).peers[0].peer);
    net.tamper = Some(Box::new(move |from, to, message| match message {
        Message::Archive(_) if (from, to) == (upstream, 4) => None,
        other => Some(other),
    }));
    assert!(recall_ms(&mut net, 4, 3) < 3_000);
}

#[test]
fn producers_wiped_one_after_another_get_their_shares_back() {
    let mut net = frugal(4, 0);
    for at in 0..4 {
        let before: Vec<_> = net.files(at, "piece-").into_iter().take(5).collect();
        let bytes =
            |net: &Net| before.iter().map(|it| net.nodes[at].disk.read(it).unwrap()).collect();
        let held: Vec<_> = bytes(&net);
        net.replace_disk(at, MemDisk::new());
        net.start(at);
        until_settled(&mut net, at);
        net.until("it votes again", 30_000, |net| net.view(at).voting);
        assert!(bytes(&net) == held);
    }
    (0..2).for_each(|at| net.kill(at));
    recall_all(&mut net, 2, 20);
}

#[test]
fn nothing_is_deleted_while_a_seat_is_absent_until_another_stands_in() {
    let mut net = frugal(4, 0);
    net.kill(3);
    let first = net.final_height(0) / 4 + 1;
    let held = |net: &Net, name: String| (0..3).filter(|&at| count(net, at, &name) > 0).count();
    net.run_slots(24);
    assert_eq!(copies(&net, first), 3);
    assert_eq!(held(&net, format!("piece-{first:09}-3")), 0);
    net.until("the blocks are gone", 60_000, |net| copies(net, first) == 0);
    assert_eq!(held(&net, format!("piece-{first:09}-3")), 1);
    net.start(3);
    until_settled(&mut net, 3);
    assert_eq!(count(&net, 3, &format!("piece-{first:09}-3")), 1);
}

#[test]
fn a_stand_in_comes_soon_where_segments_are_as_large_as_the_window() {
    let mut net = Net::set_up(4, 0, |setup| {
        (setup.segment_blocks, setup.settings.checkpoint_blocks) = (8, 2);
        setup.settings.window_bytes = 64 << 10;
    });
    net.kill(3);
    for _ in 0..40 {
        net.pay(0, ALICE, 100);
        net.run_slots(1);
    }
    assert!((0..3).all(|at| net.view(at).history.unshared_segments <= 2));
    assert_eq!((0..3).map(|at| count(&net, at, "piece-000000002-3")).sum::<usize>(), 1);
}

#[test]
fn a_liar_that_claims_every_piece_makes_nobody_delete_a_block() {
    let mut net = frugal(4, 0);
    let first = net.final_height(0) / 4 + 1;
    net.tamper = Some(Box::new(|from, _, message| match message {
        Message::Archive(ArchiveMessage::Holding(segment, mut holding)) if from == 3 => {
            holding
                .iter_mut()
                .for_each(|it| it.pieces.extend((0..4).map(marrowgate_types::ProducerId)));
            Some(Message::Archive(ArchiveMessage::Holding(segment, holding)))
        }
        Message::Archive(ArchiveMessage::Holding(segment, _)) => {
            Some(Message::Archive(ArchiveMessage::Holding(segment, None)))
        }
        other => Some(other),
    }));
    net.run_slots(150);
    assert_eq!(copies(&net, first), 3);
}

#[test]
fn rot_in_a_piece_or_a_seal_is_found_and_mended_without_any_read() {
    let mut net = frugal(4, 0);
    let disk = net.nodes[1].disk.clone();
    let (pieces, seals) = (net.files(1, "piece-"), net.files(1, "shared-"));
    let good: Vec<_> = pieces[..4].iter().map(|name| disk.read(name).unwrap()).collect();
    disk.spoil(&pieces[0], 200);
    disk.flip_bit(&pieces[1], 200);
    disk.remove(&pieces[2]).unwrap();
    disk.spoil(&seals[3], 60);
    let spoilt = disk.read(&seals[3]).unwrap();
    net.until("all is mended", 120_000, |net| {
        pieces[..4].iter().map(|name| disk.read(name).unwrap()).eq(good.clone())
            && net.files(1, "shared-").get(3) == Some(&seals[3])
            && disk.read(&seals[3]).unwrap() != spoilt
    });
    [0, 3].into_iter().for_each(|at| net.kill(at));
    recall_all(&mut net, 1, 16);
}

#[test]
fn a_new_archive_gets_the_whole_history_through_a_follower_that_keeps_none() {
    let mut net = frugal(4, 2);
    net.replace_disk(5, MemDisk::new());
    let config = &mut net.nodes[5].config;
    (config.settings.archive, config.seeds) = (Some(true), vec!["4".into()]);
    // The first answer for each stripe is a wrong one.
    let mut lied = std::collections::BTreeSet::new();
    net.tamper = Some(Box::new(move |_, to, message| match message {
        Message::Archive(ArchiveMessage::Answer(item, Supply::Whole(_)))
            if to == 5 && lied.len() < 2 && lied.insert(item) =>
        {
            Some(Message::Archive(ArchiveMessage::Answer(
                item,
                Supply::Whole(Arc::new(vec![0; 9])),
            )))
        }
        other => Some(other),
    }));
    net.start(5);
    until_settled(&mut net, 5);
    // The blocks just below its first state come with the rest of their segment.
    net.run_slots(4);
    until_settled(&mut net, 5);
    let last = net.final_height(5);
    (0..6).for_each(|at| net.kill(at));
    net.start(5);
    assert!((1..=last).all(|height| net.recall(5, Height(height)).unwrap()));
}

#[test]
fn a_damaged_block_of_the_log_is_mended_from_peers_and_stays_mended() {
    for at in [0, 4] {
        let mut net = Net::set_up(4, 1, |setup| setup.segment_blocks = 4);
        net.pay(0, ALICE, 50);
        net.run_slots(24);
        let (disk, name) = (net.nodes[at].disk.clone(), net.files(at, "blocks-").remove(0));
        let size = disk.open(&name).unwrap().size().unwrap();
        (size / 4..size / 2).for_each(|offset| disk.spoil(&name, offset));
        net.audit.damaged(at);
        assert!((1..=8).any(|height| net.replica(at).block_log().block(Height(height)).is_err()));
        recall_all(&mut net, at, 8);
        net.run_slots(24);
        net.partition([at]);
        let store = net.replica(at).block_store();
        assert!((1..=8).map(Height).all(|it| store.holds(it)));
        assert!((1..=8).all(|it| matches!(store.block(Height(it)), Ok(Lookup::Found(_)))));
    }
}

#[test]
fn a_lone_producer_that_loses_its_state_replays_its_archive() {
    let mut net = frugal(1, 0);
    let finalized = net.final_height(0);
    net.kill(0);
    net.files(0, "state-").iter().for_each(|name| net.nodes[0].disk.remove(name).unwrap());
    net.start(0);
    assert!(net.final_height(0) >= finalized);
    net.until_paid(ALICE, 50);
    net.pay(0, ALICE, 1);
    net.until_paid(ALICE, 51);
}

#[test]
fn on_a_full_disk_keeping_less_frees_room_and_loses_nothing() {
    let mut net = Net::set_up(4, 0, |setup| {
        (setup.segment_blocks, setup.settings.archive) = (4, Some(true));
    });
    let mut paid = 0;
    let disk = net.nodes[3].disk.clone();
    disk.set_capacity(Some(disk.used_bytes() + 4_000_000));
    while net.nodes[3].halt.is_none() {
        net.pay(0, ALICE, 200);
        paid += 200;
        net.run_slots(1);
    }
    disk.set_capacity(Some(disk.used_bytes()));
    let settings = &mut net.nodes[3].config.settings;
    (settings.archive, settings.keep_blocks) = (None, Some(10));
    net.start(3);
    net.until_paid(ALICE, paid);
    net.run_slots(20);
    assert!(net.nodes[3].halt.is_none());
    recall_all(&mut net, 3, 40);
}

#[test]
fn a_power_cut_at_any_write_of_sealing_and_deleting_loses_no_block() {
    let mut net = frugal(1, 0);
    for writes in 0..150 {
        net.pay(0, ALICE, 1);
        net.nodes[0].disk.fail_after(Some(writes));
        net.until("it has halted", 60_000, |net| net.nodes[0].halt.is_some());
        net.crash(0);
        net.start(0);
        net.until("it is ready", 10_000, |net| net.view(0).ready);
    }
    let last = net.final_height(0);
    assert!((1..=last).all(|height| net.recall(0, Height(height)).unwrap()));
    assert!(net.replica(0).block_log().oldest().0 > last - 20);
}

#[test]
fn a_restored_chain_that_goes_on_differently_keeps_no_segment_of_the_lost_one() {
    let mut net = frugal(1, 0);
    let (copy, restored) = (net.nodes[0].disk.snapshot(), net.final_height(0));
    // Another process goes on from there, and a copy takes its archive's files last.
    let mut lost = frugal(1, 0);
    lost.pay(0, ALICE, 7);
    lost.run_slots(12);
    for name in [lost.files(0, "whole-"), lost.files(0, "shared-")].concat() {
        copy.replace(&name, &lost.nodes[0].disk.read(&name).unwrap().unwrap()).unwrap();
    }
    net.replace_disk(0, copy);
    net.start(0);
    assert_eq!(net.confirmed_height(0), restored);
    net.run_slots(30);
    assert!(net.replica(0).block_log().oldest().0 > restored + 12);
    recall_all(&mut net, 0, restored + 12);
}

/// Nodes that have never sealed a segment start again, the last with `room` for the size of its data.
fn seal_a_long_log(producers: usize, room: fn(u64) -> u64) {
    let mut net = Net::set_up(producers, 0, |setup| setup.segment_blocks = 1_000);
    for _ in 0..200 {
        net.pay(0, ALICE, 100);
        net.run_slots(1);
    }
    net.until_paid(ALICE, 20_000);
    for at in 0..producers {
        net.kill(at);
        let node = &mut net.nodes[at];
        (node.config.segment_blocks, node.config.settings.keep_blocks) = (8, Some(1));
        // The others are slower to seal.
        node.job_ms = if at + 1 < producers { 40 } else { node.job_ms };
    }
    let (last, disk) = (producers - 1, net.nodes[producers - 1].disk.clone());
    disk.set_capacity(Some(disk.used_bytes() + room(disk.used_bytes())));
    (0..producers).for_each(|at| net.start(at));
    until_settled(&mut net, last);
    assert!(net.nodes[last].halt.is_none());
    net.until("its log is short", 10_000, |net| {
        net.replica(last).block_log().oldest() > Height(150)
    });
    recall_all(&mut net, last, 200);
}

#[test]
fn a_long_log_that_was_never_sealed_is_packed_in_little_more_room_than_it_takes() {
    seal_a_long_log(1, |used| used / 20);
}

#[test]
fn a_producer_with_a_full_disk_does_not_seal_ahead_of_the_others() {
    seal_a_long_log(4, |used| used / 8);
}

#[test]
fn an_archive_that_loses_its_dictionary_makes_its_wholes_again() {
    let mut net = Net::set_up(4, 0, |setup| {
        (setup.segment_blocks, setup.settings.checkpoint_blocks) = (4, 2);
        (setup.settings.keep_blocks, setup.settings.archive) = (Some(1), Some(true));
    });
    net.pay(0, ALICE, 50);
    net.run_slots(24);
    net.kill(3);
    let twins = net.files(3, "addresses-000000-0");
    net.nodes[3].disk.spoil(&twins[0], 40);
    net.partition([3]);
    net.start(3);
    assert!((1..=16).all(|it| net.recall(3, Height(it)).unwrap()), "one of the two is enough");
    net.kill(3);
    net.partition([]);
    twins.iter().for_each(|it| net.nodes[3].disk.spoil(it, 40));
    net.start(3);
    net.run_slots(100);
    assert!(net.files(3, "addresses-").iter().any(|it| it.starts_with("addresses-000001")));
    (0..4).for_each(|at| net.kill(at));
    net.start(3);
    assert!((1..=24).all(|height| net.recall(3, Height(height)).unwrap()));
}

#[test]
fn a_large_block_gives_its_receipts_one_at_a_time() {
    let mut net = Net::with(1, 0, |params, _| params.block_time_ms = 2_000);
    net.pay(0, ALICE, 9_000);
    net.until_paid(ALICE, 9_000);
    net.run_slots(2);
    let log = net.replica(0).block_log();
    let blocks = (1..=net.final_height(0)).map(|it| log.block(Height(it)).unwrap().unwrap());
    let block = blocks.max_by_key(|block| block.outcome.receipts.len()).unwrap();
    assert!(block.batches.len() > 2);
    for ordinal in (0..=9_000).step_by(125) {
        let expected = (block.reference.hash, block.outcome.receipts.get(ordinal).cloned());
        assert_eq!(log.receipt(block.reference.height, ordinal).unwrap(), Some(expected));
    }
}
