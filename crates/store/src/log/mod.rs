//! The block log: every block that this node ran, and what became of it.
//!
//! It is the write-ahead log of the state. A block goes in before any vote on it, as its batches and
//! then its *body*. When it is confirmed, its outcome and a *confirmation* follow, and the index
//! points at both. A final certificate is synced before anyone is told of it.
//!
//! A producer that logs blocks ahead of its execution adds their certificates, since their confirmations
//! may be long in coming.
//!
//! A block's body comes after its parent's, so the segments from a block's body onward hold all
//! that descends from it.
//!
//! A file of the next [`Version`] is durable before the first block or state that needs it, and all
//! later files keep that version. So a release that lacks their rules does not open the log.
//!
//! The log is a window of recent blocks. What is older is kept behind it, by the archive.

mod hashes;
mod index;
mod listing;
mod read;
#[cfg(test)]
mod tests;
mod window;
mod write;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_disk::{Disk, Format, Position};
use marrowgate_ledger::Outcome;
use marrowgate_types::{
    Block, BlockHash, BlockRef, Certificate, ChainId, Hash, Height, Ranges, Round, Timestamp,
    Transaction,
};
use parking_lot::{Mutex, RwLock};

use self::hashes::Hashes;
pub use self::index::Entry;
use self::index::Index;
use self::listing::{Listing, Mark};
use self::window::Extent;
pub use self::window::Window;
use self::write::Writer;
use crate::segments::{Location, Numbered, Segments};
use crate::{HeldBatch, LogError, Version, intact};

const FORMAT: Format = Format { magic: *b"MGBL", version: Version::FIRST.0 };

const LISTINGS: &str = "index-";

/// A block without its batches.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// The block.
    pub block: Arc<Block>,
    /// Its own confirm or finalize certificate, if the holder has seen one.
    pub certificate: Option<Arc<Certificate>>,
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
    /// Whether nothing but a checksum, or the word of too few producers, vouches for its outcome.
    pub is_unverified: bool,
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
    /// As in [`LoggedBlock`].
    pub is_unverified: bool,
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
    /// How many transactions each batch has, if the block is large. Disk format 1 named the last
    /// final certificate here.
    counts: Option<Location>,
}

/// A record is one of these bytes, then its content.
mod tag {
    /// Disk format 1 has batches and outcomes in their plain encodings.
    pub(super) const PLAIN_BATCH: u8 = 0;
    pub(super) const BODY: u8 = 1;
    pub(super) const PLAIN_OUTCOME: u8 = 2;
    pub(super) const CONFIRMATION: u8 = 3;
    pub(super) const FINAL: u8 = 4;
    /// These are [packed](crate::packing).
    pub(super) const BATCH: u8 = 5;
    pub(super) const OUTCOME: u8 = 6;
    pub(super) const COUNTS: u8 = 7;
    /// A packed outcome that a restore could not verify.
    pub(super) const UNVERIFIED_OUTCOME: u8 = 8;
    /// The certificate of a block that has yet to run.
    pub(super) const AHEAD: u8 = 9;
}

/// The block log. Reading blocks, so do it off the replica's thread.
#[derive(Debug, Clone)]
pub struct BlockLog(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    chain: ChainId,
    segments: Segments,
    listings: Numbered,
    hashes: Hashes,
    /// Taken before the other locks, and held throughout a change of file.
    files: Mutex<BTreeMap<u64, Extent>>,
    writer: Mutex<Writer>,
    index: RwLock<Index>,
    /// The outcome of the last confirmation written. Clients wait for it to be indexed.
    newest: Mutex<Option<(Location, Arc<Outcome>)>>,
    /// The certificates that were logged ahead, and were later than the last final block at the opening.
    ahead: Vec<(Location, Round)>,
}

fn segments_on(disk: &Arc<dyn Disk>) -> Segments {
    let files = Numbered { disk: disk.clone(), prefix: "blocks-" };
    Segments::new(files, FORMAT).up_to(Version::latest().0)
}

impl BlockLog {
    /// The version of the log on `disk`. It changes nothing, and refuses a later release's.
    pub fn version_on(disk: &Arc<dyn Disk>) -> Result<Version, LogError> {
        let segments = segments_on(disk);
        segments.files.list()?.into_iter().try_fold(Version::FIRST, |latest, segment| {
            Ok(intact(segments.open(segment))?.map_or(latest, |it| latest.max(Version(it.version))))
        })
    }

    /// Whether nothing in the log on `disk` shows that a later release than 0.4.0 has opened it.
    pub fn may_be_of_0_4_0(disk: &Arc<dyn Disk>) -> Result<bool, LogError> {
        let listings = Numbered { disk: disk.clone(), prefix: LISTINGS };
        Ok(Self::version_on(disk)? == Version::FIRST && !Listing::has_recent(&listings)?)
    }

