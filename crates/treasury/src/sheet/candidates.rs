//! Reads the candidates of an election, as CSV or as an .xlsx workbook.

use std::collections::HashMap;

use marrowgate_treasury_types::{MAX_CANDIDATES, MAX_CHOICE_BYTES, check_text};

use super::records::{self, Record, Source};
use super::{BadRows, Mistake, SheetErrors, id};
use crate::skeleton;
use crate::table::number::is_digits;
use crate::table::{Column, Row};

/// The names in the column `candidate`, or in the one with this `heading`, in the file's order.
/// Only its place tells a title from a name, so `skipped` hears of each, to tell the user.
pub fn read(
    source: Source<'_>,
    heading: Option<&str>,
    mut skipped: impl FnMut(&str),
) -> Result<Vec<String>, SheetErrors> {
    let also = &["candidates", "candidatename", "name"];
    let columns = [Column { name: "candidate", also, chosen: heading, is_optional: false }];
    let (mut names, mut lines) = (Vec::<String>::new(), HashMap::new());
    let (mut entries, mut least_gap) = (Vec::new(), usize::MAX);
    let may_be_name = |record: &Record<'_>| match record.cell(0) {
        Ok("") => false,
        Ok(title) if record.looks_like_title => {
            skipped(title);
            false
        }
        _ => true,
    };
    records::read(source, &columns, may_be_name, |record| {
        let name = record.text(0)?;
        if let Err(why) = check_text(&name, MAX_CHOICE_BYTES) {
            return Err(Mistake::Candidate(name, why));
        } else if !name.contains(char::is_alphanumeric) {
            return Err(Mistake::NoName(name));
        } else if id::only_labels_total(&name) {
            return Err(Mistake::TotalAsName(name));
        } else if names.first().is_some_and(|first| is_remark(&name) && !is_remark(first)) {
            return Err(Mistake::NoteAsName(name));
        }
        let first_line = *lines.entry(skeleton(&name)).or_insert(record.line());
        if first_line != record.line() {
            return Err(Mistake::RepeatedCandidate { name, first_line });
        }
        names.push(name);
        if names.len() <= usize::from(MAX_CANDIDATES) {
            entries.push(Entry {
                row: record.row.clone(),
                column: record.positions[0],
                follows_blank: record.gap > 0,
                is_set_apart: record.gap > least_gap,
            });
        }
        least_gap = least_gap.min(record.gap);
        let is_one_too_many = names.len() == usize::from(MAX_CANDIDATES) + 1;
        if is_one_too_many { Err(Mistake::TooManyRows(MAX_CANDIDATES.into())) } else { Ok(()) }
    })?;
    let mut bad_rows = BadRows::default();
    // A status such as "Candidate" is no heading, and usually stands in several rows.
    let headers = Vec::from_iter(entries.iter().filter(|it| columns[0].is_named_in(&it.row)));
    if let [header] = headers[..]
        && header.follows_blank
    {
        bad_rows.add(header.row.line, Mistake::SecondHeader);
    }
    for (at, (entry, name)) in entries.iter().zip(&names).enumerate() {
        if entry.is_set_apart && entry.row.filled().count() == 1 {
            bad_rows.add(entry.row.line, Mistake::NoteAsName(name.clone()));
        } else if entry.may_be_count(&entries[..at]) {
            bad_rows.add(entry.row.line, Mistake::CountAsName(name.clone()));
        }
    }
    bad_rows.check()?;
    Ok(names)
}

/// A row with a name, which only the other rows can show to be something else.
struct Entry {
    row: Row,
    /// Where the name is.
    column: usize,
    follows_blank: bool,
    /// Whether a blank row sets it apart from rows that follow each other closely.
    is_set_apart: bool,
}

impl Entry {
    /// Its only other value, with its column, if that is a number after the name.
    fn figure(&self) -> Option<(usize, &str)> {
        let after = (self.column + 1..self.row.cells.len()).map(|at| (at, self.row.value(at)));
        after
            .filter(|_| self.row.filled().count() == 2)
            .find(|it| !it.1.is_empty() && is_digits(it.1))
    }

    /// It takes two of three signs: it is set apart, its figure counts the rows above, and those have words there.
    fn may_be_count(&self, above: &[Self]) -> bool {
        let Some((at, figure)) = self.figure().filter(|_| !above.is_empty()) else { return false };
        let is_words = |text: &str| !text.is_empty() && !text.contains(char::is_numeric);
        let counts = figure == above.len().to_string();
        match above.iter().all(|it| is_words(it.row.value(at))) {
            true => self.is_set_apart || counts,
            false => self.is_set_apart && counts,
        }
    }
}

/// Whether the text is a bare figure, or has the marks of a footnote or a label.
fn is_remark(text: &str) -> bool {
    !text.contains(char::is_alphabetic) || text.starts_with(['*', '#', '†']) || text.ends_with(':')
}
