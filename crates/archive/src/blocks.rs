//! Every block of the chain, wherever this node has it, and deleting what it need not keep.

use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

use marrowgate_disk::Disk;
use marrowgate_store::packing::{pack, unpack};
use marrowgate_store::{BlockLog, CheckpointList, LogError, LoggedBlock, Summary, Window, intact};
use marrowgate_types::{BlockHash, Committees, Hash, Height, ProducerId, Ranges, encode};
use parking_lot::Mutex;

use crate::code::{STRIPE_BYTES, Seal};
use crate::files::{Part, Stage};
use crate::holdings::Holdings;
use crate::seat::Seating;
use crate::segments::{Need, SegmentStore};

/// A segment that outlasts the window while some piece is not held stays in the log, which takes no
/// more room than its whole. Up to this size it is mostly certificates there, so the whole is made.
const LIGHT_BYTES: u64 = 4 << 20;
/// With less room than this, segments are sealed one at a time, and no such whole is made.
pub(crate) const TIGHT_BYTES: u64 = 256 << 20;

/// Whose archive it is, and how much that node keeps.
#[derive(Debug, Clone)]
pub struct Options {
    /// The producers, among whom history is shared.
    pub committees: Committees,
    /// Which of them this node is, if any.
    pub me: Option<ProducerId>,
    /// Whether it keeps every segment whole.
    pub is_archive: bool,
    /// The blocks in a segment.
    pub segment_blocks: u64,
    /// How many old files go into one bundle.
    pub bundle_files: usize,
    /// How much of the log it keeps.
    pub window: Window,
}

/// A final block's bytes in its segment.
#[derive(Debug, Clone)]
pub(crate) struct Packed {
    pub(crate) bytes: Vec<u8>,
    /// Whether this node vouches for the receipts among them.
    pub(crate) is_verified: bool,
}

/// The result of looking for a block.
#[derive(Debug)]
pub enum Lookup<T> {
    /// It has been read.
    Found(T),
    /// It is not here. If it is final, an [`Event::Recall`](crate::Event::Recall) of this brings it
    /// nearer. Look again and send that again until it is found.
    Elsewhere(Vec<Need>),
}

impl<T> Lookup<T> {
    pub(crate) fn map<U>(self, convert: impl FnOnce(T) -> U) -> Lookup<U> {
        match self {
            Self::Found(found) => Lookup::Found(convert(found)),
            Self::Elsewhere(needs) => Lookup::Elsewhere(needs),
        }
    }
}

/// The block log, and the archive behind it. Reading blocks, so do it off the replica's thread.
#[derive(Debug, Clone)]
pub struct BlockStore {
    pub(crate) log: BlockLog,
    pub(crate) segment_store: Arc<SegmentStore>,
    window: Window,
    /// The first block and the first file of the log that were needed at the last checkpoint.
    base: Arc<Mutex<Option<Base>>>,
    /// The last block that was outside the window at the start.
    outside: Arc<OnceLock<Height>>,
}

/// What the log must keep, whatever its window.
#[derive(Debug, Clone, Copy)]
struct Base {
    height: Height,
    file: u64,
    /// The earliest state that a peer is fetching.
    leased: Option<Height>,
}

impl BlockStore {
    /// Opens the archive that lies behind `log`.
    pub fn open(disk: &Arc<dyn Disk>, log: BlockLog, options: &Options) -> Result<Self, LogError> {
        let segment_store = Arc::new(SegmentStore::open(disk.clone(), options)?);
        Ok(Self {
            log,
            segment_store,
            window: options.window,
            base: Arc::default(),
            outside: Arc::default(),
        })
    }

    /// Takes the `committees` as they are now, of which this node is producer `me`. Says whether its
    /// share has changed.
    pub fn reseat(&self, committees: &Committees, me: Option<ProducerId>) -> bool {
        self.segment_store.reseat(Seating::new(committees, me))
    }

    /// Stops counting on what lies beyond the last block that is known to be final. A copy of a
    /// running node may have that, and a chain that is restored from copies may go on differently.
    pub fn doubt_above(&self, finalized: Height) -> Result<(), LogError> {
        self.segment_store.set_aside_from(self.segment_store.segment_of(finalized.next()))
    }

