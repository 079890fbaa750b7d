//! Reads the member sheet as a spreadsheet saves it.
//!
//! A sheet is read whole or not at all: every bad row is reported with its line, and no value is
//! ever guessed. Only the columns `member`, `address` and `shares` are looked at.

mod shares;

use std::collections::HashMap;
use std::fmt;

use csv::StringRecord;
use marrowgate_types::{Address, ParseAddressError};
use unicode_normalization::UnicodeNormalization;

pub use self::shares::BadShares;
use crate::{Cause, Former, MAX_ID_BYTES, Member};

const COLUMNS: [&str; 3] = ["member", "address", "shares"];
const DELIMITERS: [u8; 4] = *b",;\t|";
/// How many rows of title and notes may stand above the header.
const MAX_TITLE_ROWS: usize = 100;

/// Why a sheet cannot be used.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum SheetErrors {
    #[error("this is a workbook, not text: save the sheet as CSV")]
    Workbook,
    #[error(
        "no row among the first {MAX_TITLE_ROWS} names the columns member, address and shares: \
         the closest lacks {}", .missing.join(" and ")
    )]
    NoHeader { missing: Vec<&'static str> },
    #[error("line {line}: two columns are named {column}: rename or remove one")]
    RepeatedColumn { line: usize, column: &'static str },
    #[error("the sheet has a header but no members")]
    NoMembers,
    #[error("the sheet has mistakes:{}", lines(.0))]
    BadRows(Vec<BadRow>),
}

fn lines(rows: &[BadRow]) -> String {
    rows.iter().map(|row| format!("\n  {row}")).collect()
}

/// One mistake in one row.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BadRow {
    /// The line of the file on which the row begins, from 1.
    pub line: usize,
    /// What is wrong.
    pub mistake: Mistake,
}

impl fmt::Display for BadRow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "line {}: {}", self.line, self.mistake)
    }
}

/// What can be wrong with a row. Cells are quoted with escapes, so they cannot drive a terminal.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Mistake {
    #[error("the {0} cell is empty")]
    Empty(&'static str),
    #[error("member {0:?} is not UTF-8: save the sheet as \"CSV UTF-8\"")]
    IdNotUtf8(String),
    #[error("member {0:?} holds a line break or another control character")]
    IdNotPrintable(String),
    #[error("member {0:?} is longer than {MAX_ID_BYTES} bytes")]
    IdTooLong(String),
    #[error("member {id:?} is already on line {first_line}")]
    RepeatedId { id: String, first_line: usize },
    #[error("address {0:?}: {1}")]
    Address(String, ParseAddressError),
    #[error("address {address} is already on line {first_line}")]
    RepeatedAddress { address: Address, first_line: usize },
    #[error(
        "address {} was retired when member {:?} was moved away from it: write the new address, \
         or {}", .0.address, .0.id, undoing(.0.cause)
    )]
    RetiredAddress(Former),
    #[error("shares {0:?}: {1}")]
    Shares(String, BadShares),
    #[error("the row has more cells than the header: put quotes around cells that hold a {0:?}")]
    TooManyCells(char),
    #[error("a quotation mark is not closed, which hides the members on the following lines")]
    OpenQuote,
}

fn undoing(cause: Cause) -> &'static str {
    if cause == Cause::Moved {
        "undo a mistaken move with `treasury move`"
    } else {
        "undo a mistaken import with --restore"
    }
}

/// The members of a sheet, in its order.
pub fn read(bytes: &[u8]) -> Result<Vec<Member>, SheetErrors> {
    read_avoiding(bytes, &[])
}

/// The same, where a row with one of the `retired` addresses is a bad one.
pub fn read_avoiding(bytes: &[u8], retired: &[Former]) -> Result<Vec<Member>, SheetErrors> {
    // The signatures of .xlsx and .ods, and of .xls.
    if bytes.starts_with(b"PK\x03\x04") || bytes.starts_with(b"\xD0\xCF\x11\xE0") {
        return Err(SheetErrors::Workbook);
    }
    let text = encoding_rs::UTF_8.decode(bytes).0.replace("\r\n", "\n").replace('\r', "\n");
    let header = Header::find(&text)?;
    let retired = retired.iter().map(|it| (it.address, it)).collect();
    let mut members = Members { retired, ..Members::default() };
    for (line, row) in rows(&text, header.delimiter).skip_while(|(line, _)| *line <= header.line) {
        if row.iter().any(|cell| !trim(cell).is_empty()) && row != header.row {
            members.add(&header, line, &row);
        }
    }
    if !members.bad_rows.is_empty() {
        return Err(SheetErrors::BadRows(members.bad_rows));
    }
    if members.good.is_empty() { Err(SheetErrors::NoMembers) } else { Ok(members.good) }
}

