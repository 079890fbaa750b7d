//! Reading many accounts of a state at once.

use std::collections::BTreeMap;

use marrowgate_types::{Address, Amount, Nonce};

use crate::world::accounts::NonceUse;
use crate::world::prepaid::Prepaid;
use crate::{Result, State};

impl State {
    /// [`Self::balance`] for each of many addresses, in far less time.
    pub fn balances(&self, addresses: &[Address]) -> Result<Vec<Amount>> {
        let mut accounts = self.world().accounts;
        accounts.rows.prefetch(addresses.iter().copied())?;
        addresses.iter().map(|&address| accounts.balance(address)).collect()
    }

    /// [`Self::nonce_used`] for each of many nonces, in far less time.
    pub fn nonces_used(&self, nonces: &[(Address, Nonce)]) -> Result<Vec<bool>> {
        let mut accounts = self.world().accounts;
        accounts.rows.prefetch(nonces.iter().map(|&(sender, _)| sender))?;
        let is_used = |&(sender, nonce)| Ok(accounts.nonce(sender, nonce)? == NonceUse::Used);
        nonces.iter().map(is_used).collect()
    }

    /// All balances and all that open calls have reserved, or `None` if that is beyond 128 bits.
    /// It reads every account.
    pub fn money(&self) -> Result<Option<Amount>> {
        let (mut sum, genesis) = (Some(Amount::ZERO), self.ledger().genesis());
        self.world().accounts.each_amount(|amount| add(&mut sum, amount))?;
        self.each_open_call(|call| add(&mut sum, call.cost(genesis, call.max_units) + call.value))?;
        Ok(sum)
    }

    /// The same in each token that has ever been minted or is attached to a call. Each must be that token's
    /// [supply](Self::token_supply).
    pub fn tokens_held(&self) -> Result<BTreeMap<Address, Option<Amount>>> {
        let mut sums = BTreeMap::new();
        for token in self.world().tokens.addresses() {
            let (token, mut sum) = (token?, Some(Amount::ZERO));
            self.world().accounts_in(Some(token))?.each_amount(|amount| add(&mut sum, amount))?;
            sums.insert(token, sum);
        }
        self.each_open_call(|call| {
            if let Some(tokens) = &call.tokens {
                add(sums.entry(tokens.token).or_insert(Some(Amount::ZERO)), tokens.amount);
            }
        })?;
        Ok(sums)
    }

    fn each_open_call(&self, mut visit: impl FnMut(&Prepaid)) -> Result<()> {
        let world = self.world();
        world.schedule.rows.rows(&[]).try_for_each(|row| row.map(|row| visit(&row.1.call)))?;
        for row in world.lines.rows.rows(&[]) {
            row?.1.iter().try_for_each(|parked| parked.map(|parked| visit(&parked.1.call)))?;
        }
        Ok(())
    }
}

fn add(sum: &mut Option<Amount>, amount: Amount) {
    *sum = sum.and_then(|sum| sum.checked_add(amount));
}
