//! A producer with a wrong clock or a slow machine delays nobody, and is named by the others.

use marrowgate_replica::{Condition, Event, Update, Vitals};
use marrowgate_types::{Body, Change, Params};

use crate::net::{Net, key};

const SLOT_MS: u64 = 2_000;

fn at_the_users_pace(producers: usize, followers: usize) -> Net {
    let mut net = Net::with(producers, followers, |params, _| params.block_time_ms = SLOT_MS);
    net.run_slots(2);
    net
}

/// How long after the true start of each of the next slots node 0 has a new final block.
fn delays(net: &mut Net, slots: u64) -> Vec<u64> {
    net.run_ms(SLOT_MS - net.now().0 % SLOT_MS + SLOT_MS - 100);
    let delay = |_| {
        let (start, before) = (net.now_ms() + 100, net.final_height(0));
        net.until("a block is final", 10 * SLOT_MS, |net| net.final_height(0) > before);
        let delay_ms = net.now_ms().saturating_sub(start);
        net.run_ms(SLOT_MS - (net.now().0 + 100) % SLOT_MS);
        delay_ms
    };
    (0..slots).map(delay).collect()
}

#[test]
fn wrong_clocks_delay_no_block_and_every_producer_measures_them() {
    for (wrong, skew_ms) in [(3..4, 3_000), (3..4, 3_600_000), (2..4, -10_000), (2..4, -3_600_000)]
    {
        let mut net = at_the_users_pace(4, 0);
        wrong.clone().for_each(|at| net.nodes[at].skew_ms = skew_ms);
        net.run_slots(2);
        let (turns, delays) = (net.view(0).producers[3].missed_turns, delays(&mut net, 12));
        assert!(delays.iter().all(|&delay_ms| delay_ms < 150), "{skew_ms}: {delays:?}");
        assert_eq!(net.view(0).producers[3].missed_turns, turns);
        for (seer, seen) in [(0, 0), (0, 3), (3, 0), (3, 3)] {
            let expected_ms = if wrong.contains(&seen) { skew_ms } else { 0 };
            let error_ms = net.view(seer).producers[seen].clock_error_ms.unwrap();
            assert!(error_ms.abs_diff(expected_ms) < 50, "{seer} sees {seen} {error_ms} ms out");
        }
        let is_in_the_future = |update: &Update| matches!(update, Update::Confirmed(it) if it.block.time > net.now().after_ms(SLOT_MS));
        assert!(!net.updates(0).iter().any(is_in_the_future));
    }
}

#[test]
fn a_slow_producer_delays_no_block_and_is_named() {
    let mut net = at_the_users_pace(7, 0);
    net.nodes[4].job_ms = 3_000;
    net.run_slots(8);
    let delays = delays(&mut net, 30);
    assert!(delays.iter().filter(|&&delay_ms| delay_ms >= 150).count() <= 1, "{delays:?}");
    let view = net.view(0);
    let unwell = (0..7).filter(|&at| view.producers[at].condition != Condition::Healthy);
    assert_eq!((unwell.collect::<Vec<_>>(), view.margin(5)), (vec![4], 1));
}

#[test]
fn producers_whose_disks_hang_are_left_out_of_the_margins_though_no_block_passes_them() {
    let mut net = at_the_users_pace(4, 0);
    for at in 2..4 {
        net.nodes[at].job_ms = 1_000_000_000;
    }
    net.run_slots(5);
    let height = net.final_height(0);
    for at in 2..4 {
        net.hand(at, Event::Measured(Vitals { sync_ms: 10_000, ..Vitals::default() }));
    }
    net.run_slots(5);
    assert_eq!(net.final_height(0), height);
    assert_eq!([0, 1, 2].map(|at| net.view(at).margin(3)), [-1; 3], "{:?}", net.view(0).producers);
}

#[test]
fn a_dead_producer_is_named_at_once_by_a_producer_and_after_its_turn_by_a_follower() {
    let mut net = at_the_users_pace(4, 1);
    net.kill(2);
    net.run_ms(100);
    assert_eq!(net.view(0).producers[2].condition, Condition::Unreachable);
    net.run_slots(5);
    assert_eq!(net.view(4).producers[2].condition, Condition::Absent);
    assert_eq!([0, 4].map(|at| net.view(at).margin(3)), [0, 0]);
    net.start(2);
    net.run_slots(6);
    assert_eq!([0, 2, 4].map(|at| net.view(at).margin(3)), [1, 1, 1]);
}