    /// The hash of this node's own table of the last segment that ends at `height` or before. Nodes
    /// that agree on it agree on all segments up to that one.
    pub fn last_table(&self, height: Height) -> Option<Hash> {
        let segment = (height.0 / self.segment_store.segment_blocks).checked_sub(1)?;
        self.segment_store.own_seal(segment).map(|(seal, _)| Hash::of(&encode(&seal.table)))
    }

    /// The recent blocks alone.
    pub fn log(&self) -> &BlockLog {
        &self.log
    }

    /// Whether this node is to keep every block.
    pub fn is_archive(&self) -> bool {
        self.segment_store.is_archive
    }

    /// The first block that is worth indexing. Earlier ones may wait in the log for their seal, and
    /// on a full disk their index would take the room that sealing needs.
    pub fn oldest(&self) -> Height {
        let outside = self.outside.get().copied().unwrap_or_default();
        if self.is_archive() { Height(1) } else { self.log.oldest().max(outside.next()) }
    }

    /// The heights of the blocks that are on this node's own disk in full.
    pub fn held(&self) -> Ranges {
        self.segment_store.heights_in(&self.segment_store.wholes()).with(&self.log.held())
    }

    /// Whether the blocks at `heights` all lie in segments of which `holdings` has the seal.
    pub fn are_sealed_in(&self, holdings: &Holdings, heights: RangeInclusive<Height>) -> bool {
        let segment = |height: &Height| self.segment_store.segment_of(*height);
        holdings.sealed.covers(segment(heights.start())..=segment(heights.end()))
    }

    /// The seal of the segment with the block at `height`.
    pub fn seal(&self, height: Height) -> Lookup<Arc<Seal>> {
        let segment = self.segment_store.segment_of(height);
        self.segment_store
            .signed_seal(segment)
            .map_or(Lookup::Elsewhere(vec![Need::seal(segment)]), Lookup::Found)
    }

    /// Whether the block at `height` is on this node's own disk.
    pub fn holds(&self, height: Height) -> bool {
        let segment = self.segment_store.segment_of(height);
        self.segment_store.holds(segment, Part::Whole)
            && self.segment_store.stage(segment).is_some()
            || self.log.holds(height)
                && (!self.segment_store.is_wanted(segment, Part::Whole)
                    || self.segment_store.serves_unverified(segment))
    }

    /// Whether the block at `height` is here, but is unverified and waits for a peer's copy.
    pub fn is_held_back(&self, height: Height) -> bool {
        self.log.holds(height)
            && self.segment_store.held_back().contains(&self.segment_store.segment_of(height))
    }

    /// The confirmed block at `height`. One that has left the log has no certificate.
    pub fn block(&self, height: Height) -> Result<Lookup<LoggedBlock>, LogError> {
        self.find(height, self.log.block(height), |block| block)
    }

    /// A block's bytes in its segment, with its outcome.
    pub fn pack(&self, block: &LoggedBlock) -> Vec<u8> {
        pack(self.segment_store.chain, block)
    }

    /// The same without its batches, which is quicker while it is in the log.
    pub fn summary(&self, height: Height) -> Result<Lookup<Summary>, LogError> {
        self.find(height, self.log.summary(height), |logged| {
            let LoggedBlock { reference, block, outcome, certificate, is_unverified, .. } = logged;
            Summary { reference, block, outcome, certificate, is_unverified }
        })
    }

    /// The hash of the final block at `height`, which its child may have to give.
    pub(crate) fn hash(&self, height: Height) -> Result<Lookup<BlockHash>, LogError> {
        match self.log.hash(height) {
            Some(hash) => Ok(Lookup::Found(hash)),
            None => Ok(self.summary(height.next())?.map(|child| child.block.parent)),
        }
    }

