//! Who a member is: a number, which outlasts their id and their address.
//!
//! No map leads from a number to a row, since an import would have to write it for every member.
//! A member is instead found in a snapshot by the id that they had then, and known by the number.

use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{Identity, Who};

use crate::layout::{
    ALIASES, Departure, FORMER, HANDOVERS, LATEST, MOVES, RENAMES, Register, SUMMARY, Seat, TRACES,
    first_number, key_of, member,
};
use crate::{Added, Id};

/// A member's number, with an id and an address that they have had.
pub struct Person {
    /// The number.
    pub number: u64,
    /// The id.
    pub id: Id,
    /// The address, if one is known.
    pub address: Option<Address>,
    /// Whether the register has followed them since. It has not if they gave up that id or address
    /// under the first release, and their number may then be another's too.
    pub is_followed: bool,
}

/// What the record says of someone's row in a register that was kept.
pub enum Claim {
    /// This one is theirs.
    Own(Seat),
    /// They have none.
    Absent,
    /// The first release recorded too little to tell.
    Unknown,
}

impl Claim {
    /// The row, if one is known to be theirs.
    pub fn seat(self) -> Option<Seat> {
        if let Self::Own(seat) = self { Some(seat) } else { None }
    }
}

impl Person {
    /// Whoever has this row.
    pub fn seated((address, holding): Seat) -> Self {
        Self { number: holding.number(), id: holding.id, address: Some(address), is_followed: true }
    }

    /// Whoever made this departure from `address`.
    pub fn departed(address: Address, departure: &Departure) -> Self {
        let is_followed = departure.moment().is_some();
        Self { number: departure.number(), id: departure.id, address: Some(address), is_followed }
    }
}

impl Register {
    /// The last member to leave `address`.
    pub fn departure(self, address: &Address) -> Option<Departure> {
        FORMER.at(self.0).get(address)
    }

    /// Who had left `address` last when a member first came to it at `time_ms` or later, if one has.
    pub fn handover(self, address: Address, time_ms: u64) -> Option<Departure> {
        let later = HANDOVERS.at(self.0).iter_from(&(address, time_ms));
        let mut own = later.take_while(|((found, _), _)| *found == address);
        own.find(|((_, came), _)| self.time_of(*came) >= time_ms).map(|(_, last)| last)
    }

    /// Whoever answers to `who`, or else last did.
    pub fn person(self, who: &Who) -> Option<Person> {
        if let Some(seat) = self.holding(who) {
            return Some(Person::seated(seat));
        }
        match who {
            Who::Address(address) => Some(Person::departed(*address, &self.departure(address)?)),
            Who::Id(id) => {
                let trace = TRACES.at(self.0).get(&key_of(id));
                let number = trace.as_ref().map_or_else(|| first_number(id), |trace| trace.number);
                let is_followed = trace.as_ref().is_some_and(|trace| !trace.is_guess);
                let address = trace.map(|trace| trace.address);
                Some(Person { number, id: Id::new(id)?, address, is_followed })
            }
        }
    }

    /// The same, with what has become of them.
    pub fn identity(self, who: &Who) -> Option<Identity> {
        let person = self.person(who)?;
        let own_row = || self.own_row_in(self, self.summary().revision, &person);
        let member = person.is_followed.then(own_row).flatten().map(member);
        let left = match who {
            Who::Address(address) if self.holding(who).is_none() => self.departure(address),
            _ => None,
        };
        let is_known =
            member.is_some() || left.is_some() || TRACES.at(self.0).contains(&key_of(person.id));
        let (Person { number, id, is_followed, .. }, left) = (person, left.map(|it| it.cause()));
        is_known.then_some(Identity {
            number,
            id: id.into(),
            member,
            left,
            is_unknown: !is_followed,
        })
    }

    /// The address that `person` has, or else left the register with, if it is still theirs.
    pub fn last_address(self, person: &Person) -> Option<Address> {
        let latest = |id: Id| self.person(&Who::Id(id.into()))?.address;
        let moved = MOVES.at(self.0).get(&(person.number, LATEST));
        let renamed = RENAMES.at(self.0).get(&(person.number, LATEST));
        let mut known =
            [moved, latest(renamed.unwrap_or(person.id)), person.address].into_iter().flatten();
        known.find(|it| person.is_followed && self.is_at(person.number, it))
    }

    /// The row that `person` had in the register as it was `kept`.
    pub fn row_in(self, kept: Self, person: &Person) -> Claim {
        self.row_knowing(kept, person, None)
    }

    /// The same for a caller who may have `found` the row that has their number, which spares a vote the search.
    pub fn row_knowing(self, kept: Self, person: &Person, found: Option<Seat>) -> Claim {
        if !person.is_followed {
            let may_have_one = person.address.is_some() || kept.holding_of(person.id).is_some();
            let otherwise = if may_have_one { Claim::Unknown } else { Claim::Absent };
            return kept.exact_row(person).map_or(otherwise, Claim::Own);
        }
        let Some((summary, Added(counts))) = SUMMARY.at(kept.0).get() else { return Claim::Absent };
        let own = found.or_else(|| self.own_row_in(kept, summary.revision, person));
        match counts {
            Some(_) => own.map_or(Claim::Absent, Claim::Own),
            None => self.first_row_in(kept, person, own),
        }
    }

    /// The row with their number in `kept`, which has this revision.
    fn own_row_in(self, kept: Self, revision: u64, person: &Person) -> Option<Seat> {
        let Person { number, ref id, .. } = *person;
        let renamed = RENAMES.at(self.0).iter_from(&(number, revision)).next();
        let then = renamed.filter(|((of, _), _)| *of == number);
        let by_alias = || {
            let aliases = ALIASES.at(self.0).get(&number)?;
            let mut own = aliases.iter().filter(|it| it.number == number);
            own.find_map(|alias| kept.row_of(number, &alias.id))
        };
        let by_rename = then.and_then(|(_, then)| kept.row_of(number, &then));
        by_rename.or_else(|| kept.row_of(number, id)).or_else(by_alias)
    }

    /// The row with this id, if it has this number.
    #[inline(never)]
    pub fn row_of(self, number: u64, id: &Id) -> Option<Seat> {
        self.holding_of(id).filter(|(_, holding)| holding.number() == number)
    }
}
