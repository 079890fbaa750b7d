//! The restart rule: when a producer that has just started may vote.
//!
//! An old disk can look like a good one, so every start challenges the others. A producer with a
//! record votes once the answers make a majority with itself. One whose record is lost, is a copy,
//! or is shown to be *behind* by a vote of its own must *recover* first. That needs *witnesses*:
//! enough others to overlap every majority that it could have been part of.
//!
//! - Their first answers fix the *horizon*, one round past any that they had entered or asked for.
//!   It cannot have entered a later round without one of them, so it cast no vote above that.
//! - Their answers after voting above the horizon carry their locks. They can add no vote to its
//!   forgotten ones any more, so those locks cover every certificate that it helped to make.
//!
//! In a [thin](Committee::is_thin) committee every producer recovers after every start. One whose
//! record looks good votes meanwhile, but is not *sure* of its past, and backs no anchor.
//!
//! An *unproven* record may be a copy, and so may those of a majority. Its producer is a witness,
//! but votes only once every other has answered and shown no vote that it lacks, or it has recovered.

use std::collections::BTreeSet;

use marrowgate_types::{Committee, ProducerId, Round, Vote};

use crate::entry::furthest;
use crate::record::raise;
use crate::{Answer, Hindrance, Record, Standing};

#[derive(Debug, Clone)]
enum State {
    /// The record is taken to hold every vote.
    Trusting,
    /// It is recovering, and the horizon is at least this.
    Bounding(Round),
    /// Waiting for witnesses to vote above the horizon.
    Waiting(Round),
    /// It has recovered in this run, from this horizon.
    Recovered(Round),
    /// It has given up recovering, on its operator's word.
    Overruled,
    Halted,
}

#[derive(Debug, Clone)]
pub(crate) struct Restart {
    pub(crate) challenge: [u8; 32],
    state: State,
    /// Who has given the answer that the state needs.
    answered: BTreeSet<ProducerId>,
    /// Who has given any answer.
    greeted: BTreeSet<ProducerId>,
    /// Who has answered, or said that it cannot.
    replied: BTreeSet<ProducerId>,
    trust_disk: bool,
    producers: usize,
    majority: usize,
    witnesses: usize,
}

impl Restart {
    pub(crate) fn new(
        committee: &Committee,
        record: &Record,
        challenge: [u8; 32],
        trust_disk: bool,
    ) -> Self {
        let recovers = record.behind || record.unproven || committee.is_thin() && !trust_disk;
        let (producers, majority) = (committee.size(), committee.majority());
        Self {
            challenge,
            state: if recovers { State::Bounding(record.floor) } else { State::Trusting },
            answered: BTreeSet::new(),
            greeted: BTreeSet::new(),
            replied: BTreeSet::new(),
            trust_disk,
            producers,
            majority,
            witnesses: producers - majority + 1,
        }
    }

    /// A majority with itself, or else all who can answer: of two producers, one that restarts
    /// while the other recovers would otherwise wait for it for ever, and be waited for in turn.
    /// Even then they must overlap every majority, or it cannot know how far the chain has come.
    fn has_enough_answers(&self) -> bool {
        let all_replied = self.replied.len() + 1 == self.producers;
        self.greeted.len() + 1 >= if all_replied { self.witnesses } else { self.majority }
    }

    pub(crate) fn excuse(&mut self, peer: ProducerId, challenge: [u8; 32]) {
        if challenge == self.challenge {
            self.replied.insert(peer);
        }
    }

    pub(crate) fn standing(&self, record: &Record) -> Standing {
        match self.state {
            State::Halted => Standing::Halted,
            State::Recovered(_) | State::Overruled => Standing::Voting,
            State::Waiting(_) if record.behind => Standing::Recovering,
            _ if record.behind || record.unproven => Standing::Challenging,
            _ if self.has_enough_answers() => Standing::Voting,
            _ => Standing::Challenging,
        }
    }

    /// Whether it has no recovery ahead of it.
    pub(crate) fn is_sure(&self) -> bool {
        matches!(self.state, State::Trusting | State::Recovered(_) | State::Overruled)
    }

    /// The answers that its recovery still waits for, if any.
    pub(crate) fn hindrance(&self, record: &Record) -> Option<Hindrance> {
        if record.unproven && !record.behind {
            return Some(Hindrance::Unproven { missing: self.producers - 1 - self.greeted.len() });
        }
        let (answered, needed) = (self.answered.len(), self.witnesses);
        let waits = matches!(self.state, State::Bounding(_) | State::Waiting(_));
        (waits && answered < needed).then_some(match record.behind {
            true => Hindrance::TooFewWitnesses { answered, needed },
            false => Hindrance::Unsure { answered, needed },
        })
    }

