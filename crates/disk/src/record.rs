//! Files of records, which is what a node writes.
//!
//! ```text
//! file = magic[4] version:u32 check:u32 record*
//! ```
//!
//! A record that is handed out has passed its check. One flipped bit in it is corrected on the way,
//! and stays on the disk.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{io, ops::Range, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::io::Errno;

use crate::frame::{self, FRAME_BYTES, MAX_STORED_BYTES, Opened, WITNESS_BYTES, u32_at};
use crate::{Disk, DiskError, File, Identity};

const HEADER_BYTES: usize = 12;
const PAGE_BYTES: u64 = 4_096;
const READ_AHEAD_BYTES: u64 = 1 << 20;

/// What a file holds, and in which version of its layout.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Format {
    /// Names the kind of file.
    pub magic: [u8; 4],
    /// A file of any other version is refused.
    pub version: u32,
}

impl Format {
    fn header(self) -> Vec<u8> {
        let named = [self.magic, self.version.to_le_bytes()].concat();
        [&named[..], &crc32fast::hash(&named).to_le_bytes()].concat()
    }

    /// Refuses an intact header of another version, so that such a file is never taken for a damaged
    /// one and cut. Records carry their own checks, so a damaged header costs none of them.
    fn admit(self, name: &str, header: &[u8; HEADER_BYTES]) -> Result<(), DiskError> {
        let found = u32_at(header, 4);
        if found != self.version && header[..] == (Self { version: found, ..self }).header() {
            let name = name.to_owned();
            return Err(DiskError::Version { name, found, supported: self.version });
        }
        Ok(())
    }
}

/// Where a record is in its file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Position {
    /// Where the record starts.
    pub offset: u64,
    /// The length of what follows its frame.
    pub len: u32,
}

impl Position {
    /// Where a payload of `len` bytes lies in a file that has `count` of `each` bytes before it.
    pub fn after(count: u64, each: usize, len: usize) -> Self {
        let offset = HEADER_BYTES as u64 + count * (FRAME_BYTES + each + WITNESS_BYTES) as u64;
        Self { offset, len: (len + WITNESS_BYTES) as u32 }
    }

    /// The bytes that the record takes in its file.
    pub fn stored_bytes(self) -> u64 {
        FRAME_BYTES as u64 + u64::from(self.len)
    }
}

/// Atomically and durably sets the file `name` to hold just `record`.
pub fn save_record(
    disk: &dyn Disk,
    name: &str,
    format: Format,
    record: &[u8],
) -> Result<(), DiskError> {
    save_record_with(disk, name, format, |_| record)
}

/// The same for a record that names the new file's own identity.
pub fn save_record_with<R: AsRef<[u8]>>(
    disk: &dyn Disk,
    name: &str,
    format: Format,
    record: impl Fn(Identity) -> R,
) -> Result<(), DiskError> {
    let contents = |identity| {
        let mut bytes = format.header();
        let record = record(identity);
        frame::push(&mut bytes, HEADER_BYTES as u64, |it| it.extend_from_slice(record.as_ref()));
        bytes
    };
    disk.replace_with(name, &contents).map_err(DiskError::io(name))
}

/// What [`save_record`] last saved as `name`, if anything.
pub fn load_record(
    disk: &dyn Disk,
    name: &str,
    format: Format,
) -> Result<Option<Vec<u8>>, DiskError> {
    RecordReader::find(disk, name, format)?.map(|reader| reader.read_only_record()).transpose()
}

/// Whether a file of records begins with one that disk format 1 wrote.
pub fn is_of_format_1(file: &dyn File) -> io::Result<bool> {
    let mut first = [0; FRAME_BYTES];
    match file.read_at(HEADER_BYTES as u64, &mut first) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
        read => read.map(|()| frame::is_bare(HEADER_BYTES as u64, &first)),
    }
}

/// A stretch of a file.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Scanned<'a> {
    /// An intact record and its payload.
    Record(Position, &'a [u8]),
    /// Bytes that are damaged, or were torn by a crash. A record after them may lie inside a lost
    /// one's payload, so whoever chose that payload may have forged it.
    Lost(Range<u64>),
}

