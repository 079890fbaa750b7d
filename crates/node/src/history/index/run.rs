//! A run: one immutable file of entries in ascending order, in pages of equal size.
//!
//! Keys are salted hashes and so evenly spread, which lets a search guess a key's page from its
//! value. It finds any key in two or three reads, with nothing about the run kept in memory.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_disk::{
    Disk, DiskError, Format, PACED_SYNC_BYTES, Position, RecordReader, RecordWriter,
};

const FORMAT: Format = Format { magic: *b"mgir", version: 1 };
const PAGE_ENTRIES: usize = 128;
const ENTRY_BYTES: usize = size_of::<Entry>();
/// Guesses go wrong only among many entries with one key. Halving then bounds the search.
const GUESSES: usize = 6;

/// A key in the high half and its value in the low half, so that entries sort by both.
pub(super) type Entry = u128;

pub(super) fn entry(key: u64, value: u64) -> Entry {
    u128::from(key) << 64 | u128::from(value)
}

fn key_of(entry: Entry) -> u64 {
    (entry >> 64) as u64
}

/// The values under one key in sorted `entries`, from `first` on.
pub(super) fn values(entries: &[Entry], first: Entry) -> impl Iterator<Item = u64> {
    let rest = &entries[entries.partition_point(|&entry| entry < first)..];
    rest.iter().take_while(move |&&entry| key_of(entry) == key_of(first)).map(|&entry| entry as u64)
}

/// What the catalog records of a run.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Label {
    pub(super) number: u64,
    /// How many merges its entries have been through.
    pub(super) level: u8,
    pub(super) highest_value: u64,
    entries: u64,
}

impl Label {
    pub(super) fn name(&self) -> String {
        name(self.number)
    }
}

fn name(number: u64) -> String {
    format!("run-{number:010}")
}

#[derive(Debug, Clone)]
pub(super) struct Run {
    pub(super) label: Label,
    file: RecordReader,
}

impl Run {
    pub(super) fn open(disk: &dyn Disk, label: Label) -> Result<Self, DiskError> {
        let run = Self { label, file: RecordReader::open(disk, &label.name(), FORMAT)? };
        run.page(run.pages() - 1)?;
        Ok(run)
    }

    /// Durably writes sorted `entries`, of which there must be at least one.
    pub(super) fn write(
        disk: &dyn Disk,
        number: u64,
        level: u8,
        entries: impl Iterator<Item = Result<Entry, DiskError>>,
    ) -> Result<Self, DiskError> {
        let mut writer = RecordWriter::open(disk, &name(number), FORMAT, |_| {})?;
        let (mut count, mut highest_value, mut synced) = (0, 0, 0);
        let mut entries = entries.peekable();
        let mut page = Vec::with_capacity(PAGE_ENTRIES * ENTRY_BYTES);
        while entries.peek().is_some() {
            page.clear();
            for entry in entries.by_ref().take(PAGE_ENTRIES) {
                let entry = entry?;
                page.extend_from_slice(&entry.to_le_bytes());
                highest_value = highest_value.max(entry as u64);
                count += 1;
            }
            writer.append(&page);
            if writer.size() - synced >= PACED_SYNC_BYTES {
                writer.sync()?;
                synced = writer.size();
            }
        }
        writer.sync()?;
        let label = Label { number, level, highest_value, entries: count };
        Ok(Self { label, file: writer.reader() })
    }

    fn pages(&self) -> u64 {
        self.label.entries.div_ceil(PAGE_ENTRIES as u64)
    }

    fn page(&self, index: u64) -> Result<Vec<Entry>, DiskError> {
        let count = (self.label.entries - index * PAGE_ENTRIES as u64).min(PAGE_ENTRIES as u64);
        let at = Position::after(index, PAGE_ENTRIES * ENTRY_BYTES, count as usize * ENTRY_BYTES);
        let bytes = self.file.read(at)?;
        Ok(bytes.as_chunks().0.iter().map(|&bytes| Entry::from_le_bytes(bytes)).collect())
    }

    /// Every entry, in order.
    pub(super) fn entries(&self) -> impl Iterator<Item = Result<Entry, DiskError>> {
        (0..self.pages()).flat_map(|index| {
            let (page, error) = self.page(index).map_or_else(|e| (vec![], Some(e)), |p| (p, None));
            page.into_iter().map(Ok).chain(error.map(Err))
        })
    }

    /// The values under `key`, in ascending order.
    pub(super) fn find(&self, key: u64) -> Result<Vec<u64>, DiskError> {
        self.find_from(entry(key, 0), usize::MAX)
    }

    /// The same from the entry `first` on, until there are at least `count`.
    pub(super) fn find_from(&self, first: Entry, count: usize) -> Result<Vec<u64>, DiskError> {
        let Some((mut index, mut page)) = self.first_page_reaching(first)? else {
            return Ok(vec![]);
        };
        let mut found: Vec<_> = values(&page, first).collect();
        while page.last().is_some_and(|&last| key_of(last) == key_of(first))
            && found.len() < count
            && index + 1 < self.pages()
        {
            index += 1;
            page = self.page(index)?;
            found.extend(values(&page, first));
        }
        Ok(found)
    }

    /// The first page whose last entry is at least `target`.
    fn first_page_reaching(&self, target: Entry) -> Result<Option<(u64, Vec<Entry>)>, DiskError> {
        let key = key_of(target);
        // Pages below `low` end below `target`, and pages from `high` on do not.
        let (mut low, mut high) = (0, self.pages());
        let (mut low_key, mut high_key) = (0, u64::MAX);
        let (mut reaching, mut guesses) = (None, 0);
        while low < high {
            let span = u128::from(high - low);
            let share = u128::from(key - low_key) * span / (u128::from(high_key - low_key) + 1);
            let index = low + if guesses < GUESSES { share } else { span / 2 } as u64;
            guesses += 1;
            let page = self.page(index)?;
            let (first, last) = (page[0], page[page.len() - 1]);
            if last < target {
                (low, low_key) = (index + 1, key_of(last));
            } else if first < target {
                return Ok(Some((index, page)));
            } else {
                (high, high_key, reaching) = (index, key_of(first), Some((index, page)));
            }
        }
        Ok(reaching)
    }
}
