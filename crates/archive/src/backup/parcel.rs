//! Parcels, in which a continuous backup keeps blocks and seals.
//!
//! A parcel is some [`Item`]s end to end, so two parcels that are joined make a parcel. Nothing in
//! it depends on the node that wrote it. To be read, parcels are unpacked into a node's usual files,
//! which are then trusted no more than those of any other backup.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_disk::Disk;
use marrowgate_store::packing::unpack;
use marrowgate_store::{BlockLog, LogError, LoggedBlock, intact};
use marrowgate_types::{Block, BlockHash, Certificate, Height, Phase, Ranges};

use super::{Flaw, Setup};
use crate::blocks::Packed;
use crate::build::Draft;
use crate::files::Stage;
use crate::{BlockStore, Lookup, Seal, forget};

/// This many of the last blocks are unpacked into the log too, so that a restored node finds their
/// transactions by id. The log's index is held in memory, so it cannot have them all.
const LOGGED_BLOCKS: u64 = 65_536;
/// So are this many up to each restart's base. A backup of the timeline that ended there counts only that far,
/// and only the log keeps the certificates that prove it.
const BLOCKS_TO_A_BASE: u64 = 1_024;

/// One part of a parcel.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum Item {
    /// A final block.
    Block {
        /// Its hash.
        hash: BlockHash,
        /// Its bytes in its segment.
        packed: Vec<u8>,
        /// Its own final certificate, if the node had one.
        certificate: Option<Arc<Certificate>>,
        /// Whether the node vouched for its receipts.
        is_verified: bool,
    },
    /// The seal of a segment whose blocks came earlier.
    Seal(Arc<Seal>),
}

impl Item {
    /// The items of a parcel, up to the first that is malformed.
    pub fn all_in(mut parcel: &[u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || Self::deserialize(&mut parcel).ok())
    }
}

impl BlockStore {
    /// The final block at `height`, and its item. One that is in the log is copied without decoding.
    pub fn item(&self, height: Height) -> Result<Lookup<(Arc<Block>, Item)>, LogError> {
        let certificate = intact(self.log.header(height))?.flatten().and_then(|it| it.certificate);
        let certificate = certificate.filter(|it| it.phase == Phase::Finalize);
        let item = |block: Arc<Block>, packed, is_verified| {
            (block.clone(), Item::Block { hash: block.hash(), packed, certificate, is_verified })
        };
        let mut packed = Vec::new();
        let logged = self.log.packed(height, |part| {
            packed.extend_from_slice(part);
            Ok(())
        });
        Ok(match intact(logged)?.flatten() {
            Some(block) => Lookup::Found(item(block, packed, true)),
            None => self
                .block(height)?
                .map(|it| item(it.block.clone(), self.pack(&it), !it.is_unverified)),
        })
    }

    /// The heights of the segments that the operator has given up, and that the producers do not hold.
    pub fn given_up(&self) -> Result<Ranges, LogError> {
        let store = &self.segment_store;
        Ok(store.heights_in(&forget::load(&*store.disk)?.without(&store.shared())))
    }

    /// The heights at or before which a node at `height` should keep a state, for the sake of its backups.
    ///
    /// A restore proves the receipts that have no seal yet by running their blocks. It can do that
    /// from the genesis, unless blocks have been given up.
    pub fn states_for_backups(&self, height: Height) -> Result<Vec<Height>, LogError> {
        if self.is_tight() || self.given_up()?.is_empty() {
            return Ok(Vec::new());
        }
        let length = self.segment_store.segment_blocks;
        let last_end = height.0 / length * length;
        Ok(vec![Height(last_end.saturating_sub(length)), Height(last_end)])
    }

    /// Whether the block at `height` is the last of its segment.
    pub fn ends_segment(&self, height: Height) -> bool {
        height.0.is_multiple_of(self.segment_store.segment_blocks)
    }
}

/// Turns parcels into wholes, seals and a log.
pub struct Unpacker {
    blocks: BlockStore,
    /// The heights of the blocks that will be added.
    heights: Ranges,
    /// The heights of those that are logged.
    logged: Ranges,
    /// The last block that was added, and its hash.
    last: Height,
    parent: BlockHash,
    /// Whether the last logged block is proved final only by a descendant.
    must_log_next: bool,
    draft: Option<Draft>,
    /// The latest certificate of a logged block, until it is logged itself.
    unfinalized: Option<Arc<Certificate>>,
}

