//! Every block of the chain, wherever this node has it, and deleting what it need not keep.

use std::sync::{Arc, OnceLock};

use marrowgate_disk::{COPY_MARK, Disk};
use marrowgate_store::CheckpointList;
use marrowgate_store::packing::{pack, unpack};
use marrowgate_store::{Window, intact};
use marrowgate_types::{Block, BlockHash, Genesis, Hash, Height, encode};
use parking_lot::Mutex;

use super::code::{STRIPE_BYTES, Seal};
use super::files::{Part, Stage};
use super::shelf::{Need, Shelf};
use crate::{BlockLog, Config, LogError, LoggedBlock, Summary};

/// A segment that outlasts the window while some piece is not held stays in the log, which takes no
/// more room than its whole. Up to this size it is mostly certificates there, so the whole is made.
const LIGHT_BYTES: u64 = 4 << 20;
/// With less room than this, segments are sealed one at a time, and no such whole is made.
const TIGHT_BYTES: u64 = 256 << 20;
/// A file that says that this producer's disk began empty. It takes the second name at a start with
/// `--trust-disk`. Fetching all history may take more than one start.
const EMPTY_MARK: &str = "began-empty";
const TRUSTED_MARK: &str = "began-trusting";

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
    pub(super) fn map<U>(self, convert: impl FnOnce(T) -> U) -> Lookup<U> {
        match self {
            Self::Found(found) => Lookup::Found(convert(found)),
            Self::Elsewhere(needs) => Lookup::Elsewhere(needs),
        }
    }
}

/// The block log, and the archive behind it. Reading blocks, so do it off the replica's thread.
#[derive(Debug, Clone)]
pub struct BlockStore {
    pub(super) log: BlockLog,
    pub(super) shelf: Arc<Shelf>,
    pub(super) genesis: Arc<Genesis>,
    /// Whether the operator has vouched for whatever the other producers were restored from.
    pub(super) trusts_copies: bool,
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
    pub(crate) fn open(
        disk: &Arc<dyn Disk>,
        log: BlockLog,
        config: &Config,
    ) -> Result<Self, LogError> {
        let settings = &config.settings;
        let window =
            settings.keep_blocks.map_or(Window::Bytes(settings.window_bytes), Window::Blocks);
        let shelf = Arc::new(Shelf::open(disk.clone(), config)?);
        let is_marked = |mark| disk.find(mark).map(|it| it.is_some()).map_err(LogError::io(mark));
        let is_empty = shelf.me.is_some() && *log.heights().end() == Height::ZERO;
        if is_empty && !is_marked(EMPTY_MARK)? {
            disk.replace(EMPTY_MARK, &[]).map_err(LogError::io(EMPTY_MARK))?;
        }
        if config.trust_disk && is_marked(EMPTY_MARK)? {
            disk.rename(EMPTY_MARK, TRUSTED_MARK).map_err(LogError::io(TRUSTED_MARK))?;
        }
        Ok(Self {
            trusts_copies: is_marked(TRUSTED_MARK)?,
            log,
            shelf,
            genesis: config.genesis.clone(),
            window,
            base: Arc::default(),
            outside: Arc::default(),
        })
    }

    /// Stops counting on what lies beyond the last block that is known to be final. A copy of a
    /// running node may have that, and a chain that is restored from copies may go on differently.
    pub(crate) fn doubt_above(&self, finalized: Height) -> Result<(), LogError> {
        self.shelf.set_aside_from(self.shelf.segment_of(finalized.next()))
    }

    /// The hash of this node's own table of the last segment that ends at `height` or before. Nodes
    /// that agree on it agree on all segments up to that one.
    pub(crate) fn last_table(&self, height: Height) -> Option<Hash> {
        let segment = (height.0 / self.shelf.segment_blocks).checked_sub(1)?;
        self.shelf.own_seal(segment).map(|(seal, _)| Hash::of(&encode(&seal.table)))
    }

    /// The recent blocks alone.
    pub fn log(&self) -> &BlockLog {
        &self.log
    }

