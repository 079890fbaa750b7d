//! The rules of a plan, stated plainly on whole rows, for tests to compare the packed plan with.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};

use marrowgate_types::Address;

use super::check_one;
use crate::accounts::lacks_address;
use crate::table::number;
use crate::{
    BadMembers, Cause, Change, Difference, Former, Large, Member, Register, Replaced, Roster,
    RowChange, Totals, likeness,
};

pub(super) struct Plan {
    pub(super) difference: Difference,
    pub(super) is_fresh: bool,
    /// The removals, the additions and the retirements.
    pub(super) changes: [Vec<Change>; 3],
    pub(super) review: Review,
}

impl Plan {
    pub(super) fn between(
        register: &Register,
        sheet: &[Member],
        replaced: Replaced,
    ) -> Result<Self, BadMembers> {
        sheet.iter().try_for_each(check_one)?;
        Roster::of(sheet)?;
        if let Some(Member { id, .. }) = sheet.iter().find(|it| lacks_address(it)) {
            return Err(BadMembers::Strands { id: id.clone(), what: "not chosen yet" });
        }
        let Retirements { retired, restored, brought_back } =
            Retirements::of(register, sheet, replaced)?;
        let review = Review::of(register, sheet, &brought_back);
        let mut difference = Difference::default();
        let (mut leaving, mut coming) = (Vec::new(), Vec::new());
        for row in &review.rows {
            let count = match row {
                RowChange::Added { .. } => &mut difference.added,
                RowChange::Removed(_) => &mut difference.removed,
                RowChange::Changed { old, new } if old.id != new.id => &mut difference.renamed,
                RowChange::Changed { .. } => &mut difference.changed,
            };
            *count += 1;
            let stays = matches!(row, RowChange::Changed { old, new } if (&old.id, old.address) == (&new.id, new.address));
            leaving.extend(row.before().filter(|_| !stays).map(|old| (old, row.after())));
            coming.extend(row.after().map(|new| (new, stays)));
        }
        leaving.sort_unstable_by_key(|(old, _)| &old.id);
        // The register keeps members by address, so a chunk then writes to one part of it.
        coming.sort_unstable_by_key(|(new, _)| new.address);
        let taken: HashSet<_> = coming.iter().map(|(new, _)| new.address).collect();
        // A leaver's address may go to a corrected id, so the register must know at once that they left.
        let removal = |(old, new): (&Member, Option<&Member>)| match old.id.clone() {
            id if taken.contains(&old.address) && new.is_none_or(|new| new.id != id) => {
                Change::Leave { id }
            }
            id => Change::Remove { id },
        };
        let mut removals: Vec<_> = leaving.into_iter().map(removal).collect();
        let additions = coming.into_iter().map(|(new, stays)| match new.clone() {
            Member { id, shares, .. } if stays => Change::SetShares { id, shares },
            new => Change::Add(new),
        });
        (difference.retired, difference.restored) =
            (retired.len() as u64, brought_back.len() as u64);
        removals.extend(restored.into_iter().map(|address| Change::Restore { address }));
        let retirements = retired.into_iter().map(|address| Change::Retire { address });
        let is_fresh = register.former.is_empty() && removals.is_empty();
        Ok(Self {
            difference,
            is_fresh,
            changes: [removals, additions.collect(), retirements.collect()],
            review,
        })
    }
}

/// Each list is in the order of the addresses.
struct Retirements {
    retired: Vec<Address>,
    restored: Vec<Address>,
    /// Those, and the leavers' that go to their ids again, which the register never held as retired.
    brought_back: Vec<Address>,
}

