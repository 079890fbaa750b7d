//! Reads a table as a spreadsheet saves it: as CSV or as an .xlsx workbook.
//!
//! This part knows cells, headings and numbers, and nothing of what a row means. It hands out one
//! row at a time and keeps none. Where the same bytes have two meanings it says so and does not
//! choose: see [`number`] for marks, and [`shape`] for delimiters and quotes.

mod error;
mod header;
pub(crate) mod number;
mod row;
pub(crate) mod shape;
mod text;
mod workbook;

use std::borrow::Cow;

pub use self::error::TableError;
pub(crate) use self::error::quoted;
pub(crate) use self::header::{ABSENT, Column, Header};
pub use self::row::Flaw;
pub(crate) use self::row::Row;
pub use self::text::escape;
pub(crate) use self::text::{DELIMITERS, unescape};
use self::workbook::Workbook;

/// The cells of each row of a CSV file that a command has printed, the header first.
pub fn printed_rows(text: &str) -> impl Iterator<Item = Vec<String>> {
    text::rows(text, b',')
        .map(|row| row.cells.iter().map(|cell| unescape(cell).to_owned()).collect())
}

/// How many rows of title and notes may stand above the header.
const MAX_TITLE_ROWS: usize = 100;

/// A file in which a row names each of `N` columns.
pub(crate) struct Table<'a, const N: usize> {
    source: Source<'a>,
    pub(crate) header: Header<N>,
}

enum Source<'a> {
    Text { text: Cow<'a, str>, delimiter: u8 },
    Worksheet { workbook: Box<Workbook<'a>>, name: String },
}

impl<'a, const N: usize> Table<'a, N> {
    /// Finds the header. Unless a `worksheet` is named, only one visible worksheet may have it.
    pub(crate) fn open(
        bytes: &'a [u8],
        columns: &[Column<'_>; N],
        worksheet: Option<&str>,
    ) -> Result<Self, TableError> {
        // The signatures of .xlsx and .ods, and of .xls and a workbook with a password.
        if !(bytes.starts_with(b"PK\x03\x04") || bytes.starts_with(b"\xD0\xCF\x11\xE0")) {
            let text = text::decode(bytes);
            let top = |delimiter| text::rows(&text, delimiter).take(MAX_TITLE_ROWS).collect();
            let tops = DELIMITERS.map(|delimiter| (delimiter, top(delimiter)));
            let (delimiter, header) = Header::find_all(&tops, columns)?.swap_remove(0);
            return Ok(Self { source: Source::Text { text, delimiter }, header });
        }
        let (mut workbook, mut tops) = (Box::new(Workbook::open(bytes)?), Vec::new());
        for name in workbook.candidates(worksheet)? {
            let mut top = Vec::new();
            workbook.visit_values(&name, MAX_TITLE_ROWS, |row| top.push(row))?;
            tops.push((name, top));
        }
        let [(name, header)] =
            Header::find_all(&tops, columns)?.try_into().map_err(|all: Vec<_>| {
                TableError::SeveralWorksheets(all.into_iter().map(|(name, _)| name).collect())
            })?;
        Ok(Self { source: Source::Worksheet { workbook, name }, header })
    }

    /// What parts the cells, in a CSV file.
    pub(crate) fn delimiter(&self) -> Option<char> {
        match self.source {
            Source::Text { delimiter, .. } => Some(delimiter.into()),
            Source::Worksheet { .. } => None,
        }
    }

    /// Hands each row that is not blank to `visit`, the titles and the header too.
    pub(crate) fn visit_rows(&mut self, visit: impl FnMut(Row)) -> Result<(), TableError> {
        match &mut self.source {
            Source::Text { text, delimiter } => text::rows(text, *delimiter).for_each(visit),
            Source::Worksheet { workbook, name } => workbook.visit_rows(name, visit)?,
        }
        Ok(())
    }

    /// Hands over each row of the workbook's other worksheets, hidden ones too, with their names.
    pub(crate) fn visit_other_worksheets(
        &mut self,
        mut visit: impl FnMut(&str, Row),
    ) -> Result<(), TableError> {
        if let Source::Worksheet { workbook, name } = &mut self.source {
            for other in workbook.names().into_iter().filter(|other| other != name) {
                workbook.visit_values(&other, usize::MAX, |row| visit(&other, row))?;
            }
        }
        Ok(())
    }
}
