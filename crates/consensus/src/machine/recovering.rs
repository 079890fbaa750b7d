//! What a doubtful past changes: ending a recovery, backing anchors, and saying what is awaited.
//!
//! In a thin committee one forgetful producer can help to confirm two conflicting blocks. So there
//! a confirm certificate is an anchor only if a final quorum *backs* it, and a producer backs only
//! what it confirms while it is sure of its past. Backing is not signed: a thin committee survives
//! no liar in any case, so its producers take each other's word, also that a block is an anchor.

use marrowgate_types::{BlockRef, Phase, ProducerId};

use super::Consensus;
use crate::record::round_of;
use crate::{Action, Hindrance, Holding, Message, Readiness, Standing};

impl Consensus {
    /// Whether its votes count in full: it may vote, and they can make blocks final.
    pub fn is_sure(&self) -> bool {
        self.standing() == Standing::Voting && self.restart.is_sure()
    }

    /// Skips the recovery with which a thin committee starts. Only the model check calls this, since its
    /// search begins where nothing can have been forgotten.
    #[doc(hidden)]
    pub fn assume_sure(&mut self) {
        self.restart.assume_sure();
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
        let restored = self.peers.count(|it| !it.silent && it.readiness == Readiness::Forgetful);
        let producers = self.committee().size();
        let stranded = restored >= self.committee().majority();
        let stranded = stranded.then_some(Hindrance::TooManyRestored { restored, producers });
        stranded.or_else(|| self.unopened()).or_else(|| self.restart.hindrance(&self.record))
    }

    /// What a lossless restart still waits for. Once a majority of the old committee has joined with the
    /// cards that it names, the old timeline can make no block, and no rival can be lossless too. An answer
    /// shows such a join, and any vote shows that its voter has seen enough of them.
    pub(super) fn unopened(&self) -> Option<Hindrance> {
        let has_opened = self.record.last_vote.is_some() || self.certified.tip.is_some();
        let restart = self.committees.restart().filter(|it| !has_opened && !it.declares_loss())?;
        let own = (&restart.sound, self.committees.of(restart.base.round)?.majority());
        let others = restart.neighbours.iter().map(|(some, needed)| (some, usize::from(*needed)));
        [own].into_iter().chain(others).find_map(|(some, needed)| {
            let joined = self.restart.heard_among(some, &self.record);
            (joined < needed).then_some(Hindrance::Unopened { joined, needed })
        })
    }

    /// Whether too few producers can lead for any block to be made.
    pub fn is_stalled(&self) -> bool {
        !self.majority_can_lead()
    }

    /// While the chain may be one that retired keys have forged, so may the witnesses be, and no recovery ends.
    pub fn set_doubts_chain(&mut self, doubts: bool) {
        self.doubts_chain = doubts;
    }

    /// Ends the recovery when the witnesses have spoken.
    pub(super) fn end_recovery(&mut self, tip: Holding) {
        if self.doubts_chain {
            return;
        }
        let is_proven = self.restart.prove(&mut self.record);
        let has_recovered = matches!(tip, Holding::Held { .. })
            && self.restart.finish(&self.certified.finalized, &mut self.record);
        if is_proven || has_recovered {
            self.unsaved.get_or_insert_default();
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
