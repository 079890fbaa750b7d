//! Reads the member sheet as a spreadsheet saves it: as CSV or as an .xlsx workbook.
//!
//! A sheet is read whole or not at all: every bad row is reported with its line, and no value is
//! ever guessed. Only the columns for the member, the address and the shares are looked at.

mod error;
mod header;
mod members;
mod neighbour;
mod row;
mod shares;
mod split;
mod text;
mod workbook;

pub use self::error::{BadRow, Mistake, SheetErrors};
use self::header::Header;
use self::members::Members;
pub use self::row::Flaw;
use self::row::Row;
pub use self::shares::BadShares;
use self::workbook::{Places, Workbook};
use crate::{Former, Member};

/// How many rows of title and notes may stand above the header.
const MAX_TITLE_ROWS: usize = 100;

/// Where the members are, for a sheet that does not use the usual names.
#[derive(Debug, Clone, Default)]
pub struct Layout {
    /// The headings of the columns for the member, the address and the shares.
    pub columns: [Option<String>; 3],
    /// The worksheet, if several of a workbook's hold members.
    pub worksheet: Option<String>,
}

/// The members of a sheet, in its order.
pub fn read(bytes: &[u8]) -> Result<Vec<Member>, SheetErrors> {
    read_with(bytes, &Layout::default(), &[])
}

/// The same, where a row with one of the `retired` addresses is a bad one.
pub fn read_with(
    bytes: &[u8],
    layout: &Layout,
    retired: &[Former],
) -> Result<Vec<Member>, SheetErrors> {
    // The signatures of .xlsx and .ods, and of .xls and a workbook with a password.
    if bytes.starts_with(b"PK\x03\x04") || bytes.starts_with(b"\xD0\xCF\x11\xE0") {
        read_workbook(Workbook::open(bytes)?, layout, retired)
    } else {
        read_text(&text::decode(bytes), layout, retired)
    }
}

fn read_text(text: &str, layout: &Layout, retired: &[Former]) -> Result<Vec<Member>, SheetErrors> {
    let top = |delimiter| text::rows(text, delimiter).take(MAX_TITLE_ROWS).collect();
    let tops = text::DELIMITERS.map(|delimiter| (delimiter, top(delimiter)));
    let (delimiter, header) = Header::find_all(tops, layout)?.swap_remove(0);
    let mut members = Members::new(header, Some(delimiter.into()), retired);
    text::rows(text, delimiter).for_each(|row| members.add(&row));
    members.finish()
}

fn read_workbook(
    mut workbook: Workbook<'_>,
    layout: &Layout,
    retired: &[Former],
) -> Result<Vec<Member>, SheetErrors> {
    let mut tops = Vec::new();
    for name in workbook.worksheets(layout.worksheet.as_deref())? {
        let mut top: Vec<Row> = Vec::new();
        workbook.visit_rows(&name, &Places::new(), MAX_TITLE_ROWS, |row| top.push(row))?;
        tops.push((name, top));
    }
    let [(name, header)] = Header::find_all(tops, layout)?.try_into().map_err(|all: Vec<_>| {
        SheetErrors::SeveralWorksheets(all.into_iter().map(|(name, _)| name).collect())
    })?;
    let mut members = Members::new(header, None, retired);
    let uncomputed = workbook.uncomputed(&name)?;
    workbook.visit_rows(&name, &uncomputed, usize::MAX, |row| members.add(&row))?;
    members.finish()
}
