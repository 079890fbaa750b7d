//! The list of checkpoints: which states are on disk, and where the block log continues from each.
//!
//! A state enters the list only after it and the log up to it are durable, and the store lets
//! go of a state only after the list has. So a crash at any moment leaves a state to start from.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_disk::{Disk, Format, load_record, save_record};
use marrowgate_state::Store;
use marrowgate_types::{BlockRef, Certificate, Genesis, Height, encode};

use crate::{LogError, StoreError, intact};

const NAME: &str = "checkpoints";
const FORMAT: Format = Format { magic: *b"MGCP", version: 1 };
/// The final states that are kept. The older one lets a peer finish the state sync that it began.
const FINAL_KEPT: usize = 2;

/// A state on disk.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    /// The block that led to the state.
    pub block: BlockRef,
    /// The block's certificate. A final block has one unless it is the genesis.
    pub certificate: Option<Arc<Certificate>>,
    /// No earlier segment of the block log is needed to go on from this state.
    pub segment: u64,
}

/// The states that a node can start from.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct CheckpointList {
    /// The first block of the chain that they belong to.
    pub genesis: BlockRef,
    /// Final states, the oldest first.
    pub finals: Vec<Checkpoint>,
    /// A later state that was only confirmed, kept while finality lags.
    pub confirmed: Option<Checkpoint>,
}

impl CheckpointList {
    /// A list with no checkpoint yet.
    pub fn new(genesis: BlockRef) -> Self {
        Self { genesis, finals: Vec::new(), confirmed: None }
    }

    /// The saved list, unless there is none or it is damaged. Another chain's is refused.
    pub fn load(disk: &dyn Disk, genesis: &Genesis) -> Result<Option<Self>, StoreError> {
        let bytes = intact(load_record(disk, NAME, FORMAT).map_err(LogError::from))?.flatten();
        let expected = genesis.hash();
        match bytes.and_then(|bytes| borsh::from_slice(&bytes).ok()) {
            Some(Self { genesis: BlockRef { hash: found, .. }, .. }) if found != expected => {
                Err(StoreError::OtherChain { expected, found })
            }
            manifest => Ok(manifest),
        }
    }

    /// Saves the list, and leaves the store as it is.
    pub fn write(&self, disk: &dyn Disk) -> Result<(), StoreError> {
        Ok(save_record(disk, NAME, FORMAT, &encode(self))?)
    }

    /// Saves the list, and lets the store forget every state that it does not name.
    pub fn save(&self, disk: &dyn Disk, store: &Store) -> Result<(), StoreError> {
        self.write(disk)?;
        let roots: Vec<_> = self.all().map(|checkpoint| checkpoint.block.state_root).collect();
        store.retain(&roots);
        Ok(())
    }

    /// Every checkpoint, the oldest first.
    pub fn all(&self) -> impl DoubleEndedIterator<Item = &Checkpoint> {
        self.finals.iter().chain(&self.confirmed)
    }

    /// The height of the last final state on disk.
    pub fn final_height(&self) -> Height {
        self.finals.last().map_or(Height::ZERO, |checkpoint| checkpoint.block.height)
    }

    /// The first segment of the log with blocks that a restart must know of. A confirmed checkpoint
    /// does not move it: its branch may be abandoned, and a lock on that holds until all of it is seen.
    pub fn needed_segment(&self) -> u64 {
        self.finals.last().map_or(0, |checkpoint| checkpoint.segment)
    }

    /// The height of the last state on disk.
    pub fn height(&self) -> Height {
        self.all().next_back().map_or(Height::ZERO, |checkpoint| checkpoint.block.height)
    }

    /// Adds a final checkpoint, and drops those that it makes needless.
    pub fn add_final(&mut self, checkpoint: Checkpoint) {
        self.add_final_keeping(checkpoint, &[]);
    }

    /// The same, but for each of `heights` it also keeps the last checkpoint that is no higher.
    pub fn add_final_keeping(&mut self, checkpoint: Checkpoint, heights: &[Height]) {
        self.confirmed.take_if(|confirmed| confirmed.block.height <= checkpoint.block.height);
        self.finals.retain(|older| older.block.height < checkpoint.block.height);
        self.finals.push(checkpoint);
        let all = Vec::from_iter(self.finals.iter().map(|it| it.block.height));
        let wanted = heights.iter().filter_map(|most| all.iter().rfind(|&it| it <= most));
        let kept = Vec::from_iter(all.iter().rev().take(FINAL_KEPT).chain(wanted));
        self.finals.retain(|it| kept.contains(&&it.block.height));
    }
}
