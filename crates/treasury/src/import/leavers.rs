//! Whom the undoing of a mistaken import brings back by their id alone.
//!
//! Those are only the members whom that import removed, since a true leaver's id may be a joiner's by now.
//! Nothing records which change was the mistake. So the importer must vouch for them, unless the sheet just
//! takes the register's latest change back.

use std::collections::{BTreeMap, HashMap, HashSet};

use borsh::BorshDeserialize;
use marrowgate_types::Address;

use crate::pairing::Pair;
use crate::people::{People, Removal};
use crate::{
    BadMembers, Error, ImportPlan, Member, NEW_ACCOUNT, Reader, Roster, Totals, UNSTATED, Unsure,
    Vouched,
};

/// The prefix under which the register stores the last member to be taken out under each id.
const TRACES: &[u8] = b"l";
/// The same for its members, by address.
const HOLDINGS: &[u8] = b"h";
/// The same for its totals before each change, by the revision that it had then.
const TOTALS: &[u8] = b"S";

/// The rows of a sheet that have a leaver's id and no address, each with that leaver's address.
pub(super) struct Leavers {
    /// Those whose cell is empty.
    bare: HashMap<u32, Address>,
    /// Those that say `new`, as a row may have done ever since that leaver joined.
    new: Vec<(u32, Address)>,
}

impl Leavers {
    pub(super) fn of(plan: &ImportPlan) -> Option<Self> {
        let (rows, sides) = (&plan.review().rows, plan.review().rows.sides());
        let (people, sheet) =
            (People::of(rows, Removal::Implied, Vouched::default()), sides.sheet());
        let bare =
            (0..sheet.len()).filter(|&row| sides.is_joiner(row) && sheet.address(row) == UNSTATED);
        let found = bare.filter_map(|row| Some((row, people.sole_leaver(sheet.id(row))?)));
        let free_accounts = sides.former().iter().filter(|it| {
            !it.cause.retires()
                && sides.account_number(it.address).is_some()
                && sides.holder_after(it).or(sides.row_after(it)).is_none()
        });
        let new = free_accounts
            .filter_map(|it| Some((sheet.with_id(&it.id)?, it.address)))
            .filter(|&(row, _)| sides.is_joiner(row) && sheet.address(row) == NEW_ACCOUNT);
        Some(Self { bare: found.collect(), new: new.collect() })
            .filter(|it| !(it.bare.is_empty() && it.new.is_empty()))
    }

    /// Their `sheet`, with the addresses filled in.
    pub(super) fn fill(&self, sheet: &Roster) -> Result<Roster, BadMembers> {
        let mut filled = Roster::default();
        for (row, member) in (0..).zip(sheet.iter()) {
            filled.try_push(&Member {
                address: self.bare.get(&row).copied().unwrap_or(member.address),
                ..member
            })?;
        }
        Ok(filled)
    }

    /// Fails unless one change removed them all, and that is known to be the mistake which `plan` undoes.
    pub(super) async fn check(
        &self,
        reader: &Reader,
        plan: &ImportPlan,
        vouched: Vouched,
    ) -> Result<(), Error> {
        let (changes, removed_at) = (changes(reader).await?, removals(reader).await?);
        let change_of = |address| changes.range(..*removed_at.get(address)?).next_back();
        let left = self.bare.iter().map(|(&row, at)| (change_of(at).map(|it| *it.0), row, *at));
        let last = left.clone().map(|it| it.0).max().flatten();
        let is_taken_back = match changes.last_key_value() {
            Some((&at, &before)) if Some(at) == last && before == plan.review().after => {
                touches_only_what_changed(reader, plan, at, &removed_at).await?
            }
            _ => false,
        };
        // A word that the importer had to give for members who move says nothing of leavers.
        let moves_nobody = plan.check_people(Vouched { same_people: false, ..vouched }).is_ok();
        let id = |row| plan.review().rows.sides().sheet().id(row).to_owned();
        let earlier = left.filter(|it| it.0 < last);
        // `new` is someone else for sure only if the leaver had gone before the mistake.
        let new = self.new.iter().map(|(row, at)| (change_of(at).map(|it| *it.0), *row, *at));
        let new = new.filter(|it| it.0 >= last);
        let (first, others) = if let Some((_, row, address)) = earlier.clone().min() {
            (Unsure::Returning { earlier: id(row), id: id(row), address }, earlier.count() - 1)
        } else if let Some(&row) = self.bare.keys().min()
            && !(moves_nobody && (vouched.same_people || is_taken_back))
        {
            (Unsure::MayHaveLeft(id(row)), self.bare.len() - 1)
        } else if let Some((_, row, address)) = new.clone().max() {
            let rows = HashSet::<_>::from_iter(new.map(|it| it.1));
            (Unsure::MayHaveJoined { id: id(row), address }, rows.len() - 1)
        } else {
            return Ok(());
        };
        Err(BadMembers::Unsure { first, others }.into())
    }
}

