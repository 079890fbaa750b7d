//! Who each row of an import is: a member, someone new, or doubtful.
//!
//! A sheet has no members' numbers, so the register goes by ids and addresses, as [`pairing`](crate::pairing)
//! does. Money, votes and statements then follow that choice. Wherever the same row could have been
//! written for another person, the import is refused until its importer has said who is meant.

use std::collections::HashMap;

use marrowgate_types::Address;

use crate::accounts::loosely;
use crate::pairing::Pair;
use crate::sides::{Sides, last_by_key};
use crate::table::number;
use crate::{Cause, RowChanges, UNSTATED};

/// What an importer has said of all their rows.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Vouched {
    /// Each member who gets another address is still the same person.
    pub same_people: bool,
    /// No new id without an address is the corrected id of a member who is removed.
    pub new_people: bool,
}

impl Vouched {
    /// Both, as for a plan that is only shown.
    pub const ALL: Self = Self { same_people: true, new_people: true };
}

/// Why a row may be someone other than the register would take it for.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Unsure {
    #[error(
        "member {0:?} gets another address, and their money and votes would follow. If each such member \
         is the same person as before, add --same-people. To give an id to someone else, remove its \
         member in one import, and add the newcomer in the next"
    )]
    Moved(String),
    #[error(
        "{id:?} would get a new account, but may be the corrected id of a member who is removed, such \
         as {earlier:?} at {address}. If so, write that member's address in the row. If all who join are \
         other people than those who leave, add --new-people"
    )]
    Corrected { id: String, earlier: String, address: Address },
    #[error(
        "member {earlier:?} has left or is leaving, and {id:?} may be them. If so, write their address \
         {address} in the row. For someone else, write `new` there"
    )]
    Returning { id: String, earlier: String, address: Address },
    #[error(
        "member {0:?} has left, and the id may be a joiner's now. In the row, write the last address that \
         `treasury statement` shows, or for someone else leave the row to the next import. If the \
         mistaken import removed each such member, \
         add --same-people instead, and leave any change of an address to the next import"
    )]
    MayHaveLeft(String),
    #[error(
        "member {id:?} says `new`, but may be the one whom the mistaken import removed from {address}. If \
         so, write that address in the row. If it is someone else, leave the row to the next import"
    )]
    MayHaveJoined { id: String, address: Address },
    #[error(
        "an import has moved member {id:?} from {earlier}, and a row with no address would leave them at \
         {present}. That may be the mistake which you are undoing, so write the right address in the row"
    )]
    MayBeMisplaced { id: String, earlier: Address, present: Address },
    #[error(
        "member {id:?} is not in the register, but {twin:?} is: write the id as it is there. For a new \
         member with this id, give an address, or write `new` as their address"
    )]
    Respelt { id: String, twin: String },
    #[error(
        "{id:?} may mean {twin:?}, who is another member, since programs change zeros and case. Give \
         each of them a row, with their present shares if those stay"
    )]
    Twin { id: String, twin: String },
}

/// Who a row is.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Person {
    /// A present or former member, who keeps their number.
    Member,
    New,
    Doubtful(Unsure),
}

/// A row as its author wrote it, and what the register would make of it.
pub(crate) struct Written<'a> {
    pub(crate) id: &'a str,
    /// Whether it has neither an address nor `new`.
    pub(crate) is_bare: bool,
    /// None if it changes nothing.
    pub(crate) pair: Option<Pair>,
    /// A present member whom it may mean by another spelling. A whole sheet has a row for each of those.
    pub(crate) twin: Option<&'a str>,
}

/// How a sheet removes members.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Removal {
    /// It lacks them, just as it does once their id is corrected.
    Implied,
    /// It says so in a row of their own.
    Stated,
}

type FindById<'a> = dyn Fn(&str) -> Option<u32> + 'a;

/// Those whom the rows of one import may be taken for.
pub(crate) struct People<'a> {
    sides: &'a Sides,
    vouched: Vouched,
    /// The holders who are removed.
    removed: Vec<u32>,
    /// Finds one of those or, numbered after the holders, someone who left earlier.
    gone_like: Box<FindById<'a>>,
    /// By their ids, the addresses of those whom an unfinished import has taken out.
    awaited: HashMap<&'a str, Address>,
    /// How many of those who have left had each id, and the address of one.
    leavers: HashMap<&'a str, (usize, Address)>,
}

