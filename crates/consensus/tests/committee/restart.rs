//! Producers come back on good, old and empty disks without voting twice or stalling the chain.

use marrowgate_consensus::{Hindrance, Standing};
use marrowgate_types::{Height, ProducerId};

use crate::sim::{Disk, Sim};

const SLOT_MS: u64 = 2_000;

fn confirm_more(sim: &mut Sim, blocks: u64, most_ms: u64) -> u64 {
    let goal = Height(sim.watch.confirmed.height.0 + blocks);
    sim.run_until(most_ms, |sim| sim.watch.confirmed.height >= goal)
}

#[test]
fn all_producers_restart_at_once_at_any_moment_of_a_round() {
    for (producers, step_ms) in [(1, 3), (2, 3), (4, 3), (60, 20)] {
        let mut sim = Sim::running(producers, SLOT_MS, 0);
        for offset in (0..100).step_by(step_ms) {
            sim.run(SLOT_MS - sim.now % SLOT_MS + offset);
            (0..producers).for_each(|index| sim.stop(index));
            (0..producers).for_each(|index| sim.restart(index));
            confirm_more(&mut sim, 2, 4 * SLOT_MS);
        }
        sim.heal_and_demand_progress();
    }
}

#[test]
fn restarting_one_of_the_last_31_only_pauses_the_chain() {
    let mut sim = Sim::running(60, SLOT_MS, 1);
    (31..60).for_each(|index| sim.stop(index));
    confirm_more(&mut sim, 2, 3 * SLOT_MS);
    sim.stop(7);
    sim.run(10 * SLOT_MS);
    sim.restart(7);
    confirm_more(&mut sim, 1, SLOT_MS);
    sim.heal_and_demand_progress();
}

#[test]
fn the_last_31_go_on_after_one_of_them_is_wiped() {
    for (seed, scattered) in [(2, false), (3, true)] {
        let mut sim = Sim::running(60, SLOT_MS, seed);
        (1..30).for_each(|index| sim.stop(if scattered { 2 * index } else { index }));
        confirm_more(&mut sim, 3, 4 * SLOT_MS);
        sim.restart_on(41, sim.empty_disk());
        let took = confirm_more(&mut sim, 2, 5 * SLOT_MS);
        println!("two blocks after the wipe: {took} ms");
        sim.heal_and_demand_progress();
    }
}

#[test]
fn an_empty_or_old_disk_votes_again_within_a_few_slots() {
    for wiped in [true, false] {
        let mut sim = Sim::running(60, SLOT_MS, 4);
        let disk = if wiped { sim.empty_disk() } else { sim.nodes[9].disk.clone() };
        sim.run(5 * SLOT_MS);
        sim.restart_on(9, disk);
        sim.run_until(SLOT_MS, |sim| sim.standing(9) == Some(Standing::Recovering));
        let took = sim.run_until(4 * SLOT_MS, |sim| sim.standing(9) == Some(Standing::Voting));
        println!("voting again after {took} ms");
        sim.heal_and_demand_progress();
    }
}

#[test]
fn a_wiped_producer_gives_no_majority_to_those_who_missed_its_votes() {
    let mut sim = Sim::running(5, SLOT_MS, 5);
    sim.nodes[3..].iter_mut().for_each(|node| node.side = 1);
    confirm_more(&mut sim, 3, 4 * SLOT_MS);
    sim.nodes[2].side = 1;
    sim.restart_on(2, sim.empty_disk());
    let confirmed = sim.watch.confirmed;
    sim.run(20 * SLOT_MS);
    assert_eq!(sim.standing(2), Some(Standing::Challenging));
    assert_eq!(sim.watch.confirmed, confirmed);
    sim.heal_and_demand_progress();
}

#[test]
fn rounds_slow_down_while_too_few_producers_may_vote() {
    let mut sim = Sim::running(4, 200, 8);
    sim.stop(3);
    [1, 2].into_iter().for_each(|index| sim.restart_on(index, sim.empty_disk()));
    let before = sim.round(0);
    sim.run(60_000);
    // Each time-out skips the three leaders who cannot lead.
    let time_outs = (sim.round(0).0 - before.0) / 4;
    assert!(time_outs < 60, "{time_outs}");
    sim.heal_and_demand_progress();
}

