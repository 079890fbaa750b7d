//! Which files of the log are kept, and deleting the others. No writer waits for a deletion.
//!
//! A block's time in the window begins when it becomes final. Senders ask until they hear that, so
//! after a stall of finality the whole stall stays for a window more.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use marrowgate_types::{BlockHash, Height};

use super::listing::{Listing, Mark};
use super::{BlockLog, Entry, LogError};

/// Against a window of bytes, a block counts as at least this. That bounds the index's memory.
const LEAST_BLOCK_BYTES: u64 = 16 << 10;
/// However small the window, it is widened by at least this many blocks for a peer's state sync.
const LEAST_LEASED_BLOCKS: u64 = 512;

/// How much of the log is kept when nothing else needs it.
#[derive(Debug, Clone, Copy)]
pub enum Window {
    /// This many bytes.
    Bytes(u64),
    /// This many blocks.
    Blocks(u64),
}

impl Window {
    /// What `blocks` blocks of this many `bytes` count as against a window of bytes.
    pub fn counted_bytes(bytes: u64, blocks: u64) -> u64 {
        bytes.max(blocks * LEAST_BLOCK_BYTES)
    }

    /// As far back as blocks are kept for peers that are fetching a state.
    fn widened(self) -> Self {
        let twice = |most: u64, least: u64| most.saturating_add(most.max(least));
        match self {
            Self::Bytes(most) => Self::Bytes(twice(most, LEAST_LEASED_BLOCKS * LEAST_BLOCK_BYTES)),
            Self::Blocks(most) => Self::Blocks(twice(most, LEAST_LEASED_BLOCKS)),
        }
    }
}

/// What one complete file of the log holds.
#[derive(Debug, Clone, Default)]
pub(super) struct Extent {
    bytes: u64,
    /// From the lowest to the highest confirmed block with a record in it.
    heights: Option<RangeInclusive<Height>>,
    /// The highest block that a certificate in it makes final.
    finalizes: Height,
    /// Some of it could not be read, so it may hold more.
    is_partial: bool,
}

impl Extent {
    pub(super) fn note(files: &mut BTreeMap<u64, Self>, segment: u64, listing: &Listing) {
        let bytes = Window::counted_bytes(listing.bytes, bodies(listing));
        let finals = listing.marks.iter().filter_map(|mark| match mark {
            Mark::Final(_, block) => Some(block.height),
            _ => None,
        });
        let (finalizes, is_partial) = (finals.max().unwrap_or_default(), listing.is_partial);
        files.insert(segment, Self { bytes, heights: None, finalizes, is_partial });
        for mark in &listing.marks {
            let Mark::Confirmed(Entry { block, body, .. }) = mark else { continue };
            for segment in [body.segment, segment] {
                files.entry(segment).and_modify(|extent| extent.include(block.height));
            }
        }
    }

    fn top(&self) -> Height {
        self.heights.as_ref().map_or(Height::ZERO, |heights| *heights.end())
    }

    fn include(&mut self, height: Height) {
        let (first, last) =
            self.heights.take().map_or((height, height), RangeInclusive::into_inner);
        self.heights = Some(first.min(height)..=last.max(height));
    }
}

fn bodies(listing: &Listing) -> u64 {
    listing.marks.iter().filter(|mark| matches!(mark, Mark::Body(..))).count() as u64
}

