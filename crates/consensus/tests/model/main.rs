//! An exhaustive search of small committees that run the real state machine.
//!
//! The adversary is the network, the clocks and the liars together. It holds everything that honest
//! producers have signed, makes any certificate that those signatures and the liars' allow, and
//! decides who gets what, who times out, and who restarts on which disk.
//!
//! The ignored tests are the larger searches. `plant.sh` shows that the search finds planted bugs.

mod adversary;
mod handover;
mod laggards;
mod lingering;
mod memo;
mod producer;
mod search;
#[path = "../support/mod.rs"]
mod support;
mod timelines;

use marrowgate_types::Phase;
use producer::Disk;
use support::Seat;
use timelines::Lossless;

/// The bounds of one search.
#[derive(Debug, Clone, Copy)]
struct Bounds {
    producers: usize,
    final_quorum: Option<u16>,
    /// Whether slots are so short that producers linger.
    short_slots: bool,
    liars: &'static [u16],
    /// Those who may not have run the blocks that they have heard of.
    laggards: &'static [u16],
    /// The change that starts each further epoch.
    changes: &'static [Seat],
    /// Whether the caller reports a change before the epoch before it has made a block final, which
    /// it must not.
    hasty: bool,
    /// The rounds that may have blocks. Those between can only be skipped.
    rounds: &'static [u64],
    /// Whether the adversary can open any round at will. That covers whatever time-outs could do,
    /// at far less cost, but a wiped producer relies on asks being real.
    forged_asks: bool,
    /// The disks on which some producer may restart, in this order.
    restarts: &'static [Disk],
    /// The only producer that may restart, to keep a search small.
    restarter: Option<u16>,
    /// An old disk or a copy has forgotten the votes from this round and phase on.
    backup_before: (u64, Phase),
    /// Whether a producer that votes but is not yet sure goes on getting answers, which is costly.
    late_answers: bool,
    /// The search goes no further once this many things have been signed.
    most_signed: usize,
    lossless: Lossless,
}

impl Bounds {
    /// How many restarts are on this kind of disk. An unproven one counts as old.
    fn count(&self, kind: Disk) -> usize {
        let is_old = |disk| kind == Disk::Old && disk == Disk::Unproven;
        self.restarts.iter().filter(|&&disk| disk == kind || is_old(disk)).count()
    }
}

const THREE: Bounds = Bounds {
    producers: 3,
    final_quorum: Some(2),
    short_slots: false,
    liars: &[],
    laggards: &[],
    changes: &[],
    hasty: false,
    rounds: &[1, 2],
    forged_asks: true,
    restarts: &[],
    restarter: None,
    backup_before: (1, Phase::Prepare),
    late_answers: false,
    most_signed: usize::MAX,
    lossless: Lossless::ByTheRule,
};
const PACED: Bounds = Bounds { forged_asks: false, ..THREE };
/// The smallest committee in which final needs more votes than confirmed.
const UNANIMOUS: Bounds = Bounds { final_quorum: Some(3), ..THREE };

#[test]
fn confirmed_blocks_agree_under_any_delivery_and_time_outs() {
    search::check(PACED, &["final", "prepared fork"]);
}

#[test]
fn final_blocks_agree_when_a_liar_leads_twice() {
    search::check(
        Bounds { liars: &[1], rounds: &[1, 4], ..UNANIMOUS },
        &["final", "confirmed fork"],
    );
}

#[test]
fn a_restart_undoes_nothing() {
    search::check(Bounds { restarts: &[Disk::Good], ..THREE }, &["final", "prepared fork"]);
}

#[test]
fn a_wiped_producer_never_votes_twice() {
    search::check(
        Bounds { restarts: &[Disk::Empty], rounds: &[3], ..PACED },
        &["final", "recovery"],
    );
}

#[test]
fn of_three_an_old_disk_with_no_sign_undoes_no_final_block() {
    let bounds = Bounds { restarts: &[Disk::Old], rounds: &[1], late_answers: true, ..THREE };
    search::check(bounds, &["final", "confirmed fork"]);
}

#[test]
#[ignore = "a larger search"]
fn large_an_old_disk_with_no_sign_undoes_no_final_block_in_a_later_round() {
    let bounds = Bounds { restarts: &[Disk::Old], restarter: Some(0), late_answers: true, ..THREE };
    search::check(Bounds { most_signed: 18, ..bounds }, &["final", "confirmed fork"]);
}

#[test]
fn of_two_an_old_disk_with_no_sign_undoes_no_confirmed_block() {
    search::check(Bounds { producers: 2, restarts: &[Disk::Old], ..THREE }, &["final"]);
}

#[test]
fn an_unproven_disk_undoes_no_final_block() {
    let bounds = Bounds { restarts: &[Disk::Unproven], rounds: &[1], late_answers: true, ..THREE };
    search::check(bounds, &["final"]);
    search::check(Bounds { producers: 2, rounds: &[1, 2], ..bounds }, &["final"]);
}

#[test]
fn a_copy_votes_only_once_it_has_recovered() {
    search::check(Bounds { restarts: &[Disk::Copy], rounds: &[3], ..PACED }, &["recovery"]);
}

#[test]
#[ignore = "a larger search"]
fn large_copies_are_no_witnesses_for_each_other() {
    search::check(Bounds { restarts: &[Disk::Copy; 2], rounds: &[3], ..PACED }, &["final"]);
}

#[test]
#[ignore = "a larger search"]
fn large_an_old_disk_from_any_moment_of_a_round_undoes_no_final_block() {
    for backup_before in [(1, Phase::Confirm), (1, Phase::Finalize), (2, Phase::Prepare)] {
        let bounds = Bounds { restarts: &[Disk::Old], restarter: Some(0), backup_before, ..THREE };
        search::check(Bounds { most_signed: 18, ..bounds }, &["final"]);
    }
}

#[test]
#[ignore = "a larger search"]
fn large_an_old_disk_that_has_become_sure_undoes_no_final_block() {
    let bounds = Bounds { restarts: &[Disk::Old], rounds: &[3], late_answers: true, ..PACED };
    search::check(bounds, &["final", "confirmed fork", "recovery"]);
}

#[test]
#[ignore = "a larger search"]
fn large_of_four_an_old_disk_with_no_sign_undoes_no_confirmed_block() {
    let bounds = Bounds { producers: 4, final_quorum: Some(3), restarts: &[Disk::Old], ..THREE };
    search::check(Bounds { rounds: &[1], ..bounds }, &["final"]);
}

#[test]
#[ignore = "a larger search"]
fn large_an_old_disk_never_undoes_a_final_block() {
    search::check(Bounds { restarts: &[Disk::Old], ..UNANIMOUS }, &["final", "confirmed fork"]);
}

#[test]
#[ignore = "a larger search"]
fn large_three_producers_over_three_rounds() {
    search::check(Bounds { rounds: &[1, 2, 3], ..THREE }, &["final", "prepared fork"]);
}

#[test]
fn four_producers_survive_a_liar() {
    let bounds = Bounds { producers: 4, final_quorum: Some(3), liars: &[1], ..THREE };
    search::check(bounds, &["final", "prepared fork"]);
}

#[test]
#[ignore = "a larger search"]
fn large_a_witness_restarts_before_a_wipe() {
    let bounds = Bounds { restarts: &[Disk::Good, Disk::Empty], rounds: &[3], ..PACED };
    search::check(bounds, &["final", "recovery"]);
}
