//! Random stories of imports, moves, approvals, cancels, ballots and payouts, with calls waiting,
//! in which the contracts must do what a simple model of docs/reference/treasury.md does.
//!
//! `SEEDS=500..9000` runs other stories than the usual. A failure prints its seed and its story.

mod bank;
mod cash_outs;
#[path = "../sandbox/chain.rs"]
#[allow(dead_code, reason = "the other tests use the rest")]
mod chain;
mod heritage;
mod model;
mod named_dates;
mod overlaps;
mod refunds;
mod register;
mod story;
mod terms;
mod voters;
mod world;

use std::collections::BTreeSet;

use marrowgate_types::Rules;
use rayon::prelude::*;

use crate::story::Story;
use crate::terms::Rule;
use crate::world::{Checked, Contracts, Fault, World};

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
        story.world.check_fates(usize::MAX)?;
    }
    story.world.settle()?;
    if story.world.contracts == Contracts::Current {
        story.world.check_records()?;
    }
    story.world.check_views()
}

fn begin(world: &World, seed: u64) -> Story {
    let mut story = Story::new(world.clone(), seed);
    story.set_officers().unwrap();
    story
}

/// What the stories came across, in all.
#[derive(Default)]
struct Told {
    reached: BTreeSet<(Rule, bool)>,
    followed: usize,
    unknown: usize,
}

/// Tells every story, and fails with the ending of each that goes wrong, and the whole of the shortest.
fn tell_all(seeds: Vec<u64>, begin: impl Fn(u64) -> Result<Story, Fault> + Sync) -> Told {
    let tell = |seed| {
        let mut story = begin(seed)?;
        tell(&mut story).map(|()| (story.world.reached, story.world.followed, story.world.unknown))
    };
    let ends: Vec<_> = seeds.into_par_iter().map(|seed| (seed, tell(seed))).collect();
    let (mut told, mut faults) = (Told::default(), Vec::new());
    for (seed, end) in ends {
        match end {
            Ok((reached, followed, unknown)) => {
                told.reached.extend(reached);
                (told.followed, told.unknown) = (told.followed + followed, told.unknown + unknown);
            }
            Err(fault) => faults.push((seed, fault.story)),
        }
    }
    for (seed, story) in &faults {
        println!("seed {seed} breaks {}", story.lines().last().unwrap());
    }
    if let Some((seed, story)) = faults.iter().min_by_key(|(_, story)| story.len()) {
        panic!("{story}\nin seed {seed}");
    }
    told
}

#[test]
fn the_contracts_do_what_the_docs_say() {
    let world = World::new(Contracts::Current);
    let reached = tell_all(seeds(0..200), |seed| Ok(begin(&world, seed))).reached;
    let after_waiting = [
        Rule::LapsesWithOfficers,
        Rule::KeepsRecordDate,
        Rule::SignedForItsMembers,
        Rule::OutlastsOthersCancels,
        Rule::LapsesWithCancel,
        Rule::IdUsedOnce,
        Rule::VoteCounts,
        Rule::VoteHeldBeforeMove,
        Rule::TallyIsExact,
    ];
    for rule in [
        Rule::RevokedStaysSo,
        Rule::LatestVoteStands,
        Rule::NeedsCurrentBasis,
        Rule::LapsesWithRegister,
        Rule::OutlastsOthersChanges,
        Rule::ListIsPaid,
        Rule::PaysPresentAddress,
    ] {
        assert!(reached.contains(&(rule, false)), "no call was decided by {rule:?}");
    }
    for rule in after_waiting {
        assert!(reached.contains(&(rule, true)), "no call that waited was decided by {rule:?}");
    }
}

#[test]
fn one_officers_calls_may_arrive_in_any_order() {
    let world = World::new(Contracts::Current);
    let reached =
        tell_all(seeds(0..240), |seed| Ok(begin(&world, seed).with_second_thoughts())).reached;
    for rule in [Rule::RevokedStaysSo, Rule::RevocationComesFirst] {
        for has_waited in [false, true] {
            assert!(reached.contains(&(rule, has_waited)), "none was decided by {rule:?}");
        }
    }
}

#[test]
fn the_staff_proposes_and_a_registrar_keeps_to_the_limits() {
    let world = World::new(Contracts::Current);
    let reached = tell_all(seeds(0..80), |seed| Ok(begin(&world, seed).with_staff())).reached;
    for rule in [
        Rule::StaffOnlyProposes,
        Rule::RegistrarWithinLimits,
        Rule::RegistrarBeyondLimits,
        Rule::SharesMoveOnce,
    ] {
        assert!(reached.contains(&(rule, false)), "no call was decided by {rule:?}");
    }
}

