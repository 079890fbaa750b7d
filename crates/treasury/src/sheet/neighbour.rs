//! The column after the shares in a file of commas, which tells `5,125` as two cells from 5125.
//!
//! The width of a row cannot, since one that was typed by hand may leave out its last cell. So a
//! cell that could be the end of the shares counts as its own only if it fits the other numbers in
//! its column.

use std::collections::BTreeSet;

use super::shares::is_digits;

/// A number beside a member's shares.
#[derive(Clone, Copy)]
pub(super) struct Beside {
    shares: f64,
    value: f64,
    decimals: usize,
}

impl Beside {
    pub(super) fn of(shares: &str, cell: &str) -> Option<Self> {
        let (whole, fraction) = cell.split_once('.').unwrap_or((cell, ""));
        let value = cell.parse().ok().filter(|_| is_digits(whole))?;
        Some(Self { shares: shares.parse().ok()?, value, decimals: fraction.len() })
    }

    fn has_price_of(self, other: Self) -> bool {
        let [own, others] = [self.value * other.shares, other.value * self.shares];
        (own - others).abs() <= own * 1e-9
    }
}

/// The numbers in that column which cannot be the end of the shares.
#[derive(Default)]
pub(super) struct Neighbour {
    decimals: BTreeSet<usize>,
    /// The least and the greatest.
    range: Option<(f64, f64)>,
    /// The first that is beside any shares, and whether some other is at another price a share.
    first: Option<Beside>,
    prices_differ: bool,
}

impl Neighbour {
    pub(super) fn add(&mut self, number: Beside) {
        self.decimals.insert(number.decimals);
        let (least, most) = self.range.unwrap_or((number.value, number.value));
        self.range = Some((least.min(number.value), most.max(number.value)));
        if number.shares > 0.0 {
            self.prices_differ |= !number.has_price_of(*self.first.get_or_insert(number));
        }
    }

    /// Whether `number` is written like these. A whole one must also be at their price a share if
    /// they have one, and otherwise within their range.
    pub(super) fn admits(&self, number: Beside) -> bool {
        let is_usual = match self.first.filter(|_| !self.prices_differ) {
            Some(first) => number.has_price_of(first),
            None => self.range.is_some_and(|(least, most)| (least..=most).contains(&number.value)),
        };
        self.decimals.contains(&number.decimals) && (number.decimals > 0 || is_usual)
    }
}