#[test]
fn the_margin_counts_links_that_are_cut_between_other_producers() {
    let mut net = at_the_users_pace(4, 0);
    net.tamper = Some(Box::new(|from, to, message| {
        (![[0, 1], [0, 3]].contains(&[from.min(to), from.max(to)])).then_some(message)
    }));
    for _ in 0..8 {
        net.run_slots(2);
        assert!(net.view(2).margin(3) <= 0, "{:?}", net.view(2).producers);
    }
    net.tamper = None;
    net.until("the margin", 60_000, |net| net.view(2).margin(3) == 1);
}

#[test]
fn a_follower_calls_nobody_healthy_in_a_halt() {
    let mut net = at_the_users_pace(4, 1);
    (2..4).for_each(|at| net.kill(at));
    net.run_slots(5);
    assert!(net.view(4).producers.iter().all(|it| it.condition == Condition::Unknown));
}

#[test]
fn one_slow_clock_does_not_stop_a_bare_majority_even_after_an_outage() {
    for (producers, outage_ms) in [(3, 0), (4, 35_000), (5, 35_000)] {
        let (mut net, up) = (at_the_users_pace(producers, 0), producers / 2 + 1);
        net.run_slots(4);
        (if outage_ms > 0 { 0 } else { up }..producers).for_each(|at| net.kill(at));
        net.run_ms(outage_ms);
        net.nodes[1].skew_ms = -3_600_000;
        (0..up).filter(|_| outage_ms > 0).for_each(|at| net.start(at));
        net.run_slots(10);
        let before = net.view(0).confirmed.block.height.0;
        net.run_slots(20);
        let last = net.view(0).confirmed;
        assert!(last.block.height.0 >= before + 19, "{producers}: {}", net.describe());
        assert!(last.state.time().0.abs_diff(net.now().0) <= 2 * SLOT_MS);
    }
}

#[test]
fn nor_after_a_restart_that_took_half_of_its_error() {
    for (producers, restarted) in [(4, 0), (4, 1), (3, 0), (3, 1), (5, 0), (5, 1), (7, 1)] {
        let mut net = at_the_users_pace(producers, 0);
        net.nodes[1].skew_ms = -90_000;
        (producers / 2 + 1..producers).for_each(|at| net.kill(at));
        net.run_slots(10);
        net.kill(restarted);
        net.run_ms(45_000);
        net.start(restarted);
        net.run_slots(10);
        let before = net.view(0).confirmed.block.height.0;
        net.run_slots(20);
        let last = net.view(0).confirmed;
        assert!(last.block.height.0 >= before + 19, "{producers}: {}", net.describe());
        // An odd number cannot tell whose clock is wrong, and leaves the outage out of the chain's time.
        let early_ms = if producers % 2 == 1 { 45_000 + 4 * SLOT_MS } else { 2 * SLOT_MS };
        assert!((net.now().0 - early_ms..=net.now().0).contains(&last.state.time().0));
    }
}

#[test]
fn every_node_doubts_the_chains_time_while_it_is_wrong_and_none_once_a_majority_bears_it_out() {
    // An outage that is shorter than the slow clock's error is left out. After a longer one that
    // clock is followed.
    for (producers, outage_ms) in [(3, 45_000), (5, 45_000), (4, 120_000), (5, 120_000)] {
        let (mut net, up) = (at_the_users_pace(producers, 1), producers / 2 + 1);
        let doubts = |net: &Net| -> Vec<_> {
            (0..up).chain([producers]).map(|at| net.view(at).doubts_time).collect()
        };
        let error_ms = |net: &Net| net.view(0).confirmed.state.time().0.abs_diff(net.now().0);
        net.nodes[1].skew_ms = -90_000;
        net.run_slots(10);
        assert!(!doubts(&net).contains(&true), "one wrong clock among all casts no doubt");
        (1..producers).filter(|&at| at == 1 || at >= up).for_each(|at| net.kill(at));
        net.run_ms(outage_ms);
        net.start(1);
        net.run_slots(20);
        assert!(error_ms(&net) > 30_000 && !doubts(&net).contains(&false), "{producers}");
        net.start(up);
        net.run_slots(20);
        assert!(error_ms(&net) <= 2 * SLOT_MS && !doubts(&net).contains(&true), "{producers}");
    }
}

