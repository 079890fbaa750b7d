//! The inbox on disk: what this node has acknowledged or keeps, until a final block holds it.
//!
//! A *mark* says that every transaction before some location is held by a given block or its
//! ancestors. It counts only while that block is on the confirmed chain. Whatever lies after the
//! last mark that counts is *unread*, and goes back into the pool as there is room. That one rule
//! covers a restart, an abandoned block and a state sync.
//!
//! Damage costs only the records that it touches. After it a transaction counts if its signature
//! holds, and a mark does not count.
//!
//! A segment that cannot all be read is set aside, once what can be read of it has been stored anew.
//! The first start that can read it puts it back as the newest.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_disk::{Disk, Format, RecordReader, Scanned};
use marrowgate_store::intact;
use marrowgate_store::segments::{Appender, Location, Numbered, Segments};
use marrowgate_types::{BlockRef, ChainId, Height, Transaction};

use crate::LogError;

const FORMAT: Format = Format { magic: *b"MGIN", version: 1 };
/// Begins the name of a segment that could not be read.
const UNREADABLE: &str = "unread";
/// What a mark takes in its file.
const MARK_BYTES: u64 = 117;
/// A segment is deleted, and read back, whole.
const SEGMENT_BYTES: u64 = 4 << 20;

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Mark {
    before: Location,
    block: BlockRef,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
enum Record {
    Acknowledged(Vec<Arc<Transaction>>),
    Mark(Mark),
    Kept(Vec<Arc<Transaction>>),
}

/// Why transactions are on this node's disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Held {
    /// It took them from a client.
    Acknowledged,
    /// Another node asked it to keep them, or an undone block held them.
    Kept,
}

/// The transactions of one record.
pub(super) type Stored = (Location, Held, Vec<Arc<Transaction>>);

#[derive(Debug)]
pub(super) struct Journal {
    chain: ChainId,
    segments: Segments,
    appender: Appender,
    /// The first segment that exists.
    first_segment: u64,
    /// The marks that count, the oldest first, from the last that is final. Of a block, only its height is kept.
    marks: VecDeque<(Height, Location)>,
    /// The records that are yet to be read back.
    unread: Option<(Location, Location)>,
    /// A location after the last transaction that is synced.
    acknowledged: Location,
}

/// Whether some of the inbox on `disk` waits for a start that can read it.
pub fn has_unreadable_inbox(disk: &dyn Disk) -> std::io::Result<bool> {
    Ok(disk.list()?.iter().any(|name| name.starts_with(UNREADABLE)))
}

/// Gives each segment that was set aside, and can now be read, a number after all others. Its marks
/// then only make the node send some transactions again. Returns the first number never used, since
/// those marks would be wrong about a second use.
fn put_back_readable(files: &Numbered) -> Result<u64, LogError> {
    let names = files.disk.list().map_err(LogError::io(files.prefix))?;
    let number = |name: &String| name.rsplit_once(files.prefix)?.1.parse::<u64>().ok();
    let mut next = names.iter().filter_map(number).max().map_or(0, |last| last + 1);
    for name in names.iter().filter(|it| it.starts_with(UNREADABLE) && number(it).is_some()) {
        let read = RecordReader::open(&*files.disk, name, FORMAT).and_then(|it| it.scan(|_| {}));
        if intact(read.map_err(LogError::from))?.is_some() {
            files.disk.rename(name, &files.name(next)).map_err(LogError::io(name))?;
            next += 1;
        }
    }
    Ok(next)
}