#[test]
fn a_crash_during_recovery_does_not_make_an_old_disk_look_good() {
    let mut sim = Sim::running(5, SLOT_MS, 6);
    let old = sim.nodes[2].disk.clone();
    sim.nodes[3..].iter_mut().for_each(|node| node.side = 1);
    sim.run(SLOT_MS);
    confirm_more(&mut sim, 3, 4 * SLOT_MS);
    sim.restart_on(2, old);
    sim.run(SLOT_MS);
    // Its new neighbours saw none of the votes that it has forgotten.
    (3..5).for_each(|index| sim.restart(index));
    sim.nodes[2].side = 1;
    sim.restart(2);
    sim.run(10 * SLOT_MS);
    assert_eq!(sim.standing(2), Some(Standing::Challenging));
    sim.heal_and_demand_progress();
}

#[test]
fn every_producer_can_be_replaced_in_turn() {
    for producers in [2, 3, 4, 7] {
        let mut sim = Sim::running(producers, 200, 7);
        for index in 0..producers {
            sim.restart_on(index, sim.empty_disk());
            sim.run_until(20_000, |sim| sim.standing(index) == Some(Standing::Voting));
        }
        sim.heal_and_demand_progress();
    }
}

#[test]
fn one_of_two_nodes_with_the_same_key_stops_voting() {
    for seed in 0..20 {
        let mut sim = Sim::running(7, SLOT_MS, seed);
        sim.watch.liars.insert(ProducerId(3));
        let twin = sim.add_node(ProducerId(3));
        sim.restart_on(
            twin,
            if seed % 2 == 0 { sim.empty_disk() } else { sim.nodes[3].disk.clone() },
        );
        sim.run_until(30 * SLOT_MS, |sim| {
            [3, twin].iter().any(|&index| sim.standing(index) == Some(Standing::Halted))
        });
        confirm_more(&mut sim, 5, 7 * SLOT_MS);
        sim.heal_and_demand_progress();
    }
}

fn copy_of(sim: &Sim, index: usize) -> Disk {
    let mut disk = sim.nodes[index].disk.clone();
    disk.record = disk.record.map(|record| record.copied());
    disk
}

fn hindrance(sim: &Sim, index: usize) -> Option<Hindrance> {
    sim.nodes[index].machine.as_ref().unwrap().hindrance()
}

#[test]
fn a_majority_of_copies_waits_and_goes_on_once_its_own_disks_are_back() {
    for (producers, restored) in [(1, 1), (2, 2), (3, 2), (4, 3), (7, 5), (7, 7)] {
        let mut sim = Sim::running(producers, SLOT_MS, 9);
        let copies: Vec<_> = (0..restored).map(|index| copy_of(&sim, index)).collect();
        if restored < producers {
            confirm_more(&mut sim, 3, 4 * SLOT_MS);
        }
        (0..restored).for_each(|index| sim.stop(index));
        let own: Vec<_> = sim.nodes[..restored].iter().map(|node| node.disk.clone()).collect();
        copies.into_iter().enumerate().for_each(|(index, copy)| sim.restart_on(index, copy));
        sim.run(SLOT_MS);
        let confirmed = sim.watch.confirmed;
        sim.run(20 * SLOT_MS);
        assert_eq!(sim.watch.confirmed, confirmed);
        for index in 0..producers {
            let stranded = Hindrance::TooManyRestored { restored, producers };
            assert_eq!(hindrance(&sim, index), Some(stranded));
        }
        own.into_iter().enumerate().for_each(|(index, disk)| sim.restart_on(index, disk));
        sim.heal_and_demand_progress();
    }
}

#[test]
fn a_copy_whose_witnesses_have_restarted_too_waits_for_one_more_producer() {
    for producers in [4, 6, 10] {
        let mut sim = Sim::running(producers, SLOT_MS, 14);
        let (copy, majority) = (copy_of(&sim, 0), producers / 2 + 1);
        confirm_more(&mut sim, 3, 4 * SLOT_MS);
        (0..producers).for_each(|index| sim.stop(index));
        sim.nodes[0].disk = copy;
        (0..majority).for_each(|index| sim.restart(index));
        sim.run(20 * SLOT_MS);
        assert_eq!(sim.standing(0), Some(Standing::Recovering));
        sim.restart(majority);
        confirm_more(&mut sim, 3, 20 * SLOT_MS);
        sim.heal_and_demand_progress();
    }
}

