//! What a node believes of its own freshness, against what the other nodes really had.

use marrowgate_consensus::Message::Vote;
use marrowgate_disk::{COPY_MARK, Disk};
use marrowgate_replica::{Activity, AsOf, Message, Moment, Relation, window_ms};
use marrowgate_sim::Processor;
use marrowgate_types::Phase;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::ALICE;
use crate::followers::related;
use crate::net::{Net, SLOT_MS};

const NODES: usize = 9;
const STEP_MS: u64 = 20;

#[test]
fn through_pauses_and_splits_no_node_lacks_a_block_from_before_the_time_that_it_claims() {
    let (mut net, mut random) = (Net::new(5, 4), ChaCha8Rng::seed_from_u64(1));
    // The highest block that was confirmed anywhere, by time.
    let mut truth: Vec<(Moment, u64)> = Vec::new();
    let mut behind_and_stale = 0;
    for _ in 0..30 {
        let chosen: Vec<_> = (0..NODES).filter(|_| random.random_bool(0.3)).collect();
        let pauses = random.random_bool(0.5);
        match pauses {
            true => chosen.iter().for_each(|&node| net.pause(node)),
            false => net.partition(chosen.iter().copied()),
        }
        let fault_steps = random.random_range(1..=30) * SLOT_MS / STEP_MS;
        for step in 0..fault_steps + 5 * SLOT_MS / STEP_MS {
            if step == fault_steps {
                net.partition([]);
                chosen.iter().filter(|_| pauses).for_each(|&node| net.resume(node));
            }
            net.run_ms(STEP_MS);
            truth.push((net.clock(0).steady, net.audit.confirmed_height().0));
            for view in net.views() {
                let AsOf::Time(as_of) = view.as_of else { continue };
                let known = truth[..truth.partition_point(|&(at, _)| at < as_of)].last();
                let (ours, due) = (view.confirmed.block.height.0, known.map_or(0, |it| it.1));
                // The votes that confirm a block may be on their way to those who gave their word.
                assert!(
                    ours + 1 >= due,
                    "at block {ours} as of {as_of:?}, when {due} was confirmed"
                );
                let is_behind = ours + 5 < net.audit.confirmed_height().0;
                behind_and_stale += u32::from(is_behind && view.activity == Activity::CutOff);
            }
        }
    }
    assert!(behind_and_stale > 100, "the faults must leave nodes behind");
    net.until("all are current", 60_000, |net| {
        net.views().all(|it| it.activity == Activity::Current)
    });
}

#[test]
fn a_sound_node_is_never_a_second_old_however_deep_it_follows() {
    let mut net = Net::with(4, 30, |params, settings| {
        (params.block_time_ms, settings.max_followers) = (2_000, 2);
    });
    net.run_slots(10);
    for _ in 0..500 {
        net.run_ms(STEP_MS);
        let oldest = net.views().map(|view| view.as_of.age_ms(net.clock(0).steady).unwrap()).max();
        assert!(oldest < Some(1_000), "{oldest:?}");
    }
}

#[test]
fn a_follower_that_is_slow_to_run_blocks_leaves_those_below_it_fresh_and_in_place() {
    let mut net = Net::with(4, 30, |params, settings| {
        (params.block_time_ms, settings.max_followers) = (2_000, 2);
    });
    net.run_slots(20);
    let slow = (4..34).find(|&it| related(&net, it, Relation::Downstream).len() == 2).unwrap();
    let upstreams =
        |net: &Net| Vec::from_iter((4..34).map(|it| related(net, it, Relation::Upstream)));
    let age_ms = |net: &Net, node| net.view(node).as_of.age_ms(net.clock(0).steady).unwrap();
    let before = upstreams(&net);
    // A block of these takes it 13 s.
    net.nodes[slow].processor =
        Processor { signature_ns: 0, unit_ns: 3_000_000, ..Processor::SMALL };
    net.pay(0, ALICE, 100);
    for _ in 0..12_000 / STEP_MS {
        net.run_ms(STEP_MS);
        let oldest = (4..34).filter(|&it| it != slow).map(|it| age_ms(&net, it)).max();
        assert!(oldest < Some(1_000), "{oldest:?}");
    }
    assert!(age_ms(&net, slow) > 9_000, "it must know that it is behind itself");
    assert_eq!(upstreams(&net), before);
}

