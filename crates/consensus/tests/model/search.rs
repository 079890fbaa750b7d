//! The search, and what it checks at every stage.
//!
//! Producers affect each other only through what they have signed. So instead of every combination
//! of their states, a *stage* is what has been signed so far, with the set of states that each
//! producer can be in after signing its part. That covers every combination, in far fewer steps.
//!
//! One kind of step is left out: a delivery after which the producer has signed nothing new, unless
//! it is an answer to a challenge or leaves the producer lingering. The adversary can make that
//! delivery later, when it has an effect.

use std::collections::{BTreeMap, BTreeSet};

use marrowgate_types::{Params, Phase, ProducerId, Round};

use crate::adversary::Adversary;
use crate::memo::{Memo, OutputId, ProducerState, StepId};
use crate::producer::{Disk, Input, Output, Producer, World};
use crate::support::{Setup, Tree};
use crate::{Bounds, timelines};

const SHORT_SLOT_MS: u64 = 300;

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Stage {
    /// The steps that led here, at least. Taking stages in this order completes each one's sets
    /// before it is expanded.
    depth: usize,
    signed: BTreeSet<OutputId>,
    /// Who has restarted, and the last round that it had voted in if it lost its disk.
    restarts: Vec<(ProducerId, Option<Round>)>,
}

struct Reached {
    /// For each honest producer.
    states: Vec<BTreeSet<ProducerState>>,
    /// The first way here, as an index into `Search::origins`.
    origin: Option<usize>,
}

struct Search {
    memo: Memo,
    honest: Vec<ProducerId>,
    queue: BTreeMap<Stage, Reached>,
    origins: Vec<(Option<usize>, ProducerId, StepId)>,
    /// What the search has seen happen, so that one that checks nothing can be told.
    seen: BTreeSet<&'static str>,
}

/// Panics with a counterexample if there is one within `bounds`, or if the search never got to
/// see one of the `expected` things.
pub(crate) fn check(bounds: Bounds, expected: &[&str]) {
    let mut params = Params { final_quorum: bounds.final_quorum, ..Params::default() };
    if bounds.short_slots {
        params.block_time_ms = SHORT_SLOT_MS;
    }
    let mut setup = Setup::new(bounds.producers, params);
    bounds.changes.iter().for_each(|&seat| setup.plan(seat));
    let mut search = Search {
        honest: setup.everyone().filter(|id| !bounds.liars.contains(&id.0)).collect(),
        memo: Memo::new(World { bounds, tree: Tree::new(setup.genesis), setup }),
        queue: BTreeMap::new(),
        origins: Vec::new(),
        seen: BTreeSet::new(),
    };
    search.start();
    let mut stages = 0;
    while let Some((stage, mut reached)) = search.queue.pop_first() {
        if let Err(violation) = search.expand(&stage, &mut reached) {
            panic!("counterexample: {violation}\n{}", search.trace(reached.origin));
        }
        stages += 1;
    }
    let states = search.memo.states();
    println!("{bounds:?}: {stages} stages, {states} producer states, saw {:?}", search.seen);
    assert!(expected.iter().all(|thing| search.seen.contains(thing)), "expected {expected:?}");
}

impl Search {
    /// Every honest producer has been answered by all the others, and round 1 has started.
    fn start(&mut self) {
        let world = &self.memo.world;
        let fresh: Vec<_> = world.setup.everyone().map(|id| Producer::new(world, id)).collect();
        let (mut stage, mut states) = (Stage::default(), Vec::new());
        for id in &self.honest {
            let mut producer = fresh[id.index()].clone();
            let linked = fresh.iter().filter(|it| producer.knows(&self.memo.world, it.id));
            let answers = linked.filter_map(|it| it.answer(&self.memo.world, &producer));
            let mut answers: Vec<_> = answers.collect();
            // The founders answer a newcomer once they know of it.
            for founder in &fresh {
                let (mut founder, world) = (founder.clone(), &self.memo.world);
                if founder.knows(world, *id) {
                    continue;
                }
                founder.learn(world, world.setup.joins(*id));
                answers.extend(founder.answer(world, &producer));
            }
            let outputs = producer.step(&mut self.memo.world, &answers);
            let (state, outputs) = self.memo.intern(producer, outputs);
            states.push(BTreeSet::from([state]));
            stage.signed.extend(outputs);
        }
        self.queue.insert(stage, Reached { states, origin: None });
    }

