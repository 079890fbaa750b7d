//! How a block's effort is shared out.
//!
//! A block has nine tenths of its slot. What needs only the parent's state runs ahead of the slot: folding,
//! and then the steps and the lines, in *helpings*. Every block has one helping, and then the
//! extensions that its leader had time for. New transactions have what folding and the first helping
//! leave. Nothing else runs between a proposal and its votes, but for a few calls that a cancel frees.
//!
//! A new call that finds a line before it does not use its share. The next block releases a call of that line with it,
//! beside the lines' own share. So a line shrinks under any load that the chain carries without one.
//!
//! At scale, new transactions alone can take over half a slot. What runs ahead of the next slot
//! begins only after them, so it gives way by as much.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use marrowgate_types::{Address, Params, Transaction, Units};

use super::estimates::Coming;
use super::release::{grant_places, release, release_from, serve_reserved};
use crate::Result;
use crate::engine::block::Block;
use crate::rules::Scale;
use crate::runtime::effort::Effort;
use crate::world::World;
use crate::world::debts::{Debts, OwedToLines};

/// A chain with few `ordinary_units` has less effort than its slot: 2 s for the default's.
const PER_ORDINARY_UNIT: u64 = 400;
/// However short the slot, steps have time for this many units of the slowest code: 45 ms.
const SURE_UNITS: Units = Units(10_000);
/// Credits are staged and folded this many at a time, between two looks at the effort.
pub(crate) const CREDITS_AT_ONCE: usize = 2_048;
/// So many waiting calls may run after a cancel or a stop in its own block. A short line is then gone
/// when that is final, and a long one does not make the block late.
const FREED_AT_ONCE: u64 = 64;
/// The most lines that a block passes effort on to. They are those that most calls have joined.
const REPAID_LINES: usize = 32;
/// Votes and guaranteed steps take much of a slot shorter than this, and nobody waits for folding.
const SHORT_SLOT_MS: u64 = 1_000;

/// The effort of each part of a block. Three of them follow a chain's [`Scale`].
pub(crate) struct Shares {
    /// The whole block's: nine tenths of the slot.
    block: u64,
    /// Folding: a sixteenth of the slot, or a fortieth of a short one.
    least_folding: u64,
    /// The same, and up to three tenths at scale, or half of that if calls are ready. From rules 6 on,
    /// extensions fold instead.
    folding: u64,
    /// The steps: four tenths, and down to two at scale, where extensions give them more. Half of that
    /// if calls are ready.
    pub(crate) steps: u64,
    /// The steps and the lines together: six tenths.
    /// At scale that falls to three, which leaves new transactions over four, and extensions give the lines more.
    pub(crate) helping: u64,
    /// Each further helping: two tenths, since a node cannot leave one half done.
    pub(crate) extension: u64,
    /// The most for new transactions: five tenths, and more at scale.
    new: u64,
    /// The least for their calls: an eighth of the slot.
    new_calls: u64,
}

pub(crate) fn slot(params: &Params) -> u64 {
    (1_000_000 * params.block_time_ms).min(PER_ORDINARY_UNIT * params.ordinary_units.0)
}

pub(crate) fn sure(world: &World) -> u64 {
    world.rulebook.rates.instruction * world.charter.params.block_units.min(SURE_UNITS).to_fuel().0
}

pub(crate) fn tenth(world: &World) -> u64 {
    (slot(&world.charter.params) / 10).max(sure(world) / 4)
}

impl Shares {
    pub(crate) fn of(world: &World) -> Self {
        let (tenth, scale) = (tenth(world), world.rulebook.rates.scale(&world.charter.params));
        let is_short = world.charter.params.block_time_ms < SHORT_SLOT_MS;
        let least_folding = 10 * tenth / if is_short { 40 } else { 16 };
        let shields = world.rulebook.calls.shields_cheap_calls;
        Self {
            block: 9 * tenth,
            least_folding,
            folding: scale.up(least_folding).min(3 * tenth),
            steps: scale.down(4 * tenth).max(2 * tenth),
            helping: if shields { scale.down(6 * tenth).max(3 * tenth) } else { 6 * tenth },
            extension: 2 * tenth,
            new: scale.up(5 * tenth),
            new_calls: 10 * tenth / 8,
        }
    }
}