#[test]
fn in_a_halt_every_node_is_cut_off_within_a_few_slots_even_after_a_restart() {
    let mut net = Net::new(4, 2);
    net.run_slots(10);
    [1, 2, 3, 4].into_iter().for_each(|node| net.kill(node));
    [1, 4].into_iter().for_each(|node| net.start(node));
    let window_ms = window_ms(&net.setup.params);
    net.run_ms(window_ms + 3 * SLOT_MS);
    for node in [0, 1, 4, 5] {
        assert_eq!(net.view(node).activity, Activity::CutOff, "node {node}");
    }
}

#[test]
fn a_follower_leaves_an_upstream_that_gives_it_blocks_but_no_word() {
    let mut net = Net::new(4, 1);
    net.run_slots(10);
    let upstream = related(&net, 4, Relation::Upstream)[0];
    net.tamper = Some(Box::new(move |from, to, message| {
        ((from, to) != (upstream, 4) || !matches!(message, Message::Pulse(_))).then_some(message)
    }));
    net.run_slots(15);
    assert_eq!(net.view(4).activity, Activity::Current);
}

#[test]
fn a_follower_bears_long_with_an_upstream_that_has_neither_blocks_nor_word() {
    let mut net = Net::new(2, 1);
    net.run_slots(10);
    let upstream = related(&net, 2, Relation::Upstream);
    net.tamper = Some(Box::new(|_, to, message| match message {
        Message::Pulse(_) | Message::Consensus(_) if to < 2 => None,
        other => Some(other),
    }));
    let has_moved = |net: &Net| related(net, 2, Relation::Upstream) != upstream;
    let (began_ms, window_ms) = (net.now_ms(), window_ms(&net.setup.params));
    net.until("it tries another", 10 * window_ms, has_moved);
    assert!(net.now_ms() - began_ms > 7 * window_ms);
}

#[test]
fn a_follower_on_a_copied_disk_shows_nothing_in_a_halt_until_it_has_once_caught_up() {
    let mut net = Net::new(4, 2);
    net.run_slots(10);
    let (copy, backup) = (net.nodes[4].disk.copy(), net.nodes[5].disk.snapshot());
    backup.open(COPY_MARK).unwrap();
    net.run_slots(3);
    (0..6).for_each(|node| net.kill(node));
    net.replace_disk(4, copy);
    net.replace_disk(5, backup);
    for is_readable in [false, true] {
        [4, 5].into_iter().for_each(|node| net.start(node));
        net.run_slots(20);
        assert_eq!([4, 5].map(|node| net.view(node).is_readable()), [false; 2]);
        net.start(0);
        net.run_slots(20);
        assert_eq!([4, 5].map(|node| net.view(node).is_readable()), [is_readable; 2]);
        (1..4).for_each(|node| net.start(node));
        net.until("all are ready", 60_000, |net| net.views().all(|view| view.ready));
        net.run_slots(1);
        (0..6).for_each(|node| net.kill(node));
    }
}

#[test]
fn setting_the_clock_back_makes_no_node_fresher_and_costs_a_sound_one_nothing() {
    let mut net = Net::new(4, 2);
    net.run_slots(10);
    net.partition([3, 4]);
    net.run_slots(30);
    [3, 4, 5].into_iter().for_each(|node| net.nodes[node].skew_ms -= 60_000);
    for _ in 0..200 {
        net.run_ms(STEP_MS);
        assert_eq!([3, 4].map(|node| net.view(node).activity), [Activity::CutOff; 2]);
    }
    assert_eq!(net.view(5).activity, Activity::Current);
}

#[test]
fn a_follower_with_no_link_whose_clock_is_set_back_goes_stale_and_comes_back() {
    let mut net = Net::new(1, 1);
    net.nodes[1].skew_ms = 3_600_000;
    net.run_slots(10);
    net.kill(0);
    net.run_ms(1_000);
    let age_ms = |net: &Net| net.view(1).as_of.age_ms(net.clock(1).steady).unwrap();
    let before_ms = age_ms(&net);
    net.nodes[1].skew_ms = 0;
    net.run_ms(10_000);
    assert_eq!((age_ms(&net), net.view(1).activity), (before_ms + 10_000, Activity::CutOff));
    net.start(0);
    net.until("it is current", 10_000, |net| net.view(1).activity == Activity::Current);
}

