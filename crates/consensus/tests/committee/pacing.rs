//! Blocks come on time while producers are dead, slow, cut off or out of step.

use marrowgate_consensus::{Message, leader};
use marrowgate_types::Height;
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::sim::Sim;
use crate::watch::longest_gap;

const SLOT_MS: u64 = 2_000;

fn run_to_just_before_a_slot(sim: &mut Sim) {
    sim.run(2 * SLOT_MS - sim.now % SLOT_MS - 1);
}

fn next_leader(sim: &Sim) -> usize {
    leader(&sim.setup.committee, sim.round(0)).index()
}

/// Runs whole slots, and returns how long after its slot's start each block was confirmed.
fn delays(sim: &mut Sim, slots: u64) -> Vec<u64> {
    run_to_just_before_a_slot(sim);
    let known = sim.watch.confirmed_at.len();
    sim.run(slots * SLOT_MS);
    sim.watch.confirmed_at[known..].iter().map(|time| time % SLOT_MS).collect()
}

#[test]
fn chains_of_any_size_make_a_final_block_in_every_slot_with_valid_signatures() {
    for producers in [1, 2, 3, 4, 5, 7] {
        let mut sim = Sim::new(producers, SLOT_MS, 0);
        sim.signed = true;
        sim.heal_and_demand_progress();
        assert_eq!(delays(&mut sim, 10).len(), 10);
        assert_eq!(sim.watch.finalized, sim.watch.confirmed);
        if producers > 2 {
            sim.stop(1);
            assert_eq!(delays(&mut sim, 10).len(), 10);
            sim.restart_on(1, sim.empty_disk());
        }
        sim.heal_and_demand_progress();
    }
}

#[test]
fn a_healthy_slot_takes_one_proposal_at_its_very_start_and_three_votes_each() {
    let mut sim = Sim::running(60, SLOT_MS, 0);
    run_to_just_before_a_slot(&mut sim);
    let before = sim.messages;
    sim.run(10 * SLOT_MS);
    assert_eq!(sim.messages - before, 10 * (59 + 3 * 60 * 59));
    let blocks = sim.tree.ancestry(sim.watch.finalized.hash).take(10);
    assert!(blocks.into_iter().all(|link| link.time.0 % SLOT_MS == 0));
}

#[test]
fn with_29_of_60_stopped_every_slot_has_a_block_and_dead_leaders_cost_nothing() {
    for scattered in [false, true] {
        let mut sim = Sim::running(60, SLOT_MS, 1);
        (1..30).for_each(|index| sim.stop(if scattered { 2 * index } else { index }));
        let finalized = sim.watch.finalized;
        sim.run(2 * SLOT_MS);
        let delays = delays(&mut sim, 70);
        assert_eq!(delays.len(), 70);
        assert!(delays.iter().all(|&delay| delay < 100), "{delays:?}");
        assert!(sim.watch.finalized.height <= finalized.height.next());
        sim.heal_and_demand_progress();
    }
}

#[test]
fn killing_any_minority_at_any_moment_leaves_no_gap_over_3_s() {
    let mut longest = 0;
    for seed in 0..24 {
        let mut sim = Sim::running(60, SLOT_MS, seed);
        sim.delay_ms = 20..46;
        run_to_just_before_a_slot(&mut sim);
        let first = next_leader(&sim);
        let mut victims: Vec<_> = (first..first + 60).map(|index| index % 60).collect();
        if seed % 2 == 1 {
            victims[1..].shuffle(&mut sim.rng);
        }
        // The leader dies before its proposal, in the midst of it, or anywhere in the slot.
        match seed % 3 {
            0 => {}
            1 => {
                sim.nodes[first].withholds = |_, to| to % 2 == 0;
                sim.run(3);
            }
            _ => {
                let wait = sim.rng.random_range(0..SLOT_MS);
                sim.run(wait);
            }
        }
        let killed_at = sim.now;
        victims[..29].iter().for_each(|&victim| sim.stop(victim));
        sim.run(5 * SLOT_MS);
        longest = longest.max(longest_gap(&sim.watch.confirmed_at, killed_at, sim.now));
        assert!(longest <= 3_000, "seed {seed}: {longest} ms");
        sim.heal_and_demand_progress();
    }
    println!("longest gap: {longest} ms");
}

