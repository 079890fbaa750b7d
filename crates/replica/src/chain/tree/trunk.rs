//! The *trunk*: the confirmed chain, from the last final block up.
//!
//! While finality is stalled this grows by about 150 bytes a block. Only the final state and the
//! last few confirmed ones stay in memory.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use marrowgate_ledger::State;
use marrowgate_types::{BlockHash, BlockRef, Certificate, Height, Timestamp};

use crate::Tip;

/// How many confirmed states are kept, so that a late final certificate needs no replay.
const RECENT_STATES: usize = 4;

/// A block of the chain.
#[derive(Debug, Clone, Copy)]
pub(crate) struct TrunkBlock {
    pub(crate) block: BlockRef,
    pub(crate) time: Timestamp,
}

#[derive(Debug)]
pub(crate) struct Trunk {
    finalized: Tip,
    confirmed: Tip,
    /// One for each height from the final block's to the confirmed block's.
    blocks: VecDeque<TrunkBlock>,
    heights: BTreeMap<BlockHash, Height>,
    /// States between the two, in the order in which they were last needed.
    recent: VecDeque<State>,
}

impl Trunk {
    /// A chain of just the final block.
    pub(crate) fn new(finalized: Tip) -> Self {
        let ours = TrunkBlock { block: finalized.block, time: finalized.state.time() };
        Self {
            confirmed: finalized.clone(),
            finalized,
            blocks: [ours].into(),
            heights: [(ours.block.hash, ours.block.height)].into(),
            recent: VecDeque::new(),
        }
    }

    pub(crate) fn finalized(&self) -> &Tip {
        &self.finalized
    }

    pub(crate) fn confirmed(&self) -> &Tip {
        &self.confirmed
    }

    pub(crate) fn at(&self, height: Height) -> Option<&TrunkBlock> {
        self.blocks.get(height.0.checked_sub(self.finalized.block.height.0)? as usize)
    }

    pub(crate) fn find(&self, hash: BlockHash) -> Option<&TrunkBlock> {
        self.at(*self.heights.get(&hash)?)
    }

    /// The latest state in memory that is no higher than `height`, which is on the chain.
    pub(crate) fn state_up_to(&self, height: Height) -> &State {
        let states = self.recent.iter().chain([&self.confirmed.state]);
        let states = states.filter(|state| state.height() <= height);
        states.max_by_key(|state| state.height()).unwrap_or(&self.finalized.state)
    }

    pub(crate) fn state_at(&self, height: Height) -> Option<&State> {
        Some(self.state_up_to(height)).filter(|state| state.height() == height)
    }

    /// Keeps a state for a while, if it is still one of the chain's.
    pub(crate) fn remember(&mut self, state: State) {
        if self.at(state.height()).is_some_and(|ours| ours.block.state_root == state.root()) {
            self.recent.push_back(state);
            self.recent.drain(..self.recent.len().saturating_sub(RECENT_STATES));
        }
    }

    /// Adds `tip`, after any blocks `between` it and the confirmed block.
    pub(crate) fn extend(&mut self, between: impl IntoIterator<Item = TrunkBlock>, tip: Tip) {
        for ours in
            between.into_iter().chain([TrunkBlock { block: tip.block, time: tip.state.time() }])
        {
            assert_eq!(ours.block.height, self.blocks[self.blocks.len() - 1].block.height.next());
            self.heights.insert(ours.block.hash, ours.block.height);
            self.blocks.push_back(ours);
        }
        self.remember(tip.state.clone());
        self.confirmed = tip;
    }

    /// Undoes the blocks above `height`. The caller goes on to extend the chain from there.
    pub(crate) fn abandon_above(&mut self, height: Height) {
        while let Some(ours) = self.blocks.pop_back_if(|ours| ours.block.height > height) {
            self.heights.remove(&ours.block.hash);
        }
        self.recent.retain(|state| state.height() <= height);
    }

    /// Makes a block of the chain final. `state` is the state after it.
    pub(crate) fn finalize(&mut self, certificate: Arc<Certificate>, state: State) {
        let block = certificate.block;
        while let Some(ours) = self.blocks.pop_front_if(|ours| ours.block.height < block.height) {
            self.heights.remove(&ours.block.hash);
        }
        self.recent.retain(|state| state.height() > block.height);
        self.finalized = Tip { block, state, certificate: Some(certificate) };
        if self.confirmed.block == block {
            self.confirmed = self.finalized.clone();
        }
    }
}
