//! Reads the candidates of an election, as CSV or as an .xlsx workbook.

use std::collections::HashMap;

use marrowgate_treasury_types::{MAX_CANDIDATES, MAX_CHOICE_BYTES, check_text};

use super::records::{self, Record, Source};
use super::{Mistake, SheetErrors, id};
use crate::skeleton;
use crate::table::Column;

/// The names in the column `candidate`, or in the one with this `heading`, in the file's order.
/// Only its place tells a title from a name, so `skipped` hears of each, to tell the user.
pub fn read(
    source: Source<'_>,
    heading: Option<&str>,
    mut skipped: impl FnMut(&str),
) -> Result<Vec<String>, SheetErrors> {
    let also = &["candidates", "candidatename", "name"];
    let column = Column { name: "candidate", also, chosen: heading, is_optional: false };
    let (mut names, mut lines) = (Vec::<String>::new(), HashMap::new());
    let may_be_name = |record: &Record<'_>| match record.cell(0) {
        Ok("") => false,
        Ok(title) if record.looks_like_title => {
            skipped(title);
            false
        }
        _ => true,
    };
    records::read(source, &[column], may_be_name, |record| {
        let name = record.text(0)?;
        if let Err(why) = check_text(&name, MAX_CHOICE_BYTES) {
            return Err(Mistake::Candidate(name, why));
        } else if !name.contains(char::is_alphanumeric) {
            return Err(Mistake::NoName(name));
        } else if id::only_labels_total(&name) {
            return Err(Mistake::TotalAsName(name));
        } else if record.looks_like_note
            || names.first().is_some_and(|first| is_remark(&name) && !is_remark(first))
        {
            return Err(Mistake::NoteAsName(name));
        }
        let first_line = *lines.entry(skeleton(&name)).or_insert(record.line());
        if first_line != record.line() {
            return Err(Mistake::RepeatedCandidate { name, first_line });
        }
        names.push(name);
        let is_one_too_many = names.len() == usize::from(MAX_CANDIDATES) + 1;
        if is_one_too_many { Err(Mistake::TooManyRows(MAX_CANDIDATES.into())) } else { Ok(()) }
    })?;
    Ok(names)
}

/// Whether the text is a bare figure, or has the marks of a footnote or a label.
fn is_remark(text: &str) -> bool {
    !text.contains(char::is_alphabetic) || text.starts_with(['*', '#', '†']) || text.ends_with(':')
}