/// Reads a file's records, from any thread.
#[derive(Debug, Clone)]
pub struct RecordReader {
    name: Arc<str>,
    file: Arc<dyn File>,
    corrected: Arc<AtomicBool>,
}

impl RecordReader {
    /// Opens or creates a file without reading its records. Only another version is refused.
    pub fn open(disk: &dyn Disk, name: &str, format: Format) -> Result<Self, DiskError> {
        Self::of(disk.open(name).map_err(DiskError::io(name))?, name, format)
    }

    /// The same, if the file exists.
    pub fn find(disk: &dyn Disk, name: &str, format: Format) -> Result<Option<Self>, DiskError> {
        let file = disk.find(name).map_err(DiskError::io(name))?;
        file.map(|file| Self::of(file, name, format)).transpose()
    }

    fn of(file: Arc<dyn File>, name: &str, format: Format) -> Result<Self, DiskError> {
        let reader = Self { name: name.into(), file, corrected: Arc::default() };
        if reader.size()? >= HEADER_BYTES as u64 {
            let mut header = [0; HEADER_BYTES];
            reader.read_at(0, &mut header)?;
            format.admit(name, &header)?;
        }
        Ok(reader)
    }

    /// Whether this reader or a clone of it has had to correct a bit.
    pub fn has_corrected(&self) -> bool {
        self.corrected.load(Relaxed)
    }

    /// The file's length in bytes.
    pub fn size(&self) -> Result<u64, DiskError> {
        self.file.size().map_err(DiskError::io(&self.name))
    }

    /// The file's identity.
    pub fn identity(&self) -> Result<Identity, DiskError> {
        self.file.identity().map_err(DiskError::io(&self.name))
    }

    /// See [`File::time_in_use`].
    pub fn time_in_use(&self) -> Result<Option<Duration>, DiskError> {
        self.file.time_in_use().map_err(DiskError::io(&self.name))
    }

    /// The payload at `at`, once it has passed its check.
    pub fn read(&self, at: Position) -> Result<Vec<u8>, DiskError> {
        self.read_with(at, |record| self.file.read_at(at.offset, record))
    }

    /// The same through [`File::read_nearby`].
    pub fn read_nearby(&self, at: Position) -> Result<Vec<u8>, DiskError> {
        self.read_with(at, |record| self.file.read_nearby(at.offset, record))
    }

    fn read_with(
        &self,
        at: Position,
        fill: impl FnOnce(&mut [u8]) -> io::Result<()>,
    ) -> Result<Vec<u8>, DiskError> {
        if at.len as usize > MAX_STORED_BYTES {
            return Err(self.damaged(at.offset));
        }
        let mut record = vec![0; at.stored_bytes() as usize];
        fill(&mut record).map_err(|error| self.unread(at.offset, error))?;
        let payload = self.payload(at.offset, &mut record);
        let len = payload.ok_or_else(|| self.damaged(at.offset))?.len();
        record.drain(..FRAME_BYTES);
        record.truncate(len);
        Ok(record)
    }

    /// See [`File::ask_nearby`].
    pub fn ask_nearby(&self, at: Position) {
        self.file.ask_nearby(at.offset..at.offset + at.stored_bytes());
    }

    /// See [`File::read_ahead`].
    pub fn read_ahead(&self, bytes: Range<u64>) {
        self.file.read_ahead(bytes);
    }

    /// See [`File::forget`].
    pub fn forget(&self, bytes: Range<u64>) {
        self.file.forget(bytes);
    }

    /// The payload of a file that holds one record and nothing else.
    pub fn read_only_record(&self) -> Result<Vec<u8>, DiskError> {
        let len = self.size()?.checked_sub((HEADER_BYTES + FRAME_BYTES) as u64);
        let len = len.and_then(|len| len.try_into().ok()).ok_or_else(|| self.damaged(0))?;
        self.read(Position { offset: HEADER_BYTES as u64, len })
    }

    /// Visits the whole file in order, and returns where its last intact record ends.
    ///
    /// Where pages cannot be read, it visits the records around them, and then fails with
    /// [`DiskError::Unreadable`]: nobody knows where such a file ends.
    pub fn scan(&self, visit: impl FnMut(Scanned)) -> Result<u64, DiskError> {
        self.scan_from(0, visit)
    }

