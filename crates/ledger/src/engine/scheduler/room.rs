//! Whether a block has the effort for a new call, which otherwise waits in its line.
//!
//! That depends on all of the block's transactions. A block that is applied in parts therefore runs each
//! call unjudged, and notes what it took. Its calls are judged from those notes once the block is known.

use marrowgate_types::{Hash, Units};

use super::estimates;
use crate::engine::block::Block;
use crate::runtime::effort::Effort;

/// Once new calls have had half of their effort, one runs only if this many like it would fit. It also leaves
/// room for the far cheaper ones that follow it. So dear calls leave the rest to cheap ones, wherever those lie in the block.
const ROOM: u64 = 16;
/// Ordinary writes count as up to this many times the estimate of their call.
const SURPRISE: u64 = 4;

/// What a call is judged by.
#[derive(Clone, Copy)]
pub(super) struct NewCall {
    /// A call to no contract has none. It has no line to wait in either, so it always runs, and fails.
    pub(super) code: Option<Hash>,
    pub(super) bytes_to_load: u64,
    pub(super) max_units: Units,
}

/// A block's effort just before a run.
#[derive(Clone, Copy)]
pub(super) struct Before {
    spent: u64,
    left: u64,
    unforeseen: u64,
}

impl Before {
    pub(super) fn of(effort: &Effort) -> Self {
        Self { spent: effort.spent(), left: effort.left(), unforeseen: effort.unforeseen() }
    }
}

/// A run that has not been judged.
#[derive(Clone)]
pub(crate) struct Unjudged {
    call: NewCall,
    /// The count of effort before and after it.
    spent: [u64; 2],
    unforeseen: u64,
}

impl NewCall {
    /// The most that its first run should count as, and the units of that run.
    fn estimate(self, block: &Block) -> (u64, u64) {
        let bytes = self.code.map_or(0, |code| block.coming.share(code, self.bytes_to_load));
        let units = self.max_units.min(block.first_step.to_units()).0;
        (estimates::of_first_run(&block.world, bytes, self.max_units), units)
    }

    /// Whether it may run, if nothing goes before it. Ask once.
    pub(super) fn has_room(self, block: &mut Block) -> bool {
        let Some(code) = self.code else { return true };
        if block.unjudged.is_some() {
            return block.effort.is_on_offer();
        }
        let (most, units) = self.estimate(block);
        let for_cheaper = block.coming.reach(&block.world, code, self.max_units);
        let needed = (ROOM * most).max(2 * block.dearest_unit * units) + for_cheaper;
        // The cheaper ones get a part of the first half too, since the second may be too small for them all.
        let offered = block.effort.offered();
        block.effort.left() > needed.min(offered / 2 + for_cheaper.min(offered / 4))
    }

    /// Takes note of its run.
    pub(super) fn has_run(self, block: &mut Block, before: Before) {
        let unforeseen = block.effort.unforeseen() - before.unforeseen;
        let spent = [before.spent, block.effort.spent()];
        match &mut block.unjudged {
            Some(runs) => runs.push(Unjudged { call: self, spent, unforeseen }),
            None => self.allow_for(block, before.left, unforeseen),
        }
    }

    /// Nothing foretells a run's bytes or depth. So the first such run must not take the second half of
    /// the offer, and later calls are judged by it.
    fn allow_for(self, block: &mut Block, left_before: u64, unforeseen: u64) {
        let ((most, units), quarter) = (self.estimate(block), block.effort.offered() / 4);
        if unforeseen > SURPRISE * most {
            block.dearest_unit = block.dearest_unit.max(unforeseen / units.max(1));
        }
        if left_before > 2 * quarter && unforeseen > quarter {
            block.effort.restore_quarter();
        }
    }
}

/// Judges the calls that `parts` has run, as `whole` would, which has had its offer for all the transactions
/// and has applied none. If each had room, this gives what they would have left of the offer.
pub(crate) fn judge(parts: &mut Block, whole: &mut Block) -> Option<u64> {
    for Unjudged { call, spent: [before, after], unforeseen } in parts.unjudged.take()? {
        whole.effort.spend(before - whole.effort.spent());
        let left = call.has_room(whole).then(|| whole.effort.left())?;
        whole.effort.spend(after - before);
        call.allow_for(whole, left, unforeseen);
    }
    whole.effort.spend(parts.effort.spent() - whole.effort.spent());
    Some(whole.effort.left())
}
