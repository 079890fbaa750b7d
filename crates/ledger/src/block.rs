//! A block while it is applied, and what each version of the rules decides about it.
//!
//! Folding, continuations and the calls that leave their lines come first, from the parent state
//! alone, so that they can run ahead of the slot. Then come the new transactions. Each part has an
//! offer of effort of its own, so none can crowd out another.

use marrowgate_types::{
    Address, Amount, Continuation, Fuel, Hash, Params, Rules, Timestamp, Transaction, Units,
};

use crate::charter::Charter;
use crate::contracts::{BadModule, HeldCode, Modules};
use crate::costs::TRANSFER;
use crate::effort::{Effort, Rates};
use crate::prepaid::Prepaid;
use crate::schedule::Live;
use crate::terms::Standing;
use crate::world::World;
use crate::{Ledger, Outcome, Result, State};

/// A first run can write to every page of its memory, and pays nothing for their hashing. This is
/// 64 MiB, or 32 pages for each of 500 computations that start together.
const NEW_FROZEN_PAGES: usize = 16_384;

/// If fewer calls than this were released ahead of the slot, the rest follow the new transactions,
/// as far as effort lasts. More would delay those transactions.
pub(crate) const OWED_RELEASES: u64 = 4_096;

/// A new contract's standing, and the types that it declares.
pub(crate) type Accepted = std::result::Result<(Option<Standing>, Option<Vec<u8>>), BadModule>;

/// What differs between versions of the rules.
pub(crate) struct Rulebook {
    pub(crate) rules: Rules,
    /// The module that runs in place of a released one, in a contract that exists or is deployed.
    pub(crate) successor: fn(Hash) -> Option<&'static [u8]>,
    /// Mends what a replaced module, known by its hash, has stored in a contract. That is done in the
    /// move, and again when a call that was frozen across it lands its own copy of the storage.
    pub(crate) mend: fn(&mut World, &Modules, Address, Hash) -> Result<()>,
    /// What work counts as.
    pub(crate) rates: &'static Rates,
    /// Whether a call that pinned these prices pays for the depth of every entry of a snapshot that
    /// it scans, and not only of an iterator's first.
    pub(crate) prices_scanned_depth: bool,
    /// Whether [`crate::namesakes`] lie in a tree of their own.
    pub(crate) sets_namesakes_aside: bool,
    /// Whether a board's calls wait for those that rules 1 parked. Those had one lane, so the
    /// board's own earlier calls are among them.
    pub(crate) keeps_first_order: bool,
    /// The most that a block folds, beside what the last one staged.
    pub(crate) most_folded: fn(&Params) -> u64,
    /// What a call's first run is offered.
    pub(crate) first_run: fn(&Params) -> Units,
    /// The computations of a committed world, in the order in which they get spare units.
    pub(crate) queue: fn(&mut World) -> Result<Vec<Live>>,
    /// Runs the continuations and takes calls out of their lines, ahead of the slot.
    pub(crate) ahead: fn(&mut Block) -> Result<()>,
    /// All that follows once the block's time and transactions are known.
    pub(crate) finish: fn(&mut Block, Vec<&Transaction>) -> Result<()>,
    /// The most computations that may be live, with those that reservations have beyond `max_live`.
    pub(crate) most_live: fn(&Charter) -> u64,
    /// Judges a module, given the contract's address and its deployer.
    pub(crate) accept: fn(&Modules, &[u8], Address, Address) -> Accepted,
    /// Runs or parks a call that a block holds for the first time.
    pub(crate) hold: fn(&mut Block, Prepaid, &[u8]) -> Result<()>,
    /// Gives a contract's line its turn anew, once its lock has lifted or a call in it has changed.
    /// It is told whether the first call of a lane has left.
    pub(crate) refile: fn(&mut World, Address, bool) -> Result<()>,
}

/// A step that effort has cut short, and that extensions go on with.
#[derive(Clone, Copy)]
pub(crate) struct Unfinished {
    pub(crate) contract: Address,
    /// Its place among the block's continuations.
    pub(crate) position: usize,
    /// What is left of its offer.
    pub(crate) fuel: Fuel,
}

/// A block while it is applied.
#[derive(Clone)]
pub(crate) struct Block {
    pub(crate) ledger: Ledger,
    pub(crate) rulebook: &'static Rulebook,
    /// The time of the block before it, unless that is the genesis.
    pub(crate) parent_time: Option<Timestamp>,
    pub(crate) world: World,
    pub(crate) outcome: Outcome,
    pub(crate) continuations: Vec<Continuation>,
    pub(crate) unfinished: Option<Unfinished>,
    /// What the fee account gets when the block ends.
    pub(crate) fees: Amount,
    /// What a call's first run is offered.
    pub(crate) first_step: Fuel,
    /// The places that calls may still take. One that a cancel frees is free from the next block
    /// on, which bounds the freezing in a block.
    pub(crate) free_places: u64,
    /// The memory pages that new computations may still freeze. Then no more places are given.
    pub(crate) pages_to_freeze: usize,
    pub(crate) effort: Effort,
    /// The effort that the lines have had ahead of the slot.
    pub(crate) lines_had: u64,
    /// What the bytes that were made ahead of the slot count as.
    pub(crate) ahead_on_bytes: u64,
    /// How many calls may be released after the new transactions.
    pub(crate) owed_releases: u64,
    /// The most effort for each unit that a new call has had beyond all estimate.
    pub(crate) dearest_unit: u64,
    pub(crate) code: HeldCode,
}

impl Block {
    /// The block that follows `world`, with its credits folded.
    pub(crate) fn after(
        ledger: &Ledger,
        mut world: World,
        rulebook: &'static Rulebook,
    ) -> Result<Self> {
        let (charter, parent_time) =
            (world.charter.clone(), (world.height.0 > 0).then_some(world.time));
        let params = &charter.params;
        (world.height, world.time) = (world.height.next(), params.next_slot_start(world.time));
        // Twice what continuations can stage. Folding comes first, so a landing does not add to it.
        let twice_staged = 2 * params.block_units.to_fuel().0 / TRANSFER.base.0;
        world.accounts.fold(twice_staged.min((rulebook.most_folded)(params)))?;
        Ok(Self {
            ledger: ledger.clone(),
            rulebook,
            parent_time,
            world,
            outcome: Outcome::default(),
            continuations: Vec::new(),
            unfinished: None,
            fees: Amount::ZERO,
            first_step: (rulebook.first_run)(params).to_fuel(),
            free_places: 0,
            pages_to_freeze: NEW_FROZEN_PAGES,
            effort: Effort::new(rulebook.rates, 0),
            lines_had: 0,
            ahead_on_bytes: 0,
            owed_releases: OWED_RELEASES,
            dearest_unit: 0,
            code: HeldCode::default(),
        })
    }

    pub(crate) fn seal(mut self) -> Result<(State, Outcome)> {
        self.world.accounts.credit(self.ledger.genesis().fee_account, self.fees)?;
        Ok((State::seal(&self.ledger, self.world)?, self.outcome))
    }
}
