//! The committees by which a backup's certificates are judged.
//!
//! A handover proves itself to whoever knows the committee before it. So it may come from any state
//! or block, of any backup.

use std::sync::Arc;

use marrowgate_disk::Disk;
use marrowgate_ledger::{Ledger, handover_claims, handovers_in_block};
use marrowgate_state::Store;
use marrowgate_store::{BlockLog, Checkpoint, intact};
use marrowgate_types::{Block, Claim, Committees, Handover, Height, Round};

use super::{Flaw, Setup};

/// The handovers that have been checked, in order from the genesis, and where they lead.
#[derive(Debug, Clone)]
pub(super) struct Succession {
    pub(super) committees: Committees,
    pub(super) handovers: Vec<Handover>,
}

impl Succession {
    pub(super) fn new(setup: &Setup) -> Self {
        Self { committees: Committees::new(&setup.genesis), handovers: Vec::new() }
    }

    /// The handovers in a node's last state that can be read, and in the logged blocks that follow.
    pub(super) fn of_files(
        setup: &Setup,
        disk: &Arc<dyn Disk>,
        saved: &[Checkpoint],
        log: &BlockLog,
    ) -> Result<Self, Flaw> {
        let (mut succession, mut base) = (Self::new(setup), Height::ZERO);
        if saved.iter().any(|it| it.block.round.epoch() > 0) {
            let ledger = Ledger::new(&setup.genesis, Store::new(disk.clone(), setup.state)?);
            let read = |checkpoint: &Checkpoint| {
                let state = ledger.open_state(checkpoint.block.state_root).ok()?;
                let all = (1..=state.epoch().number).map(|epoch| state.handover(epoch).ok()?);
                Some((all.collect::<Option<Vec<_>>>()?, state.height()))
            };
            if let Some((handovers, height)) = saved.iter().rev().find_map(read) {
                handovers.iter().for_each(|it| succession.offer(setup, it));
                base = height;
            }
        }
        let epoch = log.entry(log.finalized())?.map_or(0, |entry| entry.block.round.epoch());
        let heights = (base.0 + 1).max(log.oldest().0)..=log.finalized().0;
        let read = |height| Ok(intact(log.header(Height(height)))?.flatten().map(|it| it.block));
        succession.search(setup, epoch, heights.map(read))?;
        Ok(succession)
    }

    /// The same without the changes after `epoch`.
    pub(super) fn up_to(&self, setup: &Setup, epoch: u64) -> Self {
        if self.epoch() <= epoch {
            return self.clone();
        }
        let mut earlier = Self::new(setup);
        let handovers = self.handovers.iter().filter(|it| it.epoch() <= epoch);
        handovers.for_each(|it| earlier.offer(setup, it));
        earlier
    }

    /// The last epoch that is known.
    pub(super) fn epoch(&self) -> u64 {
        self.committees.latest().epoch()
    }

    /// Reads `blocks` in order until `epoch` is known. Any of them may be lost.
    pub(super) fn search(
        &mut self,
        setup: &Setup,
        epoch: u64,
        mut blocks: impl Iterator<Item = Result<Option<Arc<Block>>, Flaw>>,
    ) -> Result<(), Flaw> {
        while self.epoch() < epoch
            && let Some(block) = blocks.next().transpose()?
        {
            block.iter().flat_map(|it| it.handover.as_deref()).for_each(|it| self.offer(setup, it));
        }
        Ok(())
    }

    /// Takes `handover` if it is the next one, and is true.
    pub(super) fn offer(&mut self, setup: &Setup, handover: &Handover) {
        let handovers = handovers_in_block(&self.committees, handover);
        if handover.epoch() > self.epoch()
            && let Ok((next, claims)) = handover_claims(&self.committees, &handovers)
            && (!setup.checks_signatures || Claim::all_hold(&claims))
        {
            self.committees = next.with_final(Round::first_of(handover.epoch()));
            self.handovers.extend(handovers);
        }
    }
}
