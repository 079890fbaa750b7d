//! The rules of a plan, stated plainly on whole rows, for tests to compare the packed plan with.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use super::check_one;
use crate::accounts::lacks_address;
use crate::table::number;
use crate::{
    Cause, Change, Difference, Large, Member, Register, Roster, RowChange, Totals, likeness,
};

pub(super) struct Plan {
    pub(super) difference: Difference,
    pub(super) is_fresh: bool,
    /// The removals and the additions.
    pub(super) changes: [Vec<Change>; 2],
    pub(super) review: Review,
}

impl Plan {
    /// None if it is refused.
    pub(super) fn between(register: &Register, sheet: &[Member]) -> Option<Self> {
        let is_sound = |new: &Member| {
            let held =
                register.members.iter().filter(|it| it.id == new.id || it.address == new.address);
            let left = register.former.iter().find(|it| it.address == new.address);
            let is_free = left.is_none_or(|it| {
                it.cause == Cause::Removed || (it.cause, &it.id) == (Cause::Left, &new.id)
            });
            match Vec::from_iter(held)[..] {
                [old] => (&old.id, old.address) == (&new.id, new.address),
                [] => is_free,
                _ => false,
            }
        };
        let is_whole = sheet.iter().all(|it| check_one(it).is_ok() && !lacks_address(it));
        (is_whole && Roster::of(sheet).is_ok() && sheet.iter().all(is_sound)).then_some(())?;
        let review = Review::of(register, sheet);
        let mut difference = Difference::default();
        let (mut leaving, mut coming) = (BTreeMap::new(), BTreeMap::new());
        for row in review.rows.clone() {
            match row {
                RowChange::Added { new, .. } => {
                    difference.added += 1;
                    coming.insert(new.address, Change::Add(new));
                }
                RowChange::Removed(Member { id, .. }) => {
                    difference.removed += 1;
                    leaving.insert(id.clone(), Change::Remove { id });
                }
                RowChange::Changed { new: Member { id, address, shares }, .. } => {
                    difference.changed += 1;
                    coming.insert(address, Change::SetShares { id, shares });
                }
            }
        }
        let is_fresh = register.former.is_empty() && leaving.is_empty();
        let changes = [leaving.into_values().collect(), coming.into_values().collect()];
        Some(Self { difference, is_fresh, changes, review })
    }
}

pub(super) struct Review {
    pub(super) before: Totals,
    pub(super) after: Totals,
    pub(super) rows: Vec<RowChange>,
}

impl Review {
    pub(super) fn of(register: &Register, sheet: &[Member]) -> Self {
        let mut leaving: HashMap<_, _> = register.members.iter().map(|it| (&it.id, it)).collect();
        let (mut rows, mut new_ids) = (Vec::new(), Vec::new());
        for new in sheet {
            match leaving.remove(&new.id) {
                Some(old) if old == new => {}
                Some(old) => rows.push(RowChange::Changed { old: old.clone(), new: new.clone() }),
                None => new_ids.push(new),
            }
        }
        let left = register.former.iter().filter(|former| former.cause == Cause::Left);
        let left_from: HashMap<_, _> = left.clone().map(|it| (it.address, it)).collect();
        let left_as: HashMap<_, _> = left.map(|it| (&it.id, it)).collect();
        for new in new_ids {
            let leaver = left_from.get(&new.address).or_else(|| left_as.get(&new.id));
            rows.push(RowChange::Added { new: new.clone(), leaver: leaver.copied().cloned() });
        }
        rows.extend(leaving.into_values().cloned().map(RowChange::Removed));
        rows.sort_by(|a, b| order(a).cmp(&order(b)));
        Self { before: Totals::of(&register.members), after: Totals::of(sheet), rows }
    }

    /// Why it needs confirming, if it does. The first load of an empty register never does.
    pub(super) fn large(&self) -> Option<Large> {
        let (of, before, after) = (self.before.members, self.before.shares, self.after.shares);
        let count =
            |counts: fn(&RowChange) -> bool| self.rows.iter().filter(|it| counts(it)).count();
        let removed = count(|row| row.after().is_none()) as u64;
        let touched = count(|row| row.before().is_some()) as u64;
        // In a small register, every ordinary change is a large part of it.
        let is_many = |some: u64| (some >= 10 && some * 10 > of) || (some >= 3 && some * 2 > of);
        let is_tenfold = before.max(after) / 10 >= before.min(after);
        let moves_a_tenth = before.abs_diff(after) > before / 10;
        if is_many(removed) || removed > 1_000 {
            Some(Large::Removals { removed, of })
        } else if is_many(touched) {
            Some(Large::Changes { touched, of })
        } else if before > 0 && (is_tenfold || (of >= 100 && moves_a_tenth)) {
            Some(Large::Shares { before, after })
        } else {
            self.like_ids()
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

fn order(row: &RowChange) -> (Reverse<u64>, Option<&String>) {
    (Reverse(row.weight()), row.before().or(row.after()).map(|member| &member.id))
}

impl RowChange {
    /// The shares whose dividends it sends elsewhere.
    fn weight(&self) -> u64 {
        let [old, new] = [self.before(), self.after()].map(|row| row.map_or(0, |it| it.shares));
        old.abs_diff(new)
    }
}

impl Totals {
    fn of(members: &[Member]) -> Self {
        let shares = members.iter().map(|member| u128::from(member.shares)).sum();
        Self { members: members.len() as u64, shares }
    }
}
