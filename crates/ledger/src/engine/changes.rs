//! Changing the chain: proposing, approving, deciding, and handing over to the next epoch.
//!
//! A change is *decided* in the first block in which both of these hold:
//!
//! - a final quorum of the producers approve it, with transactions that their operators send;
//! - a final quorum of the next committee's nodes, among them any newcomer's, have lately said by
//!   themselves that they are ready for it. So the next epoch can make blocks final from its start.
//!
//! Nothing changes yet. The decision stands until a block carries the proof that it is final, and the
//! next epoch begins after that block. A branch has one decision under way at most. Only a restart
//! drops it.

use std::sync::Arc;

use marrowgate_types::{
    Address, BadChange, Change, ChangeStep, Decision, Handover, Hash, ProducerId, Rules, Timestamp,
    Warrant,
};

use super::scheduler::places::idle_reservations;
use crate::world::World;
use crate::world::changes::{PROPOSAL_MS, Proposal};
use crate::world::charter::MAX_RESERVATIONS;
use crate::{Fault, Obstacle, Result};

/// A step that may be taken, with its proposal as that will then be.
pub(crate) struct Allowed {
    id: Hash,
    proposal: Proposal,
    /// The producer whose approval it gives, if it gives one.
    approver: Option<ProducerId>,
}

/// Why a step may not be taken, and for a change that is unsound the particulars.
pub(crate) type Refused = (Obstacle, Option<BadChange>);

impl World {
    /// The decision whose epoch has yet to begin.
    pub(crate) fn decided(&self) -> Result<Option<Decision>> {
        self.facts.decision(self.epochs.current().number + 1)
    }

    /// Whether the step costs nothing. It does not if its sender has or had a seat, or is offered one.
    pub(crate) fn is_free(&self, sender: Address, step: &ChangeStep) -> Result<bool> {
        let decision = match step {
            _ if self.epochs.committee().roster().contains(&sender) => return Ok(true),
            &ChangeStep::Ready { proposal, .. } => match self.facts.proposal(proposal)? {
                Some(proposal) => Some(proposal.decision),
                None => self.decided()?,
            },
            ChangeStep::Propose { .. } | ChangeStep::Approve { .. } => None,
        };
        Ok(decision.is_some_and(|it| it.change.newcomer() == Some(sender)))
    }

    /// Whether the computations and reservations that there are now would keep their promises.
    fn has_room_after(&mut self, change: &Change) -> Result<bool> {
        let Change::Params(params) = change else { return Ok(true) };
        let reservations = self.charter.reservations.len() as u64;
        Ok(self.schedule.fits(params)
            && self.schedule.room(params) >= self.kept_room()?
            && reservations <= MAX_RESERVATIONS.min(params.max_live / 2))
    }

    /// The computations for which new parameters must leave room, beside those that are live.
    fn kept_room(&mut self) -> Result<u64> {
        if self.rulebook.follows_new_params { idle_reservations(self) } else { Ok(0) }
    }

    pub(crate) fn judge_step(
        &mut self,
        sender: Address,
        step: &ChangeStep,
        now: Timestamp,
    ) -> Result<std::result::Result<Allowed, Refused>> {
        let (epoch, refuse) = (self.epochs.current(), |obstacle| Ok(Err((obstacle, None))));
        let id = step.proposal(epoch.committee.chain());
        if self.decided()?.is_some() {
            return refuse(Obstacle::UnderWay);
        }
        // In a restart's first block the epoch is still the old timeline's, and the restart would undo a decision.
        if epoch.rules >= Rules::SEVENTH && self.timeline != epoch.committee.timeline() {
            return refuse(Obstacle::UnderWay);
        }
        let mut proposal = match (self.facts.proposal(id)?.filter(|it| now < it.until), step) {
            (Some(open), _) => open,
            (None, ChangeStep::Propose { epoch: named, change }) if *named == epoch.stamp() => {
                if let Err(why) = change.check(epoch) {
                    return Ok(Err((Obstacle::Unsound, Some(why))));
                }
                let decision = Decision { change: change.clone(), run: None };
                let (approvals, ready) = Default::default();
                Proposal { decision, until: now.after_ms(PROPOSAL_MS), approvals, ready }
            }
            (None, _) => return refuse(Obstacle::NotOpen),
        };
        let change = &proposal.decision.change;
        let (next, approver) = (epoch.committee.after(change), epoch.committee.id_of(sender));
        let newcomer = change.newcomer().and_then(|key| next.id_of(key));
        if let &ChangeStep::Ready { run, .. } = step {
            let Some(node) = next.id_of(sender) else { return refuse(Obstacle::NoSeat) };
            proposal.ready.insert(node, now);
            if Some(node) == newcomer {
                proposal.decision.run = Some(run);
            }
            return Ok(Ok(Allowed { id, proposal, approver: None }));
        }
        let Some(approver) = approver else { return refuse(Obstacle::NoSeat) };
        if !self.has_room_after(change)? {
            return refuse(Obstacle::NoRoom);
        }
        // A newcomer's node speaks only once it has seen the proposal, so the first approval cannot wait.
        let is_first = proposal.approvals.iter().all(|&it| it == approver);
        if !is_first && newcomer.is_some_and(|it| !proposal.is_ready(it, now)) {
            return refuse(Obstacle::NewcomerNotReady);
        }
        proposal.approvals.insert(approver);
        Ok(Ok(Allowed { id, proposal, approver: Some(approver) }))
    }

