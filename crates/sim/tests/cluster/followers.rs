//! The follower tree.

use std::cell::Cell;
use std::rc::Rc;

use marrowgate_disk::MemDisk;
use marrowgate_replica::{Message, Place, Refusal, Relation, Response, Settings, Tending};
use marrowgate_sim::{Lie, Processor};
use marrowgate_types::{BatchHash, Block, Timestamp};

use crate::ALICE;
use crate::net::{Net, SLOT_MS};

pub(crate) fn related(net: &Net, node: usize, relation: Relation) -> Vec<usize> {
    let peers = net.view(node).peers.into_iter().filter(|peer| peer.relation == relation);
    peers.map(|peer| net.identity(peer.peer)).collect()
}

/// The number of links from a follower up to a producer.
pub(crate) fn depth(net: &Net, follower: usize) -> usize {
    let upstream = |&node: &usize| related(net, node, Relation::Upstream).pop();
    let path: Vec<_> = std::iter::successors(Some(follower), upstream).take(20).collect();
    assert!(net.view(path[path.len() - 1]).producer.is_some(), "{path:?} has no root");
    path.len() - 1
}

fn all_current(net: &Net) -> bool {
    let heights: Vec<_> = net.views().map(|view| view.finalized.block.height.0).collect();
    heights.iter().all(|height| *height == heights[0])
}

#[test]
fn followers_with_one_seed_form_a_shallow_tree_of_bounded_fan_out() {
    let mut net = Net::with(4, 150, |_, settings| settings.max_followers = 4);
    net.run_slots(10);
    for node in 0..154 {
        assert!(related(&net, node, Relation::Downstream).len() <= if node < 4 { 2 } else { 4 });
    }
    let deepest = (4..154).max_by_key(|&node| depth(&net, node)).unwrap();
    assert!(depth(&net, deepest) <= 5, "{}", depth(&net, deepest));
    assert!((0..154).all(|node| net.view(node).depth == depth(&net, node)));
    let sent = net.now();
    net.pay(deepest, ALICE, 10);
    net.until_paid(ALICE, 10);
    assert!(net.now().ms_since(sent) <= 2 * SLOT_MS);
    assert!(net.views().all(|view| view.counters.fetched_batches == 0), "batches come ahead");
}

#[test]
fn a_producers_traffic_does_not_grow_with_the_tree() {
    let sent = [20, 100].map(|followers| {
        let mut net = Net::new(4, followers);
        net.run_slots(20);
        let sent = |net: &Net| net.nodes[..4].iter().map(|node| node.sent_bytes).sum::<u64>();
        let before = sent(&net);
        for turn in 0..20 {
            net.pay(turn % 4, ALICE, 100);
            net.run_slots(1);
        }
        sent(&net) - before
    });
    assert!(sent[1] < sent[0] * 11 / 10, "{sent:?}");
}

fn lose_a_fifth(producers: usize, followers: usize, max_followers: u16) {
    let mut net = Net::with(producers, followers, |params, settings| {
        (params.block_time_ms, settings.max_followers) = (2_000, max_followers);
    });
    let formed_ms = net.now_ms();
    net.run_slots(3);
    let (lost, left): (Vec<_>, Vec<_>) =
        (producers..producers + followers).partition(|node| node % 5 == 0);
    let deepest = |net: &Net| left.iter().map(|&node| depth(net, node)).max().unwrap();
    let before = deepest(&net);
    // Their links do not close: the machines are simply gone.
    lost.into_iter().for_each(|node| net.cut_power(node));
    net.run_ms(6_000 - net.now().0 % 2_000 - 500);
    assert!(all_current(&net));
    let after = deepest(&net);
    println!("all ready after {formed_ms} ms, {before} deep; {after} deep after the loss");
    assert!(after < 10);
}

#[test]
fn when_a_fifth_of_the_followers_vanish_the_rest_are_current_within_three_slots() {
    lose_a_fifth(4, 100, 4);
}

#[test]
#[ignore = "takes minutes"]
fn so_too_among_three_thousand_nodes() {
    lose_a_fifth(60, 2_940, 8);
}

