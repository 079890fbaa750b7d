//! An exhaustive search of the rules of recovery, in a model that shares no code with the product.
//!
//! The adversary picks every quorum, so any machine may be off or cut off at any time. It also plays
//! all operators, who may assemble rival files and join any file, old or new, in any order. Disks are
//! lost without limit, and every block that was ever made can be shown to anyone, as a follower of a
//! lost branch or a backup would show it. A change of seats is decided, asked for and handed over in
//! separate moves, so a restart can fall between them.
//!
//! A block is made in one move. The search in `../model` has the rounds and locks of the real machine,
//! but one restart only.
//!
//! 1. A disk is sound or blank. A blank producer votes only after a recovery from sound witnesses, or a restart.
//! 2. A stopped node signs a card of what it holds. Starting the node voids the card.
//! 3. The cards make one file, which names a base and a committee. Its hash is the new timeline's id.
//! 4. A restart is lossless if a majority of the base's committee gave sound cards, and the base covers
//!    their locks. It opens once such a majority has joined. In a handover that goes for both committees.
//! 5. Only a join changes a node's timeline. It uses up the card, and without one the node joins blank.
//! 6. The id is in every handshake and vote. An earlier timeline counts only up to the base.
//! 7. Within a timeline, every final certificate is a fact, whoever shows it.
//! 8. A join discards blocks only if a lossy restart lies between the disk's timeline and the new one.

mod moves;
mod properties;
mod search;
mod state;

use properties::Violation::{self, FalseClaim, Fork, SilentLoss, Stray, Stuck};

/// A rule that is left out or loosened, to show that it is needed and that the search notices.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Weakening {
    MarklessDisksVoteOnceAllAnswer,
    OneWitnessTooFew,
    WitnessesOfOneCommittee,
    CardOutlivesARun,
    OnlyAVoteVoidsACard,
    NoNewTimeline,
    IdIsACounter,
    IdCoversOnlyBaseAndCommittee,
    BaseIsTheLastFinalBlock,
    RoundsAloneCoverLocks,
    OneCardTooFew,
    BlankCardsCount,
    CardsOfAnUnopenedTimelineCount,
    OnlyTheBasesCommitteeCounts,
    NoOpeningQuorum,
    FileAloneGivesAVote,
    CardServesTwoFiles,
    RestartIsFollowedUnasked,
    NoIdInVotes,
    NoIdInTheHandshake,
    EndedTimelinesCountPastTheBase,
    EndedTimelinesHandOver,
    JumpNeedsOldHashes,
    JoinDiscardsUnasked,
}

/// The bounds of one search. Within them, runs of any length are covered.
#[derive(Debug, Clone, Copy)]
struct Case {
    founders: usize,
    /// How many of those are Byzantine.
    byzantine: usize,
    /// Followers that may get a seat.
    spares: usize,
    blocks: u32,
    restarts: u32,
    changes: u32,
    /// Beside a Byzantine producer, a lost disk counts as a second one.
    loses_disks: bool,
    /// Whether restarts that may lose blocks are tried too.
    has_lossy: bool,
    weakening: Option<Weakening>,
}

/// So many founders and spares, with so many blocks, restarts and changes.
fn case([founders, spares]: [usize; 2], [blocks, restarts, changes]: [u32; 3]) -> Case {
    let (byzantine, loses_disks, has_lossy, weakening) = (0, true, true, None);
    Case {
        founders,
        byzantine,
        spares,
        blocks,
        restarts,
        changes,
        loses_disks,
        has_lossy,
        weakening,
    }
}

impl Case {
    fn lossless(self) -> Self {
        Self { has_lossy: false, ..self }
    }

    fn with_byzantine(self, byzantine: usize) -> Self {
        Self { byzantine, loses_disks: false, ..self }
    }

    fn holds(self) {
        if let Some((violation, story)) = search::find(&self, &Violation::ALL) {
            panic!("counterexample: {violation:?} in {self:?}\n{story}");
        }
    }

    fn gives(self, violation: Violation) {
        let found = search::find(&self, &[violation]);
        let (_, story) = found.unwrap_or_else(|| panic!("no {violation:?} in {self:?}"));
        println!("{violation:?} with {:?}\n{story}\n", self.weakening);
    }

    fn needs(self, weakening: Weakening, violation: Violation) {
        Self { weakening: Some(weakening), ..self }.gives(violation);
    }
}

#[test]
fn restarts_and_lost_disks_break_nothing() {
    case([3, 0], [2, 2, 0]).holds();
    case([4, 0], [3, 1, 0]).holds();
}

#[test]
fn a_restart_at_any_moment_of_a_handover_breaks_nothing() {
    case([1, 1], [3, 1, 1]).holds();
    case([2, 1], [3, 1, 1]).holds();
    case([3, 1], [3, 1, 1]).lossless().holds();
}

#[test]
fn a_byzantine_producer_forks_no_timeline_and_takes_no_final_block_from_a_lossless_restart() {
    case([4, 0], [3, 2, 0]).with_byzantine(1).holds();
    case([5, 0], [3, 1, 0]).with_byzantine(1).holds();
}

#[test]
fn a_byzantine_producer_breaks_nothing_in_a_handover() {
    case([4, 1], [3, 1, 1]).with_byzantine(1).lossless().holds();
    case([5, 0], [3, 1, 1]).with_byzantine(1).lossless().holds();
}