impl Journal {
    /// Opens the inbox. `confirmed` tells whether a block is on the confirmed chain.
    pub(super) fn open(
        disk: Arc<dyn Disk>,
        chain: ChainId,
        confirmed: impl Fn(&BlockRef) -> bool,
    ) -> Result<Self, LogError> {
        let segments = Segments::new(Numbered { disk, prefix: "inbox-" }, FORMAT);
        let appender = segments.resume(put_back_readable(&segments.files)?)?;
        let present = segments.files.list()?;
        let mut mark = None;
        for &segment in present.iter().rev() {
            let mut found = Vec::new();
            intact(segments.scan_trusted(segment, |_, bytes| {
                if bytes.first() == Some(&1)
                    && let Ok(Record::Mark(mark)) = borsh::from_slice(bytes)
                {
                    found.push(mark);
                }
            }))?;
            mark = found.into_iter().rfind(|mark| confirmed(&mark.block));
            if mark.is_some() {
                break;
            }
        }
        let acknowledged = appender.end();
        let first_segment = present.first().copied().unwrap_or(acknowledged.segment);
        let marks = mark.map(|mark| (mark.block.height, mark.before)).into_iter().collect();
        let mut journal =
            Self { chain, segments, appender, first_segment, marks, unread: None, acknowledged };
        journal.rewind(Height(u64::MAX));
        Ok(journal)
    }

    /// A location after every record so far, and not after the next.
    pub(super) fn next_record(&mut self) -> Result<Location, LogError> {
        if self.appender.end().position.offset >= SEGMENT_BYTES {
            self.appender.roll()?;
        }
        Ok(self.appender.end())
    }

    /// Adds transactions, which count from the next [`Self::sync`].
    pub(super) fn append(
        &mut self,
        held: Held,
        list: Vec<Arc<Transaction>>,
    ) -> Result<(), LogError> {
        let record = match held {
            _ if list.is_empty() => return Ok(()),
            Held::Acknowledged => Record::Acknowledged(list),
            Held::Kept => Record::Kept(list),
        };
        self.appender.append(&record).map(drop)
    }

    /// Makes what was added durable.
    pub(super) fn sync(&mut self) -> Result<(), LogError> {
        self.appender.sync()?;
        self.acknowledged = self.appender.end();
        Ok(())
    }

    /// Drops the marks of the blocks above `height`, so that their transactions are read back.
    pub(super) fn rewind(&mut self, height: Height) {
        self.marks.retain(|&(marked, _)| marked <= height);
        let first = Location::start_of(self.first_segment);
        let from = self.marks.back().map_or(first, |&(_, before)| before.max(first));
        self.unread = Some((from, self.acknowledged)).filter(|(from, to)| from < to);
    }

    /// The unread records of one segment, or `None` if all have been read.
    pub(super) fn read_back(&mut self) -> Result<Option<Vec<Stored>>, LogError> {
        let Some((from, to)) = self.unread else { return Ok(None) };
        let mut found = Vec::new();
        match self.scan(from, to, &mut found) {
            Err(error) if error.is_unreadable() => found = self.set_aside(from)?,
            scanned => scanned?,
        }
        self.unread = Self::after((from, to));
        Ok(Some(found))
    }

    /// Sets a segment aside, and gives what can be read of it from `from` on, in its new place.
    fn set_aside(&mut self, from: Location) -> Result<Vec<Stored>, LogError> {
        self.appender.roll()?;
        let mut found = self.read(from, Location::start_of(from.segment + 1))?;
        for (at, held, transactions) in &mut found {
            *at = self.next_record()?;
            self.append(*held, transactions.clone())?;
        }
        self.sync()?;
        let file = self.segments.files.name(from.segment);
        self.segments.files.disk.set_aside(&file, UNREADABLE).map_err(LogError::io(&file))?;
        tracing::error!(
            file,
            "part of the inbox cannot be read. Its acknowledged transactions wait for a start that \
             can read it, unless they are sent again"
        );
        Ok(found)
    }

    /// The records that are yet to be read back, from one location to another.
    pub(super) fn unread(&self) -> Option<(Location, Location)> {
        self.unread
    }

    /// What is left of a range after its first segment.
    pub(super) fn after((from, to): (Location, Location)) -> Option<(Location, Location)> {
        let next = Location::start_of(from.segment + 1);
        (next < to).then_some((next, to))
    }

