//! A producer's vote record on disk, and its proofs that others have voted twice.
//!
//! Each save of the record appends the whole record, which costs one sync where replacing a file
//! costs two. The last intact record counts.
//!
//! From a producer's first start each record names the file that it is in, so a copy of the file
//! gives itself away. A copy may lack later votes, and is saved as such before anything else is.
//!
//! A file that cannot be read counts as no record. It stays in place for the next start, unless a
//! new record is saved first.
//!
//! A record of disk format 1 names no file, and a copy has the same bytes. The file's times show
//! most such copies. Where they do not, the record is [unproven](Record::unproven).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_consensus::{DoubleVote, Record};
use marrowgate_disk::{
    COPY_MARK, Disk, Format, Identity, RecordReader, RecordWriter, Scanned, load_record,
    save_record, save_record_with,
};
use marrowgate_types::{BlockHash, Genesis, encode};

use crate::segments::ASIDE;
use crate::{LogError, StoreError, intact};

const NAME: &str = "votes";
const FORMAT: Format = Format { magic: *b"MGVT", version: 1 };
const PROOFS_NAME: &str = "double-votes";
const PROOFS_FORMAT: Format = Format { magic: *b"MGDV", version: 1 };
/// At this size the file is replaced by one that holds only the last record.
const COMPACT_BYTES: u64 = 4 << 20;

/// What follows each record.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Origin {
    /// The file that it was written to. A new home's names none, and can be copied to its machine.
    file: Option<Identity>,
    is_proven: bool,
}

impl Origin {
    fn of(record: &Record, file: Option<Identity>) -> Self {
        Self { file, is_proven: !record.is_unproven() }
    }

    /// Disk format 2 has just the file or nothing, and format 1 nothing.
    fn decode(bytes: &[u8]) -> Self {
        let named = borsh::from_slice(bytes).map(|file| Self { file: Some(file), is_proven: true });
        named.or_else(|_| borsh::from_slice(bytes)).unwrap_or_default()
    }
}

/// Writes a new producer's round-0 vote record, which lets it vote from its first start.
///
/// Call this once, when the producer's home is created. A producer whose data is lost must start
/// without a record, so that it learns from the others which votes it may have cast.
pub fn create_producer(disk: &Arc<dyn Disk>, genesis: &Genesis) -> Result<(), StoreError> {
    create(&**disk, genesis, &Record::first())
}

/// The same for a key that is probably unused. It first votes once every other producer has answered.
pub fn create_unproven_producer(disk: &Arc<dyn Disk>, genesis: &Genesis) -> Result<(), StoreError> {
    create(&**disk, genesis, &Record::first().unproven())
}

fn create(disk: &dyn Disk, genesis: &Genesis, record: &Record) -> Result<(), StoreError> {
    if last_saved(disk, genesis)?.is_some() {
        return Err(StoreError::AlreadyCreated);
    }
    let bytes = encode(&(genesis.hash(), record, Origin::of(record, None)));
    Ok(save_record(disk, NAME, FORMAT, &bytes)?)
}

/// Replaces the kept proofs. There is one for each producer at most.
pub fn save_proofs(disk: &dyn Disk, proofs: &[DoubleVote]) -> Result<(), StoreError> {
    Ok(save_record(disk, PROOFS_NAME, PROOFS_FORMAT, &encode(proofs))?)
}

/// The kept proofs, or none if their file is damaged.
pub fn load_proofs(disk: &dyn Disk) -> Result<Vec<DoubleVote>, StoreError> {
    let bytes = intact(load_record(disk, PROOFS_NAME, PROOFS_FORMAT).map_err(LogError::from))?;
    Ok(bytes.flatten().and_then(|bytes| borsh::from_slice(&bytes).ok()).unwrap_or_default())
}

/// The last record and its origin, unless later ones are lost to damage.
fn last_saved(disk: &dyn Disk, genesis: &Genesis) -> Result<Option<(Record, Origin)>, StoreError> {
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
        Ok((found, _)) if found != expected => Err(StoreError::OtherChain { expected, found }),
        saved => Ok(saved.ok().map(|(_, record)| (record, Origin::decode(rest)))),
    }
}

/// Whether the file was written in much less time than it took to cast its votes.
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

fn stored(genesis: BlockHash, record: &Record, file: Identity) -> Vec<u8> {
    encode(&(genesis, record, Origin::of(record, Some(file))))
}

/// What a start knows, from outside the vote file, about how far to trust it.
#[derive(Debug, Clone, Copy)]
pub struct VoteOptions {
    /// Whether this node is known to have started before.
    pub has_started: bool,
    /// Whether the operator vouches for the disk.
    pub trust_disk: bool,
    /// Whether a record in a new file is taken for a copy.
    pub recognise_copies: bool,
}

/// The open file of a producer's vote record.
#[derive(Debug)]
pub struct VoteFile {
    disk: Arc<dyn Disk>,
    genesis: BlockHash,
    /// `None` while the file is one that could not be read.
    writer: Option<(RecordWriter, Identity)>,
}

fn open_writer(disk: &dyn Disk) -> Result<(RecordWriter, Identity), StoreError> {
    let writer = RecordWriter::open(disk, NAME, FORMAT, |_| {})?;
    let identity = writer.identity()?;
    Ok((writer, identity))
}

