//! The job that writes a checkpoint.

use marrowgate_disk::Disk;
use marrowgate_state::Store;
use marrowgate_store::{Checkpoint, CheckpointList, intact};
use marrowgate_types::Height;

use crate::{BlockStore, Halt, Tip};

/// Everything that one checkpoint job needs.
#[derive(Debug)]
pub(crate) struct Plan {
    pub(crate) manifest: CheckpointList,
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
    ) -> Result<CheckpointList, Halt> {
        let Self { mut manifest, finalized, confirmed, side_segment, leased } = self;
        let log = blocks.log();
        log.version().let_squeeze(store);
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
            let for_backups = blocks.states_for_backups(tip.block.height)?;
            manifest.add_final_keeping(describe(tip)?, &for_backups);
        }
        if let Some(tip) = confirmed {
            manifest.confirmed = Some(describe(tip)?);
        }
        manifest.save(disk, store)?;
        blocks.make_room(&manifest, leased)?;
        Ok(manifest)
    }
}
