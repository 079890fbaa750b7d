//! The block log's index: where each confirmed block is, by height.
//!
//! It lives in memory, and follows from the log's marks alone, so no damage to anything else can make
//! a node forget a block that it holds. Every entry up to the final height is of a final block. Heights
//! are missing where a state sync skipped them or damage took them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Block, BlockHash, BlockRef, Height, Timestamp};

use crate::segments::Location;

/// One confirmed block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Entry {
    pub(crate) block: BlockRef,
    pub(super) parent: BlockHash,
    pub(crate) time: Timestamp,
    /// The record of the block itself.
    pub(crate) body: Location,
    /// The record of its confirmation.
    pub(super) confirmation: Location,
    /// The record of its final certificate, unless it has none or only a descendant has.
    #[borsh(skip)]
    pub(super) finality: Option<Location>,
}

impl Entry {
    pub(super) fn new(
        block: &Block,
        reference: BlockRef,
        body: Location,
        confirmation: Location,
    ) -> Self {
        let Block { parent, time, .. } = *block;
        Self { block: reference, parent, time, body, confirmation, finality: None }
    }
}

#[derive(Debug, Default)]
pub(super) struct Index {
    entries: BTreeMap<Height, Entry>,
    finalized: Height,
    /// The confirmed block. Final entries lie above it only while a node that lost its state
    /// catches up.
    head: Height,
    /// The last height up to `head` that has no entry.
    gap: Height,
    /// The last height whose file has been deleted since the start.
    trimmed: Height,
}

impl Index {
    pub(super) fn heights(&self) -> RangeInclusive<Height> {
        self.gap.next()..=self.head
    }

    pub(super) fn oldest(&self) -> Height {
        let first = self.entries.range(self.trimmed.next()..).next();
        first.map_or(self.head.next(), |(&first, _)| first.min(self.head.next()))
    }

    pub(super) fn finalized(&self) -> Height {
        self.finalized
    }

    pub(super) fn get(&self, height: Height) -> Option<Entry> {
        self.entries.get(&height).copied()
    }

    /// The entries from the highest down.
    pub(super) fn downward(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values().rev()
    }

    /// Makes `entry` the head, in place of any other branch.
    pub(super) fn confirm(&mut self, mut entry: Entry) {
        let height = entry.block.height;
        match self.get(height).filter(|known| known.block == entry.block) {
            Some(known) => entry.finality = known.finality,
            None => self.forget_above(height),
        }
        self.entries.insert(height, entry);
        // A fork switch stays within the unbroken range.
        let unbroken = (self.gap.next()..=self.head.next()).contains(&height);
        self.head = height;
        if !unbroken {
            self.find_gap();
        }
    }

    /// Makes `block` final. Lower entries that it cannot be traced to may be of another branch.
    pub(super) fn finalize(&mut self, block: BlockRef, certificate: Option<Location>) {
        let Some(entry) = self.entries.get_mut(&block.height).filter(|it| it.block == block) else {
            return;
        };
        entry.finality = certificate.or(entry.finality);
        if block.height > self.finalized {
            let mut next = block.hash;
            let pending = self.entries.range(self.finalized.next()..=block.height).rev();
            let mut untraced = pending
                .skip_while(|(_, it)| it.block.hash == std::mem::replace(&mut next, it.parent));
            if let Some((&last, _)) = untraced.next() {
                self.forget_up_to(last);
            }
            self.finalized = block.height;
        }
    }

    /// Makes `head` the confirmed block, and keeps only the final blocks and the branch up to it.
    pub(super) fn continue_after(&mut self, head: Height) {
        self.forget_above(head);
        self.head = head;
        self.find_gap();
    }

    /// Forgets the entries above `height` that are not final.
    pub(super) fn forget_above(&mut self, height: Height) {
        self.entries.split_off(&height.max(self.finalized).next());
    }

    /// Forgets the entries up to `height` that are not final.
    pub(super) fn forget_up_to(&mut self, height: Height) {
        if height > self.finalized {
            self.entries.extract_if(self.finalized.next()..=height, |_, _| true).for_each(drop);
            self.find_gap();
        }
    }

    /// Forgets those of the blocks at `heights` that have a record in `segment`.
    pub(super) fn forget_in(&mut self, segment: u64, heights: RangeInclusive<Height>) {
        self.trimmed = self.trimmed.max(*heights.end());
        let is_in = |it: &Entry| it.body.segment == segment || it.confirmation.segment == segment;
        let gone = self.entries.extract_if(heights, |_, entry| is_in(entry));
        let last = gone.map(|(height, _)| height).filter(|&height| height <= self.head).last();
        self.gap = self.gap.max(last.unwrap_or_default());
    }

    fn find_gap(&mut self) {
        let held = self.entries.range(..=self.head).rev().map(|(height, _)| height.0);
        let unbroken = held.zip((1..=self.head.0).rev()).take_while(|(held, next)| held == next);
        self.gap = Height(self.head.0 - unbroken.count() as u64);
    }
}
