//! Restarts of the chain, against the real machine's rounds, locks and handovers.
//!
//! A producer that gives a card and joins signs nothing more on its timeline. Any stage of any search can
//! therefore end in a restart, and every search checks that each one which would be called lossless is so.
//! The searches here weaken that rule, and run the machine on the timeline that a restart begins.

use std::collections::BTreeSet;

use marrowgate_consensus::Record;
use marrowgate_types::{BlockRef, Committee, Phase, ProducerId, Round};

use crate::adversary::Adversary;
use crate::producer::{Disk, World};
use crate::support::Seat::{Join, Leave, Restart};
use crate::{Bounds, PACED, THREE, UNANIMOUS, search};

/// When a restart is called lossless.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lossless {
    /// A majority of the base's committee has sound disks, and the base covers their locks. In a handover they
    /// must be a majority of the other committee too, or all who sit in both.
    ByTheRule,
    WithOneCardTooFew,
    WithBlankDisks,
    WithoutSoftLocks,
    /// In a handover, the other committee is not asked.
    OfOneCommittee,
}

/// What a producer's card shows of its record.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Card {
    is_sound: bool,
    soft_lock: Round,
    hard_lock: Option<BlockRef>,
}

impl Card {
    pub(crate) fn of(record: Option<&Record>) -> Self {
        Self {
            is_sound: record.is_some_and(|it| !it.is_behind() && !it.is_unproven()),
            soft_lock: record.and_then(Record::soft_lock).map_or(Round::ZERO, |it| it.block.round),
            hard_lock: record.and_then(Record::hard_lock).map(|it| it.block),
        }
    }

    /// The base's own card shows that it descends from a `finalized` block.
    fn vouches_for(&self, world: &World, base: &BlockRef, finalized: Round) -> bool {
        let rule = world.bounds.lossless;
        (self.is_sound || rule == Lossless::WithBlankDisks)
            && (self.soft_lock <= base.round || rule == Lossless::WithoutSoftLocks)
            && self
                .hard_lock
                .is_none_or(|it| it.round < finalized || world.tree.descends(base, &it))
    }
}

/// The fewest producers that a majority has in common with a quorum of the same committee.
fn least_overlap(world: &World, phase: Phase) -> usize {
    let committees = world.setup.known.iter().map(|it| it.latest());
    let overlaps = committees.map(|it| it.majority() + it.quorum(phase) - it.size());
    overlaps.min().expect("there is a committee")
}

/// Tries every certified block as a base, with the best of the `cards` that each honest producer can give.
/// It gives what it has seen, or the block that a lossless restart would lose.
pub(crate) fn check_restarts(
    world: &World,
    adversary: &Adversary,
    cards: &[(ProducerId, BTreeSet<Card>)],
) -> Result<Vec<&'static str>, String> {
    let (bounds, mut seen) = (world.bounds, Vec::new());
    let certified = |phase| {
        adversary.certificates.iter().filter(move |it| it.phase == phase).map(|it| it.block)
    };
    let faults = bounds.liars.len() + bounds.count(Disk::Old);
    // A timeline that has made no block gives no lossless restart.
    let first = Some(world.setup.genesis).filter(|_| world.setup.first_epoch() == 0);
    for base in certified(Phase::Prepare).chain(first) {
        let finals = certified(Phase::Finalize).filter(|it| world.tree.descends(&base, it));
        let finalized = finals.map(|it| it.round).max().unwrap_or(Round::ZERO);
        let vouches = |id: &ProducerId| {
            let honest = cards.iter().find(|it| it.0 == *id);
            honest
                .is_none_or(|it| it.1.iter().any(|card| card.vouches_for(world, &base, finalized)))
        };
        let (committee, epoch) = (world.setup.voters(base.round), base.round.epoch() as usize);
        let is_settled = epoch == world.setup.first_epoch() || finalized.epoch() == epoch as u64;
        let outgoing = epoch.checked_sub(1).filter(|_| !is_settled);
        let others = [outgoing, Some(epoch + 1)].into_iter().flatten();
        let others = others.filter(|_| bounds.lossless != Lossless::OfOneCommittee);
        let others = others.filter_map(|it| Some(&**world.setup.known.get(it)?.latest()));
        let spared = usize::from(bounds.lossless == Lossless::WithOneCardTooFew);
        let are_enough = |other: &Committee| {
            let shared = || other.ids().filter(|&id| committee.has(id));
            shared().filter(vouches).count() + spared >= other.majority().min(shared().count())
        };
        if !others.chain([committee]).all(are_enough) {
            continue;
        }
        for phase in [Phase::Confirm, Phase::Finalize] {
            let lost = certified(phase).find(|it| !world.tree.descends(&base, it));
            if let Some(lost) = lost.filter(|_| faults < least_overlap(world, phase)) {
                return Err(format!(
                    "a lossless restart loses a block: {phase:?} {lost:?}, base {base:?}"
                ));
            }
        }
        let is_only_prepared = base.height.0 > 0 && certified(Phase::Confirm).all(|it| it != base);
        let is_half_done =
            certified(Phase::Prepare).any(|it| it.round.epoch() > base.round.epoch());
        seen.extend(is_only_prepared.then_some("a base that is only prepared"));
        seen.extend(is_half_done.then_some("a restart in a handover"));
    }
    Ok(seen)
}

