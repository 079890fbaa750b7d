//! The rows of a CSV file.

use super::row::{Flaw, Row};

pub(super) const DELIMITERS: [u8; 4] = *b",;\t|";

pub(super) fn decode(bytes: &[u8]) -> String {
    encoding_rs::UTF_8.decode(bytes).0.replace("\r\n", "\n").replace('\r', "\n")
}

pub(super) fn rows(text: &str, delimiter: u8) -> impl Iterator<Item = Row> {
    let mut builder = csv::ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true);
    let rows = builder.from_reader(text.as_bytes()).into_records().map(move |cells| {
        let cells =
            cells.expect("valid UTF-8 in memory always parses when rows may differ in length");
        let start = cells.position().expect("a row that was read has a position");
        // The reader's position lies before the blank lines that it skips.
        let rest = &text.as_bytes()[start.byte() as usize..];
        let blank_lines = rest.iter().take_while(|&&byte| byte == b'\n').count();
        let flaws = broken_quotes(&rest[blank_lines..], delimiter);
        Row { line: start.line() as usize + blank_lines, cells, flaws }
    });
    rows.filter(|row| row.filled().next().is_some())
}

/// The cells of the first row that open a quote, and do not end where it closes. The CSV reader
/// lets them pass, and makes `12` of `"1"2`.
fn broken_quotes(mut rest: &[u8], delimiter: u8) -> Vec<(usize, Flaw)> {
    let mut flaws = Vec::new();
    for column in 0.. {
        let (is_quoted, mut is_closed) = (rest.starts_with(b"\""), true);
        // A doubled quote reads as one quoted stretch straight after another.
        while let Some(inside) = rest.strip_prefix(b"\"") {
            let end = inside.iter().position(|&byte| byte == b'"');
            is_closed = end.is_some();
            rest = end.map_or(&[], |end| &inside[end + 1..]);
        }
        let end = rest.iter().position(|&byte| byte == delimiter || byte == b'\n');
        let (unquoted, after) = rest.split_at(end.unwrap_or(rest.len()));
        if is_quoted && !(is_closed && unquoted.trim_ascii().is_empty()) {
            flaws.push((column, Flaw::BrokenQuote));
        }
        match after.strip_prefix(&[delimiter]) {
            Some(next) => rest = next,
            None => break,
        }
    }
    flaws
}
