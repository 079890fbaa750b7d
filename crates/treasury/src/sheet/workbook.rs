//! The rows of an .xlsx workbook, with each cell as the text that its owner sees.

use std::collections::HashSet;
use std::io::{self, BufReader, Cursor};

use calamine::{DataRef, Reader, SheetType, SheetVisible, Xlsx, XlsxError};
use quick_xml::events::Event;
use zip::ZipArchive;

use super::SheetErrors;
use super::row::{Flaw, Row};

/// Cells further right are not read, so that a stray one cannot make every row long.
const MAX_COLUMNS: usize = 1_000;
/// A spreadsheet keeps and shows 15 digits of a number.
const EXACT_BELOW: f64 = 1e15;

/// Cells, by row and column.
pub(super) type Places = HashSet<(u32, u32)>;

pub(super) struct Workbook<'a> {
    xlsx: Xlsx<Cursor<&'a [u8]>>,
    origin: Origin,
}

/// What a workbook says of how far the saved results of its formulas can be trusted.
#[derive(Default)]
struct Origin {
    /// Whether its writer left the formulas for a spreadsheet to compute.
    awaits_calculation: bool,
    /// LibreOffice ignores that request, and saves such a writer's zeros as results.
    is_of_libreoffice: bool,
}

impl<'a> Workbook<'a> {
    pub(super) fn open(bytes: &'a [u8]) -> Result<Self, SheetErrors> {
        let origin = match ZipArchive::new(Cursor::new(bytes)) {
            Ok(parts) => examine(parts).map_err(|why| SheetErrors::Damaged(why.to_string()))?,
            // The workbook's reader says better what else it is.
            Err(_) => Origin::default(),
        };
        Ok(Self { xlsx: Xlsx::new(Cursor::new(bytes)).map_err(unreadable)?, origin })
    }

    /// The formulas that have no result, or only the 0 that a writer puts in its place.
    pub(super) fn uncomputed(&mut self, worksheet: &str) -> Result<Places, SheetErrors> {
        let mut cells = self.xlsx.worksheet_cells_reader(worksheet).map_err(unreadable)?;
        let (mut places, mut zeros, mut has_results) = (Places::new(), Places::new(), false);
        while let Some(cell) = cells.next_cell_with_formula().map_err(unreadable)? {
            if cell.formula.is_none() {
                continue;
            }
            let is_pending = self.origin.awaits_calculation;
            match &*shown(&cell.value, "").0 {
                _ if cell.value == DataRef::Empty => _ = places.insert(cell.pos),
                "" | "0" if is_pending => _ = places.insert(cell.pos),
                "0" => _ = zeros.insert(cell.pos),
                "" => {}
                _ => has_results = true,
            }
        }
        if self.origin.is_of_libreoffice && !has_results {
            places.extend(zeros);
        }
        Ok(places)
    }

    /// The worksheet that was chosen, or else all that are visible.
    pub(super) fn worksheets(&self, chosen: Option<&str>) -> Result<Vec<String>, SheetErrors> {
        let all = self.xlsx.sheets_metadata().iter().filter(|it| it.typ == SheetType::WorkSheet);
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
        uncomputed: &Places,
        mut most: usize,
        mut visit: impl FnMut(Row),
    ) -> Result<(), SheetErrors> {
        let mut cells = self.xlsx.worksheet_cells_reader(worksheet).map_err(unreadable)?;
        let mut row = Row::default();
        while most > 0 {
            let next = cells.next_cell_with_style_id().map_err(unreadable)?;
            let line = next.as_ref().map(|(cell, _)| cell.get_position().0 as usize + 1);
            if line != Some(row.line) {
                let done = std::mem::take(&mut row);
                if done.filled().next().is_some() || !done.flaws.is_empty() {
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
            if uncomputed.contains(&cell.get_position()) {
                row.flaws.push((column, Flaw::Uncomputed));
            } else if column < MAX_COLUMNS && *cell.get_value() != DataRef::Empty {
                let format = match cells.styles().get(style) {
                    Some(style) => style.number_format.as_ref().map_or("", |it| &it.format_code),
                    None if style == 0 => "",
                    None => "unknown",
                };
                let (text, flaw) = shown(cell.get_value(), format);
                row.cells.extend(std::iter::repeat_n("", column - row.cells.len()));
                row.cells.push_field(&text);
                row.flaws.extend(flaw.map(|flaw| (column, flaw)));
            }
        }
        Ok(())
    }
}

/// Reads every part to its end, since only that tests its checksum.
fn examine(mut parts: ZipArchive<Cursor<&[u8]>>) -> Result<Origin, Box<dyn std::error::Error>> {
    for index in 0..parts.len() {
        io::copy(&mut parts.by_index(index)?, &mut io::sink())?;
    }
    let mut origin = Origin::default();
    let Ok(part) = parts.by_name("xl/workbook.xml") else { return Ok(origin) };
    let (mut xml, mut buffer) = (quick_xml::Reader::from_reader(BufReader::new(part)), Vec::new());
    loop {
        match xml.read_event_into(&mut buffer)? {
            Event::Start(tag) | Event::Empty(tag) if tag.local_name().as_ref() == "calcPr" => {
                let flag = tag.try_get_attribute("fullCalcOnLoad")?;
                origin.awaits_calculation =
                    flag.is_some_and(|it| matches!(&*it.value, "1" | "true"));
            }
            Event::Start(tag) | Event::Empty(tag) if tag.local_name().as_ref() == "fileVersion" => {
                let program = tag.try_get_attribute("appName")?;
                origin.is_of_libreoffice = program.is_some_and(|it| &*it.value == "Calc");
            }
            Event::Eof => return Ok(origin),
            _ => buffer.clear(),
        }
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
