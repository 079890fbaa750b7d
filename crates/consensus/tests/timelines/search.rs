//! A breadth-first search, so that a counterexample is a shortest one.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use crate::Case;
use crate::moves::{Move, Rules};
use crate::properties::Violation;
use crate::state::{Id, Set, State};

/// The same for states that differ only in the order of their machines. Among ten million states,
/// the chance that any two others share one is three in a million.
fn fingerprint(state: &State) -> u64 {
    let mut machines = state.machines.clone();
    machines.sort_unstable();
    BuildHasherDefault::<DefaultHasher>::default().hash_one((&state.tree, machines))
}

/// The first of the `wanted` violations that any run within the case's bounds has, with its story.
pub(crate) fn find(case: &Case, wanted: &[Violation]) -> Option<(Violation, String)> {
    let first = State::first(case.founders, case.byzantine, case.spares);
    let mut came_from = HashMap::from([(fingerprint(&first), None)]);
    let mut level = vec![first.clone()];
    while !level.is_empty() {
        for state in std::mem::take(&mut level) {
            let before = fingerprint(&state);
            for (_, after) in Rules::new(case, &state).moves() {
                let reached = fingerprint(&after);
                if came_from.contains_key(&reached) {
                    continue;
                }
                came_from.insert(reached, Some(before));
                if let Some(&violation) = wanted.iter().find(|it| it.is_in(case, &after)) {
                    let path = std::iter::successors(Some(reached), |it| came_from[it]).collect();
                    return Some((violation, story(case, first, path)));
                }
                level.push(after);
            }
        }
    }
    println!("{case:?}: {} states", came_from.len());
    None
}

/// Plays the states of `path`, which lists the last one first.
fn story(case: &Case, mut state: State, path: Vec<u64>) -> String {
    let mut lines = vec![format!("Byzantine: [{}]", state.byzantine().letters())];
    for wanted in path.into_iter().rev().skip(1) {
        let mut moves = Rules::new(case, &state).moves().into_iter();
        let (step, after) = moves.find(|it| fingerprint(&it.1) == wanted).expect("it was taken");
        lines.push(tell(step, &after));
        state = after;
    }
    lines.join("\n")
}

fn tell(step: Move, after: &State) -> String {
    let (new, who) = (after.tree.len() as Id - 1, |at| Set::from_iter([at]).letters());
    let (kind, parent) = (after.entry(new).kind, after.entry(new).parent);
    let [seats, next] = [after.committee(new), after.next_committee(new)].map(Set::letters);
    match step {
        Move::Block { voters } => {
            format!(
                "{} make #{new} on #{parent}: {kind:?}, seats {seats} then {next}",
                voters.letters()
            )
        }
        Move::Ask { askers, decision } => {
            format!("{} ask for the epoch that #{decision} decided", askers.letters())
        }
        Move::Assemble { sound } => {
            format!(
                "#{new} is assembled on #{parent}: {kind:?}, seats {seats}, sound [{}]",
                sound.letters()
            )
        }
        Move::Join { at, restart } => format!("{} joins #{restart}", who(at)),
        Move::Jump { at, to } => format!("{} jumps to #{to}", who(at)),
        Move::Recover { at, timeline, tip, witnesses } => {
            format!(
                "{} recovers in #{timeline} at #{tip}, witnesses [{}]",
                who(at),
                witnesses.letters()
            )
        }
        Move::Lose { at } => format!("{} loses its disk, or is restored", who(at)),
        Move::AllAnswer { tip } => format!("all answer, and go on from #{tip}"),
        Move::Lure { at, restart } => format!("{} follows #{restart} unasked", who(at)),
    }
}