impl<'a> People<'a> {
    pub(crate) fn of(rows: &'a RowChanges, removal: Removal, vouched: Vouched) -> Self {
        let sides = rows.sides();
        let removed = rows.pairs().filter(|it| it.row().is_none()).filter_map(Pair::holder);
        let removed = Vec::from_iter(removed);
        // Only a whole sheet shows by a row at a leaver's address that no other row is theirs.
        let left = (sides.holders().end..).zip(sides.former()).filter(move |(_, it)| {
            !it.cause.retires() && (removal == Removal::Stated || sides.row_after(it).is_none())
        });
        let (mut awaited, mut leavers) = (HashMap::new(), HashMap::new());
        for (_, it) in left.clone().filter(|(_, it)| sides.holder_after(it).is_none()) {
            awaited.extend((it.cause == Cause::Removed).then_some((&*it.id, it.address)));
            leavers.entry(&*it.id).or_insert((0, it.address)).0 += 1;
        }
        let gone = left.map(|it| it.0).chain(removed.clone());
        let by = |key: fn(&str) -> String| {
            let find = last_by_key(gone.clone(), move |it| key(gone_as(sides, it).0));
            move |id: &str| find(&key(id))
        };
        let (by_spelling, by_unbroken) = (by(spelling), by(unbroken));
        Self {
            sides,
            vouched,
            removed,
            gone_like: Box::new(move |id| by_spelling(id).or_else(|| by_unbroken(id))),
            awaited,
            leavers,
        }
    }

    pub(crate) fn who(&self, written: &Written<'_>) -> Person {
        let (&Written { id, is_bare, pair, twin }, sides) = (written, self.sides);
        let moved = || match self.vouched.same_people {
            true => Person::Member,
            false => Person::Doubtful(Unsure::Moved(id.into())),
        };
        match (pair, twin.filter(|_| is_bare)) {
            (Some(Pair::Added { .. }), Some(twin)) => {
                Person::Doubtful(Unsure::Respelt { id: id.into(), twin: twin.into() })
            }
            (_, Some(twin)) => Person::Doubtful(Unsure::Twin { id: id.into(), twin: twin.into() }),
            (Some(Pair::Added { .. }), None) if is_bare => self.joiner(id),
            (Some(Pair::Added { row }), None) => match self.awaited.get(id) {
                Some(&address) if address != sides.new_address(row) => moved(),
                _ if sides.was_given_up(sides.new_address(row)) => Person::Member,
                _ => Person::New,
            },
            (Some(Pair::Changed { holder, row }), None) if sides.row_at(holder) != Some(row) => {
                moved()
            }
            (Some(Pair::Changed { .. } | Pair::Removed { .. }) | None, None) => Person::Member,
        }
    }

    /// Who a row is that has no address, and an id that no member has.
    fn joiner(&self, id: &str) -> Person {
        let named = |gone| {
            let (earlier, address) = gone_as(self.sides, gone);
            (id.to_owned(), earlier.to_owned(), address)
        };
        if let Some((id, earlier, address)) = (self.gone_like)(id).map(named) {
            return Person::Doubtful(Unsure::Returning { id, earlier, address });
        }
        match self.removed.first().copied().filter(|_| !self.vouched.new_people).map(named) {
            Some((id, earlier, address)) => {
                Person::Doubtful(Unsure::Corrected { id, earlier, address })
            }
            None => Person::New,
        }
    }

    /// The address with which the only leaver to have had this very id left.
    pub(crate) fn sole_leaver(&self, id: &str) -> Option<Address> {
        self.leavers.get(id).filter(|(count, _)| *count == 1).map(|&(_, address)| address)
    }
}

/// The doubts about the rows of a whole sheet, with the most shares at stake first.
pub(crate) fn doubts(rows: &RowChanges, vouched: Vouched) -> impl Iterator<Item = Unsure> {
    let (people, sheet) = (People::of(rows, Removal::Implied, vouched), rows.sides().sheet());
    rows.pairs().filter_map(move |pair| {
        let (id, is_bare) = (sheet.id(pair.row()?), sheet.address(pair.row()?) == UNSTATED);
        match people.who(&Written { id, is_bare, pair: Some(pair), twin: None }) {
            Person::Doubtful(why) => Some(why),
            Person::Member | Person::New => None,
        }
    })
}

/// The id and the address of a holder or, numbered after those, of someone who left earlier.
fn gone_as(sides: &Sides, gone: u32) -> (&str, Address) {
    match gone.checked_sub(sides.holders().end).map(|at| &sides.former()[at as usize]) {
        Some(former) => (&former.id, former.address),
        None => (sides.old_id(gone), sides.old_address(gone)),
    }
}

/// What ids share if a program may have made one of the other, as with `00417`, `'417` and `417.0`, or
/// `M-17` and `m 017`. That is their words and numbers, with a space between each two.
pub(crate) fn spelling(id: &str) -> String {
    if let Ok(number) = number::parse(id.trim_matches(|c: char| !c.is_alphanumeric()), None) {
        return number.value.to_string();
    }
    let letters = Vec::from_iter(loosely(id).chars());
    let kind = |c: &char| (c.is_numeric(), c.is_alphanumeric());
    let runs = letters.chunk_by(|one, next| kind(one) == kind(next));
    let parts = runs.filter(|run| run[0].is_alphanumeric()).map(|run| {
        let zeros = run[..run.len() - 1].iter().take_while(|&&c| c == '0').count();
        String::from_iter(&run[zeros..])
    });
    Vec::from_iter(parts).join(" ")
}

/// What ids share that differ only in their signs and spaces, as `O'Brien` and `OBrien` do.
pub(crate) fn unbroken(id: &str) -> String {
    loosely(&id.replace(|c: char| !c.is_alphanumeric(), ""))
}

#[cfg(test)]
mod tests;
