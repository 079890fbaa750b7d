//! Which addresses an import retires, and which it may bring back.
//!
//! It retires each address that a member of the sheet gives up, unless the sheet holds it. So members
//! can trade addresses, but a key that was replaced is not paid again.
//!
//! An id that comes back with another address is a new member's. The leaver's address is then not
//! retired, since they may still vote with it. But it may be a lost key of the same person, so it is
//! not given to that id again unasked.

use marrowgate_types::Address;

use crate::sides::{PackedAddress, Sides};
use crate::{BadMembers, Cause, Former};

/// What becomes of a sheet that holds an address which an earlier import replaced.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Replaced {
    /// It is refused, as one is that holds an address which a move retired.
    Refuse,
    /// That import was a mistake, and the address is brought back.
    Restore,
}

/// Each list is in the order of the addresses.
pub(crate) struct Retirements {
    pub(crate) retired: Vec<PackedAddress>,
    pub(crate) restored: Vec<Address>,
    /// Those, and the leavers' that go to their ids again, which the register never held as retired.
    pub(crate) brought_back: Vec<Address>,
}

impl Retirements {
    /// The register would refuse a retired address too, but only once it was half loaded.
    pub(crate) fn of(sides: &mut Sides, replaced: Replaced) -> Result<Self, BadMembers> {
        let (mut refused, mut restored, mut unlisted) = (Vec::new(), Vec::new(), Vec::new());
        let (mut regained, sheet) = (Vec::new(), sides.sheet());
        for former in sides.former() {
            let Former { address, id, cause } = former;
            let is_vacant = sides.holder_after(former).is_none();
            let moves_back =
                |row| sheet.id(row) == id && sides.holder_named(row).is_some() && is_vacant;
            match (cause, sides.row_after(former)) {
                // A present holder's record will replace an earlier one's, and a resumed plan must agree.
                (Cause::Removed, None) if is_vacant && sheet.with_id(id).is_some() => {
                    unlisted.push(*address);
                }
                (Cause::Left, Some(row)) if moves_back(row) => match replaced {
                    Replaced::Refuse => {
                        refused.push(Former { cause: Cause::Replaced, ..former.clone() });
                    }
                    Replaced::Restore => regained.push(*address),
                },
                (Cause::Removed | Cause::Left, _) | (_, None) => {}
                (Cause::Replaced, _) if replaced == Replaced::Restore => restored.push(*address),
                (Cause::Replaced | Cause::Moved, _) => refused.push(former.clone()),
            }
        }
        if !refused.is_empty() {
            return Err(BadMembers::Retired(refused));
        }
        restored.sort_unstable();
        let mut brought_back = [&restored[..], &regained].concat();
        brought_back.sort_unstable();
        let gives_up = |&it: &u32| sides.row_named(it).is_some() && sides.row_at(it).is_none();
        let mut retired =
            Vec::from_iter(sides.holders().filter(gives_up).map(|it| sides.packed_old_address(it)));
        retired.extend(unlisted.into_iter().map(|it| sides.pack(it)));
        retired.sort_unstable_by_key(|&it| sides.unpack(it));
        Ok(Self { retired, restored, brought_back })
    }
}
