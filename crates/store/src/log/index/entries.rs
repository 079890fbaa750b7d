//! The index's entries by height, in little memory: a node without finality keeps one for each block.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::RangeInclusive;

use marrowgate_disk::Position;
use marrowgate_types::{BlockHash, BlockRef, Hash, Height, Ranges, Round, Timestamp};

use super::Entry;
use crate::segments::Location;

const PAGE_BLOCKS: u64 = 32;

/// A [`Location`] without padding. No record is empty.
#[derive(Debug, Clone, Copy)]
struct Place {
    segment: u32,
    offset: [u32; 2],
    len: NonZeroU32,
}

impl Place {
    fn new(Location { segment, position: Position { offset, len } }: Location) -> Option<Self> {
        let offset = [offset as u32, (offset >> 32) as u32];
        Some(Self { segment: segment.try_into().ok()?, offset, len: len.try_into().ok()? })
    }

    fn location(self) -> Location {
        let offset = u64::from(self.offset[0]) | u64::from(self.offset[1]) << 32;
        Location {
            segment: self.segment.into(),
            position: Position { offset, len: self.len.get() },
        }
    }
}

#[derive(Debug, Clone, Copy)]
struct Slot {
    round: Round,
    hash: BlockHash,
    state_root: Hash,
    parent: u64,
    time: Timestamp,
    body: Place,
    confirmation: Place,
    finality: Option<Place>,
}

impl Slot {
    fn new(Entry { block, parent, time, body, confirmation, finality }: Entry) -> Option<Self> {
        let BlockRef { round, hash, state_root, .. } = block;
        let (body, confirmation) = (Place::new(body)?, Place::new(confirmation)?);
        let finality = finality.and_then(Place::new);
        Some(Self { round, hash, state_root, parent, time, body, confirmation, finality })
    }

    fn entry(self, height: Height) -> Entry {
        let Self { round, hash, state_root, parent, time, body, confirmation, finality } = self;
        let (body, confirmation) = (body.location(), confirmation.location());
        let block = BlockRef { round, height, hash, state_root };
        Entry { block, parent, time, body, confirmation, finality: finality.map(Place::location) }
    }
}

/// No page is empty.
#[derive(Debug, Default)]
pub(super) struct Entries {
    pages: BTreeMap<u64, Box<[Option<Slot>; PAGE_BLOCKS as usize]>>,
    /// The heights that have an entry.
    pub(super) heights: Ranges,
}

impl Entries {
    pub(super) fn get(&self, height: Height) -> Option<Entry> {
        let page = self.pages.get(&(height.0 / PAGE_BLOCKS))?;
        Some(page[(height.0 % PAGE_BLOCKS) as usize]?.entry(height))
    }

    pub(super) fn insert(&mut self, entry: Entry) {
        let height = entry.block.height.0;
        let page = self.pages.entry(height / PAGE_BLOCKS).or_insert_with(|| Box::new([None; _]));
        page[(height % PAGE_BLOCKS) as usize] = Slot::new(entry);
        self.heights.set(height, page[(height % PAGE_BLOCKS) as usize].is_some());
    }

    /// The entries at `heights`, the lowest first.
    pub(super) fn range(
        &self,
        heights: RangeInclusive<Height>,
    ) -> impl DoubleEndedIterator<Item = Entry> {
        let (first, last) = (heights.start().0, heights.end().0);
        let pages = self.pages.range(first / PAGE_BLOCKS..=first.max(last) / PAGE_BLOCKS);
        pages.flat_map(move |(&number, page)| {
            let held = (number * PAGE_BLOCKS).max(first)
                ..=(number * PAGE_BLOCKS + (PAGE_BLOCKS - 1)).min(last);
            held.filter_map(|it| Some(page[(it % PAGE_BLOCKS) as usize]?.entry(Height(it))))
        })
    }

    /// Removes those of the entries at `heights` that match, and gives their heights.
    pub(super) fn remove(
        &mut self,
        heights: RangeInclusive<Height>,
        matches: impl Fn(&Entry) -> bool,
    ) -> Vec<Height> {
        let gone: Vec<_> = self.range(heights).filter(matches).map(|it| it.block.height).collect();
        for Height(height) in &gone {
            self.heights.set(*height, false);
            let page = self.pages.get_mut(&(height / PAGE_BLOCKS)).expect("it was just listed");
            page[(height % PAGE_BLOCKS) as usize] = None;
            if page.iter().all(Option::is_none) {
                self.pages.remove(&(height / PAGE_BLOCKS));
            }
        }
        gone
    }
}
