//! Reads a list of payments, as CSV or as an .xlsx workbook.
//!
//! Its count and total are always stated, and they settle which mark is the decimal one.
//!
//! Each column of deductions needs a stated sum too, since a rate or an uncomputed formula looks like
//! any other number. Only a column `paid`, as an export has, can vouch for them instead.
//!
//! No total shows a deduction that was left unread. So each column with a digit in a payment's row
//! must be read, or else be named as one to ignore, whatever its heading.

use std::collections::BTreeSet;

use marrowgate_types::{Address, Amount};

use super::suspects::Subtotals;
use super::{BadNumber, BadRows, COLUMNS, Mistake, SheetErrors, Suspect, Suspects, id, records};
use crate::table::number::{self, DECIMAL_MARKS};
use crate::table::{Column, Flaw, Header, LineSpan, Row, Table, shape};
use crate::{ListRow, Listed, MAX_NOTE_BYTES, NOBODY};

/// The usual headings, and others that can only mean the same. The first two columns must be there.
const LIST_COLUMNS: [(&str, &[&str]); 5] = [
    COLUMNS[0],
    ("amount", &["gross", "grossamount"]),
    ("withheld", &["withholding", "taxwithheld", "withheldtax", "withholdingtax"]),
    ("retained", &["retention", "retainedequity"]),
    ("note", &["notes", "memo"]),
];

/// What the treasurer says about a list.
#[derive(Debug, Clone, Default)]
pub struct ListOptions {
    /// The headings for the member, the amount, what is withheld, what is retained and the note, if not the usual.
    pub columns: [Option<String>; 5],
    /// The headings of columns that hold numbers, and have no bearing on what is paid.
    pub ignored: Vec<String>,
    /// The one worksheet of a workbook to read.
    pub worksheet: Option<String>,
    /// The rows to leave out.
    pub skipped: Vec<LineSpan>,
    /// How many rows there are.
    pub rows: u64,
    /// The sum of their amounts.
    pub total: Amount,
    /// The sums of what is withheld and of what is retained, where they are stated.
    pub deductions: [Option<Amount>; 2],
    /// How many decimal places a coin has.
    pub decimals: u8,
}

/// The rows of a list, which have the stated count and total.
pub fn read(bytes: &[u8], options: &ListOptions) -> Result<Listed, SheetErrors> {
    let columns = std::array::from_fn(|at| {
        let (name, also) = LIST_COLUMNS[at];
        Column { name, also, chosen: options.columns[at].as_deref(), is_optional: at >= 2 }
    });
    let mut table = Table::open(bytes, &columns, options.worksheet.as_deref(), &options.skipped)?;
    let settled = settled_columns(&table.header, &options.ignored)?;
    let mut read = |mark| -> Result<_, SheetErrors> {
        let mut rows = Rows {
            options,
            header: table.header.clone(),
            delimiter: table.delimiter(),
            mark,
            last: None,
            listed: Listed::default(),
            bad_rows: BadRows::default(),
            suspects: Suspects::default(),
            subtotals: Subtotals::default(),
            has_doubtful_mark: false,
            sound_amounts: 0,
            needs_sum: [false; 2],
            settled: &settled,
            unread: BTreeSet::new(),
        };
        table.visit_rows(|row| rows.add(row))?;
        rows.finish()
    };
    let (mut chosen, mut closest) = (None::<Listed>, None::<Rows<'_>>);
    for mark in DECIMAL_MARKS {
        let rows = read(mark)?;
        if !rows.matches() {
            closest = closest.filter(|it| it.distance() <= rows.distance()).or(Some(rows));
        } else if chosen.as_ref().is_some_and(|chosen| *chosen != rows.listed) {
            return Err(SheetErrors::UndecidedMark);
        } else if rows.has_doubtful_mark {
            chosen = Some(rows.listed);
        } else {
            return Ok(rows.listed);
        }
    }
    chosen.ok_or_else(|| closest.expect("each mark gave a reading").error())
}

/// The columns that are read, and those that are to be ignored.
fn settled_columns(
    header @ Header { row, positions }: &Header<5>,
    ignored: &[String],
) -> Result<Vec<usize>, SheetErrors> {
    let ignored = Vec::from_iter(ignored.iter().flat_map(|it| header.named(it)));
    let is_ignored = |at: &usize| ignored.contains(at);
    if let Some(at) = (0..row.cells.len()).filter(is_ignored).find(|at| positions.contains(at)) {
        return Err(SheetErrors::IgnoredButRead(row.value(at).into()));
    }
    let named = (0..row.cells.len()).filter(|&at| !row.value(at).is_empty());
    Ok(named.filter(is_ignored).chain(*positions).collect())
}

/// One reading of the whole file.
struct Rows<'a> {
    options: &'a ListOptions,
    header: Header<5>,
    /// Only a CSV file has one.
    delimiter: Option<char>,
    /// The decimal mark.
    mark: char,
    /// The latest row of data. It is held back, since the very last may be the total.
    last: Option<Row>,
    listed: Listed,
    bad_rows: BadRows,
    suspects: Suspects,
    subtotals: Subtotals,
    /// How many cells of money could be read with this mark.
    sound_amounts: u64,
    /// Whether some cell is another sound number by the other mark.
    has_doubtful_mark: bool,
    /// For each kind of deduction, whether some row has one that no `paid` bears out.
    needs_sum: [bool; 2],
    /// The columns that are read or ignored.
    settled: &'a [usize],
    /// The other columns in which a payment has a number.
    unread: BTreeSet<usize>,
}

