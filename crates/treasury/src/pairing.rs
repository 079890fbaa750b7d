//! Which member of the register each row of a sheet is, and so what an import changes.
//!
//! Rows are paired by id, once [`identity`](crate::identity) has refused any that would change an id or an address.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;

use crate::sides::Sides;
use crate::{Cause, Difference, NOBODY, RowChange};

/// A [`RowChange`], as positions in the [`Sides`].
#[derive(Clone, Copy)]
pub(crate) enum Pair {
    Added { row: u32 },
    Removed { holder: u32 },
    Changed { holder: u32, row: u32 },
}

impl Pair {
    pub(crate) fn holder(self) -> Option<u32> {
        match self {
            Self::Removed { holder } | Self::Changed { holder, .. } => Some(holder),
            Self::Added { .. } => None,
        }
    }

    pub(crate) fn row(self) -> Option<u32> {
        match self {
            Self::Added { row } | Self::Changed { row, .. } => Some(row),
            Self::Removed { .. } => None,
        }
    }

    /// The shares whose dividends it sends elsewhere.
    fn weight(self, sides: &Sides) -> u64 {
        let old = self.holder().map_or(0, |it| sides.old_shares(it));
        let new = self.row().map_or(0, |it| sides.sheet().shares(it));
        old.abs_diff(new)
    }

    fn id(self, sides: &Sides) -> &str {
        match self {
            Self::Removed { holder } | Self::Changed { holder, .. } => sides.old_id(holder),
            Self::Added { row } => sides.sheet().id(row),
        }
    }
}

/// The members whom an import touches. There may be millions, so each is spelt out only when it is
/// asked for, and a clone copies none.
#[derive(Clone)]
pub struct RowChanges(Arc<Pairing>);

struct Pairing {
    sides: Sides,
    /// Each pair as its row. A removed holder is numbered after the rows.
    order: Vec<u32>,
    /// For an added row, the position of its [`leaver`](RowChange::Added) among the former addresses.
    leavers: HashMap<u32, usize>,
    counts: Difference,
}

impl Pairing {
    fn pair(&self, number: u32) -> Pair {
        if let Some(holder) = number.checked_sub(self.sides.sheet().len()) {
            return Pair::Removed { holder };
        }
        let row = number;
        self.sides
            .holder_named(row)
            .map_or(Pair::Added { row }, |holder| Pair::Changed { holder, row })
    }

    /// The pairs that differ among these `rows` and the holders, with the most at stake first.
    fn differing(&self, rows: impl Iterator<Item = u32>) -> Vec<u32> {
        let sides = &self.sides;
        let differs = |&row: &u32| {
            sides
                .holder_named(row)
                .is_none_or(|it| sides.old_shares(it) != sides.sheet().shares(row))
        };
        let is_removed = |&holder: &u32| sides.row_named(holder).is_none();
        let removed = sides.holders().filter(is_removed).map(|it| sides.sheet().len() + it);
        let mut order = Vec::from_iter(rows.filter(differs).chain(removed));
        let weight = |&number: &u32| Reverse(self.pair(number).weight(sides));
        order.sort_unstable_by_key(weight);
        for equals in order.chunk_by_mut(|one, other| weight(one) == weight(other)) {
            // A sheet is often in the order of its ids, and the second sort then has nothing to do.
            equals.sort_unstable();
            equals.sort_unstable_by_key(|&number| (self.pair(number).id(sides), number));
        }
        order
    }
}

impl RowChanges {
    /// Only these `rows` of the sheet may differ from the register.
    pub(crate) fn of(sides: Sides, rows: impl Iterator<Item = u32>) -> Self {
        let (order, leavers, counts) = Default::default();
        let mut all = Pairing { sides, order, leavers, counts };
        all.order = all.differing(rows);
        let left = all.sides.former().iter().zip(0..).filter(|(it, _)| it.cause == Cause::Left);
        let left_from: HashMap<_, _> = left.clone().map(|(it, at)| (it.address, at)).collect();
        let left_as: HashMap<_, _> = left.map(|(it, at)| (&*it.id, at)).collect();
        for &number in &all.order {
            match all.pair(number) {
                Pair::Added { row } => {
                    let leaver = left_from.get(&all.sides.new_address(row));
                    let leaver = leaver.or_else(|| left_as.get(all.sides.sheet().id(row)));
                    all.leavers.extend(leaver.map(|&at| (row, at)));
                    all.counts.added += 1;
                }
                Pair::Removed { .. } => all.counts.removed += 1,
                Pair::Changed { .. } => all.counts.changed += 1,
            }
        }
        Self(Arc::new(all))
    }

    /// How many there are.
    pub fn len(&self) -> usize {
        self.0.order.len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.order.is_empty()
    }

    /// Each of them. Those that send the most shares' dividends elsewhere come first.
    pub fn iter(&self) -> impl Iterator<Item = RowChange> + Send {
        let Pairing { sides, leavers, .. } = &*self.0;
        self.pairs().map(|pair| match pair {
            Pair::Added { row } => {
                let leaver = leavers.get(&row).map(|&at| sides.former()[at].clone());
                RowChange::Added { new: sides.new_member(row), leaver }
            }
            Pair::Removed { holder } => RowChange::Removed(sides.old_member(holder)),
            Pair::Changed { holder, row } => {
                RowChange::Changed { old: sides.old_member(holder), new: sides.new_member(row) }
            }
        })
    }

    pub(crate) fn pairs(&self) -> impl Iterator<Item = Pair> + Clone {
        self.0.order.iter().map(|&number| self.0.pair(number))
    }

    pub(crate) fn sides(&self) -> &Sides {
        &self.0.sides
    }

    /// How many there are of each kind.
    pub fn counts(&self) -> Difference {
        self.0.counts
    }
}

impl Default for RowChanges {
    fn default() -> Self {
        Self::of(Sides::new(NOBODY, Vec::new(), Arc::default()), 0..0)
    }
}

impl PartialEq for RowChanges {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for RowChanges {}

impl fmt::Debug for RowChanges {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}
