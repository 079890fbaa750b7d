//! Whose the rows are in the registers that the first release, 0.1.0, kept for its dividends and ballots.
//!
//! That release knew a member only by their id, and recorded only the last id to leave each address,
//! with no time. A reused id, a corrected one and a move can all leave the same record, so nothing is
//! inferred from it. A row is a member's only if they had its id and its address when that
//! release ended, or if the officers have linked it to them. A link has the last word, since
//! even an id and an address together can have passed to someone else.

use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::Who;

use crate::identity::{Claim, Person};
use crate::layout::{FIRST_NUMBERS, HANDED_ON_AT, LINKED_ADDRESSES, LINKS, Register, Seat, key_of};

impl Register {
    /// The row of `person` in a register that the first release wrote. `own` is the one with their number.
    pub(crate) fn first_row_in(self, kept: Self, person: &Person, own: Option<Seat>) -> Claim {
        let own = own.filter(|seat| self.has_had(person, seat.0) && self.link_of(seat).is_none());
        if let Some(seat) = self.linked_row(kept, person.number).or(own) {
            return Claim::Own(seat);
        }
        // Whoever has joined since has a number of their own, and no row here.
        let may_have_one = person.number >= FIRST_NUMBERS || kept.exact_row(person).is_some();
        if may_have_one { Claim::Unknown } else { Claim::Absent }
    }

    /// Whether `person` had `address` when the first release ended. Where that was not recorded, any
    /// address that they have had since will do.
    fn has_had(self, person: &Person, address: Address) -> bool {
        let handed_on = HANDED_ON_AT.at(self.0).heads::<Option<Address>>().get(&person.number);
        if let Some(then) = handed_on.flatten() {
            return then == address;
        }
        person.address == Some(address)
            || self
                .departure(&address)
                .is_some_and(|last| last.number() == person.number && last.moment().is_some())
    }

    /// The row with the id and the address of `person`.
    pub(crate) fn exact_row(self, person: &Person) -> Option<Seat> {
        let seat = self.holding(&Who::Address(person.address?));
        seat.filter(|(_, holding)| holding.id == person.id)
    }

    fn linked_row(self, kept: Self, number: u64) -> Option<Seat> {
        LINKED_ADDRESSES.at(self.0).iter_under(&number).find_map(|((_, address), ())| {
            let seat = kept.holding(&Who::Address(address))?;
            (self.link_of(&seat) == Some(number)).then_some(seat)
        })
    }

    /// The number of the member to whom the officers have linked a row, if it is one of the first release.
    pub fn link_of(self, (address, holding): &Seat) -> Option<u64> {
        let is_old = holding.number.0.is_none();
        is_old.then(|| LINKS.at(self.0).get(&(*address, key_of(holding.id))))?
    }
}
