//! The changes of an id or an address. Each comes with its reason, so nothing here is inferred.
//!
//! Shares, dividends and votes stay with the member's number. Only a lost key gets a successor.
//!
//! A correction to a retired address contradicts the board's earlier statement, and either may be the mistake.
//! So the address is in use only while that correction stands. Afterwards it is retired again, and nobody's.

use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{Cause, LEAVER_LOST_KEY, Member, NOBODY, Payee, Stated, Who};
use treasury_core::layout::{
    ADDRESSES, Departure, FORMER, HOLDINGS, Holding, LATEST, LOST_KEYS, MOVED_FROM, MOVES, RENAMES,
    STATED, key_of,
};
use treasury_core::{Added, Id};

use crate::members::{Edit, check_id, find, hand_over, stored_id};
use crate::{REGISTER, owners};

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

    pub(crate) fn lose(&mut self, id: &str, lost: Address) {
        let known = REGISTER.identity(&Who::Id(id.into())).filter(|it| !it.is_unknown);
        let number = known.unwrap_or_else(|| fail!("member {id} is not in the register")).number;
        // A leaver may have no address, and the key's cash-outs then wait.
        let successor = if let Payee::At(address) = REGISTER.payee(id) { address } else { NOBODY };
        require!(
            !HOLDINGS.contains(&lost),
            "this address is still in a row: give that member another first"
        );
        require!(lost != successor, "member {id} left with this address. {LEAVER_LOST_KEY}");
        let last = FORMER.get(&lost).or_fail("no member has ever had this address");
        owners::give(lost, number, stored_id(id), self.moment);
        if !last.cause.retires() {
            self.note_taken(&lost, &last, number);
            FORMER.insert(&lost, &Departure { cause: Cause::Moved, ..last });
        }
        succeed(number, lost, successor);
    }

    pub(crate) fn correct(&mut self, id: &str, to: Address) {
        let (from, holding) = find(id);
        let number = holding.number();
        if from == to {
            note_corrected(&to, false);
            return;
        }
        owners::take_back(from, number, self.moment);
        note_corrected(&to, REGISTER.is_retired(&to));
        let cause = if note_corrected(&from, false) { Cause::Moved } else { Cause::Removed };
        // A correction may have taken the address from a leaver, who then has it again.
        let has_stayed_away = |last: &Departure| {
            last.cause() == Cause::Left
                && last.number() != number
                && MOVES.get(&(last.number(), LATEST)).is_none_or(|it| it == from)
        };
        let leaver = FORMER.get(&from).filter(has_stayed_away);
        let passing = self.vacate(&from, &holding, cause);
        if let Some(leaver) = leaver {
            hand_over(&from, self.moment, &passing);
            FORMER.insert(&from, &leaver);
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
        if let Some(last) = FORMER.get(&address).filter(|it| it.cause.retires())
            && STATED.get(&address) == Some(Stated::BroughtBack)
        {
            owners::give(address, holding.number(), holding.id, self.moment);
            hand_over(&address, self.moment, &last);
            FORMER.remove(&address);
        }
        let last = self.vacancy(&holding.id, &address);
        last.iter().for_each(|last| self.note_taken(&address, last, holding.number()));
        self.seat((address, last), holding.id, holding.number(), holding.shares);
    }

    /// Has a payment with an earlier record date look at a leaver's `address`, which goes to the member with `number`.
    fn note_taken(&mut self, address: &Address, last: &Departure, number: u64) {
        if last.cause() == Cause::Left && last.number() != number {
            self.note_left(address);
        }
    }

    fn note_left(&mut self, address: &Address) {
        MOVED_FROM.insert(address, &self.summary.revision);
        self.counts.moves = Added(Some(self.counts.moves() + 1));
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
            self.note_left(&from);
        }
    }
}

fn succeed(number: u64, lost: Address, successor: Address) {
    STATED.insert(&lost, &Stated::Lost { number, successor });
    LOST_KEYS.insert(&(number, lost), &());
}

/// Notes that a row is corrected to `address` or away from it, and says whether that was ever retired.
fn note_corrected(address: &Address, is_retired: bool) -> bool {
    let was_retired = is_retired || STATED.get(address) == Some(Stated::BroughtBack);
    STATED.insert(address, if was_retired { &Stated::BroughtBack } else { &Stated::Corrected });
    was_retired
}