    /// The same from the record that starts at `offset`.
    pub fn scan_from(&self, offset: u64, visit: impl FnMut(Scanned)) -> Result<u64, DiskError> {
        self.walk(offset, true, visit)
    }

    /// Visits only the records that unbroken frames lead to, so none of them can be forged. Damage
    /// to a payload costs that record, and damage to a frame the rest of the file.
    pub fn scan_framed(&self, visit: impl FnMut(Scanned)) -> Result<u64, DiskError> {
        self.walk(0, false, visit)
    }

    /// Whether the file ends within the record at `offset`, as it does after a crash in mid-write.
    pub fn is_cut_short_at(&self, offset: u64) -> Result<bool, DiskError> {
        let (left, mut frame) = (self.size()? - offset, [0; FRAME_BYTES]);
        if left < FRAME_BYTES as u64 {
            return Ok(true);
        }
        self.read_at(offset, &mut frame)?;
        let record = frame::corrected_len(offset, &frame).map(|len| Position { offset, len });
        Ok(record.is_some_and(|it| it.stored_bytes() > left))
    }

    fn walk(
        &self,
        offset: u64,
        search: bool,
        mut visit: impl FnMut(Scanned),
    ) -> Result<u64, DiskError> {
        let size = self.size()?;
        let mut end = size.min(offset.max(HEADER_BYTES as u64));
        let (mut offset, mut window_start, mut window) = (end, end, Vec::new());
        // Where the last frame says that the next record starts.
        let mut next = offset;
        let mut unread = None;
        while offset + FRAME_BYTES as u64 <= size {
            let rest = window.get_mut((offset - window_start) as usize..).unwrap_or_default();
            let len = match rest.len() {
                0..FRAME_BYTES => Some(0),
                _ if offset == next => frame::corrected_len(offset, rest),
                _ => frame::sealed_len(offset, rest),
            };
            let at = len.map(|len| Position { offset, len });
            let Some(at) = at.filter(|at| at.stored_bytes() <= size - offset) else {
                // A record that the file cuts short is its last.
                offset = if search && at.is_none() { offset + 1 } else { size };
                continue;
            };
            if let Some(record) = rest.get_mut(..at.stored_bytes() as usize) {
                offset += at.stored_bytes();
                next = offset;
                let Some(payload) = self.payload(at.offset, record) else { continue };
                if end < at.offset {
                    visit(Scanned::Lost(end..at.offset));
                }
                visit(Scanned::Record(at, payload));
                end = offset;
            } else {
                let wanted = at.stored_bytes() + READ_AHEAD_BYTES;
                window.resize(wanted.min(size - offset) as usize, 0);
                unread = unread.or(self.read_around_holes(offset, &mut window)?);
                window_start = offset;
            }
        }
        if let Some(offset) = unread {
            return Err(self.unreadable(offset));
        }
        if end < size {
            visit(Scanned::Lost(end..size));
        }
        Ok(end)
    }

    fn payload<'a>(&self, offset: u64, record: &'a mut [u8]) -> Option<&'a [u8]> {
        let Opened { len, corrected } = frame::open(offset, record)?;
        if corrected && !self.corrected.swap(true, Relaxed) {
            let file = &*self.name;
            tracing::warn!(file, offset, "corrected a flipped bit: check the disk's health");
        }
        Some(&record[FRAME_BYTES..][..len])
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<(), DiskError> {
        self.file.read_at(offset, buffer).map_err(|error| self.unread(offset, error))
    }

    /// Leaves zeros, which are no record, for the pages that cannot be read, and gives the first.
    fn read_around_holes(
        &self,
        mut offset: u64,
        mut buffer: &mut [u8],
    ) -> Result<Option<u64>, DiskError> {
        match self.file.read_at(offset, buffer) {
            Err(error) if is_of_medium(&error) => {}
            read => return read.map(|()| None).map_err(|error| self.unread(offset, error)),
        }
        let mut first = None;
        while !buffer.is_empty() {
            let len = buffer.len().min((PAGE_BYTES - offset % PAGE_BYTES) as usize);
            let page = buffer.split_off_mut(..len).expect("it is no longer than the buffer");
            match self.file.read_at(offset, page) {
                Err(error) if is_of_medium(&error) => {
                    page.fill(0);
                    first = first.or(Some(offset));
                }
                read => read.map_err(|error| self.unread(offset, error))?,
            }
            offset += len as u64;
        }
        Ok(first)
    }

    fn unreadable(&self, offset: u64) -> DiskError {
        let file = &*self.name;
        tracing::error!(file, offset, "a read has failed: check the disk's health");
        DiskError::Unreadable { name: file.to_owned(), offset }
    }

    fn unread(&self, offset: u64, error: io::Error) -> DiskError {
        match error.kind() {
            _ if is_of_medium(&error) => self.unreadable(offset),
            io::ErrorKind::UnexpectedEof => self.damaged(offset),
            _ => DiskError::io(&self.name)(error),
        }
    }

    fn damaged(&self, offset: u64) -> DiskError {
        DiskError::Damaged { name: self.name.to_string(), offset }
    }
}