    /// Takes a step, and decides on its change if nothing more is needed.
    pub(crate) fn take_step(
        &mut self,
        sender: Address,
        step: &ChangeStep,
    ) -> Result<std::result::Result<(), Obstacle>> {
        let Allowed { id, proposal, approver } = match self.judge_step(sender, step, self.time)? {
            Ok(allowed) => allowed,
            Err((obstacle, _)) => return Ok(Err(obstacle)),
        };
        if let Some(approver) = approver {
            for (other, mut earlier) in self.facts.proposals()? {
                if other != id && earlier.approvals.remove(&approver) {
                    let is_left = !earlier.approvals.is_empty();
                    self.facts.set_proposal(other, is_left.then_some(&earlier))?;
                }
            }
        }
        if self.is_agreed(&proposal)? {
            self.facts.decide(self.epochs.current().number + 1, &proposal.decision)?;
        } else {
            self.facts.set_proposal(id, Some(&proposal))?;
        }
        Ok(Ok(()))
    }

    fn is_agreed(&mut self, proposal: &Proposal) -> Result<bool> {
        let (committee, change) = (self.epochs.committee(), &proposal.decision.change);
        let (next, is_ready) = (committee.after(change), |id| proposal.is_ready(id, self.time));
        Ok(proposal.approvals.len() >= committee.final_quorum()
            && next.ids().filter(|&id| is_ready(id)).count() >= next.final_quorum()
            && change.newcomer().and_then(|key| next.id_of(key)).is_none_or(is_ready)
            && self.has_room_after(change)?)
    }

    /// Whether one more computation could be guaranteed its steps under parameters that are decided. Unless
    /// it `is_reserved`, it must leave room for those that are.
    pub(crate) fn has_room_in_next_epoch(&mut self, is_reserved: bool) -> Result<bool> {
        let Some(Decision { change: Change::Params(next), .. }) = self.decided()? else {
            return Ok(true);
        };
        let kept = if is_reserved { 0 } else { self.kept_room()? };
        Ok(self.schedule.room(&next) > kept)
    }

    /// Ends the epoch, as the last thing in the block that carries `handover`.
    pub(crate) fn hand_over(&mut self, handover: &Handover) -> Result<()> {
        if let Some(pledges) = handover.pledges() {
            let is_skipped = pledges.epoch > self.epochs.current().number;
            if let Some(previous) = pledges.previous.clone().filter(|_| is_skipped) {
                let decision = self.decided()?.ok_or(Fault::Corrupt("handover"))?;
                self.start_epoch(&Handover { decision, warrant: Warrant::Final(previous) })?;
            }
        }
        if handover.final_decision().is_none() {
            self.facts.decide(handover.epoch(), &handover.decision)?;
        }
        self.start_epoch(handover)
    }

    fn start_epoch(&mut self, handover: &Handover) -> Result<()> {
        let decided = self.facts.decision(handover.epoch())?.filter(|it| *it == handover.decision);
        let Decision { change, .. } = decided.ok_or(Fault::Corrupt("handover"))?;
        self.facts.start(handover, (self.height, self.time))?;
        match change {
            Change::Params(params) => Arc::make_mut(&mut self.charter).params = *params,
            Change::Steward(steward) => Arc::make_mut(&mut self.charter).steward = steward,
            Change::Restart(leavers) if leavers.is_empty() => {}
            Change::Restart(_) => Arc::make_mut(&mut self.charter).params.final_quorum = None,
            // The next block moves the state to new rules, as it did for those before them.
            Change::AddProducer(_) | Change::RemoveProducer(_) | Change::Rules { .. } => {}
        }
        Ok(())
    }
}
