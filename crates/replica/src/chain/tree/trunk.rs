//! The *trunk*: the confirmed chain, from the last final block up.
//!
//! While finality is stalled this grows by about 110 bytes a block. Only the final state and the
//! last few confirmed ones stay in memory.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;

use hashbrown::{DefaultHashBuilder, HashTable};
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

/// Blocks of consecutive heights, which can be found by hash too.
#[derive(Debug, Default)]
struct Blocks {
    list: VecDeque<TrunkBlock>,
    /// Each block's height, filed under its hash, which only the list holds.
    heights: HashTable<Height>,
    hasher: DefaultHashBuilder,
}

fn at(list: &VecDeque<TrunkBlock>, height: Height) -> Option<&TrunkBlock> {
    list.get(height.0.checked_sub(list.front()?.block.height.0)? as usize)
}

impl Blocks {
    fn find(&self, hash: BlockHash) -> Option<&TrunkBlock> {
        let filed = self.heights.iter_hash(self.hasher.hash_one(hash));
        filed.filter_map(|&height| at(&self.list, height)).find(|ours| ours.block.hash == hash)
    }

    fn push(&mut self, ours: TrunkBlock) {
        let Self { list, heights, hasher } = self;
        assert!(list.back().is_none_or(|last| ours.block.height == last.block.height.next()));
        // Doubling would leave up to half of a long list empty.
        if list.len() == list.capacity() {
            list.reserve_exact(8 + list.len() / 16);
        }
        list.push_back(ours);
        let key = |&it: &Height| hasher.hash_one(at(list, it).expect("it is listed").block.hash);
        heights.insert_unique(key(&ours.block.height), ours.block.height, key);
    }

    /// Removes blocks for as long as `pop` takes one off an end of the list.
    fn remove(&mut self, pop: impl Fn(&mut VecDeque<TrunkBlock>) -> Option<TrunkBlock>) {
        while let Some(TrunkBlock { block, .. }) = pop(&mut self.list) {
            let key = self.hasher.hash_one(block.hash);
            self.heights.find_entry(key, |&it| it == block.height).expect("it is filed").remove();
        }
    }
}

#[derive(Debug)]
pub(crate) struct Trunk {
    finalized: Tip,
    confirmed: Tip,
    /// One for each height from the final block's to the confirmed block's.
    blocks: Blocks,
    /// States between the two, in the order in which they were last needed.
    recent: VecDeque<State>,
}

impl Trunk {
    /// A chain of just the final block.
    pub(crate) fn new(finalized: Tip) -> Self {
        let mut blocks = Blocks::default();
        blocks.push(TrunkBlock { block: finalized.block, time: finalized.state.time() });
        Self { confirmed: finalized.clone(), finalized, blocks, recent: VecDeque::new() }
    }

    pub(crate) fn finalized(&self) -> &Tip {
        &self.finalized
    }

    pub(crate) fn confirmed(&self) -> &Tip {
        &self.confirmed
    }

    pub(crate) fn at(&self, height: Height) -> Option<&TrunkBlock> {
        at(&self.blocks.list, height)
    }

    pub(crate) fn find(&self, hash: BlockHash) -> Option<&TrunkBlock> {
        self.blocks.find(hash)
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
            self.blocks.push(ours);
        }
        self.remember(tip.state.clone());
        self.confirmed = tip;
    }

    /// Undoes the blocks above `height`. The caller goes on to extend the chain from there.
    pub(crate) fn abandon_above(&mut self, height: Height) {
        self.blocks.remove(|list| list.pop_back_if(|ours| ours.block.height > height));
        self.recent.retain(|state| state.height() <= height);
    }

    /// Makes a block of the chain final. `state` is the state after it.
    pub(crate) fn finalize(&mut self, certificate: Arc<Certificate>, state: State) {
        let block = certificate.block;
        self.blocks.remove(|list| list.pop_front_if(|ours| ours.block.height < block.height));
        self.recent.retain(|state| state.height() > block.height);
        self.finalized = Tip { block, state, certificate: Some(certificate) };
        if self.confirmed.block == block {
            self.confirmed = self.finalized.clone();
        }
    }
}
