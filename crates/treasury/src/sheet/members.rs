//! One reading of a table's rows as members, with its mistakes and its doubts.

use std::collections::HashMap;

use marrowgate_types::Address;

use super::own_totals::OwnTotals;
use super::{BadRow, COLUMNS, Doubt, Doubts, Mistake, Options, SheetErrors, TableError, id};
use crate::export::Recogniser;
use crate::table::number::{self, DECIMAL_MARKS, Marks};
use crate::table::{ABSENT, DELIMITERS, Flaw, Header, Row, Table, shape};
use crate::{Former, IdSet, Member, NEW_ACCOUNT, Roster, UNSTATED};

/// One way to read a whole sheet. None mixes two ways, since among the many mixtures some wrong
/// one might have the right sum.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Reading(Numbers, Keyless);

/// Which of the rows that have an id and shares, and no address, are members.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Keyless {
    /// Those that have no word for a total.
    Unlabelled,
    All,
    /// The last is a total, in whatever language.
    AllButLast,
    None,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Numbers {
    /// Each cell stands under its heading, and the mark of `1,200` or `1.200` groups thousands.
    AsWritten,
    /// This mark is a decimal one, so `12.000` is twelve.
    DecimalMark(char),
    /// Wherever shares could have been cut in two by their comma, they were.
    Joined,
}

impl Reading {
    pub(super) const FIRST: Self = Self(Numbers::AsWritten, Keyless::Unlabelled);

    /// The further readings that could be loaded. The other doubts have none: their second reading
    /// has a member or a value that the sheet does not give.
    pub(super) fn others_for(doubts: &Doubts) -> Vec<Self> {
        let others = doubts.iter().filter_map(|(_, doubt)| match doubt {
            Doubt::Mark { mark, .. } => Some(Numbers::DecimalMark(*mark)),
            Doubt::SplitNumber(_) => Some(Numbers::Joined),
            _ => None,
        });
        let mut numbers: Vec<_> = [Numbers::AsWritten].into_iter().chain(others).collect();
        numbers.dedup();
        let keyless = [Keyless::Unlabelled, Keyless::All, Keyless::AllButLast, Keyless::None];
        let has_keyless =
            doubts.iter().any(|(_, it)| matches!(it, Doubt::NoAddress | Doubt::MayBeTotal));
        let keyless = &keyless[..if has_keyless { keyless.len() } else { 1 }];
        let all = numbers
            .into_iter()
            .flat_map(|it| keyless.iter().map(move |&keyless| Self(it, keyless)));
        all.skip(1).collect()
    }
}

pub(super) struct Outcome {
    pub(super) members: Result<Roster, SheetErrors>,
    pub(super) doubts: Doubts,
    /// Whether the rows that were skipped as totals add up.
    pub(super) own_totals: Result<(), SheetErrors>,
}

pub(super) fn read(
    table: &mut Table<'_, 3>,
    reading: Reading,
    options: &Options,
    retired: &[Former],
) -> Result<Outcome, TableError> {
    let header = table.header.clone();
    let mut members = Members {
        reading,
        present: &options.present,
        last_keyless: None,
        delimiter: table.delimiter(),
        retired: retired.iter().map(|it| (it.address, it)).collect(),
        roster: Roster::default(),
        bad_rows: Vec::new(),
        doubts: Doubts::default(),
        own_totals: OwnTotals::default(),
        lines: Vec::new(),
        marks: Marks::default(),
        export: Recogniser::new(header.row.filled()),
        has_unlike_lengths: false,
        unread_addresses: Vec::new(),
        notes: Vec::new(),
        last_member_line: header.row.line,
        header,
    };
    table.visit_rows(|row| members.add(&row))?;
    if options.worksheet.is_none() {
        table.visit_other_worksheets(|name, row| members.add_unread(name, &row))?;
    }
    Ok(members.finish())
}

