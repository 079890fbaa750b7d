//! Every kind of fault at once, from seeds. `MARROWGATE_SEEDS=5000` runs more of them.

use marrowgate_consensus::Standing;
use marrowgate_types::ProducerId;
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::sim::Sim;

pub(crate) fn seeds() -> std::ops::Range<u64> {
    let count = std::env::var("MARROWGATE_SEEDS").map_or(300, |count| count.parse().unwrap());
    0..count
}

/// Names the seed if its run panics.
pub(crate) struct Seed(pub(crate) u64);

impl Drop for Seed {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("seed {}", self.0);
        }
    }
}

pub(crate) fn committee(seed: u64, sizes: &[usize]) -> Sim {
    let slot_ms = [50, 200, 2_000][seed as usize % 3];
    Sim::running(sizes[seed as usize / 3 % sizes.len()], slot_ms, seed)
}

/// Applies one fault that loses no synced data, and lets some time pass.
pub(crate) fn disturb(sim: &mut Sim) {
    let slot_ms = sim.setup.epochs.current().params.block_time_ms;
    let index = sim.rng.random_range(0..sim.nodes.len());
    match sim.rng.random_range(0..10) {
        0 => sim.nodes.iter_mut().for_each(|node| node.side = sim.rng.random_range(0..2)),
        1 => sim.nodes.iter_mut().for_each(|node| node.side = 0),
        2 => sim.loss_percent = *[0, 5, 30, 70].choose(&mut sim.rng).unwrap(),
        3 => sim.delay_ms = 1..*[5, 50, 400, 1_500].choose(&mut sim.rng).unwrap(),
        4 => sim.stop(index),
        5 => sim.restart(index),
        6 => (0..sim.nodes.len()).for_each(|index| sim.restart(index)),
        7 => sim.nodes[index].skew_ms = sim.rng.random_range(-3_000..3_000),
        8 => sim.nodes[index].execute_ms = sim.rng.random_range(1..slot_ms),
        _ => {
            let one_way: [fn(&_, usize) -> bool; 3] =
                [|_, _| false, |_, to| to % 2 == 0, |_, to| to > 1];
            sim.nodes[index].withholds = *one_way.choose(&mut sim.rng).unwrap();
        }
    }
    let most_ms = *[30, 300, 3 * slot_ms].choose(&mut sim.rng).unwrap();
    let ms = sim.rng.random_range(0..most_ms);
    sim.run(ms);
}

#[test]
fn crashes_partitions_and_wiped_disks_never_undo_a_confirmed_block() {
    let mut wipes = 0;
    for seed in seeds() {
        let _seed = Seed(seed);
        let mut sim = committee(seed, &[2, 3, 4, 5, 6, 7, 10]);
        let mut wiped = None;
        for _ in 0..60 {
            disturb(&mut sim);
            // One disk is lost at a time, and the next only once that producer has saved a record.
            if wiped.is_none_or(|index| sim.standing(index) == Some(Standing::Voting))
                && sim.rng.random_ratio(1, 8)
            {
                sim.run(20);
                let index = sim.rng.random_range(0..sim.nodes.len());
                sim.restart_on(index, sim.empty_disk());
                (wiped, wipes) = (Some(index), wipes + 1);
            }
        }
        sim.heal_and_demand_progress();
    }
    println!("{wipes} disks wiped");
    assert!(wipes > seeds().end);
}

#[test]
fn twins_and_old_disks_among_those_faults_never_undo_a_final_block() {
    let mut forks = 0;
    for seed in seeds() {
        let _seed = Seed(seed);
        let mut sim = committee(seed, &[4, 5, 7, 10, 13]);
        let producers = sim.nodes.len();
        let mut old_disks = Vec::new();
        while sim.watch.liars.len() < (producers - 1) / 3 {
            let liar = sim.rng.random_range(0..producers);
            if sim.watch.liars.insert(ProducerId(liar as u16)) {
                let twin = sim.add_node(sim.nodes[liar].id);
                old_disks.extend([liar, twin].map(|index| (index, sim.nodes[liar].disk.clone())));
            }
        }
        for _ in 0..60 {
            disturb(&mut sim);
            let (index, disk) = &mut old_disks[sim.rng.random_range(0..2 * sim.watch.liars.len())];
            match sim.rng.random_range(0..6) {
                0 => *disk = sim.nodes[*index].disk.clone(),
                1 => sim.restart_on(*index, disk.clone()),
                _ => {}
            }
        }
        forks += usize::from(sim.watch.confirmed_forks > 0);
        sim.heal_and_demand_progress();
    }
    println!("confirmed blocks forked in {forks} runs");
}
