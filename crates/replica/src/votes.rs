//! A producer's vote record on disk, and its proofs that others have voted twice.
//!
//! Each save of the record appends the whole record, which costs one sync where replacing a file
//! costs two. The last intact record counts.
//!
//! From a producer's first start each record names the file that it is in, so a copy of the file
//! gives itself away. A copy may lack later votes, and is saved as such before anything else is.

use std::sync::Arc;

use borsh::BorshDeserialize;
use marrowgate_consensus::{DoubleVote, Record};
use marrowgate_disk::{
    COPY_MARK, Disk, Format, Identity, RecordReader, RecordWriter, Scanned, load_record,
    save_record, save_record_with,
};
use marrowgate_types::{BlockHash, Genesis, encode};

use crate::log::intact;
use crate::{Config, Halt, LogError};

const NAME: &str = "votes";
const FORMAT: Format = Format { magic: *b"MGVT", version: 1 };
const PROOFS_NAME: &str = "double-votes";
const PROOFS_FORMAT: Format = Format { magic: *b"MGDV", version: 1 };
/// At this size the file is replaced by one that holds only the last record.
const COMPACT_BYTES: u64 = 4 << 20;

/// Writes a new producer's round-0 vote record, which lets it vote from its first start.
///
/// Call this once, when the producer's home is created. A producer whose data is lost must start
/// without a record, so that it learns from the others which votes it may have cast.
pub fn create_producer(disk: &Arc<dyn Disk>, genesis: &Genesis) -> Result<(), Halt> {
    if last_saved(&**disk, genesis)?.is_some() {
        return Err(Halt::AlreadyCreated);
    }
    // It names no file, so that a new home can be copied to its machine.
    Ok(save_record(&**disk, NAME, FORMAT, &encode(&(genesis.hash(), Record::first())))?)
}

/// Replaces the kept proofs. There is one for each producer at most.
pub(crate) fn save_proofs(disk: &dyn Disk, proofs: &[DoubleVote]) -> Result<(), Halt> {
    Ok(save_record(disk, PROOFS_NAME, PROOFS_FORMAT, &encode(proofs))?)
}

/// The kept proofs, or none if their file is damaged.
pub(crate) fn load_proofs(disk: &dyn Disk) -> Result<Vec<DoubleVote>, Halt> {
    let bytes = intact(load_record(disk, PROOFS_NAME, PROOFS_FORMAT).map_err(LogError::from))?;
    Ok(bytes.flatten().and_then(|bytes| borsh::from_slice(&bytes).ok()).unwrap_or_default())
}

/// The last record and the file that it names, unless later ones are lost to damage.
fn last_saved(
    disk: &dyn Disk,
    genesis: &Genesis,
) -> Result<Option<(Record, Option<Identity>)>, Halt> {
    let mut last = Vec::new();
    let reader = RecordReader::open(disk, NAME, FORMAT)?;
    let end = reader.scan(|scanned| {
        if let Scanned::Record(_, record) = scanned {
            record.clone_into(&mut last);
        }
    })?;
    // A crash tears one record at most, and no vote was sent on the strength of that one.
    let largest_record = 1_024 + 256 * genesis.producers.len() as u64;
    if reader.size()? - end > largest_record {
        tracing::warn!("the vote record is damaged, so this producer starts as if without one");
        disk.remove(NAME).map_err(LogError::io(NAME))?;
        return Ok(None);
    }
    let (mut rest, expected) = (last.as_slice(), genesis.hash());
    match <(BlockHash, Record)>::deserialize(&mut rest) {
        Ok((found, _)) if found != expected => Err(Halt::OtherChain { expected, found }),
        saved => Ok(saved.ok().map(|(_, record)| (record, borsh::from_slice(rest).ok()))),
    }
}

#[derive(Debug)]
pub(crate) struct VoteFile {
    disk: Arc<dyn Disk>,
    genesis: BlockHash,
    writer: RecordWriter,
    identity: Identity,
}

