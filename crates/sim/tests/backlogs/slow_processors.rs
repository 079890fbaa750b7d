//! Finality needs a producer that is slow to run blocks.

use marrowgate_replica::Message;
use marrowgate_sim::{Processor, Setup};
use marrowgate_types::Params;

use crate::crowd::{Crowd, Record};

const SLOW: usize = 4;

/// Runs seven producers, of which two are cut off and a third takes `unit_ns` over a unit. Gives what
/// happened once that had lasted.
fn run(slot_ms: u64, per_s: u64, unit_ns: u64) -> Record {
    let mut setup = Setup::new(7, 0);
    setup.params.block_time_ms = slot_ms;
    let mut crowd = Crowd::new(setup, 0);
    crowd.entrances = vec![0, 1, 2];
    crowd.cluster.partition([5, 6]);
    crowd.offer(per_s, 5 * slot_ms / 1_000);
    crowd.cluster.nodes[SLOW].processor = Processor { cores: 2, unit_ns, ..Processor::default() };
    crowd.offer(per_s, 15 * slot_ms / 1_000);
    let record = crowd.offer(per_s, 15 * slot_ms / 1_000);
    println!("{per_s} a second, {unit_ns} ns a unit: {record:?}, {} behind", behind(&crowd));
    record
}

#[test]
fn senders_do_not_wait_for_one_that_needs_most_of_each_slot() {
    let [usual, slow] = [0, 17_000].map(|unit_ns| run(2_000, 100, unit_ns));
    assert!(10 * slow.longest_wait_ms <= 11 * usual.longest_wait_ms && slow.refused == 0);
}

/// Offers a needed laggard more than it can run, for so many `seconds`.
fn outrun(setup: Setup, unit_ns: u64, seconds: u64) {
    let reach = setup.settings.sync_gap_blocks.min(256);
    let mut crowd = Crowd::new(setup, 0);
    crowd.entrances = vec![0, 1, 2];
    crowd.cluster.partition([5, 6]);
    crowd.cluster.nodes[SLOW].processor = Processor { cores: 2, unit_ns, ..Processor::default() };
    let (mut refused, mut farthest) = (0, 0);
    for _ in 0..seconds / 2 {
        let record = crowd.offer(2_400, 2);
        assert!(record.blocks == record.slots && record.longest_wait_ms < 2_500, "{record:?}");
        (refused, farthest) = (refused + record.refused, farthest.max(behind(&crowd)));
    }
    assert!(
        refused > 0 && farthest < reach && behind(&crowd) <= reach * 5 / 8,
        "{farthest}, {}",
        behind(&crowd)
    );
}

#[test]
fn blocks_shrink_until_one_that_cannot_carry_the_load_stays_within_the_256_that_it_may_vouch_for() {
    let mut setup = Setup::new(7, 0);
    setup.params.block_time_ms = 250;
    outrun(setup, 1_900, 120);
}

#[test]
fn and_within_fewer_if_it_would_sync_to_a_state_sooner() {
    let mut setup = Setup::new(7, 0);
    setup.settings.sync_gap_blocks = 24;
    outrun(setup, 1_600, 60);
}

fn behind(crowd: &Crowd) -> u64 {
    let [ahead, behind] = [0, SLOW].map(|at| crowd.cluster.view(at).confirmed.block.height.0);
    ahead - behind
}

#[test]
fn one_that_can_neither_run_nor_check_the_load_turns_no_sender_away_when_finality_needs_it() {
    // Through one entrance batches go as pieces, and through four they go whole.
    for (entrances, signature_ns) in [(1, 2_000_000), (4, 2_000_000), (4, 0)] {
        let mut crowd = Crowd::new(Setup::new(7, 0), 0);
        crowd.entrances = (0..entrances).collect();
        crowd.cluster.nodes[SLOW].processor =
            Processor { cores: 2, unit_ns: 3_000, signature_ns, ..Processor::default() };
        let unneeded = crowd.offer(2_000, 4);
        crowd.cluster.partition([5, 6]);
        crowd.offer(2_000, 4);
        let needed = crowd.offer(2_000, 8);
        assert!(behind(&crowd) > 10 && needed.refused == 0, "{entrances}: {needed:?}");
        assert!(
            10 * needed.longest_wait_ms <= 11 * unneeded.longest_wait_ms,
            "{unneeded:?}, {needed:?}"
        );
    }
}

#[test]
fn one_that_comes_back_200_blocks_behind_vouches_before_it_has_run_them() {
    let mut crowd = Crowd::new(Setup::new(7, 0), 0);
    crowd.cluster.partition([SLOW, 5, 6]);
    crowd.offer(5, 80);
    crowd.cluster.nodes[SLOW].processor =
        Processor { cores: 2, unit_ns: 400_000, ..Processor::default() };
    crowd.cluster.partition([5, 6]);
    crowd.offer(5, 6);
    assert!(
        behind(&crowd) > 180 && crowd.backlog() < 10,
        "{}, {}",
        behind(&crowd),
        crowd.backlog()
    );
}

#[test]
fn with_19_of_60_cut_off_finality_does_not_wait_for_three_that_are_19_blocks_behind() {
    let mut crowd = Crowd::new(Setup { params: Params::default(), ..Setup::new(60, 0) }, 0);
    let (slow, unit_ns) = ([4, 26, 34], 1_000_000_000);
    for at in slow {
        crowd.cluster.nodes[at].processor = Processor { cores: 2, unit_ns, ..Processor::default() };
    }
    crowd.offer(1, 40);
    let [ahead, behind] = [0, slow[0]].map(|at| crowd.cluster.view(at).confirmed.block.height.0);
    assert!(ahead >= behind + 19);
    crowd.cluster.partition(41..60);
    let record = crowd.offer(1, 12);
    assert!(record.finals >= 9 && record.longest_wait_ms < 5_000, "{record:?}");
}

/// The capacity on crowded cores, and a second after they have become free.
fn capacities(has_parts: bool) -> [u64; 2] {
    let mut setup = Setup::new(4, 0);
    setup.params = Params { block_time_ms: 400, ..Params::default() };
    let mut crowd = Crowd::new(setup, 0);
    crowd.cluster.tamper = Some(Box::new(move |_, _, message| {
        (has_parts || !matches!(message, Message::Part(_))).then_some(message)
    }));
    let mut capacity_after = |starved_percent, seconds| {
        for node in &mut crowd.cluster.nodes {
            node.processor =
                Processor { cores: 2, unit_ns: 250, starved_percent, ..Processor::default() };
        }
        let record = crowd.offer(3_000, seconds);
        assert!(record.blocks + 1 >= record.slots, "{record:?}");
        crowd.cluster.view(0).counters.capacity_units
    };
    [capacity_after(200, 4), capacity_after(0, 1)]
}

#[test]
fn crowded_cores_carry_what_fits_most_of_a_slot_and_capacity_is_back_within_three_slots() {
    // 720,000 units have a core for 45% of a slot, and 1,120,000 for the 70% that parts may take. If they wait
    // twice as long for it, 373,000 take 70%.
    for (has_parts, expected) in [(false, [373_000, 720_000]), (true, [373_000, 1_120_000])] {
        let capacities = capacities(has_parts);
        for (capacity, expected) in capacities.into_iter().zip(expected) {
            assert!(capacity.abs_diff(expected) < expected / 8, "{has_parts}: {capacities:?}");
        }
    }
}