    /// Whether this node is to keep every block.
    pub fn is_archive(&self) -> bool {
        self.shelf.is_archive
    }

    /// The first block that is worth indexing. Earlier ones may wait in the log for their seal, and
    /// on a full disk their index would take the room that sealing needs.
    pub fn oldest(&self) -> Height {
        let outside = self.outside.get().copied().unwrap_or_default();
        if self.is_archive() { Height(1) } else { self.log.oldest().max(outside.next()) }
    }

    /// Where the blocks on this node's own disk begin.
    pub(crate) fn first_held(&self) -> Height {
        let whole =
            self.shelf.first_if_whole().map(|it| Height(*self.shelf.heights_of(it).start()));
        whole.into_iter().fold(self.log.oldest(), Height::min)
    }

    /// Whether the block at `height` is on this node's own disk.
    pub fn holds(&self, height: Height) -> bool {
        let segment = self.shelf.segment_of(height);
        self.shelf.holds(segment, Part::Whole) && self.shelf.stage(segment).is_some()
            || self.log.holds(height)
                && (!self.shelf.is_wanted(segment, Part::Whole) || self.shelf.has_conceded(segment))
    }

    /// Whether the block at `height` is here, but its segment waits for a correction to be proved.
    pub fn is_held_back(&self, height: Height) -> bool {
        self.log.holds(height) && self.shelf.doubted().contains(&self.shelf.segment_of(height))
    }

    /// The confirmed block at `height`. One that has left the log has no certificate.
    pub fn block(&self, height: Height) -> Result<Lookup<LoggedBlock>, LogError> {
        self.find(height, self.log.block(height), |block| block)
    }

    /// A block's bytes in its segment, with its outcome.
    pub fn pack(&self, block: &LoggedBlock) -> Vec<u8> {
        pack(self.shelf.chain, block)
    }

    /// The same without its batches, which is quicker while it is in the log.
    pub fn summary(&self, height: Height) -> Result<Lookup<Summary>, LogError> {
        self.find(height, self.log.summary(height), |logged| {
            let LoggedBlock { reference, block, outcome, certificate, .. } = logged;
            Summary { reference, block, outcome, certificate }
        })
    }

    /// The hash of the final block at `height`, which its child may have to give.
    pub(super) fn hash(&self, height: Height) -> Result<Lookup<BlockHash>, LogError> {
        match self.log.hash(height) {
            Some(hash) => Ok(Lookup::Found(hash)),
            None => Ok(self.summary(height.next())?.map(|child| child.block.parent)),
        }
    }

    /// A segment's blocks without their batches, if this node has them all.
    pub(super) fn headers(&self, segment: u64) -> Result<Option<Vec<Arc<Block>>>, LogError> {
        let header = |height| {
            let logged = intact(self.log.header(height))?.flatten().map(|it| it.block);
            Ok(logged.or_else(|| self.archived(height).ok().map(|it| it.block)))
        };
        self.shelf.heights_of(segment).map(Height).map(header).collect()
    }

    /// Has a follower keep the segments from `first` on that are in its log, until they have a seal.
    /// Producers that are being restored may have no other copy of them.
    pub(crate) fn keep_from(&self, first: Height) {
        let logged = self.log.heights();
        if first <= *logged.end() && !self.is_archive() && !self.is_tight() {
            let [first, last] =
                [first.max(*logged.start()), *logged.end()].map(|it| self.shelf.segment_of(it));
            let is_logged = |&it: &u64| *self.shelf.heights_of(it).start() >= logged.start().0;
            (first..=last).filter(is_logged).for_each(|segment| self.shelf.keep(segment));
        }
    }