impl Rows<'_> {
    fn add(&mut self, row: Row) {
        let [has_id, has_amount, ..] = self.header.positions.map(|at| row.has_value(at));
        if row.line <= self.header.row.line || self.header.is_repeated_by(&row) {
        } else if row.swallows_cells {
            self.bad_rows.add(row.line, Mistake::OpenQuote);
        } else if let Some(name) = self.column_in_percent(&row) {
            self.bad_rows.add(row.line, Mistake::Flawed(name, Flaw::Percentage));
        } else if row.is_decoration() {
        } else if !(has_id && has_amount) {
            self.suspects.add(row.line, Suspect::Lacks(if has_id { "amount" } else { "member" }));
        } else if let Some(before) = self.last.replace(row) {
            self.count(&before);
        }
    }

    fn count(&mut self, row: &Row) {
        if let Err(mistake) = self.add_payment(row) {
            self.bad_rows.add(row.line, mistake);
        }
    }

    /// Whether the last row of data is the total. A list never matches both with and without it.
    fn is_total(&self, row: &Row) -> bool {
        let (at, &ListOptions { rows, total, decimals, .. }) =
            (self.header.positions[1], self.options);
        if row.lacks_result(at) {
            return self.listed.rows() == rows && !row.lacks_result(self.header.positions[0]);
        }
        let is_sole_payee = self.listed.total() == Amount::ZERO && self.listed.rows() + 1 == rows;
        number::parse_money(row.value(at), self.mark, decimals) == Ok(total.0) && !is_sole_payee
    }

    /// The column of money that a row of units says to be a percentage.
    fn column_in_percent(&self, row: &Row) -> Option<&'static str> {
        let is_unit = |cell: &str| cell.contains(['%', '％']) && !cell.contains(char::is_numeric);
        (1..4)
            .find(|&it| is_unit(row.value(self.header.positions[it])))
            .map(|it| LIST_COLUMNS[it].0)
    }

    fn add_payment(&mut self, row: &Row) -> Result<(), Mistake> {
        let (width, named) = (row.cells.len(), self.header.row.cells.len());
        if let Some(delimiter) = self.delimiter
            && (named..width).any(|at| !row.value(at).is_empty())
        {
            return Err(Mistake::TooManyCells(delimiter));
        }
        let id = id::read(self.cell(row, 0)?)?;
        let (amount, withheld, retained) =
            (self.money(row, 1)?, self.money(row, 2)?, self.money(row, 3)?);
        let note = records::words(self.cell(row, 4)?);
        let is_unfit = |c: char| c.is_control() || c == char::REPLACEMENT_CHARACTER;
        if note.len() > MAX_NOTE_BYTES || note.contains(is_unfit) {
            return Err(Mistake::Note);
        }
        let payment = ListRow {
            address: NOBODY,
            amount,
            withheld,
            retained,
            note: note.as_bytes(),
            by_bank: false,
        };
        let is_borne_out = self.note_unread(row, payment.paid().ok_or(Mistake::HoldsBackTooMuch)?);
        if !is_borne_out && let Some(number) = self.cut_deduction(row, amount) {
            return Err(Mistake::SplitMoney(number));
        }
        let too_large = || Mistake::Money("amount", amount.to_string(), BadNumber::TooLarge);
        self.listed.total().checked_add(amount).ok_or_else(too_large)?;
        self.listed.push(u32::try_from(row.line).unwrap_or(u32::MAX), &id, payment);
        self.subtotals.add(row.line, &id, amount.0, false);
        if row.may_be_stale(self.header.positions[1]) {
            self.suspects.add(row.line, Suspect::Formula);
        }
        let others = (0..width).filter(|at| !self.settled.contains(at));
        others.filter_map(|at| row.value(at).parse().ok()).for_each(|it| self.listed.state(it));
        Ok(())
    }

    /// A deduction that may go on in the next cells, as `1,200` does, and would still fit the `amount`.
    /// A stated sum does not settle that, since a spreadsheet that adds the column up cuts it too.
    fn cut_deduction(&self, row: &Row, amount: Amount) -> Option<String> {
        self.delimiter.filter(|&it| it == ',')?;
        let fits = |text: &str| {
            number::parse_money(text, '.', self.options.decimals).is_ok_and(|it| it <= amount.0)
        };
        let mut filled =
            self.header.positions[2..4].iter().filter(|&&at| !row.value(at).is_empty());
        filled.find_map(|&at| shape::cut_number(row, at, fits))
    }

    /// An export's own columns hide nothing: an address, which must be its member's, and a `paid` that is what the row pays.
    /// Returns whether the row has such a `paid`.
    fn note_unread(&mut self, row: &Row, paid: Amount) -> bool {
        let is_paid = |at: usize| {
            self.header.row.value(at).eq_ignore_ascii_case("paid")
                && !self.header.positions.contains(&at)
                && number::parse_money(row.value(at), self.mark, self.options.decimals)
                    == Ok(paid.0)
        };
        let is_borne_out = (0..row.cells.len()).any(is_paid);
        for (needs_sum, &at) in self.needs_sum.iter_mut().zip(&self.header.positions[2..]) {
            *needs_sum |= !is_borne_out && !row.value(at).is_empty();
        }
        let is_unread = |&at: &usize| {
            !self.settled.contains(&at)
                && row.value(at).contains(char::is_numeric)
                && !is_paid(at)
                && row.value(at).parse::<Address>().is_err()
        };
        let uncomputed = row.flaws.iter().filter(|it| it.1 == Flaw::Uncomputed).map(|it| it.0);
        self.unread.extend(uncomputed.filter(|at| !self.settled.contains(at)));
        self.unread.extend((0..row.cells.len()).filter(is_unread));
        is_borne_out
    }

    /// The value of one of [`LIST_COLUMNS`], which is empty if the list lacks that.
    fn cell<'r>(&self, row: &'r Row, column: usize) -> Result<&'r str, Mistake> {
        let at = self.header.positions[column];
        match row.flaw(at) {
            _ if column > 0 && row.value(at).contains(char::REPLACEMENT_CHARACTER) => {
                Err(Mistake::NotUtf8(LIST_COLUMNS[column].0))
            }
            Some(Flaw::Fraction | Flaw::Formatted) if column > 0 => Ok(row.value(at)),
            Some(flaw) => Err(Mistake::Flawed(LIST_COLUMNS[column].0, flaw)),
            None => Ok(row.value(at)),
        }
    }

    fn money(&mut self, row: &Row, column: usize) -> Result<Amount, Mistake> {
        let (cell, decimals) = (self.cell(row, column)?, self.options.decimals);
        if cell.is_empty() {
            return Ok(Amount::ZERO);
        }
        let bad = |why| Mistake::Money(LIST_COLUMNS[column].0, cell.into(), why);
        let value = number::parse_money(cell, self.mark, decimals).map_err(bad)?;
        self.sound_amounts += 1;
        let is_other = |mark| number::parse_money(cell, mark, decimals).is_ok_and(|it| it != value);
        self.has_doubtful_mark = self.has_doubtful_mark
            || DECIMAL_MARKS.into_iter().filter(|&mark| mark != self.mark).any(is_other);
        Ok(Amount(value))
    }

    fn finish(mut self) -> Result<Self, SheetErrors> {
        match self.last.take() {
            Some(row) if self.is_total(&row) => self.suspects.add(row.line, Suspect::Total),
            Some(row) => self.count(&row),
            None => {}
        }
        if !self.unread.is_empty() {
            let columns = self.unread.iter().map(|&at| (at + 1, self.header.row.value(at).into()));
            return Err(SheetErrors::UnreadNumbers(columns.collect()));
        }
        Ok(self)
    }

    fn has_stated_total(&self) -> bool {
        (self.listed.rows(), self.listed.total()) == (self.options.rows, self.options.total)
    }

    /// The first kind of deduction whose sum is not stated though it must be, or is another.
    fn doubtful_deduction(&self) -> Option<SheetErrors> {
        let coins = |sum: Amount| sum.to_coins(self.options.decimals);
        self.listed.deductions().into_iter().enumerate().find_map(|(at, found)| {
            let column = LIST_COLUMNS[2 + at].0;
            match self.options.deductions[at] {
                None => self.needs_sum[at].then_some(SheetErrors::UnstatedDeduction(column)),
                Some(stated) => (stated != found).then(|| SheetErrors::WrongDeduction {
                    column,
                    stated: coins(stated),
                    found: coins(found),
                }),
            }
        })
    }

    fn matches(&self) -> bool {
        self.bad_rows.len() == 0 && self.has_stated_total() && self.doubtful_deduction().is_none()
    }

    /// How far it is from what was stated. The closest reading is the one whose faults are told.
    fn distance(&self) -> (usize, std::cmp::Reverse<u64>, u128) {
        (
            self.bad_rows.len(),
            std::cmp::Reverse(self.sound_amounts),
            self.listed.total().0.abs_diff(self.options.total.0),
        )
    }

    fn error(mut self) -> SheetErrors {
        let deduction = self.doubtful_deduction().filter(|_| self.has_stated_total());
        if let Some(error) = self.bad_rows.check().err().or(deduction) {
            return error;
        }
        let words = |rows, total: Amount| {
            format!("{rows} rows with a total of {}", total.to_coins(self.options.decimals))
        };
        self.subtotals.report(self.options.rows, self.options.total.0, &mut self.suspects);
        SheetErrors::WrongCounts {
            stated: words(self.options.rows, self.options.total),
            found: words(self.listed.rows(), self.listed.total()),
            suspects: self.suspects,
        }
    }
}
