//! The names by which a bank knows a payout's rows and files.

use std::fmt;

use crate::Digest;

/// With no digit or vowel, a spreadsheet takes no reference for a number, and nobody takes one for a word.
const LETTERS: &[u8; 20] = b"BCDFGHJKLMNPQRSTVWXZ";
const SEAL_LETTERS: usize = 6;
const ROW_DIGITS: usize = 8;
/// Rows are consecutive, so a slip would name a member whom the bank has paid. The remainder by this prime changes
/// with any one digit, and when any two are swapped.
const CHECK_MODULUS: u64 = 19;
pub(super) const MAX_ROWS: u64 = 10u64.pow(ROW_DIGITS as u32) - 1;

fn letters_of(seal: &Digest) -> String {
    let digits = std::iter::successors(Some(u64::from_le_bytes(seal.as_chunks().0[0])), |rest| {
        Some(rest / LETTERS.len() as u64)
    });
    digits
        .take(SEAL_LETTERS)
        .map(|it| char::from(LETTERS[(it % LETTERS.len() as u64) as usize]))
        .collect()
}

fn number_in(digits: &str) -> Option<u64> {
    digits.parse().ok().filter(|&it| it > 0 && digits.bytes().all(|byte| byte.is_ascii_digit()))
}

/// One of the bank's rows: six letters of the seal, eight digits and a check letter. NACHA has room for no more.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Reference {
    /// The payout's.
    pub seal: Digest,
    /// The row's place among the bank's, from 1.
    pub row: u64,
}

impl Reference {
    /// Whether `text` could be one, of some payout, or one with a slip in its digits.
    pub fn has_form(text: &str) -> bool {
        let is_word = |text: &str| text.bytes().all(|it| it.is_ascii_alphabetic());
        parts(text).is_some_and(|[letters, digits, check]| {
            is_word(letters) && number_in(digits).is_some() && check.len() == 1 && is_word(check)
        })
    }

    /// The one that `text` is, in any case, if it has this `seal`.
    pub fn parse(seal: Digest, text: &str) -> Option<Self> {
        let found = Self { seal, row: number_in(parts(text.trim())?[1])? };
        text.trim().eq_ignore_ascii_case(&found.to_string()).then_some(found)
    }

    /// Each with this `seal` that is in a text, even if the text's lines were broken in the middle of it.
    pub(super) fn all_in(seal: Digest, text: &str) -> Vec<Self> {
        let text = String::from_iter(text.split_whitespace()).to_ascii_uppercase();
        let whole = |(at, _)| Self::parse(seal, text.get(at..=at + SEAL_LETTERS + ROW_DIGITS)?);
        let mut all = Vec::from_iter(text.match_indices(&letters_of(&seal)).filter_map(whole));
        all.dedup();
        all
    }

    /// Whether `text` has the letters of this `seal`, as a reference that is cut short or garbled does.
    pub(super) fn is_hinted_at(seal: Digest, text: &str) -> bool {
        text.to_ascii_uppercase().contains(&letters_of(&seal))
    }
}

fn parts(text: &str) -> Option<[&str; 3]> {
    let (letters, rest) = text.split_at_checked(SEAL_LETTERS)?;
    rest.split_at_checked(ROW_DIGITS).map(|(digits, check)| [letters, digits, check])
}

impl fmt::Display for Reference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let check = char::from(LETTERS[(self.row % CHECK_MODULUS) as usize]);
        write!(f, "{}{:0ROW_DIGITS$}{check}", letters_of(&self.seal), self.row)
    }
}

/// One of a payout's files. It prints as the file's message id.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct FileId {
    /// The payout's.
    pub seal: Digest,
    /// Its place among the files, from 1.
    pub number: u64,
}

impl FileId {
    /// The one whose message id or name `text` is, if it has this `seal`.
    pub fn parse(seal: Digest, text: &str) -> Option<Self> {
        let mut parts = text.trim().rsplit('-');
        let number = number_in(parts.next()?.split('.').next()?)?;
        parts.next()?.eq_ignore_ascii_case(&letters_of(&seal)).then_some(Self { seal, number })
    }

    /// The first with this `seal` whose id, or that of one of its batches, is a word of `text`.
    pub(super) fn first_in(seal: Digest, text: &str) -> Option<Self> {
        let parse = |word| Self::parse(seal, word);
        text.split_whitespace().find_map(|word| parse(word.strip_suffix("-2").unwrap_or(word)))
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:03}", letters_of(&self.seal), self.number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_wrong_digit_and_no_swap_makes_another_reference() {
        let seal = [7; 32];
        for row in [1, 17, 359_981, 12_345_678] {
            let text = Reference { seal, row }.to_string().into_bytes();
            let places = SEAL_LETTERS..SEAL_LETTERS + ROW_DIGITS;
            for at in places.clone() {
                let typed = (b'0'..=b'9').map(|it| [&text[..at], &[it], &text[at + 1..]].concat());
                let swapped = places.clone().map(|other| {
                    let mut slip = text.clone();
                    slip.swap(at, other);
                    slip
                });
                for slip in typed.chain(swapped).filter(|it| *it != text) {
                    assert_eq!(Reference::parse(seal, str::from_utf8(&slip).unwrap()), None);
                }
            }
        }
    }

    #[test]
    fn a_reference_is_read_back_only_whole_and_with_its_own_seal() {
        let (seal, other) = ([7; 32], [8; 32]);
        let text = Reference { seal, row: 12 }.to_string();
        assert_eq!(text, "PTCWHF00000012Q");
        assert_eq!(Reference::parse(seal, &format!(" {} ", text.to_lowercase())).unwrap().row, 12);
        assert_eq!(Reference::parse(other, &text), None);
        for digits in ["0000001", "000000120", "+0000012", "00000000", "0000001é"] {
            assert_eq!(Reference::parse(seal, &format!("{}{digits}Q", &text[..6])), None);
        }
        let file = FileId { seal, number: 2 };
        for name in [file.to_string(), format!("out/d-2.7-{file}.xml")] {
            assert_eq!(
                (FileId::parse(seal, &name), FileId::parse(other, &name)),
                (Some(file), None)
            );
        }
        assert_eq!(FileId::parse(seal, &format!("{file}-2")), None, "that is a batch");
    }
}
