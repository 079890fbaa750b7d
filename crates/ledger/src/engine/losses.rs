//! What comes first in the block that begins a timeline with a declared loss.
//!
//! A running call has pinned the facts of its start, so it cannot learn of the loss. The lost blocks may have stopped
//! it, and done its work in another way. So it is stopped if its contract asks about losses at all.

use marrowgate_types::{Timeline, Timestamp};

use crate::engine::block::Block;
use crate::runtime::host::imports_any;
use crate::{Cause, Fault, Result};

impl Block {
    /// Records the loss with which `timeline` begins. `base` is the time of this block's parent.
    pub(crate) fn declare_loss(&mut self, timeline: Timeline, base: Timestamp) -> Result<()> {
        self.world.facts.set_loss(timeline, base)?;
        for call in self.world.schedule.all()?.into_iter().map(|it| it.call) {
            let row = self.world.contracts.get(call.contract.0)?.ok_or(Fault::Corrupt("lock"))?;
            let code = row.code.clone();
            let module = self.ledger.modules().of(&code, self.world.rulebook)?;
            if !call.needs.is_upgrade && imports_any(&module, |name| name == "last_loss") {
                self.interrupt(call.sender, call.nonce, Cause::LostBlocks)?;
            }
        }
        self.world.commit().map(drop)
    }
}
