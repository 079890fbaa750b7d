//! Names that people read: the ids of members, payments and ballots, and a ballot's choices.
//!
//! Nothing unseen may begin or end a name, and two that look alike have the same [`likeness`].
//! Unicode's tables of normal forms and of confusable letters would double a module, whose size
//! every vote pays for. So this knows the look-alikes that keyboards and pasting produce.

use core::fmt;

use marrowgate_sdk::prelude::*;

use crate::MAX_ID_BYTES;

/// Why a text cannot be a name.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BadName {
    /// It is empty, or longer than this many bytes.
    Length(usize),
    /// It holds a control character, or one that turns the direction of writing.
    Control,
    /// It begins or ends with a space or an invisible character.
    Blank,
    /// It holds a letter and its accent as two characters.
    Decomposed,
}

impl fmt::Display for BadName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Length(most) => write!(f, "takes 1 to {most} bytes"),
            Self::Control => f.write_str("may not hold a line break or another control character"),
            Self::Blank => {
                f.write_str("may not begin or end with a space or an invisible character")
            }
            Self::Decomposed => f.write_str("must write a letter and its accent as one character"),
        }
    }
}

impl core::error::Error for BadName {}

/// Whether `id` can be a member's.
pub fn check_name(id: &str) -> Result<(), BadName> {
    check_visible(id, MAX_ID_BYTES)
}

/// Whether `id` can be a payment's or a ballot's.
pub fn check_label(id: &str) -> Result<(), BadName> {
    check_text(id, MAX_ID_BYTES)
}

/// Whether `text` can be told from others by its [`likeness`].
pub fn check_text(text: &str, most_bytes: usize) -> Result<(), BadName> {
    check_visible(text, most_bytes)?;
    let mut pairs = text.chars().zip(text.chars().skip(1));
    let is_split = |(letter, accent): (char, char)| {
        letter.is_ascii_alphabetic() && matches!(accent, '\u{300}'..='\u{36F}')
    };
    if pairs.any(is_split) { Err(BadName::Decomposed) } else { Ok(()) }
}

fn check_visible(text: &str, most_bytes: usize) -> Result<(), BadName> {
    if !(1..=most_bytes).contains(&text.len()) {
        return Err(BadName::Length(most_bytes));
    }
    // Nearly every id ends here, and an import checks hundreds of thousands.
    if text.bytes().all(|byte| byte.is_ascii_graphic()) {
        return Ok(());
    }
    let steers = |c: char| matches!(c, '\u{2028}'..='\u{202E}' | '\u{2066}'..='\u{2069}');
    if text.contains(|c: char| c.is_control() || steers(c)) {
        return Err(BadName::Control);
    }
    let is_blank = |c: char| c.is_whitespace() || is_invisible(c);
    if text.starts_with(is_blank) || text.ends_with(is_blank) {
        Err(BadName::Blank)
    } else {
        Ok(())
    }
}

/// What is left of `text` without its case, its invisible characters, the width of its spaces,
/// dashes and letters, and the alphabet of letters that several share.
pub fn likeness(text: &str) -> String {
    let mut likeness = String::with_capacity(text.len());
    for word in text.split(char::is_whitespace) {
        let is_seen = |c: &char| !c.is_control() && !is_invisible(*c) && !selects_a_form(*c);
        let mut letters = word.chars().filter(is_seen).map(plain).peekable();
        if letters.peek().is_some() && !likeness.is_empty() {
            likeness.push(' ');
        }
        likeness.extend(letters);
    }
    likeness
}

fn is_invisible(c: char) -> bool {
    matches!(
        c,
        '\u{AD}' | '\u{34F}' | '\u{61C}' | '\u{115F}' | '\u{1160}' | '\u{180E}' | '\u{2800}'
    ) || matches!(c, '\u{200B}'..='\u{200F}' | '\u{2060}'..='\u{206F}')
        || matches!(c, '\u{3164}' | '\u{FEFF}' | '\u{FFA0}')
}

/// These are unseen too, but end many an emoji.
fn selects_a_form(c: char) -> bool {
    matches!(c, '\u{FE00}'..='\u{FE0F}' | '\u{E0100}'..='\u{E01EF}')
}

fn plain(c: char) -> char {
    let shifted = |by: i32| char::from_u32((c as u32).wrapping_add_signed(by)).unwrap_or(c);
    let small = match c {
        '\0'..='\x7F' => return c.to_ascii_lowercase(),
        '！'..='～' => return shifted(-0xFEE0).to_ascii_lowercase(),
        '\u{2010}'..='\u{2015}' | '\u{2212}' | '\u{FE58}' | '\u{FE63}' => return '-',
        '‘' | '’' | 'ʼ' => return '\'',
        '“' | '”' => return '"',
        'À'..='Ö' | 'Ø'..='Þ' | 'Α'..='Ω' | 'А'..='Я' => shifted(0x20),
        'Ѐ'..='Џ' => shifted(0x50),
        _ => c,
    };
    // Cyrillic and Greek letters that look like a Latin one, or whose capitals do.
    match small {
        'а' | 'α' => 'a',
        'в' | 'β' => 'b',
        'с' => 'c',
        'е' | 'ε' => 'e',
        'н' | 'η' => 'h',
        'і' | 'ι' => 'i',
        'ј' => 'j',
        'к' | 'κ' => 'k',
        'м' | 'μ' => 'm',
        'ν' => 'n',
        'о' | 'ο' => 'o',
        'р' | 'ρ' => 'p',
        'ѕ' => 's',
        'т' | 'τ' => 't',
        'у' | 'υ' => 'y',
        'х' | 'χ' => 'x',
        'ζ' => 'z',
        _ => small,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn texts_that_look_alike_have_one_likeness_and_others_do_not() {
        for twin in
            ["top Q-1", "TOP  Q-1\r", "top\u{A0}Q–1", "t\u{200B}op Ｑ-1", "ТОР Q-1", "tοp Q-1"]
        {
            assert_eq!(likeness(twin), "top q-1", "{twin:?}");
        }
        assert_eq!(likeness("ÅRET Да"), likeness("året да"));
        for (one, other) in
            [("1 23", "12 3"), ("sí", "si"), ("да", "нет"), ("q1", "ql"), ("👍", "👎")]
        {
            assert_ne!(likeness(one), likeness(other));
        }
    }

    #[test]
    fn a_name_is_refused_for_what_cannot_be_seen() {
        for good in ["2027-Q1", "Zoë A", "語", "❤\u{FE0F}", "می\u{200C}خواهم"] {
            assert_eq!(check_label(good), Ok(()), "{good:?}");
        }
        for (bad, cause) in [
            ("", BadName::Length(64)),
            ("Q1 ", BadName::Blank),
            ("\u{FEFF}Q1", BadName::Blank),
            ("Q1\u{A0}", BadName::Blank),
            ("Q1\r", BadName::Control),
            ("a\u{202E}b", BadName::Control),
            ("Zoe\u{308}", BadName::Decomposed),
        ] {
            assert_eq!(check_label(bad), Err(cause), "{bad:?}");
        }
    }
}
