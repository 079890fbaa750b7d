//! Sorts a table's rows into members, totals and notes, and checks each.

use std::collections::HashMap;

use marrowgate_types::Address;
use unicode_normalization::UnicodeNormalization;

use super::header::{COLUMNS, Header};
use super::row::{Flaw, Row, resembles_address};
use super::shares::{self, BadShares, Marks};
use super::split::Splits;
use super::text::DELIMITERS;
use super::{BadRow, Mistake, SheetErrors};
use crate::{Former, Member, check_name};

/// The words that mark a row of totals.
const TOTALS: [&str; 12] = [
    "total", "totals", "subtotal", "sum", "summe", "gesamt", "totaal", "totale", "totalt", "suma",
    "summa", "somme",
];
/// Those that are also people's names.
const NAMES: [&str; 3] = ["sum", "suma", "summa"];

pub(super) struct Members<'a> {
    header: Header,
    retired: HashMap<Address, &'a Former>,
    good: Vec<Member>,
    bad_rows: Vec<BadRow>,
    id_lines: HashMap<String, usize>,
    address_lines: HashMap<Address, usize>,
    /// Only a CSV file has any.
    splits: Option<Splits>,
    marks: Marks,
    /// Shares such as `1,200`, which only the whole column can explain: the line and the cell.
    doubtful: Vec<(usize, String)>,
    totals: Vec<Total>,
    /// The lines since the last member that hold neither an address nor shares.
    notes: Vec<usize>,
    last_member_line: usize,
    /// The other columns in which the first member has a number, and which may have their own totals.
    numeric_columns: Option<Vec<usize>>,
}

struct Total {
    line: usize,
    members_above: usize,
    /// What may be the sum of the shares. There is at least one.
    numbers: Vec<u64>,
    /// Whether it may be the number of members instead.
    may_count: bool,
}

impl<'a> Members<'a> {
    pub(super) fn new(header: Header, delimiter: Option<char>, retired: &'a [Former]) -> Self {
        Self {
            last_member_line: header.row.line,
            header,
            retired: retired.iter().map(|it| (it.address, it)).collect(),
            good: Vec::new(),
            bad_rows: Vec::new(),
            id_lines: HashMap::new(),
            address_lines: HashMap::new(),
            splits: delimiter.map(Splits::new),
            marks: Marks::new(delimiter),
            doubtful: Vec::new(),
            totals: Vec::new(),
            notes: Vec::new(),
            numeric_columns: None,
        }
    }

    /// Takes each row in turn, the titles and the header too.
    pub(super) fn add(&mut self, row: &Row) {
        let [id, address, shares] = self.header.positions.map(|at| row.value(at));
        let [lacks_id, lacks_address, lacks_shares] =
            self.header.positions.map(|at| row.flaw(at) == Some(Flaw::Uncomputed));
        if row.line < self.header.row.line {
            if resembles_member(row) {
                self.refuse(row.line, Mistake::AboveHeader(self.header.row.line));
            }
        } else if row.swallows_cells
            || self.splits.as_ref().is_some_and(|it| it.joins_rows(&self.header, row))
        {
            self.refuse(row.line, Mistake::OpenQuote);
        } else if (lacks_id || lacks_address) && !self.is_labelled_total(row) {
            self.add_member(row);
        } else if row.filled().next().is_none() || self.header.is_repeated_by(row) {
        } else if resembles_address(address) {
            self.add_member(row);
        } else if self.is_labelled_total(row) || (id.is_empty() && address.is_empty()) {
            self.add_total(row);
        } else if address.is_empty() && shares.is_empty() && !lacks_shares && !resembles_member(row)
        {
            self.notes.push(row.line);
        } else {
            self.add_member(row);
        }
    }

    pub(super) fn finish(mut self) -> Result<Vec<Member>, SheetErrors> {
        // What stands straight below the last member may be a member whose row was cut short.
        self.notes.retain(|&line| line == self.last_member_line + 1);
        self.refuse_notes();
        for (line, cell) in std::mem::take(&mut self.doubtful) {
            if !self.marks.group_thousands_in(&cell) {
                self.refuse(line, Mistake::Shares(cell, BadShares::Ambiguous));
            }
        }
        let splits = self.splits.take().map(|it| it.finish(&self.header)).unwrap_or_default();
        // A split cell explains whatever else seems wrong with its row.
        self.bad_rows.retain(|bad| splits.binary_search_by_key(&bad.line, |it| it.line).is_err());
        self.bad_rows.extend(splits);
        if self.bad_rows.is_empty() {
            self.bad_rows = self.wrong_totals();
        }
        if !self.bad_rows.is_empty() {
            self.bad_rows.sort_by_key(|bad| bad.line);
            return Err(SheetErrors::BadRows(self.bad_rows));
        }
        if self.good.is_empty() { Err(SheetErrors::NoMembers) } else { Ok(self.good) }
    }

