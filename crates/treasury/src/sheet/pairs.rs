//! Reads a file that gives some members another id or address.

use super::{BadRows, Mistake, SheetErrors};
use crate::table::{Column, Table};

const NAMES: [&str; 2] = ["member", "new"];

/// Each row's member, and what they get, in the file's order.
pub fn read(bytes: &[u8]) -> Result<Vec<[String; 2]>, SheetErrors> {
    let columns = NAMES.map(|name| Column { name, also: &[], chosen: None, is_optional: false });
    let mut table = Table::open(bytes, &columns, None, &[])?;
    let (header, delimiter) = (table.header.clone(), table.delimiter());
    let (mut pairs, mut bad_rows) = (Vec::new(), BadRows::default());
    table.visit_rows(|row| {
        if row.line <= header.row.line || row.is_decoration() {
            return;
        }
        let has_extra_cells =
            (header.row.cells.len()..row.cells.len()).any(|at| !row.value(at).is_empty());
        let mistake_in = |(name, at)| match row.flaw(at) {
            Some(flaw) => Some(Mistake::Flawed(name, flaw)),
            None => row.value(at).is_empty().then_some(Mistake::Empty(name)),
        };
        let too_many = delimiter.filter(|_| has_extra_cells).map(Mistake::TooManyCells);
        match too_many.or_else(|| NAMES.into_iter().zip(header.positions).find_map(mistake_in)) {
            Some(mistake) => bad_rows.add(row.line, mistake),
            None => pairs.push(header.positions.map(|at| row.value(at).to_owned())),
        }
    })?;
    bad_rows.check()?;
    if pairs.is_empty() { Err(SheetErrors::NoMembers) } else { Ok(pairs) }
}
