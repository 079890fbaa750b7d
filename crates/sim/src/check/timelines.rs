//! The truth about timelines: what each began from, and which one each node's operator has chosen.
//!
//! The operators tell the checkers this. Nothing here asks a node which timeline it is on.

use marrowgate_types::{BlockHash, BlockRef, Change, Committee, Epoch, Height};

use super::chain::{Chain, Known};
use super::{Audit, Checked, demand};

/// One history, begun by the genesis or by a restart.
pub(super) struct Timeline {
    /// By height. Those up to its base are inherited, and are filled in once some node has shown the base.
    pub(super) finals: Vec<BlockRef>,
    /// Its highest confirmed block.
    pub(super) confirmed: BlockRef,
    base: BlockRef,
    /// The timeline on which the base was made.
    ends: usize,
    /// Whether the operators were told that it loses nothing of that one.
    is_lossless: bool,
    /// A final block that it must inherit.
    must_keep: Option<BlockRef>,
}

impl Timeline {
    pub(super) fn first(genesis: BlockRef) -> Self {
        let (finals, is_lossless, must_keep) = (vec![genesis], false, None);
        Self { finals, confirmed: genesis, base: genesis, ends: 0, is_lossless, must_keep }
    }

    pub(super) fn finalized(&self) -> BlockRef {
        self.finals[self.finals.len() - 1]
    }

    pub(super) fn final_at(&self, height: Height) -> Option<BlockRef> {
        self.finals.get(height.0 as usize).copied()
    }

    /// A base may be a block that was only prepared, which no node shows until it has joined.
    fn lacks_base(&self) -> bool {
        self.final_at(self.base.height).is_none()
    }

    fn has_made_a_block(&self) -> bool {
        self.confirmed.height > self.base.height
    }

    fn inherits(&self, block: BlockRef) -> bool {
        let is_unknown = || self.final_at(block.height).is_none();
        block.height <= self.base.height
            && (self.final_at(block.height) == Some(block) || is_unknown())
    }
}

impl Chain {
    /// Takes a block that is new to the checkers, and gives the timeline on which it was made.
    pub(super) fn place(&mut self, block: BlockRef, on: usize, may_fork: bool) -> Checked<usize> {
        let (timeline, height) = (&mut self.timelines[on], block.height);
        if height <= timeline.base.height {
            demand!(
                timeline.lacks_base(),
                Stray,
                "another block {height} is confirmed below the base"
            );
            return Ok(timeline.ends);
        }
        demand!(
            may_fork || height > timeline.confirmed.height,
            Confirmed,
            "two blocks are confirmed at height {height}"
        );
        if height > timeline.confirmed.height {
            timeline.confirmed = block;
        }
        Ok(on)
    }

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

    /// Fills in what each timeline inherits, if its base is known by now.
    pub(super) fn inherit(&mut self) {
        for at in 0..self.timelines.len() {
            let base = self.timelines[at].base;
            if self.timelines[at].lacks_base() && self.get(base.hash).is_some() {
                let lineage = self.lineage(base.hash).map(|(it, _)| it.reference);
                let mut finals: Vec<_> = lineage.chain([self.timelines[0].base]).collect();
                finals.reverse();
                self.timelines[at].finals = finals;
                self.let_stand(self.standing);
            }
        }
    }

    fn let_stand(&mut self, timeline: usize) {
        self.standing = timeline;
        let held = self.held_above(self.finalized().hash, Height::ZERO);
        self.held = held.iter().map(|it| it.id()).collect();
    }

    /// A restart that was called lossless, and has made a block, must hold every block that the timeline
    /// before it has ever confirmed, and have no such rival. If that `may_fork`, only its final blocks count.
    pub(super) fn check_claims(&self, may_fork: bool) -> Checked {
        let all = || self.timelines.iter().enumerate();
        for (at, timeline) in all() {
            if let Some(kept) = timeline.must_keep.filter(|&it| !timeline.inherits(it)) {
                let height = kept.height;
                demand!(
                    false,
                    Kept,
                    "timeline {at} lacks final block {height}, which a running node had"
                );
            }
        }
        let claims = || all().filter(|(_, it)| it.is_lossless && it.has_made_a_block());
        for (at, timeline) in claims() {
            let (ended, old) = (timeline.ends, &self.timelines[timeline.ends]);
            let last = if may_fork { old.finalized() } else { old.confirmed };
            demand!(
                timeline.inherits(last),
                Lossless,
                "timeline {at} was called lossless, and lacks block {} of timeline {ended}",
                last.height
            );
            demand!(
                claims().all(|(other, it)| other == at || it.ends != ended),
                Lossless,
                "two restarts of timeline {ended} were called lossless, and both make blocks"
            );
        }
        Ok(())
    }
}

