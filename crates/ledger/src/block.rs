//! The order of work in a block.
//!
//! Folding, continuations, the calls that wait for a place and the released calls come first, from
//! the parent state alone, so that they can run ahead of the slot. Then come the new transactions.
//! Each part has a budget of its own, so none can crowd out another. Calls get theirs as shares of
//! the block's effort.

use marrowgate_types::{
    Action, Address, Amount, Continuation, Fuel, Rules, Timestamp, Transaction,
};

use crate::contracts::{BadModule, HeldCode, Modules};
use crate::costs::TRANSFER;
use crate::effort::{Effort, Efforts, OWED_RELEASES, PLACES_SHARE, RELEASE_SHARE};
use crate::prepaid::Prepaid;
use crate::terms::Standing;
use crate::world::World;
use crate::{Fault, Ledger, Outcome, Result, State, rules1, rules2};

/// A first run can write to every page of its memory, and pays nothing for their hashing. This is
/// 64 MiB, or 32 pages for each of 500 computations that start together.
const NEW_FROZEN_PAGES: usize = 16_384;

/// How many transactions have their accounts brought into the processor's cache together.
const WARMED_TRANSACTIONS: usize = 64;

/// A block whose continuations and released calls have run. It can be finished with any valid time
/// and any transactions.
#[derive(Clone)]
pub struct Begun {
    pub(crate) block: Block,
    continuations: Vec<Continuation>,
}

impl Begun {
    /// The steps that a valid block on this parent lists.
    pub fn continuations(&self) -> &[Continuation] {
        &self.continuations
    }
}

impl std::fmt::Debug for Begun {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Begun block {}", self.block.world.height)
    }
}

/// The code that a deployment stores, and the contract's standing.
pub(crate) type Accepted<'a> = std::result::Result<(&'a [u8], Option<Standing>), BadModule>;

/// What differs between versions of the rules.
pub(crate) struct Rulebook {
    /// Brings the parent's state to these rules.
    pub(crate) enter: fn(&mut Block) -> Result<()>,
    /// All that follows once the block's time and transactions are known.
    pub(crate) finish: fn(&mut Block, Vec<&Transaction>) -> Result<()>,
    /// Judges a module, given the contract's address and its deployer.
    pub(crate) accept: for<'a> fn(&Modules, &'a [u8], Address, Address) -> Accepted<'a>,
    /// Runs or parks a call that a block holds for the first time.
    pub(crate) hold: fn(&mut Block, Prepaid, &[u8]) -> Result<()>,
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
    /// What the fee account gets when the block ends.
    pub(crate) fees: Amount,
    /// What a call's first run is offered.
    pub(crate) first_step: Fuel,
    /// The places that calls may still take. One that a cancel frees is free from the next block
    /// on, which bounds the freezing in a block.
    pub(crate) free_places: u64,
    /// The memory pages that new computations may still freeze. Then no more places are given.
    pub(crate) pages_to_freeze: usize,
    pub(crate) effort: Efforts,
    /// How many calls may be released after the new transactions.
    pub(crate) owed_releases: u64,
    pub(crate) code: HeldCode,
}

impl Ledger {
    /// Folds credits, runs continuations and releases waiting calls, for the block after `parent`.
    /// Its time is not known yet, so those calls see the earliest that it may have.
    pub fn begin_block(&self, parent: &State) -> Result<Begun> {
        self.begin_under(Rules::CURRENT, parent)
    }

    /// [`Self::begin_block`] for a block that names `rules`, which are no earlier than its parent's.
    pub fn begin_under(&self, rules: Rules, parent: &State) -> Result<Begun> {
        if rules < parent.rules() {
            return Err(Fault::Corrupt("version of the rules"));
        }
        let rulebook = if rules == Rules::FIRST { &rules1::RULEBOOK } else { &rules2::RULEBOOK };
        let params = parent.params();
        let mut block = Block {
            ledger: self.clone(),
            rulebook,
            parent_time: (parent.height().0 > 0).then(|| parent.time()),
            world: parent.world(),
            outcome: Outcome::default(),
            fees: Amount::ZERO,
            first_step: params.step_units.to_fuel(),
            free_places: 0,
            pages_to_freeze: NEW_FROZEN_PAGES,
            effort: Efforts::new(params),
            owed_releases: OWED_RELEASES,
            code: HeldCode::default(),
        };
        (rulebook.enter)(&mut block)?;
        block.world.height = parent.height().next();
        block.world.time = params.next_slot_start(parent.time());
        // Twice what continuations can stage. Folding comes first, so a landing does not add to it.
        block.world.accounts.fold(2 * params.block_units.to_fuel().0 / TRANSFER.base.0)?;
        let continuations = block.run_continuations()?;
        block.effort.keep_some_for_calls(params);
        block.free_places = params.max_live - block.world.schedule.count();
        block.effort.offer_one_in(PLACES_SHARE);
        block.grant_places()?;
        block.effort.offer_one_in(RELEASE_SHARE);
        block.release(u64::MAX)?;
        // Hashing now takes it off the path from proposal to vote.
        block.world.commit()?.root();
        Ok(Begun { block, continuations })
    }

    /// Applies the transactions, whose signatures, chain id and total
    /// weight the caller has checked.
    pub fn finish_block<'a>(
        &self,
        begun: &Begun,
        time: Timestamp,
        transactions: impl IntoIterator<Item = &'a Transaction>,
    ) -> Result<(State, Outcome)> {
        let mut block = begun.block.clone();
        block.world.time = time;
        (block.rulebook.finish)(&mut block, Vec::from_iter(transactions))?;
        block.seal()
    }

    /// Runs a valid block again, under the rules that it names.
    pub fn run_block<'a>(
        &self,
        parent: &State,
        block: &marrowgate_types::Block,
        transactions: impl IntoIterator<Item = &'a Transaction>,
    ) -> Result<(State, Outcome)> {
        self.finish_block(&self.begin_under(block.rules, parent)?, block.time, transactions)
    }
}

/// The senders, and the recipients of transfers.
fn accounts_of(transactions: &[&Transaction]) -> impl Iterator<Item = [u8; 32]> {
    transactions.iter().flat_map(|transaction| {
        let body = transaction.body();
        let to = if let Action::Transfer { to, .. } = body.action { Some(to.0) } else { None };
        [body.sender.0].into_iter().chain(to)
    })
}

impl Block {
    pub(crate) fn run_transactions(&mut self, transactions: &[&Transaction]) -> Result<()> {
        self.effort.spend(Effort::of_handling(transactions.iter().map(|it| it.handling()).sum()));
        self.effort.offer_one_in(1);
        self.apply_all(transactions)?;
        self.release(self.owed_releases)
    }

    fn apply_all(&mut self, transactions: &[&Transaction]) -> Result<()> {
        self.world.accounts.rows.prefetch(accounts_of(transactions).collect())?;
        self.outcome.receipts.reserve(transactions.len());
        for group in transactions.chunks(WARMED_TRANSACTIONS) {
            self.world.accounts.rows.warm(accounts_of(group));
            group.iter().try_for_each(|transaction| self.apply(transaction))?;
        }
        Ok(())
    }

    pub(crate) fn seal(mut self) -> Result<(State, Outcome)> {
        self.world.accounts.credit(self.ledger.genesis().fee_account, self.fees)?;
        Ok((State::seal(&self.ledger, self.world)?, self.outcome))
    }
}
