//! Counting all the money in a state, for an audit.

use marrowgate_types::Amount;

use crate::prepaid::Prepaid;
use crate::{Result, State};

impl State {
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
