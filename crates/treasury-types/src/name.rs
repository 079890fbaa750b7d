//! Names that people read: the ids of members, payments and ballots, and a ballot's choices.
//!
//! Nothing unseen may begin or end a name, and two that look alike have the same [`skeleton`](crate::skeleton).

use core::fmt;

use marrowgate_sdk::prelude::*;
use unicode_normalization::char::{canonical_combining_class, compose};
use unicode_normalization::{IsNormalized, is_nfc_quick};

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
    /// It holds a second encoding of a letter, or accents out of their order.
    Irregular,
}

impl fmt::Display for BadName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Length(most) => write!(f, "takes 1 to {most} bytes"),
            Self::Control => f.write_str("may not hold a line break or another control character"),
            Self::Blank => {
                f.write_str("may not begin or end with a space or an invisible character")
            }
            Self::Irregular => f.write_str("must be in Unicode's normal form C: type it anew"),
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

/// Whether `text` can be told from others by its [`skeleton`](crate::skeleton).
pub fn check_text(text: &str, most_bytes: usize) -> Result<(), BadName> {
    check_visible(text, most_bytes)?;
    if is_nfc_quick(text.chars()) == IsNormalized::No { Err(BadName::Irregular) } else { Ok(()) }
}

pub(crate) fn check_visible(text: &str, most_bytes: usize) -> Result<(), BadName> {
    if !(1..=most_bytes).contains(&text.len()) {
        return Err(BadName::Length(most_bytes));
    }
    // Nearly every id ends here, and an import checks hundreds of thousands.
    if is_ascii_graphic(text) {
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

/// It takes eight bytes to a turn, since an interpreter pays as much for the turn as for the test.
fn is_ascii_graphic(text: &str) -> bool {
    const ONES: u64 = u64::MAX / 0xFF;
    let (words, rest) = text.as_bytes().as_chunks();
    // A byte sets its top bit in one of these if it lies below `!`, or above `~`.
    let strays = |word: u64| word.wrapping_sub(ONES * 0x21) | word.wrapping_add(ONES) | word;
    words.iter().all(|word| strays(u64::from_le_bytes(*word)) & (ONES * 0x80) == 0)
        && rest.iter().all(u8::is_ascii_graphic)
}

/// What is left of `text` without the case of single letters, its invisible characters, the width of its spaces,
/// dashes and letters, the way in which accents are stored, and the alphabet of letters that
/// several share. Released commands derive a named transfer's nonce from this, so it never changes.
pub fn likeness(text: &str) -> String {
    if is_ascii_graphic(text) {
        return text.to_ascii_lowercase();
    }
    let mut likeness = String::with_capacity(text.len());
    for word in text.split(char::is_whitespace) {
        let letters = composed(word.chars().filter(|&c| !is_unseen(c)));
        if !letters.is_empty() && !likeness.is_empty() {
            likeness.push(' ');
        }
        likeness.extend(letters.into_iter().map(plain));
    }
    likeness
}

/// Joins each accent to the letter before it, where Unicode has one character for the two.
fn composed(text: impl Iterator<Item = char>) -> Vec<char> {
    let (mut letters, mut base) = (Vec::new(), 0);
    for c in text {
        let joined = letters.get(base).filter(|_| c >= '\u{300}').and_then(|&it| compose(it, c));
        if let Some(joined) = joined {
            letters[base] = joined;
            continue;
        }
        if c < '\u{300}' || canonical_combining_class(c) == 0 {
            base = letters.len();
        }
        letters.push(c);
    }
    letters
}

pub(crate) fn is_unseen(c: char) -> bool {
    c.is_control() || is_invisible(c) || selects_a_form(c)
}

/// Unicode's default ignorable characters, and a few more that show as nothing.
fn is_invisible(c: char) -> bool {
    matches!(
        c,
        '\u{AD}' | '\u{34F}' | '\u{61C}' | '\u{115F}' | '\u{1160}' | '\u{17B4}' | '\u{17B5}'
    ) || matches!(c, '\u{180B}'..='\u{180F}' | '\u{200B}'..='\u{200F}' | '\u{202A}'..='\u{202E}')
        || matches!(c, '\u{2060}'..='\u{206F}' | '\u{2800}' | '\u{3164}' | '\u{FEFF}' | '\u{FFA0}')
        || matches!(c, '\u{FFF0}'..='\u{FFFB}' | '\u{1BCA0}'..='\u{1BCA3}' | '\u{1D173}'..='\u{1D17A}')
}

/// These are unseen too, but end many an emoji.
fn selects_a_form(c: char) -> bool {
    matches!(c, '\u{FE00}'..='\u{FE0F}' | '\u{E0000}'..='\u{E0FFF}')
}

fn plain(c: char) -> char {
    let shifted = |by: i32| char::from_u32((c as u32).wrapping_add_signed(by)).unwrap_or(c);
    let small = match c {
        '\0'..='\x7F' => return c.to_ascii_lowercase(),
        'ß'..='ÿ' | 'а'..='џ' => c,
        '！'..='～' => return shifted(-0xFEE0).to_ascii_lowercase(),
        '\u{2010}'..='\u{2015}' | '\u{2212}' | '\u{FE58}' | '\u{FE63}' => return '-',
        '‘' | '’' | 'ʼ' => return '\'',
        '“' | '”' => return '"',
        _ => c.to_lowercase().next().unwrap_or(c),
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
    use crate::skeleton;

    #[test]
    fn texts_that_look_alike_have_one_likeness_and_others_do_not() {
        for twin in
            ["top Q-1", "TOP  Q-1\r", "top\u{A0}Q–1", "t\u{200B}op Ｑ-1", "ТОР Q-1", "tοp Q-1"]
        {
            assert_eq!(likeness(twin), "top q-1", "{twin:?}");
        }
        for (one, twin) in [
            ("ÅRET Да Říjen Łódź", "året да říjen łódź"),
            ("май Μάιος", "маи\u{306} Μα\u{301}ιος"),
            ("배당 ボ", "\u{1107}\u{1162}\u{1103}\u{1161}\u{11BC} ホ\u{3099}"),
            ("Cổ ậ", "Co\u{302}\u{309} a\u{323}\u{302}"),
            ("Q1", "Q\u{FFF9}\u{180B}\u{17B4}1\u{E0020}"),
        ] {
            assert_eq!(likeness(one), likeness(twin));
        }
        for (one, other) in
            [("1 23", "12 3"), ("sí", "si"), ("да", "нет"), ("q1", "ql"), ("👍", "👎")]
        {
            assert_ne!(likeness(one), likeness(other));
        }
    }

    #[test]
    fn spacing_and_every_kind_of_capital_leave_one_skeleton() {
        for (one, twin) in [
            ("2027 - Q1", "2027-q1"),
            ("Μάιος", "ΜΆΙΟΣ"),
            ("Μάιος", "ΜΑΙΟΣ"),
            ("Kasım izni", "KASIM İZNİ"),
            ("Straße", "STRASSE"),
            ("STRAẞE", "strasse"),
            ("O\u{FB03}ce 10\u{B5}F", "Office 10μF"),
        ] {
            assert_eq!(skeleton(one), skeleton(twin));
        }
        assert_eq!(skeleton("№ Ⅳ m² 𝐐𝟏 𝐪"), skeleton("No IV m2 Q1 q"));
        // What is left out is archaic.
        for c in ('A'..'\u{600}').filter(|c| c.is_alphabetic() && !"ŉǰ\u{345}".contains(*c)) {
            assert_eq!(skeleton(&c.to_string()), skeleton(&c.to_uppercase().to_string()), "{c}");
        }
        assert_ne!(skeleton("sí"), skeleton("si"));
    }

    #[test]
    fn the_quick_test_for_plain_text_agrees_with_that_of_each_byte() {
        for (c, before) in ('\0'..'\u{900}').flat_map(|c| (0..10).map(move |before| (c, before))) {
            let text = format!("{}{c}~~!!~~!!", "!".repeat(before));
            assert_eq!(is_ascii_graphic(&text), c.is_ascii_graphic(), "{text:?}");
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
            ("\u{212B}ret", BadName::Irregular),
        ] {
            assert_eq!(check_label(bad), Err(cause), "{bad:?}");
        }
    }

    #[test]
    fn a_greek_letter_has_the_skeleton_of_its_bare_capital() {
        use unicode_normalization::UnicodeNormalization;

        assert_eq!(skeleton("Μάιος άυλος"), skeleton("ΜΑΪΟΣ ΑΫΛΟΣ"));
        let letters = ('ΐ'..='ώ').chain('Ά'..='Ώ').chain('ἀ'..='ῼ').filter(|it| it.is_alphabetic());
        for letter in letters {
            let capital = String::from_iter(letter.nfd().flat_map(char::to_uppercase));
            let bare = capital.replace(|it| ('\u{300}'..='\u{344}').contains(&it), "");
            for text in [letter.into(), String::from_iter(letter.nfd())] {
                assert_eq!(skeleton(&text), skeleton(&bare), "{letter}");
            }
        }
    }
}