    /// The round that the others must vote above before this producer has recovered.
    pub(crate) fn horizon(&self) -> Option<Round> {
        if let State::Waiting(horizon) = self.state { Some(horizon) } else { None }
    }

    /// Whether an unproven record waits for an answer from `peer`.
    pub(crate) fn awaits(&self, peer: ProducerId, record: &Record) -> bool {
        record.unproven && !record.behind && !self.greeted.contains(&peer)
    }

    /// Ends the doubt about an unproven record if every other producer has answered.
    pub(crate) fn prove(&mut self, committee: &Committee, record: &mut Record) -> bool {
        let proven = record.unproven && !record.behind && self.greeted.len() + 1 == self.producers;
        if proven {
            record.unproven = false;
            if !committee.is_thin() {
                self.state = State::Trusting;
            }
        }
        proven
    }

    /// Whether to challenge `peer`, whose last vote seen was in round `voted`. A trusting producer
    /// goes on after it has its majority, since any late answer may show that it is behind.
    pub(crate) fn wants_answer(&self, peer: ProducerId, voted: impl FnOnce() -> Round) -> bool {
        !self.answered.contains(&peer)
            && match self.state {
                State::Trusting | State::Bounding(_) | State::Overruled => true,
                State::Waiting(horizon) => voted() > horizon,
                State::Recovered(_) | State::Halted => false,
            }
    }

    /// Counts an answer to this run's challenge, and adopts its locks.
    pub(crate) fn answered(
        &mut self,
        committee: &Committee,
        from: ProducerId,
        answer: &Answer,
        record: &mut Record,
    ) {
        let vote = answer.my_vote.filter(|vote| vote.voter == from);
        let wanted = self.wants_answer(from, || vote.map_or(Round::ZERO, |vote| vote.block.round));
        if !wanted && !self.awaits(from, record) {
            return;
        }
        self.answered.extend(wanted.then_some(from));
        self.greeted.insert(from);
        self.replied.insert(from);
        for lock in answer.soft_lock.iter().chain(&answer.hard_lock) {
            raise(&mut record.soft_lock, lock);
        }
        if let Some(lock) = &answer.hard_lock {
            raise(&mut record.hard_lock, lock);
        }
        let entered = answer.entry.round();
        let reach = answer.reach.clamp(entered, furthest(committee, entered));
        match &mut self.state {
            State::Bounding(horizon) => {
                *horizon = reach.next().max(*horizon);
                if self.answered.len() >= self.witnesses {
                    self.state = State::Waiting(*horizon);
                    self.answered.clear();
                }
            }
            // It has forgotten its own asks too, and will be a witness for others.
            State::Waiting(_) => record.reach = record.reach.max(reach),
            State::Trusting | State::Recovered(_) | State::Overruled | State::Halted => {}
        }
    }

    /// Ends the recovery if the witnesses have all answered. Call it once caught up.
    pub(crate) fn finish(&mut self, record: &mut Record) -> bool {
        let done = self.horizon().filter(|_| self.answered.len() >= self.witnesses);
        let Some(horizon) = done else { return false };
        (record.floor, record.behind, record.unproven) = (horizon, false, false);
        self.state = State::Recovered(horizon);
        true
    }

    /// Whether it is recovering, may give that up, and has heard from a majority.
    ///
    /// That includes the wait for votes above the horizon. Witnesses that have restarted too may
    /// need this producer's answer before they vote, and it gives none while it is behind.
    pub(crate) fn may_overrule(&self) -> bool {
        let is_recovering = matches!(self.state, State::Bounding(_) | State::Waiting(_));
        self.trust_disk && is_recovering && self.replied.len() + 1 >= self.majority
    }

    /// Gives up the recovery. It will vote only above `round`, and above all that it knows of.
    pub(crate) fn overrule(&mut self, round: Round, record: &mut Record) {
        if let State::Bounding(horizon) | State::Waiting(horizon) = self.state {
            (record.floor, record.behind) = (horizon.max(round), false);
            self.state = State::Overruled;
        }
    }

    /// Takes note of a vote by this producer's key that the record does not account for. Up to the
    /// horizon it is a forgotten vote. Above it, another process must be using the key.
    pub(crate) fn unaccounted(&mut self, vote: &Vote, record: &mut Record) {
        let round = vote.block.round;
        match self.state {
            State::Trusting | State::Bounding(_) | State::Waiting(_) if !record.behind => {
                record.behind = true;
                self.state = State::Bounding(round.max(record.floor));
                self.answered.clear();
            }
            State::Bounding(horizon) => self.state = State::Bounding(horizon.max(round)),
            State::Waiting(horizon) | State::Recovered(horizon) if round > horizon => {
                self.state = State::Halted;
            }
            State::Overruled => record.floor = record.floor.max(round),
            State::Trusting | State::Waiting(_) | State::Recovered(_) | State::Halted => {}
        }
    }
}
