//! What this node holds of each segment, what it ought to hold, and reading it.
//!
//! Every read is checked against the segment's table. A file that fails, or in which a bit had to be
//! corrected, is *damaged*: it is still read, but no longer counts as held, so it is made again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use marrowgate_disk::{Disk, DiskError};
use marrowgate_store::LogError;
use marrowgate_store::segments::ASIDE;
use marrowgate_types::{ChainId, Height, ProducerId, Ranges};
use parking_lot::Mutex;

use crate::blocks::{Lookup, Options, TIGHT_BYTES};
use crate::bundles::Bundled;
use crate::cache::Cache;
use crate::code::{Code, Piece, Seal, Stripe, seal_quorum};
use crate::dictionary::{self, Dictionaries};
use crate::files::{self, PARTIAL, Part, Read, Stage};
use crate::seat::Seating;

/// Something that this node lacks, and can ask its peers for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Need {
    pub(crate) item: Item,
    /// What proves a stripe. A seal proves itself.
    pub(crate) stripe: Option<Stripe>,
}

/// A segment's seal, or one of its stripes, or a stripe of one of its blocks.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    borsh::BorshSerialize,
    borsh::BorshDeserialize,
)]
pub struct Item {
    pub(crate) segment: u64,
    /// The block's place in a segment that has no seal.
    pub(crate) block: Option<u32>,
    pub(crate) stripe: Option<u32>,
}

impl Need {
    pub(crate) fn seal(segment: u64) -> Self {
        Self { item: Item { segment, block: None, stripe: None }, stripe: None }
    }

    /// Stripe number `index` of one block.
    pub(crate) fn loose(segment: u64, block: u32, index: u32, stripe: Stripe) -> Self {
        Self {
            item: Item { segment, block: Some(block), stripe: Some(index) },
            stripe: Some(stripe),
        }
    }

    /// Stripe number `index` of a segment, if it has one.
    pub(crate) fn stripe(seal: &Seal, index: u32) -> Option<Self> {
        let item = Item { segment: seal.table.segment, block: None, stripe: Some(index) };
        Some(Self { item, stripe: Some(*seal.table.stripes.get(index as usize)?) })
    }
}

#[derive(Debug, Default)]
struct Catalog {
    files: BTreeSet<(u64, Part)>,
    damaged: BTreeSet<(u64, Part)>,
    /// Wanted beside this node's usual share: an absent producer's piece, or the whole of a segment
    /// that is damaged in the log or has too few pieces left.
    extra: BTreeSet<(u64, Part)>,
    /// The segments that have come to lack something since this was last taken.
    changed: BTreeSet<u64>,
    /// The segments with a block whose copy in the log is unverified, and whether it is served yet.
    unverified: BTreeMap<u64, bool>,
    /// The pieces that this producer is to keep.
    duty: BTreeSet<ProducerId>,
    /// The pieces that it needs of every segment before a removal, and the segments that have them.
    spares: BTreeSet<ProducerId>,
    with_spares: Ranges,
    /// What follows from `files`: the segments with a whole, with this node's share, and with a seal
    /// beside a piece or the whole.
    wholes: Ranges,
    own_shares: Ranges,
    sealed: Ranges,
    /// Whether `sealed` has changed since this was last taken.
    is_resealed: bool,
    /// The segments that enough producers are known to hold.
    shared: Ranges,
}

impl Catalog {
    fn set(&mut self, segment: u64, part: Part, is_here: bool) {
        _ = if is_here {
            self.files.insert((segment, part))
        } else {
            self.files.remove(&(segment, part))
        };
        self.damaged.remove(&(segment, part));
        self.review(segment);
    }

    fn review_all(&mut self) {
        let held: BTreeSet<_> = self.files.iter().map(|&(segment, _)| segment).collect();
        held.into_iter().for_each(|segment| self.review(segment));
    }

    fn review(&mut self, segment: u64) {
        let has = |wanted: &dyn Fn(Part) -> bool| parts(&self.files, segment).any(wanted);
        let has_whole = has(&|it| it == Part::Whole);
        let is_sealed = has(&|it| matches!(it, Part::Seal(stage) if stage.is_sealed()))
            && has(&|it| !matches!(it, Part::Seal(_)));
        let has_piece = |&piece| self.files.contains(&(segment, Part::Piece(piece)));
        let has_pieces = !self.duty.is_empty() && self.duty.iter().all(has_piece);
        self.with_spares.set(segment, self.spares.iter().all(has_piece));
        self.own_shares.set(segment, has_whole || has_pieces);
        self.wholes.set(segment, has_whole);
        self.is_resealed |= is_sealed != self.sealed.contains(segment);
        self.sealed.set(segment, is_sealed);
    }
}