    fn expand(&mut self, stage: &Stage, reached: &mut Reached) -> Result<(), String> {
        // Each producer's next states, by what it newly signs and whether it restarts.
        let mut moves = BTreeMap::<_, (StepId, BTreeSet<_>)>::new();
        for (place, id) in self.honest.clone().into_iter().enumerate() {
            let mut steps = self.adversary_steps(stage, id)?;
            let Bounds { restarts, restarter, .. } = self.memo.world.bounds;
            let restart = restarts.get(stage.restarts.len());
            let restart = restart.filter(|_| restarter.is_none_or(|only| only == id.0));
            let restart = restart.copied().map(|disk| self.memo.step(vec![Input::Restart(disk)]));
            steps.extend(restart);
            let mut pending: Vec<_> = reached.states[place].iter().copied().collect();
            while let Some(state) = pending.pop() {
                let answers = self.answers(state, reached);
                let wait = self.memo.put_off(state).map(|_| self.memo.step(vec![Input::Wait]));
                for &step in steps.iter().chain(&answers).chain(&wait) {
                    let (restarts, answered) = (Some(step) == restart, answers.contains(&step));
                    let Some((next, mut outputs)) =
                        self.memo.take(state, step, restarts || answered)
                    else {
                        continue;
                    };
                    if !self.memo.is_sure(state) && self.memo.is_sure(next) {
                        self.seen.insert("recovery");
                    }
                    self.note_end_of_lingering(state, step, next, &outputs);
                    self.note_vouching(step, &outputs);
                    let is_kept = answered || self.memo.put_off(next).is_some();
                    outputs.retain(|output| !stage.signed.contains(output));
                    if restarts || !outputs.is_empty() {
                        let entry = moves.entry((place, outputs, restarts));
                        entry.or_insert((step, BTreeSet::new())).1.insert(next);
                    } else if is_kept && reached.states[place].insert(next) {
                        pending.push(next);
                    }
                }
            }
        }
        self.check_restarts(stage, reached)?;
        for ((place, outputs, restarts), (step, states)) in moves {
            let (id, mut next) = (self.honest[place], stage.clone());
            if restarts {
                let wiped = self.memo.world.bounds.restarts[stage.restarts.len()] != Disk::Good;
                let voted =
                    stage.signed.iter().filter_map(|&output| match self.memo.output(output) {
                        Output::Vote(vote) if wiped && vote.voter == id => Some(vote.block.round),
                        _ => None,
                    });
                next.restarts.push((id, voted.max()));
            }
            next.signed.extend(outputs);
            if next.signed.len() > self.memo.world.bounds.most_signed {
                continue;
            }
            next.depth = next.signed.len() + next.restarts.len();
            let merged = self.queue.entry(next).or_insert_with(|| {
                self.origins.push((reached.origin, id, step));
                let states = vec![BTreeSet::new(); self.honest.len()];
                Reached { states, origin: Some(self.origins.len() - 1) }
            });
            for (other, merged) in merged.states.iter_mut().enumerate() {
                merged.extend(if other == place { &states } else { &reached.states[other] });
            }
        }
        Ok(())
    }

    fn check_restarts(&mut self, stage: &Stage, reached: &Reached) -> Result<(), String> {
        let memo = &self.memo;
        let signed: Vec<_> = stage.signed.iter().map(|&id| memo.output(id)).collect();
        let adversary = Adversary::new(&memo.world, &signed, self.honest[0]);
        let cards =
            reached.states.iter().map(|states| states.iter().map(|&it| memo.card(it)).collect());
        let cards: Vec<_> = self.honest.iter().copied().zip(cards).collect();
        self.seen.extend(timelines::check_restarts(&memo.world, &adversary, &cards)?);
        Ok(())
    }

    /// Notes the votes of a step that were for blocks which the producer had not run.
    fn note_vouching(&mut self, step: StepId, outputs: &[OutputId]) {
        let [Input::Lag(lag), ..] = self.memo.inputs(step) else { return };
        for &output in outputs {
            if let Output::Vote(vote) = self.memo.output(output)
                && vote.block.height > lag.run
            {
                let is_confirm = vote.phase == Phase::Confirm;
                self.seen.insert(if is_confirm {
                    "a vouched Confirm"
                } else {
                    "a vouched Finalize"
                });
                self.seen
                    .extend((vote.block.round.epoch() > 0).then_some("vouching after a change"));
            }
        }
    }

    /// Notes what a step has done to a producer, if that was lingering.
    fn note_end_of_lingering(
        &mut self,
        from: ProducerState,
        step: StepId,
        to: ProducerState,
        outputs: &[OutputId],
    ) {
        let memo = &self.memo;
        let Some(block) = memo.put_off(from) else { return };
        let tree = &memo.world.tree.0;
        let parent = tree[&tree[&block.hash].parent].block;
        let casts = |subject| {
            let mut outputs = outputs.iter().map(|&id| memo.output(id));
            outputs
                .any(|it| matches!(it, Output::Vote(vote) if (vote.phase, vote.block) == subject))
        };
        let (prepares, last) = (casts((Phase::Prepare, block)), memo.inputs(step).last());
        let things = [
            ("lingering pays", prepares && casts((Phase::Finalize, parent))),
            ("lingering runs out", prepares && matches!(last, Some(Input::Wait))),
            ("a time-out in lingering", prepares && matches!(last, Some(Input::TimeOut { .. }))),
            ("a crash in lingering", matches!(last, Some(Input::Restart(_)))),
            ("a handover in lingering", memo.epoch(to) > memo.epoch(from)),
            ("lingering across a change", block.round.epoch() > parent.round.epoch()),
        ];
        self.seen.extend(things.into_iter().filter_map(|(thing, is_so)| is_so.then_some(thing)));
    }

