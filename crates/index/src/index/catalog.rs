//! The runs on disk: adding, merging and dropping them, and the file that lists them.
//!
//! A run is synced before the catalog names it, and removed only after the catalog has stopped
//! naming it, so a crash leaves at worst a stray file.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use marrowgate_disk::{Disk, DiskError, Format, load_record, save_record};
use marrowgate_types::{ChainId, Height, Ranges, encode};
use parking_lot::Mutex;

use super::Location;
use super::part::{Part, Salt};
use super::run::{Entry, Label, Run};

const NAME: &str = "catalog";
const FORMAT: Format = Format { magic: *b"mgic", version: 4 };
/// How many runs of one level merge into one of the next.
const FAN_IN: usize = 8;
/// Runs of this level hold about a billion entries, and merging them would take too much room.
const TOP_LEVEL: u8 = 4;
/// An index that is saved often has far smaller ones. They are merged while none has more pages than this.
const SMALL_PAGES: u64 = 1 << 18;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Listing {
    chain: ChainId,
    salt: Salt,
    /// Every block up to this height is final, and its entries are in the runs.
    settled: Height,
    /// The exceptions.
    gaps: Ranges,
    labels: Vec<Label>,
    /// The heights up to `settled` that may have hints of an abandoned block. An index of release
    /// 0.3.0 ends before this field, and any of its heights may.
    abandoned: Option<Ranges>,
}

/// What a flush records beside its run: the fields of the same names in the catalog.
pub(super) struct Covered {
    pub(super) settled: Height,
    pub(super) gaps: Ranges,
    pub(super) abandoned: Ranges,
}

pub(super) struct Catalog {
    disk: Arc<dyn Disk>,
    pub(super) salt: Salt,
    /// Held while the file is replaced. Readers take `runs` instead, which nobody holds for long.
    listing: Mutex<Listing>,
    runs: Mutex<Arc<[Run]>>,
    next_number: AtomicU64,
    closing: AtomicBool,
}

impl Catalog {
    /// Opens the catalog, and returns the height up to which it is complete.
    pub(super) fn open(
        disk: Arc<dyn Disk>,
        chain: ChainId,
    ) -> Result<(Self, Height, Ranges), DiskError> {
        // Another version's index is made again, as a lost one is.
        let saved = match load_record(&*disk, NAME, FORMAT) {
            Err(DiskError::Version { .. }) => None,
            loaded => loaded?,
        };
        let listing = saved
            .and_then(|bytes| Listing::deserialize(&mut &[&bytes[..], &[0]].concat()[..]).ok())
            .filter(|listing| listing.chain == chain)
            .unwrap_or_else(|| {
                let mut salt: Salt = [0; _];
                getrandom::fill(&mut salt).expect("the operating system has randomness");
                Listing {
                    chain,
                    salt,
                    settled: Height::ZERO,
                    gaps: Ranges::default(),
                    labels: Vec::new(),
                    abandoned: Some(Ranges::default()),
                }
            });
        for name in disk.list().map_err(DiskError::io(NAME))? {
            if name != NAME && listing.labels.iter().all(|label| label.name() != name) {
                disk.remove(&name).map_err(DiskError::io(&name))?;
            }
        }
        let runs = listing.labels.iter().map(|&label| Run::open(&*disk, label)).try_collect()?;
        let next_number = listing.labels.iter().map(|label| label.number + 1).max().unwrap_or(0);
        let (salt, settled, closing) = (listing.salt, listing.settled, AtomicBool::new(false));
        let gaps = listing.gaps.clone();
        let (listing, runs) = (Mutex::new(listing), Mutex::new(runs));
        Ok((
            Self { disk, salt, listing, runs, next_number: next_number.into(), closing },
            settled,
            gaps,
        ))
    }

    /// Forgets everything, so that the next `open` starts afresh.
    pub(super) fn discard(disk: &dyn Disk) -> Result<(), DiskError> {
        disk.remove(NAME).map_err(DiskError::io(NAME))
    }

    /// The heights whose hints in the runs may be of an abandoned block. Any block that was not final
    /// at the last flush may have been abandoned since.
    pub(super) fn abandoned(&self) -> Ranges {
        let Listing { settled, labels, abandoned, .. } = &*self.listing.lock();
        let highest = labels.iter().map(|it| Location::unpack(it.highest_value).height.0).max();
        let first = abandoned.as_ref().map_or(1, |_| settled.0 + 1);
        let mut abandoned = abandoned.clone().unwrap_or_default();
        abandoned.insert(first..=highest.unwrap_or(0));
        abandoned
    }

