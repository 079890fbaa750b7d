//! The highest certificates that a producer knows.
//!
//! Each level implies those below it: a final block is an anchor, an anchor is confirmed, and a
//! confirmed block is prepared. Invariants: by round, final <= anchor <= confirmed, and every
//! block in `prepared` is above the anchor.

use std::collections::BTreeMap;
use std::sync::Arc;

use marrowgate_types::{BlockRef, Certificate, Committee, Phase, Round};

use crate::record::{Proof, raise, round_of};
use crate::{Chain, Holding, Summary};

/// The prepared blocks that are kept from one poll to the next.
const PREPARED_KEPT: usize = 8;
/// The prepared blocks that are kept until a poll can tell which of them matter.
const PREPARED_QUEUED: usize = 32;

#[derive(Debug, Clone)]
pub(crate) struct Certified {
    genesis: BlockRef,
    pub(crate) finalized: Proof,
    pub(crate) anchor: Proof,
    pub(crate) confirmed: Proof,
    prepared: BTreeMap<BlockRef, Arc<Certificate>>,
    /// The highest prepared block that was not known to conflict with the anchor at the last poll.
    pub(crate) tip: Proof,
}

impl Certified {
    pub(crate) fn new(genesis: BlockRef) -> Self {
        let prepared = BTreeMap::new();
        Self { genesis, finalized: None, anchor: None, confirmed: None, prepared, tip: None }
    }

    /// The block that `proof` certifies.
    pub(crate) fn block(&self, proof: &Proof) -> BlockRef {
        proof.as_ref().map_or(self.genesis, |certificate| certificate.block)
    }

    /// The prepared blocks above the anchor, by ascending round.
    pub(crate) fn prepared(&self) -> impl DoubleEndedIterator<Item = &Arc<Certificate>> {
        self.prepared.values()
    }

    /// How many votes of `phase` on `block` would be news, if any number would.
    pub(crate) fn quorum_wanted(
        &self,
        committee: &Committee,
        phase: Phase,
        block: &BlockRef,
    ) -> Option<usize> {
        let above = |proof| block.round > round_of(proof);
        match phase {
            Phase::Prepare if above(&self.anchor) && !self.prepared.contains_key(block) => {
                Some(committee.majority())
            }
            Phase::Confirm if above(&self.confirmed) => Some(committee.majority()),
            Phase::Confirm if above(&self.anchor) => Some(committee.final_quorum()),
            Phase::Finalize if above(&self.finalized) => Some(committee.final_quorum()),
            _ => None,
        }
    }

    /// In a thin committee a confirm certificate is an anchor only if it is known to be `backed`.
    pub(crate) fn add(
        &mut self,
        committee: &Committee,
        certificate: &Arc<Certificate>,
        backed: bool,
    ) {
        if certificate.phase >= Phase::Confirm {
            raise(&mut self.confirmed, certificate);
            let counts = backed || !committee.is_thin() || certificate.phase == Phase::Finalize;
            if counts && certificate.vote_count() >= committee.final_quorum() {
                raise(&mut self.anchor, certificate);
                // Rule 5: a final quorum of finalize votes makes the block final.
                if certificate.phase == Phase::Finalize {
                    raise(&mut self.finalized, certificate);
                }
            }
        }
        let kept = self.prepared.entry(certificate.block).or_insert_with(|| certificate.clone());
        if certificate.phase > kept.phase {
            *kept = certificate.clone();
        }
        let anchor = round_of(&self.anchor);
        self.prepared.retain(|block, _| block.round > anchor);
        if self.prepared.len() > PREPARED_QUEUED {
            self.prepared.pop_first();
        }
    }

    /// Whether `block`, whose round is above `anchor`'s, is known not to descend from it.
    /// Unknown ancestry is never a conflict.
    pub(crate) fn conflicts(
        &self,
        chain: &impl Chain,
        block: &BlockRef,
        anchor: &BlockRef,
    ) -> bool {
        // What conflicts with a final block conflicts with every anchor from that block on.
        let past_final = anchor.round >= round_of(&self.finalized);
        chain.descends(block, anchor) == Some(false)
            || past_final && chain.holding(block.hash) == Holding::Invalid
    }

    /// Finds the tip, and forgets the prepared blocks that matter least.
    pub(crate) fn review(&mut self, chain: &impl Chain, soft_lock: &Proof) {
        let anchor = self.block(&self.anchor);
        // The soft lock comes first, so that a stronger certificate of its round is preferred.
        let tip = (soft_lock.iter().chain(self.prepared()))
            .filter(|proof| proof.block.round > anchor.round)
            .rev()
            .filter(|proof| !self.conflicts(chain, &proof.block, &anchor))
            .min_by_key(|proof| std::cmp::Reverse(proof.block.round));
        self.tip = tip.or(self.anchor.as_ref()).cloned();

        let tip = self.block(&self.tip);
        let excess = self.prepared.len().saturating_sub(PREPARED_KEPT);
        let others = self.prepared.keys().copied().filter(|block| *block != tip);
        for block in others.take(excess).collect::<Vec<_>>() {
            self.prepared.remove(&block);
        }
    }

    pub(crate) fn summary(&self, entered: Round) -> Summary {
        Summary {
            entered,
            prepared: round_of(&self.tip),
            confirmed: round_of(&self.confirmed),
            anchor: round_of(&self.anchor),
            finalized: round_of(&self.finalized),
        }
    }

    /// The certificates that a producer with `summary` lacks.
    pub(crate) fn news_for(&self, summary: &Summary) -> Vec<Arc<Certificate>> {
        let mut news: Vec<Arc<Certificate>> = Vec::new();
        for (proof, known) in [
            (&self.finalized, summary.finalized),
            (&self.anchor, summary.anchor),
            (&self.confirmed, summary.confirmed),
            (&self.tip, summary.prepared),
        ] {
            let higher = proof.as_ref().filter(|proof| proof.block.round > known);
            let implied = |proof: &Certificate| news.iter().any(|sent| sent.block == proof.block);
            news.extend(higher.filter(|proof| !implied(proof)).cloned());
        }
        news
    }
}
