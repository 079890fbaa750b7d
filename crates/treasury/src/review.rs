//! What an import does to the members, as its approvers should see it.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::fmt;

use marrowgate_types::Address;

use crate::table::number;
use crate::{Cause, Former, Member, Register, likeness};

/// One member whom an import touches.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum RowChange {
    /// A row that the register lacks.
    Added {
        /// The row.
        new: Member,
        /// Who left the register from its address, and so comes back. Failing that, who left with
        /// its id, and stays apart from it.
        leaver: Option<Former>,
    },
    /// A row that the sheet lacks.
    Removed(Member),
    /// A member who stays, with other shares and either another address or a corrected id.
    #[allow(missing_docs, reason = "the names say it")]
    Changed { old: Member, new: Member },
}

impl RowChange {
    /// The row in the register.
    pub fn before(&self) -> Option<&Member> {
        match self {
            Self::Removed(old) | Self::Changed { old, .. } => Some(old),
            Self::Added { .. } => None,
        }
    }

    /// The row in the sheet.
    pub fn after(&self) -> Option<&Member> {
        match self {
            Self::Added { new, .. } | Self::Changed { new, .. } => Some(new),
            Self::Removed(_) => None,
        }
    }

    /// The shares whose dividends it sends elsewhere.
    fn weight(&self) -> u64 {
        let [old, new] = [self.before(), self.after()].map(|row| row.map_or(0, |it| it.shares));
        match self {
            Self::Changed { old: from, new: to } if from.address == to.address => old.abs_diff(new),
            _ => old.max(new),
        }
    }
}

impl fmt::Display for RowChange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fn field<T: fmt::Debug + PartialEq>(old: &T, new: &T) -> String {
            if old == new { format!("{old:?}") } else { format!("{old:?} -> {new:?}") }
        }

        let (Some(old), Some(new)) =
            (self.before().or(self.after()), self.after().or(self.before()))
        else {
            return Ok(());
        };
        let (id, address) = (field(&old.id, &new.id), field(&old.address, &new.address));
        write!(f, "{id}, shares {}, address {address}", field(&old.shares, &new.shares))?;
        match self {
            Self::Added { leaver: Some(leaver), .. } if leaver.address == new.address => {
                write!(f, " (comes back, having left as {:?})", leaver.id)
            }
            Self::Added { leaver: Some(leaver), .. } => {
                write!(
                    f,
                    " (a NEW member, apart from the one who had this id at {})",
                    leaver.address
                )
            }
            _ => Ok(()),
        }
    }
}

/// A list of members as a whole.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Totals {
    pub members: u64,
    pub shares: u128,
}

impl Totals {
    pub(crate) fn of(members: &[Member]) -> Self {
        let shares = members.iter().map(|member| u128::from(member.shares)).sum();
        Self { members: members.len() as u64, shares }
    }
}

/// The register before and after an import, and the rows between.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Review {
    /// The register now.
    pub before: Totals,
    /// The sheet.
    pub after: Totals,
    /// Those that send the most shares' dividends elsewhere come first.
    pub rows: Vec<RowChange>,
    /// The retired addresses that it brings back, each with the member who gave it up.
    pub restored: Vec<Former>,
}

/// Why an import is more likely than most to be a mistake, and needs confirming.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Large {
    #[error("it removes {removed} of the {of} members. Is the sheet whole?")]
    Removals { removed: u64, of: u64 },
    #[error("it gives {renamed} of the {of} members other ids. Did a spreadsheet drop zeros?")]
    Renamings { renamed: u64, of: u64 },
    #[error("it changes or removes {touched} of the {of} members")]
    Changes { touched: u64, of: u64 },
    #[error("it takes the total of shares from {before} to {after}")]
    Shares { before: u128, after: u128 },
    #[error("it removes {old:?} and adds {new:?} at another address. Is the id mistyped?")]
    LikeIds { old: String, new: String },
    #[error(
        "member {to:?} is moved to the address of member {from:?}. If ids were renumbered, import \
         the removals first, and the new ids after that"
    )]
    PassedAddress { from: String, to: String },
}

impl Review {
    /// Pairs rows as the register does: by id, and by address those that are left or renumbered.
    ///
    /// `restored` is in order.
    pub(crate) fn of(register: &Register, sheet: &[Member], restored: &[Address]) -> Self {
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
        rows.sort_unstable_by(|a, b| order(a).cmp(&order(b)));
        let is_restored = |former: &&Former| restored.binary_search(&former.address).is_ok();
        let restored = register.former.iter().filter(is_restored).cloned().collect();
        Self { before: Totals::of(&register.members), after: Totals::of(sheet), rows, restored }
    }

    /// That of a sheet which the register equals already.
    pub fn unchanged(sheet: Totals) -> Self {
        Self { before: sheet, after: sheet, ..Self::default() }
    }

    /// Why it needs confirming, if it does. The first load of an empty register never does.
    pub fn large(&self) -> Option<Large> {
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
    pub(crate) fn rewritten_id(&self) -> Option<(&String, &String)> {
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
