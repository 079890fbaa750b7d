//! A block while it is applied.
//!
//! Folding, continuations and the calls that leave their lines come first, from the parent state
//! alone, so that they can run ahead of the slot. Then come the new transactions. Each part has an
//! offer of effort of its own, so none can crowd out another.

use std::collections::BTreeMap;

use marrowgate_types::{Address, Amount, Continuation, Fuel, Timestamp};

use crate::engine::ledger::Ledger;
use crate::engine::procedures::Procedures;
use crate::engine::scheduler::estimates::Coming;
use crate::engine::scheduler::freezing::Freezing;
use crate::engine::scheduler::room::Unjudged;
use crate::runtime::effort::Effort;
use crate::runtime::modules::HeldCode;
use crate::world::World;
use crate::world::facts::Halt;
use crate::{Outcome, Result};

/// Up to rules 3, if fewer calls than this were released ahead of the slot, the rest followed the new
/// transactions, as far as effort lasted.
const OWED_RELEASES: u64 = 4_096;

/// A step that effort has cut short, and that extensions go on with.
#[derive(Clone, Copy)]
pub(crate) struct Unfinished {
    pub(crate) contract: Address,
    /// Its place among the block's continuations.
    pub(crate) position: usize,
    /// What is left of its offer.
    pub(crate) fuel: Fuel,
    /// Whether it tips or is reserved. Any other gets only what no call and no folding needs.
    pub(crate) is_favoured: bool,
}

/// A block while it is applied.
#[derive(Clone)]
pub(crate) struct Block {
    pub(crate) ledger: Ledger,
    pub(crate) procedures: &'static Procedures,
    /// The time of the block before it, unless that is the genesis.
    pub(crate) parent_time: Option<Timestamp>,
    pub(crate) world: World,
    pub(crate) outcome: Outcome,
    pub(crate) continuations: Vec<Continuation>,
    pub(crate) unfinished: Option<Unfinished>,
    /// How many more credits extensions may fold.
    pub(crate) left_to_fold: u64,
    /// What the fee account gets when the block ends.
    pub(crate) fees: Amount,
    /// What a call's first run is offered.
    pub(crate) first_step: Fuel,
    /// The places that calls may still take. One that a cancel frees is free from the next block
    /// on, which bounds the freezing in a block.
    pub(crate) free_places: u64,
    pub(crate) freezing: Freezing,
    /// What calls may still take of the pool of memory. It is freed as places are.
    pub(crate) free_pool_bytes: u64,
    pub(crate) effort: Effort,
    /// The effort that the lines have had ahead of the slot.
    pub(crate) lines_had: u64,
    /// The part of that which the last block had left to them, and which `effort` does not count.
    pub(crate) repaid: u64,
    /// What the bytes that were made ahead of the slot count as.
    pub(crate) ahead_on_bytes: u64,
    /// How many calls may be released after the new transactions, up to rules 3.
    pub(crate) owed_releases: u64,
    /// How many new calls have been parked at each contract although it is not locked, and their prepaid units.
    pub(crate) joined_lines: BTreeMap<Address, (u64, u128)>,
    /// Whether a cancel or a stop has ended a computation.
    pub(crate) has_cancelled_a_lock: bool,
    /// The most effort for each unit that a new call has had beyond all estimate.
    pub(crate) dearest_unit: u64,
    pub(crate) coming: Coming,
    /// The new calls that have run, if the block is applied in parts.
    pub(crate) unjudged: Option<Vec<Unjudged>>,
    pub(crate) code: HeldCode,
}

impl Block {
    /// The block that follows `world`, in which nothing has run yet.
    pub(crate) fn after(
        ledger: &Ledger,
        mut world: World,
        procedures: &'static Procedures,
    ) -> Result<Self> {
        let (charter, parent_time) =
            (world.charter.clone(), (world.height.0 > 0).then_some(world.time));
        let params = &charter.params;
        (world.height, world.time) =
            (world.height.next(), world.epochs.current().slots.next_start(world.time));
        world.accounts.layers.payees = ledger.payees();
        Ok(Self {
            ledger: ledger.clone(),
            procedures,
            parent_time,
            effort: Effort::new(&world, 0),
            freezing: Freezing::new(&world)?,
            world,
            outcome: Outcome::default(),
            continuations: Vec::new(),
            unfinished: None,
            left_to_fold: 0,
            fees: Amount::ZERO,
            first_step: (procedures.first_run)(params).to_fuel(),
            free_places: 0,
            free_pool_bytes: 0,
            lines_had: 0,
            repaid: 0,
            ahead_on_bytes: 0,
            owed_releases: OWED_RELEASES,
            joined_lines: BTreeMap::new(),
            has_cancelled_a_lock: false,
            dearest_unit: 0,
            coming: Coming::default(),
            unjudged: None,
            code: HeldCode::default(),
        })
    }

    /// The halt that this block ends, if it has that `time`.
    pub(crate) fn halt_before(&self, time: Timestamp) -> Option<Halt> {
        let (from, params) = (self.parent_time?, &self.world.charter.params);
        let halt = Halt::between(from, time, params)?;
        // The parent's slot may be longer than this block's, and all of it passes with no block.
        let first_slot = self.world.epochs.current().slots.next_start(from);
        let as_if_short = Timestamp(first_slot.0.saturating_sub(params.block_time_ms));
        let has_missed_slots = Halt::between(as_if_short, time, params).is_some();
        (has_missed_slots || !self.world.rulebook.follows_new_params).then_some(halt)
    }

    /// Pays the fee account, and gives the world after the block.
    pub(crate) fn close(mut self) -> Result<(World, Outcome)> {
        self.world.accounts.credit(self.ledger.genesis().fee_account, self.fees)?;
        Ok((self.world, self.outcome))
    }
}
