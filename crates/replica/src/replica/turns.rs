//! Whose turns gave the chain no block.
//!
//! This is read from the chain, in which every round that is skipped is a leader's turn. So all
//! nodes count the same, and a producer too slow to notice its own turn is counted too.

use marrowgate_consensus::leader;
use marrowgate_types::{Block, BlockRef, Committee, ProducerId, Round, Timestamp};

#[derive(Debug)]
pub(super) struct Turns {
    /// Blocks from before the node started are not counted.
    since: Timestamp,
    last: BlockRef,
    missed: Vec<u64>,
}

impl Turns {
    pub(super) fn new(committee: &Committee, last: BlockRef, since: Timestamp) -> Self {
        Self { since, last, missed: vec![0; committee.size()] }
    }

    /// Takes the next confirmed block.
    pub(super) fn count(&mut self, committee: &Committee, block: &Block, reference: BlockRef) {
        let last = std::mem::replace(&mut self.last, reference);
        if block.parent == last.hash && block.time >= self.since {
            for round in last.round.next().0..block.round.0 {
                self.missed[leader(committee, Round(round)).index()] += 1;
            }
        }
    }

    pub(super) fn missed_by(&self, producer: ProducerId) -> u64 {
        self.missed[producer.index()]
    }
}