    fn find<T>(
        &self,
        height: Height,
        logged: Result<Option<T>, LogError>,
        convert: impl FnOnce(LoggedBlock) -> T,
    ) -> Result<Lookup<T>, LogError> {
        let segment = self.segment_store.segment_of(height);
        let is_unverified = matches!(logged, Err(LogError::Unverified(_)));
        match logged {
            Ok(Some(found)) => return Ok(Lookup::Found(found)),
            Ok(None) => {}
            Err(error) if !error.is_damage() => return Err(error),
            Err(_) if self.segment_store.is_wanted(segment, Part::Whole) => {}
            Err(error) => {
                tracing::warn!(%error, %height, "seeking a better copy of a block");
                self.segment_store.want(segment, Part::Whole);
            }
        }
        let needs = match self.archived(height) {
            Ok(block) => return Ok(Lookup::Found(convert(block))),
            Err(needs) => needs,
        };
        if is_unverified
            && self.segment_store.note_unverified(segment)
            && let Some(block) = intact(self.log.any_block(height))?.flatten()
        {
            return Ok(Lookup::Found(convert(block)));
        }
        Ok(Lookup::Elsewhere(needs))
    }

    /// A final block from behind the log, or what is needed to read it.
    pub fn archived(&self, height: Height) -> Result<LoggedBlock, Vec<Need>> {
        let Packed { bytes, is_verified } = self.archived_bytes(height)?;
        let block = unpack(self.segment_store.chain, &bytes).ok();
        let block = block.map(|block| LoggedBlock { is_unverified: !is_verified, ..block });
        block.filter(|block| block.reference.height == height).ok_or_else(Vec::new)
    }

    pub(crate) fn archived_bytes(&self, height: Height) -> Result<Packed, Vec<Need>> {
        let segment_store = &self.segment_store;
        let segment = segment_store.segment_of(height);
        let seal = segment_store.seal(segment).map_err(|need| vec![need])?;
        let index = height.0.checked_sub(*segment_store.heights_of(segment).start());
        let span = index.and_then(|index| seal.table.span(index as usize)).ok_or_else(Vec::new)?;
        let stripes = span.start / STRIPE_BYTES..span.end.div_ceil(STRIPE_BYTES);
        let mut bytes =
            match segment_store.gather(stripes.filter_map(|it| Need::stripe(&seal, it as u32))) {
                Lookup::Found(bytes) => bytes,
                Lookup::Elsewhere(needs) => return Err(needs),
            };
        bytes.drain(..bytes.len().min(span.start % STRIPE_BYTES));
        bytes.truncate(span.len());
        Ok(Packed { bytes, is_verified: seal.is_verified() })
    }

    /// A final block's bytes in its segment, if this node has the block. A verified copy comes first.
    pub(crate) fn packed(&self, height: Height) -> Result<Option<Packed>, LogError> {
        let archived = self.archived_bytes(height).ok();
        if archived.as_ref().is_some_and(|it| it.is_verified) {
            return Ok(archived);
        }
        let mut bytes = Vec::new();
        let take = |part: &[u8]| {
            bytes.extend_from_slice(part);
            Ok(())
        };
        Ok(match self.log.packed(height, take) {
            Err(LogError::Unverified(_)) if archived.is_none() => {
                let block = intact(self.log.any_block(height))?.flatten();
                block.map(|block| Packed { bytes: self.pack(&block), is_verified: false })
            }
            Err(LogError::Unverified(_)) => archived,
            read => {
                intact(read)?.flatten().map(|_| Packed { bytes, is_verified: true }).or(archived)
            }
        })
    }

    /// Whether sealing `segment` must wait. On a full disk, the room for it comes from deleting the
    /// blocks of earlier ones, so they are to be shared first.
    pub(crate) fn is_too_tight_for(&self, segment: u64) -> bool {
        let waits = |&earlier: &u64| {
            earlier < segment && self.is_logged(earlier) && !self.is_behind_log(earlier)
        };
        self.is_tight() && self.segment_store.unshared().iter().any(waits)
    }

    /// Whether fetching a segment would mend this node's files, or let it delete some of its log. On a
    /// tight disk it fetches no other.
    pub(crate) fn has_part_of(&self, segment: u64) -> bool {
        !self.segment_store.parts(segment).is_empty()
            || self.log.held().overlaps(self.segment_store.heights_of(segment))
    }

    pub(crate) fn is_tight(&self) -> bool {
        self.segment_store.disk.free_bytes().is_some_and(|free| free < TIGHT_BYTES)
    }

    /// Whether the log has all of a segment's blocks.
    pub(crate) fn is_logged(&self, segment: u64) -> bool {
        self.log.held().covers(self.segment_store.heights_of(segment))
    }

