//! Freeing the money that *lapsed* transactions have reserved: those that have lost their nonce or expired.
//!
//! They stay in the pool until a block holds them, which in a crowd takes long, but can no longer take
//! what they name. They are sought only when their sender seems short, and once for each confirmed state.

use marrowgate_ledger::State;
use marrowgate_ledger::costs::FREE_LOSER_BYTES;
use marrowgate_types::{Address, Amount, NONCE_WORD_UNITS, Transaction, TxId, Units};

use super::Pool;
use crate::Halt;

#[derive(Default)]
pub(super) struct Lapsed {
    /// The transactions that had reserved money when a sender first seemed short, sorted by sender.
    /// Each id is taken out as it is examined.
    unexamined: Option<Vec<(Address, Option<TxId>)>>,
}

impl Lapsed {
    /// The confirmed state has changed.
    pub(super) fn clear(&mut self) {
        self.unexamined = None;
    }

    /// Leaves each of the sender's lapsed transactions only its fee. Says whether that freed anything.
    pub(super) fn release(
        &mut self,
        sender: Address,
        pool: &Pool,
        state: &State,
    ) -> Result<bool, Halt> {
        let before = pool.lock().reserved(sender);
        if before == Amount::ZERO {
            return Ok(false);
        }
        let all = self.unexamined.get_or_insert_with(|| {
            let mut all = pool.reserving(|it| (it.body().sender, Some(it.id())));
            all.sort_unstable();
            all
        });
        let first = all.partition_point(|it| it.0 < sender);
        let own = all[first..].iter_mut().take_while(|it| it.0 == sender);
        for id in own.map_while(|it| it.1.take()) {
            let Some(pending) = pool.lock().get(id).cloned() else { continue };
            let units = units_if_lapsed(&pending.transaction, state)?;
            if let Some(fee) = units.and_then(|it| state.params().unit_price.checked_times(it)) {
                pool.lock().update(id, |it| it.reserved = it.reserved.min(fee));
            }
        }
        Ok(pool.lock().reserved(sender) < before)
    }
}

/// The most units that a block can charge a transaction for, if it has lapsed.
fn units_if_lapsed(transaction: &Transaction, state: &State) -> Result<Option<Units>, Halt> {
    let (body, size) = (transaction.body(), transaction.size_units());
    if state.nonce_used(body.sender, body.nonce)? {
        let is_free = transaction.plain_bytes() <= FREE_LOSER_BYTES;
        return Ok(Some(if is_free { Units::ZERO } else { size }));
    }
    Ok(body.expires.filter(|&at| at < state.time()).map(|_| size + NONCE_WORD_UNITS))
}
