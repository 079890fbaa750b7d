//! Leaves out of a register and a sheet the members who have no bearing on an import.
//!
//! Those are the ones whose row is the same in both, whose address no other row has, and whose id and
//! address nobody has ever given up. The plan between the rest is that between the wholes, so the memory
//! of an import follows its changes and not the register.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use marrowgate_types::Address;

use crate::accounts::{in_order_of_joining, lacks_address};
use crate::plan::{check_one, unchosen};
use crate::sides::Sides;
use crate::{
    BadMembers, ImportPlan, Member, Register, Review, Roster, RowChanges, Totals, UNSTATED,
    identity,
};

/// Is shown each member of a register in turn.
pub(crate) struct Narrowing {
    revision: u64,
    sides: Sides,
    former_ids: HashSet<String>,
    former_addresses: HashSet<Address>,
    /// Rows of the sheet.
    left_out: Numbers,
    /// The accounts that anyone has or had.
    used: Numbers,
    /// The lowest that a joiner may get.
    first_account: u32,
    totals: Totals,
}

impl Narrowing {
    /// The `register` at `guardian` has all but its members so far.
    pub(crate) fn new(guardian: Address, register: Register, sheet: Arc<Roster>) -> Self {
        let (former_ids, former_addresses) =
            register.former.iter().map(|it| (it.id.clone(), it.address)).unzip();
        let (revision, sides) = (register.revision, Sides::new(guardian, register.former, sheet));
        let (left_out, used, totals) = Default::default();
        Self {
            revision,
            sides,
            former_ids,
            former_addresses,
            left_out,
            used,
            first_account: 1,
            totals,
        }
    }

    /// The same, where joiners get no account below `first_account`.
    pub(crate) fn giving_from(self, first_account: u32) -> Self {
        Self { first_account, ..self }
    }

    /// Whether another row, or a departure, has this member's address or id.
    pub(crate) fn is_entangled(&self, Member { id, address, .. }: &Member) -> bool {
        let sheet = self.sides.sheet();
        sheet.with_address(*address).is_some_and(|row| sheet.id(row) != id)
            || self.former_ids.contains(id)
            || self.former_addresses.contains(address)
    }

    pub(crate) fn add(&mut self, old: &Member) {
        let sheet = self.sides.sheet();
        let is_same = |&row: &u32| {
            sheet.shares(row) == old.shares
                && (self.sides.keeps(row, old.address) || sheet.address(row) == old.address)
        };
        match sheet.with_id(&old.id).filter(is_same).filter(|_| !self.is_entangled(old)) {
            Some(row) => self.left_out.extend([row]),
            None => self.sides.push_holder(old),
        }
        self.count(old);
    }

    /// The same for a member whom the sheet lacks so far. It gains their row, with these `shares`.
    pub(crate) fn add_staying(&mut self, old: &Member, shares: u64) -> Result<(), BadMembers> {
        let id = old.id.clone();
        if self.sides.sheet().with_id(&id).is_some() {
            return Err(BadMembers::RepeatedId(id));
        }
        self.sides.push_row(&Member { id, address: UNSTATED, shares });
        self.sides.push_holder(old);
        self.count(old);
        Ok(())
    }

    fn count(&mut self, old: &Member) {
        self.totals.members += 1;
        self.totals.shares += u128::from(old.shares);
        self.used.extend(self.sides.account_number(old.address));
    }

    /// The rows that are not left out.
    fn rows(&self) -> impl Iterator<Item = u32> + Clone {
        self.left_out.others_below(self.sides.sheet().len())
    }

    pub(crate) fn plan(mut self) -> Result<ImportPlan, BadMembers> {
        self.sides.finish_holders();
        self.give_accounts();
        self.check()?;
        identity::check(&self.sides, self.rows())?;
        let Self { revision, sides, left_out, totals: before, .. } = self;
        let (after, rows) = (sides.sheet().totals(), left_out.others_below(sides.sheet().len()));
        Ok(ImportPlan::new(revision, Review { before, after, rows: RowChanges::of(sides, rows) }))
    }

    /// Gives the numbers that [`give_accounts`](crate::give_accounts) does.
    fn give_accounts(&mut self) {
        let Self { sides, left_out, used, first_account, .. } = self;
        let rows = left_out.others_below(sides.sheet().len());
        let stated = rows.clone().map(|row| sides.sheet().address(row));
        let addresses = stated.chain(sides.former().iter().map(|it| it.address));
        used.extend(addresses.filter_map(|it| sides.account_number(it)));
        let joiners = Vec::from_iter(rows.filter(|&row| sides.is_joiner(row)));
        let joiners = in_order_of_joining(&|row| sides.sheet().id(row), joiners.into_iter());
        for (row, number) in joiners.zip((*first_account..).filter(|&it| !used.contains(it))) {
            sides.give_account(row, number);
        }
    }

    /// A row that keeps its address may have one that no sheet could state.
    fn check(&self) -> Result<(), BadMembers> {
        let mut lacking = None;
        for member in self.rows().map(|row| self.sides.new_member(row)) {
            check_one(&member)?;
            lacking = lacking.or(Some(member).filter(lacks_address));
        }
        let repeated = self.sides.repeated_address().map(BadMembers::RepeatedAddress);
        repeated.or(lacking.as_ref().map(unchosen)).map_or(Ok(()), Err)
    }
}

/// A set of numbers, in a few bits each if they lie close together.
#[derive(Default)]
struct Numbers(HashMap<u32, u64>);

impl Numbers {
    fn extend(&mut self, numbers: impl IntoIterator<Item = u32>) {
        for number in numbers {
            *self.0.entry(number / 64).or_default() |= 1 << (number % 64);
        }
    }

    fn word(&self, at: u32) -> u64 {
        self.0.get(&at).copied().unwrap_or(0)
    }

    fn contains(&self, number: u32) -> bool {
        self.word(number / 64) & (1 << (number % 64)) != 0
    }

    /// Those below `end` that it lacks, in order.
    fn others_below(&self, end: u32) -> impl Iterator<Item = u32> + Clone {
        let in_word = |at: u32| {
            let word = self.word(at);
            (0..64).filter(move |bit| word & (1 << bit) == 0).map(move |bit: u32| at * 64 + bit)
        };
        (0..end.div_ceil(64)).flat_map(in_word).take_while(move |&it| it < end)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::btree_map;
    use proptest::prelude::*;

    use super::*;
    use crate::{Cause, Former, NEW_ACCOUNT, give_accounts};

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
            let bare = Register { revision: 3, members: Vec::new(), former: former.collect() };
            let narrowed = Roster::of(&sheet).and_then(|roster| {
                let mut narrowing = Narrowing::new(GUARDIAN, bare.clone(), roster.into());
                members.iter().for_each(|it| narrowing.add(it));
                narrowing.plan()
            });
            let register = Register { members, ..bare };
            let sheet = give_accounts(GUARDIAN, &register, &sheet, 1);
            let whole = ImportPlan::between(&register, &sheet);
            let facts = |plan: ImportPlan| (plan.action(), plan.difference(), plan.review().clone());
            prop_assert_eq!(narrowed.ok().map(facts), whole.ok().map(facts));
        }
    }
}