    fn refuse(&mut self, line: usize, mistake: Mistake) {
        self.bad_rows.push(BadRow { line, mistake });
    }

    fn refuse_notes(&mut self) {
        let bad = self.notes.drain(..).map(|line| BadRow { line, mistake: Mistake::NoMember });
        self.bad_rows.extend(bad);
    }

    /// The label is the first cell that is filled, or the one after shares that come first.
    fn is_labelled_total(&self, row: &Row) -> bool {
        let others = (0..row.cells.len()).filter(|&at| at != self.header.positions[2]);
        let label = others.map(|at| row.value(at)).find(|cell| !cell.is_empty());
        label.into_iter().chain(row.filled().next()).any(|cell| has_word(cell, &TOTALS))
            && !self.has_members_id(row)
    }

    /// Whether a row has shares, and an id that is neither a total's label nor its count of members.
    /// Checking its sum would not do: a member's shares may equal those above.
    fn has_members_id(&self, row: &Row) -> bool {
        let [id, _, shares] = self.header.positions.map(|at| row.value(at));
        if shares.is_empty() || !id.contains(char::is_alphanumeric) {
            return false;
        }
        if has_word(id, &TOTALS) {
            let capitalised = id.split_whitespace().filter(|it| it.starts_with(char::is_uppercase));
            return has_word(id, &NAMES) && capitalised.count() > 1;
        }
        let since = self.totals.last().map_or(0, |it| it.members_above);
        !id.parse().is_ok_and(|count| [self.good.len(), self.good.len() - since].contains(&count))
    }

    fn add_total(&mut self, row: &Row) {
        let (line, members_above) = (row.line, self.good.len());
        if row.value(self.header.positions[2]).is_empty() && !resembles_member(row) {
            if !self.is_labelled_total(row) {
                return self.notes.push(line);
            }
            let is_other_total = |at| self.numeric_columns.iter().flatten().any(|&it| it == at);
            let cells = (0..row.cells.len()).filter(|&at| !is_other_total(at));
            let numbers: Vec<_> = cells.flat_map(|at| figures(row.value(at))).collect();
            let (is_stated, may_count) = (!numbers.is_empty(), numbers.len() == 1);
            let total = Total { line, members_above, numbers, may_count };
            return self.totals.extend(is_stated.then_some(total));
        }
        match self.cell(row, 2).and_then(|cell| self.shares(line, cell)) {
            Ok(shares) => {
                let numbers = vec![shares];
                self.totals.push(Total { line, members_above, numbers, may_count: false });
            }
            Err(mistake) => self.refuse(line, mistake),
        }
    }

    /// A total is that of all the members, or of those since the last total.
    fn wrong_totals(&self) -> Vec<BadRow> {
        let sum = |members: &[Member]| members.iter().map(|it| u128::from(it.shares)).sum();
        let (all, mut from): (u128, _) = (sum(&self.good), 0);
        let wrong = self.totals.iter().filter(|total| {
            let part = &self.good[std::mem::replace(&mut from, total.members_above)..from];
            let counts = [self.good.len(), part.len()].map(|count| count as u128);
            let is_right = |number: u128| {
                [all, sum(part)].contains(&number) || (total.may_count && counts.contains(&number))
            };
            !total.numbers.iter().any(|&number| is_right(number.into()))
        });
        let mistake = |total: &Total| {
            let written = total.numbers.iter().copied().max().unwrap_or_default();
            Mistake::WrongTotal { written, sum: all }
        };
        wrong.map(|total| BadRow { line: total.line, mistake: mistake(total) }).collect()
    }

