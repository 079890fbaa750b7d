//! Packing a node's final blocks into parcels, in order.
//!
//! A block is packed only if it is the child of the one before, so a backup is of one branch.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::thread::sleep;
use std::time::{Duration, Instant};

use marrowgate_archive::backup::Item;
use marrowgate_replica::Lookup;
use marrowgate_store::Contents;
use marrowgate_types::{BlockHash, Height, encode};

use super::{Origin, POLL, Progress};
use crate::backup::{BackupError, Result};

/// A parcel of this size is never sent again.
pub(super) const SETTLED_BYTES: usize = 256 << 10;
/// Parcels grow from that size to this one while each is sent within `QUICK`, and shrink if one takes
/// `SLOW`. A put that times out is lost whole, so a slow link gets far only in small steps.
const LARGEST_BYTES: usize = 8 << 20;
const QUICK: Duration = Duration::from_secs(2);
const SLOW: Duration = Duration::from_secs(8);
/// How many seals that have not come are still asked for.
const AWAITED_SEALS: usize = 32;
/// How long the sending waits for a seal that peers must give.
const SEAL_PATIENCE: Duration = Duration::from_millis(500);
/// A block that peers have not given in this time is reported.
const BLOCK_PATIENCE: Duration = Duration::from_secs(15);

/// Some blocks' heights, and their bytes.
pub(super) type Parcel = (RangeInclusive<u64>, Vec<u8>);

pub(super) struct Packer<'a> {
    origin: &'a Origin,
    progress: &'a Progress,
    /// The next block to pack, and its parent if that is known.
    pub(super) next: Height,
    pub(super) parent: Option<BlockHash>,
    /// The last heights of the segments whose seals are yet to be packed.
    unsealed: VecDeque<Height>,
    /// A parcel ends once it has this size.
    full_bytes: usize,
}

impl<'a> Packer<'a> {
    /// Begins after the block at `last`, whose hash may be known.
    pub(super) fn new(
        origin: &'a Origin,
        progress: &'a Progress,
        last: Height,
        parent: Option<BlockHash>,
    ) -> Self {
        let ends = (1..=last.0).rev().map(Height).filter(|&it| origin.blocks.ends_segment(it));
        let unsealed = ends.take(2).collect();
        Self { origin, progress, next: last.next(), parent, unsealed, full_bytes: SETTLED_BYTES }
    }

    /// Fits the next parcels to a link that `took` so long for one of these `bytes`.
    pub(super) fn adapt(&mut self, bytes: usize, took: Duration) {
        if took >= SLOW {
            self.full_bytes = SETTLED_BYTES;
        } else if took <= QUICK && bytes >= self.full_bytes {
            self.full_bytes = LARGEST_BYTES.min(2 * self.full_bytes);
        }
    }

    /// The next blocks up to `last`, or as many as make a parcel, which it notes in `contents`. There
    /// is none if the first has been given up or does not come soon.
    pub(super) fn pack(&mut self, last: Height, contents: &mut Contents) -> Result<Option<Parcel>> {
        let (first, mut parcel) = (self.next, Vec::new());
        while self.next <= last && parcel.len() < self.full_bytes {
            let Some(item) = self.read_next(contents)? else { break };
            parcel.extend(encode(&item));
            if self.origin.blocks.ends_segment(self.next) {
                self.add_seals(&mut parcel);
                self.unsealed.push_front(self.next);
            }
            self.next = self.next.next();
        }
        Ok((self.next > first).then(|| (first.0..=self.next.0 - 1, parcel)))
    }

    /// Whether the next block is gone for good. The producers may have got it back since it was given up,
    /// which a node knows only once it has heard from them.
    pub(super) fn is_given_up(&self) -> Result<bool> {
        let has_heard = self.origin.views.borrow().ready;
        Ok(has_heard && self.origin.blocks.given_up()?.contains(self.next.0))
    }

    /// Passes over the next block if it is gone for good, and gives its height then.
    pub(super) fn skip_given_up(&mut self) -> Result<Option<Height>> {
        let skipped = self.is_given_up()?.then_some(self.next);
        if skipped.is_some() {
            (self.next, self.parent) = (self.next.next(), None);
        }
        Ok(skipped)
    }

    fn read_next(&mut self, contents: &mut Contents) -> Result<Option<Item>> {
        let (began, height) = (Instant::now(), self.next);
        let (block, item) = loop {
            match self.origin.blocks.item(height)? {
                Lookup::Found(found) => break found,
                _ if self.is_given_up()? => return Ok(None),
                Lookup::Elsewhere(needs) => (self.origin.recall)(needs),
            }
            if began.elapsed() > BLOCK_PATIENCE {
                self.progress.warn(&BackupError::Awaited(height));
                return Ok(None);
            }
            sleep(POLL);
        };
        if self.parent.replace(block.hash()).is_some_and(|parent| parent != block.parent) {
            return Err(BackupError::OtherBranch(self.progress.place()));
        }
        if let Item::Block { certificate, is_verified, .. } = &item {
            contents.unverified.set(height.0, !is_verified);
            if certificate.is_some() {
                contents.final_height = height;
                contents.certificate = certificate.as_deref().cloned();
            }
        }
        Ok(Some(item))
    }

    /// Adds the seals that can be had. It waits only for the latest, which is a segment old by now.
    /// A restore runs the blocks again where a seal never came.
    fn add_seals(&mut self, parcel: &mut Vec<u8>) {
        let (began, latest) = (Instant::now(), self.unsealed.front().copied());
        self.unsealed.truncate(AWAITED_SEALS);
        loop {
            self.unsealed.retain(|&height| match self.origin.blocks.seal(height) {
                Lookup::Found(seal) => {
                    parcel.extend(encode(&Item::Seal(seal)));
                    false
                }
                Lookup::Elsewhere(needs) => {
                    (self.origin.recall)(needs);
                    true
                }
            });
            if latest.is_none_or(|it| !self.unsealed.contains(&it))
                || began.elapsed() > SEAL_PATIENCE
            {
                return;
            }
            sleep(POLL);
        }
    }
}
