//! Whose the rows of the first release's snapshots are.
//!
//! That release knew a member only by their id, and recorded only the last id to leave each address.
//! An import that gave a member another address left the same record as one that gave a leaver's id
//! to a newcomer. So a row is taken for someone's only where the record ties their address to it.

use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::Who;

use crate::identity::Person;
use crate::layout::{ALIASES, Holding, PASTS, Register, Seat, TRACES, key_of};

/// What a row is wanted for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// Only to be shown, for which the likeliest reading of the record will do.
    Statement,
    /// To be counted.
    Vote,
}

/// The addresses that one id had under the first release.
#[data]
#[derive(Default)]
pub struct Past {
    /// Its last, if it was still a member's, or else the first after that of which there is a record.
    pub stayed_at: Option<Address>,
    /// Those that a move retired.
    pub moved_from: Vec<Address>,
    /// Those at which it was taken out, and that nobody has.
    pub vacant: Vec<Address>,
    /// Those at which it was taken out, and that another id has.
    pub passed: Vec<Address>,
    /// Whether an import retired one.
    pub was_replaced: bool,
    /// The revision at which the register's last import began.
    pub last_import: Option<u64>,
    /// The last of that release's retired addresses to which the officers have moved the member back.
    pub vouched: Option<Address>,
}

impl Past {
    /// The address that it had last, if that can be told.
    pub fn home(&self) -> Option<Address> {
        self.stayed_at.or(match (&self.vacant[..], &self.passed[..]) {
            ([only], _) | ([], [only]) => Some(*only),
            _ => None,
        })
    }

    /// Whether the record shows only moves, and not where they led. Its correction was then replaced.
    pub fn has_vanished(&self) -> bool {
        self.ends() == 0
    }

    fn ends(&self) -> usize {
        usize::from(self.stayed_at.is_some()) + self.vacant.len() + self.passed.len()
    }

    /// Whether the record shows only moves between its addresses.
    fn is_unbroken(&self) -> bool {
        !self.was_replaced && self.ends() <= 1
    }

    /// The address that it had first, if that can be told. Only there can it have corrected another.
    fn origin(&self) -> Option<Address> {
        match self.moved_from[..] {
            _ if !self.is_unbroken() => None,
            [] => self.home(),
            [only] => Some(only),
            _ => None,
        }
    }

    /// Whether the id's row at `address` in `kept`, which has this revision, is that of whoever had it last.
    fn reaches(&self, address: Address, kept: Register, revision: u64, purpose: Purpose) -> bool {
        // One import cannot both drop an id and reuse it, but it can shift ids along the addresses.
        let came_by_one_import = |home| {
            self.last_import == Some(revision)
                && self.vacant.iter().all(|left| *left == home)
                && kept.holding(&Who::Address(home)).is_none()
        };
        // An import since may have corrected the id and reused it, and a move replaced the record of that.
        let may_go_by_moves =
            purpose == Purpose::Statement || self.last_import.is_none_or(|it| it < revision);
        self.home() == Some(address)
            || may_go_by_moves && self.is_unbroken() && self.moved_from.contains(&address)
            || self.home().is_some_and(came_by_one_import)
    }
}

impl Register {
    /// The row of `person` in a snapshot of the first release. `own` is the one with their number.
    pub(crate) fn first_row_in(
        self,
        kept: Self,
        revision: u64,
        person: &Person,
        own: Option<Seat>,
        purpose: Purpose,
    ) -> Option<Seat> {
        if own.as_ref().is_some_and(|(address, _)| person.address == Some(*address)) {
            return own;
        }
        let past = PASTS.at(self.0).get(&person.number);
        if let Some(address) = past.as_ref().and_then(|past| past.vouched)
            && let Some(seat) = kept.holding(&Who::Address(address))
            && self.is_unclaimed(&seat.1)
        {
            return Some(seat);
        }
        // An id that nobody is known to have had since stands for its row.
        if past.is_none() && person.address.is_none() {
            return own;
        }
        let is_theirs = |past: Option<&Past>, &(address, _): &Seat| {
            past.is_some_and(|past| past.reaches(address, kept, revision, purpose))
                || self
                    .departure(&address)
                    .is_some_and(|last| last.number() == person.number && last.time_ms().is_some())
        };
        // Two rows of one snapshot are two people, so nobody's is inferred beside one with their id.
        if let Some(seat) = own {
            return is_theirs(past.as_ref(), &seat).then_some(seat);
        }
        let home = past.as_ref().and_then(Past::home);
        let aliases = ALIASES.at(self.0).get(&person.number).unwrap_or_default();
        for alias in aliases.iter().filter(|alias| alias.number != person.number) {
            let Some(seat) = kept.row_of(alias.number, &alias.id) else { continue };
            let earlier = PASTS.at(self.0).get(&alias.number);
            let went_elsewhere =
                earlier.as_ref().and_then(Past::home).is_some_and(|it| Some(it) != home);
            if !went_elsewhere && is_theirs(earlier.as_ref(), &seat) {
                return Some(seat);
            }
        }
        // An id that has vanished was corrected, and its record replaced by that of the new one.
        let seat = kept.holding(&Who::Address(past?.origin()?));
        seat.filter(|(_, it)| {
            !PASTS.at(self.0).contains(&it.number()) && !self.has_row_or_trace(it)
        })
    }

    /// Whether the record leads from this row to no member and to no leaver.
    fn is_unclaimed(self, holding: &Holding) -> bool {
        let past = PASTS.at(self.0).get(&holding.number());
        past.map_or_else(|| !self.has_row_or_trace(holding), |past| past.has_vanished())
    }

    fn has_row_or_trace(self, holding: &Holding) -> bool {
        let number = holding.number();
        self.row_of(number, &holding.id).is_some()
            || TRACES.at(self.0).get(&key_of(holding.id)).is_some_and(|it| it.number == number)
    }
}
