//! The archive's files.
//!
//! | File | Holds |
//! | --- | --- |
//! | `whole-S` | segment `S`, a stripe to a record. With a [dictionary](crate::dictionary), a list of the records follows, and then where that is |
//! | `piece-S-I` | piece `I` of each of its stripes |
//! | `table-S`, then `seal-S`, then `shared-S` | its [`Seal`]. The name says its [`Stage`] |
//!
//! A file gets its name only once it is complete and durable. A damaged one is never deleted, since
//! most of it is still good: a new one takes its name. Old files move into [bundles](crate::bundles).

use marrowgate_disk::{
    Disk, DiskError, Format, PACED_SYNC_BYTES, Position, RecordReader, RecordWriter, Scanned,
};
use marrowgate_store::LogError;
use marrowgate_types::{ProducerId, encode};

use crate::code::{Assurance, STRIPE_BYTES, Seal};
use crate::dictionary::Numbering;
use crate::segments::SegmentStore;

const DATA: Format = Format { magic: *b"MGAD", version: 1 };
const NUMBERED: Format = Format { version: 2, ..DATA };
const SEAL: Format = Format { magic: *b"MGAS", version: 1 };
pub(crate) const PARTIAL: &str = ".partial";

/// How far a segment has come.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    /// This node has made its table.
    Tabled,
    /// Enough producers have signed that.
    Sealed,
    /// Every piece is held, so the whole may go.
    Shared,
}

impl Stage {
    pub(crate) fn is_sealed(self) -> bool {
        self >= Self::Sealed
    }
}

/// One of a segment's files.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Part {
    Whole,
    Piece(ProducerId),
    Seal(Stage),
}

impl Part {
    pub(crate) fn piece(self) -> Option<ProducerId> {
        if let Self::Piece(id) = self { Some(id) } else { None }
    }

    pub(crate) fn name(self, segment: u64) -> String {
        match self {
            Self::Whole => format!("whole-{segment:09}"),
            Self::Piece(id) => format!("piece-{segment:09}-{}", id.0),
            Self::Seal(Stage::Tabled) => format!("table-{segment:09}"),
            Self::Seal(Stage::Sealed) => format!("seal-{segment:09}"),
            Self::Seal(Stage::Shared) => format!("shared-{segment:09}"),
        }
    }

    pub(crate) fn parse(name: &str) -> Option<(u64, Self)> {
        let (kind, rest) = name.split_once('-')?;
        let (segment, part) = match kind {
            "whole" => (rest, Self::Whole),
            "piece" => {
                let (segment, id) = rest.split_once('-')?;
                (segment, Self::Piece(ProducerId(id.parse().ok()?)))
            }
            "table" => (rest, Self::Seal(Stage::Tabled)),
            "seal" => (rest, Self::Seal(Stage::Sealed)),
            "shared" => (rest, Self::Seal(Stage::Shared)),
            _ => return None,
        };
        Some((segment.parse().ok()?, part))
    }
}

/// What was read, and whether a bit of it had to be corrected.
pub(crate) type Read<T> = Result<(T, bool), LogError>;

fn damaged(name: String) -> LogError {
    DiskError::Damaged { name, offset: 0 }.into()
}

pub(crate) fn read_seal(disk: &dyn Disk, segment: u64, stage: Stage) -> Read<Seal> {
    let name = Part::Seal(stage).name(segment);
    let Some(file) = RecordReader::find(disk, &name, SEAL)? else { return Err(damaged(name)) };
    let seal = decode_seal(&file.read_only_record()?);
    let seal = seal.filter(|seal| seal.table.segment == segment).ok_or_else(|| damaged(name))?;
    Ok((seal, file.has_corrected()))
}

/// A seal that vouches for the receipts ends with its signatures. Any other goes on to say so.
fn decode_seal(bytes: &[u8]) -> Option<Seal> {
    if let Ok((table, signatures)) = borsh::from_slice(bytes) {
        let signed = Assurance::Receipts;
        return Some(Seal { table, signatures, signed, is_verified_here: true });
    }
    let (seal, is_verified_here) = borsh::from_slice(bytes).ok()?;
    Some(Seal { is_verified_here, ..seal })
}

pub(crate) fn write_seal(disk: &dyn Disk, seal: &Seal, stage: Stage) -> Result<(), LogError> {
    let name = Part::Seal(stage).name(seal.table.segment);
    let bytes =
        match seal.signed == Assurance::Receipts || seal.is_verified_here && !stage.is_sealed() {
            true => encode(&(&seal.table, &seal.signatures)),
            false => encode(&(seal, seal.is_verified_here)),
        };
    Ok(marrowgate_disk::save_record(disk, &name, SEAL, &bytes)?)
}