#[test]
fn after_clocks_that_ran_ahead_are_set_right_blocks_go_on_and_their_time_comes_right() {
    for producers in [1, 4] {
        let mut net = at_the_users_pace(producers, 0);
        for skew_ms in [120_000, 0] {
            net.nodes.iter_mut().take(3).for_each(|node| node.skew_ms = skew_ms);
            net.run_slots(5);
        }
        assert!(net.view(0).confirmed.state.time() > net.now().after_ms(60_000));
        assert!(net.view(0).doubts_time);
        for _ in 0..20 {
            let before = net.final_height(0);
            net.until("a block is final", 4 * SLOT_MS, |net| net.final_height(0) > before);
        }
        net.run_ms(240_000);
        assert!(net.view(0).confirmed.state.time() <= net.now());
        assert!(delays(&mut net, 5).iter().all(|&delay_ms| delay_ms < 150));
    }
}

#[test]
fn a_node_with_a_fast_clock_takes_a_transaction_that_has_not_expired() {
    let (mut net, to) = (at_the_users_pace(4, 1), key("payee", 0).address());
    for at in [3, 4] {
        net.nodes[at].skew_ms = 3_600_000;
        net.run_slots(2);
        let body = net.transfers(to, 1)[0].body().clone();
        let body = Body { expires: Some(net.now().after_ms(600_000)), ..body };
        assert_eq!(net.submit(at, vec![body.sign(&key("client", 0)).unwrap()]), [Ok(())]);
    }
    net.until_paid(to, 2);
}

#[test]
fn a_follower_names_no_margin_while_hung_disks_have_stopped_the_chain() {
    let mut net = at_the_users_pace(4, 1);
    (2..4).for_each(|at| net.nodes[at].job_ms = 1_000_000_000);
    net.run_slots(10);
    let seen = net.view(4).producers;
    assert!(seen.iter().all(|it| it.condition == Condition::Unknown), "{seen:?}");
}

fn unwell(net: &Net) -> Vec<(usize, usize, Condition)> {
    let views = net.views().enumerate();
    let seen = views.flat_map(|(seer, view)| {
        view.producers.into_iter().enumerate().map(move |(at, it)| (seer, at, it.condition))
    });
    seen.filter(|it| it.2 != Condition::Healthy).collect()
}

#[test]
fn nobody_is_called_slow_once_a_halt_has_ended() {
    let mut wrong = Vec::new();
    for (is_paused, offset_ms) in
        [true, false].into_iter().flat_map(|it| [0, 3, 6, 900].map(|ms| (it, ms)))
    {
        let mut net = at_the_users_pace(4, 0);
        net.run_slots(4);
        net.run_ms(SLOT_MS - net.now().0 % SLOT_MS + offset_ms);
        match is_paused {
            true => (2..4).for_each(|at| net.pause(at)),
            false => net.partition([2, 3]),
        }
        net.run_ms(30_000);
        (2..4).for_each(|at| net.resume(at));
        net.partition([]);
        net.run_slots(3);
        wrong.extend(
            Some(unwell(&net)).filter(|it| !it.is_empty()).map(|it| (is_paused, offset_ms, it)),
        );
    }
    assert_eq!(wrong, []);
}

#[test]
fn nor_when_the_slot_has_been_shortened() {
    let mut wrong = Vec::new();
    for (before_ms, block_time_ms) in [(2_000, 300), (10_000, 300), (10_000, 2_000), (2_000, 1_000)]
    {
        let mut net = Net::set_up(4, 0, |setup| {
            (setup.seats_change, setup.params.block_time_ms) = (true, before_ms)
        });
        net.run_slots(4);
        let params = Params { block_time_ms, ..net.final_state().epoch().params.clone() };
        net.approve(&Change::Params(params.into()), 0);
        net.until("the change", 200_000, |net| net.final_state().epoch().number == 1);
        for _ in 0..20 {
            net.run_ms(block_time_ms);
            wrong.extend(
                Some(unwell(&net))
                    .filter(|it| !it.is_empty())
                    .map(|it| (before_ms, block_time_ms, it)),
            );
        }
    }
    assert_eq!(wrong, []);
}
