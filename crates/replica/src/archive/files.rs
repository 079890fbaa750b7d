//! The archive's files.
//!
//! | File | Holds |
//! | --- | --- |
//! | `whole-S` | segment `S`, a stripe to a record |
//! | `piece-S-I` | piece `I` of each of its stripes |
//! | `table-S`, then `seal-S`, then `shared-S` | its [`Seal`]. The name says its [`Stage`] |
//!
//! A file gets its name only once it is complete and durable. A damaged one is never deleted, since
//! most of it is still good: a new one takes its name.

use marrowgate_disk::{
    Disk, DiskError, Format, PACED_SYNC_BYTES, Position, RecordReader, RecordWriter,
};
use marrowgate_types::ProducerId;

use super::code::{Code, STRIPE_BYTES, Seal};
use crate::LogError;

const DATA: Format = Format { magic: *b"MGAD", version: 1 };
const SEAL: Format = Format { magic: *b"MGAS", version: 1 };
pub(super) const PARTIAL: &str = ".partial";

/// How far a segment has come.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    /// This node has made its table.
    Tabled,
    /// Enough producers have signed that.
    Sealed,
    /// Every piece is held, so the whole may go.
    Shared,
}

impl Stage {
    pub(super) fn is_sealed(self) -> bool {
        self >= Self::Sealed
    }
}

/// One of a segment's files.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Part {
    Whole,
    Piece(ProducerId),
    Seal(Stage),
}

impl Part {
    pub(super) fn piece(self) -> Option<ProducerId> {
        if let Self::Piece(id) = self { Some(id) } else { None }
    }

    pub(super) fn name(self, segment: u64) -> String {
        match self {
            Self::Whole => format!("whole-{segment:09}"),
            Self::Piece(id) => format!("piece-{segment:09}-{}", id.0),
            Self::Seal(Stage::Tabled) => format!("table-{segment:09}"),
            Self::Seal(Stage::Sealed) => format!("seal-{segment:09}"),
            Self::Seal(Stage::Shared) => format!("shared-{segment:09}"),
        }
    }

    pub(super) fn parse(name: &str) -> Option<(u64, Self)> {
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
pub(super) type Read<T> = Result<(T, bool), LogError>;

fn damaged(name: String) -> LogError {
    DiskError::Damaged { name, offset: 0 }.into()
}

pub(super) fn read_seal(disk: &dyn Disk, segment: u64, stage: Stage) -> Read<Seal> {
    let name = Part::Seal(stage).name(segment);
    let Some(file) = RecordReader::find(disk, &name, SEAL)? else { return Err(damaged(name)) };
    let seal = borsh::from_slice::<Seal>(&file.read_only_record()?).ok();
    let seal = seal.filter(|seal| seal.table.segment == segment).ok_or_else(|| damaged(name))?;
    Ok((seal, file.has_corrected()))
}

pub(super) fn write_seal(disk: &dyn Disk, seal: &Seal, stage: Stage) -> Result<(), LogError> {
    let name = Part::Seal(stage).name(seal.table.segment);
    Ok(marrowgate_disk::save_record(disk, &name, SEAL, &marrowgate_types::encode(seal))?)
}

/// The record of stripe number `index`, which is `len` bytes long, in a whole or a piece.
pub(super) fn read_stripe(
    disk: &dyn Disk,
    code: Code,
    (segment, part): (u64, Part),
    index: u32,
    len: u32,
) -> Read<Vec<u8>> {
    let name = part.name(segment);
    let Some(file) = RecordReader::find(disk, &name, DATA)? else { return Err(damaged(name)) };
    let size = |len| if part == Part::Whole { len } else { code.encoded_piece_bytes(len) };
    let record =
        file.read(Position::after(index.into(), size(STRIPE_BYTES), size(len as usize)))?;
    Ok((record, file.has_corrected()))
}

/// A whole or a piece that is being written.
pub(super) struct Partial {
    name: String,
    writer: RecordWriter,
    synced_bytes: u64,
}

impl Partial {
    pub(super) fn begin(disk: &dyn Disk, segment: u64, part: Part) -> Result<Self, LogError> {
        let name = part.name(segment) + PARTIAL;
        disk.remove(&name).map_err(LogError::io(&name))?;
        Ok(Self { writer: RecordWriter::open(disk, &name, DATA, |_| {})?, name, synced_bytes: 0 })
    }

    pub(super) fn append(&mut self, record: &[u8]) -> Result<(), LogError> {
        self.writer.append(record);
        if self.writer.size() - self.synced_bytes >= PACED_SYNC_BYTES {
            self.writer.sync()?;
            self.synced_bytes = self.writer.size();
        }
        Ok(())
    }

    pub(super) fn finish(mut self, disk: &dyn Disk) -> Result<(), LogError> {
        self.writer.sync()?;
        let name = self.name.trim_end_matches(PARTIAL);
        disk.rename(&self.name, name).map_err(LogError::io(name))
    }

    pub(super) fn discard(self, disk: &dyn Disk) -> Result<(), LogError> {
        disk.remove(&self.name).map_err(LogError::io(&self.name))
    }
}
