//! The changes of an id or an address. Each comes with its reason, so nothing here is inferred.
//!
//! Shares, dividends and votes stay with the member's number. Only a lost key gets a successor.

use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{Cause, Member, Payee, Stated, Who};
use treasury_core::layout::{
    ADDRESSES, Departure, FORMER, HOLDINGS, Holding, LATEST, LOST_KEYS, MOVED_FROM, MOVES, RENAMES,
    STATED, key_of,
};
use treasury_core::{Added, Id};

use crate::REGISTER;
use crate::members::{Edit, check_id, find, hand_over, stored_id};

/// How many rows may wait in one call. They are kept in its memory.
const MAX_WAITING: usize = 2_000;

impl Edit {
    pub(crate) fn rename(&mut self, id: &str, new_id: &str) {
        check_id(new_id);
        let ((address, holding), id) = (self.remove(id), stored_id(new_id));
        let is_first = !RENAMES.contains(&(holding.number(), self.summary.revision));
        require!(is_first, "member {} would be renamed twice in one change", holding.id);
        self.note_rename(holding.number(), &holding.id, &id);
        self.seat_when_free(
            address,
            Holding { id, number: Added(Some(holding.number())), ..holding },
        );
    }

    pub(crate) fn rekey(&mut self, id: &str, to: Address) {
        let (from, holding) = find(id);
        if from != to {
            let (last, number) = (self.unused(&holding.id, &to), holding.number());
            self.vacate(&from, &holding, Cause::Moved);
            self.note_move(number, from, to);
            succeed(number, from, to);
            self.seat((to, last), holding.id, number, holding.shares);
        }
    }

    pub(crate) fn lose(id: &str, lost: Address) {
        let present =
            if let Payee::At(address) = REGISTER.payee(id) { Some(address) } else { None };
        let owner = present.and_then(|it| REGISTER.owner_of(&it));
        let (number, row) = owner.unwrap_or_else(|| fail!("member {id} is not in the register"));
        require!(
            lost != row.address && !HOLDINGS.contains(&lost),
            "this address is still in a row: give that member another first"
        );
        let last = FORMER.get(&lost).or_fail("no member has ever had this address");
        if !last.cause.retires() {
            FORMER.insert(&lost, &Departure { cause: Cause::Moved, ..last });
        }
        succeed(number, lost, row.address);
    }

    pub(crate) fn correct(&mut self, id: &str, to: Address) {
        let (from, holding) = find(id);
        let number = holding.number();
        STATED.insert(&from, &Stated::Corrected);
        STATED.insert(&to, &Stated::Corrected);
        if from == to {
            return;
        }
        // A correction may have taken the address from a leaver, who then has it again.
        let has_stayed_away = |last: &Departure| {
            last.cause() == Cause::Left
                && last.number() != number
                && MOVES.get(&(last.number(), LATEST)).is_none_or(|it| it == from)
        };
        let leaver = FORMER.get(&from).filter(has_stayed_away);
        let passing = self.vacate(&from, &holding, Cause::Removed);
        if let Some(leaver) = leaver {
            hand_over(&from, self.time_ms, &passing);
            FORMER.insert(&from, &leaver);
        }
        if let Some(last) = FORMER.get(&to).filter(|it| it.cause.retires()) {
            hand_over(&to, self.time_ms, &last);
            FORMER.remove(&to);
        }
        self.note_move(number, from, to);
        self.seat_when_free(to, Holding { number: Added(Some(number)), ..holding });
    }

    pub(crate) fn readmit(&mut self, number: u64, Member { id, address, shares }: &Member) {
        check_id(id);
        let names = [Who::Address(*address), Who::Id(id.clone())];
        let is_they = |who: &Who| {
            REGISTER
                .identity(who)
                .is_some_and(|it| it.number == number && it.member.is_none() && !it.is_unknown)
        };
        let person = names.iter().find(|it| is_they(it)).and_then(|it| REGISTER.person(it));
        let person = person.or_fail("no leaver with this number has had this id or address");
        let latest_id = RENAMES.get(&(number, LATEST)).unwrap_or(person.id);
        let left_with = MOVES.get(&(number, LATEST)).or(person.address).unwrap_or(*address);
        let is_still_theirs = REGISTER.owner_of(&left_with).is_some_and(|it| it.0 == number);
        let id = stored_id(id);
        let last = if is_still_theirs {
            require!(
                left_with == *address,
                "a leaver comes back at their own address: rekey them afterwards"
            );
            self.vacancy(&id, address)
        } else {
            self.note_move(number, left_with, *address);
            self.unused(&id, address)
        };
        self.note_rename(number, &latest_id, &id);
        self.seat((*address, last), id, number, *shares);
    }

    /// As [`Self::vacancy`], for an address that must be no leaver's either.
    fn unused(&self, id: &Id, address: &Address) -> Option<Departure> {
        let last = self.vacancy(id, address);
        if let Some(leaver) = last.as_ref().filter(|it| it.cause() == Cause::Left) {
            fail!(
                "member {id} cannot have the address with which {} left. If it was never that one's, use \
                 `treasury correct`",
                leaver.id
            );
        }
        last
    }

    fn seat_when_free(&mut self, address: Address, holding: Holding) {
        if HOLDINGS.contains(&address) || ADDRESSES.contains(&key_of(holding.id)) {
            require!(
                self.waiting.len() < MAX_WAITING,
                "too many members trade places: go by way of unused ids"
            );
            self.waiting.push((address, holding));
        } else {
            self.seat_again(address, holding);
        }
    }

    pub(crate) fn seat_again(&mut self, address: Address, holding: Holding) {
        let last = self.vacancy(&holding.id, &address);
        self.seat((address, last), holding.id, holding.number(), holding.shares);
    }

    /// Lets a snapshot of an earlier revision be searched by the id that the member had then.
    fn note_rename(&self, number: u64, from: &Id, to: &Id) {
        if from != to {
            if !RENAMES.contains(&(number, self.summary.revision)) {
                RENAMES.insert(&(number, self.summary.revision), from);
            }
            RENAMES.insert(&(number, LATEST), to);
        }
    }

    /// Lets a payment with an earlier record date follow the member with `number` to another address.
    fn note_move(&mut self, number: u64, from: Address, to: Address) {
        let revision = self.summary.revision;
        if from != to {
            if !MOVES.contains(&(number, revision)) {
                MOVES.insert(&(number, revision), &from);
            }
            MOVES.insert(&(number, LATEST), &to);
            MOVED_FROM.insert(&from, &revision);
            self.counts.moves = Added(Some(self.counts.moves() + 1));
        }
    }
}

fn succeed(number: u64, lost: Address, successor: Address) {
    STATED.insert(&lost, &Stated::Lost { number, successor });
    LOST_KEYS.insert(&(number, lost), &());
}
