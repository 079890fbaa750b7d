//! The block log: every block that this node ran, and what became of it.
//!
//! It is the write-ahead log of the state. A block goes in before any vote on it, as its batches and
//! then its *body*. When it is confirmed, its outcome and a *confirmation* follow, and the index
//! points at both. A final certificate is synced before anyone is told of it.
//!
//! A block's body comes after its parent's, so the segments from a block's body onward hold all
//! that descends from it.
//!
//! The log is a window of recent blocks. What is older is kept behind it, by the archive.

mod index;
mod listing;
mod window;
mod write;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_disk::{Disk, DiskError, Format, Position};
use marrowgate_ledger::Outcome;
use marrowgate_types::{Block, BlockRef, Certificate, Hash, Height, Round, Timestamp, Transaction};
use parking_lot::{Mutex, RwLock};

pub(crate) use self::index::Entry;
use self::index::Index;
use self::listing::{Listing, Mark};
use self::window::Extent;
pub(crate) use self::window::Window;
use self::write::Writer;
use crate::segments::{Location, Numbered, Segment, Segments};
use crate::{Header, HeldBatch};

const FORMAT: Format = Format { magic: *b"MGBL", version: 1 };

/// A log could not be read or written.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum LogError {
    #[error(transparent)]
    Disk(#[from] DiskError),
}

impl LogError {
    pub(crate) fn io(name: &str) -> impl FnOnce(io::Error) -> Self {
        move |source| DiskError::Io { name: name.to_owned(), source }.into()
    }

    /// Whether the disk works but holds something other than what was written.
    pub fn is_damage(&self) -> bool {
        !matches!(self, Self::Disk(DiskError::Io { .. } | DiskError::Version { .. }))
    }
}

/// What could be read, or `None` where the disk is damaged.
pub(crate) fn intact<T>(read: Result<T, LogError>) -> Result<Option<T>, LogError> {
    match read {
        Err(error) if error.is_damage() => {
            tracing::warn!(%error, "passing over damaged data");
            Ok(None)
        }
        read => read.map(Some),
    }
}

/// A confirmed block in full.
#[derive(Debug, Clone)]
pub struct LoggedBlock {
    /// Its hash and state root.
    pub reference: BlockRef,
    /// The block.
    pub block: Arc<Block>,
    /// The batches that it names.
    pub batches: Vec<HeldBatch>,
    /// What it did.
    pub outcome: Arc<Outcome>,
    /// Its confirm or finalize certificate, unless only a descendant had one.
    pub certificate: Option<Arc<Certificate>>,
}

impl LoggedBlock {
    /// Its transactions, in order.
    pub fn transactions(&self) -> impl Iterator<Item = &Transaction> {
        self.batches.iter().flat_map(|batch| batch.transactions())
    }
}

/// A confirmed block without its batches.
#[derive(Debug, Clone)]
pub struct Summary {
    /// Its hash and state root.
    pub reference: BlockRef,
    /// The block.
    pub block: Arc<Block>,
    /// What it did.
    pub outcome: Arc<Outcome>,
    /// As in [`LoggedBlock`].
    pub certificate: Option<Arc<Certificate>>,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
struct Body {
    block: Arc<Block>,
    /// In the same segment.
    batches: Vec<Position>,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
struct Confirmation {
    block: BlockRef,
    certificate: Option<Arc<Certificate>>,
    body: Location,
    /// The pieces of the encoded outcome, in the same segment.
    outcome: Vec<Position>,
    /// Disk format 1 named the last final certificate here.
    unused: Option<Location>,
}

/// A record is one of these bytes, then its content.
mod tag {
    pub(super) const BATCH: u8 = 0;
    pub(super) const BODY: u8 = 1;
    pub(super) const OUTCOME: u8 = 2;
    pub(super) const CONFIRMATION: u8 = 3;
    pub(super) const FINAL: u8 = 4;
}

/// The block log. Reading blocks, so do it off the replica's thread.
#[derive(Debug, Clone)]
pub struct BlockLog(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    segments: Segments,
    listings: Numbered,
    /// Taken before the other locks, and held throughout a change of file.
    files: Mutex<BTreeMap<u64, Extent>>,
    writer: Mutex<Writer>,
    index: RwLock<Index>,
    /// The outcome of the last confirmation written. Clients wait for it to be indexed.
    newest: Mutex<Option<(Location, Arc<Outcome>)>>,
}

impl BlockLog {
    /// Opens the log, and lists the bodies that are later than its last final block, or lie in
    /// segment `at_least` or a later one. New records go there too.
    pub(crate) fn open(
        disk: &Arc<dyn Disk>,
        at_least: u64,
    ) -> Result<(Self, Vec<(Location, Round)>), LogError> {
        let named = |prefix| Numbered { disk: disk.clone(), prefix };
        let (segments, listings) =
            (Segments { files: named("blocks-"), format: FORMAT }, named("index-"));
        let (mut index, mut files, mut bodies) = (Index::default(), BTreeMap::new(), Vec::new());
        for segment in segments.files.list()? {
            let listing = Listing::of(&segments, &listings, segment)?;
            Extent::note(&mut files, segment, &listing);
            for mark in listing.marks {
                match mark {
                    Mark::Body(at, round) => bodies.push((at, round)),
                    Mark::Confirmed(entry) if files.contains_key(&entry.body.segment) => {
                        index.confirm(entry);
                    }
                    Mark::Confirmed(_) => {}
                    Mark::Final(at, block) => {
                        index.finalize(block, Some(at));
                        bodies.retain(|&(at, round)| round > block.round || at.segment >= at_least);
                    }
                }
            }
        }
        let mut orphans = listings.list()?.into_iter().filter(|it| !files.contains_key(it));
        orphans.try_for_each(|orphan| listings.remove(orphan))?;
        let writer = Mutex::new(Writer::new(segments.resume(at_least)?));
        let (index, files, newest) = (RwLock::new(index), Mutex::new(files), Mutex::default());
        Ok((Self(Arc::new(Shared { segments, listings, files, writer, index, newest })), bodies))
    }

