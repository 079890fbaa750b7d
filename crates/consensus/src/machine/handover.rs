//! Passing from one epoch's committee to the next.
//!
//! A change is made final like any block, and until then nothing here knows of it. The caller then
//! reports the next committee, and these rules lead to it:
//!
//! 1. A round belongs to one epoch, whose committee leads it. Only that committee's votes count in it.
//! 2. The first round of an epoch is entered only when a majority of the committee before it has
//!    asked for that. So a producer that loses its disk finds a witness of how far it may have got.
//! 3. Rounds go on rising, and locks carry on. Each quorum of the new committee meets each of the
//!    old, since they differ by one seat at most. So a newcomer needs no locks.
//! 4. A recovery needs its witnesses in both committees, until the new one has made a block final.
//! 5. One that leaves casts no vote once it has entered the next epoch, and stays as a witness.

use std::sync::Arc;

use marrowgate_types::{Committee, Committees, Locks, Round};

use super::Consensus;
use crate::pacing::Timing;
use crate::record::{raise, round_of};
use crate::{Chain, Entry};

impl Consensus {
    /// Takes the committees again, after a further change has been seen to be final. The caller keeps
    /// that proof with the next record that it saves, or a power cut could leave nobody who has it.
    pub fn set_committees(&mut self, committees: Committees) {
        if committees.latest().epoch() > self.committees.latest().epoch() {
            let ever = committees.latest().roster().len();
            self.committees = committees;
            self.tally.make_room(ever);
            self.peers.make_room(ever);
            self.recall_record();
            self.follow_restart();
            self.follow_committees();
            (self.due.challenge, self.status_changed) = (0, true);
        }
    }

    /// The committee of the round that it has entered.
    pub fn committee(&self) -> &Arc<Committee> {
        self.committees.of(self.round()).expect("no round of an unknown epoch is entered")
    }

    /// Whether `round` is of a known epoch of this timeline. The base stands for all earlier ones.
    pub(super) fn knows(&self, round: Round) -> bool {
        let is_earlier = self.committees.restart().is_some_and(|it| round.epoch() < it.epoch());
        !is_earlier && self.committees.of(round).is_some()
    }

    pub(super) fn has_seat(&self) -> bool {
        self.committee().has(self.me)
    }

    /// The first round of the next epoch, if its committee is known.
    pub(super) fn handover_round(&self) -> Option<Round> {
        Some(Round::first_of(self.round().epoch() + 1)).filter(|&first| self.knows(first))
    }

    /// Takes in what the record of its start proves. A disk may have lost a handover that its record rests on, and
    /// that part then waits until a peer has shown the handover again.
    pub(super) fn recall_record(&mut self) {
        let Some(record) = self.unrecalled.take() else { return };
        self.add_votes(record.last_vote);
        self.add_certificates(&record.soft_lock);
        self.add_anchor(&record.hard_lock);
        self.add_entry(&record.entry);
        self.unrecalled =
            Some(record).filter(|it| self.committees.of(it.furthest_round()).is_none());
    }

    /// Takes in the last emergency restart, if there has been one on this timeline.
    pub(super) fn follow_restart(&mut self) {
        let Locks { soft, hard } = self.committees.pledged_locks().clone();
        soft.iter().chain(&hard).for_each(|it| _ = raise(&mut self.record.soft_lock, it));
        hard.iter().for_each(|it| _ = raise(&mut self.record.hard_lock, it));
        self.add_certificates(&soft);
        self.add_anchor(&hard);
        self.enter(Entry::Restart(self.committees.restarted_at().epoch()));
    }

    /// Tells the parts that count producers which of them count now.
    pub(super) fn follow_committees(&mut self) {
        let current = self.committee().clone();
        let active = self.committees.with_final(round_of(&self.certified.finalized));
        self.restart.follow(&current, active.active());
        self.peers.seat(current);
    }

    /// Rule 5, on entering an epoch.
    pub(super) fn retire_if_unseated(&mut self) {
        if self.committee().has_retired(self.me) {
            self.record.floor = self.record.floor.max(self.round());
            self.unsaved.get_or_insert_default();
        }
    }

    /// Whether an answer would show it as retired while a crash could still undo that.
    pub(super) fn is_retiring(&self) -> bool {
        self.committee().has_retired(self.me) && (self.unsaved.is_some() || self.saving.is_some())
    }

    /// Fits the pace to the slots of the block that comes next.
    pub(super) fn follow_slots(&mut self, chain: &impl Chain) {
        let slots = chain.slots_after(&self.tip()).map(Timing::new);
        if let Some(timing) = slots.filter(|timing| *timing != self.timing) {
            self.timing = timing;
            self.pacing.retime(timing);
        }
    }
}
