//! Finds the rows of a CSV file in which a delimiter without quotes may have cut a cell in two, as
//! in `1,200` or `Smith, Bob`.
//!
//! A cut to the left of the address moves the address, which shows. One to its right shows only in
//! the row's width, and a file may leave out blank cells at the end of its rows, or add one. So a row
//! is refused if it is wider than the header or another row, and could be read in a second way.
//!
//! Two ditto marks do the opposite: they read as quotes, and join the cells or rows between them.

use super::header::Header;
use super::neighbour::{Beside, Neighbour};
use super::row::Row;
use super::shares::is_grouped;
use super::{BadRow, Mistake};

/// The most cells into which a number of shares is looked for as cut.
const MOST_GROUPS: usize = 4;

pub(super) struct Splits {
    delimiter: char,
    /// The width and the line of the narrowest row, and the width of the widest.
    narrowest: (usize, usize),
    widest: usize,
    neighbour: Neighbour,
    /// The rows in which the cell after the shares could be their end, with that cell's number.
    at_shares: Vec<(BadRow, Option<Beside>)>,
    /// The line of each row whose true shares may stand further right, and its true width if so.
    shifted: Vec<(usize, usize)>,
    refused: Vec<BadRow>,
}

impl Splits {
    pub(super) fn new(delimiter: char) -> Self {
        let (widest, neighbour, at_shares, shifted, refused) = Default::default();
        let narrowest = (usize::MAX, 0);
        Self { delimiter, narrowest, widest, neighbour, at_shares, shifted, refused }
    }

    /// Whether two ditto marks have made this row of several, each of which has all the columns.
    pub(super) fn joins_rows(&self, header: &Header, row: &Row) -> bool {
        let needed = header.positions.into_iter().max().unwrap_or_default() + 1;
        self.between_marks(row).any(|(column, cell)| {
            let [before, after] = [column, row.cells.len() - column - 1]
                .map(|cells| self.delimiter.to_string().repeat(cells));
            let text = format!("{before}\"{cell}\"{after}");
            let mut lines = text.lines().filter(|line| !line.is_empty());
            cell.contains('\n') && lines.all(|line| line.split(self.delimiter).count() >= needed)
        })
    }

    /// The cells whose quotes could each stand alone in a cell, with their columns.
    fn between_marks<'r>(&self, row: &'r Row) -> impl Iterator<Item = (usize, &'r str)> + use<'r> {
        let ends = [self.delimiter, '\n'];
        let cells =
            row.quoted.iter().filter_map(|&at| Some((at, row.cells.get(at)?.trim_matches(' '))));
        cells.filter(move |(_, cell)| cell.starts_with(ends) && cell.ends_with(ends))
    }

    pub(super) fn add(&mut self, header: &Header, row: &Row) {
        let (line, width, named) = (row.line, row.cells.len(), header.row.cells.len());
        let [id, address, shares] = header.positions;
        let is_filled = |at| !row.value(at).is_empty();
        let may_have_moved_id =
            id > address && (id + 1..=id + width.saturating_sub(named)).any(is_filled);
        if (named..width).any(is_filled) || may_have_moved_id {
            self.refused.push(BadRow { line, mistake: Mistake::TooManyCells(self.delimiter) });
        }
        // The row's width proves nothing, since a second slip may have made up for them.
        if self
            .between_marks(row)
            .any(|(at, cell)| at <= id.max(address).max(shares) && !cell.contains('\n'))
        {
            self.refused.push(BadRow { line, mistake: Mistake::Dittos(self.delimiter) });
        }
        if shares < address || !is_filled(shares) {
            return;
        }
        (self.narrowest, self.widest) = (self.narrowest.min((width, line)), self.widest.max(width));
        let beside = Beside::of(row.value(shares), row.value(shares + 1));
        match cut_number(row, shares).filter(|_| self.delimiter == ',') {
            Some(number) => {
                let bad = BadRow { line, mistake: Mistake::SplitNumber(number) };
                self.at_shares.push((bad, beside));
            }
            None => beside.into_iter().for_each(|number| self.neighbour.add(number)),
        }
        if shares > address + 1 {
            let next = (shares + 1..width).find(|&at| super::shares::parse(row.value(at)).is_ok());
            self.shifted.extend(next.map(|at| (line, width - (at - shares))));
        }
    }

    /// One mistake for each row that has any, in the order of their lines.
    pub(super) fn finish(self, header: &Header) -> Vec<BadRow> {
        let is_named = !header.row.value(header.positions[2] + 1).is_empty();
        let is_column = self.narrowest.0 == self.widest && is_named;
        let is_own_cell = |number| is_column && self.neighbour.admits(number);
        let cut = self.at_shares.into_iter().filter(|(_, beside)| !beside.is_some_and(is_own_cell));
        let (least, other_line) = self.narrowest.min((header.row.cells.len(), header.row.line));
        let mistake = Mistake::ShiftedShares { delimiter: self.delimiter, other_line };
        let shifted = self.shifted.into_iter().filter(|&(_, true_width)| true_width >= least);
        let mut bad: Vec<_> = cut
            .map(|(bad, _)| bad)
            .chain(self.refused)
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