/// Twice the credits that the steps of one block can stage.
pub(crate) fn twice_staged(world: &World) -> u64 {
    2 * world.charter.params.block_units.to_fuel().0 / world.rulebook.prices.transfer.base.0
}

/// Whether so few computations are `live` that extensions go on with one that neither tips nor is reserved.
pub(crate) fn has_time_to_spare(world: &World, live: u64) -> bool {
    world.rulebook.calls.extends_all_long_work && live <= world.charter.params.step_gap_blocks
}

/// Folds published credits as far as `share` lasts, and gives how many more the block may fold.
///
/// Credits that were staged while others waited to be folded bring their own effort. So whoever keeps
/// paying cannot make the backlog grow for ever, and a lone payout's landing is not felt.
fn fold(block: &mut Block, share: u64) -> Result<u64> {
    let (rates, fresh) = (&block.world.rulebook.rates, block.world.take_fresh());
    block.effort.offer(share + fresh * (rates.credit + rates.row));
    fold_on_offer(block, twice_staged(&block.world) + fresh)
}

/// Folds up to `left` credits while effort is on offer, and gives how many more could be.
fn fold_on_offer(block: &mut Block, mut left: u64) -> Result<u64> {
    let rates = &block.world.rulebook.rates;
    while left > 0 && block.effort.is_on_offer() && block.world.has_backlog() {
        let count = left.min(CREDITS_AT_ONCE as u64);
        let folded = block.world.fold(count)?;
        let reaching = (rates.row * folded.span).min(rates.lookup * count);
        block.effort.spend(rates.credit * count + reaching + rates.lookup * folded.namesakes);
        left = if folded.has_come_round { 0 } else { left - count };
    }
    Ok(if block.world.has_backlog() { left } else { 0 })
}

/// Gives `for_steps` to the steps, or half of it if calls are ready, and the rest of `size` to the lines.
/// Guaranteed steps run whatever they take, so the lines have the other half in any case.
pub(crate) fn helping(
    block: &mut Block,
    size: u64,
    for_steps: u64,
    steps: fn(&mut Block) -> Result<()>,
) -> Result<()> {
    block.effort.offer(if block.world.lines.has_ready()? { for_steps / 2 } else { for_steps });
    steps(block)?;
    let began = block.effort.spent();
    let lines = size.saturating_sub(began).max(for_steps / 2);
    block.effort.offer(lines / 8);
    (block.procedures.callees.wake)(block)?;
    serve_reserved(block, lines / 4)?;
    block.effort.offer(lines / 4);
    grant_places(block)?;
    block.effort.offer(lines.saturating_sub(block.effort.spent() - began).max(lines / 2));
    release(block, u64::MAX)?;
    block.lines_had += block.effort.spent() - began;
    block.ahead_on_bytes += block.effort.on_bytes();
    Ok(())
}

pub(crate) fn ahead(block: &mut Block) -> Result<()> {
    let shares = Shares::of(&block.world);
    // The lines give way first, and then folding. Both keep a part, so that neither ever stops.
    let (debt, of_lines) = (block.world.facts.debts()?.effort, shares.helping - shares.steps);
    let folding = if block.world.lines.has_ready()? { shares.folding / 2 } else { shares.folding };
    if block.world.rulebook.calls.extends_all_long_work && shares.folding > shares.least_folding {
        block.left_to_fold = fold(block, shares.least_folding)?;
    } else {
        fold(
            block,
            folding.saturating_sub(debt.saturating_sub(of_lines)).max(shares.least_folding),
        )?;
    }
    let size = shares.helping - of_lines.min(debt);
    helping(block, size, shares.steps, |it| it.run_continuations(true))?;
    let spent = block.effort.spent();
    repay_lines(block)?;
    block.effort = Effort::new(&block.world, spent);
    Ok(())
}

