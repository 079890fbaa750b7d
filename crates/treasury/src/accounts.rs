//! Addresses for the members whose rows have none.
//!
//! A present member keeps theirs. Any other gets an [account](Address::of_member) of the register's, with
//! the lowest number that it has never had, in the present [stretch](crate::Restarts) of its chain. They get those in a fixed order, so the rest of an
//! interrupted import gets the numbers that it had before.

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};

use marrowgate_types::{Address, Hash};

use crate::{Member, Register, likeness};

/// Stands for the address of a row that has none.
pub const UNSTATED: Address = Address([0xff; 32]);
/// Stands for that of a row which asks for an account, though its id is or was another address's.
pub const NEW_ACCOUNT: Address = Address([0xfe; 32]);

pub(crate) fn lacks_address(member: &Member) -> bool {
    [UNSTATED, NEW_ACCOUNT].contains(&member.address)
}

/// The number of `address` among the accounts of which `guardian` is the register.
pub fn account_number(guardian: Address, address: Address) -> Option<u32> {
    address.as_member().filter(|(tag, _)| *tag == guardian.tag()).map(|(_, number)| number)
}

/// `sheet` with an address in every row. `register` is that at `guardian`, and must show every number
/// from `lowest` up that it has had.
pub fn give_accounts<'a>(
    guardian: Address,
    register: &Register,
    sheet: &'a [Member],
    lowest: u32,
) -> Cow<'a, [Member]> {
    if !sheet.iter().any(lacks_address) {
        return sheet.into();
    }
    let present: HashMap<_, _> = register.members.iter().map(|it| (&it.id, it.address)).collect();
    let (mut sheet, mut joiners) = (sheet.to_vec(), Vec::new());
    for (at, row) in sheet.iter_mut().enumerate().filter(|(_, row)| lacks_address(row)) {
        // A row that asks for an account has one after the first import, and then keeps it.
        let keeps =
            |it: &&Address| row.address == UNSTATED || account_number(guardian, **it).is_some();
        match present.get(&row.id).filter(keeps) {
            Some(&address) => row.address = address,
            None => joiners.push(at as u32),
        }
    }
    let (members, former) = (register.members.iter().chain(&sheet), register.former.iter());
    let addresses = members.map(|it| it.address).chain(former.map(|it| it.address));
    let used: HashSet<_> = addresses.filter_map(|it| account_number(guardian, it)).collect();
    let free = (lowest.max(1)..).filter(|number| !used.contains(number));
    let joiners = in_order_of_joining(&|row| &sheet[row as usize].id, joiners.into_iter());
    let sponsor = Address::of_member(guardian, 0);
    for (at, number) in joiners.zip(free) {
        sheet[at as usize].address = sponsor.with_number(number);
    }
    sheet.into()
}

/// These `rows` of a sheet, in the order in which they get accounts. That is by the hashes of their ids,
/// by which the register also keeps its members, so loading appends to both of its lists.
pub(crate) fn in_order_of_joining<'a, Rows: Iterator<Item = u32>>(
    id: &dyn Fn(u32) -> &'a str,
    rows: Rows,
) -> impl Iterator<Item = u32> + use<Rows> {
    let hash = |row: u32| Hash::of(id(row).as_bytes());
    // Four bytes of the hash nearly always decide, and take an eighth of the memory.
    let mut rows =
        Vec::from_iter(rows.map(|row| (u32::from_be_bytes(hash(row).0.as_chunks().0[0]), row)));
    rows.sort_unstable_by(|one, other| {
        one.0.cmp(&other.0).then_with(|| hash(one.1).cmp(&hash(other.1)))
    });
    rows.into_iter().map(|(_, row)| row)
}

/// What ids share if one may be a slip for the other. A spreadsheet drops the zeros in front of a number.
pub(crate) fn loosely(id: &str) -> String {
    likeness(id).trim_start_matches('0').to_owned()
}