    fn find<T>(
        &self,
        height: Height,
        logged: Result<Option<T>, LogError>,
        convert: impl FnOnce(LoggedBlock) -> T,
    ) -> Result<Lookup<T>, LogError> {
        let segment = self.shelf.segment_of(height);
        let is_doubtful = matches!(logged, Err(LogError::Doubtful(_)));
        match logged {
            Ok(Some(found)) => return Ok(Lookup::Found(found)),
            Ok(None) => {}
            Err(error) if !error.is_damage() => return Err(error),
            Err(_) if self.shelf.is_wanted(segment, Part::Whole) => {}
            Err(error) => {
                match is_doubtful {
                    true => tracing::warn!(%error, "holding a block back until it is proved"),
                    false => {
                        tracing::warn!(%error, %height, "mending a damaged block from the archive")
                    }
                }
                self.shelf.want(segment, Part::Whole);
            }
        }
        let needs = match self.archived(height) {
            Ok(block) => return Ok(Lookup::Found(convert(block))),
            Err(needs) => needs,
        };
        if is_doubtful {
            self.shelf.doubt(segment);
            if self.shelf.has_conceded(segment)
                && let Some(block) = intact(self.log.corrected_block(height))?.flatten()
            {
                return Ok(Lookup::Found(convert(block)));
            }
        }
        Ok(Lookup::Elsewhere(needs))
    }

    /// A final block from behind the log, or what is needed to read it.
    pub(crate) fn archived(&self, height: Height) -> Result<LoggedBlock, Vec<Need>> {
        let block = unpack(self.shelf.chain, &self.archived_bytes(height)?).ok();
        block.filter(|block| block.reference.height == height).ok_or_else(Vec::new)
    }

    fn archived_bytes(&self, height: Height) -> Result<Vec<u8>, Vec<Need>> {
        let shelf = &self.shelf;
        let segment = shelf.segment_of(height);
        let seal = shelf.seal(segment).map_err(|need| vec![need])?;
        let index = height.0.checked_sub(*shelf.heights_of(segment).start());
        let span = index.and_then(|index| seal.table.span(index as usize)).ok_or_else(Vec::new)?;
        let stripes = span.start / STRIPE_BYTES..span.end.div_ceil(STRIPE_BYTES);
        let mut bytes = match shelf.gather(stripes.filter_map(|it| Need::stripe(&seal, it as u32)))
        {
            Lookup::Found(bytes) => bytes,
            Lookup::Elsewhere(needs) => return Err(needs),
        };
        bytes.drain(..bytes.len().min(span.start % STRIPE_BYTES));
        bytes.truncate(span.len());
        Ok(bytes)
    }

    /// A final block's bytes in its segment, if this node has the block.
    pub(super) fn packed(&self, height: Height) -> Result<Option<Vec<u8>>, LogError> {
        self.archived_bytes(height).map(Some).or_else(|_| {
            let mut bytes = Vec::new();
            let take = |part: &[u8]| {
                bytes.extend_from_slice(part);
                Ok(())
            };
            Ok(intact(self.log.packed(height, take))?.flatten().map(|_| bytes))
        })
    }

    /// Whether sealing `segment` must wait. On a full disk, the room for it comes from deleting the
    /// blocks of earlier ones, so they are to be shared first.
    pub(super) fn is_too_tight_for(&self, segment: u64) -> bool {
        let waits = |&earlier: &u64| {
            earlier < segment && self.is_logged(earlier) && !self.is_behind_log(earlier)
        };
        self.is_tight() && self.shelf.unshared().iter().any(waits)
    }

    /// Old blocks are salvaged only with room that the chain itself does not need.
    pub(super) fn has_room_to_salvage(&self) -> bool {
        self.shelf.disk.free_bytes().is_none_or(|free| free >= 2 * TIGHT_BYTES)
    }

    /// On a tight disk a node fetches only what mends its files, or lets it delete some of its log.
    pub(super) fn has_room_to_fetch(&self, segment: u64) -> bool {
        let shelf = &self.shelf;
        let is_logged = |height| self.log.holds(Height(height));
        !self.is_tight()
            || !shelf.parts(segment).is_empty()
            || shelf.heights_of(segment).any(is_logged)
    }

    pub(super) fn is_tight(&self) -> bool {
        self.shelf.disk.free_bytes().is_some_and(|free| free < TIGHT_BYTES)
    }