fn unproven(sim: &Sim, index: usize) -> Disk {
    let mut disk = sim.nodes[index].disk.clone();
    disk.record = disk.record.map(|record| record.unproven());
    disk
}

#[test]
fn unproven_disks_go_on_by_themselves_once_all_are_up() {
    for producers in [1, 2, 3, 4, 7] {
        let mut sim = Sim::running(producers, SLOT_MS, 12);
        let last = producers - 1;
        let disks: Vec<_> = (0..producers).map(|index| unproven(&sim, index)).collect();
        (0..producers).for_each(|index| sim.stop(index));
        for (index, disk) in disks[..last].iter().enumerate() {
            sim.restart_on(index, disk.clone());
        }
        sim.run(SLOT_MS);
        let confirmed = sim.watch.confirmed;
        sim.run(20 * SLOT_MS);
        assert_eq!(sim.watch.confirmed, confirmed);
        let waits = Some(Hindrance::Unproven { missing: 1 });
        assert!((0..last).all(|index| hindrance(&sim, index) == waits));
        sim.restart_on(last, disks[last].clone());
        sim.heal_and_demand_progress();
        assert!(sim.nodes.iter().all(|node| !node.disk.record.as_ref().unwrap().is_unproven()));
    }
}

#[test]
fn unproven_disks_beside_an_empty_one_say_that_waiting_will_not_help() {
    let mut sim = Sim::running(4, SLOT_MS, 14);
    let disks = [sim.empty_disk(), unproven(&sim, 1), unproven(&sim, 2)];
    // The only sound disk sees nothing of the blocks that the other three go on to forget.
    sim.stop(3);
    confirm_more(&mut sim, 3, 20 * SLOT_MS);
    (0..3).for_each(|index| sim.stop(index));
    sim.run(SLOT_MS);
    disks.into_iter().enumerate().for_each(|(index, disk)| sim.restart_on(index, disk));
    sim.restart(3);
    sim.run(20 * SLOT_MS);
    for index in [1, 2] {
        assert_eq!(hindrance(&sim, index), Some(Hindrance::Unprovable { doubtful: 1 }));
    }
}

#[test]
fn an_unproven_disk_joins_a_running_chain_though_another_producer_is_down() {
    let mut sim = Sim::running(7, SLOT_MS, 13);
    sim.stop(6);
    sim.restart_on(0, unproven(&sim, 0));
    sim.run_until(30 * SLOT_MS, |sim| sim.standing(0) == Some(Standing::Voting));
    sim.heal_and_demand_progress();
}

#[test]
fn copies_that_are_cut_off_get_no_vote() {
    let mut sim = Sim::running(5, SLOT_MS, 10);
    for index in 0..2 {
        sim.nodes[index].side = 1;
        sim.restart_on(index, copy_of(&sim, index));
    }
    sim.run(20 * SLOT_MS);
    assert_eq!(sim.standing(0), Some(Standing::Challenging));
    sim.heal_and_demand_progress();
}

#[test]
fn two_of_three_restart_and_make_blocks_but_finality_waits_for_the_third() {
    let mut sim = Sim::running(3, SLOT_MS, 11);
    sim.run(SLOT_MS / 2);
    sim.stop(2);
    sim.restart(1);
    let finalized = sim.nodes[0].finalized;
    confirm_more(&mut sim, 10, 11 * SLOT_MS);
    assert_eq!(sim.nodes[0].finalized, finalized);
    assert_eq!(hindrance(&sim, 1), Some(Hindrance::Unsure { answered: 1, needed: 2 }));
    sim.heal_and_demand_progress();
}

#[test]
fn three_that_restart_together_have_final_blocks_again_by_their_second_block() {
    for seed in 0..20 {
        let mut sim = Sim::running(3, SLOT_MS, seed);
        sim.run(SLOT_MS / 2);
        (0..3).for_each(|index| sim.restart(index));
        let goal = sim.watch.confirmed.height.next();
        sim.run_until(2 * SLOT_MS, |sim| sim.nodes.iter().all(|node| node.finalized >= goal));
    }
}

#[test]
fn a_sound_disk_learns_nothing_of_the_chain_from_a_majority_of_copies() {
    let mut sim = Sim::running(4, SLOT_MS, 12);
    (1..4).for_each(|index| sim.restart_on(index, copy_of(&sim, index)));
    sim.restart(0);
    sim.run(10 * SLOT_MS);
    assert_eq!(sim.standing(0), Some(Standing::Challenging));
}
