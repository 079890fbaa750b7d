//! What a doubtful past changes: ending a recovery, backing anchors, and saying what is awaited.
//!
//! In a thin committee one forgetful producer can help to confirm two conflicting blocks. So there
//! a confirm certificate is an anchor only if a final quorum *backs* it, and a producer backs only
//! what it confirms while it is sure of its past. Backing is not signed: a thin committee survives
//! no liar in any case, so its producers take each other's word, also that a block is an anchor.

use marrowgate_types::{BlockRef, Phase, ProducerId};

use super::Consensus;
use crate::pacing::Ms;
use crate::record::round_of;
use crate::{Action, Hindrance, Holding, Message, Readiness, Standing};

/// How long a producer that may do without witnesses still waits for them, and for their blocks.
const LAST_CALL_MS: Ms = 3_000;

impl Consensus {
    /// Whether its votes count in full: it may vote, and they can make blocks final.
    pub fn is_sure(&self) -> bool {
        self.standing() == Standing::Voting && self.restart.is_sure()
    }

    /// Whether its disk is empty, old or unproven, and it has yet to recover.
    pub fn is_behind(&self) -> bool {
        self.record.behind || self.record.unproven
    }

    /// The producers whose answers an unproven record waits for.
    pub fn awaited(&self) -> impl Iterator<Item = ProducerId> {
        let others = self.peers.iter().map(|(id, _)| id).filter(|&id| id != self.me);
        others.filter(|&id| self.restart.awaits(id, &self.record))
    }

    /// What doubts about the producers' disks are holding up, if anything.
    pub fn hindrance(&self) -> Option<Hindrance> {
        if self.pledged.is_some() {
            return Some(Hindrance::Pledged);
        }
        let restored = self.peers.count(|it| !it.silent && it.readiness == Readiness::Forgetful);
        let producers = self.committee().size();
        let stranded = restored >= self.committee().majority();
        let stranded = stranded.then_some(Hindrance::TooManyRestored { restored, producers });
        stranded.or_else(|| self.restart.hindrance(&self.record))
    }

    /// Whether too few producers can lead for any block to be made.
    pub fn is_stalled(&self) -> bool {
        !self.majority_can_lead()
    }

    /// Whether the chain stands still, and this producer is about to go on without witnesses.
    pub fn is_about_to_trust(&self) -> bool {
        self.restart.may_overrule() && self.is_stalled()
    }

    /// Whether it would be, once it had the blocks that lead to the latest committee that it knows.
    /// Too many of its own epoch's producers may have left since.
    pub fn would_trust_after_changes(&self) -> bool {
        self.restart.may_overrule_in(self.committees.latest()) && self.is_stalled()
    }

    /// Whether the chain stands still, and this producer's unproven disk may yet pass for sound.
    pub fn is_awaiting_proof(&self) -> bool {
        self.record.unproven && !self.record.behind && self.is_stalled()
    }

    /// Reports whether a later block than any producer has may yet turn up. Meanwhile neither the
    /// operator's word nor the lack of any sign ends a recovery. With that word, witnesses end it only
    /// if a majority is making blocks, since they may have gone on from old disks themselves.
    pub fn set_awaiting_blocks(&mut self, is_awaiting: bool) {
        self.is_awaiting_blocks = is_awaiting;
    }

    /// Ends the recovery when the witnesses have spoken, or in their stead the operator.
    pub(super) fn end_recovery(&mut self, tip: Holding) {
        if !self.is_awaiting_blocks && self.restart.prove(&mut self.record) {
            self.unsaved.get_or_insert_default();
        }
        // While a majority makes blocks, the recovery ends by itself and needs nobody's word.
        let is_about_to_trust = self.is_about_to_trust();
        self.due.overrule.take_if(|_| !is_about_to_trust);
        let Holding::Held { block, .. } = tip else { return };
        let must_wait = is_about_to_trust && self.is_awaiting_blocks;
        if !must_wait && self.restart.finish(&self.certified.finalized, &mut self.record) {
            self.unsaved.get_or_insert_default();
        } else if is_about_to_trust {
            let wait_ms = if self.committee().size() == 1 { 0 } else { LAST_CALL_MS };
            let due = *self.due.overrule.get_or_insert(self.clock.ms + wait_ms);
            if self.reached(due) && !must_wait {
                self.restart.overrule(self.round(), &mut self.record);
                self.unsaved.get_or_insert_default();
                self.actions.push(Action::Trusted(block));
            }
        }
    }

    /// Whether the vote that is being cast backs its block.
    pub(super) fn backs(&self, phase: Phase, block: &BlockRef) -> bool {
        let is_thin = self.committees.of(block.round).is_some_and(|it| it.is_thin());
        phase == Phase::Confirm && is_thin && self.restart.is_sure()
    }

    /// Tells the others of the last block that this producer backs, unless that is an anchor.
    pub(super) fn announce_backing(&mut self) {
        let backed = self.peers[self.me].backs;
        let news = backed.filter(|block| block.round > round_of(&self.certified.anchor));
        self.actions.extend(news.map(|block| Action::Broadcast(Message::Backing(block))));
    }

    /// Makes an anchor of the block that a final quorum backs, once their votes are here.
    pub(super) fn count_backing(&mut self) {
        let backed = |block: BlockRef| {
            let committee = self.committees.of(block.round)?;
            let backers = committee.ids().filter(|&id| self.peers[id].backs == Some(block));
            let quorum = committee.final_quorum();
            (backers.count() >= quorum)
                .then(|| self.tally.certificate(Phase::Confirm, block, quorum))?
        };
        let blocks = self.peers.all().filter_map(|(_, peer)| peer.backs);
        let anchor = round_of(&self.certified.anchor);
        let proof = blocks.filter(|block| block.round > anchor).find_map(backed);
        if let Some(proof) = proof {
            self.add_anchor([&proof.into()]);
        }
    }
}
