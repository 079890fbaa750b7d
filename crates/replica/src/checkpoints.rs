//! The manifest: which states are on disk, and where the block log continues from each.
//!
//! A state enters the manifest only after it and the log up to it are durable, and the store lets
//! go of a state only after the manifest has. So a crash at any moment leaves a state to start from.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_disk::{Disk, Format, load_record, save_record};
use marrowgate_state::Store;
use marrowgate_types::{BlockRef, Certificate, Genesis, Height, encode};

use crate::log::intact;
use crate::{BlockStore, Halt, LogError, Tip};

const NAME: &str = "checkpoints";
const FORMAT: Format = Format { magic: *b"MGCP", version: 1 };
/// The final states that are kept. The older one lets a peer finish the state sync that it began.
const FINAL_KEPT: usize = 2;

/// A state on disk.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Checkpoint {
    pub(crate) block: BlockRef,
    pub(crate) certificate: Option<Arc<Certificate>>,
    /// No earlier segment of the block log is needed to go on from this state.
    pub(crate) segment: u64,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Manifest {
    pub(crate) genesis: BlockRef,
    /// Final states, the oldest first.
    pub(crate) finals: Vec<Checkpoint>,
    /// A later state that was only confirmed, kept while finality lags.
    pub(crate) confirmed: Option<Checkpoint>,
}

impl Manifest {
    pub(crate) fn new(genesis: BlockRef) -> Self {
        Self { genesis, finals: Vec::new(), confirmed: None }
    }

    /// The saved manifest, unless there is none or it is damaged. Another chain's is refused.
    pub(crate) fn load(disk: &dyn Disk, genesis: &Genesis) -> Result<Option<Self>, Halt> {
        let bytes = intact(load_record(disk, NAME, FORMAT).map_err(LogError::from))?.flatten();
        let expected = genesis.hash();
        match bytes.and_then(|bytes| borsh::from_slice(&bytes).ok()) {
            Some(Self { genesis: BlockRef { hash: found, .. }, .. }) if found != expected => {
                Err(Halt::OtherChain { expected, found })
            }
            manifest => Ok(manifest),
        }
    }

    pub(crate) fn write(&self, disk: &dyn Disk) -> Result<(), Halt> {
        Ok(save_record(disk, NAME, FORMAT, &encode(self))?)
    }

    /// Saves the manifest, and lets the store forget every state that it does not name.
    pub(crate) fn save(&self, disk: &dyn Disk, store: &Store) -> Result<(), Halt> {
        self.write(disk)?;
        let roots: Vec<_> = self.all().map(|checkpoint| checkpoint.block.state_root).collect();
        store.retain(&roots);
        Ok(())
    }

    pub(crate) fn all(&self) -> impl DoubleEndedIterator<Item = &Checkpoint> {
        self.finals.iter().chain(&self.confirmed)
    }

    /// The height of the last final state on disk.
    pub(crate) fn final_height(&self) -> Height {
        self.finals.last().map_or(Height::ZERO, |checkpoint| checkpoint.block.height)
    }

    /// The first segment of the log with blocks that a restart must know of. A confirmed checkpoint
    /// does not move it: its branch may be abandoned, and a lock on that holds until all of it is seen.
    pub(crate) fn needed_segment(&self) -> u64 {
        self.finals.last().map_or(0, |checkpoint| checkpoint.segment)
    }

    /// The height of the last state on disk.
    pub(crate) fn height(&self) -> Height {
        self.all().next_back().map_or(Height::ZERO, |checkpoint| checkpoint.block.height)
    }

    pub(crate) fn add_final(&mut self, checkpoint: Checkpoint) {
        self.confirmed.take_if(|confirmed| confirmed.block.height <= checkpoint.block.height);
        self.finals.retain(|older| older.block.height < checkpoint.block.height);
        self.finals.push(checkpoint);
        self.finals.drain(..self.finals.len().saturating_sub(FINAL_KEPT));
    }
}

/// Everything that one checkpoint job needs.
#[derive(Debug)]
pub(crate) struct Plan {
    pub(crate) manifest: Manifest,
    pub(crate) finalized: Option<Tip>,
    pub(crate) confirmed: Option<Tip>,
    /// The first segment that holds a block which is off the confirmed chain and may yet join it.
    pub(crate) side_segment: Option<u64>,
    /// The earliest state that a peer is fetching.
    pub(crate) leased: Option<Height>,
}

impl Plan {
    /// Writes the states, deletes old blocks and returns the new manifest.
    pub(crate) fn run(
        self,
        disk: &dyn Disk,
        store: &Store,
        blocks: &BlockStore,
    ) -> Result<Manifest, Halt> {
        let Self { mut manifest, finalized, confirmed, side_segment, leased } = self;
        let log = blocks.log();
        let tips = finalized.iter().chain(&confirmed);
        store.checkpoint(&tips.map(|tip| tip.state.tree()).collect::<Vec<_>>())?;
        log.roll()?;
        // Should a fork switch have taken the block out of the index, any earlier segment will do.
        let earlier = manifest.finals.last().map_or(0, |checkpoint| checkpoint.segment);
        let describe = |Tip { block, certificate, .. }| -> Result<Checkpoint, Halt> {
            let entry = intact(log.entry(block.height))?.flatten();
            let entry = entry.filter(|entry| entry.block == block);
            let segment = entry.map_or(earlier, |entry| entry.body.segment);
            Ok(Checkpoint {
                block,
                certificate,
                segment: segment.min(side_segment.unwrap_or(segment)),
            })
        };
        if let Some(tip) = finalized {
            manifest.add_final(describe(tip)?);
        }
        if let Some(tip) = confirmed {
            manifest.confirmed = Some(describe(tip)?);
        }
        manifest.save(disk, store)?;
        blocks.make_room(&manifest, leased)?;
        Ok(manifest)
    }
}
