//! Who a member is: a number, which outlasts their id and their address.
//!
//! No map leads from a number to a row, since an import would have to write it for every member.
//! A member is instead found in a snapshot by each id that they have had, and known by the number.

use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{Cause, Identity, Member, Who};

use crate::layout::{
    ALIASES, Departure, FORMER, HANDOVERS, Holding, Register, TRACES, first_number, key_of, member,
};

/// A member's number, with an id that they have had.
#[data]
pub struct Person {
    /// The number.
    pub number: u64,
    /// The id.
    pub id: String,
}

impl Person {
    /// Whoever has this holding.
    pub fn holding(holding: &Holding) -> Self {
        Self { number: holding.number(), id: holding.id.clone() }
    }

    /// Whoever made this departure.
    pub fn departed(departure: &Departure) -> Self {
        Self { number: departure.number(), id: departure.id.clone() }
    }
}

/// Everything by which one member may be found in a snapshot.
pub struct Names(Vec<Person>);

impl Register {
    /// The last member to leave `address`.
    pub fn departure(self, address: &Address) -> Option<Departure> {
        FORMER.at(self.0).get(address)
    }

    /// Who had left `address` last when a member first came to it at `time_ms` or later, if one has.
    pub fn handover(self, address: Address, time_ms: u64) -> Option<Departure> {
        let ((found, _), last) = HANDOVERS.at(self.0).iter_from(&(address, time_ms)).next()?;
        (found == address).then_some(last)
    }

    /// The cause of a departure as it stands: a removal that nothing followed is a leaving.
    pub fn cause(self, departure: &Departure) -> Cause {
        let has_left = || match &departure.detail.0 {
            Some(detail) => detail.awaited_in.is_some_and(|spell| spell != self.counts().spell),
            // The first release did not record whether the member came back elsewhere.
            None => {
                let (person, trace) = (Person::departed(departure), key_of(&departure.id));
                let has_trace = TRACES
                    .at(self.0)
                    .get(&trace)
                    .is_some_and(|it| it.number == person.number && !it.is_guess);
                !has_trace && self.row_of(&person).is_none() && !self.counts().inherited
            }
        };
        if departure.cause == Cause::Removed && has_left() { Cause::Left } else { departure.cause }
    }

    /// Whoever answers to `who`, or else last did.
    pub fn person(self, who: &Who) -> Option<Person> {
        if let Some((_, holding)) = self.holding(who) {
            return Some(Person::holding(&holding));
        }
        match who {
            Who::Address(address) => self.departure(address).as_ref().map(Person::departed),
            Who::Id(id) => {
                let trace = TRACES.at(self.0).get(&key_of(id));
                let number = trace.map_or_else(|| first_number(id), |trace| trace.number);
                Some(Person { number, id: id.clone() })
            }
        }
    }

    /// The same, with what has become of them.
    pub fn identity(self, who: &Who) -> Option<Identity> {
        let person = self.person(who)?;
        let member = self.find(&self.names(person.clone()));
        let left = match who {
            Who::Address(address) if self.holding(who).is_none() => self.departure(address),
            _ => None,
        };
        let is_known =
            member.is_some() || left.is_some() || TRACES.at(self.0).contains(&key_of(&person.id));
        let (Person { number, id }, left) = (person, left.map(|it| self.cause(&it)));
        is_known.then_some(Identity { number, id, member, left })
    }

    /// All the names of `person`, that one first.
    pub fn names(self, person: Person) -> Names {
        let aliases = ALIASES.at(self.0).get(&person.number).unwrap_or_default();
        // An id under another number is only inferred, so it yields to the member's own.
        let (own, inferred) = aliases.into_iter().partition(|it| it.number == person.number);
        let mut names = [vec![person], own, inferred].concat();
        let present = names.iter().find_map(|name| self.row_of(name));
        names
            .extend(present.and_then(|(address, holding)| self.corrected_from(&address, &holding)));
        Names(names)
    }

    /// The id that this row had before the first release corrected it, which recorded only that
    /// one id left the address and another came.
    pub fn corrected_from(self, address: &Address, holding: &Holding) -> Option<Person> {
        let departure = holding.number.0.is_none().then(|| self.departure(address))??;
        let is_theirs = departure.detail.0.is_none() && self.cause(&departure) == Cause::Left;
        is_theirs.then(|| Person::departed(&departure))
    }

    /// The row of the member with these names.
    pub fn find(self, Names(names): &Names) -> Option<Member> {
        let (address, holding) = names.iter().find_map(|name| self.row_of(name))?;
        Some(member(address, holding))
    }

    fn row_of(self, person: &Person) -> Option<(Address, Holding)> {
        self.holding_of(&person.id).filter(|(_, holding)| holding.number() == person.number)
    }
}
