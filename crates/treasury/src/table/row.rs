//! A row of cells, whichever kind of file it came from.

use csv::StringRecord;

/// A row that is not blank, or that may not be.
#[derive(Debug, Clone, Default)]
pub(crate) struct Row {
    /// The line on which it begins, or its number in a worksheet, from 1.
    pub(crate) line: usize,
    pub(crate) cells: StringRecord,
    /// The cells whose text may not be what was meant, by column. That matters only if they are read.
    pub(crate) flaws: Vec<(usize, Flaw)>,
    /// The columns of a workbook's row that hold a formula whose saved result is 0. A program that
    /// computes nothing saves that too.
    pub(crate) zero_formulas: Vec<usize>,
    /// Those with any other result, in a workbook whose writer has asked for it to be computed anew.
    pub(crate) stale_formulas: Vec<usize>,
    /// Those that hold a number, whose format would not show a first zero that was typed.
    pub(crate) bare_numbers: Vec<usize>,
    /// The columns of a CSV file's row that are in quotes.
    pub(crate) quoted: Vec<usize>,
    /// Whether a quotation mark that is left open has made one cell of several, or of several rows.
    pub(crate) swallows_cells: bool,
}

/// Why a cell's text cannot be trusted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Flaw {
    #[error("has a misplaced quotation mark: put quotes around the whole cell, or none")]
    BrokenQuote,
    #[error("holds a fraction")]
    Fraction,
    #[error("holds a number of over 15 digits, which a spreadsheet rounds: enter it as text")]
    Rounded,
    #[error("holds a date or a truth value: enter what was meant as text")]
    OtherType,
    #[error("holds a spreadsheet's error, such as #N/A: enter what was meant")]
    Error,
    #[error(
        "holds a formula with no result: recalculate the workbook in a spreadsheet, and save it, \
         or enter the value"
    )]
    Uncomputed,
    #[error("holds a number that its format shows as something else: enter it as text")]
    Formatted,
    #[error("holds a percentage: enter the amount itself, in a format for plain numbers")]
    Percentage,
}

impl Row {
    /// The value in a column, which is empty past the row's end.
    pub(crate) fn value(&self, column: usize) -> &str {
        self.cells.get(column).map_or("", value)
    }

    /// Whether the cell is filled, or has a formula that may fill it.
    pub(crate) fn has_value(&self, column: usize) -> bool {
        !self.value(column).is_empty() || self.flaw(column) == Some(Flaw::Uncomputed)
    }

    /// Whether the cell is a formula that may never have been computed.
    pub(crate) fn lacks_result(&self, column: usize) -> bool {
        self.flaw(column) == Some(Flaw::Uncomputed) || self.zero_formulas.contains(&column)
    }

    /// Whether the cell is a formula for which a spreadsheet may show another result than the saved one.
    pub(crate) fn may_be_stale(&self, column: usize) -> bool {
        self.zero_formulas.contains(&column) || self.stale_formulas.contains(&column)
    }

    /// The values that are not empty.
    pub(crate) fn filled(&self) -> impl Iterator<Item = &str> {
        self.cells.iter().map(value).filter(|value| !value.is_empty())
    }

    /// Whether it has only dashes and signs, as a ruled line or a row of units under the header has.
    pub(crate) fn is_decoration(&self) -> bool {
        let is_sign = |c: char| "-–—=_% ".contains(c) || super::number::CURRENCY_SIGNS.contains(c);
        let is_sound = self.flaws.is_empty() && !self.swallows_cells;
        is_sound && self.filled().all(|value| value.chars().all(is_sign))
    }

    pub(crate) fn flaw(&self, column: usize) -> Option<Flaw> {
        let noted = self.flaws.iter().find(|(at, _)| *at == column).map(|(_, flaw)| *flaw);
        noted.or_else(|| is_error(self.value(column)).then_some(Flaw::Error))
    }
}

/// Whether the text is what a spreadsheet shows for a formula that fails, in any language, or for a
/// number that is too wide for its column.
pub(super) fn is_error(text: &str) -> bool {
    /// `#N/A` and its translations. Every other error ends in a mark.
    const NOT_AVAILABLE: [&str; 10] =
        ["N/A", "N/B", "N/D", "NV", "I/T", "YOK", "Н/Д", "Δ/Υ", "HIÁNYZIK", "NENÍ_K_DISPOZICI"];
    match text.strip_prefix('#') {
        Some(name) => name.ends_with(['!', '?', '#']) || NOT_AVAILABLE.contains(&name),
        None => text.strip_prefix("Err:").is_some_and(super::number::is_digits),
    }
}

/// Removes spaces, also the invisible ones that come with pasting from a web page.
fn trim(cell: &str) -> &str {
    cell.trim_matches(|c: char| {
        c.is_whitespace() || matches!(c, '\u{200B}'..='\u{200F}' | '\u{2060}' | '\u{FEFF}')
    })
}

/// A cell's value. The CSV reader leaves the quotes on a cell that has a space before them, and
/// exports write `="007"` so that a spreadsheet keeps the zeros.
fn value(cell: &str) -> &str {
    let opening = if cell.starts_with(char::is_whitespace) { "\"" } else { "=\"" };
    let unquoted = trim(cell).strip_prefix(opening).and_then(|rest| rest.strip_suffix('"'));
    trim(unquoted.unwrap_or(cell))
}