impl Unpacker {
    /// Prepares `disk` for the blocks at `heights`, of a backup whose state is at `checkpoint`.
    pub fn new(
        disk: &Arc<dyn Disk>,
        setup: &Setup,
        heights: Ranges,
        checkpoint: Height,
    ) -> Result<Self, Flaw> {
        let (log, _) = BlockLog::open(disk, setup.genesis.chain(), u64::MAX, 0)?;
        let recent = heights.last().unwrap_or(0).saturating_sub(LOGGED_BLOCKS);
        let mut logged = Ranges::from(
            recent.min(checkpoint.0.saturating_sub(1)) + 1..=heights.last().unwrap_or(0),
        );
        let bases = setup.lineage.restarts().map(|it| it.base.height.0);
        logged.extend(bases.map(|base| base.saturating_sub(BLOCKS_TO_A_BASE)..=base));
        Ok(Self {
            blocks: BlockStore::open(disk, log, &setup.reader())?,
            heights,
            logged,
            last: Height::ZERO,
            parent: setup.genesis.hash(),
            must_log_next: false,
            draft: None,
            unfinalized: None,
        })
    }

    /// Notes that the blocks at `heights` had been given up.
    pub fn forget(&self, heights: &Ranges) -> Result<(), Flaw> {
        let store = &self.blocks.segment_store;
        Ok(forget::add(&*store.disk, &store.touched_by(heights))?)
    }

    /// Adds the next parcel. A block that is malformed is left out, and so is found lacking later.
    /// So is the rest of a parcel that turns out to be of another branch.
    pub fn add(&mut self, parcel: &[u8]) -> Result<(), Flaw> {
        let store = self.blocks.segment_store.clone();
        for item in Item::all_in(parcel) {
            match item {
                Item::Block { packed: bytes, certificate, is_verified, .. } => {
                    let Ok(block) = unpack(store.chain, &bytes) else { continue };
                    if block.reference.height == self.last.next()
                        && block.block.parent != self.parent
                    {
                        break;
                    }
                    let certificate = certificate.filter(|it| it.block == block.reference);
                    let block = LoggedBlock { certificate, is_unverified: !is_verified, ..block };
                    self.add_block(block, &Packed { bytes, is_verified })?;
                }
                Item::Seal(seal) => {
                    let is_past = seal.table.segment <= store.segment_of(self.last);
                    let own = is_past.then(|| store.own_seal(seal.table.segment)).flatten();
                    if let Some((own, _)) = own.filter(|(own, _)| own.table == seal.table) {
                        let is_verified_here = own.is_verified_here;
                        let seal = Seal { is_verified_here, ..Seal::clone(&seal) };
                        store.save_seal(&seal, Stage::Sealed)?;
                    }
                }
            }
        }
        Ok(())
    }

    fn add_block(&mut self, block: LoggedBlock, packed: &Packed) -> Result<(), Flaw> {
        let (store, height) = (self.blocks.segment_store.clone(), block.reference.height);
        if height <= self.last || !self.heights.contains(height.0) {
            return Ok(());
        }
        if height != std::mem::replace(&mut self.last, height).next() {
            self.finish()?;
        }
        self.parent = block.reference.hash;
        let segment = store.segment_of(height);
        let heights = store.heights_of(segment);
        if height.0 == *heights.start() && self.heights.covers(heights) {
            self.draft = Some(Draft::begin(&store, segment, true)?);
        }
        if let Some(draft) = &mut self.draft {
            draft.add(&store, &block.block, packed)?;
        }
        if self.logged.contains(height.0) || self.draft.is_none() || self.must_log_next {
            let log = self.blocks.log();
            log.confirm(&block, log.write_block(block.block.clone(), &block.batches, false)?)?;
            self.must_log_next = block.certificate.is_none();
            self.unfinalized = block.certificate.or(self.unfinalized.take());
        } else if self.unfinalized.is_some() {
            self.pause_log()?;
        }
        match self.draft.take_if(|_| self.blocks.ends_segment(height)) {
            Some(draft) => Ok(draft.finish(&store)?),
            None => Ok(()),
        }
    }

    /// Ends an unbroken range of blocks.
    pub fn finish(&mut self) -> Result<(), Flaw> {
        self.draft = None;
        self.pause_log()
    }

    /// The log keeps no block before a gap unless it is final.
    fn pause_log(&mut self) -> Result<(), Flaw> {
        self.must_log_next = false;
        if let Some(certificate) = self.unfinalized.take() {
            self.blocks.log().finalize(&certificate)?;
        }
        Ok(self.blocks.log().roll()?)
    }
}
