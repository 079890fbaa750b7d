//! The marks of a producer's votes that lie outside its data.
//!
//! A snapshot of a volume restores every byte and time on it, so only something on another volume
//! can show that votes are missing. A mark is written after the record and before the vote leaves,
//! so it is ahead of the record only if that has been rolled back.
//!
//! A vote does not wait for a mark's sync, and a mark that cannot be read or written stops nothing.
//! Either way it can only lag, which costs this one sign of an old disk and never gives a false one.

use std::io;
use std::sync::Arc;

use marrowgate_consensus::Progress;
use marrowgate_disk::{Disk, DiskError, Format, RecordReader, RecordWriter, Scanned, save_record};
use marrowgate_types::{Hash, encode};

const FORMAT: Format = Format { magic: *b"MGMK", version: 1 };
/// At this size the file is replaced by one that holds only the last mark.
const COMPACT_BYTES: u64 = 64 << 10;

/// A file in which a producer marks how far it has voted.
#[derive(Debug, Clone)]
pub struct MarkPlace {
    /// The folder.
    pub disk: Arc<dyn Disk>,
    /// The file's name.
    pub name: String,
    /// Other files there that this home has written. They count too, until the first new mark.
    pub earlier_names: Vec<String>,
}

impl MarkPlace {
    /// Makes the marks so far durable. A power cut loses those that were written since.
    pub fn sync(&self) -> io::Result<()> {
        self.disk.find(&self.name)?.map_or(Ok(()), |file| file.sync())
    }

    /// The last mark in the file `name` that is of this key on this chain.
    fn read(&self, name: &str, owner: Hash) -> Result<Option<Progress>, DiskError> {
        let Some(reader) = RecordReader::find(&*self.disk, name, FORMAT)? else { return Ok(None) };
        let mut last = None;
        reader.scan(|scanned| {
            if let Scanned::Record(_, bytes) = scanned
                && let Ok((of, progress)) = borsh::from_slice::<(Hash, Progress)>(bytes)
                && of == owner
            {
                last = Some(progress);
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
    /// The first mark of a run is synced. After a recovery on the operator's word it may be lower
    /// than the last, which a power cut must not bring back.
    fn write(&mut self, bytes: &[u8]) -> Result<(), DiskError> {
        if let Some(mut writer) = self.writer.take().filter(|it| it.size() < COMPACT_BYTES) {
            writer.append(bytes);
            writer.flush()?;
            self.writer = Some(writer);
            return Ok(());
        }
        let MarkPlace { disk, name, earlier_names } = &mut self.place;
        save_record(&**disk, name, FORMAT, bytes)?;
        for name in std::mem::take(earlier_names) {
            disk.remove(&name).map_err(DiskError::io(&name))?;
        }
        self.writer = Some(RecordWriter::open(&**disk, name, FORMAT, |_| {})?);
        Ok(())
    }
}

/// All the marks of one producer.
#[derive(Debug)]
pub(super) struct Marks {
    /// The hash of the chain and the key.
    owner: Hash,
    found: Vec<Progress>,
    files: Vec<MarkFile>,
}

impl Marks {
    pub(super) fn read(places: &[MarkPlace], owner: Hash) -> Self {
        let mut found = Vec::new();
        for place in places {
            for name in place.earlier_names.iter().chain([&place.name]) {
                match place.read(name, owner) {
                    Ok(progress) => found.extend(progress),
                    Err(error) => tracing::warn!(%error, "starting without a mark of votes"),
                }
            }
        }
        let file = |place| MarkFile { place, writer: None, has_warned: false };
        Self { owner, found, files: places.iter().cloned().map(file).collect() }
    }

    /// The marks that were there at the start.
    pub(super) fn found(&self) -> impl Iterator<Item = Progress> {
        self.found.iter().copied()
    }

    pub(super) fn note(&mut self, progress: Progress) {
        let bytes = encode(&(self.owner, progress));
        for file in &mut self.files {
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
}