impl VoteFile {
    /// Opens the file and returns the record to start from, if there is one.
    pub fn open(
        disk: Arc<dyn Disk>,
        chain: &Genesis,
        options: VoteOptions,
    ) -> Result<(Self, Option<Record>), StoreError> {
        let genesis = chain.hash();
        let (mut record, origin) = match last_saved(&*disk, chain) {
            Err(StoreError::Log(error)) if error.is_unreadable() => {
                tracing::warn!("the vote record is unreadable, so this producer starts without it");
                return Ok((Self { disk, genesis, writer: None }, None));
            }
            saved => saved?.unzip(),
        };
        let (origin, reader) =
            (origin.unwrap_or_default(), RecordReader::open(&*disk, NAME, FORMAT)?);
        let marked = disk.find(COPY_MARK).map_err(LogError::io(COPY_MARK))?.is_some();
        let moved = match origin.file {
            Some(file) => file != reader.identity()?,
            None => options.has_started || is_younger_than_its_votes(&reader, chain)?,
        };
        let is_copy = marked || moved && options.recognise_copies;
        if is_copy && record.is_some() {
            tracing::warn!("the data is a copy, so this producer recovers before it votes");
            record = record.map(Record::copied);
        } else if !origin.is_proven && !options.trust_disk {
            record = record.map(Record::unproven);
        }
        // The verdict is saved in one step, since any write to the file changes its times.
        if let Some(record) = &record
            && (is_copy || origin != Origin::of(record, Some(reader.identity()?)))
        {
            save_record_with(&*disk, NAME, FORMAT, |file| stored(genesis, record, file))?;
        }
        let file = Self { writer: Some(open_writer(&*disk)?), disk, genesis };
        if marked {
            file.disk.remove(COPY_MARK).map_err(LogError::io(COPY_MARK))?;
        }
        Ok((file, record))
    }

    /// Makes `record` durable.
    pub fn save(&mut self, record: &Record) -> Result<(), StoreError> {
        let bytes = |file| stored(self.genesis, record, file);
        match &mut self.writer {
            Some((writer, identity)) if writer.size() < COMPACT_BYTES => {
                writer.append(&bytes(*identity));
                return Ok(writer.sync()?);
            }
            Some(_) => {}
            None => {
                self.disk.set_aside(NAME, ASIDE).map_err(LogError::io(NAME))?;
                self.disk.remove(COPY_MARK).map_err(LogError::io(COPY_MARK))?;
            }
        }
        save_record_with(&*self.disk, NAME, FORMAT, bytes)?;
        self.writer = Some(open_writer(&*self.disk)?);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use marrowgate_disk::MemDisk;
    use marrowgate_types::{Address, Params, Producer, SecretKey, Timestamp};

    use super::*;

    #[derive(Clone)]
    struct Config {
        genesis: Genesis,
        options: VoteOptions,
    }

    impl Config {
        fn started(&self, has_started: bool) -> Self {
            Self { options: VoteOptions { has_started, ..self.options }, ..self.clone() }
        }

        fn open(&self, disk: &MemDisk) -> Result<(VoteFile, Option<Record>), StoreError> {
            VoteFile::open(Arc::new(disk.clone()), &self.genesis, self.options)
        }
    }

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
        let options = VoteOptions { has_started: false, trust_disk: false, recognise_copies: true };
        (Config { genesis, options }, disk)
    }

    fn is_copy(disk: &MemDisk, config: &Config) -> bool {
        let (_, record) = config.open(disk).unwrap();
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
        assert!(is_copy(&disk, &config.started(true)));
    }

    #[test]
    fn a_record_of_format_1_is_unproven_at_every_start_until_it_is_saved_as_proven() {
        let (config, disk) = created();
        let old = encode(&(config.genesis.hash(), Record::first()));
        save_record(&disk, NAME, FORMAT, &old).unwrap();
        let open = |has_started| config.started(has_started).open(&disk);
        assert_eq!(open(false).unwrap().1, Some(Record::first().unproven()));
        let (mut file, record) = open(true).unwrap();
        assert_eq!(record, Some(Record::first().unproven()));
        file.save(&Record::first()).unwrap();
        assert_eq!(open(true).unwrap().1, Some(Record::first()));
    }

    #[test]
    fn a_record_of_format_2_that_names_its_own_file_is_proven() {
        let (config, disk) = created();
        let old = |file| encode(&(config.genesis.hash(), Record::first(), file));
        save_record_with(&disk, NAME, FORMAT, old).unwrap();
        assert!(is_copy(&disk.copy(), &config));
        assert_eq!(config.open(&disk).unwrap().1, Some(Record::first()));
    }

    #[test]
    fn only_the_mark_of_a_backup_counts_where_files_change_their_identity() {
        let (mut config, disk) = created();
        config.options.recognise_copies = false;
        assert!(!is_copy(&disk, &config) && !is_copy(&disk.copy(), &config));
        disk.open(COPY_MARK).unwrap();
        assert!(is_copy(&disk, &config) && disk.find(COPY_MARK).unwrap().is_none());
    }

    #[test]
    fn a_compacted_file_is_no_copy_but_a_copy_of_it_is() {
        let (config, disk) = created();
        let (mut file, _) = config.open(&disk).unwrap();
        let identity = || disk.open(NAME).unwrap().identity().unwrap();
        let (first, mut saves_since) = (identity(), 0);
        while saves_since < 2 {
            file.save(&Record::first()).unwrap();
            if identity() != first {
                assert!(!is_copy(&disk.snapshot(), &config) && is_copy(&disk.copy(), &config));
                saves_since += 1;
            }
        }
    }
}
