//! Finality needs a producer that is slow to run blocks.

use marrowgate_sim::{Processor, Setup};

use crate::crowd::{Crowd, Record};

const SLOW: usize = 4;

/// Runs seven producers, of which two are cut off and a third takes `unit_ns` over a unit. Gives what
/// happened once that had lasted, and the most blocks by which it was then behind.
fn run(slot_ms: u64, per_s: u64, unit_ns: u64) -> (Record, u64) {
    let mut setup = Setup::new(7, 0);
    setup.params.block_time_ms = slot_ms;
    let mut crowd = Crowd::new(setup, 0);
    crowd.entrances = vec![0, 1, 2];
    crowd.cluster.partition([5, 6]);
    crowd.offer(per_s, 5 * slot_ms / 1_000);
    crowd.cluster.nodes[SLOW].processor = Processor { cores: 2, unit_ns, ..Processor::default() };
    crowd.offer(per_s, 15 * slot_ms / 1_000);
    let record = crowd.offer(per_s, 15 * slot_ms / 1_000);
    let [ahead, behind] = [0, SLOW].map(|at| crowd.cluster.view(at).confirmed.block.height.0);
    println!("{per_s} a second, {unit_ns} ns a unit: {record:?}, {} behind", ahead - behind);
    (record, ahead - behind)
}

#[test]
fn senders_do_not_wait_for_one_that_needs_most_of_each_slot() {
    let [(usual, _), (slow, _)] = [0, 17_000].map(|unit_ns| run(2_000, 100, unit_ns));
    assert!(10 * slow.longest_wait_ms <= 11 * usual.longest_wait_ms && slow.refused == 0);
}

#[test]
fn blocks_shrink_until_one_that_cannot_carry_the_load_keeps_up() {
    let (record, behind) = run(400, 2_000, 1_600);
    assert!(record.refused > 0 && record.blocks == record.slots && behind <= 4);
}
