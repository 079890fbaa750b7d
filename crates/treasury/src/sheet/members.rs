//! One reading of a table's rows as members.

use std::collections::{BTreeSet, HashMap};

use marrowgate_types::Address;

use super::own_total::OwnTotal;
use super::suspects::Subtotals;
use super::{BadRow, COLUMNS, Mistake, Options, SheetErrors, Suspect, Suspects, id};
use crate::table::number::{self, DECIMAL_MARKS};
use crate::table::{DELIMITERS, Flaw, Header, Row, Table, shape};
use crate::{Former, Member, NEW_ACCOUNT, Roster, UNSTATED};

/// The members of a sheet that has no mistakes. They may still not match the stated totals.
#[derive(Default)]
pub(super) struct Reading {
    pub(super) roster: Roster,
    /// The marks of cells such as `12.000`, which are other numbers if that is a decimal mark.
    pub(super) doubtful_marks: BTreeSet<char>,
    pub(super) suspects: Suspects,
    pub(super) own_total: OwnTotal,
}

/// The mark of `1,200` or `1.200` groups thousands, unless it is the `decimal_mark`. No reading mixes
/// the two ways, since among the many mixtures some wrong one might have the right sum.
pub(super) fn read(
    table: &mut Table<'_, 3>,
    decimal_mark: Option<char>,
    options: &Options,
    retired: &[Former],
) -> Result<Reading, SheetErrors> {
    let mut members = Members {
        options,
        decimal_mark,
        header: table.header.clone(),
        delimiter: table.delimiter(),
        retired: retired.iter().map(|it| (it.address, it)).collect(),
        last: None,
        read: Reading::default(),
        lines: Vec::new(),
        bad_rows: Vec::new(),
        subtotals: Subtotals::default(),
    };
    table.visit_rows(|row| members.add(row))?;
    members.finish()
}

struct Members<'a> {
    options: &'a Options,
    decimal_mark: Option<char>,
    header: Header<3>,
    /// Only a CSV file has one.
    delimiter: Option<char>,
    retired: HashMap<Address, &'a Former>,
    /// The latest row of data. It is held back, since the very last may be the total.
    last: Option<Row>,
    /// A bad row is in its roster too, with its sound cells, so that a repeat of those is found.
    read: Reading,
    /// The line of each row of the roster.
    lines: Vec<u32>,
    bad_rows: Vec<BadRow>,
    subtotals: Subtotals,
}