#[test]
fn a_follower_finds_a_place_even_if_all_would_feed_only_one_and_the_last_lies() {
    let mut net =
        Net::with(1, 8, |_, settings| (settings.max_followers, settings.sync_gap_blocks) = (1, 4));
    net.replace_disk(8, MemDisk::new());
    net.run_slots(80);
    let last = (1..8).max_by_key(|&node| depth(&net, node)).unwrap();
    net.nodes[last].lie = Some(Lie::ServesBadData);
    net.start(8);
    net.until("it is ready", 20_000, |net| net.view(8).ready);
}

#[test]
fn every_follower_has_a_way_to_a_producer_that_avoids_its_upstream() {
    let mut net = Net::new(4, 60);
    net.run_slots(40);
    let upstream = |&node: &usize| related(&net, node, Relation::Upstream).pop();
    for node in 4..64 {
        let own = upstream(&node).unwrap();
        let avoids = |&spare: &usize| {
            std::iter::successors(Some(spare), upstream).take(20).all(|above| above != own)
        };
        assert!(related(&net, node, Relation::Spare).iter().filter(|it| avoids(it)).count() >= 2);
    }
}

/// Counts the requests for a place while the producers have no majority.
fn assert_no_siege(stopped: &[usize], mesh_carries_messages: bool) {
    let mut net = Net::new(4, 20);
    net.run_slots(10);
    let joins = Rc::new(Cell::new(0));
    let count = joins.clone();
    net.tamper = Some(Box::new(move |from, to, message| {
        count.set(count.get() + u32::from(matches!(message, Message::Join(_))));
        (mesh_carries_messages || from.max(to) > 3).then_some(message)
    }));
    stopped.iter().for_each(|&producer| net.crash(producer));
    net.run_ms(10_000);
    joins.set(0);
    net.run_ms(10_000);
    let joins = joins.get();
    assert!((20..=20 * 10).contains(&joins), "{joins} requests from 20 followers in 10 s");
    net.tamper = None;
    stopped.iter().for_each(|&producer| net.start(producer));
    // It may not have heard from another producer yet.
    let payment = net.transfers(ALICE, 1);
    assert!(matches!(net.submit(1, payment)[..], [Ok(()) | Err(Refusal::Unshared { .. })]));
    net.until_paid(ALICE, 1);
}

#[test]
fn followers_do_not_besiege_producers_that_have_lost_their_majority() {
    assert_no_siege(&[2, 3], true);
}

#[test]
fn followers_do_not_besiege_producers_whose_links_open_but_carry_nothing() {
    assert_no_siege(&[], false);
}

#[test]
fn a_follower_whose_upstream_closes_misses_no_slot() {
    let mut net = Net::new(4, 30);
    net.run_slots(10);
    let follower = (4..34).max_by_key(|&node| depth(&net, node)).unwrap();
    net.crash(related(&net, follower, Relation::Upstream)[0]);
    net.mid_slot();
    assert_eq!(net.final_height(follower), net.final_height(0));
}

#[test]
fn what_a_lost_upstream_took_goes_to_the_next_at_once() {
    let mut net = Net::with(4, 1, |params, _| params.block_time_ms = 2_000);
    net.run_ms(10_000 - net.now().0 % 2_000 + 500);
    let upstream = related(&net, 4, Relation::Upstream)[0];
    net.pay(4, ALICE, 10);
    net.run_ms(20);
    net.crash(upstream);
    let sent = net.now();
    net.until_paid(ALICE, 10);
    assert!(net.now().ms_since(sent) <= 2_300);
}

#[test]
fn followers_run_a_block_while_the_producers_do() {
    let mut net = Net::with(4, 12, |params, _| params.block_time_ms = 2_000);
    net.run_slots(5);
    // A block of these takes 430 ms.
    let slow = Processor { signature_ns: 0, unit_ns: 100_000, ..Processor::SMALL };
    net.nodes.iter_mut().for_each(|node| node.processor = slow);
    net.pay(0, ALICE, 100);
    let paid = |net: &Net, node| net.view(node).finalized.state.balance(ALICE).unwrap().0 == 100;
    net.until("a producer has it", 4_000, |net| paid(net, 0));
    net.until("every follower has it", 100, |net| (4..16).all(|node| paid(net, node)));
}

