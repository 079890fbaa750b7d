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
//! While one committee hands over to the next, it may have been part of a majority of either, so it
//! needs witnesses in both. A final block of the later one ends that: it is above all earlier votes.
//!
//! In a [thin](Committee::is_thin) committee every producer recovers after every start. One whose
//! record looks good votes meanwhile, but is not *sure* of its past, and backs no anchor.
//!
//! An *unproven* record, as of release 0.1.0, may be a copy, and so may those of a majority. Its producer is a
//! witness, but votes only once every other has answered and shown no vote that it lacks, or it has recovered.

use std::collections::BTreeSet;
use std::sync::Arc;

use marrowgate_types::{Committee, Committees, ProducerId, Round, Vote};

use crate::entry::furthest;
use crate::record::{Proof, raise, round_of};
use crate::{Answer, Hindrance, Record, Standing};

/// One that has retired casts no more votes, just as if it had voted above every horizon.
pub(crate) const NEVER_AGAIN: Round = Round(u64::MAX);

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
    me: ProducerId,
    /// That of the round that it has entered.
    committee: Arc<Committee>,
    /// Those in each of which it needs witnesses, the earlier first.
    active: Vec<Arc<Committee>>,
    /// Whether it has had enough answers, in this committee or an earlier one.
    has_begun: bool,
}

/// Enough others to overlap every majority.
fn witnesses(committee: &Committee) -> usize {
    committee.size() - committee.majority() + 1
}

/// The furthest round that the sender of `answer` can have asked for. That is unknown if it has asked
/// for an epoch whose handover has not been shown, and it is then no witness yet.
fn credible_reach(committees: &Committees, answer: &Answer) -> Option<Round> {
    let entered = answer.entry.round();
    let handover = Round::first_of(entered.epoch() + 1);
    match answer.reach >= handover {
        true => committees.of(handover).map(|_| handover),
        false => Some(answer.reach.clamp(entered, furthest(committees.of(entered)?, entered))),
    }
}

fn members(committee: &Committee, some: &BTreeSet<ProducerId>) -> usize {
    some.iter().filter(|&&id| committee.has(id)).count()
}

impl Restart {
    pub(crate) fn new(
        me: ProducerId,
        committee: &Arc<Committee>,
        committees: &Committees,
        record: &Record,
        challenge: [u8; 32],
    ) -> Self {
        let active = committees.active().to_vec();
        let is_thin = active.iter().any(|it| it.is_thin() && it.has(me));
        let recovers = record.behind || record.unproven || is_thin;
        Self {
            challenge,
            state: if recovers { State::Bounding(record.floor) } else { State::Trusting },
            answered: BTreeSet::new(),
            greeted: BTreeSet::new(),
            replied: BTreeSet::new(),
            me,
            committee: committee.clone(),
            active,
            has_begun: false,
        }
    }

    /// Takes the `committee` of the current round, and those that are `active`.
    pub(crate) fn follow(&mut self, committee: &Arc<Committee>, active: &[Arc<Committee>]) {
        self.has_begun = self.has_enough_answers();
        (self.committee, self.active) = (committee.clone(), active.to_vec());
        // It started on a disk from before the committee became thin.
        let is_thin = active.iter().any(|it| it.is_thin());
        if matches!(self.state, State::Trusting) && is_thin && !self.has_begun {
            self.state = State::Bounding(Round::ZERO);
            self.answered.clear();
        }
        self.fix_horizon();
    }

    /// Whether an answer from `peer` can be of any use.
    pub(crate) fn counts(&self, peer: ProducerId) -> bool {
        peer != self.me && self.active.iter().chain([&self.committee]).any(|it| it.has(peer))
    }

    /// How many of the current committee are among `some`, or are this producer.
    fn with_itself(&self, some: &BTreeSet<ProducerId>) -> usize {
        members(&self.committee, some) + usize::from(self.committee.has(self.me))
    }

    /// A majority with itself, or else all who can answer: of two producers, one that restarts
    /// while the other recovers would otherwise wait for it for ever, and be waited for in turn.
    /// Even then they must overlap every majority, or it cannot know how far the chain has come.
    fn has_enough_answers(&self) -> bool {
        if self.has_begun {
            return true;
        }
        let committee = &self.committee;
        let all_replied = self.with_itself(&self.replied) == committee.size();
        let needed = if all_replied { witnesses(committee) } else { committee.majority() };
        self.with_itself(&self.greeted) >= needed
    }

    /// How many witnesses have answered and how many must, in a committee that has too few.
    fn shortfall(&self) -> Option<(usize, usize)> {
        // Rule 4 of a handover: witnesses in every committee that is active.
        let mut counts = self.active.iter().map(|it| (members(it, &self.answered), witnesses(it)));
        counts.find(|(answered, needed)| answered < needed)
    }

    /// Ends the first stage of a recovery, if its witnesses have all answered.
    fn fix_horizon(&mut self) {
        if let State::Bounding(horizon) = self.state
            && self.shortfall().is_none()
        {
            // The committee that opened the earliest active epoch has not been asked.
            self.state = State::Waiting(horizon.max(Round::first_of(self.active[0].epoch())));
            self.answered.clear();
        }
    }

