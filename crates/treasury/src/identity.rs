//! Refuses a sheet that would change an id or an address.
//!
//! Such a row looks the same whether it corrects a slip, replaces a lost key or means another person. Only
//! the board knows, and it says so by command. The register refuses these rows too, but only once it is half loaded.

use crate::sides::Sides;
use crate::table::number;
use crate::{BadMembers, Cause, Unsure};

/// Fails unless each of these `rows` is a member's with their id and address, a leaver's with both, or has an
/// address that is nobody's and an id that no member has.
pub(crate) fn check(sides: &Sides, rows: impl Iterator<Item = u32>) -> Result<(), BadMembers> {
    let vacant = sides.former().iter().filter(|it| sides.holder_after(it).is_none());
    let taken = vacant.filter_map(|it| Some((it, sides.row_after(it)?)));
    let retired =
        Vec::from_iter(taken.clone().filter(|it| it.0.cause.retires()).map(|it| it.0.clone()));
    if !retired.is_empty() {
        return Err(BadMembers::Retired(retired));
    }
    let id = |row| sides.sheet().id(row).to_owned();
    let of_members = rows.filter_map(|row| match (sides.holder_named(row), sides.holder_at(row)) {
        (Some(named), at) if at != Some(named) => {
            Some(Unsure::OtherAddress { id: id(row), present: sides.old_address(named) })
        }
        (None, Some(at)) => Some(Unsure::OtherId { id: id(row), present: sides.old_id(at).into() }),
        _ => None,
    });
    let of_leavers = taken.filter(|&(it, row)| {
        it.cause == Cause::Left
            && sides.holder_named(row).is_none()
            && sides.sheet().id(row) != it.id
    });
    let of_leavers =
        of_leavers.map(|(it, row)| Unsure::LeaversAddress { id: id(row), leaver: it.id.clone() });
    match BadMembers::unless_sure(of_members.chain(of_leavers)) {
        Err(BadMembers::Unsure { first: Unsure::OtherId { id, present }, .. })
            if is_rewritten(&present, &id) =>
        {
            Err(BadMembers::Rewritten { old: present, new: id })
        }
        checked => checked,
    }
}

/// Whether `new` is the number `old` in a format, as `1207.0` is. Nobody should be advised to rename to that.
fn is_rewritten(old: &str, new: &str) -> bool {
    let value = number::parse(new, None).ok().filter(|_| !number::is_digits(new));
    number::is_digits(old) && value.is_some_and(|it| old.parse() == Ok(it.value))
}
