//! A load that the chain carried before a disturbance is carried again, with the same waits, a minute after its end.

use marrowgate_sim::{Line, Processor, Setup};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::crowd::Crowd;

const PER_S: u64 = 150;
/// With these the load takes a seventh of each slot to run, and a tenth of the cores to check.
const USUAL: Processor = Processor { unit_ns: 2_300, signature_ns: 1_300_000, ..Processor::SMALL };

#[derive(Debug, Clone, Copy)]
enum Disturbance {
    Pause,
    StarvedProcessor,
    SlowDisk,
    ThinLink,
    BrokenLink,
    Restart,
    Surge,
    Upload,
}

const DISTURBANCES: [Disturbance; 8] = {
    use Disturbance::*;
    [Pause, StarvedProcessor, SlowDisk, ThinLink, BrokenLink, Restart, Surge, Upload]
};

#[derive(Debug)]
struct Story {
    producers: usize,
    /// The first so many are up: all, or just a final quorum.
    up: usize,
    entrances: usize,
    slot_ms: u64,
    disturbance: Disturbance,
    victims: Vec<usize>,
    seconds: u64,
}

fn usual_line(at: usize) -> Line {
    Line::at_site(at % 3)
}

impl Story {
    fn of(seed: u64) -> Self {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let producers = *[4, 7, 7].choose(random).unwrap();
        let up = *[producers, 2 * producers / 3 + 1].choose(random).unwrap();
        let victims = *[1, 1, 2, up].choose(random).unwrap();
        Self {
            producers,
            up,
            entrances: random.random_range(1..=up),
            slot_ms: *[500, 2_000, 2_000].choose(random).unwrap(),
            disturbance: DISTURBANCES[seed as usize % DISTURBANCES.len()],
            victims: (0..up).sample(random, victims),
            seconds: *[4, 10, 30].choose(random).unwrap(),
        }
    }

    fn begin(&self, crowd: &mut Crowd, at: usize) {
        match self.disturbance {
            Disturbance::Pause => crowd.cluster.pause(at),
            Disturbance::StarvedProcessor => {
                let (unit_ns, signature_ns) = (12 * USUAL.unit_ns, 12 * USUAL.signature_ns);
                crowd.cluster.nodes[at].processor = Processor { unit_ns, signature_ns, ..USUAL };
            }
            Disturbance::SlowDisk => crowd.slow_disk(at, 1_500),
            Disturbance::ThinLink => crowd.cluster.nodes[at].line.kbit_per_s = Some(500),
            Disturbance::BrokenLink => crowd.cluster.partition(self.victims.clone()),
            Disturbance::Restart => crowd.cluster.kill(at),
            Disturbance::Surge => {}
            Disturbance::Upload => _ = crowd.upload(1_000),
        }
    }

    fn end(&self, crowd: &mut Crowd, at: usize) {
        let node = &mut crowd.cluster.nodes[at];
        (node.processor, node.line) = (USUAL, usual_line(at));
        match self.disturbance {
            Disturbance::Pause => crowd.cluster.resume(at),
            Disturbance::SlowDisk => crowd.slow_disk(at, 0),
            Disturbance::BrokenLink => crowd.cluster.partition([]),
            Disturbance::Restart => crowd.cluster.start(at).unwrap(),
            _ => {}
        }
    }

    /// Runs it, and says what was wrong.
    fn fault(&self, seed: u64) -> Option<String> {
        let mut setup = Setup::new(self.producers, 0);
        setup.params.block_time_ms = self.slot_ms;
        let mut crowd = Crowd::new(setup, seed);
        crowd.entrances = (0..self.entrances).collect();
        for (at, node) in crowd.cluster.nodes.iter_mut().enumerate() {
            (node.processor, node.line) = (USUAL, usual_line(at));
        }
        (self.up..self.producers).for_each(|at| crowd.cluster.kill(at));
        let [_, before] = [10, 10].map(|seconds| crowd.offer(PER_S, seconds));
        self.victims.iter().for_each(|&at| self.begin(&mut crowd, at));
        let times = if matches!(self.disturbance, Disturbance::Surge) { 10 } else { 1 };
        let during = crowd.offer(times * PER_S, self.seconds);
        self.victims.iter().for_each(|&at| self.end(&mut crowd, at));
        let [soon, after] = [60, 10].map(|seconds| crowd.offer(PER_S, seconds));
        // A lost packet costs a round trip, or a slot if its batch then misses a block.
        let is_as_before = before.refused + after.refused == 0
            && after.blocks + 1 >= after.slots
            && crowd.backlog() * 1_000 <= PER_S * (before.longest_wait_ms + self.slot_ms)
            && after.longest_wait_ms <= before.longest_wait_ms + self.slot_ms;
        (!is_as_before).then(|| {
            format!("seed {seed}: {self:?}\n  {before:?}\n  {during:?}\n  {soon:?}\n  {after:?}")
        })
    }
}

/// `MARROWGATE_SEEDS` says how many stories each half runs.
fn run_stories(half: u64) {
    let count = std::env::var("MARROWGATE_SEEDS").map_or(4, |it| it.parse().unwrap());
    let seeds = (half..).step_by(2).take(count);
    let faults = Vec::from_iter(seeds.filter_map(|seed| Story::of(seed).fault(seed)));
    assert!(faults.is_empty(), "{} of {count}:\n{}", faults.len(), faults.join("\n"));
}

#[test]
fn the_load_is_carried_again_after_pauses_slow_disks_broken_links_and_surges() {
    run_stories(0);
}

#[test]
fn and_after_starved_processors_thin_links_restarts_and_uploads() {
    run_stories(1);
}
