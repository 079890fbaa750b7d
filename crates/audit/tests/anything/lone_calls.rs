//! A call on a quiet chain ends alike in a simulation, in blocks, and wherever it is cut.

use marrowgate_ledger::sandbox::{SUPPLY, Sandbox};
use marrowgate_ledger::{HOST_FUNCTIONS, Kind, Receipt};
use marrowgate_types::{Action, Fuel, Hash, Rules};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::stage::{Cast, simulate};
use crate::{Reached, sweep};

fn assert_conserved(chain: &Sandbox) {
    let state = chain.state();
    assert_eq!(state.money().unwrap(), Some(SUPPLY));
    for (token, held) in state.tokens_held().unwrap() {
        assert_eq!(held, Some(state.token_supply(token).unwrap()));
    }
}

fn with_cuts(start: &Sandbox, cast: &Cast, action: &Action, cuts: &[Fuel]) -> (Receipt, Hash) {
    let mut chain = start.clone();
    let mut receipt = chain.call_with_cuts(cast.users[0], action.clone(), cuts.iter().copied());
    assert_conserved(&chain);
    if let Kind::Call(call) = &mut receipt.kind {
        call.steps = 0;
    }
    // The state also records whether an upgrade ended in its first run.
    let upgraded = action.code().and(action.call()).map(|it| it.contract);
    let storage = upgraded.and_then(|it| chain.state().storage_root(it).unwrap());
    (receipt, storage.unwrap_or(chain.state().root()))
}

fn try_one(start: &Sandbox, cast: &Cast, random: &mut ChaCha8Rng) -> Reached {
    let repertoire = cast.repertoire(random);
    let (action, functions) = cast.call((start, cast.users[0]), random, &repertoire);
    let mut chain = start.clone();
    let receipt = chain.call(cast.users[0], action.clone());
    assert_conserved(&chain);
    let Some(details) = receipt.call().filter(|it| it.started.is_some()) else {
        return Reached::new();
    };
    let result = receipt.failure().map_or(Ok(&details.output), Err);
    let ending = (result, &details.events, details.used);

    let tried = simulate(start, cast.users[0], &action);
    assert_eq!((tried.result.as_ref(), &tried.events, tried.units), ending, "{functions:?}");

    let longest = 1 << random.random_range(8..23);
    let cuts = Vec::from_iter((0..30).map(|_| Fuel(random.random_range(0..longest))));
    let (whole, cut) =
        (with_cuts(start, cast, &action, &[]), with_cuts(start, cast, &action, &cuts));
    assert_eq!(cut, whole, "{functions:?}");
    assert_eq!((&whole.0.status, whole.0.fee), (&receipt.status, receipt.fee), "{functions:?}");
    functions.into_iter().filter(|&it| result.is_ok() || it == "fail").collect()
}

#[test]
fn any_call_ends_as_its_simulation_does_wherever_it_is_cut() {
    let (start, cast) = Cast::set_up(Rules::CURRENT);
    let reached = sweep(0..3_000, |random| try_one(&start, &cast, random));
    let missed = Vec::from_iter(HOST_FUNCTIONS.iter().filter(|it| !reached.contains(it.name)));
    assert!(missed.is_empty(), "no call succeeded with {missed:?}");
}

#[test]
fn under_rules_6_too() {
    let (start, cast) = Cast::set_up(Rules::SIXTH);
    sweep(0..3_000, |random| try_one(&start, &cast, random));
}