impl VoteFile {
    /// Opens the file and returns the record to start from, if there is one.
    pub(crate) fn open(
        disk: Arc<dyn Disk>,
        config: &Config,
    ) -> Result<(Self, Option<Record>), Halt> {
        let (mut record, named) = last_saved(&*disk, &config.genesis)?.unzip();
        let writer = RecordWriter::open(&*disk, NAME, FORMAT, |_| {})?;
        let (named, identity) = (named.flatten(), writer.identity()?);
        let marked = disk.find(COPY_MARK).map_err(LogError::io(COPY_MARK))?.is_some();
        let moved = named.map_or(config.has_started, |named| named != identity);
        let is_copy = marked || moved && config.settings.recognise_copies;
        if is_copy && record.is_some() {
            tracing::warn!("the data is a copy, so this producer recovers before it votes");
            record = record.map(Record::copied);
        }
        let mut file = Self { disk, genesis: config.genesis.hash(), writer, identity };
        if let Some(record) = record.as_ref().filter(|_| is_copy || named != Some(identity)) {
            file.save(record)?;
        }
        if marked {
            file.disk.remove(COPY_MARK).map_err(LogError::io(COPY_MARK))?;
        }
        Ok((file, record))
    }

    /// Makes `record` durable.
    pub(crate) fn save(&mut self, record: &Record) -> Result<(), Halt> {
        let bytes = |identity| encode(&(self.genesis, record, identity));
        if self.writer.size() < COMPACT_BYTES {
            self.writer.append(&bytes(self.identity));
            self.writer.sync()?;
        } else {
            save_record_with(&*self.disk, NAME, FORMAT, bytes)?;
            self.writer = RecordWriter::open(&*self.disk, NAME, FORMAT, |_| {})?;
            self.identity = self.writer.identity()?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use marrowgate_disk::MemDisk;
    use marrowgate_types::{Address, Params, Producer, SecretKey, Timestamp};

    use super::*;

    /// A producer's configuration, and its disk as it is before its first start.
    fn created() -> (Config, MemDisk) {
        let (key, disk) = (SecretKey::from_seed([1; 32]), MemDisk::new());
        let genesis = Genesis {
            name: "votes".into(),
            time: Timestamp::ZERO,
            params: Params::default(),
            fee_account: Address([0; 32]),
            producers: vec![Producer { name: "only".into(), key: key.address() }],
            allocations: Vec::new(),
        };
        create_producer(&(Arc::new(disk.clone()) as _), &genesis).unwrap();
        (Config::new(Arc::new(genesis), key, [0; 32]), disk)
    }

    fn is_copy(disk: &MemDisk, config: &Config) -> bool {
        let (_, record) = VoteFile::open(Arc::new(disk.clone()), config).unwrap();
        record.unwrap() == Record::first().copied()
    }

    #[test]
    fn a_copy_is_recognised_from_the_first_start_on_and_at_every_later_start() {
        let (config, disk) = created();
        let disk = disk.copy();
        assert!(!is_copy(&disk, &config));
        assert!(!is_copy(&disk.snapshot(), &config));
        let copy = disk.copy();
        assert!(is_copy(&copy, &config) && is_copy(&copy.crash(0), &config));
    }

    #[test]
    fn a_record_from_before_the_first_start_is_a_copy_in_a_home_that_has_started() {
        let (config, disk) = created();
        assert!(is_copy(&disk, &Config { has_started: true, ..config }));
    }

    #[test]
    fn only_the_mark_of_a_backup_counts_where_files_change_their_identity() {
        let (mut config, disk) = created();
        config.settings.recognise_copies = false;
        assert!(!is_copy(&disk, &config) && !is_copy(&disk.copy(), &config));
        disk.open(COPY_MARK).unwrap();
        assert!(is_copy(&disk, &config) && disk.find(COPY_MARK).unwrap().is_none());
    }

    #[test]
    fn a_compacted_file_is_no_copy_but_a_copy_of_it_is() {
        let (config, disk) = created();
        let (mut file, _) = VoteFile::open(Arc::new(disk.clone()), &config).unwrap();
        let (first, mut saves_since) = (file.identity, 0);
        while saves_since < 2 {
            file.save(&Record::first()).unwrap();
            if file.identity != first {
                assert!(!is_copy(&disk.snapshot(), &config) && is_copy(&disk.copy(), &config));
                saves_since += 1;
            }
        }
    }
}