    /// The runs, oldest first.
    pub(super) fn runs(&self) -> Arc<[Run]> {
        self.runs.lock().clone()
    }

    /// Adds the entries of `parts` as the newest run, and drops the runs with no value from `floor` on.
    pub(super) fn add(
        &self,
        parts: &[Part],
        covered: Covered,
        floor: u64,
    ) -> Result<(), DiskError> {
        let lowest = parts.iter().map(|part| part.height.0).min();
        let write = |lowest| self.write(0, lowest, parts.iter().map(Part::entries).kmerge());
        let run = lowest.map(write).transpose()?;
        self.change(Some(covered), |runs| {
            runs.retain(|run| run.label.highest_value >= floor);
            runs.extend(run);
        })
    }

    /// Merges runs until no level has enough of them.
    pub(super) fn merge(&self) -> Result<(), DiskError> {
        while let Some(group) = self.due_for_merge() {
            let failure = Cell::new(None);
            let entries = group.iter().map(|run| {
                let goes_on =
                    |&(index, _): &(usize, _)| index == 0 || !self.closing.load(Ordering::Relaxed);
                let pages = run.pages().enumerate().take_while(goes_on);
                pages.map_while(|(_, page)| page.map_err(|it| failure.set(Some(it))).ok()).flatten()
            });
            let lowest = group.iter().map(|run| run.label.lowest_height).min().unwrap_or(0);
            let merged = self.write(group[0].label.level + 1, lowest, entries.kmerge().dedup())?;
            failure.take().map_or(Ok(()), Err)?;
            if self.closing.load(Ordering::Relaxed) {
                break;
            }
            let in_group = |run: &Run| group.iter().any(|one| one.label.number == run.label.number);
            self.change(None, |runs| {
                let place = runs.iter().position(in_group).unwrap_or(0);
                runs.retain(|run| !in_group(run));
                runs.insert(place, merged);
            })?;
        }
        Ok(())
    }

    /// The oldest runs of the lowest level that has enough.
    ///
    /// Every node indexes the same blocks, so all would merge at the same moments, and slow the chain
    /// together. So a level's first merge takes a number of runs that differs from node to node, which
    /// shifts all its later ones.
    pub(super) fn due_for_merge(&self) -> Option<Vec<Run>> {
        let runs = self.runs();
        let levels = runs.chunk_by(|left, right| left.label.level == right.label.level);
        let is_open = |run: &Run| run.label.level < TOP_LEVEL || run.label.pages <= SMALL_PAGES;
        let mut open_levels = levels.rev().filter(|level| level.iter().all(is_open));
        let fan_in = |level: u8| match runs.iter().any(|run| run.label.level > level) {
            true => FAN_IN,
            false => 2 + usize::from(self.salt[usize::from(level)]) % (FAN_IN - 1),
        };
        open_levels.find_map(|level| level.get(..fan_in(level[0].label.level))).map(<[Run]>::to_vec)
    }

    /// Makes a merge give up.
    pub(super) fn close(&self) {
        self.closing.store(true, Ordering::Relaxed);
    }

    fn write(
        &self,
        level: u8,
        lowest_height: u64,
        entries: impl Iterator<Item = Entry>,
    ) -> Result<Run, DiskError> {
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        Run::write(&*self.disk, Label::new(number, level, lowest_height), entries)
    }

    fn change(
        &self,
        covered: Option<Covered>,
        edit: impl FnOnce(&mut Vec<Run>),
    ) -> Result<(), DiskError> {
        let mut listing = self.listing.lock();
        let mut runs = self.runs().to_vec();
        edit(&mut runs);
        let labels = runs.iter().map(|run| run.label).collect();
        let mut next = Listing { labels, ..listing.clone() };
        if let Some(Covered { settled, gaps, abandoned }) = covered {
            (next.settled, next.gaps, next.abandoned) = (settled, gaps, Some(abandoned));
        }
        save_record(&*self.disk, NAME, FORMAT, &encode(&next))?;
        *self.runs.lock() = runs.into();
        for old in std::mem::replace(&mut *listing, next).labels {
            if listing.labels.iter().all(|label| label.number != old.number) {
                self.disk.remove(&old.name()).map_err(DiskError::io(&old.name()))?;
            }
        }
        Ok(())
    }
}
