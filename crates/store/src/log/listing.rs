//! What the index needs of one file of the log, so that a start need not read the blocks.
//!
//! `index-N` lists the marks of `blocks-N`. It is saved once that file is complete and durable. One
//! that is missing, damaged or of another length of the file is made again from the file. None is
//! saved of a file that could not all be read, so every start reads that again.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_disk::{DiskError, Format, Scanned, load_record, save_record};
use marrowgate_types::{BlockRef, Certificate, Round, encode};

use super::{Body, Confirmation, Entry, LogError, intact, tag};
use crate::segments::{Location, Numbered, Segments};

const FORMAT: Format = Format { magic: *b"MGBI", version: 2 };

/// A record that says something about the chain.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) enum Mark {
    Body(Location, Round),
    Confirmed(Entry),
    Final(Location, BlockRef),
}

#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Listing {
    /// The length of the file that it describes.
    pub(super) bytes: u64,
    pub(super) marks: Vec<Mark>,
    /// A read failed while it was made.
    #[borsh(skip)]
    pub(super) is_partial: bool,
}

impl Listing {
    /// The marks of a file that nothing writes to any more, which is durable on return.
    pub(super) fn of(
        segments: &Segments,
        listings: &Numbered,
        segment: u64,
    ) -> Result<Self, LogError> {
        // This refuses a file of another version.
        intact(segments.open(segment))?;
        let (bytes, disk) = (segments.files.size(segment)?, &segments.files.disk);
        let saved = match load_record(&*listings.disk, &listings.name(segment), FORMAT) {
            Err(error @ DiskError::Io { .. }) => return Err(error.into()),
            Err(_) => None,
            Ok(record) => record.and_then(|record| borsh::from_slice::<Self>(&record).ok()),
        };
        if let Some(listing) = saved.filter(|listing| listing.bytes == bytes) {
            return Ok(listing);
        }
        segments.sync(segment)?;
        tracing::debug!(file = segments.files.name(segment), "indexing");
        let (failed_reads, mut marks) = (disk.failed_reads(), Vec::new());
        intact(scan(segments, segment, &mut marks))?;
        let listing = Self { bytes, marks, is_partial: disk.failed_reads() > failed_reads };
        // A full disk must not keep a node from starting, since starting is what frees room.
        if !listing.is_partial
            && let Err(error) = listing.save(listings, segment)
        {
            tracing::warn!(%error, "the next start must index this file again");
        }
        Ok(listing)
    }

    pub(super) fn save(&self, listings: &Numbered, segment: u64) -> Result<(), LogError> {
        Ok(save_record(&*listings.disk, &listings.name(segment), FORMAT, &encode(self))?)
    }
}

/// Adds the marks of whole blocks. A power cut may tear a batch and spare the body after it.
fn scan(segments: &Segments, segment: u64, marks: &mut Vec<Mark>) -> Result<(), LogError> {
    let (mut whole, mut failure) = (BTreeSet::new(), Ok(()));
    let scanned = segments.open(segment)?.scan_framed(|scanned| {
        let Scanned::Record(position, [tag, content @ ..]) = scanned else { return };
        let at = Location { segment, position };
        let mark = match *tag {
            tag::BODY => borsh::from_slice::<Body>(content)
                .ok()
                .filter(|body| body.batches.iter().all(|batch| whole.contains(batch)))
                .map(|body| Mark::Body(at, body.block.round)),
            tag::CONFIRMATION => borsh::from_slice::<Confirmation>(content)
                .ok()
                .filter(|it| it.outcome.iter().all(|piece| whole.contains(piece)))
                .filter(|it| it.body.segment != segment || whole.contains(&it.body.position))
                .and_then(|it| {
                    let found = intact(confirmed(segments, at, &it));
                    found.unwrap_or_else(|error| {
                        failure = Err(error);
                        None
                    })?
                }),
            tag::FINAL => {
                borsh::from_slice::<Certificate>(content).ok().map(|it| Mark::Final(at, it.block))
            }
            _ => {
                whole.insert(position);
                return;
            }
        };
        whole.extend(mark.map(|_| position));
        marks.extend(mark);
    });
    failure.and(scanned)
}

fn confirmed(
    segments: &Segments,
    at: Location,
    record: &Confirmation,
) -> Result<Option<Mark>, LogError> {
    let Confirmation { block: reference, body, .. } = *record;
    let (_, Body { block, .. }) = segments.open(body.segment)?.read::<(u8, Body)>(body.position)?;
    let entry = Entry::new(&block, reference, body, at);
    Ok((block.reference(reference.state_root) == reference).then_some(Mark::Confirmed(entry)))
}
