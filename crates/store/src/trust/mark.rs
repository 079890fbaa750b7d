//! The marks of a producer's votes that lie outside its data.
//!
//! A snapshot of a volume restores every byte and time on it, so only something on another volume
//! can show that votes are missing. A mark is written after the record and before the vote leaves,
//! so it is ahead of the record only if that has been rolled back.
//!
//! A vote does not wait for a mark's sync, and a mark that cannot be written stops nothing. Either way
//! it can only lag, which costs this one sign of an old disk and never gives a false one.
//!
//! A mark that is gone shows nothing, least of all that the data is sound. So once a mark outside the
//! home is durable, the data gets the file `marked`, and every later start expects to find that mark.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_consensus::{Progress, Record};
use marrowgate_disk::{Disk, DiskError, Format, RecordReader, RecordWriter, Scanned, save_record};
use marrowgate_types::{Hash, Timestamp, encode};

use crate::{LogError, StoreError};

const FORMAT: Format = Format { magic: *b"MGMK", version: 1 };
const KEPT: &str = "marked";
/// At this size the file is replaced by one that holds only the last mark.
const COMPACT_BYTES: u64 = 64 << 10;

/// A stretch of a producer's life in which its votes only move forward. A new one begins at a start
/// on an old disk, or when it joins a timeline. After that the chain may go on from an earlier round.
///
/// It is numbered by the clock, and not counted, because such a start may not see every mark: one
/// that is made by hand has other folders than the service.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub(crate) struct Era(u64);

type Mark = (Era, Progress);

/// A file in which a producer marks how far it has voted.
#[derive(Debug, Clone)]
pub struct MarkPlace {
    /// The folder.
    pub disk: Arc<dyn Disk>,
    /// The file's name.
    pub name: String,
    /// Other files there that this home has written. They count too, until the first new mark.
    pub earlier_names: Vec<String>,
    /// Whether it is meant to outlast a rollback of the whole home.
    pub is_outside_home: bool,
    /// Whether there must be such a mark although the data lacks the file `marked`.
    pub is_expected: bool,
}

impl MarkPlace {
    /// Makes the marks so far durable. A power cut loses those that were written since.
    pub fn sync(&self) -> io::Result<()> {
        self.disk.find(&self.name)?.map_or(Ok(()), |file| file.sync())
    }

    /// The last mark in the file `name` that is of this key on this chain.
    fn read(&self, name: &str, owner: Hash) -> Result<Option<Mark>, DiskError> {
        let Some(reader) = RecordReader::find(&*self.disk, name, FORMAT)? else { return Ok(None) };
        let mut last = None;
        reader.scan(|scanned| {
            if let Scanned::Record(_, mut bytes) = scanned
                && let Ok((of, mark)) = <(Hash, Mark)>::deserialize(&mut bytes)
                && of == owner
            {
                last = Some(mark);
            }
        })?;
        Ok(last)
    }
}

#[derive(Debug)]
struct MarkFile {
    place: MarkPlace,
    /// `None` before the first mark of this run, and after a failure.
    writer: Option<RecordWriter>,
    has_warned: bool,
}

impl MarkFile {
    fn write(&mut self, bytes: &[u8]) -> Result<(), DiskError> {
        let open = self.writer.take().filter(|it| it.size() < COMPACT_BYTES);
        let is_new = open.is_none();
        let mut writer = open.map_or_else(|| self.begin(bytes), Ok)?;
        if !is_new {
            writer.append(bytes);
        }
        writer.flush()?;
        if is_new {
            self.place.sync().map_err(DiskError::io(&self.place.name))?;
        }
        self.writer = Some(writer);
        Ok(())
    }

    /// Replaces the file by one that holds only this mark.
    fn begin(&mut self, bytes: &[u8]) -> Result<RecordWriter, DiskError> {
        let MarkPlace { disk, name, earlier_names, .. } = &mut self.place;
        save_record(&**disk, name, FORMAT, bytes)?;
        for name in std::mem::take(earlier_names) {
            disk.remove(&name).map_err(DiskError::io(&name))?;
        }
        RecordWriter::open(&**disk, name, FORMAT, |_| {})
    }
}

