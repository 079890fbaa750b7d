//! The rows of an .xlsx workbook, with each cell as the text that its owner sees.

use std::collections::HashMap;
use std::io::{self, BufReader, Cursor};

use calamine::{DataRef, Reader, Sheet, SheetType, SheetVisible, Xlsx, XlsxError};
use quick_xml::events::Event;
use zip::ZipArchive;

use super::{Flaw, Row, TableError};

/// Cells further right are not read, so that a stray one cannot make every row long.
const MAX_COLUMNS: usize = 1_000;
/// A spreadsheet keeps and shows 15 digits of a number.
const EXACT_BELOW: f64 = 1e15;

/// The formulas whose saved result may not be their true one, by row and column.
type Formulas = HashMap<(u32, u32), Saved>;

enum Saved {
    Nothing,
    Zero,
    Stale,
}

pub(super) struct Workbook<'a> {
    xlsx: Xlsx<Cursor<&'a [u8]>>,
    /// Whether its writer left the formulas for a spreadsheet to compute.
    awaits_calculation: bool,
}

impl<'a> Workbook<'a> {
    pub(super) fn open(bytes: &'a [u8]) -> Result<Self, TableError> {
        let awaits_calculation = match ZipArchive::new(Cursor::new(bytes)) {
            Ok(parts) => examine(parts).map_err(|why| TableError::Damaged(why.to_string()))?,
            // The workbook's reader says better what else it is.
            Err(_) => false,
        };
        Ok(Self { xlsx: Xlsx::new(Cursor::new(bytes)).map_err(unreadable)?, awaits_calculation })
    }

    fn worksheets(&self) -> impl Iterator<Item = &Sheet> {
        self.xlsx.sheets_metadata().iter().filter(|it| it.typ == SheetType::WorkSheet)
    }

    pub(super) fn names(&self) -> Vec<String> {
        self.worksheets().map(|it| it.name.clone()).collect()
    }

    /// The worksheet that was chosen, or else all that are visible.
    pub(super) fn candidates(&self, chosen: Option<&str>) -> Result<Vec<String>, TableError> {
        let wanted = self.worksheets().filter(|it| match chosen {
            Some(name) => it.name.to_lowercase() == name.to_lowercase(),
            None => it.visible == SheetVisible::Visible,
        });
        let wanted: Vec<_> = wanted.map(|it| it.name.clone()).collect();
        if wanted.is_empty() { Err(TableError::NoWorksheet(self.names())) } else { Ok(wanted) }
    }

    /// Hands the first `most` rows of a worksheet to `visit`, without looking for formulas.
    pub(super) fn visit_values(
        &mut self,
        worksheet: &str,
        most: usize,
        visit: impl FnMut(Row),
    ) -> Result<(), TableError> {
        self.visit(worksheet, &Formulas::new(), most, visit)
    }

    /// Hands each row of a worksheet to `visit`, with what may be wrong with its formulas.
    pub(super) fn visit_rows(
        &mut self,
        worksheet: &str,
        visit: impl FnMut(Row),
    ) -> Result<(), TableError> {
        let formulas = self.doubtful_formulas(worksheet)?;
        self.visit(worksheet, &formulas, usize::MAX, visit)
    }

    /// It takes a pass of its own, since the reader gives a cell's formula or its format.
    fn doubtful_formulas(&mut self, worksheet: &str) -> Result<Formulas, TableError> {
        let mut cells = self.xlsx.worksheet_cells_reader(worksheet).map_err(unreadable)?;
        let mut formulas = Formulas::new();
        while let Some(cell) = cells.next_cell_with_formula().map_err(unreadable)? {
            if cell.formula.is_none() {
                continue;
            }
            let saved = match &*shown(&cell.value, Some("")).0 {
                _ if cell.value == DataRef::Empty => Saved::Nothing,
                "" | "0" if self.awaits_calculation => Saved::Nothing,
                "0" => Saved::Zero,
                _ if self.awaits_calculation => Saved::Stale,
                _ => continue,
            };
            formulas.insert(cell.pos, saved);
        }
        Ok(formulas)
    }

