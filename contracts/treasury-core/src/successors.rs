//! Whose the coins are that an address has paid: that address's, or its successor's if the key is lost.
//!
//! The row that had the address at the time does not count, since the register can be wrong when a member asks.

use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{Member, Stated};

use crate::layout::{HANDOVERS, HOLDINGS, LOST_KEYS, Register, STATED, waited_since_ms};

impl Register {
    /// The number and the row of the member or leaver to whom the successors of `address` lead, if any. It
    /// was in the row with the number `then` when it paid.
    pub fn heir_of(self, mut address: Address, then: u64) -> Option<(u64, Member)> {
        let stated = |address: &Address| STATED.at(self.0).get(address);
        let mut next = stated(&address);
        let owner = match next {
            Some(Stated::Lost { number, .. }) => Some(number),
            Some(Stated::Corrected | Stated::BroughtBack) => None,
            // If an earlier release has passed it to another row, nobody has said why.
            None => Some(then),
        };
        // A successor that has proved to be another's, or nobody's, ends the chain.
        while let Some(Stated::Lost { number, successor }) = next {
            (Some(number) == owner).then_some(())?;
            (address, next) = (successor, stated(&successor));
        }
        self.owner_of(&address).filter(|(number, _)| owner.is_none_or(|it| it == *number))
    }

    /// The member or leaver for whom `address` pays in this call. That is its owner, or else its heir if it was
    /// retired while the call waited.
    pub fn payer_at(self, address: &Address) -> Option<(u64, Member)> {
        self.owner_of(address).or_else(|| {
            let last = self.departure(address).filter(|it| it.cause.retires())?;
            (self.time_of(last.moment()?) >= waited_since_ms()).then_some(())?;
            self.heir_of(*address, last.number())
        })
    }

    /// The number of the member whose key a retired `address` was, by the board's word or else by its last row.
    pub fn loser_of(self, address: &Address) -> Option<u64> {
        match STATED.at(self.0).get(address) {
            Some(Stated::Lost { number, .. }) => Some(number),
            // The board has taken back both of its statements about this key.
            Some(Stated::BroughtBack) => None,
            _ => self.departure(address).filter(|it| it.cause.retires()).map(|it| it.number()),
        }
    }

    /// Whether the key of `address` may be lost or stolen.
    pub fn is_retired(self, address: &Address) -> bool {
        self.departure(address).is_some_and(|last| last.cause.retires())
    }

    /// Shows `note` the number of everyone whose row has had a key of the member with `number`, who is at
    /// `present`. It may repeat one.
    pub fn each_holder_of_keys(
        self,
        number: u64,
        present: Option<Address>,
        note: &mut dyn FnMut(u64),
    ) {
        let lost = LOST_KEYS.at(self.0).iter_under(&number).map(|((_, key), ())| key);
        for key in lost.chain(present) {
            HANDOVERS.at(self.0).iter_under(&key).for_each(|(_, it)| note(it.number()));
            self.departure(&key).iter().for_each(|it| note(it.number()));
            HOLDINGS.at(self.0).get(&key).iter().for_each(|it| note(it.number()));
        }
    }
}
