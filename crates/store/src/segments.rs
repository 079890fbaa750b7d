//! An append-only log that is cut into numbered files, so that old parts can be deleted.
//!
//! Each start writes to a new segment and never cuts an old one. A location is therefore never used
//! twice, and damage in a segment cannot cost the records of another. A segment is synced before
//! the next begins, so syncing the last makes the whole log durable.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_disk::{Disk, DiskError, Format, Position, RecordReader, RecordWriter, Scanned};
use parking_lot::Mutex;

use crate::LogError;

/// Records go to the system once there are this many bytes, while they are still in the processor's cache.
const BUFFER_BYTES: usize = 256 << 10;
/// The system is left to cache the last 160 MiB of a log, which is two blocks at the highest rate.
const STRETCH_BYTES: u64 = 4 << 20;
const CACHED_STRETCHES: usize = 40;

/// Begins the names of files that are out of use, which only an operator deletes.
pub const ASIDE: &str = "aside";

/// Where a record is. Later records have greater locations.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Location {
    /// The number of its file.
    pub segment: u64,
    /// Its place in that file.
    pub position: Position,
}

impl Location {
    /// A location before every record of `segment`.
    pub fn start_of(segment: u64) -> Self {
        Self { segment, position: Position { offset: 0, len: 0 } }
    }
}

/// A family of files whose names differ by a number.
#[derive(Debug, Clone)]
pub struct Numbered {
    /// Where they are.
    pub disk: Arc<dyn Disk>,
    /// How their names begin.
    pub prefix: &'static str,
}

impl Numbered {
    /// The name of file `number`.
    pub fn name(&self, number: u64) -> String {
        format!("{}{number:012}", self.prefix)
    }

    /// The numbers that exist, in ascending order.
    pub fn list(&self) -> Result<Vec<u64>, LogError> {
        let names = self.disk.list().map_err(LogError::io(self.prefix))?;
        Ok(names.iter().filter_map(|name| name.strip_prefix(self.prefix)?.parse().ok()).collect())
    }

    /// Puts a file out of use, under a name that only an operator deletes.
    pub fn set_aside(&self, number: u64) -> Result<(), LogError> {
        let name = self.name(number);
        self.disk.set_aside(&name, ASIDE).map_err(LogError::io(&name))
    }

    /// The size of a file in bytes.
    pub fn size(&self, number: u64) -> Result<u64, LogError> {
        let name = self.name(number);
        self.disk.open(&name).and_then(|file| file.size()).map_err(LogError::io(&name))
    }

    /// Deletes a file.
    pub fn remove(&self, number: u64) -> Result<(), LogError> {
        let name = self.name(number);
        self.disk.remove(&name).map_err(LogError::io(&name))
    }
}

/// The segments of one log, for reading from any thread.
#[derive(Debug, Clone)]
pub struct Segments {
    /// Their files.
    pub files: Numbered,
    /// Its version is the first that can be read, and `latest_version` the last.
    format: Format,
    latest_version: u32,
    /// The stretches that were written last, the oldest first, each with its segment.
    cached: Arc<Mutex<VecDeque<Stretch>>>,
}

type Stretch = (u64, Range<u64>);

/// One segment, open for reading.
#[derive(Debug)]
pub struct Segment {
    name: String,
    reader: RecordReader,
    /// As its header says, or the first if that is damaged.
    pub(crate) version: u32,
}

impl Segment {
    /// Visits the records that cannot have been forged inside a damaged one.
    pub fn scan_framed(&self, visit: impl FnMut(Scanned)) -> Result<(), LogError> {
        Ok(self.reader.scan_framed(visit).map(drop)?)
    }

    /// Whether anything from `offset` on is damaged. A last record that the file cuts short is not.
    pub fn is_damaged_from(&self, offset: u64) -> Result<bool, LogError> {
        let mut lost = None;
        self.scan_framed(|scanned| {
            if let Scanned::Lost(bytes) = scanned
                && bytes.end > offset
            {
                lost = lost.or(Some(bytes.start));
            }
        })?;
        Ok(lost.map(|at| self.reader.is_cut_short_at(at)).transpose()? == Some(false))
    }

    /// Whether a bit has been corrected, which in disk format 1 may have been done wrongly.
    pub fn has_corrected(&self) -> bool {
        self.reader.has_corrected()
    }

    /// The bytes of a record.
    pub fn read_bytes(&self, at: Position) -> Result<Vec<u8>, LogError> {
        Ok(self.reader.read(at)?)
    }

    /// A record, decoded.
    pub fn read<T: BorshDeserialize>(&self, at: Position) -> Result<T, LogError> {
        borsh::from_slice(&self.read_bytes(at)?).map_err(|_| self.damaged(at))
    }

    /// The error for a damaged record.
    pub fn damaged(&self, at: Position) -> LogError {
        DiskError::Damaged { name: self.name.clone(), offset: at.offset }.into()
    }
}

impl Segments {
    /// The log that `files` make up.
    pub fn new(files: Numbered, format: Format) -> Self {
        Self { files, format, latest_version: format.version, cached: Arc::default() }
    }

    /// The same log, whose files may be of any version up to `latest_version`.
    pub(crate) fn up_to(self, latest_version: u32) -> Self {
        Self { latest_version, ..self }
    }

    /// Notes a stretch that has been written, and frees the memory that caches the oldest, for the
    /// next to use. Memory that a virtual machine has never used can cost it more than the writing.
    fn wrote(&self, stretch: Stretch) {
        let mut cached = self.cached.lock();
        cached.push_back(stretch);
        if cached.len() > CACHED_STRETCHES
            && let Some((segment, bytes)) = cached.pop_front()
            && let Ok(Segment { reader, .. }) = self.open(segment)
        {
            reader.forget(bytes);
        }
    }

