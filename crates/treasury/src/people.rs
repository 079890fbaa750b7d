//! Whether a row that has no address is a member's, someone new, or doubtful.
//!
//! Such a row has only its id, which a program may have rewritten. Wherever the same row could have been
//! written for another person, the import is refused until its importer has said who is meant.

use marrowgate_types::Address;

use crate::accounts::loosely;
use crate::pairing::Pair;
use crate::sides::{Sides, last_by_key};
use crate::table::number;
use crate::{RowChanges, UNSTATED};

/// What an importer has said of all their rows.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Vouched {
    /// No new id without an address is the corrected id of a member who is removed.
    pub new_people: bool,
}

impl Vouched {
    /// As for a plan that is only shown.
    pub const ALL: Self = Self { new_people: true };
}

/// Why a row does not say whose it is.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Unsure {
    #[error(
        "member {id:?} has the address {present}, and a sheet changes none: write that, or leave the cell \
         empty. If they have a new key, run `treasury rekey` first, and if that address was never theirs, \
         `treasury correct`. To give the id to someone else, remove its member in one import, and add the \
         newcomer in the next"
    )]
    OtherAddress { id: String, present: Address },
    #[error(
        "{id:?} has the address of member {present:?}, and a sheet changes no id: write the id as the \
         register has it. If it is to change, run `treasury rename` first, and if that address was never \
         that member's, `treasury correct`"
    )]
    OtherId { id: String, present: String },
    #[error(
        "{id:?} has the address with which member {leaver:?} left. If they are one person, bring them back \
         with `treasury readmit`, which takes the new id as --as. Anyone else needs an address of their own"
    )]
    LeaversAddress { id: String, leaver: String },
    #[error(
        "{id:?} is an earlier id of member {present:?}: write that, or undo the change with `treasury \
         rename`. For a joiner, keep that member's row, and write `new` as the joiner's address"
    )]
    EarlierId { id: String, present: String },
    #[error(
        "member {id:?} has left, and the id may be a joiner's now. If the row is the leaver's, write their \
         address {address} in it, and for someone else, `new`{}",
        .change.map_or(String::new(), |it| format!(". If revision {it} removed them by mistake, add --undo {it}"))
    )]
    HasLeft { id: String, address: Address, change: Option<u64> },
    #[error(
        "member {id:?} may be the one whom the mistaken or unfinished import has removed from {address}. If \
         so, write that address in the row, and run `treasury rekey` afterwards if they have a new key. If \
         it is someone else, leave the row to the next import"
    )]
    JustRemoved { id: String, address: Address },
    #[error(
        "{id:?} would get a new account, but may be the corrected id of a member who is removed, such \
         as {earlier:?} at {address}. If so, run `treasury rename` first. If all who join are \
         other people than those who leave, add --new-people"
    )]
    Corrected { id: String, earlier: String, address: Address },
    #[error(
        "member {earlier:?} has left or is leaving, and {id:?} may be them. If so, write the id as the \
         register has it, and their address {address} in the row. For someone else, write `new` there"
    )]
    Returning { id: String, earlier: String, address: Address },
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
        }
    }

    /// Why a row may be someone other than the register would take it for, if it may.
    pub(crate) fn doubt(
        &self,
        &Written { id, is_bare, pair, twin }: &Written<'_>,
    ) -> Option<Unsure> {
        match (pair, twin) {
            _ if !is_bare => None,
            (Some(Pair::Added { .. }), Some(twin)) => {
                Some(Unsure::Respelt { id: id.into(), twin: twin.into() })
            }
            (_, Some(twin)) => Some(Unsure::Twin { id: id.into(), twin: twin.into() }),
            (Some(Pair::Added { .. }), None) => self.joiner(id),
            (_, None) => None,
        }
    }

    /// The same for a row that has no address, and an id that no member has.
    fn joiner(&self, id: &str) -> Option<Unsure> {
        let named = |gone| {
            let (earlier, address) = gone_as(self.sides, gone);
            (id.to_owned(), earlier.to_owned(), address)
        };
        if let Some((id, earlier, address)) = (self.gone_like)(id).map(named) {
            return Some(Unsure::Returning { id, earlier, address });
        }
        let (id, earlier, address) =
            self.removed.first().copied().filter(|_| !self.vouched.new_people).map(named)?;
        Some(Unsure::Corrected { id, earlier, address })
    }
}

/// The doubts about the rows of a whole sheet, with the most shares at stake first.
pub(crate) fn doubts(rows: &RowChanges, vouched: Vouched) -> impl Iterator<Item = Unsure> {
    let (people, sheet) = (People::of(rows, Removal::Implied, vouched), rows.sides().sheet());
    rows.pairs().filter_map(move |pair| {
        let (id, is_bare) = (sheet.id(pair.row()?), sheet.address(pair.row()?) == UNSTATED);
        people.doubt(&Written { id, is_bare, pair: Some(pair), twin: None })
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
