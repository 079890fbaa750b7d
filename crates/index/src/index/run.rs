//! A run: one immutable file of entries in ascending order, in pages of equal size.
//!
//! Keys are salted hashes and so evenly spread, which lets a search guess a key's page from its
//! value. It finds any key in two or three reads, with nothing about the run kept in memory.
//!
//! ```text
//! page  = count:u16 entry[count] zeros
//! entry = key:number height:number ordinal:number
//! ```
//!
//! A key is counted from the one before it in its page. A height is counted from the one before it
//! under the same key, or else from the run's lowest. So an entry takes 4 to 7 bytes.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_disk::{
    Disk, DiskError, Format, PACED_SYNC_BYTES, Position, RecordReader, RecordWriter, push_number,
    take_number,
};

use super::{KEY_BITS, ORDINAL_BITS};

const FORMAT: Format = Format { magic: *b"mgir", version: 2 };
const PAGE_BYTES: usize = 1_024;
const MAX_ENTRY_BYTES: usize = 16;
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
fn values(entries: &[Entry], first: Entry) -> impl Iterator<Item = u64> {
    let rest = &entries[entries.partition_point(|&entry| entry < first)..];
    rest.iter().take_while(move |&&entry| key_of(entry) == key_of(first)).map(|&entry| entry as u64)
}

/// What the catalog records of a run.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Label {
    pub(super) number: u64,
    /// How many merges its entries have been through.
    pub(super) level: u8,
    /// No entry is of a lower block.
    pub(super) lowest_height: u64,
    pub(super) highest_value: u64,
    pub(super) pages: u64,
}

impl Label {
    pub(super) fn new(number: u64, level: u8, lowest_height: u64) -> Self {
        Self { number, level, lowest_height, highest_value: 0, pages: 0 }
    }

    pub(super) fn name(&self) -> String {
        format!("run-{:010}", self.number)
    }
}

#[derive(Debug, Clone)]
pub(super) struct Run {
    pub(super) label: Label,
    file: RecordReader,
}

impl Run {
    pub(super) fn open(disk: &dyn Disk, label: Label) -> Result<Self, DiskError> {
        let run = Self { label, file: RecordReader::open(disk, &label.name(), FORMAT)? };
        run.page(label.pages - 1, None)?;
        Ok(run)
    }

    /// Durably writes sorted `entries`, of which there must be at least one, under a new label.
    pub(super) fn write(
        disk: &dyn Disk,
        mut label: Label,
        mut entries: impl Iterator<Item = Entry>,
    ) -> Result<Self, DiskError> {
        let mut writer = RecordWriter::open(disk, &label.name(), FORMAT, |_| {})?;
        let mut next = entries.next();
        while next.is_some() {
            writer.append_with(|buffer| {
                let start = buffer.len();
                let (mut count, mut last_key, mut last_height) = (0_u16, 0, label.lowest_height);
                buffer.extend([0; 2]);
                while let Some(entry) =
                    next.filter(|_| buffer.len() + MAX_ENTRY_BYTES <= start + PAGE_BYTES)
                {
                    let (key, value) = (key_of(entry), entry as u64);
                    let base = if key == last_key { last_height } else { label.lowest_height };
                    push_number(buffer, key - last_key);
                    push_number(buffer, (value >> ORDINAL_BITS) - base);
                    push_number(buffer, value % (1 << ORDINAL_BITS));
                    (count, last_key, last_height) = (count + 1, key, value >> ORDINAL_BITS);
                    label.highest_value = label.highest_value.max(value);
                    next = entries.next();
                }
                buffer.resize(start + PAGE_BYTES, 0);
                buffer[start..][..2].copy_from_slice(&count.to_le_bytes());
            });
            label.pages += 1;
            if writer.buffered_bytes() as u64 >= PACED_SYNC_BYTES {
                writer.sync()?;
            }
        }
        writer.sync()?;
        Ok(Self { label, file: writer.reader() })
    }

    /// Every page, in order.
    pub(super) fn pages(&self) -> impl Iterator<Item = Result<Vec<Entry>, DiskError>> {
        (0..self.label.pages).map(|index| self.page(index, None))
    }

