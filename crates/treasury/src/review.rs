//! What an import does to the members, as its approvers should see it.

use std::fmt;

use crate::accounts::loosely;
use crate::pairing::Pair;
use crate::sides::last_by_key;
use crate::table::number;
use crate::{Difference, Former, Member, RowChanges};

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
    /// A member who stays, with other shares.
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

/// The register before and after an import, and the rows between.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Review {
    /// The register now.
    pub before: Totals,
    /// The sheet.
    pub after: Totals,
    /// Those that send the most shares' dividends elsewhere come first.
    pub rows: RowChanges,
}

/// Why an import is more likely than most to be a mistake, and needs confirming.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Large {
    #[error("it removes {removed} of the {of} members. Is the sheet whole?")]
    Removals { removed: u64, of: u64 },
    #[error("it changes or removes {touched} of the {of} members")]
    Changes { touched: u64, of: u64 },
    #[error("it takes the total of shares from {before} to {after}")]
    Shares { before: u128, after: u128 },
    #[error("it removes {old:?} and adds {new:?} at another address. Is the id mistyped?")]
    LikeIds { old: String, new: String },
}

impl Review {
    /// That of a sheet which the register equals already.
    pub fn unchanged(sheet: Totals) -> Self {
        Self { before: sheet, after: sheet, ..Self::default() }
    }

    /// Why it needs confirming, if it does. The first load of an empty register never does.
    pub fn large(&self) -> Option<Large> {
        let (of, before, after) = (self.before.members, self.before.shares, self.after.shares);
        let Difference { removed, changed, .. } = self.rows.counts();
        let touched = removed + changed;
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
    pub(crate) fn rewritten_id(&self) -> Option<(&str, &str)> {
        let (sides, sheet) = (self.rows.sides(), self.rows.sides().sheet());
        let pairs = self.rows.pairs().filter(|pair| !matches!(pair, Pair::Changed { .. }));
        let value = |row| {
            let id = Some(sheet.id(row)).filter(|it| !number::is_digits(it))?;
            Some(number::parse(id, None).ok()?.value)
        };
        let formatted = pairs.clone().filter_map(Pair::row).filter(|&row| value(row).is_some());
        let row_with = last_by_key(formatted, value);
        let ids = pairs.filter_map(Pair::holder).map(|it| sides.old_id(it));
        ids.filter(|it| number::is_digits(it))
            .find_map(|old| Some((old, sheet.id(row_with(&Some(old.parse::<u64>().ok()?))?))))
    }

    fn like_ids(&self) -> Option<Large> {
        let sides = Some(self.rows.sides()).filter(|_| self.rows.counts().removed > 0)?;
        let removed = self.rows.pairs().filter(|it| it.row().is_none()).filter_map(Pair::holder);
        let removed_like = last_by_key(removed, |holder| loosely(sides.old_id(holder)));
        let added = self.rows.pairs().filter(|it| it.holder().is_none()).filter_map(Pair::row);
        added.map(|row| sides.sheet().id(row)).find_map(|new| {
            let old = sides.old_id(removed_like(&loosely(new))?);
            Some(Large::LikeIds { old: old.into(), new: new.into() })
        })
    }
}