fn parts(files: &BTreeSet<(u64, Part)>, segment: u64) -> impl DoubleEndedIterator<Item = Part> {
    files.range((segment, Part::Whole)..(segment + 1, Part::Whole)).map(|&(_, part)| part)
}

#[derive(Debug)]
pub(crate) struct SegmentStore {
    pub(crate) disk: Arc<Bundled>,
    bundle_files: usize,
    pub(crate) chain: ChainId,
    pub(crate) code: Code,
    seating: Mutex<Arc<Seating>>,
    pub(crate) is_archive: bool,
    pub(crate) segment_blocks: u64,
    pub(crate) cache: Cache,
    pub(crate) dictionaries: Dictionaries,
    catalog: Mutex<Catalog>,
}

impl SegmentStore {
    pub(crate) fn open(disk: Arc<dyn Disk>, options: &Options) -> Result<Self, LogError> {
        let seating = Seating::new(&options.committees, options.me);
        let mut catalog = Catalog { duty: seating.own_duty(), ..Catalog::default() };
        let disk = Arc::new(Bundled::new(disk).map_err(LogError::io("the archive"))?);
        let names = disk.list().map_err(LogError::io("the archive"))?;
        let has_wholes = names.iter().any(|it| it.contains("whole-") && !it.ends_with(PARTIAL));
        for name in &names {
            Part::parse(name)
                .into_iter()
                .for_each(|(segment, part)| catalog.set(segment, part, true));
            if name.ends_with(PARTIAL) || name.starts_with(dictionary::PREFIX) && !has_wholes {
                disk.remove(name).map_err(LogError::io(name))?;
            }
        }
        Ok(Self {
            disk,
            bundle_files: options.bundle_files,
            chain: options.committees.chain(),
            code: Code::new(&options.committees.all()[0]),
            seating: Mutex::new(Arc::new(seating)),
            is_archive: options.is_archive,
            segment_blocks: options.segment_blocks,
            cache: Cache::default(),
            dictionaries: Dictionaries::after(&names),
            catalog: Mutex::new(catalog),
        })
    }

    pub(crate) fn seating(&self) -> Arc<Seating> {
        self.seating.lock().clone()
    }

    pub(crate) fn is_producer(&self) -> bool {
        self.seating.lock().me.is_some()
    }

    /// How many signatures make a new seal.
    pub(crate) fn seal_quorum(&self) -> usize {
        seal_quorum(&self.seating().committee)
    }

    /// Takes the seats as they are now, and says whether this node's share has changed.
    pub(crate) fn reseat(&self, seating: Seating) -> bool {
        let (duty, me) = (seating.own_duty(), seating.me);
        let before = std::mem::replace(&mut *self.seating.lock(), Arc::new(seating));
        let mut catalog = self.catalog.lock();
        let has_changed = before.me != me || catalog.duty != duty;
        if has_changed {
            catalog.duty = duty;
            catalog.review_all();
        }
        has_changed
    }

    pub(crate) fn segment_of(&self, height: Height) -> u64 {
        height.0.saturating_sub(1) / self.segment_blocks
    }

    pub(crate) fn heights_of(&self, segment: u64) -> RangeInclusive<u64> {
        segment * self.segment_blocks + 1..=(segment + 1) * self.segment_blocks
    }

    /// The heights of the blocks of `segments`.
    pub(crate) fn heights_in(&self, segments: &Ranges) -> Ranges {
        let end = |segment: u64| segment.saturating_mul(self.segment_blocks);
        segments.ranges().map(|it| end(*it.start()).saturating_add(1)..=end(it.end() + 1)).collect()
    }

    /// The segments that have some block among `heights`.
    pub(crate) fn touched_by(&self, heights: &Ranges) -> Ranges {
        let segment = |height: &u64| self.segment_of(Height(*height));
        heights.ranges().map(|it| segment(it.start())..=segment(it.end())).collect()
    }

    /// The segments that have all their blocks among `heights`.
    pub(crate) fn complete_in(&self, heights: &Ranges) -> Ranges {
        let complete = |heights: RangeInclusive<u64>| {
            let first = heights.start().saturating_sub(1).div_ceil(self.segment_blocks);
            Some(first..=(heights.end() / self.segment_blocks).checked_sub(1)?)
        };
        heights.ranges().filter_map(complete).collect()
    }