impl BlockLog {
    /// Deletes the files before `needed` whose blocks are outside the window, below `checkpoint`,
    /// and `archived`. From `leased` on the window is wider. Gives the last height that is outside
    /// it, deleted or not. A node that `is_tight` on room keeps no stall beyond the window.
    pub fn trim(
        &self,
        window: Window,
        checkpoint: Height,
        needed: u64,
        leased: Option<Height>,
        is_tight: bool,
        archived: impl Fn(RangeInclusive<Height>) -> bool,
    ) -> Result<Height, LogError> {
        let (head, files) = (*self.heights().end(), self.0.files.lock().clone());
        let mut later_bytes: u64 = files.values().map(|extent| extent.bytes).sum();
        let (mut after_unarchived, mut outside) = (false, Height::ZERO);
        // The window is counted from the last file that was complete before this one's blocks were final.
        let (mut later, mut since) = (files.iter().peekable(), Height::ZERO);
        for (&segment, extent) in files.range(..needed) {
            let (Extent { heights, is_partial, .. }, top) = (extent, extent.top());
            while let Some((_, passed)) = later.next_if(|&(&number, it)| {
                number <= segment || it.finalizes < top && !is_tight && extent.finalizes < top
            }) {
                (later_bytes, since) = (later_bytes - passed.bytes, since.max(passed.top()));
            }
            let is_leased = leased.is_some_and(|leased| top >= leased);
            let in_window = match if is_leased { window.widened() } else { window } {
                Window::Bytes(most) => later_bytes < most,
                Window::Blocks(most) => since.0.saturating_add(most) > head.0,
            };
            if in_window || top >= checkpoint {
                break;
            }
            outside = outside.max(top);
            // The certificate that makes a file's last blocks final may be in the next.
            let stays = heights.clone().map_or(after_unarchived, |heights| !archived(heights));
            if std::mem::replace(&mut after_unarchived, stays) || stays {
                continue;
            }
            heights.iter().for_each(|heights| self.keep_hashes(heights));
            self.0.files.lock().remove(&segment);
            heights.iter().for_each(|it| self.0.index.write().forget_in(segment, it.clone()));
            if !is_partial {
                self.0.segments.files.remove(segment)?;
                self.0.listings.remove(segment)?;
            }
        }
        Ok(outside)
    }

    /// Whether some file could not all be read at the start.
    pub fn is_partial(&self) -> bool {
        self.0.files.lock().values().any(|extent| extent.is_partial)
    }

    /// Saves the hashes of the final blocks at `heights`, and that of their parent, which the log
    /// lacks after a state sync.
    fn keep_hashes(&self, heights: &RangeInclusive<Height>) {
        let known = (heights.start().0..=heights.end().0.min(self.finalized().0)).map(Height);
        let known: Vec<_> = known.filter_map(|height| self.entry(height).ok()?).collect();
        let first = known.first().and_then(|first| self.header(first.block.height).ok()?);
        let parent = first.map(|it| (Height(it.block.height.0 - 1), it.block.parent));
        let own = known.iter().map(|entry| (entry.block.height, entry.block.hash));
        self.0.hashes.keep(parent.into_iter().chain(own));
    }

    /// Saves the hashes of final blocks that never pass through the log.
    pub fn keep_hashes_of(&self, blocks: impl Iterator<Item = (Height, BlockHash)>) {
        self.0.hashes.keep(blocks);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use marrowgate_disk::MemDisk;
    use marrowgate_types::{Block, Certificate, Phase};
    use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

    use super::*;
    use crate::LoggedBlock;
    use crate::packing::samples::{CHAIN, varied};

    struct NothingIsLogged;

    impl<S: tracing::Subscriber> Layer<S> for NothingIsLogged {
        fn on_event(&self, event: &tracing::Event<'_>, _: Context<'_, S>) {
            panic!("{event:?}");
        }
    }

    #[test]
    fn a_certificate_that_has_left_the_window_before_its_block_is_not_called_damaged() {
        let (log, _) = BlockLog::open(&(Arc::new(MemDisk::new()) as _), CHAIN, 0, 0).unwrap();
        let block = varied(&[]);
        let (height, parent) = (block.reference.height, block.reference.hash);
        let child = Arc::new(Block { height: height.next(), parent, ..Block::clone(&block.block) });
        let reference = child.reference(block.reference.state_root);
        for block in [block.clone(), LoggedBlock { block: child, reference, ..block.clone() }] {
            log.confirm(&block, log.write_block(block.block.clone(), &[], false).unwrap()).unwrap();
            log.roll().unwrap();
        }
        log.finalize(&Certificate::new(Phase::Finalize, block.reference, [])).unwrap();
        log.roll().unwrap();
        let entry = log.entry(height).unwrap().unwrap();
        assert!(log.final_certificate(entry).unwrap().is_some());

        log.trim(Window::Blocks(0), Height(99), log.last_segment(), None, false, |it| {
            !it.contains(&height)
        })
        .unwrap();
        let _strict =
            tracing::subscriber::set_default(tracing_subscriber::registry().with(NothingIsLogged));
        assert_eq!(log.entry(height).unwrap().map(|it| it.body), Some(entry.body));
        assert!(log.final_certificate(entry).unwrap().is_none());
    }
}
