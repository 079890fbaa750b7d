//! A leader's turn: choosing a parent, having the block built, and proposing it.

use std::sync::Arc;

use marrowgate_types::{Block, Phase, Round};

use super::Consensus;
use crate::pacing::Stage;
use crate::record::{Proof, round_of};
use crate::rules::descends;
use crate::{Action, Chain, Entry, Holding, Message, Proposal, Standing, leader};

/// How far this producer has got with proposing in the current round.
#[derive(Debug, Clone)]
pub(super) enum Turn {
    Waiting,
    Building { anchor: Proof, parent: Proof },
    Proposed(Arc<Proposal>),
}

impl Turn {
    pub(super) fn proposal(&self) -> Option<Arc<Proposal>> {
        if let Self::Proposed(proposal) = self { Some(proposal.clone()) } else { None }
    }
}

impl Consensus {
    /// Takes the block of the last [`Action::Build`]. It is ignored if its round has passed.
    pub fn built(&mut self, block: Arc<Block>) {
        let Turn::Building { anchor, parent } = self.turn.clone() else { return };
        if block.round != self.round() || self.standing() != Standing::Voting {
            return;
        }
        let opened = parent.clone().map_or(Entry::Genesis, Entry::Certified).round();
        let entry = (opened < block.round).then(|| self.pacing.entry.clone());
        let parent = parent.filter(|parent| parent.block.round > round_of(&anchor));
        let proposal = Arc::new(Proposal { block, anchor, parent, entry });
        self.turn = Turn::Proposed(proposal.clone());
        self.actions.push(Action::Broadcast(Message::Proposal(proposal.clone())));
        self.add_proposal(self.me, &proposal);
    }

    /// The current round, if this producer has yet to propose in it.
    pub fn coming_turn(&self) -> Option<Round> {
        let round = self.round();
        let is_mine = leader(self.committee(), round) == self.me
            && matches!(self.turn, Turn::Waiting)
            && self.standing() == Standing::Voting
            && self.record.precedes((round, Phase::Prepare));
        is_mine.then_some(round)
    }

    pub(super) fn lead(&mut self, chain: &impl Chain) {
        let Some(round) = self.coming_turn().filter(|_| self.pacing.stage != Stage::Idle) else {
            return;
        };
        // Whoever holds a higher lock would refuse the block, so wait a moment for its proof.
        let (mine, patience) = (self.summary(), self.pacing.entered_at + self.timing.beat_ms);
        let outranked = self.peers.count(|peer| peer.summary.has_higher_locks_than(&mine)) > 0;
        let patient = !self.reached(patience);
        if outranked && patient {
            return;
        }
        let Some(parent) = self.rule_1_parent(chain, patient) else { return };
        let block = self.certified.block(&parent);
        let Holding::Held { time, .. } = chain.holding(block.hash) else { return };
        if block.round < round && self.reached(self.clock.at(self.timing.next_slot_start(time))) {
            self.turn = Turn::Building { anchor: self.certified.anchor.clone(), parent };
            self.actions.push(Action::Build { round, parent: block, time: self.clock.wall });
        }
    }

    /// Rule 1: the highest prepared block that descends from the highest anchor.
    ///
    /// The tip may be a block whose holders have all lost their disks. So unless it is confirmed, a
    /// leader that is no longer `patient` counts only the blocks whose ancestry it knows.
    fn rule_1_parent(&self, chain: &impl Chain, patient: bool) -> Option<Proof> {
        let certified = &self.certified;
        let anchor = certified.block(&certified.anchor);
        let tip = self.tip();
        if chain.holding(tip.hash) != Holding::Missing {
            return descends(chain, &tip, &anchor).then(|| certified.tip.clone());
        }
        let known = certified.prepared().rev().find(|prepared| {
            chain.holding(prepared.block.hash) != Holding::Missing
                && descends(chain, &prepared.block, &anchor)
        });
        let known = known.or(certified.anchor.as_ref()).cloned();
        (!patient && tip.round > round_of(&certified.confirmed)).then_some(known)
    }
}