    /// The files of a segment, damaged ones included.
    pub(crate) fn parts(&self, segment: u64) -> Vec<Part> {
        parts(&self.catalog.lock().files, segment).collect()
    }

    pub(crate) fn holds(&self, segment: u64, part: Part) -> bool {
        let catalog = self.catalog.lock();
        catalog.files.contains(&(segment, part)) && !catalog.damaged.contains(&(segment, part))
    }

    pub(crate) fn sound_pieces(&self, segment: u64) -> BTreeSet<ProducerId> {
        let held = self.parts(segment).into_iter().filter(|&part| self.holds(segment, part));
        held.filter_map(Part::piece).collect()
    }

    pub(crate) fn stage(&self, segment: u64) -> Option<Stage> {
        match parts(&self.catalog.lock().files, segment).next_back()? {
            Part::Seal(stage) => Some(stage),
            Part::Whole | Part::Piece(_) => None,
        }
    }

    /// The stage of a segment whose seal's file is sound.
    pub(crate) fn sound_stage(&self, segment: u64) -> Option<Stage> {
        self.stage(segment).filter(|&stage| self.holds(segment, Part::Seal(stage)))
    }

    /// The segments whose whole is on disk.
    pub(crate) fn wholes(&self) -> Ranges {
        self.catalog.lock().wholes.clone()
    }

    /// The segments whose whole is on disk, or this producer's own piece.
    pub(crate) fn own_shares(&self) -> Ranges {
        self.catalog.lock().own_shares.clone()
    }

    /// The segments whose seal is on disk, beside a piece or the whole.
    pub(crate) fn sealed(&self) -> Ranges {
        self.catalog.lock().sealed.clone()
    }

    /// The segments with a piece that is known to be damaged.
    pub(crate) fn with_damaged_pieces(&self) -> Ranges {
        let catalog = self.catalog.lock();
        catalog.damaged.iter().filter(|it| it.1.piece().is_some()).map(|it| it.0..=it.0).collect()
    }

    /// Whether the sealed segments have changed since the last call.
    pub(crate) fn take_resealed(&self) -> bool {
        std::mem::take(&mut self.catalog.lock().is_resealed)
    }

    /// The segments that a final quorum of producers are known to hold.
    pub(crate) fn shared(&self) -> Ranges {
        self.catalog.lock().shared.clone()
    }

    pub(crate) fn set_shared(&self, segments: Ranges) {
        self.catalog.lock().shared = segments;
    }

    /// The segments that have a table, and are not known to be shared.
    pub(crate) fn unshared(&self) -> Vec<u64> {
        let files = &self.catalog.lock().files;
        let unshared =
            files.iter().filter(|(_, part)| matches!(part, Part::Seal(it) if *it < Stage::Shared));
        unshared.map(|&(segment, _)| segment).collect()
    }

    /// The first segment from `segment` on that has any file, or else the first of all.
    pub(crate) fn next_held(&self, segment: u64) -> Option<u64> {
        let files = &self.catalog.lock().files;
        Some(files.range((segment, Part::Whole)..).next().or(files.first())?.0)
    }

    /// Whether this is its chain's only producer.
    pub(crate) fn is_alone(&self) -> bool {
        self.is_producer() && self.seating().committee.size() == 1
    }

    /// Whether this node keeps every segment whole.
    pub(crate) fn keeps_wholes(&self) -> bool {
        self.is_archive || self.is_producer() && !self.code.divides()
    }

    /// What this node keeps of every segment, beside its seal.
    pub(crate) fn share(&self) -> impl Iterator<Item = Part> + use<> {
        let pieces =
            if self.code.divides() { self.seating().own_duty() } else { Default::default() };
        self.keeps_wholes()
            .then_some(Part::Whole)
            .into_iter()
            .chain(pieces.into_iter().map(Part::Piece))
    }