#[test]
fn proposals_that_an_upstream_makes_up_are_never_shown_and_stop_nothing() {
    let mut net = Net::new(4, 6);
    net.run_slots(5);
    net.tamper = Some(Box::new(|_, _, message| {
        let Message::Tending(Tending::Proposed(real)) = message else { return Some(message) };
        let mut block = Block::clone(&real);
        match block.height.0 % 4 {
            0 => block.batches.clear(),
            1 => block.time = Timestamp(0),
            2 => block.round.0 += 50,
            _ => block.batches.push(BatchHash([7; 32])),
        }
        Some(Message::Tending(Tending::Proposed(block.into())))
    }));
    for paid in 1..=12 {
        net.pay(9, ALICE, 1);
        net.until_paid(ALICE, paid);
    }
    net.until("all are current", SLOT_MS, all_current);
}

#[test]
fn a_follower_leaves_an_upstream_that_keeps_blocks_back() {
    let mut net = Net::new(4, 1);
    net.run_slots(10);
    let upstream = related(&net, 4, Relation::Upstream)[0];
    net.tamper = Some(Box::new(move |from, _, message| {
        (from != upstream || !matches!(message, Message::Certified { .. })).then_some(message)
    }));
    net.run_slots(8);
    assert_ne!(related(&net, 4, Relation::Upstream), [upstream]);
    net.until("all are current", SLOT_MS, all_current);
}

#[test]
fn a_follower_leaves_an_upstream_that_stalls_and_stays_away_but_not_one_that_is_briefly_late() {
    for (stopped_ms, running_ms, stays) in
        [(900, 100, false), (1_300, 600, false), (300, 700, true)]
    {
        let mut net = Net::with(4, 1, |params, _| params.block_time_ms = 2_000);
        net.run_slots(5);
        let upstream = related(&net, 4, Relation::Upstream);
        for _ in 0..40 {
            net.pause(upstream[0]);
            net.run_ms(stopped_ms);
            net.resume(upstream[0]);
            net.run_ms(running_ms);
            assert_eq!(related(&net, 4, Relation::Upstream) == upstream, stays);
        }
    }
}

#[test]
fn a_follower_leaves_an_upstream_that_keeps_its_transactions_back() {
    let mut net = Net::new(4, 1);
    net.run_slots(10);
    let upstream = related(&net, 4, Relation::Upstream)[0];
    net.tamper = Some(Box::new(move |_, to, message| {
        (to != upstream || !matches!(message, Message::Transactions(_))).then_some(message)
    }));
    net.pay(4, ALICE, 1);
    net.until_paid(ALICE, 1);
}

#[test]
fn a_follower_that_asks_again_for_the_place_that_it_has_is_welcomed_again() {
    let mut net = Net::new(1, 1);
    let welcomes = Rc::new(Cell::new(0));
    let counted = welcomes.clone();
    net.run_slots(2);
    net.tamper = Some(Box::new(move |_, _, message| {
        counted.set(counted.get() + u32::from(matches!(message, Message::UpToDate)));
        Some(message)
    }));
    net.deliver(1, 0, Message::Join(Place::Fed));
    net.run_slots(2);
    assert_eq!(welcomes.get(), 1);
}

/// Starts follower 4 with no spare, and drops what its first upstream sends it that is `withheld`.
fn start_under_a_miser(net: &mut Net, withheld: fn(&Message) -> bool) {
    net.nodes[4].config.seeds.truncate(1);
    let mut miser = None;
    net.tamper = Some(Box::new(move |from, to, message| {
        if matches!(message, Message::Join(Place::Fed)) {
            miser.get_or_insert(to);
        }
        let kept_back = miser == Some(from) && to == 4 && withheld(&message);
        (!kept_back && !matches!(message, Message::Join(Place::Spare))).then_some(message)
    }));
    net.start(4);
}

#[test]
fn a_follower_with_no_spare_leaves_an_upstream_that_keeps_batches_back() {
    let mut net = Net::new(4, 1);
    net.crash(4);
    net.pay(0, ALICE, 1);
    net.run_slots(10);
    start_under_a_miser(&mut net, |message| {
        matches!(message, Message::Reply { response: Response::Batches { .. }, .. })
    });
    net.until("it is ready", 60_000, |net| net.view(4).ready);
    assert_eq!(net.view(4).finalized.state.balance(ALICE).unwrap().0, 1);
    assert_eq!(net.view(4).counters.state_syncs, 0);
}

