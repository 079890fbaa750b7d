//! How a block's effort is shared out.
//!
//! What needs only the parent's state runs ahead of the slot, in *helpings*: one that every block
//! has, and then the extensions that its leader had time for. Each goes to the steps and then to the
//! lines. New transactions have a share of their own, which no extension lessens.

use marrowgate_types::{Params, Transaction, Units};

use super::release::{grant_places, release, serve_reserved};
use crate::Result;
use crate::engine::block::Block;
use crate::runtime::effort::Effort;
use crate::world::World;

/// A chain with few `ordinary_units` has less effort than its slot: 2 s for the default's.
const PER_ORDINARY_UNIT: u64 = 400;
/// However short the slot, steps have time for this many units of the slowest code: 45 ms.
const SURE_UNITS: Units = Units(10_000);
/// What folding a credit counts as, against the slot.
const FOLD: u64 = 25_000;
/// Twice what the sure units can stage, and a little more.
const LEAST_FOLDED: u64 = 4_096;

/// The effort of each part of a block.
pub(crate) struct Shares {
    /// The helping that every block has: four tenths of the slot.
    pub(crate) ahead: u64,
    /// Each further one: two tenths, since a node cannot leave one half done.
    extension: u64,
    /// The new transactions: five tenths.
    new: u64,
    /// What lines are owed in all: six tenths, so that one moves faster than calls run without it.
    pub(crate) lines: u64,
}

fn slot(params: &Params) -> u64 {
    (1_000_000 * params.block_time_ms).min(PER_ORDINARY_UNIT * params.ordinary_units.0)
}

impl Shares {
    pub(crate) fn of(world: &World) -> Self {
        let (rates, params) = (&world.rulebook.rates, &world.charter.params);
        let sure = rates.instruction * params.block_units.min(SURE_UNITS).to_fuel().0;
        let tenth = (slot(params) / 10).max(sure / 4);
        Self { ahead: 4 * tenth, extension: 2 * tenth, new: 5 * tenth, lines: 6 * tenth }
    }
}

pub(crate) fn most_folded(params: &Params) -> u64 {
    LEAST_FOLDED.max(slot(params) / FOLD)
}

/// Gives out `size` of effort, and says how much more was taken: guaranteed steps run whatever they
/// take, and must not shut the lines out.
fn helping(block: &mut Block, size: u64, steps: fn(&mut Block) -> Result<()>) -> Result<u64> {
    block.effort = Effort::new(&block.world.rulebook.rates, 0);
    block.effort.offer(if block.world.lines.has_ready()? { size / 2 } else { size });
    steps(block)?;
    let began = block.effort.spent();
    let lines = size.saturating_sub(began).max(size / 2);
    serve_reserved(block, lines / 4)?;
    block.effort.offer(lines / 4);
    grant_places(block)?;
    block.effort.offer(lines.saturating_sub(block.effort.spent() - began).max(lines / 2));
    release(block, u64::MAX)?;
    block.lines_had += block.effort.spent() - began;
    block.ahead_on_bytes += block.effort.on_bytes();
    Ok(block.effort.spent().saturating_sub(size))
}

pub(crate) fn ahead(block: &mut Block) -> Result<()> {
    let size = Shares::of(&block.world).ahead;
    let overrun = helping(block, size, |block| block.run_continuations(true))?;
    block.effort = Effort::new(&block.world.rulebook.rates, overrun);
    Ok(())
}

/// Extensions use time that effort has overstated, but no memory is overstated. So they end once the
/// helpings' bytes count as a whole slot.
pub(crate) fn has_room_to_extend(block: &Block) -> bool {
    block.ahead_on_bytes < 10 * Shares::of(&block.world).ahead / 4
}

/// Goes on with a step that was cut short, and releases more calls.
pub(crate) fn extend(block: &mut Block) -> Result<()> {
    let (size, kept) = (Shares::of(&block.world).extension, block.effort.clone());
    helping(block, size, Block::resume_step)?;
    block.effort = kept;
    Ok(())
}

/// Applies the new transactions. Their handling, and what the first helping overran, have the first
/// claim on their share, but a quarter of it is always left for their calls.
pub(crate) fn apply_new(block: &mut Block, transactions: &[&Transaction]) -> Result<()> {
    let Shares { new, lines, .. } = Shares::of(&block.world);
    block.effort.spend_on_handling(transactions);
    let calls = new.saturating_sub(block.effort.spent()).max(new / 4);
    block.effort.offer(calls);
    block.apply_all(transactions)?;
    // The new transactions wait for these, so lines get no more than they are still owed, and
    // only of the half that dear calls may have.
    let owed = lines.saturating_sub(block.lines_had);
    block.effort.offer(owed.min(block.effort.left().saturating_sub(calls / 2)));
    release(block, block.owed_releases)
}