#[test]
fn a_leader_that_dies_on_its_turn_is_replaced_within_600_ms() {
    let mut sim = Sim::running(60, SLOT_MS, 2);
    run_to_just_before_a_slot(&mut sim);
    sim.stop(next_leader(&sim));
    sim.run(SLOT_MS);
    let block = sim.tree.0[&sim.watch.finalized.hash];
    assert!((500..=600).contains(&(block.time.0 % SLOT_MS)), "{block:?}");
    sim.heal_and_demand_progress();
}

#[test]
fn a_minority_makes_no_block_and_an_even_split_makes_none_at_all() {
    let mut sim = Sim::running(60, SLOT_MS, 3);
    run_to_just_before_a_slot(&mut sim);
    let height = sim.watch.confirmed.height;
    sim.nodes[..29].iter_mut().for_each(|node| node.side = 1);
    sim.run(10 * SLOT_MS);
    assert!(sim.nodes[..29].iter().all(|node| node.confirmed == height));
    assert!(sim.nodes[29..].iter().all(|node| node.confirmed == Height(height.0 + 10)));
    sim.nodes[29].side = 2;
    sim.run(5 * SLOT_MS);
    sim.nodes[29].side = 1;
    sim.run(10 * SLOT_MS);
    assert_eq!(sim.watch.confirmed.height, Height(height.0 + 10));
    sim.heal_and_demand_progress();
}

#[test]
fn a_bare_majority_keeps_going_when_a_third_of_all_messages_are_lost() {
    for (producers, stopped) in [(4, 1), (7, 3), (60, 29)] {
        let mut sim = Sim::running(producers, SLOT_MS, 4);
        (0..stopped).for_each(|index| sim.stop(index));
        sim.loss_percent = 33;
        let blocks = delays(&mut sim, 30).len();
        println!("{producers} producers: {blocks} blocks in 30 slots");
        assert!(blocks >= 20);
        sim.heal_and_demand_progress();
    }
}

#[test]
fn blocks_that_take_most_of_a_slot_to_execute_fail_no_round() {
    let mut sim = Sim::running(7, SLOT_MS, 5);
    sim.nodes.iter_mut().for_each(|node| node.execute_ms = SLOT_MS - 100);
    let before = sim.watch.finalized;
    sim.run(30 * SLOT_MS);
    let after = sim.watch.finalized;
    assert!(after.height.0 - before.height.0 >= 29);
    assert_eq!(after.height.0 - before.height.0, after.round.0 - before.round.0);
    sim.heal_and_demand_progress();
}

#[test]
fn time_outs_grow_until_slow_blocks_and_slow_links_fit() {
    for (execute_ms, delay_ms) in [(1_500, 1..20), (5, 500..1_500), (700, 200..400)] {
        let mut sim = Sim::running(7, 100, 6);
        sim.nodes.iter_mut().for_each(|node| node.execute_ms = execute_ms);
        sim.delay_ms = delay_ms;
        let goal = Height(sim.watch.finalized.height.0 + 20);
        let took = sim.run_until(200_000, |sim| sim.watch.finalized.height >= goal);
        println!("20 final blocks in {took} ms");
        sim.heal_and_demand_progress();
    }
}

#[test]
fn back_to_back_blocks_fail_no_round() {
    let mut sim = Sim::running(20, 20, 7);
    let before = sim.watch.finalized;
    sim.run(10_000);
    let after = sim.watch.finalized;
    assert!(after.height.0 - before.height.0 >= 100);
    assert_eq!(after.height.0 - before.height.0, after.round.0 - before.round.0);
}

#[test]
fn a_fast_majority_waits_for_finality_when_the_others_are_slow() {
    let mut sim = Sim::running(10, 200, 8);
    sim.nodes[6..].iter_mut().for_each(|node| node.execute_ms = 500);
    let start = sim.now;
    sim.run(120_000);
    let gap = longest_gap(&sim.watch.finalized_at, start, sim.now);
    println!("longest gap between final blocks: {gap} ms");
    assert!(gap < 20_000);
    sim.heal_and_demand_progress();
}

#[test]
fn where_no_voter_can_be_spared_most_blocks_are_final_by_themselves_though_votes_outlast_the_slot()
{
    let mut sim = Sim::running(30, 300, 8);
    (21..30).for_each(|index| sim.stop(index));
    sim.delay_ms = 20..120;
    sim.nodes[..3].iter_mut().for_each(|node| node.execute_ms = 150);
    sim.run(5_000);
    let (height, finals) = (sim.watch.finalized.height.0, sim.watch.finalized_at.len());
    sim.run(30_000);
    let blocks = (sim.watch.finalized.height.0 - height) as usize;
    let by_themselves = sim.watch.finalized_at.len() - finals;
    assert!(blocks >= 95 && 10 * by_themselves >= 9 * blocks, "{by_themselves} of {blocks}");
}