    /// Every answer that a producer in `state` could get to its challenge, if it needs any.
    /// The first handover counts as one.
    fn answers(&mut self, state: ProducerState, reached: &Reached) -> BTreeSet<StepId> {
        if !self.memo.wants_answers(state) {
            return BTreeSet::new();
        }
        let others = reached.states.iter().filter(|states| !states.contains(&state)).flatten();
        let mut steps: BTreeSet<_> =
            others.filter_map(|&other| self.memo.answer(other, state)).collect();
        let first = self.memo.world.setup.first_epoch();
        if self.memo.world.bounds.changes.len() > first {
            steps.insert(self.memo.step(vec![Input::Learn(first + 1)]));
        }
        steps
    }

    fn adversary_steps(
        &mut self,
        stage: &Stage,
        target: ProducerId,
    ) -> Result<Vec<StepId>, String> {
        let world = &self.memo.world;
        let signed: Vec<_> = stage.signed.iter().map(|&id| self.memo.output(id)).collect();
        let adversary = Adversary::new(world, &signed, target);
        safe(world, &signed, &adversary)?;
        for (phase, thing) in
            [(Phase::Prepare, "prepared fork"), (Phase::Confirm, "confirmed fork")]
        {
            self.seen.extend(adversary.fork(world, phase).map(|_| thing));
        }
        for proof in adversary.certificates.iter().filter(|it| it.phase == Phase::Finalize) {
            self.seen.extend((!world.tree.has(&proof.block)).then_some("a false root is final"));
            let things = ["final", "final after a change", "final after two changes"];
            self.seen
                .insert(things[proof.block.round.epoch() as usize - world.setup.first_epoch()]);
        }
        Ok(self.memo.steps_of(adversary))
    }

    fn trace(&self, last: Option<usize>) -> String {
        let origins = std::iter::successors(last, |&origin| self.origins[origin].0);
        let line = |origin: usize| {
            let (_, id, step) = self.origins[origin];
            format!("producer {id}: {:?}", self.memo.inputs(step))
        };
        let mut lines: Vec<_> = origins.map(line).collect();
        lines.push(format!("after {} steps:", lines.len()));
        lines.reverse();
        lines.join("\n")
    }
}

/// The fewest producers that two quorums have in common, of one committee or of two in a row.
fn least_overlap(world: &World, phase: Phase) -> usize {
    let pairs = world.setup.neighbours().into_iter();
    let overlaps = pairs.map(|(a, b)| a.quorum(phase) + b.quorum(phase) - a.size().max(b.size()));
    overlaps.min().expect("there is a committee")
}

/// A level forks only if its quorums overlap in nothing but liars. An old disk with no sign counts as one, but
/// alone it never forks a final block. A copy or an empty disk does not count.
fn safe(world: &World, signed: &[&Output], adversary: &Adversary) -> Result<(), String> {
    let bounds = world.bounds;
    let old_disks = bounds.count(Disk::Old);
    for phase in [Phase::Confirm, Phase::Finalize] {
        let faults = bounds.liars.len() + old_disks;
        let is_lone_old_disk =
            bounds.liars.is_empty() && old_disks == 1 && bounds.changes.is_empty();
        let tolerated = faults == 0
            || faults < least_overlap(world, phase)
            || phase == Phase::Finalize && is_lone_old_disk;
        if let Some(fork) = adversary.fork(world, phase).filter(|_| tolerated) {
            return Err(format!("conflicting {phase:?} certificates for {fork:?}"));
        }
    }
    for proof in adversary.certificates.iter().filter(|it| !world.tree.has(&it.block)) {
        let committee = world.setup.voters(proof.block.round);
        let needs_all = proof.phase == Phase::Finalize && bounds.laggards.is_empty();
        let needed = if needs_all { committee.final_quorum() } else { committee.majority() };
        if bounds.liars.len() < needed {
            return Err(format!("a false root is certified: {:?} {:?}", proof.phase, proof.block));
        }
    }
    let mut cast = BTreeSet::new();
    for output in signed {
        if let Output::Vote(vote) = output
            && !world.setup.voters(vote.block.round).has(vote.voter)
        {
            return Err(format!("a vote without a seat: {vote:?}"));
        }
        if let Output::Vote(vote) = output
            && !cast.insert((vote.voter, vote.block.round, vote.phase))
            && old_disks == 0
        {
            return Err(format!("a double vote: {vote:?}"));
        }
    }
    Ok(())
}
