//! The rows of an .xlsx workbook, with each cell as the text that its owner sees.

use std::io::Cursor;

use calamine::{DataRef, Reader, SheetType, SheetVisible, Xlsx, XlsxError};

use super::SheetErrors;
use super::row::{Flaw, Row};

/// Cells further right are not read, so that a stray one cannot make every row long.
const MAX_COLUMNS: usize = 1_000;
/// A spreadsheet keeps and shows 15 digits of a number.
const EXACT_BELOW: f64 = 1e15;

pub(super) struct Workbook<'a>(Xlsx<Cursor<&'a [u8]>>);

impl<'a> Workbook<'a> {
    pub(super) fn open(bytes: &'a [u8]) -> Result<Self, SheetErrors> {
        Xlsx::new(Cursor::new(bytes)).map(Self).map_err(unreadable)
    }

    /// The worksheet that was chosen, or else all that are visible.
    pub(super) fn worksheets(&self, chosen: Option<&str>) -> Result<Vec<String>, SheetErrors> {
        let all = self.0.sheets_metadata().iter().filter(|it| it.typ == SheetType::WorkSheet);
        let wanted = all.clone().filter(|it| match chosen {
            Some(name) => it.name.to_lowercase() == name.to_lowercase(),
            None => it.visible == SheetVisible::Visible,
        });
        let wanted: Vec<_> = wanted.map(|it| it.name.clone()).collect();
        if wanted.is_empty() {
            return Err(SheetErrors::NoWorksheet(all.map(|it| it.name.clone()).collect()));
        }
        Ok(wanted)
    }

    /// Hands the first `most` rows of a worksheet to `visit`.
    pub(super) fn visit_rows(
        &mut self,
        worksheet: &str,
        mut most: usize,
        mut visit: impl FnMut(Row),
    ) -> Result<(), SheetErrors> {
        let mut cells = self.0.worksheet_cells_reader(worksheet).map_err(unreadable)?;
        let mut row = Row::default();
        while most > 0 {
            let next = cells.next_cell_with_style_id().map_err(unreadable)?;
            let line = next.as_ref().map(|(cell, _)| cell.get_position().0 as usize + 1);
            if line != Some(row.line) {
                let done = std::mem::take(&mut row);
                if done.filled().next().is_some() {
                    visit(done);
                    most -= 1;
                }
            }
            let Some(((cell, style), line)) = next.zip(line) else { break };
            row.line = line;
            let column = cell.get_position().1 as usize;
            if column < row.cells.len() {
                return Err(SheetErrors::Workbook("its cells are out of order".into()));
            }
            if column < MAX_COLUMNS && *cell.get_value() != DataRef::Empty {
                let format = cells.styles().get(style).and_then(|it| it.number_format.as_ref());
                let (text, flaw) = shown(cell.get_value(), format.map_or("", |it| &it.format_code));
                row.cells.extend(std::iter::repeat_n("", column - row.cells.len()));
                row.cells.push_field(&text);
                row.flaws.extend(flaw.map(|flaw| (column, flaw)));
            }
        }
        Ok(())
    }
}

#[expect(clippy::needless_pass_by_value, reason = "it is given to `map_err`")]
fn unreadable(error: XlsxError) -> SheetErrors {
    SheetErrors::Workbook(error.to_string())
}

fn shown(cell: &DataRef<'_>, format: &str) -> (String, Option<Flaw>) {
    match cell {
        DataRef::String(text) => (text.clone(), None),
        DataRef::SharedString(text) => ((*text).to_owned(), None),
        DataRef::Int(number) => shown_number(*number as f64, format),
        DataRef::Float(number) => shown_number(*number, format),
        DataRef::Error(error) => (error.to_string(), Some(Flaw::Error)),
        other => (calamine::Data::from(other.clone()).to_string(), Some(Flaw::OtherType)),
    }
}

/// A format of zeros is how a spreadsheet keeps those of an id such as `007`.
fn shown_number(number: f64, format: &str) -> (String, Option<Flaw>) {
    // A formula may give 2.9999999999999996, which is shown as 3.
    let number: f64 = format!("{number:.14e}").parse().unwrap_or(number);
    let width = if format.bytes().all(|byte| byte == b'0') { format.len() } else { 0 };
    let is_plain = format.len() == width || format == "@" || format.eq_ignore_ascii_case("general");
    let flaw = if number.abs() >= EXACT_BELOW {
        Some(Flaw::Rounded)
    } else if number.fract() != 0.0 {
        Some(Flaw::Fraction)
    } else {
        (!is_plain).then_some(Flaw::Formatted)
    };
    (format!("{number:0width$}", width = width.min(255)), flaw)
}