#[test]
fn a_pause_counts_towards_a_followers_age_though_its_clock_is_set_back_by_as_much() {
    let mut net = Net::new(1, 1);
    net.run_slots(10);
    net.partition([1]);
    net.pause(1);
    net.run_ms(60_000);
    net.nodes[1].skew_ms = -60_000;
    net.resume(1);
    net.run_ms(STEP_MS);
    assert_ne!(net.view(1).activity, Activity::Current);
}

#[test]
fn nobody_claims_the_final_state_while_a_block_may_be_final_at_one_producer_alone() {
    let mut net = Net::new(5, 2);
    net.run_slots(5);
    net.kill(4);
    net.run_slots(5);
    net.mid_slot();
    let mut is_mute = false;
    net.tamper = Some(Box::new(move |from, _, message| {
        let finalizes =
            matches!(&message, Message::Consensus(Vote(it)) if it.phase == Phase::Finalize);
        is_mute |= from == 0 && finalizes;
        (from != 0 || !is_mute).then_some(message)
    }));
    net.until("it alone has a final block", 5_000, |net| net.final_height(0) > net.final_height(1));
    let then = net.clock(0).steady;
    net.run_slots(30);
    for view in [1, 2, 3, 5, 6].map(|node| net.view(node)) {
        assert_eq!(view.activity, Activity::Current);
        assert!(view.finalized.block.height.0 < net.final_height(0));
        assert!(matches!(view.final_as_of, AsOf::Time(at) if at <= then), "{:?}", view.final_as_of);
    }
    net.tamper = None;
    net.until("all know the final state", 20_000, |net| {
        net.views().all(|it| it.final_as_of.age_ms(net.clock(0).steady).unwrap() < 1_000)
    });
}

#[test]
fn nobody_is_current_while_a_block_may_be_confirmed_at_one_producer_alone() {
    let mut net = Net::new(4, 1);
    net.run_slots(5);
    net.mid_slot();
    let mut is_mute = false;
    // Producer 3 gives its word, and no vote, as with a disk that hangs.
    net.tamper = Some(Box::new(move |from, to, message| {
        let phase = if let Message::Consensus(Vote(it)) = &message { Some(it.phase) } else { None };
        is_mute |= from == 0 && phase == Some(Phase::Confirm);
        let is_lost = from == 0 && is_mute
            || [from, to].contains(&3) && matches!(message, Message::Consensus(_));
        (!is_lost).then_some(message)
    }));
    let is_ahead = |net: &Net| net.confirmed_height(0) > net.confirmed_height(1);
    net.until("it alone has confirmed a block", 5_000, is_ahead);
    let then = net.clock(0).steady;
    net.run_slots(30);
    for view in [1, 2].map(|node| net.view(node)) {
        assert!(view.confirmed.block.height.0 < net.confirmed_height(0));
        assert!(matches!(view.as_of, AsOf::Time(at) if at <= then), "{:?}", view.as_of);
    }
    net.tamper = None;
    net.until("all are current", 20_000, |net| {
        net.views().all(|it| it.activity == Activity::Current)
    });
}

#[test]
fn the_only_producer_claims_no_time_at_which_its_follower_had_a_final_block_that_it_lacks() {
    let mut net = Net::new(1, 1);
    net.run_slots(10);
    net.nodes[0].job_ms = 400;
    // When the follower first had each final height.
    let mut shown = std::collections::BTreeMap::new();
    let mut behind = 0;
    for _ in 0..2_000 {
        net.run_ms(STEP_MS);
        shown.entry(net.final_height(1)).or_insert(net.clock(0).steady);
        if let Some((_, &then)) = shown.range(net.final_height(0) + 1..).next() {
            assert_ne!(net.view(0).final_as_of.age_ms(then), Some(0));
            behind += 1;
        }
    }
    assert!(behind > 10, "the slow disk must leave the producer behind its follower");
}

#[test]
fn the_only_producer_renews_its_date_between_blocks() {
    let mut net = Net::with(1, 0, |params, _| params.block_time_ms = 10_000);
    net.run_ms(35_000);
    for _ in 0..100 {
        net.run_ms(STEP_MS);
        assert!(net.view(0).final_as_of.age_ms(net.clock(0).steady).unwrap() <= 100);
    }
}
