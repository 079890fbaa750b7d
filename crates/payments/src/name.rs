//! The nonce and the mark that a payment's name gives. Changing how either is derived would pay old names again.

use marrowgate_treasury_types::{likeness, spaced_skeleton};
use marrowgate_types::{Hash, Nonce, Timestamp, encode};

use crate::Error;

/// The least nonce of a named payment. Marks lie below it.
pub(crate) const FIRST_NONCE: u64 = 1 << 52;

/// What all names that look like `name`, and are spaced like it, have in common. For most it is their
/// [`likeness`], from which earlier releases derive the nonce.
pub(crate) fn folded(name: &str) -> String {
    likeness(&spaced_skeleton(name))
}

/// The nonce of an attempt at the payment with this key, and the key's mark.
///
/// The nonce lies from 2^52 up to 2^53: above those that signers draw, and exact in JavaScript. Two
/// names may share one, so the mark holds 46 more bits of the hash. As a time it lies after the year 6000.
pub(crate) fn derive(key: &str, attempt: u32) -> (Nonce, Timestamp) {
    let hash = Hash::of(&encode(&("marrowgate.transfer", key, attempt)));
    let draw = |word: usize| u64::from_le_bytes(hash.0.as_chunks().0[word]);
    (Nonce(FIRST_NONCE | draw(0) >> 12), mark_from(draw(1)))
}

fn mark_from(bits: u64) -> Timestamp {
    Timestamp(1 << 47 | bits >> 18)
}

pub(crate) fn drawn_mark() -> Result<Timestamp, Error> {
    Ok(mark_from(getrandom::u64().map_err(Error::NoRandomness)?))
}

/// The nonce of the first attempt at the payment with this name.
pub(crate) fn nonce_of(name: &str) -> Nonce {
    derive(&folded(name), 0).0
}

pub(crate) fn mark_of(name: &str) -> Timestamp {
    derive(&folded(name), 0).1
}

/// The nonce of the stub beside the payment with this `nonce`.
pub(crate) fn beside(nonce: Nonce) -> Nonce {
    Nonce(nonce.0 ^ 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_names_nonce_and_mark_never_change() {
        let key = folded("rent  2027\u{2010}01\r");
        assert_eq!(derive(&key, 0), (Nonce(6_114_912_935_147_477), Timestamp(141_610_019_025_454)));
        assert_ne!(derive(&key, 1).0, derive(&key, 0).0);
    }

    #[test]
    fn names_that_look_alike_have_one_key_and_others_do_not() {
        for (one, twin) in [
            ("μισθος", "ΜΙΣΘΟΣ"),
            ("Μισθός", "ΜΙΣΘΟΣ"),
            ("Straße", "STRASSE"),
            ("maaşı", "MAAŞI"),
            ("İzmir", "izmir"),
            ("Office", "O\u{FB03}ce"),
            ("10\u{B5}F", "10\u{3BC}F"),
            ("Q1", "𝐐𝟏"),
            ("İzmir", "i\u{307}zmir"),
            ("Miete „Mai“", "Miete \"Mai\""),
        ] {
            assert_eq!(folded(one), folded(twin));
        }
        for (one, other) in [("1 23", "12 3"), ("sí", "si"), ("да", "нет")] {
            assert_ne!(folded(one), folded(other));
        }
    }

    #[test]
    fn every_letter_has_the_key_of_its_capital() {
        let differs = |it: &char| folded(&it.to_string()) != folded(&it.to_uppercase().to_string());
        assert_eq!(('a'..='\u{FFFF}').filter(differs).collect::<String>(), "");
    }
}
