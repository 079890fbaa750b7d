//! Searches in slots so short that producers linger. Each demands to have seen how that can end.
//!
//! Nobody lingers in a thin committee, so these have two producers, four, or three that are all needed.

use marrowgate_types::Round;

use crate::producer::Disk;
use crate::support::Seat::{Join, Leave};
use crate::{Bounds, UNANIMOUS, search};

const SECOND: u64 = Round::first_of(1).0;

const OF_THREE: Bounds = Bounds { short_slots: true, ..UNANIMOUS };
const OF_TWO: Bounds = Bounds { producers: 2, final_quorum: None, ..OF_THREE };
const OF_FOUR: Bounds = Bounds { producers: 4, ..OF_THREE };

const CRASH: &str = "a crash in lingering";
const ACROSS: &str = "lingering across a change";

fn check(bounds: Bounds, also: &[&str]) {
    search::check(bounds, &[&["final", "lingering pays", "lingering runs out"], also].concat());
}

#[test]
fn a_crash_while_lingering_undoes_nothing() {
    check(Bounds { restarts: &[Disk::Good], ..OF_THREE }, &[CRASH, "prepared fork"]);
}

#[test]
#[ignore = "a larger search"]
fn large_real_time_outs_and_a_lost_disk_while_lingering_undo_nothing() {
    for restarts in [&[Disk::Good], &[Disk::Empty], &[Disk::Copy]] {
        let bounds = Bounds { restarts, forged_asks: false, rounds: &[1, 2, 3], ..OF_TWO };
        check(bounds, &[CRASH, "a time-out in lingering"]);
    }
}

#[test]
fn four_that_linger_survive_a_liar() {
    for liars in [&[1], &[2]] {
        check(Bounds { liars, ..OF_FOUR }, &["prepared fork"]);
    }
}

#[test]
fn lingering_for_the_last_block_of_an_epoch_undoes_nothing() {
    for changes in [&[Join], &[Leave(0)]] {
        let bounds = Bounds { final_quorum: None, changes, rounds: &[1, SECOND], ..OF_THREE };
        check(bounds, &[ACROSS, "final after a change"]);
    }
}

#[test]
#[ignore = "a larger search"]
fn large_a_handover_by_real_asks_while_lingering_undoes_nothing() {
    let bounds = Bounds { changes: &[Leave(0)], rounds: &[1, 2, SECOND], ..OF_TWO };
    let bounds = Bounds { restarts: &[Disk::Good], forged_asks: false, ..bounds };
    check(bounds, &[CRASH, "a handover in lingering", "final after a change"]);
}

#[test]
#[ignore = "a larger search"]
fn large_a_third_joins_while_two_linger_and_one_crashes() {
    let bounds = Bounds { changes: &[Join], rounds: &[1, 2, SECOND], ..OF_TWO };
    let bounds = Bounds { restarts: &[Disk::Good], ..bounds };
    check(bounds, &[CRASH, "a handover in lingering", "final after a change"]);
}

#[test]
#[ignore = "a larger search"]
fn large_a_crash_while_lingering_across_a_change_undoes_nothing() {
    let bounds = Bounds { final_quorum: None, rounds: &[1, SECOND], ..OF_THREE };
    let bounds = Bounds { changes: &[Leave(0)], restarts: &[Disk::Good], ..bounds };
    check(bounds, &[CRASH, ACROSS, "final after a change"]);
}

#[test]
#[ignore = "a larger search"]
fn large_three_linger_over_three_rounds() {
    check(Bounds { rounds: &[1, 2, 3], ..OF_THREE }, &["prepared fork"]);
}

#[test]
#[ignore = "a larger search"]
fn large_an_old_disk_while_lingering_undoes_no_final_block() {
    let bounds = Bounds { restarts: &[Disk::Old], restarter: Some(0), ..OF_THREE };
    check(bounds, &[CRASH, "confirmed fork"]);
}