    /// A page's entries, or only [those that matter](Self::skim) for a key that is `sought`.
    fn page(&self, index: u64, sought: Option<u64>) -> Result<Vec<Entry>, DiskError> {
        let at = Position::after(index, PAGE_BYTES, PAGE_BYTES);
        let bytes = self.file.read(at)?;
        let page = sought.map_or_else(|| self.decode(&bytes), |key| self.skim(&bytes, key));
        let page = page.filter(|page| !page.is_empty());
        page.ok_or_else(|| DiskError::Damaged { name: self.label.name(), offset: at.offset })
    }

    fn decode(&self, page: &[u8]) -> Option<Vec<Entry>> {
        let (&count, mut bytes) = page.split_first_chunk()?;
        let (count, lowest) = (u16::from_le_bytes(count), self.label.lowest_height);
        let (mut entries, mut key, mut height) = (Vec::with_capacity(count.into()), 0, lowest);
        for _ in 0..count {
            let step: u64 = take_number(&mut bytes)?;
            height = if step == 0 { height } else { lowest } + take_number::<u64>(&mut bytes)?;
            key += step;
            entries.push(entry(key, height << ORDINAL_BITS | take_number::<u64>(&mut bytes)?));
        }
        Some(entries)
    }

    /// The entries under the key `sought`, between the page's first key and the next key after them, or
    /// else its last. Those two get no value. It passes other entries with no branch on their lengths,
    /// which the processor could not foresee.
    fn skim(&self, page: &[u8], sought: u64) -> Option<Vec<Entry>> {
        const HIGH_BITS: u128 = u128::from_le_bytes([0x80; MAX_ENTRY_BYTES]);
        let (&count, mut bytes) = page.split_first_chunk()?;
        let (count, lowest) = (u16::from_le_bytes(count), self.label.lowest_height);
        let (mut entries, mut key, mut height) = (Vec::new(), 0, lowest);
        for number in 1..=count {
            // An entry is begun only where the longest would fit.
            let word = u128::from_le_bytes(*bytes.first_chunk()?);
            // The last byte of each number lacks the high bit.
            let ends = !word & HIGH_BITS;
            let step = (word & (ends ^ ends.wrapping_sub(1))) as u64;
            key += (0..KEY_BITS.div_ceil(7)).fold(0, |sum, at| sum | step >> at & 0x7f << (7 * at));
            if key == sought {
                let mut rest = bytes;
                let [step, rise, ordinal] = [(); 3].map(|()| take_number::<u64>(&mut rest));
                height = if step? == 0 { height } else { lowest } + rise?;
                entries.push(entry(key, height << ORDINAL_BITS | ordinal?));
            } else if key > sought || number == 1 || number == count {
                entries.push(entry(key, 0));
                if key > sought {
                    break;
                }
            }
            let third_end = (0..2).fold(ends, |ends, _| ends & ends.wrapping_sub(1));
            bytes = bytes.get(third_end.trailing_zeros() as usize / 8 + 1..)?;
        }
        Some(entries)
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
            && index + 1 < self.label.pages
        {
            index += 1;
            page = self.page(index, Some(key_of(first)))?;
            found.extend(values(&page, first));
        }
        Ok(found)
    }

    /// The first page whose last entry is at least `target`.
    fn first_page_reaching(&self, target: Entry) -> Result<Option<(u64, Vec<Entry>)>, DiskError> {
        let key = key_of(target);
        // Pages below `low` end below `target`, and pages from `high` on do not.
        let (mut low, mut high) = (0, self.label.pages);
        let (mut low_key, mut high_key) = (0, (1 << KEY_BITS) - 1);
        let (mut reaching, mut guesses) = (None, 0);
        while low < high {
            let span = u128::from(high - low);
            let share = u128::from(key - low_key) * span / (u128::from(high_key - low_key) + 1);
            let index = low + if guesses < GUESSES { share } else { span / 2 } as u64;
            guesses += 1;
            let page = self.page(index, Some(key))?;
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