    /// The unbroken range of heights that ends at the last confirmed block. It never holds 0, and
    /// starts later than 1 after a state sync or once old blocks are deleted.
    pub fn heights(&self) -> RangeInclusive<Height> {
        self.0.index.read().heights()
    }

    /// The start of the window. The blocks from here to the start of [`Self::heights`] are final, but a
    /// state sync has skipped some of them.
    pub fn oldest(&self) -> Height {
        self.0.index.read().oldest()
    }

    /// Whether the log has a confirmed block at `height`, which may yet turn out to be damaged.
    pub fn holds(&self, height: Height) -> bool {
        self.0.index.read().get(height).is_some()
    }

    /// The last block that the log itself shows to be final.
    pub(crate) fn finalized(&self) -> Height {
        self.0.index.read().finalized()
    }

    /// The latest final block whose state has one of these roots.
    pub(crate) fn final_with_root(&self, roots: &[Hash]) -> Option<Entry> {
        let is_it = |it: &Entry| it.finality.is_some() && roots.contains(&it.block.state_root);
        self.0.index.read().last(is_it)
    }

    /// The confirmed block at `height` and its time.
    pub fn reference(&self, height: Height) -> Result<Option<(BlockRef, Timestamp)>, LogError> {
        Ok(self.entry(height)?.map(|entry| (entry.block, entry.time)))
    }

    /// The confirmed block at `height`, without its batches.
    pub fn summary(&self, height: Height) -> Result<Option<Summary>, LogError> {
        self.with_entry(height, |entry| self.summarise(entry))
    }

    /// The confirmed block at `height`.
    pub fn block(&self, height: Height) -> Result<Option<LoggedBlock>, LogError> {
        self.with_entry(height, |entry| {
            let Summary { reference, block, outcome, certificate } = self.summarise(entry)?;
            let batches = self.load(entry.body)?.1;
            Ok(LoggedBlock { reference, block, batches, outcome, certificate })
        })
    }

    pub(crate) fn header(&self, height: Height) -> Result<Option<Header>, LogError> {
        self.with_entry(height, |entry| {
            Ok(Header { block: self.block_of(entry)?, certificate: self.certificate(entry)? })
        })
    }

    pub(crate) fn entry(&self, height: Height) -> Result<Option<Entry>, LogError> {
        Ok(self.0.index.read().get(height))
    }

    fn with_entry<T>(
        &self,
        height: Height,
        read: impl FnOnce(Entry) -> Result<T, LogError>,
    ) -> Result<Option<T>, LogError> {
        match self.entry(height)?.map(read).transpose() {
            // The block grew too old, and was deleted, while it was being read.
            Err(_) if self.entry(height)?.is_none() => Ok(None),
            read => read,
        }
    }

    /// The block's own final certificate, if it has one that can be read.
    pub(crate) fn final_certificate(
        &self,
        entry: Entry,
    ) -> Result<Option<Arc<Certificate>>, LogError> {
        entry.finality.map_or(Ok(None), |at| intact(self.read(at)))
    }

    /// The best certificate that the block itself has.
    pub(crate) fn certificate(&self, entry: Entry) -> Result<Option<Arc<Certificate>>, LogError> {
        match self.final_certificate(entry)? {
            None => Ok(self.read::<Confirmation>(entry.confirmation)?.certificate),
            found => Ok(found),
        }
    }