#[test]
fn skewed_clocks_cost_no_more_than_their_skew() {
    let mut sim = Sim::running(20, SLOT_MS, 9);
    for index in 0..20 {
        sim.nodes[index].skew_ms = sim.rng.random_range(-200..=200);
    }
    (sim.nodes[3].skew_ms, sim.nodes[11].skew_ms) = (-300_000, 300_000);
    let start = sim.now;
    sim.run(60 * SLOT_MS);
    let gap = longest_gap(&sim.watch.finalized_at, start, sim.now);
    assert!(gap <= 3_200, "{gap} ms");
    assert!(sim.tree.0[&sim.watch.confirmed.hash].time.0 <= sim.now + 200);
    sim.heal_and_demand_progress();
}

#[test]
fn memory_stays_flat_through_5000_blocks_without_finality() {
    let mut sim = Sim::running(7, 100, 10);
    (4..7).for_each(|index| sim.stop(index));
    // The debug form shows every field, so it grows if anything does.
    let size_at = |sim: &mut Sim, height| {
        sim.run_until(1_000_000, |sim| sim.watch.confirmed.height >= Height(height));
        format!("{:?}", sim.nodes[0].machine).len()
    };
    let early = size_at(&mut sim, 100);
    sim.restart(1);
    let late = size_at(&mut sim, 5_100);
    assert!(late < early * 5 / 4, "{early} then {late}");
    assert!(sim.watch.finalized.height < Height(10));
    sim.heal_and_demand_progress();
}

#[test]
fn a_leader_that_is_slower_than_a_slot_is_passed_over_before_its_turn() {
    let mut sim = Sim::running(7, SLOT_MS, 11);
    sim.nodes[3].execute_ms = SLOT_MS + 200;
    sim.run(2 * SLOT_MS);
    let delays = delays(&mut sim, 40);
    assert!(delays.len() == 40 && delays.iter().all(|&delay| delay < 100), "{delays:?}");
    sim.heal_and_demand_progress();
}

#[test]
fn a_leader_that_votes_but_never_proposes_delays_few_blocks_and_leads_again_once_mended() {
    let mut sim = Sim::running(4, SLOT_MS, 12);
    sim.nodes[3].withholds = |message, _| matches!(message, Message::Proposal(_));
    let late = delays(&mut sim, 150).into_iter().filter(|&delay| delay >= 100).count();
    assert!(late <= 6, "{late}");
    sim.heal_and_demand_progress();
    let leads = |sim: &Sim| leader(&sim.setup.committee, sim.watch.confirmed.round).index() == 3;
    sim.run_until(60 * SLOT_MS, leads);
}

#[test]
fn a_leader_whose_links_have_closed_costs_nothing() {
    let mut sim = Sim::running(60, SLOT_MS, 13);
    sim.run(SLOT_MS - sim.now % SLOT_MS + SLOT_MS / 2);
    let (victim, known) = (next_leader(&sim), sim.watch.confirmed_at.len());
    sim.stop(victim);
    sim.close_links(victim);
    sim.run(SLOT_MS);
    assert!(sim.watch.confirmed_at[known] % SLOT_MS < 100);
}

#[test]
fn no_round_fails_at_short_slots_on_slow_uneven_links() {
    for (delay_ms, execute_ms) in [(20..110, 5), (20..50, 300), (200..300, 5)] {
        let mut sim = Sim::running(20, 200, 14);
        sim.nodes.iter_mut().for_each(|node| node.execute_ms = execute_ms);
        sim.delay_ms = delay_ms.clone();
        sim.run(60_000);
        let before = sim.watch.finalized;
        sim.run(60_000);
        let after = sim.watch.finalized;
        let (blocks, rounds) = (after.height.0 - before.height.0, after.round.0 - before.round.0);
        assert!(blocks >= 50 && blocks == rounds, "{delay_ms:?}: {blocks} in {rounds} rounds");
    }
}

#[test]
fn once_the_network_is_measured_a_leader_that_falls_silent_costs_under_350_ms() {
    let mut sim = Sim::running(60, SLOT_MS, 15);
    sim.run(10 * SLOT_MS);
    run_to_just_before_a_slot(&mut sim);
    sim.stop(next_leader(&sim));
    sim.run(SLOT_MS);
    let block = sim.tree.0[&sim.watch.finalized.hash];
    assert!((250..=350).contains(&(block.time.0 % SLOT_MS)), "{block:?}");
}
