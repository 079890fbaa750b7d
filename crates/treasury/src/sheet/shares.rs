//! Reads a number of shares as any locale's spreadsheet writes it, when that has one meaning.
//!
//! `1,200` has two by itself, and is read only if the rest of its column leaves one.

/// Why a cell is not a number of shares.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadShares {
    #[error("shares cannot be negative")]
    Negative,
    #[error("shares are whole numbers, and this has a fraction")]
    Fractional,
    #[error(
        "this is ambiguous, as the mark may be a decimal point: save without thousands separators"
    )]
    Ambiguous,
    #[error("scientific notation may have lost digits: format the column as a plain number")]
    Scientific,
    #[error("the number is too large")]
    TooLarge,
    #[error("this is not a number")]
    NotANumber,
}

const DECIMAL_MARKS: [char; 2] = ['.', ','];

/// What a cell says.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    pub(super) shares: u64,
    /// The cell is like `1,200`, and `shares` holds only if its mark groups thousands.
    pub(super) is_doubtful: bool,
}

/// What a column's cells show of the meaning of each of [`DECIMAL_MARKS`] in it.
#[derive(Default)]
pub(super) struct Marks {
    delimiter: Option<char>,
    /// Some cell has no mark, so the column is not shown to three decimal places.
    has_bare: bool,
    /// Some cell of a thousand or more is not grouped by a mark, so in this column no mark groups.
    has_ungrouped: bool,
    uses: [Uses; 2],
}

#[derive(Default)]
struct Uses {
    as_group: bool,
    as_point: bool,
    /// In a doubtful cell that ends in 0. A fraction does so only in a column of fixed places.
    before_last_zero: bool,
    /// In one that ends in 000, as every cell does where whole numbers are shown to three places.
    before_three_zeros: bool,
}

impl Marks {
    pub(super) fn new(delimiter: Option<char>) -> Self {
        Self { delimiter, ..Self::default() }
    }

    pub(super) fn add(&mut self, cell: &str, reading: Reading) {
        if is_digits(cell) {
            self.has_bare = true;
            self.has_ungrouped |= reading.shares >= 1_000;
            return;
        }
        self.has_ungrouped |= cell.contains(is_plain_separator);
        for (mark, uses) in DECIMAL_MARKS.into_iter().zip(&mut self.uses) {
            match cell.contains(mark) {
                false => {}
                true if reading.is_doubtful && cell.ends_with("000") => {
                    uses.before_three_zeros = true
                }
                true if reading.is_doubtful => uses.before_last_zero |= cell.ends_with('0'),
                true if read_with(cell, mark).is_some() => uses.as_point = true,
                true => uses.as_group = true,
            }
        }
    }

    /// Whether the column shows that the mark in this doubtful cell groups thousands.
    /// A bare cell below three places may have been typed later, so zeros alone show it only if the
    /// file's delimiter is that of the locales which group by this mark. For a point that holds of
    /// any last zero, since fractions of shares are written as `12.500`.
    pub(super) fn group_thousands_in(&self, cell: &str) -> bool {
        let own = usize::from(cell.contains(DECIMAL_MARKS[1]));
        let is_usual = self.delimiter == Some([';', ','][own]);
        let groups = |uses: &Uses, trusts_zeros: bool| {
            let is_shown = uses.before_last_zero || (uses.before_three_zeros && trusts_zeros);
            uses.as_group || (is_shown && self.has_bare)
        };
        let (own, other) = (&self.uses[own], &self.uses[1 - own]);
        let is_shown = own.as_group || (is_usual || cell.contains(',')) && groups(own, is_usual);
        is_shown && !(own.as_point || groups(other, true) || self.has_ungrouped)
    }
}

pub(super) fn parse(cell: &str) -> Result<Reading, BadShares> {
    if is_digits(cell) {
        let shares = cell.parse().map_err(|_| BadShares::TooLarge)?;
        return Ok(Reading { shares, is_doubtful: false });
    }
    if cell.starts_with(['-', '\u{2212}', '(']) || cell.ends_with('-') {
        return Err(BadShares::Negative);
    }
    let cell = cell.strip_prefix('+').unwrap_or(cell);
    if is_scientific(cell) {
        return parse(&without_exponent(cell).ok_or(BadShares::Scientific)?);
    }
    // Try the cell under each convention. If they differ, the larger took the mark for a separator.
    let mut readings = DECIMAL_MARKS.into_iter().filter_map(|mark| read_with(cell, mark));
    match (readings.next(), readings.next()) {
        (None, _) => Err(BadShares::NotANumber),
        (Some(one), Some(other)) if one != other => {
            let shares = one.ok().max(other.ok()).ok_or(BadShares::Ambiguous)?;
            Ok(Reading { shares, is_doubtful: true })
        }
        (Some(reading), _) => reading.map(|shares| Reading { shares, is_doubtful: false }),
    }
}

pub(super) fn is_scientific(cell: &str) -> bool {
    cell.contains(['e', 'E']) && cell.replace(',', ".").parse::<f64>().is_ok()
}

/// The whole number, if the cell spells out every digit of it, as `1.20E+02` does.
fn without_exponent(cell: &str) -> Option<String> {
    let (digits, exponent) = cell.split_once(['e', 'E'])?;
    let (whole, fraction) = digits.split_once(DECIMAL_MARKS).unwrap_or((digits, ""));
    let (moved, rest) = fraction.split_at_checked(exponent.parse().ok()?)?;
    rest.bytes().all(|digit| digit == b'0').then(|| format!("{whole}{moved}"))
}

/// The cell's meaning if `mark` is the decimal mark, or `None` if it is then no number.
fn read_with(cell: &str, mark: char) -> Option<Result<u64, BadShares>> {
    let (whole, fraction) = cell.split_once(mark).unwrap_or((cell, "0"));
    let digits = ungrouped(whole).filter(|_| is_digits(fraction))?;
    if fraction.bytes().any(|digit| digit != b'0') {
        return Some(Err(BadShares::Fractional));
    }
    Some(digits.parse().map_err(|_| BadShares::TooLarge))
}

/// Whether the text is a whole number if its commas group thousands.
pub(super) fn is_grouped(text: &str) -> bool {
    read_with(text, '.').is_some_and(|number| number != Err(BadShares::Fractional))
}

/// The digits of a whole number that is plain, or grouped in threes or in the Indian way.
fn ungrouped(whole: &str) -> Option<String> {
    let Some(separator) = whole.chars().find(|c| !c.is_ascii_digit()) else {
        return is_digits(whole).then(|| whole.to_owned());
    };
    let groups: Vec<&str> = whole.split(separator).collect();
    let [first, middle @ .., last] = &groups[..] else { return None };
    let all_of = |length| middle.iter().all(|group| group.len() == length);
    let grouped = (is_plain_separator(separator) || DECIMAL_MARKS.contains(&separator))
        && groups.iter().all(|group| is_digits(group))
        && first.len() <= 3
        && !first.starts_with('0')
        && (all_of(3) || all_of(2))
        && last.len() == 3;
    grouped.then(|| groups.concat())
}

/// Whether it can group thousands, and is a decimal mark nowhere.
fn is_plain_separator(c: char) -> bool {
    c.is_whitespace() || "'\u{2019}".contains(c)
}

pub(super) fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}