/// The record of stripe number `index`, which is `len` bytes long, in a whole or a piece.
pub(crate) fn read_stripe(
    segment_store: &SegmentStore,
    (segment, part): (u64, Part),
    index: u32,
    len: u32,
) -> Read<Vec<u8>> {
    let name = part.name(segment);
    let (file, is_numbered) = match RecordReader::find(&*segment_store.disk, &name, DATA) {
        Err(DiskError::Version { .. }) => {
            (RecordReader::find(&*segment_store.disk, &name, NUMBERED)?, true)
        }
        found => (found?, false),
    };
    let Some(file) = file else { return Err(damaged(name)) };
    let size =
        |len| if part == Part::Whole { len } else { segment_store.code.encoded_piece_bytes(len) };
    let record = match is_numbered {
        true => read_numbered(segment_store, &file, index)?.ok_or_else(|| damaged(name))?,
        false => {
            file.read(Position::after(index.into(), size(STRIPE_BYTES), size(len as usize)))?
        }
    };
    Ok((record, file.has_corrected()))
}

/// Visits the stripes of a whole that has no dictionary, up to the first that is lost. It needs no seal.
pub(crate) fn scan_whole(
    disk: &dyn Disk,
    segment: u64,
    mut visit: impl FnMut(&[u8]),
) -> Result<(), LogError> {
    let file = match RecordReader::find(disk, &Part::Whole.name(segment), DATA) {
        Err(DiskError::Version { .. }) => None,
        found => found?,
    };
    let mut is_unbroken = true;
    let each = |scanned: Scanned<'_>| match scanned {
        Scanned::Record(_, stripe) if is_unbroken => visit(stripe),
        _ => is_unbroken = false,
    };
    Ok(file.map_or(Ok(0), |file| file.scan_framed(each)).map(drop)?)
}

fn read_numbered(
    segment_store: &SegmentStore,
    file: &RecordReader,
    index: u32,
) -> Result<Option<Vec<u8>>, LogError> {
    let last = Position::after(0, 0, encode(&Position::after(0, 0, 0)).len());
    let last = Position { offset: file.size()?.saturating_sub(last.stored_bytes()), ..last };
    let Ok(list) = borsh::from_slice(&file.read(last)?) else { return Ok(None) };
    let list = borsh::from_slice::<(u64, Vec<Position>)>(&file.read(list)?).ok();
    let found = list.and_then(|(dictionary, all)| Some((dictionary, *all.get(index as usize)?)));
    let Some((dictionary, at)) = found else { return Ok(None) };
    Ok(segment_store.dictionaries.expand(&*segment_store.disk, dictionary, &file.read(at)?))
}

/// A whole or a piece that is being written.
pub(crate) struct Partial {
    name: String,
    writer: RecordWriter,
    numbered: Option<(Numbering, Vec<Position>)>,
}

impl Partial {
    pub(crate) fn begin(
        segment_store: &SegmentStore,
        segment: u64,
        part: Part,
    ) -> Result<Self, LogError> {
        let (disk, name) = (&*segment_store.disk, part.name(segment) + PARTIAL);
        disk.remove(&name).map_err(LogError::io(&name))?;
        let is_numbered =
            part == Part::Whole && segment_store.is_archive && segment_store.code.divides();
        let numbered = is_numbered.then(|| (segment_store.dictionaries.numbering(), Vec::new()));
        let format = if is_numbered { NUMBERED } else { DATA };
        Ok(Self { writer: RecordWriter::open(disk, &name, format, |_| {})?, name, numbered })
    }

    pub(crate) fn append(&mut self, record: &[u8]) -> Result<(), LogError> {
        match &mut self.numbered {
            Some((numbering, list)) => list.push(self.writer.append(&numbering.shorten(record))),
            None => _ = self.writer.append(record),
        }
        if self.writer.buffered_bytes() as u64 >= PACED_SYNC_BYTES {
            self.writer.sync()?;
        }
        Ok(())
    }

    pub(crate) fn finish(mut self, disk: &dyn Disk) -> Result<(), LogError> {
        if let Some((numbering, list)) = &self.numbered {
            let list = self.writer.append(&encode(&(numbering.save(disk)?, list)));
            self.writer.append(&encode(&list));
        }
        self.writer.sync()?;
        let name = self.name.trim_end_matches(PARTIAL);
        disk.rename(&self.name, name).map_err(LogError::io(name))
    }

    pub(crate) fn discard(self, disk: &dyn Disk) -> Result<(), LogError> {
        disk.remove(&self.name).map_err(LogError::io(&self.name))
    }
}
