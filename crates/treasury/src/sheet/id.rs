//! The cell that names a member, in a sheet or a list.

use unicode_normalization::UnicodeNormalization;

use super::Mistake;
use crate::check_name;
use crate::table::{number, unescape};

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
    let id = joined(cell);
    if id.contains(char::REPLACEMENT_CHARACTER) {
        return Err(Mistake::IdNotUtf8(id));
    }
    if let Err(why) = check_name(&id) {
        return Err(Mistake::Id(id, why));
    }
    Ok(id)
}

/// An id with each accent joined to its letter. Programs differ in how they store those, and the same id must stay
/// the same member.
pub fn joined(id: &str) -> String {
    if id.is_ascii() { id.into() } else { id.nfc().collect() }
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