/// Whether each row that `plan` changes or adds was written or taken out after the revision `since`.
async fn touches_only_what_changed(
    reader: &Reader,
    plan: &ImportPlan,
    since: u64,
    removed_at: &HashMap<Address, u64>,
) -> Result<bool, Error> {
    let (rows, mut unchanged) = (&plan.review().rows, HashSet::new());
    for pair in rows.pairs() {
        match pair {
            Pair::Added { row }
                if removed_at.get(&rows.sides().new_address(row)) <= Some(&since) =>
            {
                return Ok(false);
            }
            _ => unchanged.extend(pair.holder().map(|it| rows.sides().old_address(it))),
        }
    }
    if !unchanged.is_empty() {
        each_stored(reader, HOLDINGS, |key, mut value| {
            <(u64, String)>::deserialize(&mut value).ok()?;
            // A row of an earlier release ends before its revision.
            let added = <[Option<u64>; 3]>::deserialize(&mut value).ok();
            if added.and_then(|[.., changed]| changed) > Some(since) {
                unchanged.remove(&Address(*key.last_chunk()?));
            }
            Some(())
        })
        .await?;
    }
    Ok(unchanged.is_empty())
}

/// The revision and the totals before each change. An import is one change, and makes a revision with each
/// chunk. Releases before 0.4.0 recorded none.
async fn changes(reader: &Reader) -> Result<BTreeMap<u64, Totals>, Error> {
    let mut all = BTreeMap::new();
    each_stored(reader, TOTALS, |key, mut value| {
        let (members, shares) = BorshDeserialize::deserialize(&mut value).ok()?;
        all.insert(u64::from_be_bytes(*key.last_chunk()?), Totals { members, shares });
        Some(())
    })
    .await?;
    Ok(all)
}

/// By address, the last revision that took a member out from there. Releases before 0.4.0 recorded none.
async fn removals(reader: &Reader) -> Result<HashMap<Address, u64>, Error> {
    let mut all = HashMap::new();
    each_stored(reader, TRACES, |_, mut value| {
        let (_, address, ..) =
            <(u64, Address, Option<u64>, bool, bool)>::deserialize(&mut value).ok()?;
        let last = all.entry(address).or_insert(0);
        *last = Option::<u64>::deserialize(&mut value).ok().flatten().unwrap_or(0).max(*last);
        Some(())
    })
    .await?;
    Ok(all)
}

/// Shows `read` each key and value that the register stores under `prefix`.
async fn each_stored(
    reader: &Reader,
    prefix: &[u8],
    mut read: impl FnMut(&[u8], &[u8]) -> Option<()>,
) -> Result<(), Error> {
    let mut next = Some(prefix.to_vec());
    while let Some(from) = next {
        let mut page = reader.client().storage(reader.treasury().register, prefix, &from).await?;
        next = page.next.take();
        page.each(&mut read).ok_or_else(|| Error::BadReply("storage".into()))?;
    }
    Ok(())
}
