//! Random elections, against people who vote in the clear.

use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_treasury::secret::SecretError;
use marrowgate_treasury::{BallotRules, Change, Quorum, Tally};
use marrowgate_types::{Address, Amount, Fuel};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::election::*;
use crate::chain::*;

struct Person {
    id: String,
    key: Address,
    /// When the ballot opened.
    shares: u64,
    /// What they last chose.
    marks: Option<Vec<u16>>,
    /// The key with which they did.
    voted_with: Option<Address>,
}

fn shuffled<T>(all: impl Iterator<Item = T>, random: &mut ChaCha8Rng) -> Vec<T> {
    let mut all = Vec::from_iter(all);
    all.shuffle(random);
    all
}

/// People vote and change their votes, lose their keys, turn out to have had a stranger's, and get other shares.
fn campaign(it: &mut Election, people: &mut [Person], choices: u16, random: &mut ChaCha8Rng) {
    for turn in 0..random.random_range(0..3 * people.len() as u64) {
        let person = &mut people[random.random_range(0..people.len())];
        match random.random_range(0..12) {
            kind @ (0 | 3) => {
                if kind == 3 && person.voted_with == Some(person.key) {
                    person.marks = None;
                }
                person.key = Sandbox::user(1_000 + turn);
                it.chain.sandbox.fund(person.key, Amount(1 << 40));
                it.chain.amend(&[if kind == 3 { correct } else { rekey }(&person.id, person.key)]);
            }
            1 => it
                .chain
                .amend(&[Change::SetShares { id: person.id.clone(), shares: 1 << 21 | turn }]),
            2 => _ = it.chain.sync_to_empty_store(),
            _ => {
                let mut marks = shuffled(0..choices, random);
                marks.truncate(random.random_range(0..=it.rules.seats).into());
                marks.sort();
                it.vote(person.key, &marks);
                (person.marks, person.voted_with) = (Some(marks), Some(person.key));
            }
        }
    }
}

/// Tallies in the chain's own steps, with a node that loses its disk between them. Random cuts must give the same.
fn tally(it: &mut Election, random: &mut ChaCha8Rng) {
    it.close();
    let (call, ballots) = (it.tally_call(), it.chain.treasury.ballots);
    let mut cut = it.chain.clone();
    let cuts = Vec::from_iter((0..60).map(|_| Fuel(random.random_range(1_000..300_000))));
    let in_cuts = cut.sandbox.call_with_cuts(ANN, call.clone(), cuts);
    let id = it.chain.send(ANN, call);
    while !it.chain.sandbox.receipt(id).is_some_and(|it| it.ended()) {
        it.chain.sandbox.block();
        it.chain.sync_to_empty_store();
    }
    let in_steps = it.chain.sandbox.wait(id);
    assert_eq!(output::<Tally>(&in_steps), output(&in_cuts));
    assert_eq!(in_steps.call().unwrap().used, in_cuts.call().unwrap().used);
    assert_eq!(it.chain.storage_root(ballots), cut.storage_root(ballots));
}

/// Says whether it had enough votes for a result.
fn hold_election(seed: u64) -> bool {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let person = |at| {
        let shares =
            u64::from(at == 0) + (random.random_range(0..1 << 20) >> random.random_range(0..22));
        Person {
            id: format!("m{at}"),
            key: Sandbox::user(at),
            shares,
            marks: None,
            voted_with: None,
        }
    };
    let mut people = Vec::from_iter((0..1 + seed * 7 % 40).map(person));
    let trustees = random.random_range(2..=5);
    let (threshold, choices) =
        (random.random_range(2..=trustees), [2, 2, 3, 5, 12, 40][seed as usize % 6]);
    let (by_shares, seats) = (random.random(), random.random_range(1..=choices.min(4)));
    let (least, unit) = (
        random.random_range(0..people.len() as u64),
        [1, 100][usize::from(by_shares && seed.is_multiple_of(5))],
    );

    let mut all = Vec::from_iter(people.iter().map(|it| member(&it.id, it.key, it.shares)));
    // This one never votes, and makes that unit necessary.
    all.push(member("whale", STRANGER, (unit - 1) * marrowgate_ballot::MAX_TOTAL));
    let mut it = Election::appointed(&all, trustees, threshold as u8);
    while it.meeting().round().is_some() {
        it.take_turn(random.random_range(0..trustees));
    }
    it.open(
        choices.into(),
        BallotRules { by_shares, quorum: Quorum::Members(least), seats, slate: None },
        unit,
    );
    campaign(&mut it, &mut people, choices.into(), random);
    tally(&mut it, random);
    it.known_affected = it.sealed().affected_votes();
    if let Err(SecretError::Withheld(why)) = it.shares_call(0) {
        let voters = people.iter().filter(|it| it.marks.is_some());
        let is_first_key =
            |it: &&Person| (0..40).any(|at| it.voted_with == Some(Sandbox::user(at)));
        let own = voters.clone().filter(is_first_key).count();
        let is_right = (voters.count() as u64) < least || own < (all.len() / 4).max(3);
        assert!(is_right, "seed {seed}: {why}");
        return false;
    }
    for at in shuffled(0..trustees, random).into_iter().take(threshold) {
        assert_eq!(it.result(), None);
        it.decrypt(at);
    }
    it.chain.run::<()>(trustee(0), it.totals_call());

    let voters =
        Vec::from_iter(people.iter().filter_map(|it| Some((it.marks.as_ref()?, it.shares))));
    let weight = |is_counted: &dyn Fn(&[u16]) -> bool| -> u128 {
        let counted = voters.iter().filter(|it| is_counted(it.0));
        counted.map(|it| if by_shares { u128::from(it.1 - it.1 % unit) } else { 1 }).sum()
    };
    let votes = Vec::from_iter((0..choices.into()).map(|at| weight(&|marks| marks.contains(&at))));
    let (tally, result) = it.result().unwrap();
    let heads = Vec::from_iter(tally.voters.iter().map(|&it| u128::from(it)));
    let (known, hidden) = if by_shares { (&tally.shares, &heads) } else { (&heads, &tally.shares) };
    assert_eq!((known, hidden), (&votes, &vec![0; votes.len()]), "seed {seed}");
    let shares = voters.iter().filter(|_| by_shares).map(|it| u128::from(it.1));
    let turnout = (voters.len() as u64, shares.sum());
    assert_eq!((result.turnout.members, result.turnout.shares), turnout);
    assert_eq!(it.rules.weight(result.abstained), weight(&|marks| seats == 1 && marks.is_empty()));
    assert_eq!(result.has_quorum, turnout.0 >= least);
    for (at, own) in (0..).zip(&votes) {
        let (above, level) =
            (votes.iter().filter(|it| *it > own), votes.iter().filter(|it| *it >= own));
        let has_chance = result.has_quorum && *own > 0 && above.count() < seats.into();
        let is_sure = level.count() <= seats.into();
        assert_eq!(result.chosen.contains(&at), has_chance && is_sure, "seed {seed}");
        assert_eq!(result.tied.contains(&at), has_chance && !is_sure, "seed {seed}");
    }
    assert_eq!(it.record().check().unwrap().outcome(), Some((tally, result)));
    true
}

#[test]
fn random_elections_give_the_result_of_the_same_votes_in_the_clear() {
    let count = std::env::var("SECRET_ELECTIONS").map_or(24, |it| it.parse().unwrap());
    let held = (0..4 * count as u64).filter(|&seed| hold_election(seed));
    assert_eq!(held.take(count).count(), count);
}