#[test]
fn a_follower_with_no_spare_leaves_an_upstream_that_keeps_chunks_back() {
    let mut net = Net::with(4, 1, |_, settings| settings.sync_gap_blocks = 4);
    net.crash(4);
    net.pay(0, ALICE, 1);
    net.run_slots(80);
    start_under_a_miser(&mut net, |message| {
        matches!(message, Message::Reply { response: Response::Chunks(_), .. })
    });
    net.until("it is ready", 60_000, |net| net.view(4).ready);
    assert!(net.view(4).counters.state_syncs > 0);
}

#[test]
fn a_follower_does_not_go_straight_back_to_an_upstream_that_kept_it_waiting() {
    let mut net = Net::new(1, 1);
    net.tamper = Some(Box::new(|_, _, it| (!matches!(it, Message::Transactions(_))).then_some(it)));
    net.pay(1, ALICE, 1);
    let alone = |net: &Net| related(net, 1, Relation::Upstream).is_empty();
    net.until("it has left", 20_000, alone);
    net.run_ms(500);
    assert!(alone(&net), "any other node has time to take it on");
    net.tamper = None;
    net.until_paid(ALICE, 1);
}

#[test]
fn a_follower_outlives_its_only_seed() {
    let mut net = Net::new(4, 1);
    restart_with_seed(&mut net, 0);
    net.run_slots(5);
    net.crash(0);
    net.pay(1, ALICE, 1);
    net.until("it has the payment", 60_000, |net| {
        net.view(4).finalized.state.balance(ALICE).unwrap().0 == 1
    });
}

/// Starts the last follower again, with only `seed` to turn to.
fn restart_with_seed(net: &mut Net, seed: usize) {
    let last = net.nodes.len() - 1;
    net.crash(last);
    net.nodes[last].config.seeds = net.nodes[seed].config.advertise.iter().cloned().collect();
    net.start(last);
}

#[test]
fn a_follower_whose_only_seed_feeds_it_finds_spares_all_the_same() {
    let mut net = Net::new(4, 1);
    restart_with_seed(&mut net, 0);
    net.run_slots(20);
    assert_eq!(related(&net, 4, Relation::Upstream), [0]);
    assert!(related(&net, 4, Relation::Spare).len() >= 2);
}

#[test]
fn a_follower_outlives_its_only_seed_if_that_is_a_leaf_far_from_any_producer() {
    let mut net = Net::with(1, 20, |_, settings| settings.max_followers = 2);
    net.crash(20);
    net.run_slots(20);
    let far = |&node: &usize| {
        let peers = net.view(node).peers;
        peers.iter().all(|it| it.peer.producer().is_none() && it.relation != Relation::Downstream)
    };
    let leaf = (1..20).find(far).unwrap();
    restart_with_seed(&mut net, leaf);
    net.run_slots(5);
    assert_eq!(related(&net, 20, Relation::Upstream), [leaf]);
    net.crash(leaf);
    net.pay(0, ALICE, 1);
    net.until_paid(ALICE, 1);
}

#[test]
fn a_follower_with_one_seed_misses_no_slot_while_the_producers_restart_in_turn() {
    for seed in 0..4 {
        let mut net = Net::with(4, 1, |params, _| params.block_time_ms = 2_000);
        net.nodes[4].config.advertise = None;
        restart_with_seed(&mut net, seed);
        net.run_ms(6_000 - net.now().0 % 2_000 + 1_000);
        for producer in (0..4).cycle().take(12) {
            net.kill(producer);
            net.run_ms(500);
            net.start(producer);
            net.run_ms(1_500);
            assert!(all_current(&net), "{}", net.describe());
        }
    }
}

#[test]
fn followers_leave_a_producer_that_is_cut_off_from_the_others() {
    let mut net = Net::new(4, 6);
    net.run_slots(10);
    net.tamper =
        Some(Box::new(|from, to, it| (from.min(to) != 0 || from.max(to) > 3).then_some(it)));
    net.run_slots(10);
    net.pay(1, ALICE, 1);
    let paid = |net: &Net, node| net.view(node).finalized.state.balance(ALICE).unwrap().0 == 1;
    net.until("all followers see it", 3 * SLOT_MS, |net| (4..10).all(|node| paid(net, node)));
}

