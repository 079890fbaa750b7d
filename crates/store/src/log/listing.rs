//! What the index needs of one file of the log, so that a start need not read the blocks.
//!
//! `index-N` lists the marks of `blocks-N`. It is saved once that file is complete and durable. One
//! that is missing, damaged or of another length of the file is made again from the file. None is
//! saved of a file that could not all be read, so every start reads that again.
//!
//! Releases up to 0.4.0 left out the bodies that they could not decode, so their listings are made again too.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_disk::{DiskError, Format, Scanned, load_record, save_record};
use marrowgate_types::{Block, BlockRef, Certificate, Round, encode};

use super::{Body, Confirmation, Entry, LogError, intact, tag};
use crate::Version;
use crate::segments::{Location, Numbered, Segments};

const FORMAT: Format = Format { magic: *b"MGBI", version: 3 };
const EARLIER_FORMAT: Format = Format { version: 2, ..FORMAT };

/// A record that says something about the chain.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) enum Mark {
    Body(Location, Round),
    Confirmed(Entry),
    Final(Location, BlockRef),
    /// Releases up to 0.6.0 pass over its record, and make a listing that has one again.
    Ahead(Location, Round),
}

#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Listing {
    /// The length of the file that it describes.
    pub(super) bytes: u64,
    pub(super) marks: Vec<Mark>,
    /// The version of that file.
    #[borsh(skip)]
    pub(super) version: Version,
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
        // This refuses a file of a later release.
        let version =
            intact(segments.open(segment))?.map_or(Version::FIRST, |it| Version(it.version));
        let (bytes, disk) = (segments.files.size(segment)?, &segments.files.disk);
        let load = |format| match load_record(&*listings.disk, &listings.name(segment), format) {
            Err(error @ DiskError::Io { .. }) => Err(error),
            read => Ok((read.ok().flatten())
                .and_then(|record| borsh::from_slice::<Self>(&record).ok())
                .filter(|listing| listing.bytes == bytes)),
        };
        if let Some(listing) = load(FORMAT)? {
            return Ok(Self { version, ..listing });
        }
        segments.sync(segment)?;
        tracing::debug!(file = segments.files.name(segment), "indexing");
        let (failed_reads, mut marks) = (disk.failed_reads(), Vec::new());
        intact(scan(segments, segment, &mut marks))?;
        let is_partial = disk.failed_reads() > failed_reads;
        // The file may have been damaged since an earlier release listed it.
        let earlier = load(EARLIER_FORMAT)?.filter(|earlier| earlier.marks.len() > marks.len());
        let marks = earlier.map_or(marks, |earlier| earlier.marks);
        let listing = Self { bytes, marks, version, is_partial };
        // A full disk must not keep a node from starting, since starting is what frees room.
        if !listing.is_partial
            && let Err(error) = listing.save(listings, segment)
        {
            tracing::warn!(%error, "the next start must index this file again");
        }
        Ok(listing)
    }

    /// Whether any was saved by release 0.5.0 or a later one.
    pub(super) fn has_recent(listings: &Numbered) -> Result<bool, LogError> {
        let load = |segment| load_record(&*listings.disk, &listings.name(segment), FORMAT);
        Ok(listings.list()?.into_iter().any(|it| matches!(load(it), Ok(Some(_)))))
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
            // The file's header has said so too, unless it is damaged.
            tag::BODY if let Some(found) = later_version(content) => {
                let (name, supported) = (segments.files.name(segment), Version::latest().0);
                failure = Err(DiskError::Version { name, found: found.0, supported }.into());
                None
            }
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
            tag::AHEAD => borsh::from_slice::<Certificate>(content)
                .ok()
                .map(|it| Mark::Ahead(at, it.block.round)),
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

/// The version that a `body` calls for, if only a later release knows it.
fn later_version(body: &[u8]) -> Option<Version> {
    Block::rules_named_in(body).map(Version::of).filter(|&version| version > Version::latest())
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
