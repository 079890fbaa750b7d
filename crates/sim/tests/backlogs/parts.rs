//! Leaders name their blocks' batches through the slot, and every node runs them ahead.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use marrowgate_replica::{Event, Message, Part};
use marrowgate_sim::{Processor, Setup};
use marrowgate_types::{Params, Rules};

use crate::crowd::{Crowd, Record};

const PER_S: u64 = 250;
const SLOTS: u64 = 5;
/// What a block of that load takes.
const RUN_MS: u64 = 500;
const FOLLOWER: usize = 4;

/// Four producers and a follower under load. Each is told what `tell` makes of a part, and it is counted.
fn crowd(rules: Rules, tell: fn(usize, Part) -> Option<Part>) -> (Crowd, Arc<AtomicU64>) {
    let mut crowd = Crowd::new(Setup { params: Params::default(), rules, ..Setup::new(4, 1) }, 0);
    crowd.entrances = vec![0, 1];
    for node in &mut crowd.cluster.nodes {
        node.processor = Processor { cores: 2, unit_ns: 2_900, ..Processor::default() };
    }
    let count = Arc::new(AtomicU64::new(0));
    let counted = count.clone();
    crowd.cluster.tamper = Some(Box::new(move |_, to, message| match message {
        Message::Part(part) => {
            counted.fetch_add(1, Relaxed);
            tell(to, part).map(Message::Part)
        }
        other => Some(other),
    }));
    (crowd, count)
}

fn load(crowd: &mut Crowd) -> Record {
    let record = crowd.offer(PER_S, 2 * SLOTS);
    assert!(record.blocks + 1 >= SLOTS && record.refused == 0, "{record:?}");
    record
}

/// The blocks that a node has run in parts, and those that it has had to run again.
fn counts(crowd: &Crowd, at: usize) -> [u64; 2] {
    let counters = crowd.cluster.view(at).counters;
    [counters.streamed_blocks, counters.rerun_blocks]
}

fn wait_without_parts_ms() -> u64 {
    load(&mut crowd(Rules::CURRENT, |_, _| None).0).longest_wait_ms
}

#[test]
fn four_messages_a_slot_take_most_of_a_blocks_run_off_the_wait() {
    // Producer 3 runs the others' blocks whole, and would stop if it found another root.
    let (mut crowd, messages) = crowd(Rules::CURRENT, |to, part| (to != 3).then_some(part));
    let record = load(&mut crowd);
    assert!(record.longest_wait_ms + RUN_MS * 4 / 5 < wait_without_parts_ms(), "{record:?}");
    for at in [0, 1, 2, FOLLOWER] {
        assert!(matches!(counts(&crowd, at), [4 | 5, 0]), "{at}: {:?}", counts(&crowd, at));
    }
    assert!(messages.load(Relaxed) <= 4 * 4 * SLOTS);
}

#[test]
fn false_parts_cost_at_most_one_more_run_of_the_block() {
    type Lie = fn(usize, Part) -> Option<Part>;
    let lies: [(Lie, bool); 5] = [
        (|_, it| Some(Part { batches: it.batches.into_iter().rev().collect(), ..it }), true),
        (|_, it| Some(Part { batches: it.batches.repeat(2), ..it }), true),
        (|_, it| Some(Part { batches: it.batches.repeat(100), ..it }), false),
        (|_, it| Some(Part { batches: vec![[0; 8]; it.batches.len()], ..it }), false),
        (|_, it| Some(Part { extensions: u8::MAX, ..it }), false),
    ];
    let usual_ms = wait_without_parts_ms();
    for (lie, is_run) in lies {
        let mut crowd = crowd(Rules::CURRENT, lie).0;
        let record = load(&mut crowd);
        assert!(record.longest_wait_ms <= usual_ms + RUN_MS, "{record:?}");
        assert_eq!(counts(&crowd, 0)[1] > 0, is_run);
    }
}

#[test]
fn a_leader_that_dies_after_naming_parts_costs_at_most_one_more_run() {
    let (mut crowd, messages) = crowd(Rules::CURRENT, |_, part| Some(part));
    while crowd.cluster.view(0).round.0 % 4 != 1 {
        crowd.offer(PER_S, 2);
    }
    crowd.offer(3 * PER_S, 1);
    let before = messages.load(Relaxed);
    crowd.cluster.run_until(2_000, |_| messages.load(Relaxed) > before).unwrap();
    crowd.cluster.run_ms(20).unwrap();
    assert_eq!(crowd.cluster.view(3).round.0 % 4, 2);
    crowd.cluster.kill(2);
    load(&mut crowd);
    assert!(matches!(counts(&crowd, 3), [3..=9, 0 | 1]), "{:?}", counts(&crowd, 3));
    crowd.offer(0, 4);
    assert_eq!(crowd.backlog(), 0);
}

#[test]
fn a_part_from_anyone_but_the_leader_is_ignored() {
    let mut crowd = crowd(Rules::CURRENT, |_, part| Some(part)).0;
    for _ in 0..4 {
        crowd.offer(PER_S, 1);
        let view = crowd.cluster.view(0);
        let (round, parent) = (view.round, view.confirmed.block.hash);
        let part = Part { round, parent, extensions: 0, first: 0, batches: vec![[0; 8]] };
        let from = crowd.cluster.nodes[if round.0 % 4 == 1 { 2 } else { 1 }].peer;
        crowd.cluster.hand(0, Event::Received { from, message: Message::Part(part) });
        crowd.offer(PER_S, 1);
    }
    crowd.offer(0, 1);
    assert_eq!(counts(&crowd, 0), [4, 0]);
}

#[test]
fn under_earlier_rules_no_part_is_sent() {
    let (mut crowd, messages) = crowd(Rules::FIFTH, |_, part| Some(part));
    load(&mut crowd);
    assert_eq!(messages.load(Relaxed), 0);
}
