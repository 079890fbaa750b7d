//! Searches in which producers vouch for blocks that they have logged and not run.
//!
//! At each step the adversary chooses how far a laggard has run, and whether it has logged the rest. It may
//! choose less than at the step before, as after a power cut. Byzantine producers also sign false roots.

use marrowgate_types::Round;

use crate::producer::Disk;
use crate::support::Seat::{Join, Leave};
use crate::{Bounds, PACED, THREE, UNANIMOUS, search};

const SECOND: u64 = Round::first_of(1).0;
const VOUCHES: &[&str] = &["final", "a vouched Confirm", "a vouched Finalize"];

fn check(bounds: Bounds, also: &[&str]) {
    search::check(bounds, &[VOUCHES, also].concat());
}

#[test]
fn laggards_undo_no_confirmed_block() {
    check(Bounds { laggards: &[0, 1, 2], ..UNANIMOUS }, &["prepared fork"]);
}

#[test]
#[ignore = "a larger search"]
fn large_a_laggards_crash_undoes_nothing() {
    let bounds = Bounds { laggards: &[0, 1, 2], restarts: &[Disk::Good], ..UNANIMOUS };
    check(Bounds { restarter: Some(2), ..bounds }, &["prepared fork"]);
}

#[test]
fn fewer_than_a_majority_get_no_false_root_past_laggards() {
    for producers in [3, 4] {
        check(
            Bounds { producers, laggards: &[0, 2, 3], liars: &[1], rounds: &[1], ..UNANIMOUS },
            &[],
        );
    }
}

#[test]
#[ignore = "a larger search"]
fn large_laggards_final_blocks_agree_when_a_byzantine_producer_leads_twice() {
    let bounds = Bounds { laggards: &[0, 2], liars: &[1], rounds: &[1, 4], ..UNANIMOUS };
    check(bounds, &["confirmed fork"]);
}

/// This is the price of vouching. Without it, a false root needs a final quorum.
#[test]
fn a_byzantine_majority_makes_a_false_root_final_only_with_a_laggard() {
    let bounds = Bounds { liars: &[1, 2], rounds: &[1], ..UNANIMOUS };
    search::check(bounds, &["final"]);
    search::check(Bounds { laggards: &[0], ..bounds }, &["a false root is final"]);
}

#[test]
fn nobody_vouches_in_a_handover() {
    for changes in [&[Join], &[Leave(0)]] {
        let bounds = Bounds { changes, laggards: &[0, 1, 2, 3], final_quorum: None, ..THREE };
        search::check(Bounds { rounds: &[1, SECOND], ..bounds }, &["final after a change"]);
    }
}

#[test]
#[ignore = "a larger search"]
fn large_a_laggard_is_a_witness_and_a_wiped_one_never_votes_twice() {
    let bounds = Bounds { laggards: &[0, 2], restarts: &[Disk::Empty], rounds: &[3], ..PACED };
    check(bounds, &["recovery"]);
}

#[test]
#[ignore = "a larger search"]
fn large_laggards_vouch_again_once_a_handover_is_over() {
    let bounds = Bounds { producers: 2, changes: &[Join], final_quorum: None, ..THREE };
    let bounds = Bounds { laggards: &[0, 1, 2], rounds: &[1, SECOND, SECOND + 1], ..bounds };
    check(bounds, &["vouching after a change"]);
}

#[test]
#[ignore = "a larger search"]
fn large_a_laggards_old_disk_undoes_no_final_block() {
    let bounds = Bounds { restarts: &[Disk::Old], restarter: Some(0), ..UNANIMOUS };
    check(Bounds { laggards: &[0, 1, 2], ..bounds }, &["confirmed fork"]);
}
