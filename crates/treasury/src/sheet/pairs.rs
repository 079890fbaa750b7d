//! Reads a file that gives some members another id or address.

use super::{BadRows, Mistake, SheetErrors, id, stands_for_none};
use crate::table::{Column, Table};

const NAMES: [&str; 2] = ["member", "new"];

/// An address as it is, and an id as any sheet's.
fn read_cell(text: &str) -> Result<String, Mistake> {
    match text.parse::<marrowgate_types::Address>() {
        Ok(_) => Ok(text.into()),
        Err(_) if stands_for_none(text) => Err(Mistake::NoId(text.into())),
        Err(_) => id::read(text),
    }
}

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
            None => match header.positions.map(|at| read_cell(row.value(at))) {
                [Ok(member), Ok(new)] => pairs.push([member, new]),
                [Err(mistake), _] | [_, Err(mistake)] => bad_rows.add(row.line, mistake),
            },
        }
    })?;
    bad_rows.check()?;
    if pairs.is_empty() { Err(SheetErrors::NoMembers) } else { Ok(pairs) }
}
