//! P2, P6 and P7 for a token on one branch: books kept from the receipts, and held against the state.
//!
//! A payout is worked out from the books as they are at its start, and entered when it succeeds.

use std::collections::BTreeMap;

use marrowgate_ledger::{Cause, Receipt, State};
use marrowgate_replica::LoggedBlock;
use marrowgate_types::{Action, Address, TxId};

use super::{Checked, demand};
use crate::issuer::{Payout, REWARD};
use crate::worker::payee;

/// In a block in which no payout ends, one holder in this many is looked up.
const SAMPLE: usize = 32;

struct Open {
    payout: Payout,
    attached: u128,
    /// What it mints for the holders that it saw, once it has started.
    holders: Option<Vec<(Address, u128)>>,
}

#[derive(Default)]
pub(super) struct TokenBooks {
    token: Option<Address>,
    balances: BTreeMap<Address, u128>,
    open: BTreeMap<TxId, Open>,
}

impl TokenBooks {
    pub(super) fn apply(&mut self, block: &LoggedBlock, state: &State) -> Checked {
        let mut new: BTreeMap<_, _> =
            block.transactions().map(|it| (it.id(), &it.body().action)).collect();
        let mut sample = SAMPLE;
        for receipt in &block.outcome.receipts {
            if let Some(action) =
                new.remove(&receipt.id).filter(|_| !self.open.contains_key(&receipt.id))
            {
                self.enter(action, receipt)?;
            }
            sample = if self.follow(receipt)? { 1 } else { sample };
        }
        self.token.map_or(Ok(()), |token| self.compare(token, state, sample))
    }

    /// Enters a transaction's first receipt.
    fn enter(&mut self, action: &Action, receipt: &Receipt) -> Checked {
        let (id, attached) = (receipt.id, action.tokens().map_or(0, |it| it.amount.0));
        let has = self.balances.get(&receipt.sender).copied().unwrap_or(0);
        if let Some(Cause::LacksTokens { available, .. }) = receipt.failure().map(|it| &it.cause) {
            demand!(available.0 == has && has < attached, P7Money, "{id} does not lack tokens");
        }
        let is_held = receipt.call().is_some_and(|it| it.started.is_some() || !receipt.ended());
        if receipt.failure().is_some() && !is_held {
            return Ok(());
        }
        demand!(attached <= has, P7Money, "{id} moves {attached} tokens of {has}");
        self.balances.entry(receipt.sender).and_modify(|it| *it -= attached);
        if let &Action::TransferToken { to, .. } = action {
            self.add(to, attached);
        } else if let Some(call) = action.call()
            && let Some(payout) = Payout::in_call(call)
        {
            self.token = Some(call.contract);
            self.open.insert(id, Open { payout, attached, holders: None });
        }
        Ok(())
    }

    /// Follows a payout, and says whether it has ended.
    fn follow(&mut self, receipt: &Receipt) -> Checked<bool> {
        let Some(open) = self.open.get_mut(&receipt.id) else { return Ok(false) };
        if receipt.call().is_some_and(|it| it.started.is_some()) {
            open.holders.get_or_insert_with(|| {
                self.balances.iter().map(|(&to, has)| (to, has % 8)).collect()
            });
        }
        let ended = receipt.ended().then(|| self.open.remove(&receipt.id)).flatten();
        let Some(Open { payout, attached, holders }) = ended else { return Ok(false) };
        let (id, cause) = (receipt.id, receipt.failure().map(|it| &it.cause));
        let is_due = cause.map_or(!payout.traps, |it| {
            it.is_interruption()
                || it.code() == "no_such_contract"
                || payout.traps && it.code() == "trap"
        });
        demand!(is_due, P6OnePiece, "payout {id} ended with {cause:?}");
        let credits =
            holders.into_iter().flatten().chain((0..payout.payees).map(|it| (payee(it), 1)));
        credits.for_each(|(to, amount)| self.add(to, if cause.is_none() { amount } else { 0 }));
        self.add(receipt.sender, if cause.is_none() { REWARD } else { attached });
        Ok(true)
    }

    fn add(&mut self, to: Address, amount: u128) {
        *self.balances.entry(to).or_default() += amount;
    }

    fn compare(&self, token: Address, state: &State, sample: usize) -> Checked {
        let height = state.height();
        for (&holder, &expected) in
            self.balances.iter().skip(height.0 as usize % sample).step_by(sample)
        {
            let found = state.balance_in(Some(token), holder).expect("memory does not fail").0;
            demand!(
                found == expected,
                P2Landing,
                "after block {height}, {holder} has {found} tokens and not {expected}"
            );
        }
        let expected: u128 =
            self.balances.values().chain(self.open.values().map(|it| &it.attached)).sum();
        let held = state.tokens_held().expect("memory does not fail").remove(&token);
        let supply = state.token_supply(token).expect("memory does not fail");
        demand!(
            supply.0 == expected && held.unwrap_or(Some(<_>::default())) == Some(supply),
            P7Money,
            "after block {height}, the supply is {supply} and {held:?} are held, and not {expected}"
        );
        Ok(())
    }
}