    /// The records of the first segment of a range, as far as they can be read.
    pub(super) fn read(&self, from: Location, to: Location) -> Result<Vec<Stored>, LogError> {
        let mut found = Vec::new();
        intact(self.scan(from, to, &mut found))?;
        Ok(found)
    }

    fn scan(&self, from: Location, to: Location, found: &mut Vec<Stored>) -> Result<(), LogError> {
        let (segment, mut unbroken) = (from.segment, true);
        let genuine = |it: &Arc<Transaction>| it.body().chain == self.chain && it.is_signed();
        self.segments.scan(from, |scanned, corrected| match scanned {
            Scanned::Record(position, bytes) => {
                let at = Location { segment, position };
                let (held, mut transactions) = match borsh::from_slice(bytes) {
                    _ if !(from..to).contains(&at) => return,
                    Ok(Record::Acknowledged(list)) => (Held::Acknowledged, list),
                    Ok(Record::Kept(list)) => (Held::Kept, list),
                    Ok(Record::Mark(_)) | Err(_) => return,
                };
                transactions.retain(|transaction| unbroken && !corrected || genuine(transaction));
                found.push((at, held, transactions));
            }
            // A power cut often tears a mark, and no transaction fits in so little.
            Scanned::Lost(bytes) if bytes.end - bytes.start <= MARK_BYTES => unbroken = false,
            Scanned::Lost(bytes) => {
                unbroken = false;
                tracing::error!(
                    file = self.segments.files.name(segment),
                    ?bytes,
                    "part of the inbox is damaged. Unless a crash cut that write short, check \
                     the disk: acknowledged transactions in it must be sent again"
                );
            }
        })
    }

    /// Notes that after `block` no record before `first_pending` holds a pending transaction. The
    /// mark is not synced: losing it only makes the node send some transactions again.
    pub(super) fn mark(
        &mut self,
        block: BlockRef,
        first_pending: Option<Location>,
    ) -> Result<(), LogError> {
        let needed = first_pending.into_iter().chain(self.unread.map(|(from, _)| from));
        let before = needed.min().unwrap_or(self.acknowledged);
        let marked = self.marks.back().map(|&(_, before)| before);
        if before > marked.unwrap_or(Location::start_of(self.first_segment)) {
            self.appender.append(&Record::Mark(Mark { before, block }))?;
            self.appender.flush()?;
            self.marks.push_back((block.height, before));
        }
        Ok(())
    }

    /// Deletes the segments whose transactions are all in blocks up to `finalized`.
    pub(super) fn trim(&mut self, finalized: Height) -> Result<(), LogError> {
        let done = self.marks.partition_point(|&(marked, _)| marked <= finalized);
        let Some(last) = done.checked_sub(1) else { return Ok(()) };
        self.marks.drain(..last);
        let (_, before) = self.marks[0];
        while self.first_segment < before.segment {
            self.segments.files.remove(self.first_segment)?;
            self.first_segment += 1;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use marrowgate_disk::Position;
    use marrowgate_types::{Action, Address, Amount, Body, Conditions, Nonce, Signature, encode};

    use super::*;

    #[test]
    fn a_mark_is_smaller_than_any_record_of_transactions() {
        let stored = |record: Record| Position::after(0, 0, encode(&record).len()).stored_bytes();
        let zeros: &[u8] = &[0; 256];
        let mark = Mark::deserialize(&mut { zeros }).unwrap();
        assert_eq!(stored(Record::Mark(mark)), MARK_BYTES);
        let (chain, sender) = (ChainId::deserialize(&mut { zeros }).unwrap(), Address([0; 32]));
        let action = Action::Transfer { to: sender, amount: Amount::ZERO };
        let body = Body {
            chain,
            sender,
            nonce: Nonce::ZERO,
            expires: None,
            key: None,
            conditions: Conditions::NONE,
            action,
        };
        let action_bytes = encode(&body.action).len() as u64;
        let transaction = Arc::new(Transaction::new(body, Signature::ZERO).unwrap());
        assert!(stored(Record::Kept(vec![transaction])) - action_bytes > MARK_BYTES);
    }
}
