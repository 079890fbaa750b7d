//! Reads a sheet that has only the rows which change.
//!
//! Its counts are those of the register afterwards, which only a plan can check. So every row below the
//! header but a note is one member's, and a figure that could be read in two ways is a mistake.

use std::collections::HashMap;

use marrowgate_types::Address;

use super::members::is_new;
use super::{BadRows, COLUMNS, Mistake, Options, SheetErrors, id};
use crate::NEW_ACCOUNT;
use crate::table::{Column, Flaw, Row, Table, TableError, number};

/// What the column of shares has for a member who leaves.
const REMOVE: &str = "remove";

/// Up to how many digits an id is looked for with leading zeros. Numbers on cards have as many.
pub(crate) const MAX_PADDED_DIGITS: usize = 19;

/// One row.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Wished {
    /// Its line in the file.
    pub line: usize,
    /// The member's id.
    pub id: String,
    /// What is to become of them.
    pub wish: RowWish,
}

/// What is to become of a member.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are a member's")]
pub enum RowWish {
    /// They join, or stay. The address may be [`NEW_ACCOUNT`]. What the row leaves blank stays as it is.
    Set { address: Option<Address>, shares: Option<u64> },
    /// They leave. The address only says who is meant.
    Remove { address: Option<Address> },
}

impl Wished {
    /// The ids that a spreadsheet may have turned into this one: its number, with any leading zeros.
    pub(crate) fn same_numbers(&self) -> Vec<String> {
        let Ok(number) = number::parse(&self.id, None) else { return Vec::new() };
        let widths = number.value.to_string().len()..=MAX_PADDED_DIGITS.max(self.id.len());
        widths.map(|width| format!("{:0width$}", number.value)).collect()
    }

    /// Whether the row has neither an address nor `new`.
    pub(crate) fn is_bare(&self) -> bool {
        matches!(self.wish, RowWish::Set { address: None, .. } | RowWish::Remove { address: None })
    }

    pub(crate) fn removes(&self) -> bool {
        matches!(self.wish, RowWish::Remove { .. })
    }

    /// The address that the row gives them.
    pub fn address(&self) -> Option<Address> {
        if let RowWish::Set { address, .. } = self.wish {
            address.filter(|&it| it != NEW_ACCOUNT)
        } else {
            None
        }
    }
}

/// The rows, in the sheet's order. The column of addresses may be left out.
pub fn read(bytes: &[u8], options: &Options) -> Result<Vec<Wished>, SheetErrors> {
    let columns = std::array::from_fn(|at| {
        let (name, also) = COLUMNS[at];
        Column {
            name,
            also,
            chosen: options.columns[at].as_deref(),
            is_optional: name == "address",
        }
    });
    let mut table = Table::open(bytes, &columns, options.worksheet.as_deref(), &options.skipped)?;
    let (header, delimiter) = (table.header.clone(), table.delimiter());
    let positions = header.positions;
    let (mut rows, mut bad_rows, mut lines) = (Vec::new(), BadRows::default(), HashMap::new());
    let named = header.row.cells.len();
    table.visit_rows(|row| {
        if row.line < header.row.line && row.filled().count() > 1 && row.filled().any(is_value) {
            return bad_rows.add(row.line, Mistake::AboveHeader(header.row.line));
        } else if row.line <= header.row.line || header.is_repeated_by(&row) || row.is_decoration()
        {
            return;
        }
        if is_note(&row, positions) {
            return;
        }
        let has_extra_cells = (named..row.cells.len()).any(|at| !row.value(at).is_empty());
        let read = match delimiter.filter(|_| has_extra_cells) {
            Some(delimiter) => Err(Mistake::TooManyCells(delimiter)),
            None => wished(&row, positions),
        };
        match read.map(|it| (*lines.entry(it.id.clone()).or_insert(it.line), it)) {
            Ok((first_line, it)) if first_line == it.line => rows.push(it),
            Ok((first_line, it)) => {
                bad_rows.add(it.line, Mistake::RepeatedId { id: it.id, first_line })
            }
            Err(mistake) => bad_rows.add(row.line, mistake),
        }
    })?;
    let mut unread = None;
    if options.worksheet.is_none() {
        table.visit_other_worksheets(|name, row| {
            unread = unread.take().or(row.filled().any(is_value).then(|| name.to_owned()));
        })?;
    }
    if let Some(name) = unread {
        return Err(TableError::UnreadWorksheet(name).into());
    }
    bad_rows.check()?;
    if rows.is_empty() { Err(SheetErrors::NoMembers) } else { Ok(rows) }
}

/// Whether the row has nothing but words, and none of them where a change would stand.
fn is_note(row: &Row, [_, address, shares]: [usize; 3]) -> bool {
    !(row.swallows_cells
        || row.has_value(address)
        || row.has_value(shares)
        || row.filled().any(is_value))
}

/// Whether the cell could be a member's shares or address.
fn is_value(cell: &str) -> bool {
    number::is_digits(cell) || cell.eq_ignore_ascii_case(REMOVE) || cell.parse::<Address>().is_ok()
}

fn wished(row: &Row, positions: [usize; 3]) -> Result<Wished, Mistake> {
    let cell = |column: usize| {
        let (at, (name, _)) = (positions[column], COLUMNS[column]);
        match row.flaw(at).or(row.zero_formulas.contains(&at).then_some(Flaw::Uncomputed)) {
            Some(flaw) if flaw != Flaw::Formatted || name != "shares" => {
                Err(Mistake::Flawed(name, flaw))
            }
            _ => Ok(row.value(at)),
        }
    };
    let (id, address, shares) = (cell(0)?, cell(1)?, cell(2)?);
    let mut unread = (0..row.cells.len()).filter(|&at| !positions.contains(&at));
    if row.swallows_cells {
        return Err(Mistake::OpenQuote);
    } else if row.filled().any(|cell| cell.contains('\n') && cell.contains([',', ';', '\t'])) {
        return Err(Mistake::MayJoinRows);
    } else if address.is_empty() && unread.any(|at| row.value(at).parse::<Address>().is_ok()) {
        return Err(Mistake::AddressElsewhere);
    } else if id.is_empty() {
        return Err(Mistake::Empty("member"));
    } else if address.is_empty() && (id::may_stand_for_none(id) || [id, shares] == ["0"; 2]) {
        return Err(Mistake::Placeholder(id.into()));
    }
    let parsed = |text: &str| match text {
        _ if is_new(text) => Ok(NEW_ACCOUNT),
        _ => text.parse().map_err(|why| Mistake::Address(text.into(), why)),
    };
    let address = Some(address).filter(|it| !it.is_empty()).map(parsed).transpose()?;
    let wish = match shares {
        _ if shares.eq_ignore_ascii_case(REMOVE) => {
            RowWish::Remove { address: address.filter(|&it| it != NEW_ACCOUNT) }
        }
        "" if address.is_none() => return Err(Mistake::Empty("shares")),
        "" => RowWish::Set { address, shares: None },
        _ if shares.starts_with(['+', '\u{ff0b}']) => {
            return Err(Mistake::SignedShares(shares.into()));
        }
        _ => {
            match number::parse(shares, None).map_err(|why| Mistake::Shares(shares.into(), why))? {
                number if number.doubtful_mark.is_some() => {
                    return Err(Mistake::DoubtfulShares(shares.into()));
                }
                number => RowWish::Set { address, shares: Some(number.value) },
            }
        }
    };
    Ok(Wished { line: row.line, id: id::read(id)?, wish })
}
