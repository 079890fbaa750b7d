//! The rows of a CSV file, and how text is kept from running as a formula in one.

use std::borrow::Cow;
use std::io::{self, Read};

use super::number::is_formatted;
use super::row::is_error;
use super::{Flaw, Row};

pub(crate) const DELIMITERS: [u8; 4] = *b",;\t|";

/// The text, with every line ending in `\n`.
pub(super) fn decode(bytes: &[u8]) -> Cow<'_, str> {
    let text = match encoding_rs::UTF_8.decode(bytes) {
        (_, encoding, true) if encoding == encoding_rs::UTF_8 => decode_legacy(bytes).into(),
        (text, ..) => text,
    };
    if !(text.starts_with('\u{feff}') || text.contains('\r')) {
        return text;
    }
    let mut plain = String::with_capacity(text.len());
    for (at, part) in text.trim_start_matches('\u{feff}').split('\r').enumerate() {
        plain.extend([if at == 0 || part.starts_with('\n') { "" } else { "\n" }, part]);
    }
    plain.into()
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

/// The same rows of a file that is not in UTF-16, which is read about `window` bytes at a time.
pub(super) fn streamed_rows(
    mut file: impl Read,
    delimiter: u8,
    window: usize,
) -> impl Iterator<Item = io::Result<Row>> {
    let (mut bytes, mut text, mut lines_before, mut has_ended) =
        (Vec::new(), String::new(), 0, false);
    let next_rows = move || {
        if has_ended {
            return None;
        }
        let wanted = window.max(text.len() + bytes.len());
        let read = file.by_ref().take(wanted as u64).read_to_end(&mut bytes);
        has_ended = !matches!(read, Ok(1..));
        if let Err(error) = read {
            return Some(vec![Err(error)]);
        }
        // Each later stretch begins with a line ending, so none is taken to begin with a byte order mark.
        let ends_line = |byte: &u8| b"\r\n".contains(byte);
        let cut = bytes.windows(2).rposition(|pair| !ends_line(&pair[0]) && ends_line(&pair[1]));
        let cut = if has_ended { bytes.len() } else { cut.map_or(0, |at| at + 1) };
        text += &decode(bytes.drain(..cut).as_slice());
        let mut found = Vec::from_iter(rows(&text, delimiter));
        // The last row may go on, so it is read again with the next stretch.
        let passed = found.pop_if(|_| !has_ended).and_then(|last| last.line.checked_sub(2));
        found.iter_mut().for_each(|row| row.line += lines_before);
        if let Some(passed) = passed {
            let (end, _) = text.match_indices('\n').nth(passed).expect("a line has ended there");
            text.drain(..end);
            lines_before += passed;
        }
        Some(found.into_iter().map(Ok).collect())
    };
    std::iter::from_fn(next_rows).flatten()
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
            row.swallows_cells |=
                is_broken && cell.trim_end_matches('\n').contains([delimiter.into(), '\n']);
            row.flaws.extend(is_broken.then_some((column, Flaw::BrokenQuote)));
            row.quoted.push(column);
        }
        match after.strip_prefix(&[delimiter]) {
            Some(next) => rest = next,
            None => break,
        }
    }
}

/// A cell that no spreadsheet runs as a formula.
///
/// A CSV library would quote only for commas, but some spreadsheets split at semicolons and tabs too.
pub fn escape(text: &str) -> Cow<'_, str> {
    let mark = if needs_apostrophe(text) { "'" } else { "" };
    if mark.is_empty() && text.chars().all(|c| c.is_alphanumeric() || "-_. /".contains(c)) {
        return text.into();
    }
    format!("\"{mark}{}\"", text.replace('"', "\"\"")).into()
}

/// The text without the apostrophe that [`escape`] put before it. That of `'t Hart` stays.
pub(crate) fn unescape(value: &str) -> &str {
    value
        .strip_prefix('\'')
        .filter(|text| !text.is_empty() && needs_apostrophe(text))
        .unwrap_or(value)
}

/// Whether the text could be taken for a formula, or for what a spreadsheet has made of a value.
fn needs_apostrophe(text: &str) -> bool {
    !text.starts_with(char::is_alphanumeric) || is_error(text) || is_formatted(text)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::select;

    use super::*;

    const PARTS: [&[u8]; 9] =
        [b"1", b",", b"\"", b"\n", b"\r", b" ", b"\xA0", "é".as_bytes(), "\u{feff}".as_bytes()];

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5_000))]
        #[test]
        fn a_file_has_the_same_rows_however_it_is_cut(
            parts in prop::collection::vec(select(&PARTS[..]), 0..60),
            window in 1..20usize,
        ) {
            let bytes = parts.concat();
            let facts = |row: Row| (row.line, row.cells, row.flaws, row.quoted, row.swallows_cells);
            let streamed = streamed_rows(&bytes[..], b',', window).map(|row| facts(row.unwrap()));
            prop_assert_eq!(Vec::from_iter(streamed), Vec::from_iter(rows(&decode(&bytes), b',').map(facts)));
        }
    }
}