impl Audit {
    /// Notes a restart from `base`, which is said to have been made on timeline `ends`.
    pub(crate) fn begin_timeline(&mut self, base: BlockRef, ends: usize, is_lossless: bool) {
        let chain = &mut self.chain;
        let ends = chain.get(base.hash).map_or(ends, |it| it.timeline);
        let first = Timeline::first(chain.timelines[0].base);
        chain.timelines.push(Timeline { confirmed: base, base, ends, is_lossless, ..first });
        chain.inherit();
    }

    /// The timeline that the operators have last chosen. The checks of progress concern only that.
    pub(crate) fn standing(&self) -> usize {
        self.chain.standing
    }

    pub(crate) fn let_stand(&mut self, timeline: usize) {
        self.chain.let_stand(timeline);
    }

    pub(crate) fn has_made_a_block(&self) -> bool {
        self.chain.timelines[self.chain.standing].has_made_a_block()
    }

    /// Whether a restart on the way to a `timeline` was chosen although it may lose blocks.
    pub(crate) fn has_declared_a_loss(&self, timeline: usize) -> bool {
        let Timeline { is_lossless, ends, .. } = self.chain.timelines[timeline];
        timeline > 0 && (!is_lossless || self.has_declared_a_loss(ends))
    }

    /// The change that a known block has decided on, and whose epoch has yet to begin.
    pub(crate) fn decided_in(&self, block: BlockRef) -> Option<Change> {
        let state = &self.chain.get(block.hash)?.state;
        Some(state.decision(state.epoch().number + 1).expect("memory does not fail")?.change)
    }

    /// Demands that the standing timeline inherits this final block.
    pub(crate) fn demand_kept(&mut self, block: BlockRef) -> Checked {
        self.chain.timelines[self.chain.standing].must_keep = Some(block);
        self.chain.check_claims(true)
    }

    /// The timeline on which the operator of node `at` has put it.
    pub(crate) fn timeline_of(&self, at: usize) -> usize {
        self.nodes[at].timeline
    }

    pub(crate) fn put_on(&mut self, at: usize, timeline: usize) {
        if std::mem::replace(&mut self.nodes[at].timeline, timeline) != timeline {
            self.votes.forget_lock(at);
            self.lost_proof(at);
        }
    }

    /// Whether a block is in the history of a timeline, and final there.
    pub(crate) fn is_final_on(&self, timeline: usize, block: BlockRef) -> bool {
        self.chain.timelines[timeline].final_at(block.height) == Some(block)
    }

    /// The committee of a known block's children, and the next one if that block has decided on it.
    pub(crate) fn committees_after(&self, block: BlockRef) -> Vec<Committee> {
        let Some(Known { state, .. }) = self.chain.get(block.hash) else { return Vec::new() };
        let Epoch { number, committee, .. } = &**state.epoch();
        let decision = state.decision(number + 1).expect("memory does not fail");
        decision
            .map(|it| committee.after(&it.change))
            .into_iter()
            .chain([committee.clone()])
            .collect()
    }

    /// The committees that may still vote on the standing timeline, or soon will.
    pub(crate) fn committees_at_work(&self) -> Vec<Committee> {
        let timeline = &self.chain.timelines[self.chain.standing];
        // The base's committee has no say once the restart's has made a block.
        let is_past = |it: &BlockRef| {
            *it == timeline.base && self.chain.standing > 0 && timeline.has_made_a_block()
        };
        let blocks = [timeline.finalized(), timeline.confirmed].into_iter();
        blocks.filter(|it| !is_past(it)).flat_map(|it| self.committees_after(it)).collect()
    }
}
