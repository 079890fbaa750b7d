//! Reads a list of the payments that a bank has returned, as CSV or as an .xlsx workbook.

use super::records::{self, Record, Source};
use super::{Mistake, SheetErrors};
use crate::bank::{Reference, Returned};
use crate::table::Column;

/// Its rows, each of which must have a reference. `heading` is that of their column, if not the usual.
pub fn read(source: Source<'_>, heading: Option<&str>) -> Result<Vec<Returned>, SheetErrors> {
    let also = &["references", "endtoendid", "endtoendreference", "endtoendref"];
    let (columns, mut all) =
        ([Column { name: "reference", also, chosen: heading, is_optional: false }], Vec::new());
    let has_one = |record: &Record<'_>| record.cell(0).is_ok_and(Reference::has_form);
    records::read(source, &columns, has_one, |record| {
        match record.cell(0)? {
            _ if record.row.is_decoration() => {}
            "" => return Err(Mistake::Empty("reference")),
            text if !Reference::has_form(text) => return Err(Mistake::NoReference(text.into())),
            text => all.push(Returned::Row { reference: text.into(), amount: None }),
        }
        Ok(())
    })?;
    Ok(all)
}
