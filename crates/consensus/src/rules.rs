//! The voting rules, on which all safety rests. Nothing here depends on pacing.
//!
//! 1. The leader takes the highest anchor it knows and the highest prepared block that descends
//!    from it, and proposes a child of that block (see `machine::leading`).
//! 2. *Prepare* a valid block that you have run, if its anchor is at least your hard lock, and either
//!    its parent is at least your soft lock or your soft lock conflicts with the anchor.
//! 3. *Confirm* a prepared block that you hold, if its anchor is at least your hard lock.
//!    Soft-lock it.
//! 4. *Finalize* an anchor. Set both locks to it.
//! 5. A final quorum of finalize votes makes a block final (see `certified`).
//!
//! A producer *holds* a block that is on its disk if it has run it, or else *vouches* for the root that a
//! majority has prepared. It does not vouch in a handover, when two committees' majorities are at work.
//!
//! A voter whose hard lock is above a proposal's anchor judges the block as if the leader had named
//! the hard lock instead. The leader could have sent exactly that, so no new vote becomes possible.

use std::collections::BTreeMap;
use std::sync::Arc;

use marrowgate_types::{
    BlockHash, BlockRef, Certificate, Committees, Phase, ProducerId, Round, Timestamp,
};

use crate::certified::Certified;
use crate::pacing::Timing;
use crate::record::{raise, round_of};
use crate::{Chain, Holding, Record};

/// What the rules need of a proposal.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Proposed {
    pub(crate) hash: BlockHash,
    pub(crate) anchor: BlockRef,
    pub(crate) parent: BlockRef,
}

/// A vote that the rules allow, with the certificate that it locks.
#[derive(Debug)]
pub(crate) enum AllowedVote {
    Prepare(BlockRef),
    Confirm(Arc<Certificate>),
    Finalize(Arc<Certificate>),
}

impl AllowedVote {
    pub(crate) fn subject(&self) -> (Phase, BlockRef) {
        match self {
            Self::Prepare(block) => (Phase::Prepare, *block),
            Self::Confirm(prepared) => (Phase::Confirm, prepared.block),
            Self::Finalize(anchor) => (Phase::Finalize, anchor.block),
        }
    }

    /// Sets the locks that go with the vote. Locks adopted at a restart may be higher, and stay.
    pub(crate) fn lock(&self, record: &mut Record) {
        match self {
            Self::Prepare(_) => {}
            // Rule 3: soft-lock it.
            Self::Confirm(prepared) => {
                raise(&mut record.soft_lock, prepared);
            }
            // Rule 4: set both locks to it.
            Self::Finalize(anchor) => {
                raise(&mut record.soft_lock, anchor);
                raise(&mut record.hard_lock, anchor);
            }
        }
    }
}

/// Everything that the rules look at.
pub(crate) struct Rules<'a, C> {
    pub(crate) me: ProducerId,
    pub(crate) committees: &'a Committees,
    pub(crate) record: &'a Record,
    pub(crate) certified: &'a Certified,
    pub(crate) proposals: &'a BTreeMap<Round, Proposed>,
    pub(crate) chain: &'a C,
    pub(crate) timing: Timing,
    pub(crate) now: Timestamp,
}

impl<C: Chain> Rules<'_, C> {
    /// The earliest vote that may be cast now. Casting a later one first would forfeit it.
    pub(crate) fn next_vote(&self) -> Option<AllowedVote> {
        let has_seat = |round| self.committees.of(round).is_some_and(|it| it.has(self.me));
        let first = self.committees.restarted_at();
        let open = |round, phase| {
            round >= first && self.record.precedes((round, phase)) && has_seat(round)
        };
        let prepare = (self.proposals.iter())
            .filter(|(round, _)| open(**round, Phase::Prepare))
            .find_map(|(_, proposed)| self.rule_2_prepare(proposed));
        let confirm = (self.certified.prepared())
            .filter(|prepared| open(prepared.block.round, Phase::Confirm))
            .find_map(|prepared| self.rule_3_confirm(prepared));
        let finalize = (self.certified.anchor.as_ref())
            .filter(|anchor| open(anchor.block.round, Phase::Finalize))
            .and_then(|anchor| self.rule_4_finalize(anchor));
        [prepare, confirm, finalize].into_iter().flatten().min_by_key(|allowed| {
            let (phase, block) = allowed.subject();
            (block.round, phase)
        })
    }

    fn rule_2_prepare(&self, proposed: &Proposed) -> Option<AllowedVote> {
        // A prepared block that a power cut loses is just dropped. Only a lock needs it on disk.
        let (block, time) = self.chain.holding(proposed.hash).executed()?;
        let (_, parent_time) = self.chain.holding(proposed.parent.hash).executed()?;
        let timing = self.chain.slots_after(&proposed.parent).map_or(self.timing, Timing::new);
        let earliest = timing.next_slot_start(parent_time);
        let timely = (earliest..=self.now.after_ms(timing.slot_ms)).contains(&time);
        let anchor = self.anchor_past_hard_lock(&proposed.parent, Some(proposed))?;
        let soft_lock = self.certified.block(&self.record.soft_lock);
        let past_soft_lock = proposed.parent.round >= soft_lock.round;
        let unlocked = past_soft_lock || self.certified.conflicts(self.chain, &soft_lock, &anchor);
        (timely && unlocked).then_some(AllowedVote::Prepare(block))
    }

    fn rule_3_confirm(&self, prepared: &Arc<Certificate>) -> Option<AllowedVote> {
        let block = &prepared.block;
        self.anchor_past_hard_lock(block, self.proposals.get(&block.round))?;
        self.holds(block).then(|| AllowedVote::Confirm(prepared.clone()))
    }

    /// Holding the anchor is not needed for safety. It keeps a producer from voting before it has
    /// caught up, and keeps a final block on a final quorum's disks.
    fn rule_4_finalize(&self, anchor: &Arc<Certificate>) -> Option<AllowedVote> {
        self.holds(&anchor.block).then(|| AllowedVote::Finalize(anchor.clone()))
    }

    /// An anchor that `block` descends from and that is at least the hard lock, if one is at hand.
    fn anchor_past_hard_lock(
        &self,
        block: &BlockRef,
        proposed: Option<&Proposed>,
    ) -> Option<BlockRef> {
        let named = proposed.map(|proposed| proposed.anchor);
        let named = named.filter(|anchor| anchor.round >= round_of(&self.record.hard_lock));
        let hard_lock = self.certified.block(&self.record.hard_lock);
        named.into_iter().chain([hard_lock]).find(|anchor| descends(self.chain, block, anchor))
    }

    fn holds(&self, wanted: &BlockRef) -> bool {
        match self.chain.holding(wanted.hash) {
            Holding::Held { block, .. } => block == *wanted,
            Holding::Executing => self.vouches(wanted),
            Holding::Missing | Holding::Syncing { .. } | Holding::Invalid => false,
        }
    }

    fn vouches(&self, block: &BlockRef) -> bool {
        let epoch = self.committees.latest().epoch();
        let is_settled =
            self.committees.is_settled() || round_of(&self.certified.finalized).epoch() == epoch;
        is_settled && block.round.epoch() == epoch && self.chain.may_vouch(block)
    }
}

/// Whether `block` is known to be `anchor` or to descend from it.
pub(crate) fn descends(chain: &impl Chain, block: &BlockRef, anchor: &BlockRef) -> bool {
    anchor.round == Round::ZERO || block == anchor || chain.descends(block, anchor) == Some(true)
}
