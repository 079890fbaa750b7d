//! The first import of a new treasury, planned in eight bytes for each member.
//!
//! It is the same import as [`ImportPlan::first`](crate::ImportPlan::first) gives, so an interrupted one
//! can be resumed by that. But nothing is compared with a register or reviewed, so no row is copied,
//! and each chunk is cut again when it is sent.

use marrowgate_treasury_types::leaf_of;
use marrowgate_types::{Address, Units};

use crate::accounts::{account_number, in_order_of_joining};
use crate::merkle::Tree;
use crate::packing::Packing;
use crate::{Change, Chunk, Member, RegisterAction, Roster};

/// The import of a sheet into a register that has never had a member.
#[derive(Debug)]
pub struct FirstImport<'a> {
    members: &'a Roster,
    /// In the order of the addresses: each row, and the number of its account or 0 if it has an address.
    order: Vec<(u32, u32)>,
    sponsor: Address,
    packing: Packing,
    tree: Tree,
}

impl<'a> FirstImport<'a> {
    /// `members` must have been [checked](crate::plan::check_one). `register` matters only if one lacks an address.
    pub(crate) fn new(members: &'a Roster, register: Address, first_run: Units) -> Self {
        let rows = || 0..members.len();
        let mut used =
            Vec::from_iter(rows().filter_map(|row| account_number(register, members.address(row))));
        used.sort_unstable();
        let free = (1..).filter(|number| used.binary_search(number).is_err());
        let joiners = rows().filter(|&row| members.lacks_address(row));
        let mut order = Vec::with_capacity(rows().len());
        order.extend(in_order_of_joining(&|row| members.id(row), joiners).zip(free));
        order.extend(rows().filter(|&row| !members.lacks_address(row)).map(|row| (row, 0)));
        let sponsor = Address::of_member(register, 0);
        order.sort_unstable_by_key(|&place| address_at(members, sponsor, place));
        let packing = Packing::of_new(rows().len(), first_run, true);
        let mut import = Self { members, order, sponsor, packing, tree: Tree::new(Vec::new()) };
        import.tree = Tree::new(import.changes().map(|it| leaf_of(&it)).collect());
        import
    }

    fn changes(&self) -> impl Iterator<Item = Vec<Change>> {
        self.packing.cut(self.order.iter().map(|&place @ (row, _)| {
            let address = address_at(self.members, self.sponsor, place);
            Change::Add(Member { address, ..self.members.member(row) })
        }))
    }

    /// What the officer approves.
    pub(crate) fn action(&self) -> RegisterAction {
        RegisterAction::Import { revision: 0, root: self.tree.root(), chunks: self.tree.chunks }
    }

    pub(crate) fn chunk_count(&self) -> usize {
        self.tree.chunks as usize
    }

    pub(crate) fn chunks(&self) -> impl Iterator<Item = Chunk> {
        let chunk = |(index, changes)| Chunk { index, changes, proof: self.tree.proof(index) };
        (0..).zip(self.changes()).map(chunk)
    }
}

fn address_at(members: &Roster, sponsor: Address, (row, number): (u32, u32)) -> Address {
    if number == 0 { members.address(row) } else { sponsor.with_number(number) }
}

#[cfg(test)]
mod tests {
    use marrowgate_types::{Hash, encode};
    use proptest::prelude::*;

    use super::*;
    use crate::{ImportPlan, NEW_ACCOUNT, Register, UNSTATED, give_accounts};

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]
        #[test]
        fn it_is_the_import_that_resumes_it(count in prop_oneof![0..20u32, 1_990..2_200u32], seed: u64) {
            let (register, first_run) = (Address([7; 32]), Units(2_000));
            let member = |number: u32| {
                let random = Hash::of(&encode(&(seed, number))).0;
                let address = match random[0] % 5 {
                    0 => Address(random),
                    1 => Address::of_member(register, number + 1),
                    2 => NEW_ACCOUNT,
                    _ => UNSTATED,
                };
                Member { id: format!("m{number}"), address, shares: random[1].into() }
            };
            let members = Vec::from_iter((0..count).map(member));
            let addressed = give_accounts(register, &Register::default(), &members, 1);
            let plan = ImportPlan::first(&addressed).unwrap().fitted(first_run);
            let roster = Roster::of(&members).unwrap();
            let first = FirstImport::new(&roster, register, first_run);
            prop_assert_eq!(first.action(), plan.action());
            prop_assert!(first.chunks().eq(plan.additions()));
        }
    }
}
