//! Which addresses an import retires, and which it may bring back.
//!
//! It retires each address that a member of the sheet gives up, unless the sheet holds it. So members
//! can trade addresses, but a key that was replaced is not paid again.
//!
//! An id that comes back with another address is a new member's. The leaver's address is then not
//! retired, since they may still vote with it. But it may be a lost key of the same person, so it is
//! not given to that id again unasked.

use std::collections::{BTreeMap, HashMap, HashSet};

use marrowgate_types::Address;

use crate::{BadMembers, Cause, Former, Member, Register};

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
    pub(crate) retired: Vec<Address>,
    pub(crate) restored: Vec<Address>,
    /// Those, and the leavers' that go to their ids again, which the register never held as retired.
    pub(crate) brought_back: Vec<Address>,
}

impl Retirements {
    /// The register would refuse a retired address too, but only once it was half loaded.
    pub(crate) fn of(
        register: &Register,
        sheet: &[Member],
        replaced: Replaced,
    ) -> Result<Self, BadMembers> {
        let listed: HashMap<_, _> =
            sheet.iter().map(|member| (member.address, &member.id)).collect();
        let (present, taken): (HashSet<_>, HashSet<_>) =
            register.members.iter().map(|member| (&member.id, member.address)).unzip();
        let (mut refused, mut restored, mut unlisted) = (Vec::new(), Vec::new(), BTreeMap::new());
        let mut regained = Vec::new();
        for former in &register.former {
            let Former { address, id, cause } = former;
            let moves_back = || present.contains(id) && !taken.contains(address);
            match (cause, listed.get(address)) {
                (Cause::Removed, None) => _ = unlisted.insert(*address, id),
                (Cause::Left, Some(&to)) if to == id && moves_back() => match replaced {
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
        // A present holder's record will replace an earlier one's, and a resumed plan must agree.
        let held = register.members.iter().filter(|member| !listed.contains_key(&member.address));
        unlisted.extend(held.map(|member| (member.address, &member.id)));
        let ids: HashSet<_> = sheet.iter().map(|member| &member.id).collect();
        unlisted.retain(|_, id| ids.contains(id));
        Ok(Self { retired: unlisted.into_keys().collect(), restored, brought_back })
    }
}