/// Takes up to 40 steps under the releases with these rules, and upgrades to the present one.
fn upgraded(world: &World, seed: u64, later: &[Rules]) -> Result<Story, Fault> {
    let mut story = begin(world, seed);
    for &rules in later.iter().chain([&Rules::CURRENT]) {
        (0..seed % 40 / (later.len() as u64 + 1)).try_for_each(|_| story.step())?;
        story.world.go_on_under(rules);
    }
    Ok(story)
}

/// Returns how many calls the earlier releases ended wrongly, and how many were refused as unknown.
fn tell_upgrades(first: Rules, later: &[Rules], count: u64) -> (usize, usize) {
    let world = World::new(Contracts::Old(first));
    let told = tell_all(seeds(0..count), |seed| upgraded(&world, seed, later));
    for rule in [Rule::NeedsCurrentBasis, Rule::LapsesWithUpgrade] {
        assert!(told.reached.contains(&(rule, false)), "no call was decided by {rule:?}");
    }
    (told.followed, told.unknown)
}

#[test]
fn a_treasury_of_the_first_release_is_right_or_refuses_or_says_unknown_from_its_upgrade_on() {
    let (followed, unknown) = tell_upgrades(Rules::FIRST, &[], 120);
    assert!(followed > 0 && unknown > 0, "{followed} wrong ends, and {unknown} unknown");
}

#[test]
fn so_does_one_of_the_second() {
    tell_upgrades(Rules::SECOND, &[], 80);
}

#[test]
fn so_does_one_of_the_third() {
    tell_upgrades(Rules::THIRD, &[], 80);
}

#[test]
fn so_does_one_that_has_run_under_each() {
    tell_upgrades(Rules::FIRST, &[Rules::SECOND, Rules::THIRD], 80);
}

#[test]
fn elections_and_cash_outs_follow_the_docs_in_a_new_treasury_and_an_upgraded_one() {
    let new = World::new(Contracts::Current);
    let old = [Rules::THIRD, Rules::SECOND, Rules::FIRST].map(|it| World::new(Contracts::Old(it)));
    let Told { reached, .. } = tell_all(seeds(0..120), |seed| {
        let story = if seed % 3 == 0 {
            upgraded(&old[seed as usize / 3 % 3], seed, &[])?
        } else {
            begin(&new, seed)
        };
        story.with_elections_and_a_bank()
    });
    for rule in [
        Rule::WithdrawnHasNoResult,
        Rule::VotesEndWithdrawal,
        Rule::SettledIsFree,
        Rule::PotsAreKept,
        Rule::PotHoldsEnough,
        Rule::AtMostTheSeats,
        Rule::ReturnIsCredited,
        Rule::SlateIsWhole,
        Rule::SlateIsCounted,
        Rule::LapsesWithOffer,
        Rule::OnlyAsOffered,
    ] {
        assert!(reached.contains(&(rule, false)), "no call was decided by {rule:?}");
    }
    for rule in [
        Rule::MembersCashOut,
        Rule::CancelledBeforeItsRun,
        Rule::InOneRun,
        Rule::CreditedOnce,
        Rule::KeepsItsCurrency,
        Rule::CoinsAreSetAside,
    ] {
        assert!(reached.contains(&(rule, true)), "no call that waited was decided by {rule:?}");
    }
}

#[test]
fn the_model_catches_each_fault_of_the_first_release() {
    let world = World::new(Contracts::Released);
    catches(
        |seed| Ok(begin(&world, seed)),
        [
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
        ],
    );
}

#[test]
fn and_of_the_fourth_on_its_own_rules() {
    let world = World::of_fourth_release();
    catches(
        |seed| Ok(begin(&world, seed).with_second_thoughts()),
        [Rule::SignedForItsMembers, Rule::OneRecordDate, Rule::OutlastsOthersCancels],
    );
    catches(
        |seed| begin(&world, seed).with_elections_and_a_bank(),
        [Rule::CoinsAreSetAside, Rule::VotesEndWithdrawal],
    );
}

/// Fails unless each of these `rules` is the first that some story breaks.
fn catches(begin: impl Fn(u64) -> Result<Story, Fault> + Sync, rules: impl Into<BTreeSet<Rule>>) {
    let mut uncaught = rules.into();
    for first in (0..2_000).step_by(20) {
        let told = (first..first + 20).into_par_iter().map(|seed| tell(&mut begin(seed)?));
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
