//! The cell that names a member, in a sheet or a list.

use unicode_normalization::UnicodeNormalization;

use super::Mistake;
use crate::check_name;
use crate::table::{number, unescape};

/// Words that label a row of totals. They only ever raise a doubt, since they are also names.
const TOTALS: [&str; 12] = [
    "total", "totals", "subtotal", "sum", "summe", "gesamt", "totaal", "totale", "totalt", "suma",
    "summa", "somme",
];

/// The id as the register has it.
pub(super) fn read(cell: &str) -> Result<String, Mistake> {
    let digits;
    let cell = if number::is_formatted(cell) {
        let number = number::parse(cell, None).map_err(|_| Mistake::IdRounded(cell.into()))?;
        digits = number.value.to_string();
        &digits
    } else {
        unescape(cell)
    };
    // Programs differ in how they store an accent, and the same id must stay the same member.
    let id: String = if cell.is_ascii() { cell.into() } else { cell.nfc().collect() };
    if id.contains(char::REPLACEMENT_CHARACTER) {
        return Err(Mistake::IdNotUtf8(id));
    }
    if let Err(why) = check_name(&id) {
        return Err(Mistake::Id(id, why));
    }
    Ok(id)
}

/// Whether the cell has one of the words that label a row of totals.
pub(super) fn may_label_total(cell: &str) -> bool {
    let is_label = |word: &str| TOTALS.iter().any(|label| label.eq_ignore_ascii_case(word));
    cell.split(|c: char| !c.is_alphabetic()).any(is_label)
}

/// Whether the cell has no other words than such a label does, unlike the name "Suma Rao".
pub(super) fn only_labels_total(cell: &str) -> bool {
    may_label_total(cell) && cell.split(|c: char| !c.is_alphabetic()).all(is_word_of_a_total)
}

pub(super) fn is_word_of_a_total(word: &str) -> bool {
    const FILLERS: [&str; 8] = ["", "grand", "in", "of", "all", "number", "candidates", "names"];
    TOTALS.iter().chain(&FILLERS).any(|it| it.eq_ignore_ascii_case(word))
}

/// Whether the cell is what a program or a clerk writes for a value that is missing.
pub(super) fn may_stand_for_none(cell: &str) -> bool {
    !cell.contains(char::is_alphanumeric) || is_word_for_none(cell)
}

/// The same for words alone. Some of them are also names.
pub(super) fn is_word_for_none(cell: &str) -> bool {
    const WORDS: [&str; 7] = ["na", "nan", "null", "nil", "none", "unknown", "tbd"];
    stands_for_none(cell) || WORDS.iter().any(|it| it.eq_ignore_ascii_case(cell))
}

/// Whether it is such a word, as no name is written.
pub(crate) fn stands_for_none(cell: &str) -> bool {
    ["NaN", "NULL", "<NA>", "\\N"].contains(&cell)
        || ["n/a", "undefined"].iter().any(|it| it.eq_ignore_ascii_case(cell))
}