/// All the marks of one producer.
#[derive(Debug)]
pub(super) struct Marks {
    /// The hash of the chain and the key.
    owner: Hash,
    found: Vec<Mark>,
    files: Vec<MarkFile>,
    data: Arc<dyn Disk>,
    /// Whether the data says that it has a mark outside its home.
    is_kept: bool,
    /// Whether it must have one, by that or any other sign.
    pub(super) is_expected: bool,
    /// Whether such a mark could be read at the start.
    pub(super) has_outside: bool,
}

impl Marks {
    pub(super) fn read(
        data: &Arc<dyn Disk>,
        places: &[MarkPlace],
        owner: Hash,
    ) -> Result<Self, StoreError> {
        let is_kept = has_noted_mark(&**data)?;
        let (mut found, mut has_outside) = (Vec::new(), false);
        for place in places {
            for name in place.earlier_names.iter().chain([&place.name]) {
                match place.read(name, owner) {
                    Ok(mark) => {
                        has_outside |= place.is_outside_home && mark.is_some();
                        found.extend(mark);
                    }
                    Err(error) => tracing::warn!(%error, "starting without a mark of votes"),
                }
            }
        }
        let file = |place| MarkFile { place, writer: None, has_warned: false };
        let files = places.iter().cloned().map(file).collect();
        let is_expected = is_kept || places.iter().any(|it| it.is_expected);
        Ok(Self { owner, found, files, data: data.clone(), is_kept, is_expected, has_outside })
    }

    /// Whether a mark that was there at the start is ahead of `record`, which was saved in `era`.
    pub(super) fn are_ahead_of(&self, era: Era, record: &Record) -> bool {
        self.found.iter().any(|&(of, progress)| of > era || of == era && record.lacks(progress))
    }

    /// The epoch of the latest mark that was there at the start.
    pub(super) fn epoch(&self) -> u64 {
        self.found.iter().map(|(era, it)| (era, it.epoch())).max().map_or(0, |(_, epoch)| epoch)
    }

    /// Tells the marks that were there at the start from any others.
    pub(super) fn digest(&self) -> Hash {
        Hash::of(&encode(&self.found))
    }

    /// An era that follows `era` and that of every mark.
    pub(super) fn era_after(&self, era: Era, now: Timestamp) -> Era {
        let latest = self.found.iter().fold(era, |latest, mark| latest.max(mark.0));
        Era(now.0.max(latest.0.saturating_add(1)))
    }

    /// Writes `mark` only outside the home. So if that is the wrong folder, the home stays as it was.
    pub(super) fn note_outside(&mut self, mark: Mark) {
        self.write(mark, |place| place.is_outside_home);
    }

    fn write(&mut self, mark: Mark, is_due: impl Fn(&MarkPlace) -> bool) {
        let bytes = encode(&(self.owner, mark));
        for file in self.files.iter_mut().filter(|it| is_due(&it.place)) {
            if let Err(error) = file.write(&bytes)
                && !std::mem::replace(&mut file.has_warned, true)
            {
                tracing::warn!(
                    %error,
                    "cannot mark this producer's votes outside its data, so a rollback of the data \
                     may go unnoticed"
                );
            }
        }
    }

    pub(super) fn note(&mut self, mark: Mark) -> Result<(), StoreError> {
        self.write(mark, |_| true);
        let is_durable = |it: &MarkFile| it.place.is_outside_home && it.writer.is_some();
        if !self.is_kept && self.files.iter().any(is_durable) {
            self.data.replace(KEPT, &[]).map_err(LogError::io(KEPT))?;
            self.is_kept = true;
        } else if self.is_kept && !self.files.iter().any(|it| it.place.is_outside_home) {
            expect_no_mark(&*self.data)?;
            self.is_kept = false;
        }
        Ok(())
    }
}

/// Whether `data` says that it has a mark outside its home.
pub fn has_noted_mark(data: &dyn Disk) -> Result<bool, StoreError> {
    Ok(data.find(KEPT).map_err(LogError::io(KEPT))?.is_some())
}

/// Lets the next start do without a mark outside the home, though there has been one.
pub fn expect_no_mark(data: &dyn Disk) -> Result<(), StoreError> {
    if has_noted_mark(data)? {
        data.remove(KEPT).map_err(LogError::io(KEPT))?;
    }
    Ok(())
}