/// A majority of five and a final quorum of four have only one in common.
#[test]
fn in_a_handover_a_lossless_restart_needs_a_majority_of_both_committees() {
    let case = case([5, 0], [3, 1, 1]).with_byzantine(1).lossless();
    case.needs(Weakening::OnlyTheBasesCommitteeCounts, FalseClaim);
}

/// A majority and a final quorum of seven have only two in common, though two final quorums have three.
#[test]
fn two_byzantine_producers_of_seven_fork_no_timeline_but_can_make_the_claim_false() {
    case([7, 0], [3, 0, 0]).with_byzantine(2).holds();
    case([7, 0], [2, 1, 0]).with_byzantine(2).lossless().gives(FalseClaim);
}

#[test]
fn a_blank_disk_must_recover_from_enough_sound_witnesses() {
    case([4, 0], [2, 0, 0]).needs(Weakening::MarklessDisksVoteOnceAllAnswer, Fork);
    case([1, 1], [2, 0, 1]).needs(Weakening::MarklessDisksVoteOnceAllAnswer, Fork);
    case([3, 0], [2, 0, 0]).needs(Weakening::OneWitnessTooFew, Fork);
    case([4, 1], [3, 0, 1]).needs(Weakening::WitnessesOfOneCommittee, Fork);
}

#[test]
fn any_start_must_void_a_card() {
    case([3, 0], [2, 1, 0]).needs(Weakening::CardOutlivesARun, FalseClaim);
    case([5, 0], [2, 1, 0]).lossless().needs(Weakening::OnlyAVoteVoidsACard, FalseClaim);
}

#[test]
fn every_restart_needs_an_id_of_its_own() {
    case([3, 0], [2, 1, 0]).needs(Weakening::NoNewTimeline, Fork);
    case([3, 1], [1, 1, 1]).needs(Weakening::NoNewTimeline, Stray);
    case([3, 0], [2, 2, 0]).needs(Weakening::IdIsACounter, Fork);
    case([1, 0], [2, 2, 0]).needs(Weakening::IdCoversOnlyBaseAndCommittee, Fork);
}

#[test]
fn every_condition_of_a_lossless_restart_is_needed() {
    let [of_three, of_five] = [3, 5].map(|it| case([it, 0], [2, 1, 0]).lossless());
    of_three.needs(Weakening::OneCardTooFew, FalseClaim);
    of_three.needs(Weakening::BlankCardsCount, FalseClaim);
    of_five.needs(Weakening::BaseIsTheLastFinalBlock, FalseClaim);
    of_five.needs(Weakening::NoOpeningQuorum, FalseClaim);
    let twice = Case { restarts: 2, loses_disks: false, ..of_five };
    twice.needs(Weakening::CardsOfAnUnopenedTimelineCount, FalseClaim);
}

#[test]
fn the_base_must_descend_from_every_hard_lock() {
    let case = case([4, 1], [4, 1, 1]).with_byzantine(1).lossless();
    case.needs(Weakening::RoundsAloneCoverLocks, FalseClaim);
}

#[test]
fn only_a_join_that_uses_up_a_card_may_give_a_vote() {
    case([3, 0], [2, 1, 0]).needs(Weakening::FileAloneGivesAVote, Fork);
    case([3, 0], [2, 1, 0]).needs(Weakening::RestartIsFollowedUnasked, Stuck);
    let twice = Case { loses_disks: false, ..case([5, 0], [2, 2, 0]).lossless() };
    twice.needs(Weakening::CardServesTwoFiles, FalseClaim);
}

/// The producers run again after their cards, and make a block.
#[test]
fn a_join_must_refuse_to_discard_blocks_for_a_lossless_restart() {
    case([3, 0], [2, 1, 0]).lossless().needs(Weakening::JoinDiscardsUnasked, SilentLoss);
}

#[test]
fn timelines_must_not_mix() {
    case([3, 0], [1, 1, 0]).needs(Weakening::NoIdInVotes, Stray);
    case([3, 0], [2, 1, 0]).needs(Weakening::NoIdInTheHandshake, Fork);
    case([3, 0], [1, 1, 0]).needs(Weakening::EndedTimelinesCountPastTheBase, Stray);
    case([3, 0], [3, 1, 1]).needs(Weakening::EndedTimelinesHandOver, Fork);
}

#[test]
fn a_certificate_must_be_proof_enough_for_a_jump() {
    case([3, 0], [1, 0, 0]).needs(Weakening::JumpNeedsOldHashes, Stuck);
}

#[test]
#[ignore = "a larger search"]
fn large_rival_restarts_and_changes_break_nothing() {
    case([1, 1], [4, 2, 2]).holds();
    case([2, 1], [3, 2, 1]).holds();
}

#[test]
#[ignore = "a larger search"]
fn large_five_machines_break_nothing() {
    case([5, 0], [3, 1, 0]).holds();
    case([4, 1], [3, 1, 1]).holds();
    case([5, 0], [2, 2, 0]).lossless().holds();
}

#[test]
#[ignore = "a larger search"]
fn large_two_changes_and_a_restart_break_nothing() {
    case([3, 1], [4, 1, 2]).holds();
}

#[test]
#[ignore = "a larger search"]
fn large_a_byzantine_producer_breaks_nothing_in_a_longer_handover() {
    case([4, 1], [4, 1, 1]).with_byzantine(1).lossless().holds();
    case([5, 0], [4, 1, 1]).with_byzantine(1).lossless().holds();
}