/// Each row with the line on which it begins.
fn rows(text: &str, delimiter: u8) -> impl Iterator<Item = (usize, StringRecord)> {
    let mut builder = csv::ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true);
    builder.from_reader(text.as_bytes()).into_records().map(|row| {
        let row = row.expect("valid UTF-8 in memory always parses when rows may differ in length");
        let start = row.position().expect("a row that was read has a position");
        // The reader's position lies before the blank lines that it skips.
        let rest = &text.as_bytes()[start.byte() as usize..];
        let blank_lines = rest.iter().take_while(|&&byte| byte == b'\n').count();
        (start.line() as usize + blank_lines, row)
    })
}

/// Removes spaces, also the invisible ones that come with pasting from a web page.
fn trim(cell: &str) -> &str {
    cell.trim_matches(|c: char| c.is_whitespace() || matches!(c, '\u{200B}' | '\u{FEFF}'))
}

/// A cell's value. The CSV reader leaves the quotes on a cell that has a space before them.
fn value(cell: &str) -> &str {
    let spaced = cell.starts_with(char::is_whitespace);
    let unquoted = trim(cell).strip_prefix('"').and_then(|rest| rest.strip_suffix('"'));
    trim(unquoted.filter(|_| spaced).unwrap_or(cell))
}

struct Header {
    delimiter: u8,
    line: usize,
    row: StringRecord,
    /// Where each of [`COLUMNS`] is.
    positions: [usize; 3],
}

impl Header {
    fn find(text: &str) -> Result<Self, SheetErrors> {
        let mut closest = COLUMNS.to_vec();
        for delimiter in DELIMITERS {
            for (line, row) in rows(text, delimiter).take(MAX_TITLE_ROWS) {
                let named = |column: &str| -> Vec<usize> {
                    (0..row.len())
                        .filter(|&at| value(&row[at]).eq_ignore_ascii_case(column))
                        .collect()
                };
                let missing: Vec<_> =
                    COLUMNS.into_iter().filter(|name| named(name).is_empty()).collect();
                if missing.is_empty() {
                    if let Some(column) = COLUMNS.into_iter().find(|name| named(name).len() > 1) {
                        return Err(SheetErrors::RepeatedColumn { line, column });
                    }
                    let positions = COLUMNS.map(|name| named(name)[0]);
                    return Ok(Self { delimiter, line, row, positions });
                }
                closest = std::cmp::min_by_key(closest, missing, Vec::len);
            }
        }
        Err(SheetErrors::NoHeader { missing: closest })
    }

    /// Catches rows whose cells are not where they seem to be.
    fn check_shape(&self, row: &StringRecord) -> Result<(), Mistake> {
        let holds_address = |cell: &str| {
            cell.split(|c: char| !c.is_ascii_alphanumeric())
                .any(|word| word.parse::<Address>().is_ok())
        };
        if row.iter().filter_map(|cell| cell.split_once('\n')).any(|(_, rest)| holds_address(rest))
        {
            return Err(Mistake::OpenQuote);
        }
        if row.iter().skip(self.row.len()).any(|cell| !trim(cell).is_empty()) {
            return Err(Mistake::TooManyCells(self.delimiter.into()));
        }
        Ok(())
    }

    /// The values of [`COLUMNS`] in `row`.
    fn cells<'a>(&self, row: &'a StringRecord) -> [Result<&'a str, Mistake>; 3] {
        std::array::from_fn(|column| {
            let cell = row.get(self.positions[column]).map(value);
            cell.filter(|cell| !cell.is_empty()).ok_or(Mistake::Empty(COLUMNS[column]))
        })
    }
}

#[derive(Default)]
struct Members<'a> {
    retired: HashMap<Address, &'a Former>,
    good: Vec<Member>,
    bad_rows: Vec<BadRow>,
    id_lines: HashMap<String, usize>,
    address_lines: HashMap<Address, usize>,
}

impl Members<'_> {
    fn add(&mut self, header: &Header, line: usize, row: &StringRecord) {
        if let Err(mistake) = header.check_shape(row) {
            return self.bad_rows.push(BadRow { line, mistake });
        }
        let [id, address, shares] = header.cells(row);
        let id = id.and_then(|cell| self.new_id(line, cell));
        let address = address.and_then(|cell| self.new_address(line, cell));
        let shares = shares
            .and_then(|cell| shares::parse(cell).map_err(|why| Mistake::Shares(cell.into(), why)));
        match (id, address, shares) {
            (Ok(id), Ok(address), Ok(shares)) => self.good.push(Member { id, address, shares }),
            (id, address, shares) => {
                let mistakes = [id.err(), address.err(), shares.err()].into_iter().flatten();
                self.bad_rows.extend(mistakes.map(|mistake| BadRow { line, mistake }));
            }
        }
    }

    fn new_id(&mut self, line: usize, cell: &str) -> Result<String, Mistake> {
        // Programs differ in how they store an accent, and the same id must stay the same member.
        let id: String = cell.nfc().collect();
        if id.contains(char::REPLACEMENT_CHARACTER) {
            return Err(Mistake::IdNotUtf8(id));
        }
        if id.contains(char::is_control) {
            return Err(Mistake::IdNotPrintable(id));
        }
        if id.len() > MAX_ID_BYTES {
            return Err(Mistake::IdTooLong(id));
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