impl Retirements {
    /// The register would refuse a retired address too, but only once it was half loaded.
    fn of(register: &Register, sheet: &[Member], replaced: Replaced) -> Result<Self, BadMembers> {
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

pub(super) struct Review {
    pub(super) before: Totals,
    pub(super) after: Totals,
    pub(super) rows: Vec<RowChange>,
    pub(super) restored: Vec<Former>,
}

impl Review {
    /// Pairs rows as the register does: by id, and by address those that are left or renumbered.
    ///
    /// `restored` is in order.
    pub(super) fn of(register: &Register, sheet: &[Member], restored: &[Address]) -> Self {
        let mut unmatched: HashMap<_, _> = register.members.iter().map(|it| (&it.id, it)).collect();
        let (mut rows, mut new_ids) = (Vec::new(), Vec::new());
        let changed =
            |old: &Member, new: &Member| RowChange::Changed { old: old.clone(), new: new.clone() };
        let renumbered = renumbered(register, sheet, &unmatched);
        for new in sheet {
            match (!renumbered.contains(&new.id)).then(|| unmatched.remove(&new.id)).flatten() {
                Some(old) if old == new => {}
                Some(old) => rows.push(changed(old, new)),
                None => new_ids.push(new),
            }
        }
        let mut leaving: HashMap<_, _> =
            unmatched.into_values().map(|it| (it.address, it)).collect();
        let left = register.former.iter().filter(|former| former.cause == Cause::Left);
        let left_from: HashMap<_, _> = left.clone().map(|it| (it.address, it)).collect();
        let left_as: HashMap<_, _> = left.map(|it| (&it.id, it)).collect();
        for new in new_ids {
            let leaver = left_from.get(&new.address).or_else(|| left_as.get(&new.id));
            rows.push(match leaving.remove(&new.address) {
                Some(old) => changed(old, new),
                None => RowChange::Added { new: new.clone(), leaver: leaver.copied().cloned() },
            });
        }
        rows.extend(leaving.into_values().cloned().map(RowChange::Removed));
        rows.sort_by(|a, b| order(a).cmp(&order(b)));
        let is_restored = |former: &&Former| restored.binary_search(&former.address).is_ok();
        let restored = register.former.iter().filter(is_restored).cloned().collect();
        Self { before: Totals::of(&register.members), after: Totals::of(sheet), rows, restored }
    }

    /// Why it needs confirming, if it does. The first load of an empty register never does.
    pub(super) fn large(&self) -> Option<Large> {
        let (of, before, after) = (self.before.members, self.before.shares, self.after.shares);
        let count =
            |counts: fn(&RowChange) -> bool| self.rows.iter().filter(|it| counts(it)).count();
        let removed = count(|row| row.after().is_none()) as u64;
        let renamed =
            count(|row| matches!(row, RowChange::Changed { old, new } if old.id != new.id)) as u64;
        let touched = count(|row| row.before().is_some()) as u64;
        // In a small register, every ordinary change is a large part of it.
        let is_many = |some: u64| (some >= 10 && some * 10 > of) || (some >= 3 && some * 2 > of);
        let is_tenfold = before.max(after) / 10 >= before.min(after);
        let moves_a_tenth = before.abs_diff(after) > before / 10;
        if is_many(removed) || removed > 1_000 {
            Some(Large::Removals { removed, of })
        } else if is_many(renamed) {
            Some(Large::Renamings { renamed, of })
        } else if is_many(touched) {
            Some(Large::Changes { touched, of })
        } else if before > 0 && (is_tenfold || (of >= 100 && moves_a_tenth)) {
            Some(Large::Shares { before, after })
        } else {
            self.passed_address().or_else(|| self.like_ids())
        }
    }

    /// An id in digits that goes, and one that comes which is the same number in a format, as `1207.0` is.
    pub(super) fn rewritten_id(&self) -> Option<(&String, &String)> {
        let ids =
            self.rows.iter().map(|row| [row.before(), row.after()].map(|it| it.map(|it| &it.id)));
        let ids = ids.filter(|[old, new]| old != new);
        let formatted = ids.clone().filter_map(|[_, new]| new).filter(|it| !number::is_digits(it));
        let formatted: HashMap<_, _> =
            formatted.filter_map(|id| Some((number::parse(id, None).ok()?.value, id))).collect();
        let mut plain = ids.filter_map(|[old, _]| old).filter(|it| number::is_digits(it));
        plain.find_map(|old| Some((old, *formatted.get(&old.parse::<u64>().ok()?)?)))
    }

    fn passed_address(&self) -> Option<Large> {
        let given_up: HashMap<_, _> = self
            .rows
            .iter()
            .filter_map(RowChange::before)
            .map(|old| (old.address, &old.id))
            .collect();
        self.rows.iter().find_map(|row| {
            let (old, new) = row.before().zip(row.after())?;
            let from = given_up.get(&new.address).filter(|_| old.address != new.address)?;
            Some(Large::PassedAddress { from: (*from).clone(), to: new.id.clone() })
        })
    }

    fn like_ids(&self) -> Option<Large> {
        let plain = |id: &str| likeness(id).trim_start_matches('0').to_owned();
        let removed = self.rows.iter().filter(|row| row.after().is_none());
        let removed: HashMap<_, _> =
            removed.filter_map(RowChange::before).map(|it| (plain(&it.id), &it.id)).collect();
        let added = self.rows.iter().filter(|row| row.before().is_none());
        added.filter_map(RowChange::after).find_map(|new| {
            let old = removed.get(&plain(&new.id))?;
            Some(Large::LikeIds { old: (*old).clone(), new: new.id.clone() })
        })
    }
}

/// The ids that pass from one member to another, as when 1 and 2 become 2 and 3.
///
/// They lie on a chain that begins with a new id at a member's address, follows that member's id
/// to its address in the sheet, and so on, and ends where a member leaves or has left.
fn renumbered<'a>(
    register: &'a Register,
    sheet: &'a [Member],
    present: &HashMap<&String, &Member>,
) -> HashSet<&'a String> {
    let holders: HashMap<_, _> = register.members.iter().map(|it| (it.address, &it.id)).collect();
    let listed: HashMap<_, _> = sheet.iter().map(|it| (&it.id, it.address)).collect();
    let vacated = |cause| {
        register
            .former
            .iter()
            .filter(move |it| it.cause == cause)
            .filter(|it| !holders.contains_key(&it.address))
    };
    let left: HashSet<_> = vacated(Cause::Left).map(|it| it.address).collect();
    // An unfinished import has taken these out to move them, so their ids are not new.
    let moving: HashSet<_> = vacated(Cause::Removed).map(|it| &it.id).collect();
    let chain = |first: &Member| {
        let (mut ids, mut address) = (Vec::new(), first.address);
        while let Some(&id) = holders.get(&address) {
            let Some(&next) = listed.get(id) else { return ids };
            ids.push(id);
            address = next;
        }
        if left.contains(&address) { ids } else { Vec::new() }
    };
    let is_new = |row: &&Member| !present.contains_key(&row.id) && !moving.contains(&row.id);
    sheet.iter().filter(is_new).flat_map(chain).collect()
}

fn order(row: &RowChange) -> (Reverse<u64>, Option<&String>) {
    (Reverse(row.weight()), row.before().or(row.after()).map(|member| &member.id))
}

impl RowChange {
    /// The shares whose dividends it sends elsewhere.
    fn weight(&self) -> u64 {
        let [old, new] = [self.before(), self.after()].map(|row| row.map_or(0, |it| it.shares));
        match self {
            Self::Changed { old: from, new: to } if from.address == to.address => old.abs_diff(new),
            _ => old.max(new),
        }
    }
}

impl Totals {
    fn of(members: &[Member]) -> Self {
        let shares = members.iter().map(|member| u128::from(member.shares)).sum();
        Self { members: members.len() as u64, shares }
    }
}