    fn visit(
        &mut self,
        worksheet: &str,
        formulas: &Formulas,
        mut most: usize,
        mut visit: impl FnMut(Row),
    ) -> Result<(), TableError> {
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
                return Err(TableError::Workbook("its cells are out of order".into()));
            }
            let saved = formulas.get(&cell.get_position());
            row.zero_formulas.extend(matches!(saved, Some(Saved::Zero)).then_some(column));
            row.stale_formulas.extend(matches!(saved, Some(Saved::Stale)).then_some(column));
            if matches!(saved, Some(Saved::Nothing)) {
                row.flaws.push((column, Flaw::Uncomputed));
            } else if column < MAX_COLUMNS && *cell.get_value() != DataRef::Empty {
                let format = match cells.styles().get(style) {
                    Some(style) => style
                        .number_format
                        .as_ref()
                        .map_or(Some(""), |it| code_of(it.format_id, &it.format_code)),
                    None if style == 0 => Some(""),
                    None => None,
                };
                let (text, flaw) = shown(cell.get_value(), format);
                let is_bare = matches!(cell.get_value(), DataRef::Int(_) | DataRef::Float(_))
                    && format.and_then(least_digits).is_none_or(|it| it < text.len());
                row.bare_numbers.extend(is_bare.then_some(column));
                row.cells.extend(std::iter::repeat_n("", column - row.cells.len()));
                row.cells.push_field(&text);
                row.flaws.extend(flaw.map(|flaw| (column, flaw)));
            }
        }
        Ok(())
    }
}

/// Reads every part to its end, since only that tests its checksum, and tells whether the workbook
/// asks for its formulas to be computed.
fn examine(mut parts: ZipArchive<Cursor<&[u8]>>) -> Result<bool, Box<dyn std::error::Error>> {
    for index in 0..parts.len() {
        io::copy(&mut parts.by_index(index)?, &mut io::sink())?;
    }
    let Ok(part) = parts.by_name("xl/workbook.xml") else { return Ok(false) };
    let (mut xml, mut buffer) = (quick_xml::Reader::from_reader(BufReader::new(part)), Vec::new());
    loop {
        match xml.read_event_into(&mut buffer)? {
            Event::Start(tag) | Event::Empty(tag) if tag.local_name().as_ref() == "calcPr" => {
                let flag = tag.try_get_attribute("fullCalcOnLoad")?;
                return Ok(flag.is_some_and(|it| matches!(&*it.value, "1" | "true")));
            }
            Event::Eof => return Ok(false),
            _ => buffer.clear(),
        }
    }
}

#[expect(clippy::needless_pass_by_value, reason = "it is given to `map_err`")]
fn unreadable(error: XlsxError) -> TableError {
    TableError::Workbook(error.to_string())
}

/// The code of a format, if it is known. A workbook gives a built-in one only by its `id`, and the reader
/// calls those of Asian locales "General". Most of them are dates.
fn code_of(id: Option<u32>, code: &str) -> Option<&str> {
    match id.filter(|_| code == "General") {
        Some(59) => Some("0"),
        Some(60..=66 | 69 | 70) => Some("#,##0.00"),
        Some(67 | 68) => Some("0%"),
        Some(27..=36 | 50..=58 | 71..=81) => None,
        _ => Some(code),
    }
}

fn shown(cell: &DataRef<'_>, format: Option<&str>) -> (String, Option<Flaw>) {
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
fn shown_number(number: f64, format: Option<&str>) -> (String, Option<Flaw>) {
    let Some(format) = format else { return (number.to_string(), Some(Flaw::OtherType)) };
    let number = super::number::to_15_digits(number);
    let width = least_digits(format);
    let flaw = if number.abs() >= EXACT_BELOW {
        Some(Flaw::Rounded)
    } else if format.replace("_%", "").contains('%') {
        // `_%` is only a gap of that width.
        Some(Flaw::Percentage)
    } else if number.fract() != 0.0 {
        Some(Flaw::Fraction)
    } else {
        width.is_none().then_some(Flaw::Formatted)
    };
    (format!("{number:0width$}", width = width.unwrap_or(0).min(255)), flaw)
}

/// The fewest digits that a format shows, if it shows a whole number as nothing but its digits.
fn least_digits(format: &str) -> Option<usize> {
    if format.is_empty() {
        return Some(0);
    }
    let (mut digits, mut rest) = (String::new(), format.chars());
    while let Some(c) = rest.next() {
        match c {
            // The later parts are for negative numbers, zero and text.
            ';' => break,
            // A gap as wide as the next character.
            '_' => _ = rest.next(),
            // A colour or a locale shows nothing, but a condition or a currency does.
            '[' => {
                let inside: String = rest.by_ref().take_while(|&c| c != ']').collect();
                let is_colour = inside.chars().all(char::is_alphanumeric);
                if !(is_colour || inside.starts_with("$-")) {
                    return None;
                }
            }
            '\\' | '*' if rest.as_str().starts_with(' ') => {}
            _ => digits.push(c),
        }
    }
    let digits = digits.trim();
    if digits == "@" || digits.eq_ignore_ascii_case("general") {
        return Some(0);
    }
    let zeros = digits.trim_start_matches(['#', '?']);
    (!digits.is_empty() && zeros.bytes().all(|byte| byte == b'0')).then_some(zeros.len())
}
