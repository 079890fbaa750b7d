//! The order of work in a block.
//!
//! Folding, continuations, the calls that wait for a place and the released calls come first, from
//! the parent state alone, so that they can run ahead of the slot. Then come the new transactions.
//! Each part has a budget of its own, so none can crowd out another. Calls get theirs as shares of
//! the block's effort.

use marrowgate_types::{Action, Amount, Continuation, Fuel, Timestamp, Transaction};

use crate::contracts::HeldCode;
use crate::costs::TRANSFER;
use crate::effort::{Effort, Efforts, OWED_RELEASES, PLACES_SHARE, RELEASE_SHARE};
use crate::world::World;
use crate::{Ledger, Outcome, Result, State};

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

/// A block while it is applied.
#[derive(Clone)]
pub(crate) struct Block {
    pub(crate) ledger: Ledger,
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
        let params = self.params();
        let mut block = Block {
            ledger: self.clone(),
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
        let transactions = Vec::from_iter(transactions);
        block.effort.spend(Effort::of_handling(transactions.iter().map(|it| it.handling()).sum()));
        block.effort.offer_one_in(1);
        block.apply_all(&transactions)?;
        block.release(block.owed_releases)?;
        block.seal()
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