    /// Whether the log has all of a segment's blocks.
    pub(super) fn is_logged(&self, segment: u64) -> bool {
        self.shelf.heights_of(segment).all(|height| self.log.holds(Height(height)))
    }

    /// Deletes the files of the log that lie outside the window, and the wholes that are shared.
    /// The blocks after a `leased` state stay for a while longer, if there is room. It writes nothing,
    /// so it works on a full disk, unless that is a backup.
    pub(crate) fn make_room(
        &self,
        manifest: &CheckpointList,
        leased: Option<Height>,
    ) -> Result<(), LogError> {
        let shelf = &self.shelf;
        // The producers' disks may be lost, seals or not. Their status will say what it must keep.
        if self.is_follower_on_backup()? {
            shelf.unseal()?;
            if !self.is_tight() {
                return Ok(());
            }
        }
        let leased = leased.filter(|_| !self.is_tight());
        *self.base.lock() = manifest.finals.first().map(|oldest| Base {
            height: oldest.block.height,
            file: oldest.segment,
            leased,
        });
        self.trim_log()?;
        shelf.unwant_wholes_before(shelf.segment_of(self.log.oldest()));
        let wholes = if shelf.keeps_wholes() { Vec::new() } else { shelf.wholes() };
        wholes.into_iter().try_for_each(|segment| self.release(segment))
    }

    /// Whether this node keeps no share of history, and has not caught up since it was restored.
    fn is_follower_on_backup(&self) -> Result<bool, LogError> {
        let mark = || self.shelf.disk.find(COPY_MARK).map_err(LogError::io(COPY_MARK));
        Ok(self.shelf.share().next().is_none() && mark()?.is_some())
    }

    /// Deletes what the log need not keep. Doing so after each seal keeps a long log of disk format 1
    /// from needing room for itself and all its segments at once.
    pub(super) fn trim_log(&self) -> Result<(), LogError> {
        let Some(Base { height, file, leased }) = *self.base.lock() else { return Ok(()) };
        let outside = self.log.trim(self.window, height, file, leased, |heights| {
            let [first, last] =
                [*heights.start(), *heights.end()].map(|it| self.shelf.segment_of(it));
            (first..=last).all(|segment| self.is_behind_log(segment))
        })?;
        self.outside.get_or_init(|| outside);
        Ok(())
    }

    /// Whether this node does its part for a segment without the log. Followers seldom have any.
    fn is_behind_log(&self, segment: u64) -> bool {
        let (shelf, stage) = (&self.shelf, self.shelf.sound_stage(segment));
        let is_last_copy =
            shelf.me.is_some() && stage < Some(Stage::Shared) && self.is_logged(segment);
        let is_light = |(seal, _): (Seal, _)| seal.table.ends.last() <= Some(&LIGHT_BYTES);
        if is_last_copy
            && !shelf.holds(segment, Part::Whole)
            && shelf.own_seal(segment).is_some_and(is_light)
            && !self.is_tight()
        {
            shelf.want(segment, Part::Whole);
        }
        let is_due = shelf.me.is_some() || shelf.is_kept(segment);
        let whole = is_last_copy || is_due && shelf.is_wanted(segment, Part::Whole);
        let mut parts = shelf.share().chain(whole.then_some(Part::Whole));
        parts.all(|part| stage.is_some() && shelf.holds(segment, part))
    }

    /// Deletes a segment's whole, if this node has no use for it and it is safe elsewhere.
    pub(super) fn release(&self, segment: u64) -> Result<(), LogError> {
        let shelf = &self.shelf;
        let safe = if shelf.me.is_some() { Stage::Shared } else { Stage::Sealed };
        let done = shelf.sound_stage(segment) >= Some(safe)
            && shelf.lacking(segment).iter().all(|&part| part == Part::Whole);
        let is_spare = shelf.parts(segment).contains(&Part::Whole) && !shelf.keeps_wholes();
        if done && is_spare && !shelf.is_wanted(segment, Part::Whole) {
            super::headers::remove(shelf, segment)?;
            shelf.remove(segment, Part::Whole)?;
        }
        Ok(())
    }
}