    /// Opens the log, and lists the bodies that are later than its last final block, or lie in
    /// segment `needed` or a later one. New records go to segment `at_least` or a later one.
    pub fn open(
        disk: &Arc<dyn Disk>,
        chain: ChainId,
        needed: u64,
        at_least: u64,
    ) -> Result<(Self, Vec<(Location, Round)>), LogError> {
        let named = |prefix| Numbered { disk: disk.clone(), prefix };
        let (segments, listings) = (segments_on(disk), named(LISTINGS));
        let mut version = Version::FIRST;
        let (mut index, mut files, mut bodies) = (Index::default(), BTreeMap::new(), Vec::new());
        // These are kept apart, so that no final mark has to pass over all of them.
        let (mut needed_bodies, mut ahead) = (Vec::new(), Vec::new());
        for segment in segments.files.list()? {
            let listing = Listing::of(&segments, &listings, segment)?;
            Extent::note(&mut files, segment, &listing);
            version = version.max(listing.version);
            for mark in listing.marks {
                match mark {
                    Mark::Body(at, round) if segment >= needed => needed_bodies.push((at, round)),
                    Mark::Body(at, round) => bodies.push((at, round)),
                    Mark::Confirmed(entry) if files.contains_key(&entry.body.segment) => {
                        index.confirm(entry);
                    }
                    Mark::Confirmed(_) => {}
                    Mark::Final(at, block) => {
                        index.finalize(block, Some(at));
                        bodies.retain(|&(_, round)| round > block.round);
                        ahead.retain(|&(_, round)| round > block.round);
                    }
                    Mark::Ahead(at, round) => ahead.push((at, round)),
                }
            }
        }
        bodies.append(&mut needed_bodies);
        let mut orphans = listings.list()?.into_iter().filter(|it| !files.contains_key(it));
        orphans.try_for_each(|orphan| listings.remove(orphan))?;
        let hashes = Hashes::new(named("hashes-"));
        let writer = Mutex::new(Writer::new(segments.resume(at_least)?.of_version(version.0)));
        let (index, files, newest) = (RwLock::new(index), Mutex::new(files), Mutex::default());
        Ok((
            Self(Arc::new(Shared {
                chain,
                segments,
                listings,
                hashes,
                files,
                writer,
                index,
                newest,
                ahead,
            })),
            bodies,
        ))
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

    /// The heights of all the confirmed blocks that it has, some of which may be damaged.
    pub fn held(&self) -> Ranges {
        self.0.index.read().held()
    }

    /// Whether the log has a confirmed block at `height`, which may yet turn out to be damaged.
    pub fn holds(&self, height: Height) -> bool {
        self.0.index.read().get(height).is_some()
    }

    /// The last block that the log itself shows to be final.
    pub fn finalized(&self) -> Height {
        self.0.index.read().finalized()
    }

    /// Whether damage after the last final certificate may hide a later one. Files before number
    /// `first` are not looked at.
    pub fn ends_in_damage(&self, first: u64) -> Result<bool, LogError> {
        let last_final = self.entry(self.finalized())?.and_then(|entry| entry.finality);
        let from = last_final.into_iter().fold(Location::start_of(first), Location::max);
        for file in self.0.segments.files.list()?.into_iter().filter(|&it| it >= from.segment) {
            let offset = if file == from.segment { from.position.offset } else { 0 };
            let read = self.0.segments.open(file).and_then(|it| it.is_damaged_from(offset));
            if intact(read)? != Some(false) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The latest final block whose state has one of these roots.
    pub fn final_with_root(&self, roots: &[Hash]) -> Option<Entry> {
        let is_it = |it: &Entry| it.finality.is_some() && roots.contains(&it.block.state_root);
        self.0.index.read().last(is_it)
    }

    /// The confirmed block at `height` and its time.
    pub fn reference(&self, height: Height) -> Result<Option<(BlockRef, Timestamp)>, LogError> {
        Ok(self.entry(height)?.map(|entry| (entry.block, entry.time)))
    }

    /// The hash of the confirmed block at `height`, if the log has or ever had it or its child.
    pub fn hash(&self, height: Height) -> Option<BlockHash> {
        let child = || self.header(Height(height.0.checked_add(1)?)).ok()?;
        let own = self.0.index.read().get(height).map(|entry| entry.block.hash);
        own.or_else(|| Some(child()?.block.parent)).or_else(|| self.0.hashes.get(height))
    }

    /// The confirmed block at `height`, without its batches or outcome.
    pub fn header(&self, height: Height) -> Result<Option<Header>, LogError> {
        self.with_entry(height, |entry| {
            Ok(Header {
                block: self.confirmed_block(entry)?,
                certificate: self.certificate(entry)?,
            })
        })
    }

    /// Where the confirmed block at `height` is.
    pub fn entry(&self, height: Height) -> Result<Option<Entry>, LogError> {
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
    pub fn final_certificate(&self, entry: Entry) -> Result<Option<Arc<Certificate>>, LogError> {
        let Some(at) = entry.finality else { return Ok(None) };
        match self.read(at) {
            // The certificate lay in a later file than its block, and that file has left the window.
            Err(_) if !self.0.segments.files.list()?.contains(&at.segment) => Ok(None),
            read => intact(read),
        }
    }

    /// The best certificate that the block itself has.
    pub fn certificate(&self, entry: Entry) -> Result<Option<Arc<Certificate>>, LogError> {
        match self.final_certificate(entry)? {
            None => Ok(self.read::<Confirmation>(entry.confirmation)?.certificate),
            found => Ok(found),
        }
    }

    /// The certificates of blocks that had yet to run when they were logged, as far as they can be read.
    pub fn certificates_ahead(&self) -> Result<Vec<Arc<Certificate>>, LogError> {
        let files = self.0.segments.files.list()?;
        let kept = self.0.ahead.iter().filter(|(at, _)| files.contains(&at.segment));
        kept.filter_map(|&(at, _)| intact(self.read(at)).transpose()).collect()
    }

    /// The block whose body is at `body`, without its batches.
    pub fn body(&self, body: Location) -> Result<Arc<Block>, LogError> {
        Ok(self.read::<Body>(body)?.block)
    }

    fn read<T: BorshDeserialize>(&self, at: Location) -> Result<T, LogError> {
        Ok(self.0.segments.open(at.segment)?.read::<(u8, T)>(at.position)?.1)
    }
}