    fn add_member(&mut self, row: &Row) {
        let line = row.line;
        self.refuse_notes();
        self.last_member_line = line;
        self.numeric_columns.get_or_insert_with(|| {
            let others = (0..row.cells.len()).filter(|at| !self.header.positions.contains(at));
            others.filter(|&at| is_figure(row.value(at))).collect()
        });
        if let Some(splits) = &mut self.splits {
            splits.add(&self.header, row);
        }
        let id = self.cell(row, 0).and_then(|cell| self.new_id(line, cell));
        let address = self.cell(row, 1).and_then(|cell| self.new_address(line, cell));
        let shares = self.cell(row, 2).and_then(|cell| self.shares(line, cell));
        match (id, address, shares) {
            (Ok(id), Ok(address), Ok(shares)) => self.good.push(Member { id, address, shares }),
            (id, address, shares) => {
                let mistakes = [id.err(), address.err(), shares.err()].into_iter().flatten();
                mistakes.for_each(|mistake| self.refuse(line, mistake));
            }
        }
    }

    /// The value of one of [`COLUMNS`].
    fn cell<'r>(&self, row: &'r Row, column: usize) -> Result<&'r str, Mistake> {
        let (at, name) = (self.header.positions[column], COLUMNS[column]);
        match (row.flaw(at), row.value(at)) {
            (Some(Flaw::Formatted), value) if name == "shares" => Ok(value),
            (Some(flaw), _) => Err(Mistake::Flawed(name, flaw)),
            (None, "") if name == "address" => Err(Mistake::NoAddress),
            (None, "") => Err(Mistake::Empty(name)),
            (None, value) => Ok(value),
        }
    }

    fn shares(&mut self, line: usize, cell: &str) -> Result<u64, Mistake> {
        let reading = shares::parse(cell).map_err(|why| Mistake::Shares(cell.into(), why))?;
        self.marks.add(cell, reading);
        if reading.is_doubtful {
            self.doubtful.push((line, cell.into()));
        }
        Ok(reading.shares)
    }

    fn new_id(&mut self, line: usize, cell: &str) -> Result<String, Mistake> {
        // Programs differ in how they store an accent, and the same id must stay the same member.
        let id: String = if cell.is_ascii() { cell.into() } else { cell.nfc().collect() };
        if id.contains(char::REPLACEMENT_CHARACTER) {
            return Err(Mistake::IdNotUtf8(id));
        }
        if let Err(why) = check_name(&id) {
            return Err(Mistake::Id(id, why));
        }
        // An id such as 12E4 is no rounded number: every program writes those with a mark or a sign.
        if id.contains(['.', ',', '+']) && shares::is_scientific(&id) {
            return Err(Mistake::IdRounded(id));
        }
        let first_line = *self.id_lines.entry(id.clone()).or_insert(line);
        if first_line == line { Ok(id) } else { Err(Mistake::RepeatedId { id, first_line }) }
    }

    fn new_address(&mut self, line: usize, cell: &str) -> Result<Address, Mistake> {
        let address = cell.parse().map_err(|why| Mistake::Address(cell.into(), why))?;
        if let Some(&retired) = self.retired.get(&address) {
            return Err(Mistake::RetiredAddress(retired.clone()));
        }
        let first_line = *self.address_lines.entry(address).or_insert(line);
        if first_line == line {
            Ok(address)
        } else {
            Err(Mistake::RepeatedAddress { address, first_line })
        }
    }
}

/// Whether the row has an address and two more values, in any order and with any delimiter. A title
/// may name the treasury's address, but then has less.
fn resembles_member(row: &Row) -> bool {
    let parts = row.filled().flat_map(|cell| cell.lines());
    let parts = parts.flat_map(|line| line.split(DELIMITERS.map(char::from)));
    let parts: Vec<_> = parts.map(|part| part.trim_matches([' ', '"'])).collect();
    parts.len() >= COLUMNS.len() && parts.into_iter().any(resembles_address)
}

fn has_word(cell: &str, words: &[&str]) -> bool {
    cell.to_lowercase().split(|c: char| !c.is_alphabetic()).any(|it| words.contains(&it))
}

fn is_figure(cell: &str) -> bool {
    cell.contains(|c: char| c.is_ascii_digit()) && !cell.contains(char::is_alphabetic)
}

/// The whole numbers that a cell of a total states, as in `Total: 5 members, 3,746 shares`. Without a
/// colon it states at most one, since `Total at 31 March 2027` states none.
fn figures(cell: &str) -> Vec<u64> {
    let parts = match cell.split_once([':', '=']) {
        Some((_, rest)) => rest.split(char::is_alphabetic).collect(),
        None => vec![cell],
    };
    let digits = parts.into_iter().map(|part| part.trim_matches(|c: char| !c.is_ascii_digit()));
    digits.filter_map(|part| shares::parse(part).ok()).map(|reading| reading.shares).collect()
}
