//! The name of a new payment, and its title.
//!
//! A name is paid at most once, so two people who mean one name must type the same one. That holds
//! only for a small alphabet without spaces. The title carries any other words, and identifies nothing.

use core::fmt;

use crate::name::check_visible;
use crate::{BadName, MAX_ID_BYTES};

/// The longest title of a payment.
pub const MAX_TITLE_BYTES: usize = 200;

/// A text that cannot name a new payment.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BadNewName;

impl fmt::Display for BadNewName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "of a new payment takes 1 to {MAX_ID_BYTES} of the letters A to Z, digits, `.`, `_` and `-`"
        )
    }
}

impl core::error::Error for BadNewName {}

/// Whether `name` can be given to a new payment. Names that differ only in case are the same.
pub fn check_new_name(name: &str) -> Result<(), BadNewName> {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || matches!(byte, b'.' | b'_' | b'-');
    let is_sound = (1..=MAX_ID_BYTES).contains(&name.len()) && name.bytes().all(is_plain);
    is_sound.then_some(()).ok_or(BadNewName)
}

/// Whether `title` can be a payment's.
pub fn check_title(title: &str) -> Result<(), BadName> {
    check_visible(title, MAX_TITLE_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_skeleton_of_a_new_name_is_its_lower_case() {
        let name = marrowgate_sdk::prelude::String::from_iter(('a'..='z').chain('A'..='Z'));
        for name in [&name, "0123456789", "a.B_c-D"] {
            assert_eq!(crate::skeleton(name), name.to_ascii_lowercase());
        }
    }

    #[test]
    fn a_new_name_has_nothing_that_could_be_typed_in_two_ways() {
        for name in ["2027-Q1", "rent_May.2", &"x".repeat(MAX_ID_BYTES)] {
            assert_eq!(check_new_name(name), Ok(()), "{name}");
        }
        let long = "x".repeat(MAX_ID_BYTES + 1);
        for name in ["", "2027 Q1", "2027/1", "Straße", "MA\u{4AE}", "a\u{2010}b", "a\n", &long] {
            assert_eq!(check_new_name(name), Err(BadNewName), "{name}");
        }
    }
}
