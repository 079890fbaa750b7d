//! Checks that each debit of a landing is covered, before the landing writes anything.
//!
//! Under rules 6 a long call could pay out more than its contract had, and no node got past its landing.
//! This check is exact, and so the same under all rules: it fails just the landings that would fault, and
//! folds just the credits that their debits would fold. A stricter one would change released blocks.

use marrowgate_types::{Address, Amount};

use crate::runtime::host::Effects;
use crate::runtime::nest::Payments;
use crate::world::World;
use crate::world::prepaid::Prepaid;
use crate::{Cause, Result};

impl World {
    /// Why a call's payments cannot be made, if they cannot. They are in the order of its landing.
    pub(crate) fn uncovered(
        &mut self,
        call: &Prepaid,
        effects: &Effects,
        staged: &[Payments],
    ) -> Result<Option<Cause>> {
        let attached = |to| if to == call.contract { call.value } else { Amount::ZERO };
        let amount = effects.paid;
        if let Some(available) = self.shortfall(None, call.contract, call.value, amount)? {
            return Ok(Some(Cause::Overdraft { amount, available }));
        }
        for purse in &effects.purses {
            let (token, amount) = (purse.token, purse.spent);
            let own = call.tokens.as_deref().filter(|_| purse.owner == call.contract);
            let incoming = own.filter(|it| it.token == token).map_or(Amount::ZERO, |it| it.amount);
            if let Some(available) = self.shortfall(Some(token), purse.owner, incoming, amount)? {
                return Ok(Some(Cause::TokenOverdraft { token, amount, available }));
            }
        }
        // A call with staged payments has no others in coins, and the nest has folded each payer's credits.
        for (at, payments) in staged.iter().enumerate() {
            let (payer, amount) = (payments.payer, payments.total());
            let base = self.accounts.row(payer)?.base + attached(payer);
            let available = Payments::balance_after(&staged[..at], payer, base);
            if amount > available {
                return Ok(Some(Cause::Overdraft { amount, available }));
            }
        }
        Ok(None)
    }

    /// What an account has in a token or in coins, with `incoming`, if that is less than `amount`.
    fn shortfall(
        &mut self,
        token: Option<Address>,
        owner: Address,
        incoming: Amount,
        amount: Amount,
    ) -> Result<Option<Amount>> {
        if amount <= incoming {
            return Ok(None);
        }
        Ok(self.accounts_in(token)?.lacking(owner, amount - incoming)?.map(|it| it + incoming))
    }
}
