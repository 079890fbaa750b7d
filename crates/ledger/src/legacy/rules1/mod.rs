//! Rules 1, which had a scheduler of their own.

mod release;

use std::cmp::Reverse;

use marrowgate_types::Transaction;

use crate::Result;
use crate::engine::block::Block;
use crate::engine::procedures::{Procedures, Succession};
use crate::engine::scheduler::shares::twice_staged;
use crate::runtime::effort::Effort;
use crate::world::World;
use crate::world::schedule::Live;

pub(crate) const PROCEDURES: Procedures = Procedures {
    succession: Succession {
        successor: |_| None,
        convert_storage: |_, _, _, _| Ok(()),
        predates_upgrades: |_| true,
    },
    first_run: |params| params.step_units,
    queue,
    change_keys: super::rules4_keys::change,
    orders: super::rules4_motions::ORDERS,
    callees: super::rules5_callees::CALLEES,
    ahead,
    order: |transactions| transactions,
    finish,
    accept: |modules, rulebook, code, _, _| {
        modules.load_new(code, rulebook).map(|_| Default::default())
    },
    hold: release::hold,
    refile: release::refile,
};

/// A whole block's effort.
fn whole(world: &World) -> u64 {
    let (rates, params) = (&world.rulebook.rates, &world.charter.params);
    let continuations = rates.instruction * params.block_units.to_fuel().0;
    continuations.max(240 * params.ordinary_units.0)
}

/// Offers the next part of the block one in `parts` of what is left.
fn offer(block: &mut Block, parts: u64) {
    let left = whole(&block.world).saturating_sub(block.effort.spent());
    block.effort.offer(left / parts);
}

fn ahead(block: &mut Block) -> Result<()> {
    let fresh = block.world.accounts.layers.take_fresh();
    block.world.accounts.fold(twice_staged(&block.world) + fresh)?;
    block.run_continuations(false)?;
    // Whatever their code and pages took, an eighth is left for calls.
    let whole = whole(&block.world);
    block.effort = Effort::new(&block.world, block.effort.spent().min(whole - whole / 8));
    offer(block, 4);
    release::grant_places(block)?;
    offer(block, 2);
    release::release(block, u64::MAX)
}

/// The highest tip, then the least prepaid work left, then the earliest start.
fn queue(world: &mut World) -> Result<Vec<Live>> {
    let mut queue = world.schedule.all()?;
    queue.sort_by_key(|live| (Reverse(live.call.tip), live.units_left(), live.progress.started));
    Ok(queue)
}

fn finish(block: &mut Block, transactions: &[&Transaction]) -> Result<()> {
    block.effort.spend_on_handling(transactions);
    offer(block, 1);
    block.apply_all(transactions)?;
    release::release(block, block.owed_releases)
}
