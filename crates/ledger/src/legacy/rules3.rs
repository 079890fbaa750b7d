//! How rules 2 and 3 shared out a block's effort.
//!
//! Folding was bounded by a number of credits, and lines had a part of their share after the block's
//! new transactions.

use marrowgate_types::Transaction;

use crate::Result;
use crate::engine::block::Block;
use crate::engine::procedures::{Procedures, Succession, note_halt};
use crate::engine::scheduler::release::release;
use crate::engine::scheduler::shares::{self, helping};
use crate::runtime::effort::Effort;

/// What folding a credit counted as, against the slot.
const FOLD: u64 = 25_000;
/// Twice what the sure units can stage, and a little more.
const LEAST_FOLDED: u64 = 4_096;

pub(crate) const fn procedures(succession: Succession) -> Procedures {
    Procedures {
        ahead,
        finish,
        orders: super::rules4_motions::ORDERS,
        ..Procedures::with(succession, super::rules5_callees::CALLEES)
    }
}

fn ahead(block: &mut Block) -> Result<()> {
    let world = &mut block.world;
    let most = LEAST_FOLDED.max(shares::slot(&world.charter.params) / FOLD);
    let fresh = world.accounts.layers.take_fresh();
    world.accounts.fold(shares::twice_staged(world).min(most) + fresh)?;
    let size = 4 * shares::tenth(world);
    block.effort = Effort::new(&block.world, 0);
    helping(block, size, size, |block| block.run_continuations(true))?;
    block.effort = Effort::new(&block.world, block.effort.spent().saturating_sub(size));
    Ok(())
}

/// The new transactions' handling, and what the first helping overran, had the first claim on their
/// share, but a quarter of it was always left for their calls.
fn finish(block: &mut Block, transactions: &[&Transaction]) -> Result<()> {
    note_halt(block)?;
    let tenth = shares::tenth(&block.world);
    let (new, lines) = (5 * tenth, 6 * tenth);
    block.effort.spend_on_handling(transactions);
    let calls = new.saturating_sub(block.effort.spent()).max(new / 4);
    block.effort.offer(calls);
    block.apply_all(transactions)?;
    let owed = lines.saturating_sub(block.lines_had);
    block.effort.offer(owed.min(block.effort.left().saturating_sub(calls / 2)));
    release(block, block.owed_releases)
}
