//! The rows of a CSV file.

use super::row::{Flaw, Row, resembles_address};

pub(super) const DELIMITERS: [u8; 4] = *b",;\t|";

pub(super) fn decode(bytes: &[u8]) -> String {
    let text = match encoding_rs::UTF_8.decode(bytes) {
        (_, encoding, true) if encoding == encoding_rs::UTF_8 => decode_legacy(bytes),
        (text, ..) => text.into_owned(),
    };
    text.trim_start_matches('\u{feff}').replace("\r\n", "\n").replace('\r', "\n")
}

/// Bytes that are not UTF-8 are unknown, but for the two with which Windows groups digits.
fn decode_legacy(bytes: &[u8]) -> String {
    let (mut text, mut chunks) = (String::new(), bytes.utf8_chunks().peekable());
    while let Some(chunk) = chunks.next() {
        text.push_str(chunk.valid());
        let is_digit = |c: char| c.is_ascii_digit();
        let is_in_number = chunk.valid().ends_with(is_digit)
            && chunks.peek().is_some_and(|next| next.valid().starts_with(is_digit));
        text.extend(match chunk.invalid() {
            [] => None,
            [0xA0] if is_in_number => Some('\u{a0}'),
            [0x92] if is_in_number => Some('\u{2019}'),
            _ => Some(char::REPLACEMENT_CHARACTER),
        });
    }
    text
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
        let mut row = Row { line: start.line() as usize + blank_lines, cells, ..Row::default() };
        examine_quotes(&mut row, &rest[blank_lines..], delimiter);
        row
    });
    rows.filter(|row| row.swallows_cells || row.filled().next().is_some())
}

/// Notes what the quotes do in `row`, with which `rest` begins. The CSV reader lets a cell go on
/// after its closing quote, and makes `12` of `"1"2`.
fn examine_quotes(row: &mut Row, mut rest: &[u8], delimiter: u8) {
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
        if is_quoted {
            let is_broken = !(is_closed && unquoted.trim_ascii().is_empty());
            let cell = row.cells.get(column).unwrap_or_default();
            row.swallows_cells |= swallows_cells(cell, is_broken, delimiter.into());
            row.flaws.extend(is_broken.then_some((column, Flaw::BrokenQuote)));
            row.quoted.push(column);
        }
        match after.strip_prefix(&[delimiter]) {
            Some(next) => rest = next,
            None => break,
        }
    }
}

/// Whether the quotes around `cell` may be two stray marks with other cells between them. Two that
/// look like a pair give themselves away by a member's address, or [as ditto marks](super::split).
fn swallows_cells(cell: &str, is_broken: bool, delimiter: char) -> bool {
    let ends = [delimiter, '\n'];
    let has_address = || cell.split(|c: char| !c.is_alphanumeric()).any(resembles_address);
    (is_broken && cell.trim_end_matches('\n').contains(ends))
        || (cell.contains('\n') && has_address())
}
