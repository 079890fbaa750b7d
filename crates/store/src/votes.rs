//! A producer's vote record on disk.
//!
//! Each save of the record appends the whole record, which costs one sync where replacing a file
//! costs two. The last intact record counts.
//!
//! From a producer's first start each record names the file that it is in, so a copy of the file
//! gives itself away. [`crate::trust`] draws the conclusions.
//!
//! A file that cannot be read counts as no record. It stays in place for the next start, unless a
//! new record is saved first.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_consensus::Record;
use marrowgate_disk::{
    Disk, Format, Identity, RecordReader, RecordWriter, Scanned, save_record, save_record_with,
};
use marrowgate_types::{BlockHash, Genesis, Timeline, encode};

use crate::segments::ASIDE;
use crate::trust::{Era, remove_copy_mark};
use crate::{LogError, StoreError};

const NAME: &str = "votes";
const FORMAT: Format = Format { magic: *b"MGVT", version: 1 };
/// At this size the file is replaced by one that holds only the last record.
const COMPACT_BYTES: u64 = 4 << 20;

/// What follows each record.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Origin {
    /// The file that it was written to. A new home's names none, and can be copied to its machine.
    file: Option<Identity>,
    is_proven: bool,
    era: Era,
    /// Unless it is the first, it follows the other fields.
    #[borsh(skip)]
    timeline: Timeline,
}

impl Origin {
    fn of(record: &Record, file: Option<Identity>, era: Era) -> Self {
        Self { file, is_proven: !record.is_unproven(), era, timeline: Timeline::FIRST }
    }

    /// Disk format 3 has no era, format 2 just the file or nothing, and format 1 nothing.
    fn decode(bytes: &[u8]) -> Self {
        if let Ok((origin, timeline)) = borsh::from_slice(bytes) {
            return Self { timeline, ..origin };
        }
        let earlier = borsh::from_slice(bytes).map(|file| (Some(file), true));
        let earlier = earlier.or_else(|_| borsh::from_slice(bytes));
        let earlier = earlier.map(|(file, is_proven)| Self { file, is_proven, ..Self::default() });
        earlier.or_else(|_| borsh::from_slice(bytes)).unwrap_or_default()
    }
}

/// Writes a new producer's round-0 vote record, which lets it vote from its first start.
///
/// Call this once, when the producer's home is created. A producer whose data is lost must start
/// without a record, so that it learns from the others which votes it may have cast.
pub fn create_producer(disk: &Arc<dyn Disk>, genesis: &Genesis) -> Result<(), StoreError> {
    create(&**disk, genesis, &Record::first())
}

/// Whether the disk has the file in which a producer keeps its votes, sound or not.
pub fn has_vote_record(disk: &dyn Disk) -> Result<bool, StoreError> {
    Ok(disk.list().map_err(LogError::io(NAME))?.iter().any(|name| name == NAME))
}

pub(crate) fn create(
    disk: &dyn Disk,
    genesis: &Genesis,
    record: &Record,
) -> Result<(), StoreError> {
    if last_saved(disk, genesis)?.is_some() {
        return Err(StoreError::AlreadyCreated);
    }
    let bytes = encode(&(genesis.hash(), record, Origin::of(record, None, Era::default())));
    Ok(save_record(disk, NAME, FORMAT, &bytes)?)
}

/// The last record and its origin, unless later ones are lost to damage.
#[allow(clippy::disallowed_fields, reason = "it is read before any committee is known")]
fn last_saved(disk: &dyn Disk, genesis: &Genesis) -> Result<Option<(Record, Origin)>, StoreError> {
    let mut last = Vec::new();
    let reader = RecordReader::open(disk, NAME, FORMAT)?;
    let end = reader.scan(|scanned| {
        if let Scanned::Record(_, record) = scanned {
            record.clone_into(&mut last);
        }
    })?;
    // A crash tears one record at most, and no vote was sent on the strength of that one.
    // A record grows with its committee, which may have outgrown the genesis's by now.
    let largest_record = (1_024 + 256 * genesis.producers.len() as u64).max(2 * last.len() as u64);
    if reader.size()? - end > largest_record {
        tracing::warn!("the vote record is damaged, so this producer starts as if without one");
        disk.remove(NAME).map_err(LogError::io(NAME))?;
        return Ok(None);
    }
    let (mut rest, expected) = (last.as_slice(), genesis.hash());
    match <(BlockHash, Record)>::deserialize(&mut rest) {
        Ok((found, _)) if found != expected => Err(StoreError::OtherChain { expected, found }),
        saved => Ok(saved.ok().map(|(_, record)| (record, Origin::decode(rest)))),
    }
}