#[test]
fn followers_that_cannot_be_dialled_make_way_for_one_that_can() {
    let mut net = Net::with(1, 6, |_, settings| settings.max_followers = 4);
    (1..7).for_each(|node| net.crash(node));
    for node in 1..6 {
        net.nodes[node].config.advertise = None;
        net.start(node);
    }
    net.run_slots(5);
    net.start(6);
    net.pay(0, ALICE, 1);
    net.until_paid(ALICE, 1);
}

#[test]
fn a_follower_with_many_seeds_learns_of_producers_that_turn_up_elsewhere() {
    let mut net = Net::new(7, 1);
    (4..8).for_each(|node| net.kill(node));
    net.nodes[7].config.seeds = ["0", "gone:1", "gone:2", "gone:3"].map(String::from).into();
    net.tamper = Some(Box::new(|from, to, it| {
        (from.max(to) != 7 || !(1..4).contains(&from.min(to))).then_some(it)
    }));
    net.start(7);
    net.until("it is fed", 60_000, |net| net.view(7).ready);
    net.run_slots(5);
    (4..7).for_each(|node| net.start(node));
    net.run_slots(20);
    net.kill(0);
    net.pay(1, ALICE, 1);
    net.until_paid(ALICE, 1);
}

#[test]
fn four_producers_feed_twelve_followers_that_cannot_be_dialled_and_the_next_knows_what_it_lacks() {
    let mut net = Net::with(4, 13, |_, it| it.max_followers = Settings::default().max_followers);
    (4..17).for_each(|node| net.kill(node));
    for node in 4..17 {
        net.nodes[node].config.advertise = None;
        net.start(node);
    }
    net.run_ms(60_000);
    let unfed: Vec<_> =
        (4..17).filter(|&node| related(&net, node, Relation::Upstream).is_empty()).collect();
    assert_eq!(unfed.len(), 1);
    assert!((4..17).all(|node| net.view(node).lacks_place == (node == unfed[0])));
}

#[test]
fn in_a_halt_a_follower_catches_up_from_a_second_producer_if_its_first_is_behind() {
    let mut net = Net::set_up(4, 1, |setup| setup.seeds = 4);
    net.run_slots(10);
    net.mid_slot();
    [0, 4].into_iter().for_each(|at| net.kill(at));
    net.run_slots(5);
    let reached = net.final_height(1);
    (1..4).for_each(|at| net.kill(at));
    // Producer 0 hears only the follower.
    net.partition([1, 4]);
    [0, 4].into_iter().for_each(|at| net.nodes[at].cut_off = false);
    [0, 4].into_iter().for_each(|at| net.start(at));
    net.run_ms(3_000);
    assert!(net.final_height(4) < reached);
    net.start(1);
    net.until("it has caught up", 30_000, |net| net.final_height(4) >= reached);
}

#[test]
fn a_follower_repeats_nothing_that_is_queued_for_its_upstream_s_checks() {
    let mut net = Net::new(1, 1);
    net.run_slots(5);
    let (signature_ns, forwarded) = (net.slot_ms() * 200_000, Rc::new(Cell::new(0)));
    net.nodes[0].processor = Processor { signature_ns, ..Processor::SMALL };
    let count = forwarded.clone();
    net.tamper = Some(Box::new(move |_, _, message| {
        if let Message::Transactions(transactions) = &message {
            count.update(|it| it + transactions.len());
        }
        Some(message)
    }));
    net.pay(1, ALICE, 80);
    net.run_slots(40);
    assert_eq!(forwarded.get(), 80);
}

#[test]
fn followers_that_feed_nobody_make_room_for_one_that_can() {
    for is_closed in [true, false] {
        let mut net = Net::with(4, 5, |_, settings| settings.max_followers = 3);
        (4..9).for_each(|at| net.kill(at));
        for at in 4..8 {
            match is_closed {
                true => net.nodes[at].config.settings.max_followers = 0,
                false => net.nodes[at].config.advertise = Some("99".into()),
            }
            net.start(at);
            net.until("it is ready", 30_000, |net| net.view(at).ready);
        }
        net.start(8);
        net.until("all are fed", 30_000, |net| {
            (4..9).all(|at| !related(net, at, Relation::Upstream).is_empty())
        });
    }
}