    pub(crate) fn excuse(&mut self, peer: ProducerId, challenge: [u8; 32]) {
        if challenge == self.challenge {
            self.replied.insert(peer);
            self.has_begun = self.has_enough_answers();
        }
    }

    pub(crate) fn standing(&self, record: &Record) -> Standing {
        match self.state {
            State::Halted => Standing::Halted,
            State::Recovered(_) => Standing::Voting,
            State::Waiting(_) if record.behind => Standing::Recovering,
            _ if record.behind || record.unproven => Standing::Challenging,
            _ if self.has_enough_answers() => Standing::Voting,
            _ => Standing::Challenging,
        }
    }

    /// How many of `some` have answered, or are this producer.
    pub(crate) fn heard_among(&self, some: &[ProducerId], record: &Record) -> usize {
        let is_heard = |id| self.greeted.contains(id) || *id == self.me && !record.behind;
        some.iter().filter(|&id| is_heard(id)).count()
    }

    pub(crate) fn assume_sure(&mut self) {
        (self.state, self.has_begun) = (State::Trusting, true);
    }

    /// Whether another process votes with its key.
    pub(crate) fn has_twin(&self) -> bool {
        matches!(self.state, State::Halted)
    }

    /// Whether it has no recovery ahead of it.
    pub(crate) fn is_sure(&self) -> bool {
        matches!(self.state, State::Trusting | State::Recovered(_))
    }

    /// The answers that its recovery still waits for, if any.
    pub(crate) fn hindrance(&self, record: &Record) -> Option<Hindrance> {
        if record.unproven && !record.behind {
            let missing = self.committee.size() - self.with_itself(&self.greeted);
            let all_replied = self.with_itself(&self.replied) == self.committee.size();
            return (missing > 0).then_some(match all_replied {
                true => Hindrance::Unprovable { doubtful: missing },
                false => Hindrance::Unproven { missing },
            });
        }
        let (answered, needed) = self.shortfall()?;
        let waits = matches!(self.state, State::Bounding(_) | State::Waiting(_));
        waits.then_some(match record.behind {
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
    pub(crate) fn prove(&mut self, record: &mut Record) -> bool {
        let all_greeted = || self.with_itself(&self.greeted) == self.committee.size();
        let proven = record.unproven && !record.behind && all_greeted();
        if proven {
            record.unproven = false;
            if !self.committee.is_thin() {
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
                State::Trusting | State::Bounding(_) => true,
                State::Waiting(horizon) => voted() > horizon,
                State::Recovered(_) | State::Halted => false,
            }
    }

    /// Counts an answer to this run's challenge, and adopts its locks.
    pub(crate) fn answered(
        &mut self,
        committees: &Committees,
        from: ProducerId,
        answer: &Answer,
        record: &mut Record,
    ) {
        let vote = answer.my_vote.filter(|vote| vote.voter == from);
        let voted = vote.map_or(Round::ZERO, |vote| vote.block.round);
        let has_retired =
            committees.of(answer.entry.round()).is_some_and(|it| it.has_retired(from));
        let wanted = self.wants_answer(from, || if has_retired { NEVER_AGAIN } else { voted });
        if !wanted && !self.awaits(from, record) {
            return;
        }
        let reach = credible_reach(committees, answer);
        self.answered.extend(reach.filter(|_| wanted).map(|_| from));
        self.greeted.insert(from);
        self.replied.insert(from);
        self.has_begun = self.has_enough_answers();
        for lock in answer.soft_lock.iter().chain(&answer.hard_lock) {
            raise(&mut record.soft_lock, lock);
        }
        if let Some(lock) = &answer.hard_lock {
            raise(&mut record.hard_lock, lock);
        }
        let Some(reach) = reach else { return };
        match &mut self.state {
            State::Bounding(horizon) => {
                *horizon = reach.next().max(*horizon);
                self.fix_horizon();
            }
            // It has forgotten its own asks too, and will be a witness for others.
            State::Waiting(_) => record.reach = record.reach.max(reach),
            State::Trusting | State::Recovered(_) | State::Halted => {}
        }
    }

    /// Ends the recovery if the witnesses have all answered. Call it once caught up.
    pub(crate) fn finish(&mut self, finalized: &Proof, record: &mut Record) -> bool {
        let done = self.horizon().filter(|_| self.shortfall().is_none());
        // A final block stands in for the locks of the committees that are no longer asked, and so
        // does a restart.
        let earliest = &self.active[0];
        let is_covered = round_of(finalized).epoch() >= earliest.epoch() || earliest.is_restart();
        let Some(horizon) = done.filter(|_| is_covered) else { return false };
        if let Some(finalized) = finalized.as_ref().filter(|it| it.block.round.epoch() > 0) {
            raise(&mut record.soft_lock, finalized);
            raise(&mut record.hard_lock, finalized);
        }
        (record.floor, record.behind, record.unproven) = (horizon, false, false);
        self.state = State::Recovered(horizon);
        true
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
            State::Trusting | State::Waiting(_) | State::Recovered(_) | State::Halted => {}
        }
    }
}
