//! Begins the first [term](crate::world::boards), in the move to rules 5.

use crate::Result;
use crate::world::World;
use crate::world::schedule::Live;

pub(super) fn begin(world: &mut World) -> Result<()> {
    world.guardians.note_move(world.time, world.charter.params.unit_price);
    // An upgrade that is running goes on in this term, if enough of the present board have approved it.
    for row in world.schedule.rows.rows(&[]) {
        let (_, Live { call, .. }) = row?;
        let holder = world.authority(call.contract)?;
        let (board, traits) = (world.deciders(holder)?, &world.contract(call.contract)?.traits);
        let others = traits.approvals.iter().filter(|it| it.member != call.sender);
        let approvals = 1 + others.filter(|it| board.members.contains(&it.member)).count();
        let is_approved =
            board.members.contains(&call.sender) && approvals >= board.threshold.into();
        if traits.is_upgradable && is_approved {
            let term = world.term(call.contract)?;
            world.contract_mut(call.contract)?.board_log_mut().upgraded_in = term;
        }
    }
    Ok(())
}
