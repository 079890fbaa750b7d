//! Which addresses an import retires, and which it may bring back.
//!
//! It retires each address that a member of the sheet has or has left, unless the sheet holds it.
//! So members can trade addresses and one who leaves can come back, but a key that was replaced is
//! not paid again, even if its member was out of the register in between.

use std::collections::{BTreeMap, HashSet};

use marrowgate_types::Address;

use crate::{BadMembers, Cause, Member, Register};

/// What becomes of a sheet that holds an address which an earlier import replaced.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Replaced {
    /// It is refused, as one is that holds an address which a move retired.
    Refuse,
    /// That import was a mistake, and the address is brought back.
    Restore,
}

/// Both lists are in the order of the addresses.
pub(crate) struct Retirements {
    pub(crate) retired: Vec<Address>,
    pub(crate) restored: Vec<Address>,
}

impl Retirements {
    /// The register would refuse a retired address too, but only once it was half loaded.
    pub(crate) fn of(
        register: &Register,
        sheet: &[Member],
        replaced: Replaced,
    ) -> Result<Self, BadMembers> {
        let listed: HashSet<_> = sheet.iter().map(|member| member.address).collect();
        let (mut refused, mut restored, mut unlisted) = (Vec::new(), Vec::new(), BTreeMap::new());
        for former in &register.former {
            match (former.cause, listed.contains(&former.address)) {
                (Cause::Removed, false) => _ = unlisted.insert(former.address, &former.id),
                (Cause::Removed, true) | (_, false) => {}
                (Cause::Replaced, true) if replaced == Replaced::Restore => {
                    restored.push(former.address);
                }
                (Cause::Replaced | Cause::Moved, true) => refused.push(former.clone()),
            }
        }
        if !refused.is_empty() {
            return Err(BadMembers::Retired(refused));
        }
        restored.sort_unstable();
        // A present holder's record will replace an earlier one's, and a resumed plan must agree.
        let held = register.members.iter().filter(|member| !listed.contains(&member.address));
        unlisted.extend(held.map(|member| (member.address, &member.id)));
        let ids: HashSet<_> = sheet.iter().map(|member| &member.id).collect();
        unlisted.retain(|_, id| ids.contains(id));
        Ok(Self { retired: unlisted.into_keys().collect(), restored })
    }
}
