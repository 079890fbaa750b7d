//! The block log's index: where each confirmed block is, by height.
//!
//! It lives in memory, and follows from the log's marks alone, so no damage to anything else can make
//! a node forget a block that it holds. Every entry up to the final height is of a final block. Heights
//! are missing where a state sync skipped them or damage took them.

mod entries;

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Block, BlockHash, BlockRef, Height, Ranges, Timestamp};

use self::entries::Entries;
use crate::segments::Location;

const TOP: Height = Height(u64::MAX);

/// Enough of a hash to tell apart the blocks that were confirmed at one height.
fn short(hash: BlockHash) -> u64 {
    u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"))
}

/// One confirmed block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    /// Its hash and state root.
    pub block: BlockRef,
    /// The start of its parent's hash.
    parent: u64,
    /// Its time.
    pub time: Timestamp,
    /// The record of the block itself.
    pub body: Location,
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
        let (parent, time) = (short(block.parent), block.time);
        Self { block: reference, parent, time, body, confirmation, finality: None }
    }
}

#[derive(Debug, Default)]
pub(super) struct Index {
    entries: Entries,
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

    pub(super) fn held(&self) -> Ranges {
        self.entries.heights.clone()
    }

    pub(super) fn oldest(&self) -> Height {
        let first = self.entries.range(self.trimmed.next()..=self.head).next();
        first.map_or(self.head.next(), |entry| entry.block.height)
    }

    pub(super) fn finalized(&self) -> Height {
        self.finalized
    }

    pub(super) fn get(&self, height: Height) -> Option<Entry> {
        self.entries.get(height)
    }

    /// The highest entry that matches.
    pub(super) fn last(&self, matches: impl FnMut(&Entry) -> bool) -> Option<Entry> {
        self.entries.range(Height::ZERO..=TOP).rfind(matches)
    }

    /// Makes `entry` the head, in place of any other branch.
    pub(super) fn confirm(&mut self, mut entry: Entry) {
        let height = entry.block.height;
        match self.get(height).filter(|known| known.block == entry.block) {
            Some(known) => entry.finality = known.finality,
            None => self.forget_above(height),
        }
        self.entries.insert(entry);
        // A fork switch stays within the unbroken range.
        let unbroken = (self.gap.next()..=self.head.next()).contains(&height);
        self.head = height;
        if !unbroken {
            self.find_gap();
        }
    }

    /// Makes `block` final. Lower entries that it cannot be traced to may be of another branch.
    pub(super) fn finalize(&mut self, block: BlockRef, certificate: Option<Location>) {
        let Some(entry) = self.get(block.height).filter(|it| it.block == block) else { return };
        self.entries.insert(Entry { finality: certificate.or(entry.finality), ..entry });
        if block.height > self.finalized {
            let (mut next, pending) = (short(block.hash), self.finalized.next()..=block.height);
            let is_untraced =
                |it: &Entry| short(it.block.hash) != std::mem::replace(&mut next, it.parent);
            let untraced = self.entries.range(pending).rfind(is_untraced);
            untraced.into_iter().for_each(|last| self.forget_up_to(last.block.height));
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
        self.entries.remove(height.max(self.finalized).next()..=TOP, |_| true);
    }

    /// Forgets the entries up to `height` that are not final.
    pub(super) fn forget_up_to(&mut self, height: Height) {
        if height > self.finalized {
            self.entries.remove(self.finalized.next()..=height, |_| true);
            self.find_gap();
        }
    }

    /// Forgets those of the blocks at `heights` that have a record in `segment`.
    pub(super) fn forget_in(&mut self, segment: u64, heights: RangeInclusive<Height>) {
        self.trimmed = self.trimmed.max(*heights.end());
        let is_in = |it: &Entry| it.body.segment == segment || it.confirmation.segment == segment;
        let gone = self.entries.remove(heights, is_in);
        let last = gone.into_iter().rfind(|&height| height <= self.head);
        self.gap = self.gap.max(last.unwrap_or_default());
    }

    fn find_gap(&mut self) {
        let held = self.entries.range(Height::ZERO..=self.head).rev().map(|it| it.block.height.0);
        let unbroken = held.zip((1..=self.head.0).rev()).take_while(|(held, next)| held == next);
        self.gap = Height(self.head.0 - unbroken.count() as u64);
    }
}
