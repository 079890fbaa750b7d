//! Reads a whole number as any locale's spreadsheet writes it.
//!
//! `1,200` has two meanings, and only a stated total can choose between them.

use std::borrow::Cow;

use unicode_normalization::UnicodeNormalization;

/// Why a cell is not a whole number.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadNumber {
    #[error("it cannot be negative")]
    Negative,
    #[error("it must be a whole number, and this has a fraction")]
    Fractional,
    #[error("scientific notation may have lost digits: format the column as a plain number")]
    Scientific,
    #[error("the number is too large")]
    TooLarge,
    #[error("this is not a number")]
    NotANumber,
    #[error("a coin has only {0} decimal places: round it")]
    TooPrecise(u8),
}

pub(crate) const DECIMAL_MARKS: [char; 2] = ['.', ','];
/// What a spreadsheet's format for money puts before or after a number.
pub(super) const CURRENCY_SIGNS: &str = "$€£¥₹₩";
/// Other letters are refused, since they may be a factor or a side of the account, as `MIO` and `DR` are.
const CURRENCY_CODES: &str =
    "AUD BRL CAD CHF CNY CZK DKK EUR GBP HUF INR JPY KES KRW MXN NOK NZD PLN RON SEK USD ZAR";

/// What a cell says.
#[derive(Clone, Copy)]
pub(crate) struct Number {
    pub(crate) value: u64,
    /// The mark of a cell like `1,200`, whose `value` holds only if that groups thousands.
    pub(crate) doubtful_mark: Option<char>,
}

/// In a cell like `1,200` the mark is taken to group thousands, unless it is `decimal_mark`.
pub(crate) fn parse(cell: &str, decimal_mark: Option<char>) -> Result<Number, BadNumber> {
    let sure = |value| Number { value, doubtful_mark: None };
    if is_digits(cell) {
        return cell.parse().map(sure).map_err(|_| BadNumber::TooLarge);
    }
    let cell = &*narrowed(cell);
    if cell.starts_with(['-', '\u{2212}', '(']) || cell.ends_with('-') {
        return Err(BadNumber::Negative);
    }
    let cell = cell.strip_prefix('+').unwrap_or(cell);
    if is_scientific(cell) {
        let mark = if cell.contains(',') { ',' } else { '.' };
        let whole = read_with(&without_exponent(cell, mark)?, mark);
        return whole.unwrap_or(Err(BadNumber::NotANumber)).map(sure);
    }
    match DECIMAL_MARKS.map(|mark| read_with(cell, mark)) {
        [Some(by_point), Some(by_comma)] if by_point != by_comma => {
            let (mark, divided, grouped) = if cell.contains('.') {
                ('.', by_point, by_comma)
            } else {
                (',', by_comma, by_point)
            };
            let value = if decimal_mark == Some(mark) { divided? } else { grouped? };
            Ok(Number { value, doubtful_mark: Some(mark) })
        }
        [by_point, by_comma] => by_point.or(by_comma).ok_or(BadNumber::NotANumber)?.map(sure),
    }
}

/// An amount of money in base units, if `mark` is its decimal mark and a coin has that many `decimals`.
pub(crate) fn parse_money(cell: &str, mark: char, decimals: u8) -> Result<u128, BadNumber> {
    let cell = narrowed(cell);
    let cell = without_currency(&cell);
    // The accounting format shows zero as a dash.
    if cell == "-" {
        return Ok(0);
    } else if cell.starts_with(['-', '\u{2212}', '(']) || cell.ends_with('-') {
        return Err(BadNumber::Negative);
    }
    let cell = cell.strip_prefix('+').unwrap_or(cell);
    if is_scientific(cell) {
        return parse_money(&without_exponent(cell, mark)?, mark, decimals);
    }
    let (whole, fraction) = cell.split_once(mark).unwrap_or((cell, "0"));
    let whole: Cow<'_, str> = match whole {
        _ if !is_digits(fraction) => return Err(BadNumber::NotANumber),
        "" if !cell.is_empty() => "0".into(),
        _ if is_digits(whole) => whole.into(),
        _ => ungrouped(whole).ok_or(BadNumber::NotANumber)?.into(),
    };
    let fraction = fraction.trim_end_matches('0');
    let zeros = usize::from(decimals).checked_sub(fraction.len());
    if zeros.is_none()
        && let Some(shown) = without_binary_noise(&whole, fraction)
    {
        return parse_money(&shown, '.', decimals);
    }
    let zeros = std::iter::repeat_n(b'0', zeros.ok_or(BadNumber::TooPrecise(decimals))?);
    let shift = |sum: u128, digit: u8| sum.checked_mul(10)?.checked_add((digit - b'0').into());
    whole.bytes().chain(fraction.bytes()).chain(zeros).try_fold(0, shift).ok_or(BadNumber::TooLarge)
}

