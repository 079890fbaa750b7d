//! Hints of where in the block log a key's records are.
//!
//! An entry is 5 bytes of a salted hash of the key, and a [`Location`]. Whoever reads a hint checks it
//! against the block, so a hash collision or a hint left by an abandoned block is harmless, and
//! nothing is ever updated or undone. The newest entries are in memory, and a crash costs only
//! reading their blocks again. Only [`Hints::shared_place`] needs no block, and for its sake the index
//! notes the heights at which it has abandoned one. Writing and merging runs happens on other threads.

mod catalog;
mod part;
mod run;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use itertools::Itertools;
use marrowgate_disk::{Disk, DiskError};
use marrowgate_types::{Address, ChainId, Height, Nonce, Ranges, TxId};

use self::catalog::{Catalog, Covered};
pub(super) use self::part::Keys;
use self::part::{Part, Salt};
use self::run::Run;

/// The entries in memory become a run at this many (2 MiB), or after this many blocks, which
/// bounds what a restart reads again.
const FLUSH_ENTRIES: usize = 1 << 18;
const FLUSH_BLOCKS: u64 = 1_024;
/// The largest block that a genesis allows holds far fewer records than this many bits count.
const ORDINAL_BITS: u32 = 24;
/// After a year at 2,000 transactions a second, one lookup in ten reads a block for nothing.
const KEY_BITS: u32 = u64::BITS - ORDINAL_BITS;

/// What to look for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Key {
    /// The receipts of a transaction.
    Receipt(TxId),
    /// The receipts of the transaction that used a nonce.
    Nonce(Address, Nonce),
    /// The blocks that held a transaction after its nonce was used.
    Repeat(TxId),
    /// The receipts that changed an account's balance.
    Account(Address),
    /// The same in a token, which comes first.
    Holder(Address, Address),
}

/// A position in one block's list of receipts, or of repeats.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Location {
    pub(super) height: Height,
    pub(super) ordinal: usize,
}

impl Location {
    pub(super) fn pack(self) -> u64 {
        assert!(self.ordinal < 1 << ORDINAL_BITS, "a block has {} records", self.ordinal);
        self.height.0 << ORDINAL_BITS | self.ordinal as u64
    }

    pub(super) fn unpack(value: u64) -> Self {
        let ordinal = (value & ((1 << ORDINAL_BITS) - 1)) as usize;
        Self { height: Height(value >> ORDINAL_BITS), ordinal }
    }
}

type Job = JoinHandle<Result<(), DiskError>>;

/// The writing side. Dropping it waits for its threads.
pub(super) struct Index {
    catalog: Arc<Catalog>,
    /// Oldest first.
    memory: Vec<Part>,
    entries_in_memory: usize,
    blocks_in_memory: u64,
    flushing: Option<(Vec<Part>, Job)>,
    merging: Option<Job>,
    /// The heights that may have hints of an abandoned block.
    abandoned: Ranges,
    /// What the catalog was last told is final.
    settled: Height,
}

impl Index {
    /// Opens the index, and returns the height after which blocks must be added again, and the gaps
    /// below that.
    pub(super) fn open(
        disk: Arc<dyn Disk>,
        chain: ChainId,
    ) -> Result<(Self, Height, Ranges), DiskError> {
        let (catalog, settled, gaps) = Catalog::open(disk, chain)?;
        let index = Self {
            abandoned: catalog.abandoned(),
            catalog: Arc::new(catalog),
            memory: Vec::new(),
            entries_in_memory: 0,
            blocks_in_memory: 0,
            flushing: None,
            merging: None,
            settled,
        };
        Ok((index, settled, gaps))
    }

    /// Reads every hint on disk, and fails on any damage.
    pub(super) fn read_through(&self) -> Result<(), DiskError> {
        self.catalog.runs().iter().flat_map(|run| run.pages()).try_for_each(|page| page.map(drop))
    }

    /// Forgets the index on `disk`, which must not be open.
    pub(super) fn discard(disk: &dyn Disk) -> Result<(), DiskError> {
        Catalog::discard(disk)
    }

    /// Adds the keys of one block, each with its ordinal.
    pub(super) fn add_block(&mut self, height: Height, keys: impl Keys) {
        if keys.estimate() > 0 {
            self.entries_in_memory += keys.estimate();
            self.memory.push(Part::new(height, self.catalog.salt, keys));
        }
        self.blocks_in_memory += 1;
    }

    /// Notes that the block which was added at `height` no longer counts.
    pub(super) fn abandon(&mut self, height: Height) {
        self.abandoned.set(height.0, true);
        // The chain's disk is older than the index, and after a crash nothing else would show it.
        if height <= self.settled {
            self.blocks_in_memory = FLUSH_BLOCKS;
        }
    }