    /// The block whose body is at `body`, without its batches.
    pub(crate) fn body(&self, body: Location) -> Result<Arc<Block>, LogError> {
        Ok(self.read::<Body>(body)?.block)
    }

    fn summarise(&self, entry: Entry) -> Result<Summary, LogError> {
        let confirmation: Confirmation = self.read(entry.confirmation)?;
        let newest = self.0.newest.lock().clone().filter(|(at, _)| *at == entry.confirmation);
        let outcome = match newest {
            Some((_, outcome)) => outcome,
            None => Arc::new(self.read_outcome(entry, &confirmation.outcome)?),
        };
        let block = self.block_of(entry)?;
        let certificate = self.final_certificate(entry)?.or(confirmation.certificate);
        Ok(Summary { reference: entry.block, block, outcome, certificate })
    }

    /// A confirmed block, proved by its hash.
    fn block_of(
        &self,
        Entry { block: reference, body, .. }: Entry,
    ) -> Result<Arc<Block>, LogError> {
        let segment = self.0.segments.open(body.segment)?;
        let (_, Body { block, .. }) = segment.read::<(u8, Body)>(body.position)?;
        (block.hash() == reference.hash)
            .then_some(block)
            .ok_or_else(|| segment.damaged(body.position))
    }

    fn read_outcome(&self, entry: Entry, pieces: &[Position]) -> Result<Outcome, LogError> {
        let segment = self.0.segments.open(entry.confirmation.segment)?;
        let mut bytes = Vec::new();
        for &piece in pieces {
            bytes.append(&mut segment.read::<(u8, Vec<u8>)>(piece)?.1);
        }
        let damaged = || segment.damaged(entry.confirmation.position);
        let outcome = borsh::from_slice(&bytes).map_err(|_| damaged())?;
        // No hash covers an outcome, so one that was corrected is held against its block.
        if segment.has_corrected() && !is_outcome_of(&outcome, &self.load(entry.body)?.1) {
            return Err(damaged());
        }
        Ok(outcome)
    }

    fn read<T: BorshDeserialize>(&self, at: Location) -> Result<T, LogError> {
        Ok(self.0.segments.open(at.segment)?.read::<(u8, T)>(at.position)?.1)
    }

    /// The block whose body is at `body`, with its batches.
    pub(crate) fn load(&self, body: Location) -> Result<(Arc<Block>, Vec<HeldBatch>), LogError> {
        let segment = self.0.segments.open(body.segment)?;
        let (_, Body { block, batches }) = segment.read::<(u8, Body)>(body.position)?;
        let batches = (0..block.batches.len()).map(|at| read_batch(&segment, &block, &batches, at));
        let batches = batches.collect::<Result<_, _>>()?;
        Ok((block, batches))
    }

    /// Those of a block's batches at `positions` in its list that can be read, one at a time.
    pub(crate) fn batches(
        &self,
        body: Location,
        positions: Vec<u16>,
    ) -> Result<impl Iterator<Item = HeldBatch> + use<>, LogError> {
        let segment = self.0.segments.open(body.segment)?;
        let (_, Body { block, batches }) = segment.read::<(u8, Body)>(body.position)?;
        let read = move |at: u16| read_batch(&segment, &block, &batches, at.into()).ok();
        Ok(positions.into_iter().filter_map(read))
    }
}

/// A block's batch number `index`, proved by its hash.
fn read_batch(
    segment: &Segment,
    block: &Block,
    positions: &[Position],
    index: usize,
) -> Result<HeldBatch, LogError> {
    let at = *positions.get(index).ok_or_else(|| segment.damaged(Position::after(0, 0, 0)))?;
    let (_, batch) = segment.read::<(u8, HeldBatch)>(at)?;
    (block.batches.get(index) == Some(&batch.hash()))
        .then_some(batch)
        .ok_or_else(|| segment.damaged(at))
}

/// Whether all that `outcome` names is in `batches`, but for calls, which may be an earlier block's.
fn is_outcome_of(outcome: &Outcome, batches: &[HeldBatch]) -> bool {
    let held = batches.iter().flat_map(|batch| batch.transactions());
    let held: BTreeSet<_> = held.map(|it| (it.id(), it.body().sender, it.body().nonce)).collect();
    let receipts = outcome.receipts.iter().filter(|it| it.call().is_none());
    let repeats = outcome.repeats.iter().map(|it| (it.id, it.sender, it.nonce));
    receipts.map(|it| (it.id, it.sender, it.nonce)).chain(repeats).all(|it| held.contains(&it))
}
