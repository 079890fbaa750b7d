//! Leaves out of a register and a sheet the members who have no bearing on an import.
//!
//! Those are the ones whose row is the same in both, whose address no other row has, and whose id and
//! address nobody has ever given up. The plan between the rest is that between the wholes, so the memory
//! of an import follows its changes and not the register.

use std::collections::HashSet;

use marrowgate_types::Address;

use crate::accounts::give_accounts_but;
use crate::{
    BadMembers, ImportPlan, Member, NEW_ACCOUNT, Register, Replaced, Roster, Totals, UNSTATED,
    account_number,
};

/// Is shown each member of a register in turn.
pub(crate) struct Narrowing<'a> {
    guardian: Address,
    sheet: &'a Roster,
    register: Register,
    former_ids: HashSet<String>,
    former_addresses: HashSet<Address>,
    /// By the sheet's rows.
    is_left_out: Vec<bool>,
    /// The accounts of those who are left out.
    numbers: Vec<u32>,
    totals: Totals,
}

impl<'a> Narrowing<'a> {
    /// The `register` at `guardian` has all but its members so far.
    pub(crate) fn new(guardian: Address, register: Register, sheet: &'a Roster) -> Self {
        let (former_ids, former_addresses) =
            register.former.iter().map(|it| (it.id.clone(), it.address)).unzip();
        let (is_left_out, (numbers, totals)) =
            (vec![false; sheet.len() as usize], Default::default());
        Self {
            guardian,
            sheet,
            register,
            former_ids,
            former_addresses,
            is_left_out,
            numbers,
            totals,
        }
    }

    /// Whether another row, or a departure, has this member's address or id.
    pub(crate) fn is_entangled(&self, Member { id, address, .. }: &Member) -> bool {
        self.sheet.with_address(*address).is_some_and(|row| self.sheet.id(row) != id)
            || self.former_ids.contains(id)
            || self.former_addresses.contains(address)
    }

    pub(crate) fn add(&mut self, old: Member) {
        self.totals.members += 1;
        self.totals.shares += u128::from(old.shares);
        let number = account_number(self.guardian, old.address);
        let is_same = |&row: &u32| {
            let Member { address, shares, .. } = self.sheet.member(row);
            let keeps = address == UNSTATED || (address == NEW_ACCOUNT && number.is_some());
            shares == old.shares && (keeps || address == old.address)
        };
        match self.sheet.with_id(&old.id).filter(is_same).filter(|_| !self.is_entangled(&old)) {
            Some(row) => {
                self.is_left_out[row as usize] = true;
                self.numbers.extend(number);
            }
            None => self.register.members.push(old),
        }
    }

    pub(crate) fn plan(mut self, replaced: Replaced) -> Result<ImportPlan, BadMembers> {
        let rows = (0..self.sheet.len()).filter(|&row| !self.is_left_out[row as usize]);
        let sheet = Vec::from_iter(rows.map(|row| self.sheet.member(row)));
        self.numbers.sort_unstable();
        let is_taken = |number| self.numbers.binary_search(&number).is_ok();
        let sheet = give_accounts_but(self.guardian, &self.register, &sheet, 1, is_taken)?;
        Ok(ImportPlan::between(&self.register, &sheet, replaced)?.within(self.totals))
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::btree_map;
    use proptest::prelude::*;

    use super::*;
    use crate::{Cause, Former, give_accounts};

    const GUARDIAN: Address = Address([77; 32]);

    fn address(code: u8) -> Address {
        match code {
            0..6 => Address([code + 1; 32]),
            6..12 => Address::of_member(GUARDIAN, (code - 5).into()),
            12 => NEW_ACCOUNT,
            _ => UNSTATED,
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]
        #[test]
        fn the_plan_is_that_between_the_wholes(
            held in btree_map(0..9u8, 0..12u8, 0..9),
            left in btree_map(0..12u8, (0..9u8, 0..4usize), 0..3),
            edits in btree_map(0..9u8, prop::option::of((0..15u8, 1..3u64)), 0..4),
            is_blank: [bool; 9],
            restores: bool,
        ) {
            let mut taken = HashSet::new();
            let held = Vec::from_iter(held.into_iter().filter(|(_, code)| taken.insert(*code)));
            let member = |id: u8, (code, shares)| Member { id: id.to_string(), address: address(code), shares };
            let causes = [Cause::Left, Cause::Removed, Cause::Replaced, Cause::Moved];
            let former = left.into_iter().map(|(code, (id, cause))| {
                Former { address: address(code), id: id.to_string(), cause: causes[cause] }
            });
            let members = Vec::from_iter(held.iter().map(|&(id, code)| member(id, (code, 1))));
            let row = |id: u8| {
                let old = held.iter().find(|it| it.0 == id);
                let old = old.map(|it| (if is_blank[usize::from(id)] { 13 } else { it.1 }, 1));
                Some(member(id, edits.get(&id).copied().unwrap_or(old)?))
            };
            let sheet = Vec::from_iter((0..9).filter_map(row));
            let replaced = if restores { Replaced::Restore } else { Replaced::Refuse };
            let bare = Register { revision: 3, members: Vec::new(), former: former.collect() };
            let narrowed = Roster::of(&sheet).and_then(|roster| {
                let mut narrowing = Narrowing::new(GUARDIAN, bare.clone(), &roster);
                members.iter().for_each(|it| narrowing.add(it.clone()));
                narrowing.plan(replaced)
            });
            let register = Register { members, ..bare };
            let whole = give_accounts(GUARDIAN, &register, &sheet, 1)
                .and_then(|sheet| ImportPlan::between(&register, &sheet, replaced));
            let facts = |plan: ImportPlan| (plan.action(), plan.difference(), plan.review().clone());
            prop_assert_eq!(narrowed.ok().map(facts), whole.ok().map(facts));
        }
    }
}
