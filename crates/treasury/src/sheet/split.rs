//! Finds numbers such as `1,200` that were written without quotes, and so fell into two cells.
//!
//! `1` and `200` may as well be two columns, so one row cannot tell. The whole file can: a program
//! that writes CSV properly gives every row as many cells, and a column of its own has numbers in
//! every row, or some that could not be the end of another.

use super::header::Header;
use super::row::Row;
use super::shares::is_digits;
use super::{BadRow, Mistake};

#[derive(Default)]
pub(super) struct Splits {
    rows: usize,
    /// The fewest and the most cells in a row.
    widths: Option<(usize, usize)>,
    /// Whether the cell after the shares was ever a number that could not be their end.
    has_own_numbers: bool,
    /// The rows in which it could be.
    at_shares: Vec<BadRow>,
    /// The rows with more cells than the header in which any number could be split, by width.
    in_wide_rows: Vec<(usize, BadRow)>,
}

impl Splits {
    pub(super) fn add(&mut self, header: &Header, row: &Row) {
        let (width, shares) = (row.cells.len(), header.positions[2]);
        let (least, most) = self.widths.unwrap_or((width, width));
        (self.rows, self.widths) = (self.rows + 1, Some((least.min(width), most.max(width))));
        match split_at(row, shares) {
            Some(bad) => self.at_shares.push(bad),
            None => self.has_own_numbers |= is_digits(row.value(shares + 1)),
        }
        if width > header.row.cells.len() {
            let last = header.positions.into_iter().fold(0, usize::max);
            let bad = (0..=last).find_map(|column| split_at(row, column));
            self.in_wide_rows.extend(bad.map(|bad| (width, bad)));
        }
    }

    pub(super) fn finish(self, header: &Header) -> Vec<BadRow> {
        let (least, most) = self.widths.unwrap_or_default();
        let is_named = !header.row.value(header.positions[2] + 1).is_empty();
        let is_in_every_row = self.rows > 1 && self.at_shares.len() == self.rows;
        let is_column = least == most && is_named && (self.has_own_numbers || is_in_every_row);
        let wide = self.in_wide_rows.into_iter().filter(|(width, _)| *width > least);
        let at_shares = self.at_shares.into_iter().filter(|_| !is_column);
        let mut bad: Vec<_> = at_shares.chain(wide.map(|(_, bad)| bad)).collect();
        bad.sort_by_key(|bad| bad.line);
        bad.dedup_by_key(|bad| bad.line);
        bad
    }
}

/// The mistake, if this cell and the next would be one number with the comma between them.
fn split_at(row: &Row, column: usize) -> Option<BadRow> {
    let (start, end) = (row.value(column), row.cells.get(column + 1)?.trim_end());
    let (group, fraction) = end.split_once('.').unwrap_or((end, "0"));
    let starts = is_digits(start) && start.len() <= 3 && !start.starts_with('0');
    let ends = is_digits(group) && group.len() == 3 && is_digits(fraction);
    let mistake = || Mistake::SplitNumber(format!("{start},{end}"));
    (starts && ends).then(|| BadRow { line: row.line, mistake: mistake() })
}
