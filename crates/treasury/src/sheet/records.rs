//! Reads a file in which every row below the header is one record, and nothing is totalled.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use unicode_normalization::UnicodeNormalization;

use super::{BadRows, Mistake, SheetErrors, TableError};
use crate::table::{Column, LineSpan, Row, Table, is_long_text, unescape};

/// A CSV file or an .xlsx workbook.
#[derive(Debug, Clone, Copy)]
pub struct Source<'a> {
    content: Content<'a>,
    /// The one worksheet of a workbook to read.
    worksheet: Option<&'a str>,
    skipped: &'a [LineSpan],
}

#[derive(Debug, Clone, Copy)]
enum Content<'a> {
    Bytes(&'a [u8]),
    LongText(&'a File),
}

impl<'a> Source<'a> {
    /// A file with these bytes.
    pub fn of(bytes: &'a [u8], worksheet: Option<&'a str>) -> Self {
        Self { content: Content::Bytes(bytes), worksheet, skipped: &[] }
    }

    /// The same file without the rows that begin on these lines.
    #[must_use]
    pub fn skipping(self, skipped: &'a [LineSpan]) -> Self {
        Self { skipped, ..self }
    }

    /// Lets `read` have the file at `path`. A long CSV file is read in parts, since it may have a row
    /// for each of millions of members.
    pub fn with_file<T>(
        path: &Path,
        worksheet: Option<&str>,
        read: impl FnOnce(Source<'_>) -> T,
    ) -> io::Result<T> {
        let (mut file, mut bytes) = (File::open(path)?, Vec::new());
        if is_long_text(&file) {
            return Ok(read(Source { content: Content::LongText(&file), worksheet, skipped: &[] }));
        }
        file.read_to_end(&mut bytes)?;
        Ok(read(Source::of(&bytes, worksheet)))
    }

    pub(super) fn open<const N: usize>(
        self,
        columns: &[Column<'_>; N],
    ) -> Result<Table<'a, N>, TableError> {
        match self.content {
            Content::Bytes(bytes) => Table::open(bytes, columns, self.worksheet, self.skipped),
            Content::LongText(file) => Table::stream(file, columns, self.skipped),
        }
    }
}

/// A row, whose cells are asked for by their place among the wanted columns.
pub(super) struct Record<'a> {
    pub(super) row: &'a Row,
    columns: &'a [Column<'a>],
    positions: &'a [usize],
    /// Whether it has one value, and a blank row just above the header sets it apart, which no sorting
    /// does. Or else it is an export's comment, such as `# Exported: today`.
    pub(super) looks_like_title: bool,
    /// Whether it is below the header, and a blank row lies just above it.
    pub(super) follows_blank: bool,
}

impl Record<'_> {
    pub(super) fn line(&self) -> usize {
        self.row.line
    }

    pub(super) fn cell(&self, column: usize) -> Result<&str, Mistake> {
        let (at, name) = (self.positions[column], self.columns[column].name);
        self.row.flaw(at).map_or(Ok(self.row.value(at)), |flaw| Err(Mistake::Flawed(name, flaw)))
    }

    pub(super) fn is_bare_number(&self, column: usize) -> bool {
        self.row.bare_numbers.contains(&self.positions[column])
    }

    pub(super) fn text(&self, column: usize) -> Result<String, Mistake> {
        let text = words(self.cell(column)?);
        if text.contains(char::REPLACEMENT_CHARACTER) {
            return Err(Mistake::NotUtf8(self.columns[column].name));
        }
        Ok(text)
    }
}

/// A cell of words, which are the same however a program stores their accents and spaces.
pub(super) fn words(cell: &str) -> String {
    let plain = |c| if matches!(c, '\u{a0}' | '\u{202f}') { ' ' } else { c };
    unescape(cell).nfc().map(plain).collect()
}

/// Hands each record to `take`. Fails with every mistake that it finds, or if there is no record.
///
/// Sorting a sheet can move its header down. So a row above it that `may_be_record` is a mistake.
pub(super) fn read<const N: usize>(
    source: Source<'_>,
    columns: &[Column<'_>; N],
    mut may_be_record: impl FnMut(&Record<'_>) -> bool,
    mut take: impl FnMut(Record<'_>) -> Result<(), Mistake>,
) -> Result<(), SheetErrors> {
    let mut table = source.open(columns)?;
    let (header, delimiter) = (table.header.clone(), table.delimiter());
    let (mut bad_rows, mut count) = (BadRows::default(), 0_usize);
    let (positions, mut above) = (&header.positions, Vec::<Row>::new());
    let mut next_line = 0;
    table.visit_rows(|row| {
        if row.line < header.row.line {
            // Excel takes a first line such as `sep=;` for the delimiter.
            let names_delimiter = row.line == 1 && row.filled().eq(["sep="]);
            return above.extend(Some(row).filter(|_| !names_delimiter));
        }
        let last_line = |row: &Row| row.line + row.cells.as_slice().matches('\n').count();
        let is_set_apart = above.last().is_some_and(|it| last_line(it) + 1 < header.row.line);
        for row in above.drain(..) {
            let looks_like_title =
                row.filled().count() == 1 && (is_set_apart || row.value(0).starts_with("# "));
            if may_be_record(&Record {
                row: &row,
                columns,
                positions,
                looks_like_title,
                follows_blank: false,
            }) {
                bad_rows.add(row.line, Mistake::RowAboveHeader(header.row.line));
            }
        }
        let follows_blank = row.line > std::mem::replace(&mut next_line, last_line(&row) + 1);
        if row.line == header.row.line || header.is_repeated_by(&row) {
            return;
        }
        let record =
            Record { row: &row, columns, positions, looks_like_title: false, follows_blank };
        count += 1;
        let is_wide = (header.row.cells.len()..row.cells.len()).any(|at| !row.value(at).is_empty());
        let taken = match delimiter {
            _ if row.swallows_cells => Err(Mistake::OpenQuote),
            Some(delimiter) if is_wide => Err(Mistake::TooManyCells(delimiter)),
            _ => take(record),
        };
        if let Err(mistake) = taken {
            bad_rows.add(row.line, mistake);
        }
    })?;
    bad_rows.check()?;
    if count == 0 { Err(TableError::Empty.into()) } else { Ok(()) }
}
