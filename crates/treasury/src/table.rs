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
mod span;
mod text;
mod workbook;

use std::borrow::Cow;
use std::fs::File;
use std::io::Seek;
use std::os::unix::fs::FileExt;

pub use self::error::TableError;
pub(crate) use self::error::quoted;
pub(crate) use self::header::{ABSENT, Column, Header};
pub use self::row::Flaw;
pub(crate) use self::row::Row;
pub use self::span::LineSpan;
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

/// A larger CSV file is read this much at a time.
const WINDOW_BYTES: usize = 64 << 10;
/// The signatures of .xlsx and .ods, and of .xls and a workbook with a password.
const WORKBOOKS: [&[u8]; 2] = [b"PK\x03\x04", b"\xD0\xCF\x11\xE0"];

/// Whether [`Table::stream`] can read this file, and would save memory.
pub(crate) fn is_long_text(file: &File) -> bool {
    let mut start = vec![0; WINDOW_BYTES];
    file.read_exact_at(&mut start, 0).is_ok()
        && !WORKBOOKS.contains(&&start[..4])
        && encoding_rs::Encoding::for_bom(&start).is_none_or(|it| it.0 == encoding_rs::UTF_8)
}

fn rows_of(mut file: &File, delimiter: u8) -> impl Iterator<Item = Result<Row, TableError>> {
    let rewound = file.rewind().err().map(Err).into_iter();
    let rows = rewound.chain(text::streamed_rows(file, delimiter, WINDOW_BYTES));
    rows.map(|row| row.map_err(|error| TableError::Interrupted(error.to_string())))
}

fn is_kept(row: &Row, skipped: &[LineSpan]) -> bool {
    !skipped.iter().any(|span| span.contains(row.line))
}

fn kept(rows: impl IntoIterator<Item = Row>, skipped: &[LineSpan]) -> Vec<Row> {
    rows.into_iter().filter(|row| is_kept(row, skipped)).collect()
}

/// A file in which a row names each of `N` columns.
pub(crate) struct Table<'a, const N: usize> {
    source: Source<'a>,
    skipped: &'a [LineSpan],
    pub(crate) header: Header<N>,
}

enum Source<'a> {
    Text { text: Cow<'a, str>, delimiter: u8 },
    Stream { file: &'a File, delimiter: u8 },
    Worksheet { workbook: Box<Workbook<'a>>, name: String },
}

impl<'a, const N: usize> Table<'a, N> {
    /// Finds the header. Unless a `worksheet` is named, only one visible worksheet may have it.
    /// The rows that begin on the `skipped` lines are as good as blank.
    pub(crate) fn open(
        bytes: &'a [u8],
        columns: &[Column<'_>; N],
        worksheet: Option<&str>,
        skipped: &'a [LineSpan],
    ) -> Result<Self, TableError> {
        if !WORKBOOKS.iter().any(|it| bytes.starts_with(it)) {
            let text = text::decode(bytes);
            let top = |delimiter| kept(text::rows(&text, delimiter).take(MAX_TITLE_ROWS), skipped);
            let tops = DELIMITERS.map(|delimiter| (delimiter, top(delimiter)));
            let (delimiter, header) = Header::find_in_text(&tops, columns)?;
            return Ok(Self { source: Source::Text { text, delimiter }, skipped, header });
        }
        let (mut workbook, mut tops) = (Box::new(Workbook::open(bytes)?), Vec::new());
        for name in workbook.candidates(worksheet)? {
            let mut top = Vec::new();
            workbook.visit_values(&name, MAX_TITLE_ROWS, |row| top.push(row))?;
            tops.push((name, kept(top, skipped)));
        }
        let [(name, header)] =
            Header::find_in_each(&tops, columns)?.try_into().map_err(|all: Vec<_>| {
                TableError::SeveralWorksheets(all.into_iter().map(|(name, _)| name).collect())
            })?;
        Ok(Self { source: Source::Worksheet { workbook, name }, skipped, header })
    }

    /// The same for a file that [`is_long_text`], which is never in memory as a whole.
    pub(crate) fn stream(
        file: &'a File,
        columns: &[Column<'_>; N],
        skipped: &'a [LineSpan],
    ) -> Result<Self, TableError> {
        let mut tops = Vec::new();
        for delimiter in DELIMITERS {
            let top: Result<Vec<_>, _> = rows_of(file, delimiter).take(MAX_TITLE_ROWS).collect();
            tops.push((delimiter, kept(top?, skipped)));
        }
        let (delimiter, header) = Header::find_in_text(&tops, columns)?;
        Ok(Self { source: Source::Stream { file, delimiter }, skipped, header })
    }

    /// What parts the cells, in a CSV file.
    pub(crate) fn delimiter(&self) -> Option<char> {
        match self.source {
            Source::Text { delimiter, .. } | Source::Stream { delimiter, .. } => {
                Some(delimiter.into())
            }
            Source::Worksheet { .. } => None,
        }
    }

    /// Hands each row that is not blank to `visit`, the titles and the header too.
    pub(crate) fn visit_rows(&mut self, mut visit: impl FnMut(Row)) -> Result<(), TableError> {
        let mut visit = |row: Row| {
            if is_kept(&row, self.skipped) {
                visit(row);
            }
        };
        match &mut self.source {
            Source::Text { text, delimiter } => text::rows(text, *delimiter).for_each(visit),
            Source::Stream { file, delimiter } => {
                rows_of(file, *delimiter).try_for_each(|row| row.map(&mut visit))?
            }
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
