//! Finality needs a producer whose disk is slow.

use marrowgate_sim::Setup;

use crate::crowd::{Crowd, Record};

/// Runs seven producers, of which two are cut off and a third's syncs take `sync_ms`.
fn run(slot_ms: u64, sync_ms: u32, seconds: u64) -> Record {
    let mut setup = Setup::new(7, 0);
    setup.params.block_time_ms = slot_ms;
    let mut crowd = Crowd::new(setup, 0);
    crowd.entrances = vec![0, 1, 2];
    crowd.offer(50, 4);
    crowd.cluster.partition([5, 6]);
    crowd.slow_disk(4, sync_ms);
    let record = crowd.offer(50, seconds);
    println!("slots of {slot_ms} ms, syncs of {sync_ms} ms: {record:?}");
    record
}

#[test]
fn senders_wait_for_a_few_of_its_syncs() {
    let cases =
        [(2_000, 500), (2_000, 1_000), (2_000, 2_000), (1_000, 700), (300, 400), (300, 1_000)];
    let is_quick = cases.map(|(slot_ms, sync_ms)| {
        let record = run(slot_ms, sync_ms, 60);
        record.finals >= 2_000
            && record.longest_wait_ms <= (slot_ms + 8 * u64::from(sync_ms)).max(4 * slot_ms)
    });
    assert_eq!(is_quick, [true; 6]);
}

#[test]
fn one_that_is_too_slow_to_wait_for_costs_no_slot() {
    for (slot_ms, sync_ms) in [(300, 2_500), (2_000, 4_000), (2_000, 1_000_000)] {
        let record = run(slot_ms, sync_ms, 60);
        assert!(20 * record.blocks >= 19 * record.slots);
    }
}