const SECOND: u64 = Round::first_of(1).0;
const THIRD: u64 = Round::first_of(2).0;

#[test]
fn a_lossless_restart_at_any_moment_of_a_handover_loses_no_block() {
    for changes in [&[Join], &[Leave(0)]] {
        let bounds = Bounds { final_quorum: None, changes, rounds: &[1, SECOND], ..THREE };
        search::check(bounds, &["a base that is only prepared", "a restart in a handover"]);
    }
}

#[test]
#[should_panic = "a lossless restart loses a block: Confirm"]
fn one_card_too_few_would_lose_a_block() {
    search::check(Bounds { lossless: Lossless::WithOneCardTooFew, ..THREE }, &[]);
}

#[test]
#[should_panic = "a lossless restart loses a block: Confirm"]
fn the_card_of_a_blank_disk_would_hide_a_block() {
    search::check(
        Bounds { lossless: Lossless::WithBlankDisks, restarts: &[Disk::Copy], ..PACED },
        &[],
    );
}

#[test]
#[should_panic = "a lossless restart loses a block: Confirm"]
fn a_base_that_covered_only_the_hard_locks_would_lose_a_block() {
    search::check(Bounds { lossless: Lossless::WithoutSoftLocks, ..UNANIMOUS }, &[]);
}

/// A majority of five and a final quorum of the four who stay have only one in common.
const FIFTH_LEAVES: Bounds = Bounds {
    producers: 5,
    final_quorum: None,
    liars: &[0],
    changes: &[Leave(4)],
    rounds: &[SECOND + 1],
    ..THREE
};

#[test]
fn a_byzantine_card_hides_no_final_block_while_a_fifth_leaves() {
    search::check(FIFTH_LEAVES, &["final after a change", "a restart in a handover"]);
}

#[test]
#[should_panic = "a lossless restart loses a block: Finalize"]
fn a_majority_of_only_the_bases_committee_would_lose_a_final_block() {
    search::check(Bounds { lossless: Lossless::OfOneCommittee, ..FIFTH_LEAVES }, &[]);
}

/// Every producer has joined a lossless restart.
const LATER: Bounds = Bounds { changes: &[Restart], rounds: &[SECOND, SECOND + 1], ..THREE };

#[test]
fn a_later_timeline_survives_a_crash_and_a_byzantine_producer() {
    let seen = &["final", "prepared fork"];
    search::check(Bounds { restarts: &[Disk::Good], restarter: Some(0), ..LATER }, seen);
    search::check(Bounds { producers: 4, final_quorum: Some(3), liars: &[1], ..LATER }, seen);
}

#[test]
fn a_disk_that_is_lost_on_a_later_timeline_recovers_and_never_votes_twice() {
    let bounds = Bounds { restarts: &[Disk::Empty], restarter: Some(1), ..LATER };
    for (rounds, seen) in [(&[SECOND], "final"), (&[SECOND + 2], "recovery")] {
        search::check(Bounds { rounds, forged_asks: false, ..bounds }, &[seen]);
    }
}

#[test]
fn a_handover_on_a_later_timeline_undoes_no_block() {
    for changes in [&[Restart, Join], &[Restart, Leave(0)]] {
        let bounds = Bounds { final_quorum: None, changes, rounds: &[SECOND, THIRD], ..THREE };
        search::check(bounds, &["final", "final after a change"]);
    }
}
