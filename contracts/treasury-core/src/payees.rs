//! Where a payment's rows are paid: at the address that each member has when the payout begins.
//!
//! The rows have the addresses of the record date. Few members have moved since, and a look-up for each
//! row would cost a quarter more. So the addresses that were left are merged in, in the rows' own order.

use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{Cause, HAS_NO_ADDRESS, Member, Payee, Who};

use crate::identity::{Claim, Person};
use crate::layout::{
    ADDRESSES, HOLDINGS, LATEST, MOVED_FROM, MOVES, Register, TRACES, key_of, member,
};

/// The first release recorded too little to tell whether a row is someone's.
pub struct Unknown;

/// Leads from the addresses of one register to those of a later one.
pub struct Forwarding {
    then: Register,
    now: Register,
    revision: u64,
    /// The first entry of [`MOVED_FROM`] that has not been passed.
    next: Option<(Address, u64)>,
}

impl Forwarding {
    /// From the register as it was `then` to the one of `now`.
    pub fn new(then: Register, now: Register) -> Self {
        let (summary, counts) = then.whole();
        let has_moves = now.counts().moves() > counts.moves();
        let next = has_moves.then(|| MOVED_FROM.at(now.0).iter().next()).flatten();
        Self { then, now, revision: summary.revision, next }
    }

    /// The other address that whoever had `address` has got since. Ask in the order of the addresses.
    /// It fails the call if they have left, and the board has since said that their address is another's.
    #[inline]
    pub fn of(&mut self, address: &Address) -> Option<Address> {
        let (next, _) = self.next.as_ref()?;
        if precedes(address, next) { None } else { self.look_up(address) }
    }

    #[cold]
    fn look_up(&mut self, address: &Address) -> Option<Address> {
        let mut later = MOVED_FROM.at(self.now.0).iter_from(address);
        self.next = later.next();
        let (_, until) = self.next.filter(|(left, _)| left == address)?;
        self.next = later.next();
        (until >= self.revision).then_some(())?;
        let (number, Member { id, .. }) = self.then.owner_of(address)?;
        let present = MOVES.at(self.now.0).get(&(number, LATEST)).unwrap_or(*address);
        require!(!self.now.is_anothers(number, &present), "member {id} {HAS_NO_ADDRESS}");
        (present != *address).then_some(present)
    }
}

/// `one < other`, by words. Members' accounts share most of their bytes, which `<` compares one by one.
#[inline]
pub fn precedes(one: &Address, other: &Address) -> bool {
    let mut words = one.0.as_chunks().0.iter().zip(other.0.as_chunks().0);
    let differ =
        words.find(|(one, other)| u64::from_le_bytes(**one) != u64::from_le_bytes(**other));
    differ.is_some_and(|(one, other)| u64::from_be_bytes(*one) < u64::from_be_bytes(*other))
}

impl Register {
    /// The number and the row of the member who has `address`, or else of the one who left the
    /// register with it.
    pub fn owner_of(self, address: &Address) -> Option<(u64, Member)> {
        if let Some(seat) = self.holding(&Who::Address(*address)) {
            return Some((seat.1.number(), member(seat)));
        }
        let last = self.departure(address).filter(|last| last.cause() == Cause::Left)?;
        Some((last.number(), Member { id: last.id.into(), address: *address, shares: 0 }))
    }

    /// Where a list pays this id, and whether the list's author may have meant someone else by it.
    pub fn listed_payee(self, id: &str) -> Payee {
        let is_shared = |address| {
            TRACES.at(self.0).contains(&key_of(id))
                && self.owner_of(address).is_some_and(|it| self.was_anothers(id, it.0))
        };
        match &self.payee(id) {
            Payee::At(address) if is_shared(address) => Payee::Latest(*address),
            payee => *payee,
        }
    }

    /// Where the last member to have this id is paid.
    pub fn payee(self, id: &str) -> Payee {
        if let Some(address) = ADDRESSES.at(self.0).get(&key_of(id)) {
            return Payee::At(address);
        }
        let who = Who::Id(id.into());
        let Some(identity) = self.identity(&who) else { return Payee::Unknown };
        let left_with = || self.person(&who)?.address.filter(|_| !identity.is_unknown);
        let address = identity.member.as_ref().map(|it| it.address).or_else(left_with);
        address.filter(|it| self.is_at(identity.number, it)).map_or(Payee::Untraced, Payee::At)
    }

    /// The address by which a list of the register that was `kept` knows `person`, as a member or a
    /// leaver.
    pub fn address_in(self, kept: Self, person: &Person) -> Result<Option<Address>, Unknown> {
        let claim = self.row_in(kept, person);
        if let Claim::Own((address, _)) = claim {
            return Ok(Some(address));
        }
        let moved = MOVES.at(self.0).iter_from(&(person.number, kept.summary().revision)).next();
        let moved = moved.filter(|((of, _), _)| *of == person.number).map(|(_, address)| address);
        let by_id = match kept.payee(&String::from(person.id)) {
            Payee::At(address) | Payee::Latest(address) => Some(address),
            Payee::Unknown | Payee::Untraced => None,
        };
        let mut known = [moved, person.address, by_id].into_iter().flatten();
        match known.find(|it| person.is_followed && kept.is_at(person.number, it)) {
            None if matches!(claim, Claim::Unknown) => Err(Unknown),
            found => Ok(found),
        }
    }

    /// Whether the last address of the member with `number` has since gone to another, or proved a lost key.
    #[inline(never)]
    fn is_anothers(self, number: u64, address: &Address) -> bool {
        match HOLDINGS.at(self.0).get(address) {
            Some(holding) => holding.number() != number,
            None => self
                .departure(address)
                .is_some_and(|it| it.number() != number || it.cause.retires()),
        }
    }

    pub(crate) fn is_at(self, number: u64, address: &Address) -> bool {
        self.owner_of(address).is_some_and(|(owner, _)| owner == number)
    }
}