struct Members<'a> {
    reading: Reading,
    present: &'a IdSet,
    /// A row with no address that is a member if another member follows.
    last_keyless: Option<Row>,
    header: Header<3>,
    /// Only a CSV file has one.
    delimiter: Option<char>,
    retired: HashMap<Address, &'a Former>,
    /// A bad row is here too, with its sound cells, so that a repeat of those is found.
    roster: Roster,
    bad_rows: Vec<BadRow>,
    doubts: Doubts,
    own_totals: OwnTotals,
    /// The line of each row of the roster.
    lines: Vec<u32>,
    marks: Marks,
    export: Recogniser,
    /// Whether some member's row has more or fewer cells than the header.
    has_unlike_lengths: bool,
    /// The addresses in other columns, with their lines. A mistyped one is `None`.
    unread_addresses: Vec<(usize, Option<Address>)>,
    /// The lines since the last member that hold only text.
    notes: Vec<usize>,
    last_member_line: usize,
}

impl Members<'_> {
    /// Takes each row in turn, the titles and the header too.
    fn add(&mut self, row: &Row) {
        let [id, address, shares] = self.header.positions.map(|at| row.value(at));
        let is_uncomputed = |at| row.flaw(at) == Some(Flaw::Uncomputed);
        let [lacks_id, lacks_address, lacks_shares] = self.header.positions.map(is_uncomputed);
        let is_labelled_total = || row.filled().any(id::may_label_total);
        // A formula that is copied past the last member shows 0.
        let is_zero =
            |cell| id.is_empty() && number::parse(cell, None).is_ok_and(|it| it.value == 0);
        let is_blank = || row.filled().all(|it| !it.contains(char::is_alphanumeric) || is_zero(it));
        if row.line < self.header.row.line {
            if resembles_member(row) || self.is_present(id) && !shares.is_empty() {
                self.refuse(row.line, Mistake::AboveHeader(self.header.row.line));
            } else if !id.is_empty() && address.is_empty() && number::parse(shares, None).is_ok() {
                self.doubts.add(row.line, Doubt::AboveHeader);
            }
        } else if row.swallows_cells {
            self.refuse(row.line, Mistake::OpenQuote);
        } else if resembles_address(address)
            || resembles_member(row)
            || ((lacks_id || lacks_address) && !is_labelled_total())
        {
            self.add_member(row);
        } else if is_blank() || self.header.is_repeated_by(row) {
        } else if address.contains(char::is_alphabetic) && !id.is_empty() && !is_labelled_total()
            || is_new(address)
            || address.is_empty() && self.is_present(id)
        {
            self.add_member(row);
        } else if address.is_empty() && self.may_be_keyless_member(id, shares) {
            self.add_keyless(row, is_labelled_total());
        } else if !shares.is_empty()
            || lacks_shares
            || lacks_address
            || row.filled().any(|cell| number::parse(cell, None).is_ok())
            || (is_labelled_total() && row.filled().any(|cell| cell.contains(char::is_numeric)))
        {
            self.doubts.add(row.line, Doubt::MayBeTotal);
            self.add_total(row);
        } else {
            self.notes.push(row.line);
        }
    }

    /// Where other members have addresses, a row whose shares are no number is as likely a note.
    fn may_be_keyless_member(&self, id: &str, shares: &str) -> bool {
        let has_addresses = self.header.positions[1] != ABSENT;
        let is_number = || number::parse(shares, None).is_ok();
        !id.is_empty() && !shares.is_empty() && (!has_addresses || is_number())
    }

    fn add_keyless(&mut self, row: &Row, is_labelled_total: bool) {
        let doubt = if is_labelled_total { Doubt::MayBeTotal } else { Doubt::NoAddress };
        self.doubts.add(row.line, doubt);
        match self.reading.1 {
            Keyless::Unlabelled if is_labelled_total => self.add_total(row),
            Keyless::Unlabelled | Keyless::All => self.add_member(row),
            Keyless::AllButLast => {
                self.add_last_keyless();
                self.last_keyless = Some(row.clone());
            }
            Keyless::None => self.add_total(row),
        }
    }

    fn add_total(&mut self, row: &Row) {
        self.own_totals.add(row, self.header.positions[2]);
    }

    fn add_last_keyless(&mut self) {
        self.last_keyless.take().iter().for_each(|row| self.add_member(row));
    }

    /// Takes a row of another worksheet, once all members are known.
    fn add_unread(&mut self, worksheet: &str, row: &Row) {
        let is_unlisted = |address: &str| !self.is_listed(address.parse().ok());
        // An address with only a label is a title's, such as the treasury's own.
        let has_number = || row.filled().any(|cell| number::parse(cell, None).is_ok());
        let has_unlisted_address = row.filled().flat_map(addresses_in).any(is_unlisted)
            && (resembles_member(row) || has_number());
        let is_left_out = |cell: &str| {
            self.is_present(cell)
                && id::read(cell).is_ok_and(|id| self.roster.with_id(&id).is_none())
        };
        if has_unlisted_address || row.filled().any(is_left_out) && has_number() {
            self.doubts.add(row.line, Doubt::UnreadWorksheet(worksheet.into()));
        }
    }

    fn is_listed(&self, address: Option<Address>) -> bool {
        address.is_some_and(|address| self.roster.with_address(address).is_some())
    }

    fn finish(mut self) -> Outcome {
        // What stands straight below the last member may be a member whose row was cut short.
        self.notes.retain(|&line| line == self.last_member_line + 1);
        self.doubt_notes();
        for (line, address) in std::mem::take(&mut self.unread_addresses) {
            if !self.is_listed(address) {
                self.doubts.add(line, Doubt::UnreadAddress);
            }
        }
        let grouping = DECIMAL_MARKS.map(|it| self.marks.prove_grouping_by(it).then_some(it));
        self.doubts.dismiss(|doubt| match doubt {
            Doubt::Mark { mark, .. } => grouping.contains(&Some(*mark)),
            Doubt::SplitNumber(_) => self.export.is_export() && !self.has_unlike_lengths,
            Doubt::ShiftedShares(_) => !self.has_unlike_lengths,
            _ => false,
        });
        self.last_keyless.take().iter().for_each(|row| self.add_total(row));
        let rows =
            (0..).zip(&self.lines).map(|(row, &line)| (line as usize, self.roster.shares(row)));
        let own_totals = self.own_totals.check(rows);
        let members = match (self.bad_rows.is_empty(), self.lines.is_empty()) {
            (false, _) => Err(SheetErrors::BadRows(self.bad_rows)),
            (true, true) => Err(SheetErrors::NoMembers),
            (true, false) => Ok(self.roster),
        };
        Outcome { members, doubts: self.doubts, own_totals }
    }

    fn refuse(&mut self, line: usize, mistake: Mistake) {
        self.bad_rows.push(BadRow { line, mistake });
    }

    fn doubt_notes(&mut self) {
        self.notes.drain(..).for_each(|line| self.doubts.add(line, Doubt::MayBeTotal));
    }

    /// Whether the register has the id that is in this cell.
    fn is_present(&self, cell: &str) -> bool {
        self.present.count() > 0 && id::read(cell).is_ok_and(|id| self.present.contains(&id))
    }

    fn add_member(&mut self, row: &Row) {
        self.add_last_keyless();
        let (line, [_, address, shares]) = (row.line, self.header.positions);
        self.doubt_notes();
        self.last_member_line = line;
        self.own_totals.note_member(row, self.header.positions);
        // A cut to the left of the address would have moved that, unless a cell between them is left out.
        let is_spare = |at| !self.header.positions.contains(&at);
        let is_anchored = self.anchor(row).is_some_and(|at| at > shares);
        let may_be_cut =
            self.delimiter == Some(',') && (!is_anchored || (shares..address).any(is_spare));
        let joined = may_be_cut.then(|| shape::with_number_joined(row, shares)).flatten();
        let joined = joined.filter(|joined| !joined.value(self.header.positions[0]).is_empty());
        if let Some(joined) = &joined {
            self.doubts.add(line, Doubt::SplitNumber(joined.value(shares).into()));
        }
        let row = joined
            .as_ref()
            .filter(|_| self.reading.0 == Numbers::Joined && !is_anchored)
            .unwrap_or(row);
        if let Some(delimiter) = self.delimiter {
            self.check_shape(row, delimiter, joined.is_some());
        }
        if resembles_address(row.value(address)) {
            let others = (0..row.cells.len()).filter(|at| !self.header.positions.contains(at));
            let others = others.flat_map(|at| addresses_in(row.value(at)));
            self.unread_addresses.extend(others.map(|it| (line, it.parse().ok())));
        } else if self.anchor(row).is_none() && row.filled().flat_map(addresses_in).next().is_some()
        {
            return self.refuse(line, Mistake::AddressElsewhere);
        }
        let id =
            self.cell(row, 0).and_then(|cell| self.new_id(cell, row.value(address).is_empty()));
        let address = self.cell(row, 1).and_then(|cell| self.new_address(cell));
        let shares = self.cell(row, 2).and_then(|cell| self.shares(row, cell));
        let id = id.map_err(|mistake| self.refuse(line, mistake)).unwrap_or_default();
        let address = address.map_err(|mistake| self.refuse(line, mistake)).unwrap_or(UNSTATED);
        let shares = shares.map_err(|mistake| self.refuse(line, mistake)).unwrap_or_default();
        self.roster.push(&Member { id, address, shares });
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
    fn check_shape(&mut self, row: &Row, delimiter: char, may_be_cut: bool) {
        let (line, width, named) = (row.line, row.cells.len(), self.header.row.cells.len());
        let ([id, _, shares], anchor) = (self.header.positions, self.anchor(row));
        let first_free = anchor.map_or(0, |address| address + 1);
        let (last, is_filled) =
            (id.max(anchor.unwrap_or(0)).max(shares), |at| !row.value(at).is_empty());
        self.has_unlike_lengths |= width != named;
        if id >= first_free && (id + 1..=id + width.saturating_sub(named)).any(is_filled) {
            self.refuse(line, Mistake::TooManyCells(delimiter));
        } else if (named..width).any(is_filled) && !may_be_cut {
            self.doubts.add(line, Doubt::ExtraCells(delimiter));
        }
        if shape::first_dittos(row, delimiter).is_some_and(|at| at <= last) {
            self.refuse(line, Mistake::Dittos(delimiter));
        }
        let hides_address = |cell: &str| cell.contains('\n') && addresses_in(cell).next().is_some();
        if shape::may_join_rows(row, delimiter, last + 1) || row.filled().any(hides_address) {
            self.doubts.add(line, Doubt::JoinedRows);
        }
        let is_other_number = |at| at != shares && number::parse(row.value(at), None).is_ok();
        if shares > first_free && (first_free..width).any(is_other_number) {
            self.doubts.add(line, Doubt::ShiftedShares(delimiter));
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
        let at = self.header.positions[2];
        let mark = if let Numbers::DecimalMark(mark) = self.reading.0 { Some(mark) } else { None };
        let number = number::parse(cell, mark).map_err(|why| Mistake::Shares(cell.into(), why))?;
        self.marks.add(cell, number);
        self.export.add(number.value, row.value(at + 1));
        if let Some(mark) = number.doubtful_mark {
            self.doubts.add(row.line, Doubt::Mark { cell: cell.into(), mark });
        }
        if row.zero_formulas.contains(&at) {
            self.doubts.add(row.line, Doubt::ZeroFormula);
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
        match self.roster.with_id(&id).map(|row| self.lines[row as usize] as usize) {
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
        match self.roster.with_address(address).map(|row| self.lines[row as usize] as usize) {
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
