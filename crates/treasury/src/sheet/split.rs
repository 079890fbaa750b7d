//! Finds the rows of a CSV file in which a delimiter without quotes may have cut a cell in two, as
//! in `1,200` or `Smith, Bob`.
//!
//! A cut to the left of the address moves the address, which shows. One to its right shows only in
//! the row's width, and a file may leave out blank cells at the end of its rows, or add one. So a row
//! is refused if it is wider than the header or another row, and could be read in a second way.

use super::header::Header;
use super::row::Row;
use super::shares::{is_digits, is_grouped};
use super::{BadRow, Mistake};

/// The most cells into which a number of shares is looked for as cut.
const MOST_GROUPS: usize = 4;

pub(super) struct Splits {
    delimiter: char,
    /// The width and the line of the narrowest row, and the width of the widest.
    narrowest: (usize, usize),
    widest: usize,
    /// Whether the cell after the shares was ever a number that could not be their end.
    has_own_numbers: bool,
    /// The rows in which it could be.
    at_shares: Vec<BadRow>,
    /// The line of each row whose true shares may stand further right, and its true width if so.
    shifted: Vec<(usize, usize)>,
    too_wide: Vec<BadRow>,
}

impl Splits {
    pub(super) fn new(delimiter: char) -> Self {
        let (widest, has_own_numbers, at_shares, shifted, too_wide) = Default::default();
        let narrowest = (usize::MAX, 0);
        Self { delimiter, narrowest, widest, has_own_numbers, at_shares, shifted, too_wide }
    }

    pub(super) fn add(&mut self, header: &Header, row: &Row) {
        let (line, width, named) = (row.line, row.cells.len(), header.row.cells.len());
        let [id, address, shares] = header.positions;
        let is_filled = |at| !row.value(at).is_empty();
        let may_have_moved_id =
            id > address && (id + 1..=id + width.saturating_sub(named)).any(is_filled);
        if (named..width).any(is_filled) || may_have_moved_id {
            self.too_wide.push(BadRow { line, mistake: Mistake::TooManyCells(self.delimiter) });
        }
        if shares < address || !is_filled(shares) {
            return;
        }
        (self.narrowest, self.widest) = (self.narrowest.min((width, line)), self.widest.max(width));
        match cut_number(row, shares).filter(|_| self.delimiter == ',') {
            Some(number) => {
                self.at_shares.push(BadRow { line, mistake: Mistake::SplitNumber(number) })
            }
            None => self.has_own_numbers |= is_digits(row.value(shares + 1)),
        }
        if shares > address + 1 {
            let next = (shares + 1..width).find(|&at| super::shares::parse(row.value(at)).is_ok());
            self.shifted.extend(next.map(|at| (line, width - (at - shares))));
        }
    }

    /// One mistake for each row that has any, in the order of their lines.
    pub(super) fn finish(self, header: &Header) -> Vec<BadRow> {
        let is_named = !header.row.value(header.positions[2] + 1).is_empty();
        let is_column = self.narrowest.0 == self.widest && is_named && self.has_own_numbers;
        let (least, other_line) = self.narrowest.min((header.row.cells.len(), header.row.line));
        let mistake = Mistake::ShiftedShares { delimiter: self.delimiter, other_line };
        let shifted = self.shifted.into_iter().filter(|&(_, true_width)| true_width >= least);
        let mut bad: Vec<_> = (self.at_shares.into_iter().filter(|_| !is_column))
            .chain(self.too_wide)
            .chain(shifted.map(|(line, _)| BadRow { line, mistake: mistake.clone() }))
            .collect();
        bad.sort_by_key(|bad| bad.line);
        bad.dedup_by_key(|bad| bad.line);
        bad
    }
}

/// The number that this cell and the next few would be, with the commas between them.
fn cut_number(row: &Row, column: usize) -> Option<String> {
    let mut number = row.value(column).to_owned();
    let unquoted = |at: &usize| !row.quoted.contains(at);
    for at in (column..column + MOST_GROUPS).take_while(unquoted).skip(1) {
        let group = row.cells.get(at).filter(|it| it.starts_with(|c: char| c.is_ascii_digit()))?;
        number.extend([",", group.trim_end()]);
        if is_grouped(&number) {
            return Some(number);
        }
    }
    None
}