/// A number such as `74.40000000000001` as a spreadsheet shows it, if that is far shorter.
fn without_binary_noise(whole: &str, fraction: &str) -> Option<String> {
    const LEAST_DIGITS_LOST: usize = 5;
    let written = format!("{whole}.{fraction}");
    let digits = written.replace('.', "").trim_start_matches('0').len();
    let shown = to_15_digits(written.parse().ok()?).to_string();
    ((16..=17).contains(&digits) && shown.len() + LEAST_DIGITS_LOST <= written.len())
        .then_some(shown)
}

/// A formula may give 2.9999999999999996, which a spreadsheet shows as 3.
pub(super) fn to_15_digits(number: f64) -> f64 {
    format!("{number:.14e}").parse().unwrap_or(number)
}

/// Whether only a spreadsheet's format for numbers writes such text: `1.2E+11`, or `1 005` with a
/// no-break space. `12E4` is none, since every program writes those with a mark or a sign.
pub(crate) fn is_formatted(text: &str) -> bool {
    (text.contains(['.', ',', '+']) && is_scientific(text))
        || (text.contains(['\u{a0}', '\u{202f}']) && ungrouped(text).is_some())
}

fn is_scientific(cell: &str) -> bool {
    cell.contains(['e', 'E']) && cell.replace(',', ".").parse::<f64>().is_ok()
}

/// The same digits with the decimal `mark` moved, if that adds none on the right. So `1.20E+02` says
/// just what `120` does, while `1.2E+02` may be 123.
fn without_exponent(cell: &str, mark: char) -> Result<String, BadNumber> {
    let (digits, exponent) = cell.split_once(['e', 'E']).ok_or(BadNumber::NotANumber)?;
    let (whole, fraction) = digits.split_once(mark).unwrap_or((digits, ""));
    if !is_digits(&format!("{whole}{fraction}")) {
        return Err(BadNumber::NotANumber);
    }
    let exponent: i8 = exponent.parse().map_err(|_| BadNumber::Scientific)?;
    let padding = "0".repeat(usize::from(exponent.min(0).unsigned_abs()));
    let digits = format!("{padding}{whole}{fraction}");
    let point = whole.len() + usize::from(exponent.max(0).unsigned_abs());
    let (whole, fraction) = digits.split_at_checked(point).ok_or(BadNumber::Scientific)?;
    Ok(format!("0{whole}{mark}{fraction}0"))
}

/// The cell with plain digits and marks for the full-width ones that an East Asian keyboard types.
fn narrowed(cell: &str) -> Cow<'_, str> {
    let is_wide = |c: &char| ('\u{ff01}'..='\u{ff19}').contains(c) || "￡￥￦".contains(*c);
    if cell.is_ascii() {
        return cell.into();
    }
    let narrow = |c: char| Some(c).filter(is_wide).and_then(|it| it.nfkc().next()).unwrap_or(c);
    cell.chars().map(narrow).collect()
}

fn without_currency(cell: &str) -> &str {
    let is_padding = |c: char| c.is_whitespace() || CURRENCY_SIGNS.contains(c);
    let cell = cell.trim_matches(is_padding);
    if !cell.contains(|c: char| c.is_ascii_uppercase()) {
        return cell;
    }
    let strip = |code| cell.strip_prefix(code).or_else(|| cell.strip_suffix(code));
    CURRENCY_CODES.split(' ').find_map(strip).unwrap_or(cell).trim_matches(is_padding)
}

/// The cell's meaning if `mark` is the decimal mark, or `None` if it is then no number.
fn read_with(cell: &str, mark: char) -> Option<Result<u64, BadNumber>> {
    let (whole, fraction) = cell.split_once(mark).unwrap_or((cell, "0"));
    let digits = ungrouped(whole).filter(|_| is_digits(fraction))?;
    if fraction.bytes().any(|digit| digit != b'0') {
        return Some(Err(BadNumber::Fractional));
    }
    Some(digits.parse().map_err(|_| BadNumber::TooLarge))
}

/// Whether the text is a whole number if its commas group thousands.
pub(crate) fn is_grouped(text: &str) -> bool {
    read_with(text, '.').is_some_and(|number| number != Err(BadNumber::Fractional))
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

pub(crate) fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}