    /// Starts the writing that is due, and reports the failure of any that has ended. Every block
    /// up to `settled` must be final, and added or among `gaps`. Hints of blocks below `oldest` may be dropped.
    /// It waits only if the disk has not finished the last run by the time the next is full.
    pub(super) fn maintain(
        &mut self,
        settled: Height,
        gaps: &Ranges,
        oldest: Height,
    ) -> Result<(), DiskError> {
        let full = self.entries_in_memory >= FLUSH_ENTRIES || self.blocks_in_memory >= FLUSH_BLOCKS;
        if let Some((_, job)) = self.flushing.take_if(|(_, job)| full || job.is_finished()) {
            finish(job)?;
        }
        if let Some(job) = self.merging.take_if(|job| job.is_finished()) {
            finish(job)?;
        }
        if full {
            (self.entries_in_memory, self.blocks_in_memory) = (0, 0);
            let entries = std::mem::take(&mut self.memory);
            let (catalog, written) = (self.catalog.clone(), entries.clone());
            let floor = Location { height: oldest, ordinal: 0 }.pack();
            self.settled = settled;
            let covered =
                Covered { settled, gaps: gaps.clone(), abandoned: self.abandoned.clone() };
            self.flushing = Some((entries, spawn(move || catalog.add(&written, covered, floor))));
        }
        if self.merging.is_none() && self.catalog.due_for_merge().is_some() {
            let catalog = self.catalog.clone();
            self.merging = Some(spawn(move || catalog.merge()));
        }
        Ok(())
    }

    /// Makes every hint durable, in an index that has no gaps and drops nothing.
    pub(super) fn flush(&mut self, settled: Height) -> Result<(), DiskError> {
        self.blocks_in_memory = FLUSH_BLOCKS;
        self.maintain(settled, &Ranges::default(), Height(1))?;
        self.flushing.take().map_or(Ok(()), |(_, job)| finish(job))
    }

    /// Everything added so far. It never changes, and needs no lock to read.
    pub(super) fn snapshot(&self) -> Hints {
        let flushing = self.flushing.iter().flat_map(|(parts, _)| parts);
        let memory = flushing.chain(&self.memory).cloned().collect();
        let abandoned = self.abandoned.clone();
        Hints { salt: self.catalog.salt, memory, runs: self.catalog.runs(), abandoned }
    }
}

fn spawn(work: impl FnOnce() -> Result<(), DiskError> + Send + 'static) -> Job {
    thread::Builder::new().name("index".into()).spawn(work).expect("the system has a thread")
}

fn finish(job: Job) -> Result<(), DiskError> {
    job.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

impl Drop for Index {
    fn drop(&mut self) {
        self.catalog.close();
        for job in self.flushing.take().map(|(_, job)| job).into_iter().chain(self.merging.take()) {
            // Whatever was not written is added again after the next `open`.
            let _ = job.join();
        }
    }
}

/// The reading side: the index at one moment.
pub(super) struct Hints {
    salt: Salt,
    /// These two are oldest first.
    memory: Vec<Part>,
    runs: Arc<[Run]>,
    abandoned: Ranges,
}

impl Hints {
    /// A place that both keys name, in a block that still counts.
    ///
    /// One hint proves nothing, since any of millions of entries may have its hash. But if `second`
    /// is the true key of a record, `first` meets that record's other key by chance once in 2^40 tries.
    pub(super) fn shared_place(
        &self,
        first: Key,
        second: Key,
    ) -> Result<Option<Location>, DiskError> {
        let second = second.hash(&self.salt);
        for place in self.find(first) {
            let place = place?;
            if !self.abandoned.contains(place.height.0) && self.has(second, place)? {
                return Ok(Some(place));
            }
        }
        Ok(None)
    }

    fn has(&self, key: u64, place: Location) -> Result<bool, DiskError> {
        let (value, mut parts) = (place.pack(), self.memory.iter());
        if parts.any(|part| part.height == place.height && part.values(key).contains(&value)) {
            return Ok(true);
        }
        for run in self.runs.iter() {
            if run.label.lowest_height <= place.height.0
                && run.label.highest_value >= value
                && run.find_from(run::entry(key, value), 1)?.contains(&value)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Where `key` may be, from `start` on: the first `count` places.
    pub(super) fn from(
        &self,
        key: Key,
        start: Location,
        count: usize,
    ) -> Result<BTreeSet<Location>, DiskError> {
        let (key, least) = (key.hash(&self.salt), start.pack());
        let (first, parts) = (run::entry(key, least), self.memory.iter());
        let in_memory =
            parts.flat_map(|part| part.values(key).filter(move |&it| it >= least).take(count));
        let mut values: BTreeSet<_> = in_memory.collect();
        for run in self.runs.iter().filter(|run| run.label.highest_value >= start.pack()) {
            values.extend(run.find_from(first, count)?);
        }
        Ok(values.into_iter().take(count).map(Location::unpack).collect())
    }

    /// Where `key` may be. What was added last tends to come first. Older runs are read only as
    /// far as the caller goes on.
    pub(super) fn find(&self, key: Key) -> impl Iterator<Item = Result<Location, DiskError>> {
        let key = key.hash(&self.salt);
        let in_memory = self.memory.iter().rev().map(move |part| Ok(part.values(key).collect()));
        in_memory
            .chain(self.runs.iter().rev().map(move |run| run.find(key)))
            .map_ok(|values| values.into_iter().rev().map(Location::unpack))
            .flatten_ok()
    }
}
