//! What the tree tells consensus of its blocks, and which of them it keeps.

use marrowgate_consensus::Chain as _;
use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_store::segments::Location;
use marrowgate_types::{Hash, ProducerId, Rules, Timestamp};
use proptest::prelude::*;

use super::*;
use crate::Tip;

/// A tree of empty blocks, each with its parent's position in the list. The first is the genesis.
struct Forest {
    blocks: Vec<(usize, Arc<Block>)>,
    tree: Tree,
    state: marrowgate_ledger::State,
}

impl Forest {
    fn new(parents: &[usize]) -> Self {
        let block = |round, height, parent| {
            let (time, producer) = (Timestamp::ZERO, ProducerId(0));
            Arc::new(Block {
                rules: Rules::CURRENT,
                extensions: 0,
                planned: 0,
                handover: None,
                round,
                height,
                parent,
                time,
                producer,
                continuations: vec![],
                batches: vec![],
            })
        };
        let mut blocks = vec![(0, block(Round::ZERO, Height::ZERO, BlockHash::ZERO))];
        for (round, &parent) in (1..).zip(parents) {
            let above: &Block = &blocks[parent].1;
            blocks.push((parent, block(Round(round), above.height.next(), above.hash())));
        }
        let state = Sandbox::new().state().clone();
        let genesis = Tip {
            block: blocks[0].1.reference(Hash::ZERO),
            state: state.clone(),
            certificate: None,
        };
        let mut tree = Tree::new(Trunk::new(genesis));
        for (_, block) in &blocks[1..] {
            tree.add(Candidate::new(
                block.clone(),
                Stage::Dormant,
                Stored::At(Location::start_of(0)),
            ));
        }
        Self { blocks, tree, state }
    }

    fn reference(&self, at: usize) -> BlockRef {
        self.blocks[at].1.reference(Hash::ZERO)
    }

    /// The oracle: a block and its ancestors, by position.
    fn lineage(&self, at: usize) -> Vec<usize> {
        std::iter::successors(Some(at), |&at| (at > 0).then(|| self.blocks[at].0)).collect()
    }

    fn confirm(&mut self, last: usize) {
        for at in self.lineage(last).into_iter().rev().skip(1) {
            let (block, state) = (self.reference(at), self.state.clone());
            self.tree.take(block.hash);
            self.tree.trunk.extend([], Tip { block, state, certificate: None });
        }
    }

    fn finalize(&mut self, at: usize) {
        let certificate = Certificate::new(Phase::Finalize, self.reference(at), []);
        self.tree.trunk.finalize(Arc::new(certificate), self.state.clone());
    }

    fn sweep(&mut self) {
        self.tree.sweep(|_| {}).unwrap();
    }
}

#[test]
fn a_block_that_consensus_seeks_stays_wanted_although_the_chain_has_passed_it() {
    let mut forest = Forest::new(&[0, 1, 0]);
    forest.confirm(3);
    forest.tree.seek(forest.reference(2));
    forest.sweep();
    for at in [1, 2] {
        assert!(!forest.tree.get(forest.reference(at).hash).unwrap().is_dormant());
    }
}

proptest! {
    #[test]
    fn ancestry_and_conflicts_agree_with_a_walk_of_the_whole_tree(
        choices in prop::collection::vec(any::<prop::sample::Index>(), 1..16),
        (confirmed, finalized) in any::<(prop::sample::Index, prop::sample::Index)>(),
    ) {
        let parents: Vec<_> = choices.iter().zip(1..).map(|(choice, count)| choice.index(count)).collect();
        let mut forest = Forest::new(&parents);
        let confirmed = confirmed.index(forest.blocks.len());
        let finalized = *finalized.get(&forest.lineage(confirmed));
        forest.confirm(confirmed);
        forest.finalize(finalized);
        forest.sweep();
        let alive = |at| forest.lineage(at).contains(&finalized);
        for at in finalized..forest.blocks.len() {
            let block = forest.reference(at);
            prop_assert_eq!(forest.tree.holding(block.hash) == Holding::Invalid, !alive(at));
            for other in 0..forest.blocks.len() {
                let truth = forest.lineage(at).contains(&other);
                let answer = forest.tree.descends(&block, &forest.reference(other));
                prop_assert!(answer == Some(truth) || answer.is_none() && !(alive(at) && alive(other)));
            }
        }
    }
}

#[test]
fn a_dead_branch_is_kept_down_to_the_final_height_however_early_its_rounds() {
    // Block 3 is final at height 1. Blocks 1, 2 and 4 are a branch that ends in a later round.
    let mut forest = Forest::new(&[0, 1, 0, 2]);
    forest.confirm(3);
    forest.finalize(3);
    forest.tree.sweep(|_| {}).unwrap();
    let served = |at| forest.tree.header(forest.reference(at).hash).is_some();
    assert_eq!([1, 2, 4].map(served), [false, true, true]);
    assert_eq!(forest.tree.dead_bodies().count(), 2);
}