/// A bad sector gives this error for good, ext4 gives it for a page whose write-back failed until it
/// is mounted again, and a loose cable gives it for a moment. Nothing tells them apart.
fn is_of_medium(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}

/// Appends records to a file. A file has one writer at a time.
///
/// After a failed write or sync nobody knows what the file holds, and a second sync can report
/// success for bytes that the system has dropped. So every later flush and sync fails too.
#[derive(Debug)]
pub struct RecordWriter {
    reader: RecordReader,
    buffer: Vec<u8>,
    size: u64,
    failure: Option<io::ErrorKind>,
}

impl RecordWriter {
    /// Opens or creates a file, scans it and cuts off whatever follows its last intact record.
    /// All that was visited is durable on return, even if its writer never synced it. A file that
    /// cannot all be read is an error, and stays as it is.
    pub fn open(
        disk: &dyn Disk,
        name: &str,
        format: Format,
        visit: impl FnMut(Scanned<'_>),
    ) -> Result<Self, DiskError> {
        let reader = RecordReader::open(disk, name, format)?;
        let end = reader.scan(visit)?;
        let (size, buffer) = match end as usize {
            0..=HEADER_BYTES => (0, format.header()),
            _ => (end, Vec::new()),
        };
        reader.file.truncate(size).map_err(DiskError::io(name))?;
        Ok(Self { reader, size: size + buffer.len() as u64, buffer, failure: None })
    }

    /// Buffers a record. It can be read after [`Self::flush`], and is durable after [`Self::sync`].
    ///
    /// # Panics
    /// If it is longer than [`MAX_RECORD_BYTES`](crate::MAX_RECORD_BYTES).
    pub fn append(&mut self, record: &[u8]) -> Position {
        self.append_with(|buffer| buffer.extend_from_slice(record))
    }

    /// The same for a record that `write` adds to the end of a buffer, which saves a copy.
    pub fn append_with(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> Position {
        let len = frame::push(&mut self.buffer, self.size, write);
        let at = Position { offset: self.size, len };
        self.size += at.stored_bytes();
        at
    }

    /// Hands the buffered records to the system.
    pub fn flush(&mut self) -> Result<(), DiskError> {
        self.write(|file, buffer| if buffer.is_empty() { Ok(()) } else { file.append(buffer) })?;
        self.buffer.clear();
        Ok(())
    }

    /// Makes every record durable.
    pub fn sync(&mut self) -> Result<(), DiskError> {
        self.flush()?;
        self.write(|file, _| file.sync())
    }

    fn write(
        &mut self,
        operation: impl FnOnce(&dyn File, &[u8]) -> io::Result<()>,
    ) -> Result<(), DiskError> {
        match self.failure {
            Some(kind) => Err(io::Error::new(kind, format!("an earlier write failed ({kind})"))),
            None => operation(&*self.reader.file, &self.buffer),
        }
        .inspect_err(|error| self.failure = Some(error.kind()))
        .map_err(DiskError::io(&self.reader.name))
    }

    /// The bytes that are yet to be flushed.
    pub fn buffered_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// The file's length, counting what is still buffered.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// The file's identity.
    pub fn identity(&self) -> Result<Identity, DiskError> {
        self.reader.identity()
    }

    /// A reader of the same file.
    pub fn reader(&self) -> RecordReader {
        self.reader.clone()
    }
}