impl Members<'_> {
    /// Takes each row in turn, the titles and the header too.
    fn add(&mut self, row: Row) {
        let [has_id, _, has_shares] = self.header.positions.map(|at| row.has_value(at));
        let is_ruled_line = || row.filled().all(|it| !it.contains(char::is_alphanumeric));
        if row.line < self.header.row.line {
            if resembles_member(&row) {
                self.refuse(row.line, Mistake::AboveHeader(self.header.row.line));
            } else if has_id && has_shares {
                self.suspect(row.line, Suspect::AboveHeader);
            }
        } else if row.swallows_cells {
            self.refuse(row.line, Mistake::OpenQuote);
        } else if self.header.is_repeated_by(&row) || row.flaws.is_empty() && is_ruled_line() {
        } else if has_id && has_shares || self.has_address(&row) {
            self.read.own_total = OwnTotal::default();
            if let Some(before) = self.last.replace(row) {
                self.add_member(&before);
            }
        } else {
            self.read.own_total.add(&row, self.header.positions[2]);
            self.suspect(row.line, Suspect::Lacks(if has_id { "shares" } else { "id" }));
        }
    }

    /// Whether it has what only a member's row has: an address, even a misplaced one, or `new`.
    fn has_address(&self, row: &Row) -> bool {
        let cell = row.value(self.header.positions[1]);
        resembles_address(cell) || is_new(cell) || resembles_member(row)
    }

    /// Whether the last row of data is the total. A sheet never matches both with and without it.
    fn is_total(&self, row: &Row) -> bool {
        let (at, stated, above) =
            (self.header.positions[2], self.options.stated, self.read.roster.totals());
        let has_total = |mark| {
            number::parse(row.value(at), Some(mark))
                .is_ok_and(|it| u128::from(it.value) == stated.shares)
        };
        if self.has_address(row) || row.lacks_result(self.header.positions[0]) {
            false
        } else if row.lacks_result(at) {
            above.members == stated.members
        } else {
            let is_sole_holder = above.shares == 0 && above.members + 1 == stated.members;
            DECIMAL_MARKS.into_iter().any(has_total) && !is_sole_holder
        }
    }

    fn finish(mut self) -> Result<Reading, SheetErrors> {
        match self.last.take() {
            Some(row) if self.is_total(&row) => {
                self.read.own_total = OwnTotal::default();
                self.suspect(row.line, Suspect::Total);
            }
            Some(row) => self.add_member(&row),
            None => {}
        }
        if !self.bad_rows.is_empty() {
            self.bad_rows.sort_by_key(|it| it.line);
            return Err(SheetErrors::BadRows(self.bad_rows));
        } else if self.lines.is_empty() {
            return Err(SheetErrors::NoMembers);
        }
        let stated = self.options.stated;
        self.subtotals.report(stated.members, stated.shares, &mut self.read.suspects);
        Ok(self.read)
    }

    fn refuse(&mut self, line: usize, mistake: Mistake) {
        self.bad_rows.push(BadRow { line, mistake });
    }

    fn suspect(&mut self, line: usize, why: Suspect) {
        self.read.suspects.add(line, why);
    }

    /// Whether the register has the id that is in this cell.
    fn is_present(&self, cell: &str) -> bool {
        id::read(cell).is_ok_and(|id| self.options.present.contains(&id))
    }

    fn add_member(&mut self, row: &Row) {
        let (line, is_bare) = (row.line, row.value(self.header.positions[1]).is_empty());
        if let Some(delimiter) = self.delimiter {
            self.check_shape(row, delimiter);
        }
        if self.anchor(row).is_none() && row.filled().flat_map(addresses_in).next().is_some() {
            return self.refuse(line, Mistake::AddressElsewhere);
        }
        let id = self.cell(row, 0).and_then(|cell| self.new_id(cell, is_bare));
        let address = self.cell(row, 1).and_then(|cell| self.new_address(cell));
        let shares = self.cell(row, 2).and_then(|cell| self.shares(row, cell));
        let id = id.map_err(|mistake| self.refuse(line, mistake)).unwrap_or_default();
        let address = address.map_err(|mistake| self.refuse(line, mistake)).unwrap_or(UNSTATED);
        let shares = shares.map_err(|mistake| self.refuse(line, mistake)).unwrap_or_default();
        self.subtotals.add(line, &id, shares.into(), !is_bare);
        self.read.roster.push(&Member { id, address, shares });
        self.lines.push(line.try_into().unwrap_or(u32::MAX));
    }

    /// The position of the row's address, if it has one. That is in its place, so only the cells to
    /// its right can have moved.
    fn anchor(&self, row: &Row) -> Option<usize> {
        Some(self.header.positions[1])
            .filter(|&at| !row.value(at).is_empty() && !is_new(row.value(at)))
    }

    /// Looks for cells of a CSV file that may have moved.
    /// Totals cannot show a wrong id, so an id that may have moved is refused.
    fn check_shape(&mut self, row: &Row, delimiter: char) {
        let (line, width, named) = (row.line, row.cells.len(), self.header.row.cells.len());
        let ([id, _, shares], anchor) = (self.header.positions, self.anchor(row));
        let first_free = anchor.map_or(0, |address| address + 1);
        let (last, is_filled) =
            (id.max(anchor.unwrap_or(0)).max(shares), |at| !row.value(at).is_empty());
        if id >= first_free && (id + 1..=id + width.saturating_sub(named)).any(is_filled) {
            self.refuse(line, Mistake::TooManyCells(delimiter));
        }
        if shape::first_dittos(row, delimiter).is_some_and(|at| at <= last) {
            self.refuse(line, Mistake::Dittos(delimiter));
        }
        if shape::may_join_rows(row, delimiter) {
            self.suspect(line, Suspect::JoinedRows);
        }
        match shape::cut_number(row, shares, number::is_grouped).filter(|_| delimiter == ',') {
            Some(number) => self.suspect(line, Suspect::SplitNumber(number)),
            None if width != named => self.suspect(line, Suspect::OtherLength(delimiter)),
            None => {}
        }
    }

    /// The value of one of [`COLUMNS`].
    fn cell<'r>(&self, row: &'r Row, column: usize) -> Result<&'r str, Mistake> {
        let (at, (name, _)) = (self.header.positions[column], COLUMNS[column]);
        match (row.flaw(at), row.value(at)) {
            (Some(Flaw::Formatted), value) if name == "shares" => Ok(value),
            (Some(flaw), _) => Err(Mistake::Flawed(name, flaw)),
            (None, _) if name == "member" && row.zero_formulas.contains(&at) => {
                Err(Mistake::Flawed(name, Flaw::Uncomputed))
            }
            (None, "") if name != "address" => Err(Mistake::Empty(name)),
            (None, value) => Ok(value),
        }
    }

    fn shares(&mut self, row: &Row, cell: &str) -> Result<u64, Mistake> {
        let number = number::parse(cell, self.decimal_mark)
            .map_err(|why| Mistake::Shares(cell.into(), why))?;
        if let Some(mark) = number.doubtful_mark {
            self.read.doubtful_marks.insert(mark);
            self.suspect(row.line, Suspect::Mark(cell.into()));
        }
        if row.may_be_stale(self.header.positions[2]) {
            self.suspect(row.line, Suspect::Formula);
        }
        Ok(number.value)
    }

    fn new_id(&self, cell: &str, is_bare: bool) -> Result<String, Mistake> {
        let id = id::read(cell)?;
        if id::stands_for_none(cell) && !self.is_present(cell) {
            return Err(Mistake::NoId(id));
        } else if is_bare && id::is_word_for_none(cell) && !self.is_present(cell) {
            return Err(Mistake::Placeholder(id));
        }
        match self.read.roster.with_id(&id).map(|row| self.lines[row as usize] as usize) {
            Some(first_line) => Err(Mistake::RepeatedId { id, first_line }),
            None => Ok(id),
        }
    }

    fn new_address(&self, cell: &str) -> Result<Address, Mistake> {
        if cell.is_empty() || is_new(cell) {
            return Ok(if cell.is_empty() { UNSTATED } else { NEW_ACCOUNT });
        }
        let address = cell.parse().map_err(|why| Mistake::Address(cell.into(), why))?;
        if let Some(&retired) = self.retired.get(&address) {
            return Err(Mistake::RetiredAddress(retired.clone()));
        }
        match self.read.roster.with_address(address).map(|row| self.lines[row as usize] as usize) {
            Some(first_line) => Err(Mistake::RepeatedAddress { address, first_line }),
            None => Ok(address),
        }
    }
}

/// Whether an address's cell asks for a new account.
pub(super) fn is_new(cell: &str) -> bool {
    cell.eq_ignore_ascii_case("new")
}

/// Whether the text is meant as an address, even a mistyped one.
pub(super) fn resembles_address(text: &str) -> bool {
    text.len() > 40 && text.get(..3).is_some_and(|start| start.eq_ignore_ascii_case("mg1"))
}

fn addresses_in(cell: &str) -> impl Iterator<Item = &str> {
    cell.split(|c: char| !c.is_alphanumeric()).filter(|word| resembles_address(word))
}

/// Whether the row has an address and two more values, in any order and with any delimiter. A title
/// may name the treasury's address, but then has less.
fn resembles_member(row: &Row) -> bool {
    let parts = row.filled().flat_map(|cell| cell.lines());
    let parts = parts.flat_map(|line| line.split(DELIMITERS.map(char::from)));
    let parts: Vec<_> = parts.map(|part| part.trim_matches([' ', '"'])).collect();
    parts.len() >= COLUMNS.len() && parts.into_iter().any(resembles_address)
}