    /// Deletes the files of the log that lie outside the window, and the wholes that are shared.
    /// The blocks after a `leased` state stay for a while longer, if there is room. It writes nothing,
    /// so it works on a full disk.
    pub fn make_room(
        &self,
        manifest: &CheckpointList,
        leased: Option<Height>,
    ) -> Result<(), LogError> {
        let segment_store = &self.segment_store;
        let leased = leased.filter(|_| !self.is_tight());
        *self.base.lock() = manifest.finals.first().map(|oldest| Base {
            height: oldest.block.height,
            file: oldest.segment,
            leased,
        });
        self.trim_log()?;
        segment_store.unwant_wholes_before(segment_store.segment_of(self.log.oldest()));
        let wholes =
            if segment_store.keeps_wholes() { Ranges::default() } else { segment_store.wholes() };
        wholes.iter().try_for_each(|segment| self.release(segment))
    }

    /// Deletes what the log need not keep. Doing so after each seal keeps a long log of disk format 1
    /// from needing room for itself and all its segments at once.
    pub(crate) fn trim_log(&self) -> Result<(), LogError> {
        let Some(Base { height, file, leased }) = *self.base.lock() else { return Ok(()) };
        let outside =
            self.log.trim(self.window, height, file, leased, self.is_tight(), |heights| {
                let [first, last] =
                    [*heights.start(), *heights.end()].map(|it| self.segment_store.segment_of(it));
                (first..=last).all(|segment| self.is_behind_log(segment))
            })?;
        self.outside.get_or_init(|| outside);
        Ok(())
    }

    /// The segment whose last block is not final yet.
    fn open_segment(&self) -> u64 {
        self.segment_store.segment_of(self.log.finalized().next())
    }

    /// The last height of the segment with the block at `height`, if that is too recent to be sure of a
    /// seal: it is the open one, or the one before. No peer gives a block without a seal.
    pub fn may_await_seal(&self, height: Height) -> Option<Height> {
        let segment = self.segment_store.segment_of(height);
        (segment + 1 >= self.open_segment())
            .then(|| Height(*self.segment_store.heights_of(segment).end()))
    }

    /// Whether this node does its part for a segment without the log. Followers seldom have any, but
    /// while they have room they keep the open segment, which they could not fetch again.
    fn is_behind_log(&self, segment: u64) -> bool {
        if segment >= self.open_segment() && !self.is_tight() {
            return false;
        }
        let (segment_store, stage) = (&self.segment_store, self.segment_store.sound_stage(segment));
        let is_last_copy =
            segment_store.is_producer() && stage < Some(Stage::Shared) && self.is_logged(segment);
        let is_light = |(seal, _): (Seal, _)| seal.table.ends.last() <= Some(&LIGHT_BYTES);
        if is_last_copy
            && !segment_store.holds(segment, Part::Whole)
            && segment_store.own_seal(segment).is_some_and(is_light)
            && !self.is_tight()
        {
            segment_store.want(segment, Part::Whole);
        }
        let whole = is_last_copy
            || segment_store.is_producer() && segment_store.is_wanted(segment, Part::Whole);
        let mut parts = segment_store.share().chain(whole.then_some(Part::Whole));
        parts.all(|part| stage.is_some() && segment_store.holds(segment, part))
    }

    /// Deletes a segment's whole, if this node has no use for it and it is safe elsewhere.
    pub(crate) fn release(&self, segment: u64) -> Result<(), LogError> {
        let segment_store = &self.segment_store;
        let is_safe = match segment_store.seating().me {
            Some(_) => segment_store.sound_stage(segment) >= Some(Stage::Shared),
            // A seal says that the producers once had the segment, and not that they still do. But a
            // follower is no holder, and does not fill its disk for them.
            None => {
                segment_store.shared().contains(segment)
                    || segment_store.sound_stage(segment) >= Some(Stage::Sealed) && self.is_tight()
            }
        };
        let done =
            is_safe && segment_store.lacking(segment).iter().all(|&part| part == Part::Whole);
        let is_spare =
            segment_store.parts(segment).contains(&Part::Whole) && !segment_store.keeps_wholes();
        if done && is_spare && !segment_store.is_wanted(segment, Part::Whole) {
            segment_store.remove(segment, Part::Whole)?;
        }
        Ok(())
    }
}