    /// Opens a segment. One that is gone counts as damaged.
    pub fn open(&self, segment: u64) -> Result<Segment, LogError> {
        self.find(segment)?.ok_or_else(|| self.damaged(segment, 0))
    }

    fn find(&self, segment: u64) -> Result<Option<Segment>, DiskError> {
        let find = |version| {
            let (name, format) = (self.files.name(segment), Format { version, ..self.format });
            let reader = RecordReader::find(&*self.files.disk, &name, format)?;
            Ok(reader.map(|reader| Segment { name, reader, version }))
        };
        match find(self.format.version) {
            Err(DiskError::Version { found, .. }) if found > self.format.version => {
                find(found.min(self.latest_version))
            }
            other => other,
        }
    }

    /// The error for damage at `offset` in a segment.
    pub fn damaged(&self, segment: u64, offset: u64) -> LogError {
        DiskError::Damaged { name: self.files.name(segment), offset }.into()
    }

    /// Visits a segment's intact records from `from` on, and the stretches that are lost. Each
    /// visit also says whether a bit has been corrected so far.
    pub fn scan(
        &self,
        from: Location,
        mut visit: impl FnMut(Scanned, bool),
    ) -> Result<(), LogError> {
        if let Some(Segment { reader, .. }) = self.find(from.segment)? {
            reader.scan_from(from.position.offset, |it| visit(it, reader.has_corrected()))?;
        }
        Ok(())
    }

    /// Visits a segment's records up to the first that is torn or damaged. Records hold users'
    /// bytes, so what looks like a later one proves nothing.
    pub fn scan_trusted(
        &self,
        segment: u64,
        mut visit: impl FnMut(Location, &[u8]),
    ) -> Result<(), LogError> {
        let mut unbroken = true;
        self.scan(Location::start_of(segment), |scanned, _| match scanned {
            Scanned::Record(position, bytes) if unbroken => {
                visit(Location { segment, position }, bytes);
            }
            _ => unbroken = false,
        })
    }

    /// Starts writing after every segment that exists, and makes those durable. The process that
    /// wrote the last of them may have died before its sync.
    pub fn resume(&self, at_least: u64) -> Result<Appender, LogError> {
        let last = self.files.list()?.last().copied();
        last.into_iter().try_for_each(|last| self.sync(last))?;
        let segment = last.map_or(0, |last| last + 1).max(at_least);
        Ok(Appender { segments: self.clone(), segment, format: self.format, writer: None })
    }

    /// Creates a segment now, so that its first record need not wait for that.
    pub(crate) fn begin(&self, segment: u64, version: u32) -> Result<Appender, LogError> {
        let (name, format) = (self.files.name(segment), Format { version, ..self.format });
        let writer = Some(RecordWriter::open(&*self.files.disk, &name, format, |_| {})?);
        let mut appender = Appender { segments: self.clone(), segment, format, writer };
        if format != self.format {
            // The header alone keeps earlier releases away.
            appender.sync()?;
        }
        Ok(appender)
    }

    /// Makes durable what has been written to a segment, by whichever process.
    pub fn sync(&self, segment: u64) -> Result<(), LogError> {
        let name = self.files.name(segment);
        self.files.disk.open(&name).and_then(|file| file.sync()).map_err(LogError::io(&name))
    }
}

/// The writing end of a log.
#[derive(Debug)]
pub struct Appender {
    segments: Segments,
    segment: u64,
    format: Format,
    /// Made at the first record, so that a start that writes nothing leaves no file.
    writer: Option<RecordWriter>,
}

impl Appender {
    /// Has the files that are yet to be made say this `version`.
    pub(crate) fn of_version(self, version: u32) -> Self {
        Self { format: Format { version, ..self.format }, ..self }
    }

    pub(crate) fn version(&self) -> u32 {
        self.format.version
    }

    /// A location after every record so far, and before every later one.
    pub fn end(&self) -> Location {
        let offset = self.writer.as_ref().map_or(0, RecordWriter::size);
        Location { segment: self.segment, position: Position { offset, len: 0 } }
    }

    /// Adds a record.
    pub fn append(&mut self, record: &impl BorshSerialize) -> Result<Location, LogError> {
        self.append_with(|buffer| record.serialize(buffer).expect("writing to memory cannot fail"))
    }

    /// Adds the record that `write` puts at the end of a buffer.
    pub fn append_with(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> Result<Location, LogError> {
        let (files, format) = (&self.segments.files, self.format);
        let writer = match &mut self.writer {
            Some(writer) => writer,
            vacant => {
                let name = files.name(self.segment);
                vacant.insert(RecordWriter::open(&*files.disk, &name, format, |_| {})?)
            }
        };
        if writer.buffered_bytes() >= BUFFER_BYTES {
            writer.flush()?;
        }
        let position = writer.append_with(write);
        for stretch in position.offset / STRETCH_BYTES..writer.size() / STRETCH_BYTES {
            // With the one after it, which may be the short end of the file.
            self.segments
                .wrote((self.segment, stretch * STRETCH_BYTES..(stretch + 2) * STRETCH_BYTES));
        }
        Ok(Location { segment: self.segment, position })
    }

    /// Makes the records readable.
    pub fn flush(&mut self) -> Result<(), LogError> {
        Ok(self.writer.as_mut().map_or(Ok(()), RecordWriter::flush)?)
    }

    /// Makes the records durable.
    pub fn sync(&mut self) -> Result<(), LogError> {
        Ok(self.writer.as_mut().map_or(Ok(()), RecordWriter::sync)?)
    }

    /// Ends the segment. Later records go to the next.
    pub fn roll(&mut self) -> Result<(), LogError> {
        self.sync()?;
        self.segment += u64::from(self.writer.take().is_some());
        Ok(())
    }
}
