//! Running final blocks again. That checks a state against a later certificate, and it is the only
//! proof of receipts that no seal vouches for.

use std::sync::Arc;

use marrowgate_ledger::{Ledger, State};
use marrowgate_state::{StateError, Store};
use marrowgate_store::{Checkpoint, LoggedBlock};
use marrowgate_types::{BlockRef, Hash};

use super::{Flaw, Setup};

/// A replay writes its state out when this much of it has changed.
const DIRTY_BYTES: u64 = 96 << 20;

pub(super) struct Replay {
    ledger: Ledger,
    state: State,
    tip: BlockRef,
}

impl Replay {
    /// Begins at a checkpoint whose state is in `states`, or at the genesis.
    pub(super) fn new(
        setup: &Setup,
        states: Store,
        from: Option<&Checkpoint>,
    ) -> Result<Self, Flaw> {
        let ledger = Ledger::new(&setup.genesis, states);
        let state = from
            .map_or_else(|| ledger.genesis_state(), |it| ledger.open_state(it.block.state_root))?;
        let tip = from.map_or_else(|| setup.genesis.reference(state.root()), |it| it.block);
        Ok(Self { ledger, state, tip })
    }

    /// The last block that has been run.
    pub(super) fn tip(&self) -> BlockRef {
        self.tip
    }

    /// Runs the tip's child, and gives it with the receipts that it truly has.
    pub(super) fn run(&mut self, stored: &LoggedBlock) -> Result<LoggedBlock, Flaw> {
        let diverged = Flaw::Diverged(stored.reference.height);
        if stored.block.parent != self.tip.hash {
            return Err(diverged);
        }
        let (state, outcome) =
            self.ledger.run_block(&self.state, &stored.block, stored.transactions())?;
        if state.root() != stored.reference.state_root {
            return Err(diverged);
        }
        (self.tip, self.state) = (stored.reference, state);
        Ok(LoggedBlock { outcome: Arc::new(outcome), is_unverified: false, ..stored.clone() })
    }

    /// Frees memory by writing the state out, if that is due. The states in `kept` stay on disk.
    pub(super) fn spill(&self, kept: &[Hash]) -> Result<(), StateError> {
        let states = self.ledger.store();
        if states.dirty_bytes() >= DIRTY_BYTES {
            states.checkpoint(&[self.state.tree()])?;
            states.retain(&[kept, &[self.state.root()]].concat());
            if states.prune_is_due() {
                states.prune()?;
            }
        }
        Ok(())
    }
}
