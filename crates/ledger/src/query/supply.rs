//! Reading many accounts of a state at once.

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
        let (mut world, genesis) = (self.world(), self.ledger().genesis());
        let mut sum = Some(Amount::ZERO);
        let mut add = |amount| sum = sum.and_then(|sum| sum.checked_add(amount));
        let reserve = |call: &Prepaid| call.cost(genesis, call.max_units) + call.value;
        for row in world.accounts.rows.iter() {
            add(row?.base);
        }
        world.accounts.layers.each_published(&mut add)?;
        for row in world.schedule.rows.rows(&[]) {
            add(reserve(&row?.1.call));
        }
        for row in world.lines.rows.rows(&[]) {
            for parked in row?.1.iter() {
                add(reserve(&parked?.1.call));
            }
        }
        Ok(sum)
    }
}