/// Whether the file was written in much less time than it took to cast its votes. A record of disk
/// format 1 names no file, and this shows most copies of one.
#[allow(clippy::disallowed_fields, reason = "it is read before any committee is known")]
fn is_younger_than_its_votes(reader: &RecordReader, genesis: &Genesis) -> Result<bool, StoreError> {
    let mut heights = BTreeSet::new();
    reader.scan(|scanned| {
        if let Scanned::Record(_, mut bytes) = scanned
            && let Ok((_, record)) = <(BlockHash, Record)>::deserialize(&mut bytes)
        {
            heights.extend(record.last_vote().map(|vote| vote.block.height));
        }
    })?;
    // A block takes a slot. The first two votes may have been late, and half is left for clocks.
    let slots = heights.len().saturating_sub(2) as u64;
    let least = Duration::from_millis(slots * genesis.params.block_time_ms / 2);
    Ok(reader.time_in_use()?.is_some_and(|time| time < least))
}

fn stored(
    (genesis, timeline): (BlockHash, Timeline),
    record: &Record,
    file: Identity,
    era: Era,
) -> Vec<u8> {
    let stored = (genesis, record, Origin::of(record, Some(file), era));
    if timeline.is_first() { encode(&stored) } else { encode(&(stored, timeline)) }
}

/// The record that a start finds.
#[derive(Debug)]
pub(crate) struct Saved {
    pub(crate) record: Record,
    /// Whether it is in the file that it names, if it names one.
    pub(crate) is_in_its_file: Option<bool>,
    /// Whether it names none, and its file's times show a copy.
    pub(crate) was_written_at_once: bool,
    /// Whether it was saved as [proven](Record::unproven).
    pub(crate) is_proven: bool,
    /// The timeline of its votes.
    pub(crate) timeline: Timeline,
}

impl Saved {
    /// Whether saving `record` would change what the next start finds.
    pub(crate) fn differs_from(&self, record: &Record) -> bool {
        self.is_in_its_file != Some(true)
            || self.is_proven == record.is_unproven()
            || self.record.is_behind() != record.is_behind()
    }
}

/// The open file of a producer's vote record.
#[derive(Debug)]
pub(crate) struct VoteFile {
    disk: Arc<dyn Disk>,
    /// The genesis and the timeline of the records to come.
    history: (BlockHash, Timeline),
    /// It is saved with each record.
    pub(crate) era: Era,
    /// `None` while the file is one that could not be read, or is yet to be replaced.
    writer: Option<(Identity, RecordWriter)>,
}

impl VoteFile {
    /// Opens the file, and returns its last record, if there is one.
    pub(crate) fn open(
        disk: Arc<dyn Disk>,
        chain: &Genesis,
        timeline: Timeline,
    ) -> Result<(Self, Option<Saved>), StoreError> {
        let (last, is_readable) = match last_saved(&*disk, chain) {
            Err(StoreError::Log(error)) if error.is_unreadable() => {
                tracing::warn!("the vote record is unreadable, so this producer starts without it");
                (None, false)
            }
            last => (last?, true),
        };
        let (mut saved, era) = (None, last.as_ref().map(|it| it.1.era).unwrap_or_default());
        if let Some((record, Origin { file, is_proven, timeline, .. })) = last {
            let reader = RecordReader::open(&*disk, NAME, FORMAT)?;
            let identity = reader.identity()?;
            let was_written_at_once = file.is_none() && is_younger_than_its_votes(&reader, chain)?;
            let is_in_its_file = file.map(|file| file == identity);
            saved =
                Some(Saved { record, is_in_its_file, was_written_at_once, is_proven, timeline });
        }
        let mut file = Self { disk, history: (chain.hash(), timeline), era, writer: None };
        // Opening the writer may cut a torn tail, which would spoil the times of a file that is
        // judged by them. Such a file is replaced before anything is added to it.
        if is_readable && saved.as_ref().is_none_or(|it| it.is_in_its_file.is_some()) {
            file.open_writer()?;
        }
        Ok((file, saved))
    }

    pub(crate) fn is_readable(&self) -> bool {
        self.writer.is_some()
    }

    /// Readies the file for appending. That also makes durable what an earlier run did not sync.
    fn open_writer(&mut self) -> Result<(), StoreError> {
        let writer = RecordWriter::open(&*self.disk, NAME, FORMAT, |_| {})?;
        self.writer = Some((writer.identity()?, writer));
        Ok(())
    }

    /// Replaces the file by one that holds only `record`.
    pub(crate) fn replace(&mut self, record: &Record) -> Result<(), StoreError> {
        save_record_with(&*self.disk, NAME, FORMAT, |file| {
            stored(self.history, record, file, self.era)
        })?;
        self.open_writer()
    }

    /// Makes `record` durable.
    pub(crate) fn save(&mut self, record: &Record) -> Result<(), StoreError> {
        match &mut self.writer {
            Some((identity, writer)) if writer.size() < COMPACT_BYTES => {
                writer.append(&stored(self.history, record, *identity, self.era));
                return Ok(writer.sync()?);
            }
            Some(_) => {}
            None => {
                self.disk.set_aside(NAME, ASIDE).map_err(LogError::io(NAME))?;
                remove_copy_mark(&*self.disk)?;
            }
        }
        self.replace(record)
    }
}
