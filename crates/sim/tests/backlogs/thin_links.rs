//! A producer that the chain needs has a thin link, and a backlog arises.

use marrowgate_replica::Strain;
use marrowgate_sim::{Line, Processor, Setup};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::crowd::{Crowd, PAYMENT_BYTES, Record};

/// How long the cause of the backlog lasts.
const CAUSE_S: u64 = 10;

const CAUSES: usize = 6;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Cause {
    Surge,
    /// The nodes that the senders use are cut off, and return.
    EntrancesCutOff,
    /// So is the producer on the thin link.
    ThinOneCutOff,
    ThinOneRestarts,
    /// The link is sound for a while, and then becomes thin under a surge.
    LinkNarrows,
    /// The link is sound, and the producer checks signatures only as fast as the link would bring them.
    SlowProcessor,
}

#[derive(Debug, Clone, Copy)]
struct Story {
    producers: usize,
    /// The first so many are up, and the last of those has the thin link.
    up: usize,
    entrances: usize,
    slot_ms: u64,
    kbit_per_s: u64,
    delay_ms: u64,
    cause: Cause,
}

impl Story {
    fn of(seed: u64, cause: Cause) -> Self {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let producers = *[4, 4, 5, 7, 10, 16].choose(random).unwrap();
        let up = *[producers / 2 + 1, 2 * producers / 3 + 1].choose(random).unwrap();
        Self {
            producers,
            up,
            entrances: random.random_range(1..up),
            slot_ms: *[500, 2_000, 2_000].choose(random).unwrap(),
            kbit_per_s: *[500, 1_000, 2_500, 5_000].choose(random).unwrap(),
            delay_ms: *[0, 30].choose(random).unwrap(),
            cause,
        }
    }

    /// The payments a second that the thin link could carry, if it carried nothing else.
    fn line_per_s(&self) -> u64 {
        self.kbit_per_s * 125 / PAYMENT_BYTES
    }

    /// Runs it, and says what was wrong.
    fn fault(&self, seed: u64) -> Option<String> {
        let mut setup = Setup::new(self.producers, 0);
        setup.params.block_time_ms = self.slot_ms;
        let (mut crowd, thin) = (Crowd::new(setup, seed), self.up - 1);
        crowd.entrances = (0..self.entrances).collect();
        (self.up..self.producers).for_each(|at| crowd.cluster.kill(at));
        let line =
            Line { kbit_per_s: Some(self.kbit_per_s), delay_ms: self.delay_ms, ..Line::default() };
        let (usual, surge) = (self.line_per_s() * 2 / 3, 3 * self.line_per_s());
        match self.cause {
            Cause::LinkNarrows => {}
            Cause::SlowProcessor => {
                let signature_ns = 2_000_000_000 / self.line_per_s();
                crowd.cluster.nodes[thin].processor =
                    Processor { signature_ns, ..Processor::SMALL };
            }
            _ => crowd.cluster.nodes[thin].line = line,
        }
        crowd.offer(if self.cause == Cause::LinkNarrows { surge } else { usual }, 10);
        match self.cause {
            Cause::Surge | Cause::SlowProcessor => {}
            Cause::EntrancesCutOff => crowd.cluster.partition(0..self.entrances),
            Cause::ThinOneCutOff => crowd.cluster.partition([thin]),
            Cause::ThinOneRestarts => crowd.cluster.kill(thin),
            Cause::LinkNarrows => crowd.cluster.nodes[thin].line = line,
        }
        let during = crowd.offer(surge, CAUSE_S);
        crowd.cluster.partition([]);
        if self.cause == Cause::ThinOneRestarts {
            crowd.cluster.start(thin).unwrap();
        }
        let [soon, later] = [80, 30].map(|seconds| crowd.offer(usual, seconds));
        let report = format!("seed {seed}: {self:?}\n  {during:?}\n  {soon:?}\n  {later:?}");
        println!("{report}");
        let goes_on = |it: &Record| it.longest_gap_ms <= 12_000 && 3 * it.blocks >= it.slots;
        let can_finalize = self.up > 2 * self.producers / 3;
        let has_recovered = 10 * later.blocks >= 9 * later.slots
            && 2 * later.admitted >= 30 * usual
            && (!can_finalize || later.finals > 0 && later.longest_wait_ms <= 15_000);
        // Of a thinner link the votes take so much that the usual load is itself too much.
        let has_room = self.kbit_per_s >= 2_500;
        (!goes_on(&soon) || !goes_on(&later) || has_room && !has_recovered).then_some(report)
    }
}