    /// The whole and the pieces that this node ought to hold, and does not.
    pub(crate) fn lacking(&self, segment: u64) -> Vec<Part> {
        let catalog = self.catalog.lock();
        let damaged = parts(&catalog.damaged, segment).filter(|it| !matches!(it, Part::Seal(_)));
        let spares = catalog.spares.iter().copied().map(Part::Piece);
        let wanted = self.share().chain(spares).chain(parts(&catalog.extra, segment));
        let absent = wanted.filter(|&part| !catalog.files.contains(&(segment, part)));
        absent.chain(damaged).collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// Whether the segment's seal is yet to come. A producer collects the signatures itself.
    pub(crate) fn lacks_seal(&self, segment: u64) -> bool {
        let least = if self.is_producer() { Stage::Tabled } else { Stage::Sealed };
        self.sound_stage(segment) < Some(least) && !self.parts(segment).is_empty()
    }

    pub(crate) fn lacks_any(&self, segment: u64) -> bool {
        !self.lacking(segment).is_empty() || self.lacks_seal(segment)
    }

    /// Puts the files of the segments from `first` on out of use for good. They may be all that is
    /// left of their blocks, so only an operator deletes them.
    pub(crate) fn set_aside_from(&self, first: u64) -> Result<(), LogError> {
        let mut catalog = self.catalog.lock();
        let files = catalog.files.split_off(&(first, Part::Whole));
        catalog.changed.extend(files.iter().map(|&(segment, _)| segment));
        files.iter().for_each(|&(segment, part)| catalog.set(segment, part, false));
        drop(catalog);
        self.cache.clear();
        if !files.is_empty() {
            let files = files.len();
            tracing::warn!(
                files,
                "history that may be of another branch is set aside as `aside-*`"
            );
        }
        files.into_iter().try_for_each(|(segment, part)| {
            let name = part.name(segment);
            self.disk.set_aside(&name, ASIDE).map_err(LogError::io(&name))
        })
    }

    pub(crate) fn want(&self, segment: u64, part: Part) {
        let mut catalog = self.catalog.lock();
        if catalog.extra.insert((segment, part)) {
            catalog.changed.insert(segment);
        }
    }

    /// Wants these `pieces` of every segment, in place of the last such. Says whether they differ.
    pub(crate) fn want_everywhere(&self, pieces: &BTreeSet<ProducerId>) -> bool {
        let mut catalog = self.catalog.lock();
        let has_changed = catalog.spares != *pieces;
        if has_changed {
            catalog.spares.clone_from(pieces);
            catalog.review_all();
        }
        has_changed
    }

    /// The segments of which this node has its share, but not all of those pieces.
    pub(crate) fn short_of_spares(&self) -> Ranges {
        let catalog = self.catalog.lock();
        catalog.own_shares.clone().without(&catalog.with_spares)
    }

    pub(crate) fn is_wanted(&self, segment: u64, part: Part) -> bool {
        self.catalog.lock().extra.contains(&(segment, part))
    }

    /// Notes that the log's copy of some block of a segment is unverified, and says whether to serve it.
    /// A lone producer has no peer with a better one.
    pub(crate) fn note_unverified(&self, segment: u64) -> bool {
        *self.catalog.lock().unverified.entry(segment).or_insert(self.is_alone())
    }

    /// The segments whose unverified blocks are held back, since a better copy may come.
    pub(crate) fn held_back(&self) -> Vec<u64> {
        let unverified = &self.catalog.lock().unverified;
        unverified
            .iter()
            .filter(|(_, is_served)| !**is_served)
            .map(|(&segment, _)| segment)
            .collect()
    }

    pub(crate) fn serve_unverified(&self, segment: u64) {
        self.catalog.lock().unverified.insert(segment, true);
    }

    pub(crate) fn serves_unverified(&self, segment: u64) -> bool {
        self.catalog.lock().unverified.get(&segment) == Some(&true)
    }

    /// Stops wanting the wholes that stood in for the log's blocks before `segment`.
    pub(crate) fn unwant_wholes_before(&self, segment: u64) {
        let mut catalog = self.catalog.lock();
        catalog.extra.retain(|&(at, part)| at >= segment || part != Part::Whole);
    }

    pub(crate) fn take_changed(&self) -> BTreeSet<u64> {
        std::mem::take(&mut self.catalog.lock().changed)
    }

    /// Notes a file that has just been given its name.
    pub(crate) fn add(&self, segment: u64, part: Part) {
        self.catalog.lock().set(segment, part, true);
    }

    pub(crate) fn remove(&self, segment: u64, part: Part) -> Result<(), LogError> {
        self.catalog.lock().set(segment, part, false);
        let name = part.name(segment);
        self.disk.remove(&name).map_err(LogError::io(&name))
    }

    /// Moves some old files into a bundle, if that is due and there is room. A failure loses nothing.
    pub(crate) fn bundle(&self) {
        if self.disk.free_bytes().is_none_or(|free| free >= 2 * TIGHT_BYTES)
            && let Err(error) = self.disk.bundle(self.bundle_files, self.keeps_wholes())
        {
            tracing::warn!(%error, "some files of history stay unbundled until the next start");
        }
    }

    /// Saves a seal, in place of the segment's last.
    pub(crate) fn save_seal(&self, seal: &Seal, stage: Stage) -> Result<(), LogError> {
        let segment = seal.table.segment;
        files::write_seal(&*self.disk, seal, stage)?;
        self.add(segment, Part::Seal(stage));
        let others = self.parts(segment).into_iter();
        let mut others = others.filter(|&it| matches!(it, Part::Seal(other) if other != stage));
        others.try_for_each(|part| self.remove(segment, part))
    }

    /// What was read of a file, if it could be. Any trouble with a file spoils it.
    fn checked<T>(&self, segment: u64, part: Part, read: Read<T>) -> Option<T> {
        if !matches!(read, Ok((_, false))) {
            let mut catalog = self.catalog.lock();
            // A file that was deleted meanwhile is not damaged.
            if catalog.files.contains(&(segment, part)) && catalog.damaged.insert((segment, part)) {
                let (file, error) =
                    (part.name(segment), read.as_ref().err().map(|it| it.to_string()));
                tracing::warn!(file, error, "making a damaged file again: check the disk's health");
                catalog.changed.insert(segment);
            }
        }
        Some(read.ok()?.0)
    }

    /// This node's own seal of a segment, which may lack signatures.
    pub(crate) fn own_seal(&self, segment: u64) -> Option<(Seal, Stage)> {
        let stage = self.stage(segment)?;
        let read = files::read_seal(&*self.disk, segment, stage);
        Some((self.checked(segment, Part::Seal(stage), read)?, stage))
    }

    /// A seal whose table can be trusted: this node's own, or one that it has fetched.
    pub(crate) fn seal(&self, segment: u64) -> Result<Arc<Seal>, Need> {
        let own = || self.own_seal(segment).map(|(seal, _)| Arc::new(seal));
        self.cache.seal(segment).or_else(own).ok_or(Need::seal(segment))
    }

    /// The same, if enough producers have signed it.
    pub(crate) fn signed_seal(&self, segment: u64) -> Option<Arc<Seal>> {
        let own = || self.own_seal(segment).filter(|(_, stage)| stage.is_sealed());
        self.cache.seal(segment).or_else(|| Some(Arc::new(own()?.0)))
    }

    /// A stripe, from the whole or from what has been fetched.
    pub(crate) fn stripe(&self, need: Need) -> Option<Arc<Vec<u8>>> {
        self.cache.stripe(need.item).or_else(|| {
            let bytes = Arc::new(self.stored_stripe(need)?);
            self.cache.keep_stripe(need.item, bytes.clone());
            Some(bytes)
        })
    }

    /// Some stripes end to end, once all are at hand.
    pub(crate) fn gather(&self, stripes: impl Iterator<Item = Need>) -> Lookup<Vec<u8>> {
        let (mut bytes, mut needs, mut count) = (Vec::new(), Vec::new(), 0);
        for need in stripes {
            match self.stripe(need) {
                Some(stripe) => bytes.extend_from_slice(&stripe),
                None => needs.push(need),
            }
            count += 1;
        }
        if needs.is_empty() {
            return Lookup::Found(bytes);
        }
        self.cache.make_room_for_block(count);
        Lookup::Elsewhere(needs)
    }

    pub(crate) fn stored_stripe(&self, need: Need) -> Option<Vec<u8>> {
        self.read(need, Part::Whole, |stripe, bytes| stripe.is(&bytes).then_some(bytes))
    }

    /// The pieces of a stripe that are here.
    pub(crate) fn pieces(&self, need: Need) -> BTreeMap<ProducerId, Piece> {
        let read = |part: Part| {
            let id = part.piece()?;
            self.read(need, part, |stripe, bytes| {
                Some((
                    id,
                    borsh::from_slice(&bytes).ok().filter(|it| self.code.admits(stripe, id, it))?,
                ))
            })
        };
        self.parts(need.item.segment).into_iter().filter_map(read).collect()
    }

    fn read<T>(
        &self,
        Need { item: Item { segment, block, stripe: index }, stripe }: Need,
        part: Part,
        check: impl FnOnce(Stripe, Vec<u8>) -> Option<T>,
    ) -> Option<T> {
        let is_here = block.is_none() && self.parts(segment).contains(&part);
        let (index, stripe) = index.zip(stripe).filter(|_| is_here)?;
        let read = files::read_stripe(self, (segment, part), index, stripe.len);
        let wrong = || DiskError::Damaged { name: part.name(segment), offset: 0 };
        let read = read.and_then(|(bytes, corrected)| {
            Ok((check(stripe, bytes).ok_or_else(wrong)?, corrected))
        });
        self.checked(segment, part, read)
    }
}