/// Releases calls in place of those that joined lines in the last block. That is the last block's effort, so this
/// one's new calls do not pay for it.
fn repay_lines(block: &mut Block) -> Result<()> {
    let OwedToLines { effort, lines } = block.world.facts.owed_to_lines()?;
    if !lines.is_empty() {
        block.effort = Effort::new(&block.world, 0);
        block.effort.offer(effort);
        lines.into_iter().try_for_each(|(contract, calls)| release_from(block, contract, calls))?;
        block.repaid = block.effort.spent();
        block.lines_had += block.repaid;
        block.ahead_on_bytes += block.effort.on_bytes();
    }
    Ok(())
}

/// Extensions use time that effort has overstated, but no memory is overstated. So they end once the
/// helpings' bytes count as a whole slot.
pub(crate) fn has_room_to_extend(block: &Block) -> bool {
    block.ahead_on_bytes < 10 * tenth(&block.world)
}

/// Goes on with a step that was cut short, releases more calls, and folds with what those leave.
pub(crate) fn extend(block: &mut Block) -> Result<()> {
    let size = Shares::of(&block.world).extension;
    let kept = std::mem::replace(&mut block.effort, Effort::new(&block.world, 0));
    helping(block, size, size, Block::resume_step)?;
    block.effort.offer(size.saturating_sub(block.effort.spent()));
    block.left_to_fold = fold_on_offer(block, block.left_to_fold)?;
    block.effort = kept;
    Ok(())
}

/// The effort for the new calls of a block that has applied no transaction yet. The `handling` of its
/// transactions has the first claim on their share.
pub(crate) fn for_new_calls(block: &Block, handling: Units) -> u64 {
    let shares = Shares::of(&block.world);
    let share = shares.new.min(shares.block.saturating_sub(block.effort.spent()));
    share.saturating_sub(block.world.rulebook.rates.handling * handling.0).max(shares.new_calls)
}

/// Offers that to the calls among all the new transactions, and gives their handling.
pub(crate) fn offer_to_new(block: &mut Block, transactions: &[&Transaction]) -> Result<Units> {
    let handling = transactions.iter().map(|it| it.handling()).sum();
    block.effort.offer(for_new_calls(block, handling));
    block.coming = Coming::of(&mut block.world, &block.code, transactions)?;
    Ok(handling)
}

/// What the lines that new calls have `joined` get of the `effort` that those have left. Cheap calls go first, as they
/// would have done.
fn owed_to_lines(joined: &BTreeMap<Address, (u64, u128)>, effort: u64) -> OwedToLines {
    if joined.is_empty() || effort == 0 {
        return OwedToLines::default();
    }
    let mut lines = Vec::from_iter(joined);
    lines.sort_by_key(|&(_, &(calls, _))| Reverse(calls));
    lines.truncate(REPAID_LINES);
    lines.sort_by_key(|&(_, &(calls, units))| units / u128::from(calls));
    let lines = lines.into_iter().map(|(&contract, &(calls, _))| (contract, calls)).collect();
    OwedToLines { effort, lines }
}

/// Ends the new transactions, whose calls have `left` so much of their offer. That goes to the calls that
/// a cancel has freed, and then to the next block's lines. The next block gives way for their `handling`.
pub(crate) fn end_new(block: &mut Block, left: u64, handling: Units) -> Result<()> {
    let (shares, spent) = (Shares::of(&block.world), block.effort.spent());
    if block.has_cancelled_a_lock {
        block.effort.offer(left.min(shares.new_calls));
        release(block, FREED_AT_ONCE)?;
    }
    let World { rulebook, charter, facts, .. } = &mut block.world;
    if rulebook.calls.repays_lines {
        // With the next helping, it must still fit a block.
        let effort =
            left.saturating_sub(block.effort.spent() - spent).min(shares.block - shares.helping);
        facts.set_owed_to_lines(owed_to_lines(&block.joined_lines, effort))?;
    }
    let excess = Scale::excess(handling.min(charter.params.ordinary_units));
    facts
        .set_debts(Debts { pages: block.freezing.debt(), effort: rulebook.rates.handling * excess })
}

/// Applies the new transactions. [`crate::Parts`] must give the same.
pub(crate) fn apply_new(block: &mut Block, transactions: &[&Transaction]) -> Result<()> {
    let handling = offer_to_new(block, transactions)?;
    block.apply_all(transactions)?;
    end_new(block, block.effort.left(), handling)
}
