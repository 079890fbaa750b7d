//! Waits that no rule can end safely.
//!
//! Each test gives a connected majority two pasts. In one the absent producers have only crashed. In the
//! other they went on with some of the majority, who have since lost that part of their disks. The majority
//! has the same disks after both, and hears from nobody else, so any rule acts alike in both. A rule that goes
//! on after the first therefore contradicts a block of the second.

use marrowgate_types::BlockRef;

use crate::sim::Sim;

const SLOT_MS: u64 = 2_000;

#[derive(Clone, Copy)]
enum Seat {
    /// It keeps its disk, and has been down since the cut.
    Away,
    /// It comes back on an empty disk.
    Wiped,
    /// It comes back on the disk that it had at the cut: its own after a crash, or else a snapshot.
    Restarted,
    Absent,
}

/// The committee as the majority comes together, after the others have crashed or have `gone_on`.
fn past(seats: &[Seat], gone_on: bool) -> Sim {
    let mut sim = Sim::running(seats.len(), SLOT_MS, 0);
    sim.run(SLOT_MS - sim.now % SLOT_MS + SLOT_MS / 2);
    let at_the_cut: Vec<_> = sim.nodes.iter().map(|node| node.disk.clone()).collect();
    for (index, seat) in seats.iter().enumerate() {
        if matches!(seat, Seat::Away) || !gone_on {
            sim.stop(index);
        }
    }
    sim.run(10 * SLOT_MS);
    (0..seats.len()).for_each(|index| sim.stop(index));
    for (index, (seat, disk)) in seats.iter().zip(at_the_cut).enumerate() {
        match seat {
            Seat::Away => sim.restart(index),
            Seat::Wiped => sim.restart_on(index, sim.empty_disk()),
            Seat::Restarted => sim.restart_on(index, disk),
            Seat::Absent => {}
        }
    }
    sim
}

/// Checks that the majority cannot tell the pasts apart, that the second has a block at some `level`
/// which none of them holds, and that they reach that level with no block until the others are back.
fn assert_no_safe_way_on(seats: &[Seat], level: fn(&Sim) -> BlockRef) {
    let majority: Vec<_> =
        (0..seats.len()).filter(|&it| !matches!(seats[it], Seat::Absent)).collect();
    assert!(2 * majority.len() > seats.len());
    let (mut harmless, harmful) = (past(seats, false), past(seats, true));
    for &index in &majority {
        let (record, blocks) = harmful.nodes[index].disk.contents();
        assert!(!blocks.contains(&level(&harmful).hash));
        assert_eq!((record, blocks), harmless.nodes[index].disk.contents());
    }
    let before = level(&harmless);
    assert!(level(&harmful).height > before.height);
    harmless.run(20 * SLOT_MS);
    assert_eq!(level(&harmless), before);
    harmless.heal_and_demand_progress();
}

#[test]
fn a_bare_majority_of_an_odd_number_cannot_go_on_with_a_wiped_disk_among_it() {
    use Seat::{Absent, Away, Wiped};
    assert_no_safe_way_on(&[Away, Wiped, Absent], |sim| sim.watch.finalized);
    assert_no_safe_way_on(&[Away, Away, Wiped, Absent, Absent], |sim| sim.watch.confirmed);
}

#[test]
fn a_bare_majority_of_an_even_number_cannot_go_on_with_a_wiped_and_a_restarted_one_among_it() {
    use Seat::{Absent, Away, Restarted, Wiped};
    assert_no_safe_way_on(&[Away, Restarted, Wiped, Absent], |sim| sim.watch.finalized);
    let six = [Away, Away, Restarted, Wiped, Absent, Absent];
    assert_no_safe_way_on(&six, |sim| sim.watch.confirmed);
}

#[test]
fn two_of_three_cannot_make_a_block_final_once_one_has_restarted() {
    use Seat::{Absent, Away, Restarted};
    assert_no_safe_way_on(&[Away, Restarted, Absent], |sim| sim.watch.finalized);
}
