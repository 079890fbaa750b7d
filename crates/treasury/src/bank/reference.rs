//! The names by which a bank knows a payout's rows and files.

use std::fmt;

use crate::Digest;

/// With no digit or vowel, a spreadsheet takes no reference for a number, and nobody takes one for a word.
const LETTERS: &[u8; 20] = b"BCDFGHJKLMNPQRSTVWXZ";
const SEAL_LETTERS: usize = 7;
const ROW_DIGITS: usize = 8;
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

/// One of the bank's rows: seven letters of the seal and eight digits, which is all that NACHA has room for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Reference {
    /// The payout's.
    pub seal: Digest,
    /// The row's place among the bank's, from 1.
    pub row: u64,
}

impl Reference {
    /// Whether `text` could be one, of some payout.
    pub fn has_form(text: &str) -> bool {
        text.split_at_checked(SEAL_LETTERS).is_some_and(|(letters, digits)| {
            letters.bytes().all(|it| it.is_ascii_alphabetic())
                && digits.len() == ROW_DIGITS
                && number_in(digits).is_some()
        })
    }

    /// The one that `text` is, in any case, if it has this `seal`.
    pub fn parse(seal: Digest, text: &str) -> Option<Self> {
        let (letters, digits) = text.trim().split_at_checked(SEAL_LETTERS)?;
        let is_own = letters.eq_ignore_ascii_case(&letters_of(&seal)) && digits.len() == ROW_DIGITS;
        Some(Self { seal, row: number_in(digits).filter(|_| is_own)? })
    }
}

impl fmt::Display for Reference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{:0ROW_DIGITS$}", letters_of(&self.seal), self.row)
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
    fn a_reference_is_read_back_only_whole_and_with_its_own_seal() {
        let (seal, other) = ([7; 32], [8; 32]);
        let text = Reference { seal, row: 12 }.to_string();
        assert_eq!(text, "PTCWHFG00000012");
        assert_eq!(Reference::parse(seal, &format!(" {} ", text.to_lowercase())).unwrap().row, 12);
        assert_eq!(Reference::parse(other, &text), None);
        for digits in ["0000001", "000000120", "+0000012", "00000000", "0000001é"] {
            assert_eq!(Reference::parse(seal, &format!("{}{digits}", &text[..7])), None);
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
