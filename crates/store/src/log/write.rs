//! Writing the block log. Only jobs and recovery do it.
//!
//! A file ends at each checkpoint. Creating the next and listing the last both
//! happen outside the writer's lock, so a block never waits for them.

use std::collections::BTreeMap;
use std::sync::Arc;

use marrowgate_types::{Block, BlockRef, Certificate, Height};

use super::listing::{Listing, Mark};
use super::{BlockLog, Body, Confirmation, Entry, Extent, LogError, LoggedBlock, tag};
use crate::packing::PackedOutcome;
use crate::segments::{Appender, Location};
use crate::{HeldBatch, Version};

/// An outcome has no small bound, so it is written in pieces.
const OUTCOME_PIECE_BYTES: usize = 16 << 20;
/// A block with this many transactions takes milliseconds to decode, so its receipts can be read singly.
const LARGE_BLOCK: u32 = 8_192;

#[derive(Debug)]
pub(super) struct Writer {
    appender: Appender,
    /// Those of the file that is being written.
    marks: Vec<Mark>,
}

impl Writer {
    pub(super) fn new(appender: Appender) -> Self {
        Self { appender, marks: Vec::new() }
    }
}

impl BlockLog {
    /// Logs a block and its batches, and says where its body is. With `sync`, it and everything
    /// before it are durable on return.
    pub fn write_block(
        &self,
        block: Arc<Block>,
        batches: &[HeldBatch],
        sync: bool,
    ) -> Result<Location, LogError> {
        if Version::of(block.rules) > self.version() {
            self.require(Version::of(block.rules))?;
        }
        let Writer { appender, marks } = &mut *self.0.writer.lock();
        let batches = batches.iter().map(|batch| {
            let write = |record: &mut Vec<u8>| {
                record.push(tag::BATCH);
                batch.pack(self.0.chain, record);
            };
            Ok(appender.append_with(write)?.position)
        });
        let (round, batches) = (block.round, batches.collect::<Result<_, LogError>>()?);
        let body = appender.append(&(tag::BODY, Body { block, batches }))?;
        if sync { appender.sync() } else { appender.flush() }?;
        marks.push(Mark::Body(body, round));
        Ok(body)
    }

    /// Logs the certificate of a block that has yet to run. It is durable with the next block that is synced.
    pub fn certify_ahead(&self, certificate: &Certificate) -> Result<(), LogError> {
        let Writer { appender, marks } = &mut *self.0.writer.lock();
        let at = appender.append(&(tag::AHEAD, certificate))?;
        marks.push(Mark::Ahead(at, certificate.block.round));
        Ok(())
    }

    /// Makes `block` the last confirmed one, in place of any other branch.
    pub fn confirm(&self, block: &LoggedBlock, body: Location) -> Result<(), LogError> {
        let held = Vec::from_iter(block.transactions());
        let packed = PackedOutcome::new(&block.outcome, &held);
        let Writer { appender, marks } = &mut *self.0.writer.lock();
        let kind = if block.is_unverified { tag::UNVERIFIED_OUTCOME } else { tag::OUTCOME };
        let mut outcome = Vec::new();
        packed.hand_over(|part| {
            for piece in part.chunks(OUTCOME_PIECE_BYTES) {
                outcome.push(appender.append(&(kind, piece))?.position);
            }
            Ok::<_, LogError>(())
        })?;
        let counts: Vec<_> =
            block.batches.iter().map(|it| it.transactions().len() as u32).collect();
        let is_large = counts.iter().sum::<u32>() >= LARGE_BLOCK && !block.is_unverified;
        let counts = is_large.then(|| appender.append(&(tag::COUNTS, counts))).transpose()?;
        let (reference, certificate) = (block.reference, block.certificate.clone());
        let record = Confirmation { block: reference, certificate, body, outcome, counts };
        let confirmation = appender.append(&(tag::CONFIRMATION, record))?;
        appender.flush()?;
        let newest = (!block.is_unverified).then(|| (confirmation, block.outcome.clone()));
        let _freed_outside_the_lock = std::mem::replace(&mut *self.0.newest.lock(), newest);
        let entry = Entry::new(&block.block, reference, body, confirmation);
        marks.push(Mark::Confirmed(entry));
        self.0.index.write().confirm(entry);
        Ok(())
    }

    /// Durably records that a confirmed block is final.
    pub fn finalize(&self, certificate: &Certificate) -> Result<(), LogError> {
        let Writer { appender, marks } = &mut *self.0.writer.lock();
        let at = appender.append(&(tag::FINAL, certificate))?;
        appender.sync()?;
        marks.push(Mark::Final(at, certificate.block));
        self.0.index.write().finalize(certificate.block, Some(at));
        Ok(())
    }

    /// Makes the log durable, as a checkpoint needs, and begins its next file.
    pub fn roll(&self) -> Result<(), LogError> {
        let mut files = self.0.files.lock();
        let is_empty = self.0.writer.lock().marks.is_empty();
        if is_empty { Ok(()) } else { self.begin_file(&mut files, self.version()) }
    }

    /// Closes the log, durably and for good, to the releases that do not know `version`.
    pub fn require(&self, version: Version) -> Result<(), LogError> {
        if version == Version::FIRST {
            return Ok(());
        }
        let mut files = self.0.files.lock();
        let version = version.max(self.version());
        let mut writer = self.0.writer.lock();
        let end = writer.appender.end();
        // A start makes no file until it has a record.
        if end.position.offset == 0 {
            writer.appender = self.0.segments.begin(end.segment, version.0)?;
            return Ok(());
        }
        drop(writer);
        self.begin_file(&mut files, version)
    }

    /// The version that a reader of this log must know.
    pub fn version(&self) -> Version {
        Version(self.0.writer.lock().appender.version())
    }

    fn begin_file(&self, files: &mut BTreeMap<u64, Extent>, next: Version) -> Result<(), LogError> {
        let (segment, version) = (self.last_segment(), self.version());
        let next = self.0.segments.begin(segment + 1, next.0)?;
        let listing = {
            let mut writer = self.0.writer.lock();
            writer.appender.sync()?;
            let Writer { appender, marks } = std::mem::replace(&mut *writer, Writer::new(next));
            Listing { bytes: appender.end().position.offset, marks, version, is_partial: false }
        };
        Extent::note(files, segment, &listing);
        listing.save(&self.0.listings, segment)
    }

    /// Expects the child of `head` next. `finalized` is the last final block below it.
    pub fn continue_after(&self, finalized: BlockRef, head: Height) {
        let mut index = self.0.index.write();
        index.finalize(finalized, None);
        index.forget_up_to(finalized.height);
        index.continue_after(head);
    }

    /// Keeps the blocks up to `finalized`, and expects the one after `last` next.
    pub fn skip(&self, finalized: Height, last: Height) -> Result<(), LogError> {
        self.roll()?;
        let mut index = self.0.index.write();
        index.forget_above(finalized);
        index.continue_after(last);
        Ok(())
    }

    /// The segment that is being written.
    pub fn last_segment(&self) -> u64 {
        self.0.writer.lock().appender.end().segment
    }
}