/// Runs the stories of one cause. `MARROWGATE_SEEDS` says how many.
fn blocks_go_on_after(cause: Cause) {
    let count = std::env::var("MARROWGATE_SEEDS").map_or(3, |it| it.parse().unwrap());
    let seeds = (cause as u64..).step_by(CAUSES).take(count);
    let faults = Vec::from_iter(seeds.filter_map(|seed| Story::of(seed, cause).fault(seed)));
    assert!(faults.is_empty(), "{} of {count}:\n{}", faults.len(), faults.join("\n"));
}

#[test]
fn blocks_go_on_after_a_surge() {
    blocks_go_on_after(Cause::Surge);
}

#[test]
fn blocks_go_on_after_the_entrances_were_cut_off() {
    blocks_go_on_after(Cause::EntrancesCutOff);
}

#[test]
fn blocks_go_on_after_the_thin_one_was_cut_off() {
    blocks_go_on_after(Cause::ThinOneCutOff);
}

#[test]
fn blocks_go_on_after_the_thin_one_restarts() {
    blocks_go_on_after(Cause::ThinOneRestarts);
}

#[test]
fn blocks_go_on_after_a_link_narrows() {
    blocks_go_on_after(Cause::LinkNarrows);
}

#[test]
fn blocks_go_on_after_a_surge_at_a_slow_processor() {
    blocks_go_on_after(Cause::SlowProcessor);
}

/// Among four, a majority is a final quorum. Here the thin one is needed only for finality, so it can fall behind.
#[test]
fn blocks_and_finality_go_on_among_five_of_seven() {
    for cause in [Cause::Surge, Cause::ThinOneCutOff, Cause::LinkNarrows] {
        let (slot_ms, kbit_per_s) = (2_000, 2_500);
        let story =
            Story { producers: 7, up: 5, entrances: 3, slot_ms, kbit_per_s, delay_ms: 30, cause };
        assert_eq!(story.fault(0), None);
    }
}

/// It falls over 32 blocks behind, and must not drop the batches that it was sent meanwhile.
#[test]
fn a_needed_one_that_is_far_behind_gets_no_batch_twice() {
    assert_eq!(Story::of(55, Cause::EntrancesCutOff).fault(55), None);
}

#[test]
fn the_producer_that_sets_the_pace_is_named_while_it_does() {
    let mut setup = Setup::new(4, 0);
    setup.params.block_time_ms = 2_000;
    let mut crowd = Crowd::new(setup, 0);
    crowd.cluster.nodes[2].line.kbit_per_s = Some(2_500);
    crowd.cluster.kill(3);
    for (per_s, named) in [(100, None), (700, Some(Strain::Link)), (100, None)] {
        let record = crowd.offer(per_s, 20);
        assert_eq!(record.blocks, record.slots);
        let strains = Vec::from_iter(crowd.cluster.view(0).producers.iter().map(|it| it.strain));
        assert_eq!(strains, [None, None, named, None]);
    }
}

#[test]
fn one_that_the_chain_does_not_need_sets_no_pace() {
    let mut crowd = Crowd::new(Setup::new(4, 0), 0);
    crowd.cluster.nodes[2].line.kbit_per_s = Some(2_500);
    let record = crowd.offer(700, 20);
    assert!(record.refused == 0 && record.longest_wait_ms <= 2_000, "{record:?}");
}
