//! Why a file holds no table that can be read, in words that say what to do.

use super::MAX_TITLE_ROWS;

/// Why no row of a file can be read.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum TableError {
    #[error("it could not be read to its end: {0}")]
    Interrupted(String),
    #[error("this workbook cannot be read ({0}): save it as .xlsx with no password, or as CSV")]
    Workbook(String),
    #[error("this workbook is damaged ({0}): use another copy of it")]
    Damaged(String),
    #[error("name one of the workbook's worksheets with --worksheet: it has {0:?}")]
    NoWorksheet(Vec<String>),
    #[error("the worksheets {0:?} each have the columns: name the whole list with --worksheet")]
    SeveralWorksheets(Vec<String>),
    #[error(
        "no row among the first {MAX_TITLE_ROWS} names the columns {}: the closest lacks {}, and \
         has [{}]. Rename the columns, or name yours with {}",
        .wanted.join(", "),
        .missing.join(" and "),
        .headings.iter().take(20).map(|it| quoted(it)).collect::<Vec<_>>().join(", "),
        .missing.iter().map(|it| format!("--{it}-column")).collect::<Vec<_>>().join(" and "),
    )]
    NoHeader { wanted: Vec<&'static str>, missing: Vec<&'static str>, headings: Vec<String> },
    #[error(
        "line {line}: two columns could be {column}: rename or remove one, or name one with \
         --{column}-column"
    )]
    RepeatedColumn { line: usize, column: &'static str },
    #[error("the column for {0} is also that of something else: give each its own")]
    SharedColumn(&'static str),
    #[error(
        "the worksheet {0:?} would not be read, and may hold changes too: name the one to read with --worksheet"
    )]
    UnreadWorksheet(String),
    #[error("the sheet is empty")]
    Empty,
}

/// The start of a cell, with escapes so that it cannot drive a terminal.
pub(crate) fn quoted(cell: &str) -> String {
    let start = &cell[..cell.floor_char_boundary(100)];
    format!("{start:?}{}", if start == cell { "" } else { "…" })
}
