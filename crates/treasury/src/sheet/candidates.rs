//! Reads the candidates of an election, as CSV or as an .xlsx workbook.
//!
//! Every name below the header is a candidate. Only the stated count tells a note from a name.

use std::collections::HashMap;

use marrowgate_treasury_types::{MAX_CANDIDATES, MAX_CHOICE_BYTES, check_text};

use super::records::{self, Record, Source};
use super::{Mistake, SheetErrors, Suspect, Suspects};
use crate::skeleton;
use crate::table::Column;

/// The names in the column `candidate`, or in the one with this `heading`, in the file's order.
/// There must be as many as were `stated`.
pub fn read(
    source: Source<'_>,
    heading: Option<&str>,
    stated: usize,
) -> Result<Vec<String>, SheetErrors> {
    let also = &["candidates", "candidatename", "name"];
    let columns = [Column { name: "candidate", also, chosen: heading, is_optional: false }];
    let (mut names, mut lines) = (Vec::<String>::new(), HashMap::new());
    let (mut titles, mut suspects) = (Vec::new(), Suspects::default());
    let may_be_name = |record: &Record<'_>| {
        let is_filled = record.cell(0) != Ok("");
        titles.extend(Some(record.line()).filter(|_| is_filled));
        is_filled && !record.looks_like_title
    };
    records::read(source, &columns, may_be_name, |record| {
        let (name, line) = (record.text(0)?, record.line());
        if !name.contains(char::is_alphanumeric) {
            suspects.add(line, Suspect::Lacks("name"));
            return Ok(());
        } else if let Err(why) = check_text(&name, MAX_CHOICE_BYTES) {
            return Err(Mistake::Candidate(name, why));
        }
        let first_line = *lines.entry(skeleton(&name)).or_insert(line);
        if first_line != line {
            return Err(Mistake::RepeatedCandidate { name, first_line });
        }
        if record.follows_blank && columns[0].is_named_in(record.row) {
            suspects.add(line, Suspect::Header);
        } else if record.follows_blank || names.len() >= stated {
            suspects.add(line, Suspect::Counted(name.clone()));
        }
        names.push(name);
        let is_one_too_many = names.len() == usize::from(MAX_CANDIDATES) + 1;
        if is_one_too_many { Err(Mistake::TooManyRows(MAX_CANDIDATES.into())) } else { Ok(()) }
    })?;
    if names.len() == stated {
        return Ok(names);
    } else if names.len() < stated {
        titles.into_iter().for_each(|line| suspects.add(line, Suspect::AboveHeader));
    }
    let words = |count| format!("{count} candidates");
    Err(SheetErrors::WrongCounts { stated: words(stated), found: words(names.len()), suspects })
}
