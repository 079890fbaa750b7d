//! Random stories of imports, moves, approvals, cancels, ballots and payouts, with calls waiting,
//! in which the contracts must do what a simple model of docs/treasury.md does.
//!
//! `SEEDS=500..9000` runs other stories than the usual. A failure prints its seed and its story.

#[path = "../sandbox/chain.rs"]
#[allow(dead_code, reason = "the other tests use the rest")]
mod chain;
mod heritage;
mod model;
mod register;
mod story;
mod terms;
mod world;

use std::collections::BTreeSet;

use rayon::prelude::*;

use crate::story::Story;
use crate::terms::Rule;
use crate::world::{Checked, Contracts, World};

const STEPS: usize = 80;
/// Reading every statement takes longer than a step does.
const STEPS_PER_LOOK: usize = 8;

fn seeds(usual: impl Iterator<Item = u64>) -> Vec<u64> {
    std::env::var("SEEDS").map_or(usual.collect(), |range| {
        let (from, to) = range.split_once("..").expect("write SEEDS=FROM..TO");
        (from.parse().unwrap()..to.parse().unwrap()).collect()
    })
}

fn tell(story: &mut Story) -> Checked {
    for _ in 0..STEPS / STEPS_PER_LOOK {
        (0..STEPS_PER_LOOK).try_for_each(|_| story.step())?;
        story.world.check_views()?;
    }
    story.world.settle()?;
    story.world.check_views()
}

fn begin(world: &World, seed: u64) -> Story {
    let mut story = Story::new(world.clone(), seed);
    story.set_officers().unwrap();
    story
}

/// Tells every story, and fails with the ending of each that goes wrong, and the whole of the shortest.
fn tell_all(seeds: Vec<u64>, begin: impl Fn(u64) -> Story + Sync) -> BTreeSet<(Rule, bool)> {
    let told = seeds.into_par_iter().map(|seed| {
        let mut story = begin(seed);
        (tell(&mut story).err().map(|fault| (seed, fault.story)), story.world.reached)
    });
    let (faults, reached): (Vec<_>, Vec<_>) = told.unzip();
    let faults: Vec<_> = faults.into_iter().flatten().collect();
    for (seed, story) in &faults {
        println!("seed {seed} breaks {}", story.lines().last().unwrap());
    }
    if let Some((seed, story)) = faults.iter().min_by_key(|(_, story)| story.len()) {
        panic!("{story}\nin seed {seed}");
    }
    reached.into_iter().flatten().collect()
}

#[test]
fn the_contracts_do_what_the_docs_say() {
    let world = World::new(Contracts::Current);
    let reached = tell_all(seeds(0..200), |seed| begin(&world, seed));
    let after_waiting = [
        Rule::LapsesWithOfficers,
        Rule::LapsesWithRegister,
        Rule::LapsesWithCancel,
        Rule::IdUsedOnce,
        Rule::VoteCounts,
        Rule::VoteHeldBeforeMove,
        Rule::TallyIsExact,
    ];
    for rule in [Rule::RevokedStaysSo, Rule::LatestVoteStands] {
        assert!(reached.contains(&(rule, false)), "no call was decided by {rule:?}");
    }
    for rule in after_waiting {
        assert!(reached.contains(&(rule, true)), "no call that waited was decided by {rule:?}");
    }
}

#[test]
fn one_officers_calls_may_arrive_in_any_order() {
    let world = World::new(Contracts::Current);
    let reached = tell_all(seeds(0..60), |seed| begin(&world, seed).with_second_thoughts());
    for rule in [Rule::RevokedStaysSo, Rule::RevocationComesFirst] {
        for has_waited in [false, true] {
            assert!(reached.contains(&(rule, has_waited)), "none was decided by {rule:?}");
        }
    }
}

/// Before the upgrade, a step is left out if the old contracts give one of its calls a wrong end.
fn upgraded(world: &World, seed: u64) -> Story {
    let mut story = begin(world, seed);
    for _ in 0..seed % 40 {
        let mut next = story.clone();
        if next.step().is_ok() && !next.world.runs_a_wrong_call() {
            story = next;
        }
    }
    story.world.upgrade();
    story
}

#[test]
fn a_treasury_of_the_first_release_does_so_from_its_upgrade_on() {
    let world = World::new(Contracts::ToUpgrade);
    // Those past 80 once went wrong.
    let seeds = seeds((0..80).chain([310, 393, 407, 429, 448, 449, 498, 809, 814, 1_113, 1_144]));
    let reached = tell_all(seeds, |seed| upgraded(&world, seed));
    assert!(reached.contains(&(Rule::MayBeRevoked, false)), "no approval came with no basis");
}

#[test]
fn so_does_one_of_the_second() {
    let world = World::new(Contracts::Second);
    let reached = tell_all(seeds(0..80), |seed| upgraded(&world, seed));
    assert!(reached.contains(&(Rule::MayBeRevoked, false)), "no old approval came late");
}

#[test]
fn the_model_catches_each_fault_of_the_first_release() {
    let world = World::new(Contracts::Released);
    let mut uncaught = BTreeSet::from([
        Rule::LapsesWithRegister,
        Rule::LapsesWithCancel,
        Rule::OldApprovalsLapsed,
        Rule::LookAlikeId,
        Rule::RetiredIsNotPaid,
        Rule::AddressIsFree,
        Rule::RetiredCannotVote,
        Rule::VoteHeldBeforeMove,
        Rule::StatementsFollowPeople,
        Rule::VotesFollowPeople,
    ]);
    for first in (0..2_000).step_by(20) {
        let told = (first..first + 20).into_par_iter().map(|seed| tell(&mut begin(&world, seed)));
        for (seed, fault) in (first..).zip(told.map(Result::err).collect::<Vec<_>>()) {
            if let Some(fault) = fault.filter(|fault| uncaught.remove(&fault.rule)) {
                println!("seed {seed} breaks {}", fault.story.lines().last().unwrap());
            }
        }
        if uncaught.is_empty() {
            return;
        }
    }
    panic!("no story broke {uncaught:?}");
}
