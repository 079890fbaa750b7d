//! Searches across a change of the committee.

use marrowgate_types::Round;

use crate::producer::Disk;
use crate::support::Seat::{Join, Leave};
use crate::{Bounds, THREE, search};

/// The first rounds of the second and third epochs.
const SECOND: u64 = Round::first_of(1).0;
const THIRD: u64 = Round::first_of(2).0;

const ACROSS: Bounds = Bounds { final_quorum: None, rounds: &[1, SECOND], ..THREE };
const BOTH: &[&str] = &["final", "final after a change"];

#[test]
fn a_newcomer_without_locks_undoes_no_block() {
    for producers in [1, 2, 3] {
        search::check(Bounds { producers, changes: &[Join], ..ACROSS }, BOTH);
    }
}

#[test]
fn a_leaver_takes_no_block_with_it() {
    for (producers, changes) in [(2, &[Leave(0)]), (3, &[Leave(0)]), (3, &[Leave(1)])] {
        search::check(Bounds { producers, changes, ..ACROSS }, BOTH);
    }
}

#[test]
fn a_handover_by_real_asks_survives_a_crash() {
    let bounds = Bounds { producers: 2, forged_asks: false, restarts: &[Disk::Good], ..ACROSS };
    search::check(Bounds { changes: &[Join], ..bounds }, BOTH);
    search::check(Bounds { changes: &[Leave(0)], ..bounds }, BOTH);
}

/// The last committee has nobody in common with the first.
const REPLACED: Bounds =
    Bounds { producers: 1, changes: &[Join, Leave(0)], rounds: &[1, SECOND, THIRD], ..ACROSS };

#[test]
fn a_replacement_in_two_changes_undoes_no_block() {
    search::check(REPLACED, &["final", "final after a change", "final after two changes"]);
}

#[test]
#[should_panic = "conflicting Confirm"]
fn a_second_change_before_the_first_has_made_a_final_block_would_fork() {
    search::check(Bounds { hasty: true, ..REPLACED }, &[]);
}

const WIPED: Bounds = Bounds {
    forged_asks: false,
    restarts: &[Disk::Empty],
    restarter: Some(0),
    changes: &[Leave(2)],
    ..ACROSS
};

#[test]
fn a_producer_that_is_wiped_in_a_handover_never_votes_twice() {
    search::check(Bounds { rounds: &[SECOND], ..WIPED }, &["final after a change"]);
}

#[test]
fn a_wiped_founder_never_votes_twice_in_later_rounds_of_the_new_committee() {
    let bounds = Bounds { producers: 4, changes: &[Leave(3)], rounds: &[SECOND + 2], ..WIPED };
    search::check(bounds, &["final after a change"]);
}

#[test]
fn a_founder_or_a_newcomer_that_is_wiped_in_a_handover_recovers_and_never_votes_twice() {
    let bounds = Bounds { producers: 2, changes: &[Join], rounds: &[SECOND + 2], ..WIPED };
    for restarter in [Some(1), Some(2)] {
        search::check(Bounds { restarter, ..bounds }, &["final after a change", "recovery"]);
    }
}

/// The liar leads the first round of both epochs. Two final quorums have one more producer in common.
const LIED_TO: Bounds =
    Bounds { final_quorum: Some(3), liars: &[1], rounds: &[1, SECOND + 1], ..ACROSS };

#[test]
#[ignore = "a larger search"]
fn large_final_blocks_survive_a_liar_while_a_fourth_joins() {
    search::check(Bounds { changes: &[Join], ..LIED_TO }, BOTH);
}

#[test]
#[ignore = "a larger search"]
fn large_final_blocks_survive_a_liar_while_a_fourth_leaves() {
    let bounds = Bounds { producers: 4, changes: &[Leave(3)], rounds: &[1, SECOND], ..LIED_TO };
    search::check(bounds, BOTH);
}

#[test]
#[ignore = "a larger search"]
fn large_final_blocks_survive_a_liar_while_a_fifth_joins() {
    search::check(Bounds { producers: 4, final_quorum: None, changes: &[Join], ..LIED_TO }, BOTH);
}

#[test]
#[ignore = "a larger search"]
fn large_a_wiped_disk_undoes_no_block_of_either_epoch() {
    let bounds = Bounds { producers: 2, changes: &[Join], rounds: &[1, SECOND + 2], ..WIPED };
    let seen = &["final", "final after a change", "recovery"];
    search::check(Bounds { restarter: Some(1), ..bounds }, seen);
}
