//! The truth about timelines: what each began from, and which one each node's operator has chosen.
//!
//! The operators tell the checkers this. Nothing here asks a node which timeline it is on.

use marrowgate_types::{BlockHash, BlockRef, Committee, Height};

use super::chain::Chain;
use super::{Audit, Checked, demand};

/// One history, begun by the genesis or by a restart.
pub(super) struct Timeline {
    /// By height. Those up to its base are inherited.
    pub(super) finals: Vec<BlockRef>,
    /// Its highest confirmed block.
    pub(super) confirmed: BlockRef,
    base: Height,
    /// The timeline of which it loses nothing, if the operators were told so.
    keeps: Option<usize>,
}

impl Timeline {
    pub(super) fn first(genesis: BlockRef) -> Self {
        Self { finals: vec![genesis], confirmed: genesis, base: Height::ZERO, keeps: None }
    }

    pub(super) fn finalized(&self) -> BlockRef {
        self.finals[self.finals.len() - 1]
    }

    pub(super) fn final_at(&self, height: Height) -> Option<BlockRef> {
        self.finals.get(height.0 as usize).copied()
    }

    /// Takes a block that is new to the checkers.
    pub(super) fn confirm(&mut self, block: BlockRef, may_fork: bool) -> Checked {
        let height = block.height;
        demand!(height > self.base, Stray, "another block {height} is confirmed below the base");
        demand!(
            may_fork || height > self.confirmed.height,
            Confirmed,
            "two blocks are confirmed at height {height}"
        );
        if height > self.confirmed.height {
            self.confirmed = block;
        }
        Ok(())
    }

    fn inherits(&self, block: BlockRef) -> bool {
        block.height <= self.base && self.final_at(block.height) == Some(block)
    }
}

impl Chain {
    /// Demands that a known block was made on timeline `on`, or leads to its base.
    pub(super) fn check_belongs(&self, block: BlockHash, on: usize) -> Checked {
        let Some(known) = self.get(block) else { return Ok(()) };
        demand!(
            known.timeline == on || self.timelines[on].inherits(known.reference),
            Stray,
            "a node of timeline {on} holds block {} of timeline {}",
            known.reference.height,
            known.timeline
        );
        Ok(())
    }

    /// A restart that was called lossless, and has made a block, must hold every block that the timeline
    /// before it has ever confirmed, and have no such rival. If that `may_fork`, only its final blocks count.
    pub(super) fn check_claims(&self, may_fork: bool) -> Checked {
        let running = || self.timelines.iter().enumerate().filter(|(_, it)| it.confirmed.height > it.base);
        for (at, timeline) in running() {
            let Some(ended) = timeline.keeps else { continue };
            let old = &self.timelines[ended];
            let last = if may_fork { old.finalized() } else { old.confirmed };
            demand!(
                timeline.inherits(last),
                Lossless,
                "timeline {at} was called lossless, and lacks block {} of timeline {ended}",
                last.height
            );
            demand!(
                running().all(|(other, it)| other == at || it.keeps != Some(ended)),
                Lossless,
                "two restarts of timeline {ended} were called lossless, and both make blocks"
            );
        }
        Ok(())
    }
}

impl Audit {
    /// Notes a restart from a known `base`, and returns the number of its timeline.
    pub(crate) fn begin_timeline(&mut self, base: BlockHash, is_lossless: bool) -> usize {
        let chain = &mut self.chain;
        let known = chain.get(base).expect("the base is known");
        let (confirmed, keeps) = (known.reference, is_lossless.then_some(known.timeline));
        let mut finals: Vec<_> = chain.lineage(base).map(|(it, _)| it.reference).collect();
        finals.push(chain.timelines[0].finals[0]);
        finals.reverse();
        chain.timelines.push(Timeline { finals, confirmed, base: confirmed.height, keeps });
        chain.timelines.len() - 1
    }

    /// The timeline that the operators have last chosen. The checks of progress concern only that.
    pub(crate) fn standing(&self) -> usize {
        self.chain.standing
    }

    pub(crate) fn let_stand(&mut self, timeline: usize) {
        let chain = &mut self.chain;
        chain.standing = timeline;
        let held = chain.held_above(chain.finalized().hash, Height::ZERO);
        chain.held = held.iter().map(|it| it.id()).collect();
    }

    /// The timeline on which the operator of node `at` has put it.
    pub(crate) fn timeline_of(&self, at: usize) -> usize {
        self.nodes[at].timeline
    }

    pub(crate) fn put_on(&mut self, at: usize, timeline: usize) {
        self.nodes[at].timeline = timeline;
    }

    /// Whether a block is in the history of a timeline, and final there.
    pub(crate) fn is_final_on(&self, timeline: usize, block: BlockRef) -> bool {
        self.chain.timelines[timeline].final_at(block.height) == Some(block)
    }

    /// The committees that may still vote on the standing timeline, or soon will.
    pub(crate) fn committees_at_work(&self) -> Vec<Committee> {
        let timeline = &self.chain.timelines[self.chain.standing];
        let mut committees = Vec::new();
        for block in [timeline.finalized(), timeline.confirmed] {
            let state = &self.chain.get(block.hash).expect("it is known").state;
            let epoch = state.epoch();
            let decision = state.decision(epoch.number + 1).expect("memory does not fail");
            committees.extend(decision.map(|it| epoch.committee.after(&it.change)));
            committees.push(epoch.committee.clone());
        }
        committees
    }
}
